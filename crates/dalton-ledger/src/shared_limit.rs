//! Limits of which no holder can use up another's part.

use dalton_types::{PublicKey, Roles, RulesVersion};

/// A limit on a count that several auctioneers or bidders add to.
///
/// Any holder can add to it until the total is reached. Each can also reach its equal part of the
/// total whatever the others hold. So with a fixed number of holders, the count stays below twice
/// the total plus that number.
#[derive(Clone, Copy)]
pub(crate) struct SharedLimit {
    pub total: u64,
    pub per_holder: u64,
}

impl SharedLimit {
    pub fn get_part(self, holder_count: u32) -> u64 {
        (self.total / u64::from(holder_count.max(1))).clamp(1, self.per_holder)
    }

    /// Returns whether a holder with `own_count` of `total_count` can add one.
    pub fn has_room(self, own_count: u64, total_count: u64, holder_count: u32) -> bool {
        own_count < self.get_part(holder_count)
            || (own_count < self.per_holder && total_count < self.total)
    }

    /// As [`Self::has_room`] among the auctioneers. Rules version 1 reserves no parts.
    pub fn has_room_for_auctioneer(
        self,
        own_count: u64,
        total_count: u64,
        rules_version: RulesVersion,
        holders: HolderCounts,
    ) -> bool {
        self.has_room(own_count, total_count, holders.auctioneer_count)
            && (rules_version >= RulesVersion::V2 || total_count < self.total)
    }
}

/// The numbers of holders among which limits are divided. Only operators can raise them.
#[derive(Clone, Copy, Default)]
pub(crate) struct HolderCounts {
    pub account_count: u32,
    pub auctioneer_count: u32,
}

impl HolderCounts {
    pub fn add_accounts<'a>(
        mut self,
        accounts: impl IntoIterator<Item = &'a (PublicKey, Roles)>,
    ) -> Self {
        for (_, roles) in accounts {
            self.account_count += 1;
            self.auctioneer_count += u32::from(roles.auctioneer);
        }
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_holder_reaches_its_part_after_greedy_ones_and_the_total_stays_bounded() {
        let limit = SharedLimit { total: 100, per_holder: 60 };
        for holder_count in 1..300 {
            let mut total_count = 0;
            for _ in 0..holder_count {
                let is_full = |own: &u64| !limit.has_room(*own, total_count + own, holder_count);
                let own_count = (0..=60).find(is_full).unwrap();
                assert!(own_count >= (100 / u64::from(holder_count)).clamp(1, 60));
                total_count += own_count;
            }
            assert!(total_count < 200 + u64::from(holder_count));
        }
    }
}
