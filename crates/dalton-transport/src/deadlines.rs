//! The next timer of each peer.
//!
//! Almost every packet moves its peer's deadline. An ordered set would cost several cache misses each
//! time, whereas this table is scanned only when its earliest entry moves.

use std::time::Instant;

use dalton_types::ValidatorIndex;

#[derive(Default)]
pub(crate) struct DeadlineTable {
    /// By peer.
    deadlines: Vec<Option<Instant>>,
    earliest: Option<(Instant, ValidatorIndex)>,
}

impl DeadlineTable {
    pub fn get_earliest(&self) -> Option<(Instant, ValidatorIndex)> {
        self.earliest
    }

    pub fn set_deadline(&mut self, peer: ValidatorIndex, deadline: Option<Instant>) {
        self.deadlines.resize(self.deadlines.len().max(peer.to_usize() + 1), None);
        self.deadlines[peer.to_usize()] = deadline;
        let entry = deadline.map(|deadline| (deadline, peer));
        if entry.is_some_and(|entry| self.earliest.is_none_or(|earliest| entry <= earliest)) {
            self.earliest = entry;
        } else if self.earliest.is_some_and(|(_, earliest_peer)| earliest_peer == peer) {
            let entries = self.deadlines.iter().zip((0..).map(ValidatorIndex));
            self.earliest = entries.filter_map(|(&deadline, peer)| Some((deadline?, peer))).min();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::time::Duration;

    use super::*;

    #[test]
    fn earliest_entry_equals_that_of_a_full_scan() {
        let (start, mut table, mut model) =
            (Instant::now(), DeadlineTable::default(), BTreeMap::new());
        for step in 0_u32..2000 {
            let [peer_byte, time_byte, ..] = *blake3::hash(&step.to_le_bytes()).as_bytes();
            let peer = ValidatorIndex((peer_byte % 5).into());
            let deadline =
                (time_byte < 160).then(|| start + Duration::from_millis((time_byte % 8).into()));
            table.set_deadline(peer, deadline);
            model.insert(peer, deadline.map(|deadline| (deadline, peer)));
            assert_eq!(table.get_earliest(), model.values().flatten().min().copied());
        }
    }
}
