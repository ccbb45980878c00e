//! A ledger that replays every committed block, and continues from each of its own snapshots.

use std::sync::Arc;

use dalton_ledger::Ledger;
use dalton_types::{
    AccountProfile, Application, ChainContext, CommittedBlock, Operation, PublicKey, SealedAuction,
    TransactionResult,
};
use serde::Serialize;

use crate::checker::Checker;
use crate::history::ReferenceTime;
use crate::simulator::world::World;

const HAS_HEIGHT: &str = "a ledger has the state of its own height";

pub(super) struct ChainObserver {
    pub ledger: Ledger,
    pub is_market_halted: bool,
    accounts: Vec<PublicKey>,
    /// The money at genesis, plus the applied issues, less the applied redemptions.
    supply_cents: u128,
}

impl ChainObserver {
    pub fn new(world: &World) -> Self {
        let ledger = Ledger::from_genesis(Arc::clone(&world.context), &world.genesis, None);
        let mut observer = Self {
            ledger: ledger.expect("the genesis has no account table"),
            is_market_halted: false,
            accounts: world.genesis.accounts.iter().map(|account| account.public_key).collect(),
            supply_cents: 0,
        };
        observer.supply_cents = observer.sum_money_cents();
        observer
    }

    pub fn get_context(&self) -> &ChainContext {
        self.ledger.get_context()
    }

    pub fn find_profile(&self, account: &PublicKey) -> Option<AccountProfile> {
        self.ledger.get_profile_at(account, self.ledger.get_height()).expect(HAS_HEIGHT)
    }

    pub fn iter_auctions(&self) -> impl Iterator<Item = &SealedAuction> {
        self.ledger.iter_sealed_auctions_at(self.ledger.get_height()).expect(HAS_HEIGHT)
    }

    /// Fails if the replay differs from `block`, or if the block creates or destroys other money
    /// than it issues or redeems.
    pub fn add_block(
        &mut self,
        block: &CommittedBlock,
        checker: &mut Checker,
    ) -> Result<(), String> {
        let height = block.record.header.height;
        self.ledger.replay_block(block).map_err(|error| format!("the replay failed: {error}"))?;
        let batches = block.body.batches.iter().filter_map(|batch| batch.transactions.as_deref());
        for (transaction, result) in batches.flatten().zip(&block.record.results) {
            if result.is_some_and(TransactionResult::is_success) {
                self.add_success(&transaction.get_body().operation, checker);
            }
        }
        for auction in self.iter_auctions() {
            checker.add_cutoff(ReferenceTime::from_timestamp(auction.summary.cutoff_ms));
        }
        let snapshot = self.ledger.take_pending_snapshot();
        if let Some(snapshot) = snapshot.filter(|snapshot| snapshot.get_height() == height) {
            let mut bytes = Vec::new();
            snapshot.write_to(&mut bytes).expect("a Vec accepts all writes");
            self.ledger = Ledger::from_snapshot(Arc::clone(self.ledger.get_context()), &bytes[..])
                .map_err(|error| format!("snapshot {height} does not load: {error}"))?;
        }
        let (found_cents, expected_cents) = (self.sum_money_cents(), self.supply_cents);
        self.supply_cents = found_cents;
        (found_cents == expected_cents).then_some(()).ok_or_else(|| {
            format!("block {height} leaves {found_cents} cents of a supply of {expected_cents}")
        })
    }

    fn add_success(&mut self, operation: &Operation, checker: &mut Checker) {
        checker.add_successful_operation(get_kind(operation));
        match operation {
            Operation::RegisterAccount { public_key, .. } => self.accounts.push(*public_key),
            &Operation::IssueMoney { amount_cents, .. } => {
                self.supply_cents += u128::from(amount_cents)
            }
            &Operation::RedeemMoney { amount_cents, .. } => {
                self.supply_cents -= u128::from(amount_cents)
            }
            &Operation::AnnounceAuction { cutoff_ms, .. } => {
                checker.add_cutoff(ReferenceTime::from_timestamp(cutoff_ms))
            }
            Operation::HaltMarket {} => self.is_market_halted = true,
            Operation::ResumeMarket {} => self.is_market_halted = false,
            Operation::UpdateConfiguration { update, .. } => {
                for change in &update.changes {
                    checker.add_successful_operation(format!("change {}", get_kind(change)));
                }
            }
            _ => {}
        }
    }

    fn sum_money_cents(&self) -> u128 {
        let ledger = &self.ledger;
        let find_account = |key| ledger.get_account_at(key, ledger.get_height()).expect(HAS_HEIGHT);
        let balances = self.accounts.iter().filter_map(find_account).map(|it| it.balance_cents);
        let bonds = ledger.list_standings().into_iter().map(|standing| standing.bond_cents);
        balances.chain(bonds).chain([ledger.get_forfeited_cents()]).map(u128::from).sum::<u128>()
            + ledger.sum_auction_held_cents()
    }
}

/// Returns the `kind` of an operation or a change, as in JSON.
fn get_kind(value: &impl Serialize) -> String {
    let json = serde_json::to_value(value).expect("operations and changes have a JSON form");
    json["kind"].as_str().expect("the JSON form has a kind").to_owned()
}
