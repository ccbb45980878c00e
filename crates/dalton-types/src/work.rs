//! Counts of the calling thread's work, from which the simulator derives a deterministic CPU time.
//!
//! Without the feature `work-counts`, counting does nothing. A count must not depend on the
//! iteration order or the collisions of a hash map.

use std::cell::Cell;

#[derive(Clone, Copy, Debug)]
pub enum Work {
    Sha256Messages,
    Sha256Bytes,
    Blake3Bytes,
    EncodedBytes,
    DecodedBytes,
    DecodedTransactions,
    /// Orderings of two batch ids, as in a sort or a tree.
    BatchIdComparisons,
    /// Tests of one batch id's slot or expiry, as in a scan.
    BatchIdTests,
    CreatedSignatures,
    /// Calls of [`crate::SignatureScheme::verify_all`].
    SignatureGroups,
    VerifiedSignatures,
    /// The distinct keys of each group.
    VerifiedKeys,
}

impl Work {
    pub const COUNT: usize = Self::VerifiedKeys as usize + 1;
    pub const ALL: [Self; Self::COUNT] = [
        Self::Sha256Messages,
        Self::Sha256Bytes,
        Self::Blake3Bytes,
        Self::EncodedBytes,
        Self::DecodedBytes,
        Self::DecodedTransactions,
        Self::BatchIdComparisons,
        Self::BatchIdTests,
        Self::CreatedSignatures,
        Self::SignatureGroups,
        Self::VerifiedSignatures,
        Self::VerifiedKeys,
    ];
}

thread_local! {
    static COUNTS: [Cell<u64>; Work::COUNT] = const { [const { Cell::new(0) }; Work::COUNT] };
}

#[inline(always)]
pub fn count_work(work: Work, amount: usize) {
    if cfg!(feature = "work-counts") {
        COUNTS.with(|counts| {
            let count = &counts[work as usize];
            count.set(count.get().wrapping_add(amount as u64));
        });
    }
}

/// Returns the calling thread's totals, indexed by [`Work`].
pub fn read_work_counts() -> [u64; Work::COUNT] {
    COUNTS.with(|counts| counts.each_ref().map(Cell::get))
}
