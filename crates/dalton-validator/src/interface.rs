//! The contract between a validator and its driver.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use dalton_clock::Calibration;
use dalton_ledger::{Ledger, OpeningJob, Snapshot};
use dalton_sealing::{Job, Outcome};
use dalton_types::{
    AuctionId, BlockRecord, CheckedBatch, ClockReading, ConfigurationProof, Height, LinkStatus,
    MonotonicTime, Refusal, Transaction, ValidatorIndex,
};

use crate::{PeerMessage, Validator};

#[derive(Clone, Debug)]
pub enum Event {
    /// Messages sent to the peer before this may be lost. The validator resends what matters.
    PeerConnected(ValidatorIndex),
    PeerDisconnected(ValidatorIndex),
    /// One element per connected peer, every [`dalton_types::LINK_STATUS_INTERVAL`].
    LinkStatuses(Vec<LinkStatus>),
    /// `received_at` is read on arrival, before any queueing.
    Message {
        sender: ValidatorIndex,
        message: PeerMessage,
        received_at: ClockReading,
    },
    /// The clock as read at [`StateMachine::get_close_deadline`].
    Close(ClockReading),
    /// [`StateMachine::get_timer_deadline`] has passed.
    Timer,
    BatchesChecked(Vec<CheckedBatch>),
    /// The job of the last [`Action::Execute`] has run.
    Executed,
    /// This and every earlier [`Action::Persist`] is durable.
    Persisted {
        sequence: u64,
    },
    /// Continue from this ledger if it is ahead. No [`Action::Commit`] reports the skipped blocks.
    Restore(RestoredState),
    /// The store holds every committed block from this height on.
    HistoryStart(Height),
    /// The driver has refused a bid for overload, without submitting it. It arrived `age` ago.
    /// `auction_id` is `None` if it was not decoded.
    BidRefused {
        auction_id: Option<AuctionId>,
        age: Duration,
    },
    /// A bid has waited so long for its verification or admission that the safe lead may not suffice.
    BidDelayed,
    SealingJobDone(Box<Outcome>),
    OpeningJobDone(Box<OpeningJob>),
    /// The driver will exit, preferably once [`Validator::is_ready_to_stop`].
    Stopping,
    /// The release to which the driver can switch.
    StagedRelease(Option<dalton_types::Release>),
    /// The verified proofs from genesis to the latest known configuration. No block of a retired
    /// configuration commits beyond its term.
    Configurations(Arc<[ConfigurationProof]>),
}

type LedgerAndBlocks = (Ledger, Vec<BlockRecord>);

/// A ledger that was rebuilt from the store, and its recent blocks. Clones share them, and the first
/// validator to receive one takes them.
#[derive(Clone)]
pub struct RestoredState(Arc<Mutex<Option<LedgerAndBlocks>>>);

impl RestoredState {
    /// `recent_blocks` are as in [`dalton_types::RecoveredState`].
    pub fn new(ledger: Ledger, recent_blocks: Vec<BlockRecord>) -> Self {
        Self(Arc::new(Mutex::new(Some((ledger, recent_blocks)))))
    }

    pub(crate) fn take_content(&self) -> Option<LedgerAndBlocks> {
        self.0.lock().expect("no holder of the lock panics").take()
    }
}

impl std::fmt::Debug for RestoredState {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("RestoredState")
    }
}

pub type Action = dalton_consensus::Action<PeerMessage, Task>;

/// The work of the ledger, the clock and sealing that a driver does.
#[derive(Clone, Debug)]
pub enum Task {
    StoreSnapshot(Snapshot),
    StoreCalibration(Calibration),
    /// Call [`Job::run_job`] on the worker of its lane, then deliver [`Event::SealingJobDone`].
    RunSealingJob(Job),
    /// Call [`OpeningJob::compute_report`] on a spare core, then deliver [`Event::OpeningJobDone`].
    RunOpeningJob(Box<OpeningJob>),
}

/// A [`Validator`], or a test's wrapper around one.
pub trait StateMachine: Send {
    fn handle_event(&mut self, now: ClockReading, event: Event);

    /// Accepts a transaction whose format and signature the driver has verified. One that already
    /// has a position is accepted without effect.
    fn submit_transaction(
        &mut self,
        now: ClockReading,
        transaction: Transaction,
    ) -> Result<(), Refusal>;

    /// Drain this after each event and submission.
    fn poll_action(&mut self) -> Option<Action>;

    /// It can lie in the past. Other events should then get a turn between two [`Event::Timer`].
    fn get_timer_deadline(&self) -> MonotonicTime;

    /// Returns when to read the clock for [`Event::Close`]; `None` while voting is paused.
    fn get_close_deadline(&self) -> Option<MonotonicTime>;

    fn get_validator(&self) -> &Validator;
}
