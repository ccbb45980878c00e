//! Bids and withdrawals that are checked and sealed now, and sent later without a lookup.

use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use dalton_client::Client;
use dalton_client::prepared::PreparedFile;
use dalton_types::{Operation, Timestamp};
use serde_json::{Value, json};

use crate::format::{format_path, format_time};
use crate::input::time::parse_duration_ms;
use crate::output::{Output, Report, format_field};
use crate::submission::{Session, SubmissionArguments};

/// The error of a measured cluster time. A local clock that is further ahead of it is wrong.
const CLOCK_TOLERANCE_MS: u64 = 500;
/// The cluster time is measured again after a sleep of this length.
const MAX_SLEEP: Duration = Duration::from_secs(5);
/// The longest delay of a send that is due only by the stored clock offset.
const MAX_MEASUREMENT_DELAY: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct SendArguments {
    /// The file that `--prepare` created
    file: PathBuf,
    /// Connect now, and send this long before the cutoff, like 800ms; at once if that has passed
    #[arg(long, value_name = "DURATION", value_parser = parse_lead_ms)]
    lead: Option<u64>,
    #[command(flatten)]
    submission: SubmissionArguments,
}

fn parse_lead_ms(text: &str) -> Result<u64> {
    let lead_ms = parse_duration_ms(text)?;
    ensure!(lead_ms > 0, "a lead must be at least 1ms, or the bid is late");
    Ok(lead_ms)
}

fn read_local_time() -> Timestamp {
    Timestamp(SystemTime::UNIX_EPOCH.elapsed().map_or(0, |time| time.as_millis() as u64))
}

/// Saves `operations`, which race `cutoff_ms`, and sends nothing.
pub async fn save_operations(
    session: &mut Session,
    path: &Path,
    cutoff_ms: Timestamp,
    operations: Vec<Operation>,
) -> Result<Report> {
    let now_ms = session.get_cluster_time().await?;
    ensure!(
        now_ms < cutoff_ms,
        "nothing was prepared: the cutoff {} has passed",
        format_time(cutoff_ms)
    );
    let clock_offset_ms = now_ms.0.wrapping_sub(read_local_time().0) as i64;
    let labels: Vec<_> = operations.iter().map(describe_operation).collect();
    PreparedFile::sign(&session.client, &session.key, cutoff_ms, clock_offset_ms, operations)
        .context("nothing was prepared")?
        .save(path)?;
    let mut report = Report::new("", json!({ "status": "prepared" }));
    report.add_field("Prepared", labels.join(", "), "operation_count", labels.len());
    report.add_field("Cutoff", format_time(cutoff_ms), "cutoff_ms", cutoff_ms);
    report.add_field("File", path.display(), "prepared_file", format_path(path));
    report.text += "\nNOTHING WAS SENT. Send the file with `dalton auction send`.";
    Ok(report)
}

fn describe_operation(operation: &Operation) -> String {
    match operation {
        Operation::Bid { bid_id, version, .. } => format!("bid {bid_id} version {version}"),
        Operation::WithdrawBid { bid_id, .. } => format!("withdrawal of bid {bid_id}"),
        _ => format!("the ladders of {} auctions", operation.iter_ladders().count()),
    }
}

impl SendArguments {
    /// A ladder that is signed again wins the tie with an amendment of the same version, so a file of
    /// ladders is applied only once. `FILE.sent` records their root, because another file can get the path.
    pub async fn run(self, output: Output) -> Result<Report> {
        let file = PreparedFile::load(&self.file).context("nothing was submitted")?;
        let root =
            file.transactions.iter().find_map(|it| it.get_body().operation.compute_ladder_root());
        let Some(root) = root.map(|root| root.to_string()) else {
            return self.send_file(output, file).await;
        };
        let marker_path = self.file.with_added_extension("sent");
        ensure!(
            !std::fs::read_to_string(&marker_path).is_ok_and(|text| text == root),
            "nothing was submitted: {} shows that these ladders have been applied, and sending them \
             again could undo a later amendment; to return to them, send their sheet",
            marker_path.display()
        );
        let report = self.send_file(output, file).await?;
        if report.json["result"] == "bid_in_time"
            && let Err(error) = std::fs::write(&marker_path, root)
        {
            let path = marker_path.display();
            output.print_notice(&format!(
                "warning: cannot write {path} ({error}); do not send the file again"
            ));
        }
        Ok(report)
    }

    async fn send_file(self, output: Output, file: PreparedFile) -> Result<Report> {
        // With a lead there is time to measure the round trips again.
        let round_trips = if self.lead.is_none() { file.get_round_trips() } else { <_>::default() };
        let mut session = self.submission.open_session_with_round_trips(output, round_trips)?;
        let client = session.client.clone();
        let operations =
            file.verify_operations(client.get_context(), &session.key).with_context(|| {
                format!("nothing was submitted: prepared file {}", self.file.display())
            })?;
        let mut clock = SendClock::new(file.clock_offset_ms);
        let Some(lead_ms) = self.lead else {
            return submit_operations(&mut session, &clock, operations).await;
        };
        session.check_certificate_paths(operations.len())?;
        let send_at_ms = file.cutoff_ms.subtract_ms(lead_ms);
        if clock.read_time() < send_at_ms {
            session.sign_in_advance(&operations, send_at_ms).await?;
        }
        output.print_notice(&format_field("Sending at", format_time(send_at_ms)));
        session.run_lookup(clock.wait_until(&client, send_at_ms, file.cutoff_ms)).await?;
        let report = submit_operations(&mut session, &clock, operations.clone()).await?;
        if !is_expiry_too_far(&report.json) {
            return Ok(report);
        }
        output.print_notice("The expiry was too far ahead. Measuring the time to sign again.");
        let resubmit = async {
            session.run_lookup(clock.measure_offset(&client)).await?;
            session.run_lookup(clock.wait_until(&client, send_at_ms, file.cutoff_ms)).await?;
            submit_operations(&mut session, &clock, operations).await
        };
        // An error would claim that nothing was submitted.
        Ok(resubmit.await.unwrap_or(report))
    }
}

async fn submit_operations(
    session: &mut Session,
    clock: &SendClock,
    operations: Vec<Operation>,
) -> Result<Report> {
    session.assumed_time_ms = Some(clock.read_time());
    match <[Operation; 1]>::try_from(operations) {
        Ok([operation]) => session.submit_operation(operation).await,
        Err(operations) => {
            let add_label = |operation| (describe_operation(&operation), operation);
            session.submit_group(operations.into_iter().map(add_label).collect()).await
        }
    }
}

/// Returns whether every transaction in `report` has the refusal `expiry_too_far`.
fn is_expiry_too_far(report: &Value) -> bool {
    match report["transactions"].as_array() {
        Some(reports) => reports.iter().all(is_expiry_too_far),
        None => report["refusal"]["reason"] == "expiry_too_far",
    }
}

/// The cluster's time as an offset from the local clock, so that reading it never waits.
struct SendClock {
    offset_ms: i64,
    started_at: Instant,
    local_start_ms: Timestamp,
}

impl SendClock {
    fn new(offset_ms: i64) -> Self {
        Self { offset_ms, started_at: Instant::now(), local_start_ms: read_local_time() }
    }

    /// Returns the local time by the system clock or the monotonic clock, whichever is ahead. The
    /// former can step back, and the latter stops while the machine is suspended.
    fn read_latest_local_time(&self) -> Timestamp {
        self.local_start_ms
            .add_ms(self.started_at.elapsed().as_millis() as u64)
            .max(read_local_time())
    }

    fn read_time(&self) -> Timestamp {
        let local_ms = self.read_latest_local_time();
        // The measurement can be late, by a one-way delay or through a Byzantine validator. Of two
        // plausible clocks, the one that is ahead is safe.
        let is_local_plausible = self.offset_ms.unsigned_abs() <= CLOCK_TOLERANCE_MS;
        let offset_ms = if is_local_plausible { self.offset_ms.max(0) } else { self.offset_ms };
        Timestamp(local_ms.0.saturating_add_signed(offset_ms))
    }

    /// A measurement is late by up to its duration, so a slow one refutes little.
    fn apply_measurement(
        &mut self,
        measured_ms: Timestamp,
        local_period: RangeInclusive<Timestamp>,
    ) {
        let get_offset_ms = |local_ms: &Timestamp| measured_ms.0.wrapping_sub(local_ms.0) as i64;
        self.offset_ms = self
            .offset_ms
            .min(get_offset_ms(local_period.start()))
            .max(get_offset_ms(local_period.end()));
        // The offset is relative to this reading, even if the system clock steps back.
        (self.local_start_ms, self.started_at) = (*local_period.end(), Instant::now());
    }

    async fn measure_offset(&mut self, client: &Client) -> Result<()> {
        let started_ms = self.read_latest_local_time();
        let now_ms = client.measure_cluster_time().await?;
        self.apply_measurement(now_ms, started_ms..=self.read_latest_local_time());
        Ok(())
    }

    /// Measures the offset meanwhile, which also opens the connections. An unreachable cluster
    /// leaves the last offset in use. Only the first measurement can delay the return, by at most a
    /// quarter of the time until `cutoff_ms`.
    async fn wait_until(
        &mut self,
        client: &Client,
        time_ms: Timestamp,
        cutoff_ms: Timestamp,
    ) -> Result<()> {
        let get_remaining =
            |clock: &Self| Duration::from_millis(time_ms.get_ms_since(clock.read_time()));
        let margin = Duration::from_millis(cutoff_ms.get_ms_since(self.read_time()));
        let mut timeout = get_remaining(self).max((margin / 4).min(MAX_MEASUREMENT_DELAY));
        while !timeout.is_zero() {
            let _ = tokio::time::timeout(timeout, self.measure_offset(client)).await;
            tokio::time::sleep(get_remaining(self).min(MAX_SLEEP)).await;
            timeout = get_remaining(self);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_clock_includes_a_suspension_and_ignores_a_backward_step() {
        for step_ms in [60_000, -60_000] {
            let (mut clock, now_ms) = (SendClock::new(0), read_local_time());
            clock.local_start_ms = Timestamp(now_ms.0.saturating_add_signed(-step_ms));
            assert!(clock.read_time() >= now_ms.max(clock.local_start_ms), "step_ms {step_ms}");
        }
    }

    #[test]
    fn a_measurement_during_a_forward_step_outlasts_that_step() {
        let (mut clock, now_ms) = (SendClock::new(0), read_local_time());
        clock.apply_measurement(now_ms, now_ms.add_ms(60_000)..=now_ms.add_ms(60_000));
        assert!(clock.read_time() >= now_ms);
    }

    #[test]
    fn only_a_fast_measurement_sets_the_clock_back() {
        for (measured_ms, started_ms, expected_offset_ms) in
            [(9000, 9000, 0), (9000, 9990, -990), (11_000, 9000, 1000)]
        {
            let mut clock = SendClock::new(0);
            clock.apply_measurement(
                Timestamp(measured_ms),
                Timestamp(started_ms)..=Timestamp(10_000),
            );
            assert_eq!(clock.offset_ms, expected_offset_ms);
        }
    }
}
