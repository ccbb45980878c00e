//! A vector whose clones share every chunk that neither has written since.

use std::io;
use std::ops::Index;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

const CHUNK_LENGTH: usize = 256;

/// Encodes like a `Vec<T>`.
#[derive(Clone)]
pub(crate) struct CowVec<T> {
    /// The elements of the last chunk from `length` on are padding.
    chunks: Arc<Vec<Arc<[T; CHUNK_LENGTH]>>>,
    length: u32,
}

impl<T> Default for CowVec<T> {
    fn default() -> Self {
        Self { chunks: Arc::default(), length: 0 }
    }
}

impl<T: Copy> CowVec<T> {
    pub fn get_length(&self) -> u32 {
        self.length
    }

    pub fn push(&mut self, value: T) {
        self.extend_from_slice(&[value]);
    }

    pub fn extend_from_slice(&mut self, mut values: &[T]) {
        while let Some(&padding) = values.first() {
            let (chunks, offset) =
                (Arc::make_mut(&mut self.chunks), self.length as usize % CHUNK_LENGTH);
            if offset == 0 {
                chunks.push(Arc::new([padding; CHUNK_LENGTH]));
            }
            let chunk = Arc::make_mut(chunks.last_mut().expect("a chunk was pushed at offset 0"));
            let count = values.len().min(CHUNK_LENGTH - offset);
            chunk[offset..offset + count].copy_from_slice(&values[..count]);
            self.length += count as u32;
            values = &values[count..];
        }
    }

    /// Reads the reference count of the chunk of `index`, which a write checks, for prefetching.
    pub fn get_owner_count(&self, index: u32) -> usize {
        Arc::strong_count(&self.chunks[index as usize / CHUNK_LENGTH])
    }

    /// Exchanges each of `values` with the element at its index. Runs of indexes in one chunk share
    /// the atomic operations that check for other owners.
    pub fn swap_values(&mut self, values: &mut [(u32, T)]) {
        let chunks = Arc::make_mut(&mut self.chunks);
        let get_chunk_index = |&(index, _): &(u32, T)| index as usize / CHUNK_LENGTH;
        for run in
            values.chunk_by_mut(|left, right| get_chunk_index(left) == get_chunk_index(right))
        {
            let chunk = Arc::make_mut(&mut chunks[get_chunk_index(&run[0])]);
            for (index, value) in run {
                std::mem::swap(&mut chunk[*index as usize % CHUNK_LENGTH], value);
            }
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.chunks.iter().flat_map(|chunk| chunk.iter()).take(self.length as usize)
    }
}

impl<T> Index<u32> for CowVec<T> {
    type Output = T;

    fn index(&self, index: u32) -> &T {
        debug_assert!(index < self.length);
        &self.chunks[index as usize / CHUNK_LENGTH][index as usize % CHUNK_LENGTH]
    }
}

impl<T: Copy + BorshSerialize> BorshSerialize for CowVec<T> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.length.serialize(writer)?;
        self.iter().try_for_each(|value| value.serialize(writer))
    }
}

impl<T: Copy + BorshDeserialize> BorshDeserialize for CowVec<T> {
    /// Allocates as it reads, so a damaged length cannot exhaust memory.
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut values = Self::default();
        let mut buffer = Vec::with_capacity(CHUNK_LENGTH);
        let length = u32::deserialize_reader(reader)?;
        while values.length < length {
            buffer.clear();
            for _ in (values.length..length).take(CHUNK_LENGTH) {
                buffer.push(T::deserialize_reader(reader)?);
            }
            values.extend_from_slice(&buffer);
        }
        Ok(values)
    }
}
