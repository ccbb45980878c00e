//! When peer links connect and disconnect, with the timing of `dalton-network`.

use dalton_network::{DEFAULT_SILENCE_TIMEOUT, STALL_TIMEOUT_DIVISOR};
use dalton_types::{ValidatorIndex, ValidatorMask};
use rand::RngExt;

use super::machine::{Input, TimedInput};
use super::world::World;
use crate::faults::FaultEvent;
use crate::history::ReferenceTime;
use crate::plan::{Plan, SeededRng, create_rng};

const REDIAL_INTERVAL_NS: i64 = 100_000_000;
/// The dialer abandons an unanswered attempt after this long. Until then, one that is past the TCP
/// handshake holds back new attempts.
const ATTEMPT_TIMEOUT_NS: i64 = 1_000_000_000;
/// If the first leaders must be Byzantine, the honest validators reach each other this much later.
/// A quorum that forms without those leaders would skip their views.
pub const HONEST_START_DELAY_NS: i64 = 1_500_000_000;
/// TCP and TLS take one round trip each, and the acceptor learns of the session half a trip later.
const HANDSHAKE_ONE_WAY_COUNT: i64 = 5;
const SILENCE_TIMEOUT_NS: i64 = DEFAULT_SILENCE_TIMEOUT.as_nanos() as i64;
const STALL_TIMEOUT_NS: i64 = SILENCE_TIMEOUT_NS / STALL_TIMEOUT_DIVISOR as i64;
/// TCP retransmits this long after a round trip, and doubles that timeout each time.
const MIN_RETRANSMISSION_TIMEOUT_NS: i64 = 200_000_000;
/// A validator sends at least a heartbeat in this time.
const MAX_SEND_GAP_NS: i64 = 200_000_000;

#[derive(Clone, Copy)]
enum State {
    Down,
    Up {
        session: u32,
        /// When the session's handshake completes, and the round trip with which it began.
        handshake: (ReferenceTime, i64),
        silent_since: Option<ReferenceTime>,
        /// While a partition holds up data: when TCP tries next, and its timeout.
        retransmission: Option<(ReferenceTime, i64)>,
        /// While a partition holds up data for the dialer: from when it dials a replacement.
        stalled_at: Option<ReferenceTime>,
        /// When the dialer sent the first SYN of a replacement that the network delivers.
        dialed_at: Option<ReferenceTime>,
    },
}

pub struct Links {
    pairs: Vec<([ValidatorIndex; 2], State)>,
    session_count: u32,
    /// The validators killed since the last update, whose kernels reset their connections.
    killed: ValidatorMask,
    is_settled: bool,
    rng: SeededRng,
}

impl Links {
    pub fn new(plan: &Plan) -> Self {
        let indexes = plan.get_all().iter_indexes();
        let pairs = indexes.clone().flat_map(|first| {
            indexes
                .clone()
                .filter(move |&second| second > first)
                .map(move |second| ([first, second], State::Down))
        });
        let rng = create_rng(plan.scenario.seed, "links");
        Self {
            pairs: pairs.collect(),
            session_count: 0,
            killed: ValidatorMask::EMPTY,
            is_settled: false,
            rng,
        }
    }

    pub fn handle_fault(&mut self, event: FaultEvent) {
        self.is_settled = false;
        if let FaultEvent::Kill(validators) = event {
            self.killed |= validators;
        }
    }

    pub fn update_sessions(&mut self, now: ReferenceTime, world: &World) -> Vec<TimedInput> {
        let mut inputs = Vec::new();
        if std::mem::replace(&mut self.is_settled, true) {
            return inputs;
        }
        let (faults, killed) = (&world.faults, std::mem::take(&mut self.killed));
        for &mut ([first, second], ref mut state) in &mut self.pairs {
            let directions = [(first, second), (second, first)];
            let is_blocked = directions.iter().any(|&(from, to)| faults.is_link_blocked(from, to));
            let is_stopped =
                [first, second].iter().any(|&end| (faults.down | faults.paused).contains(end));
            let is_killed = killed.contains(first) || killed.contains(second);
            let round_trip_ns =
                world.get_delay_ns(first, second) + world.get_delay_ns(second, first);
            let mut replacement_dialed_at = None;
            // Attempts overlap, so one that starts after a delay has ended overtakes an earlier one.
            if let State::Up { handshake: (completed_at, dialed_round_trip_ns), .. } = *state
                && round_trip_ns < dialed_round_trip_ns
                && !is_blocked
                && !is_stopped
            {
                let dialed_ns = completed_at.0 - HANDSHAKE_ONE_WAY_COUNT * dialed_round_trip_ns / 2;
                let is_answered = dialed_ns + dialed_round_trip_ns <= now.0;
                let free_ns = if is_answered { dialed_ns + ATTEMPT_TIMEOUT_NS } else { now.0 };
                let redialed_ns = free_ns.max(now.0) + REDIAL_INTERVAL_NS;
                if redialed_ns + HANDSHAKE_ONE_WAY_COUNT * round_trip_ns / 2 < completed_at.0 {
                    (*state, replacement_dialed_at) =
                        (State::Down, Some(ReferenceTime(redialed_ns)));
                }
            }
            if let State::Up {
                session, silent_since, retransmission, stalled_at, dialed_at, ..
            } = state
            {
                if is_blocked && retransmission.is_none() {
                    let timeout_ns = MIN_RETRANSMISSION_TIMEOUT_NS + round_trip_ns;
                    let sent_at_ns = now.0 + self.rng.random_range(0..MAX_SEND_GAP_NS);
                    *retransmission = Some((ReferenceTime(sent_at_ns + timeout_ns), timeout_ns));
                }
                if let Some((at, timeout_ns)) = retransmission.take_if(|(at, _)| *at <= now) {
                    if is_blocked {
                        *retransmission =
                            Some((ReferenceTime(at.0 + 2 * timeout_ns), 2 * timeout_ns));
                    } else {
                        inputs.extend(
                            directions
                                .map(|(peer, sender)| (now, sender, Input::Retransmit { peer })),
                        );
                    }
                }
                if retransmission.is_none() {
                    *stalled_at = None;
                } else if faults.is_link_blocked(second, first) {
                    let last_arrival_ns = now.0 + world.get_delay_ns(second, first);
                    stalled_at.get_or_insert(ReferenceTime(last_arrival_ns + STALL_TIMEOUT_NS));
                }
                if is_blocked || is_stopped || is_killed || stalled_at.is_none_or(|at| now < at) {
                    *dialed_at = None;
                } else if dialed_at.is_none() {
                    *dialed_at = Some(draw_dial_time(now, &mut self.rng));
                }
                replacement_dialed_at = *dialed_at;
                let is_replaced = dialed_at.is_some_and(|at| now.0 >= at.0 + 2 * round_trip_ns);
                let is_silent = retransmission.is_some() || is_stopped;
                *silent_since = is_silent.then(|| silent_since.unwrap_or(now));
                let silence_ns = silent_since.map_or(0, |since| now.0 - since.0);
                if !is_killed && !is_replaced && silence_ns < SILENCE_TIMEOUT_NS {
                    self.is_settled &= silent_since.is_none();
                    continue;
                }
                for (peer, recipient) in directions {
                    let delay_ns = match (is_killed, is_blocked) {
                        (true, false) => world.get_delay_ns(peer, recipient),
                        (true, true) => SILENCE_TIMEOUT_NS - silence_ns,
                        (false, _) => 0,
                    };
                    inputs.push((
                        ReferenceTime(now.0 + delay_ns.max(0)),
                        recipient,
                        Input::Disconnect { peer, session: *session },
                    ));
                }
                *state = State::Down;
            }
            if !is_blocked && !is_stopped {
                self.session_count += 1;
                let session = self.session_count;
                let is_postponed = now == world.started_at
                    && world.plan.scenario.validators.byzantine_leader_count > 0
                    && !world.plan.byzantine.contains(first)
                    && !world.plan.byzantine.contains(second);
                let dialed_at =
                    replacement_dialed_at.unwrap_or_else(|| draw_dial_time(now, &mut self.rng));
                let at = ReferenceTime(
                    dialed_at.0
                        + i64::from(is_postponed) * HONEST_START_DELAY_NS
                        + HANDSHAKE_ONE_WAY_COUNT * round_trip_ns / 2,
                )
                .max(now);
                inputs.extend(directions.map(|(peer, recipient)| {
                    (at, recipient, Input::Connect { peer, session, opened_at: now })
                }));
                *state = State::Up {
                    session,
                    handshake: (at, round_trip_ns),
                    silent_since: None,
                    retransmission: None,
                    stalled_at: None,
                    dialed_at: None,
                };
            }
        }
        inputs
    }
}

fn draw_dial_time(now: ReferenceTime, rng: &mut SeededRng) -> ReferenceTime {
    ReferenceTime(now.0 + rng.random_range(0..REDIAL_INTERVAL_NS))
}
