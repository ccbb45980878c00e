//! The committed state, its image in a snapshot, and the changes of one block.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{
    ChainContext, Configuration, Epoch, Genesis, Height, OwnerBudgets, RulesVersion, SealingState,
    Timestamp, UpgradeState,
};

use crate::accounts::{AccountChanges, AccountTableError, Accounts, AccountsImage};
use crate::archives::Archives;
use crate::auctions::Auctions;
use crate::bids::{Bids, BidsImage};
use crate::departure::Departure;
use crate::market::Market;
use crate::money::Money;
use crate::penalties::Penalties;
use crate::positions::{Positions, PositionsImage, ShortId};
use crate::registry::Registry;
use crate::shared_limit::HolderCounts;
use crate::snapshot::SnapshotError;
use crate::unusable_keys::UnusableKeys;

/// The part of the state that every overlay holds in full. Cloning it copies only pointers.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Head {
    pub height: Height,
    pub time_ms: Timestamp,
    pub auctions: Auctions,
    pub penalties: Arc<Penalties>,
    #[borsh(skip)]
    pub sealing: Arc<SealingState>,
    #[borsh(skip)]
    pub archives: Archives,
    #[borsh(skip)]
    pub market: Market,
    #[borsh(skip)]
    pub registry: Registry,
    #[borsh(skip)]
    pub money: Money,
    #[borsh(skip)]
    pub owner_budgets: Arc<OwnerBudgets>,
    #[borsh(skip)]
    pub unusable_keys: UnusableKeys,
    #[borsh(skip)]
    pub departure: Option<Departure>,
    #[borsh(skip)]
    pub upgrade: Arc<UpgradeState>,
    /// A running hash of transactions, and so unknown to readers of single accounts. It salts the
    /// hashes that they see, from rules version 4 on.
    #[borsh(skip)]
    pub salt_secret: [u8; 32],
    /// Of the block at `height`. A snapshot's version implies it.
    #[borsh(skip)]
    pub rules_version: RulesVersion,
}

impl Head {
    /// Computes the fields that follow from the accounts, which have checked that the supply fits.
    fn restore_from_accounts(&mut self, accounts: &Accounts) {
        let held_cents = self.penalties.sum_held_cents() + self.market.sum_held_cents();
        self.money.total_cents = accounts.sum_balances_cents() + held_cents as u64;
        self.registry.restore_operators(accounts);
    }
}

/// The uncommitted state changes of one block.
pub struct Overlay {
    /// The context of the block's child.
    pub(crate) context: Arc<ChainContext>,
    pub(crate) head: Head,
    pub(crate) accounts: AccountChanges,
    pub(crate) holders: HolderCounts,
    pub(crate) bids: Bids,
    /// In position order.
    pub(crate) ids: Vec<ShortId>,
}

impl Overlay {
    /// Returns the context of the block's child.
    pub fn get_context(&self) -> &Arc<ChainContext> {
        &self.context
    }

    pub fn get_sealing_state(&self) -> &Arc<SealingState> {
        &self.head.sealing
    }
}

pub(crate) struct State {
    /// The context of the next block.
    pub context: Arc<ChainContext>,
    pub head: Head,
    pub accounts: Accounts,
    pub bids: Bids,
    pub positions: Positions,
}

/// A [`State`] without its hash indexes. It shares its memory with the state that it came from.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct StateImage {
    epoch: Epoch,
    configuration: Configuration,
    pub head: Head,
    accounts: AccountsImage,
    bids: BidsImage,
    positions: PositionsImage,
}

impl State {
    pub fn from_genesis(
        context: Arc<ChainContext>,
        genesis: &Genesis,
        account_table: Option<&[u8]>,
    ) -> Result<Self, AccountTableError> {
        let penalties = Arc::new(Penalties::from_genesis(genesis));
        let image = AccountsImage::from_genesis(genesis, account_table)?;
        let accounts = Accounts::from_image(image, penalties.sum_held_cents())?;
        let auctions = Auctions::default();
        let mut unusable_keys = UnusableKeys::default();
        unusable_keys.check_accounts(&context, accounts.iter_keys());
        let mut head = Head {
            height: Height(0),
            time_ms: genesis.time_ms,
            auctions,
            penalties,
            sealing: Arc::default(),
            archives: Archives::default(),
            market: Market::default(),
            registry: Registry::default(),
            money: Money::default(),
            owner_budgets: Arc::default(),
            unusable_keys,
            departure: None,
            upgrade: Arc::default(),
            salt_secret: [0; 32],
            rules_version: RulesVersion::V1,
        };
        head.restore_from_accounts(&accounts);
        Ok(Self { context, head, accounts, bids: Bids::default(), positions: Positions::default() })
    }

    /// `chain` is any context of the chain.
    pub fn from_image(chain: &ChainContext, image: StateImage) -> Result<Self, SnapshotError> {
        let StateImage { epoch, configuration, mut head, accounts, bids, positions } = image;
        let create_error = |detail: &str| SnapshotError::InvalidState(detail.to_owned());
        let context = chain.create_successor(epoch, configuration);
        let context = Arc::new(context.map_err(|error| create_error(&error.to_string()))?);
        if head.penalties.get_validator_count() != context.validators.get_count() {
            return Err(create_error("its bonds do not fit its validator set"));
        }
        let held_cents = head.penalties.sum_held_cents() + head.market.sum_held_cents();
        let accounts = Accounts::from_image(accounts, held_cents)
            .map_err(|error| create_error(&error.to_string()))?;
        if head.rules_version == RulesVersion::V1 {
            head.unusable_keys.check_accounts(&context, accounts.iter_keys());
        }
        if !head.registry.has_all_records(&accounts) {
            return Err(create_error("a customized account has no record"));
        }
        head.restore_from_accounts(&accounts);
        head.market.restore_version_1_loans();
        head.market.restore_zero_times();
        head.market.loans.restore_outstanding_amounts();
        let bids = Bids::from_image(bids).ok_or_else(|| create_error("a bid is repeated"))?;
        let positions = Positions::from_image(positions)
            .ok_or_else(|| create_error("a transaction id is repeated"))?;
        Ok(Self { context, head, accounts, bids, positions })
    }

    pub fn create_image(&self) -> StateImage {
        debug_assert!(self.head.market.is_usage_consistent());
        StateImage {
            epoch: self.context.epoch,
            configuration: self.context.get_configuration(),
            head: self.head.clone(),
            accounts: self.accounts.create_image(),
            bids: self.bids.create_image(),
            positions: self.positions.create_image(),
        }
    }

    /// Applies the overlay of a child block, and returns the balances that it replaces.
    pub fn apply_overlay(&mut self, overlay: Overlay) -> Vec<(u32, u64)> {
        let Overlay { context, head, accounts, bids, ids, .. } = overlay;
        assert_eq!(head.height, self.head.height.add_blocks(1), "blocks commit in height order");
        self.positions.apply_block(head.height, head.time_ms, &ids);
        self.bids.apply_writes(bids, |id| head.auctions.is_open(id));
        self.context = context;
        self.head = head;
        self.accounts.apply_changes(accounts)
    }
}
