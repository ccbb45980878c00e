//! Agreement on one chain of blocks: voting, certificates, view change and the choice of leaders.
//!
//! Blocks are prepared and committed in a pipeline. A quorum of prepare votes is a prepare
//! certificate, and a quorum of commit votes commits the block with its ancestors.
//!
//! # Safety
//!
//! With at most `f` Byzantine stake, any two quorums share an honest validator. Agreement follows
//! from that and from these parts alone:
//!
//! | Part | Guarantees |
//! | --- | --- |
//! | [`safety`] | An honest validator prepares one chain in a view, never returns to an earlier view, and holds a block's prepare certificate before it signs the commit vote |
//! | [`VoteTallies`] | A certificate has valid votes for one target from a quorum |
//! | [`StartView::is_justified`] | A view starts at the highest certificate that a quorum reports |
//! | [`dalton_replica::Outbox`] | A vote is sent only once the state that it depends on is durable |
//! | [`dalton_replica::Participation`] | A validator that lost its log signs nothing until a later epoch |
//!
//! So the blocks certified in one view lie on one chain. If a block commits, every later quorum
//! reports a certificate that is at least that block's, and by induction every later view extends it.
//!
//! The rest, [`ViewSynchronizer`] with its timeouts and suspicions, decides only when a view ends and
//! which one follows. A defect there costs time, and never agreement.

mod block_tree;
mod chain_state;
mod leader;
mod message;
mod missing_blocks;
mod pacemaker;
mod placement;
pub mod recovery;
pub mod safety;
mod tally;
#[cfg(any(test, feature = "testing"))]
pub mod testing;
mod timing;
mod view_synchronizer;

use dalton_replica::Output;

pub use self::block_tree::{BlockTree, ExecutedBlock, ProposalId};
pub use self::chain_state::{ChainState, MAX_PROPOSAL_WINDOW_BYTES};
pub use self::leader::get_leader;
pub use self::message::{Message, NewView, NewViewSignature, StartView};
pub use self::tally::{TallyOutcome, VoteTallies};
pub use self::view_synchronizer::{ViewChangeReason, ViewSynchronizer};

/// The shared state, with an output for this crate's messages.
pub type Environment = dalton_replica::Environment<dyn Output<Message>>;
