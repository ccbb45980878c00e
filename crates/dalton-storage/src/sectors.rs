//! Buffered I/O on files that may have unreadable sectors.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;

use rustix::io::Errno;

use crate::error::{IoContext, Result, StorageError};
use crate::frame::PAGE_BYTES;

pub fn is_device_error(error: &io::Error) -> bool {
    Errno::from_io_error(error) == Some(Errno::IO)
}

/// Returns the first `max_bytes` of a file. An unreadable sector is damage, unlike other errors.
pub fn read_file(path: &Path, max_bytes: u64) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    match File::open(path).add_context("open", path)?.take(max_bytes).read_to_end(&mut bytes) {
        Err(error) if is_device_error(&error) => {
            Err(StorageError::from_corruption(path, bytes.len() as u64, error))
        }
        result => result.map(|_| bytes).add_context("read", path),
    }
}

/// Writes `bytes`, and zeros over the rest of any unreadable page that they touch.
///
/// The kernel reads a page before it changes a part of it, so only a write of the whole page
/// reaches the device, which then replaces the sector.
pub fn overwrite_bytes_at(file: &impl FileExt, bytes: &[u8], offset: u64) -> io::Result<()> {
    match file.write_all_at(bytes, offset) {
        Err(error) if is_device_error(&error) => {}
        result => return result,
    }
    let first_offset = offset - offset % PAGE_BYTES as u64;
    for page_offset in (first_offset..offset + bytes.len() as u64).step_by(PAGE_BYTES) {
        if file
            .read_exact_at(&mut [0; PAGE_BYTES], page_offset)
            .is_err_and(|error| is_device_error(&error))
        {
            file.write_all_at(&[0; PAGE_BYTES], page_offset)?;
        }
    }
    file.write_all_at(bytes, offset)
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use super::*;

    /// A file behind the page cache. A page is `None` while its sector is unreadable.
    struct CachedFile(RefCell<Vec<Option<[u8; PAGE_BYTES]>>>);

    impl FileExt for CachedFile {
        fn read_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<usize> {
            let page = self.0.borrow()[offset as usize / PAGE_BYTES].ok_or(Errno::IO)?;
            (&page[offset as usize % PAGE_BYTES..]).read(bytes)
        }

        fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<usize> {
            let page = &mut self.0.borrow_mut()[offset as usize / PAGE_BYTES];
            let start = offset as usize % PAGE_BYTES;
            if start == 0 && bytes.len() >= PAGE_BYTES {
                *page = Some([0; PAGE_BYTES]);
            }
            io::Write::write(&mut &mut page.as_mut().ok_or(Errno::IO)?[start..], bytes)
        }
    }

    #[test]
    fn a_write_replaces_an_unreadable_page_and_keeps_the_other_pages() {
        let file = CachedFile(vec![Some([1; PAGE_BYTES]), None, None].into());
        overwrite_bytes_at(&file, &[2; 4], PAGE_BYTES as u64 - 2).unwrap();
        let mut bytes = [9; 6];
        file.read_exact_at(&mut bytes, PAGE_BYTES as u64 - 3).unwrap();
        assert_eq!((bytes, file.0.borrow()[2]), ([1, 2, 2, 2, 2, 0], None));
    }
}
