//! Checking and sealing bids.

use dalton_auction::{CheckOrder, FinalBid, clear_bids};
use dalton_client::approvals::{BidDisclosure, OperationFile};
use dalton_sealing::SealingError;
use dalton_types::{AuctionId, BidContent, BidderLimits, ChainId, SealingKey};
use pyo3::exceptions::PyOSError;
use pyo3::prelude::*;

use crate::encoding::{format_json, parse_json};
use crate::errors::to_format_error;

/// Returns the status that the ledger would give each of one bidder's bids, funds aside.
#[pyfunction]
pub fn list_bid_statuses(terms: &str, contents: &str) -> PyResult<String> {
    let create_bid = |content| FinalBid { content: Some(content), ..FinalBid::default() };
    let bids = Vec::from_iter(parse_json::<Vec<BidContent>>(contents)?.into_iter().map(create_bid));
    let (terms, limits) = (parse_json(terms)?, [BidderLimits::default()]);
    Ok(format_json(clear_bids(&terms, CheckOrder::BestRate, &bids, &limits).statuses))
}

#[pyfunction]
pub fn open_proposed_bid(file: &str) -> PyResult<String> {
    Ok(format_json(parse_json::<OperationFile>(file)?.open_bid().map_err(to_format_error)?))
}

/// Forked processes would otherwise draw the same nonces.
pub fn reseed_generator() -> PyResult<()> {
    rand::rng().reseed().map_err(|error| PyOSError::new_err(error.to_string()))
}

pub fn convert_error(error: SealingError) -> PyErr {
    match error {
        SealingError::SecretUnavailable(_) => PyOSError::new_err(error.to_string()),
        SealingError::InvalidSealingKey(_) | SealingError::TooManySteps(_) => {
            to_format_error(error)
        }
    }
}

#[pyclass(frozen)]
pub struct BidSealer(dalton_sealing::BidSealer);

#[pymethods]
impl BidSealer {
    #[new]
    fn new(
        python: Python<'_>,
        key: &crate::keys::SigningKey,
        chain_id: [u8; 32],
        auction_id: [u8; 32],
        sealing_key: [u8; 48],
    ) -> PyResult<Self> {
        // The pairing takes most of the time, so threads can seal for several bidders at once.
        let sealer = python.detach(|| {
            dalton_sealing::BidSealer::new(
                &key.0,
                ChainId(chain_id),
                AuctionId(auction_id),
                &SealingKey(sealing_key),
            )
        });
        sealer.map(Self).map_err(convert_error)
    }

    /// Also returns the disclosure for the proposals' files.
    #[staticmethod]
    fn for_proposals(
        python: Python<'_>,
        key: &crate::keys::SigningKey,
        chain_id: [u8; 32],
        auction_id: [u8; 32],
        sealing_key: [u8; 48],
    ) -> PyResult<(Self, String)> {
        let (chain_id, auction_id) = (ChainId(chain_id), AuctionId(auction_id));
        let create_sealer = || {
            let disclosure =
                BidDisclosure::derive(&key.0, chain_id, auction_id, SealingKey(sealing_key))?;
            let sealer = disclosure.create_sealer(key.0.account, chain_id, auction_id)?;
            Ok((Self(sealer), format_json(disclosure)))
        };
        python.detach(create_sealer).map_err(convert_error)
    }

    fn seal_bid(&self, bid_id: u32, version: u32, plaintext: [u8; 32]) -> PyResult<Vec<u8>> {
        reseed_generator()?;
        Ok(self.0.seal_bid(bid_id, version, &plaintext))
    }

    fn seal_ladder(&self, version: u32, plaintext: &[u8]) -> PyResult<Vec<u8>> {
        reseed_generator()?;
        Ok(self.0.seal_plaintext(None, version, plaintext, rand::random()))
    }

    fn seal_content(
        &self,
        bid_id: u32,
        version: u32,
        amount_cents: u64,
        rate_ppm: Option<i32>,
    ) -> PyResult<Vec<u8>> {
        self.seal_bid(bid_id, version, BidContent { amount_cents, rate_ppm }.to_plaintext())
    }
}
