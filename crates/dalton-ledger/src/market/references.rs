//! The references of all auctions that were ever created.

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{AuctionReference, Digest, TransactionResult};

use crate::collections::PersistentMap;

/// This is 100 a day for 28 years.
const MAX_REFERENCES_PER_AUCTIONEER: usize = 1 << 20;

/// Hashes, by the auctioneer's account index.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct References(PersistentMap<u32, PersistentMap<Digest, ()>>);

fn hash_reference(reference: AuctionReference) -> Digest {
    Digest::hash_bytes(reference.as_str().to_ascii_uppercase().as_bytes())
}

impl References {
    pub fn check_unused(
        &self,
        auctioneer: u32,
        reference: AuctionReference,
    ) -> Result<(), TransactionResult> {
        match self.0.get(&auctioneer) {
            Some(hashes) if hashes.contains_key(&hash_reference(reference)) => {
                Err(TransactionResult::AuctionAlreadyCreated)
            }
            Some(hashes) if hashes.len() >= MAX_REFERENCES_PER_AUCTIONEER => {
                Err(TransactionResult::LimitExceeded)
            }
            _ => Ok(()),
        }
    }

    pub fn add_reference(&mut self, auctioneer: u32, reference: AuctionReference) {
        self.0.entry(auctioneer).or_default().insert(hash_reference(reference), ());
    }
}
