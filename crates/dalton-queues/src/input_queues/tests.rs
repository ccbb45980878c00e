use dalton_admission::Origins;
use dalton_consensus::Message;
use dalton_consensus::dissemination::StreamMessage;
use dalton_types::testing::TestChain;
use dalton_types::{ClockReading, MonotonicTime, Operation, SourceTime, Timestamp};
use dalton_validator::PeerMessage;

use super::*;
use crate::SubmissionContext;

type Queues = InputQueues<(), ()>;

const FLOODER: ValidatorIndex = ValidatorIndex(1);
const HONEST: ValidatorIndex = ValidatorIndex(2);

fn push_message(queues: &mut Queues, sender: ValidatorIndex, number: u64, message: PeerMessage) {
    let received_at = ClockReading::without_error_bound(MonotonicTime(number), SourceTime(0));
    queues.push_event(Event::Message { sender, message, received_at }, None);
}

/// Returns the numbers of the messages, and `None` for each other event.
fn take_numbers(queues: &mut Queues) -> Vec<Option<u64>> {
    let mut round = Round::default();
    queues.take_round(&mut round, Instant::now());
    let get_number = |(event, _)| match event {
        Event::Message { received_at, .. } => Some(received_at.monotonic.0),
        _ => None,
    };
    round.events.into_iter().map(get_number).collect()
}

#[test]
fn a_flood_delays_no_other_peer_and_keeps_its_order() {
    let (chain, mut queues) = (TestChain::new(&[1], 1), Queues::default());
    let record = chain.commit_block(&chain.context.genesis_header, Vec::new()).record;
    let block = PeerMessage::from_block_record(&record);
    (0..1000).for_each(|number| push_message(&mut queues, FLOODER, number, block.clone()));
    queues.push_event(Event::PeerDisconnected(FLOODER), None);
    push_message(&mut queues, HONEST, 1000, block);

    assert_eq!(take_numbers(&mut queues), [0, 1, 2, 3, 1000].map(Some));
    let rounds = std::iter::repeat_with(|| take_numbers(&mut queues));
    let remaining: Vec<_> = rounds.take_while(|round| !round.is_empty()).flatten().collect();
    assert_eq!(remaining, (4..1000).map(Some).chain([None]).collect::<Vec<_>>());
}

#[test]
fn repair_traffic_does_not_hold_back_the_other_messages_of_its_peer() {
    let (chain, mut queues) = (TestChain::new(&[1], 1), Queues::default());
    let request = PeerMessage::from(Message::Stream(StreamMessage::RepairRequest(Vec::new())));
    (0..1000).for_each(|number| push_message(&mut queues, HONEST, number, request.clone()));
    let record = chain.commit_block(&chain.context.genesis_header, Vec::new()).record;
    push_message(&mut queues, HONEST, 1000, PeerMessage::from_block_record(&record));
    assert_eq!(take_numbers(&mut queues), (0..128).chain([1000]).map(Some).collect::<Vec<_>>());
}

fn create_bid(age: Duration) -> Submission {
    let operation =
        Operation::Bid { auction_id: AuctionId::ZERO, bid_id: 0, version: 1, payload: vec![] };
    let transaction = TestChain::new(&[1], 1).sign_operation(0, Timestamp(0), operation);
    let submission_context = SubmissionContext {
        connection_id: 0,
        request_id: 0,
        transaction_id: transaction.get_id(),
        is_acknowledged: false,
    };
    let received_at = Instant::now() - age;
    let origin = Origins::default().create_origin([127, 0, 0, 1].into(), received_at);
    Submission { submission_context, transaction, origin, received_at }
}

fn is_delay_reported(queues: &mut Queues, now: Instant) -> bool {
    let mut round = Round::default();
    queues.push_event(Event::Timer, None);
    assert!(queues.take_round(&mut round, now));
    matches!(round.events[0].0, Event::BidDelayed)
}

#[test]
fn each_round_reports_a_delayed_bid_until_it_is_admitted_or_refused() {
    let mut queues = Queues::default();
    for is_refused in [false, true] {
        let (bid, now) = (create_bid(2 * MAX_BID_DELAY), Instant::now());
        queues.waiting_bids.extend(bid.find_waiting_bid());
        assert_eq!(take_numbers(&mut queues), [], "a waiting bid alone must not start a round");
        assert!(is_delay_reported(&mut queues, now));
        if is_refused {
            queues.waiting_bids.remove(&bid.find_waiting_bid().unwrap());
        } else {
            queues.push_submissions(vec![bid]);
            assert!(is_delay_reported(&mut queues, now));
            assert!(
                is_delay_reported(&mut queues, now),
                "the admission follows the events of its round"
            );
        }
        assert!(!is_delay_reported(&mut queues, now));
    }
}

#[test]
fn a_round_reports_a_delayed_bid_that_is_not_decoded_yet() {
    let (mut queues, now) = (Queues::default(), Instant::now());
    queues.undecoded_since = Some(now - 2 * MAX_BID_DELAY);
    for expected in [true, false] {
        assert_eq!(is_delay_reported(&mut queues, now), expected);
        queues.undecoded_since = None;
    }
}

#[test]
fn the_duration_of_its_own_round_delays_a_bid() {
    let (mut queues, bid) = (Queues::default(), create_bid(Duration::ZERO));
    let (received_at, mut round) = (bid.received_at, Round::default());
    queues.waiting_bids.extend(bid.find_waiting_bid());
    queues.push_submissions(vec![bid]);
    assert!(!is_delay_reported(&mut queues, received_at));
    assert!(queues.take_round(&mut round, received_at + 2 * MAX_BID_DELAY));
    assert!(matches!(round.events.front(), Some((Event::BidDelayed, _))));
}

#[test]
fn batches_stay_ahead_of_a_later_event() {
    let (chain, mut queues) = (TestChain::new(&[1], 1), Queues::default());
    let batch = PeerMessage::from_fetched_batch(chain.create_batch(0, Timestamp(0), &[]));
    (0..100).for_each(|number| push_message(&mut queues, HONEST, number, batch.clone()));
    queues.push_event(Event::Timer, None);
    assert_eq!(take_numbers(&mut queues), (0..100).map(Some).chain([None]).collect::<Vec<_>>());
}
