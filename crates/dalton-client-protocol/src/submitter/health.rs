//! What a client remembers about one validator.

use std::time::Duration;

use dalton_types::{MonotonicTime, Stake};

use super::timing::{PeakEstimator, Penalty};

/// Added to every response timeout. A validator verifies submissions in groups, up to 40 ms apart.
const RESPONSE_MARGIN: Duration = Duration::from_millis(50);
const MAX_RESPONSE_DELAY: Duration = Duration::from_millis(500);

/// From the most to the least preferred.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Health {
    Normal,
    /// Its suspension or demotion has ended. It gets one new transaction, and is normal again if
    /// it accepts that one after a suspension, or proves it in time after a demotion.
    Probation,
    /// It refused a transaction as overloaded or unavailable.
    Suspended,
    /// It left a transaction out of the chain, or sent something invalid.
    Demoted,
    /// A response is overdue, and nothing else has arrived.
    Unresponsive,
    /// Its connection has failed, and no handshake has succeeded since.
    Disconnected,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum ConnectionState {
    /// Never opened, or closed by the client.
    #[default]
    Closed,
    Open,
    Failed,
}

/// The oldest request that needs a prompt response, if no frame has arrived since.
#[derive(Clone, Copy)]
pub(super) struct ExpectedResponse {
    pub since: MonotonicTime,
    pub stage: ResponseStage,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ResponseStage {
    /// It waits in the validator's queue of submissions, so its absence only starts a probe.
    Acknowledgement,
    Probe {
        sent_at: MonotonicTime,
    },
    /// A handshake or a status.
    Immediate,
}

#[derive(Clone, Default)]
pub(super) struct ValidatorRecord {
    pub stake: Stake,
    pub round_trip: Option<Duration>,
    /// Validators at about the same distance have the same tier. The nearest have tier 0.
    pub tier: usize,
    pub connection: ConnectionState,
    pub expected: Option<ExpectedResponse>,
    pub response_delay: PeakEstimator,
    pub acknowledgement_due_at: MonotonicTime,
    pub suspension: Penalty,
    pub demotion: Penalty,
    pub needs_acceptance: bool,
    pub needs_proof: bool,
    /// Until then it gets no further transaction on probation.
    pub trial_ends_at: MonotonicTime,
    pub failed_at: Option<MonotonicTime>,
    /// Until then it is assumed to have no room for a bid.
    pub full_until: MonotonicTime,
}

fn add_margin(delay: Duration) -> Duration {
    delay.saturating_add(delay / 4 + RESPONSE_MARGIN)
}

impl ValidatorRecord {
    /// `default_round_trip` applies until the validator's own is known.
    pub fn get_response_timeout(&self, default_round_trip: Duration) -> Duration {
        let round_trip = self.round_trip.unwrap_or(default_round_trip);
        let expected_delay = match self.connection {
            ConnectionState::Open => {
                let peak = self.response_delay.get_peak().unwrap_or_default();
                peak.min(MAX_RESPONSE_DELAY).max(round_trip)
            }
            // The handshakes of TCP and TLS come first.
            _ => round_trip.saturating_mul(3),
        };
        add_margin(expected_delay)
    }

    pub fn get_response_deadline(&self, default_round_trip: Duration) -> Option<MonotonicTime> {
        let ExpectedResponse { since, stage } = self.expected?;
        Some(match stage {
            ResponseStage::Probe { sent_at } => {
                sent_at + add_margin(self.round_trip.unwrap_or(default_round_trip))
            }
            _ => since + self.get_response_timeout(default_round_trip),
        })
    }

    fn is_unresponsive(&self, now: MonotonicTime, default_round_trip: Duration) -> bool {
        self.expected.is_some_and(|expected| expected.stage != ResponseStage::Acknowledgement)
            && self.get_response_deadline(default_round_trip) <= Some(now)
    }

    pub fn get_health(&self, now: MonotonicTime, default_round_trip: Duration) -> Health {
        let is_in_trial = now < self.trial_ends_at;
        if self.connection == ConnectionState::Failed {
            Health::Disconnected
        } else if self.is_unresponsive(now, default_round_trip) {
            Health::Unresponsive
        } else if self.needs_proof && (is_in_trial || self.demotion.is_active(now)) {
            Health::Demoted
        } else if self.needs_acceptance && (is_in_trial || self.suspension.is_active(now)) {
            Health::Suspended
        } else if self.needs_proof || self.needs_acceptance {
            Health::Probation
        } else {
            Health::Normal
        }
    }
}
