//! What the client returns, and what each value proves with at most `f` stake Byzantine.

use std::time::Duration;

use dalton_types::{
    AuctionId, Height, Refusal, Timestamp, Transaction, TransactionCertificate, TransactionId,
    ValidatorIndex,
};

use crate::protocol::CommittedTransaction;

pub type SubmitResult = Result<Outcome, Undetermined>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// Final. The certificate is verified and is for the submitted id. Its result can be a
    /// failure, such as insufficient funds.
    Committed(TransactionCertificate),
    /// Final for these bytes. The client has checked that their format or signature is invalid.
    Refused(Refusal),
    /// Final. More than `f` stake signed that the transaction has no position and can get none.
    /// A proposal never has this outcome.
    Expired,
}

/// Returns the function that turns the result for the id of `transaction` into that for its caller.
/// Many ids can execute a proposal, so the expiry of one decides nothing.
pub(crate) fn create_result_filter(
    transaction: &Transaction,
) -> impl Fn(SubmitResult) -> SubmitResult + use<> {
    let (id, proposal) = (transaction.get_id(), transaction.find_proposal());
    move |result| match (result, proposal) {
        (Ok(Outcome::Expired), Some((expiry_ms, _))) => {
            Err(Undetermined { id, cause: UndeterminedCause::ProposalUnresolved { expiry_ms } })
        }
        (result, _) => result,
    }
}

/// The transaction may or may not be committed. Submit the same transaction again or look up its
/// id; a replacement could take effect as well.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the outcome of transaction {id} is undetermined: {cause}")]
pub struct Undetermined {
    pub id: TransactionId,
    pub cause: UndeterminedCause,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UndeterminedCause {
    #[error("the deadline passed ({detail})")]
    DeadlineExceeded { detail: String },
    #[error("the validators no longer hold the blocks before its expiry")]
    NotRetained,
    #[error("the client was dropped")]
    ClientDropped,
    /// [`Refusal::UnknownSender`], [`Refusal::Unauthorized`] or [`Refusal::ExpiryTooFar`] from
    /// more than `f` stake, or
    /// [`Refusal::Overloaded`] after [`crate::ClientConfig::overload_timeout`]. Each condition can
    /// end before the expiry, and any validator that holds the bytes can then commit them.
    #[error("validators do not accept it at present: {0}")]
    NotAccepted(Refusal),
    /// Every endpoint is an archive, a removed validator or, for a bid, a standby, or has a
    /// failure that only an operator can end.
    #[error("no endpoint leads to a voting validator ({detail})")]
    Misdirected { detail: String },
    /// `expiry_ms` is that of the proposal.
    #[error(
        "it has expired, but another transaction may have executed its proposal, or can until \
         {expiry_ms} ms; only the account's statement shows that none has"
    )]
    ProposalUnresolved { expiry_ms: Timestamp },
}

/// The transaction was not sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the client has max_in_flight_count submissions without an outcome")]
pub struct InFlightLimitReached;

#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum TransactionState {
    /// Final. The certificate and the transaction are verified.
    Committed(Box<CommittedTransaction>),
    /// Not final: an honest validator has committed neither it nor a block past its expiry.
    Pending,
    /// Final, as [`Outcome::Expired`], for exactly this id. A mistyped id also gives this or
    /// [`Self::Pending`], whatever became of the intended transaction.
    Expired,
}

/// A part of the ledger state after the block at `height`, signed by more than `f` stake.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
pub struct StateAtHeight<T> {
    pub height: Height,
    /// `None` if the ledger does not hold it.
    pub value: Option<T>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LookupError {
    #[error("no verified answer within {timeout:?} ({detail})")]
    TimedOut { timeout: Duration, detail: String },
    #[error("neither the validators nor a registered archive hold the requested history")]
    NotRetained,
    /// More than `f` stake, or every archive that may hold the data, has denied the read.
    #[error("access is denied: {0}")]
    Denied(crate::protocol::Denial),
    #[error("height {0} is not committed yet")]
    HeightNotReached(Height),
    #[error("time {0} ms is after the cluster time")]
    TimeNotReached(dalton_types::Timestamp),
    #[error("the archives disagree about the balance, with {0} and {1} cents")]
    ConflictingBalances(i128, i128),
    #[error(
        "the entries give a closing balance of {summed_cents} cents, but the ledger has \
         {ledger_cents}; an archive omits an entry, or a bond was refunded before release 0.4.0"
    )]
    UnbalancedStatement { summed_cents: i128, ledger_cents: i128 },
    #[error("height 0 is the genesis block, which has no certificate; blocks start at height 1")]
    GenesisHeight,
    /// The ledger drops old auctions, and an archive cannot prove that it has none with this id.
    #[error(
        "neither the ledger nor an archive returned sealed auction {0}, which does not prove that it never existed"
    )]
    UnknownAuction(AuctionId),
    #[error("account {account} is not registered at height {height}")]
    UnknownAccount { account: dalton_types::PublicKey, height: Height },
    /// The history has no entry and no balance of the account, which a mistyped id gives too.
    #[error("the validators do not tell whether account {account} is registered: {detail}")]
    UnconfirmedAccount { account: dalton_types::PublicKey, detail: String },
    #[error("{0} need rules version 6, to which the chain has not switched yet")]
    RulesVersionTooLow(&'static str),
    #[error("auction {0} is neither settled nor voided yet")]
    UnfinishedAuction(AuctionId),
    #[error("no endpoint leads to a voting validator ({detail})")]
    Misdirected { detail: String },
    #[error("cannot sign with the key: {0}")]
    SigningFailed(String),
    #[error("validator {0} has no endpoint")]
    NoEndpoint(ValidatorIndex),
    #[error("validator {validator} at {address}: {detail}")]
    ValidatorFailed { validator: ValidatorIndex, address: String, detail: String },
    #[error("archive at {address}: {detail}")]
    ArchiveFailed { address: String, detail: String },
}
