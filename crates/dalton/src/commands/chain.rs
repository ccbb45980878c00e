use anyhow::Result;

use super::{chain_recover, checkpoint};
use crate::output::Report;
use crate::runtime::block_on;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Export the genesis file with every later change of the validators
    ///
    /// Use the result wherever a genesis file is expected. It refuses the chains that retired
    /// validator keys sign.
    Checkpoint(checkpoint::Arguments),
    /// Continue a chain after a third of the stake has lost its disks; see docs/runbook.md
    #[command(subcommand)]
    Recover(chain_recover::Command),
}

impl Command {
    pub fn run(self) -> Result<Report> {
        match self {
            Self::Recover(command) => command.run(),
            Self::Checkpoint(arguments) => block_on(arguments.run()),
        }
    }
}
