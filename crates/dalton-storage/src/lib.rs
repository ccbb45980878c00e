//! A validator's disk: write-ahead log, block store, snapshots and clock calibration.
//!
//! [`Storage::create`] initializes a data directory, and [`Storage::open`] recovers it.
//! `docs/storage.md` describes the layout, the formats and the recovery rules.

mod calibration;
mod configurations;
mod data_log;
mod data_recovery;
mod directory;
mod error;
mod frame;
mod index;
mod item;
mod pruning;
mod queue;
mod read_only;
mod reader;
mod recovery_record;
mod secrets;
mod sectors;
mod snapshot;
mod storage;
mod sync_marker;
mod sync_thread;
mod tail_copy;
mod wal;
mod writer;

pub use calibration::CalibrationStore;
pub use configurations::{read_ancestry, read_configuration_proofs, write_ancestry};
pub use directory::{
    FORMAT_VERSION, RELEASE_DIRECTORY, StorageConfig, check_directory, has_earlier_format,
    read_free_bytes, read_validator_index,
};
pub use error::StorageError;
pub use pruning::BlockPruner;
pub use read_only::ReadOnlyStorage;
pub use reader::{BlockReader, TransactionLookup, TransactionSearch};
pub use secrets::SecretStore;
pub use snapshot::{SnapshotReader, SnapshotStore};
pub use storage::{BlockWriter, Storage, StorageEvent};
pub use writer::PendingSync;
