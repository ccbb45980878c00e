//! The protocol thread's input queues.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use dalton_types::{AuctionId, LinkStatus, Refusal, ValidatorIndex};
use dalton_validator::Event;

use crate::admission::{Submission, VerifiedQueue, WaitingBid};

/// One round takes at most this many items from each queue, and timers run between rounds. So
/// client load delays a consensus event by at most one round.
const MAX_ROUND_EVENTS: usize = 256;
const MAX_ROUND_SUBMISSIONS: usize = 256;
const MAX_ROUND_INSPECTIONS: usize = 16;
const MAX_QUEUED_INSPECTIONS: usize = 16_384;
/// A small message can cost a millisecond of signature checks, so a peer's whole inbound window
/// must not queue ahead of the others' votes. Batches are exempt: consensus limits their rate.
const MAX_QUEUED_EVENTS_PER_PEER: usize = 4;
/// Relayed chunks and repairs are frequent and cheap. They have a queue of their own, or a peer's
/// votes would fall ever further behind them while rounds are slow.
const MAX_QUEUED_REPAIRS_PER_PEER: usize = 128;
/// After a round with a deferrable message, the next round starts within this time, and until then
/// such messages do not wake the thread.
const MAX_DEFERRAL: Duration = Duration::from_millis(2);
/// Refused bids are unverified, so they can name any number of auctions. Further ones count as unknown.
const MAX_REFUSED_AUCTIONS: usize = 256;
/// A bid that arrives by the safe lead and waits at most this long still counts as timely.
const MAX_BID_DELAY: Duration = Duration::from_millis(40);

/// `Permit` identifies the frame of a message.
type QueuedEvent<Permit> = (Event, Option<Permit>);

/// What the protocol thread handles between two looks at its queues. `Inspection` is a query.
pub struct Round<Permit, Inspection> {
    pub events: VecDeque<QueuedEvent<Permit>>,
    pub submissions: VecDeque<Submission>,
    pub inspections: VecDeque<Inspection>,
}

impl<Permit, Inspection> Default for Round<Permit, Inspection> {
    fn default() -> Self {
        let (events, submissions, inspections) = Default::default();
        Self { events, submissions, inspections }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct BacklogKey {
    peer: ValidatorIndex,
    is_relay_or_repair: bool,
}

struct PeerBacklog<Permit> {
    /// Of the peer's limited events in [`InputQueues::events`].
    queued_count: usize,
    /// Each joins the end of that queue when an earlier one leaves it.
    deferred: VecDeque<QueuedEvent<Permit>>,
}

impl<Permit> Default for PeerBacklog<Permit> {
    fn default() -> Self {
        Self { queued_count: 0, deferred: VecDeque::new() }
    }
}

pub struct InputQueues<Permit, Inspection> {
    /// One queue for all consensus events, so that a batch that arrived before a close is handled
    /// before it. The network's inbound windows bound it, through the permits.
    events: VecDeque<QueuedEvent<Permit>>,
    submissions: VerifiedQueue,
    inspections: VecDeque<Inspection>,
    /// Only the latest are kept.
    pub link_statuses: Option<Vec<LinkStatus>>,
    /// The first arrival of a refused bid of each auction, since the last round.
    refused_bids: BTreeMap<Option<AuctionId>, Instant>,
    /// The bids before, in and after verification. A round removes those that it takes, and the
    /// driver those that it refuses earlier.
    pub waiting_bids: BTreeSet<WaitingBid>,
    /// The first arrival of the input that may be a bid and is not decoded yet.
    pub undecoded_since: Option<Instant>,
    /// The first arrival of a bid in the last round, whose events preceded its admission.
    round_bid_received_at: Option<Instant>,
    backlogs: BTreeMap<BacklogKey, PeerBacklog<Permit>>,
    /// See [`MAX_DEFERRAL`].
    next_round_at: Option<Instant>,
}

impl<Permit, Inspection> Default for InputQueues<Permit, Inspection> {
    fn default() -> Self {
        Self {
            events: VecDeque::new(),
            submissions: VerifiedQueue::default(),
            inspections: VecDeque::new(),
            link_statuses: None,
            refused_bids: BTreeMap::new(),
            waiting_bids: BTreeSet::new(),
            undecoded_since: None,
            round_bid_received_at: None,
            backlogs: BTreeMap::new(),
            next_round_at: None,
        }
    }
}

impl<Permit, Inspection> InputQueues<Permit, Inspection> {
    /// Returns whether the protocol thread must wake.
    pub fn push_event(&mut self, event: Event, permit: Option<Permit>) -> bool {
        let should_wake = self.next_round_at.is_none() || !is_deferrable(&event);
        if let Some(key) = find_backlog_key(&event) {
            let max_count = if key.is_relay_or_repair {
                MAX_QUEUED_REPAIRS_PER_PEER
            } else {
                MAX_QUEUED_EVENTS_PER_PEER
            };
            let backlog = self.backlogs.entry(key).or_default();
            if backlog.queued_count == max_count {
                backlog.deferred.push_back((event, permit));
                return should_wake;
            }
            backlog.queued_count += 1;
        }
        self.events.push_back((event, permit));
        should_wake
    }

    /// Reports a refused bid for the cutoff vote. `auction_id` is `None` if it was not decoded.
    pub fn add_refused_bid(&mut self, auction_id: Option<AuctionId>, received_at: Instant) {
        let auction_id = auction_id.filter(|_| self.refused_bids.len() < MAX_REFUSED_AUCTIONS);
        let first_at = self.refused_bids.entry(auction_id).or_insert(received_at);
        *first_at = received_at.min(*first_at);
    }

    /// The signatures of `submissions` must have been verified.
    pub fn push_submissions(&mut self, submissions: Vec<Submission>) {
        self.submissions.add_submissions(submissions);
    }

    /// Returns the argument of [`crate::AdmissionQueue::take_group`].
    pub fn get_submission_bytes(&self) -> [usize; 2] {
        self.submissions.get_size_bytes()
    }

    /// Drops `inspection` if the queue is full.
    pub fn push_inspection(&mut self, inspection: Inspection) {
        if self.inspections.len() < MAX_QUEUED_INSPECTIONS {
            self.inspections.push_back(inspection);
        }
    }

    /// Moves one round of input to `round`, which must be empty. Returns whether there was any.
    pub fn take_round(&mut self, round: &mut Round<Permit, Inspection>, now: Instant) -> bool {
        let item_count = self.move_events(&mut round.events, now)
            + self.submissions.move_submissions(&mut round.submissions, MAX_ROUND_SUBMISSIONS)
            + move_items(&mut self.inspections, &mut round.inspections, MAX_ROUND_INSPECTIONS);
        for bid in round.submissions.iter().filter_map(Submission::find_waiting_bid) {
            self.waiting_bids.remove(&bid);
            let first_at = self.round_bid_received_at.get_or_insert(bid.0);
            *first_at = bid.0.min(*first_at);
        }
        self.next_round_at.take_if(|next_round_at| *next_round_at <= now);
        if round.events.iter().any(|(event, _)| is_deferrable(event)) {
            self.next_round_at = Some(now + MAX_DEFERRAL);
        }
        item_count > 0
    }

    /// Returns when the next round is due, if no input wakes the thread. `deadline` is its timer's.
    pub fn get_wake_time(&self, deadline: Instant) -> Instant {
        deadline.min(self.next_round_at.unwrap_or(deadline))
    }

    /// Returns the number of events moved to `round`.
    fn move_events(&mut self, round: &mut VecDeque<QueuedEvent<Permit>>, now: Instant) -> usize {
        let statuses = self.link_statuses.take();
        self.events.extend(statuses.map(|statuses| (Event::LinkStatuses(statuses), None)));
        // They must precede a queued close.
        for (auction_id, received_at) in std::mem::take(&mut self.refused_bids) {
            let age = now.saturating_duration_since(received_at);
            self.events.push_front((Event::BidRefused { auction_id, age }, None));
        }
        let is_delayed = |received_at| now.saturating_duration_since(received_at) > MAX_BID_DELAY;
        let has_delayed_bid = || {
            self.waiting_bids.first().is_some_and(|&(received_at, _)| is_delayed(received_at))
                || self.undecoded_since.is_some_and(is_delayed)
        };
        let has_input = !self.events.is_empty() || self.submissions.get_size_bytes() != [0; 2];
        if self.round_bid_received_at.take().is_some_and(is_delayed)
            || (has_input && has_delayed_bid())
        {
            self.events.push_front((Event::BidDelayed, None));
        }
        let event_count = move_items(&mut self.events, round, MAX_ROUND_EVENTS);
        for key in round.iter().filter_map(|(event, _)| find_backlog_key(event)) {
            let backlog = self.backlogs.entry(key).or_default();
            match backlog.deferred.pop_front() {
                Some(event) => self.events.push_back(event),
                None => backlog.queued_count -= 1,
            }
        }
        event_count
    }
}

/// Returns whether a bid with `refusal` may be valid, so that the cutoff vote must report it.
pub fn is_overload_refusal(refusal: &Refusal) -> bool {
    matches!(refusal, Refusal::Overloaded | Refusal::RateLimited { .. } | Refusal::Unavailable)
}

fn is_deferrable(event: &Event) -> bool {
    matches!(event, Event::Message { message, .. } if message.is_deferrable())
}

/// Link events count as the peer's, so that they stay in order with its messages.
fn find_backlog_key(event: &Event) -> Option<BacklogKey> {
    match event {
        Event::Message { sender, message, .. } => (!message.is_batch()).then_some(BacklogKey {
            peer: *sender,
            is_relay_or_repair: message.is_relay_or_repair(),
        }),
        Event::PeerConnected(peer) | Event::PeerDisconnected(peer) => {
            Some(BacklogKey { peer: *peer, is_relay_or_repair: false })
        }
        _ => None,
    }
}

/// Returns the number of items moved.
fn move_items<T>(source: &mut VecDeque<T>, target: &mut VecDeque<T>, max_count: usize) -> usize {
    let item_count = source.len().min(max_count);
    target.extend(source.drain(..item_count));
    item_count
}
