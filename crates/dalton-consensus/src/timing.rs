//! The timing configuration of consensus. These values are local policy: they affect latency and
//! the choice of leader, and no block's validity depends on one.

use std::time::Duration;

// Ticks, closes and votes

pub const TICK_INTERVAL: Duration = Duration::from_millis(50);
/// The corrected clock slews, so the monotonic time of a close moves a little. The deadline lies
/// this far after the close, and is replaced only when it would be early or twice as late.
pub const CLOSE_DEADLINE_SLACK: Duration = Duration::from_micros(100);
/// A block is prepared only once the clock is within this of its time.
pub const FUTURE_BLOCK_TOLERANCE_MS: u64 = 50;

// Flushing batches

/// A batch that misses its close waits a whole block interval, so most transactions are flushed
/// this long before the measured deadline, which covers clock error and a busy thread.
pub const SAFE_FLUSH_MARGIN: Duration = Duration::from_millis(15);
/// The rest are flushed just in time, while [`crate::late_flush`] allows it. They lose nothing by a
/// miss: they would have waited anyway.
pub const LAST_FLUSH_MARGIN: Duration = Duration::from_millis(3);
/// A bid must reach every honest validator by the cutoff's close, not only the usual voters. So
/// for up to this long before a cutoff, bids are flushed as often as a time vote has room for:
/// every 10 ms with up to 64 validators.
pub const MAX_BID_WINDOW_MS: u64 = 600;
/// An honest validator whose clock is ahead closes earlier. Half of a short round trip does not cover that.
pub const CLOCK_SPREAD_MARGIN: Duration = Duration::from_millis(60);

// Verifying batches

/// A batch waits for others until its attestation is due, within these bounds, unless a block needs it.
pub const MIN_GROUP_DELAY: Duration = Duration::from_millis(3);
pub const MAX_GROUP_DELAY: Duration = Duration::from_millis(100);
/// The time to verify a full group, with slack.
pub const VERIFICATION_MARGIN: Duration = Duration::from_millis(15);
/// How long a block waits for the attestations of reachable verifiers. They are late when CPU time
/// is short, and verifying locally at once would make it shorter.
pub const ATTESTATION_TIMEOUT: Duration = Duration::from_millis(30);

// Selecting time votes

/// If the median is further than this after the earliest close, the leader waits for more votes.
pub const MAX_MEDIAN_LATENESS_MS: u64 = 25;
pub const MIN_LATE_MEDIAN_WAIT: Duration = Duration::from_millis(100);
/// How long after a close the leader waits for a quorum without junk or a late median: a long
/// one-way delay.
pub const VOTE_WAIT_MS: u64 = 250;

// View timeouts

/// Covers execution, two fsyncs and scheduling delays.
pub const PROCESSING_ALLOWANCE: Duration = Duration::from_millis(400);
/// A proposal that leaves less of the timeout than this and one round trip cannot commit in time.
pub const VOTING_ALLOWANCE: Duration = Duration::from_millis(150);
/// Bounds the time that a faulty leader gains from a backlog.
pub const MAX_QUEUE_DELAY: Duration = Duration::from_secs(2);
/// Leaders rotate even if they never fail.
pub const LEADER_TERM: Duration = Duration::from_secs(600);

// Leader placement

/// Claims within this of each other are equal, so that jitter moves no leader.
pub const CLAIM_TOLERANCE: Duration = Duration::from_millis(10);
/// Round trips settle for this long after a view starts or a quorum returns.
pub const SETTLING_TIME: Duration = Duration::from_secs(2);
/// Bounds the view changes that Byzantine validators can cause by changing their claims.
pub const MIN_HANDOVER_INTERVAL: Duration = Duration::from_secs(30);
/// How much later than its leader's claim implies a proposal may arrive.
pub const PROPOSAL_ALLOWANCE: Duration = Duration::from_millis(75);
pub const DISTRUST_DURATION: Duration = Duration::from_secs(3600);

// Peers and fetches

/// A peer that sends nothing for this long, three heartbeats, is unreachable.
pub const SILENCE_TIMEOUT: Duration = Duration::from_millis(650);
/// A peer's first status arrives within this time of its connection: a long one-way delay.
pub const FIRST_STATUS_TIMEOUT: Duration = Duration::from_millis(200);
/// Stands in for an unmeasured round trip, and caps the one that a peer can claim.
pub const MAX_ROUND_TRIP: Duration = Duration::from_secs(2);
/// Round trips within one such step count as equal, so that near peers share the verification.
pub const ROUND_TRIP_STEP_MS: u128 = 20;
/// How long a verifier that failed to attest is the last choice.
pub const DEMOTION_DURATION: Duration = Duration::from_secs(10);
/// A round trip may be unmeasured or false. An answer still counts after its request has timed out.
pub const MAX_AWAITED_ROUND_TRIP: Duration = Duration::from_millis(350);
/// A source has this long, plus two round trips, to answer a request.
pub const FETCH_ALLOWANCE: Duration = Duration::from_millis(150);
/// The count of a source's failures halves at this interval.
pub const FAILURE_DECAY_INTERVAL: Duration = Duration::from_secs(30);

// Recovery

/// Peers commit at slightly different times. Only a longer pause suggests a lost message.
pub const NORMAL_COMMIT_PAUSE: Duration = Duration::from_millis(300);
/// The links of a healed network come up within this time of each other.
pub const RECONNECTION_PERIOD: Duration = Duration::from_secs(1);
/// The longest round trip that the recovery time assumes.
pub const LONG_ROUND_TRIP: Duration = Duration::from_millis(350);
/// The transport's interval between connection attempts.
pub const REDIAL_INTERVAL: Duration = Duration::from_millis(100);
/// How long after a leader's connection it receives forwarded batches.
pub const FORWARDING_PERIOD: Duration = Duration::from_secs(1);
