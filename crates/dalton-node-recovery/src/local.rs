//! The data directory and the key of a stopped validator.

use std::collections::BTreeSet;
use std::sync::mpsc;

use dalton_ledger::Ledger;
use dalton_node_runtime::{NodeError, check_data_directory_user};
use dalton_node_setup::{
    Credentials, Membership, NodeConfig, check_early_start, load_secrets, open_storage,
};
use dalton_storage::{Storage, StorageEvent};
use dalton_types::{
    Application, BlockHeader, BlockRecord, Height, LogEntry, Nonce, Proposal, RecoveredState,
    RecoveryReporter, VotingState, encode,
};
use dalton_validator::Identity;

use crate::files::{Report, TAIL_BLOCK_COUNT, get_certified_header};
use crate::records::ExportRecord;
use crate::{RecoveryEvidence, Result};

pub struct LocalValidator {
    pub identity: Identity,
    pub membership: Membership,
    pub storage: Storage,
    pub ledger: Ledger,
    /// Its `recent_blocks` end at the ledger's height.
    pub recovered: RecoveredState,
    storage_events: mpsc::Receiver<StorageEvent>,
}

impl LocalValidator {
    pub fn open(config: &NodeConfig) -> Result<Self> {
        check_data_directory_user(&config.data_directory)?;
        let credentials = Credentials::load_for_command(config, &[])?;
        check_early_start(config)?;
        let (sender, storage_events) = mpsc::channel();
        let (storage, mut recovered) =
            open_storage(&credentials.create_storage_config(config), move |event| {
                drop(sender.send(event))
            })?;
        let ledger;
        (ledger, recovered.recent_blocks) =
            credentials.create_ledger_source(config, &storage).recover_ledger()?;
        let local = Self {
            membership: credentials.membership,
            identity: credentials.identity,
            storage,
            ledger,
            recovered,
            storage_events,
        };
        local.append_last_proof();
        Ok(local)
    }

    /// Adds the proof of the ledger's configuration, if its last block starts that one.
    pub fn append_last_proof(&self) {
        if let Some(record) = self.recovered.recent_blocks.last() {
            self.membership.append_proof(record, self.ledger.get_context());
        }
    }

    pub fn get_last_header(&self) -> &BlockHeader {
        let last_record = self.recovered.recent_blocks.last();
        last_record.map_or(&self.identity.context.genesis_header, |record| &record.header)
    }

    /// Returns `None` if the block is above the ledger's height, pruned or damaged.
    pub fn find_header(&self, height: Height) -> Result<Option<BlockHeader>> {
        let recent = self.recovered.recent_blocks.iter().find(|it| it.header.height == height);
        if recent.is_some() || height > self.ledger.get_height() {
            return Ok(recent.map(|record| record.header.clone()));
        }
        Ok(self.storage.get_reader().read_record(height)?.map(|record| record.header))
    }

    /// Returns the record of the export in progress, or a new one that is not stored yet.
    pub fn load_record(&self) -> Result<ExportRecord> {
        let state = &self.recovered.voting_state;
        let epoch = state.epoch.max(self.ledger.get_context().epoch);
        let record = ExportRecord::load(&self.storage, state)?;
        Ok(record.filter(|record| record.epoch >= epoch).unwrap_or_else(|| ExportRecord {
            nonce: Nonce(rand::random()),
            epoch,
            voting_state: state.clone(),
        }))
    }

    pub fn end_voting(&mut self, record: &ExportRecord) -> Result<()> {
        self.storage.write_recovery_record(&encode(record))?;
        self.persist_voting_state(VotingState::create_for_rejoin(), Vec::new())
    }

    /// With a proposal, the stored blocks become durable first.
    pub fn persist_voting_state(
        &mut self,
        state: VotingState,
        proposals: Vec<Proposal>,
    ) -> Result<()> {
        let reserved_slot_ms = self.recovered.voting_state.reserved_slot_ms;
        self.recovered.voting_state = VotingState { reserved_slot_ms, ..state };
        let voting_state = self.recovered.voting_state.clone();
        self.storage.persist_entry(1, LogEntry { voting_state, proposals });
        match self.storage_events.recv().map_err(|_| NodeError::Panicked("storage"))? {
            StorageEvent::Persisted { .. } => Ok(()),
            StorageEvent::Failed(error) => Err(error.into()),
        }
    }

    pub fn export_evidence(&mut self) -> Result<RecoveryEvidence> {
        let record = self.load_record()?;
        let (evidence, report) = (self.read_evidence()?, self.create_report(&record)?);
        self.end_voting(&record)?;
        let signature = self.identity.context.sign_message(self.identity.signer.as_ref(), &report);
        Ok(RecoveryEvidence { reports: vec![(report, signature)], ..evidence })
    }

    /// Returns the highest intact block. A gap can separate it from the ledger.
    pub fn read_last_record(&self) -> Result<Option<BlockRecord>> {
        let reader = self.storage.get_reader();
        let mut heights = (1..=reader.get_last_height().0).rev();
        Ok(heights.find_map(|height| reader.read_record(Height(height)).transpose()).transpose()?)
    }

    pub fn create_report(&self, record: &ExportRecord) -> Result<Report> {
        let state = &record.voting_state;
        Ok(Report {
            reporter: RecoveryReporter {
                validator: self.identity.index,
                nonce: record.nonce,
                has_log: !state.requires_rejoin,
            },
            epoch: record.epoch,
            height: self.ledger.get_height(),
            last_block: self.read_last_record()?.as_ref().map(get_certified_header),
            highest_certificate: state.highest_certificate.clone(),
            last_prepared: state.last_prepared,
            share_rounds: load_secrets(&self.storage.get_secret_store())?.list_held_rounds(),
        })
    }

    pub fn read_committed_evidence(&self) -> Result<RecoveryEvidence> {
        let configurations = self.membership.configurations.get_chain().get_proofs().to_vec();
        let mut evidence = RecoveryEvidence { configurations, ..RecoveryEvidence::default() };
        let reader = self.storage.get_reader();
        let last_height = reader.get_last_height();
        for height in last_height.subtract_blocks(TAIL_BLOCK_COUNT).0 + 1..=last_height.0 {
            reader.read_block(Height(height))?.inspect(|block| evidence.add_block(block));
        }
        Ok(evidence)
    }

    /// Returns the last committed blocks, and the logged ones with their surviving batches.
    pub fn read_evidence(&self) -> Result<RecoveryEvidence> {
        let mut evidence = self.read_committed_evidence()?;
        let logged = self.recovered.proposals.iter();
        evidence
            .proposals
            .extend(logged.filter(|it| it.height > self.ledger.get_height()).cloned());
        let listed_ids: BTreeSet<_> = (evidence.proposals.iter())
            .flat_map(|it| {
                it.time_votes.get_listing_votes(self.ledger.get_context()).dictionary.clone()
            })
            .collect();
        let batches = self.recovered.batches.iter();
        evidence.add_batches(batches.filter(|batch| listed_ids.contains(&batch.id)).cloned());
        Ok(evidence)
    }
}
