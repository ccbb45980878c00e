//! Fair sharing of a node's sockets, queues and memory between its clients.
//!
//! Clients are not authenticated, so each resource is shared first between source addresses, which
//! are scarce, and then between the connections of one address, which are not. One client may use
//! what is idle, and loses it first when another needs it.

mod accept_queues;
mod atomic_instant;
mod bid_waits;
mod budget;
mod fair_queue;
mod input_monitor;
mod listener;
mod memory;
mod origin;
mod slots;
mod socket;
mod steering;
mod task;
mod usage;

pub use atomic_instant::AtomicInstant;
pub use bid_waits::{BidWait, BidWaits};
pub use budget::{Reservation, SharedBudget};
pub use fair_queue::{FairQueue, QueueItem};
pub use input_monitor::{INPUT_SAMPLE_INTERVAL, InputMonitor};
pub use listener::{ConnectionPermit, EXTRA_DESCRIPTOR_COUNT, Listener};
pub use memory::{DECODED_SIZE_FACTOR, MEMORY_BUDGET_BYTES, MemoryReservation};
pub use origin::{
    HTTP_BLOCKS_PER_ADDRESS, LARGE_BODY_BYTES_PER_ADDRESS, Origin, Origins, Penalty, RequestGuard,
    Resource,
};
pub use slots::{Slot, Slots};
pub use socket::{ClientSocket, UnparsedInput};
pub use task::Thread;
pub use usage::Usage;
