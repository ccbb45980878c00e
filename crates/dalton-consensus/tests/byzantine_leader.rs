//! What Byzantine leaders, and validators that impersonate a leader, can do to one replica.

use std::sync::Arc;

use dalton_consensus::*;
use dalton_types::testing::{GENESIS_TIME_MS, StubApplication, TestChain};
use dalton_types::*;

const NOW: MonotonicTime = MonotonicTime(1);
const REPLICA: ValidatorIndex = ValidatorIndex(0);

struct Fixture {
    chain: TestChain,
    replica: Replica<StubApplication>,
    logged_state: VotingState,
    /// While this is set, execution jobs wait in it.
    held_jobs: Option<Vec<dalton_replica::ExecutionJob>>,
}

impl Fixture {
    fn new(validator_count: usize) -> Self {
        Self::start_replica(validator_count, GENESIS_TIME_MS.add_ms(60_000), VotingState::default())
    }

    fn start_replica(
        validator_count: usize,
        start_ms: Timestamp,
        logged_state: VotingState,
    ) -> Self {
        let chain = TestChain::new(&vec![1; validator_count], 1);
        let context = Arc::clone(&chain.context);
        let identity = Identity {
            context: Arc::clone(&context),
            index: REPLICA,
            signer: Arc::new(chain.validator_keys[0].clone()),
            incarnation: Nonce::ZERO,
        };
        let corrected = CorrectedTime::from_timestamp(start_ms);
        let now = CorrectedReading { monotonic: NOW, corrected };
        let application = StubApplication::new(context);
        let recovered =
            RecoveredState { voting_state: logged_state.clone(), ..RecoveredState::default() };
        let mut replica = Replica::new(identity, application, recovered, now);
        replica.set_time(now, true);
        for peer in chain.context.validators.iter_indexes().skip(1) {
            replica.handle_message(peer, Message::Hello(Box::default()), NOW);
        }
        Self { chain, replica, logged_state, held_jobs: None }
    }

    /// Yields the views that another validator leads, and their leaders.
    fn iter_views(&self) -> impl Iterator<Item = (View, ValidatorIndex)> + use<> {
        let context = Arc::clone(&self.chain.context);
        let views = (1..).map(move |view| (View(view), get_leader(&context, View(view)).unwrap()));
        views.filter(|&(_, leader)| leader != REPLICA)
    }

    /// Returns what the replica sends in response.
    fn deliver_message(&mut self, sender: ValidatorIndex, message: Message) -> Vec<Message> {
        self.replica.handle_message(sender, message, NOW);
        self.perform_actions()
    }

    /// Runs the held job, and returns what the replica then sends.
    fn finish_execution(&mut self) -> Vec<Message> {
        self.held_jobs.take().unwrap().pop().unwrap().run_job();
        self.replica.handle_executed();
        self.perform_actions()
    }

    fn perform_actions(&mut self) -> Vec<Message> {
        self.replica.handle_timers();
        let mut messages = Vec::new();
        while let Some(action) = self.replica.poll_action() {
            match action {
                Action::Persist { sequence, entry, .. } => {
                    self.logged_state = entry.voting_state;
                    self.replica.handle_persisted(sequence);
                }
                Action::CheckBatches(batches) => {
                    let checked = decode_and_check_batches(&self.chain.context, &batches);
                    self.replica.handle_checked_batches(checked);
                    self.replica.handle_timers();
                }
                Action::Execute(job) => match &mut self.held_jobs {
                    Some(jobs) => jobs.push(job),
                    None => {
                        job.run_job();
                        self.replica.handle_executed();
                    }
                },
                Action::Halt { reason } => panic!("{reason}"),
                Action::Send { message, .. } | Action::Broadcast(message) => messages.push(message),
                _ => {}
            }
        }
        messages
    }

    /// Returns the target of the prepare vote.
    fn propose_first_block(&mut self, view: View, leader: ValidatorIndex) -> VoteTarget {
        let votes = self.chain.sign_time_votes(GENESIS_TIME_MS, GENESIS_TIME_MS.add_ms(150), &[]);
        let proposal = Proposal {
            height: Height(1),
            parent_hash: self.chain.context.genesis_header.get_hash(),
            time_votes: Arc::new(TimeVoteSet::pack(&votes).into()),
        };
        let message = Message::Proposal { epoch: Epoch(0), view, proposal };
        find_vote(self.deliver_message(leader, message)).unwrap()
    }

    /// Leaves the execution of the child of `parent` running.
    fn start_second_block(&mut self, parent: VoteTarget, leader: ValidatorIndex) {
        let votes = self.chain.sign_time_votes(
            GENESIS_TIME_MS.add_ms(150),
            GENESIS_TIME_MS.add_ms(300),
            &[],
        );
        let proposal = Proposal {
            height: Height(2),
            parent_hash: parent.header_hash,
            time_votes: Arc::new(TimeVoteSet::pack(&votes).into()),
        };
        self.held_jobs = Some(Vec::new());
        let message = Message::Proposal { epoch: Epoch(0), view: parent.view, proposal };
        assert_eq!(find_vote(self.deliver_message(leader, message)), None);
    }

    fn sign_prepare(&self, peer: ValidatorIndex, target: VoteTarget) -> Message {
        self.sign_vote(peer, Phase::Prepare, target)
    }

    fn sign_vote(&self, peer: ValidatorIndex, phase: Phase, target: VoteTarget) -> Message {
        let content = VoteContent { phase, target, timestamp_ms: GENESIS_TIME_MS };
        let key = &self.chain.validator_keys[peer.to_usize()];
        let vote = Vote::sign(&self.chain.context, key, peer, content);
        Message::Vote(vote)
    }

    fn start_view(&mut self, view: View, certificate: Option<QuorumCertificate>) -> Vec<Message> {
        let context = &self.chain.context;
        let content = NewViewContent { epoch: Epoch(0), view, highest_target: None };
        let sign_new_view = |validator: ValidatorIndex| NewViewSignature {
            validator,
            highest_target: None,
            signature: context
                .sign_message(&self.chain.validator_keys[validator.to_usize()], &content),
        };
        let new_views = context.validators.iter_indexes().skip(1).map(sign_new_view).collect();
        let start_view = StartView { view, new_views, certificate: certificate.map(Arc::new) };
        let leader = get_leader(context, view).unwrap();
        self.deliver_message(leader, Message::StartView(Arc::new(start_view)))
    }
}

fn find_vote(messages: Vec<Message>) -> Option<VoteTarget> {
    messages.into_iter().find_map(|message| match message {
        Message::Vote(vote) => Some(vote.target),
        _ => None,
    })
}

#[test]
fn a_commit_waits_for_the_running_execution_of_its_child() {
    let mut fixture = Fixture::new(4);
    let (view, leader) = fixture.iter_views().next().unwrap();
    fixture.start_view(view, None);
    let parent = fixture.propose_first_block(view, leader);
    fixture.start_second_block(parent, leader);
    for peer in (1..4).map(ValidatorIndex) {
        fixture.deliver_message(peer, fixture.sign_vote(peer, Phase::Commit, parent));
    }
    assert_eq!(fixture.replica.get_committed_header().height, Height(0));
    assert_eq!(find_vote(fixture.finish_execution()).unwrap().height, Height(2));
    assert_eq!(fixture.replica.get_committed_header().height, Height(1));
}

#[test]
fn a_view_change_discards_the_result_of_a_running_execution() {
    let mut fixture = Fixture::new(4);
    let mut views = fixture.iter_views();
    let (view, leader) = views.next().unwrap();
    fixture.start_view(view, None);
    let parent = fixture.propose_first_block(view, leader);
    fixture.start_second_block(parent, leader);
    let (view, leader) = views.next().unwrap();
    fixture.start_view(view, None);
    assert_eq!(find_vote(fixture.finish_execution()), None);
    assert_eq!(Arc::strong_count(&fixture.replica.get_application().overlay) - 1, 1);
    assert_eq!(fixture.propose_first_block(view, leader), VoteTarget { view, ..parent });
}

#[test]
fn proposals_with_junk_are_kept_only_up_to_a_size() {
    let mut fixture = Fixture::new(64);
    let (view, leader) = fixture.iter_views().next().unwrap();
    fixture.start_view(view, None);
    let chain = &fixture.chain;
    let mut votes = chain.sign_time_votes(GENESIS_TIME_MS, GENESIS_TIME_MS.add_ms(150), &[]);
    for (byzantine_validator, vote) in votes.iter_mut().enumerate().skip(43) {
        let create_id = |index: u32| BatchId {
            owner: ValidatorIndex((index / 128) as u16),
            flush_ms: GENESIS_TIME_MS.subtract_ms(1000).add_ms(u64::from(index % 128) * 10),
            size_bytes: byzantine_validator as u32,
            digest: Digest::ZERO,
        };
        let junk = (0..64 * 128).map(create_id).collect();
        *vote = TimeVote::sign(
            &chain.context,
            &chain.validator_keys[byzantine_validator],
            vote.reading,
            junk,
        );
    }
    let time_votes = Arc::new(TimeVoteSet::pack(&votes).into());
    for height in (2..66).map(Height) {
        let proposal =
            Proposal { height, parent_hash: Digest::ZERO, time_votes: Arc::clone(&time_votes) };
        fixture.deliver_message(leader, Message::Proposal { epoch: Epoch(0), view, proposal });
    }
    let kept_bytes = (Arc::strong_count(&time_votes) - 1) * get_encoded_size(&time_votes);
    assert!((16 << 20..=32 << 20).contains(&kept_bytes), "{kept_bytes} bytes are kept");
}

#[test]
fn a_prepared_block_of_a_failed_view_loses_its_overlay_and_can_still_start_a_view() {
    let mut fixture = Fixture::new(4);
    let (mut views, mut targets) = (fixture.iter_views(), Vec::new());
    for (view, leader) in views.by_ref().take(20) {
        fixture.start_view(view, None);
        let chain = &fixture.chain;
        let votes = chain.sign_time_votes(GENESIS_TIME_MS, GENESIS_TIME_MS.add_ms(view.0), &[]);
        let proposal = Proposal {
            height: Height(1),
            parent_hash: chain.context.genesis_header.get_hash(),
            time_votes: Arc::new(TimeVoteSet::pack(&votes).into()),
        };
        let message = Message::Proposal { epoch: Epoch(0), view, proposal };
        targets.push(find_vote(fixture.deliver_message(leader, message)).unwrap());
    }
    let overlay_count = Arc::strong_count(&fixture.replica.get_application().overlay) - 1;
    assert_eq!(overlay_count, 2);

    let VoteTarget { view, height, header_hash, .. } = targets[0];
    let request = Message::BlockRequest {
        first_height: height,
        block_count: 1,
        tip: Some((height, header_hash)),
    };
    let Some(Message::Block(block)) = fixture.deliver_message(ValidatorIndex(1), request).pop()
    else {
        panic!("the block of view {view} is not served");
    };
    let signers = fixture.chain.context.validators.iter_indexes();
    let certificate = fixture.chain.sign_quorum(Phase::Prepare, &block.header, view, signers);
    let (view, _) = views.next().unwrap();
    let vote = find_vote(fixture.start_view(view, Some(certificate)));
    assert_eq!(vote, Some(VoteTarget { view, ..targets[0] }));
}

#[test]
fn a_start_view_from_another_validator_does_not_keep_the_leader_from_starting_its_view() {
    let view = View(1);
    let is_leader = |fixture: &Fixture| get_leader(&fixture.chain.context, view) == Some(REPLICA);
    let mut fixture = (4..=64).map(Fixture::new).find(is_leader).unwrap();
    let forged = StartView { view, new_views: Vec::new(), certificate: None };
    let mut sent = fixture.deliver_message(ValidatorIndex(1), Message::StartView(Arc::new(forged)));

    let status = Status { is_voter: true, requested_view: view, ..Status::default() };
    let context = Arc::clone(&fixture.chain.context);
    for peer in context.validators.iter_indexes().skip(1) {
        sent.extend(fixture.deliver_message(peer, Message::Status(status)));
    }
    let is_start = |message| matches!(message, Message::StartView(start) if start.view == view);
    assert!(sent.into_iter().any(is_start), "the leader did not start view {view}");
}

/// Asserts that the replica executes a fetched first block to its certified header.
fn assert_fetched_block_commits(create_block: impl FnOnce(&TestChain) -> CommittedBlock) {
    let mut fixture = Fixture::new(4);
    let CommittedBlock { record, batches, .. } = create_block(&fixture.chain);
    let BlockRecord { header, time_votes, proof, .. } = record;
    let block = StoredBlock { header: header.clone(), time_votes, proof: Some(proof) };
    let status = Status { committed_height: Height(1), ..Status::default() };
    for message in [
        Message::Status(status),
        Message::Block(Box::new(block)),
        Message::FetchedBatch(Arc::clone(&batches[0])),
    ] {
        fixture.deliver_message(ValidatorIndex(1), message);
    }
    assert_eq!(fixture.replica.get_committed_header(), &header);
}

#[test]
fn a_batch_with_an_encoding_of_later_rules_is_void_in_a_fetched_block() {
    for (rules_version, is_valid) in [(RulesVersion::V1, false), (RulesVersion::V2, true)] {
        assert_fetched_block_commits(|chain| {
            chain.commit_version_2_operation(rules_version, is_valid)
        });
    }
}

#[test]
fn a_batch_with_an_encoding_of_release_0_2_0_has_its_certified_validity_in_a_fetched_block() {
    let loan_id = LoanId { auction_id: AuctionId::ZERO, index: 0 };
    let changes = vec![ConfigurationChange::RemoveArchive { public_key: PublicKey::ZERO }];
    let update = ConfigurationUpdate { configuration_hash: Digest::ZERO, changes };
    for operation in [
        Operation::RepayLoan { loan_id, principal_cents: None },
        Operation::UpdateConfiguration { update, approvals: Vec::new() },
    ] {
        for is_valid in [true, false] {
            assert_fetched_block_commits(|chain| {
                chain.commit_first_operation(operation.clone(), RulesVersion::V1, is_valid)
            });
        }
    }
}

#[test]
fn a_forward_clock_step_that_no_block_confirms_reserves_no_distant_slot() {
    let (mut fixture, mut reserved_ms) = (Fixture::new(4), Timestamp(0));
    for peer in (1..4).map(ValidatorIndex) {
        fixture
            .deliver_message(peer, Message::Status(Status { is_voter: true, ..Status::default() }));
    }
    let corrected = CorrectedTime::from_timestamp(GENESIS_TIME_MS.add_ms(86_400_000));
    fixture.replica.set_time(CorrectedReading { monotonic: NOW, corrected }, true);
    fixture.replica.handle_clock_step();
    while let Some(action) = fixture.replica.poll_action() {
        if let Action::Persist { entry, .. } = action {
            reserved_ms = entry.voting_state.reserved_slot_ms;
        }
    }
    let offset_ms = reserved_ms.get_ms_since(GENESIS_TIME_MS);
    assert!((60_000..70_000).contains(&offset_ms), "offset_ms={offset_ms}");
}

#[test]
fn a_start_with_a_wrong_clock_reserves_no_distant_slot() {
    let start_voter = |start_ms, logged_state| {
        let mut fixture = Fixture::start_replica(4, start_ms, logged_state);
        fixture.replica.set_clock_ahead_of_quorum(start_ms > GENESIS_TIME_MS.add_ms(5000));
        for peer in (1..4).map(ValidatorIndex) {
            let status = Status { is_voter: true, ..Status::default() };
            fixture.deliver_message(peer, Message::Status(status));
        }
        fixture
    };
    for error_ms in [0, 86_400_000] {
        let first = start_voter(GENESIS_TIME_MS.add_ms(error_ms), VotingState::default());
        let restart_ms = GENESIS_TIME_MS.add_ms(2000);
        let Fixture { chain, mut replica, .. } = start_voter(restart_ms, first.logged_state);
        let transfer = chain.sign_transfer(0, restart_ms.add_ms(30_000));
        let result = replica.submit_transaction(transfer, AdmissionClass::Ordinary, None);
        assert_eq!(result, Ok(()), "refused after a start with error_ms={error_ms}");
    }
}

#[test]
fn a_commit_vote_needs_both_directions_in_one_round_and_rounds_are_repeated() {
    let mut fixture = Fixture::start_replica(4, GENESIS_TIME_MS, VotingState::default());
    let set_time = |fixture: &mut Fixture, elapsed_ms| {
        let corrected = CorrectedTime::from_timestamp(GENESIS_TIME_MS.add_ms(elapsed_ms));
        let monotonic = MonotonicTime(elapsed_ms * 1_000_000);
        fixture.replica.set_time(CorrectedReading { monotonic, corrected }, true);
    };
    set_time(&mut fixture, 200);
    let peers = [1, 2].map(ValidatorIndex);
    for peer in peers {
        let status = Status { is_voter: true, ..Status::default() };
        fixture.deliver_message(peer, Message::Status(status));
    }
    let (view, leader) = fixture.iter_views().next().unwrap();
    fixture.start_view(view, None);
    let target = fixture.propose_first_block(view, leader);
    for peer in peers {
        let prepare = fixture.sign_prepare(peer, target);
        assert_eq!(find_vote(fixture.deliver_message(peer, prepare)), None);
    }
    let start_round = |fixture: &mut Fixture, elapsed_ms| {
        set_time(fixture, elapsed_ms);
        let probe = fixture.perform_actions().into_iter().find_map(|message| match message {
            Message::ContactProbe(probe) => Some(probe),
            _ => None,
        });
        probe.expect("a waiting vote starts a round")
    };
    // In the first round, only this validator's probe passes. In the second, only the peers' do.
    let probes = [251, 301].map(|elapsed_ms| start_round(&mut fixture, elapsed_ms));
    for peer in peers {
        for message in [Message::ContactEcho(probes[0].id), Message::ContactProbe(probes[1])] {
            assert_eq!(find_vote(fixture.deliver_message(peer, message)), None);
        }
    }
    let deliver_echo = |peer| fixture.deliver_message(peer, Message::ContactEcho(probes[1].id));
    assert_eq!(peers.map(deliver_echo).map(find_vote), [None, Some(target)]);
}

#[test]
fn only_conflicting_prepares_of_more_than_f_stake_replace_the_leader() {
    let mut fixture = Fixture::new(4);
    let (view, leader) = fixture.iter_views().next().unwrap();
    fixture.start_view(view, None);
    let target = fixture.propose_first_block(view, leader);
    let target = VoteTarget { header_hash: Digest::ZERO, ..target };
    for (peer, is_requested) in [(ValidatorIndex(1), false), (ValidatorIndex(2), true)] {
        fixture.deliver_message(peer, fixture.sign_prepare(peer, target));
        assert_eq!(fixture.replica.get_status().requested_view > view, is_requested);
    }
}
