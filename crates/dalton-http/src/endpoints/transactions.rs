//! The status of a transaction.

use std::sync::Arc;

use dalton_client_protocol::{CommittedTransaction, Query, Reply};
use dalton_types::{
    CertifiedHeader, ConfigurationProof, Transaction, TransactionCertificate, TransactionId,
};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::state::StatementAnswer;
use crate::Adapter;
use crate::error::{ApiError, ErrorCode};

/// The number of a configuration whose proofs the client holds. Certificates omit the proofs up to it.
#[derive(Clone, Copy, Default, Deserialize, JsonSchema)]
pub struct KnownConfiguration(u32);

impl KnownConfiguration {
    /// `proofs` must start at genesis.
    pub fn omit_proofs(self, proofs: Arc<[ConfigurationProof]>) -> Arc<[ConfigurationProof]> {
        match self.0 as usize {
            0 => proofs,
            known_count => proofs.get(known_count..).unwrap_or_default().into(),
        }
    }
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct TransactionParameters {
    id: TransactionId,
    #[serde(default)]
    known_configuration: KnownConfiguration,
}

#[derive(Serialize, JsonSchema)]
#[serde(tag = "status", rename_all = "snake_case")]
pub enum TransactionAnswer {
    /// Final. The certified result can be a failure.
    Committed { certificate: TransactionCertificate, transaction: Transaction },
    /// Not final. The node may never have seen the transaction, and the id may be mistyped.
    Pending,
    /// No block holds this id or ever will, which is also true of a mistyped one. Final once a
    /// third of the stake has signed it.
    Expired {
        /// For people. Its wording can change.
        message: &'static str,
        #[serde(flatten)]
        statement: StatementAnswer,
    },
}

impl Adapter {
    /// Returns the proofs from genesis to the configuration that certifies `block`.
    pub(super) fn find_proofs(
        &self,
        block: &CertifiedHeader,
    ) -> Result<Arc<[ConfigurationProof]>, ApiError> {
        let proofs =
            self.config.configurations.get_chain().find_proofs(block.get_configuration_hash());
        proofs.map_err(|error| ErrorCode::Unavailable.with_message(error))
    }
}

pub async fn get_transaction(
    adapter: Arc<Adapter>,
    TransactionParameters { id, known_configuration }: TransactionParameters,
) -> Result<TransactionAnswer, ApiError> {
    Ok(match adapter.send_query(Query::Transaction(id)).await? {
        Reply::Committed(committed) => {
            let CommittedTransaction { mut certificate, transaction } = *committed;
            certificate.configurations =
                known_configuration.omit_proofs(adapter.find_proofs(&certificate.block)?);
            TransactionAnswer::Committed { certificate, transaction }
        }
        Reply::Pending => TransactionAnswer::Pending,
        reply => TransactionAnswer::Expired {
            message: "no block holds this exact id, and none ever will; a mistyped id gives the \
                      same answer",
            statement: adapter.describe_statement(reply)?,
        },
    })
}
