//! How long messages wait between their arrival and their handling.
//!
//! A driver queues a flooding peer behind its own messages, so a Byzantine peer chooses the wait of
//! those. Only a wait that the messages of more than `f` stake reach shows a local backlog.

use std::cmp::Reverse;
use std::time::Duration;

use dalton_types::{MAX_VALIDATOR_COUNT, ValidatorIndex, ValidatorSet};

/// By sender, the longest wait in the current and in the previous tick.
#[derive(Debug)]
pub struct InputDelays(Vec<[Duration; 2]>);

impl Default for InputDelays {
    fn default() -> Self {
        Self(vec![[Duration::ZERO; 2]; MAX_VALIDATOR_COUNT])
    }
}

impl InputDelays {
    pub fn record_wait(&mut self, sender: ValidatorIndex, wait: Duration) {
        let [current, _] = &mut self.0[sender.to_usize()];
        *current = wait.max(*current);
    }

    pub fn handle_tick(&mut self) {
        self.0.iter_mut().for_each(|waits| *waits = [Duration::ZERO, waits[0]]);
    }

    pub fn find_witnessed_delay(&self, validators: &ValidatorSet) -> Duration {
        let waits = self.0.iter().map(|&[current, previous]| Reverse(current.max(previous)));
        let waits = validators.iter_indexes().zip(waits);
        validators
            .find_weighted_quantile(waits, validators.get_witness_stake())
            .unwrap_or_default()
            .0
    }
}

#[cfg(test)]
mod tests {
    use dalton_types::testing::TestChain;

    use super::*;

    #[test]
    fn only_a_wait_of_more_than_f_stake_counts_and_it_expires_after_two_ticks() {
        let validators = &TestChain::new(&[1; 7], 1).context.validators;
        for (delayed_count, expected_ms) in [(2, 1), (3, 900)] {
            let mut delays = InputDelays::default();
            for sender in 1..7 {
                let wait_ms = if sender <= delayed_count { 900 } else { 1 };
                delays.record_wait(ValidatorIndex(sender), Duration::from_millis(wait_ms));
            }
            for expected_ms in [expected_ms, expected_ms, 0] {
                assert_eq!(delays.find_witnessed_delay(validators).as_millis(), expected_ms);
                delays.handle_tick();
            }
        }
    }
}
