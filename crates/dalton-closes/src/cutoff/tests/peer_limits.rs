//! What a Byzantine validator gains from unrequested, falsified and repeated content.

use std::sync::atomic::{AtomicUsize, Ordering};

use super::*;

struct CountingScheme {
    inner: Arc<dyn SignatureScheme>,
    check_count: Arc<AtomicUsize>,
}

impl SignatureScheme for CountingScheme {
    fn verify_all(&self, checks: &[SignatureCheck]) -> bool {
        self.check_count.fetch_add(checks.len(), Ordering::Relaxed);
        self.inner.verify_all(checks)
    }
}

/// Also returns the count of verified signatures.
fn create_counting_cluster() -> (Cluster, Arc<AtomicUsize>) {
    let (mut chain, check_count) = (TestChain::new(&[1; 7], 1), Arc::default());
    let scheme = &mut Arc::make_mut(&mut chain.context).scheme;
    let inner = Arc::clone(scheme);
    *scheme = Arc::new(CountingScheme { inner, check_count: Arc::clone(&check_count) });
    (Cluster::from_chain(chain), check_count)
}

/// Returns the vote of `voter` with other slots, which its signature does not cover.
fn falsify_slots(cluster: &Cluster, voter: u16) -> CutoffMessage {
    let store = &cluster.nodes[usize::from(voter)].certifier.closes[&CLOSE_MS].store;
    let mut vote = store.get_vote(ValidatorIndex(voter)).unwrap().clone();
    vote.lists.iter_mut().for_each(|list| list.slot_offsets_ms.clear());
    CutoffMessage::Answer(CutoffAnswer { votes: vec![vote], ..CutoffAnswer::default() })
}

fn sign_report(cluster: &Cluster, reporter: u16, voters: ValidatorMask) -> CutoffMessage {
    let (context, citations) =
        (&cluster.chain.context, Citations { voters, ..Citations::default() });
    let content = CutoffReportContent {
        configuration_number: context.configuration_number,
        close_ms: CLOSE_MS,
        citations: &citations,
    };
    let signature =
        context.sign_message(&cluster.chain.validator_keys[usize::from(reporter)], &content);
    CutoffMessage::Report(CutoffReport {
        validator: ValidatorIndex(reporter),
        citations,
        signature,
    })
}

#[test]
fn a_relayed_vote_with_false_slots_does_not_keep_its_lists_out_of_a_report() {
    let mut cluster = Cluster::new();
    cluster.give_batch(0..5, create_id(1, 0, 1));
    cluster.give_batch([2], create_id(1, 1, 1));
    // Every honest validator now awaits an answer of validator 5, and the leader one with vote 2.
    (0..5).for_each(|recipient| cluster.send_byzantine_vote(5, recipient, &[create_id(5, 0, 1)]));
    cluster.deliver_message(5, 0, sign_report(&cluster, 5, ValidatorIndex(2).into()));
    cluster.cast_votes(0..5);
    cluster.call_certifier(0, CutoffCertifier::advance_closes);
    for recipient in [0, 1, 3, 4] {
        cluster.deliver_message(5, recipient, falsify_slots(&cluster, 2));
    }
    cluster.run_exchange(100);
    cluster.run_exchange(600).unwrap();
    for (index, node) in cluster.nodes.iter().enumerate() {
        let report = node.certifier.closes[&CLOSE_MS].reporter.report.as_ref().unwrap();
        let uncited = report.citations.get_uncited_owners(ValidatorIndex(2));
        assert!(report.citations.voters.contains(ValidatorIndex(2)));
        assert_eq!(uncited, ValidatorMask::EMPTY, "reporter {index}");
    }
}

#[test]
fn only_the_requested_ids_of_an_answer_are_verified() {
    let (mut cluster, check_count) = create_counting_cluster();
    cluster.send_byzantine_vote(5, 1, &[create_id(5, 0, 1)]);
    let sign_id = |slot_index| {
        let (id, chain) = (create_id(5, slot_index, 1), &cluster.chain);
        SignedBatchId { id, signature: chain.context.sign_message(&chain.validator_keys[5], &id) }
    };
    let ids = (0..50).map(sign_id).collect::<Vec<_>>().repeat(70);
    let expected = CutoffOutput::SignedIds(vec![ids[0]]);
    check_count.store(0, Ordering::Relaxed);
    let answer = CutoffMessage::Answer(CutoffAnswer { ids, ..CutoffAnswer::default() });
    let output = cluster.deliver_message(5, 1, answer);
    assert_eq!(check_count.load(Ordering::Relaxed), 1);
    assert_eq!(output, Some(expected));
}

#[test]
fn an_answer_is_not_verified_beyond_its_first_invalid_signature() {
    let (cluster, check_count) = create_counting_cluster();
    let create_ids = |owner| (0..90).map(move |slot_index| create_id(owner, slot_index, 1));
    let ids =
        (0..7).flat_map(create_ids).map(|id| SignedBatchId { id, signature: Signature::ZERO });
    let answer = CutoffAnswer { ids: ids.collect(), ..CutoffAnswer::default() };
    let known =
        VoteStore::new(CLOSE_MS).insert_answer(&cluster.chain.context, answer, &|_, _| None);
    assert_eq!(known, []);
    assert!(check_count.load(Ordering::Relaxed) <= 32);
}

#[test]
fn a_flood_of_reports_is_not_verified() {
    let (mut cluster, check_count) = create_counting_cluster();
    for voter_count in 0..100 {
        let report = sign_report(&cluster, 5, ValidatorMask::from_count(voter_count));
        cluster.deliver_message(5, 1, report);
    }
    assert_eq!(check_count.load(Ordering::Relaxed), 2);
}

#[test]
fn each_id_is_served_once_per_connection() {
    let mut cluster = Cluster::new();
    let id = cluster.give_batch([1], create_id(1, 0, 1));
    cluster.cast_votes([1]);
    let request = CutoffMessage::IdRequest(vec![message::find_slot(&id, CLOSE_MS).unwrap(); 3000]);
    for expected_count in [1, 2] {
        for _ in 0..10 {
            cluster.deliver_message(5, 1, request.clone());
        }
        cluster.run_exchange(10);
        let count_ids = |message: &CutoffMessage| match message {
            CutoffMessage::Answer(answer) => answer.ids.len(),
            _ => 0,
        };
        assert_eq!(cluster.undelivered.iter().map(count_ids).sum::<usize>(), expected_count);
        cluster.call_certifier(1, |certifier, context| {
            certifier.handle_peer_connected(context, ValidatorIndex(5))
        });
    }
}
