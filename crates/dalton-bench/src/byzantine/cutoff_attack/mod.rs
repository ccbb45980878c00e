//! A leader that picks the worst time votes for every block, and attacks each cutoff.
//!
//! It withholds all time votes from its validator, and releases exactly one quorum per block: the
//! worst honest votes, and votes that it signs with its accomplices' keys and that list no honest
//! batch. It holds a cutoff's block back, creates a bid after the cutoff, and lists that in the
//! accomplices' votes.
//!
//! It must stay the leader to be a test. So the forged timestamps equal an honest one, which no
//! rule penalizes. The coalition claims to be as well placed as the best honest validator, proposes
//! ordinary blocks soon enough for that claim, and never asks to replace a leader of its own.

mod selection;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use dalton_consensus::block_rule::Derivation;
use dalton_consensus::{Message, Status, get_leader};
use dalton_types::{
    AuctionId, BatchId, CUTOFF_GUARD_MS, CheckedBatch, CommittedBlock, DEFAULT_EXPIRY_MS, Height,
    MonotonicTime, Operation, TimeReading, TimeVote, TimeVoteSet, Timestamp, Transaction,
    TransactionId, ValidatorIndex,
};
use dalton_validator::{Action, Event, PeerMessage};
use serde::Deserialize;

use self::selection::{Selection, select_votes};
use super::{BehaviourConfig, Context, Interceptor};
use crate::history::Attack;
use crate::recorder::iter_announcements;

use crate::scenario::{ScenarioError, check_range};

/// More than the error of the cluster's clock, so that the bid is late by the reference clock.
const LATE_BID_DELAY_MS: u64 = 25;
/// A leader whose proposals are mostly late is replaced. So it waits for every honest vote at each
/// cutoff, but for only one in this many other blocks.
const WAITING_BLOCK_PERIOD: u64 = 6;
/// If a quorum yields no proposal for this long, all votes are released.
const PROPOSAL_TIMEOUT: Duration = Duration::from_millis(300);

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct CutoffAttack {
    /// Used in turn, each until a cutoff.
    tactics: Vec<Tactic>,
    /// From a cutoff's close to its proposal. Some other blocks wait up to half of this for votes.
    hold_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Tactic {
    /// The latest possible block time, so that timely bids are late.
    Delay,
    /// The earliest possible block time, so that the late bid would count.
    Backdate,
}

impl Default for CutoffAttack {
    fn default() -> Self {
        Self { tactics: vec![Tactic::Delay, Tactic::Backdate], hold_ms: 400 }
    }
}

impl BehaviourConfig for CutoffAttack {
    fn validate(&self) -> Result<(), ScenarioError> {
        check_range("the length of byzantine.tactics", self.tactics.len() as f64, 1.0, 100.0)?;
        check_range("byzantine.hold_ms", self.hold_ms as f64, 0.0, 60_000.0)
    }

    fn create_interceptor(&self) -> Box<dyn Interceptor> {
        Box::new(LeaderInterceptor { config: self.clone(), ..Default::default() })
    }
}

/// The block that the leader is about to propose.
struct NextBlock {
    height: Height,
    parent_time_ms: Timestamp,
    /// The batch with the bid that was created after the cutoff.
    late_batch: Option<BatchId>,
    is_released: bool,
    deadline: Option<MonotonicTime>,
}

#[derive(Default)]
struct LeaderInterceptor {
    config: CutoffAttack,
    /// By close and validator.
    votes: BTreeMap<(Timestamp, ValidatorIndex), TimeVote>,
    /// `None` while all votes pass, until the validator's next proposal.
    next_block: Option<NextBlock>,
    /// The open auctions, by cutoff.
    auctions: BTreeMap<Timestamp, AuctionId>,
    /// The bids in each unexpired batch that has any.
    bids: BTreeMap<BatchId, Vec<TransactionId>>,
    /// By height: the votes released for a cutoff's close, and the bids that they omit.
    attacked_blocks: BTreeMap<Height, (TimeVoteSet, Vec<TransactionId>)>,
    attacked_count: usize,
    /// Each honest validator's latest claim of its round trip to a quorum.
    claims_ms: BTreeMap<ValidatorIndex, u16>,
}

impl Interceptor for LeaderInterceptor {
    fn handle_event(&mut self, context: &mut Context<'_>, event: Event) {
        match &event {
            Event::Message { message: PeerMessage::Consensus(Message::TimeVotes(set)), .. }
                if set.check_structure(context.get_chain()).is_ok() =>
            {
                for vote in set.votes.iter().map(|vote| set.unpack_vote(vote)) {
                    self.votes.insert((vote.reading.close_ms, vote.reading.validator), vote);
                }
                if self.next_block.is_some() {
                    return self.advance_block(context);
                }
            }

            Event::Message { sender, message: PeerMessage::Heartbeat { status, .. }, .. }
                if !context.is_accomplice(*sender) =>
            {
                self.claims_ms.insert(*sender, status.quorum_round_trip_ms);
            }
            Event::Timer => self.advance_block(context),
            _ => {}
        }
        context.deliver_event(event);
    }

    fn handle_action(&mut self, context: &mut Context<'_>, mut action: Action) {
        match &mut action {
            Action::Broadcast(PeerMessage::Consensus(Message::Proposal { proposal, .. })) => {
                let parent_time_ms = proposal.time_votes.find_time_ms(context.get_chain());
                self.next_block = parent_time_ms.map(|parent_time_ms| NextBlock {
                    height: proposal.height.add_blocks(1),
                    parent_time_ms,
                    late_batch: None,
                    is_released: false,
                    deadline: Some(context.now.monotonic),
                });
            }
            Action::Broadcast(PeerMessage::Consensus(Message::StartView(_))) => {
                self.release_all_votes(context);
            }
            Action::Broadcast(PeerMessage::Consensus(Message::Status(status)))
            | Action::Send { message: PeerMessage::Consensus(Message::Status(status)), .. }
            | Action::Send { message: PeerMessage::Heartbeat { status, .. }, .. } => {
                conceal_view_request(context, status);
                status.quorum_round_trip_ms = self.claims_ms.values().copied().min().unwrap_or(0);
            }
            Action::StoreBatch(batch)
                if self.next_block.is_some() && batch.id.owner != context.get_index() =>
            {
                self.index_bids(&batch.decode(context.get_chain().chain_id));
            }
            Action::Commit(block) => self.handle_commit(context, block),
            _ => {}
        }
        context.emit_action(action);
    }

    fn is_censored(&self, transaction: &Transaction) -> bool {
        transaction.get_body().operation.is_bid()
    }

    fn get_deadline(&self) -> Option<MonotonicTime> {
        self.next_block.as_ref()?.deadline
    }
}

impl LeaderInterceptor {
    /// Takes the next step that is due for the next block.
    fn advance_block(&mut self, context: &mut Context<'_>) {
        let Some(block) = &mut self.next_block else { return };
        let now = context.read_clock();
        if block.is_released {
            if block.deadline <= Some(now.monotonic) {
                self.release_all_votes(context);
            }
            return;
        }
        block.deadline = None;
        let mut honest = context.coalition.plan.get_honest();
        let mut candidates = Vec::new();
        for vote in
            self.votes.values().filter(|vote| vote.reading.is_eligible(block.parent_time_ms))
        {
            if honest.contains(vote.reading.validator) {
                honest = honest - vote.reading.validator.into();
                candidates.push(vote);
            }
        }
        let Some(close_ms) = candidates.first().map(|vote| vote.reading.close_ms) else { return };
        let cutoff_ms = close_ms.add_ms(CUTOFF_GUARD_MS);
        let auction_id = self.auctions.get(&cutoff_ms);
        let due_ms = match (auction_id, block.late_batch) {
            (Some(_), None) => cutoff_ms.add_ms(LATE_BID_DELAY_MS),
            (Some(_), Some(_)) => close_ms.add_ms(self.config.hold_ms),
            (None, _)
                if honest.is_empty() || !block.height.0.is_multiple_of(WAITING_BLOCK_PERIOD) =>
            {
                close_ms
            }
            (None, _) => close_ms.add_ms(self.config.hold_ms / 2),
        };
        if now.to_timestamp() < due_ms {
            block.deadline = Some(now.get_monotonic_time_at(due_ms).add_ns(1000));
            return;
        }
        if let (Some(&auction_id), None) = (auction_id, block.late_batch) {
            block.late_batch = Some(publish_late_bid(context, auction_id, cutoff_ms));
            block.deadline = Some(now.monotonic);
            return;
        }

        let plan = &context.coalition.plan;
        let tactic = self.config.tactics[self.attacked_count % self.config.tactics.len()];
        let validators = &context.get_chain().validators;
        let count_bids = |id: &BatchId| self.bids.get(id).map_or(0, Vec::len);
        let Some(selection) =
            select_votes(validators, plan.byzantine, tactic, candidates.clone(), count_bids)
        else {
            return;
        };
        let quorum = complete_quorum(context, block, close_ms, selection);
        if auction_id.is_some() {
            let (chosen, all) = (TimeVoteSet::pack(&quorum), TimeVoteSet::pack(candidates));
            let list_bids = |votes| {
                let batches = Derivation::new(context.get_chain(), votes).supported_batches;
                let bids = batches.iter().filter_map(|id| self.bids.get(id)).flatten().copied();
                bids.collect::<BTreeSet<_>>()
            };
            let omitted = list_bids(&all).difference(&list_bids(&chosen)).copied().collect();
            self.attacked_blocks.insert(block.height, (chosen, omitted));
            self.attacked_count += 1;
        }
        (block.is_released, block.deadline) = (true, Some(now.monotonic + PROPOSAL_TIMEOUT));
        // The validator holds its own true vote, which must be replaced before a quorum is there.
        let (own, others): (Vec<_>, Vec<_>) =
            quorum.iter().partition(|vote| vote.reading.validator == context.get_index());
        own.into_iter().chain(others).for_each(|vote| release_vote(context, vote));
    }

    fn release_all_votes(&mut self, context: &mut Context<'_>) {
        if self.next_block.take().is_some() {
            self.votes.values().for_each(|vote| release_vote(context, vote));
        }
    }

    fn index_bids(&mut self, batch: &CheckedBatch) {
        let transactions = batch.transactions.iter().flat_map(|transactions| transactions.iter());
        for bid in transactions.filter(|transaction| transaction.get_body().operation.is_bid()) {
            self.bids.entry(batch.id).or_default().push(bid.get_id());
        }
    }

    fn handle_commit(&mut self, context: &mut Context<'_>, block: &CommittedBlock) {
        let header = &block.record.header;
        if let Some((votes, omitted)) = self.attacked_blocks.remove(&header.height)
            && block
                .record
                .time_votes
                .quorum
                .iter_readings()
                .all(|used| votes.iter_readings().any(|released| released == used))
        {
            context.record_attack(Attack::LedCutoff);
            omitted.into_iter().for_each(|id| context.record_attack(Attack::OmittedBid(id.into())));
        }
        self.auctions.extend(iter_announcements(block, context.validator));
        self.auctions.retain(|&cutoff_ms, _| cutoff_ms > header.time_ms);
        self.votes.retain(|&(close_ms, _), _| close_ms > header.time_ms);
        self.bids
            .retain(|id, _| !id.is_expired_at(header.time_ms, &context.get_chain().parameters));
    }
}

/// Adds the accomplices' votes, and returns all in order of validator.
fn complete_quorum(
    context: &Context<'_>,
    block: &NextBlock,
    close_ms: Timestamp,
    Selection { honest_votes, timestamp_ms }: Selection<'_>,
) -> Vec<TimeVote> {
    let forge_vote = |validator| {
        let previous_close_ms = block.parent_time_ms;
        let reading = TimeReading { validator, previous_close_ms, close_ms, timestamp_ms };
        context.sign_time_vote(reading, block.late_batch.into_iter().collect())
    };
    let forged = context.coalition.plan.byzantine.iter_indexes().map(forge_vote);
    let mut quorum: Vec<_> = forged.chain(honest_votes.into_iter().cloned()).collect();
    quorum.sort_by_key(|vote| vote.reading.validator);
    quorum
}

fn release_vote(context: &mut Context<'_>, vote: &TimeVote) {
    let message = Message::TimeVotes(Arc::new(TimeVoteSet::pack([vote])));
    context.deliver_message(vote.reading.validator, message);
}

/// Creates a bid now, and publishes it in a batch that is dated well before the cutoff.
fn publish_late_bid(
    context: &mut Context<'_>,
    auction_id: AuctionId,
    cutoff_ms: Timestamp,
) -> BatchId {
    let operation = Operation::Bid { auction_id, bid_id: 0, version: 1, payload: vec![0; 32] };
    let key = context.coalition.client_key.as_ref();
    let bid = context.sign_transaction(key, cutoff_ms.add_ms(DEFAULT_EXPIRY_MS), operation);
    context.record_attack(Attack::BackdatedBid { key: bid.get_id().into(), cutoff_ms });
    context.publish_batch(cutoff_ms.subtract_ms(10 * CUTOFF_GUARD_MS), &[bid]).id
}

fn conceal_view_request(context: &Context<'_>, status: &mut Status) {
    if status.requested_view > status.view
        && get_leader(context.get_chain(), status.view)
            .is_some_and(|leader| context.is_accomplice(leader))
    {
        status.requested_view = status.view;
    }
}
