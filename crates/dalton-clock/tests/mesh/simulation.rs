//! Drives the clocks as a validator does, and commits their reports to one shared ledger.

use std::ops::Range;

use dalton_clock::Clock;
use dalton_ledger::Ledger;
use dalton_types::testing::TestChain;
use dalton_types::{
    Application, BatchId, BlockInput, CheckedBatch, CorrectedTime, Digest, Nonce, Operation,
    Signature, Signer, TRANSACTION_VERSION, TimeVoteSet, Timestamp, Transaction, TransactionBody,
    ValidatorIndex,
};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::machine::{Behavior, HOUR, MILLISECOND, Machine, SECOND, START_NS};
use crate::network::{Delivery, Network};

const HEARTBEAT_INTERVAL_MS: usize = 200;
const SAMPLE_INTERVAL_MS: usize = 50;
const BLOCK_INTERVAL_MS: usize = 500;
/// The Byzantine validators of a set of 64.
pub const BYZANTINE_VALIDATORS: Range<usize> = 43..64;

/// The worst values over a run, among honest validators that may sign.
#[derive(Clone, Copy, Debug, Default)]
pub struct Extremes {
    pub spread_ms: f64,
    pub error_ms: f64,
}

pub struct Mesh {
    pub machines: Vec<Machine>,
    pub network: Network,
    pub ledger: Ledger,
    pub is_committing: bool,
    pub now_ns: i64,
    chain: TestChain,
    pending_reports: Vec<Transaction>,
    /// The honest clocks' errors at the last sample, in ascending order.
    errors_ns: Vec<i64>,
    rng: SmallRng,
}

impl Mesh {
    /// Creates honest machines with perfect clocks. [`Self::start_all`] starts their processes.
    pub fn new(stakes: &[u64], seed: u64) -> Self {
        let chain = TestChain::new(stakes, 1);
        let mut rng = SmallRng::seed_from_u64(seed);
        let create_machine = |_| Machine {
            clock: None,
            calibration: None,
            behavior: Behavior::Honest,
            source_error_ns: 0,
            stated_error_ns: None,
            discipline_interval_ns: i64::MAX,
            drift_ppm: 0,
            monotonic_origin_ns: rng.random_range(100 * HOUR..200 * HOUR),
            origin_uptime_ns: 0,
            is_paused: false,
            receives_blocks: true,
            step_count: 0,
            last_corrected: CorrectedTime(0),
        };
        Self {
            machines: stakes.iter().map(create_machine).collect(),
            network: Network::new(stakes.len(), SmallRng::seed_from_u64(!seed)),
            ledger: Ledger::from_genesis(chain.context.clone(), &chain.genesis, None).unwrap(),
            is_committing: true,
            now_ns: 0,
            chain,
            pending_reports: Vec::new(),
            errors_ns: Vec::new(),
            rng,
        }
    }

    /// Draws each source's error and drift uniformly from the given magnitudes.
    pub fn with_sources(mut self, max_error_ms: i64, max_drift_ppm: i64) -> Self {
        let max_error_ns = max_error_ms * MILLISECOND;
        for machine in &mut self.machines {
            machine.source_error_ns = self.rng.random_range(-max_error_ns..=max_error_ns);
            machine.drift_ppm = self.rng.random_range(-max_drift_ppm..=max_drift_ppm);
        }
        self
    }

    pub fn with_byzantine_validators(
        mut self,
        byzantine_validators: Range<usize>,
        behavior: Behavior,
    ) -> Self {
        self.machines[byzantine_validators]
            .iter_mut()
            .for_each(|machine| machine.behavior = behavior);
        self
    }

    pub fn start_all(mut self) -> Self {
        (0..self.machines.len()).for_each(|index| self.start_process(index));
        self
    }

    /// Starts or restarts a validator, with a new monotonic origin and its stored calibration.
    pub fn start_process(&mut self, index: usize) {
        let machine = &mut self.machines[index];
        let shift_ns = self.rng.random_range(-SECOND..SECOND);
        machine.monotonic_origin_ns += shift_ns;
        machine.origin_uptime_ns -= shift_ns;
        let (context, now) = (self.chain.context.clone(), machine.read_clocks(self.now_ns));
        machine.clock =
            Some(Clock::new(context, to_validator(index), machine.calibration.clone(), now));
        machine.last_corrected = CorrectedTime(0);
        self.broadcast_probes(index);
    }

    pub fn get_clock(&self, index: usize) -> &Clock {
        self.machines[index].clock.as_ref().expect("the process is up")
    }

    pub fn are_honest_synchronized(&self) -> bool {
        let mut honest =
            self.machines.iter().filter(|machine| machine.behavior == Behavior::Honest);
        honest.all(|machine| machine.clock.as_ref().is_none_or(Clock::is_synchronized))
    }

    /// Counts the Byzantine validators, which sign at will.
    pub fn has_signing_quorum(&self) -> bool {
        let validators = &self.chain.context.validators;
        let signers = validators.iter_indexes().filter(|index| {
            let machine = &self.machines[index.to_usize()];
            machine.behavior != Behavior::Honest
                || machine.clock.as_ref().is_some_and(Clock::is_synchronized)
        });
        validators.sum_stake(signers) >= validators.get_quorum_stake()
    }

    /// Returns the validators that have ever been penalized.
    pub fn list_penalized(&self) -> Vec<usize> {
        let standings = self.ledger.list_standings();
        (0..standings.len()).filter(|&index| standings[index].penalty_count > 0).collect()
    }

    pub fn count_penalized_honest(&self) -> usize {
        let is_honest = |&index: &usize| self.machines[index].behavior == Behavior::Honest;
        self.list_penalized().into_iter().filter(is_honest).count()
    }

    pub fn run_for(&mut self, duration_ns: i64) -> Extremes {
        let mut extremes = Extremes::default();
        for _ in 0..duration_ns / MILLISECOND {
            self.now_ns += MILLISECOND;
            let now_ms = (self.now_ns / MILLISECOND) as usize;
            for delivery in self.network.take_deliveries(self.now_ns) {
                self.deliver_probe(delivery);
            }
            // Multiplying by a unit modulo the interval spreads the heartbeats over it.
            let phase = now_ms * 67 % HEARTBEAT_INTERVAL_MS;
            if phase < self.machines.len() {
                self.handle_heartbeat_timer(phase);
            }
            if now_ms.is_multiple_of(SAMPLE_INTERVAL_MS) {
                self.sample_errors(&mut extremes);
            }
            if now_ms.is_multiple_of(BLOCK_INTERVAL_MS) {
                self.commit_reports();
            }
        }
        extremes
    }

    /// Returns whether the process is running.
    pub fn update_clock(&mut self, index: usize) -> bool {
        let machine = &mut self.machines[index];
        let now = machine.read_clocks(self.now_ns);
        let Some(clock) = machine.get_running_clock() else { return false };
        let update = clock.update(now);
        let corrected = clock.read(now).corrected;
        assert!(
            update.has_stepped || corrected >= machine.last_corrected,
            "clock {index} went back"
        );
        machine.last_corrected = corrected;
        machine.step_count += usize::from(update.has_stepped);
        if update.needs_probes {
            self.broadcast_probes(index);
        }
        true
    }

    fn handle_heartbeat_timer(&mut self, index: usize) {
        if !self.update_clock(index) {
            return;
        }
        self.broadcast_probes(index);
        let machine = &mut self.machines[index];
        let clock = machine.clock.as_mut().expect("the process is running");
        machine.calibration = clock.take_calibration().or(machine.calibration.take());
        if let Some(mut report) = clock.take_report() {
            machine.behavior.forge_report(index, &mut report);
            let body = TransactionBody {
                version: TRANSACTION_VERSION,
                chain_id: self.chain.context.chain_id,
                sender: self.chain.validator_keys[index].get_public_key(),
                nonce: Nonce(self.rng.random()),
                expiry_ms: Timestamp(0),
                operation: Operation::ReportClock { report },
            };
            self.pending_reports.push(Transaction::from_parts(body, Signature::ZERO));
        }
    }

    fn broadcast_probes(&mut self, sender: usize) {
        for recipient in (0..self.machines.len()).filter(|&recipient| recipient != sender) {
            self.send_probe(sender, recipient);
        }
    }

    fn send_probe(&mut self, sender: usize, recipient: usize) {
        let machine = &mut self.machines[sender];
        let (now, behavior) = (machine.read_clocks(self.now_ns), machine.behavior);
        let clock = machine.clock.as_mut().expect("the process is running");
        let mut probe = clock.create_probe(to_validator(recipient), now);
        if behavior != Behavior::Honest {
            let victim = &self.machines[recipient];
            let median_ns = self.errors_ns.get(self.errors_ns.len() / 2).copied();
            let is_fast = victim.get_error_ns(self.now_ns) >= median_ns;
            let reading = victim.read_clocks(self.now_ns);
            let corrected = victim.clock.as_ref().map(|clock| clock.read(reading).corrected);
            behavior.forge_probe(&mut probe, recipient, (reading.source, corrected), is_fast);
        }
        self.network.send_probe(sender, recipient, probe, self.now_ns);
    }

    fn deliver_probe(&mut self, Delivery { sender, recipient, arrival_ns, probe }: Delivery) {
        if !self.update_clock(recipient) {
            return;
        }
        // Each probe stands in for a vote that is signed at the same instant.
        let lead_ns = match self.machines[sender].behavior {
            Behavior::ByzantineVotes(lead_ns) => lead_ns,
            _ => 0,
        };
        let machine = &mut self.machines[recipient];
        let received_at = machine.read_clocks(arrival_ns);
        let clock = machine.clock.as_mut().expect("the process is running");
        if probe.is_synchronized {
            let timestamp_ms = CorrectedTime(probe.corrected.0 + lead_ns).to_timestamp();
            clock.observe_timestamp(to_validator(sender), timestamp_ms, received_at);
        }
        if clock.handle_probe(to_validator(sender), &probe, received_at) {
            self.send_probe(recipient, sender);
        }
    }

    fn sample_errors(&mut self, extremes: &mut Extremes) {
        self.errors_ns.clear();
        self.errors_ns
            .extend(self.machines.iter().filter_map(|machine| machine.get_error_ns(self.now_ns)));
        self.errors_ns.sort_unstable();
        if let (Some(&min_ns), Some(&max_ns)) = (self.errors_ns.first(), self.errors_ns.last()) {
            extremes.spread_ms = extremes.spread_ms.max((max_ns - min_ns) as f64 / 1e6);
            extremes.error_ms = extremes.error_ms.max(max_ns.max(-min_ns) as f64 / 1e6);
        }
    }

    fn commit_reports(&mut self) {
        let reports = std::mem::take(&mut self.pending_reports);
        let median_ns = self.errors_ns.get(self.errors_ns.len() / 2);
        let Some(error_ns) = median_ns.filter(|_| self.is_committing) else { return };
        let time_ms = CorrectedTime(START_NS + self.now_ns + error_ns).to_timestamp();
        if time_ms <= self.ledger.get_time_ms() {
            return;
        }
        let set_expiry = |report: &Transaction| {
            let body =
                TransactionBody { expiry_ms: time_ms.add_ms(1), ..report.get_body().clone() };
            Transaction::from_parts(body, Signature::ZERO)
        };
        let id = BatchId {
            owner: to_validator(0),
            flush_ms: time_ms,
            size_bytes: 0,
            digest: Digest::ZERO,
        };
        let (time_votes, batches) = (
            TimeVoteSet::default(),
            &[CheckedBatch { id, transactions: Some(reports.iter().map(set_expiry).collect()) }],
        );
        let input =
            BlockInput::new(self.ledger.get_height().add_blocks(1), time_ms, &time_votes, batches);
        let (_, overlay) = self.ledger.execute_block(&[], &input);
        self.ledger.commit_block(overlay);
        for (index, machine) in self.machines.iter_mut().enumerate() {
            let mut paths = self.network.paths.iter().enumerate();
            let mut committed = self.ledger.get_clock_state(to_validator(index));
            committed.accusation.take_if(|_| machine.behavior != Behavior::Honest);
            let is_reachable = machine.receives_blocks
                && paths.any(|(sender, paths)| sender != index && paths[index].is_connected);
            if let Some(clock) = machine.get_running_clock().filter(|_| is_reachable) {
                clock.set_committed_state(committed);
            }
        }
    }
}

pub fn to_validator(index: usize) -> ValidatorIndex {
    ValidatorIndex(index as u16)
}

impl Extremes {
    #[track_caller]
    pub fn assert_within(self, max_spread_ms: f64, max_error_ms: f64) {
        assert!(self.spread_ms > 0.0, "fewer than two honest validators were synchronized");
        assert!(
            self.spread_ms <= max_spread_ms && self.error_ms <= max_error_ms,
            "{self:?} exceeds spread {max_spread_ms} ms or error {max_error_ms} ms"
        );
    }
}
