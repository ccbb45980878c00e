//! Which validators vouch for the client signatures of a batch that has not arrived yet.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};

use dalton_types::{BatchId, ValidatorIndex, ValidatorMask};

/// The limit on the ids in one message, and on those that are kept from one sender.
pub const MAX_ATTESTED_BATCH_COUNT: usize = 256;

#[derive(Debug, Default)]
pub struct EarlyAttestations {
    attesters: BTreeMap<BatchId, ValidatorMask>,
    /// Oldest first, so that a sender's junk displaces only its own attestations.
    ids_by_attester: BTreeMap<ValidatorIndex, VecDeque<BatchId>>,
}

impl EarlyAttestations {
    pub fn insert_attestation(&mut self, attester: ValidatorIndex, id: BatchId) {
        let ids = self.ids_by_attester.entry(attester).or_default();
        if ids.len() >= MAX_ATTESTED_BATCH_COUNT
            && let Some(oldest) = ids.pop_front()
            && let Entry::Occupied(mut entry) = self.attesters.entry(oldest)
        {
            *entry.get_mut() = *entry.get() - attester.into();
            if entry.get().is_empty() {
                entry.remove();
            }
        }
        ids.push_back(id);
        *self.attesters.entry(id).or_default() |= attester.into();
    }

    pub fn take_attesters(&mut self, id: &BatchId) -> ValidatorMask {
        self.attesters.remove(id).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use dalton_types::{Batch, Timestamp};

    use super::*;

    #[test]
    fn junk_is_bounded_and_displaces_only_the_attestations_of_its_sender() {
        let create_id = |flush_ms| Batch::new(ValidatorIndex(0), Timestamp(flush_ms), &[]).id;
        let [honest, byzantine_validator] = [1, 2].map(ValidatorIndex);
        let mut attestations = EarlyAttestations::default();
        attestations.insert_attestation(honest, create_id(0));
        (0..10_000).for_each(|flush_ms| {
            attestations.insert_attestation(byzantine_validator, create_id(flush_ms))
        });
        assert_eq!(attestations.attesters.len(), 1 + MAX_ATTESTED_BATCH_COUNT);
        assert_eq!(attestations.take_attesters(&create_id(0)), honest.into());
    }
}
