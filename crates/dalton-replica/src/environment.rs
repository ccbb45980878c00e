//! What all components share: this validator's identity and condition, the time, and the output.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use dalton_types::{ChainContext, CorrectedReading, LinkStatus, Stake, ValidatorIndex};

use crate::timing::OVERLOAD_DELAY;
use crate::{
    Identity, InputDelays, Outbox, OverloadDetector, Participation, Peers, RecoveryState,
    TimerTable,
};

/// The environment as its owner holds it, with an outbox of messages `M`. A reference to it coerces
/// to `Environment<dyn Output<Inner>>` for each `Inner` that converts into `M`.
pub type OwnedEnvironment<M> = Environment<Outbox<M>>;

pub struct Environment<O: ?Sized> {
    pub identity: Identity,
    pub now: CorrectedReading,
    pub timers: TimerTable,
    pub peers: Peers,
    pub recovery: RecoveryState,
    pub overload: OverloadDetector,
    pub input_delays: InputDelays,

    pub is_clock_synchronized: bool,
    pub is_quorum_reachable: bool,
    /// Whether a quorum has shown the newest votes that it holds from this validator.
    pub is_log_confirmed: bool,
    pub is_halted: bool,
    pub is_stopping: bool,
    pub is_member: bool,
    pub participation: Participation,
    /// The log entry that makes the previous epoch's last block durable, until it is acknowledged.
    pub epoch_barrier: Option<u64>,
    /// The longest wait for verification, execution or a sync, as of the last tick.
    pub queue_delay: Duration,
    /// How long votes wait for the log, as of the last tick.
    pub sync_delay: Duration,
    pub outbox: O,
}

impl<M> OwnedEnvironment<M> {
    pub fn new(identity: Identity, participation: Participation, now: CorrectedReading) -> Self {
        let peers = Peers::new(Arc::clone(&identity.context), identity.index);
        Self {
            now,
            outbox: Outbox::default(),
            timers: TimerTable::default(),
            recovery: RecoveryState::new(now.monotonic),
            overload: OverloadDetector::default(),
            input_delays: InputDelays::default(),
            is_clock_synchronized: false,
            is_quorum_reachable: false,
            is_log_confirmed: peers.has_hello_quorum(),
            is_halted: false,
            is_stopping: false,
            is_member: identity.is_member(),
            participation,
            epoch_barrier: None,
            queue_delay: Duration::ZERO,
            sync_delay: Duration::ZERO,
            identity,
            peers,
        }
    }
}

impl<O: ?Sized> Environment<O> {
    pub fn set_context(&mut self, context: Arc<ChainContext>) {
        self.identity.context = Arc::clone(&context);
        self.is_member = self.identity.is_member();
        self.peers.set_context(context);
    }

    /// Returns whether this validator reaches a quorum and knows the time.
    pub fn is_ready(&self) -> bool {
        self.is_quorum_reachable && self.is_clock_synchronized
    }

    pub fn get_input_delay(&self) -> Duration {
        self.input_delays.find_witnessed_delay(&self.identity.context.validators)
    }

    /// Call this at each tick, after the queue delays are measured.
    pub fn update_overload(&mut self) {
        let validators = &self.identity.context.validators;
        let overloaded =
            self.peers.iter_reachable().filter(|&peer| self.peers.get_status(peer).is_overloaded);
        let is_majority = validators.sum_stake(overloaded) >= validators.get_majority_stake();
        // A slow disk has its own allowance in the timeout, and no fetch makes it slower.
        let work_delay = self.queue_delay.saturating_sub(self.sync_delay / 2);
        self.overload.handle_tick(self.now.monotonic, work_delay, is_majority);
    }

    /// The queue of a link to a silent peer shows a partition, not an overload.
    pub fn record_link_delays(&mut self, links: &[LinkStatus]) {
        let validators = &self.identity.context.validators;
        let is_active = |link: &&LinkStatus| {
            let heard_at = self.peers.get_last_heard_time(link.peer);
            heard_at.is_some_and(|heard_at| self.now.monotonic < heard_at + OVERLOAD_DELAY)
        };
        let delays =
            links.iter().filter(is_active).map(|link| (link.peer, Reverse(link.queue_delay)));
        let delay = validators.find_weighted_quantile(delays, validators.get_majority_stake());
        self.overload.set_link_delay(self.now.monotonic, delay.unwrap_or_default().0);
    }

    /// Returns whether `validator` casts time votes, as of its last status.
    pub fn is_known_ready(&self, validator: ValidatorIndex) -> bool {
        if validator == self.identity.index {
            self.is_ready()
        } else {
            self.peers.get_status(validator).is_ready
        }
    }

    /// Returns whether this validator may cast time votes. A standby casts them too, so that they
    /// are eligible from the first block in which it has stake.
    pub fn can_close(&self) -> bool {
        self.is_quorum_reachable && self.can_use_bid_slots()
    }

    /// Bid slots need no quorum: one may return after the last flush that reaches the cutoff's close.
    pub fn can_use_bid_slots(&self) -> bool {
        self.is_clock_synchronized && self.is_member && !self.is_halted
    }

    /// Returns whether this validator may sign what its log must remember.
    pub fn can_vote(&self) -> bool {
        self.can_sign_new_view() && self.is_clock_synchronized
    }

    /// A `NewView` has no timestamp, so a view can start while the clocks are being aligned.
    pub fn can_sign_new_view(&self) -> bool {
        self.is_voter() && self.epoch_barrier.is_none() && self.is_log_confirmed && !self.is_halted
    }

    pub fn is_voter(&self) -> bool {
        self.is_member
            && self.identity.context.validators.get_stake(self.identity.index) > Stake(0)
            && matches!(self.participation, Participation::Voting)
    }
}

/// Logs a message that no honest validator sends. The level is low because a Byzantine validator
/// sets the rate.
pub fn log_invalid_message(sender: ValidatorIndex, cause: impl std::fmt::Display) {
    tracing::debug!(%sender, %cause, "ignoring an invalid peer message");
}
