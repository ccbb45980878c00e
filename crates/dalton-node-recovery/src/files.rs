//! The files that validators exchange in a chain recovery. None holds a key or a sealing share.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Read;
use std::path::Path;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_archive::{Archive, Store};
use dalton_bft::recovery::BlockId;
use dalton_client::files::{self, AnyCertificate};
use dalton_types::{
    Batch, BatchId, BlockHeader, BlockRecord, BlockVotes, CertifiedHeader, ChainContext,
    ChainRecovery, CommittedBlock, ConfigurationProof, Digest, Domain, Epoch, Height, Proposal,
    QuorumCertificate, RecoveryReporter, RoundNumber, RulesVersion, Signable, Signature, View,
    Vote, VoteTarget, decode, encode,
};

use crate::execution::{MAX_CHAIN_LENGTH, get_block_id};
use crate::{RecoveryError, Result};

const MAX_FILE_BYTES: u64 = 4 << 30;
/// The committed blocks that a report or an archive contributes. A validator that is further behind
/// first fetches the others from its peers.
pub const TAIL_BLOCK_COUNT: u64 = 32;

pub trait RecoveryFile: BorshSerialize + BorshDeserialize {
    const KIND: &'static str;

    /// Only its owner can read the file, because blocks hold private transactions.
    fn save_file(&self, path: &Path) -> Result<()> {
        Ok(files::save_private_file(Self::KIND, path, &self.encode_file())?)
    }

    fn encode_file(&self) -> Vec<u8> {
        let content = encode(self);
        [&get_magic(Self::KIND)[..], &content, &Digest::hash_bulk(&content).0].concat()
    }

    fn load_file(path: &Path) -> Result<Self> {
        let create_error =
            |cause| RecoveryError::File { kind: Self::KIND, path: path.into(), cause };
        let mut bytes = Vec::new();
        File::open(path)
            .and_then(|file| file.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes))
            .map_err(|error| create_error(error.to_string()))?;
        if bytes.len() as u64 > MAX_FILE_BYTES {
            return Err(create_error(format!(
                "it is larger than the limit of {MAX_FILE_BYTES} bytes"
            )));
        }
        let content = (bytes.strip_prefix(&get_magic(Self::KIND)[..]))
            .ok_or_else(|| create_error(format!("it is not a {} of this release", Self::KIND)))?;
        let (content, checksum) =
            content.split_at(content.len().saturating_sub(size_of::<Digest>()));
        if Digest::hash_bulk(content).0 != checksum {
            return Err(create_error("it is truncated or damaged; copy it again".into()));
        }
        decode(content).map_err(|error| create_error(error.to_string()))
    }
}

fn get_magic(kind: &str) -> Vec<u8> {
    format!("dalton {kind} 1\n").into_bytes()
}

/// What a validator states about its own disk.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Report {
    pub reporter: RecoveryReporter,
    /// It votes again only in a later epoch.
    pub epoch: Epoch,
    pub height: Height,
    pub last_block: Option<CertifiedHeader>,
    pub highest_certificate: Option<Arc<QuorumCertificate>>,
    pub last_prepared: Option<VoteTarget>,
    /// The rounds of key generation whose shares it holds.
    pub share_rounds: Vec<RoundNumber>,
}

impl Signable for Report {
    const DOMAIN: Domain = Domain::RecoveryReport;
}

/// The input of a recovery. Nothing in it is trusted before it is verified.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct RecoveryEvidence {
    pub reports: Vec<(Report, Signature)>,
    pub(super) configurations: Vec<ConfigurationProof>,
    pub(super) certificates: Vec<CertifiedHeader>,
    pub(super) records: Vec<BlockRecord>,
    pub(super) proposals: Vec<Proposal>,
    pub(super) batches: BTreeMap<BatchId, Arc<Batch>>,
    /// An archive's last blocks whose commit votes are for a block that it lacks. They are among
    /// `proposals`, and the recovery must keep them.
    #[borsh(skip)]
    pub(super) required_blocks: Vec<BlockId>,
}

impl RecoveryFile for RecoveryEvidence {
    const KIND: &'static str = "recovery report";
}

fn merge_items<T: PartialEq>(items: &mut Vec<T>, others: impl IntoIterator<Item = T>) {
    let known_count = items.len();
    for other in others {
        if !items[..known_count].contains(&other) {
            items.push(other);
        }
    }
}

impl RecoveryEvidence {
    pub fn merge_evidence(&mut self, other: Self) {
        merge_items(&mut self.reports, other.reports);
        merge_items(&mut self.configurations, other.configurations);
        merge_items(&mut self.certificates, other.certificates);
        merge_items(&mut self.records, other.records);
        merge_items(&mut self.proposals, other.proposals);
        merge_items(&mut self.required_blocks, other.required_blocks);
        self.add_batches(other.batches.into_values());
    }

    pub(super) fn add_batches(&mut self, batches: impl IntoIterator<Item = Arc<Batch>>) {
        for batch in batches {
            if !self.batches.contains_key(&batch.id) && batch.matches_id() {
                self.batches.insert(batch.id, batch);
            }
        }
    }

    pub(super) fn add_block(&mut self, block: &CommittedBlock) {
        merge_items(&mut self.records, [block.record.clone()]);
        self.add_batches(block.batches.iter().cloned());
    }

    pub(super) fn find_batches(
        &self,
        ids: impl Iterator<Item = BatchId>,
    ) -> Option<Vec<Arc<Batch>>> {
        ids.map(|id| self.batches.get(&id).cloned()).collect()
    }

    /// The recovery must then extend the block of this client's certificate.
    pub fn add_certificate_file(&mut self, genesis: &ChainContext, path: &Path) -> Result<()> {
        let (result, configurations, block) = match files::load_any_certificate(path)? {
            AnyCertificate::Event(it) => (it.verify(genesis), it.configurations, it.block),
            AnyCertificate::Transaction(files::CertificateFile { certificate: it, .. }) => {
                (it.verify(genesis), it.configurations, it.block)
            }
        };
        result.map_err(|error| RecoveryError::File {
            kind: "certificate",
            path: path.into(),
            cause: error.to_string(),
        })?;
        merge_items(&mut self.configurations, configurations.iter().cloned());
        merge_items(&mut self.certificates, [Arc::unwrap_or_clone(block)]);
        Ok(())
    }

    /// Adds the archive's last blocks, which the recovery must then extend. Fails if damage can hide
    /// later ones. Returns the height of a certified block that the archive has seen and not stored.
    pub async fn add_archive(
        &mut self,
        genesis: Arc<ChainContext>,
        store: Store,
    ) -> Result<Option<Height>> {
        let archive = Archive::open(store, genesis).await?;
        merge_items(&mut self.configurations, archive.get_configurations().get_proofs().to_vec());
        let mut tail = archive.read_tail().await?;
        if let Some(error) = tail.take_errors().into_iter().next() {
            return Err(error.into());
        }
        let (last_height, end) = (tail.get_last_header().height, archive.get_end());
        let (complete_height, certified_height) = tail.find_certified_heights().await?;
        for height in complete_height.subtract_blocks(TAIL_BLOCK_COUNT).0 + 1..=complete_height.0 {
            let block = tail.read_block(Height(height)).await?;
            self.add_block(&block);
            merge_items(&mut self.certificates, [get_certified_header(&block.record)]);
        }
        for height in (complete_height.0 + 1..=last_height.0).map(Height) {
            let block = tail.read_block(height).await?;
            let BlockRecord { header, time_votes, .. } = &block.record;
            let (parent_hash, time_votes) = (header.parent_hash, time_votes.clone());
            merge_items(&mut self.proposals, [Proposal { height, parent_hash, time_votes }]);
            self.add_batches(block.batches.iter().cloned());
            self.required_blocks.push(get_block_id(header));
        }
        // Only a later block commits a window.
        let ends_with_window = last_height > Height(0) && last_height == end.last_height;
        Ok((ends_with_window || certified_height > last_height).then(|| last_height.add_blocks(1)))
    }
}

pub fn get_certified_header(record: &BlockRecord) -> CertifiedHeader {
    CertifiedHeader { header: record.header.clone(), proof: record.proof.clone() }
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub struct RecoveryProposal {
    /// Of the prepared blocks, and then of the recovery block.
    pub headers: Vec<BlockHeader>,
    pub recovery: ChainRecovery,
    pub evidence: RecoveryEvidence,
}

impl RecoveryFile for RecoveryProposal {
    const KIND: &'static str = "recovery proposal";
}

impl RecoveryProposal {
    /// Returns the header of the recovery block, whose hash covers the other headers and `recovery`,
    /// and its rules version, which is that of the release that has proposed it.
    pub(super) fn check_headers(&self) -> Result<(BlockHeader, RulesVersion)> {
        let is_chain = self.headers.len() <= MAX_CHAIN_LENGTH + 1
            && self.headers.is_sorted_by(|parent, child| child.parent_hash == parent.get_hash());
        let last =
            self.headers.last().filter(|_| is_chain).ok_or(RecoveryError::MalformedProposal)?;
        let rules_version = (u8::from(RulesVersion::V4)..=RulesVersion::CURRENT.into())
            .filter_map(|number| decode(&[number]).ok())
            .find(|&rules_version| {
                let votes = BlockVotes { rules_version, ..self.recovery.clone().into() };
                votes.get_hash() == last.time_votes_hash
            });
        Ok((last.clone(), rules_version.ok_or(RecoveryError::MalformedProposal)?))
    }
}

/// One validator's vote for each header of a proposal.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct RecoveryApproval {
    pub votes: Vec<Vote>,
}

impl RecoveryFile for RecoveryApproval {
    const KIND: &'static str = "recovery approval";
}

pub fn create_target(header: &BlockHeader) -> VoteTarget {
    let BlockHeader { epoch, height, .. } = *header;
    VoteTarget { epoch, view: View::RECOVERY, height, header_hash: header.get_hash() }
}
