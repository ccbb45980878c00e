use dalton_consensus::Identity;
use dalton_ledger::Ledger;
use dalton_types::testing::{GENESIS_TIME_MS, TestChain};
use dalton_types::*;

use super::*;
use crate::RateMessage;

const PEER: ValidatorIndex = ValidatorIndex(1);
const NOW_MS: u64 = 3000;

/// Keeps the time votes that reach the validator, and sends only what the test queues.
struct Endpoint {
    validator: Validator,
    received: Vec<Message>,
    outgoing: Option<Message>,
}

impl StateMachine for Endpoint {
    fn handle_event(&mut self, now: ClockReading, event: Event) {
        match event {
            Event::Message {
                message: PeerMessage::Consensus(message @ Message::TimeVotes(_)),
                ..
            } => self.received.push(message),
            event => self.validator.handle_event(now, event),
        }
    }

    fn submit_transaction(&mut self, _: ClockReading, _: Transaction) -> Result<(), Refusal> {
        Err(Refusal::Unavailable)
    }

    fn poll_action(&mut self) -> Option<Action> {
        Some(Action::Broadcast(self.outgoing.take()?.into()))
    }

    fn get_timer_deadline(&self) -> MonotonicTime {
        MonotonicTime(u64::MAX)
    }

    fn get_close_deadline(&self) -> Option<MonotonicTime> {
        None
    }

    fn get_validator(&self) -> &Validator {
        &self.validator
    }
}

/// The source clock reads the genesis time at `NOW_MS`, so commits have not paused.
fn read_clocks(elapsed_ms: u64) -> ClockReading {
    let source = SourceTime((GENESIS_TIME_MS.0 + elapsed_ms - NOW_MS) as i64 * 1_000_000);
    ClockReading::without_error_bound(MonotonicTime(elapsed_ms * 1_000_000), source)
}

fn create_id(owner: u16, slot_index: usize, variant: u8) -> BatchId {
    let mut slots = SlotKind::Regular.iter_slots(GENESIS_TIME_MS, Timestamp(u64::MAX));
    let (owner, flush_ms) = (ValidatorIndex(owner), slots.nth(slot_index).unwrap());
    let digest = Digest::hash_value(&(owner, flush_ms, variant));
    BatchId { owner, flush_ms, size_bytes: 6000, digest }
}

struct Pair {
    chain: TestChain,
    /// The sender, then the recipient.
    codecs: [DictionaryCodec<Endpoint>; 2],
}

impl Pair {
    fn new() -> Self {
        Self::with_validator_count(4)
    }

    /// The recipient has 23 peers, which report slow links.
    fn with_slow_links() -> Self {
        let mut pair = Self::with_validator_count(24);
        let now = read_clocks(NOW_MS);
        for peer in 1..24 {
            pair.codecs[1].handle_event(now, Event::PeerConnected(ValidatorIndex(peer)));
            for _ in 0..2 {
                pair.deliver_from_peer(
                    peer,
                    PeerMessage::Rate(RateMessage::Report { is_slow: true }),
                );
            }
        }
        pair.codecs[1].handle_event(now, Event::LinkStatuses(Vec::new()));
        pair
    }

    fn deliver_from_peer(&mut self, peer: u16, message: PeerMessage) {
        let (now, sender) = (read_clocks(NOW_MS), ValidatorIndex(peer));
        self.codecs[1].handle_event(now, Event::Message { sender, message, received_at: now });
    }

    fn with_validator_count(validator_count: usize) -> Self {
        let chain = TestChain::new(&vec![1; validator_count], 1);
        let codecs = [(); 2].map(|()| {
            let identity = Identity {
                context: Arc::clone(&chain.context),
                index: ValidatorIndex(0),
                signer: Arc::new(chain.validator_keys[0].clone()),
                incarnation: Nonce::ZERO,
            };
            let ledger =
                Ledger::from_genesis(Arc::clone(&chain.context), &chain.genesis, None).unwrap();
            let validator =
                Validator::new(identity, ledger, Default::default(), None, read_clocks(0));
            let endpoint = Endpoint { validator, received: Vec::new(), outgoing: None };
            let mut codec = DictionaryCodec::new(Box::new(endpoint));
            codec.handle_event(read_clocks(0), Event::PeerConnected(PEER));
            codec.handle_event(read_clocks(NOW_MS), Event::Timer);
            codec
        });
        Self { chain, codecs }
    }

    fn deliver_message(&mut self, index: usize, message: PeerMessage) {
        let now = read_clocks(NOW_MS);
        self.codecs[index]
            .handle_event(now, Event::Message { sender: PEER, message, received_at: now });
    }

    fn give_id(&mut self, index: usize, id: BatchId) {
        let key = &self.chain.validator_keys[id.owner.to_usize()];
        let signed = SignedBatchId { id, signature: self.chain.context.sign_message(key, &id) };
        self.deliver_message(index, Message::BatchSignatures(vec![signed]).into());
    }

    /// Exchanges messages until none is left, and returns how many ids each compact one had in full.
    fn exchange_messages(&mut self) -> Vec<usize> {
        let (mut full_counts, mut answer_count) = (Vec::new(), 0);
        while let Some((index, action)) =
            (0..2).find_map(|it| Some((it, self.codecs[it].poll_action()?)))
        {
            let Action::Send { message, .. } = action else { panic!("{action:?}") };
            if let PeerMessage::FullIds(ids) = &message {
                answer_count = ids.len();
            }
            if let PeerMessage::Compact(compact) = &message {
                full_counts
                    .push(compact.iter_full_ids().count() + std::mem::take(&mut answer_count));
            }
            self.deliver_message(1 - index, decode(&encode(&message)).unwrap());
        }
        full_counts
    }

    fn send_votes(&mut self, ids: &[BatchId]) -> (Message, Vec<usize>) {
        let mut votes =
            self.chain.sign_time_votes(GENESIS_TIME_MS, GENESIS_TIME_MS.add_ms(150), &[]);
        votes[1].batches = ids.to_vec();
        let message = Message::TimeVotes(Arc::new(TimeVoteSet::pack(&votes)));
        self.codecs[0].inner.outgoing = Some(message.clone());
        (message, self.exchange_messages())
    }

    fn end_wait(&mut self) -> Vec<usize> {
        let now = read_clocks(self.codecs[1].get_timer_deadline().0 / 1_000_000);
        self.codecs[1].handle_event(now, Event::Timer);
        self.exchange_messages()
    }

    fn take_received(&mut self) -> Vec<Message> {
        std::mem::take(&mut self.codecs[1].inner.received)
    }
}

#[test]
fn only_an_id_without_its_owners_signature_is_sent_in_full_and_only_once() {
    let (mut pair, ids) = (Pair::new(), [create_id(2, 0, 0), create_id(3, 0, 0)]);
    (0..2).for_each(|index| pair.give_id(index, ids[0]));
    for expected_count in [1, 0] {
        let (message, full_counts) = pair.send_votes(&ids);
        assert_eq!((pair.take_received(), full_counts), (vec![message], vec![expected_count]));
    }
}

#[test]
fn a_message_waits_for_a_batch_in_flight() {
    let (mut pair, id) = (Pair::new(), create_id(2, 0, 0));
    pair.give_id(0, id);
    let (message, _) = pair.send_votes(&[id]);
    assert_eq!(pair.take_received(), []);
    pair.give_id(1, id);
    assert_eq!((pair.take_received(), pair.exchange_messages()), (vec![message], vec![]));
}

#[test]
fn a_late_batch_delivers_the_message_before_the_answer_does() {
    let (mut pair, id) = (Pair::new(), create_id(2, 0, 0));
    pair.give_id(0, id);
    let (message, _) = pair.send_votes(&[id]);
    pair.codecs[1].handle_event(read_clocks(NOW_MS + 30), Event::Timer);
    assert!(pair.codecs[1].poll_action().is_some());
    pair.give_id(1, id);
    assert_eq!(pair.take_received(), [message]);
}

#[test]
fn an_owner_that_hides_batches_causes_one_request() {
    let (mut pair, ids) = (Pair::new(), [create_id(2, 0, 0), create_id(2, 1, 0)]);
    ids.iter().for_each(|&id| pair.give_id(0, id));
    let (message, _) = pair.send_votes(&ids[..1]);
    assert_eq!((pair.end_wait(), pair.take_received()), (vec![1], vec![message]));
    let (message, full_counts) = pair.send_votes(&ids);
    assert_eq!((full_counts, pair.take_received()), (vec![1], vec![message]));
}

#[test]
fn different_ids_in_one_slot_are_detected_and_a_message_is_resent_at_most_twice() {
    let mut pair = Pair::new();
    (0..2).for_each(|index| pair.give_id(index, create_id(2, 0, index as u8)));
    let (message, full_counts) = pair.send_votes(&[create_id(2, 0, 0)]);
    let checksum = hash_dictionaries(&message);
    assert_eq!((full_counts, pair.take_received()), (vec![0, 1], vec![message]));
    (0..10).for_each(|_| {
        pair.deliver_message(0, PeerMessage::FullIdRequest { checksum, slots: Vec::new() })
    });
    assert_eq!(pair.exchange_messages().len(), 1);
}

#[test]
fn repeating_a_compact_message_causes_bounded_work() {
    let mut pair = Pair::new();
    let ids: Vec<_> =
        (0..400).map(|index| create_id(index / 100, usize::from(index % 100), 0)).collect();
    let (message, _) = pair.send_votes(&ids);
    let compact = Arc::new(CompactMessage::new(&message, |_| true).unwrap());
    (0..2000).for_each(|_| pair.deliver_message(1, PeerMessage::Compact(Arc::clone(&compact))));
    let expanded_count = pair.take_received().len();
    assert!((100..1000).contains(&expanded_count), "{expanded_count}");
    pair.exchange_messages();
    assert_eq!(pair.take_received().first(), Some(&message), "ids in full lift the limit");
}

/// 64 owners have four batches for each of three closes. Half of the voters have committed the
/// first close, and each region lacks some of the last batches.
#[test]
fn a_quorum_of_64_validators_fits_three_packets() {
    let chain = TestChain::new(&[1; 64], 1);
    let ids: Vec<_> =
        (0..64 * 12).map(|index| create_id(index / 12, usize::from(index % 12), 0)).collect();
    let mut votes = chain.sign_time_votes(GENESIS_TIME_MS, GENESIS_TIME_MS.add_ms(450), &[]);
    votes.truncate(43);
    for (voter, vote) in votes.iter_mut().enumerate() {
        let is_listed = |index: &usize| match index % 12 {
            0..4 => voter % 6 < 3,
            11 => (index / 12 + voter) % 6 < 4,
            _ => true,
        };
        vote.batches = (0..ids.len()).filter(is_listed).map(|index| ids[index]).collect();
    }
    let message = Message::TimeVotes(Arc::new(TimeVoteSet::pack(&votes)));
    let compact = CompactMessage::new(&message, |_| true).unwrap();
    let sizes = [get_encoded_size(&compact), get_encoded_size(&message)];
    assert!(sizes[0] < 3 * 1300 && sizes[1] > 40_000, "{sizes:?}");
    let find_id = |slot| ids.iter().copied().find(|id| get_slot(id) == slot);
    assert_eq!(compact.expand_message(find_id), Ok(message));
}

#[test]
fn one_peer_cannot_force_full_ids_on_other_links() {
    let (mut pair, other_peer) = (Pair::new(), ValidatorIndex(3));
    pair.codecs[0].links.insert(other_peer, Link::default());
    let ids = [create_id(2, 0, 0), create_id(2, 1, 0)];
    ids.iter().for_each(|&id| pair.give_id(0, id));
    let (chain, codec) = (&pair.chain, &mut pair.codecs[0]);
    let now = read_clocks(NOW_MS);
    let create_votes = |id| {
        let mut votes = chain.sign_time_votes(GENESIS_TIME_MS, GENESIS_TIME_MS.add_ms(150), &[]);
        votes[1].batches = vec![id];
        Message::TimeVotes(Arc::new(TimeVoteSet::pack(&votes)))
    };
    let count_full_ids = |codec: &mut DictionaryCodec<Endpoint>, id| {
        codec.inner.outgoing = Some(create_votes(id));
        let counts = std::iter::from_fn(|| codec.poll_action()).filter_map(|action| match action {
            Action::Send { recipient, message: PeerMessage::Compact(compact) }
                if recipient == other_peer =>
            {
                Some(compact.iter_full_ids().count())
            }
            _ => None,
        });
        counts.last().unwrap()
    };
    codec.handle_event(now, Event::Timer);
    assert_eq!(count_full_ids(codec, ids[0]), 0);

    let invented = BatchId { flush_ms: ids[0].flush_ms.subtract_ms(600), ..ids[0] };
    let compact = CompactMessage::new(&create_votes(invented), |_| false).unwrap();
    let message = PeerMessage::Compact(Arc::new(compact));
    codec.handle_event(now, Event::Message { sender: PEER, message, received_at: now });
    let full_count = count_full_ids(codec, ids[1]);
    assert_eq!(full_count, 0, "one peer's invented id forces full ids on another link");
}

#[test]
fn an_owner_counts_as_hiding_once_more_than_f_stake_shows_or_lists_its_unknown_ids() {
    let (chain, id, now) = (TestChain::new(&[1; 4], 1), create_id(2, 0, 0), MonotonicTime(0));
    let is_hiding = |detector: &mut HidingDetector, now| {
        detector.list_hiding_owners(now, &chain.context.validators).contains(id.owner)
    };
    for is_listed in [false, true] {
        let mut detector = HidingDetector::default();
        detector.record_unknown_id(now, PEER, id, true);
        assert!(!is_hiding(&mut detector, now));
        if is_listed {
            let mut votes =
                chain.sign_time_votes(GENESIS_TIME_MS, GENESIS_TIME_MS.add_ms(150), &[]);
            votes[2].batches = vec![id];
            detector.handle_commit(now, &TimeVoteSet::pack(&votes));
        } else {
            detector.record_unknown_id(now, ValidatorIndex(3), id, false);
        }
        assert!(is_hiding(&mut detector, now));
        assert!(!is_hiding(&mut detector, now + FULL_ID_PERIOD));
    }
}

#[test]
fn on_slow_links_an_id_from_another_peer_saves_a_request_and_a_false_one_does_no_harm() {
    for (variant, expected_counts) in [(0, &[][..]), (1, &[1])] {
        let (mut pair, id) = (Pair::with_slow_links(), create_id(2, 0, 0));
        pair.give_id(0, id);
        pair.deliver_from_peer(5, PeerMessage::FullIds(vec![create_id(2, 0, variant)]));
        let (message, _) = pair.send_votes(&[id]);
        let full_counts = if variant == 0 { pair.exchange_messages() } else { pair.end_wait() };
        assert_eq!((&full_counts[..], pair.take_received()), (expected_counts, vec![message]));
    }
}

#[test]
fn a_copy_counts_only_after_an_announcement_of_the_leader() {
    let mut pair = Pair::with_slow_links();
    let votes = pair.chain.sign_time_votes(GENESIS_TIME_MS, GENESIS_TIME_MS.add_ms(150), &[]);
    let message = Message::TimeVotes(Arc::new(TimeVoteSet::pack(&votes)));
    let compact = Arc::new(CompactMessage::new(&message, |_| false).unwrap());
    let announcement = RelayMessage::Announcement(Digest::hash_bulk(&encode(&compact)));
    for message in [RelayMessage::Copy(Arc::clone(&compact)), announcement] {
        pair.deliver_from_peer(5, PeerMessage::Relay(message));
    }
    assert_eq!(pair.take_received(), []);
    let targets = ValidatorMask::from_count(24);
    let original = RelayMessage::Original { proposal: compact, targets };
    pair.deliver_from_peer(5, PeerMessage::Relay(original));
    assert!(pair.codecs[1].poll_action().is_none(), "a peer that does not lead was relayed");
}
