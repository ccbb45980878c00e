//! The record of a clean stop, which lets the next process confirm the auctions that stayed open.
//!
//! The peers keep it, because a restored copy of the disk would hold the record of an earlier stop.
//! Each remembers a validator's last process, and tells the next one whether that stopped cleanly.
//!
//! A process accepts bids only once a quorum, itself included, has registered it. So at most `f`
//! stake of its peers has not, and at most `f` lies. If peers with more than `2f` stake report one
//! stop, then one of them is honest, and no process since that stop has accepted a bid. A peer that
//! has lost its memory reports none.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_replica::log_invalid_message;
use dalton_types::{AuctionId, Nonce, Stake, Timestamp, ValidatorIndex, ValidatorMask};

use crate::{Environment, Message};

/// A process that is unconfirmed in more auctions than this records no stop.
const MAX_UNCONFIRMED_AUCTION_COUNT: usize = 1024;

/// Every bid that the validator has accepted is committed, except as stated here.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CleanStop {
    /// The thresholds hold only for the stakes of one configuration.
    pub configuration_number: u64,
    /// The open auctions in which it may have lost a bid.
    pub unconfirmed_auctions: Vec<AuctionId>,
    /// The last bid slot that a process which did not stop cleanly may have used.
    pub unknown_bid_slot_ms: Timestamp,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ProcessMessage {
    /// On each connection, until the sender has announced its stop.
    Started {
        incarnation: Nonce,
    },
    /// The answer, with the stop of the recipient's previous process if that was clean.
    Registered {
        incarnation: Nonce,
        previous_stop: Option<CleanStop>,
    },
    /// To everyone, once. The sender accepts nothing afterwards.
    Stopped {
        incarnation: Nonce,
        stop: CleanStop,
    },
    StopRecorded,
}

#[derive(Debug)]
struct PeerProcess {
    incarnation: Nonce,
    previous_stop: Option<CleanStop>,
    stop: Option<CleanStop>,
}

#[derive(Debug, Default)]
pub struct ProcessRegistry {
    /// Each peer's last process.
    processes: BTreeMap<ValidatorIndex, PeerProcess>,
    /// The peers that have registered this process.
    registrars: ValidatorMask,
    /// By peer, the stop of this validator's previous process.
    reported_stops: BTreeMap<ValidatorIndex, CleanStop>,
    /// The peers that have recorded this process's stop, once it is announced.
    stop_recorders: Option<ValidatorMask>,
}

impl ProcessRegistry {
    pub fn handle_peer_connected(&self, env: &mut Environment, peer: ValidatorIndex) {
        if self.stop_recorders.is_none() {
            let message = ProcessMessage::Started { incarnation: env.identity.incarnation };
            env.outbox.send_message(peer, Message::Process(Box::new(message)));
        }
    }

    pub fn handle_message(
        &mut self,
        env: &mut Environment,
        sender: ValidatorIndex,
        message: ProcessMessage,
    ) {
        let answer = match message {
            ProcessMessage::Registered { previous_stop: Some(stop), .. }
            | ProcessMessage::Stopped { stop, .. }
                if stop.unconfirmed_auctions.len() > MAX_UNCONFIRMED_AUCTION_COUNT =>
            {
                return log_invalid_message(sender, "unconfirmed_auctions is too long");
            }
            ProcessMessage::Started { incarnation } => {
                if self.processes.get(&sender).is_some_and(|it| it.incarnation != incarnation) {
                    env.peers.record_restart(sender);
                }
                let process = match self.processes.remove(&sender) {
                    Some(process) if process.incarnation == incarnation => process,
                    previous => PeerProcess {
                        incarnation,
                        previous_stop: previous.and_then(|process| process.stop),
                        stop: None,
                    },
                };
                let previous_stop = process.previous_stop.clone();
                self.processes.insert(sender, process);
                ProcessMessage::Registered { incarnation, previous_stop }
            }
            ProcessMessage::Registered { incarnation, previous_stop } => {
                if incarnation == env.identity.incarnation {
                    self.registrars |= sender.into();
                    self.reported_stops.extend(previous_stop.map(|stop| (sender, stop)));
                }
                return;
            }
            ProcessMessage::Stopped { incarnation, stop } => {
                match self.processes.get_mut(&sender) {
                    Some(process) if process.incarnation == incarnation => {
                        process.stop = Some(stop)
                    }
                    _ => return,
                }
                ProcessMessage::StopRecorded
            }
            ProcessMessage::StopRecorded => {
                self.stop_recorders = self.stop_recorders.map(|peers| peers | sender.into());
                return;
            }
        };
        env.outbox.send_message(sender, Message::Process(Box::new(answer)));
    }

    /// Returns whether this process may accept bids.
    pub fn is_registered(&self, env: &Environment) -> bool {
        let validators = &env.identity.context.validators;
        validators.sum_stake((self.registrars | env.identity.index.into()).iter_indexes())
            >= validators.get_quorum_stake()
    }

    /// Returns the stop of the last process that can have accepted a bid, once, if it was clean. Call
    /// this only after a block from after the start has committed, so that the stakes are current.
    pub fn take_previous_stop(&mut self, env: &Environment) -> Option<CleanStop> {
        let is_proven = |stop: &&CleanStop| {
            let reports = self.reported_stops.iter().filter(|(_, other)| other == stop);
            stop.configuration_number == env.identity.context.configuration_number
                && can_prove_stop(env, reports.map(|(&peer, _)| peer).collect())
        };
        let stop = self.reported_stops.values().find(is_proven)?.clone();
        self.reported_stops.clear();
        Some(stop)
    }

    /// Only the first call has an effect.
    pub fn announce_stop(&mut self, env: &mut Environment, stop: CleanStop) {
        if self.stop_recorders.is_none()
            && stop.unconfirmed_auctions.len() <= MAX_UNCONFIRMED_AUCTION_COUNT
        {
            self.stop_recorders = Some(ValidatorMask::EMPTY);
            let message = ProcessMessage::Stopped { incarnation: env.identity.incarnation, stop };
            env.outbox.broadcast_message(Message::Process(Box::new(message)));
        }
    }

    /// Returns whether the stop is announced, and enough peers or all reachable ones have recorded it.
    pub fn is_stop_recorded(&self, env: &Environment) -> bool {
        self.stop_recorders.is_some_and(|recorders| {
            let reachable: ValidatorMask = env.peers.iter_reachable().collect();
            can_prove_stop(env, recorders) || reachable - recorders == env.identity.index.into()
        })
    }
}

fn can_prove_stop(env: &Environment, peers: ValidatorMask) -> bool {
    let validators = &env.identity.context.validators;
    validators.sum_stake(peers.iter_indexes()) > Stake(2 * validators.get_max_faulty_stake().0)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::Harness;

    const ALL_PEERS: &[u16] = &[1, 2, 3, 4, 5, 6];

    /// Validator 0 of seven, and the registries of its peers.
    struct Fixture {
        harness: Harness,
        registries: [ProcessRegistry; 7],
    }

    impl Fixture {
        /// The first process has stopped cleanly.
        fn new() -> Self {
            let mut fixture = Self { harness: Harness::new(7), registries: Default::default() };
            assert_eq!(fixture.start_process(ALL_PEERS), None);
            fixture.stop_process(CleanStop::default());
            fixture
        }

        /// Returns the previous stop that `peers` prove to the new process.
        fn start_process(&mut self, peers: &[u16]) -> Option<CleanStop> {
            self.harness.env.identity.incarnation.0[0] += 1;
            self.registries[0] = ProcessRegistry::default();
            self.connect_peers(peers)
        }

        fn connect_peers(&mut self, peers: &[u16]) -> Option<CleanStop> {
            for &peer in peers {
                self.registries[0]
                    .handle_peer_connected(&mut self.harness.env, ValidatorIndex(peer));
            }
            self.deliver_messages();
            self.registries[0].take_previous_stop(&self.harness.env)
        }

        fn stop_process(&mut self, stop: CleanStop) {
            self.registries[0].announce_stop(&mut self.harness.env, stop);
            assert!(!self.registries[0].is_stop_recorded(&self.harness.env));
            self.deliver_messages();
            assert!(self.registries[0].is_stop_recorded(&self.harness.env));
        }

        /// Delivers the messages of validator 0 and their answers.
        fn deliver_messages(&mut self) {
            for (recipient, message) in self.harness.take_messages() {
                for peer in recipient.map_or(ALL_PEERS.to_vec(), |peer| vec![peer]) {
                    self.deliver_message(0, peer, message.clone());
                    for (_, answer) in self.harness.take_messages() {
                        self.deliver_message(peer, 0, answer);
                    }
                }
            }
        }

        fn deliver_message(&mut self, sender: u16, recipient: u16, message: Message) {
            let Message::Process(message) = message else { panic!("unexpected {message:?}") };
            let registry = &mut self.registries[usize::from(recipient)];
            registry.handle_message(&mut self.harness.env, ValidatorIndex(sender), *message);
        }
    }

    #[test]
    fn a_stop_needs_reports_from_more_than_2f_stake_and_survives_a_reconnection() {
        let mut fixture = Fixture::new();
        assert_eq!(fixture.start_process(&[1, 2, 3, 4]), None);
        fixture.registries[0].reported_stops.clear();
        assert_eq!(fixture.connect_peers(&[1, 2, 3, 4, 5]), Some(CleanStop::default()));
    }

    #[test]
    fn liars_cannot_hide_a_crashed_process_that_could_accept_bids() {
        let mut fixture = Fixture::new();
        fixture.start_process(&[1, 5, 6]);
        assert!(!fixture.registries[0].is_registered(&fixture.harness.env));
        fixture.connect_peers(&[2]);
        assert!(fixture.registries[0].is_registered(&fixture.harness.env));

        // The honest registrars restart too, and the liars report the stop of the first process.
        fixture.registries[1..=2].fill_with(ProcessRegistry::default);
        fixture.start_process(ALL_PEERS);
        for liar in [5, 6] {
            let report = ProcessMessage::Registered {
                incarnation: fixture.harness.env.identity.incarnation,
                previous_stop: Some(CleanStop::default()),
            };
            fixture.deliver_message(liar, 0, Message::Process(Box::new(report)));
        }
        assert_eq!(fixture.registries[0].reported_stops.len(), 4);
        assert_eq!(fixture.connect_peers(&[]), None);
    }

    #[test]
    fn a_stop_in_another_configuration_proves_nothing() {
        let mut fixture = Fixture::new();
        assert!(fixture.start_process(ALL_PEERS).is_some());
        fixture.stop_process(CleanStop { configuration_number: 1, ..CleanStop::default() });
        assert_eq!(fixture.start_process(ALL_PEERS), None);
    }
}
