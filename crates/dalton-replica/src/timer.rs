//! All of the replica's timers, except the close, which has its own thread.

use dalton_types::MonotonicTime;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Timer {
    /// Periodic checks of silence, commit deadlines and fetch timeouts.
    Tick,
    /// The leader's silence timeout or view timeout ends before the next tick.
    Silence,
    Flush,
    FlushBids,
    /// A chunk repair or the announcement of a last chunk is due.
    Stream,
    /// Streamed batches have waited long enough for the verification of their ids.
    AcceptArrivals,
    /// A group of batches has waited long enough for more.
    Verify,
    /// A cutoff report is due, or cutoff messages have arrived.
    Cutoff,
    Propose,
    /// Execution continues after the driver has seen the actions of the previous block.
    Execute,
    /// The clock reaches the time of a block that waits for a prepare vote.
    Prepare,
    /// A round of contact probes between closes, for commit votes that wait.
    ContactRound,
}

impl Timer {
    pub const ALL: [Self; 12] = [
        Self::Tick,
        Self::Silence,
        Self::FlushBids,
        Self::Flush,
        Self::Stream,
        Self::AcceptArrivals,
        Self::Verify,
        Self::Cutoff,
        Self::Propose,
        Self::Execute,
        Self::Prepare,
        Self::ContactRound,
    ];
}

#[derive(Debug, Default)]
pub struct TimerTable([Option<MonotonicTime>; Timer::ALL.len()]);

impl TimerTable {
    /// Sets `timer` to `deadline`, unless it is already set to an earlier time.
    pub fn schedule(&mut self, timer: Timer, deadline: MonotonicTime) {
        let slot = &mut self.0[timer as usize];
        *slot = Some(slot.map_or(deadline, |current| current.min(deadline)));
    }

    pub fn cancel_timer(&mut self, timer: Timer) {
        self.0[timer as usize] = None;
    }

    /// Clears `timer` and returns `true` if it is due.
    pub fn take_if_due(&mut self, timer: Timer, now: MonotonicTime) -> bool {
        self.0[timer as usize].take_if(|deadline| *deadline <= now).is_some()
    }

    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        self.0.iter().flatten().min().copied()
    }
}
