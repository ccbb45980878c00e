//! The thread that drives [`Synchronizer`]: state sync and history repair, in both roles.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use dalton_client::SharedConfigurations;
use dalton_consensus::describe_discarded_block;
use dalton_network::{InboundPermit, NetworkSender};
use dalton_node_runtime::{Mailbox, NodeError, Poll, StopSignal, ThreadGroup, ThreadPriority};
use dalton_node_setup::{LedgerSource, send_message};
use dalton_storage::{BlockWriter, StorageError, read_ancestry, write_ancestry};
use dalton_sync::{Host, Progress, SyncMessage, Synchronizer};
use dalton_types::{
    Batch, BlockRecord, CertifiedHeader, CommittedBlock, ConfigurationChain, ConfigurationProof,
    Height, ValidatorIndex,
};
use dalton_validator::{Event, PeerMessage, RestoredState};

use crate::NodeClock;
use crate::inbox::Inbox;

#[derive(Default)]
struct Inputs {
    progress: Option<Progress>,
    /// The network's inbound windows bound it, through the permits.
    messages: VecDeque<(ValidatorIndex, SyncMessage, InboundPermit)>,
}

#[derive(Clone)]
pub struct SyncInbox(Arc<Mailbox<Inputs>>);

pub struct NodeHost {
    pub source: LedgerSource,
    pub data_directory: PathBuf,
    pub writer: BlockWriter,
    pub configurations: SharedConfigurations,
    pub network: NetworkSender,
    pub inbox: Inbox,
    pub stop_signal: Arc<StopSignal>,
}

impl SyncInbox {
    pub fn new(threads: &ThreadGroup) -> Self {
        Self(threads.create_mailbox())
    }

    pub fn push_message(
        &self,
        sender: ValidatorIndex,
        message: SyncMessage,
        permit: InboundPermit,
    ) {
        self.0.update_state(|inputs| inputs.messages.push_back((sender, message, permit)));
    }

    pub fn set_progress(&self, progress: Progress) {
        self.0.post_update(move |inputs| inputs.progress = Some(progress));
    }

    /// Call it before the protocol thread starts.
    pub fn start_thread(
        &self,
        threads: &mut ThreadGroup,
        clock: NodeClock,
        committed_height: Height,
        mut host: NodeHost,
    ) -> Result<(), NodeError> {
        let (mailbox, mut synchronizer) =
            (self.0.clone(), Synchronizer::new(committed_height, &host));
        check_ancestry(&mut synchronizer, &mut host)?;
        threads.spawn_thread("sync", ThreadPriority::Low, move || {
            let mut deadline = None;
            while let Some(inputs) = mailbox.wait_for_work(|inputs| take_inputs(inputs, deadline)) {
                inputs
                    .progress
                    .into_iter()
                    .for_each(|progress| synchronizer.set_progress(progress));
                for (sender, message, _permit) in inputs.messages {
                    synchronizer.handle_message(
                        clock.read_clocks().monotonic,
                        sender,
                        message,
                        &mut host,
                    );
                }
                check_ancestry(&mut synchronizer, &mut host)?;
                let next = synchronizer.make_progress(clock.read_clocks().monotonic, &mut host);
                deadline = next.map(|next| clock.get_wake_time(next));
            }
            Ok(())
        })
    }
}

fn check_ancestry(synchronizer: &mut Synchronizer, host: &mut NodeHost) -> Result<(), NodeError> {
    let Some(height) = synchronizer.find_discarded_height(host) else { return Ok(()) };
    Err(NodeError::Halted { reason: describe_discarded_block(height) })
}

fn take_inputs(inputs: &mut Inputs, deadline: Option<Instant>) -> Poll<Inputs> {
    let is_ready = inputs.progress.is_some()
        || !inputs.messages.is_empty()
        || deadline.is_some_and(|deadline| deadline <= Instant::now());
    if is_ready { Poll::Ready(std::mem::take(inputs)) } else { Poll::Pending(deadline) }
}

/// A peer chooses what is read, so the level is low. The storage logs damage itself.
fn log_read_error<T>(result: Result<T, StorageError>) -> Option<T> {
    result.inspect_err(|error| tracing::debug!(%error, "cannot read for state sync")).ok()
}

impl NodeHost {
    fn write_snapshot(
        &self,
        height: Height,
        write_content: impl FnOnce(&mut dyn Write) -> io::Result<()>,
    ) {
        match self.source.snapshots.write_snapshot(height, write_content) {
            // The node is stopping, or the storage reports its own failure.
            Ok(()) | Err(StorageError::Closed) => {}
            Err(error) => self.stop_signal.report_failure(error.into()),
        }
    }
}

impl Host for NodeHost {
    fn send_message(&mut self, recipient: ValidatorIndex, message: SyncMessage) {
        send_message(&self.network, Some(recipient), &PeerMessage::Sync(message));
    }

    fn get_configurations(&self) -> Arc<ConfigurationChain> {
        self.configurations.get_chain()
    }

    fn append_configurations(&mut self, proofs: &[ConfigurationProof]) {
        if let Err(error) = self.configurations.append_proofs(proofs) {
            tracing::debug!(%error, "ignoring a peer's configuration proof");
        }
    }

    fn read_ancestry(&self, configuration_number: u64) -> Option<Vec<CertifiedHeader>> {
        read_ancestry(&self.data_directory, configuration_number)
    }

    fn store_ancestry(&mut self, configuration_number: u64, ancestry: &[CertifiedHeader]) {
        if let Err(error) = write_ancestry(&self.data_directory, configuration_number, ancestry) {
            self.stop_signal.report_failure(error.into());
        }
    }

    fn get_last_height(&self) -> Height {
        self.source.reader.get_last_height()
    }

    fn get_pruned_height(&self) -> Height {
        self.source.reader.get_pruned_height()
    }

    fn list_gaps(&self, last_height: Height) -> Vec<Range<u64>> {
        self.source.reader.list_gaps(last_height)
    }

    fn read_record(&self, height: Height) -> Option<BlockRecord> {
        log_read_error(self.source.reader.read_record(height))?
    }

    fn read_batches(&self, height: Height) -> Option<Vec<Arc<Batch>>> {
        log_read_error(self.source.reader.read_batches(height, |_| true))?
    }

    fn store_block(&mut self, block: Arc<CommittedBlock>) {
        self.writer.store_block(block);
    }

    fn get_snapshot_height(&self) -> Height {
        let heights = log_read_error(self.source.snapshots.list_heights());
        heights.and_then(|mut heights| heights.pop()).unwrap_or_default()
    }

    fn read_chunk(&self, height: Height, index: u32) -> Option<Bytes> {
        log_read_error(self.source.snapshots.read_chunk(height, index)).map(Bytes::from)
    }

    fn store_snapshot(&mut self, height: Height, chunks: Vec<Bytes>) {
        self.write_snapshot(height, |writer| {
            chunks.into_iter().try_for_each(|chunk| writer.write_all(&chunk))
        });
    }

    fn rebuild_snapshot(&mut self, height: Height) {
        match self.source.rebuild_snapshot(height) {
            Ok(Some(snapshot)) => {
                tracing::info!(%height, "rebuilt the snapshot that the last block names");
                self.write_snapshot(height, |writer| snapshot.write_to(writer).map(drop));
            }
            Ok(None) => {}
            Err(error) => tracing::warn!(%height, %error, "cannot rebuild a snapshot"),
        }
    }

    fn restore_ledger(&mut self) {
        match self.source.recover_ledger() {
            Ok((ledger, recent_blocks)) => {
                self.inbox
                    .push_event(Event::Restore(RestoredState::new(ledger, recent_blocks)), None);
            }
            Err(error) => self.stop_signal.report_failure(error),
        }
    }
}
