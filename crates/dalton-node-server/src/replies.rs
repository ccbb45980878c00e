//! The replies that validators and archive nodes build alike.

use dalton_client_protocol::{CommittedTransaction, MAX_PROOFS_PER_REPLY, Reply};
use dalton_types::{CommittedBlock, TransactionCertificate};

use crate::certify_header;

pub fn list_configurations(chain: &dalton_types::ConfigurationChain, after_number: u64) -> Reply {
    let proofs = chain.get_proofs().get(after_number as usize..).unwrap_or_default();
    Reply::Configurations(proofs.iter().take(MAX_PROOFS_PER_REPLY).cloned().collect())
}

/// `index` must be a position in `block`.
pub fn create_committed_transaction(
    block: &CommittedBlock,
    index: u32,
) -> Box<CommittedTransaction> {
    let transaction = block.iter_positioned_transactions().nth(index as usize).cloned();
    let (transaction, inclusion) =
        transaction.zip(block.body.prove_entry(index)).expect("the block has this index");
    let certificate = TransactionCertificate::new(certify_header(block).into(), inclusion);
    Box::new(CommittedTransaction { certificate, transaction })
}
