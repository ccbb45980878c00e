//! Append-only files of Borsh records, each of which is handed to the kernel in one write.
//!
//! A process writes only files that it has created, so a record that SIGKILL has torn is the last.

use std::fs::File;
use std::io::{self, BufReader, Read, Write};
use std::marker::PhantomData;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{decode, encode};

pub(super) struct RecordWriter<T>(File, PhantomData<T>);

impl<T: BorshSerialize> RecordWriter<T> {
    pub(super) fn create(path: &Path) -> Result<Self> {
        let file = File::create_new(path);
        Ok(Self(file.with_context(|| format!("cannot create {}", path.display()))?, PhantomData))
    }

    pub(super) fn append_record(&mut self, record: &T) -> io::Result<()> {
        self.0.write_all(&encode(&encode(record)))
    }
}

pub(super) struct RecordReader<T> {
    path: PathBuf,
    reader: BufReader<File>,
    record_type: PhantomData<T>,
}

impl<T> RecordReader<T> {
    pub(super) fn open(path: &Path) -> Result<Self> {
        let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
        Ok(Self { path: path.to_owned(), reader: BufReader::new(file), record_type: PhantomData })
    }

    /// Returns `None` at the end of the file, and at a record that is torn or still being written.
    fn read_bytes(&mut self) -> io::Result<Option<Vec<u8>>> {
        let mut prefix = [0; 4];
        match self.reader.read_exact(&mut prefix) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(None),
            result => result?,
        }
        let (length, mut bytes) = (u64::from(u32::from_le_bytes(prefix)), Vec::new());
        self.reader.by_ref().take(length).read_to_end(&mut bytes)?;
        Ok((bytes.len() as u64 == length).then_some(bytes))
    }
}

impl<T: BorshDeserialize> Iterator for RecordReader<T> {
    type Item = Result<T>;

    fn next(&mut self) -> Option<Result<T>> {
        let bytes = self.read_bytes().transpose()?;
        let record = bytes.map_err(anyhow::Error::from).and_then(|bytes| Ok(decode(&bytes)?));
        Some(record.with_context(|| format!("cannot read {}", self.path.display())))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reader_returns_every_complete_record_of_a_truncated_file() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("records");
        let mut writer = RecordWriter::create(&path).unwrap();
        [1_u64, 2].iter().for_each(|record| writer.append_record(record).unwrap());
        for length in (0..=24).rev() {
            writer.0.set_len(length).unwrap();
            let records: Vec<u64> =
                RecordReader::open(&path).unwrap().map(Result::unwrap).collect();
            assert_eq!(records, [1, 2][..length as usize / 12]);
        }
    }
}
