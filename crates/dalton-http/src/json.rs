//! JSON in which every 64-bit integer is a decimal string, because many parsers read numbers as
//! doubles, which are exact only up to 2^53.

use std::io;

use schemars::Schema;
use serde::Serialize;
use serde_json::json;
use serde_json::ser::{CompactFormatter, Formatter};

struct QuotingFormatter;

impl Formatter for QuotingFormatter {
    fn write_u64<W: ?Sized + io::Write>(&mut self, writer: &mut W, value: u64) -> io::Result<()> {
        writer.write_all(b"\"")?;
        CompactFormatter.write_u64(writer, value)?;
        writer.write_all(b"\"")
    }

    fn write_i64<W: ?Sized + io::Write>(&mut self, writer: &mut W, value: i64) -> io::Result<()> {
        write!(writer, "\"{value}\"")
    }

    fn write_i128<W: ?Sized + io::Write>(&mut self, writer: &mut W, value: i128) -> io::Result<()> {
        write!(writer, "\"{value}\"")
    }

    fn write_u128<W: ?Sized + io::Write>(&mut self, writer: &mut W, value: u128) -> io::Result<()> {
        write!(writer, "\"{value}\"")
    }
}

pub fn append_json(buffer: &mut Vec<u8>, value: &impl Serialize) {
    let mut serializer = serde_json::Serializer::with_formatter(buffer, QuotingFormatter);
    value.serialize(&mut serializer).expect("no response has a map with composite keys");
}

pub fn encode_json(value: &impl Serialize) -> Vec<u8> {
    let mut buffer = Vec::new();
    append_json(&mut buffer, value);
    buffer
}

/// Makes the schema of an integer describe what [`append_json`] writes for it.
pub fn describe_quoted_integer(schema: &mut Schema) {
    let pattern = match schema.get("format").and_then(|format| format.as_str()) {
        Some("uint64" | "uint128" | "uint") => "^[0-9]+$",
        Some("int64" | "int128") => "^-?[0-9]+$",
        _ => return,
    };
    let is_nullable = schema.get("type").is_some_and(|types| types.is_array());
    schema.remove("minimum");
    schema.insert("pattern".into(), pattern.into());
    let types = if is_nullable { json!(["string", "null"]) } else { json!("string") };
    schema.insert("type".into(), types);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_integers_wider_than_32_bits_are_strings() {
        let encoded = encode_json(&(u64::MAX, 0u64, i64::MIN, 1u128, u32::MAX, -1i16));
        let expected = r#"["18446744073709551615","0","-9223372036854775808","1",4294967295,-1]"#;
        assert_eq!(String::from_utf8(encoded).unwrap(), expected);
    }
}
