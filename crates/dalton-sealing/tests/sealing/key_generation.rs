use std::collections::{BTreeMap, BTreeSet};

use dalton_sealing::testing::{Coalition, TestSealingKey};
use dalton_sealing::{Content, Lane, LedgerView};
use dalton_types::testing::create_auction_terms;
use dalton_types::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;

use crate::cluster::{Cluster, convert_index};

const AUCTION: AuctionId = AuctionId([1; 32]);

impl Cluster {
    fn submit_step(&mut self, sender: usize, step: KeyGenerationStep) {
        self.submit_operation(
            &self.chain.validator_keys[sender].clone(),
            Operation::GenerateKey { step },
        );
    }

    /// Keeps the current key in use.
    fn create_auction(&mut self) {
        let cutoff_ms = self.ledger.get_time_ms().add_ms(86_400_000);
        let operation =
            Operation::CreateAuction { terms: Box::new(create_auction_terms(cutoff_ms)) };
        self.submit_operation(&self.chain.account_keys[0].clone(), operation);
        self.run_blocks(1);
    }

    fn commit_update(&mut self) {
        let context = self.ledger.get_context().clone();
        let changes =
            vec![ConfigurationChange::SetStake { index: convert_index(0), stake: Stake(1) }];
        let update =
            ConfigurationUpdate { configuration_hash: context.configuration_hash, changes };
        let create_approval = |(index, key)| Approval {
            validator: convert_index(index),
            signature: context.sign_message(key as &PrivateKey, &&update),
        };
        let approvals = self.chain.validator_keys.iter().enumerate().map(create_approval).collect();
        let operation = Operation::UpdateConfiguration { update, approvals };
        self.submit_operation(&self.chain.account_keys[0].clone(), operation);
        self.run_until(|cluster| cluster.ledger.get_context().epoch != context.epoch);
    }

    fn rejoin_with_empty_disk(&mut self, index: usize) {
        self.nodes[index].disk = None;
        self.start_nodes(index..index + 1);
        let operation = Operation::Rejoin { incarnation: Nonce::ZERO };
        self.submit_operation(&self.chain.validator_keys[index].clone(), operation);
    }

    fn recover_from_disks(&self, shared: &SharedKey) -> Result<OpeningKey, usize> {
        let mut coalition = Coalition::default();
        (0..self.nodes.len())
            .for_each(|index| coalition.add_disk(convert_index(index), self.read_secrets(index)));
        coalition.recover_key(shared, self.chain.context.chain_id, AUCTION)
    }
}

#[test]
fn validators_that_were_down_compute_their_shares_from_the_ledger() {
    let mut cluster = Cluster::start(&[1; 7]);
    cluster.stop_nodes(5..7);
    let shared = cluster.finish_rounds();
    cluster.start_nodes(5..7);
    cluster.stop_nodes(0..2);
    cluster.open_auction(AUCTION, shared.key);
}

#[test]
fn a_key_for_new_auctions_waits_for_at_most_two_rounds_after_an_update() {
    let mut cluster = Cluster::start(&[1; 4]);
    for key_count in 1..=dalton_ledger::MAX_SEALING_KEYS {
        cluster.finish_rounds();
        assert_eq!(cluster.get_state().keys.len(), key_count);
        cluster.create_auction();
        cluster.submissions.clear();
        cluster.commit_update();
        let mut dealt_rounds = BTreeSet::new();
        while cluster.get_state().get_current_key(cluster.ledger.get_context()).is_none() {
            dealt_rounds.extend(cluster.submissions.iter().filter_map(|it| match it.1 {
                Operation::GenerateKey { step: KeyGenerationStep::DealerLog { round, .. } } => {
                    Some(round)
                }
                _ => None,
            }));
            cluster.run_blocks(1);
        }
        assert!((1..=2).contains(&dealt_rounds.len()), "{key_count} keys: {dealt_rounds:?}");
    }
    let oldest_key = cluster.get_state().keys[0].key;
    cluster.finish_rounds();
    cluster.open_auction(AUCTION, oldest_key);
}

#[test]
fn shares_follow_uneven_stakes() {
    let mut cluster = Cluster::start(&[4, 2, 2, 1, 1]);
    let key = cluster.finish_rounds().key;
    // Three validators with 5 of 10 are no quorum, and three with 8 are.
    cluster.stop_nodes(0..1);
    cluster.stop_nodes(4..5);
    cluster.closed_auctions.push((AUCTION, key));
    cluster.run_blocks(30);
    assert!(cluster.nodes.iter().all(|node| node.opening_keys.is_empty()));
    cluster.closed_auctions.clear();
    cluster.start_nodes(0..1);
    cluster.stop_nodes(3..4);
    cluster.open_auction(AUCTION, key);
}

#[test]
fn byzantine_validators_neither_stop_a_round_nor_choose_its_key() {
    let mut cluster = Cluster::start(&[1; 7]);
    // Validator 5 deals correctly to all but validator 0, and validator 6 to nobody.
    cluster.filter = Box::new(|sender, recipient, content| {
        match content {
            Content::Dealing { dealing, .. } if sender == 6 || (sender, recipient) == (5, 0) => {
                dealing.evaluations[0].0[16] ^= 1
            }
            Content::Acknowledgement { signatures, .. } if sender == 6 => signatures[0][0] ^= 1,
            _ => {}
        }
        true
    });
    cluster.run_blocks(2);
    let (round, key) = (RoundNumber(0), TestSealingKey::new(0).key);
    cluster.submit_step(6, KeyGenerationStep::DealerLog { round, dealer: 6, log: vec![0xff; 100] });
    for sender in [5, 6, 6] {
        cluster.submit_step(
            sender,
            KeyGenerationStep::DealerLog { round, dealer: 0, log: Vec::new() },
        );
        cluster.submit_step(
            sender,
            KeyGenerationStep::Confirmation { round, key, sharing: Vec::new() },
        );
    }
    let shared = cluster.finish_rounds();
    assert_ne!(shared.key, key);
    assert!(shared.round.logs.iter().all(|(_, log)| !log.is_empty()));
    cluster.stop_nodes(5..7);
    cluster.open_auction(AUCTION, shared.key);
}

#[test]
fn rounds_survive_restarts_after_any_write_and_no_dealer_publishes_two_logs() {
    for seed in 0..20 {
        let mut cluster = Cluster::start(&[1; 4]);
        let [mut crash_rng, mut loss_rng] = [seed, !seed].map(ChaCha20Rng::seed_from_u64);
        cluster.is_crashing = Box::new(move || crash_rng.random_bool(0.6));
        cluster.filter = Box::new(move |_, _, _| loss_rng.random_bool(0.7));
        let key = cluster.finish_rounds().key;
        cluster.create_auction();
        cluster.rejoin_with_empty_disk(0);
        cluster.finish_rounds();
        cluster.stop_nodes(1..2);
        cluster.open_auction(AUCTION, key);
        let mut logs = BTreeMap::new();
        for (_, operation) in &cluster.submissions {
            if let Operation::GenerateKey {
                step: KeyGenerationStep::DealerLog { round, dealer, log },
            } = operation
            {
                assert_eq!(*logs.entry((round, dealer)).or_insert(log), log, "seed {seed}");
            }
        }
    }
}

#[test]
fn dealer_with_a_rolled_back_disk_publishes_no_log() {
    let mut cluster = Cluster::start(&[1; 4]);
    cluster.filter = Box::new(|_, _, _| false);
    cluster.run_blocks(3);
    cluster.start_nodes(0..1);
    cluster.nodes[0].coordinator.as_mut().unwrap().handle_rollback();
    cluster.filter = Box::new(|_, _, _| true);
    let shared = cluster.finish_rounds();
    assert!(!shared.round.has_log(0));
    cluster.stop_nodes(1..2);
    cluster.open_auction(AUCTION, shared.key);
}

#[test]
fn reshare_keeps_the_key_of_an_open_auction_and_erases_the_old_shares() {
    let mut cluster = Cluster::start(&[1; 4]);
    let old = cluster.finish_rounds();
    cluster.create_auction();
    let opening_key = cluster.recover_from_disks(&old).unwrap();
    cluster.rejoin_with_empty_disk(0);
    let newest = cluster.finish_rounds();
    assert_ne!(newest.key, old.key);
    assert_eq!(cluster.get_state().get_current_key(cluster.ledger.get_context()), Some(newest.key));
    assert_eq!(cluster.recover_from_disks(&old), Err(0));
    cluster.stop_nodes(1..2);
    assert_eq!(cluster.open_auction(AUCTION, old.key), opening_key);
}

#[test]
fn key_that_no_auction_needs_is_dropped_with_its_shares() {
    let mut cluster = Cluster::start(&[1; 4]);
    let old = cluster.finish_rounds();
    cluster.rejoin_with_empty_disk(0);
    cluster.finish_rounds();
    assert!(cluster.get_state().find_key(&old.key).is_none());
    assert_eq!(cluster.recover_from_disks(&old), Err(0));
}

/// Validator 0 has missed the rounds of three keys, and an auction of the second one is closed.
fn restart_after_missed_reshares() -> Cluster {
    let mut cluster = Cluster::start(&[1; 7]);
    cluster.stop_nodes(0..1);
    for _ in 0..2 {
        cluster.finish_rounds();
        cluster.create_auction();
        cluster.rejoin_with_empty_disk(1);
        cluster.run_blocks(70);
    }
    cluster.finish_rounds();
    let (height, state) = (cluster.ledger.get_height(), cluster.get_state());
    assert_eq!(state.keys.len(), 3);
    cluster.start_nodes(0..1);
    let coordinator = cluster.nodes[0].coordinator.as_mut().unwrap();
    let closed_auctions = vec![(AUCTION, state.keys[1].key)];
    coordinator.set_view(LedgerView { height, state, closed_auctions });
    cluster
}

#[test]
fn after_missed_reshares_the_first_job_computes_only_the_shares_of_a_closed_auction() {
    let mut cluster = restart_after_missed_reshares();
    let coordinator = cluster.nodes[0].coordinator.as_mut().unwrap();
    let [_, messages] = [Lane::Generation, Lane::Recovery].map(|lane| {
        let job = coordinator.take_job(lane, MonotonicTime(0)).unwrap();
        let outcome = job.run_job(|_| Ok::<_, ()>(())).unwrap();
        coordinator.handle_outcome(&outcome, Timestamp(0), Timestamp(0), |_| true);
        outcome.messages
    });
    assert!(matches!(messages[0].1.content, Content::Partials(_)));
    assert_eq!(coordinator.count_keys_without_shares(convert_index(0)), 2);
    cluster.run_blocks(1);
    let coordinator = cluster.nodes[0].coordinator.as_ref().unwrap();
    assert_eq!(coordinator.count_keys_without_shares(convert_index(0)), 0);
}

#[test]
fn loading_jobs_compute_the_shares_of_an_older_key_after_those_of_a_newer_key() {
    let mut cluster = restart_after_missed_reshares();
    let coordinator = cluster.nodes[0].coordinator.as_mut().unwrap();
    for expected_count in [2, 1, 0] {
        let job = coordinator.take_loading_job(MonotonicTime(0)).unwrap();
        let outcome = job.run_job(|_| Ok::<_, ()>(())).unwrap();
        coordinator.handle_outcome(&outcome, Timestamp(0), Timestamp(0), |_| true);
        assert_eq!(coordinator.count_keys_without_shares(convert_index(0)), expected_count);
    }
}
