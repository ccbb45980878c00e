//! Sealed auctions and loans, from the ledger state.

use std::time::Duration;

use dalton_sealing::{BidSealer, SealingError};
use dalton_types::{
    AuctionId, BidContent, BidSigner, ChainId, CutoffHold, Height, Loan, LoanId, OpenBid,
    Operation, PublicKey, RulesVersion, SealedAuction,
};
use futures_util::future::join_all;
use tokio::time::Instant;

use crate::approvals::{AuctionProof, BidDisclosure, StatementSignature};
use crate::protocol::{
    AuctionCursor, PAGE_LENGTH, Query, Reply, StateAnswer, StateQuery, Statement,
};
use crate::{Client, LookupError, StateAtHeight};

/// How long before the cutoff an honest validator must accept a bid for it to count whoever leads,
/// with round trips of up to 325 ms between validators.
pub const SAFE_LEAD: Duration = Duration::from_millis(250);

/// How long an [`AuctionProof`] that is sufficient waits for the other validators' signatures.
const SPARE_SIGNATURE_TIMEOUT: Duration = Duration::from_secs(1);

/// A validator allows 64 unanswered queries per connection, which other lookups share.
const MAX_CONCURRENT_QUERIES: usize = 48;

/// A bid before it is sealed. It replaces the bidder's bid with this `bid_id` and a lower `version`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bid {
    pub bid_id: u32,
    pub version: u32,
    pub content: BidContent,
}

/// Returns one operation per bid. `auction` must come from [`Client::get_sealed_auction`] or a
/// verified event: whoever chooses its `sealing_key` can read the bids.
///
/// An operation does not expire, but its transaction does: seal at any time, and sign when sending.
pub fn seal_bids(
    bidder: &dyn BidSigner,
    chain_id: ChainId,
    auction: &SealedAuction,
    bids: &[Bid],
) -> Result<Vec<Operation>, SealingError> {
    let auction_id = auction.summary.id;
    let sealer = BidSealer::new(bidder, chain_id, auction_id, &auction.sealing_key)?;
    Ok(bids.iter().map(|bid| seal_bid(&sealer, auction_id, bid)).collect())
}

/// Acts as [`seal_bids`], for proposals. Their files need the disclosure and the result of
/// [`Client::prove_sealed_auction`], or no owner approves them.
pub fn seal_proposed_bids(
    bidder: &dyn BidSigner,
    chain_id: ChainId,
    auction: &SealedAuction,
    bids: &[Bid],
) -> Result<(Vec<Operation>, BidDisclosure), SealingError> {
    let (auction_id, sealing_key) = (auction.summary.id, auction.sealing_key);
    let disclosure = BidDisclosure::derive(bidder, chain_id, auction_id, sealing_key)?;
    let sealer = disclosure.create_sealer(bidder.get_account(), chain_id, auction_id)?;
    Ok((bids.iter().map(|bid| seal_bid(&sealer, auction_id, bid)).collect(), disclosure))
}

fn seal_bid(sealer: &BidSealer, auction_id: AuctionId, bid: &Bid) -> Operation {
    let Bid { bid_id, version, content } = *bid;
    let payload = sealer.seal_bid(bid_id, version, &content.to_plaintext());
    Operation::Bid { auction_id, bid_id, version, payload }
}

/// Part of a list in the ledger state, signed by more than `f` stake.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
pub struct Page<T> {
    pub height: Height,
    /// Fewer than [`crate::protocol::PAGE_LENGTH`] end the list.
    pub items: Vec<T>,
}

impl<T> Page<T> {
    pub(crate) fn into_state(mut self) -> StateAtHeight<T> {
        StateAtHeight { height: self.height, value: self.items.pop() }
    }
}

impl Client {
    /// Returns the terms, phase and sealing key, as more than `f` stake signed them. The height is
    /// chosen as in [`Self::get_account`].
    ///
    /// It also measures the cluster time, so that sealing, signing and submitting a bid with the
    /// result need no further lookup.
    pub async fn get_sealed_auction(
        &self,
        auction_id: AuctionId,
    ) -> Result<StateAtHeight<SealedAuction>, LookupError> {
        self.0.clock.start_refreshing();
        Ok(self.query_auctions(StateQuery::SealedAuction(auction_id)).await?.into_state())
    }

    /// As [`Self::get_sealed_auction`], but `None` holds for a block later than this call, so an
    /// auction that another client has just created is found.
    pub async fn find_sealed_auction(
        &self,
        auction_id: AuctionId,
    ) -> Result<Option<SealedAuction>, LookupError> {
        self.confirm_absence(|| async { Ok(self.get_sealed_auction(auction_id).await?.value) })
            .await
    }

    /// As [`Self::find_sealed_auction`], with the signatures that let another party verify it offline.
    /// It has those of all responsive validators, so that it outlasts changes of stakes and keys.
    pub async fn prove_sealed_auction(
        &self,
        auction_id: AuctionId,
    ) -> Result<Option<AuctionProof>, LookupError> {
        let look_up_proof = || async {
            let (validators, mut signatures) = (self.get_validators(), Vec::new());
            let height = *validators.find_recent_heights().await?.end();
            let query = Query::State { query: StateQuery::SealedAuction(auction_id), height };
            let auction = match validators.collect_signatures(query, &mut signatures).await? {
                Ok(Statement::State { answer: StateAnswer::SealedAuctions(mut list), .. }) => {
                    list.pop()
                }
                result => return result.err().map(Err),
            };
            let Some(auction) = auction else { return Some(Ok(None)) };
            let signatures = (signatures.into_iter())
                .map(|(validator, signature)| StatementSignature { validator, signature })
                .collect();
            let configurations = validators.configurations.get_chain().get_proofs().clone();
            let proof = AuctionProof { auction, height, signatures, configurations };
            // It fails if the signers have changed since they answered.
            proof.verify(&validators.configurations).ok().map(|()| Ok(Some(proof)))
        };
        let mut proof = self.confirm_absence(|| self.retry_state_lookup(look_up_proof)).await?;
        if let Some(proof) = &mut proof {
            self.add_spare_signatures(proof).await;
        }
        Ok(proof)
    }

    /// A signature that is invalid, or of another statement, counts for nothing in [`AuctionProof::verify`].
    async fn add_spare_signatures(&self, proof: &mut AuctionProof) {
        let validators = self.get_validators();
        let mut recipients = validators.rank_validators();
        recipients.retain(|&index| proof.signatures.iter().all(|it| it.validator != index));
        let query = StateQuery::SealedAuction(proof.auction.summary.id);
        let query = Query::State { query, height: proof.height };
        let timeout = SPARE_SIGNATURE_TIMEOUT.min(self.0.lookup_timeout / 4);
        for (validator, reply) in validators.broadcast_query(query, recipients, timeout).await {
            if let Reply::Signed(signed) = reply {
                proof
                    .signatures
                    .push(StatementSignature { validator, signature: signed.signature });
            }
        }
    }

    /// Repeats a lookup that finds nothing, after a block later than this call.
    async fn confirm_absence<T, F: Future<Output = Result<Option<T>, LookupError>>>(
        &self,
        look_up_value: impl Fn() -> F,
    ) -> Result<Option<T>, LookupError> {
        if let Some(value) = look_up_value().await? {
            return Ok(Some(value));
        }
        self.wait_for_current_block().await?;
        look_up_value().await
    }

    /// Lists every sealed auction that the ledger holds throughout the call, latest cutoff first.
    pub async fn list_all_sealed_auctions(&self) -> Result<Vec<SealedAuction>, LookupError> {
        // An open auction's cutoff can move, so all pages up to the first closed one need one height.
        let look_up_open_pages = || async {
            let validators = self.get_validators();
            let height = *validators.find_recent_heights().await?.end();
            let mut auctions = Vec::<SealedAuction>::new();
            loop {
                let query = StateQuery::SealedAuctions { after: auctions.last().map(Into::into) };
                match validators.look_up_signed_statement(Query::State { query, height }).await? {
                    Ok(Statement::State { answer: StateAnswer::SealedAuctions(page), .. }) => {
                        auctions.extend(&page);
                        let has_more = page.len() == PAGE_LENGTH;
                        if !has_more || page.iter().any(|it| it.summary.closing.is_some()) {
                            return Some(Ok((auctions, has_more)));
                        }
                    }
                    result => return result.err().map(Err),
                }
            }
        };
        let (mut auctions, mut has_more) = self.retry_state_lookup(look_up_open_pages).await?;
        while has_more {
            let page = self.list_sealed_auctions(auctions.last().map(Into::into)).await?.items;
            has_more = page.len() == PAGE_LENGTH;
            auctions.extend(page);
        }
        Ok(auctions)
    }

    /// Returns the open auctions whose cutoffs a halt will move. Before rules version 5 it returns none,
    /// because a validator may run a release without this query.
    pub async fn list_cutoff_holds(&self) -> Result<Vec<CutoffHold>, LookupError> {
        if self.get_block(None, false).await?.time_votes.rules_version < RulesVersion::V5 {
            return Ok(Vec::new());
        }
        let page = self.query_state(StateQuery::HeldCutoffs, |answer| match answer {
            StateAnswer::HeldCutoffs(holds) => Some(holds),
            _ => None,
        });
        Ok(page.await?.items)
    }

    /// Returns one page of [`Self::list_all_sealed_auctions`]. An auction whose cutoff moves
    /// between two calls can be on neither page.
    pub async fn list_sealed_auctions(
        &self,
        after: Option<AuctionCursor>,
    ) -> Result<Page<SealedAuction>, LookupError> {
        self.query_auctions(StateQuery::SealedAuctions { after }).await
    }

    /// Returns the id and version of all of the bidder's single bids, or none if the auction is not open.
    pub async fn list_open_bids(
        &self,
        auction_id: AuctionId,
        bidder: PublicKey,
    ) -> Result<Vec<OpenBid>, LookupError> {
        let page =
            self.query_state(StateQuery::OpenBids { auction_id, bidder }, |answer| match answer {
                StateAnswer::OpenBids(bids) => Some(bids),
                _ => None,
            });
        Ok(page.await?.items)
    }

    /// Returns what [`Self::get_sealed_auction`] and [`Self::list_open_bids`] do, at one height.
    pub async fn get_auction_with_bids(
        &self,
        auction_id: AuctionId,
        bidder: PublicKey,
    ) -> Result<(StateAtHeight<SealedAuction>, Vec<OpenBid>), LookupError> {
        let queries =
            [StateQuery::SealedAuction(auction_id), StateQuery::OpenBids { auction_id, bidder }];
        let (height, answers) = self.query_states(&queries).await?;
        let [StateAnswer::SealedAuctions(auctions), StateAnswer::OpenBids(bids)] = &answers[..]
        else {
            unreachable!("an honest validator has signed each answer");
        };
        Ok((StateAtHeight { height, value: auctions.first().copied() }, bids.clone()))
    }

    /// As [`Self::list_open_bids`], but first waits for a block that closes after this call, so that
    /// the list reflects what another client has just got certified.
    pub async fn list_current_bids(
        &self,
        auction_id: AuctionId,
        bidder: PublicKey,
    ) -> Result<Vec<OpenBid>, LookupError> {
        self.wait_for_current_block().await?;
        self.list_open_bids(auction_id, bidder).await
    }

    /// Returns the operation that withdraws every version of a bid, or `None` if `bidder` has no
    /// such bid in force in an open auction.
    ///
    /// The ledger applies a withdrawal of any id, because it can precede its bid. Without this
    /// lookup, a wrong `bid_id` would succeed and leave the intended bid in force.
    pub async fn prepare_withdrawal(
        &self,
        auction_id: AuctionId,
        bidder: PublicKey,
        bid_id: u32,
    ) -> Result<Option<Operation>, LookupError> {
        self.0.clock.start_refreshing();
        let has_bid =
            |bids: Vec<OpenBid>| bids.iter().any(|bid| bid.bid_id == bid_id && !bid.is_withdrawn);
        let is_in_force = has_bid(self.list_open_bids(auction_id, bidder).await?)
            || has_bid(self.list_current_bids(auction_id, bidder).await?);
        Ok(is_in_force.then_some(Operation::WithdrawBid { auction_id, bid_id, version: u32::MAX }))
    }

    /// Returns the loan with its interest up to the time of the block at the returned height.
    pub async fn get_loan(&self, loan_id: LoanId) -> Result<StateAtHeight<Loan>, LookupError> {
        Ok(self.query_loans(StateQuery::Loan(loan_id)).await?.into_state())
    }

    /// Lists the loans of which `account` is the lender or the borrower, in ascending order of id.
    pub async fn list_loans(
        &self,
        account: PublicKey,
        after: Option<LoanId>,
    ) -> Result<Page<Loan>, LookupError> {
        self.query_loans(StateQuery::Loans { account, after }).await
    }

    /// Returns how long before a cutoff this client must send a bid for it to count in a timely
    /// cluster: [`SAFE_LEAD`] plus a measured round trip to validators with more than `f` stake.
    pub async fn measure_safe_lead(&self) -> Result<Duration, LookupError> {
        let measure_round_trip = || async {
            let started_at = Instant::now();
            self.get_validators().find_recent_heights().await.map(|_| Ok(started_at.elapsed()))
        };
        Ok(SAFE_LEAD + self.retry_state_lookup(measure_round_trip).await?)
    }

    async fn query_auctions(&self, query: StateQuery) -> Result<Page<SealedAuction>, LookupError> {
        self.query_state(query, |answer| match answer {
            StateAnswer::SealedAuctions(auctions) => Some(auctions),
            _ => None,
        })
        .await
    }

    async fn query_loans(&self, query: StateQuery) -> Result<Page<Loan>, LookupError> {
        self.query_state(query, |answer| match answer {
            StateAnswer::Loans(loans) => Some(loans),
            _ => None,
        })
        .await
    }

    /// Returns the answers to `queries` at one height, in their order.
    pub(crate) async fn query_states(
        &self,
        queries: &[StateQuery],
    ) -> Result<(Height, Vec<StateAnswer>), LookupError> {
        self.retry_state_lookup(|| async {
            let validators = self.get_validators();
            let height = *validators.find_recent_heights().await?.end();
            let mut answers = Vec::new();
            for chunk in queries.chunks(MAX_CONCURRENT_QUERIES) {
                let look_up_statement =
                    |&query| validators.look_up_signed_statement(Query::State { query, height });
                let mut attempts = join_all(chunk.iter().map(look_up_statement)).await;
                // An error is final, even if another query needs a further attempt.
                attempts.sort_by_key(|attempt| !matches!(attempt, Some(Err(_))));
                for attempt in attempts {
                    match attempt? {
                        Ok(Statement::State { answer, .. }) => answers.push(answer),
                        result => return result.err().map(Err),
                    }
                }
            }
            Some(Ok((height, answers)))
        })
        .await
    }

    pub(crate) async fn query_state<T>(
        &self,
        query: StateQuery,
        unwrap_answer: fn(StateAnswer) -> Option<Vec<T>>,
    ) -> Result<Page<T>, LookupError> {
        self.retry_state_lookup(|| async {
            let create_query = |height| Query::State { query, height };
            let statement = match self.get_validators().look_up_state(create_query).await? {
                Ok(statement) => statement,
                Err(error) => return Some(Err(error)),
            };
            let Statement::State { height, answer, .. } = statement else { return None };
            Some(Ok(Page { height, items: unwrap_answer(answer)? }))
        })
        .await
    }
}
