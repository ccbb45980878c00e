//! Writing a config file with the comments of `config_template.toml`.
//!
//! The template is a valid config with every key, each on one line, and sections one level deep.

use toml::{Table, Value};

const TEMPLATE: &str = include_str!("config_template.toml");

/// Returns the template with the values of `root`, and with the keys that it lacks commented out.
pub fn render_config(root: Table) -> String {
    let mut section = Some(&root);
    let render_line = |line: &str| {
        if line.is_empty() || line.starts_with('#') {
            return format!("{line}\n");
        }
        let rendered = match line.split_once(" = ") {
            Some((key, _)) => section.and_then(|table| render_entry(key, table.get(key)?)),
            None => {
                section = root.get(line.trim_matches(['[', ']'])).and_then(Value::as_table);
                section.map(|_| format!("{line}\n"))
            }
        };
        rendered.unwrap_or_else(|| format!("# {line}\n"))
    };
    TEMPLATE.lines().map(render_line).collect()
}

/// Returns `None` for an empty list, so that the user can add `[[key]]` tables.
fn render_entry(key: &str, value: &Value) -> Option<String> {
    let Value::Array(items) = value else { return Some(format!("{key} = {value}\n")) };
    let lines: String = items.iter().map(|item| format!("    {item},\n")).collect();
    (!items.is_empty()).then(|| format!("{key} = [\n{lines}]\n"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::NodeConfig;

    /// Returns the keys that a section accepts, from the error for one that it does not accept.
    fn list_accepted_keys(section: Option<&str>) -> Vec<String> {
        let header = section.map_or(String::new(), |name| format!("[{name}]\n"));
        let error = toml::from_str::<NodeConfig>(&format!("{header}unknown_key = 1")).unwrap_err();
        let names = error.message().strip_prefix("unknown field `unknown_key`").unwrap();
        names.split('`').skip(1).step_by(2).map(str::to_owned).collect()
    }

    #[test]
    fn the_template_has_every_key_with_a_comment() {
        let template: Table = TEMPLATE.parse().unwrap();
        let sections =
            TEMPLATE.lines().filter_map(|line| line.strip_prefix('[')?.strip_suffix(']'));
        for section in sections.map(Some).chain([None]) {
            let table = section.map_or(&template, |name| template[name].as_table().unwrap());
            let keys = list_accepted_keys(section);
            assert!(!keys.is_empty());
            for key in keys {
                assert!(
                    table.contains_key(&key),
                    "config_template.toml lacks {key} in {section:?}"
                );
            }
        }
        for (previous, line) in TEMPLATE.lines().zip(TEMPLATE.lines().skip(1)) {
            let is_entry = !line.starts_with('#') && line.contains(" = ");
            assert!(!is_entry || previous.starts_with('#'), "{line} has no comment");
        }
    }

    #[test]
    fn rendering_keeps_every_value() {
        let minimal = NodeConfig::new("a \"quoted\"\nname", "key", "data");
        for config in [toml::from_str(TEMPLATE).unwrap(), minimal] {
            let text = render_config(Table::try_from(&config).unwrap());
            assert_eq!(toml::from_str::<NodeConfig>(&text).unwrap(), config, "{text}");
        }
    }
}
