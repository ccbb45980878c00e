//! The protocol thread's input queues.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use dalton_admission::BidWaits;
use dalton_network::InboundPermit;
use dalton_node_runtime::{Mailbox, Poll, ThreadGroup};
use dalton_types::{
    AuctionId, LinkStatus, Refusal, TransactionId, ValidatorIndex, ValidatorStatus,
};
use dalton_validator::{Event, Validator};

use crate::admission::{Submission, VerifiedQueue};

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

type QueuedEvent = (Event, Option<InboundPermit>);

/// Reads the validator's state on the protocol thread. It must not block.
pub type Inspection = Box<dyn FnOnce(&Validator, ValidatorStatus) + Send>;

#[derive(Default)]
pub struct Queues {
    /// One queue for all consensus events, so that a batch that arrived before a close is handled
    /// before it. The network's inbound windows bound it, through the permits.
    pub events: VecDeque<QueuedEvent>,
    /// Only a round has any; the others wait in a [`VerifiedQueue`].
    pub submissions: VecDeque<Submission>,
    pub inspections: VecDeque<Inspection>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct BacklogKey {
    peer: ValidatorIndex,
    is_relay_or_repair: bool,
}

#[derive(Default)]
struct PeerBacklog {
    /// Of the peer's limited events in [`Queues::events`].
    queued_count: usize,
    /// Each joins the end of that queue when an earlier one leaves it.
    deferred: VecDeque<QueuedEvent>,
}

#[derive(Default)]
struct State {
    queues: Queues,
    submissions: VerifiedQueue,
    /// Only the latest are kept.
    link_statuses: Option<Vec<LinkStatus>>,
    /// The first arrival of a refused bid of each auction, since the last round.
    refused_bids: BTreeMap<Option<AuctionId>, Instant>,
    /// The bids before, in and after verification, by arrival.
    waiting_bids: BTreeSet<(Instant, TransactionId)>,
    undecoded_bids: BidWaits,
    /// The first arrival of a bid in the last round, whose events preceded its admission.
    round_bid_received_at: Option<Instant>,
    backlogs: BTreeMap<BacklogKey, PeerBacklog>,
    /// See [`MAX_DEFERRAL`].
    next_round_at: Option<Instant>,
}

impl State {
    fn has_delayed_bid(&self) -> bool {
        self.waiting_bids.first().is_some_and(|&(received_at, _)| is_delayed(received_at))
            || self.undecoded_bids.find_first_start().is_some_and(is_delayed)
    }

    fn add_refused_bid(&mut self, auction_id: Option<AuctionId>, received_at: Instant) {
        let auction_id = auction_id.filter(|_| self.refused_bids.len() < MAX_REFUSED_AUCTIONS);
        let first_at = self.refused_bids.entry(auction_id).or_insert(received_at);
        *first_at = received_at.min(*first_at);
    }

    fn push_event(&mut self, event: QueuedEvent) {
        if let Some(key) = find_backlog_key(&event.0) {
            let max_count = if key.is_relay_or_repair {
                MAX_QUEUED_REPAIRS_PER_PEER
            } else {
                MAX_QUEUED_EVENTS_PER_PEER
            };
            let backlog = self.backlogs.entry(key).or_default();
            if backlog.queued_count == max_count {
                return backlog.deferred.push_back(event);
            }
            backlog.queued_count += 1;
        }
        self.queues.events.push_back(event);
    }

    /// Returns the number of events moved to `round`, which must be empty.
    fn move_events(&mut self, round: &mut VecDeque<QueuedEvent>) -> usize {
        self.queues.events.extend(
            self.link_statuses.take().map(|statuses| (Event::LinkStatuses(statuses), None)),
        );
        if let Some(received_at) = self.undecoded_bids.take_first_refusal() {
            self.add_refused_bid(None, received_at);
        }
        // They must precede a queued close.
        for (auction_id, received_at) in std::mem::take(&mut self.refused_bids) {
            let event = Event::BidRefused { auction_id, age: received_at.elapsed() };
            self.queues.events.push_front((event, None));
        }
        let has_input =
            !self.queues.events.is_empty() || self.submissions.get_size_bytes() != [0; 2];
        if self.round_bid_received_at.take().is_some_and(is_delayed)
            || (has_input && self.has_delayed_bid())
        {
            self.queues.events.push_front((Event::BidDelayed, None));
        }
        let event_count = move_items(&mut self.queues.events, round, MAX_ROUND_EVENTS);
        for key in round.iter().filter_map(|(event, _)| find_backlog_key(event)) {
            let backlog = self.backlogs.entry(key).or_default();
            match backlog.deferred.pop_front() {
                Some(event) => self.queues.events.push_back(event),
                None => backlog.queued_count -= 1,
            }
        }
        event_count
    }
}

fn is_delayed(received_at: Instant) -> bool {
    received_at.elapsed() > MAX_BID_DELAY
}

fn find_bid_key(submission: &Submission) -> Option<(Instant, TransactionId)> {
    let is_bid = submission.transaction.get_body().operation.is_bid();
    is_bid.then_some((submission.received_at, submission.submission_context.transaction_id))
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

#[derive(Clone)]
pub struct Inbox(Arc<Mailbox<State>>);

impl Inbox {
    pub fn new(threads: &ThreadGroup) -> Self {
        Self(threads.create_mailbox())
    }

    pub fn push_event(&self, event: Event, permit: Option<InboundPermit>) {
        self.0.update_and_wake_if(|state| {
            let should_wake = state.next_round_at.is_none() || !is_deferrable(&event);
            state.push_event((event, permit));
            should_wake
        });
    }

    pub fn push_link_statuses(&self, statuses: Vec<LinkStatus>) {
        self.0.update_state(|state| state.link_statuses = Some(statuses));
    }

    /// Reports `refusal` for the cutoff vote, if it concerns a bid that may be valid.
    pub fn report_refusal(
        &self,
        auction_ids: impl IntoIterator<Item = AuctionId>,
        received_at: Instant,
        refusal: &Refusal,
    ) {
        if matches!(
            refusal,
            Refusal::Overloaded | Refusal::RateLimited { .. } | Refusal::Unavailable
        ) {
            auction_ids.into_iter().for_each(|id| self.push_refused_bid(Some(id), received_at));
        }
    }

    /// Reports a refused bid for the cutoff vote. `auction_id` is `None` if it was not decoded.
    pub fn push_refused_bid(&self, auction_id: Option<AuctionId>, received_at: Instant) {
        self.0.update_and_wake_if(|state| {
            state.add_refused_bid(auction_id, received_at);
            false
        });
    }

    pub fn set_undecoded_bids(&self, waits: BidWaits) {
        self.0.update_state(|state| state.undecoded_bids = waits);
    }

    /// Tracks the bids among `submissions` until a round takes them or [`Self::remove_waiting_bid`].
    pub fn add_waiting_bids(&self, submissions: &[Submission]) {
        let mut keys = submissions.iter().filter_map(find_bid_key).peekable();
        if keys.peek().is_some() {
            self.0.update_and_wake_if(|state| {
                state.waiting_bids.extend(keys);
                false
            });
        }
    }

    /// Call this for each submission that is refused after [`Self::add_waiting_bids`].
    pub fn remove_waiting_bid(&self, refused: &Submission) {
        if let Some(key) = find_bid_key(refused) {
            self.0.update_and_wake_if(|state| {
                state.waiting_bids.remove(&key);
                false
            });
        }
    }

    pub fn push_submissions(&self, submissions: Vec<Submission>) {
        if !submissions.is_empty() {
            self.0.update_state(|state| state.submissions.add_submissions(submissions));
        }
    }

    pub fn get_submission_bytes(&self) -> [usize; 2] {
        self.0.read_state(|state| state.submissions.get_size_bytes())
    }

    /// Drops `inspection` if the queue is full.
    pub fn push_inspection(&self, inspection: Inspection) {
        self.0.update_state(|State { queues, .. }| {
            if queues.inspections.len() < MAX_QUEUED_INSPECTIONS {
                queues.inspections.push_back(inspection);
            }
        });
    }

    /// Runs `inspect` on the protocol thread. Returns `None` if its queue is full.
    pub async fn inspect_validator<T: Send + 'static>(
        &self,
        inspect: impl FnOnce(&Validator, ValidatorStatus) -> T + Send + 'static,
    ) -> Option<T> {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        self.push_inspection(Box::new(move |validator, status| {
            let _ = sender.send(inspect(validator, status));
        }));
        receiver.await.ok()
    }

    /// Waits for input or `deadline`, and moves one round of input to `round`. Returns `false` once
    /// the node stops.
    pub fn take_round(&self, round: &mut Queues, deadline: Instant) -> bool {
        let poll_queues = |state: &mut State| {
            let event_count = state.move_events(&mut round.events);
            let queues = &mut state.queues;
            let item_count = event_count
                + state.submissions.move_submissions(&mut round.submissions, MAX_ROUND_SUBMISSIONS)
                + move_items(
                    &mut queues.inspections,
                    &mut round.inspections,
                    MAX_ROUND_INSPECTIONS,
                );
            for key in round.submissions.iter().filter_map(find_bid_key) {
                state.waiting_bids.remove(&key);
                let first_at = state.round_bid_received_at.get_or_insert(key.0);
                *first_at = key.0.min(*first_at);
            }
            let now = Instant::now();
            state.next_round_at.take_if(|next_round_at| *next_round_at <= now);
            if round.events.iter().any(|(event, _)| is_deferrable(event)) {
                state.next_round_at = Some(now + MAX_DEFERRAL);
            }
            let wake_at = deadline.min(state.next_round_at.unwrap_or(deadline));
            let is_ready = item_count > 0 || now >= deadline;
            if is_ready { Poll::Ready(()) } else { Poll::Pending(Some(wake_at)) }
        };
        self.0.wait_for_work(poll_queues).is_some()
    }
}

/// Returns the number of items moved.
fn move_items<T>(source: &mut VecDeque<T>, target: &mut VecDeque<T>, max_count: usize) -> usize {
    let item_count = source.len().min(max_count);
    target.extend(source.drain(..item_count));
    item_count
}

#[cfg(test)]
mod tests {
    use dalton_admission::Origins;
    use dalton_consensus::Message;
    use dalton_consensus::dissemination::StreamMessage;
    use dalton_types::testing::TestChain;
    use dalton_types::{ClockReading, MonotonicTime, Operation, SourceTime, Timestamp};
    use dalton_validator::PeerMessage;

    use super::*;
    use crate::admission::SubmissionContext;

    const FLOODER: ValidatorIndex = ValidatorIndex(1);
    const HONEST: ValidatorIndex = ValidatorIndex(2);

    fn push_message(inbox: &Inbox, sender: ValidatorIndex, number: u64, message: PeerMessage) {
        let received_at = ClockReading::without_error_bound(MonotonicTime(number), SourceTime(0));
        inbox.push_event(Event::Message { sender, message, received_at }, None);
    }

    /// Returns the numbers of the messages, and `None` for each other event.
    fn take_numbers(inbox: &Inbox) -> Vec<Option<u64>> {
        let mut round = Queues::default();
        assert!(inbox.take_round(&mut round, Instant::now()));
        let get_number = |(event, _)| match event {
            Event::Message { received_at, .. } => Some(received_at.monotonic.0),
            _ => None,
        };
        round.events.into_iter().map(get_number).collect()
    }

    #[test]
    fn a_flood_delays_no_other_peer_and_keeps_its_order() {
        let (chain, threads) = (TestChain::new(&[1], 1), ThreadGroup::default());
        let inbox = Inbox::new(&threads);
        let record = chain.commit_block(&chain.context.genesis_header, Vec::new()).record;
        let block = PeerMessage::from_block_record(&record);
        (0..1000).for_each(|number| push_message(&inbox, FLOODER, number, block.clone()));
        inbox.push_event(Event::PeerDisconnected(FLOODER), None);
        push_message(&inbox, HONEST, 1000, block);

        assert_eq!(take_numbers(&inbox), [0, 1, 2, 3, 1000].map(Some));
        let rounds = std::iter::repeat_with(|| take_numbers(&inbox));
        let remaining: Vec<_> = rounds.take_while(|round| !round.is_empty()).flatten().collect();
        assert_eq!(remaining, (4..1000).map(Some).chain([None]).collect::<Vec<_>>());
    }

    #[test]
    fn repair_traffic_does_not_hold_back_the_other_messages_of_its_peer() {
        let (chain, threads) = (TestChain::new(&[1], 1), ThreadGroup::default());
        let inbox = Inbox::new(&threads);
        let request = PeerMessage::from(Message::Stream(StreamMessage::RepairRequest(Vec::new())));
        (0..1000).for_each(|number| push_message(&inbox, HONEST, number, request.clone()));
        let record = chain.commit_block(&chain.context.genesis_header, Vec::new()).record;
        push_message(&inbox, HONEST, 1000, PeerMessage::from_block_record(&record));
        assert_eq!(take_numbers(&inbox), (0..128).chain([1000]).map(Some).collect::<Vec<_>>());
    }

    fn create_bid(age: Duration) -> Submission {
        let operation =
            Operation::Bid { auction_id: AuctionId::ZERO, bid_id: 0, version: 1, payload: vec![] };
        let transaction = TestChain::new(&[1], 1).sign_operation(0, Timestamp(0), operation);
        let submission_context = SubmissionContext {
            connection_id: 0,
            request_id: 0,
            transaction_id: transaction.get_id(),
            is_acknowledged: false,
        };
        let received_at = Instant::now() - age;
        let origin = Origins::default().create_origin([127, 0, 0, 1].into(), received_at);
        Submission { submission_context, transaction, origin, received_at }
    }

    #[test]
    fn each_round_reports_a_delayed_bid_until_it_is_admitted_or_refused() {
        let threads = ThreadGroup::default();
        let inbox = Inbox::new(&threads);
        let is_delay_reported = || {
            let mut round = Queues::default();
            inbox.push_event(Event::Timer, None);
            assert!(inbox.take_round(&mut round, Instant::now()));
            matches!(round.events[0].0, Event::BidDelayed)
        };
        for is_refused in [false, true] {
            let bids = vec![create_bid(2 * MAX_BID_DELAY)];
            inbox.add_waiting_bids(&bids);
            assert_eq!(take_numbers(&inbox), [], "a waiting bid alone must not start a round");
            assert!(is_delay_reported());
            if is_refused {
                inbox.remove_waiting_bid(&bids[0]);
            } else {
                inbox.push_submissions(bids);
                assert!(is_delay_reported());
                assert!(is_delay_reported(), "the admission follows the events of its round");
            }
            assert!(!is_delay_reported());
        }
    }

    #[test]
    fn a_round_reports_a_delayed_bid_that_is_not_decoded_yet() {
        let (threads, waits) = (ThreadGroup::default(), BidWaits::default());
        let inbox = Inbox::new(&threads);
        inbox.set_undecoded_bids(waits.clone());
        let wait = waits.start_wait(Instant::now() - 2 * MAX_BID_DELAY);
        for expected in [true, false] {
            let mut round = Queues::default();
            inbox.push_event(Event::Timer, None);
            assert!(inbox.take_round(&mut round, Instant::now()));
            assert_eq!(matches!(round.events[0].0, Event::BidDelayed), expected);
            wait.end_wait();
        }
    }

    #[test]
    fn the_duration_of_its_own_round_delays_a_bid() {
        let threads = ThreadGroup::default();
        let (inbox, bids) = (Inbox::new(&threads), vec![create_bid(Duration::ZERO)]);
        inbox.add_waiting_bids(&bids);
        inbox.push_submissions(bids);
        take_numbers(&inbox);
        std::thread::sleep(2 * MAX_BID_DELAY);
        let mut round = Queues::default();
        assert!(inbox.take_round(&mut round, Instant::now()));
        assert!(matches!(round.events.front(), Some((Event::BidDelayed, _))));
    }

    #[test]
    fn batches_stay_ahead_of_a_later_event() {
        let (chain, threads) = (TestChain::new(&[1], 1), ThreadGroup::default());
        let inbox = Inbox::new(&threads);
        let batch = PeerMessage::from_fetched_batch(chain.create_batch(0, Timestamp(0), &[]));
        (0..100).for_each(|number| push_message(&inbox, HONEST, number, batch.clone()));
        inbox.push_event(Event::Timer, None);
        assert_eq!(take_numbers(&inbox), (0..100).map(Some).chain([None]).collect::<Vec<_>>());
    }
}
