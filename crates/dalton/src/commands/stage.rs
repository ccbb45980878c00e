//! `node stage` and `archive stage`.

use std::io::Seek;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use dalton_node_runtime::{DataCheck, ReleaseStore, get_running_release};
use serde_json::{Value, json};

use crate::input::time::parse_timeout;
use crate::output::Report;

#[derive(clap::Args)]
pub struct StageArguments {
    /// The `dalton` binary of the next release, from a source that you trust
    #[arg(required_unless_present = "remove")]
    binary: Option<PathBuf>,
    /// The node's config file
    #[arg(long, value_name = "FILE")]
    pub config: PathBuf,
    /// Withdraw the staged binary
    #[arg(long, conflicts_with = "binary")]
    remove: bool,
    /// How long the binary may take to check the node's data
    #[arg(long, value_name = "DURATION", default_value = "10m", value_parser = parse_timeout)]
    timeout: Duration,
}

impl StageArguments {
    /// `command` is `node` or `archive`.
    pub fn stage_release(&self, command: &str, store: &ReleaseStore) -> Result<Report> {
        let Some(binary) = &self.binary else {
            let removed = store.remove_staged()?;
            let text = removed.map_or("No release was staged.".to_owned(), |release| {
                format!("Release {release} is no longer staged.")
            });
            return Ok(Report::new(text, json!({ "removed_release": removed })));
        };
        let mut report = Report::new("", json!({}));
        let digest = store.stage_binary(binary, |copy| {
            let DataCheck { release, height, replayed_block_count: block_count } =
                self.run_check(command, copy)?;
            let running = get_running_release();
            ensure!(release >= running, "its release {release} precedes this release, {running}");
            report.add_field("Staged", format!("release {release}"), "release", release);
            report.add_field("Checked", format!("through height {height}"), "height", height);
            let replayed = format!("{block_count} blocks");
            report.add_field("Replayed", replayed, "replayed_block_count", block_count);
            Ok(release)
        });
        let digest = digest.with_context(|| format!("cannot stage {}", binary.display()))?;
        report.add_field("BLAKE3", digest, "digest", digest);
        Ok(report)
    }

    /// The check shares this command's standard error.
    fn run_check(&self, command: &str, binary: &Path) -> Result<DataCheck> {
        const POLL_INTERVAL: Duration = Duration::from_millis(10);
        let mut output = tempfile::tempfile_in(binary.with_file_name(""))?;
        let mut process = Command::new(binary);
        process.args(["--json", command, "check-data", "--config"]).arg(&self.config);
        process.stdin(Stdio::null()).stdout(output.try_clone()?);
        let mut process = process.spawn().with_context(|| {
            let path = binary.display();
            format!("{path} is no program for this machine, or its file system has noexec")
        })?;
        let started_at = Instant::now();
        let status = loop {
            if let Some(status) = process.try_wait()? {
                break status;
            }
            if started_at.elapsed() >= self.timeout {
                process.kill()?;
                bail!("its `{command} check-data` exceeded --timeout {:?}", self.timeout);
            }
            std::thread::sleep(POLL_INTERVAL);
        };
        output.rewind()?;
        let answer: Value = serde_json::from_reader(output).unwrap_or_default();
        let cause = answer["error"]["message"].as_str().unwrap_or("no message");
        ensure!(status.success(), "its `{command} check-data` failed ({status}): {cause}");
        serde_json::from_value(answer)
            .with_context(|| format!("its `{command} check-data` printed no valid result"))
    }
}

pub fn report_data_check(check: DataCheck) -> Report {
    let text = format!("Release {} reads the data through height {}.", check.release, check.height);
    Report::new(text, json!(check))
}
