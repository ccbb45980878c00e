//! The ledger's rules with no overlay, index or pruning, and without the limits on counts.

use std::collections::BTreeMap;

use dalton_types::TransactionResult::*;
use dalton_types::*;

use crate::fixture::TestBlock;

#[derive(Clone, Default)]
pub struct Model {
    pub time_ms: Timestamp,
    pub accounts: BTreeMap<PublicKey, Account>,
    pub auctions: BTreeMap<AuctionId, AuctionSummary>,
    pub positions: BTreeMap<TransactionId, (Height, u32)>,
    versions: BTreeMap<(AuctionId, PublicKey, u32), u32>,
}

impl Model {
    pub fn from_genesis(genesis: &Genesis) -> Self {
        let accounts = genesis.accounts.iter().map(|account| {
            let GenesisAccount { public_key, balance_cents, roles } = *account;
            (public_key, Account { balance_cents, roles })
        });
        Self { time_ms: genesis.time_ms, accounts: accounts.collect(), ..Self::default() }
    }

    pub fn execute_block(&mut self, block: &TestBlock) -> Vec<Option<TransactionResult>> {
        for auction in self.auctions.values_mut().filter(|auction| auction.closing.is_none()) {
            let close =
                block.cutoff_close.filter(|close| close.close_ms.0 + 25 == auction.cutoff_ms.0);
            if block.time_ms >= auction.cutoff_ms {
                auction.closing =
                    Some(AuctionClosing { height: block.height, last_close_ms: self.time_ms });
                auction.close_status.get_or_insert(CloseStatus::Missed);
            } else if let Some(close) = close {
                auction.close_status = Some(close.status);
                auction.is_cutoff_close_observed = true;
            }
        }
        self.time_ms = block.time_ms;
        let mut index = 0;
        let execute_transaction = |transaction: &Transaction| {
            let (id, body) = (transaction.get_id(), transaction.get_body());
            if !(self.time_ms.0 + 1..=self.time_ms.0 + 120_000).contains(&body.expiry_ms.0)
                || !self.accounts.contains_key(&body.sender)
                || self.positions.contains_key(&id)
            {
                return None;
            }
            self.positions.insert(id, (block.height, index));
            index += 1;
            Some(self.execute_operation(id, body))
        };
        let results = iter_transactions(&block.batches).map(execute_transaction).collect();
        if block.rules_version >= RulesVersion::V5 {
            self.record_dropped_bids(block);
        }
        results
    }

    fn record_dropped_bids(&mut self, block: &TestBlock) {
        for batch in &block.batches {
            for transaction in batch.transactions.as_deref().unwrap_or_default() {
                let body = transaction.get_body();
                if let Operation::Bid { auction_id, .. } = body.operation
                    && body.expiry_ms > self.time_ms
                    && !self.positions.contains_key(&transaction.get_id())
                    && let Some(auction) = self.auctions.get_mut(&auction_id)
                    && auction.closing.is_none()
                {
                    *auction.unconfirmed_validators.get_or_insert_default() |=
                        batch.id.owner.into();
                }
            }
        }
        for auction in self.auctions.values_mut() {
            if auction.unconfirmed_validators.is_some()
                && auction.close_status == Some(CloseStatus::Complete)
            {
                auction.close_status = Some(CloseStatus::Partial);
            }
        }
    }

    fn execute_operation(
        &mut self,
        id: TransactionId,
        body: &TransactionBody,
    ) -> TransactionResult {
        let sender = self.accounts[&body.sender];
        match body.operation {
            Operation::Transfer { recipient, amount_cents, .. } => {
                if !self.accounts.contains_key(&recipient) {
                    return UnknownRecipient;
                } else if amount_cents > sender.balance_cents {
                    return InsufficientFunds;
                }
                self.accounts.get_mut(&body.sender).unwrap().balance_cents -= amount_cents;
                self.accounts.get_mut(&recipient).unwrap().balance_cents += amount_cents;
                Applied
            }
            Operation::RegisterAccount { public_key, roles } => {
                if !sender.roles.operator {
                    return MissingRole;
                } else if self.accounts.contains_key(&public_key) {
                    return AccountExists;
                }
                self.accounts.insert(public_key, Account { balance_cents: 0, roles });
                Applied
            }
            Operation::AnnounceAuction { open_ms, cutoff_ms } if sender.roles.auctioneer => {
                self.announce_auction(id.into(), body.sender, open_ms, cutoff_ms)
            }
            Operation::Bid { auction_id, bid_id, version, .. } => {
                self.execute_bid(id, (auction_id, body.sender, bid_id), version)
            }
            _ => MissingRole,
        }
    }

    fn announce_auction(
        &mut self,
        id: AuctionId,
        auctioneer: PublicKey,
        open_ms: Timestamp,
        cutoff_ms: Timestamp,
    ) -> TransactionResult {
        let mut cutoffs = self.auctions.values().map(|auction| auction.cutoff_ms);
        if open_ms >= cutoff_ms || cutoff_ms.0 < self.time_ms.0 + 2000 {
            return InvalidAuctionTimes;
        } else if cutoffs.any(|other| other != cutoff_ms && other.0.abs_diff(cutoff_ms.0) < 50) {
            return CutoffConflict;
        }
        let summary = AuctionSummary {
            id,
            auctioneer,
            open_ms,
            cutoff_ms,
            bid_count: 0,
            event_count: 0,
            events_hash: Digest(id.0),
            is_cutoff_close_observed: false,
            close_status: None,
            unconfirmed_validators: None,
            overloaded_validators: None,
            closing: None,
        };
        self.auctions.insert(id, summary);
        Applied
    }

    fn execute_bid(
        &mut self,
        id: TransactionId,
        key: (AuctionId, PublicKey, u32),
        version: u32,
    ) -> TransactionResult {
        let Some(auction) = self.auctions.get_mut(&key.0) else { return UnknownAuction };
        let result = if self.time_ms < auction.open_ms {
            BidBeforeOpen
        } else if self.time_ms >= auction.cutoff_ms {
            BidLate
        } else if self.versions.get(&key) >= Some(&version) {
            StaleBidVersion
        } else {
            auction.bid_count += u32::from(self.versions.insert(key, version).is_none());
            BidInTime
        };
        auction.record_event(BlockEntry { id, result }, self.time_ms);
        result
    }
}
