//! The budgets that spread the market's work over blocks. They are part of the rules.
//!
//! With the feature `testing`, a test can lower them on its own thread, so that small inputs span blocks.

use dalton_types::Height;

use crate::{
    CLOSED_BIDDERS_PER_BLOCK, COLLECTION_STEPS_PER_BLOCK, LOANS_PER_BLOCK, OPENING_KEYS_PER_BLOCK,
    SETTLED_BIDDERS_PER_BLOCK,
};

/// Each count is per block, and positive.
#[derive(Clone, Copy, Debug)]
pub struct WorkLimits {
    pub closed_bidder_count: usize,
    pub opening_key_count: usize,
    pub settled_bidder_count: usize,
    pub collection_step_count: usize,
    pub loan_count: usize,
    /// Whether every block takes a local snapshot.
    pub always_takes_snapshot: bool,
}

#[cfg(feature = "testing")]
thread_local! {
    static OVERRIDE: std::cell::Cell<Option<(Height, WorkLimits)>> = const { std::cell::Cell::new(None) };
}

impl WorkLimits {
    pub const DEFAULT: Self = Self {
        closed_bidder_count: CLOSED_BIDDERS_PER_BLOCK,
        opening_key_count: OPENING_KEYS_PER_BLOCK,
        settled_bidder_count: SETTLED_BIDDERS_PER_BLOCK,
        collection_step_count: COLLECTION_STEPS_PER_BLOCK,
        loan_count: LOANS_PER_BLOCK,
        always_takes_snapshot: false,
    };

    #[cfg(not(feature = "testing"))]
    pub(crate) fn for_height(_: Height) -> Self {
        Self::DEFAULT
    }

    #[cfg(feature = "testing")]
    pub(crate) fn for_height(height: Height) -> Self {
        let limits = OVERRIDE.get().filter(|&(first_height, _)| first_height <= height);
        limits.map_or(Self::DEFAULT, |(_, limits)| limits)
    }

    /// Applies these limits to the blocks from `first_height` on that the current thread executes.
    #[cfg(feature = "testing")]
    pub fn apply_from(self, first_height: Height) {
        OVERRIDE.set(Some((first_height, self)));
    }
}
