//! The outcome of a finished auction, from the ledger events of its blocks.

use std::collections::BTreeMap;
use std::sync::Arc;

use dalton_client_protocol::{
    ARCHIVE_INDEX, Denial, Query, QueryError, StateAnswer, StateQuery, Statement,
    read_settlement_blocks,
};
use dalton_types::{
    AuctionId, BidOutcome, BlockContent, Direction, EventCertificate, EventStatus, LedgerEvent,
    PublicKey,
};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::transactions::KnownConfiguration;
use crate::Adapter;
use crate::error::{ApiError, ErrorCode};
use crate::session::describe_unexpected_response;

impl Adapter {
    /// Returns the block with the settlement of `bidder`, or else with the result.
    async fn load_outcome(
        &self,
        auction_id: AuctionId,
        bidder: Option<PublicKey>,
    ) -> Result<BlockContent, ApiError> {
        let create_query =
            |final_height| Query::AuctionOutcome { auction_id, final_height, bidder };
        let state = self.query_state(StateQuery::SealedAuction(auction_id), None).await;
        let state_error = state.as_ref().err().cloned();
        if let Ok(Statement::State { answer: StateAnswer::SealedAuctions(auctions), .. }) =
            state.map(|answer| answer.statement)
            && let Some(auction) = auctions.first()
        {
            if !auction.is_finished() {
                let message = format!("auction {auction_id} is neither settled nor voided yet");
                return Err(ErrorCode::AuctionNotFinished.with_message(message));
            }
            return self.load_content(create_query(Some(auction.last_activity_height))).await;
        }
        // An archive has no state, but it finds an auction by its id. So does a validator that is
        // not current, if the auction is finished.
        let is_validator = self.config.validator != ARCHIVE_INDEX;
        self.load_content(create_query(None)).await.map_err(|error| match state_error {
            Some(state_error) if is_validator && error.code == ErrorCode::NotRetained => {
                ErrorCode::Unavailable.with_message(state_error.message)
            }
            _ => error,
        })
    }

    async fn load_settlement_blocks(&self, id: AuctionId) -> Result<Vec<BlockContent>, ApiError> {
        let final_height = self.load_outcome(id, None).await?.get_header().height;
        let load_events = |height| self.load_events(height);
        let blocks =
            read_settlement_blocks(id, load_events(final_height).await?, load_events).await?;
        let denial = if self.login.is_some() { Denial::Forbidden } else { Denial::KeyRequired };
        Ok(blocks.ok_or(QueryError::Denied(denial))?)
    }

    async fn certify_outcome(
        &self,
        id: AuctionId,
        bidder: Option<PublicKey>,
        known: KnownConfiguration,
    ) -> Result<Option<EventCertificate>, ApiError> {
        let block = self.load_outcome(id, bidder).await?;
        let is_selected = |event: &LedgerEvent| event.is_outcome_of(id, bidder);
        let certificates =
            block.certify_events(&self.config.configurations.get_chain(), is_selected);
        let certificate =
            certificates.map_err(|error| ErrorCode::Unavailable.with_message(error))?.pop();
        Ok(certificate.map(|it| EventCertificate {
            configurations: known.omit_proofs(it.configurations),
            ..it
        }))
    }
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ResultParameters {
    auction_id: AuctionId,
    #[serde(default)]
    known_configuration: KnownConfiguration,
}

#[derive(Serialize, JsonSchema)]
pub struct ResultAnswer {
    /// Of the event `auction_finished`.
    certificate: EventCertificate,
}

pub async fn get_result(
    adapter: Arc<Adapter>,
    ResultParameters { auction_id, known_configuration }: ResultParameters,
) -> Result<ResultAnswer, ApiError> {
    let certificate = adapter.certify_outcome(auction_id, None, known_configuration).await?;
    Ok(ResultAnswer { certificate: certificate.ok_or_else(describe_unexpected_response)? })
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct SettlementParameters {
    auction_id: AuctionId,
    bidder: PublicKey,
    #[serde(default)]
    known_configuration: KnownConfiguration,
}

#[derive(Serialize, JsonSchema)]
pub struct SettlementAnswer {
    /// Of the event `bidder_settled`. Null, which is unproven, if the auction is voided or the
    /// bidder had no bid in force at the cutoff.
    certificate: Option<EventCertificate>,
}

pub async fn get_settlement(
    adapter: Arc<Adapter>,
    SettlementParameters { auction_id, bidder, known_configuration }: SettlementParameters,
) -> Result<SettlementAnswer, ApiError> {
    Ok(SettlementAnswer {
        certificate: adapter.certify_outcome(auction_id, Some(bidder), known_configuration).await?,
    })
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct DemandParameters {
    auction_id: AuctionId,
}

#[derive(Serialize, JsonSchema)]
pub struct DemandAnswer {
    /// The valid bids, in the order in which they are filled.
    levels: Vec<DemandLevel>,
}

#[derive(Debug, Default, PartialEq, Eq, Serialize, JsonSchema)]
struct DemandLevel {
    /// Null for the noncompetitive bids.
    rate_ppm: Option<i32>,
    bid_count: u32,
    bid_cents: u128,
    awarded_cents: u128,
}

pub async fn get_demand(
    adapter: Arc<Adapter>,
    DemandParameters { auction_id }: DemandParameters,
) -> Result<DemandAnswer, ApiError> {
    let blocks = adapter.load_settlement_blocks(auction_id).await?;
    let events = blocks.iter().flat_map(BlockContent::get_events);
    let result = events.clone().find(|event| event.is_result_of(auction_id));
    let auction =
        result.and_then(LedgerEvent::get_auction).ok_or_else(describe_unexpected_response)?;
    let settlements = events.filter(|event| event.is_settlement_of(auction_id));
    let bids =
        settlements.filter_map(LedgerEvent::get_settlement).flat_map(|settlement| &settlement.bids);
    Ok(DemandAnswer { levels: sum_levels(bids, auction.terms.clearing.direction) })
}

fn sum_levels<'a>(
    bids: impl Iterator<Item = &'a BidOutcome>,
    direction: Direction,
) -> Vec<DemandLevel> {
    let sign = if direction == Direction::LowestRateFirst { 1 } else { -1 };
    let mut levels = BTreeMap::<_, DemandLevel>::new();
    for bid in bids.filter(|bid| bid.status == EventStatus::Valid) {
        let Some(content) = bid.content else { continue };
        let level = levels.entry(content.rate_ppm.map(|rate| sign * i64::from(rate))).or_default();
        level.rate_ppm = content.rate_ppm;
        level.bid_count += 1;
        level.bid_cents += u128::from(content.amount_cents);
        level.awarded_cents += u128::from(bid.award.map_or(0, |award| award.amount_cents));
    }
    levels.into_values().collect()
}

#[cfg(test)]
mod tests {
    use dalton_types::{BidAward, BidContent};

    use super::*;

    #[test]
    fn levels_sum_valid_bids_in_the_order_of_filling() {
        let create_bid = |(rate_ppm, status)| BidOutcome {
            bid_id: 0,
            version: 1,
            content: Some(BidContent { amount_cents: u64::MAX, rate_ppm }),
            status,
            award: Some(BidAward { amount_cents: 5, rate_ppm: 0 }),
        };
        let valid = [Some(7), Some(-3), None, Some(7)].map(|rate| (rate, EventStatus::Valid));
        let bids: Vec<_> = valid
            .into_iter()
            .chain([(Some(1), EventStatus::InvalidRateTick)])
            .map(create_bid)
            .collect();
        let levels = sum_levels(bids.iter(), Direction::HighestRateFirst);
        let bid_cents = 2 * u128::from(u64::MAX);
        assert_eq!(
            levels[1],
            DemandLevel { rate_ppm: Some(7), bid_count: 2, bid_cents, awarded_cents: 10 }
        );
        let list_rates =
            |levels: Vec<DemandLevel>| Vec::from_iter(levels.iter().map(|level| level.rate_ppm));
        assert_eq!(list_rates(levels), [None, Some(7), Some(-3)]);
        assert_eq!(
            list_rates(sum_levels(bids.iter(), Direction::LowestRateFirst)),
            [None, Some(-3), Some(7)]
        );
    }
}
