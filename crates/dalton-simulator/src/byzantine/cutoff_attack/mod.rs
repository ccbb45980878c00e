//! A leader that picks the worst votes and reports for every block, and attacks each cutoff.
//!
//! Each quorum has the worst honest time votes, and votes that it signs with its accomplices' keys
//! and that list no honest batch. It holds a cutoff's block back, asks everyone at the close to call
//! the pending bids missing, creates a bid after the cutoff, and lists that in the accomplices' votes.
//!
//! It must stay the leader to be a test. So the forged timestamps equal an honest one, which no
//! rule penalizes. The coalition claims to be as well placed as the best honest validator, proposes
//! ordinary blocks soon enough for that claim, and never asks to replace a leader of its own.

mod batch_index;
mod certificate;
mod proposer;
mod selection;

use std::collections::BTreeMap;
use std::time::Duration;

use dalton_consensus::cutoff::CutoffMessage;
use dalton_consensus::{CloseMessage, Message, Status, get_leader};
use dalton_sealing::SEALED_BID_BYTES;
use dalton_types::{
    AuctionId, Batch, BatchId, CUTOFF_GUARD_MS, CommittedBlock, DEFAULT_EXPIRY_MS, LedgerEvent,
    MonotonicTime, Operation, SlotKind, Timestamp, Transaction, ValidatorIndex,
};
use dalton_validator::{Action, Event, PeerMessage};
use serde::Deserialize;

use self::certificate::CutoffRound;
use self::proposer::Proposer;
use super::actions::{get_message, get_status};
use super::{BehaviourConfig, Context, Interceptor};
use crate::history::Attack;
use crate::recorder::iter_announcements;
use crate::scenario::{ScenarioError, check_range};

/// More than the error of the cluster's clock, so that the bid is late by the reference clock.
const LATE_BID_DELAY_MS: u64 = 25;
/// How long before the close the leader chooses the batches to be called missing. Any earlier it
/// would hold none of those that are still in flight at the close.
const MISSING_REQUEST_LEAD_MS: u64 = 30;
/// A validator ignores the request until its own close, so it is timed to arrive this much later.
const CLOCK_SPREAD_MS: u64 = 10;

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct CutoffAttack {
    /// Used in turn, each until a cutoff.
    tactics: Vec<Tactic>,
    /// From a cutoff's close to its proposal. The last reports arrive after about 420 ms.
    hold_ms: u64,
    /// Whether it also dates blocks by the readings of later closes, which ends its view.
    use_later_readings: bool,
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
        Self {
            tactics: vec![Tactic::Delay, Tactic::Backdate],
            hold_ms: 450,
            use_later_readings: true,
        }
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

/// What the leader does at a fixed time around a cutoff.
#[derive(Clone, Copy)]
enum Step {
    RequestMissing,
    PublishLateBid(AuctionId),
}

#[derive(Default)]
struct LeaderInterceptor {
    config: CutoffAttack,
    proposer: Proposer,
    is_leader: bool,
    /// By due time and close.
    steps: BTreeMap<(Timestamp, Timestamp), Step>,
    deadline: Option<MonotonicTime>,
    /// Each honest validator's latest claim of its round trip to a quorum.
    claims_ms: BTreeMap<ValidatorIndex, u16>,
}

impl Interceptor for LeaderInterceptor {
    fn handle_event(&mut self, context: &mut Context<'_>, event: Event) {
        match &event {
            Event::Message {
                message:
                    PeerMessage::Consensus(
                        Message::TimeVotes(set) | Message::Close(CloseMessage::RelayedVote(set)),
                    ),
                ..
            } if set.check_structure(context.get_chain()).is_ok() => {
                self.deadline = Some(context.now.monotonic);
                if self.proposer.insert_votes(set) {
                    return;
                }
            }
            Event::Message { sender, message, .. } if !context.is_accomplice(*sender) => {
                self.handle_honest_message(context, *sender, message);
            }
            Event::Timer => self.handle_timer(context),
            _ => {}
        }
        context.deliver_event(event);
    }

    fn handle_action(&mut self, context: &mut Context<'_>, mut action: Action) {
        if let Some(status) = get_status(&mut action) {
            conceal_view_request(context, status);
            status.quorum_round_trip_ms = self.claims_ms.values().copied().min().unwrap_or(0);
        }
        match get_message(&mut action) {
            Some(Message::Proposal { epoch, view, proposal }) => {
                self.proposer.set_parent(context, (*epoch, *view), proposal);
            }
            Some(Message::Vote(vote)) if self.is_leader => {
                self.proposer.handle_vote(&vote.target);
                self.deadline = Some(context.now.monotonic);
            }
            // Its true vote lists the bids, and the answers to its own request would not match.
            Some(Message::Cutoff { content, .. })
                if self.is_leader
                    && matches!(
                        **content,
                        CutoffMessage::Vote(_) | CutoffMessage::MissingRequest { .. }
                    ) =>
            {
                return;
            }
            _ => {}
        }
        match &action {
            Action::StoreBatch(batch) => {
                self.proposer.batches.insert_id(batch.id);
                if self.is_leader && !context.is_accomplice(batch.id.owner) {
                    self.proposer.batches.insert_bids(context.get_chain(), batch);
                }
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
        self.deadline
    }
}

impl LeaderInterceptor {
    fn handle_honest_message(
        &mut self,
        context: &Context<'_>,
        sender: ValidatorIndex,
        message: &PeerMessage,
    ) {
        match message {
            PeerMessage::Heartbeat { status, .. } => {
                self.claims_ms.insert(sender, status.quorum_round_trip_ms);
            }
            PeerMessage::Consensus(Message::Cutoff { close_ms, content }) if self.is_leader => {
                if let Some(round) = self.proposer.rounds.get_mut(close_ms) {
                    round.add_message(context, &self.proposer.batches, (**content).clone());
                }
            }
            _ => {}
        }
    }

    fn handle_timer(&mut self, context: &mut Context<'_>) {
        let (status, now) = (context.validator.get_status(context.now), context.read_clock());
        self.is_leader = status.leader == Some(context.get_index());
        self.proposer.handle_view(context, (status.epoch, status.view));
        while let Some(entry) = self.steps.first_entry()
            && entry.key().0 <= now.to_timestamp()
        {
            let ((_, close_ms), step) = entry.remove_entry();
            if self.is_leader {
                self.run_step(context, close_ms, step);
            }
        }
        let proposal_ms = self.proposer.propose_block(context, &self.config);
        let step_ms = self.steps.keys().next().map(|&(due_ms, _)| due_ms);
        let due_ms = proposal_ms.into_iter().chain(step_ms).min();
        self.deadline = due_ms.map(|due_ms| now.get_monotonic_time_at(due_ms).add_ns(1000));
    }

    fn run_step(&mut self, context: &mut Context<'_>, close_ms: Timestamp, step: Step) {
        let Some(round) = self.proposer.rounds.get_mut(&close_ms) else { return };
        if let Step::PublishLateBid(auction_id) = step {
            let cutoff_ms = close_ms.add_ms(CUTOFF_GUARD_MS);
            round.late_batch = Some(publish_late_bid(context, auction_id, cutoff_ms));
            return;
        }
        let content =
            Box::new(round.create_missing_request(self.proposer.batches.list_bid_batches()));
        let message = PeerMessage::Consensus(Message::Cutoff { close_ms, content });
        let plan = &context.coalition.plan;
        for recipient in plan.get_honest().iter_indexes() {
            let delay_ms = (MISSING_REQUEST_LEAD_MS + CLOCK_SPREAD_MS)
                .saturating_sub(plan.get_one_way_delay_ms(context.get_index(), recipient) as u64);
            let action = Action::Send { recipient, message: message.clone() };
            context.emit_action_after(Duration::from_millis(delay_ms), action);
        }
    }

    fn handle_commit(&mut self, context: &mut Context<'_>, block: &CommittedBlock) {
        self.proposer.handle_commit(context, block);
        let sealed = block.record.get_events().iter().filter_map(|event| match event {
            LedgerEvent::AuctionCreated { auction } | LedgerEvent::AuctionExtended { auction } => {
                Some((auction.summary.cutoff_ms, auction.summary.id))
            }
            _ => None,
        });
        for (cutoff_ms, auction_id) in iter_announcements(block, context.validator).chain(sealed) {
            let close_ms = cutoff_ms.subtract_ms(CUTOFF_GUARD_MS);
            self.proposer.rounds.entry(close_ms).or_insert_with(|| CutoffRound::new(close_ms));
            self.steps.extend([
                ((close_ms.subtract_ms(MISSING_REQUEST_LEAD_MS), close_ms), Step::RequestMissing),
                ((cutoff_ms.add_ms(LATE_BID_DELAY_MS), close_ms), Step::PublishLateBid(auction_id)),
            ]);
        }
    }
}

/// Creates a bid now, and publishes it in a batch that is dated well before the cutoff.
fn publish_late_bid(
    context: &mut Context<'_>,
    auction_id: AuctionId,
    cutoff_ms: Timestamp,
) -> BatchId {
    let operation =
        Operation::Bid { auction_id, bid_id: 0, version: 1, payload: vec![0; SEALED_BID_BYTES] };
    let key = context.coalition.client_key.as_ref();
    let bid = context.sign_transaction(key, cutoff_ms.add_ms(DEFAULT_EXPIRY_MS), operation);
    context.record_attack(Attack::BackdatedBid { key: bid.get_id().into(), cutoff_ms });
    let latest_ms = cutoff_ms.subtract_ms(10 * CUTOFF_GUARD_MS);
    let mut slot_ms = context.take_slot(latest_ms);
    // Under load the validator uses every regular slot, and a vote that lists a batch without a slot
    // is invalid. It discards bids, so its bid slots are unused.
    if SlotKind::from_slot(slot_ms).is_none() {
        let mut slots =
            SlotKind::Bid.iter_slots(latest_ms.subtract_ms(10 * CUTOFF_GUARD_MS), latest_ms);
        slot_ms = slots.rfind(|&slot_ms| context.reserve_slot(slot_ms)).unwrap_or(slot_ms);
    }
    context.broadcast_batch(Batch::new(context.get_index(), slot_ms, &[bid])).id
}

fn conceal_view_request(context: &Context<'_>, status: &mut Status) {
    if get_leader(context.get_chain(), status.view)
        .is_some_and(|leader| context.is_accomplice(leader))
    {
        (status.requested_view, status.suspicion) = (status.view, None);
    }
}
