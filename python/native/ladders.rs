//! Checking, sealing and opening ladders.

use dalton_client::approvals::OperationFile;
use dalton_client::{LadderDraft, LadderError, seal_proposed_ladders};
use dalton_types::{AuctionId, ChainId};
use pyo3::prelude::*;

use crate::bids::{convert_error, reseed_generator};
use crate::encoding::{format_json, parse_json};
use crate::errors::to_format_error;
use crate::keys::SigningKey;

#[pyfunction]
pub fn check_ladder_auctions(auction_ids: Vec<[u8; 32]>) -> PyResult<()> {
    let auction_ids = Vec::from_iter(auction_ids.into_iter().map(AuctionId));
    dalton_client::check_ladder_auctions(&auction_ids).map_err(to_format_error)
}

#[pyfunction]
pub fn list_step_statuses(draft: &str) -> PyResult<String> {
    Ok(format_json(parse_json::<LadderDraft>(draft)?.list_statuses()))
}

/// Returns the operation and the disclosures, of which only a proposal has any.
#[pyfunction]
pub fn seal_ladders(
    python: Python<'_>,
    key: &SigningKey,
    chain_id: [u8; 32],
    drafts: &str,
    is_proposal: bool,
) -> PyResult<String> {
    let (chain_id, mut drafts) = (ChainId(chain_id), parse_json::<Vec<LadderDraft>>(drafts)?);
    reseed_generator()?;
    let result = python.detach(|| match is_proposal {
        true => seal_proposed_ladders(&key.0, chain_id, &mut drafts),
        false => Ok((dalton_client::seal_ladders(&key.0, chain_id, &mut drafts)?, Vec::new())),
    });
    result.map(format_json).map_err(|error| match error {
        LadderError::Sealing(error) => convert_error(error),
        error => to_format_error(error),
    })
}

#[pyfunction]
pub fn open_proposed_ladders(file: &str) -> PyResult<String> {
    Ok(format_json(parse_json::<OperationFile>(file)?.open_ladders().map_err(to_format_error)?))
}
