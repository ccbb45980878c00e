//! Links follow the latest configuration, so a validator that catches up hears from indexes that its
//! own set lacks.

use dalton_types::{MAX_VALIDATOR_COUNT, ValidatorIndex, decode, encode};
use dalton_validator::{Event, PeerMessage};

use super::{BYZANTINE, Cluster, list_sample_messages};
use crate::samples::VALIDATOR_COUNT;

const LAGGING: usize = 0;
/// Beyond this offset a message has only further votes, signatures and payload.
const MAX_CHANGED_OFFSET: usize = 400;

/// Returns `message`, and each valid encoding in which one possible index is `sender` instead.
fn list_variants(message: &PeerMessage, sender: ValidatorIndex) -> Vec<PeerMessage> {
    let encoding = encode(message);
    let offsets = encoding.windows(2).enumerate().take(MAX_CHANGED_OFFSET);
    let offsets =
        offsets.filter(|(_, pair)| usize::from(pair[0]) < VALIDATOR_COUNT && pair[1] == 0);
    let replace_index = |(offset, _): (usize, _)| {
        let mut changed = encoding.clone();
        changed[offset..offset + 2].copy_from_slice(&sender.0.to_le_bytes());
        decode(&changed).ok()
    };
    offsets.filter_map(replace_index).chain([message.clone()]).collect()
}

#[test]
fn no_message_from_an_index_beyond_the_set_stops_a_catch_up() {
    let samples = list_sample_messages();
    for sender in [VALIDATOR_COUNT, MAX_VALIDATOR_COUNT - 1].map(|it| ValidatorIndex(it as u16)) {
        let mut cluster = Cluster::start();
        cluster.approach_cutoff();
        cluster.set_connected(LAGGING, false);
        cluster.inject_event(LAGGING, Event::PeerConnected(sender));
        for _ in 0..3 {
            let observed = Vec::from_iter(cluster.iter_observed_messages().cloned());
            let recent = &observed[observed.len().saturating_sub(100)..];
            for message in samples.iter().chain(recent).flat_map(|it| list_variants(it, sender)) {
                let received_at = cluster.get_validator(LAGGING).get_clock().get_last_reading();
                cluster.inject_event(LAGGING, Event::Message { sender, message, received_at });
            }
            cluster.run_for(100);
        }
        cluster.inject_event(LAGGING, Event::PeerDisconnected(sender));
        cluster.run_for(1000);
        cluster.set_connected(BYZANTINE, false);
        cluster.set_connected(LAGGING, true);
        cluster.run_until_honest_commit();
    }
}
