//! Decides transactions whose blocks the validators have pruned.
//!
//! An archive is not trusted and signs nothing. It proves a commit with a certificate, and an expiry
//! only by serving every block that could hold the transaction.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};

use dalton_types::{
    CERTIFICATE_VERSION, Digest, InclusionProof, MAX_EXPIRY_MS, MerkleTree, Timestamp,
    TransactionCertificate, TransactionId, get_encoded_size,
};
use futures_util::{StreamExt, stream};

use crate::archives::ArchiveTally;
use crate::gather::GapPolicy;
use crate::link::lock_mutex;
use crate::lookup::{Attempt, UNEXPECTED_REPLY};
use crate::protocol::{Block, CommittedTransaction, Denial, Query, Reply};
use crate::validators::Validators;
use crate::{BlockStream, Client, LookupError, Outcome, TransactionState};

const MAX_POSITION_COUNT: usize = 1 << 18;
const MAX_CONCURRENT_LOOKUPS: usize = 32;

#[derive(Default)]
pub(crate) struct Scans {
    /// A scan can read 200 MB, so they run one at a time.
    turn: tokio::sync::Mutex<()>,
    /// By id, a time before which no block holds it. A scan continues where one has timed out.
    positions: Mutex<BTreeMap<TransactionId, Timestamp>>,
}

impl Scans {
    pub fn is_known_expired(&self, id: TransactionId) -> bool {
        lock_mutex(&self.positions).get(&id).is_some_and(|&time_ms| id.is_expired_at(time_ms))
    }

    pub fn save_position(&self, id: TransactionId, time_ms: Timestamp) {
        if time_ms > self.get_position(id) {
            let mut positions = lock_mutex(&self.positions);
            if positions.len() >= MAX_POSITION_COUNT && !positions.contains_key(&id) {
                positions.pop_first();
            }
            positions.insert(id, time_ms);
        }
    }

    fn get_position(&self, id: TransactionId) -> Timestamp {
        let earliest_ms = id.get_expiry_ms().subtract_ms(MAX_EXPIRY_MS);
        lock_mutex(&self.positions).get(&id).copied().unwrap_or(earliest_ms)
    }
}

/// No block before `time_ms` holds one of `undecided`. Dropping it saves that fact.
struct ScanProgress<'a> {
    scans: &'a Scans,
    undecided: &'a mut BTreeSet<TransactionId>,
    time_ms: Timestamp,
}

impl Drop for ScanProgress<'_> {
    fn drop(&mut self) {
        self.undecided.iter().for_each(|&id| self.scans.save_position(id, self.time_ms));
    }
}

impl Client {
    /// Reads the public entries of each block that could hold `id`, for a reader that may not see the
    /// transaction. Returns `None` once it has expired without a position.
    pub async fn find_public_certificate(
        &self,
        id: TransactionId,
    ) -> Result<Option<TransactionCertificate>, LookupError> {
        self.retry_lookup(|| self.get_validators().scan_for_certificate(id)).await
    }
}

impl Validators {
    /// Returns how many of `sorted_ids` an honest validator can no longer decide. Validators prune
    /// the oldest blocks first, and an id starts with its expiry.
    pub async fn count_pruned_ids(self: &Arc<Self>, sorted_ids: &[TransactionId]) -> Option<usize> {
        let (mut low, mut high) = (0, sorted_ids.len());
        // Usually none or all are pruned.
        let mut first_indexes = [0, high.saturating_sub(1)].into_iter();
        while low < high {
            let index = first_indexes.next().unwrap_or(low.midpoint(high));
            let query = Query::Transaction(sorted_ids[index]);
            match self
                .query_validators(query, GapPolicy::StopAtWitnessStake, |_, _| Ok(Some(())))
                .await?
            {
                Err(LookupError::NotRetained) => low = index + 1,
                _ => high = index,
            }
        }
        Some(low)
    }

    /// Removes from `undecided` the ids of which an archive has a certificate. It stops once the
    /// archives fail.
    pub async fn fetch_archived_certificates(
        self: &Arc<Self>,
        possession_proofs: BTreeMap<TransactionId, Digest>,
        undecided: &mut BTreeSet<TransactionId>,
        mut report_outcome: impl FnMut(TransactionId, Outcome),
    ) {
        let fetch_certificate = |(id, proof)| async move {
            let verify_reply = |reply| match reply {
                Reply::Committed(found) => self.verifier.verify_transaction(id, found).map(Some),
                _ => Err(UNEXPECTED_REPLY),
            };
            let (query, mut tally) =
                (Query::HeldTransaction { id, proof }, ArchiveTally::default());
            let endpoints = self.list_responsive_archives().await?;
            let found = self.query_archives(&endpoints, query, &mut tally, verify_reply).await;
            (found.is_some() || tally.is_sufficient()).then_some((id, found))
        };
        let lookups = stream::iter(possession_proofs).map(fetch_certificate);
        let mut answers = lookups.buffer_unordered(MAX_CONCURRENT_LOOKUPS);
        while let Some(Some((id, found))) = answers.next().await {
            if let Some(committed) = found {
                undecided.remove(&id);
                report_outcome(id, Outcome::Committed(committed.certificate));
            }
        }
    }

    /// Decides `id` from the entries of every block that could hold it.
    pub async fn scan_for_transaction(
        self: &Arc<Self>,
        id: TransactionId,
    ) -> Attempt<TransactionState> {
        let certificate = match self.scan_for_certificate(id).await? {
            Ok(Some(certificate)) => certificate,
            result => return Some(result.map(|_| TransactionState::Expired)),
        };
        let (height, index) = (certificate.block.header.height, certificate.inclusion.index);
        Some(self.look_up_content(height, Some(index)).await?.and_then(|content| {
            let proven = content.transactions.into_iter().find(|it| it.inclusion.index == index);
            let transaction = proven.ok_or(LookupError::Denied(Denial::Forbidden))?.transaction;
            Ok(TransactionState::Committed(
                CommittedTransaction { certificate, transaction }.into(),
            ))
        }))
    }

    /// The answer is `None` if `id` has expired without a position.
    pub async fn scan_for_certificate(
        self: &Arc<Self>,
        id: TransactionId,
    ) -> Attempt<Option<TransactionCertificate>> {
        let mut certificate = None;
        let report_outcome = |_, outcome| {
            if let Outcome::Committed(found) = outcome {
                certificate = Some(found);
            }
        };
        let result = self.scan_blocks(&mut BTreeSet::from([id]), report_outcome).await?;
        Some(result.map(|()| certificate))
    }

    /// Reads each block that could hold one of `undecided` once, and removes the ids that it decides.
    pub async fn scan_blocks(
        self: &Arc<Self>,
        undecided: &mut BTreeSet<TransactionId>,
        report_outcome: impl FnMut(TransactionId, Outcome),
    ) -> Attempt<()> {
        self.scan_blocks_within(usize::MAX, undecided, report_outcome).await
    }

    /// Acts as [`Self::scan_blocks`], but returns `None` once it has read `max_bytes`.
    pub async fn scan_blocks_within(
        self: &Arc<Self>,
        mut max_bytes: usize,
        undecided: &mut BTreeSet<TransactionId>,
        mut report_outcome: impl FnMut(TransactionId, Outcome),
    ) -> Attempt<()> {
        let (scans, _turn) = (&self.scans, self.scans.turn.lock().await);
        let known_expired = undecided.extract_if(.., |&id| scans.is_known_expired(id));
        known_expired.for_each(|id| report_outcome(id, Outcome::Expired));
        while let Some(time_ms) = undecided.iter().map(|&id| scans.get_position(id)).min() {
            let first_height = match self.look_up_block_at(time_ms).await? {
                Ok(block) => block.certified.header.height,
                Err(error) => return Some(Err(error)),
            };
            let mut blocks = BlockStream::start(self.clone(), first_height, true);
            let mut progress = ScanProgress { scans, undecided, time_ms };
            // A gap before the next lifetime ends this stream.
            while progress
                .undecided
                .first()
                .is_some_and(|id| !id.expires_too_far_after(progress.time_ms))
            {
                let block = match blocks.read_block().await {
                    Ok(block) => block,
                    Err(error) => return Some(Err(error)),
                };
                for certificate in self.certify_entries(&block, progress.undecided) {
                    let id = certificate.inclusion.entry.id;
                    progress.undecided.remove(&id);
                    report_outcome(id, Outcome::Committed(certificate));
                }
                progress.time_ms = block.certified.header.time_ms;
                while let Some(&id) = progress.undecided.first()
                    && id.is_expired_at(progress.time_ms)
                {
                    progress.undecided.remove(&id);
                    scans.save_position(id, progress.time_ms);
                    report_outcome(id, Outcome::Expired);
                }
                max_bytes = max_bytes.checked_sub(get_encoded_size(&block))?;
            }
        }
        Some(Ok(()))
    }

    /// `block` must be verified, with its entries.
    fn certify_entries(
        &self,
        block: &Block,
        ids: &BTreeSet<TransactionId>,
    ) -> Vec<TransactionCertificate> {
        let (entries, mut tree) = (block.entries.as_deref().unwrap_or_default(), None);
        let configurations = self.verifier.find_proofs(&block.certified);
        let configurations =
            configurations.expect("the configuration of a verified block is known");
        let selected = (0..).zip(entries).filter(|(_, entry)| ids.contains(&entry.id));
        let certify_entry = |(index, &entry)| {
            let path = tree.get_or_insert_with(|| MerkleTree::new(entries)).get_path(index);
            TransactionCertificate {
                version: CERTIFICATE_VERSION,
                configurations: configurations.clone(),
                block: block.certified.clone(),
                inclusion: InclusionProof { index, entry, path },
            }
        };
        selected.map(certify_entry).collect()
    }
}
