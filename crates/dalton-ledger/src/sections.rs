//! The parts of the state that only later versions of the snapshot encode.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{
    AuctionId, Height, LoanId, OwnerBudgets, RulesVersion, SealingState, Timestamp, UpgradeState,
    ValidatorIndex,
};

use crate::archives::Archives;
use crate::collections::PersistentMap;
use crate::departure::Departure;
use crate::market::{
    BidSigners, Collection, DeferredBooks, DeferredKeys, Extension, Grace, Halt, KeySource, Market,
    MemberLimits, ReceiptAmounts, References, Timeline,
};
use crate::money::{Money, Payments};
use crate::penalties::{AccusationHistory, DriftStarts};
use crate::registry::{Registry, RemovedKeys};
use crate::state::Head;
use crate::unusable_keys::UnusableKeys;

/// What version 2 adds. Its encoding is fixed, because released blocks commit to it.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Sections {
    archives: Archives,
    sealing: Arc<SealingState>,
    market: Market,
}

impl Sections {
    pub fn from_head(head: &Head) -> Self {
        Self {
            archives: head.archives.clone(),
            sealing: head.sealing.clone(),
            market: head.market.clone(),
        }
    }

    pub fn move_into_head(self, head: &mut Head) {
        head.archives = self.archives;
        head.sealing = self.sealing;
        head.market = self.market;
        head.market.restore_usage();
    }

    /// Returns whether every section has its default value.
    pub fn is_empty(&self) -> bool {
        self.archives.get_entries().is_empty() && self.sealing.is_empty() && self.market.is_empty()
    }
}

/// The state that only rules version 2 has. The encodings of [`Head`] and [`Sections`] skip it.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Version3Sections {
    unusable_keys: UnusableKeys,
    collection: Collection,
    owner_budgets: Arc<OwnerBudgets>,
    key_sources: PersistentMap<AuctionId, KeySource>,
    drift_starts: Option<DriftStarts>,
}

impl Version3Sections {
    pub fn from_head(head: &Head) -> Self {
        Self {
            unusable_keys: head.unusable_keys.clone(),
            collection: head.market.collection.clone(),
            owner_budgets: Arc::clone(&head.owner_budgets),
            key_sources: head.market.key_sources.clone(),
            drift_starts: head.penalties.drift_starts,
        }
    }

    pub fn move_into_head(self, head: &mut Head) {
        head.unusable_keys = self.unusable_keys;
        head.rules_version = RulesVersion::V2;
        head.market.collection = self.collection;
        head.owner_budgets = self.owner_budgets;
        head.market.key_sources = self.key_sources;
        Arc::make_mut(&mut head.penalties).drift_starts = self.drift_starts;
    }
}

/// The state that only rules version 3 has. The other encodings skip it.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Version4Sections {
    timeline: Timeline,
    extensions: PersistentMap<AuctionId, Extension>,
    opening_deadlines: Arc<BTreeMap<Height, Height>>,
    deferred: DeferredBooks,
}

impl Version4Sections {
    pub fn from_head(head: &Head) -> Self {
        let Market { timeline, extensions, deferred, .. } = head.market.clone();
        Self {
            timeline,
            extensions,
            deferred,
            opening_deadlines: Arc::clone(&head.market.opening_deadlines),
        }
    }

    pub fn move_into_head(self, head: &mut Head) {
        head.rules_version = RulesVersion::V3;
        head.market.timeline = self.timeline;
        head.market.extensions = self.extensions;
        head.market.opening_deadlines = self.opening_deadlines;
        head.market.restore_deferred_books(self.deferred);
    }
}

/// The state that only rules version 4 has. The other encodings skip it.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Version5Sections {
    accusations: BTreeMap<ValidatorIndex, AccusationHistory>,
    cancelled_ids: PersistentMap<AuctionId, ()>,
    original_cutoffs: PersistentMap<AuctionId, Timestamp>,
    bid_signers: BidSigners,
    salt_secret: [u8; 32],
    registry: Registry,
    money: Money,
    grace: Grace,
    halt: Halt,
    references: References,
    upgrade: Arc<UpgradeState>,
}

impl Version5Sections {
    pub fn from_head(head: &Head) -> Self {
        Self {
            accusations: head.penalties.accusations.clone(),
            cancelled_ids: head.market.cancelled_ids.clone(),
            original_cutoffs: head.market.original_cutoffs.clone(),
            bid_signers: head.market.bid_signers.clone(),
            salt_secret: head.salt_secret,
            registry: head.registry.clone(),
            money: head.money.clone(),
            grace: head.market.grace.clone(),
            halt: head.market.halt.clone(),
            references: head.market.references.clone(),
            upgrade: Arc::clone(&head.upgrade),
        }
    }

    pub fn move_into_head(self, head: &mut Head) {
        head.rules_version = RulesVersion::V4;
        Arc::make_mut(&mut head.penalties).accusations = self.accusations;
        head.market.cancelled_ids = self.cancelled_ids;
        head.market.original_cutoffs = self.original_cutoffs;
        head.market.bid_signers = self.bid_signers;
        head.salt_secret = self.salt_secret;
        head.registry = self.registry;
        head.money = self.money;
        head.market.grace = self.grace;
        head.market.halt = self.halt;
        head.market.references = self.references;
        head.upgrade = self.upgrade;
    }
}

/// The state that only rules version 5 has. The other encodings skip it.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Version6Sections {
    removed_keys: RemovedKeys,
    payments: Payments,
    deferred_keys: DeferredKeys,
}

impl Version6Sections {
    pub fn from_head(head: &Head) -> Self {
        Self {
            removed_keys: head.registry.removed_keys.clone(),
            payments: head.money.payments.clone(),
            deferred_keys: head.market.deferred_keys.clone(),
        }
    }

    pub fn move_into_head(self, head: &mut Head) {
        head.rules_version = RulesVersion::V5;
        head.registry.removed_keys = self.removed_keys;
        head.money.payments = self.payments;
        head.market.deferred_keys = self.deferred_keys;
    }
}

/// The state that only rules version 6 has. The other encodings skip it.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Version7Sections {
    member_limits: MemberLimits,
}

impl Version7Sections {
    pub fn from_head(head: &Head) -> Self {
        Self { member_limits: head.market.member_limits.clone() }
    }

    pub fn move_into_head(self, head: &mut Head) {
        head.rules_version = RulesVersion::V6;
        head.market.member_limits = self.member_limits;
    }
}

/// The state of rules version 3 that is usually empty. A snapshot then omits it.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct OptionalSections {
    departure: Option<Departure>,
    excluded_cents: ReceiptAmounts,
    version_1_cursor: Option<(Timestamp, LoanId)>,
}

impl OptionalSections {
    /// Returns `None` if every section is empty.
    pub fn from_head(head: &Head) -> Option<Self> {
        let excluded_cents = head.market.timeline.receipts.excluded_cents.clone();
        let version_1_cursor = head.market.version_1_cursor;
        (head.departure.is_some() || !excluded_cents.is_empty() || version_1_cursor.is_some())
            .then_some(Self { departure: head.departure, excluded_cents, version_1_cursor })
    }

    pub fn move_into_head(self, head: &mut Head) {
        head.departure = self.departure;
        head.market.timeline.receipts.excluded_cents = self.excluded_cents;
        head.market.version_1_cursor = self.version_1_cursor;
    }
}
