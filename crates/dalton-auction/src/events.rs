//! The status of each bid and withdrawal before any is opened.

use std::collections::BTreeMap;

use dalton_types::{ClearingTerms, EventStatus, Timestamp};

pub(crate) struct EventHeader<Key> {
    /// The bidder and its `bid_id`.
    pub key: Key,
    pub version: u32,
    pub block_time_ms: Timestamp,
    pub is_withdrawal: bool,
    /// A status that the caller has already decided. Such an event has no effect.
    pub preset_status: Option<EventStatus>,
}

/// Returns the status of each event. The final versions of the bids are `Valid`.
///
/// Each of `revocations` erases a bid after that many events. They are in ascending order.
pub(crate) fn resolve_events<Key: Ord>(
    terms: &ClearingTerms,
    mut events: impl Iterator<Item = EventHeader<Key>>,
    revocations: impl Iterator<Item = (u64, Key)>,
) -> Vec<EventStatus> {
    let mut statuses = Vec::new();
    let mut latest = BTreeMap::<Key, (u32, usize)>::new();
    let mut revocations = revocations.peekable();
    loop {
        while let Some((_, key)) = revocations.next_if(|(count, _)| *count <= statuses.len() as u64)
        {
            if let Some((_, index)) = latest.remove(&key)
                && statuses[index] == EventStatus::Valid
            {
                statuses[index] = EventStatus::Revoked;
            }
        }
        let Some(event) = events.next() else { return statuses };
        let status = if let Some(status) = event.preset_status {
            status
        } else if event.block_time_ms < terms.open_ms {
            EventStatus::BeforeOpen
        } else if event.block_time_ms >= terms.cutoff_ms {
            EventStatus::Late
        } else if latest.get(&event.key).is_some_and(|&(version, _)| event.version <= version) {
            EventStatus::StaleVersion
        } else {
            let (status, replaced_status) = match event.is_withdrawal {
                true => (EventStatus::WithdrawalApplied, EventStatus::Withdrawn),
                false => (EventStatus::Valid, EventStatus::Superseded),
            };
            if let Some((_, index)) = latest.insert(event.key, (event.version, statuses.len()))
                && statuses[index] == EventStatus::Valid
            {
                statuses[index] = replaced_status;
            }
            status
        };
        statuses.push(status);
    }
}

/// Returns the indexes of the final versions of the bids.
pub(crate) fn list_final_indexes(statuses: &[EventStatus]) -> Vec<usize> {
    (0..statuses.len()).filter(|&index| statuses[index] == EventStatus::Valid).collect()
}
