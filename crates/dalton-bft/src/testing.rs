//! The shared state of one validator, for tests that drive a component with scripted messages.

use std::sync::Arc;
use std::time::Duration;

use dalton_replica::{Action, Identity, OwnedEnvironment, Participation, Status};
use dalton_types::testing::{GENESIS_TIME_MS, StubApplication, TestChain};
use dalton_types::*;

use crate::chain_state::ChainState;

/// `M` is the message type of the component under test.
pub struct Harness<M = crate::Message> {
    pub keys: TestChain,
    pub env: OwnedEnvironment<M>,
    pub chain: ChainState<StubApplication>,
}

/// Returns the time `elapsed_ms` after genesis, which is a close and a bid slot.
pub fn get_time(elapsed_ms: u64) -> Timestamp {
    GENESIS_TIME_MS.add_ms(elapsed_ms)
}

pub fn read_clock(elapsed_ms: u64) -> CorrectedReading {
    CorrectedReading {
        monotonic: MonotonicTime(elapsed_ms * 1_000_000),
        corrected: CorrectedTime::from_timestamp(get_time(elapsed_ms)),
    }
}

impl<M> Harness<M> {
    /// Starts validator 0 at genesis. Peer `i` is ready, at a round trip of `10 * i` ms.
    pub fn new(validator_count: u16) -> Self {
        let keys = TestChain::new(&vec![1; validator_count.into()], 1);
        let identity = Identity {
            context: Arc::clone(&keys.context),
            index: ValidatorIndex(0),
            signer: Arc::new(keys.validator_keys[0].clone()),
            incarnation: Nonce::ZERO,
        };
        let mut env = OwnedEnvironment::new(identity, Participation::Voting, read_clock(0));
        (env.is_clock_synchronized, env.is_quorum_reachable, env.is_log_confirmed) =
            (true, true, true);
        let chain = ChainState::new(StubApplication::new(Arc::clone(&keys.context)), &[]);
        let mut harness = Self { keys, env, chain };
        for peer in 1..validator_count {
            harness.change_status(peer, |status| (status.is_voter, status.is_ready) = (true, true));
            harness.env.peers.set_round_trip(
                ValidatorIndex(peer),
                Some(Duration::from_millis(10) * peer.into()),
            );
        }
        harness
    }

    pub fn set_time(&mut self, elapsed_ms: u64) {
        self.env.now = read_clock(elapsed_ms);
    }

    pub fn change_status(&mut self, peer: u16, change: impl FnOnce(&mut Status)) {
        let mut status = self.env.peers.get_status(ValidatorIndex(peer));
        change(&mut status);
        self.env.peers.record_status(ValidatorIndex(peer), status, self.env.now.monotonic);
    }

    /// Returns a batch that differs from every other, for the slot `slot_ms` after genesis.
    pub fn create_batch(&self, owner: u16, slot_ms: u64) -> Arc<Batch> {
        let transfer = self.keys.sign_transfer(0, get_time(30_000));
        Arc::new(Batch::new(ValidatorIndex(owner), get_time(slot_ms), &[transfer]))
    }

    /// Drains the outbox, and returns each message with its recipient, `None` for a broadcast.
    pub fn take_messages(&mut self) -> Vec<(Option<u16>, M)> {
        let get_message = |action: Action<M>| match action {
            Action::Send { recipient, message } => Some((Some(recipient.0), message)),
            Action::Broadcast(message) => Some((None, message)),
            _ => None,
        };
        std::iter::from_fn(|| self.env.outbox.pop_action()).filter_map(get_message).collect()
    }
}
