//! Checks a history against the guarantees, and computes the report.
//!
//! The checker is a streaming consumer: it keeps about 100 bytes per block and per transaction,
//! and observations only until a committed block has passed them.
//!
//! Pass observations and faults merged in order of reference time. Transaction records and stored
//! blocks may come at any point before [`Checker::finish`].

mod assumptions;
mod attacks;
mod auctions;
mod block_time;
mod chain;
mod clocks;
mod progress;
mod propagation_limit;
mod sealing;
mod stages;
mod stalls;
#[cfg(test)]
mod tests;
mod time_table;
mod transactions;
mod view_timeout;
mod votes;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use dalton_types::{
    BlockEntry, BlockHeader, Epoch, Phase, Stake, Timestamp, ValidatorIndex, ValidatorMask,
};

use self::assumptions::FaultTimeline;
use self::attacks::AttackChecker;
use self::auctions::AuctionChecker;
use self::block_time::BlockTimeChecker;
use self::chain::ChainChecker;
use self::clocks::ClockChecker;
use self::progress::ProgressChecker;
use self::sealing::SealingChecker;
use self::stages::{StageBoundary, StageTimer};
use self::stalls::StallLog;
use self::transactions::TransactionChecker;
use self::votes::VoteChecker;
use crate::faults::{FaultEvent, FaultState, SimulatedFault};
use crate::history::{CommitObservation, Observation, ReferenceTime, TransactionRecord};
use crate::plan::Plan;
use crate::report::{Report, Resources, update_maximum};
use crate::workload::iter_cutoffs;

/// What all parts of the checker share.
struct Context {
    plan: Arc<Plan>,
    measured: Range<ReferenceTime>,
    /// A validator counts as down until it observes its start.
    faults: FaultState,
    /// Those with a wiped or rolled-back disk, until they vote in a later epoch.
    damaged: ValidatorMask,
    timeline: FaultTimeline,
    /// The longest one-way delay of the topology, jitter included.
    max_delay_ms: f64,
    cutoffs: BTreeSet<ReferenceTime>,
    report: Report,
}

impl Context {
    /// Returns the scenario's time, which counts from the start of the measured period.
    fn convert_to_seconds(&self, time: ReferenceTime) -> f64 {
        time.get_ms_since(self.measured.start) / 1e3
    }
}

pub struct Checker {
    context: Context,
    chain: ChainChecker,
    block_time: BlockTimeChecker,
    clocks: ClockChecker,
    progress: ProgressChecker,
    attacks: AttackChecker,
    auctions: AuctionChecker,
    sealing: SealingChecker,
    transactions: TransactionChecker,
    votes: VoteChecker,
    stages: StageTimer,
    stalls: StallLog,
    epoch: Epoch,
    /// By damaged validator, the epoch of its first start on that disk. Its `Rejoin` survives a restart.
    start_epochs: Vec<Option<Epoch>>,
    start_times: Vec<ReferenceTime>,
    /// When each restarted process was launched, until its first commit.
    launch_times: Vec<Option<ReferenceTime>>,
    /// Those whose disk is replaced at their next start.
    damaged_at_start: ValidatorMask,
    /// Those with any observation in the measured period.
    active: ValidatorMask,
}

impl Checker {
    /// `origin` is the start of the measured period.
    pub fn new(plan: Arc<Plan>, origin: ReferenceTime, genesis_time_ms: Timestamp) -> Self {
        let context = Context {
            measured: origin..origin.add_seconds(plan.scenario.duration_s),
            faults: FaultState { down: plan.get_all(), ..FaultState::default() },
            damaged: ValidatorMask::EMPTY,
            max_delay_ms: plan.get_max_delay_ms(),
            cutoffs: iter_cutoffs(&plan, origin).map(|(_, cutoff)| cutoff).collect(),
            timeline: FaultTimeline::new(&plan),
            report: Report {
                seed: plan.scenario.seed,
                validator_count: plan.scenario.validators.count,
                ..Report::default()
            },
            plan,
        };
        Self {
            chain: ChainChecker::new(&context, genesis_time_ms),
            block_time: BlockTimeChecker::new(&context),
            clocks: ClockChecker::new(&context, ReferenceTime::from_timestamp(genesis_time_ms)),
            progress: ProgressChecker::default(),
            attacks: AttackChecker::default(),
            auctions: AuctionChecker::new(&context),
            sealing: SealingChecker::default(),
            transactions: TransactionChecker::default(),
            votes: VoteChecker::new(&context),
            stages: StageTimer::default(),
            stalls: StallLog::default(),
            epoch: Epoch(0),
            start_epochs: vec![None; context.plan.validators.len()],
            start_times: vec![origin; context.plan.validators.len()],
            launch_times: vec![None; context.plan.validators.len()],
            damaged_at_start: ValidatorMask::EMPTY,
            active: ValidatorMask::EMPTY,
            context,
        }
    }

    /// Of a Byzantine validator's observations only its start and its attacks are used.
    pub fn add_observation(
        &mut self,
        at: ReferenceTime,
        validator: ValidatorIndex,
        observation: &Observation,
    ) {
        let context = &mut self.context;
        if context.measured.contains(&at) {
            self.active |= validator.into();
        }
        match *observation {
            Observation::Started => {
                if self.damaged_at_start.contains(validator) {
                    self.votes.add_damaged_start(validator, self.epoch);
                    self.start_epochs[validator.to_usize()] = Some(self.epoch);
                }
                context.damaged |= self.damaged_at_start & validator.into();
                self.damaged_at_start = self.damaged_at_start - validator.into();
                self.start_times[validator.to_usize()] = at;
                if let Some(upgrade_s) = context.plan.scenario.upgrade_s
                    && context.convert_to_seconds(at) >= upgrade_s.into()
                    && !context.faults.down.contains(validator)
                {
                    context.timeline.switch_times.entry(validator).or_insert(at);
                }
                self.change_faults(at, FaultEvent::Restart(validator.into()));
            }
            Observation::Attack(attack) => self.attacks.add_attack(context, at, attack),
            _ if context.plan.byzantine.contains(validator) => {}
            Observation::TimeVote { reading, read_at } => {
                self.chain.add_clock_reading(read_at, validator, reading);
                self.block_time.add_vote(validator, reading, read_at);
            }
            Observation::BatchArrival { id, clock_ms } => {
                self.chain.add_arrival(at, validator, id, clock_ms)
            }
            Observation::BidAccepted(key) => self.auctions.add_acceptance(at, validator, key),
            Observation::BidRefused(key, cause) => self.auctions.add_refusal(at, key, cause),
            Observation::Commit(ref commit) => {
                if let Some(launched_at) = self.launch_times[validator.to_usize()].take() {
                    update_maximum(
                        &mut context.report.restart_max_ms,
                        at.get_ms_since(launched_at),
                    );
                }
                self.add_commit(at, validator, commit);
            }
            Observation::ClockSample { read_at, source, corrected } => {
                self.clocks.add_sample(context, validator, read_at, source, corrected);
            }
            Observation::Vote { phase, target } => {
                self.votes.add_vote(context, validator, phase, target);
                let boundary = match phase {
                    Phase::Prepare => StageBoundary::PrepareSent,
                    Phase::Commit => StageBoundary::CommitSent,
                };
                self.stages.add_boundary(at, validator, target.height, boundary);
                if context.damaged.contains(validator)
                    && self.start_epochs[validator.to_usize()]
                        .take_if(|it| target.epoch > *it)
                        .is_some()
                {
                    context.damaged = context.damaged - validator.into();
                    let duration_ms = at.get_ms_since(self.start_times[validator.to_usize()]);
                    update_maximum(&mut context.report.rejoin_max_ms, duration_ms);
                    self.update_assumptions(at);
                }
            }
            Observation::NewView { epoch, view, highest_target } => {
                self.votes.add_new_view(context, validator, (epoch, view), highest_target);
            }
            Observation::Restored => context.report.restore_count += 1,
            Observation::RejoinRequired => self.votes.add_rejoin(context, validator),
            Observation::EpochStarted { epoch, ref stakes } => self.add_epoch(at, epoch, stakes),
            Observation::ViewEntered { epoch, view, leader } => {
                self.progress.add_view(context, at, (epoch, view), leader);
                self.stages.set_leader(leader);
            }
            Observation::AuctionClosed { cutoff_ms, status, unconfirmed } => {
                self.block_time.check_closing(context, cutoff_ms, status);
                self.auctions.add_closing(cutoff_ms, status, unconfirmed);
            }
            Observation::ProposalArrival { height, .. } => {
                self.stages.add_boundary(at, validator, height, StageBoundary::ProposalReceived);
            }
            Observation::VoteSyncStarted { phase, height } => {
                let boundary = match phase {
                    Phase::Prepare => StageBoundary::Executed,
                    Phase::Commit => StageBoundary::PrepareCertified,
                };
                self.stages.add_boundary(at, validator, height, boundary);
            }
            Observation::SealedAuction(ref auction) => {
                self.auctions.add_extension(at, auction);
                self.sealing.add_auction(at, auction);
            }
            Observation::ShareRelease(id) => self.sealing.add_release(context, id),
            Observation::SealingRound { duration_ms } => {
                update_maximum(
                    &mut context.report.sealing.key_generation_max_ms,
                    duration_ms as f64,
                );
            }
            Observation::Penalized(penalized) => self.clocks.add_penalties(context, at, penalized),
            Observation::SlowSync { since } => {
                self.stalls.add_stall(context, validator, since..at, true)
            }
            Observation::Stall { since } => {
                self.stalls.add_stall(context, validator, since..at, false)
            }
        }
    }

    /// See [`FaultEvent::is_repair`] for the choice of `at`.
    pub fn add_fault(&mut self, at: ReferenceTime, event: FaultEvent) {
        self.context.report.injected_fault_count += u64::from(event.is_effective_fault());
        match event {
            // A restart takes effect with the validator's own observation of it.
            FaultEvent::Restart(validators) => {
                for validator in (validators & self.context.faults.down).iter_indexes() {
                    self.launch_times[validator.to_usize()] = Some(at);
                }
            }
            FaultEvent::StepClock { validators, step_ns } => {
                let inaccurate = self.clocks.add_step(&self.context, at, validators, step_ns);
                self.auctions.add_vote_loss(at, inaccurate);
                self.context.timeline.add_interruption(at, inaccurate);
            }
            FaultEvent::Simulated(SimulatedFault::SlowDisk { validators, latency_ns }) => {
                self.context.timeline.add_sync_latency(at, validators, latency_ns as f64 / 1e6);
            }
            FaultEvent::Kill(validators) => {
                self.auctions.add_vote_loss(at, validators);
                self.change_faults(at, event);
            }
            FaultEvent::Resume(validators) => {
                self.block_time.add_resumption(at, validators);
                self.change_faults(at, event);
            }
            FaultEvent::Simulated(SimulatedFault::WipeDisk(validators)) => {
                self.damaged_at_start |= validators;
                self.votes.add_wipe(validators);
            }
            FaultEvent::Simulated(SimulatedFault::RestoreDisk(validators)) => {
                self.damaged_at_start |= validators;
                self.votes.add_rollback(validators);
            }
            FaultEvent::Simulated(SimulatedFault::Restake { .. }) => {
                self.add_configuration_update(at);
            }
            // The others show in observations and in later faults.
            FaultEvent::Simulated(_) | FaultEvent::Stop { .. } => {}
            _ => self.change_faults(at, event),
        }
    }

    /// States that an update is submitted at `at`.
    pub fn add_configuration_update(&mut self, at: ReferenceTime) {
        self.auctions.add_configuration_update(at);
    }

    /// Adds the cutoff of an auction that the plan does not list.
    pub fn add_cutoff(&mut self, cutoff: ReferenceTime) {
        self.context.cutoffs.insert(cutoff);
        self.auctions.add_committed_cutoff(cutoff);
    }

    pub fn add_successful_operation(&mut self, kind: String) {
        self.context.report.successful_kinds.insert(kind);
    }

    /// Returns the plan with the stakes of the latest epoch.
    pub fn get_plan(&self) -> &Arc<Plan> {
        &self.context.plan
    }

    /// States that the runner keeps the honest validators from connecting until `at`.
    pub fn set_links_start(&mut self, at: ReferenceTime) {
        self.context.timeline.links_start = at;
    }

    pub fn add_transaction(&mut self, record: TransactionRecord) {
        self.transactions.add_record(record);
    }

    /// Adds a block as read back from an honest validator's store after the run. Pass each height
    /// once, in order, from height 1 to the highest that an honest validator holds.
    pub fn add_stored_block(&mut self, header: &BlockHeader, entries: &[BlockEntry]) {
        self.block_time.add_entries(header.height, entries);
        self.chain.add_stored_header(&mut self.context, header);
        self.transactions.add_stored_block(&mut self.context, header, entries);
    }

    /// Adds the balance of the workload's account with index `account`, after all outcomes.
    pub fn add_balance(&mut self, account: u32, balance_cents: u64) {
        self.transactions.add_balance(account, balance_cents);
    }

    /// Records a failure of the run that is no violation of a guarantee.
    pub fn add_failure(&mut self, message: String) {
        self.context.report.failures.push(message);
    }

    /// `end` is the time until which the validators ran and the faults applied.
    pub fn finish(mut self, end: ReferenceTime, resources: Resources) -> Report {
        let context = &mut self.context;
        for validator in (context.damaged - context.faults.down).iter_indexes() {
            let duration_ms = end.get_ms_since(self.start_times[validator.to_usize()]);
            update_maximum(&mut context.report.rejoin_max_ms, duration_ms);
        }
        self.progress.finish(context, end);
        self.chain.finish(context);
        self.block_time.finish(context);
        self.stages.finish(context);
        self.clocks.finish(context);
        self.auctions.finish(context, &self.transactions, &self.clocks);
        self.block_time.check_skipped_closes(context, &self.auctions);
        self.sealing.finish(context, end);
        self.attacks.finish(context, &self.transactions);
        self.transactions.finish(context);
        self.stalls.finish(context);
        time_table::add_time_tables(context, &mut self.stages, &self.transactions);
        let Context { plan, mut report, .. } = self.context;
        report.silent_validator_count = (plan.get_genesis_validators() - self.active).get_count();
        report.resources = resources;
        report.check_expectations(&plan.scenario.expect);
        report
    }

    fn add_epoch(&mut self, at: ReferenceTime, epoch: Epoch, stakes: &[Stake]) {
        if epoch <= self.epoch {
            return;
        }
        // A spare machine has no index in the set yet.
        let mut stakes = stakes.to_vec();
        stakes.resize(self.context.plan.validators.len(), Stake(0));
        let stakes = &stakes[..];
        self.epoch = epoch;
        self.context.report.epoch_change_count += 1;
        self.votes.add_epoch(epoch, stakes);
        if !self.context.plan.validators.iter().map(|plan| &plan.stake).eq(stakes) {
            self.auctions.add_vote_loss(at, self.context.plan.get_all());
            let validators = &mut Arc::make_mut(&mut self.context.plan).validators;
            validators.iter_mut().zip(stakes).for_each(|(plan, &stake)| plan.stake = stake);
            self.context.timeline.set_stakes(at, &self.context.plan);
            self.update_assumptions(at);
        }
    }

    fn update_assumptions(&mut self, at: ReferenceTime) {
        let context = &mut self.context;
        context.timeline.set_state(at, &context.faults, context.damaged);
        self.progress.update_connectivity(context, at);
    }

    fn change_faults(&mut self, at: ReferenceTime, event: FaultEvent) {
        self.context.faults.apply_event(event);
        self.update_assumptions(at);
    }

    fn add_commit(
        &mut self,
        at: ReferenceTime,
        validator: ValidatorIndex,
        commit: &CommitObservation,
    ) {
        let context = &mut self.context;
        self.stages.add_commit(context, at, validator, commit);
        let Some(parent_time_ms) = self.chain.add_commit(context, validator, commit) else {
            return;
        };
        self.votes.add_commit(context, commit);
        let close = self.block_time.check_block(context, &self.clocks, at, parent_time_ms, commit);
        if let Some(close) = close {
            self.auctions.add_close(close.close_ms, commit.time_ms);
            self.progress.add_block(context, at, commit, &close);
        }
    }
}
