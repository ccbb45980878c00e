//! Finding the stored blocks that a chain recovery has discarded.
//!
//! A recovery can approve other blocks than a quorum has committed at the same heights, and both have
//! valid proofs. Only their hashes tell them apart. So validators keep and exchange the *ancestry* of
//! each recovery: the headers from its parent down to the first with an ordinary commit proof, or to
//! the first of its configuration. Ordinary proofs never conflict, so lower blocks need no check.

use std::collections::BTreeMap;
use std::time::Duration;

use dalton_types::{
    CertifiedHeader, ConfigurationChain, ConfigurationProof, Height, MAX_APPROVED_ANCESTOR_COUNT,
    MonotonicTime,
};

use crate::{Host, Progress, SyncMessage, SyncRequest};

/// While the ledger's last block is unproven.
const URGENT_REQUEST_INTERVAL: Duration = Duration::from_millis(400);
const BACKGROUND_REQUEST_INTERVAL: Duration = Duration::from_secs(5);
const REQUESTS_PER_WARNING: usize = 64;

#[derive(Default)]
pub struct AncestryChecker {
    /// By the number of the configuration that the recovery ends.
    ancestries: BTreeMap<u64, Vec<CertifiedHeader>>,
    /// The configuration of the last request, until an answer arrives.
    requested_number: Option<u64>,
    request_count: usize,
    next_request_at: MonotonicTime,
    pub discarded_height: Option<Height>,
}

impl AncestryChecker {
    /// Compares the store with each ancestry that is new or that the ledger has yet to pass.
    pub fn check_store(&mut self, progress: &Progress, host: &mut impl Host) {
        let chain = host.get_configurations();
        for (number, end) in iter_recoveries(&chain) {
            if !self.ancestries.contains_key(&number) {
                let stored = host.read_ancestry(number).filter(|it| is_valid(&chain, number, it));
                let ancestry = stored.unwrap_or_else(|| {
                    let ancestry = read_linked_blocks(&chain, number, host);
                    if is_valid(&chain, number, &ancestry) {
                        host.store_ancestry(number, &ancestry);
                    }
                    ancestry
                });
                self.compare_blocks(end, &ancestry, host);
                self.ancestries
                    .extend(is_valid(&chain, number, &ancestry).then_some((number, ancestry)));
            } else if number >= progress.configuration_number {
                self.compare_blocks(end, &self.ancestries[&number].clone(), host);
            }
        }
    }

    /// Returns whether a recovery may have discarded the ledger's last block. A snapshot would hide that.
    pub fn is_ledger_unproven(&self, progress: &Progress, host: &impl Host) -> bool {
        let (chain, number) = (host.get_configurations(), progress.configuration_number);
        let may_discard =
            |end: &ConfigurationProof| end.may_discard_height(progress.committed_height);
        self.discarded_height.is_some()
            || (chain.get_proofs().get(number as usize).is_some_and(may_discard)
                && progress.committed_height > get_start_height(&chain, number)
                && !self.ancestries.contains_key(&number))
    }

    /// Asks the peers in turn. A validator that needs no ancestry still fetches it for others.
    pub fn send_request(&mut self, now: MonotonicTime, progress: &Progress, host: &mut impl Host) {
        let (chain, peers) = (host.get_configurations(), &progress.peer_heights);
        if now < self.next_request_at || peers.is_empty() {
            return;
        }
        let numbers = iter_recoveries(&chain).map(|(number, _)| number);
        let Some(last_number) = numbers.filter(|it| !self.ancestries.contains_key(it)).last()
        else {
            return;
        };
        let (configuration_number, interval) = match self.is_ledger_unproven(progress, host) {
            true => (progress.configuration_number, URGENT_REQUEST_INTERVAL),
            false => (last_number, BACKGROUND_REQUEST_INTERVAL),
        };
        let (source, _) = peers[self.request_count % peers.len()];
        host.send_message(
            source,
            SyncMessage::Request(SyncRequest::Ancestry { configuration_number }),
        );
        self.requested_number = Some(configuration_number);
        self.request_count += 1;
        self.next_request_at = now + interval;
        if interval == URGENT_REQUEST_INTERVAL
            && self.request_count.is_multiple_of(REQUESTS_PER_WARNING)
        {
            tracing::warn!(
                height = %progress.committed_height,
                "no peer can show whether a chain recovery has kept the last stored block; if all \
                 are running, keep the data directory as evidence, and start on an empty one"
            );
        }
    }

    /// Verifies one answer per request.
    pub fn handle_ancestry(&mut self, ancestry: &[CertifiedHeader], host: &mut impl Host) {
        if let Some(number) = self.requested_number.take()
            && is_valid(&host.get_configurations(), number, ancestry)
        {
            host.store_ancestry(number, ancestry);
        }
    }

    /// `ancestry` must be linked to `end`, and may be incomplete.
    fn compare_blocks(
        &mut self,
        end: &ConfigurationProof,
        ancestry: &[CertifiedHeader],
        host: &impl Host,
    ) {
        for child in [&end.block].into_iter().chain(ancestry).map(|block| &block.header) {
            for (height, hash) in [
                (child.height, child.get_hash()),
                (child.height.subtract_blocks(1), child.parent_hash),
            ] {
                if host.read_record(height).is_some_and(|stored| stored.header.get_hash() != hash) {
                    self.discarded_height = Some(height);
                }
            }
        }
    }
}

/// Yields the number of each configuration that a recovery ends, and its proof.
fn iter_recoveries(chain: &ConfigurationChain) -> impl Iterator<Item = (u64, &ConfigurationProof)> {
    (0..).zip(chain.get_proofs().iter()).filter(|(_, end)| end.is_recovery())
}

/// Returns the height of the last block before configuration `number`.
fn get_start_height(chain: &ConfigurationChain, number: u64) -> Height {
    let start = chain.get_proofs()[..number as usize].last();
    start.map_or(Height(0), |start| start.block.header.height)
}

/// Returns whether `block` is the lowest of the ancestry of the recovery that ends configuration `number`.
pub fn ends_ancestry(chain: &ConfigurationChain, number: u64, block: &CertifiedHeader) -> bool {
    !block.proof.votes.target.view.is_recovery()
        || block.header.height <= get_start_height(chain, number).add_blocks(1)
}

/// Returns the ancestry up to its first block that the store lacks.
fn read_linked_blocks(
    chain: &ConfigurationChain,
    number: u64,
    host: &impl Host,
) -> Vec<CertifiedHeader> {
    let read_parent = |child: &CertifiedHeader| {
        let height = child.header.height.subtract_blocks(1);
        let record = host.read_record(height).filter(|_| !ends_ancestry(chain, number, child))?;
        (record.header.get_hash() == child.header.parent_hash)
            .then_some(CertifiedHeader { header: record.header, proof: record.proof })
    };
    std::iter::successors(read_parent(&chain.get_proofs()[number as usize].block), read_parent)
        .collect()
}

fn is_valid(chain: &ConfigurationChain, number: u64, ancestry: &[CertifiedHeader]) -> bool {
    let Some(end) = chain.get_proofs().get(number as usize) else { return false };
    let (blocks, last) =
        ([&end.block].into_iter().chain(ancestry), ancestry.last().unwrap_or(&end.block));
    ancestry.len() <= MAX_APPROVED_ANCESTOR_COUNT + 1
        && blocks.is_sorted_by(|child, parent| child.header.parent_hash == parent.header.get_hash())
        && ends_ancestry(chain, number, last)
        && last.verify(&chain.get_contexts()[number as usize]).is_ok()
}
