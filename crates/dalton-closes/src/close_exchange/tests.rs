use dalton_bft::testing::get_time;

use super::*;
use crate::testing::Harness;

/// Validator 0 of seven, with votes for the closes 150, 300 and 450 ms after genesis.
struct Fixture {
    harness: Harness,
    voter: TimeVoter,
    exchange: CloseExchange,
}

impl Fixture {
    fn new() -> Self {
        let (mut harness, mut voter) = (Harness::new(7), TimeVoter::new(get_time(0)));
        for close_ms in [150, 300, 450].map(get_time) {
            voter.cast_vote(&harness.env.identity, close_ms, false, close_ms, Vec::new()).unwrap();
        }
        harness.set_time(450);
        Self { harness, voter, exchange: CloseExchange::default() }
    }

    fn deliver_lists(&mut self, senders: &[u16], closes_ms: &[u64]) {
        let list = RetainedCloses {
            closes_ms: closes_ms.iter().copied().map(get_time).collect(),
            committed_time_ms: get_time(0),
            handled_time_ms: get_time(450),
            is_request: true,
            ..RetainedCloses::default()
        };
        for sender in senders.iter().copied().map(ValidatorIndex) {
            self.exchange.handle_list(&mut self.harness.env, &self.voter, sender, list.clone());
        }
    }

    fn list_failed_closes(&self) -> Vec<Timestamp> {
        self.exchange.list_failed_closes(&self.harness.env, &self.voter)
    }

    fn find_confirmed_close(&self, parent_time_ms: u64) -> Option<Timestamp> {
        let Self { harness, voter, exchange } = self;
        Some(exchange.find_confirmed_close(&harness.env, voter, get_time(parent_time_ms))?.close_ms)
    }
}

#[test]
fn a_close_fails_only_if_more_than_f_stake_lacks_a_vote_or_is_unreachable() {
    let mut fixture = Fixture::new();
    fixture.deliver_lists(&[5, 6], &[150, 450]);
    assert_eq!(fixture.list_failed_closes(), []);
    fixture.harness.env.peers.record_disconnection(ValidatorIndex(4));
    assert_eq!(fixture.list_failed_closes(), [get_time(300)]);
}

/// Validators 0 to 3 are punctual, 4 missed the close at 300 ms, and 5 and 6 are Byzantine.
#[test]
#[should_panic(expected = "the Byzantine lists decide whether the close is abandoned")]
fn known_issue_f_liars_and_one_late_validator_cause_an_abandoned_close() {
    let list_failed_closes = |byzantine_closes_ms: &[u64]| {
        let mut fixture = Fixture::new();
        fixture.deliver_lists(&[1, 2, 3], &[150, 300, 450]);
        fixture.deliver_lists(&[4], &[150, 450]);
        fixture.deliver_lists(&[5, 6], byzantine_closes_ms);
        fixture.list_failed_closes()
    };
    assert_eq!(list_failed_closes(&[150, 300, 450]), []);
    assert_eq!(
        list_failed_closes(&[150, 450]),
        [],
        "the Byzantine lists decide whether the close is abandoned"
    );
}

#[test]
fn no_close_fails_without_a_reachable_quorum() {
    let mut fixture = Fixture::new();
    (4..7).for_each(|peer| fixture.harness.env.peers.record_disconnection(ValidatorIndex(peer)));
    assert_eq!(fixture.list_failed_closes(), []);
}

#[test]
fn peers_that_send_no_list_count_as_lacking_after_a_timeout() {
    let mut fixture = Fixture::new();
    fixture.deliver_lists(&[1, 2, 3], &[150, 300, 450]);
    fixture.deliver_lists(&[4], &[300, 450]);
    for (elapsed_ms, expected) in [(450, None), (1139, None), (1140, Some(get_time(150)))] {
        fixture.harness.set_time(elapsed_ms);
        fixture.exchange.handle_tick(&mut fixture.harness.env, &fixture.voter);
        assert_eq!(fixture.list_failed_closes(), expected.as_slice());
    }
}

#[test]
fn a_close_is_confirmed_only_as_the_first_after_the_parent_for_a_quorum() {
    let mut fixture = Fixture::new();
    fixture.deliver_lists(&[1, 2, 3], &[150, 300]);
    fixture.deliver_lists(&[5, 6], &[300]);
    assert_eq!(fixture.find_confirmed_close(0), None);
    assert_eq!(fixture.find_confirmed_close(150), Some(get_time(300)));
    fixture.deliver_lists(&[4], &[150, 300]);
    assert_eq!(fixture.find_confirmed_close(0), Some(get_time(150)));
}

#[test]
fn repeated_requests_get_one_answer_and_invalid_lists_get_none() {
    let mut fixture = Fixture::new();
    fixture.deliver_lists(&[1, 1, 1], &[150]);
    fixture.deliver_lists(&[2], &[300, 150]);
    fixture.deliver_lists(&[3], &[150; MAX_RETAINED_VOTE_COUNT + 1]);
    assert!(matches!(fixture.harness.take_messages()[..], [(Some(1), _)]));
}

#[test]
fn the_next_vote_covers_an_abandoned_close_and_a_late_reading() {
    let Fixture { harness, mut voter, .. } = Fixture::new();
    let identity = &harness.env.identity;
    let extended = voter.abandon_closes(identity, &[150, 450].map(get_time));
    assert_eq!(extended, voter.pack_retained_votes());
    let reading = extended[0].votes[0].reading;
    assert_eq!((reading.previous_close_ms, reading.timestamp_ms), (get_time(0), get_time(300)));

    assert!(voter.cast_vote(identity, get_time(600), false, get_time(625), Vec::new()).is_none());
    let vote = voter.cast_vote(identity, get_time(750), false, get_time(774), Vec::new());
    assert_eq!(vote.unwrap().reading.previous_close_ms, get_time(300));
}

#[test]
fn peers_that_keep_listing_an_earlier_close_count_as_lacking_after_a_timeout() {
    let mut fixture = Fixture::new();
    fixture.deliver_lists(&[1, 2, 3], &[150, 300, 450]);
    fixture.deliver_lists(&[4], &[450]);
    fixture.deliver_lists(&[5, 6], &[1, 150, 300, 450]);
    assert_eq!(fixture.find_confirmed_close(0), None);
    for (elapsed_ms, failed_count) in [(450, 0), (1139, 0), (1140, 2)] {
        fixture.harness.set_time(elapsed_ms);
        fixture.exchange.handle_tick(&mut fixture.harness.env, &fixture.voter);
        assert_eq!(fixture.list_failed_closes(), [150, 300].map(get_time)[..failed_count]);
    }
}

#[test]
fn confirmations_of_more_than_f_stake_confirm_a_close() {
    let mut fixture = Fixture::new();
    let list = RetainedCloses {
        committed_time_ms: get_time(0),
        confirmed_close_ms: Some(get_time(150)),
        ..RetainedCloses::default()
    };
    for (sender, expected) in [(1, None), (2, None), (3, Some(get_time(150)))] {
        let Fixture { harness, voter, exchange } = &mut fixture;
        exchange.handle_list(&mut harness.env, voter, ValidatorIndex(sender), list.clone());
        assert_eq!(fixture.find_confirmed_close(0), expected);
    }
    assert_eq!(fixture.find_confirmed_close(1), None);
}

#[test]
fn an_earlier_close_that_a_quorum_lists_blocks_no_later_one() {
    let mut fixture = Fixture::new();
    fixture.deliver_lists(&[1, 2, 3, 4, 5], &[1, 150, 300, 450]);
    for elapsed_ms in [450, 1140] {
        fixture.harness.set_time(elapsed_ms);
        fixture.exchange.handle_tick(&mut fixture.harness.env, &fixture.voter);
        assert_eq!(fixture.list_failed_closes(), []);
    }
}
