//! An account's transactions and ledger events with their proofs, as statements and streams carry them.

use std::io::{self, Read, Write};
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{
    CertifiedHeader, CommittedBlock, Digest, EventCertificate, LedgerEvent, PublicKey, Timestamp,
    Transaction, TransactionCertificate, TransactionResult, get_encoded_size,
};

use crate::CommittedTransaction;

pub const MAX_STATEMENT_ENTRIES_PER_PAGE: u32 = 8192;
/// An archive's page has an entry, is its last, or covers at least this much time after genesis.
pub const MIN_EMPTY_PAGE_SPAN_MS: u64 = 900_000;
/// A page ends with the entry that reaches about this size.
const PAGE_BYTES: usize = 4 << 20;
/// An account's stream that has had no page for this long gets an empty one.
pub const STREAM_HEARTBEAT_INTERVAL: Duration = Duration::from_secs(5);

/// A position in the chain's transactions and events, which is the same at every node. In text and
/// JSON it is `TIME_MS-SKIPPED_COUNT`.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    serde::Serialize,
    serde::Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[cfg_attr(feature = "schema", schemars(extend("pattern" = "^[0-9]{1,19}(-[0-9]{1,9})?$")))]
#[serde(try_from = "String", into = "String")]
pub struct StatementCursor {
    pub time_ms: Timestamp,
    /// The indexes of all accounts' transactions, and then events, to skip in the block with exactly this time.
    pub skipped_count: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a cursor is a time in milliseconds, optionally with a hyphen and an index, not {0:?}")]
pub struct ParseCursorError(String);

impl From<Timestamp> for StatementCursor {
    fn from(time_ms: Timestamp) -> Self {
        Self { time_ms, skipped_count: 0 }
    }
}

impl std::fmt::Display for StatementCursor {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}-{}", self.time_ms, self.skipped_count)
    }
}

impl std::str::FromStr for StatementCursor {
    type Err = ParseCursorError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (time_ms, count) = text.trim().split_once('-').unwrap_or((text.trim(), "0"));
        match (time_ms.parse().map(Timestamp), count.parse()) {
            (Ok(time_ms), Ok(skipped_count)) => Ok(Self { time_ms, skipped_count }),
            _ => Err(ParseCursorError(text.to_owned())),
        }
    }
}

impl TryFrom<String> for StatementCursor {
    type Error = ParseCursorError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl From<StatementCursor> for String {
    fn from(cursor: StatementCursor) -> Self {
        cursor.to_string()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(rename_all = "snake_case")]
pub enum StatementEntry {
    Transaction(Box<CommittedTransaction>),
    Event(Box<EventCertificate>),
}

impl StatementEntry {
    pub fn get_block(&self) -> &Arc<CertifiedHeader> {
        match self {
            Self::Transaction(found) => &found.certificate.block,
            Self::Event(certificate) => &certificate.block,
        }
    }

    pub fn get_position(&self) -> StatementCursor {
        let header = &self.get_block().header;
        let skipped_count = match self {
            Self::Transaction(found) => found.certificate.inclusion.index,
            Self::Event(found) => header.transaction_count.saturating_add(found.event_proof.index),
        };
        StatementCursor { time_ms: header.time_ms, skipped_count }
    }

    /// Returns the cursor that resumes just after this entry.
    pub fn get_next_cursor(&self) -> StatementCursor {
        let position = self.get_position();
        StatementCursor { skipped_count: position.skipped_count.saturating_add(1), ..position }
    }

    pub fn get_item(&self) -> BlockItem<'_> {
        match self {
            Self::Transaction(found) => {
                BlockItem::Transaction(&found.transaction, found.certificate.inclusion.entry.result)
            }
            Self::Event(certificate) => BlockItem::Event(certificate.get_event()),
        }
    }

    pub fn set_block(
        &mut self,
        block: Arc<CertifiedHeader>,
        configurations: Arc<[dalton_types::ConfigurationProof]>,
    ) {
        let fields = match self {
            Self::Transaction(found) => {
                (&mut found.certificate.block, &mut found.certificate.configurations)
            }
            Self::Event(found) => (&mut found.block, &mut found.configurations),
        };
        (*fields.0, *fields.1) = (block, configurations);
    }
}

/// Its encoding has each header once, and no configuration proofs.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StatementPage {
    /// In block order. A page that is not the last can be empty.
    #[borsh(serialize_with = "write_entries", deserialize_with = "read_entries")]
    pub entries: Vec<StatementEntry>,
    /// Everything before it has been listed.
    pub next: StatementCursor,
    /// Whether `next` is the end of the period or, if that is earlier, of the sender's blocks.
    pub is_last: bool,
}

fn write_entries(entries: &[StatementEntry], writer: &mut impl Write) -> io::Result<()> {
    (entries.len() as u32).serialize(writer)?;
    let mut previous_block = None;
    for entry in entries {
        let block = entry.get_block();
        let is_new = previous_block.replace(block).is_none_or(|last| !Arc::ptr_eq(last, block));
        is_new.then_some(block).serialize(writer)?;
        match entry {
            StatementEntry::Transaction(found) => {
                (false, &found.transaction, &found.certificate.inclusion).serialize(writer)?
            }
            StatementEntry::Event(found) => (true, &found.event_proof).serialize(writer)?,
        }
    }
    Ok(())
}

fn read_entries(reader: &mut impl Read) -> io::Result<Vec<StatementEntry>> {
    let entry_count = u32::deserialize_reader(reader)?;
    if entry_count > MAX_STATEMENT_ENTRIES_PER_PAGE {
        return Err(io::Error::other(format!(
            "a page has {entry_count} entries; the limit is {MAX_STATEMENT_ENTRIES_PER_PAGE}"
        )));
    }
    let mut entries: Vec<StatementEntry> = Vec::new();
    for _ in 0..entry_count {
        let (block, is_event): (Option<_>, bool) = BorshDeserialize::deserialize_reader(reader)?;
        let block = (block.or_else(|| entries.last().map(|last| last.get_block().clone())))
            .ok_or_else(|| io::Error::other("the first entry of a page has no header"))?;
        entries.push(if is_event {
            let proof = BorshDeserialize::deserialize_reader(reader)?;
            StatementEntry::Event(EventCertificate::new(Arc::default(), block, proof).into())
        } else {
            let (transaction, inclusion) = BorshDeserialize::deserialize_reader(reader)?;
            let certificate = TransactionCertificate::new(block, inclusion);
            StatementEntry::Transaction(CommittedTransaction { certificate, transaction }.into())
        });
    }
    Ok(entries)
}

/// A transaction or a ledger event, without its proof.
#[derive(Clone, Copy)]
pub enum BlockItem<'a> {
    Transaction(&'a Transaction, TransactionResult),
    Event(&'a LedgerEvent),
}

impl BlockItem<'_> {
    /// Returns the distinct accounts in whose statements it is.
    pub fn iter_accounts(self) -> impl Iterator<Item = PublicKey> + use<> {
        let [first, second] = match self {
            Self::Transaction(transaction, result) => transaction.list_accounts(result),
            Self::Event(event) => event.list_accounts(),
        };
        first.into_iter().chain(second.filter(|_| second != first))
    }

    pub fn has_account(self, account: PublicKey) -> bool {
        self.iter_accounts().any(|listed| listed == account)
    }

    pub fn get_booked_cents(self, account: PublicKey) -> i128 {
        match self {
            Self::Transaction(found, result) => found.get_body().get_booked_cents(account, result),
            Self::Event(event) => event.get_booked_cents(account),
        }
    }
}

/// Returns the transactions and then the events of `block`, each with its position.
pub fn iter_block_items(
    block: &CommittedBlock,
) -> impl Iterator<Item = (StatementCursor, BlockItem<'_>)> {
    let time_ms = block.record.header.time_ms;
    let transactions = (block.iter_positioned_transactions().zip(&block.body.entries))
        .map(|(transaction, entry)| BlockItem::Transaction(transaction, entry.result));
    let transaction_count = block.record.header.transaction_count;
    let events = (block.record.events.iter().flat_map(|events| events.iter_indexed_events()))
        .map(move |(index, event)| (transaction_count + index, BlockItem::Event(event)));
    let items = (0..).zip(transactions).chain(events);
    items.map(move |(skipped_count, item)| (StatementCursor { time_ms, skipped_count }, item))
}

/// Fills a page from blocks in ascending order.
pub struct PageBuilder {
    entries: Vec<StatementEntry>,
    start: StatementCursor,
    max_entry_count: usize,
    size_bytes: usize,
    /// The position of the first item that did not fit.
    overflow_position: Option<StatementCursor>,
}

impl PageBuilder {
    pub fn new(start: StatementCursor, max_entry_count: u32) -> Self {
        let max_entry_count = max_entry_count.clamp(1, MAX_STATEMENT_ENTRIES_PER_PAGE) as usize;
        Self { entries: Vec::new(), start, max_entry_count, size_bytes: 0, overflow_position: None }
    }

    /// Returns about the size of the page's encoding.
    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn has_overflowed(&self) -> bool {
        self.overflow_position.is_some()
    }

    pub fn add_block(&mut self, block: &CommittedBlock, account: PublicKey) {
        for (position, item) in iter_block_items(block) {
            if position >= self.start && item.has_account(account) {
                self.add_item(block, position, item);
            }
            if self.has_overflowed() {
                break;
            }
        }
    }

    /// `position` and `item` must be from [`iter_block_items`] of `block`.
    pub fn add_item(&mut self, block: &CommittedBlock, position: StatementCursor, item: BlockItem) {
        if self.entries.len() == self.max_entry_count || self.size_bytes >= PAGE_BYTES {
            self.overflow_position.get_or_insert(position);
            return;
        }
        let (record, index) = (&block.record, position.skipped_count);
        let certified = match self.entries.last().map(StatementEntry::get_block) {
            Some(last) if last.header.height == record.header.height => last.clone(),
            _ => {
                self.size_bytes += get_encoded_size(&(&record.header, &record.proof));
                CertifiedHeader { header: record.header.clone(), proof: record.proof.clone() }
                    .into()
            }
        };
        self.entries.push(match item {
            BlockItem::Transaction(transaction, _) => {
                let inclusion = block.body.prove_entry(index).expect("the block has this index");
                self.size_bytes +=
                    transaction.get_size_bytes() + inclusion.path.len() * size_of::<Digest>();
                let certificate = TransactionCertificate::new(certified, inclusion);
                let transaction = transaction.clone();
                StatementEntry::Transaction(
                    CommittedTransaction { certificate, transaction }.into(),
                )
            }
            BlockItem::Event(_) => {
                let index = index - record.header.transaction_count;
                let proof = (record.events.as_ref().and_then(|events| events.prove_event(index)))
                    .expect("the block has this event");
                self.size_bytes += get_encoded_size(&proof);
                StatementEntry::Event(
                    EventCertificate::new(Arc::default(), certified, proof).into(),
                )
            }
        });
    }

    /// All of the account's blocks before `end_ms` must have been added, unless the page overflowed.
    pub fn finish_page(self, end_ms: Timestamp, is_last: bool) -> StatementPage {
        StatementPage {
            next: self.overflow_position.unwrap_or(self.start.max(end_ms.into())),
            is_last: is_last && !self.has_overflowed(),
            entries: self.entries,
        }
    }
}
