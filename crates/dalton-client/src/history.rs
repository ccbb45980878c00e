//! Ledger events, auction results and auction histories, from certified blocks.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use dalton_types::{
    AuctionId, BlockContent, ContentError, EventCertificate, Height, LedgerEvent,
    ProvenTransaction, PublicKey, RulesVersion, ValidatorMask,
};
use tokio::time::{sleep, timeout};

use crate::lookup::{Attempt, UNEXPECTED_REPLY};
use crate::protocol::{
    ARCHIVE_INDEX, Denial, MAX_TRANSACTIONS_PER_REPLY, NO_TRANSACTION_INDEX, Query, Reply,
    read_settlement_blocks,
};
use crate::validators::Validators;
use crate::verifier::{VerifyError, require_condition};
use crate::{Client, LookupError, StateAtHeight};

/// How long before the cutoff a client that waits for the result starts to follow blocks.
const FOLLOW_LEAD_MS: u64 = 2000;
/// Until then it polls the state this often, which is cheap enough for thousands of waiting bidders.
const CANCELLATION_CHECK_INTERVAL: Duration = Duration::from_secs(5);
const FIRST_CANCELLATION_CHECK_DELAY: Duration = Duration::from_millis(500);
/// A stream retries without end. After this long without a block, a lookup tests the cluster.
/// It also finds the result behind a proxy that buffers streams.
const OUTAGE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

impl Client {
    /// Returns the verified block at `height` with all its events and, if `include_transactions`
    /// is set, all its transactions, as far as the client may read them.
    pub async fn get_block_content(
        &self,
        height: Height,
        include_transactions: bool,
    ) -> Result<BlockContent, LookupError> {
        if height == Height(0) {
            return Err(LookupError::GenesisHeight);
        }
        let fetch_page = |first_index| {
            self.retry_lookup(move || self.get_validators().look_up_content(height, first_index))
        };
        let mut content = fetch_page(include_transactions.then_some(0)).await?;
        let count = if include_transactions { content.get_header().transaction_count } else { 0 };
        for first_index in (0..count).step_by(MAX_TRANSACTIONS_PER_REPLY as usize).skip(1) {
            content.transactions.extend(fetch_page(Some(first_index)).await?.transactions);
        }
        Ok(content)
    }

    /// Returns a certificate for each event of the block at `height` that `is_selected` accepts.
    pub async fn get_events(
        &self,
        height: Height,
        is_selected: impl Fn(&LedgerEvent) -> bool,
    ) -> Result<Vec<EventCertificate>, LookupError> {
        Ok(self.certify_events(&self.get_block_content(height, false).await?, is_selected))
    }

    /// Returns the certificate of the auction's [`LedgerEvent::AuctionFinished`].
    pub async fn get_auction_result(&self, id: AuctionId) -> Result<EventCertificate, LookupError> {
        self.fetch_outcome(id, None).await?.ok_or(LookupError::UnfinishedAuction(id))
    }

    /// As [`Self::get_auction_result`], but waits until the auction is settled or voided, however
    /// long that takes. It fails if the cluster gives no answer for `lookup_timeout`.
    pub async fn wait_for_auction_result(
        &self,
        id: AuctionId,
    ) -> Result<EventCertificate, LookupError> {
        let open_height = loop {
            let StateAtHeight { height, value } = self.get_sealed_auction(id).await?;
            let Some(auction) = value.filter(|auction| !auction.is_finished()) else {
                return self.get_auction_result(id).await;
            };
            let follow_ms = auction.summary.cutoff_ms.subtract_ms(FOLLOW_LEAD_MS);
            match follow_ms.get_ms_since(self.get_cluster_time().await?) {
                0 => break height,
                delay_ms => {
                    let delay = Duration::from_millis(delay_ms);
                    // The caller may have cancelled the auction itself, one block before the result.
                    let cancellation = self.poll_until_finished(id, FIRST_CANCELLATION_CHECK_DELAY);
                    if timeout(delay, cancellation).await.is_ok() {
                        return self.get_auction_result(id).await;
                    }
                }
            }
        };
        let mut stream = self.stream_blocks(open_height.add_blocks(1), false);
        // One validator's selection of a block's events can omit the result.
        let mut has_finished = pin!(self.poll_until_finished(id, CANCELLATION_CHECK_INTERVAL));
        loop {
            let poll_state = async {
                loop {
                    sleep(OUTAGE_CHECK_INTERVAL).await;
                    if self.get_sealed_auction(id).await?.value.is_none_or(|it| it.is_finished()) {
                        return Ok::<_, LookupError>(());
                    }
                }
            };
            let certified = tokio::select! {
                block = stream.read_block() => block?.certified,
                () = &mut has_finished => return self.get_auction_result(id).await,
                result = poll_state => {
                    result?;
                    return self.get_auction_result(id).await;
                }
            };
            let query = Query::BlockContent { height: certified.header.height, first_index: None };
            let look_up_events = || self.get_validators().gather_selections(query, |_| Ok(true));
            if !certified.header.has_events() {
                continue;
            }
            let certificate = match self.retry_lookup(look_up_events).await {
                Ok(block) => self.certify_events(&block, |it| it.is_result_of(id)).pop(),
                // The result is public, also where the reader gets no selection of the block.
                Err(
                    LookupError::Denied(_)
                    | LookupError::NotRetained
                    | LookupError::SigningFailed(_),
                ) => self.find_auction_result(id).await?,
                Err(error) => return Err(error),
            };
            if let Some(certificate) = certificate {
                return Ok(certificate);
            }
        }
    }

    async fn find_auction_result(
        &self,
        id: AuctionId,
    ) -> Result<Option<EventCertificate>, LookupError> {
        match self.get_auction_result(id).await {
            Err(LookupError::UnfinishedAuction(_)) => Ok(None),
            result => result.map(Some),
        }
    }

    /// Ignores failed lookups, because an outage before the cutoff does not delay the result.
    async fn poll_until_finished(&self, id: AuctionId, mut interval: Duration) {
        loop {
            sleep(interval).await;
            interval = (2 * interval).min(CANCELLATION_CHECK_INTERVAL);
            if let Ok(state) = self.get_sealed_auction(id).await
                && state.value.is_none_or(|auction| auction.is_finished())
            {
                return;
            }
        }
    }

    /// Returns the certificate of every [`LedgerEvent::BidderSettled`] of a finished auction, in
    /// ledger order. A voided auction has none. It is denied unless the client may read them all.
    pub async fn list_settlements(
        &self,
        id: AuctionId,
    ) -> Result<Vec<EventCertificate>, LookupError> {
        let load_block = |height| self.get_block_content(height, false);
        let result = self.get_auction_result(id).await?;
        let final_block = load_block(result.block.header.height).await?;
        let blocks = read_settlement_blocks(id, final_block, load_block).await?;
        let blocks = blocks.ok_or(LookupError::Denied(Denial::Forbidden))?;
        let certify_block = |block| self.certify_events(block, |event| event.is_settlement_of(id));
        Ok(blocks.iter().flat_map(certify_block).collect())
    }

    /// Returns the certificate of the bidder's opened bids and awards in a finished auction, or
    /// `None` if it had no bid in force at the cutoff.
    pub async fn get_settlement(
        &self,
        id: AuctionId,
        bidder: PublicKey,
    ) -> Result<Option<EventCertificate>, LookupError> {
        self.fetch_outcome(id, Some(bidder)).await
    }

    /// Returns every block of a finished auction, oldest first, with only that auction's events,
    /// bids and withdrawals.
    pub async fn get_auction_history(
        &self,
        id: AuctionId,
    ) -> Result<Vec<BlockContent>, LookupError> {
        let add_block = |blocks: &mut VecDeque<_>, block| {
            blocks.push_front(block);
            Ok(())
        };
        self.fold_auction_history(id, || Ok(VecDeque::new()), add_block).await.map(Vec::from)
    }

    /// Passes the blocks of [`Self::get_auction_history`] to `add_block`, newest first, and holds
    /// only one reply in memory. If their events or settlements do not match the result, it starts
    /// again once, with a new state from `create_state`.
    pub async fn fold_auction_history<State, Error: From<LookupError>>(
        &self,
        id: AuctionId,
        create_state: impl Fn() -> Result<State, Error>,
        add_block: impl Fn(&mut State, BlockContent) -> Result<(), Error>,
    ) -> Result<State, Error> {
        let final_height = self.find_final_height(id).await?;
        let is_refusal =
            |proven: &ProvenTransaction| !proven.inclusion.entry.result.is_accepted_in_auction();
        let mut is_second_pass = false;
        loop {
            let (mut state, mut events, mut auction) = (create_state()?, Vec::new(), None);
            let (mut next_height, mut settlement_count) = (final_height, 0);
            let mut revocations = Vec::new();
            loop {
                for mut block in self.fetch_history_page(id, next_height).await? {
                    // No result commits to the revocations of such a block.
                    let is_version_4 = block.time_votes.rules_version == RulesVersion::V4;
                    if block.check_auction_selection(id).is_err()
                        || (is_second_pass && block.transactions.iter().any(is_refusal))
                    {
                        block = self.get_block_content(block.get_header().height, true).await?;
                        block.retain_auction_transactions(id);
                    } else if (is_second_pass || is_version_4) && !block.has_all_events() {
                        let height = block.get_header().height;
                        block.merge_selection(self.get_block_content(height, false).await?);
                    }
                    let settlements =
                        block.get_events().iter().filter(|it| it.is_settlement_of(id));
                    settlement_count += settlements.count() as u32;
                    let entries = (block.transactions.iter())
                        .map(|it| it.transaction.create_event_entry(id, it.inclusion.entry.result));
                    events.extend(entries.rev().map(|entry| (entry, block.get_header().time_ms)));
                    revocations.extend(block.iter_revocations(id).rev());
                    auction = auction.or_else(|| block.find_finished_auction(id).copied());
                    next_height = block.find_previous_height(id);
                    // Nodes select by reader, but an audit file of these blocks goes to others.
                    block.retain_events(|event| event.get_auction_id() == Some(id));
                    add_block(&mut state, block)?;
                }
                if next_height.is_none() {
                    break;
                }
            }
            let events = events.into_iter().rev();
            revocations.reverse();
            if is_second_pass
                || auction.is_some_and(|auction| {
                    auction.summary.matches_events(events, &revocations)
                        && auction.get_result().is_none_or(|it| it.bidder_count == settlement_count)
                })
            {
                return Ok(state);
            }
            // A server has omitted a settlement or revocation, or replaced an event by an unrecorded refusal.
            is_second_pass = true;
        }
    }

    /// Returns `None` if the ledger does not hold the auction, which an archive still may.
    async fn find_final_height(&self, id: AuctionId) -> Result<Option<Height>, LookupError> {
        if self.get_validators().archives.are_sole_source() {
            return Ok(None);
        }
        match self.get_sealed_auction(id).await?.value {
            Some(auction) if !auction.is_finished() => Err(LookupError::UnfinishedAuction(id)),
            auction => Ok(auction.map(|auction| auction.last_activity_height)),
        }
    }

    /// Returns the settlement of `bidder`, or the result for `None`.
    async fn fetch_outcome(
        &self,
        auction_id: AuctionId,
        bidder: Option<PublicKey>,
    ) -> Result<Option<EventCertificate>, LookupError> {
        let final_height = self.find_final_height(auction_id).await?;
        let query = Query::AuctionOutcome { auction_id, final_height, bidder };
        let is_outcome = |event: &LedgerEvent| event.is_outcome_of(auction_id, bidder);
        let check_content = |content: &BlockContent| {
            let is_found = content.get_events().iter().any(is_outcome);
            let is_finished = content.find_finished_auction(auction_id).is_some();
            require_condition(is_found || is_finished, "the block lacks the auction's outcome")?;
            Ok(is_found)
        };
        let look_up = || self.get_validators().gather_selections(query, check_content);
        match self.retry_lookup(look_up).await {
            Err(LookupError::NotRetained) if final_height.is_none() => {
                Err(LookupError::UnknownAuction(auction_id))
            }
            result => Ok(self.certify_events(&result?, is_outcome).pop()),
        }
    }

    /// Returns at least one block.
    async fn fetch_history_page(
        &self,
        id: AuctionId,
        last_height: Option<Height>,
    ) -> Result<Vec<BlockContent>, LookupError> {
        match self.retry_lookup(|| self.get_validators().look_up_history(id, last_height)).await {
            Err(LookupError::NotRetained) if last_height.is_none() => {
                Err(LookupError::UnknownAuction(id))
            }
            result => result,
        }
    }

    fn certify_events(
        &self,
        block: &BlockContent,
        is_selected: impl Fn(&LedgerEvent) -> bool,
    ) -> Vec<EventCertificate> {
        let certificates = block.certify_events(&self.get_known_configurations(), is_selected);
        certificates.expect("the configuration of a verified block is known")
    }
}

impl Validators {
    pub async fn look_up_content(
        self: &Arc<Self>,
        height: Height,
        first_index: Option<u32>,
    ) -> Attempt<BlockContent> {
        let check_content = |content: &BlockContent| {
            let header = content.get_header();
            let expected_indexes = first_index.map_or(0..0, |first| {
                first
                    ..header.transaction_count.min(first.saturating_add(MAX_TRANSACTIONS_PER_REPLY))
            });
            let is_expected =
                |it: &ProvenTransaction| expected_indexes.contains(&it.inclusion.index);
            let is_requested =
                header.height == height && content.transactions.iter().all(is_expected);
            require_condition(is_requested, "the block or its transactions are not as requested")?;
            Ok(content.has_all_events() && content.transactions.len() == expected_indexes.len())
        };
        let has_reader = self.authenticator.reader.get().is_some();
        let first_index = first_index.or(has_reader.then_some(NO_TRANSACTION_INDEX));
        self.gather_selections(Query::BlockContent { height, first_index }, check_content).await
    }

    /// Returns the first block for which `check_content` is true. No proof shows that a selection
    /// is all that the reader may see, so otherwise it returns the union of the selections of more
    /// than `f` stake, or of all archives that answer with the block.
    async fn gather_selections(
        self: &Arc<Self>,
        query: Query,
        check_content: impl Fn(&BlockContent) -> Result<bool, VerifyError>,
    ) -> Attempt<BlockContent> {
        let (mut union, mut senders) = (None::<BlockContent>, ValidatorMask::EMPTY);
        let mut is_archived = false;
        let verify_reply = |index, reply| {
            let Reply::BlockContents(contents) = reply else { return Err(UNEXPECTED_REPLY) };
            let [content]: [_; 1] = contents.try_into().map_err(|_| UNEXPECTED_REPLY)?;
            let mut content = self.verifier.verify_content(content)?;
            if check_content(&content)? {
                return Ok(Some(content));
            }
            if let Some(earlier) = union.take() {
                content.merge_selection(earlier);
            }
            union = Some(content);
            match index {
                ARCHIVE_INDEX => is_archived = true,
                _ => senders |= ValidatorMask::from(index),
            }
            Ok(union.take_if(|_| self.has_witness_stake(senders)))
        };
        match self.gather_replies(query, verify_reply).await {
            Some(Err(LookupError::NotRetained)) if is_archived => union.map(Ok),
            attempt => attempt,
        }
    }

    async fn look_up_history(
        self: &Arc<Self>,
        auction_id: AuctionId,
        last_height: Option<Height>,
    ) -> Attempt<Vec<BlockContent>> {
        let verify_reply = |_, reply| {
            let Reply::BlockContents(contents) = reply else { return Err(UNEXPECTED_REPLY) };
            let mut blocks: Vec<BlockContent> = Vec::new();
            for content in contents {
                let content = self.verifier.verify_content(content)?;
                match content.check_auction_selection(auction_id) {
                    // The block is too large for this reply.
                    Err(ContentError::IncompleteAuctionEvents { found: 0, .. }) => {}
                    result => result?,
                }
                let height = content.get_header().height;
                let is_linked = match (blocks.last(), last_height) {
                    (Some(later), _) => later.find_previous_height(auction_id) == Some(height),
                    (None, Some(last_height)) => last_height == height,
                    (None, None) => content.find_finished_auction(auction_id).is_some(),
                };
                require_condition(is_linked, "a block of the auction's history is missing")?;
                blocks.push(content);
            }
            require_condition(!blocks.is_empty(), "the auction's history has no block")?;
            Ok(Some(blocks))
        };
        self.gather_replies(Query::AuctionHistory { auction_id, last_height }, verify_reply).await
    }
}
