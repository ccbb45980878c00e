//! The `dalton` command.

#[cfg(test)]
mod command_reference;
mod commands;
mod connection;
mod format;
mod input;
mod output;
mod runtime;
mod submission;

use std::process::ExitCode;
use std::sync::LazyLock;

use clap::Parser;

use crate::commands::Command;
use crate::output::{ExitStatus, Output};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

static VERSION: LazyLock<String> =
    LazyLock::new(|| dalton_node_runtime::get_running_release().to_string());

/// A Byzantine fault tolerant ledger whose validators measure each block's time jointly.
///
/// Run `dalton demo` to see it work, or `dalton testnet start` for a local cluster.
#[derive(Parser)]
#[command(name = "dalton", version = VERSION.as_str(), after_long_help = output::EXIT_STATUS_HELP)]
struct Arguments {
    /// Print the result or the error as one JSON object on standard output
    #[arg(long, global = true, display_order = 100)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

const PIN_ATTRIBUTE: &str = "pin-value=";

fn main() -> ExitCode {
    match Arguments::try_parse() {
        Ok(Arguments { json, command }) => {
            let output = Output { is_json: json };
            match command.run(output) {
                Ok(report) => output.print_report(report),
                Err(error) => output.print_error(&error),
            }
        }
        Err(error) if error.use_stderr() && std::env::args_os().any(|word| word == "--json") => {
            let message = redact_pins(error.to_string());
            let error =
                ExitStatus::Usage.create_error(message.trim_start_matches("error: ").trim());
            Output { is_json: true }.print_error(&error)
        }
        Err(error) if error.to_string().contains(PIN_ATTRIBUTE) => clap::Error::raw(
            error.kind(),
            redact_pins(error.to_string()).trim_start_matches("error: "),
        )
        .exit(),
        Err(error) => error.exit(),
    }
}

/// Removes the PIN of each PKCS #11 URI in an argument or variable, because `clap` quotes them.
fn redact_pins(mut message: String) -> String {
    for value in std::env::args_os().chain(std::env::vars_os().map(|(_, value)| value)) {
        let value = value.to_string_lossy();
        if let Some(start) = value.find(PIN_ATTRIBUTE) {
            message = message.replace(&value[start..], &format!("{PIN_ATTRIBUTE}[redacted]"));
        }
    }
    message
}
