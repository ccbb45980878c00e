//! The data directory: its manifest, lock and file names, and atomic file replacement.

use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{ChainContext, ChainId, ValidatorIndex, decode};

use crate::error::{IoContext, Result, StorageError};
use crate::frame::Salt;
use crate::index::INDEX_FILE;
use crate::sectors::read_file;

/// It must increase in each release that can write anything that the previous one cannot read.
/// Opening raises both manifests to it before any other write, so older releases refuse the directory.
pub const FORMAT_VERSION: u32 = 5;

const MANIFEST_FILE: &str = "manifest";
/// Without the salt no other file is readable, so the manifest is stored twice.
const MANIFEST_COPY_FILE: &str = "data/manifest";
const MANIFEST_MAGIC: [u8; 8] = *b"DALTONDB";
const MANIFEST_SALT: Salt = Salt(0);
const MAX_MANIFEST_BYTES: u64 = 4096;
/// Present from before the first other file is created until the manifest is durable.
const CREATION_MARKER_FILE: &str = "creating";
const TEMPORARY_FILE: &str = "incomplete.tmp";
pub const DATA_DIRECTORY: &str = "data";
pub const WAL_DIRECTORY: &str = "wal";
pub const SNAPSHOT_DIRECTORY: &str = "snapshots";
/// Holds the binaries of scheduled upgrades. It can exist before the data directory is created.
pub const RELEASE_DIRECTORY: &str = "releases";

#[derive(Clone, Debug)]
pub struct StorageConfig {
    pub directory: PathBuf,
    pub context: Arc<ChainContext>,
    /// The directory is bound to the index, which a key rotation keeps.
    pub validator: ValidatorIndex,
    /// The size at which a data log segment ends. It bounds the bytes that recovery scans.
    pub segment_bytes: u64,
    /// The queued bytes of one log at which an append blocks.
    pub queue_bytes: usize,
    /// Emulates a slower disk: each sync of a log takes this much longer.
    pub extra_sync_latency: Duration,
    /// Each writer thread calls this first.
    pub initialize_thread: fn(),
}

impl StorageConfig {
    pub fn new(
        directory: impl Into<PathBuf>,
        context: Arc<ChainContext>,
        validator: ValidatorIndex,
    ) -> Self {
        let directory = directory.into();
        Self {
            directory,
            context,
            validator,
            segment_bytes: 64 << 20,
            queue_bytes: 64 << 20,
            extra_sync_latency: Duration::ZERO,
            initialize_thread: || {},
        }
    }
}

#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
struct Manifest {
    magic: [u8; 8],
    version: u32,
    chain_id: ChainId,
    validator: ValidatorIndex,
    salt: Salt,
}

/// A data directory that this process has locked.
pub struct Directory {
    pub config: StorageConfig,
    pub salt: Salt,
    lock: File,
}

impl Directory {
    /// Creates the subdirectories. The directory cannot be opened until [`Self::finish_creation`].
    pub fn create(config: &StorageConfig) -> Result<Self> {
        let root = &config.directory;
        fs::create_dir_all(root).add_context("create", root)?;
        let lock = lock_directory(root)?;
        let directory = Self { config: config.clone(), salt: Salt(rand::random()), lock };
        let marker_path = root.join(CREATION_MARKER_FILE);
        check_empty(root)?;
        File::create(&marker_path).add_context("create", &marker_path)?;
        sync_path(root)?;
        for name in [DATA_DIRECTORY, WAL_DIRECTORY, SNAPSHOT_DIRECTORY] {
            let path = root.join(name);
            recreate_directory(&path)?;
        }
        sync_path(&root.join(".."))?;
        Ok(directory)
    }

    pub fn finish_creation(&self) -> Result<()> {
        self.write_manifests()?;
        self.remove_creation_marker()
    }

    fn remove_creation_marker(&self) -> Result<()> {
        let marker_path = self.get_path(CREATION_MARKER_FILE);
        match fs::remove_file(&marker_path).add_context("remove", &marker_path) {
            Ok(()) | Err(StorageError::MissingFile(_)) => sync_path(&self.config.directory),
            Err(error) => Err(error),
        }
    }

    fn write_manifests(&self) -> Result<()> {
        let manifest = Manifest {
            magic: MANIFEST_MAGIC,
            version: FORMAT_VERSION,
            chain_id: self.config.context.chain_id,
            validator: self.config.validator,
            salt: self.salt,
        };
        let bytes = MANIFEST_SALT.encode_checked(&manifest);
        write_atomically(&self.get_path(MANIFEST_COPY_FILE), &bytes)?;
        write_atomically(&self.get_path(MANIFEST_FILE), &bytes)
    }

    pub fn open(config: &StorageConfig) -> Result<Self> {
        let path = config.directory.clone();
        let CheckedManifest { manifest, needs_repair, needs_upgrade } = check_manifests(config)?;
        let lock = lock_directory(&path)?;
        let directory = Self { config: config.clone(), salt: manifest.salt, lock };
        for name in [DATA_DIRECTORY, SNAPSHOT_DIRECTORY] {
            if read_file_size(&path.join(name))?.is_none() {
                recreate_directory(&path.join(name))?;
            }
        }
        if needs_repair {
            tracing::warn!(path = %path.display(), "restoring a damaged manifest from its copy");
        }
        if needs_repair || needs_upgrade {
            directory.write_manifests()?;
        }
        directory.remove_creation_marker()?;
        Ok(directory)
    }

    /// Takes no lock and writes nothing.
    pub fn open_unlocked(config: &StorageConfig) -> Result<Self> {
        let (salt, path) = (check_manifests(config)?.manifest.salt, &config.directory);
        Ok(Self { config: config.clone(), salt, lock: File::open(path).add_context("open", path)? })
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.config.directory.join(name)
    }

    /// Returns the content of a file with a checksum, or `None` if there is no such file.
    pub fn read_checked_file(&self, name: &str) -> Result<Option<Vec<u8>>> {
        match read_checked_value(&self.get_path(name), self.salt) {
            Err(StorageError::MissingFile(_)) => Ok(None),
            result => result.map(Some),
        }
    }

    pub fn get_numbered_path(&self, subdirectory: &str, number: u64) -> PathBuf {
        self.get_path(subdirectory).join(format!("{number:012}"))
    }

    /// Calls `visit_number` for each numbered file, in no particular order.
    pub fn visit_numbered_files(
        &self,
        subdirectory: &str,
        mut visit_number: impl FnMut(u64),
    ) -> Result<()> {
        let path = self.get_path(subdirectory);
        for entry in fs::read_dir(&path).add_context("list", &path)? {
            let name = entry.add_context("list", &path)?.file_name();
            if let Some(number) = name.to_str().and_then(|name| name.parse().ok()) {
                visit_number(number);
            }
        }
        Ok(())
    }

    pub fn find_last_segment(&self) -> Result<u64> {
        let mut last_segment = 0;
        self.visit_numbered_files(DATA_DIRECTORY, |segment| {
            last_segment = last_segment.max(segment)
        })?;
        Ok(last_segment)
    }

    pub fn get_free_bytes(&self) -> Result<u64> {
        read_free_bytes(&self.config.directory)
    }
}

struct CheckedManifest {
    manifest: Manifest,
    needs_repair: bool,
    needs_upgrade: bool,
}

fn check_manifests(config: &StorageConfig) -> Result<CheckedManifest> {
    let path = config.directory.clone();
    if is_creation_interrupted(&path)? {
        return Err(StorageError::NotInitialized(path));
    }
    let copies =
        [read_manifest(&path.join(MANIFEST_FILE))?, read_manifest(&path.join(MANIFEST_COPY_FILE))?];
    let needs_repair = copies.iter().any(Result::is_err);
    let needs_upgrade = copies.iter().flatten().any(|copy| copy.version < FORMAT_VERSION);
    let manifest = match copies {
        // The versions differ after an interrupted upgrade.
        [Ok(first), Ok(second)] if first != (Manifest { version: first.version, ..second }) => {
            let detail = format!("it differs from {MANIFEST_COPY_FILE}");
            return Err(StorageError::from_corruption(&path.join(MANIFEST_FILE), 0, detail));
        }
        [Err(StorageError::MissingFile(_)), Err(StorageError::MissingFile(_))] => {
            return Err(StorageError::NotInitialized(path));
        }
        [Ok(manifest), _] | [_, Ok(manifest)] => manifest,
        [Err(error), _] => return Err(error),
    };
    let (found, expected) = (manifest.chain_id, config.context.chain_id);
    if found != expected {
        return Err(StorageError::WrongChain { path, found, expected });
    }
    let (found, expected) = (manifest.validator, config.validator);
    if found != expected {
        return Err(StorageError::WrongValidator { path, found, expected });
    }
    Ok(CheckedManifest { manifest, needs_repair, needs_upgrade })
}

/// Accepts the files of an interrupted creation.
fn check_empty(root: &Path) -> Result<()> {
    let was_interrupted = is_creation_interrupted(root)?;
    for entry in fs::read_dir(root).add_context("list", root)? {
        let name = entry.add_context("list", root)?.file_name();
        // The root of a new file system holds `lost+found`.
        if name != "lost+found" && name != RELEASE_DIRECTORY && !was_interrupted {
            return Err(StorageError::NotEmpty(root.to_owned()));
        }
    }
    Ok(())
}

/// Fails if the data directory can neither be opened nor created. It takes no lock and writes nothing.
pub fn check_directory(config: &StorageConfig) -> Result<()> {
    match check_manifests(config) {
        Err(StorageError::NotInitialized(root)) => {
            read_file_size(&root)?.map_or(Ok(()), |_| check_empty(&root))
        }
        result => result.map(drop),
    }
}

/// Returns whether opening the data directory `root` would make an earlier release refuse it.
pub fn has_earlier_format(root: &Path) -> bool {
    matches!(read_manifest(&root.join(MANIFEST_FILE)), Ok(Ok(it)) if it.version < FORMAT_VERSION)
}

/// Returns the index that the data directory `root` is bound to, if it has a readable manifest.
pub fn read_validator_index(root: &Path) -> Option<ValidatorIndex> {
    let read_index = |name| Some(read_manifest(&root.join(name)).ok()?.ok()?.validator);
    [MANIFEST_FILE, MANIFEST_COPY_FILE].into_iter().find_map(read_index)
}

/// Returns the space that an unprivileged process can use on the file system of `path`.
pub fn read_free_bytes(path: &Path) -> Result<u64> {
    let status = rustix::fs::statvfs(path).add_context("stat", path)?;
    Ok(status.f_bavail.saturating_mul(status.f_frsize))
}

impl Drop for Directory {
    fn drop(&mut self) {
        // Closing is not enough while a forked child holds a copy of the descriptor.
        let _ = self.lock.unlock();
    }
}

fn lock_directory(path: &Path) -> Result<File> {
    let file = File::open(path).add_context("open", path)?;
    match file.try_lock() {
        Ok(()) => Ok(file),
        Err(TryLockError::WouldBlock) => Err(StorageError::Locked(path.to_owned())),
        Err(TryLockError::Error(error)) => Err(error).add_context("lock", path),
    }
}

/// Returns `None` if nothing is at `path`. Unlike [`Path::exists`], it reports other errors.
pub fn read_file_size(path: &Path) -> Result<Option<u64>> {
    match fs::metadata(path).add_context("stat", path) {
        Err(StorageError::MissingFile(_)) => Ok(None),
        result => Ok(Some(result?.len())),
    }
}

/// Releases through 0.3.0 can leave the marker in a directory that they go on to use. So it does
/// not count beside indexed blocks.
fn is_creation_interrupted(root: &Path) -> Result<bool> {
    let read_size = |name| read_file_size(&root.join(name));
    Ok(read_size(CREATION_MARKER_FILE)?.is_some()
        && read_size(MANIFEST_FILE)?.is_none()
        && read_size(INDEX_FILE)?.unwrap_or(0) == 0)
}

/// Reads a file that holds the result of [`Salt::encode_checked`].
pub fn read_checked_value<T: BorshDeserialize>(path: &Path, salt: Salt) -> Result<T> {
    let bytes = read_file(path, u64::MAX)?;
    let content = salt.strip_checksum(&bytes);
    decode(content.ok_or_else(|| StorageError::from_corruption(path, 0, "the checksum fails"))?)
        .map_err(|error| StorageError::from_unknown_format(path, 0, error))
}

/// An inner error is damage, which the other copy may repair. An outer one forbids opening.
fn read_manifest(path: &Path) -> Result<Result<Manifest>> {
    let bytes = match read_file(path, MAX_MANIFEST_BYTES) {
        Err(error) if error.is_damage() => return Ok(Err(error)),
        result => result?,
    };
    match <([u8; 8], u32)>::deserialize(&mut &bytes[..]) {
        Ok((MANIFEST_MAGIC, found)) if !(1..=FORMAT_VERSION).contains(&found) => {
            let error = StorageError::UnsupportedVersion { path: path.to_owned(), found };
            if MANIFEST_SALT.strip_checksum(&bytes).is_some() { Err(error) } else { Ok(Err(error)) }
        }
        _ => Ok(MANIFEST_SALT
            .decode_checked(&bytes)
            .ok_or_else(|| StorageError::from_corruption(path, 0, "the manifest is invalid"))),
    }
}

/// Leaves an empty directory at `path`. A crash leaves the whole old content or none of it.
pub fn recreate_directory(path: &Path) -> Result<()> {
    remove_directory(path)?;
    fs::create_dir(path).add_context("create", path)?;
    sync_path(path.parent().expect("the path is inside the data directory"))
}

/// Durably removes the directory at `path`, if any. A crash leaves all of it or nothing at `path`.
pub fn remove_directory(path: &Path) -> Result<()> {
    let discarded_path = path.with_extension("discarded");
    let remove_discarded =
        || match fs::remove_dir_all(&discarded_path).add_context("remove", &discarded_path) {
            Err(StorageError::MissingFile(_)) => Ok(()),
            result => result,
        };
    if read_file_size(path)?.is_some() {
        remove_discarded()?;
        fs::rename(path, &discarded_path).add_context("rename", path)?;
        sync_path(path.parent().expect("the path is inside the data directory"))?;
    }
    remove_discarded()
}

/// Syncs a file or a directory.
pub fn sync_path(path: &Path) -> Result<()> {
    File::open(path).and_then(|file| file.sync_all()).add_context("sync", path)
}

/// Durably replaces `path` with the file that `write_file` fills; a crash leaves the old or the
/// new file. Calls for one directory must not overlap: they share one temporary name, so that
/// crashes cannot accumulate temporary files.
pub fn replace_file<T>(path: &Path, write_file: impl FnOnce(&Path) -> Result<T>) -> Result<T> {
    let temporary_path = path.with_file_name(TEMPORARY_FILE);
    File::create(&temporary_path).add_context("create", &temporary_path)?;
    let output = write_file(&temporary_path).inspect_err(|_| {
        // The cause may be a full disk. If removal fails too, the next call truncates the file.
        let _ = fs::remove_file(&temporary_path);
    })?;
    sync_path(&temporary_path)?;
    fs::rename(&temporary_path, path).add_context("rename to", path)?;
    sync_path(path.parent().expect("the path is inside the data directory"))?;
    Ok(output)
}

pub fn write_atomically(path: &Path, bytes: &[u8]) -> Result<()> {
    replace_file(path, |path| fs::write(path, bytes).add_context("write", path))
}
