//! Seven validators, so `f` is 2. Validators 0 to 4 are honest and 0 leads; the tests script the rest.

mod peer_limits;

use std::collections::BTreeSet;

use dalton_replica::{Action, OwnedEnvironment, Participation, Status};
use dalton_types::Derivation;
use dalton_types::testing::{GENESIS_TIME_MS, TestChain};
use dalton_types::*;

use super::*;

const CLOSE_MS: Timestamp = GENESIS_TIME_MS.add_ms(10_000);
const HONEST_COUNT: u16 = 5;
const BYZANTINE: [u16; 2] = [5, 6];

struct Node {
    env: OwnedEnvironment<Message>,
    certifier: CutoffCertifier,
    batches: BTreeSet<BatchId>,
    handled_close_ms: Timestamp,
}

struct Cluster {
    chain: TestChain,
    nodes: Vec<Node>,
    /// What honest validators have sent to Byzantine ones.
    undelivered: Vec<CutoffMessage>,
}

fn create_id(owner: u16, slot_index: usize, size_bytes: u32) -> BatchId {
    let create = |age_ms| BatchId {
        owner: ValidatorIndex(owner),
        flush_ms: CLOSE_MS.subtract_ms(age_ms),
        size_bytes,
        digest: Digest::ZERO,
    };
    (0..1000).rev().map(create).filter(BatchId::is_in_bid_slot).nth(slot_index).unwrap()
}

fn create_reading(validator: u16) -> TimeReading {
    TimeReading {
        validator: ValidatorIndex(validator),
        previous_close_ms: GENESIS_TIME_MS,
        close_ms: CLOSE_MS,
        timestamp_ms: CLOSE_MS.add_ms(validator.into()),
    }
}

fn get_time(elapsed_ms: u64) -> CorrectedReading {
    let corrected = CorrectedTime::from_timestamp(CLOSE_MS.add_ms(elapsed_ms));
    CorrectedReading { monotonic: MonotonicTime((1000 + elapsed_ms) * 1_000_000), corrected }
}

impl Cluster {
    fn new() -> Self {
        Self::from_chain(TestChain::new(&[1; 7], 1))
    }

    fn from_chain(chain: TestChain) -> Self {
        let create_node = |index: u16| {
            let identity = Identity {
                context: Arc::clone(&chain.context),
                index: ValidatorIndex(index),
                signer: Arc::new(chain.validator_keys[usize::from(index)].clone()),
                incarnation: Nonce::ZERO,
            };
            let mut env = OwnedEnvironment::new(identity, Participation::Voting, get_time(0));
            (env.is_clock_synchronized, env.is_quorum_reachable) = (true, true);
            for peer in (0..7).filter(|&peer| peer != index).map(ValidatorIndex) {
                env.peers.record_status(peer, Status::default(), env.now.monotonic);
            }
            let (certifier, batches) = Default::default();
            Node { env, certifier, batches, handled_close_ms: GENESIS_TIME_MS }
        };
        Self { nodes: (0..HONEST_COUNT).map(create_node).collect(), chain, undelivered: Vec::new() }
    }

    fn call_certifier<T>(
        &mut self,
        index: u16,
        call: impl FnOnce(&mut CutoffCertifier, &mut CutoffContext<'_>) -> T,
    ) -> T {
        let Node { env, certifier, batches, handled_close_ms } =
            &mut self.nodes[usize::from(index)];
        let cutoff_ms = CLOSE_MS.add_ms(CUTOFF_GUARD_MS);
        let find_next_cutoff = |after_ms| (after_ms < cutoff_ms).then_some(cutoff_ms);
        certifier.track_closes(GENESIS_TIME_MS, env.now.to_timestamp(), find_next_cutoff);
        let find_signed_id = &|owner: ValidatorIndex, flush_ms| {
            let id = *batches.iter().find(|id| (id.owner, id.flush_ms) == (owner, flush_ms))?;
            let key = &self.chain.validator_keys[owner.to_usize()];
            Some(SignedBatchId { id, signature: self.chain.context.sign_message(key, &id) })
        };
        let mut context = CutoffContext {
            env,
            leader: Some(ValidatorIndex(0)),
            handled_close_ms: *handled_close_ms,
            find_signed_id,
            is_batch_missing: &|id| !batches.contains(id),
        };
        call(certifier, &mut context)
    }

    fn give_batch(&mut self, holders: impl IntoIterator<Item = u16>, id: BatchId) -> BatchId {
        holders.into_iter().for_each(|index| self.nodes[usize::from(index)].batches.extend([id]));
        id
    }

    fn cast_votes(&mut self, voters: impl IntoIterator<Item = u16>) {
        self.nodes.iter_mut().for_each(|node| node.handled_close_ms = CLOSE_MS);
        for voter in voters {
            let batches: Vec<_> = self.nodes[usize::from(voter)].batches.iter().copied().collect();
            let is_own_bid = |id: &&BatchId| {
                id.owner.0 == voter
                    && is_bid_slot_of_cutoff(id.flush_ms, CLOSE_MS.add_ms(CUTOFF_GUARD_MS))
            };
            let last_slot_ms =
                batches.iter().rfind(is_own_bid).map_or(Timestamp(0), |id| id.flush_ms);
            self.call_certifier(voter, |certifier, context| {
                let statement = BidStatement::from_last_slot(last_slot_ms);
                certifier.cast_vote(context, create_reading(voter), &batches, statement)
            });
        }
    }

    fn deliver_message(
        &mut self,
        sender: u16,
        recipient: u16,
        message: CutoffMessage,
    ) -> Option<CutoffOutput> {
        if recipient >= HONEST_COUNT {
            self.undelivered.push(message);
            return None;
        }
        self.call_certifier(recipient, |certifier, context| {
            certifier.handle_message(context, ValidatorIndex(sender), CLOSE_MS, message)
        })
    }

    fn send_byzantine_vote(&mut self, voter: u16, recipient: u16, batches: &[BatchId]) {
        let key = &self.chain.validator_keys[usize::from(voter)];
        let vote = CompactVote::sign(
            &self.chain.context,
            key,
            create_reading(voter),
            batches,
            BidStatement::from_last_slot(Timestamp(0)),
        );
        assert_eq!(self.deliver_message(voter, recipient, CutoffMessage::Vote(vote)), None);
    }

    /// Exchanges messages at `elapsed_ms` after the close until none is left.
    fn run_exchange(&mut self, elapsed_ms: u64) -> Option<CutoffCertificate> {
        self.nodes.iter_mut().for_each(|node| node.env.now = get_time(elapsed_ms));
        let mut is_active = true;
        while std::mem::take(&mut is_active) {
            for sender in 0..HONEST_COUNT {
                while let Some(action) = self.nodes[usize::from(sender)].env.outbox.pop_action() {
                    let (recipients, message): (Vec<_>, _) = match action {
                        Action::Send { recipient, message } => (vec![recipient.0], message),
                        Action::Broadcast(message) => {
                            ((0..7).filter(|&peer| peer != sender).collect(), message)
                        }
                        _ => panic!("unexpected action"),
                    };
                    let Message::Cutoff { content, .. } = message else { panic!("{message:?}") };
                    for recipient in recipients {
                        self.deliver_message(sender, recipient, *content.clone());
                    }
                }
            }
            for index in 0..HONEST_COUNT {
                self.call_certifier(index, CutoffCertifier::advance_closes);
                let outbox = &mut self.nodes[usize::from(index)].env.outbox;
                let actions: Vec<_> = std::iter::from_fn(|| outbox.pop_action()).collect();
                is_active |= !actions.is_empty();
                actions.into_iter().for_each(|action| outbox.push_action(action));
            }
        }
        let certificate = self.nodes[0].certifier.get_certificate(CLOSE_MS)?.clone();
        assert_eq!(certificate.verify(&self.nodes[0].env.identity.context), Ok(()));
        Some(certificate)
    }

    fn derive_close(&self, certificate: CutoffCertificate) -> (CloseStatus, Vec<BatchId>) {
        let status = certificate.get_status(&self.chain.context, RulesVersion::CURRENT);
        let quorum = TimeVoteSet::pack(&self.chain.sign_time_votes(GENESIS_TIME_MS, CLOSE_MS, &[]));
        let votes = BlockVotes { cutoff_certificates: vec![certificate], ..quorum.into() };
        (status, Derivation::from_block_votes(&self.chain.context, &votes).supported_batches)
    }
}

#[test]
fn a_vote_from_everyone_needs_no_report() {
    let mut cluster = Cluster::new();
    let bid = cluster.give_batch(0..5, create_id(1, 0, 1));
    cluster.cast_votes(0..5);
    BYZANTINE.iter().for_each(|&voter| cluster.send_byzantine_vote(voter, 0, &[]));
    let certificate = cluster.run_exchange(10).unwrap();
    assert_eq!(certificate.reports, []);
    assert_eq!(cluster.derive_close(certificate), (CloseStatus::Complete, vec![bid]));
}

#[test]
fn an_owner_is_unconfirmed_if_its_bid_reached_at_most_f_stake() {
    for (holder_count, status, unconfirmed) in [
        (3, CloseStatus::Complete, ValidatorMask::EMPTY),
        (2, CloseStatus::Partial, ValidatorIndex(1).into()),
    ] {
        let mut cluster = Cluster::new();
        cluster.give_batch(0..holder_count, create_id(1, 60, 1));
        cluster.give_batch(0..5, create_id(1, 61, 1));
        cluster.cast_votes(0..5);
        BYZANTINE.iter().for_each(|&voter| cluster.send_byzantine_vote(voter, 0, &[]));
        let (mut certificate, context) =
            (cluster.run_exchange(10).unwrap(), &cluster.chain.context);
        assert_eq!(certificate.get_status(context, RulesVersion::CURRENT), status);
        assert_eq!(certificate.list_unconfirmed_validators(context), unconfirmed);
        let flagged = BidStatement { is_overloaded: true, ..certificate.bid_statements[1] };
        for statement in [flagged, BidStatement::from_last_slot(Timestamp(0))] {
            certificate.bid_statements[1] = statement;
            assert!(certificate.verify(context).is_err(), "the leader cannot change the statement");
        }
    }
}

#[test]
fn the_status_follows_the_stake_that_voted_in_time() {
    use CloseStatus::*;
    for (voter_count, status) in [(5, Partial), (4, Degraded), (3, Degraded), (2, Missed)] {
        let mut cluster = Cluster::new();
        let bid = cluster.give_batch(0..5, create_id(1, 0, 1));
        cluster.cast_votes(0..voter_count);
        assert_eq!(cluster.run_exchange(249), None);
        let certificate = cluster.run_exchange(250).unwrap();
        let batches = Vec::from_iter((status != Missed).then_some(bid));
        assert_eq!(cluster.derive_close(certificate), (status, batches));
    }
}

#[test]
fn a_certificate_without_a_cited_vote_or_list_is_invalid() {
    let mut cluster = Cluster::new();
    let bid = cluster.give_batch(0..5, create_id(1, 0, 1));
    cluster.cast_votes(0..3);
    let certificate = cluster.run_exchange(250).unwrap();
    let list = ListDigest::iter_lists(&[bid]).next().unwrap().0;
    let changes: [&dyn Fn(&mut CutoffCertificate); 6] = [
        &|changed| drop((changed.votes.votes.pop(), changed.omitted_lists.pop())),
        &|changed| (changed.votes, changed.omitted_lists) = Default::default(),
        &|changed| (changed.votes.votes[0].bitmap[0], changed.omitted_lists[0]) = (0, vec![list]),
        &|changed| changed.votes.votes[0].bitmap[0] = 0,
        &|changed| changed.reports.truncate(4),
        &|changed| changed.reports.clear(),
    ];
    for (index, change) in changes.into_iter().enumerate() {
        let mut changed = certificate.clone();
        change(&mut changed);
        assert!(changed.verify(&cluster.chain.context).is_err(), "change {index}");
    }
}

#[test]
fn every_report_cites_a_list_whose_last_batch_reached_only_its_voter() {
    let mut cluster = Cluster::new();
    cluster.give_batch(0..5, create_id(1, 0, 1));
    cluster.give_batch([2], create_id(1, 1, 1));
    cluster.cast_votes(0..5);
    let reports = cluster.run_exchange(250).unwrap().reports;
    let expected = Citations { voters: ValidatorMask::from_count(5), uncited_lists: Vec::new() };
    assert_eq!(reports.iter().filter(|report| report.citations == expected).count(), 5);
}

#[test]
fn the_leader_fetches_votes_and_ids_that_only_one_reporter_holds() {
    let mut cluster = Cluster::new();
    let hidden = create_id(5, 0, 1);
    cluster.cast_votes(0..5);
    cluster.give_batch([3], hidden);
    cluster.send_byzantine_vote(6, 3, &[hidden]);
    let certificate = cluster.run_exchange(250).unwrap();
    assert!(certificate.votes.has_listing(ValidatorIndex(6), &hidden));
}

#[test]
fn a_follower_requests_many_hidden_ids_again_after_a_session_has_lost_its_request() {
    let mut cluster = Cluster::new();
    let hidden = Vec::from_iter((0..20).map(|slot| cluster.give_batch([3], create_id(5, slot, 1))));
    cluster.cast_votes(0..5);
    let vote = cluster.nodes[3].certifier.closes[&CLOSE_MS].store.get_vote(ValidatorIndex(3));
    cluster.deliver_message(3, 1, CutoffMessage::Vote(vote.unwrap().clone()));
    while cluster.nodes[1].env.outbox.pop_action().is_some() {}
    cluster.run_exchange(250);
    let close = &cluster.nodes[1].certifier.closes[&CLOSE_MS];
    assert_eq!(close.store.select_listings(|_| true).dictionary, hidden);
    assert!(close.prefetch.is_some());
}

#[test]
fn invented_and_equivocated_ids_stay_out_of_the_certificate() {
    let mut cluster = Cluster::new();
    let bid = cluster.give_batch(0..5, create_id(1, 0, 1));
    for (holder, slot_index) in (0..5).flat_map(|holder| (0..50).map(move |slot| (holder, slot))) {
        cluster.give_batch([holder], create_id(5, slot_index, holder.into()));
    }
    cluster.cast_votes(0..5);
    for recipient in 0..5 {
        let create_list =
            |owner| (0..90).map(move |slot| create_id(owner, slot, 10 + u32::from(recipient)));
        let invented: Vec<_> = (0..7).flat_map(create_list).collect();
        BYZANTINE
            .iter()
            .for_each(|&voter| cluster.send_byzantine_vote(voter, recipient, &invented));
    }
    let certificate = cluster.run_exchange(600).unwrap();
    assert_eq!(certificate.votes.dictionary, [bid]);
    assert_eq!(certificate.equivocations[0].get_signer(), ValidatorIndex(5));
    assert_eq!(cluster.derive_close(certificate), (CloseStatus::Complete, vec![bid]));
}

#[test]
fn an_owner_that_signs_two_batches_for_a_slot_does_not_degrade_the_close_of_an_honest_leader() {
    let mut cluster = Cluster::new();
    let bid = cast_votes_with_conflicting_batches(&mut cluster);
    let certificate = cluster.run_exchange(600).unwrap();
    assert_eq!(cluster.derive_close(certificate), (CloseStatus::Partial, vec![bid]));
}

#[test]
fn a_conflicting_list_with_an_unknown_id_does_not_degrade_the_close_of_an_honest_leader() {
    let mut cluster = Cluster::new();
    cluster.give_batch(3..5, create_id(5, 1, 1));
    let bid = cast_votes_with_conflicting_batches(&mut cluster);
    // The holders of that list report too late.
    cluster.nodes[3..5].iter_mut().for_each(|node| node.handled_close_ms = Timestamp(0));
    let certificate = cluster.run_exchange(250).unwrap();
    assert_eq!(cluster.derive_close(certificate), (CloseStatus::Partial, vec![bid]));
}

/// Returns the batch of an honest owner, which all honest validators hold.
fn cast_votes_with_conflicting_batches(cluster: &mut Cluster) -> BatchId {
    let bid = cluster.give_batch(0..5, create_id(1, 0, 1));
    cluster.give_batch(0..3, create_id(5, 0, 1));
    cluster.give_batch(3..5, create_id(5, 0, 2));
    cluster.cast_votes(0..5);
    // With those of validators 0 to 2, these reports are a quorum that cites no conflicting list.
    for validator in BYZANTINE {
        let citations = Citations::default();
        let configuration_number = cluster.chain.context.configuration_number;
        let content =
            CutoffReportContent { configuration_number, close_ms: CLOSE_MS, citations: &citations };
        let key = &cluster.chain.validator_keys[usize::from(validator)];
        let signature = cluster.chain.context.sign_message(key, &content);
        let report = CutoffReport { validator: ValidatorIndex(validator), citations, signature };
        cluster.deliver_message(validator, 0, CutoffMessage::Report(report));
    }
    bid
}

#[test]
fn two_votes_of_one_validator_do_not_block_the_certificate() {
    let mut cluster = Cluster::new();
    let bid = cluster.give_batch(0..5, create_id(1, 0, 1));
    cluster.cast_votes(0..5);
    cluster.send_byzantine_vote(5, 0, &[create_id(1, 0, 2)]);
    cluster.send_byzantine_vote(5, 1, &[bid]);
    let certificate = cluster.run_exchange(250).unwrap();
    assert!(matches!(certificate.equivocations[..], [CutoffEquivocation::Votes(_)]));
    assert_eq!(cluster.derive_close(certificate), (CloseStatus::Partial, vec![bid]));
}

#[test]
fn only_a_batch_that_no_honest_validator_holds_is_missing() {
    let mut cluster = Cluster::new();
    let [held, lost] =
        [0, 1].map(|slot_index| cluster.give_batch([4], create_id(5, slot_index, 1)));
    cluster.cast_votes(0..5);
    BYZANTINE.iter().for_each(|&voter| cluster.send_byzantine_vote(voter, 0, &[held, lost]));
    let certificate = cluster.run_exchange(250).unwrap();
    assert_eq!(cluster.derive_close(certificate), (CloseStatus::Complete, vec![held, lost]));

    cluster.nodes[4].batches.remove(&lost);
    let Node { env, certifier, .. } = &mut cluster.nodes[0];
    certifier.request_missing(env, CLOSE_MS, vec![held, lost]);
    let certificate = cluster.run_exchange(300).unwrap();
    assert_eq!(cluster.derive_close(certificate), (CloseStatus::Degraded, vec![held]));
}

#[test]
fn statements_count_only_after_a_fetch_failure_or_an_answer_from_every_reachable_validator() {
    for are_liars_reachable in [false, true] {
        let mut cluster = Cluster::new();
        let lost = cluster.give_batch([4], create_id(5, 0, 1));
        cluster.cast_votes(0..5);
        BYZANTINE.iter().for_each(|&voter| cluster.send_byzantine_vote(voter, 0, &[lost]));
        cluster.run_exchange(250).unwrap();
        cluster.nodes[4].batches.remove(&lost);

        let Node { env, certifier, .. } = &mut cluster.nodes[0];
        if !are_liars_reachable {
            BYZANTINE.iter().for_each(|&peer| env.peers.record_disconnection(ValidatorIndex(peer)));
        }
        let assembler = &mut certifier.closes.get_mut(&CLOSE_MS).unwrap().assembler;
        assembler.schedule_missing_requests(env.now.monotonic, vec![lost]);
        let certificate = cluster.run_exchange(300).unwrap();
        assert_eq!(certificate.missing_statements.is_empty(), are_liars_reachable);

        let Node { env, certifier, .. } = &mut cluster.nodes[0];
        certifier.request_missing(env, CLOSE_MS, vec![lost]);
        let certificate = certifier.get_certificate(CLOSE_MS).unwrap();
        assert_eq!(certificate.list_missing(&cluster.chain.context), [lost]);
    }
}

#[test]
fn a_leader_cannot_degrade_a_close_with_an_invented_id() {
    let mut cluster = Cluster::new();
    let (bid, invented) = (cluster.give_batch(0..5, create_id(1, 0, 1)), create_id(0, 0, 1));
    cluster.give_batch([0], invented);
    cluster.cast_votes(0..5);
    BYZANTINE.iter().for_each(|&voter| cluster.send_byzantine_vote(voter, 0, &[]));
    cluster.run_exchange(250).unwrap();
    cluster.nodes[0].batches.remove(&invented);
    let Node { env, certifier, .. } = &mut cluster.nodes[0];
    certifier.request_missing(env, CLOSE_MS, vec![invented]);
    let (certificate, context) = (cluster.run_exchange(300).unwrap(), &cluster.chain.context);
    assert_eq!(certificate.list_missing(context), [invented]);
    assert_eq!(cluster.derive_close(certificate.clone()), (CloseStatus::Complete, vec![bid]));

    let (rules_version, cutoff_certificates) = (RulesVersion::V2, vec![certificate]);
    let votes = BlockVotes { rules_version, cutoff_certificates, ..BlockVotes::default() };
    assert_eq!(votes.find_cutoff_close(context).unwrap().status, CloseStatus::Degraded);
}

#[test]
fn nobody_calls_a_batch_missing_before_its_own_close() {
    let mut cluster = Cluster::new();
    let request =
        CutoffMessage::MissingRequest { ids: vec![create_id(1, 0, 1)], held_indexes: Vec::new() };
    cluster.deliver_message(0, 2, request.clone());
    assert!(cluster.nodes[2].env.outbox.pop_action().is_none());
    cluster.cast_votes([]);
    cluster.deliver_message(0, 2, request);
    assert!(cluster.nodes[2].env.outbox.pop_action().is_some());
}

#[test]
fn a_stalled_validator_handles_its_queued_votes_before_it_reports() {
    let mut cluster = Cluster::new();
    cluster.cast_votes(0..5);
    for index in 0..5 {
        cluster.nodes[usize::from(index)].env.now = get_time(900);
        cluster.call_certifier(index, CutoffCertifier::advance_closes);
    }
    let reports = cluster.run_exchange(901).unwrap().reports;
    assert_eq!(reports.iter().filter(|report| report.citations.voters.get_count() == 5).count(), 5);
}

#[test]
fn reports_are_signed_again_in_a_new_configuration() {
    let mut cluster = Cluster::new();
    let bid = cluster.give_batch(0..5, create_id(1, 0, 1));
    assert_eq!(rotate_key_after_close(cluster), (CloseStatus::Partial, vec![bid]));
}

#[test]
#[should_panic(expected = "the close is Degraded")]
fn known_issue_a_key_rotation_after_a_close_degrades_it_if_the_old_key_signed_a_listed_batch() {
    let mut cluster = Cluster::new();
    cluster.give_batch(0..5, create_id(5, 0, 1));
    let (status, _) = rotate_key_after_close(cluster);
    assert!(status == CloseStatus::Partial, "the close is {status:?}");
}

/// Replaces the key of validator 5 between the votes and the block.
fn rotate_key_after_close(mut cluster: Cluster) -> (CloseStatus, Vec<BatchId>) {
    cluster.cast_votes(0..5);
    cluster.send_byzantine_vote(5, 1, &[]);
    let outdated = cluster.run_exchange(250).unwrap();

    let previous = Arc::clone(&cluster.chain.context);
    let public_key = cluster.chain.account_keys[0].get_public_key();
    let changes = vec![ConfigurationChange::RotateKey { index: ValidatorIndex(5), public_key }];
    let update = ConfigurationUpdate { configuration_hash: previous.configuration_hash, changes };
    let next = Arc::new(previous.apply_update(&update).unwrap());
    assert!(outdated.verify(&next).is_err());
    for Node { env, certifier, batches, .. } in &mut cluster.nodes {
        // No validator can show a signature of these ids by the new key.
        batches.retain(|id| id.owner != ValidatorIndex(5));
        certifier.change_configuration(&previous, &next);
        env.set_context(Arc::clone(&next));
    }
    let certificate = cluster.run_exchange(300).unwrap();
    cluster.derive_close(certificate)
}

#[test]
fn votes_from_before_a_backward_step_of_the_clocks_close_no_auction_and_are_not_signed_again() {
    let mut cluster = Cluster::new();
    cluster.cast_votes(0..3);
    assert_eq!(cluster.run_exchange(0), None);
    let earlier_ms = CLOSE_MS.subtract_ms(5000);
    for index in 0..HONEST_COUNT {
        let node = &mut cluster.nodes[usize::from(index)];
        node.env.now.corrected = CorrectedTime::from_timestamp(earlier_ms);
        node.handled_close_ms = GENESIS_TIME_MS;
        cluster.call_certifier(index, CutoffCertifier::advance_closes);
        let node = &mut cluster.nodes[usize::from(index)];
        assert_eq!(node.certifier.has_own_vote(CLOSE_MS), index < 3);
        node.env.now = get_time(0);
    }
    cluster.give_batch(0..5, create_id(4, 0, 1));
    cluster.cast_votes(0..5);
    let certificate = cluster.run_exchange(600).unwrap();
    assert_eq!(cluster.derive_close(certificate).0, CloseStatus::Missed);
}

#[test]
fn a_validator_without_a_vote_abstains_once() {
    let mut cluster = Cluster::new();
    cluster.cast_votes(0..4);
    cluster.run_exchange(30);
    cluster.run_exchange(300);
    let abstentions = cluster.undelivered.iter().filter(|sent| **sent == CutoffMessage::Abstention);
    assert_eq!(abstentions.count(), BYZANTINE.len());
}

#[test]
fn pending_closes_are_listed_once_per_committed_block() {
    let lookup_count = std::cell::Cell::new(0);
    let mut cutoffs: BTreeSet<_> = (1..=1000).map(|index| CLOSE_MS.add_ms(100 * index)).collect();
    let mut certifier = CutoffCertifier::default();
    for committed_ms in [CLOSE_MS, CLOSE_MS.add_ms(5000)] {
        // Each block announces a cutoff before those that are tracked already.
        cutoffs.insert(committed_ms.add_ms(1050));
        let find_next_cutoff =
            |after_ms: Timestamp| cutoffs.range(after_ms.add_ms(1)..).next().copied();
        for now_ms in (0..1000).map(|index| committed_ms.add_ms(60 * index)) {
            certifier.track_closes(committed_ms, now_ms, |after_ms| {
                lookup_count.set(lookup_count.get() + 1);
                find_next_cutoff(after_ms)
            });
            let last_ms = now_ms.add_ms(MAX_CUTOFF_VOTE_LEAD_MS);
            let closes = iter_cutoff_closes(committed_ms, last_ms, find_next_cutoff);
            let expected: Vec<_> = closes.take(MAX_PENDING_CLOSE_COUNT).collect();
            assert!(certifier.closes.keys().take(expected.len()).eq(&expected));
        }
        assert_eq!(certifier.closes.len(), MAX_PENDING_CLOSE_COUNT);
        let count = lookup_count.take();
        // Each call looks two cutoffs ahead.
        assert!(count <= 2 * 1000 + MAX_PENDING_CLOSE_COUNT, "lookup_count={count}");
    }
}
