//! The other threads' access to the protocol thread's input queues.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use dalton_admission::BidWaits;
use dalton_network::InboundPermit;
use dalton_node_runtime::{Mailbox, Poll, ThreadGroup};
use dalton_queues::{InputQueues, Submission, is_overload_refusal, sum_submission_bytes};
use dalton_types::{AuctionId, LinkStatus, Refusal, ValidatorStatus};
use dalton_validator::{Event, Validator};

/// Reads the validator's state on the protocol thread. It must not block.
pub type Inspection = Box<dyn FnOnce(&Validator, ValidatorStatus) + Send>;
pub type Round = dalton_queues::Round<InboundPermit, Inspection>;

type Queues = InputQueues<InboundPermit, Inspection>;

/// What the protocol thread exchanges with the client and admission threads without a lock.
#[derive(Default)]
struct ClientState {
    undecoded_bids: OnceLock<BidWaits>,
    /// Of the verified submissions that no round has taken, by queue.
    submission_bytes: [AtomicUsize; 2],
}

#[derive(Clone)]
pub struct Inbox {
    mailbox: Arc<Mailbox<Queues>>,
    clients: Arc<ClientState>,
    /// If not, it posts its updates.
    may_lock: bool,
}

impl Inbox {
    pub fn new(threads: &ThreadGroup) -> Self {
        Self { mailbox: threads.create_mailbox(), clients: Arc::default(), may_lock: false }
    }

    /// Returns a handle for the protocol thread, or for a thread of at least its priority. Any other
    /// would delay votes whenever it is preempted under the lock.
    pub fn clone_for_vote_thread(&self) -> Self {
        Self { may_lock: true, ..self.clone() }
    }

    pub fn push_event(&self, event: Event, permit: Option<InboundPermit>) {
        match self.may_lock {
            true => self.mailbox.update_and_wake_if(|state| state.push_event(event, permit)),
            false => self.mailbox.post_update(|state| _ = state.push_event(event, permit)),
        }
    }

    pub fn push_link_statuses(&self, statuses: Vec<LinkStatus>) {
        self.update_queues(true, |state| state.link_statuses = Some(statuses));
    }

    /// Reports `refusal` for the cutoff vote, if it concerns a bid that may be valid.
    pub fn report_refusal(
        &self,
        auction_ids: impl IntoIterator<Item = AuctionId>,
        received_at: Instant,
        refusal: &Refusal,
    ) {
        if is_overload_refusal(refusal) {
            auction_ids.into_iter().for_each(|id| self.push_refused_bid(Some(id), received_at));
        }
    }

    /// Reports a refused bid for the cutoff vote. `auction_id` is `None` if it was not decoded.
    pub fn push_refused_bid(&self, auction_id: Option<AuctionId>, received_at: Instant) {
        self.update_queues(false, move |state| state.add_refused_bid(auction_id, received_at));
    }

    /// Only the first call has an effect.
    pub fn set_undecoded_bids(&self, waits: BidWaits) {
        self.clients.undecoded_bids.get_or_init(|| waits);
    }

    /// Tracks the bids among `submissions` until a round takes them or [`Self::remove_waiting_bid`].
    pub fn add_waiting_bids(&self, submissions: &[Submission]) {
        let bids = Vec::from_iter(submissions.iter().filter_map(Submission::find_waiting_bid));
        if !bids.is_empty() {
            self.update_queues(false, |state| state.waiting_bids.extend(bids));
        }
    }

    /// Call this for each submission that is refused after [`Self::add_waiting_bids`].
    pub fn remove_waiting_bid(&self, refused: &Submission) {
        if let Some(bid) = refused.find_waiting_bid() {
            self.update_queues(false, move |state| _ = state.waiting_bids.remove(&bid));
        }
    }

    pub fn push_submissions(&self, submissions: Vec<Submission>) {
        if !submissions.is_empty() {
            let added_bytes = sum_submission_bytes(&submissions);
            for (total, size_bytes) in self.clients.submission_bytes.iter().zip(added_bytes) {
                total.fetch_add(size_bytes, Relaxed);
            }
            self.update_queues(true, |state| state.push_submissions(submissions));
        }
    }

    pub fn get_submission_bytes(&self) -> [usize; 2] {
        self.clients.submission_bytes.each_ref().map(|total| total.load(Relaxed))
    }

    /// Drops `inspection` if the queue is full.
    pub fn push_inspection(&self, inspection: Inspection) {
        self.update_queues(true, |state| state.push_inspection(inspection));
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

    /// Waits for input or `deadline`, and moves one round of input to `round`, which must be empty.
    /// Returns `false` once the node stops.
    pub fn take_round(&self, round: &mut Round, deadline: Instant) -> bool {
        // A bid leaves `undecoded_bids` only after it was posted, so the round finds it in one of them.
        let sample_waits = || {
            let waits = self.clients.undecoded_bids.get();
            waits.map(|it| (it.find_first_start(), it.take_first_refusal())).unwrap_or_default()
        };
        let poll_queues = |state: &mut Queues, (undecoded_since, refused_at): (_, Option<_>)| {
            state.undecoded_since = undecoded_since;
            refused_at.into_iter().for_each(|at| state.add_refused_bid(None, at));
            let now = Instant::now();
            match state.take_round(round, now) || now >= deadline {
                true => Poll::Ready(()),
                false => Poll::Pending(Some(state.get_wake_time(deadline))),
            }
        };
        let is_running = self.mailbox.wait_with_sample(sample_waits, poll_queues).is_some();
        let taken_bytes = sum_submission_bytes(&round.submissions);
        for (total, size_bytes) in self.clients.submission_bytes.iter().zip(taken_bytes) {
            total.fetch_sub(size_bytes, Relaxed);
        }
        is_running
    }

    fn update_queues(&self, should_wake: bool, update: impl FnOnce(&mut Queues) + Send + 'static) {
        match (self.may_lock, should_wake) {
            (true, _) => self.mailbox.update_and_wake_if(|state| {
                update(state);
                should_wake
            }),
            (false, true) => self.mailbox.post_update(update),
            (false, false) => self.mailbox.post_without_waking(update),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use dalton_admission::Origins;
    use dalton_queues::SubmissionContext;
    use dalton_types::testing::{GENESIS_TIME_MS, TestChain};

    use super::*;

    #[test]
    fn a_client_thread_does_not_take_the_lock_of_the_queues() {
        let threads = ThreadGroup::default();
        let (inbox, mut round) = (Inbox::new(&threads), Round::default());
        let (transaction, now) =
            (TestChain::new(&[1], 1).sign_transfer(0, GENESIS_TIME_MS), Instant::now());
        let (size_bytes, transaction_id) = (transaction.get_size_bytes(), transaction.get_id());
        let submission_context = SubmissionContext {
            connection_id: 0,
            request_id: 0,
            transaction_id,
            is_acknowledged: false,
        };
        let origin = Origins::default().create_origin([127, 0, 0, 1].into(), now);
        inbox.mailbox.update_state(|_| {
            inbox.push_event(Event::Executed, None);
            inbox.push_refused_bid(None, now);
            inbox.push_submissions(vec![Submission {
                submission_context,
                transaction,
                origin,
                received_at: now,
            }]);
            assert_eq!(inbox.get_submission_bytes(), [0, size_bytes]);
        });
        assert!(inbox.take_round(&mut round, now));
        let events = Vec::from_iter(round.events.drain(..).map(|(event, _)| event));
        assert!(matches!(events[..], [Event::BidRefused { .. }, Event::Executed]), "{events:?}");
        assert_eq!((round.submissions.len(), inbox.get_submission_bytes()), (1, [0; 2]));
    }

    #[test]
    fn a_round_reports_the_delays_and_refusals_of_undecoded_input() {
        let (threads, waits) = (ThreadGroup::default(), BidWaits::default());
        let (inbox, mut round) = (Inbox::new(&threads), Round::default());
        inbox.set_undecoded_bids(waits.clone());
        let _wait = waits.start_wait(Instant::now() - Duration::from_secs(1));
        waits.record_refusal();
        assert!(inbox.take_round(&mut round, Instant::now()));
        let events = Vec::from_iter(round.events.drain(..).map(|(event, _)| event));
        assert!(matches!(events[..], [Event::BidDelayed, Event::BidRefused { .. }]), "{events:?}");
    }
}
