use std::collections::VecDeque;

use dalton_admission::Origins;
use dalton_types::testing::{GENESIS_TIME_MS, TestChain};
use dalton_types::{Operation, Refusal, Signature};

use super::queue::{MAX_GROUP_COST, MAX_VERIFIED_BYTES};
use super::*;
use crate::verification::tests::RecordingScheme;

/// The admission thread's state, at a constant time.
struct Fixture {
    chain: TestChain,
    origins: Origins,
    now: Instant,
    queue: AdmissionQueue,
    scheme: Arc<RecordingScheme>,
    verifier: Verifier,
}

impl Fixture {
    fn new() -> Self {
        let scheme = Arc::<RecordingScheme>::default();
        let (chain, verifier) = (TestChain::new(&[1], 1), Verifier::new(scheme.clone()));
        let (origins, queue) = Default::default();
        Self { chain, origins, now: Instant::now(), queue, scheme, verifier }
    }

    fn connect_from(&self, address_byte: u8) -> Origin {
        self.origins.create_origin([192, 0, 2, address_byte].into(), self.now)
    }

    fn sign_transfers(&self, count: usize) -> Vec<Transaction> {
        (0..count).map(|_| self.chain.sign_transfer(0, GENESIS_TIME_MS)).collect()
    }

    fn sign_bid(&self) -> Transaction {
        let bid =
            Operation::Bid { auction_id: AuctionId::ZERO, bid_id: 0, version: 1, payload: vec![] };
        self.chain.sign_operation(0, GENESIS_TIME_MS, bid)
    }

    fn create_submissions(&self, origin: &Origin, transactions: &[Transaction]) -> Vec<Submission> {
        let create_submission = |transaction: &Transaction| Submission {
            submission_context: SubmissionContext {
                connection_id: origin.get_connection_id(),
                request_id: 0,
                transaction_id: transaction.get_id(),
                is_acknowledged: false,
            },
            transaction: transaction.clone(),
            origin: origin.clone(),
            received_at: self.now,
        };
        transactions.iter().map(create_submission).collect()
    }

    fn queue_transactions(
        &mut self,
        origin: &Origin,
        transactions: &[Transaction],
    ) -> Vec<Submission> {
        self.queue.add_submissions(self.create_submissions(origin, transactions), usize::MAX)
    }

    fn take_group(&mut self, verified_bytes: [usize; 2]) -> Vec<Submission> {
        self.queue.take_group(verified_bytes, Duration::ZERO, self.now).unwrap_or_default()
    }

    /// Empties the queue. Returns the refusals and the size of each verification.
    fn verify_queue(&mut self) -> (Vec<Refusal>, Vec<usize>) {
        let mut refusals = Vec::new();
        while let group = self.take_group([0; 2])
            && !group.is_empty()
        {
            self.verifier.verify_group(group, self.now, |_, refusal| refusals.push(refusal));
        }
        (refusals, std::mem::take(&mut self.scheme.0.lock()))
    }
}

fn forge_signatures(transactions: &[Transaction]) -> Vec<Transaction> {
    let bodies = transactions.iter().map(|transaction| transaction.get_body().clone());
    bodies.map(|body| Transaction::from_parts(body, Signature([1; 64]))).collect()
}

fn count_submissions<'a>(
    submissions: impl IntoIterator<Item = &'a Submission>,
    origin: &Origin,
) -> usize {
    let ids = submissions.into_iter().map(|submission| submission.origin.get_connection_id());
    ids.filter(|&id| id == origin.get_connection_id()).count()
}

#[test]
fn a_duplicate_is_not_verified_again_unless_its_signature_differs() {
    let mut fixture = Fixture::new();
    let (transfer, [first, second]) =
        (fixture.sign_transfers(1), [1, 2].map(|byte| fixture.connect_from(byte)));
    fixture.queue_transactions(&first, &vec![transfer[0].clone(); 2000]);
    fixture.queue_transactions(&second, &transfer);
    assert_eq!(fixture.verify_queue(), (vec![], vec![1]));
    fixture.queue_transactions(&first, &forge_signatures(&transfer));
    assert_eq!(fixture.verify_queue().0, [Refusal::InvalidSignature]);
    fixture.queue_transactions(&second, &[forge_signatures(&transfer), transfer].concat());
    assert_eq!(fixture.verify_queue(), (vec![Refusal::InvalidSignature], vec![]));
}

#[test]
fn invalid_signatures_cost_their_sender_even_after_it_reconnects() {
    let mut fixture = Fixture::new();
    let forgeries = forge_signatures(&fixture.sign_transfers(3000));
    let (sender, correct) = (fixture.connect_from(1), fixture.connect_from(2));
    fixture.queue_transactions(&sender, &forgeries[..2000]);
    fixture.queue_transactions(&correct, &fixture.sign_transfers(1000));
    let (refusals, _) = fixture.verify_queue();
    assert_eq!((refusals.len(), refusals.last()), (2000, Some(&Refusal::Overloaded)));
    assert!(sender.is_paused(fixture.now) && correct.is_trusted(fixture.now));

    // The new connection gets one verification, outside the batch of the correct one.
    let reconnected = fixture.connect_from(1);
    fixture.queue_transactions(&reconnected, &forgeries[2000..]);
    fixture.queue_transactions(&correct, &fixture.sign_transfers(100));
    let (refusals, sizes) = fixture.verify_queue();
    assert_eq!((refusals.len(), sizes), (1000, vec![100, 1]));
    assert!(reconnected.is_paused(fixture.now));
    fixture.queue_transactions(&fixture.connect_from(1), &fixture.sign_transfers(100));
    assert_eq!(fixture.verify_queue().0, []);
}

#[test]
fn a_full_queue_evicts_only_from_its_heaviest_connection() {
    let mut fixture = Fixture::new();
    let [heavy, light] = [1, 1].map(|byte| fixture.connect_from(byte));
    for transaction in [fixture.sign_bid(), fixture.sign_transfers(1).remove(0)] {
        assert!(!fixture.queue_transactions(&heavy, &vec![transaction.clone(); 50_000]).is_empty());
        let evicted = fixture.queue_transactions(&light, &vec![transaction; 5]);
        assert_eq!((evicted.len(), count_submissions(&evicted, &heavy)), (5, 5));
    }
    assert_eq!(count_submissions(&fixture.take_group([0; 2]), &light), 10);
}

#[test]
fn the_allowance_and_a_long_delay_limit_only_ordinary_transactions() {
    let mut fixture = Fixture::new();
    let (origin, transfers) =
        (fixture.connect_from(1), vec![fixture.sign_transfers(1).remove(0); 2000]);
    let mixed = [transfers[0].clone(), fixture.sign_bid()];
    let list_ids = |evicted: Vec<Submission>| {
        Vec::from_iter(evicted.iter().map(|submission| submission.transaction.get_id()))
    };
    let evicted = fixture.queue.add_submissions(fixture.create_submissions(&origin, &mixed), 0);
    assert_eq!(list_ids(evicted), [mixed[0].get_id()]);
    assert!(fixture.queue_transactions(&origin, &transfers).is_empty());
    fixture.now += Duration::from_millis(101);
    fixture.take_group([0; 2]);
    assert_eq!(list_ids(fixture.queue_transactions(&origin, &mixed)), [mixed[0].get_id()]);

    // The delay of one burst does not limit the next.
    fixture.verify_queue();
    (0..2).for_each(|_| assert!(fixture.queue_transactions(&origin, &transfers).is_empty()));
}

#[test]
fn a_group_counts_against_the_allowance_until_the_protocol_thread_has_taken_it() {
    let mut fixture = Fixture::new();
    let (origin, transfer) = (fixture.connect_from(1), fixture.sign_transfers(1));
    let size_bytes = transfer[0].get_size_bytes();
    fixture.queue_transactions(&origin, &transfer);
    for (verified_bytes, evicted_count) in [(0, 1), (size_bytes, 1), (0, 0)] {
        fixture.take_group([0, verified_bytes]);
        let submissions = fixture.create_submissions(&origin, &transfer);
        assert_eq!(fixture.queue.add_submissions(submissions, size_bytes).len(), evicted_count);
    }
}

#[test]
#[should_panic(expected = "a transfer is refused after a wait of over 100 ms")]
fn known_issue_the_start_of_an_overload_delays_refusals() {
    let mut fixture = Fixture::new();
    fixture.queue_transactions(&fixture.connect_from(1), &fixture.sign_transfers(1));
    fixture.now += Duration::from_millis(101);
    fixture.take_group([MAX_VERIFIED_BYTES; 2]);
    let evicted = fixture.queue.add_submissions(Vec::new(), 0);
    assert!(evicted.is_empty(), "a transfer is refused after a wait of over 100 ms");
}

#[test]
fn a_bid_overtakes_the_transfers_of_its_own_connection_in_both_queues() {
    let (mut fixture, mut verified) = (Fixture::new(), VerifiedQueue::default());
    let (origin, bid) = (fixture.connect_from(1), fixture.sign_bid());
    fixture.queue_transactions(&origin, &vec![fixture.sign_transfers(1).remove(0); 20_000]);
    while verified.get_size_bytes()[1] < MAX_VERIFIED_BYTES {
        let group = fixture.take_group(verified.get_size_bytes());
        assert_eq!(group.len(), MAX_GROUP_COST);
        verified.add_submissions(group);
    }
    fixture.queue_transactions(&origin, std::slice::from_ref(&bid));
    let group = fixture.take_group(verified.get_size_bytes());
    assert_eq!(group.len(), 1);
    verified.add_submissions(group);
    let mut round = VecDeque::new();
    assert_eq!(verified.move_submissions(&mut round, 256), 256);
    assert_eq!(round[0].transaction, bid);
}

/// Offers `bid_count` bids and a full group of transfers per verified group, for 2,000 groups.
fn is_any_bid_evicted(bid_count: usize, is_cutoff_near: bool) -> bool {
    let mut fixture = Fixture::new();
    fixture.queue.is_cutoff_near = is_cutoff_near;
    let origin = fixture.connect_from(1);
    let bids = vec![fixture.sign_bid(); bid_count];
    let transfers = vec![fixture.sign_transfers(1).remove(0); MAX_GROUP_COST];
    let transactions = [bids, transfers].concat();
    (0..2000).any(|_| {
        let evicted = fixture.queue_transactions(&origin, &transactions);
        assert!(fixture.take_group([0; 2]).len() >= MAX_GROUP_COST);
        evicted.iter().any(|submission| submission.transaction.get_body().operation.is_bid())
    })
}

#[test]
fn transfers_displace_no_bid_within_three_quarters_of_the_verification_rate() {
    assert!(!is_any_bid_evicted(MAX_GROUP_COST / 4 * 3, false));
}

#[test]
fn transfers_displace_no_bid_before_a_cutoff() {
    assert!(!is_any_bid_evicted(MAX_GROUP_COST, true));
}

#[test]
fn groups_are_few_and_the_last_starts_just_before_the_flush() {
    let (flush_deadline, start) = (FlushDeadline::default(), Instant::now());
    assert_eq!(flush_deadline.get_group_interval(start), MIN_GROUP_INTERVAL);
    let deadline = start + Duration::from_millis(150);
    flush_deadline.publish_deadline(Some(deadline));
    let group_times: Vec<_> =
        std::iter::successors(Some(start), |&at| Some(at + flush_deadline.get_group_interval(at)))
            .take_while(|&at| at < deadline)
            .collect();
    assert!(group_times.len() <= 12, "{} groups", group_times.len());
    assert!(deadline - *group_times.last().unwrap() <= MIN_GROUP_INTERVAL);
}

#[test]
fn a_group_counts_every_signature_of_a_transaction() {
    let mut fixture = Fixture::new();
    let keys =
        [(); dalton_types::MAX_KEYS_PER_ACCOUNT].map(|()| dalton_types::PrivateKey::generate());
    let signers = keys.each_ref().map(|key| key as &dyn dalton_types::Signer);
    let transaction = Transaction::sign_jointly(&signers, fixture.sign_bid().get_body().clone());
    fixture.queue_transactions(&fixture.connect_from(1), &vec![transaction; MAX_GROUP_COST]);
    assert_eq!(fixture.take_group([0; 2]).len() * keys.len(), MAX_GROUP_COST);
}
