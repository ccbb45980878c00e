//! Fetching the proofs of configurations that the ledger has already reached.

use std::collections::BTreeMap;
use std::time::Duration;

use dalton_types::{ConfigurationProof, MonotonicTime, ValidatorIndex};

use crate::message::MAX_CONFIGURATIONS_PER_MESSAGE;
use crate::{Host, Progress, SyncMessage, SyncRequest};

const REQUEST_INTERVAL: Duration = Duration::from_millis(250);
/// How long the proofs of a peer are ignored after an invalid one. It bounds the verification work.
const INVALID_PROOF_BACKOFF: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct ConfigurationFetcher {
    request_count: usize,
    next_request_at: MonotonicTime,
    ignored_until: BTreeMap<ValidatorIndex, MonotonicTime>,
}

impl ConfigurationFetcher {
    /// Asks the peers in turn.
    pub fn send_request(&mut self, now: MonotonicTime, progress: &Progress, host: &mut impl Host) {
        let (configuration_number, peers) = (get_proven_number(host), &progress.peer_heights);
        if configuration_number < progress.configuration_number
            && now >= self.next_request_at
            && !peers.is_empty()
        {
            let (source, _) = peers[self.request_count % peers.len()];
            let request = SyncRequest::Configurations { configuration_number };
            host.send_message(source, SyncMessage::Request(request));
            self.request_count += 1;
            self.next_request_at = now + REQUEST_INTERVAL;
        }
    }

    /// Accepts unrequested proofs too, because a retired validator may be their only holder.
    pub fn handle_proofs(
        &mut self,
        now: MonotonicTime,
        sender: ValidatorIndex,
        proofs: &[ConfigurationProof],
        host: &mut impl Host,
    ) {
        let last_number = proofs.last().map_or(0, |proof| proof.configuration.number);
        let ignored_until = self.ignored_until.entry(sender).or_default();
        if last_number > get_proven_number(host)
            && proofs.len() <= MAX_CONFIGURATIONS_PER_MESSAGE
            && now >= *ignored_until
        {
            host.append_configurations(proofs);
            if last_number > get_proven_number(host) {
                *ignored_until = now + INVALID_PROOF_BACKOFF;
            }
        }
    }
}

fn get_proven_number(host: &impl Host) -> u64 {
    host.get_configurations().get_latest().configuration_number
}
