use anyhow::Result;

use super::checkpoint;
use crate::output::Report;
use crate::runtime::block_on;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Export the genesis file with every later change of the validators
    ///
    /// Use the result wherever a genesis file is expected. It refuses the chains that retired
    /// validator keys sign.
    Checkpoint(checkpoint::Arguments),
}

impl Command {
    pub fn run(self) -> Result<Report> {
        match self {
            Self::Checkpoint(arguments) => block_on(arguments.run()),
        }
    }
}
