//! The status of each bid, withdrawal and ladder before any is opened.

use std::collections::BTreeMap;

use dalton_types::{ClearingTerms, EventStatus, Timestamp, TransactionId};

pub(crate) struct EventHeader<Bidder> {
    pub bidder: Bidder,
    pub target: Target,
    pub version: u32,
    pub block_time_ms: Timestamp,
    /// 0 for a withdrawal or an empty ladder, 1 for a single bid, or a ladder's padded size.
    pub size: u32,
    /// A status that the caller has already decided. Such an event has no effect.
    pub preset_status: Option<EventStatus>,
}

#[derive(Clone, Copy)]
pub(crate) enum Target {
    Bid(u32),
    Ladder(TransactionId),
}

/// The last accepted event of a single bid or of the ladder.
struct Latest {
    version: u32,
    /// Set for a ladder.
    transaction_id: Option<TransactionId>,
    event_index: usize,
    /// What it adds to `bid_count`. A withdrawn single bid still counts.
    bid_count: u32,
}

/// By `bid_id`, which is `None` for the ladder.
type OwnBids = BTreeMap<Option<u32>, Latest>;

/// Returns the status of each event, and the auction's `bid_count`. The final versions are `Valid`.
///
/// Each of `revocations` erases a bidder's bid, or for `None` its ladder, after that many events.
/// They are in ascending order.
pub(crate) fn resolve_events<Bidder: Ord>(
    terms: &ClearingTerms,
    mut events: impl Iterator<Item = EventHeader<Bidder>>,
    revocations: impl Iterator<Item = (u64, Bidder, Option<u32>)>,
) -> (Vec<EventStatus>, usize) {
    let mut statuses = Vec::new();
    let mut bidders = BTreeMap::<Bidder, OwnBids>::new();
    let mut revocations = revocations.peekable();
    loop {
        while let Some((_, bidder, bid_id)) =
            revocations.next_if(|it| it.0 <= statuses.len() as u64)
        {
            if let Some(latest) = bidders.get_mut(&bidder).and_then(|own| own.remove(&bid_id)) {
                end_validity(&mut statuses[latest.event_index], EventStatus::Revoked);
            }
        }
        let Some(event) = events.next() else { break };
        let status = if let Some(status) = event.preset_status {
            status
        } else if event.block_time_ms < terms.open_ms {
            EventStatus::BeforeOpen
        } else if event.block_time_ms >= terms.cutoff_ms {
            EventStatus::Late
        } else {
            let own = bidders.entry(event.bidder).or_default();
            apply_version(own, event.target, event.version, event.size, &mut statuses)
        };
        statuses.push(status);
    }
    let latest = bidders.values().flat_map(OwnBids::values);
    (statuses, latest.map(|latest| latest.bid_count as usize).sum())
}

/// Returns the status of an event that is in time. `statuses` are those of the earlier events.
fn apply_version(
    own: &mut OwnBids,
    target: Target,
    version: u32,
    size: u32,
    statuses: &mut [EventStatus],
) -> EventStatus {
    let (bid_id, transaction_id) = match target {
        Target::Bid(bid_id) => (Some(bid_id), None),
        Target::Ladder(id) => (None, Some(id)),
    };
    // `None` is less than any id, so a single bid loses against a ladder with its version.
    let is_newer =
        |latest: &Latest| (version, transaction_id) > (latest.version, latest.transaction_id);
    if ![bid_id, None].iter().filter_map(|key| own.get(key)).all(is_newer) {
        return EventStatus::StaleVersion;
    }
    let (status, replaced_status) = match size {
        0 => (EventStatus::WithdrawalApplied, EventStatus::Withdrawn),
        _ => (EventStatus::Valid, EventStatus::Superseded),
    };
    let replaced = match bid_id {
        Some(_) => Vec::from_iter(own.remove(&bid_id)),
        None => own.extract_if(.., |_, latest| is_newer(latest)).map(|it| it.1).collect(),
    };
    for latest in &replaced {
        end_validity(&mut statuses[latest.event_index], replaced_status);
    }
    let earlier_count = bid_id.and(replaced.first()).map_or(0, |latest| latest.bid_count);
    let bid_count = size.max(earlier_count);
    own.insert(bid_id, Latest { version, transaction_id, event_index: statuses.len(), bid_count });
    status
}

fn end_validity(status: &mut EventStatus, new_status: EventStatus) {
    if *status == EventStatus::Valid {
        *status = new_status;
    }
}

/// Returns the indexes of the final versions of the bids.
pub(crate) fn list_final_indexes(statuses: &[EventStatus]) -> Vec<usize> {
    (0..statuses.len()).filter(|&index| statuses[index] == EventStatus::Valid).collect()
}
