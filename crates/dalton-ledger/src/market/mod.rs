//! Sealed auctions and the loans that they create.
//!
//! An auction is open, then waits in one queue until it is settled or voided. Before its
//! transactions, each block closes the auctions whose cutoff it reaches, opens and settles a bounded
//! number of the queue's bidders, and visits a bounded number of due loans.
//!
//! Nothing that happens after a cutoff changes the outcome: the closing block fixes each bidder's
//! funds and credit, and takes the most that it can owe out of its balance. Only the events before
//! the cutoff that are unfinished then can correct those limits: see [`timeline`].
//!
//! All collections here share structure, so an overlay holds the whole market and pays only for
//! what its block writes.

mod bidding;
mod book;
mod closing;
mod collection;
mod control;
mod credit;
mod cutoff_log;
mod deferred_books;
mod extension;
mod halt;
mod holds;
mod key_reports;
mod ladders;
mod loans;
mod maturity;
mod member_limits;
mod opening;
mod opening_deadlines;
mod opening_job;
mod opening_keys;
mod participants;
mod references;
mod refinancing;
mod revocation;
mod settlement;
mod settlement_order;
mod timeline;
mod usage;
mod zero_arrears;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{
    AuctionId, AuctionPhase, BlockInput, ChainContext, Height, LedgerEvent, LoanId, OutageRule,
    PublicKey, RulesVersion, SealedAuction, SealingKey, Timestamp, ValidatorIndex,
};

pub(crate) use self::bidding::BidRequest;
pub use self::bidding::{EVENTS_PER_BID_ID, MAX_UNBACKED_EVENTS, SPARE_BID_IDS};
use self::book::OpenBook;
use self::closing::ClosedAuction;
pub use self::closing::MIN_OPENING_TIMEOUT_BLOCKS;
use self::collection::Version1Loans;
pub use self::collection::{COLLECTION_STEPS_PER_BLOCK, MAX_GRACE_MS, MAX_SUMMED_DEBTS};
pub(crate) use self::collection::{Collection, Grace};
use self::credit::CreditLines;
pub use self::credit::{MAX_CREDIT_LINES, MAX_CREDIT_LINES_PER_AUCTIONEER};
pub use self::deferred_books::CLOSED_BIDDERS_PER_BLOCK;
pub(crate) use self::deferred_books::DeferredBooks;
pub(crate) use self::extension::Extension;
pub use self::extension::MAX_BACKLOG_BLOCKS;
pub(crate) use self::halt::Halt;
use self::holds::Holds;
pub(crate) use self::key_reports::KeySource;
pub use self::key_reports::MAX_EXECUTED_PAIRINGS;
use self::loans::Loans;
pub use self::loans::{MAX_LOANS, MAX_LOANS_PER_AUCTIONEER};
pub use self::maturity::{DEFAULTED_LOAN_RETENTION_MS, LOANS_PER_BLOCK, REPAID_LOAN_RETENTION_MS};
pub(crate) use self::member_limits::MemberLimits;
pub use self::opening_job::OpeningJob;
pub(crate) use self::opening_keys::DeferredKeys;
pub use self::opening_keys::OPENING_KEYS_PER_BLOCK;
pub(crate) use self::references::References;
pub(crate) use self::revocation::BidSigners;
pub use self::settlement_order::SETTLED_BIDDERS_PER_BLOCK;
use self::timeline::PendingIndex;
pub(crate) use self::timeline::{ReceiptAmounts, Timeline};
use self::usage::Usage;
pub use self::usage::{MAX_BIDDER_PART, MAX_SEALED_BIDS, RETAINED_FINISHED_AUCTIONS};
use crate::balances::Balances;
use crate::collections::PersistentMap;
use crate::registry::Registry;
use crate::shared_limit::HolderCounts;
use crate::state::Head;
use crate::work_limits::WorkLimits;

/// An auction's cutoff and id, which give the order of the queue.
type AuctionKey = (Timestamp, AuctionId);

/// An account's key and index.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Party {
    pub key: PublicKey,
    pub index: u32,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Market {
    auctions: PersistentMap<AuctionId, Arc<SealedAuction>>,
    /// By cutoff.
    open_books: PersistentMap<(Timestamp, AuctionId), OpenBook>,
    /// In order of closing.
    queue: Arc<VecDeque<ClosedAuction>>,
    /// From oldest to newest.
    finished_ids: Arc<VecDeque<AuctionId>>,
    /// The sum of `bid_count` over the unfinished auctions.
    bid_count: u32,
    /// Each auctioneer's part of `bid_count`, plus its retained loans. No value is 0.
    slot_counts: PersistentMap<PublicKey, u32>,
    #[borsh(skip)]
    usage: Usage,
    /// Under rules version 1, the budget spent since the last block that opened no bid.
    run_pairing_count: u64,
    holds: Holds,
    credit_lines: CreditLines,
    pub loans: Loans,
    #[borsh(skip)]
    version_1_loans: Version1Loans,
    /// The maturity and id of the last loan that an unfinished pass over `version_1_loans` has
    /// attempted. In [`crate::sections::OptionalSections`].
    #[borsh(skip)]
    pub version_1_cursor: Option<(Timestamp, LoanId)>,
    /// In [`crate::sections::Version3Sections`].
    #[borsh(skip)]
    pub collection: Collection,
    /// Of the unopened books in `queue`. In [`crate::sections::Version3Sections`].
    #[borsh(skip)]
    pub key_sources: PersistentMap<AuctionId, KeySource>,
    /// By closing height. In [`crate::sections::Version4Sections`].
    #[borsh(skip)]
    pub opening_deadlines: Arc<BTreeMap<Height, Height>>,
    /// In [`crate::sections::Version4Sections`].
    #[borsh(skip)]
    pub timeline: Timeline,
    /// The last one of each open auction. In [`crate::sections::Version4Sections`].
    #[borsh(skip)]
    pub extensions: PersistentMap<AuctionId, Extension>,
    /// In [`crate::sections::Version4Sections`].
    #[borsh(skip)]
    pub deferred: DeferredBooks,
    /// The open auctions that the next block voids. In [`crate::sections::Version5Sections`].
    #[borsh(skip)]
    pub cancelled_ids: PersistentMap<AuctionId, ()>,
    /// Of the unfinished auctions whose cutoff has moved. In [`crate::sections::Version5Sections`].
    #[borsh(skip)]
    pub original_cutoffs: PersistentMap<AuctionId, Timestamp>,
    /// In [`crate::sections::Version5Sections`].
    #[borsh(skip)]
    pub grace: Grace,
    /// In [`crate::sections::Version5Sections`].
    #[borsh(skip)]
    pub halt: Halt,
    /// In [`crate::sections::Version5Sections`].
    #[borsh(skip)]
    pub references: References,
    /// In [`crate::sections::Version5Sections`].
    #[borsh(skip)]
    pub bid_signers: BidSigners,
    /// In [`crate::sections::Version6Sections`].
    #[borsh(skip)]
    pub deferred_keys: DeferredKeys,
    /// In [`crate::sections::Version7Sections`].
    #[borsh(skip)]
    pub member_limits: MemberLimits,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum OutageEffect {
    Close,
    Void,
    Extend,
}

impl Market {
    /// Returns whether this is the default value. The newest auctions are never dropped.
    pub fn is_empty(&self) -> bool {
        self.auctions.is_empty() && self.credit_lines.is_empty()
    }

    pub fn get_auction(&self, id: &AuctionId) -> Option<&SealedAuction> {
        self.auctions.get(id).map(Arc::as_ref)
    }

    /// A future cutoff does not imply this, because a voided auction keeps its cutoff.
    fn is_auction_open(&self, id: &AuctionId) -> bool {
        self.get_auction(id)
            .is_some_and(|it| self.open_books.contains_key(&(it.summary.cutoff_ms, *id)))
    }

    /// Returns the auctions in id order.
    pub fn iter_auctions(&self) -> impl Iterator<Item = &SealedAuction> {
        self.auctions.values().map(Arc::as_ref)
    }

    pub fn find_next_cutoff(&self, after_ms: Timestamp) -> Option<Timestamp> {
        let first = (Timestamp(after_ms.0.checked_add(1)?), AuctionId::ZERO);
        self.open_books.range(first..).next().map(|(&(cutoff_ms, _), _)| cutoff_ms)
    }

    /// Yields what a missed close after `height` may do to each auction with this cutoff.
    /// A backlog can precede the miss only if `height` is uncommitted, because time votes stop without a quorum.
    fn iter_outage_effects(
        &self,
        cutoff_ms: Timestamp,
        height: Height,
        is_committed: bool,
    ) -> impl Iterator<Item = OutageEffect> {
        let is_repeated = move |extension: &Extension| match is_committed {
            true => extension.repeats_after_outage_at(height),
            false => extension.may_repeat_at(height),
        };
        let keys = self.open_books.range((cutoff_ms, AuctionId::ZERO)..).map(|(key, _)| key);
        keys.take_while(move |key| key.0 == cutoff_ms).map(move |(_, id)| {
            match self.auctions[id].terms.outage_rule {
                OutageRule::Close => OutageEffect::Close,
                OutageRule::Void => OutageEffect::Void,
                OutageRule::ExtendThenClose { max_extension_count, .. }
                    if self.auctions[id].extension_count >= max_extension_count
                        && !self.extensions.get(id).is_some_and(is_repeated) =>
                {
                    OutageEffect::Close
                }
                OutageRule::Extend { .. } | OutageRule::ExtendThenClose { .. } => {
                    OutageEffect::Extend
                }
            }
        })
    }

    /// Returns whether a missed close after `height` would neither extend nor void an auction with this cutoff.
    pub fn is_cutoff_final(
        &self,
        cutoff_ms: Timestamp,
        height: Height,
        is_committed: bool,
    ) -> bool {
        self.iter_outage_effects(cutoff_ms, height, is_committed)
            .all(|it| it == OutageEffect::Close)
    }

    /// Returns whether a missed close after the committed `height` may extend an auction with this cutoff.
    pub fn is_cutoff_extendable(&self, cutoff_ms: Timestamp, height: Height) -> bool {
        self.iter_outage_effects(cutoff_ms, height, true).any(|it| it == OutageEffect::Extend)
    }

    pub fn list_auctions_awaiting_key(&self) -> Vec<(AuctionId, SealingKey)> {
        let queued = self.queue.iter().filter(|closed| !closed.is_voiding());
        let auctions = queued.map(|closed| &self.auctions[&closed.id]);
        let waiting = auctions.filter(|auction| auction.opening_key.is_none());
        waiting.map(|auction| (auction.summary.id, auction.sealing_key)).collect()
    }

    pub fn is_sealing_key_needed(&self, key: &SealingKey) -> bool {
        let mut auctions = self.iter_unfinished_ids().map(|id| &self.auctions[id]);
        auctions.any(|auction| auction.sealing_key == *key && auction.opening_key.is_none())
    }

    /// Returns the money that is in no balance because auctions or a round of collection hold it.
    pub fn sum_held_cents(&self) -> u128 {
        let open_escrows = self.open_books.values().map(|book| book.escrow_cents);
        let escrows = open_escrows.chain(self.queue.iter().map(|closed| closed.escrow_cents));
        let amounts = escrows.chain([self.collection.get_held_cents()]);
        amounts.map(u128::from).sum::<u128>() + self.holds.sum_held_cents()
    }

    fn release_slots(&mut self, auctioneer: PublicKey, released_count: u32) {
        let slot_count = self.slot_counts.remove(&auctioneer).unwrap_or(0) - released_count;
        self.slot_counts.extend((slot_count > 0).then_some((auctioneer, slot_count)));
    }

    fn iter_unfinished_ids(&self) -> impl Iterator<Item = &AuctionId> {
        let open_ids = self.open_books.keys().map(|(_, id)| id);
        open_ids.chain(self.queue.iter().map(|closed| &closed.id))
    }
}

/// The market while one block executes.
pub(crate) struct MarketExecution<'a> {
    context: &'a ChainContext,
    parent_registry: &'a Registry,
    rules_version: RulesVersion,
    height: Height,
    time_ms: Timestamp,
    work_limits: WorkLimits,
    pub holders: HolderCounts,
    pub market: Market,
    events: Vec<LedgerEvent>,
    /// The previous height and new event count of each auction that the block links.
    activities: BTreeMap<AuctionId, (Option<Height>, u32)>,
    /// The validators that have submitted a wrong opening key in this block.
    rejected_validators: BTreeSet<ValidatorIndex>,
    pending_index: PendingIndex,
    /// The spent part of [`CLOSED_BIDDERS_PER_BLOCK`].
    closed_bidder_count: usize,
    /// The bidders that voiding has released in this block.
    voided_bidder_count: usize,
    /// The spent part of [`OPENING_KEYS_PER_BLOCK`].
    accepted_key_count: usize,
    /// By delay, the previous and the new cutoff of the last auction that the block has extended.
    last_extensions: BTreeMap<u64, (Timestamp, Timestamp)>,
}

impl<'a> MarketExecution<'a> {
    /// Does all that the block's time and height cause.
    pub fn begin_block(
        parent: &'a Head,
        context: &'a ChainContext,
        input: &BlockInput<'_>,
        balances: &mut Balances<'_>,
    ) -> Self {
        let mut execution = Self {
            context,
            parent_registry: &parent.registry,
            rules_version: input.rules_version,
            height: input.height,
            time_ms: input.time_ms,
            work_limits: WorkLimits::for_height(input.height),
            holders: parent.registry.apply_role_changes(balances.count_holders()),
            market: parent.market.clone(),
            events: Vec::new(),
            activities: BTreeMap::new(),
            rejected_validators: BTreeSet::new(),
            pending_index: PendingIndex::default(),
            closed_bidder_count: 0,
            voided_bidder_count: 0,
            accepted_key_count: 0,
            last_extensions: BTreeMap::new(),
        };
        if execution.has_timeline() && parent.rules_version < RulesVersion::V3 {
            execution.schedule_funded_defaulters(parent.time_ms, balances);
        }
        execution.update_pending_index();
        execution.void_cancelled_auctions(parent.time_ms, balances);
        if let Some(recovery) = input.recovery {
            execution.void_lost_auctions(&recovery.lost_sealing_keys, parent.time_ms, balances);
            execution.update_pending_index();
        }
        execution.market.offer_grace_for_postponements(input.time_ms);
        execution.repeat_late_resumption();
        execution.apply_cutoffs(&parent.auctions, parent.time_ms, input, balances);
        execution.visit_deferred_books(balances);
        let queued_count = execution.market.queue.len();
        execution.update_opening_deadlines(&parent.auctions);
        execution.verify_deferred_keys();
        execution.void_timed_out_auctions(balances);
        execution.open_queued_bids();
        execution.settle_queued_auctions(balances);
        if execution.market.queue.len() < queued_count {
            execution.update_pending_index();
        }
        execution.process_due_loans(balances);
        if execution.finalize_limits(balances) | execution.continue_voiding(balances) {
            execution.update_pending_index();
        }
        execution.market.remove_expired_offers(input.time_ms);
        execution.market.remove_obsolete_limits();
        execution
    }

    fn update_pending_index(&mut self) {
        if self.has_timeline() {
            self.pending_index = PendingIndex::new(&self.market, self.time_ms);
        }
    }

    pub fn end_block(mut self) -> (Market, Vec<LedgerEvent>) {
        for (auction_id, (previous_height, new_event_count)) in self.activities {
            let event =
                LedgerEvent::AuctionActivity { auction_id, previous_height, new_event_count };
            self.events.push(event);
        }
        (self.market, self.events)
    }

    /// Links this block into the auction's history, and returns the auction for writing.
    fn edit_auction(&mut self, id: AuctionId) -> &mut SealedAuction {
        let auction = self.market.auctions.get_mut(&id).expect("the caller found the auction");
        let auction = Arc::make_mut(auction);
        let previous_height = std::mem::replace(&mut auction.last_activity_height, self.height);
        self.activities.entry(id).or_insert((Some(previous_height), 0));
        auction
    }

    /// The caller has removed the auction from the open books or the queue, and released its funds.
    fn finish_auction(&mut self, id: AuctionId, phase: AuctionPhase) {
        let auction = self.edit_auction(id);
        auction.phase = phase;
        let auction = Box::new(*auction);
        self.market.bid_count -= auction.summary.bid_count;
        let loan_count = auction.get_result().map_or(0, |result| result.award_count);
        self.market
            .release_slots(auction.summary.auctioneer, auction.summary.bid_count - loan_count);
        self.market.usage.record_finish(&auction);
        self.market.bid_signers.remove_auction(id);
        self.market.original_cutoffs.remove(&id);
        self.market.timeline.limits.remove_auction((auction.summary.cutoff_ms, id));
        self.events.push(LedgerEvent::AuctionFinished { auction });
        self.market.collection.needs_retry = true;
        Arc::make_mut(&mut self.market.finished_ids).push_back(id);
        self.market.evict_finished_auction(self.rules_version);
    }
}
