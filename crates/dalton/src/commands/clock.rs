use anyhow::Result;
use dalton_client::{Client, LookupError};
use dalton_types::{
    ClockStatus, Offence, PeerClock, Penalty, ValidatorClockStatus, ValidatorIndex,
};
use serde_json::json;

use crate::connection::ConnectionArguments;
use crate::format::{format_amount, format_time};
use crate::output::{Report, format_field};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show each validator's clock offset, drift, bond and last penalty, as one validator claims
    Status {
        /// The validator to ask [default: the first that answers]
        #[arg(long, value_name = "INDEX")]
        validator: Option<u16>,
        #[command(flatten)]
        connection: ConnectionArguments,
    },
}

impl Command {
    pub async fn run(self) -> Result<Report> {
        let Self::Status { validator, connection } = self;
        let client = connection.create_client()?;
        let status = match validator {
            Some(index) => client.get_clock_status(ValidatorIndex(index)).await?,
            None => get_first_status(&client).await?,
        };
        Ok(Report::new(format_status(&status), json!(status)))
    }
}

/// If no validator answers, returns the error of the last one that has an endpoint.
async fn get_first_status(client: &Client) -> Result<ClockStatus, LookupError> {
    let mut last_error = LookupError::NoEndpoint(ValidatorIndex(0));
    for validator in (0..dalton_types::MAX_VALIDATOR_COUNT as u16).map(ValidatorIndex) {
        match client.get_clock_status(validator).await {
            Ok(status) => return Ok(status),
            Err(LookupError::NoEndpoint(_)) => {}
            Err(error) => last_error = error,
        }
    }
    Err(last_error)
}

fn format_status(status: &ClockStatus) -> String {
    let cap = if status.is_cap_lifted { "lifted: source clocks disagree" } else { "applies" };
    let anchor = match status.anchor {
        Some(anchor) => {
            format!("the median source is {} ms from cluster time", format_ms(anchor.offset_ns))
        }
        None => "none: the recent clock reports are not a quorum".to_owned(),
    };
    let staleness = if status.is_current {
        ""
    } else {
        ", which has no recent commit: bonds and states may be stale"
    };
    let header = ["Offset ms", "Interval ms", "Source ms", "Drift ppm"].map(str::to_owned);
    let mut text = [
        format_field("Observer", format!("validator {}{staleness}", status.observer)),
        format_field("Cluster time", format_time(status.cluster_time_ms)),
        format_field(
            "Correction",
            format!("{} ms from its source", format_ms(status.correction_ns)),
        ),
        format_field("25 ms cap", cap),
        format_field("Anchor", anchor),
        "\n".to_owned(),
        format_row("Validator", header, "Bond", "State"),
    ]
    .concat();
    for ValidatorClockStatus { validator, clock, standing } in &status.validators {
        let mut state = json!(standing.state).as_str().unwrap_or_default().to_owned();
        state += match clock {
            None => ", unreachable",
            Some(clock) if !clock.is_synchronized => ", unsynchronized",
            Some(_) => "",
        };
        let cells = clock.map_or_else(|| ["-"; 4].map(str::to_owned), format_clock);
        text +=
            &format_row(&validator.to_string(), cells, &format_amount(standing.bond_cents), &state);
    }
    for ValidatorClockStatus { validator, standing, .. } in &status.validators {
        if let Some(penalty) = &standing.last_penalty {
            text += &format!(
                "\nValidator {validator}, penalty {}: {}",
                standing.penalty_count,
                format_penalty(penalty)
            );
        }
    }
    text
}

fn format_row(
    validator: &str,
    [offset, interval, source, drift]: [String; 4],
    bond: &str,
    state: &str,
) -> String {
    format!(
        "{validator:<9}  {offset:>9}  {interval:>18}  {source:>9}  {drift:>9}  {bond:>14}  {state}\n"
    )
}

fn format_clock(clock: PeerClock) -> [String; 4] {
    [
        format_ms(clock.offset_ns),
        format!("{} to {}", format_ms(clock.min_offset_ns), format_ms(clock.max_offset_ns)),
        format_ms(clock.source_offset_ns),
        clock.drift_ppb.map_or("-".to_owned(), |ppb| format!("{:+.1}", ppb as f64 / 1e3)),
    ]
}

fn format_ms(offset_ns: i64) -> String {
    format!("{:+.1}", offset_ns as f64 / 1e6)
}

fn format_penalty(penalty: &Penalty) -> String {
    let evidence = match &penalty.offence {
        Offence::ClockSkew { witnesses } => {
            let skews_ms = witnesses.iter().map(|witness| witness.proven_ms);
            let (min_ms, max_ms) =
                (skews_ms.clone().min().unwrap_or(0), skews_ms.max().unwrap_or(0));
            format!(
                "{} validators proved its clock {min_ms:+} to {max_ms:+} ms off",
                witnesses.len()
            )
        }
        Offence::FutureTimeVote { height, timestamp_ms, commit_votes } => format!(
            "its time vote in block {height} is dated {}, after the commit votes for block {}",
            format_time(*timestamp_ms),
            commit_votes.target.height
        ),
        Offence::ConflictingVotes { votes } => {
            let target = votes[0].target;
            format!("it voted for two blocks at height {} in view {}", target.height, target.view)
        }
        Offence::ConflictingBatches { batches } => {
            format!("it signed two batches for the slot at {}", format_time(batches[0].id.flush_ms))
        }
        Offence::InvalidBatch { batch } => format!("its batch {} is invalid", batch.digest),
    };
    format!(
        "{} deducted in block {}, no leadership until {}\n  Evidence: {evidence}\n",
        format_amount(penalty.deduction_cents),
        penalty.height,
        format_time(penalty.end_ms)
    )
}

#[cfg(test)]
mod tests {
    use dalton_types::{Height, SkewWitness, Standing, StandingState, Timestamp};

    use super::*;

    #[test]
    fn penalized_validator_shows_its_offset_bond_and_evidence() {
        let witnesses =
            [1990, 1840].map(|proven_ms| SkewWitness { reporter: ValidatorIndex(0), proven_ms });
        let offence = Offence::ClockSkew { witnesses: witnesses.into() };
        let penalty =
            Penalty { height: Height(7), end_ms: Timestamp(0), deduction_cents: 100, offence };
        let standing = Standing {
            state: StandingState::Penalized,
            bond_cents: 900,
            penalty_count: 1,
            last_penalty: Some(penalty.into()),
        };
        let clock = PeerClock {
            is_synchronized: true,
            offset_ns: 2_000_000_000,
            min_offset_ns: 1_990_000_000,
            max_offset_ns: 2_010_000_000,
            drift_ppb: Some(-1500),
            ..PeerClock::default()
        };
        let text = format_status(&ClockStatus {
            is_current: true,
            observer: ValidatorIndex(0),
            cluster_time_ms: Timestamp(0),
            correction_ns: 0,
            is_cap_lifted: false,
            anchor: None,
            validators: vec![ValidatorClockStatus {
                validator: ValidatorIndex(3),
                clock: Some(clock),
                standing,
            }],
        });
        let words = text.split_whitespace().collect::<Vec<_>>().join(" ");
        assert!(words.contains("3 +2000.0 +1990.0 to +2010.0 +0.0 -1.5 9.00 penalized"), "{text}");
        assert!(words.contains("1.00 deducted in block 7"), "{text}");
        assert!(words.contains("2 validators proved its clock +1840 to +1990 ms off"), "{text}");
    }
}
