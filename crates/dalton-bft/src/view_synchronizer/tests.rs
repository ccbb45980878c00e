use std::sync::Arc;

use dalton_replica::NewViewContent;
use dalton_types::*;

use super::*;
use crate::safety::VotingRules;
use crate::testing::Harness;
use crate::{NewView, get_leader};

struct Fixture {
    harness: Harness,
    views: ViewSynchronizer,
}

impl Fixture {
    /// Starts in `view`, with seven validators.
    fn new(view: View) -> Self {
        let harness = Harness::new(7);
        let mut fixture = Self { views: ViewSynchronizer::new(harness.env.now.monotonic), harness };
        fixture.enter_view(view);
        fixture
    }

    fn enter_view(&mut self, view: View) {
        let Harness { env, chain, .. } = &mut self.harness;
        chain.rules.enter_view(view);
        chain.leader = get_leader(&env.identity.context, view);
        self.views.handle_view_entered(env, chain);
    }

    /// Ends the epoch without a configuration change, and enters the view that follows from it.
    fn commit_rejoin(&mut self) {
        let Harness { keys, env, chain } = &mut self.harness;
        let mut record = keys.commit_block(&keys.context.genesis_header, Vec::new()).record;
        record.header.ends_epoch = true;
        env.set_context(Arc::new(ChainContext { epoch: Epoch(1), ..(*keys.context).clone() }));
        self.views.update_first_view(chain, &record);
        chain.rules = VotingRules::new(VotingState { epoch: Epoch(1), ..VotingState::default() });
        chain.leader = None;
        self.views.resume_from_log(env, chain);
        let view = self.views.echo_requests(env, chain).unwrap();
        self.enter_view(view);
    }

    fn find_reason(&mut self) -> Option<ViewChangeReason> {
        self.views.find_reason_to_leave(&self.harness.env, &self.harness.chain)
    }
}

/// Returns the first view after view 1 that validator 0 leads, or that it does not.
fn find_view(is_own: bool) -> View {
    let context = <Harness>::new(7).keys.context;
    (2..)
        .map(View)
        .find(|&view| (get_leader(&context, view) == Some(ValidatorIndex(0))) == is_own)
        .unwrap()
}

#[test]
fn more_than_f_requests_are_echoed_and_a_quorum_enters_the_view() {
    let Fixture { mut harness, mut views } = Fixture::new(View(1));
    for (peer, requested_view, entered_view) in
        [(1, 1, None), (2, 1, None), (3, 9, None), (4, 9, Some(View(9)))]
    {
        harness.change_status(peer, |status| status.requested_view = View(9));
        assert_eq!(views.echo_requests(&mut harness.env, &harness.chain), entered_view);
        assert_eq!(views.requested_view, View(requested_view));
    }
}

#[test]
fn the_status_of_the_leader_and_the_commit_deadline_give_the_reason_to_leave() {
    let find_reason = |elapsed_ms, change_status: fn(&mut Status)| {
        let mut fixture = Fixture::new(find_view(false));
        fixture.harness.set_time(elapsed_ms);
        fixture.harness.change_status(fixture.harness.chain.leader.unwrap().0, change_status);
        fixture.find_reason()
    };
    use ViewChangeReason::*;
    assert_eq!(find_reason(400, |_| {}), None);
    assert_eq!(find_reason(401, |_| {}), Some(CommitOverdue));
    assert_eq!(find_reason(0, |status| status.is_voter = false), Some(LeaderNotVoting));
    assert_eq!(find_reason(0, |status| status.is_stopping = true), Some(LeaderStopping));
    assert_eq!(find_reason(0, |status| status.requested_view = View(99)), Some(LeaderRequest));
}

#[test]
fn a_view_starts_on_a_quorum_of_new_views_that_includes_the_leader() {
    let view = find_view(true);
    let Fixture { harness: Harness { keys, mut env, chain }, mut views } = Fixture::new(view);
    let content = NewViewContent { epoch: Epoch(0), view, highest_target: None };
    for sender in [1, 2, 3, 4, 5, 0].map(ValidatorIndex) {
        let signature =
            keys.context.sign_message(&keys.validator_keys[sender.to_usize()], &content);
        let new_view = NewView { view, highest_certificate: None, signature };
        let start_view = views.handle_new_view(&mut env, &chain, sender, new_view, false);
        assert_eq!(
            start_view.map(|start| start.is_justified(&keys.context)),
            (sender.0 == 0).then_some(true)
        );
    }
}

#[test]
fn a_rejoin_keeps_the_leader_and_a_request_to_replace_it() {
    for view in (1..20).map(View) {
        let mut fixture = Fixture::new(view);
        fixture.views.request_next_view(
            &mut fixture.harness.env,
            &fixture.harness.chain,
            ViewChangeReason::CommitOverdue,
        );
        let expected = (fixture.harness.chain.leader, fixture.views.requested_view);
        fixture.commit_rejoin();
        assert_eq!((fixture.harness.chain.leader, fixture.views.requested_view), expected);
    }
}

#[test]
fn a_rejoin_does_not_extend_the_term() {
    let mut fixture = Fixture::new(find_view(false));
    fixture.harness.set_time(599_999);
    fixture.commit_rejoin();
    assert_eq!(fixture.find_reason(), None);
    fixture.harness.set_time(600_000);
    assert_eq!(fixture.find_reason(), Some(ViewChangeReason::TermEnded));
}

#[test]
fn the_leader_of_a_failed_view_is_not_requested_for_the_next_one() {
    for view in (1..50).map(View) {
        let Fixture { harness: Harness { keys, mut env, chain }, mut views } = Fixture::new(view);
        views.request_next_view(&mut env, &chain, ViewChangeReason::CommitOverdue);
        assert_ne!(get_leader(&keys.context, views.requested_view), chain.leader, "view {view}");
    }
}

/// Runs the ticks in `times_ms`, and returns the first at which the leader is suspected.
fn find_suspicion_time(fixture: &mut Fixture, times_ms: std::ops::Range<u64>) -> Option<u64> {
    let Fixture { harness, views } = fixture;
    times_ms.step_by(50).find(|&now_ms| {
        harness.set_time(now_ms);
        views.update_suspicion(&mut harness.env, &harness.chain);
        views.suspicion == Some(Suspicion::Silent)
    })
}

#[test]
fn a_suspicion_ends_with_the_next_message_and_doubles_the_silence_timeout() {
    let mut fixture = Fixture::new(find_view(false));
    let leader = fixture.harness.chain.leader.unwrap().0;
    assert_eq!(find_suspicion_time(&mut fixture, 0..101), None);
    fixture.harness.change_status(leader, |_| {});
    assert_eq!(find_suspicion_time(&mut fixture, 100..1000), Some(250));
    fixture.harness.change_status(leader, |_| {});
    assert_eq!(find_suspicion_time(&mut fixture, 250..1000), Some(550));
}

#[test]
fn a_local_stall_does_not_count_as_silence() {
    let mut fixture = Fixture::new(find_view(false));
    assert_eq!(find_suspicion_time(&mut fixture, 0..101), None);
    fixture.harness.change_status(fixture.harness.chain.leader.unwrap().0, |_| {});
    assert_eq!(find_suspicion_time(&mut fixture, 500..1000), Some(600));
}

#[test]
fn only_enough_unexpired_suspicions_of_the_current_view_replace_the_leader() {
    use ViewChangeReason::*;
    let view = find_view(false);
    for (suspicion, peer_count, suspected_view, age_ms, expected) in [
        (Suspicion::Silent, 5, view, 299, Some(LeaderSilent)),
        (Suspicion::Silent, 5, view, 300, None),
        (Suspicion::Silent, 5, View(1), 0, None),
        (Suspicion::Silent, 4, view, 0, None),
        (Suspicion::Slow, 4, view, 0, Some(LeaderSlow)),
        (Suspicion::Slow, 3, view, 0, None),
        (Suspicion::Misplaced, 4, view, 0, Some(BetterPlacement)),
    ] {
        let mut fixture = Fixture::new(view);
        for peer in 1..=peer_count {
            fixture.harness.change_status(peer, |status| {
                (status.view, status.suspicion) = (suspected_view, Some(suspicion))
            });
        }
        fixture.harness.set_time(age_ms);
        assert_eq!(fixture.find_reason(), expected, "{peer_count} times {suspicion:?}");
        let Fixture { harness, views } = &mut fixture;
        assert_eq!(views.echo_requests(&mut harness.env, &harness.chain), None);
        assert_eq!((views.requested_view, views.suspicion), (view, None));
    }
}

/// Validator 0 hears everyone. Each peer reports the validators for which `is_cut(peer, other)` holds.
fn report_cut_links(fixture: &mut Fixture, is_cut: impl Fn(u16, u16) -> bool) {
    for peer in 1..7 {
        let silent_peers =
            (1..7).filter(|&other| is_cut(peer, other)).map(ValidatorIndex).collect();
        fixture.harness.change_status(peer, |status| status.silent_peers = silent_peers);
    }
}

/// Returns a view of validator 1 that has lasted 1.5 s, after 12 failed views.
fn create_stalled_fixture(view_index: usize) -> Fixture {
    let context = <Harness>::new(7).keys.context;
    let is_selected = |view: &View| get_leader(&context, *view) == Some(ValidatorIndex(1));
    let last_view = (20..).map(View).filter(is_selected).nth(view_index).unwrap();
    let mut fixture = Fixture::new(View(1));
    for view in last_view.0 - 11..=last_view.0 {
        fixture.views.handle_view_left(&fixture.harness.env, &fixture.harness.chain);
        fixture.enter_view(View(view));
    }
    fixture.harness.set_time(1500);
    fixture
}

#[test]
fn leaders_outside_the_connected_quorum_are_replaced_without_a_timeout() {
    // Validators 1 and 2 each hear a quorum, but only the other five are fully connected.
    let cut_links = [(1, 3), (1, 4), (2, 5), (2, 6)];
    for view_index in 0..20 {
        let mut fixture = create_stalled_fixture(view_index);
        report_cut_links(&mut fixture, |peer, other| {
            cut_links.contains(&(peer.min(other), peer.max(other)))
        });
        let Fixture { harness: Harness { keys, env, chain }, views } = &mut fixture;
        views.update_request(env, chain);
        let next_leader = get_leader(&keys.context, views.requested_view).unwrap();
        assert!(![1, 2].contains(&next_leader.0), "next_leader={next_leader}");
    }
}

#[test]
fn a_leader_that_receives_nothing_is_replaced_without_a_timeout() {
    let mut fixture = create_stalled_fixture(0);
    report_cut_links(&mut fixture, |peer, other| peer == 1 && other != 1);
    assert!(fixture.find_reason().is_some());
}

#[test]
fn claims_of_cut_links_from_f_stake_replace_no_leader() {
    let mut fixture = create_stalled_fixture(0);
    report_cut_links(&mut fixture, |peer, _| peer >= 5);
    assert_eq!(fixture.find_reason(), None);
}

#[test]
fn a_leader_keeps_its_timeout_if_no_other_could_commit() {
    let mut fixture = create_stalled_fixture(0);
    report_cut_links(&mut fixture, |peer, other| peer != other);
    assert_eq!(fixture.find_reason(), None);
}

impl Fixture {
    /// Ends the view for `reason`, enters the requested one and returns its leader.
    fn replace_leader(&mut self, reason: ViewChangeReason) -> ValidatorIndex {
        self.views.request_next_view(&mut self.harness.env, &self.harness.chain, reason);
        self.views.handle_view_left(&self.harness.env, &self.harness.chain);
        self.enter_view(self.views.requested_view);
        self.harness.chain.leader.unwrap()
    }
}

#[test]
fn any_successive_leaders_with_more_than_f_stake_differ() {
    for view in (1..50).map(View) {
        let mut fixture = Fixture::new(view);
        fixture.harness.set_time(1000);
        let mut leaders = Vec::from_iter(fixture.harness.chain.leader);
        for reason in [ViewChangeReason::CommitOverdue, ViewChangeReason::InvalidBlock].repeat(4) {
            leaders.push(fixture.replace_leader(reason));
        }
        for run in leaders.windows(3) {
            assert_eq!(ValidatorMask::from_iter(run.iter().copied()).get_count(), 3, "view {view}");
        }
    }
}

#[test]
fn a_stall_from_before_the_process_start_replaces_a_silent_leader_without_other_suspicions() {
    for (outage_ms, expected) in [(0, None), (2000, Some(ViewChangeReason::LeaderSilent))] {
        let mut fixture = Fixture::new(find_view(false));
        let Fixture { harness: Harness { env, chain, .. }, views } = &mut fixture;
        // No clock probe has been answered yet.
        (1..7).for_each(|peer| env.peers.set_round_trip(ValidatorIndex(peer), None));
        env.now.corrected = crate::testing::read_clock(outage_ms).corrected;
        views.update_reachability(env, chain);
        views.suspicion = Some(Suspicion::Silent);
        assert_eq!(fixture.find_reason(), expected);
    }
}

#[test]
fn a_resumed_validator_requests_the_same_successor_as_one_that_regained_its_quorum() {
    for view in (1..20).map(View) {
        let [resumed, reconnected] = [true, false].map(|was_suspended| {
            let mut fixture = Fixture::new(view);
            fixture.harness.set_time(10_000);
            for peer in 1..7 {
                fixture.harness.change_status(peer, |it| it.quorum_round_trip_ms = 50 * peer);
            }
            let Fixture { harness: Harness { env, chain, .. }, views } = &mut fixture;
            views.update_placement(env, chain);
            if was_suspended {
                views.handle_clock_change(env);
            } else {
                env.is_quorum_reachable = false;
                views.update_reachability(env, chain);
            }
            fixture.replace_leader(ViewChangeReason::LeaderDisconnected)
        });
        assert_eq!(resumed, reconnected, "view {view}");
    }
}

/// Returns fixtures with the recovery leaders 5 and 2, in stalled views of other leaders.
fn iter_recovery_fixtures() -> impl Iterator<Item = Fixture> {
    let fixtures = (1..60).step_by(2).map(|view| {
        let mut fixture = Fixture::new(View(view));
        let mut context = (*fixture.harness.keys.context).clone();
        context.parameters.recovery_leaders = [5, 2].map(ValidatorIndex).to_vec();
        fixture.harness.env.set_context(Arc::new(context));
        fixture.harness.set_time(1000);
        fixture
    });
    fixtures.filter(|fixture| ![5, 2].contains(&fixture.harness.chain.leader.unwrap().0))
}

#[test]
fn recovery_leaders_alternate_with_the_usual_order_after_a_failed_view() {
    for mut fixture in iter_recovery_fixtures() {
        assert_eq!(fixture.replace_leader(ViewChangeReason::CommitOverdue), ValidatorIndex(5));
        for is_recovery_view in [false, true, false] {
            fixture.replace_leader(ViewChangeReason::CommitOverdue);
            let view = fixture.harness.chain.rules.get_view();
            let has_candidate = fixture.harness.chain.leader != Some(ValidatorIndex(2));
            assert_eq!(view.0.is_multiple_of(2), is_recovery_view, "view {view}");
            if !has_candidate {
                break;
            }
        }
    }
}

#[test]
fn the_first_recovery_leader_starts_every_later_configuration() {
    let fixture = iter_recovery_fixtures().next().unwrap();
    for configuration_number in 1..20 {
        let context = ChainContext {
            configuration_number,
            ..(*fixture.harness.env.identity.context).clone()
        };
        assert_eq!(get_leader(&context, View(1)), Some(ValidatorIndex(5)));
    }
}

#[test]
fn an_unreachable_recovery_leader_is_skipped() {
    for mut fixture in iter_recovery_fixtures() {
        fixture.harness.env.peers.record_disconnection(ValidatorIndex(5));
        assert_eq!(fixture.replace_leader(ViewChangeReason::LeaderSilent), ValidatorIndex(2));
    }
}

#[test]
fn a_planned_handover_skips_the_views_of_recovery_leaders() {
    for mut fixture in iter_recovery_fixtures() {
        fixture.replace_leader(ViewChangeReason::TermEnded);
        assert_eq!(fixture.harness.chain.rules.get_view().0 % 2, 1);
    }
}

#[test]
fn an_echo_in_a_stall_does_not_settle_for_a_view_before_the_first_recovery_leader() {
    for Fixture { mut harness, mut views } in iter_recovery_fixtures() {
        let next_view = View(harness.chain.rules.get_view().0 + 1);
        for peer in [1, 3, 4] {
            harness.change_status(peer, |status| status.requested_view = next_view);
        }
        views.echo_requests(&mut harness.env, &harness.chain);
        let leader = get_leader(&harness.env.identity.context, views.requested_view);
        assert_eq!(leader, Some(ValidatorIndex(5)));
    }
}

#[test]
fn a_leader_whose_last_term_failed_is_avoided_after_a_later_failure() {
    for view in (1..50).map(View) {
        let mut fixture = Fixture::new(view);
        fixture.harness.set_time(1000);
        let failed_leader = fixture.harness.chain.leader.unwrap();
        fixture.replace_leader(ViewChangeReason::CommitOverdue);
        fixture.views.pacemaker.restart_deadline(fixture.harness.env.now.monotonic);
        assert_ne!(fixture.replace_leader(ViewChangeReason::CommitOverdue), failed_leader);
    }
}

#[test]
fn no_leader_stays_distrusted_after_a_stall_in_which_more_than_f_stake_failed() {
    let mut fixture = Fixture::new(View(1));
    fixture.harness.set_time(1000);
    for expected_count in [1, 2, 0, 0] {
        fixture.replace_leader(ViewChangeReason::CommitOverdue);
        let distrusted = fixture.views.placement.list_distrusted(fixture.harness.env.now.monotonic);
        assert_eq!(distrusted.get_count(), expected_count);
    }
}

#[test]
fn a_leader_with_a_slow_disk_is_avoided_after_a_timeout() {
    for view in (1..50).map(View) {
        let mut fixture = Fixture::new(view);
        fixture.harness.set_time(1000);
        fixture.harness.change_status(3, |status| status.sync_delay_ms = 500);
        assert_ne!(fixture.replace_leader(ViewChangeReason::CommitOverdue), ValidatorIndex(3));
    }
}

#[test]
fn a_stalled_view_that_was_entered_without_a_recovery_leader_is_left_at_once() {
    for mut fixture in iter_recovery_fixtures() {
        fixture.harness.chain.tree.committed_header.height = Height(1);
        assert_eq!(fixture.find_reason(), Some(ViewChangeReason::OutageEnded));
    }
}

#[test]
fn a_leader_that_restarts_in_its_view_is_replaced_without_its_request() {
    let view = find_view(false);
    for (previous_view, recovered_view, expected) in [
        (view, view, Some(ViewChangeReason::LeaderRestarted)),
        (View(1), view, None),
        (view, View(1), None),
    ] {
        let mut fixture = Fixture::new(view);
        let harness = &mut fixture.harness;
        let leader = harness.chain.leader.unwrap();
        harness.change_status(leader.0, |status| status.view = previous_view);
        harness.env.peers.record_connection(leader, harness.env.now.monotonic);
        harness.env.peers.record_restart(leader);
        assert_eq!(fixture.find_reason(), None);
        for view in [recovered_view, view] {
            fixture.harness.change_status(leader.0, |status| status.view = view);
        }
        assert_eq!(fixture.find_reason(), expected);
    }
}

/// Returns a fixture at 1 s with a round trip of 340 ms to each peer, and so a base timeout of 1,420 ms.
fn create_distant_fixture() -> Fixture {
    let mut fixture = Fixture::new(find_view(false));
    let Fixture { harness: Harness { env, chain, .. }, views } = &mut fixture;
    for peer in (1..7).map(ValidatorIndex) {
        env.peers.set_round_trip(peer, Some(Duration::from_millis(340)));
    }
    chain.tree.committed_header.height = Height(1);
    (1..7).for_each(|peer| env.peers.record_message(ValidatorIndex(peer), env.now.monotonic));
    views.update_reachability(env, chain);
    fixture.harness.set_time(1000);
    fixture
}

impl Fixture {
    /// Commits, at `now_ms`, a block with the time `time_ms`.
    fn commit_block(&mut self, now_ms: u64, time_ms: u64) {
        self.harness.set_time(now_ms);
        let Self { harness: Harness { env, chain, .. }, views } = self;
        let time_ms = crate::testing::get_time(time_ms);
        let parent_time_ms = std::mem::replace(&mut chain.tree.committed_header.time_ms, time_ms);
        views.handle_commit(env, parent_time_ms, time_ms);
        env.recovery.handle_commit(env.now.monotonic);
    }

    /// Makes a peer that does not lead leave the ready voters and return.
    fn return_voter(&mut self) {
        let voter = (1..7).find(|&peer| self.harness.chain.leader != Some(ValidatorIndex(peer)));
        for is_ready in [false, true] {
            self.harness.change_status(voter.unwrap(), |status| status.is_ready = is_ready);
            self.views.update_reachability(&mut self.harness.env, &self.harness.chain);
        }
    }

    /// Returns the first multiple of 50 in `times_ms` at which there is a reason to leave the view.
    fn find_request_time(&mut self, times_ms: std::ops::Range<u64>) -> Option<u64> {
        times_ms.step_by(50).find(|&now_ms| {
            self.harness.set_time(now_ms);
            self.find_reason().is_some()
        })
    }
}

#[test]
fn reported_cuts_replace_a_leader_that_hears_a_quorum_once_commits_pause() {
    let mut fixture = create_distant_fixture();
    fixture.commit_block(1000, 450);
    let leader = fixture.harness.chain.leader.unwrap().0;
    let others: Vec<_> = (1..7).filter(|&peer| peer != leader).collect();
    report_cut_links(&mut fixture, |peer, other| {
        (peer == leader && others[..2].contains(&other)) || (peer, other) == (others[2], leader)
    });
    assert_eq!(fixture.find_request_time(1000..3000), Some(1300));
    assert_eq!(fixture.find_reason(), Some(ViewChangeReason::LeaderDisconnected));
}

#[test]
fn a_newly_silent_peer_is_announced_once_and_only_while_commits_pause() {
    let mut fixture = create_distant_fixture();
    fixture.commit_block(1000, 450);
    fixture.harness.take_messages();
    for (now_ms, peer, expected_count) in [(1250, 1, 0), (1300, 2, 1), (1350, 2, 0)] {
        let Fixture { harness, views } = &mut fixture;
        harness.set_time(now_ms);
        harness.env.peers.record_disconnection(ValidatorIndex(peer));
        views.announce_silent_peers(&mut harness.env, &harness.chain);
        assert_eq!(harness.take_messages().len(), expected_count, "now_ms={now_ms}");
    }
}

#[test]
fn the_silence_timeout_of_an_unreachable_leader_is_not_doubled() {
    let mut fixture = Fixture::new(find_view(false));
    let leader = fixture.harness.chain.leader.unwrap();
    assert_eq!(find_suspicion_time(&mut fixture, 0..101), None);
    fixture.harness.change_status(leader.0, |_| {});
    assert_eq!(find_suspicion_time(&mut fixture, 100..1000), Some(250));
    fixture.harness.change_status(leader.0, |_| {});
    assert_eq!(find_suspicion_time(&mut fixture, 250..301), None);
    fixture.harness.env.peers.record_disconnection(leader);
    fixture.views.silence.restart_timeout(fixture.harness.env.now.monotonic);
    assert_eq!(find_suspicion_time(&mut fixture, 300..1000), Some(450));
}

#[test]
fn the_commit_of_an_old_block_does_not_protect_a_leader_that_has_not_returned() {
    for (has_outage, expected) in [(false, None), (true, Some(ViewChangeReason::LeaderSilent))] {
        let mut fixture = create_distant_fixture();
        fixture.commit_block(1000, 450);
        fixture.harness.set_time(5000);
        if has_outage {
            fixture.views.handle_clock_change(&mut fixture.harness.env);
        } else {
            fixture.views.pacemaker.restart_deadline(fixture.harness.env.now.monotonic);
        }
        fixture.commit_block(5100, 600);
        let leader = fixture.harness.chain.leader.unwrap();
        fixture.harness.env.peers.record_disconnection(leader);
        fixture.views.suspicion = Some(Suspicion::Silent);
        assert_eq!(fixture.find_reason(), expected);
    }
}

/// Returns a fixture whose view has started at 5 s, in a stall in which a quorum claimed to be ready.
fn create_hidden_outage_fixture() -> Fixture {
    let mut fixture = create_distant_fixture();
    fixture.commit_block(1000, 450);
    fixture.harness.set_time(5000);
    fixture.views.pacemaker.restart_deadline(fixture.harness.env.now.monotonic);
    fixture
}

#[test]
fn a_voter_that_returns_in_a_stall_starts_the_deadlines_of_a_recovery() {
    assert_eq!(create_hidden_outage_fixture().find_request_time(5000..9000), Some(5950));
    for (returns_ms, expected_ms) in [(&[5000][..], 5550), (&[5900], 6450), (&[5000, 5350], 5550)] {
        let mut fixture = create_hidden_outage_fixture();
        for &now_ms in returns_ms {
            fixture.harness.set_time(now_ms);
            fixture.return_voter();
            assert_eq!(fixture.find_reason(), None);
        }
        let request_ms = fixture.find_request_time(returns_ms[returns_ms.len() - 1]..9000);
        assert_eq!(request_ms, Some(expected_ms), "returns_ms={returns_ms:?}");
    }
}

#[test]
fn a_delivering_fetch_postpones_the_deadlines_of_a_recovery_up_to_the_commit_timeout() {
    // A Byzantine validator can return at any time, so a later return does not restart that timeout.
    for (second_return_ms, expected_ms) in [(5000, 5950), (5350, 6300), (5400, 5950)] {
        let mut fixture = create_hidden_outage_fixture();
        let request_ms = (5000..9000).step_by(50).find(|&now_ms| {
            fixture.harness.set_time(now_ms);
            if [5000, second_return_ms].contains(&now_ms) {
                fixture.return_voter();
            }
            fixture.views.handle_fetch_progress(&fixture.harness.env);
            fixture.find_reason().is_some()
        });
        assert_eq!(request_ms, Some(expected_ms), "second_return_ms={second_return_ms}");
    }
}

/// Validators 1 to 4 are near, and the leader keeps 3 and 4 from voting. The other two answer probes late.
#[test]
#[should_panic(expected = "the commit timeout is")]
fn known_issue_late_probe_answers_of_byzantine_voters_raise_the_commit_timeout() {
    let mut fixture = Fixture::new(find_view(false));
    let Fixture { harness: Harness { keys, env, chain }, views } = &mut fixture;
    let record = keys.commit_block(&keys.context.genesis_header, Vec::new()).record;
    let mut certificate = (*record.proof.votes).clone();
    let signer = certificate.signers[0];
    certificate.signers = [0, 1, 2, 5, 6]
        .map(|index| VoteSignature { validator: ValidatorIndex(index), ..signer })
        .to_vec();
    chain.last_commit_certificate = Some(Arc::new(certificate));
    for peer in 1..7 {
        let round_trip = Duration::from_millis(if peer < 5 { 1 } else { 350 });
        env.peers.set_round_trip(ValidatorIndex(peer), Some(round_trip));
    }
    views.update_reachability(env, chain);
    let timeout = views.pacemaker.find_deadline(env.now.monotonic, true);
    let timeout_ms = timeout.get_duration_since(env.now.monotonic).as_millis();
    assert!(timeout_ms <= 403, "the commit timeout is {timeout_ms} ms");
}

#[test]
fn a_proposal_that_arrives_after_its_view_gives_the_next_leader_the_commit_timeout() {
    for (is_previous_leader, expected_ms) in [(false, 5450), (true, 5950)] {
        let mut fixture = create_hidden_outage_fixture();
        fixture.return_voter();
        let previous_leader = fixture.harness.chain.leader.unwrap();
        let leader = fixture.replace_leader(ViewChangeReason::CommitOverdue);
        let sender = if is_previous_leader { previous_leader } else { leader };
        fixture.views.handle_outdated_proposal(sender);
        assert_eq!(fixture.find_request_time(5000..9000), Some(expected_ms));
    }
}

#[test]
fn only_the_last_keepalive_of_the_leader_shows_that_it_hears_no_quorum() {
    let mut fixture = create_distant_fixture();
    fixture.commit_block(1000, 450);
    let leader = fixture.harness.chain.leader.unwrap();
    let follower = ValidatorIndex(leader.0 % 6 + 1);
    for (sender, hears_quorum, expected) in [
        (follower, false, None),
        (leader, false, Some(ViewChangeReason::LeaderDisconnected)),
        (leader, true, None),
    ] {
        fixture.views.handle_keepalive(&fixture.harness.chain, sender, hears_quorum);
        assert_eq!(fixture.find_reason(), expected);
    }
}
