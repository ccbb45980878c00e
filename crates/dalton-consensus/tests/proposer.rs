//! The proposer together with the batch exchange, from which it fetches.

use std::sync::Arc;

use dalton_availability::BatchExchange;
use dalton_bft::testing::{Harness, get_time};
use dalton_closes::{Proposer, SkipTable};
use dalton_consensus::Message;
use dalton_types::*;

/// Far enough after the start that the leader is not recovering.
const CLOSE_MS: u64 = 1500;

/// The leader of seven validators, before its first block. Validators 5 and 6 are Byzantine.
struct Fixture {
    harness: Harness<Message>,
    batches: BatchExchange,
    proposer: Proposer,
    /// Of the next votes. A vote replaces an earlier one only if their readings differ.
    timestamp_ms: Timestamp,
}

impl Fixture {
    fn new() -> Self {
        let mut harness = Harness::new(7);
        let batches = BatchExchange::new(&harness.env);
        let mut proposer = Proposer::new(Arc::clone(&harness.keys.context));
        proposer.start_leading();
        harness.chain.rules.enter_view(View(1));
        harness.chain.rules.set_start_block(harness.chain.get_epoch_start_block());
        harness.set_time(CLOSE_MS);
        harness.env.recovery.handle_commit(harness.env.now.monotonic);
        Self { harness, batches, proposer, timestamp_ms: get_time(CLOSE_MS) }
    }

    fn deliver_votes(&mut self, voters: &[u16], ids: &[BatchId]) {
        let Harness { keys, env, chain } = &mut self.harness;
        for validator in voters.iter().copied().map(ValidatorIndex) {
            let close_ms = get_time(CLOSE_MS);
            let reading = TimeReading {
                validator,
                previous_close_ms: get_time(0),
                close_ms,
                timestamp_ms: self.timestamp_ms,
            };
            let key = &keys.validator_keys[validator.to_usize()];
            let votes = Arc::new(TimeVoteSet::pack([&TimeVote::sign(
                &keys.context,
                key,
                reading,
                ids.to_vec(),
            )]));
            self.proposer.handle_time_votes(env, chain, &self.batches, validator, &votes);
        }
    }

    /// Returns the voters of the proposal, if there is one.
    fn propose_block(&mut self) -> Option<Vec<u16>> {
        let Harness { env, chain, .. } = &mut self.harness;
        let proposal = self.proposer.propose_block(
            env,
            chain,
            &mut self.batches,
            &mut Default::default(),
            &SkipTable::default(),
        )?;
        Some(proposal.time_votes.quorum.iter_readings().map(|vote| vote.validator.0).collect())
    }

    /// Makes the first quorum support a batch that only validator 1 has received.
    fn select_hidden_batch(&mut self) -> Arc<Batch> {
        let batch = self.harness.create_batch(6, 1201);
        self.deliver_votes(&[1, 5, 6], &[batch.id]);
        self.deliver_votes(&[0, 2], &[]);
        assert_eq!(self.propose_block(), None);
        let request = Message::BatchRequest { height: Height(1), ids: vec![batch.id] };
        assert!(self.harness.take_messages().contains(&(Some(1), request)));
        self.timestamp_ms = self.timestamp_ms.add_ms(1);
        batch
    }
}

#[test]
fn votes_that_are_signed_again_do_not_restart_the_fetch() {
    let mut fixture = Fixture::new();
    let batch = fixture.select_hidden_batch();
    let other_id = fixture.harness.create_batch(6, 1351).id;
    fixture.deliver_votes(&[2, 5, 6], &[other_id]);
    assert_eq!(fixture.propose_block(), None);
    assert_eq!(fixture.harness.take_messages(), []);

    let Harness { env, chain, .. } = &mut fixture.harness;
    let now = env.now.monotonic;
    fixture.batches.handle_fetched_batch(env, chain, ValidatorIndex(1), batch, now);
    assert_eq!(fixture.propose_block(), Some(vec![0, 1, 2, 5, 6]));
}

#[test]
fn one_more_vote_gives_a_quorum_that_needs_no_fetch() {
    let mut fixture = Fixture::new();
    fixture.select_hidden_batch();
    fixture.deliver_votes(&[3], &[]);
    assert_eq!(fixture.propose_block(), Some(vec![0, 1, 2, 3, 5]));
}

#[test]
fn a_selection_whose_batch_is_lost_is_replaced_after_the_fetch_timeout() {
    let mut fixture = Fixture::new();
    fixture.select_hidden_batch();
    let batch = fixture.harness.create_batch(4, 1351);
    fixture.deliver_votes(&[2, 3, 4, 5, 6], &[batch.id]);
    for (elapsed_ms, expected) in [(170, None), (171, Some(vec![0, 2, 3, 4, 5, 6]))] {
        fixture.harness.set_time(CLOSE_MS + elapsed_ms);
        assert_eq!(fixture.propose_block(), None);
        let (Harness { env, chain, .. }, batch) = (&mut fixture.harness, Arc::clone(&batch));
        let now = env.now.monotonic;
        fixture.batches.handle_fetched_batch(env, chain, ValidatorIndex(2), batch, now);
        assert_eq!(fixture.propose_block(), expected);
    }
}

#[test]
fn a_vote_beyond_the_budget_is_used_only_after_the_wait_for_other_votes() {
    let mut fixture = Fixture::new();
    let create_id =
        |index: u16| fixture.harness.create_batch(index / 100, u64::from(index % 100) * 10).id;
    let ids: Vec<_> = (0..200).map(create_id).collect();
    fixture.deliver_votes(&[6], &ids);
    fixture.deliver_votes(&[0, 1, 2, 3], &[]);
    for (elapsed_ms, expected) in [(249, None), (250, Some(vec![0, 1, 2, 3, 6]))] {
        fixture.harness.set_time(CLOSE_MS + elapsed_ms);
        assert_eq!(fixture.propose_block(), expected);
    }
}

#[test]
fn a_vote_with_an_invalid_repeated_or_distant_slot_is_ignored() {
    for (slots, is_valid) in [([1, 39], true), ([1, 2], false), ([1, 1], false), ([1, 3001], false)]
    {
        let mut fixture = Fixture::new();
        let mut ids = slots.map(|slot_ms| fixture.harness.create_batch(6, slot_ms).id);
        ids.sort_unstable();
        fixture.deliver_votes(&[6], &ids);
        fixture.deliver_votes(&[0, 1, 2, 3], &[]);
        assert_eq!(fixture.propose_block().is_some(), is_valid, "slots {slots:?}");
    }
}
