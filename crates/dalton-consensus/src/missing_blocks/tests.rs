use super::*;

type Harness = dalton_bft::testing::Harness<Message>;

/// Six peers have committed block 1, and this validator has had no commit for 2 s.
fn create_lagging_harness() -> Harness {
    let mut harness = Harness::new(7);
    harness.set_time(2000);
    (1..7)
        .for_each(|peer| harness.change_status(peer, |status| status.committed_height = Height(1)));
    harness
}

#[test]
fn a_request_goes_to_the_nearest_holders_and_to_twice_as_many_after_a_timeout() {
    let (mut harness, mut fetcher) = (create_lagging_harness(), Fetcher::default());
    let mut missing = MissingBlocks::default();
    harness.change_status(1, |status| status.history_start = Height(2));
    let request = Message::BlockRequest { first_height: Height(1), block_count: 32, tip: None };
    for (now_ms, sources) in [(2000, &[2, 3][..]), (2200, &[]), (2220, &[2, 4, 5, 6])] {
        harness.set_time(now_ms);
        missing.request_blocks(&mut harness.env, &mut harness.chain, &mut fetcher);
        let expected: Vec<_> =
            sources.iter().map(|&source| (Some(source), request.clone())).collect();
        assert_eq!(harness.take_messages(), expected, "at {now_ms} ms");
    }
}

#[test]
fn only_the_next_block_with_its_own_votes_and_a_valid_proof_is_accepted() {
    let Harness { keys, env, chain } = create_lagging_harness();
    let create_child = |parent| {
        let record = keys.commit_block(parent, Vec::new()).record;
        StoredBlock {
            header: record.header,
            time_votes: record.time_votes,
            proof: Some(record.proof),
        }
    };
    let first = create_child(&keys.context.genesis_header);
    let second = create_child(&first.header);
    let mut missing = MissingBlocks::default();
    for (block, is_accepted) in [
        (second.clone(), false),
        (StoredBlock { proof: None, ..first.clone() }, false),
        (StoredBlock { proof: second.proof.clone(), ..first.clone() }, false),
        (StoredBlock { time_votes: Arc::clone(&second.time_votes), ..first.clone() }, false),
        (first.clone(), true),
        (second, true),
    ] {
        let accepted = missing.accept_block(&env, &chain, ValidatorIndex(1), block.clone());
        assert_eq!(accepted.is_some(), is_accepted, "{block:?}");
    }
}

#[test]
fn a_block_that_a_known_recovery_may_have_discarded_is_not_accepted() {
    use dalton_types::{CertifiedHeader, ConfigurationProof, View};
    for (view, is_accepted) in [(View(0), true), (View::RECOVERY, false)] {
        let Harness { keys, env, mut chain } = create_lagging_harness();
        let first = keys.commit_block(&keys.context.genesis_header, Vec::new()).record;
        let second = keys.commit_block(&first.header, Vec::new()).record;
        let mut last = keys.commit_block(&second.header, Vec::new()).record;
        Arc::make_mut(&mut last.proof.votes).target.view = view;
        let block = CertifiedHeader { header: last.header, proof: last.proof };
        let configuration = keys.context.get_configuration();
        chain.configuration_proofs = [ConfigurationProof { block, configuration }].into();
        let (header, time_votes, proof) = (first.header, first.time_votes, Some(first.proof));
        let block = StoredBlock { header, time_votes, proof };
        let accepted =
            MissingBlocks::default().accept_block(&env, &chain, ValidatorIndex(1), block);
        assert_eq!(accepted.is_some(), is_accepted, "{view:?}");
    }
}

/// Returns the requested heights with their sources.
fn request_heights(harness: &mut Harness, missing: &mut MissingBlocks) -> Vec<(u64, u16)> {
    missing.request_blocks(&mut harness.env, &mut harness.chain, &mut Fetcher::default());
    let list_heights = |(source, message): (Option<u16>, _)| {
        let Message::BlockRequest { first_height, block_count, .. } = message else {
            panic!("{message:?} is not a block request")
        };
        (first_height.0..).take(block_count as usize).map(move |height| (height, source.unwrap()))
    };
    harness.take_messages().into_iter().flat_map(list_heights).collect()
}

/// The quorum waits for this validator, which is 9,000 blocks behind.
fn create_halted_harness() -> Harness {
    let mut harness = Harness::new(7);
    (1..7).for_each(|peer| {
        harness.change_status(peer, |it| (it.committed_height, it.is_voter) = (Height(9000), false))
    });
    harness.chain.witnessed_height = Height(9000);
    harness
}

#[test]
fn many_small_blocks_are_requested_at_once_but_few_large_ones() {
    // The 500-byte blocks also fit the byte windows of the six sources.
    let max_count = MAX_WINDOW_BLOCK_COUNT;
    for (size_bytes, expected_heights) in
        [(500, max_count..=max_count), (1000, 2048..=max_count), (1 << 20, 6..=6)]
    {
        let mut missing = MissingBlocks::default();
        missing.sizes_bytes.insert(Height(1), size_bytes);
        let requests = request_heights(&mut create_halted_harness(), &mut missing);
        let height = requests.iter().map(|(height, _)| *height).max().unwrap();
        assert!(expected_heights.contains(&height), "size_bytes={size_bytes} height={height}");
    }
}

#[test]
fn blocks_that_wait_for_their_batches_do_not_fill_the_window() {
    for (proven_count, expected_count) in [(768, 768), (1500, 36)] {
        let mut missing =
            MissingBlocks { proven_height: Height(proven_count), ..Default::default() };
        missing.sizes_bytes.insert(Height(1), 8 << 10);
        let requests = request_heights(&mut create_halted_harness(), &mut missing);
        let height = requests.iter().map(|(height, _)| *height).max().unwrap_or(0);
        assert!((proven_count + 1..=proven_count + expected_count).contains(&height), "{height}");
    }
}

#[test]
fn premature_blocks_are_bounded_and_dropped_with_the_trust_in_their_sender() {
    let (mut harness, mut missing, sender) =
        (create_halted_harness(), MissingBlocks::default(), ValidatorIndex(1));
    let record = harness.keys.commit_block(&harness.keys.context.genesis_header, Vec::new()).record;
    let mut block = StoredBlock {
        header: record.header,
        time_votes: record.time_votes,
        proof: Some(record.proof),
    };
    missing.sizes_bytes.insert(Height(9), MAX_HELD_BYTES - 1);
    for (height, is_held) in [(2, true), (3, false)] {
        block.header.height = Height(height);
        assert_eq!(missing.insert_unverified_block(sender, &block), is_held);
    }
    assert_eq!(missing.take_next_block(&harness.chain), None);
    missing.distrust_sender(sender, Height(1));
    assert!(!missing.has_unverified_blocks());
    let requests = request_heights(&mut harness, &mut missing);
    assert!(requests.iter().any(|&(height, _)| height == 2));
    assert!(requests.iter().all(|&(height, source)| height == 1 || source != sender.0));
}
