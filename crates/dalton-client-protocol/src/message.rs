//! The frames that follow the handshake.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use dalton_types::{
    Account, AuctionId, AuctionSummary, BlockContent, BlockEntry, BlockRecord, BlockVotes,
    CertifiedHeader, ChainContext, ClockStatus, ConfigurationProof, Domain, Height, InclusionProof,
    MAX_TRANSACTION_BYTES, PublicKey, Refusal, Signable, Signature, Signer, Transaction,
    TransactionCertificate, TransactionId, ValidatorStatus,
};

use super::{StateAnswer, StateQuery};

/// Chosen by the client, and repeated in the response. The validator does not interpret it.
pub type RequestId = u64;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Request {
    /// Answered by [`Response::Refused`], or by [`Response::Included`] once the transaction has a
    /// position, *also if it had one already or got it through another validator*. Acceptance is
    /// not acknowledged, and an accepted transaction that expires gets no response.
    Submit {
        request_id: RequestId,
        /// For [`decode_submission`].
        transaction: Bytes,
    },
    /// Answered by one [`Response::Reply`].
    Query { request_id: RequestId, query: Query },
    /// Answered by one [`Reply::Block`] per height, in order, as blocks commit and as fast as the
    /// client reads, until a [`Reply::Failed`] ends the stream. A connection has at most one.
    StreamBlocks { request_id: RequestId, first_height: Height, include_entries: bool },
    /// As [`Request::Submit`], with [`Response::Accepted`] on acceptance. Only this request can get
    /// [`Refusal::RateLimited`]; the other gets [`Refusal::Overloaded`] instead.
    SubmitAcknowledged { request_id: RequestId, transaction: Bytes },
    /// Answered by [`Reply::Data`] frames, until a [`Reply::Failed`] ends the stream. A connection
    /// has at most one stream of either kind.
    StreamData { request_id: RequestId, selection: super::DataSelection },
    /// Names the reader of the later requests, once per TLS connection. It has no response, and an
    /// invalid token closes the connection.
    Authenticate(Box<super::ReadToken>),
    /// Answered by consecutive [`Reply::AccountStatement`] pages from `start` on, until a
    /// [`Reply::Failed`] ends the stream. It counts as the connection's one stream.
    StreamAccount {
        request_id: RequestId,
        account: PublicKey,
        start: super::StatementCursor,
        /// If present, every block gets a page, and the stream ends with the one that reaches this time.
        end_ms: Option<dalton_types::Timestamp>,
    },
}

/// Decodes the bytes of a [`Request::Submit`]. It checks neither chain id nor signature.
pub fn decode_submission(bytes: &[u8]) -> Result<Transaction, Refusal> {
    if bytes.len() > MAX_TRANSACTION_BYTES {
        return Err(Refusal::Oversized { size_bytes: bytes.len() as u64 });
    }
    bytes.first().map_or(Ok(()), |&version| dalton_types::check_transaction_version(version))?;
    dalton_types::decode(bytes).map_err(|error| Refusal::Malformed { detail: error.0 })
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Query {
    /// Answered by [`Reply::Status`], also while the validator is unavailable.
    Status,
    /// Answered by [`Reply::Committed`], [`Reply::Pending`] or a signed [`Statement::Expired`].
    Transaction(TransactionId),
    /// Answered by [`Reply::Block`]. Heights start at 1; `None` is the last committed block.
    Block { height: Option<Height>, include_entries: bool },
    /// Answered by a signed [`Statement::Account`] for exactly `height`.
    Account { public_key: PublicKey, height: Height },
    /// Answered by a signed [`Statement::Auction`] for exactly `height`.
    Auction { auction_id: AuctionId, height: Height },
    /// Answered by [`Reply::ClockStatus`], also while the validator is unavailable.
    ClockStatus,
    /// Answered by [`Reply::Configurations`], also while the validator is unavailable.
    Configurations { after_number: u64 },
    /// Answered by a signed [`Statement::State`] for exactly `height`.
    State { query: StateQuery, height: Height },
    /// Answered by [`Reply::BlockContents`] with this block. It has the transactions from
    /// `first_index` on, at most [`super::MAX_TRANSACTIONS_PER_REPLY`], or none for `None`.
    BlockContent { height: Height, first_index: Option<u32> },
    /// Answered by [`Reply::BlockContents`] with the auction's block at `last_height` and some of
    /// its blocks before that, without a gap. `None` is the block in which the auction finished.
    AuctionHistory { auction_id: AuctionId, last_height: Option<Height> },
    /// Answered by a validator with [`Reply::Archives`]: where to repeat a query that has failed
    /// with [`QueryError::NotRetained`].
    Archives,
    /// Answered by [`Reply::BlockAt`], with the first block whose time is at least `time_ms`.
    BlockAt { time_ms: dalton_types::Timestamp },
    /// Answered by an archive with [`Reply::ArchiveStatus`].
    ArchiveStatus,
    /// Answered by an archive with [`Reply::AccountStatement`].
    AccountStatement {
        account: PublicKey,
        start: super::StatementCursor,
        end_ms: dalton_types::Timestamp,
        /// Limited to the range from 1 to [`super::MAX_STATEMENT_ENTRIES_PER_PAGE`].
        max_entry_count: u32,
    },
    /// Answered by a validator with [`Reply::ReplicationStatus`], also while it is unavailable.
    ReplicationStatus,
    /// As [`Self::Transaction`], for any reader with [`super::compute_possession_proof`].
    HeldTransaction { id: TransactionId, proof: dalton_types::Digest },
    /// Answered by [`Reply::BlockContents`] with one block and one event: the settlement of `bidder`,
    /// or the result for `None`. A bidder without a settlement gets the result too.
    /// `final_height` is that of the result, which the node finds for `None`.
    AuctionOutcome {
        auction_id: AuctionId,
        final_height: Option<Height>,
        bidder: Option<PublicKey>,
    },
    /// Answered by a validator with [`Reply::Clearance`], as of `min_height` or later.
    Clearance { reader: super::Reader, min_height: Height },
    /// Answered by an archive with [`Reply::BookedBalance`], without proof. That is for `time_ms`,
    /// or for a time nearer to a snapshot if summing the entries between them would take too long.
    BookedBalance { account: PublicKey, time_ms: dalton_types::Timestamp },
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Response {
    /// The block of the [`Response::Included`] frames that follow, until the next header.
    Header(Arc<CertifiedHeader>),
    /// Proves a submitted transaction against the connection's latest [`Response::Header`].
    Included(InclusionProof),
    Refused {
        request_id: RequestId,
        refusal: Refusal,
    },
    Reply {
        request_id: RequestId,
        reply: Reply,
    },
    /// The last frame before the validator closes the connection.
    Closing {
        reason: String,
    },
    /// The validator holds the transaction of a [`Request::SubmitAcknowledged`], in memory only.
    Accepted {
        request_id: RequestId,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Reply {
    Status(ValidatorStatus),
    Committed(Box<CommittedTransaction>),
    /// The transaction has no position, and no committed block has reached its expiry. The
    /// validator may never have seen it.
    Pending,
    Block(Block),
    Signed(Box<SignedStatement>),
    Failed(QueryError),
    ClockStatus(Box<ClockStatus>),
    /// The next proofs in order, at most [`super::MAX_PROOFS_PER_REPLY`]; empty if there is none.
    Configurations(Vec<ConfigurationProof>),
    /// In descending order of height.
    BlockContents(Vec<BlockContent>),
    Archives(Vec<dalton_types::ArchiveEntry>),
    /// The parent's time proves that no earlier block answers the query.
    BlockAt {
        parent: Box<dalton_types::BlockHeader>,
        block: Block,
    },
    ArchiveStatus(Box<super::ArchiveStatus>),
    Data(super::DataPart),
    AccountStatement(super::StatementPage),
    ReplicationStatus(dalton_types::ReplicationStatus),
    Clearance(super::Clearance),
    BookedBalance(dalton_types::BookedBalance),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, serde::Serialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct CommittedTransaction {
    pub certificate: TransactionCertificate,
    pub transaction: Transaction,
}

/// A committed block with the votes from which its time follows.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Block {
    pub certified: Arc<CertifiedHeader>,
    pub time_votes: Arc<BlockVotes>,
    /// Present exactly if the request set `include_entries`.
    pub entries: Option<Vec<BlockEntry>>,
}

impl Block {
    pub fn from_record(record: &BlockRecord, entries: Option<Vec<BlockEntry>>) -> Self {
        let certified =
            CertifiedHeader { header: record.header.clone(), proof: record.proof.clone() };
        Self { certified: Arc::new(certified), time_votes: record.time_votes.clone(), entries }
    }
}

/// Why one validator does not answer a query. Another one may.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum QueryError {
    #[error("the height is above the validator's committed height {committed_height}")]
    HeightNotReached { committed_height: Height },
    /// For blocks, this sends the client to the archives of [`Query::Archives`].
    #[error("the validator does not hold the blocks or the state that the query needs")]
    NotRetained,
    #[error("the validator is overloaded")]
    Overloaded,
    #[error(
        "the validator is starting, catching up, has no recent commit or cannot read its storage"
    )]
    Unavailable,
    #[error(transparent)]
    Denied(#[from] super::Denial),
    #[error("the node cannot check the reader's key, because too few validators answer it")]
    ClearanceUnavailable,
}

/// A fact about the committed chain that has no certificate. It stays true, so a replay is
/// harmless. A client accepts it with signatures from more than `f` stake.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, serde::Serialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(rename_all = "snake_case")]
pub enum Statement {
    /// A committed block has reached the expiry, and the signer has searched *every* block that
    /// could hold the transaction. With one of them missing it must answer
    /// [`QueryError::NotRetained`]: a false statement makes a client pay twice.
    Expired(TransactionId),
    /// The account after the block at `height`; `None` if it is not registered.
    Account { public_key: PublicKey, height: Height, account: Option<Account> },
    /// The auction after the block at `height`; `None` if the ledger does not hold it.
    Auction { auction_id: AuctionId, height: Height, auction: Option<AuctionSummary> },
    /// The answer to `query` after the block at `height`.
    State { query: StateQuery, height: Height, answer: StateAnswer },
}

impl Signable for Statement {
    const DOMAIN: Domain = Domain::Reply;
}

/// A statement signed by the validator of the connection.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedStatement {
    pub statement: Statement,
    pub signature: Signature,
    /// The latest configuration that the signer knows. It is not signed: it only tells a client
    /// to fetch proofs before it counts stake.
    pub configuration_number: u64,
}

impl SignedStatement {
    pub fn sign(context: &ChainContext, signer: &dyn Signer, statement: Statement) -> Self {
        let signature = context.sign_message(signer, &statement);
        Self { statement, signature, configuration_number: context.configuration_number }
    }
}
