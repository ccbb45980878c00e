//! What a client does not take on a gateway's word: that its state is recent, and a sealing key.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use dalton_types::{AuctionId, SealedAuction, Timestamp};
use futures_util::future::join_all;

use crate::link::lock_mutex;
use crate::lookup::{Attempt, StatementTally, UNEXPECTED_REPLY};
use crate::protocol::{Query, Reply, StateAnswer, StateQuery, Statement, WitnessedStatement};
use crate::validators::Validators;
use crate::verifier::{VerifyError, require_condition};
use crate::{Client, LookupError, read_system_time_ms};

/// By the local clock, because the cluster time would be the gateway's claim too.
const MAX_BLOCK_AGE_MS: u64 = 10_000;
const MAX_CACHED_AUCTION_COUNT: usize = 4096;

pub(crate) type WitnessedAuctions = Mutex<HashMap<AuctionId, Arc<WitnessedStatement>>>;

impl Client {
    /// Returns the answer to [`Query::WitnessedAuction`], from the cache if possible.
    pub async fn get_witnessed_auction(
        &self,
        auction_id: AuctionId,
    ) -> Result<Arc<WitnessedStatement>, LookupError> {
        self.retry_lookup(|| self.0.validators.look_up_witnessed_auction(auction_id)).await
    }
}

impl Validators {
    /// Fails if the client uses gateways and `time_ms` is too old for a last block.
    pub fn check_block_age(&self, time_ms: Timestamp) -> Result<(), VerifyError> {
        let age_ms = read_system_time_ms().get_ms_since(time_ms);
        let is_stale = self.uses_gateways && age_ms > MAX_BLOCK_AGE_MS;
        if is_stale { Err(VerifyError::Stale(age_ms)) } else { Ok(()) }
    }

    /// Verifies a recent certificate unless it has one. No later lookup is for a lower height.
    pub async fn require_recent_block(self: &Arc<Self>) -> Option<()> {
        if self.check_block_age(self.verifier.get_latest_time_ms().unwrap_or_default()).is_ok() {
            return Some(());
        }
        let verify_reply = |_, reply| {
            let Reply::Block(block) = reply else { return Err(UNEXPECTED_REPLY) };
            self.check_block_age(self.verifier.verify_header(block.certified)?.header.time_ms)
                .map(Some)
        };
        let query = Query::Block { height: None, include_entries: false };
        self.query_validators(query, false, verify_reply).await?.ok()
    }

    /// Returns `None` unless validators confirm each sealing key that a gateway claims. With a key
    /// of its own, the gateway could read the bids.
    pub async fn check_sealing_keys(self: &Arc<Self>, claim: &WitnessedStatement) -> Option<()> {
        let Some(gateway) = claim.find_gateway() else { return Some(()) };
        let auctions = list_auctions(claim);
        let lookups = auctions.iter().map(|it| self.look_up_witnessed_auction(it.summary.id));
        for (claimed, attempt) in auctions.iter().zip(join_all(lookups).await) {
            if list_auctions(&*attempt?.ok()?).first()?.sealing_key != claimed.sealing_key {
                self.demote_validator(gateway.to_node_index(), "it claims a false sealing key");
                return None;
            }
        }
        Some(())
    }

    async fn look_up_witnessed_auction(
        self: &Arc<Self>,
        auction_id: AuctionId,
    ) -> Attempt<Arc<WitnessedStatement>> {
        let cached = lock_mutex(&self.witnessed_auctions).get(&auction_id).cloned();
        let configuration_number = self.get_context().configuration_number;
        if let Some(cached) = cached.filter(|it| it.configuration_number == configuration_number) {
            return Some(Ok(cached));
        }
        let query = StateQuery::SealedAuction(auction_id);
        let witnessed = if self.uses_gateways {
            let verify_reply = |_, reply| self.verify_witnesses(query, reply).map(Some);
            self.query_validators(Query::WitnessedAuction(auction_id), false, verify_reply).await
        } else {
            let height = *self.find_recent_heights().await?.end();
            self.gather_signatures(Query::State { query, height }).await
        };
        // Validators can be a block behind a gateway.
        let witnessed = Arc::new(witnessed?.ok().filter(|it| !list_auctions(it).is_empty())?);
        let mut cache = lock_mutex(&self.witnessed_auctions);
        if cache.len() >= MAX_CACHED_AUCTION_COUNT {
            cache.clear();
        }
        cache.insert(auction_id, witnessed.clone());
        Some(Ok(witnessed))
    }

    fn verify_witnesses(
        &self,
        query: StateQuery,
        reply: Reply,
    ) -> Result<WitnessedStatement, VerifyError> {
        let Reply::Witnessed(relayed) = reply else { return Err(UNEXPECTED_REPLY) };
        let Statement::State { height, .. } = relayed.statement else {
            return Err(UNEXPECTED_REPLY);
        };
        require_condition(list_auctions(&relayed).len() == 1, "the statement lacks the auction")?;
        let (mut tally, context) = (StatementTally::new(self), self.get_context());
        for &signature in relayed.signatures.iter().take(context.validators.get_count()) {
            let is_validator = context.validators.get_entry(signature.0).is_some();
            require_condition(is_validator, "a signer of the statement is no validator")?;
            let (query, statement) = (Query::State { query, height }, relayed.statement.clone());
            if let Some(witnessed) = tally.add_statement(query, statement, signature)? {
                return Ok(witnessed);
            }
        }
        Err(VerifyError::Response("the signers of the statement hold at most f stake"))
    }
}

fn list_auctions(witnessed: &WitnessedStatement) -> &[SealedAuction] {
    match &witnessed.statement {
        Statement::State { answer: StateAnswer::SealedAuctions(auctions), .. } => auctions,
        _ => &[],
    }
}
