//! The work that a validator hands to its driver's workers, and what comes back.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use dalton_types::{
    AuctionId, ChainId, Height, MonotonicTime, OpeningKey, Operation, RoundNumber, SealingKey,
    SealingState, SignatureScheme, Signer, ValidatorIndex,
};

use crate::generator::Generator;
use crate::keys::HeldKey;
use crate::recovery::Recovery;
use crate::{Content, SealingMessage};

/// A message that has had no effect is sent again after this long.
pub(crate) const RESEND_INTERVAL: Duration = Duration::from_secs(1);

/// Each lane has at most one job outstanding.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// Generates and reshares keys, and writes to disk. A job can take seconds.
    Generation,
    /// Recovers opening keys, for which bidders wait.
    Recovery,
}

/// The validator that takes part.
#[derive(Clone)]
pub struct Member {
    pub chain_id: ChainId,
    pub index: ValidatorIndex,
    pub signer: Arc<dyn Signer>,
    pub scheme: Arc<dyn SignatureScheme>,
}

/// Must come from committed state only.
#[derive(Clone, Debug, Default)]
pub struct LedgerView {
    pub height: Height,
    pub state: Arc<SealingState>,
    /// The auctions that can take no more bids and have no opening key yet.
    pub closed_auctions: Vec<(AuctionId, SealingKey)>,
}

pub(crate) struct Input {
    pub now: MonotonicTime,
    pub view: LedgerView,
    pub messages: Vec<(ValidatorIndex, SealingMessage)>,
    pub reconnected_peers: BTreeSet<ValidatorIndex>,
}

#[derive(Clone)]
pub(crate) enum Worker {
    Generator { generator: Arc<Mutex<Generator>>, is_rolled_back: bool },
    ShareLoader { generator: Arc<Mutex<Generator>> },
    Recovery { recovery: Arc<Mutex<Recovery>>, held_keys: Vec<Arc<HeldKey>> },
}

#[derive(Clone)]
pub struct Job {
    pub(crate) worker: Worker,
    pub(crate) input: Arc<Input>,
}

impl Job {
    pub fn get_lane(&self) -> Lane {
        match self.worker {
            Worker::Generator { .. } | Worker::ShareLoader { .. } => Lane::Generation,
            Worker::Recovery { .. } => Lane::Recovery,
        }
    }

    /// `store_secrets` must durably replace the stored [`crate::Secrets`]. Unless it succeeds there
    /// is no outcome, so nothing is acknowledged or published that a restart could lose.
    pub fn run_job<E>(
        self,
        store_secrets: impl FnOnce(&[u8]) -> Result<(), E>,
    ) -> Result<Outcome, E> {
        let mut outcome = Outcome {
            lane: self.get_lane(),
            height: self.input.view.height,
            messages: Vec::new(),
            opening_keys: Vec::new(),
            operations: Vec::new(),
            held_keys: Vec::new(),
            has_more_work: false,
            is_loading: matches!(self.worker, Worker::ShareLoader { .. }),
        };
        match self.worker {
            Worker::Generator { generator, is_rolled_back } => {
                let mut generator = generator.lock().expect("a panic stops the process");
                if let Some(secrets) = generator.run_step(&self.input, is_rolled_back, &mut outcome)
                {
                    store_secrets(&secrets)?;
                }
            }
            // The stored dealings and the ledger give the same shares again, so nothing is stored.
            Worker::ShareLoader { generator } => {
                let mut generator = generator.lock().expect("a panic stops the process");
                generator.load_shares(&self.input.view, &mut outcome);
            }
            Worker::Recovery { recovery, held_keys } => {
                let mut recovery = recovery.lock().expect("a panic stops the process");
                recovery.run_step(&self.input, &held_keys, &mut outcome);
            }
        }
        Ok(outcome)
    }
}

impl std::fmt::Debug for Job {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "Job({:?})", self.get_lane())
    }
}

#[derive(Clone, Debug)]
pub struct Outcome {
    pub lane: Lane,
    height: Height,
    /// Each with its recipient, or `None` for all peers.
    pub messages: Vec<(Option<ValidatorIndex>, SealingMessage)>,
    /// Newly recovered, and verified.
    pub opening_keys: Vec<(AuctionId, OpeningKey)>,
    /// All that the lane needs on the ledger, whether or not it was submitted before.
    pub operations: Vec<Operation>,
    pub(crate) held_keys: Vec<Arc<HeldKey>>,
    pub(crate) has_more_work: bool,
    /// The job only loaded shares, so `operations` says nothing.
    pub(crate) is_loading: bool,
}

impl Outcome {
    pub(crate) fn send_content(
        &mut self,
        recipient: Option<ValidatorIndex>,
        round: RoundNumber,
        content: Content,
    ) {
        self.messages.push((recipient, SealingMessage { height: self.height, round, content }));
    }
}
