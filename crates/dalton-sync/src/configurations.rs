//! Fetching the proofs of configurations that the ledger has already reached, and finding the own
//! proofs that a chain recovery has discarded.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use dalton_types::{ConfigurationProof, Height, MonotonicTime, ValidatorIndex};

use crate::message::MAX_CONFIGURATIONS_PER_MESSAGE;
use crate::{Host, Progress, SyncMessage, SyncRequest};

const REQUEST_INTERVAL: Duration = Duration::from_millis(250);
/// How long the proofs of a peer are ignored after an invalid one. It bounds the verification work.
const INVALID_PROOF_BACKOFF: Duration = Duration::from_secs(1);
/// After this long without a commit, at another height than the peers, their last proofs are compared.
const COMPARISON_THRESHOLD: Duration = Duration::from_secs(5);
/// Equal heights are nearly always an ordinary outage.
const EQUAL_HEIGHT_COMPARISON_THRESHOLD: Duration = Duration::from_secs(20);
const COMPARISON_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct ConfigurationFetcher {
    request_count: usize,
    next_request_at: MonotonicTime,
    ignored_until: BTreeMap<ValidatorIndex, MonotonicTime>,
    last_commit: (Height, MonotonicTime),
    /// The peers that have sent the proof of a recovery in place of one of this validator's.
    conflicting_peers: BTreeSet<ValidatorIndex>,
    pub discarded_height: Option<Height>,
}

impl ConfigurationFetcher {
    /// Asks the peers in turn.
    pub fn send_request(&mut self, now: MonotonicTime, progress: &Progress, host: &mut impl Host) {
        let (proven_number, peers) = (get_proven_number(host), &progress.peer_heights);
        if self.last_commit.0 != progress.committed_height || peers.is_empty() {
            self.last_commit = (progress.committed_height, now);
        }
        if now < self.next_request_at || peers.is_empty() {
            return;
        }
        let threshold = match progress.witnessed_height == progress.committed_height {
            true => EQUAL_HEIGHT_COMPARISON_THRESHOLD,
            false => COMPARISON_THRESHOLD,
        };
        let (configuration_number, interval) = if proven_number < progress.configuration_number {
            (proven_number, REQUEST_INTERVAL)
        } else if proven_number > 0 && now >= self.last_commit.1 + threshold {
            (
                proven_number.saturating_sub(MAX_CONFIGURATIONS_PER_MESSAGE as u64),
                COMPARISON_INTERVAL,
            )
        } else {
            return;
        };
        let (source, _) = peers[self.request_count % peers.len()];
        let request = SyncRequest::Configurations { configuration_number };
        host.send_message(source, SyncMessage::Request(request));
        self.request_count += 1;
        self.next_request_at = now + interval;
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
        if proofs.len() > MAX_CONFIGURATIONS_PER_MESSAGE
            || now < *self.ignored_until.entry(sender).or_default()
        {
            return;
        }
        let has_conflict = self.compare_proofs(sender, proofs, host);
        if !has_conflict && last_number > get_proven_number(host) {
            host.append_configurations(proofs);
        }
        if has_conflict || last_number > get_proven_number(host) {
            self.ignored_until.insert(sender, now + INVALID_PROOF_BACKOFF);
        }
    }

    /// Returns whether one of `proofs` differs from the own proof of its configuration. Retired keys
    /// can forge a recovery, so it counts only once more than `f` of the latest stake has sent one.
    fn compare_proofs(
        &mut self,
        sender: ValidatorIndex,
        proofs: &[ConfigurationProof],
        host: &impl Host,
    ) -> bool {
        let chain = host.get_configurations();
        if let Some(own) = chain.find_discarded_proof(proofs) {
            self.conflicting_peers.insert(sender);
            let validators = &chain.get_latest().validators;
            let senders =
                validators.iter_indexes().filter(|it| self.conflicting_peers.contains(it));
            if validators.sum_stake(senders) >= validators.get_witness_stake() {
                self.discarded_height = Some(own.block.header.height);
            }
        }
        chain.find_conflict(proofs).is_some()
    }
}

fn get_proven_number(host: &impl Host) -> u64 {
    host.get_configurations().get_latest().configuration_number
}
