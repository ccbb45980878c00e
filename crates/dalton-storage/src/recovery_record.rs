//! What a validator keeps during a chain recovery: a small opaque value.

use std::fs;

use crate::Storage;
use crate::directory::{sync_path, write_atomically};
use crate::error::{IoContext, Result};

const RECORD_FILE: &str = "recovery";

/// These methods block until the change is durable.
impl Storage {
    pub fn write_recovery_record(&self, record: &[u8]) -> Result<()> {
        let bytes = self.directory.salt.encode_checked(record);
        write_atomically(&self.directory.get_path(RECORD_FILE), &bytes)
    }

    pub fn read_recovery_record(&self) -> Result<Option<Vec<u8>>> {
        self.directory.read_checked_file(RECORD_FILE)
    }

    pub fn remove_recovery_record(&self) -> Result<()> {
        let path = self.directory.get_path(RECORD_FILE);
        fs::remove_file(&path).add_context("remove", &path)?;
        sync_path(&self.directory.get_path("."))
    }
}
