//! A node's own copy of the auction pointers. It is kept outside the store, so that deleting or
//! rewriting a pointer there hides no auction.

use std::collections::BTreeMap;

use dalton_types::{AuctionId, Height};
use object_store::path::Path;

use crate::layout::{AUCTION_PREFIX, decode_envelope, encode_envelope, get_auction_pointer_path};
use crate::{Archive, ArchiveError, Result, WindowNumber, ignore_damage};

/// By the name of a pointer, the height and the window at which its auction finished.
pub(crate) type AuctionCatalog = BTreeMap<String, (u64, WindowNumber)>;

impl Archive {
    /// Returns the height of the block that settled or voided a sealed auction.
    pub async fn find_auction_end(&self, id: AuctionId) -> Result<Height> {
        let path = get_auction_pointer_path(id);
        let entry = self.auction_catalog.lock().get(path.as_ref()).copied();
        let Some((height, number)) = entry else {
            return match self.store.read_value(&path).await {
                Err(ArchiveError::Missing(_)) => Err(ArchiveError::UnknownAuction(id)),
                result => result,
            };
        };
        if ignore_damage(self.verify_pointer(&path, height).await)?.is_none() {
            self.report_suspect_window(number);
        }
        Ok(Height(height))
    }

    /// `pointers` must come from verified blocks of the window `number`.
    pub(crate) fn record_auctions(&self, number: WindowNumber, pointers: &[(Path, u64)]) {
        for (path, height) in pointers {
            if path.prefix_matches(&AUCTION_PREFIX.into()) {
                self.auction_catalog.lock().insert(path.to_string(), (*height, number));
            }
        }
    }

    /// It never decreases.
    pub fn count_cataloged_auctions(&self) -> usize {
        self.auction_catalog.lock().len()
    }

    pub fn encode_auction_catalog(&self) -> Vec<u8> {
        encode_envelope(&self.get_catalog_name(), &*self.auction_catalog.lock())
    }

    /// Fails unless `bytes` come from [`Self::encode_auction_catalog`] for a store with the same id.
    pub fn load_auction_catalog(&self, bytes: &[u8]) -> Result<()> {
        let catalog: AuctionCatalog = decode_envelope(&self.get_catalog_name(), bytes)?;
        self.auction_catalog.lock().extend(catalog);
        Ok(())
    }

    /// The envelope's checksum covers this name.
    fn get_catalog_name(&self) -> Path {
        format!("auction-catalog/{}", self.store_id).into()
    }
}
