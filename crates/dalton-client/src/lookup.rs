//! One attempt at each kind of lookup. Each returns `None` if another attempt is needed.

use std::ops::RangeInclusive;
use std::sync::Arc;

use dalton_types::{
    ChainContext, Digest, Height, Signature, TransactionId, ValidatorIndex, ValidatorMask,
    ValidatorStatus,
};

use crate::gather::GapPolicy;
use crate::protocol::{Block, Query, Reply, SignedStatement, Statement};
use crate::validators::Validators;
use crate::verifier::{VerifyError, require_condition};
use crate::{LookupError, TransactionState};

/// The block time by which the heights of agreeing validators may differ.
const HEIGHT_TOLERANCE_MS: u64 = 1000;

pub(crate) type Attempt<T> = Option<Result<T, LookupError>>;

pub(crate) const UNEXPECTED_REPLY: VerifyError =
    VerifyError::Response("the reply does not fit the query");

/// The signers of each distinct statement in reply to one query.
struct StatementTally {
    /// Keys and stakes must come from one configuration.
    context: Arc<ChainContext>,
    statements: Vec<(Statement, ValidatorMask)>,
}

impl StatementTally {
    fn new(validators: &Validators) -> Self {
        Self { context: validators.get_context(), statements: Vec::new() }
    }

    /// Returns the statement once more than `f` stake has signed it.
    fn add_statement(
        &mut self,
        (index, query): (ValidatorIndex, Query),
        SignedStatement { statement, signature, .. }: SignedStatement,
    ) -> Result<Option<Statement>, VerifyError> {
        let answered_query = match statement {
            Statement::Expired(id) => Query::Transaction(id),
            Statement::Account { public_key, height, .. } => Query::Account { public_key, height },
            Statement::Auction { auction_id, height, .. } => Query::Auction { auction_id, height },
            Statement::State { query, height, .. } => Query::State { query, height },
        };
        require_condition(answered_query == query, "the statement answers another query")?;
        let is_authentic = self.context.verify_message(index, &statement, signature);
        require_condition(is_authentic, "the statement's signature is invalid")?;
        let known = self.statements.iter().position(|(known, _)| *known == statement);
        let (statement, mut signers) = known
            .map_or((statement, ValidatorMask::EMPTY), |known| self.statements.swap_remove(known));
        signers |= ValidatorMask::from(index);
        self.statements.push((statement.clone(), signers));
        let set = &self.context.validators;
        let stake = set.sum_stake(signers.iter_indexes());
        Ok((stake >= set.get_witness_stake()).then_some(statement))
    }
}

impl Validators {
    /// With a `possession_proof` it needs no credential.
    pub async fn look_up_transaction(
        self: &Arc<Self>,
        id: TransactionId,
        possession_proof: Option<Digest>,
    ) -> Attempt<TransactionState> {
        if self.scans.is_known_expired(id) {
            return Some(Ok(TransactionState::Expired));
        }
        let query = Query::Transaction(id);
        let (mut tally, mut pending) = (StatementTally::new(self), ValidatorMask::EMPTY);
        let verify_reply = |index, reply| match reply {
            Reply::Committed(committed) => {
                let committed = self.verifier.verify_transaction(id, committed)?;
                Ok(Some(TransactionState::Committed(committed)))
            }
            Reply::Pending => {
                pending |= ValidatorMask::from(index);
                Ok(self.has_witness_stake(pending).then_some(TransactionState::Pending))
            }
            Reply::Signed(signed) => {
                let statement = tally.add_statement((index, query), *signed)?;
                Ok(statement.map(|_| TransactionState::Expired))
            }
            _ => Err(UNEXPECTED_REPLY),
        };
        let sent_query =
            possession_proof.map_or(query, |proof| Query::HeldTransaction { id, proof });
        match self.gather_replies(sent_query, verify_reply).await {
            Some(Err(LookupError::NotRetained)) => self.scan_for_transaction(id).await,
            Some(Ok(TransactionState::Expired)) => {
                self.scans.save_position(id, id.get_expiry_ms());
                Some(Ok(TransactionState::Expired))
            }
            attempt => attempt,
        }
    }

    pub async fn look_up_block(
        self: &Arc<Self>,
        height: Option<Height>,
        include_entries: bool,
    ) -> Attempt<Block> {
        // An old block has a valid certificate too, so "latest" needs a lower bound.
        let min_height = match height {
            Some(height) => height,
            None => *self.find_recent_heights().await?.start(),
        };
        let verify_reply = |_, reply| {
            let Reply::Block(block) = reply else { return Err(UNEXPECTED_REPLY) };
            let found = block.certified.header.height;
            let is_requested = height.is_none_or(|height| height == found);
            require_condition(is_requested, "the block has another height than requested")?;
            let block = self.verifier.verify_block(block, include_entries)?;
            Ok((found >= min_height).then_some(block))
        };
        self.gather_replies(Query::Block { height, include_entries }, verify_reply).await
    }

    /// Returns the statement that more than `f` stake signs for the query at a recent height.
    pub async fn look_up_state(
        self: &Arc<Self>,
        create_query: impl Fn(Height) -> Query,
    ) -> Attempt<Statement> {
        // The upper end, because a Byzantine validator can then delay the answer but not make it
        // stale.
        self.look_up_signed_statement(create_query(*self.find_recent_heights().await?.end())).await
    }

    pub async fn look_up_signed_statement(self: &Arc<Self>, query: Query) -> Attempt<Statement> {
        self.collect_signatures(query, &mut Vec::new()).await
    }

    /// Acts as [`Self::look_up_signed_statement`], and appends the signature of each reply, whatever
    /// its statement.
    pub async fn collect_signatures(
        self: &Arc<Self>,
        query: Query,
        signatures: &mut Vec<(ValidatorIndex, Signature)>,
    ) -> Attempt<Statement> {
        let mut tally = StatementTally::new(self);
        let verify_reply = |index, reply| match reply {
            Reply::Signed(signed) => {
                signatures.push((index, signed.signature));
                tally.add_statement((index, query), *signed)
            }
            _ => Err(UNEXPECTED_REPLY),
        };
        // A height that is no longer retained only means that this attempt was slow.
        let attempt = self.query_validators(query, GapPolicy::AskAll, verify_reply).await;
        attempt.filter(|result| !matches!(result, Err(LookupError::NotRetained)))
    }

    /// Returns a range that holds an honest validator's committed height, raised to the highest
    /// height for which the client has verified a certificate.
    pub async fn find_recent_heights(self: &Arc<Self>) -> Option<RangeInclusive<Height>> {
        let tolerance =
            (HEIGHT_TOLERANCE_MS / self.get_context().parameters.block_interval_ms).max(1);
        let heights = self.find_agreed_range(tolerance, |status| status.committed_height.0).await?;
        let raise_height = |height| Height(height).max(self.verifier.get_highest_height());
        Some(raise_height(*heights.start())..=raise_height(*heights.end()))
    }

    /// Returns a range at most `tolerance` wide that holds the values of available validators
    /// with more than `f` stake, and so that of an honest one.
    pub async fn find_agreed_range(
        self: &Arc<Self>,
        tolerance: u64,
        get_value: impl Fn(&ValidatorStatus) -> u64,
    ) -> Option<RangeInclusive<u64>> {
        let mut values: Vec<(u64, ValidatorIndex)> = Vec::new();
        let verify_reply = |index: ValidatorIndex, reply| {
            let Reply::Status(status) = reply else { return Err(UNEXPECTED_REPLY) };
            if !status.is_current {
                self.get_link(index).record_failure("it is catching up or has no recent commit");
                return Ok(None);
            }
            values.push((get_value(&status), index));
            values.sort_unstable();
            let find_range_from = |start: usize| {
                let (lowest, mut agreeing) = (values[start].0, ValidatorMask::EMPTY);
                let near = values[start..].iter().take_while(|entry| entry.0 - lowest <= tolerance);
                near.copied().find_map(|(value, index)| {
                    agreeing |= ValidatorMask::from(index);
                    self.has_witness_stake(agreeing).then_some(lowest..=value)
                })
            };
            Ok((0..values.len()).rev().find_map(find_range_from))
        };
        self.gather_replies(Query::Status, verify_reply).await?.ok()
    }
}
