//! The state machine's interface: loading, execution, replay and queries.

mod accounts;
mod market;
mod mirror;

use std::io::Read;
use std::sync::Arc;

use dalton_types::{
    Account, Anchor, Application, AuctionId, AuctionPhase, AuctionSummary, BlockInput, BlockOutput,
    ChainContext, CommittedBlock, CommittedClockState, Evidence, Executor, Genesis, Height,
    Operation, OutageRule, OwnerBudgets, PublicKey, RequestedCutoff, SealingState, Standing,
    Timestamp, Transaction, TransactionId, UpgradeState, ValidatorIndex, VoidReason,
};

use self::mirror::MirrorLog;
pub use self::mirror::{LedgerMirror, MirrorUpdate};
use crate::accounts::AccountTableError;
use crate::auctions::{check_auction_times, find_next_cutoff};
use crate::execution::{ExecutedBlock, execute_block};
use crate::history::{HeightUnavailable, History};
use crate::penalties::BlockPosition;
use crate::snapshot::{Snapshot, SnapshotError, SnapshotSchedule, read_snapshot};
use crate::state::{Head, Overlay, State};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReplayError {
    #[error("the block has height {found}, but the ledger needs height {expected} next")]
    WrongHeight { found: Height, expected: Height },
    #[error("executing block {height} gives a different `{field}` than the stored block has")]
    Divergence { height: Height, field: &'static str },
}

/// The committed state of one chain. Every query answers from committed blocks only.
pub struct Ledger {
    /// Shared only with an [`Executor`].
    state: Arc<State>,
    history: History,
    snapshots: SnapshotSchedule,
    mirror_log: MirrorLog,
}

impl Ledger {
    /// Returns the ledger at height 0. `context` must be the context of `genesis`, and
    /// `account_table` the content of the file that `genesis.account_table` identifies.
    pub fn from_genesis(
        context: Arc<ChainContext>,
        genesis: &Genesis,
        account_table: Option<&[u8]>,
    ) -> Result<Self, AccountTableError> {
        let snapshots = SnapshotSchedule::from_genesis(&context);
        let state = State::from_genesis(context, genesis, account_table)?;
        Ok(Self::from_parts(state, History::default(), snapshots))
    }

    /// Reads what [`Snapshot::write_to`] wrote. `context` is any context of the chain, and
    /// `reader` needs no buffer of its own.
    ///
    /// The caller must have verified the bytes, by checksum or against a certified id.
    pub fn from_snapshot(
        context: Arc<ChainContext>,
        reader: impl Read,
    ) -> Result<Self, SnapshotError> {
        let (state, snapshots) = read_snapshot(&context, reader)?;
        Ok(Self::from_parts(state, History::default(), snapshots))
    }

    fn from_parts(state: State, history: History, snapshots: SnapshotSchedule) -> Self {
        Self { state: Arc::new(state), history, snapshots, mirror_log: MirrorLog::default() }
    }

    /// Executes and commits the next stored block. After an error the ledger is unchanged.
    pub fn replay_block(&mut self, block: &CommittedBlock) -> Result<(), ReplayError> {
        let (record, header) = (&block.record, &block.record.header);
        let (height, expected) = (header.height, self.get_height().add_blocks(1));
        if height != expected {
            return Err(ReplayError::WrongHeight { found: height, expected });
        }
        let input = BlockInput::from_votes(
            &self.state.context,
            height,
            header.time_ms,
            &record.time_votes,
            &block.body.batches,
        );
        let (output, overlay) = self.execute_block(&[], &input);
        for (field, is_equal) in [
            ("epoch", self.state.context.epoch == header.epoch),
            (
                "configuration_hash",
                self.state.context.configuration_hash == header.configuration_hash,
            ),
            // A header does not show which copy of a repeated transaction was dropped, so a peer
            // that supplied the block could have moved a `None`.
            ("results", output.results.iter().flatten().eq(record.results.iter().flatten())),
            ("state_changes_hash", output.state_changes_hash == header.state_changes_hash),
            ("snapshot", output.snapshot == header.snapshot),
            ("ends_epoch", output.next_context.is_some() == header.ends_epoch),
            (
                "next_configuration_hash",
                overlay.context.configuration_hash == header.next_configuration_hash,
            ),
        ] {
            if !is_equal {
                return Err(ReplayError::Divergence { height, field });
            }
        }
        self.commit_block(overlay);
        Ok(())
    }

    /// Returns the newest snapshot, once. Writing it on another thread spares the block that
    /// first carries its id from hashing it.
    pub fn take_pending_snapshot(&mut self) -> Option<Snapshot> {
        self.snapshots.take_pending()
    }

    pub fn get_height(&self) -> Height {
        self.state.head.height
    }

    pub fn get_time_ms(&self) -> Timestamp {
        self.state.head.time_ms
    }

    /// Returns the height and index of a committed transaction.
    ///
    /// `None` proves absence only if `id` is unexpired at [`Self::get_time_ms`]. Only 128 bits of
    /// the body hash are compared, so an id that was not computed from a transaction must be
    /// checked against the block's entry.
    pub fn find_position(&self, id: &TransactionId) -> Option<(Height, u32)> {
        self.state.positions.find_position((*id).into(), self.get_height())
    }

    /// Returns `None` unless the clock reports of the last 10 s form a quorum.
    pub fn find_anchor(&self) -> Option<Anchor> {
        let (head, validators) = (&self.state.head, &self.state.context.validators);
        head.penalties.find_anchor(validators, self.get_time_ms(), head.rules_version)
    }

    pub fn get_clock_state(&self, validator: ValidatorIndex) -> CommittedClockState {
        let (penalties, validators) = (&self.state.head.penalties, &self.state.context.validators);
        let genesis_ms = self.state.context.genesis_header.time_ms;
        CommittedClockState {
            time_ms: self.get_time_ms(),
            anchor: self.find_anchor(),
            accusation: penalties.find_accusation(validators, validator, self.get_time_ms()),
            drift_start_ms: penalties.drift_starts.map_or(genesis_ms, |starts| starts.latest_ms),
        }
    }

    /// Returns the proven skew beyond which any clock is penalized.
    pub fn get_skew_limit_ms(&self) -> u64 {
        self.state.head.penalties.get_skew_limit_ms(self.get_time_ms())
    }

    /// Returns whether `validator` was added after genesis and has committed no `Rejoin` since.
    pub fn is_unstarted(&self, validator: ValidatorIndex) -> bool {
        self.state.context.validators.get_entry(validator).is_some()
            && self.state.head.penalties.is_unstarted(validator)
    }

    /// Returns one element per validator index, vacant ones included.
    pub fn list_standings(&self) -> Vec<Standing> {
        self.state.head.penalties.list_standings(&self.state.context.validators, self.get_time_ms())
    }

    /// The pointer changes only with the content.
    pub fn get_sealing_state(&self) -> &Arc<SealingState> {
        &self.state.head.sealing
    }

    /// Returns the registered archives, in order of registration.
    pub fn list_archives(&self) -> &[dalton_types::ArchiveEntry] {
        self.state.head.archives.get_entries()
    }

    pub fn get_upgrade_state(&self) -> &UpgradeState {
        &self.state.head.upgrade
    }

    pub fn get_upgrade_state_at(&self, height: Height) -> Result<&UpgradeState, HeightUnavailable> {
        Ok(&self.get_head_at(height)?.upgrade)
    }

    /// Returns the sum of all deductions from bonds.
    pub fn get_forfeited_cents(&self) -> u64 {
        self.state.head.penalties.get_forfeited_cents()
    }

    /// Returns whether `evidence` would impose a penalty now, if its signatures are valid.
    pub fn shows_new_offence(&self, evidence: &Evidence) -> bool {
        let block = BlockPosition { height: self.get_height(), time_ms: self.get_time_ms() };
        !self.state.head.penalties.list_offences(&self.state.context, evidence, block).is_empty()
    }

    /// Returns the account after the block at `height`, or `None` if it was not registered.
    pub fn get_account_at(
        &self,
        public_key: &PublicKey,
        height: Height,
    ) -> Result<Option<Account>, HeightUnavailable> {
        self.history.get_account_at(&self.state, public_key, height)
    }

    /// Returns the auction after the block at `height`, or `None` if that state did not hold it.
    pub fn get_auction_at(
        &self,
        id: &AuctionId,
        height: Height,
    ) -> Result<Option<AuctionSummary>, HeightUnavailable> {
        let head = self.get_head_at(height)?;
        let find_sealed = || head.market.get_auction(id).map(|auction| auction.summary);
        Ok(head.auctions.get_summary(id).copied().or_else(find_sealed))
    }

    fn get_head_at(&self, height: Height) -> Result<&Head, HeightUnavailable> {
        self.history.get_head_at(&self.state, height)
    }
}

impl Application for Ledger {
    type Overlay = Arc<Overlay>;

    fn create_executor(&self, height: Height) -> Executor<Arc<Overlay>> {
        let (state, snapshot_id) = (Arc::clone(&self.state), self.snapshots.get_header_id(height));
        Box::new(move |ancestors, input| {
            let ancestors: Vec<&Overlay> = ancestors.iter().map(|&overlay| &**overlay).collect();
            let ExecutedBlock { results, state_changes_hash, events, next_context, overlay } =
                execute_block(&state, &ancestors, input);
            let snapshot = snapshot_id.resolve_id();
            let output =
                BlockOutput { results, state_changes_hash, events, snapshot, next_context };
            (output, Arc::new(overlay))
        })
    }

    fn commit_block(&mut self, overlay: Arc<Overlay>) {
        let (state, overlay) = (Arc::get_mut(&mut self.state).zip(Arc::into_inner(overlay)))
            .expect("no block executes during a commit");
        let transaction_count = overlay.ids.len();
        self.mirror_log.record_block(&overlay);
        self.history.apply_overlay(state, overlay);
        self.snapshots.handle_commit(&self.state, transaction_count);
    }

    fn get_context(&self) -> &Arc<ChainContext> {
        &self.state.context
    }

    fn find_next_cutoff(&self, after_ms: Timestamp) -> Option<Timestamp> {
        find_next_cutoff(&self.state.head.auctions, &self.state.head.market, after_ms)
    }

    fn find_next_cutoff_in(overlay: &Arc<Overlay>, after_ms: Timestamp) -> Option<Timestamp> {
        find_next_cutoff(&overlay.head.auctions, &overlay.head.market, after_ms)
    }

    fn get_owner_budgets<'a>(&'a self, overlay: Option<&'a Arc<Overlay>>) -> &'a OwnerBudgets {
        &overlay.map_or(&self.state.head, |overlay| &overlay.head).owner_budgets
    }

    fn find_auction_cutoff(&self, id: &AuctionId) -> Option<Timestamp> {
        match self.state.head.market.get_auction(id).map(|auction| auction.phase) {
            // No bid can count any more, so none needs priority.
            Some(AuctionPhase::Voided {
                reason: VoidReason::Cancelled | VoidReason::SharesLost,
                ..
            }) => Some(Timestamp(0)),
            _ => Some(self.get_auction_at(id, self.get_height()).ok()??.cutoff_ms),
        }
    }

    fn is_auction_extendable(&self, id: &AuctionId) -> bool {
        self.state.head.market.get_auction(id).is_some_and(|auction| {
            auction.extension_count < auction.terms.outage_rule.get_max_extension_count()
        })
    }

    fn is_cutoff_extendable(&self, cutoff_ms: Timestamp) -> bool {
        self.state.head.market.is_cutoff_extendable(cutoff_ms, self.state.head.height)
    }

    fn is_cutoff_final(&self, cutoff_ms: Timestamp) -> bool {
        self.state.head.market.is_cutoff_final(cutoff_ms, self.state.head.height, true)
    }

    fn is_cutoff_final_in(overlay: &Arc<Overlay>, cutoff_ms: Timestamp) -> bool {
        overlay.head.market.is_cutoff_final(cutoff_ms, overlay.head.height, false)
    }

    fn find_requested_cutoff(&self, transaction: &Transaction) -> Option<RequestedCutoff> {
        let (State { head, accounts, .. }, body) = (&*self.state, transaction.get_body());
        let (open_ms, cutoff_ms, is_final) = match &body.operation {
            &Operation::AnnounceAuction { open_ms, cutoff_ms } => (open_ms, cutoff_ms, true),
            Operation::CreateAuction { terms } => (
                terms.clearing.open_ms,
                terms.clearing.cutoff_ms,
                terms.outage_rule == OutageRule::Close,
            ),
            _ => return None,
        };
        let index = accounts.find_index(&body.sender)?;
        let is_permitted = head
            .registry
            .get_roles(index, accounts.get_account(index).roles)
            .auctioneer
            && self.check_sender(transaction).is_ok()
            && check_auction_times(&head.auctions, &head.market, head.time_ms, open_ms, cutoff_ms)
                .is_ok();
        is_permitted.then_some(RequestedCutoff { cutoff_ms, is_final })
    }

    fn list_open_auctions(&self) -> Vec<AuctionId> {
        let Head { auctions, market, time_ms, .. } = &self.state.head;
        let sealed = market.iter_auctions().map(|auction| &auction.summary);
        let summaries = auctions.iter_open_summaries().chain(sealed);
        summaries
            .filter(|it| (it.open_ms..it.cutoff_ms).contains(time_ms))
            .map(|it| it.id)
            .collect()
    }

    fn is_penalized(&self, validator: ValidatorIndex) -> bool {
        self.state.head.penalties.is_penalized(validator, self.get_time_ms())
    }

    fn is_batch_equivocator(&self, validator: ValidatorIndex) -> bool {
        self.state.head.penalties.is_batch_equivocator(validator, self.get_time_ms())
    }
}
