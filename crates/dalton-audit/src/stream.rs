//! Writes and verifies an audit file of any size, with one block in memory at a time.

use std::io::{self, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::sync::Arc;

use dalton_types::{
    AuctionId, BlockContent, CertifiedHeader, ChainContext, ConfigurationChain, DecodeError, encode,
};

use crate::verifier::Verifier;
use crate::{Audit, AuditFileError, FileHeader, RefusedBid, extract_refused_bids, read_value};

/// Reverses an auction's blocks in temporary storage: they are fetched newest first, and the file
/// has them oldest first.
pub struct AuditSpool<Storage> {
    storage: Storage,
    /// The byte range of each block in `storage`, newest first.
    block_ranges: Vec<Range<u64>>,
    /// Newest first.
    refused_bids: Vec<RefusedBid>,
    last_header: Option<Arc<CertifiedHeader>>,
}

impl<Storage: Read + Write + Seek> AuditSpool<Storage> {
    pub fn new(storage: Storage) -> Self {
        Self { storage, block_ranges: Vec::new(), refused_bids: Vec::new(), last_header: None }
    }

    pub fn prepend_block(&mut self, mut block: BlockContent) -> io::Result<()> {
        self.last_header.get_or_insert_with(|| block.certified.clone());
        self.refused_bids.extend(extract_refused_bids(&mut block).into_iter().rev());
        let (start, bytes) = (self.storage.stream_position()?, encode(&block));
        self.block_ranges.push(start..start + bytes.len() as u64);
        self.storage.write_all(&bytes)
    }

    /// `chain` must know the configuration of the newest block.
    pub fn write_file(
        mut self,
        chain: &ConfigurationChain,
        auction_id: AuctionId,
        writer: &mut impl Write,
    ) -> io::Result<()> {
        let last_header = self.last_header.ok_or(AuditFileError::MissingResult);
        let hash = last_header.map_err(io::Error::other)?.get_configuration_hash();
        let header = FileHeader {
            chain_id: chain.get_latest().chain_id,
            auction_id,
            configurations: chain.find_proofs(hash).map_err(io::Error::other)?,
            refused_bids: self.refused_bids.into_iter().rev().collect(),
        };
        let block_count = u32::try_from(self.block_ranges.len()).map_err(io::Error::other)?;
        writer.write_all(&header.to_bytes())?;
        writer.write_all(&encode(&block_count))?;
        for range in self.block_ranges.into_iter().rev() {
            let mut bytes = vec![0; (range.end - range.start) as usize];
            self.storage.seek(SeekFrom::Start(range.start))?;
            self.storage.read_exact(&mut bytes)?;
            writer.write_all(&bytes)?;
        }
        Ok(())
    }
}

/// As [`crate::AuditFile::verify`], for the file in `reader`, which should be buffered. The outer
/// error is a failure of `reader`, which says nothing about the file's validity.
pub fn verify_stream(
    reader: impl Read,
    genesis_context: Arc<ChainContext>,
) -> io::Result<Result<Audit, AuditFileError>> {
    let mut reader = ErrorRecordingReader { reader, error: None };
    let result = verify_content(&mut reader, genesis_context);
    reader.error.map_or(Ok(result), Err)
}

fn verify_content(
    reader: &mut impl Read,
    genesis_context: Arc<ChainContext>,
) -> Result<Audit, AuditFileError> {
    let header = FileHeader::from_reader(reader)?;
    let mut verifier = Verifier::new(&header, genesis_context)?;
    for _ in 0..read_value::<u32>(reader)? {
        verifier.add_block(&read_value(reader)?)?;
    }
    if read_value::<u8>(reader).is_ok() {
        return Err(DecodeError("bytes follow the last block".to_owned()).into());
    }
    verifier.finish_audit()
}

/// Retains an error of `reader`, which the decoder would report as malformed input.
struct ErrorRecordingReader<Reader> {
    reader: Reader,
    error: Option<io::Error>,
}

impl<Reader: Read> Read for ErrorRecordingReader<Reader> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.reader.read(buffer).map_err(|error| match error.kind() {
            io::ErrorKind::Interrupted => error,
            _ => self.error.insert(error).kind().into(),
        })
    }
}
