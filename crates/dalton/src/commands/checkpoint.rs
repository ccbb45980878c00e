//! `dalton chain checkpoint`.

use std::path::PathBuf;

use anyhow::Result;
use dalton_client::files;
use dalton_types::Genesis;
use serde_json::json;

use crate::connection::ConnectionArguments;
use crate::format::{format_path, format_time};
use crate::output::Report;

#[derive(clap::Args)]
pub struct Arguments {
    /// The checkpoint file to create
    #[arg(long, short, value_name = "FILE")]
    output: PathBuf,
    #[command(flatten)]
    connection: ConnectionArguments,
}

impl Arguments {
    pub async fn run(self) -> Result<Report> {
        let chain = self.connection.create_current_client().await?.get_known_configurations();
        let (genesis, context) = files::load_genesis(&self.connection.genesis)?;
        let proofs = chain.get_proofs();
        files::save_checkpoint(&self.output, &Genesis { checkpoint: proofs.to_vec(), ..genesis })?;

        let header = proofs.last().map_or(&context.genesis_header, |proof| &proof.block.header);
        let (path, block_hash) = (format_path(&self.output), header.get_hash());
        let mut report = Report::new("", json!({}));
        report.add_field("Checkpoint", &path, "checkpoint_file", &path);
        report.add_field("Chain id", context.chain_id, "chain_id", context.chain_id);
        report.add_field("Changes", proofs.len(), "configuration_number", proofs.len());
        report.add_field("Last change", format_time(header.time_ms), "time_ms", header.time_ms);
        report.add_field("Height", header.height, "height", header.height);
        report.add_field("Block hash", block_hash, "block_hash", block_hash);
        report.text +=
            "\nCompare the block hash with another organization's before you distribute the file.";
        Ok(report)
    }
}
