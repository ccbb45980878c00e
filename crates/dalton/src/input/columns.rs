//! The columns that a command reads from a table, and their spellings in a header.

use super::amount::split_currency;
use super::table::normalize_name;

/// None of these can be a misspelling of a column that is read.
const COMMENT_COLUMNS: [&str; 4] = ["comment", "description", "note", "remark"];

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ColumnKind {
    /// A key, id or keyword, which the row's parser validates.
    Identifier,
    Amount,
    Rate,
    /// Any cell is valid, so a misplaced value causes no error here.
    Text,
}

/// Which unknown columns are refused while a column is absent. One that was meant as the absent
/// column would otherwise be replaced by a default.
#[derive(Clone, Copy)]
pub enum Substitutes {
    /// All but comments.
    Any,
    /// These normalized names, and those within one edit of the column's own.
    Similar(&'static [&'static str]),
}

#[derive(Clone, Copy)]
pub struct Column {
    /// The documented name, and then its aliases.
    pub names: &'static [&'static str],
    pub kind: ColumnKind,
    /// `None` if the column is required.
    pub substitutes: Option<Substitutes>,
}

impl Column {
    pub const fn new_required(names: &'static [&'static str], kind: ColumnKind) -> Self {
        Self { names, kind, substitutes: None }
    }

    pub const fn new_optional(
        names: &'static [&'static str],
        kind: ColumnKind,
        substitutes: Substitutes,
    ) -> Self {
        Self { names, kind, substitutes: Some(substitutes) }
    }

    pub fn is_required(&self) -> bool {
        self.substitutes.is_none()
    }

    /// If `heading` names this column, returns the rate unit that it states, or an empty string.
    pub fn match_heading(&self, heading: &str) -> Option<&'static str> {
        let mut heading = heading.to_lowercase();
        heading.retain(|character| character.is_alphanumeric() || "$¢%‰‱".contains(character));
        self.names.iter().find_map(|name| {
            let unit = heading.strip_prefix(&normalize_name(name))?;
            self.match_unit(unit).or_else(|| self.match_unit(unit.strip_prefix("in")?))
        })
    }

    fn match_unit(&self, unit: &str) -> Option<&'static str> {
        match self.kind {
            ColumnKind::Amount => split_currency(unit).0.is_empty().then_some(""),
            ColumnKind::Rate => match unit.strip_suffix("pa").unwrap_or(unit) {
                "" => Some(""),
                "%" | "percent" | "pct" => Some("%"),
                "bp" | "bps" | "basispoints" => Some("bp"),
                _ => None,
            },
            ColumnKind::Identifier | ColumnKind::Text => unit.is_empty().then_some(""),
        }
    }

    /// Returns whether the unknown `heading` may be meant as this column.
    pub fn has_substitute(&self, heading: &str) -> bool {
        let name = normalize_name(heading.split(['(', '[']).next().unwrap_or_default());
        match self.substitutes {
            None => false,
            Some(Substitutes::Any) => !COMMENT_COLUMNS.contains(&name.trim_end_matches('s')),
            Some(Substitutes::Similar(names)) => {
                names.contains(&name.as_str())
                    || strsim::osa_distance(&name, &normalize_name(self.names[0])) <= 1
            }
        }
    }
}
