//! The participants of a closed book. Clones share its segments, so a block that extends or
//! truncates the list copies no other participant.

use std::io;
use std::ops::{Index, Range};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::BIDDERS_PER_SEGMENT;

use super::closing::Participant;

/// In order of account index. Encodes like a `Vec<Participant>`.
#[derive(Clone, Default)]
pub(super) struct ParticipantList {
    /// None is empty, and all but the last have [`BIDDERS_PER_SEGMENT`] elements.
    segments: Arc<Vec<Arc<[Participant]>>>,
    length: usize,
}

impl ParticipantList {
    pub fn get_length(&self) -> usize {
        self.length
    }

    pub fn iter(&self) -> impl Iterator<Item = &Participant> {
        self.iter_from(0)
    }

    pub fn iter_from(&self, first_index: usize) -> impl Iterator<Item = &Participant> {
        let segments = self.segments.iter().skip(first_index / BIDDERS_PER_SEGMENT);
        segments.flat_map(|segment| segment.iter()).skip(first_index % BIDDERS_PER_SEGMENT)
    }

    pub fn iter_segment_indexes(&self) -> Range<u32> {
        0..self.segments.len() as u32
    }

    pub fn get_segment(&self, segment_index: u32) -> &[Participant] {
        self.segments.get(segment_index as usize).map_or(&[], |segment| segment)
    }

    pub fn find_index(&self, account: u32) -> Option<usize> {
        let count = self.segments.partition_point(|segment| segment[0].account_index <= account);
        let segment_index = count.checked_sub(1)?;
        let segment = &self.segments[segment_index];
        let offset = segment.binary_search_by_key(&account, |own| own.account_index).ok()?;
        Some(segment_index * BIDDERS_PER_SEGMENT + offset)
    }

    /// Removes and returns the participants from `first_index` on.
    pub fn split_off(&mut self, first_index: usize) -> Vec<Participant> {
        let segments = Arc::make_mut(&mut self.segments);
        let mut last_segment = segments.split_off(first_index / BIDDERS_PER_SEGMENT).concat();
        let removed = last_segment.split_off(first_index % BIDDERS_PER_SEGMENT);
        segments.extend((!last_segment.is_empty()).then(|| last_segment.into()));
        self.length = first_index;
        removed
    }
}

impl Extend<Participant> for ParticipantList {
    fn extend<I: IntoIterator<Item = Participant>>(&mut self, participants: I) {
        let last_segment = self.split_off(self.length - self.length % BIDDERS_PER_SEGMENT);
        let mut participants = last_segment.into_iter().chain(participants).peekable();
        while participants.peek().is_some() {
            let segment: Arc<[_]> = participants.by_ref().take(BIDDERS_PER_SEGMENT).collect();
            self.length += segment.len();
            Arc::make_mut(&mut self.segments).push(segment);
        }
    }
}

impl Index<usize> for ParticipantList {
    type Output = Participant;

    fn index(&self, index: usize) -> &Participant {
        &self.segments[index / BIDDERS_PER_SEGMENT][index % BIDDERS_PER_SEGMENT]
    }
}

impl BorshSerialize for ParticipantList {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        u32::try_from(self.length).map_err(io::Error::other)?.serialize(writer)?;
        self.iter().try_for_each(|participant| participant.serialize(writer))
    }
}

impl BorshDeserialize for ParticipantList {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut list = Self::default();
        list.extend(Vec::deserialize_reader(reader)?);
        Ok(list)
    }
}

#[cfg(test)]
mod tests {
    use dalton_types::{PublicKey, encode};

    use super::*;
    use crate::market::book::Bidder;

    #[test]
    fn list_equals_a_vector_across_segment_boundaries() {
        let bidder = Arc::new(Bidder { key: PublicKey::ZERO, versions: Vec::new() });
        let create_participant = |index: usize| Participant {
            account_index: 2 * index as u32 + 1,
            bidder: Arc::clone(&bidder),
            funds: None,
            credit_ceiling_cents: None,
            is_unfunded: false,
        };
        let create_range = |range: Range<usize>| Vec::from_iter(range.map(create_participant));
        let mut list = ParticipantList::default();
        for length in [0, 1, 64, 65, 200, 128, 127, 192, 0, 63] {
            let old_length = list.get_length();
            list.extend(create_range(old_length..length));
            assert_eq!(encode(&list.split_off(length)), encode(&create_range(length..old_length)));
            assert_eq!(encode(&list), encode(&create_range(0..length)));
            assert_eq!(list.iter_segment_indexes().len(), length.div_ceil(BIDDERS_PER_SEGMENT));
            for index in 0..=length {
                let expected = (index < length).then_some(index);
                assert_eq!(list.find_index(2 * index as u32 + 1), expected);
                assert_eq!(list.find_index(2 * index as u32), None);
                assert_eq!(list.iter_from(index).count(), length - index);
            }
        }
    }
}
