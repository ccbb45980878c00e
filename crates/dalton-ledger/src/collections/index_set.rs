//! A set of account indexes that the transfer path can afford to read.

use borsh::{BorshDeserialize, BorshSerialize};

use super::CowVec;

/// One bit per index, up to the greatest that was ever a member.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct IndexSet(CowVec<u64>);

impl IndexSet {
    #[inline]
    pub fn contains(&self, index: u32) -> bool {
        index / 64 < self.0.get_length() && self.0[index / 64] >> (index % 64) & 1 == 1
    }

    pub fn set_membership(&mut self, index: u32, is_member: bool) {
        if self.contains(index) != is_member {
            let word_index = index / 64;
            let missing_count = (word_index + 1).saturating_sub(self.0.get_length());
            self.0.extend_from_slice(&vec![0; missing_count as usize]);
            let word = self.0[word_index] ^ 1 << (index % 64);
            self.0.swap_values(&mut [(word_index, word)]);
        }
    }
}
