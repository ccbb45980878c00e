//! Printing results and errors, and the exit statuses.

use std::borrow::Cow;
use std::fmt::{self, Display};
use std::io::{self, Write};
use std::process::ExitCode;
use std::sync::atomic::{AtomicBool, Ordering};

use serde::Serialize;
use serde_json::{Value, json};

pub const EXIT_STATUS_HELP: &str = "\
Exit status:
  0    success
  1    error: a bad file, an unreachable cluster or a failed node; nothing was submitted
  2    invalid arguments
  3    the transaction committed with a failing result, and had no effect
  4    the transaction was refused or has expired
  5    the transaction may still commit: run `dalton transaction get` before you repeat it
  6    the certificate, audit file or archive is invalid
  7    the account, auction, loan or block does not exist
  130  interrupted; nothing was submitted";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ExitStatus {
    Success = 0,
    Failure = 1,
    Usage = 2,
    TransactionFailed = 3,
    NotCommitted = 4,
    Undetermined = 5,
    InvalidCertificate = 6,
    NotFound = 7,
    Interrupted = 130,
}

/// An error with another exit status than [`ExitStatus::Failure`].
#[derive(Debug)]
struct StatusError {
    status: ExitStatus,
    message: String,
}

impl Display for StatusError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.message)
    }
}

impl std::error::Error for StatusError {}

impl ExitStatus {
    pub fn create_error(self, message: impl Display) -> anyhow::Error {
        StatusError { status: self, message: message.to_string() }.into()
    }
}

/// The result of a command, in both output formats.
pub struct Report {
    pub text: String,
    /// Null if `text` is already in the chosen format.
    pub json: Value,
    pub status: ExitStatus,
}

impl Report {
    pub fn new(text: impl Into<String>, json: Value) -> Self {
        Self { text: text.into(), json, status: ExitStatus::Success }
    }

    /// For a value with integers beyond 64 bits, which a [`Value`] cannot hold.
    pub fn from_wide_integers(
        output: Output,
        text: String,
        value: &impl Serialize,
    ) -> serde_json::Result<Self> {
        let text = if output.is_json { serde_json::to_string_pretty(value)? } else { text };
        Ok(Self::new(text, Value::Null))
    }

    /// Adds a line to the text and a key to the JSON object.
    pub fn add_field(&mut self, label: &str, text: impl Display, key: &str, value: impl Serialize) {
        self.text += &format_field(label, text);
        self.json[key] = json!(value);
    }
}

pub fn format_field(label: &str, value: impl Display) -> String {
    format!("{label:<13} {value}\n")
}

static HAS_SUBMITTED: AtomicBool = AtomicBool::new(false);

/// Must be called before a command sends a transaction. From then on, a report that cannot be
/// written keeps its status, so that a script does not repeat a payment.
pub fn record_submission() {
    HAS_SUBMITTED.store(true, Ordering::Relaxed);
}

/// Write errors are ignored, except for a report: a closed pipe must not prevent cleanup.
#[derive(Clone, Copy)]
pub struct Output {
    pub is_json: bool,
}

impl Output {
    /// Prints part of a text result before the command ends.
    pub fn print_text(self, text: &str) {
        if !self.is_json {
            let _ = write_line(io::stdout(), text);
        }
    }

    /// Prints lines of a result that is too long to hold. Returns `false` if the pipe is closed.
    pub fn print_rows(self, text: &str) -> anyhow::Result<bool> {
        match (!text.is_empty()).then(|| write_line(io::stdout(), text)) {
            Some(Err(error)) if error.kind() == io::ErrorKind::BrokenPipe => Ok(false),
            Some(Err(error)) => anyhow::bail!("cannot write to standard output: {error}"),
            _ => Ok(true),
        }
    }

    /// Prints to standard error in both formats.
    pub fn print_notice(self, text: &str) {
        let _ = write_line(io::stderr(), text);
    }

    pub fn print_report(self, report: Report) -> ExitCode {
        let is_json = self.is_json && !report.json.is_null();
        let text = if is_json { format!("{:#}", report.json) } else { report.text };
        if let Err(error) = self.print_rows(&text) {
            self.print_notice(&format!("error: {error}"));
            if report.status == ExitStatus::Success && !HAS_SUBMITTED.load(Ordering::Relaxed) {
                return ExitCode::from(ExitStatus::Failure as u8);
            }
        }
        ExitCode::from(report.status as u8)
    }

    pub fn print_error(self, error: &anyhow::Error) -> ExitCode {
        let status_error = error.downcast_ref::<StatusError>();
        let status = status_error.map_or(ExitStatus::Failure, |error| error.status);
        let message = format!("{error:#}");
        if self.is_json {
            let json = json!({ "error": { "kind": status, "message": message } });
            // One line, because the reader of `account watch` parses each line.
            let _ = write_line(io::stdout(), &json.to_string());
        } else {
            self.print_notice(&format!("error: {message}"));
        }
        ExitCode::from(status as u8)
    }
}

fn write_line(mut stream: impl Write, text: &str) -> io::Result<()> {
    writeln!(stream, "{}", escape_controls(text.strip_suffix('\n').unwrap_or(text)))
}

/// Escapes the characters that a terminal interprets, in a form that is also valid in JSON strings.
fn escape_controls(text: &str) -> Cow<'_, str> {
    if text.bytes().all(|byte| matches!(byte, b'\n' | b' '..=b'~')) {
        return text.into();
    }
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        let is_bidi_control =
            matches!(character, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
        if is_bidi_control || (character.is_control() && character != '\n') {
            escaped += &format!("\\u{:04x}", u32::from(character));
        } else {
            escaped.push(character);
        }
    }
    escaped.into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn escaped_json_has_no_controls_and_keeps_its_value() {
        let value = json!({ "name": "é\u{1b}[2J\u{9b}\u{7f}\u{202e}" });
        let escaped = escape_controls(&value.to_string()).into_owned();
        assert_eq!(escaped, r#"{"name":"é\u001b[2J\u009b\u007f\u202e"}"#);
        assert_eq!(serde_json::from_str::<Value>(&escaped).unwrap(), value);
    }
}
