//! The checks of one block that need no ledger state.

use dalton_consensus::block_rule::{Derivation, are_votes_eligible};
use dalton_types::{
    BlockHeader, BlockRecord, CertificateError, ChainContext, CommittedBlock, ConfigurationChain,
    Digest, Height, TimeVoteError, Timestamp, check_batches, restrict_batches,
};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BlockError {
    #[error("it is not the child of the block at height {0}")]
    NotChild(Height),
    #[error(transparent)]
    InvalidCertificate(#[from] CertificateError),
    #[error(transparent)]
    InvalidTimeVotes(#[from] TimeVoteError),
    #[error("a time vote is not eligible after the parent's time {0}")]
    IneligibleTimeVote(Timestamp),
    #[error("its time is {found}, but its time votes give {expected}")]
    WrongMedian { found: Timestamp, expected: Timestamp },
    #[error("it holds a batch that too little stake listed before the block's time")]
    UnsupportedBatch,
    #[error("the validity of a batch disagrees with the signatures of its transactions")]
    WrongBatchValidity,
    #[error("it is larger than 2 GiB")]
    Oversized,
}

/// Verifies that `record` is of the certified child of `parent`, and follows the time rule.
pub fn verify_block(
    configurations: &ConfigurationChain,
    parent: &BlockHeader,
    record: &BlockRecord,
) -> Result<(), BlockError> {
    check_parent(parent, &record.header)?;
    verify_votes(configurations.find_header_context(&record.header)?, parent.time_ms, record)
}

/// Returns what a partial window has in place of the lost parent of `child`.
pub(crate) fn create_placeholder_parent(child: &BlockHeader) -> BlockHeader {
    let height = child.height.subtract_blocks(1);
    BlockHeader { height, configuration_hash: Digest::ZERO, ..child.clone() }
}

pub(crate) fn is_placeholder(header: &BlockHeader) -> bool {
    header.configuration_hash == Digest::ZERO
}

pub(crate) fn check_parent(parent: &BlockHeader, header: &BlockHeader) -> Result<(), BlockError> {
    let is_child = header.height == parent.height.add_blocks(1)
        && header.parent_hash == parent.get_hash()
        && header.time_ms > parent.time_ms
        && header.configuration_hash == parent.next_configuration_hash;
    let is_valid = is_child || *parent == create_placeholder_parent(header);
    is_valid.then_some(()).ok_or(BlockError::NotChild(parent.height))
}

pub(crate) fn verify_votes(
    context: &ChainContext,
    parent_time_ms: Timestamp,
    record: &BlockRecord,
) -> Result<(), BlockError> {
    record.proof.verify(context, &record.header)?;
    record.time_votes.verify_committed(context)?;
    // Of the parents that `check_parent` accepts, only a placeholder has the time of its child.
    if parent_time_ms != record.header.time_ms
        && !are_votes_eligible(context, &record.time_votes, parent_time_ms)
    {
        return Err(BlockError::IneligibleTimeVote(parent_time_ms));
    }
    let Derivation { time_ms, supported_batches, .. } =
        Derivation::from_block_votes(context, &record.time_votes);
    if time_ms != record.header.time_ms {
        return Err(BlockError::WrongMedian { found: record.header.time_ms, expected: time_ms });
    }
    let are_supported =
        record.batches.iter().all(|batch| supported_batches.binary_search(&batch.id).is_ok());
    are_supported.then_some(()).ok_or(BlockError::UnsupportedBatch)
}

/// Verifies that the block marks as valid exactly the batches whose transactions are.
pub(crate) fn verify_client_signatures(
    context: &ChainContext,
    block: &CommittedBlock,
) -> Result<(), BlockError> {
    let decoded = block.body.batches.iter().zip(&block.batches).map(|(checked, batch)| {
        if checked.transactions.is_some() {
            checked.clone()
        } else {
            batch.decode(context.chain_id)
        }
    });
    let BlockRecord { header, time_votes, .. } = &block.record;
    let checked = check_batches(context, decoded.collect());
    let checked = restrict_batches(checked, time_votes.rules_version, Some(header.batches_hash));
    let is_equal =
        checked.iter().map(dalton_types::BlockBatch::from).eq(block.record.batches.iter().copied());
    is_equal.then_some(()).ok_or(BlockError::WrongBatchValidity)
}

#[cfg(test)]
mod tests {
    use dalton_types::testing::TestChain;
    use dalton_types::{AuctionId, LoanId, Operation, RulesVersion};

    use super::*;

    #[test]
    fn a_batch_is_valid_only_under_rules_that_know_its_encoding() {
        let chain = TestChain::new(&[1; 4], 1);
        for rules_version in [RulesVersion::V1, RulesVersion::V2] {
            for is_valid in [false, true] {
                let block = chain.commit_version_2_operation(rules_version, is_valid);
                let is_accepted = verify_client_signatures(&chain.context, &block).is_ok();
                assert_eq!(is_accepted, is_valid == (rules_version == RulesVersion::V2));
            }
        }
    }

    #[test]
    fn only_rules_version_1_may_void_a_batch_for_an_encoding_of_release_0_2_0() {
        let chain = TestChain::new(&[1; 4], 1);
        let loan_id = LoanId { auction_id: AuctionId::ZERO, index: 0 };
        let operation = Operation::RepayLoan { loan_id, principal_cents: None };
        let is_accepted = |operation: &Operation, rules_version, is_valid| {
            let block = chain.commit_first_operation(operation.clone(), rules_version, is_valid);
            verify_client_signatures(&chain.context, &block).is_ok()
        };
        assert!(is_accepted(&operation, RulesVersion::V1, false));
        assert!(is_accepted(&operation, RulesVersion::V1, true));
        assert!(!is_accepted(&operation, RulesVersion::V2, false));
        let rejoin = Operation::Rejoin { incarnation: dalton_types::Nonce::ZERO };
        assert!(!is_accepted(&rejoin, RulesVersion::V1, false));
    }
}
