//! Finding an instant that the windows of a quorum contain.

use std::ops::RangeInclusive;

use dalton_types::{Stake, Timestamp, ValidatorIndex, ValidatorSet};

use crate::timing::READING_WINDOW_MS;

/// Of the instants within [`READING_WINDOW_MS`] of the first one in a quorum of `windows`, returns the
/// one in the windows of the most stake. A validator can have several windows, and none may be empty.
pub fn find_common_instant(
    validators: &ValidatorSet,
    windows: impl Iterator<Item = (ValidatorIndex, RangeInclusive<Timestamp>)>,
) -> Option<Timestamp> {
    let mut edges: Vec<_> = windows
        .flat_map(|(voter, window)| [(*window.start(), false, voter), (*window.end(), true, voter)])
        .collect();
    edges.sort_unstable();
    let (mut open_counts, mut stake) = (vec![0_u32; validators.get_count()], Stake(0));
    let (mut first_ms, mut best_ms, mut best_stake) = (None, None, Stake(0));
    for (time_ms, is_end, voter) in edges {
        let open_count = &mut open_counts[voter.to_usize()];
        *open_count = if is_end { *open_count - 1 } else { *open_count + 1 };
        match (is_end, *open_count) {
            (true, 0) => stake.0 -= validators.get_stake(voter).0,
            (false, 1) => stake += validators.get_stake(voter),
            _ => {}
        }
        if stake >= validators.get_quorum_stake() && stake > best_stake {
            if time_ms >= first_ms.get_or_insert(time_ms).add_ms(READING_WINDOW_MS) {
                break;
            }
            (best_ms, best_stake) = (Some(time_ms), stake);
        }
    }
    best_ms
}
