//! Reads blocks back from the remaining archives, before an update removes another copy of them.
//!
//! An archive's status shows only the damage that it has met, and its scrub takes 30 days.

use std::ops::Range;

use anyhow::{Result, ensure};
use dalton_client::Client;
use dalton_types::Height;
use indicatif::ProgressBar;

#[derive(Debug, Default)]
pub struct ReadBack {
    pub heights: Vec<Range<u64>>,
    /// Of the archives, one of which must return each block.
    pub addresses: Vec<String>,
}

impl ReadBack {
    pub async fn check_archives(self, client: &Client) -> Result<()> {
        let bar = ProgressBar::new(self.heights.iter().map(|span| span.end - span.start).sum());
        for mut heights in self.heights {
            while !heights.is_empty() {
                let (first_height, mut causes) = (heights.start, Vec::new());
                for address in &self.addresses {
                    let span = Height(heights.start)..Height(heights.end);
                    let count_block = || {
                        heights.start += 1;
                        bar.inc(1);
                    };
                    let result = client.read_back_blocks(address, span, count_block).await;
                    causes.extend(result.err().map(|error| error.to_string()));
                }
                ensure!(
                    heights.start > first_height,
                    "nothing was submitted: the update may remove the last copy of block \
                     {first_height}, which no remaining archive returns ({}). Keep the removed node \
                     running until they have repaired it. To accept that risk, add --force",
                    causes.join("; ")
                );
            }
        }
        Ok(())
    }
}
