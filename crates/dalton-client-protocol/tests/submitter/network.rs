//! One submitter and scripted validators, in virtual time with steps of 1 ms.

use std::collections::BTreeMap;
use std::time::Duration;

use dalton_client_protocol::RequestId;
use dalton_client_protocol::submitter::*;
use dalton_types::{MonotonicTime, Refusal, Stake, ValidatorIndex};

/// Four regions of four validators. `f` is 5.
pub const VALIDATOR_COUNT: usize = 16;
const REGION_SIZE: usize = 4;
/// From a transaction's arrival at an honest validator to its commit.
pub const COMMIT_LATENCY_MS: u64 = 450;
const COMMIT_AGE_MS: u64 = 300;

#[derive(Clone, PartialEq)]
pub enum Behaviour {
    Honest,
    /// Acknowledges and drops submissions, proves those that others commit, and claims a stall.
    Discard,
    Freeze,
    /// Commits in time, but its acknowledgements never arrive.
    OmitAcknowledgements,
    Refuse(Refusal),
    /// Accepts one transaction per this many milliseconds, and refuses the others as overloaded.
    LimitRate(u64),
}

enum Frame {
    ProbeReply,
    Accepted,
    Refused(RequestId, Refusal),
    Proof(RequestId),
    Status(Option<Duration>),
}

pub struct Network {
    pub submitter: Submitter,
    pub behaviours: Vec<Behaviour>,
    pub now_ms: u64,
    /// How long validators hold a transaction while blocks continue without it.
    pub queue_delay_ms: u64,
    /// The time and recipient of each copy.
    pub sends: Vec<(u64, usize)>,
    /// The start and the latency of each committed transaction.
    pub commits: Vec<(u64, u64)>,
    pub status_query_count: usize,
    stall_ms: std::ops::Range<u64>,
    next_admission_ms: Vec<u64>,
    /// The start of each pending transaction, and the validators that will prove it.
    pending: BTreeMap<RequestId, (u64, Vec<usize>)>,
    commit_times: BTreeMap<u64, Vec<RequestId>>,
    frames: BTreeMap<u64, Vec<(usize, Frame)>>,
}

fn get_round_trip_ms(validator: usize) -> u64 {
    2 + 60 * (validator / REGION_SIZE) as u64
}

impl Network {
    /// The endpoints are listed in index order from `first_listed`.
    pub fn new(first_listed: usize) -> Self {
        Self::with_stakes(first_listed, [1; VALIDATOR_COUNT])
    }

    pub fn with_stakes(first_listed: usize, stakes: [u64; VALIDATOR_COUNT]) -> Self {
        let total_stake: u64 = stakes.iter().sum();
        let faulty_stake = (total_stake - 1) / 3;
        let indexes = (0..VALIDATOR_COUNT)
            .map(|index| ValidatorIndex(((first_listed + index) % VALIDATOR_COUNT) as u16));
        let stakes =
            indexes.clone().map(|index| (index, Stake(stakes[index.to_usize()]))).collect();
        let members = Members {
            stakes,
            witness_stake: Stake(faulty_stake + 1),
            quorum_stake: Stake(total_stake - faulty_stake),
        };
        let mut submitter = Submitter::new(SubmitterConfig::default(), members, 1);
        for index in indexes {
            let round_trip = Duration::from_millis(get_round_trip_ms(index.to_usize()));
            submitter.selector.record_round_trip(index, round_trip);
        }
        Self {
            submitter,
            behaviours: vec![Behaviour::Honest; VALIDATOR_COUNT],
            now_ms: 0,
            queue_delay_ms: 0,
            sends: Vec::new(),
            commits: Vec::new(),
            status_query_count: 0,
            stall_ms: 0..0,
            next_admission_ms: vec![0; VALIDATOR_COUNT],
            pending: BTreeMap::new(),
            commit_times: BTreeMap::new(),
            frames: BTreeMap::new(),
        }
    }

    pub fn get_time(&self) -> MonotonicTime {
        MonotonicTime(self.now_ms * 1_000_000)
    }

    pub fn stall_chain(&mut self, duration_ms: u64) {
        self.stall_ms = self.now_ms..self.now_ms + duration_ms;
    }

    pub fn submit_transaction(&mut self, is_bid: bool) {
        let request =
            SubmissionRequest { is_bid, lifetime: Duration::from_secs(60), ..<_>::default() };
        let request_id = self.submitter.start_submission(self.get_time(), request);
        self.pending.insert(request_id, (self.now_ms, Vec::new()));
        self.perform_actions();
    }

    /// Submits 1,000 transfers per second for `duration_ms`.
    pub fn run_load(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            self.submit_transaction(false);
            self.advance_time();
        }
    }

    pub fn wait_until_idle(&mut self) {
        let deadline_ms = self.now_ms + 60_000;
        while !self.pending.is_empty() || self.submitter.get_timer_deadline().is_some() {
            assert!(self.now_ms < deadline_ms, "{} transactions are pending", self.pending.len());
            self.advance_time();
        }
    }

    /// Returns the latencies of the transactions from `start_ms` on, in ascending order.
    pub fn list_latencies(&self, start_ms: u64) -> Vec<u64> {
        let commits = self.commits.iter().filter(|commit| commit.0 >= start_ms);
        let mut latencies: Vec<_> = commits.map(|commit| commit.1).collect();
        latencies.sort_unstable();
        latencies
    }

    pub fn advance_time(&mut self) {
        self.now_ms += 1;
        while !self.stall_ms.contains(&self.now_ms)
            && let Some(entry) =
                self.commit_times.first_entry().filter(|entry| *entry.key() <= self.now_ms)
        {
            for request_id in entry.remove() {
                for validator in self.pending.get(&request_id).cloned().unwrap_or_default().1 {
                    self.send_frame(validator, Frame::Proof(request_id));
                }
            }
        }
        let now = self.get_time();
        for (validator, frame) in self.frames.remove(&self.now_ms).unwrap_or_default() {
            let (validator, submitter) = (ValidatorIndex(validator as u16), &mut self.submitter);
            submitter.selector.handle_frame(now, validator);
            match frame {
                Frame::ProbeReply => {}
                Frame::Accepted => submitter.handle_acceptance(now, validator),
                Frame::Refused(request_id, refusal) => {
                    submitter.handle_refusal(now, validator, request_id, refusal)
                }
                Frame::Status(commit_age) => submitter.handle_status(now, validator, commit_age),
                Frame::Proof(request_id) => {
                    submitter.handle_proof(now, validator, request_id);
                    if let Some((start_ms, _)) = self.pending.remove(&request_id) {
                        self.commits.push((start_ms, self.now_ms - start_ms));
                    }
                }
            }
        }
        if self.submitter.get_timer_deadline().is_some_and(|deadline| deadline <= now) {
            self.submitter.handle_timer(now);
            assert!(self.submitter.get_timer_deadline().is_none_or(|deadline| deadline > now));
        }
        self.perform_actions();
    }

    /// The whole round trip is charged to the response.
    fn send_frame(&mut self, validator: usize, frame: Frame) {
        if self.behaviours[validator] != Behaviour::Freeze {
            let arrival_ms = self.now_ms + get_round_trip_ms(validator);
            self.frames.entry(arrival_ms).or_default().push((validator, frame));
        }
    }

    fn perform_actions(&mut self) {
        while let Some(action) = self.submitter.poll_action() {
            match action {
                Action::Send { request_id, validator, is_acknowledged } => {
                    self.receive_transaction(validator.to_usize(), request_id, is_acknowledged);
                }
                Action::Probe(validator) => {
                    self.send_frame(validator.to_usize(), Frame::ProbeReply)
                }
                Action::QueryStatus(validator) => {
                    self.status_query_count += 1;
                    let is_stalled = self.stall_ms.contains(&self.now_ms);
                    let stall_ms = if is_stalled { self.now_ms - self.stall_ms.start } else { 0 };
                    let commit_age = match self.behaviours[validator.to_usize()] {
                        Behaviour::Discard => Some(Duration::MAX),
                        Behaviour::Refuse(Refusal::Unavailable) => None,
                        _ => Some(Duration::from_millis(COMMIT_AGE_MS + stall_ms)),
                    };
                    self.send_frame(validator.to_usize(), Frame::Status(commit_age));
                }
                Action::ReportFailure { .. } => println!("{} ms: {action:?}", self.now_ms),
                Action::LookUp(_) | Action::Refuse { .. } => panic!("unexpected {action:?}"),
            }
        }
    }

    fn receive_transaction(
        &mut self,
        validator: usize,
        request_id: RequestId,
        is_acknowledged: bool,
    ) {
        self.sends.push((self.now_ms, validator));
        match self.behaviours[validator].clone() {
            Behaviour::Freeze => return,
            Behaviour::Refuse(refusal) => {
                return self.send_frame(validator, Frame::Refused(request_id, refusal));
            }
            Behaviour::LimitRate(interval_ms) => {
                let next_ms = &mut self.next_admission_ms[validator];
                if *next_ms > self.now_ms + 50 {
                    return self
                        .send_frame(validator, Frame::Refused(request_id, Refusal::Overloaded));
                }
                *next_ms = self.now_ms.max(*next_ms) + interval_ms;
            }
            Behaviour::Honest | Behaviour::Discard | Behaviour::OmitAcknowledgements => {}
        }
        if is_acknowledged && self.behaviours[validator] != Behaviour::OmitAcknowledgements {
            self.send_frame(validator, Frame::Accepted);
        }
        self.pending.get_mut(&request_id).unwrap().1.push(validator);
        if self.behaviours[validator] != Behaviour::Discard {
            self.commit_times
                .entry(self.now_ms + self.queue_delay_ms + COMMIT_LATENCY_MS)
                .or_default()
                .push(request_id);
        }
    }
}
