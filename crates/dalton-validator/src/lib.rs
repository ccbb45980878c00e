//! A whole validator as one state machine without I/O: consensus, the corrected clock and the
//! ledger. The node drives it with sockets and disks, and the simulator with virtual ones.

mod auditor;
mod bid_reserve;
mod dictionary_codec;
mod early_sync;
mod interface;
mod message;
mod opening_scheduler;
mod rate_probe;
mod release_reporter;
mod validator;

pub use dalton_consensus::dissemination::DisseminationConfig;
pub use dalton_consensus::schedule::count_retry_periods;
pub use dalton_consensus::{Handover, Identity, Priority};
pub use dictionary_codec::{CompactMessage, DictionaryCodec, RelayMessage};
pub use early_sync::EarlySync;
pub use interface::{Action, Event, RestoredState, StateMachine, Task};
pub use message::PeerMessage;
pub use opening_scheduler::MAX_RUNNING_OPENING_JOBS;
pub use rate_probe::RateMessage;
pub use validator::{HANDOVER_TIMEOUT, HEARTBEAT_INTERVAL, Validator};
