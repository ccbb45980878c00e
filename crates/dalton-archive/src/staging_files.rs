//! The files `NAME#N` that interrupted writes leave in a directory store. Its listings omit them.

use std::path::Path;
use std::time::Duration;
use std::{fs, io};

use walkdir::{DirEntry, WalkDir};

use crate::Store;
use crate::layout::{DIRECTORY_PREFIXES, get_root_path};
use crate::store::{Backend, run_blocking};

/// A younger file can belong to another writer.
pub const MIN_STAGING_FILE_AGE: Duration = Duration::from_secs(3600);

impl Store {
    /// Deletes the staging files that have not changed for [`MIN_STAGING_FILE_AGE`].
    pub async fn delete_staging_files(&self) -> io::Result<()> {
        let Backend::Directory(directory) = self.backend.clone() else { return Ok(()) };
        run_blocking(move || delete_old_files(&directory)).await
    }
}

fn delete_old_files(directory: &Path) -> io::Result<()> {
    let is_of_archive = |entry: &DirEntry| {
        entry.depth() != 1
            || DIRECTORY_PREFIXES.iter().any(|prefix| entry.file_name() == *prefix)
            || parse_staged_name(entry) == Some(get_root_path().as_ref())
    };
    let delete_if_old = |entry: walkdir::Result<DirEntry>| -> io::Result<()> {
        let entry = entry?;
        if entry.file_type().is_file()
            && parse_staged_name(&entry).is_some()
            && entry.metadata()?.modified()?.elapsed().is_ok_and(|age| age >= MIN_STAGING_FILE_AGE)
        {
            fs::remove_file(entry.path())?;
            tracing::info!(path = %entry.path().display(), "deleted an interrupted write's file");
        }
        Ok(())
    };
    let results =
        WalkDir::new(directory).into_iter().filter_entry(is_of_archive).map(delete_if_old);
    // Writers rename and delete files meanwhile. No error ends the walk.
    let errors = results.filter_map(Result::err);
    errors.filter(|error| error.kind() != io::ErrorKind::NotFound).last().map_or(Ok(()), Err)
}

fn parse_staged_name(entry: &DirEntry) -> Option<&str> {
    let (name, suffix) = entry.file_name().to_str()?.split_once('#')?;
    suffix.parse::<u64>().is_ok().then_some(name)
}
