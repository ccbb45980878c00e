//! The other threads' access to the protocol thread's input queues.

use std::sync::Arc;
use std::time::Instant;

use dalton_admission::BidWaits;
use dalton_network::InboundPermit;
use dalton_node_runtime::{Mailbox, Poll, ThreadGroup};
use dalton_queues::{InputQueues, Submission, is_overload_refusal};
use dalton_types::{AuctionId, LinkStatus, Refusal, ValidatorStatus};
use dalton_validator::{Event, Validator};

/// Reads the validator's state on the protocol thread. It must not block.
pub type Inspection = Box<dyn FnOnce(&Validator, ValidatorStatus) + Send>;
pub type Round = dalton_queues::Round<InboundPermit, Inspection>;

#[derive(Clone)]
pub struct Inbox(Arc<Mailbox<InputQueues<InboundPermit, Inspection>>>);

impl Inbox {
    pub fn new(threads: &ThreadGroup) -> Self {
        Self(threads.create_mailbox())
    }

    pub fn push_event(&self, event: Event, permit: Option<InboundPermit>) {
        self.0.update_and_wake_if(|state| state.push_event(event, permit));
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
        if is_overload_refusal(refusal) {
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
        let mut keys = submissions.iter().filter_map(Submission::find_waiting_bid).peekable();
        if keys.peek().is_some() {
            self.0.update_and_wake_if(|state| {
                state.waiting_bids.extend(keys);
                false
            });
        }
    }

    /// Call this for each submission that is refused after [`Self::add_waiting_bids`].
    pub fn remove_waiting_bid(&self, refused: &Submission) {
        if let Some(key) = refused.find_waiting_bid() {
            self.0.update_and_wake_if(|state| {
                state.waiting_bids.remove(&key);
                false
            });
        }
    }

    pub fn push_submissions(&self, submissions: Vec<Submission>) {
        if !submissions.is_empty() {
            self.0.update_state(|state| state.push_submissions(submissions));
        }
    }

    pub fn get_submission_bytes(&self) -> [usize; 2] {
        self.0.read_state(|state| state.get_submission_bytes())
    }

    /// Drops `inspection` if the queue is full.
    pub fn push_inspection(&self, inspection: Inspection) {
        self.0.update_state(|state| state.push_inspection(inspection));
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
    pub fn take_round(&self, round: &mut Round, deadline: Instant) -> bool {
        let poll_queues = |state: &mut InputQueues<_, _>| {
            let now = Instant::now();
            match state.take_round(round, now) || now >= deadline {
                true => Poll::Ready(()),
                false => Poll::Pending(Some(state.get_wake_time(deadline))),
            }
        };
        self.0.wait_for_work(poll_queues).is_some()
    }
}
