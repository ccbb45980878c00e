use std::time::Duration;

use dalton_sealing::testing::TestSealingKey;
use dalton_sealing::*;
use dalton_types::*;

use crate::cluster::{Cluster, convert_index};

/// Selects partial signatures by sender and auction.
type IsCorrupt = fn(usize, AuctionId) -> bool;

fn create_auction_id(index: u8) -> AuctionId {
    AuctionId([index; 32])
}

/// The first `f` validators pool what they have. The next `f` are cut off during key generation, so
/// that the logs reveal their shares: the coalition gets their disks too.
fn check_secrecy(fault_count: usize) {
    let validator_count = 3 * fault_count + 1;
    let mut cluster = Cluster::start(&vec![1; validator_count]);
    cluster.stop_nodes(fault_count..2 * fault_count);
    let shared = cluster.finish_rounds();
    cluster.start_nodes(fault_count..2 * fault_count);
    let (chain_id, [id, other_id]) =
        (cluster.chain.context.chain_id, [1, 2].map(create_auction_id));
    let bidder = cluster.chain.account_keys[0].clone();
    let payload =
        &BidSealer::new(&bidder, chain_id, id, &shared.key).unwrap().seal_bid(0, 1, &[7; 32]);
    let open_bid = |key: OpeningKey| {
        let bid = SealedBid { bid_id: Some(0), version: 1, payload };
        open_bids(&key, chain_id, id, &bidder.get_public_key(), &[bid])
            .remove(0)
            .map(|it| it.try_into().unwrap())
    };

    assert_eq!(open_bid(cluster.open_auction(other_id, shared.key)), None);
    for index in 0..2 * fault_count {
        cluster.coalition.add_disk(convert_index(index), cluster.read_secrets(index));
    }
    assert_eq!(cluster.coalition.recover_key(&shared, chain_id, id), Err(2 * fault_count));
    cluster.open_auction(id, shared.key);
    assert_eq!(
        cluster.coalition.recover_key(&shared, chain_id, id).map(open_bid),
        Ok(Some([7; 32]))
    );
}

#[test]
fn f_validators_and_f_revealed_shares_open_a_bid_only_after_its_auction_closes() {
    check_secrecy(2);
}

#[test]
#[ignore = "takes about a minute"]
fn secrecy_holds_with_64_validators() {
    check_secrecy(21);
}

/// Makes the first `byzantine_count` validators corrupt the partial signatures that `is_corrupt`
/// selects.
fn corrupt_partials(cluster: &mut Cluster, byzantine_count: usize, is_corrupt: IsCorrupt) {
    let point = TestSealingKey::new(0).create_opening_key(ChainId::ZERO, AuctionId::ZERO).0;
    cluster.filter = Box::new(move |sender, _, content| {
        if let Content::Partials(entries) = content
            && sender < byzantine_count
        {
            let corrupt = entries.iter_mut().filter(|(id, _)| is_corrupt(sender, *id));
            corrupt.for_each(|(_, partials)| partials.fill(point));
        }
        true
    });
}

fn open_auctions(cluster: &mut Cluster, key: SealingKey, auction_count: u8) {
    cluster.nodes.iter_mut().for_each(|node| node.opening_keys.clear());
    cluster.closed_auctions =
        (0..auction_count).map(|index| (create_auction_id(index), key)).collect();
    cluster.run_blocks(1);
    let chain_id = cluster.chain.context.chain_id;
    let expected = &cluster.nodes.last().unwrap().opening_keys;
    assert_eq!(expected.len(), usize::from(auction_count));
    assert!(expected.iter().all(|(id, opening_key)| verify_opening_key(
        &key,
        chain_id,
        *id,
        opening_key
    )));
    assert!(cluster.iter_running().all(|node| node.opening_keys == *expected));
}

#[test]
fn corrupt_partial_signatures_cost_no_further_round_trip() {
    let mut cluster = Cluster::start(&[1; 7]);
    let key = cluster.finish_rounds().key;
    corrupt_partials(&mut cluster, 2, |sender, id| usize::from(id.0[0]) % 3 == sender);
    open_auctions(&mut cluster, key, 20);
}

#[test]
fn partial_signatures_that_do_not_decode_are_ignored() {
    let mut cluster = Cluster::start(&[1; 7]);
    let key = cluster.finish_rounds().key;
    cluster.filter = Box::new(|sender, _, content| {
        match (sender, content) {
            (0, Content::Partials(entries)) => entries[0].1.fill([0xff; 96]),
            (1, Content::Partials(entries)) => entries[0].1.clear(),
            _ => {}
        }
        true
    });
    open_auctions(&mut cluster, key, 2);
}

#[test]
fn reconnected_peer_gets_the_partial_signatures_at_once() {
    let mut cluster = Cluster::start(&[1; 4]);
    let key = cluster.finish_rounds().key;
    cluster.filter = Box::new(|_, _, _| false);
    cluster.closed_auctions.push((create_auction_id(0), key));
    cluster.run_blocks(1);
    cluster.filter = Box::new(|_, _, _| true);
    for node in &mut cluster.nodes[1..] {
        node.coordinator.as_mut().unwrap().handle_peer_connected(convert_index(0));
    }
    cluster.run_blocks(1);
    let key_counts: Vec<_> = cluster.nodes.iter().map(|node| node.opening_keys.len()).collect();
    assert_eq!(key_counts, [1, 0, 0, 0]);
}

#[test]
fn the_first_keys_are_recovered_before_the_last_auctions_are_signed() {
    const AUCTION_COUNT: usize = 300;
    let mut cluster = Cluster::start(&[1; 4]);
    let key = cluster.finish_rounds().key;
    let view = LedgerView {
        height: cluster.ledger.get_height(),
        state: cluster.get_state(),
        closed_auctions: (0..AUCTION_COUNT)
            .map(|index| (AuctionId(Digest::hash_value(&index).0), key))
            .collect(),
    };
    let mut coordinators: Vec<_> =
        cluster.nodes.into_iter().filter_map(|node| node.coordinator).collect();
    coordinators.iter_mut().for_each(|coordinator| coordinator.set_view(view.clone()));
    let (mut signed_count, mut recovered_count) = (0, 0);
    for index in (0..coordinators.len()).cycle().take(400) {
        let Some(job) = coordinators[index].take_job(Lane::Recovery, MonotonicTime(0)) else {
            continue;
        };
        let outcome = job.run_job(|_| Err("a recovery job stores no secrets")).unwrap();
        coordinators[index].handle_outcome(&outcome, Timestamp(0), Timestamp(0), |_| true);
        for (_, message) in outcome.messages {
            if let (0, Content::Partials(entries)) = (index, &message.content) {
                signed_count += entries.len();
            }
            for peer in (0..coordinators.len()).filter(|&peer| peer != index) {
                coordinators[peer].handle_message(convert_index(index), message.clone());
            }
        }
        recovered_count += if index == 0 { outcome.opening_keys.len() } else { 0 };
        assert!(
            signed_count < AUCTION_COUNT || recovered_count > 0,
            "signed_count={signed_count}, recovered_count={recovered_count}"
        );
    }
    assert_eq!((signed_count, recovered_count), (AUCTION_COUNT, AUCTION_COUNT));
}

#[test]
fn a_few_validators_submit_a_key_at_once_and_all_repeat_it_until_it_commits() {
    let mut cluster = Cluster::start(&[1; 10]);
    let key = cluster.finish_rounds().key;
    cluster.submissions.clear();
    open_auctions(&mut cluster, key, 1);
    assert_eq!(cluster.submissions.len(), 8);
    cluster.run_blocks(10);
    assert_eq!(cluster.submissions.len(), 10);
    cluster.run_blocks(15);
    assert_eq!(cluster.submissions.len(), 20);
    cluster.closed_auctions.clear();
    cluster.run_blocks(30);
    assert_eq!(cluster.submissions.len(), 20);
}

#[test]
#[ignore = "a benchmark: run it with --release and --nocapture"]
fn measure_work_per_validator() {
    let print_work = |label: &str, cluster: &mut Cluster, lane: Lane| {
        let take_busy =
            |node: &mut crate::cluster::Node| std::mem::take(&mut node.busy)[lane as usize];
        let mut busy: Vec<Duration> = cluster.nodes.iter_mut().map(take_busy).collect();
        busy.sort();
        println!(
            "{label}: median {:.2?}, maximum {:.2?}",
            busy[busy.len() / 2],
            busy[busy.len() - 1]
        );
    };
    let mut cluster = Cluster::start(&[1; 64]);
    let key = cluster.finish_rounds().key;
    print_work("key generation", &mut cluster, Lane::Generation);
    let cases: [(_, IsCorrupt); 3] = [
        ("no Byzantine validator", |_, _| false),
        ("21 Byzantine validators", |_, _| true),
        ("21 Byzantine validators, each in another auction", |sender, id| {
            usize::from(id.0[0]) == sender
        }),
    ];
    for (label, is_corrupt) in cases {
        for auction_count in [1, 100] {
            // A restart forgets the Byzantine validators.
            cluster.closed_auctions.clear();
            cluster.start_nodes(0..64);
            cluster.run_blocks(1);
            corrupt_partials(&mut cluster, 21, is_corrupt);
            open_auctions(&mut cluster, key, auction_count);
            print_work(&format!("{auction_count} auctions, {label}"), &mut cluster, Lane::Recovery);
        }
    }
}
