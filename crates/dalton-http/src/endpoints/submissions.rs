//! Submitting one or many transactions.

use std::sync::Arc;
use std::time::Duration;

use dalton_client_protocol::{
    ARCHIVE_INDEX, Misdirection, Request, Response, append_frame, decode_submission,
};
use dalton_types::{
    CertifiedHeader, ConfigurationProof, HexBytes, InclusionProof, Refusal, Stake,
    TransactionCertificate, TransactionId,
};
use foldhash::HashMap;
use schemars::JsonSchema;
use serde::de::{Error as _, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

use super::transactions::KnownConfiguration;
use crate::Adapter;
use crate::error::{ApiError, ErrorCode};
use crate::session::{Session, SessionReader, describe_unexpected_response};

const MAX_TRANSACTION_COUNT: usize = 10_000;
/// About the memory of one transaction's id and outcome, with a proof or an error message.
const OUTCOME_BYTES: usize = 640;
const MAX_WAIT_MS: u32 = 60_000;
/// How long the node has to accept or refuse a transaction, whatever `wait_ms` is.
const VERDICT_TIMEOUT: Duration = Duration::from_secs(10);

fn get_default_wait_ms() -> u32 {
    10_000
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct SubmitOne {
    /// The binary encoding of the signed transaction.
    transaction: HexBytes,
    /// How long to wait for the commit. With 0 the answer follows acceptance.
    #[serde(default = "get_default_wait_ms")]
    #[schemars(range(max = MAX_WAIT_MS))]
    wait_ms: u32,
    #[serde(default)]
    known_configuration: KnownConfiguration,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct SubmitMany {
    #[schemars(length(max = MAX_TRANSACTION_COUNT))]
    #[serde(deserialize_with = "deserialize_transactions")]
    transactions: Vec<HexBytes>,
    #[serde(default = "get_default_wait_ms")]
    #[schemars(range(max = MAX_WAIT_MS))]
    wait_ms: u32,
    #[serde(default)]
    known_configuration: KnownConfiguration,
}

/// Stops at the first element beyond the limit, so that a long list costs no more than a valid one.
fn deserialize_transactions<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<HexBytes>, D::Error> {
    struct ListVisitor;

    impl<'de> Visitor<'de> for ListVisitor {
        type Value = Vec<HexBytes>;

        fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
            formatter.write_str("a list of transactions")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<Self::Value, A::Error> {
            let mut transactions = Vec::new();
            while let Some(transaction) = elements.next_element()? {
                if transactions.len() == MAX_TRANSACTION_COUNT {
                    let message =
                        format!("the list is too long; the limit is {MAX_TRANSACTION_COUNT}");
                    return Err(A::Error::custom(message));
                }
                transactions.push(transaction);
            }
            Ok(transactions)
        }
    }

    deserializer.deserialize_seq(ListVisitor)
}

#[derive(Serialize, JsonSchema)]
#[serde(tag = "status", rename_all = "snake_case")]
pub enum SubmitOneAnswer {
    /// Final. The certified result can be a failure.
    Committed { id: TransactionId, certificate: TransactionCertificate },
    /// The node has accepted the transaction, which can still expire.
    Pending { id: TransactionId },
}

#[derive(Serialize, JsonSchema)]
pub struct SubmitManyAnswer {
    /// The proofs from genesis to the configuration of the highest of `blocks`.
    configurations: Arc<[ConfigurationProof]>,
    blocks: Vec<Arc<CertifiedHeader>>,
    /// One per transaction, in the order of the request.
    outcomes: Vec<Outcome>,
}

#[derive(Serialize, JsonSchema)]
#[serde(tag = "status", rename_all = "snake_case")]
enum Outcome {
    /// `block_index` is an index of `blocks`.
    Committed {
        block_index: u32,
        inclusion: InclusionProof,
    },
    Pending {
        id: TransactionId,
    },
    Failed {
        error: ApiError,
    },
}

/// What the node has answered so far.
#[derive(Default)]
struct Progress {
    ids: Vec<TransactionId>,
    /// Why this kind of node cannot accept each transaction. It still certifies a committed one.
    misdirections: Vec<Option<Misdirection>>,
    /// The node sends one proof per id, however often the request lists it.
    indexes: HashMap<TransactionId, Vec<usize>>,
    /// `None` until the node accepts or refuses the transaction.
    outcomes: Vec<Option<Outcome>>,
    has_bid: bool,
    unanswered_count: usize,
    pending_count: usize,
    blocks: Vec<Arc<CertifiedHeader>>,
}

impl Progress {
    /// Returns the frames that submit the transactions that decode.
    fn encode_requests(&mut self, adapter: &Adapter, transactions: Vec<HexBytes>) -> Vec<u8> {
        let (mut frames, host) = (Vec::new(), adapter.config.validator);
        let context = adapter.config.configurations.get_latest();
        let stake = context.validators.get_entry(host).map(|entry| entry.stake);
        for (index, HexBytes(bytes)) in transactions.into_iter().enumerate() {
            let transaction = decode_submission(&bytes);
            let is_bid = transaction.as_ref().is_ok_and(|it| it.get_body().operation.is_bid());
            self.has_bid |= is_bid;
            self.misdirections.push(match stake {
                _ if host == ARCHIVE_INDEX => Some(Misdirection::Archive),
                None => Some(Misdirection::Removed),
                Some(Stake(0)) if is_bid => Some(Misdirection::Standby),
                Some(_) => None,
            });
            let id = transaction.map(|transaction| transaction.get_id());
            if let Ok(id) = id {
                let (request_id, transaction) = (index as u64, bytes.into());
                append_frame(&mut frames, &Request::SubmitAcknowledged { request_id, transaction });
                self.indexes.entry(id).or_default().push(index);
                self.unanswered_count += 1;
            } else {
                adapter.penalize_request(bytes.len());
            }
            self.ids.push(*id.as_ref().unwrap_or(&TransactionId::ZERO));
            self.outcomes.push(id.err().map(|refusal| Outcome::Failed { error: refusal.into() }));
        }
        frames
    }

    /// A commit replaces any other outcome, and nothing replaces a commit.
    fn set_outcome(&mut self, index: usize, outcome: Outcome) {
        match self.outcomes[index] {
            None => self.unanswered_count -= 1,
            Some(Outcome::Pending { .. }) => self.pending_count -= 1,
            Some(Outcome::Failed { .. }) => {}
            Some(Outcome::Committed { .. }) => return,
        }
        self.pending_count += usize::from(matches!(outcome, Outcome::Pending { .. }));
        self.outcomes[index] = Some(outcome);
    }

    fn handle_response(&mut self, response: Response) -> Option<()> {
        match response {
            Response::Header(block) => self.blocks.push(block),
            Response::Included(inclusion) => {
                let block_index = self.blocks.len().checked_sub(1)? as u32;
                for index in self.indexes.remove(&inclusion.entry.id).unwrap_or_default() {
                    let inclusion = inclusion.clone();
                    self.set_outcome(index, Outcome::Committed { block_index, inclusion });
                }
            }
            Response::Accepted { request_id } => {
                let id = *self.ids.get(request_id as usize)?;
                self.set_outcome(request_id as usize, Outcome::Pending { id });
            }
            Response::Refused { request_id, refusal } => {
                let error = match (refusal, self.misdirections.get(request_id as usize)?) {
                    (Refusal::Unavailable, Some(cause)) => ErrorCode::Misdirected
                        .with_message(format!("{cause}; use a voting validator")),
                    (refusal, _) => refusal.into(),
                };
                self.set_outcome(request_id as usize, Outcome::Failed { error });
            }
            _ => return None,
        }
        Some(())
    }

    async fn read_responses(
        &mut self,
        adapter: &Adapter,
        reader: &mut SessionReader,
        wait: Duration,
    ) -> Result<(), ApiError> {
        let mut wait_timer = std::pin::pin!(tokio::time::sleep(wait));
        let mut is_waiting = !wait.is_zero();
        while self.unanswered_count > 0 || (is_waiting && self.pending_count > 0) {
            tokio::select! {
                biased;
                response = reader.read_response() => {
                    self.handle_response(response?).ok_or_else(describe_unexpected_response)?;
                    if self.unanswered_count == 0 {
                        adapter.end_bid_wait();
                    }
                }
                () = &mut wait_timer, if is_waiting => is_waiting = false,
            }
        }
        Ok(())
    }
}

pub async fn submit_transactions(
    adapter: Arc<Adapter>,
    SubmitMany { transactions, wait_ms, known_configuration }: SubmitMany,
) -> Result<SubmitManyAnswer, ApiError> {
    if wait_ms > MAX_WAIT_MS {
        adapter.penalize_request(transactions.iter().map(|bytes| 2 * bytes.0.len()).sum());
        let message = format!("wait_ms is {wait_ms}; the limit is {MAX_WAIT_MS}");
        return Err(ErrorCode::InvalidRequest.with_message(message));
    }
    let mut progress = Progress::default();
    let frames = progress.encode_requests(&adapter, transactions);
    let _memory =
        adapter.origin.reserve_memory(frames.capacity() + progress.ids.len() * OUTCOME_BYTES);
    let Session { mut reader, mut writer } = adapter.open_session().await?;
    let wait = Duration::from_millis(wait_ms.into());
    // The node stops reading requests while its responses are unread.
    let exchange = async {
        tokio::try_join!(
            writer.write_frames(&frames),
            progress.read_responses(&adapter, &mut reader, wait)
        )
    };
    let timeout = wait.max(VERDICT_TIMEOUT);
    let error = match tokio::time::timeout(timeout, exchange).await {
        Ok(Err(error)) => error,
        _ => ErrorCode::Overloaded.with_message(format!(
            "the node neither accepted nor refused the transaction within {timeout:?}"
        )),
    };
    if progress.has_bid && progress.unanswered_count > 0 {
        adapter.config.origins.bid_waits.record_refusal();
    }
    let Progress { outcomes, blocks, .. } = progress;
    let highest_block = blocks.iter().max_by_key(|block| block.header.height);
    let configurations = highest_block.map(|block| adapter.find_proofs(block)).transpose()?;
    let configurations = known_configuration.omit_proofs(configurations.unwrap_or_default());
    let complete_outcome =
        |outcome: Option<_>| outcome.unwrap_or_else(|| Outcome::Failed { error: error.clone() });
    let outcomes = outcomes.into_iter().map(complete_outcome).collect();
    Ok(SubmitManyAnswer { configurations, blocks, outcomes })
}

pub async fn submit_transaction(
    adapter: Arc<Adapter>,
    SubmitOne { transaction, wait_ms, known_configuration }: SubmitOne,
) -> Result<SubmitOneAnswer, ApiError> {
    let request = SubmitMany { transactions: vec![transaction], wait_ms, known_configuration };
    let SubmitManyAnswer { configurations, blocks, mut outcomes } =
        submit_transactions(adapter, request).await?;
    match outcomes.remove(0) {
        Outcome::Committed { block_index, inclusion } => {
            let (id, block) = (inclusion.entry.id, blocks[block_index as usize].clone());
            let certificate = TransactionCertificate {
                configurations,
                ..TransactionCertificate::new(block, inclusion)
            };
            Ok(SubmitOneAnswer::Committed { id, certificate })
        }
        Outcome::Pending { id } => Ok(SubmitOneAnswer::Pending { id }),
        Outcome::Failed { error } => Err(error),
    }
}
