use std::net::IpAddr;
use std::time::{Duration, Instant};

use dalton_admission::*;

fn create_origin(address_byte: u8) -> Origin {
    Origins::default().create_origin([192, 0, 2, address_byte].into(), Instant::now())
}

struct Item(Origin, char);

impl QueueItem for Item {
    fn get_origin(&self) -> &Origin {
        &self.0
    }

    fn get_size_bytes(&self) -> usize {
        10
    }
}

/// Each element is a connection's address and its items.
fn create_queue(connections: &[(u8, &str)]) -> FairQueue<Item> {
    let mut queue = FairQueue::default();
    for &(address_byte, labels) in connections {
        let origin = create_origin(address_byte);
        labels.chars().for_each(|label| queue.push_item(Item(origin.clone(), label)));
    }
    queue
}

fn drain_labels(mut queue: FairQueue<Item>) -> String {
    let mut items = Vec::new();
    while queue.take_turn(&mut items, |_| 1) > 0 {}
    assert_eq!((queue.get_item_count(), queue.get_size_bytes()), (0, 0));
    items.iter().map(|item| item.1).collect()
}

#[test]
fn a_queue_alternates_between_addresses_and_then_between_their_connections() {
    assert_eq!(drain_labels(create_queue(&[(1, "abcd"), (1, "AB"), (2, "123")])), "a1A2b3Bcd");
}

#[test]
fn a_queue_evicts_from_the_largest_connection_of_the_largest_address() {
    let mut queue = create_queue(&[(1, "abc"), (1, "X"), (1, "ABC"), (0, "1234")]);
    assert_eq!((0..5).map(|_| queue.evict_item().unwrap().1).collect::<String>(), "CcBb4");
    assert_eq!(drain_labels(queue), "a1X2A3");
}

#[test]
fn a_debt_outlasts_its_connection_and_pauses_only_connections_that_add_to_it() {
    let (origins, now) = (Origins::default(), Instant::now());
    let connect_from = |address: &str| origins.create_origin(address.parse().unwrap(), now);
    let first = connect_from("2001:db8::1");
    first.add_penalty(Penalty::FailedBatch, now);
    assert!(!first.is_paused(now));
    (0..100).for_each(|_| first.add_penalty(Penalty::FailedBatch, now));
    assert!(first.is_paused(now));
    drop(first);
    (0..5000u32).for_each(|bits| drop(origins.create_origin(IpAddr::V4(bits.into()), now)));

    let [reconnected, correct, remote] =
        ["2001:db8::2", "2001:db8::1", "2001:db8:1::1"].map(connect_from);
    assert!(remote.is_trusted(now) && !correct.is_trusted(now));
    reconnected.add_penalty(Penalty::WastedVerification, now);
    remote.add_penalty(Penalty::WastedVerification, now);
    assert_eq!(
        [&reconnected, &correct, &remote].map(|origin| origin.is_paused(now)),
        [true, false, false]
    );
    (0..512).for_each(|_| correct.record_valid_signature());
    assert!(correct.is_trusted(now));
    let later = now + Duration::from_secs(6);
    assert!(!reconnected.is_paused(later) && reconnected.is_trusted(later));
}

#[test]
fn no_address_takes_a_whole_budget() {
    let (budget, [first, second]) = (SharedBudget::new(100), [1, 2].map(create_origin));
    let reservation = budget.reserve_amount(&first, 50).unwrap();
    assert!(budget.reserve_amount(&create_origin(1), 1).is_none());
    assert!(budget.reserve_amount(&second, 26).is_none());
    assert!(budget.reserve_amount(&second, 25).is_some());
    drop(reservation);
    assert!(budget.reserve_amount(&first, 50).is_some());
}

#[test]
fn an_address_gets_its_part_of_a_budget_that_others_have_filled() {
    let (budget, mut reservations) = (SharedBudget::new(1024), Vec::new());
    for origin in (1..32).map(create_origin) {
        reservations.extend(std::iter::from_fn(|| budget.reserve_amount(&origin, 1)));
    }
    assert!(budget.reserve_amount(&create_origin(32), 17).is_none());
    assert!(budget.reserve_amount(&create_origin(32), 16).is_some());
}

/// Fills the slots with holders, each an address and whether it has a request. Returns the index
/// of the holder that a newcomer from address 1 evicts, or `None` if the newcomer is refused.
async fn find_evicted_index(
    create_slots: fn(usize) -> Slots,
    holders: &[(u8, bool)],
) -> Option<usize> {
    let slots = create_slots(holders.len());
    let acquire_slot = |&(address_byte, has_request): &(u8, bool)| {
        let origin = create_origin(address_byte);
        (slots.acquire_slot(&origin).unwrap(), has_request.then(|| origin.start_request()))
    };
    let held_slots: Vec<_> = holders.iter().map(acquire_slot).collect();
    let (new_slot, mut evicted_indexes) = (slots.acquire_slot(&create_origin(1)), Vec::new());
    for (index, (slot, _request)) in held_slots.into_iter().enumerate() {
        evicted_indexes.extend(slot.run_until_evicted(async {}).await.is_none().then_some(index));
    }
    assert_eq!(evicted_indexes.len(), usize::from(new_slot.is_some()));
    evicted_indexes.pop()
}

#[tokio::test]
async fn a_newcomer_displaces_idle_holders_and_addresses_with_more_slots() {
    for (holders, connection_index, stream_index) in [
        (&[(1, true), (1, false), (1, false)][..], Some(1), Some(1)),
        (&[(1, true), (1, true)], None, Some(0)),
        (&[(3, false), (2, true), (2, true)], Some(1), Some(1)),
        (&[(2, false), (2, false), (1, true)], None, Some(2)),
        (&[(2, true), (3, true)], None, None),
    ] {
        assert_eq!(find_evicted_index(Slots::for_connections, holders).await, connection_index);
        assert_eq!(find_evicted_index(Slots::for_streams, holders).await, stream_index);
    }
}
