//! State sync and history repair. It reads no clock, and reaches disks and peers through a [`Host`].
//!
//! Both only add verified data to the local store:
//!
//! 1. A validator that is far behind downloads a snapshot whose id is in a certified header.
//! 2. Missing blocks are fetched from the highest down. It makes no difference whether they are
//!    missing because of that snapshot or because of damage.
//! 3. Once the store can rebuild a ledger that is ahead of the running one, the host does so, with
//!    the code that it uses at start.
//!
//! So a crash at any point loses only the download in progress. `docs/state-sync.md` has the limits.

mod ancestry;
mod configurations;
mod history;
mod host;
mod message;
mod server;
mod snapshot;
mod sources;
mod synchronizer;

pub use ancestry::ends_ancestry;
pub use host::{Host, Progress};
pub use message::{MAX_CONFIGURATIONS_PER_MESSAGE, SnapshotOffer, SyncMessage, SyncRequest};
pub use synchronizer::Synchronizer;
