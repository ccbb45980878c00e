//! The timing of views and leaders.
//!
//! These values are local policy: no block's validity depends on one.

use std::time::Duration;

pub use dalton_replica::timing::*;

// View timeouts

/// A proposal that leaves less of the timeout than this and one round trip cannot commit in time.
pub const VOTING_ALLOWANCE: Duration = Duration::from_millis(150);
/// Covers the sync of a `NewView`, and the assembly of a view's first proposal.
pub const VIEW_START_ALLOWANCE: Duration = Duration::from_millis(75);
/// How far a leader that commits may fall behind draining a backlog at 1.5 times real time.
pub const DRAIN_ALLOWANCE: Duration = Duration::from_secs(2);
/// Leaders rotate even if they never fail.
pub const LEADER_TERM: Duration = Duration::from_secs(600);

// Suspicions of the leader

/// Three keepalives. A leader can stall for 100 ms without being suspected.
pub const LEADER_SILENCE_TIMEOUT: Duration = Duration::from_millis(150);
/// How long that timeout stays doubled after a suspect was heard again.
pub const FALSE_SUSPICION_MEMORY: Duration = Duration::from_secs(30);
/// Covers the jitter between two validators' suspicions of one leader.
pub const SUSPICION_ARRIVAL_MARGIN: Duration = Duration::from_millis(15);
/// A proposal counts against its leader if it is this much later than the network explains.
pub const SLOW_PROPOSAL_LATENESS: Duration = Duration::from_millis(100);
/// A disk is slow if a vote waits this much longer for it than twice the majority's wait.
pub const SLOW_SYNC_MARGIN: Duration = Duration::from_millis(75);
/// A leader is slow once its late proposals cover this much more time than its timely ones.
pub const SLOW_LEADER_WINDOW: Duration = Duration::from_millis(1500);
/// Timely proposals for this long end a run of slow leaders.
pub const SLOW_VIEW_MEMORY: Duration = Duration::from_secs(5);

// Leader placement

/// Claims within this of each other are equal, so that jitter moves no leader.
pub const CLAIM_TOLERANCE: Duration = Duration::from_millis(10);
/// Round trips settle for this long after a view starts or a quorum returns.
pub const SETTLING_TIME: Duration = Duration::from_secs(2);
/// A working leader is replaced only after it has been misplaced for this long: two heartbeats.
pub const MIN_MISPLACEMENT_DURATION: Duration = Duration::from_millis(450);
/// Bounds the view changes that Byzantine validators can cause by changing their claims.
pub const MIN_HANDOVER_INTERVAL: Duration = Duration::from_secs(30);
/// How much later than its leader's claim implies a proposal may arrive.
pub const PROPOSAL_ALLOWANCE: Duration = Duration::from_millis(75);
pub const DISTRUST_DURATION: Duration = Duration::from_secs(3600);
