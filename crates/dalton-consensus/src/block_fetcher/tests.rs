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
fn a_request_goes_to_the_nearest_holder_and_to_twice_as_many_others_after_each_timeout() {
    let (mut harness, mut fetcher) = (create_lagging_harness(), BlockFetcher::default());
    harness.change_status(1, |status| status.history_start = Height(2));
    let request = Message::BlockRequest { first_height: Height(1), tip: None };
    for (now_ms, sources) in [(2000, &[2][..]), (2189, &[]), (2190, &[3, 4]), (2420, &[5, 6, 2, 3])]
    {
        harness.set_time(now_ms);
        fetcher.request_blocks(&mut harness.env, &mut harness.chain);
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
    let mut fetcher = BlockFetcher::default();
    for (block, is_accepted) in [
        (second.clone(), false),
        (StoredBlock { proof: None, ..first.clone() }, false),
        (StoredBlock { proof: second.proof.clone(), ..first.clone() }, false),
        (StoredBlock { time_votes: Arc::clone(&second.time_votes), ..first.clone() }, false),
        (first.clone(), true),
        (second, true),
    ] {
        let accepted = fetcher.accept_block(&env, &chain, ValidatorIndex(1), block.clone());
        assert_eq!(accepted.is_some(), is_accepted, "{block:?}");
    }
}

#[test]
fn the_window_holds_many_small_blocks_but_few_large_ones() {
    for (size_bytes, expected_count) in [(1000, MAX_WINDOW_BLOCK_COUNT), (1 << 20, 97)] {
        let mut window = BlockWindow::default();
        let held_heights = (1..).map(Height).take_while(|&height| {
            let has_space = window.has_space(Height(0), height);
            window.record_block(height, size_bytes);
            has_space
        });
        assert_eq!(held_heights.count() as u64, expected_count);
        assert_eq!(window.count_requests(Height(0), Height(expected_count), 4), 0);
        assert!(window.count_requests(Height(expected_count), Height(expected_count), 4) > 0);
    }
}
