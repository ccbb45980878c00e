//! The result of one check of a `doctor` command.

use std::fmt::Display;
use std::time::Duration;

use serde::Serialize;

/// How long a check waits for another node.
pub const STATUS_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Severity {
    Ok,
    Warning,
    /// The validator cannot take part, or breaks an assumption of the guarantees.
    Error,
}

#[derive(Clone, Debug, Serialize)]
pub struct Finding {
    pub check: String,
    pub severity: Severity,
    pub message: String,
}

impl Severity {
    pub fn create_finding(self, check: impl Display, message: impl Display) -> Finding {
        Finding { check: check.to_string(), severity: self, message: message.to_string() }
    }

    pub fn unless(self, is_ok: bool) -> Self {
        if is_ok { Self::Ok } else { self }
    }
}
