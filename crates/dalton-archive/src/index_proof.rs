//! Proving that an index omits nothing.
//!
//! A certificate proves what a lookup finds, but the store's writer could remove entries or blocks
//! from an index. An *index root* is the hash of all that an index says about the chain, so a repair
//! does not change it. An archive node's confirmations commit to the roots of the indexes that it has
//! built from certified blocks, and it stores each certified confirmation as those windows' proof.
//!
//! A lookup relies on an index only if such a confirmation has its root, or after rebuilding it from
//! certified blocks. So deleting or forging a proof costs time, and hides nothing.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;

use dalton_client::protocol::CommittedTransaction;
use dalton_types::{
    Digest, Height, MAX_INDEX_ROOTS_PER_CONFIRMATION, Operation, PublicKey, Timestamp, Transaction,
};
use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use crate::block_check::is_placeholder;
use crate::layout::{
    GROUP_SIZE, INDEX_PROOF_PREFIX, get_group_path, get_index_path, get_index_proof_path,
    get_numbered_path, parse_index_proof_window,
};
use crate::store::{REQUEST_CONCURRENCY, join_task, run_blocking};
use crate::window::{Window, WindowTable};
use crate::{Archive, Checks, Result, WindowNumber, ignore_damage};

/// For each of the two collections of [`IndexRoots`]: 91 days of default windows.
const MAX_ROOT_COUNT: usize = 1 << 16;

pub(crate) struct IndexRoots {
    /// Only its confirmations count, because another archive may be dishonest.
    signer: PublicKey,
    /// A cache.
    proven: Mutex<HashSet<Digest>>,
    /// The proven roots whose windows have no stored proof yet.
    unconfirmed: Mutex<BTreeMap<WindowNumber, Digest>>,
    /// A rebuild holds several segments in memory, so each holds this lock.
    last_rebuilt: Arc<tokio::sync::Mutex<Option<Digest>>>,
}

impl IndexRoots {
    fn cache_roots(&self, roots: &[Digest]) {
        let mut proven = self.proven.lock();
        if proven.len() >= MAX_ROOT_COUNT {
            proven.clear();
        }
        proven.extend(roots);
    }

    fn is_proven(&self, number: WindowNumber, root: Digest) -> bool {
        let is_cached = self.proven.lock().contains(&root);
        is_cached || self.unconfirmed.lock().get(&number) == Some(&root)
    }

    /// Records an index or a fragment that is known to omit nothing.
    pub fn add_index(&self, index: &Window) {
        let root = index.compute_root();
        self.cache_roots(&[root]);
        let mut unconfirmed = self.unconfirmed.lock();
        if !index.is_fragment() && unconfirmed.len() < MAX_ROOT_COUNT {
            unconfirmed.insert(index.number, root);
        }
    }
}

impl Window {
    fn is_fragment(&self) -> bool {
        self.path != get_index_path(self.number)
    }

    /// It omits the locations of the blocks, because a wrong one fails the read.
    fn compute_root(&self) -> Digest {
        let WindowTable { chain_id, window_ms, parent, last_header, next_window, buckets, .. } =
            &self.table;
        let block_times: Vec<_> = self.blocks.iter().map(|block| block.time_ms).collect();
        let scope = ("index root", chain_id, window_ms, self.number, self.is_fragment());
        Digest::hash_value(&(scope, parent, last_header, next_window, block_times, buckets))
    }
}

impl Archive {
    /// Returns a handle whose lookups prove each index against the confirmations of `signer`.
    pub fn require_index_proofs(mut self, signer: PublicKey) -> Self {
        let (proven, unconfirmed, last_rebuilt) = Default::default();
        self.index_roots = Some(Arc::new(IndexRoots { signer, proven, unconfirmed, last_rebuilt }));
        self
    }

    /// Returns the roots for the next confirmation.
    pub fn list_unconfirmed_roots(&self) -> Vec<Digest> {
        let Some(roots) = &self.index_roots else { return Vec::new() };
        roots.unconfirmed.lock().values().take(MAX_INDEX_ROOTS_PER_CONFIRMATION).copied().collect()
    }

    /// Stores a certified confirmation as the proof of each window whose root it has.
    pub async fn store_index_proofs(&self, mut confirmation: CommittedTransaction) -> Result<()> {
        let Some(roots) = &self.index_roots else { return Ok(()) };
        // The store has these proofs already.
        confirmation.certificate.configurations = Arc::default();
        let (confirmation, mut confirmed) = (&confirmation, roots.unconfirmed.lock().clone());
        confirmed.retain(|_, root| get_index_roots(&confirmation.transaction).contains(root));
        let write_proof = |number| async move {
            let path = get_index_proof_path(number, roots.signer);
            self.store.write_value(&path, confirmation).await?;
            roots.unconfirmed.lock().remove(&number);
            Ok(())
        };
        let writes = stream::iter(confirmed.into_keys()).map(write_proof);
        writes.buffer_unordered(REQUEST_CONCURRENCY).try_collect().await
    }

    /// Proves the intact windows that have no stored proof, from `first_window` to the end of its
    /// group or the last window. Returns the window at which to continue.
    pub async fn prove_old_windows(&self, first_window: WindowNumber) -> Result<WindowNumber> {
        let Some((roots, extent)) = self.index_roots.as_ref().zip(self.get_extent()) else {
            return Ok(first_window);
        };
        let first_window = first_window.max(extent.first_window);
        let group = first_window / GROUP_SIZE;
        let paths = self.store.list_objects(&get_group_path(INDEX_PROOF_PREFIX, group));
        let paths: HashSet<_> = paths.try_collect().await?;
        let end_window = extent.last_window.min((group + 1) * GROUP_SIZE);
        for number in first_window..end_window {
            if roots.unconfirmed.lock().len() >= MAX_ROOT_COUNT / 2 {
                return Ok(number);
            }
            if paths.contains(&get_index_proof_path(number, roots.signer)) {
                continue;
            }
            if let Some(index) = ignore_damage(self.read_window(number).await)?
                && ignore_damage(self.prove_index(&index).await)?.is_some()
            {
                roots.add_index(&index);
            }
        }
        Ok(end_window)
    }

    /// Returns the windows from `first_window` on that have a proof of any archive node.
    pub(crate) async fn list_confirmed_windows(
        &self,
        first_window: WindowNumber,
    ) -> Result<BTreeSet<WindowNumber>> {
        let offset = get_numbered_path(INDEX_PROOF_PREFIX, first_window);
        let paths = self.store.list_objects_after(&INDEX_PROOF_PREFIX.into(), &offset).await?;
        let numbers = paths.iter().filter_map(parse_index_proof_window);
        Ok(numbers.filter(|&number| number >= first_window).collect())
    }

    /// Limits `end_ms` to the time before which lookups can prove that they omit no block. That is
    /// the archive's end if its last index has a proof, and otherwise just after its last block.
    pub async fn limit_to_proven_end(&self, end_ms: Timestamp) -> Result<Timestamp> {
        let end_ms = end_ms.min(self.get_end().end_ms);
        let Some((roots, extent)) = self.index_roots.as_ref().zip(self.get_extent()) else {
            return Ok(end_ms);
        };
        let mut proven_ms = (extent.last_header.time_ms.add_ms(1))
            .min(self.get_window_start(extent.last_window + 1));
        if end_ms > proven_ms
            && let Some(index) = ignore_damage(self.read_window(extent.last_window).await)?
            && self.has_proven_root(roots, &index).await?
        {
            proven_ms = self.get_window_start(index.table.next_window);
        }
        Ok(end_ms.min(proven_ms))
    }

    /// Fails with damage if an index or a fragment may omit an entry or a block.
    pub(crate) async fn prove_index(&self, index: &Window) -> Result<()> {
        let Some(roots) = &self.index_roots else { return Ok(()) };
        if index.is_fragment() && index.blocks.is_empty() {
            return Err(index.create_error("it lists no block"));
        }
        self.check_first_block(index)?;
        if self.has_proven_root(roots, index).await? {
            return Ok(());
        }
        let mut last_rebuilt = roots.last_rebuilt.clone().lock_owned().await;
        let (archive, roots, index) = (self.clone(), roots.clone(), Arc::new(index.clone()));
        // The task outlasts a lookup that times out, so that its retry finds the result.
        join_task(tokio::spawn(async move {
            let root = index.compute_root();
            if *last_rebuilt != Some(root) && !roots.is_proven(index.number, root) {
                archive.verify_index(index.clone(), Checks::default()).await?;
                *last_rebuilt = Some(root);
            }
            if index.is_fragment() || archive.check_last_block(&index).await? {
                roots.add_index(&index);
            }
            Ok(())
        }))
        .await
    }

    async fn has_proven_root(&self, roots: &IndexRoots, index: &Window) -> Result<bool> {
        let (root, path) = (index.compute_root(), get_index_proof_path(index.number, roots.signer));
        if roots.is_proven(index.number, root) {
            return Ok(true);
        }
        let proof = ignore_damage(self.store.read_value(&path).await)?;
        let Some(CommittedTransaction { certificate, transaction }) = proof else {
            return Ok(false);
        };
        let (block, inclusion) = (certificate.block, certificate.inclusion);
        let is_confirmed = transaction.get_body().sender == roots.signer
            && transaction.get_id() == inclusion.entry.id
            && get_index_roots(&transaction).contains(&root);
        let configurations = self.get_configurations();
        let verify_certificate = move || {
            let context = configurations.find_header_context(&block.header)?;
            block.proof.verify(context, &block.header)?;
            inclusion.verify(&block.header)
        };
        let is_proven = is_confirmed && run_blocking(verify_certificate).await.is_ok();
        if is_proven {
            roots.cache_roots(get_index_roots(&transaction));
        }
        Ok(is_proven)
    }

    /// Checks that neither `index` nor the archive's extent omits blocks before those of `index`.
    fn check_first_block(&self, index: &Window) -> Result<()> {
        let (parent, start_ms) = (&index.table.parent, self.get_window_start(index.number));
        let starts_archive = index.number <= self.list_all_windows().start
            && self.genesis.genesis_header.time_ms < start_ms
            && parent.time_ms <= start_ms;
        let starts_late =
            !index.is_fragment() && !is_placeholder(parent) && parent.time_ms >= start_ms;
        if parent.height > Height(0) && (starts_archive || starts_late) {
            return Err(index.create_error(format!("block {} is omitted", parent.height)));
        }
        Ok(())
    }

    /// Checks that the next block is in a later window. Returns `false` if it is not archived yet.
    async fn check_last_block(&self, index: &Window) -> Result<bool> {
        let WindowTable { last_header, next_window, .. } = &index.table;
        let extent = self.get_extent().ok_or_else(|| self.create_end_error())?;
        if (index.number, last_header) == (extent.last_window, &extent.last_header)
            && !index.blocks.is_empty()
        {
            return Ok(false);
        }
        // A repair can have recorded a lower bound, whose window is then empty.
        let mut next = self.read_window(*next_window).await;
        while let Ok(empty) = &next
            && empty.blocks.is_empty()
        {
            next = self.read_window(empty.table.next_window).await;
        }
        let child = match next {
            Ok(next) => self.read_listed_block(&next, next.blocks[0].height).await?,
            Err(error) if last_header.height >= extent.last_header.height => return Err(error),
            Err(_) => self.read_block(last_header.height.add_blocks(1)).await?,
        };
        let header = &child.record.header;
        if header.parent_hash != last_header.get_hash()
            || self.get_window_number(header.time_ms) < *next_window
        {
            // Verification checks each link with the later of its two windows.
            self.report_suspect_window(index.number + 1);
            return Err(index.create_error("the next window does not continue it"));
        }
        Ok(true)
    }
}

fn get_index_roots(transaction: &Transaction) -> &[Digest] {
    match &transaction.get_body().operation {
        Operation::ConfirmArchiveIndexes { index_roots, .. } => index_roots,
        _ => &[],
    }
}
