//! The OpenAPI description, derived from the handlers' input and output types.

use schemars::generate::SchemaSettings;
use schemars::transform::{RecursiveTransform, Transform};
use schemars::{JsonSchema, Schema, SchemaGenerator};
use serde_json::{Map, Value, json};

use crate::error::ErrorBody;
use crate::json::describe_quoted_integer;

/// What the types of a handler do not tell.
#[derive(Clone, Copy)]
pub struct Operation {
    pub path: &'static str,
    pub id: &'static str,
    pub summary: &'static str,
}

pub struct Description {
    outputs: SchemaGenerator,
    paths: Value,
}

impl Default for Description {
    fn default() -> Self {
        let mut settings = SchemaSettings::draft2020_12().for_serialize();
        settings.definitions_path = "/components/schemas".into();
        Self { outputs: settings.into_generator(), paths: json!({}) }
    }
}

impl Description {
    /// The fields of `Input` are the parameters of the path and the query.
    pub fn add_get<Input: JsonSchema, Output: JsonSchema>(
        &mut self,
        operation: Operation,
        media_type: &str,
    ) {
        let input = describe_input::<Input>();
        let describe_parameter = |(name, schema): (&String, &Value)| {
            let is_in_path = operation.path.contains(&format!("{{{name}}}"));
            let is_required =
                input["required"].as_array().is_some_and(|all| all.contains(&json!(name)));
            let mut schema = schema.clone();
            // An optional parameter is absent, never null.
            if let Some(types) = schema["type"].as_array() {
                schema["type"] = types[0].clone();
            }
            match schema["format"].as_str() {
                Some("uint32") => schema["maximum"] = u32::MAX.into(),
                Some("uint64") => schema["maximum"] = u64::MAX.into(),
                _ => {}
            }
            json!({
                "name": name,
                "in": if is_in_path { "path" } else { "query" },
                "required": is_in_path || is_required,
                "schema": schema,
            })
        };
        let fields = input["properties"].as_object().into_iter().flatten();
        let parameters: Vec<_> = fields.map(describe_parameter).collect();
        self.add_operation::<Output>("get", operation, media_type)["parameters"] =
            parameters.into();
    }

    pub fn add_post<Input: JsonSchema, Output: JsonSchema>(&mut self, operation: Operation) {
        let content = json!({ "application/json": { "schema": describe_input::<Input>() } });
        self.add_operation::<Output>("post", operation, "application/json")["requestBody"] =
            json!({ "required": true, "content": content });
    }

    fn add_operation<Output: JsonSchema>(
        &mut self,
        method: &str,
        Operation { path, id, summary }: Operation,
        media_type: &str,
    ) -> &mut Value {
        let output = quote_integers(self.outputs.subschema_for::<Output>());
        // OpenAPI 3.1 has no schema for the items of a stream.
        let schema_key = if media_type == "application/json" { "schema" } else { "x-data-schema" };
        let error = self.outputs.subschema_for::<ErrorBody>();
        let failure = |description| json!({ "description": description, "content": { "application/json": { "schema": error } } });
        let responses = json!({
            "200": { "description": "Success", "content": { media_type: { schema_key: output } } },
            "4XX": failure("The request or the transaction is refused"),
            "503": failure("Retry later or at another node"),
        });
        let entry = &mut self.paths[path][method];
        *entry = json!({ "operationId": id, "summary": summary, "responses": responses });
        entry
    }

    pub fn create_document(mut self) -> Value {
        let mut schemas = self.outputs.take_definitions(false);
        for schema in schemas.values_mut() {
            *schema = quote_integers(schema.take().try_into().expect("a definition is a schema"));
        }
        name_variant_objects(&mut schemas);
        json!({
            "openapi": "3.1.0",
            "info": {
                "title": "Dalton Ledger",
                "version": "1",
                "description": "64-bit integers are decimal strings, and bytes are hexadecimal.",
            },
            "paths": self.paths,
            "security": [{}, { "token": [] }],
            "components": {
                "schemas": schemas,
                "securitySchemes": {
                    "token": { "type": "apiKey", "in": "header", "name": "Dalton-Token" },
                },
            },
        })
    }
}

fn describe_input<Input: JsonSchema>() -> Value {
    let mut settings = SchemaSettings::draft2020_12();
    (settings.inline_subschemas, settings.meta_schema) = (true, None);
    settings.into_generator().into_root_schema_for::<Input>().into()
}

fn quote_integers(mut schema: Schema) -> Value {
    RecursiveTransform(describe_quoted_integer).transform(&mut schema);
    schema.into()
}

/// Moves each object that an enum's variant holds inline to a schema of its own, such as
/// `StateQueryLoans`. Client generators cannot name such an object, and skip every type that uses it.
fn name_variant_objects(schemas: &mut Map<String, Value>) {
    let capitalize = |word: &str| word[..1].to_uppercase() + &word[1..];
    let mut objects = Vec::new();
    for (enum_name, schema) in schemas.iter_mut() {
        let variants = schema.get_mut("oneOf").and_then(Value::as_array_mut).into_iter().flatten();
        let fields = variants.filter_map(|it| it.get_mut("properties")?.as_object_mut()).flatten();
        for (field_name, field) in fields.filter(|(_, field)| field.get("properties").is_some()) {
            let name =
                enum_name.clone() + &String::from_iter(field_name.split('_').map(capitalize));
            let reference = json!({ "$ref": format!("#/components/schemas/{name}") });
            objects.push((name, std::mem::replace(field, reference)));
        }
    }
    for (name, object) in objects {
        assert!(schemas.insert(name.clone(), object).is_none(), "two schemas are named {name}");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn has_nested_inline_object(schema: &Value, is_in_object: bool) -> bool {
        let is_object = schema.get("properties").is_some();
        let variants = schema["oneOf"].as_array().into_iter().flatten();
        let fields = schema["properties"].as_object().into_iter().flat_map(Map::values);
        (is_object && is_in_object)
            || variants
                .chain(fields)
                .any(|it| has_nested_inline_object(it, is_in_object || is_object))
    }

    #[test]
    fn every_object_inside_another_has_a_name() {
        let document = crate::create_openapi_document();
        let schemas = document["components"]["schemas"].as_object().unwrap();
        for (name, schema) in schemas {
            assert!(!has_nested_inline_object(schema, false), "{name}");
        }
        assert!(schemas["StateQueryLoans"]["properties"].get("account").is_some());
    }
}
