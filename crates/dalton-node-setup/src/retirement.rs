//! When the process of a rotated or removed key exits.
//!
//! A removed validator can hold the only proof of its removal, so it runs until the new
//! configuration has committed a block. A quorum of that configuration has then stored the proof.
//!
//! Those validators give a retired key no session, so they answer its probes with a signed
//! [`RetirementNotice`]. Notices from more than `f` stake include an honest one.
//! A validator that has missed its retirement first gets the proof from the relay.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use dalton_network::{Network, RetirementNotice, RetirementNotices};
use dalton_node_runtime::NodeError;
use dalton_types::{
    ChainContext, ConfigurationChain, PublicKey, RetiredKey, Signer, Stake, ValidatorIndex,
};
use dalton_validator::Validator;

/// How long a retired validator at least keeps serving the epoch's last block and its proof.
const EXIT_DELAY: Duration = Duration::from_secs(2);
/// Each of the most recently retired keys costs a signature per configuration.
const MAX_NOTICE_COUNT: usize = 256;

#[derive(Clone)]
pub struct Retirement {
    index: ValidatorIndex,
    public_key: PublicKey,
    /// The configuration that this validator's own notices name.
    announced_number: usize,
    /// The configuration with whose keys `confirmations` were verified.
    verified_number: u64,
    /// The signers of valid notices.
    confirmations: BTreeSet<ValidatorIndex>,
    retired_at: Option<Instant>,
}

impl Retirement {
    pub fn new(index: ValidatorIndex, public_key: PublicKey) -> Self {
        let confirmations = BTreeSet::new();
        Self {
            index,
            public_key,
            announced_number: 0,
            verified_number: 0,
            confirmations,
            retired_at: None,
        }
    }

    /// Gives the network the notices for the configuration of the last committed block.
    pub fn publish_notices(
        &mut self,
        chain: &ConfigurationChain,
        validator: &Validator,
        network: &Network,
    ) {
        let height = validator.get_ledger().get_height();
        let number = chain.get_proofs().partition_point(|proof| proof.block.header.height < height);
        if std::mem::replace(&mut self.announced_number, number) != number {
            let (contexts, signer) =
                (&chain.get_contexts()[..=number], &validator.get_identity().signer);
            network.set_retirement_notices(sign_notices(contexts, self.index, &**signer));
        }
    }

    /// Fails once the process must exit.
    pub fn check_exit(
        &mut self,
        contexts: &[Arc<ChainContext>],
        notices: Vec<RetirementNotice>,
        now: Instant,
    ) -> Result<(), NodeError> {
        let (index, public_key) = (self.index, self.public_key);
        let latest = contexts.last().expect("the genesis configuration is known");
        let (number, validators) = (latest.configuration_number, &latest.validators);
        let is_member = validators.get_public_key(index) == Some(public_key);
        if std::mem::replace(&mut self.verified_number, number) != number {
            self.confirmations.clear();
        }
        for RetirementNotice { signer, configuration_number, signature } in notices {
            let configuration_number = u64::from(configuration_number);
            let statement = RetiredKey { index, public_key, configuration_number };
            // An earlier notice may precede the key's return to the set.
            if !is_member
                && configuration_number >= number
                && latest.verify_message(signer, &statement, signature)
            {
                self.confirmations.insert(signer);
            }
        }
        let is_confirmed = validators.sum_stake(self.confirmations.iter().copied())
            >= validators.get_witness_stake();
        self.retired_at = (!is_member).then(|| self.retired_at.unwrap_or(now));
        if self.retired_at.is_none_or(|retired_at| now < retired_at + EXIT_DELAY) {
            Ok(())
        } else if is_confirmed || !is_removed_by_last_update(contexts, index, public_key) {
            Err(describe_retirement(latest, index))
        } else {
            Ok(())
        }
    }
}

/// A rotation is no removal: its process must exit, because the quorum may need the new key. A
/// validator that takes over the index in the same update has other addresses or no stake.
pub fn is_removed_by_last_update(
    contexts: &[Arc<ChainContext>],
    index: ValidatorIndex,
    public_key: PublicKey,
) -> bool {
    let [.., previous, latest] = contexts else { return false };
    previous.validators.get_entry(index).is_some_and(|old| {
        old.public_key == public_key
            && latest.validators.get_entry(index).is_none_or(|new| {
                new.public_key != public_key
                    && (new.stake == Stake(0) || new.addresses != old.addresses)
            })
    })
}

pub fn describe_retirement(context: &ChainContext, index: ValidatorIndex) -> NodeError {
    let number = context.configuration_number;
    match context.validators.get_entry(index) {
        Some(entry) => NodeError::KeyReplaced { index, number, public_key: entry.public_key },
        None => NodeError::Removed { index, number },
    }
}

fn sign_notices(
    contexts: &[Arc<ChainContext>],
    own_index: ValidatorIndex,
    signer: &dyn Signer,
) -> RetirementNotices {
    let (current, earlier) = contexts.split_last().expect("the genesis configuration is known");
    let configuration_number = current.configuration_number;
    let mut notices = RetirementNotices::new();
    for (index, entry) in earlier.iter().rev().flat_map(|context| context.validators.iter_entries())
    {
        let public_key = entry.public_key;
        if current.validators.get_public_key(index) != Some(public_key)
            && index != own_index
            && notices.len() < MAX_NOTICE_COUNT
        {
            let statement = RetiredKey { index, public_key, configuration_number };
            notices.entry((index, public_key)).or_insert_with(|| RetirementNotice {
                signer: own_index,
                configuration_number: configuration_number as u32,
                signature: current.sign_message(signer, &statement),
            });
        }
    }
    notices
}

#[cfg(test)]
mod tests {
    use dalton_types::testing::TestChain;

    use super::*;

    #[test]
    fn only_current_notices_from_more_than_f_stake_stop_a_validator() {
        let (chain, index) = (TestChain::new(&[1; 5], 0), ValidatorIndex(0));
        let public_key = chain.validator_keys[0].get_public_key();
        let mut contexts = vec![chain.context.clone()];
        // Validator 0 is removed, and added again.
        for entry in [None, chain.context.validators.get_entry(index).cloned()] {
            let context = contexts.last().unwrap();
            let mut configuration = context.get_configuration();
            (configuration.number, configuration.validators[0]) = (configuration.number + 1, entry);
            contexts.push(context.create_successor(context.epoch, configuration).unwrap().into());
        }
        let create_notice = |(signer, key_index): (u16, usize)| {
            sign_notices(&contexts[..2], ValidatorIndex(signer), &chain.validator_keys[key_index])
                [&(index, public_key)]
        };
        for (known_count, signers, expects_exit) in [
            (2, [(1, 1), (2, 2)], true),
            (1, [(1, 1), (2, 2)], false),
            (3, [(1, 1), (2, 2)], false),
            (2, [(1, 1), (1, 1)], false),
            (2, [(1, 1), (2, 1)], false),
            (2, [(1, 1), (999, 2)], false),
        ] {
            let (mut retirement, now) = (Retirement::new(index, public_key), Instant::now());
            let (known, notices) = (&contexts[..known_count], signers.map(create_notice).into());
            retirement.check_exit(known, notices, now).unwrap();
            let result = retirement.check_exit(known, Vec::new(), now + EXIT_DELAY);
            assert_eq!(result.is_err(), expects_exit, "{known_count} {signers:?}");
        }
    }
}
