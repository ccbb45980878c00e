//! The timing of batches.
//!
//! These values are local policy: no block's validity depends on one.

use std::time::Duration;

pub use dalton_replica::timing::*;

// Flushing batches

/// How long before a close's measured deadline an owner ends a batch, in order of importance, and
/// whether that deadline allows for late voters. A batch that misses its close waits a whole block
/// interval. With several ends, a delay costs only the transactions that arrived last.
pub const FLUSH_MARGINS: [(Duration, bool); 4] = [
    (Duration::from_millis(20), true),
    (Duration::from_millis(3), false),
    (Duration::from_millis(40), true),
    (Duration::from_millis(10), false),
];
/// If the last committed block is older than this, beyond one interval, only the first end is used.
pub const MAX_TIMELY_COMMIT_LAG_MS: u64 = 600;
/// Added to the round trip before a cutoff in which bids are flushed at once. It covers clock error
/// and a busy thread.
pub const BID_WINDOW_MARGIN: Duration = Duration::from_millis(15);
/// Paced repetitions of bids end this long before the cutoff's flush deadline, which allows for a repair.
pub const REPETITION_MARGIN: Duration = Duration::from_millis(200);
/// The repair of a referenced chunk has this long, besides the three one-way delays from the reference on.
pub const SOURCE_REPAIR_MARGIN: Duration = Duration::from_millis(30);
/// Bid slots that are used further ahead than this were reserved by an earlier process.
pub const MAX_BID_SLOT_LEAD_MS: u64 = 50;
/// A bid relies on a regular slot only if one is still usable this much later, without another sync.
pub const MIN_BID_RESERVATION_MS: u64 = 200;
/// Nothing is admitted while the first usable slot is further ahead than this.
pub const MAX_SLOT_WAIT_MS: u64 = 2000;
/// How long an owner with two batches in one slot is excluded while the evidence commits.
pub const EQUIVOCATOR_EXCLUSION: Duration = Duration::from_secs(10);
/// After an invalid batch signature, none from the same sender is verified for this long.
pub const INVALID_SIGNATURE_BACKOFF: Duration = Duration::from_millis(150);
/// An honest validator whose clock is ahead closes earlier. Half of a short round trip does not cover that.
pub const CLOCK_SPREAD_MARGIN: Duration = Duration::from_millis(60);
/// A bid is timely if it is admitted a one-way delay and this long before its cutoff. That is the
/// safe lead's margin of 87 ms, less the largest error of a corrected clock.
pub const TIMELY_BID_MARGIN_MS: u64 = 42;

// Streaming batches

/// Peers within this round trip count as one region.
pub const NEAR_ROUND_TRIP: Duration = Duration::from_millis(20);
/// A gap is first requested after a delay within these bounds. It follows how late the stream's
/// requested chunks arrive by themselves, and halves in about 500 ms.
pub const MIN_REORDER_DELAY: Duration = Duration::from_millis(3);
pub const MAX_REORDER_DELAY: Duration = Duration::from_millis(80);
/// A link, or this validator's input queue, with a longer delay than this is busy.
pub const BUSY_QUEUE_DELAY: Duration = Duration::from_millis(15);
/// A near peer has this long, plus a round trip, to answer a request for a chunk.
pub const REPAIR_ALLOWANCE: Duration = Duration::from_millis(8);
/// The owner answers a request for a chunk sooner than this, unless its link cannot carry the stream.
pub const STALLED_REPAIR_DURATION: Duration = Duration::from_millis(400);
/// A relay has failed if its copy of a chunk arrives later than this after the gap was noticed.
pub const MAX_RELAY_LATENESS: Duration = Duration::from_millis(100);
pub const RELAY_EXCLUSION: Duration = Duration::from_secs(60);
/// If no chunk follows a batch's last one for this long, the owner announces it reliably. That is
/// longer than the pauses of a steady load.
pub const LAST_CHUNK_DELAY: Duration = Duration::from_millis(160);
/// For bids, and for `RECENT_LOSS_PERIOD` after a repair, it also does so in a datagram this early.
pub const EARLY_LAST_CHUNK_DELAY: Duration = Duration::from_millis(11);
pub const RECENT_LOSS_PERIOD: Duration = Duration::from_secs(10);
/// The time constant of the send rate that decides whether an owner uses relays.
pub const SEND_RATE_AVERAGING: Duration = Duration::from_millis(250);
/// A link with a longer queue delay than this is backlogged.
pub const BACKLOGGED_LINK_DELAY: Duration = Duration::from_millis(50);
/// After an invalid stream, no chunk of its owner is accepted for this long.
pub const INVALID_STREAM_BACKOFF: Duration = Duration::from_secs(1);

// Verifying batches

/// A batch waits for others until its attestation is due, within these bounds, unless a block needs it.
pub const MIN_GROUP_DELAY: Duration = Duration::from_millis(3);
pub const MAX_GROUP_DELAY: Duration = Duration::from_millis(100);
/// A streamed batch waits for others, whose owners' signatures are verified with its own.
pub const MAX_ARRIVAL_DELAY: Duration = Duration::from_millis(30);
/// The time to verify a full group with AVX-512 IFMA, and half as much slack.
pub const VERIFICATION_MARGIN: Duration = Duration::from_millis(15);
/// How long a block waits for the attestations of reachable verifiers. They are late when CPU time
/// is short, and verifying locally at once would make it shorter.
pub const ATTESTATION_TIMEOUT: Duration = Duration::from_millis(30);
