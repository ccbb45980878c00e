//! The Rust client's choice of validators and resend policy, for `dispatcher.py`.

use std::time::{Duration, Instant};

use dalton_client_protocol::submitter::{
    self, Action, DisconnectCause, Fanout, Members, SubmissionRequest, SubmitterConfig,
};
use dalton_types::{MAX_VALIDATOR_COUNT, MonotonicTime, Refusal, Stake, ValidatorIndex};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

#[pyclass]
pub struct Submitter {
    submitter: submitter::Submitter,
    created_at: Instant,
}

fn convert_index(index: u16) -> PyResult<ValidatorIndex> {
    let create_error = || {
        PyValueError::new_err(format!(
            "validator is {index}, expected less than {MAX_VALIDATOR_COUNT}"
        ))
    };
    (usize::from(index) < MAX_VALIDATOR_COUNT)
        .then_some(ValidatorIndex(index))
        .ok_or_else(create_error)
}

impl Submitter {
    fn read_clock(&self) -> MonotonicTime {
        MonotonicTime(0) + self.created_at.elapsed()
    }
}

#[pymethods]
impl Submitter {
    #[classattr]
    const MAX_VALIDATOR_COUNT: usize = MAX_VALIDATOR_COUNT;

    #[new]
    fn new(seed: u64) -> Self {
        let members =
            Members { stakes: Vec::new(), witness_stake: Stake(1), quorum_stake: Stake(1) };
        let submitter = submitter::Submitter::new(SubmitterConfig::default(), members, seed);
        Self { submitter, created_at: Instant::now() }
    }

    fn set_members(
        &mut self,
        stakes: Vec<(u16, u64)>,
        witness_stake: u64,
        quorum_stake: u64,
    ) -> PyResult<()> {
        let stakes =
            stakes.into_iter().map(|(index, stake)| Ok((convert_index(index)?, Stake(stake))));
        self.submitter.selector.set_members(Members {
            stakes: stakes.collect::<PyResult<_>>()?,
            witness_stake: Stake(witness_stake),
            quorum_stake: Stake(quorum_stake),
        });
        Ok(())
    }

    fn rank_validators(&self) -> Vec<u16> {
        let ranking = self.submitter.selector.rank_for_query(self.read_clock());
        ranking.into_iter().map(|index| index.0).collect()
    }

    fn list_standby_validators(&self) -> Vec<u16> {
        let standby = self.submitter.selector.list_standby_validators(self.read_clock());
        standby.iter_indexes().map(|index| index.0).collect()
    }

    fn has_round_trip(&self, validator: u16) -> PyResult<bool> {
        Ok(self.submitter.selector.get_round_trip(convert_index(validator)?).is_some())
    }

    fn record_round_trip(&mut self, validator: u16, round_trip_us: u32) -> PyResult<()> {
        let round_trip = Duration::from_micros(round_trip_us.into());
        self.submitter.selector.record_round_trip(convert_index(validator)?, round_trip);
        Ok(())
    }

    /// Returns the response timeout in seconds.
    fn expect_response(&mut self, validator: u16) -> PyResult<f64> {
        let (now, validator) = (self.read_clock(), convert_index(validator)?);
        self.submitter.selector.expect_response(now, validator);
        Ok(self.submitter.selector.get_response_timeout(validator).as_secs_f64())
    }

    fn start_submission(&mut self, is_bid: bool, fanout_count: Option<usize>) -> u64 {
        let fanout = fanout_count.map_or(Fanout::ByOperation, Fanout::Count);
        let request = SubmissionRequest { is_bid, fanout, lifetime: Duration::MAX };
        self.submitter.start_submission(self.read_clock(), request)
    }

    fn cancel_submission(&mut self, request_id: u64) {
        self.submitter.cancel_submission(request_id);
    }

    fn handle_response(&mut self, validator: u16) -> PyResult<()> {
        let now = self.read_clock();
        self.submitter.selector.handle_frame(now, convert_index(validator)?);
        Ok(())
    }

    fn handle_proof(&mut self, validator: u16, request_id: u64) -> PyResult<()> {
        self.submitter.handle_proof(self.read_clock(), convert_index(validator)?, request_id);
        Ok(())
    }

    /// `code` is an error code of the HTTP API or `connection`. Any other counts as misbehaviour.
    fn handle_failure(&mut self, validator: u16, request_id: u64, code: &str) -> PyResult<()> {
        let (now, validator) = (self.read_clock(), convert_index(validator)?);
        let refusal = match code {
            "connection" => None,
            "overloaded" | "rate_limited" => Some(Refusal::Overloaded),
            "unavailable" => Some(Refusal::Unavailable),
            _ => Some(Refusal::Malformed { detail: String::new() }),
        };
        match refusal {
            Some(refusal) => self.submitter.handle_refusal(now, validator, request_id, refusal),
            None => self.submitter.handle_disconnect(now, validator, DisconnectCause::Failed),
        }
        Ok(())
    }

    fn handle_status(&mut self, validator: u16, commit_age_ms: Option<u64>) -> PyResult<()> {
        let commit_age = commit_age_ms.map(Duration::from_millis);
        self.submitter.handle_status(self.read_clock(), convert_index(validator)?, commit_age);
        Ok(())
    }

    /// Runs the timers that are due, and returns the seconds until the next.
    fn run_timers(&mut self) -> Option<f64> {
        let now = self.read_clock();
        self.submitter.handle_timer(now);
        Some(self.submitter.get_timer_deadline()?.get_duration_since(now).as_secs_f64())
    }

    /// Returns each validator to contact, the submission to send it or `None` for a status query,
    /// and whether it must acknowledge.
    fn take_requests(&mut self) -> Vec<(u16, Option<u64>, bool)> {
        let convert_action = |action| match action {
            Action::Send { request_id, validator, is_acknowledged } => {
                Some((validator.0, Some(request_id), is_acknowledged))
            }
            Action::QueryStatus(validator) => Some((validator.0, None, false)),
            // The status that stands for the acknowledgement is still on its way.
            Action::Probe(_) => None,
            // The Python code decides every outcome itself.
            Action::LookUp(_) | Action::Refuse { .. } | Action::ReportFailure { .. } => None,
        };
        std::iter::from_fn(|| self.submitter.poll_action()).filter_map(convert_action).collect()
    }
}
