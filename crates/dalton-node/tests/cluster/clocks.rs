//! Clock correction and penalties, from the lie to the status query.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use dalton_consensus::{Message, get_leader};
use dalton_node::WrapValidator;
use dalton_types::testing::INITIAL_BALANCE_CENTS;
use dalton_types::*;
use dalton_validator::{Action, Event, Identity, PeerMessage, StateMachine};

use crate::harness::{Cluster, commit_transaction, get_unix_time_ms, wait_until};
use crate::interception::{drop_events, replace_actions};

/// Longer than any delay on a loaded test machine.
const LIE_MS: u64 = 100_000;

/// Returns a forgery of an outgoing message.
type Forge = fn(&Identity, &PeerMessage) -> Option<PeerMessage>;

/// With `sends_both`, a forgery is sent before the genuine message, not instead of it.
fn create_byzantine_validator(sends_both: bool, forge_message: Forge) -> WrapValidator {
    let mut genuine_action = None;
    replace_actions(move |validator| {
        if let Some(action) = genuine_action.take() {
            return Some(action);
        }
        let action = validator.poll_action()?;
        let forge = |message| forge_message(validator.get_identity(), message);
        let forgery = match &action {
            &Action::Send { recipient, ref message } => {
                forge(message).map(|message| Action::Send { recipient, message })
            }
            Action::Broadcast(message) => forge(message).map(Action::Broadcast),
            _ => None,
        };
        let Some(forgery) = forgery else { return Some(action) };
        genuine_action = sends_both.then_some(action);
        Some(forgery)
    })
}

/// Runs a Byzantine validator and `honest_count` others out of four, and returns the Byzantine
/// validator's offence.
async fn convict_byzantine_validator(
    honest_count: usize,
    sends_both: bool,
    forge_message: Forge,
) -> Offence {
    let mut cluster = Cluster::create(4, |_| {});
    // A leader sends its time votes to nobody, so the Byzantine validator is the last validator to
    // lead.
    let find_first_view = |index| {
        (1..).find(|&view| {
            get_leader(&cluster.chain.context, View(view)) == Some(ValidatorIndex(index))
        })
    };
    let mut indexes = [0, 1, 2, 3];
    indexes.sort_by_key(|&index| find_first_view(index));
    let (observer, byzantine_validator) = (ValidatorIndex(indexes[0]), usize::from(indexes[3]));
    indexes[..honest_count].iter().for_each(|&index| cluster.start_node(index.into(), None));
    cluster.start_node(
        byzantine_validator,
        Some(create_byzantine_validator(sends_both, forge_message)),
    );

    let client = cluster.create_client();
    let mut standings: Vec<Standing> = Vec::new();
    wait_until(async || {
        let Ok(status) = client.get_clock_status(observer).await else { return false };
        standings = status.validators.into_iter().map(|status| status.standing).collect();
        standings[byzantine_validator].state == StandingState::Penalized
    })
    .await;
    let standing = standings.remove(byzantine_validator);
    assert_eq!(standing.bond_cents, INITIAL_BALANCE_CENTS / 10 * 9);
    assert!(standings.iter().all(|honest| honest.penalty_count == 0), "{standings:?}");
    standing.last_penalty.unwrap().offence.clone()
}

fn forge_vote(
    identity: &Identity,
    message: &PeerMessage,
    change_content: fn(&mut VoteContent),
) -> Option<PeerMessage> {
    let PeerMessage::Consensus(Message::Vote(vote)) = message else { return None };
    let mut content = vote.get_content();
    change_content(&mut content);
    let vote = Vote::sign(&identity.context, &*identity.signer, identity.index, content);
    Some(PeerMessage::Consensus(Message::Vote(vote)))
}

#[tokio::test]
async fn votes_from_the_future_are_penalized_although_the_probes_are_honest() {
    let offence = convict_byzantine_validator(3, false, |identity, message| {
        forge_vote(identity, message, |vote| vote.timestamp_ms = vote.timestamp_ms.add_ms(LIE_MS))
    });
    assert!(matches!(offence.await, Offence::ClockSkew { .. }));
}

#[tokio::test]
async fn conflicting_votes_are_penalized() {
    let offence = convict_byzantine_validator(3, true, |identity, message| {
        forge_vote(identity, message, |vote| vote.target.header_hash = Digest::ZERO)
    });
    assert!(matches!(offence.await, Offence::ConflictingVotes { .. }));
}

#[tokio::test]
async fn time_votes_from_the_future_are_penalized() {
    // With two honest validators, every block needs the Byzantine validator's time vote.
    let offence = convict_byzantine_validator(2, false, |identity, message| {
        let PeerMessage::Consensus(Message::TimeVotes(set)) = message else { return None };
        let forge_time_vote = |packed| {
            let TimeVote { mut reading, batches, .. } = set.unpack_vote(packed);
            reading.timestamp_ms = reading.timestamp_ms.add_ms(LIE_MS);
            TimeVote::sign(&identity.context, &*identity.signer, reading, batches)
        };
        let votes: Vec<_> = set.votes.iter().map(forge_time_vote).collect();
        Some(PeerMessage::Consensus(Message::TimeVotes(Arc::new(TimeVoteSet::pack(&votes)))))
    });
    assert!(matches!(offence.await, Offence::FutureTimeVote { .. }));
}

#[tokio::test]
async fn validator_with_a_wrong_source_is_corrected_by_its_peers() {
    const HOUR_NS: i64 = 3_600_000_000_000;
    let mut cluster = Cluster::create(4, |_| {});
    cluster.start_nodes(0..3).await;
    cluster.configs[3].emulation.get_or_insert_default().source_clock.offset_ms = 3_600_000.0;
    cluster.start_nodes(3..4).await;
    let client = cluster.create_client();
    wait_until(async || {
        let status = client.get_clock_status(ValidatorIndex(3)).await.unwrap();
        status.anchor.is_some_and(|anchor| anchor.offset_ns.abs() < HOUR_NS / 100)
            && status.is_cap_lifted
            && (status.correction_ns + HOUR_NS).abs() < HOUR_NS / 100
            && status.validators.iter().all(|peer| peer.standing.penalty_count == 0)
    })
    .await;
}

/// On a loaded machine the close thread itself can be late, so auctions repeat until it is punctual.
#[tokio::test(flavor = "multi_thread")]
async fn protocol_thread_that_stalls_across_a_cutoff_still_votes_at_its_close() {
    let interval_ms = 150;
    let mut cluster = Cluster::create(1, |it| it.parameters.block_interval_ms = interval_ms);
    let has_voted = Arc::new(AtomicBool::new(false));
    let (vote_flag, mut stalled_close_ms) = (Arc::clone(&has_voted), Timestamp(0));
    let stall_before_cutoff = drop_events(move |validator, event| {
        let mut votes = validator.get_last_time_votes().iter();
        vote_flag
            .fetch_or(votes.any(|(it, _)| it.is_cutoff_vote(stalled_close_ms)), Ordering::Relaxed);
        let Event::Close(reading) = event else { return false };
        let now_ms = validator.get_clock().read(*reading).to_timestamp();
        if let Some(cutoff_ms) = validator.get_ledger().find_next_cutoff(now_ms)
            && (interval_ms / 2..interval_ms).contains(&cutoff_ms.get_ms_since(now_ms))
        {
            stalled_close_ms = cutoff_ms.subtract_ms(CUTOFF_GUARD_MS);
            std::thread::sleep(Duration::from_millis(interval_ms));
        }
        false
    });
    cluster.start_node(0, Some(stall_before_cutoff));
    let client = cluster.create_client();
    wait_until(async || {
        // The cutoff's close is midway between two regular ones, and each stall ends before the next.
        let open_ms = get_unix_time_ms();
        let cutoff_ms = Timestamp((open_ms.0 + 3000).next_multiple_of(4 * interval_ms))
            .add_ms(interval_ms / 2 + CUTOFF_GUARD_MS);
        let operation = Operation::AnnounceAuction { open_ms, cutoff_ms };
        let announcement = cluster.chain.sign_operation(0, open_ms.add_ms(60_000), operation);
        commit_transaction(&client, announcement).await;
        has_voted.load(Ordering::Relaxed)
    })
    .await;
}
