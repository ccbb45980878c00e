//! The validator's shares of the sealing keys: an opaque value that only its owner may read.

use std::fs::{self, DirBuilder, Permissions};
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::sync::Arc;

use dalton_types::DecodeError;
use zeroize::Zeroizing;

use crate::directory::{Directory, replace_file, sync_path};
use crate::error::{IoContext, Result, StorageError};

const SECRETS_DIRECTORY: &str = "sealing";
const SECRETS_FILE: &str = "sealing/secrets";

/// Its methods block on disk I/O. Only one thread may write.
pub struct SecretStore {
    pub(crate) directory: Arc<Directory>,
}

impl SecretStore {
    /// Durably replaces the secrets, and leaves no file with the old ones.
    pub fn write_secrets(&self, secrets: &[u8]) -> Result<()> {
        let parent = self.directory.get_path(SECRETS_DIRECTORY);
        if !parent.exists() {
            DirBuilder::new().mode(0o700).create(&parent).add_context("create", &parent)?;
            sync_path(&self.directory.get_path("."))?;
        }
        let bytes = Zeroizing::new(self.directory.salt.encode_checked(secrets));
        replace_file(&self.directory.get_path(SECRETS_FILE), |path| {
            fs::set_permissions(path, Permissions::from_mode(0o600))
                .and_then(|()| fs::write(path, &*bytes))
                .add_context("write", path)
        })
    }

    /// Returns `None` if no secrets have been written.
    pub fn read_secrets<T>(
        &self,
        decode_secrets: impl FnOnce(&[u8]) -> std::result::Result<T, DecodeError>,
    ) -> Result<Option<T>> {
        let bytes = self.directory.read_checked_file(SECRETS_FILE)?.map(Zeroizing::new);
        bytes.map(|bytes| decode_secrets(&bytes)).transpose().map_err(|error| {
            StorageError::from_unknown_format(&self.directory.get_path(SECRETS_FILE), 0, error)
        })
    }
}
