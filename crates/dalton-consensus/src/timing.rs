//! The timing configuration of consensus. These values are local policy: they affect latency and
//! the choice of leader, and no block's validity depends on one.

use std::time::Duration;

// Ticks, closes and votes

pub const TICK_INTERVAL: Duration = Duration::from_millis(50);
/// The corrected clock slews, so the monotonic time of a close moves a little. The deadline lies
/// this far after the close, and is replaced only when it would be early or twice as late.
pub const CLOSE_DEADLINE_SLACK: Duration = Duration::from_micros(100);
/// A clock reading belongs to a close only if it is less than this after it.
pub const READING_WINDOW_MS: u64 = dalton_types::CUTOFF_GUARD_MS;
/// Validators exchange their retained closes for this long after a block has needed that.
pub const CLOSE_EXCHANGE_PERIOD: Duration = Duration::from_secs(1);
/// A lagging validator casts no regular time vote for this long after the others have committed.
pub const ABSTENTION_PERIOD: Duration = Duration::from_millis(450);
/// A block is prepared only once the clock is within this of its time.
pub const FUTURE_BLOCK_TOLERANCE_MS: u64 = 50;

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
/// How far ahead of its clock an owner may take a slot, so that four flushes can be close together.
pub const MAX_SLOT_LEAD_MS: u64 = 150;
/// The same on another honest validator's clock, or on that of the owner's next process.
pub const MAX_OBSERVED_SLOT_LEAD_MS: u64 = MAX_SLOT_LEAD_MS + 100;
/// Bid slots that are used further ahead than this were reserved by an earlier process.
pub const MAX_BID_SLOT_LEAD_MS: u64 = 50;
/// How far ahead a log entry reserves slots. A restarted owner flushes nothing until then.
pub const SLOT_RESERVATION_MS: u64 = 1000;
/// Bid slots are reserved this much further, so that a stalled disk delays no bid. A restarted owner
/// flushes its bids in regular slots for as long.
pub const BID_SLOT_RESERVATION_MS: u64 = 30_000;
/// If no vote has renewed the reservation for this long, a log entry is written only for it.
pub const RESERVATION_RENEWAL_MS: u64 = 350;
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
/// For this long before a cutoff, transfers get no burst capacity, so that queues can drain.
pub const CUTOFF_QUIET_PERIOD_MS: u64 = 2000;

// Delivery of own batches

/// A link on which a batch waits longer than this is congested. A shorter wait may be jitter.
pub const CONGESTED_LINK_DELAY: Duration = Duration::from_millis(60);
/// With this wait, a bid accepted at the safe lead is late even for the nearest `f + 1` stake.
pub const SATURATED_LINK_DELAY: Duration = Duration::from_millis(150);
/// A heartbeat interval and that wait. A receipt that takes this much longer than a round trip is overdue.
pub const RECEIPT_TIMEOUT: Duration = Duration::from_millis(350);
/// A congested link limits admission for this long after its queue has drained.
pub const CONGESTION_MEMORY: Duration = Duration::from_secs(3);
/// The queue that transfers may form on congested links, and the same shortly before a cutoff.
pub const LINK_DELAY_TARGET: Duration = Duration::from_millis(100);
pub const CUTOFF_LINK_DELAY_TARGET: Duration = Duration::from_millis(10);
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
/// A delay that lasts longer than this comes from a longer route, unless the link has unsent data or
/// its peer has requested an own chunk within `LOSS_REPORT_LIFETIME`.
pub const PATH_QUEUE_DRAIN_TIME: Duration = Duration::from_millis(750);
pub const LOSS_REPORT_LIFETIME: Duration = Duration::from_millis(200);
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

// Selecting time votes

/// How long after a close the leader waits for a quorum of punctual votes within the budget of
/// unknown ids: a long one-way delay.
pub const VOTE_WAIT_MS: u64 = 250;
/// A leader suspects an owner of withholding batches if a majority requests some within this time.
pub const WITHHOLDING_WINDOW: Duration = Duration::from_secs(3);
/// For this long it then prefers votes that leave out the owner's batches until a quorum lists them.
pub const WITHHOLDING_SUSPICION: Duration = Duration::from_secs(120);

// Cutoff reports

/// How long after a cutoff close the votes of reachable validators are awaited.
pub const CUTOFF_VOTE_WAIT_MS: u64 = VOTE_WAIT_MS;
/// The latest that a punctual validator reports, counted from the close.
pub const MAX_REPORT_DELAY_MS: u64 = 600;
/// A validator with answers from less than a quorum at the end of the wait has probably stalled
/// itself. It then first handles its queued messages, for at least this long.
pub const QUEUED_VOTE_WAIT: Duration = Duration::from_millis(50);
/// A voter has this long, plus a round trip, to supply the ids that its cutoff vote lists.
pub const ID_REQUEST_ALLOWANCE: Duration = Duration::from_millis(50);
/// A leader ignores a report until it has committed the auction, so reports are repeated.
pub const REPORT_RESEND_INTERVAL: Duration = Duration::from_millis(250);
/// The period over which a peer's messages about one close are counted.
pub const CUTOFF_MESSAGE_INTERVAL: Duration = Duration::from_millis(100);
/// Cutoff votes are accepted this long before their close, because the local clock may be behind.
pub const MAX_CUTOFF_VOTE_LEAD_MS: u64 = 1000;

// View timeouts

/// Covers execution, two fsyncs and scheduling delays.
pub const PROCESSING_ALLOWANCE: Duration = Duration::from_millis(400);
/// A proposal that leaves less of the timeout than this and one round trip cannot commit in time.
pub const VOTING_ALLOWANCE: Duration = Duration::from_millis(150);
/// Bounds the time that a faulty leader gains from a backlog.
pub const MAX_QUEUE_DELAY: Duration = Duration::from_secs(2);
/// How far a leader that commits may fall behind draining a backlog at 1.5 times real time.
pub const DRAIN_ALLOWANCE: Duration = Duration::from_secs(2);
/// The duration of a finished log sync is reported for this long.
pub const SYNC_DELAY_MEMORY: Duration = Duration::from_millis(500);
/// Leaders rotate even if they never fail.
pub const LEADER_TERM: Duration = Duration::from_secs(600);

// Overload

/// A lasting wait above this in the inbox, on most links or for a worker is an overload.
pub const OVERLOAD_DELAY: Duration = Duration::from_millis(75);
pub const MAX_OVERLOAD_MEMORY: Duration = Duration::from_secs(3);
/// A queue above this on most links limits what is served to peers that are catching up.
pub const UPLINK_QUEUE_DELAY: Duration = Duration::from_millis(5);
pub const UPLINK_QUEUE_MEMORY: Duration = Duration::from_secs(30);
/// Added to [`DRAIN_ALLOWANCE`] in an overload, which Byzantine validators may have caused.
pub const OVERLOAD_DRAIN_ALLOWANCE: Duration = Duration::from_secs(30);
/// In an overload, a fetch has this much longer, and a batch this young is left to its stream.
pub const OVERLOAD_FETCH_DELAY: Duration = Duration::from_millis(600);

// Suspicions of the leader

/// Three keepalives. A leader can stall for 100 ms without being suspected.
pub const LEADER_SILENCE_TIMEOUT: Duration = Duration::from_millis(150);
/// How long that timeout stays doubled after a suspect was heard again.
pub const FALSE_SUSPICION_MEMORY: Duration = Duration::from_secs(30);
/// A suspicion expires unless the next heartbeat renews it.
pub const SUSPICION_LIFETIME: Duration = Duration::from_millis(300);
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

// Peers and fetches

/// A peer that sends nothing for this long, three heartbeats, is unreachable.
pub const SILENCE_TIMEOUT: Duration = Duration::from_millis(650);
/// A commit vote needs messages from a quorum within this time: a heartbeat interval, with slack.
pub const MAX_CONTACT_AGE: Duration = Duration::from_millis(250);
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
/// For this long after a reconnection, validators fetch batches that honest owners did send.
pub const RECONNECTION_PERIOD: Duration = Duration::from_secs(1);
/// This long and one round trip after a reconnection, the peers' heartbeats have reported it.
pub const STATUS_RENEWAL_DELAY: Duration = Duration::from_millis(300);
/// The longest round trip that the recovery time assumes.
pub const LONG_ROUND_TRIP: Duration = Duration::from_millis(350);
