//! The consensus protocol, as a state machine without I/O: events and the time go into a
//! [`Replica`], and [`Action`]s come out.
//!
//! The replica connects three crates. Validators exchange batches directly
//! ([`dalton_availability`]). At each close, each sends the leader a time vote with its clock
//! reading and the batches that it holds. A proposal is a quorum of those votes, and the block is a
//! function of them ([`dalton_closes`]). Blocks are then prepared and committed ([`dalton_bft`]).

mod contact_probes;
mod message;
mod missing_blocks;
mod replica;
mod timing;

pub use dalton_availability::{
    AdmissionClass, RefusalCause, StoredBlock, UNKNOWN_CUTOFF_MS, dissemination,
};
pub use dalton_bft::{NewView, NewViewSignature, StartView, get_leader};
pub use dalton_closes::{CloseMessage, block_rule, cutoff};
pub use dalton_replica::{Hello, Identity, NewViewContent, Status, Suspicion, schedule};
pub use dalton_types::Priority;

pub use self::contact_probes::{ContactProbe, ProbeId, RoundReport};
pub use self::message::Message;
pub use self::replica::{Handover, Replica};

/// A state machine that embeds a replica supplies its own message type `M` and task type `T`.
pub type Action<M = Message, T = std::convert::Infallible> = dalton_replica::Action<M, T>;
type Environment = dalton_replica::OwnedEnvironment<Message>;

/// Returns the reason with which a validator halts if a recovery has discarded its block at `height`.
pub fn describe_discarded_block(height: dalton_types::Height) -> String {
    format!(
        "block {height} is committed here, but an approved chain recovery has discarded it; keep the \
         data directory as evidence, and start on an empty one"
    )
}
