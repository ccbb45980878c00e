//! The directory with a node's binaries.
//!
//! Each is `RELEASE-DIGEST/dalton`, with the BLAKE3 digest of the file. Symbolic links name its role:
//!
//! | Link | Binary |
//! | --- | --- |
//! | `staged` | Runs after the next switch |
//! | `current` | That of the last switch. An earlier binary that is started executes it |
//! | `previous` | The one that ran when `staged` appeared. It runs if a later release is installed early |

use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, PermissionsExt, symlink};
use std::path::{Path, PathBuf};

use dalton_storage::RELEASE_DIRECTORY;
use dalton_types::{ChainContext, Digest, Release};
use rustix::fs::{Access, Mode};

use super::{Successor, UpgradeError, describe_io_error, get_running_release};
use crate::NodeError;

pub(super) const STAGED_LINK: &str = "staged";
const CURRENT_LINK: &str = "current";
const PREVIOUS_LINK: &str = "previous";
const BINARY_FILE: &str = "dalton";
const TEMPORARY_LINK: &str = "link.tmp";
/// Holds a binary while it is copied and checked. Its lock admits one at a time.
const INCOMING_DIRECTORY: &str = "incoming";

#[derive(Clone)]
pub struct ReleaseStore {
    directory: PathBuf,
}

#[derive(Clone, PartialEq, Eq)]
pub(super) struct StoredBinary {
    pub release: Release,
    digest: Digest,
    pub path: PathBuf,
}

impl ReleaseStore {
    pub fn in_data_directory(data_directory: &Path) -> Self {
        Self { directory: data_directory.join(RELEASE_DIRECTORY) }
    }

    /// Calls `run_node` if this binary is the one to run. Returns the process that must replace this
    /// one, or `None` after a clean stop.
    pub fn run_release(
        &self,
        run_node: impl FnOnce() -> Result<(), NodeError>,
    ) -> Result<Option<Successor>, NodeError> {
        let (binary, handover) = match self.select_other_binary() {
            Some(binary) => (binary, None),
            None => match run_node() {
                Err(NodeError::ReleaseRequired { release, handover }) => {
                    (self.activate_release(release)?, handover)
                }
                result => return result.map(|()| None),
            },
        };
        binary.verify_file()?;
        tracing::info!(release = %binary.release, path = %binary.path.display(), "switching release");
        Ok(Some(Successor::new(binary.path, handover.as_deref())))
    }

    /// Repeats this command with the binary that runs the node, unless that is this one. Only that
    /// release may read the node's config file and change its data.
    pub fn execute_node_release(&self) -> Result<(), NodeError> {
        Ok(self.run_release(|| Ok(()))?.map_or(Ok(()), Successor::replace_process)?)
    }

    /// Copies `source` into the store, and stages the copy if `check_binary` returns its release. A
    /// binary of the current release replaces that one instead.
    pub fn stage_binary<E: From<UpgradeError>>(
        &self,
        source: &Path,
        check_binary: impl FnOnce(&Path) -> Result<Release, E>,
    ) -> Result<Digest, E> {
        self.insert_binary(source, check_binary, |release| {
            let is_current = self.find_release(CURRENT_LINK) == Some(release);
            if is_current { CURRENT_LINK } else { STAGED_LINK }
        })
    }

    /// Returns the release that was staged.
    pub fn remove_staged(&self) -> Result<Option<Release>, UpgradeError> {
        let Some(release) = self.find_release(STAGED_LINK) else { return Ok(None) };
        self.change_links(|| {
            [STAGED_LINK, PREVIOUS_LINK].into_iter().try_for_each(|link| self.remove_link(link))
        })?;
        Ok(Some(release))
    }

    pub(super) fn retain_running_binary(&self) -> Result<(), UpgradeError> {
        let release = get_running_release();
        if self.find_release(PREVIOUS_LINK) == Some(release) {
            return Ok(());
        }
        // Unlike the binary's path, this link survives a package upgrade.
        self.insert_binary(Path::new("/proc/self/exe"), |_| Ok(release), |_| PREVIOUS_LINK)
            .map(drop)
    }

    /// Makes the staged binary current if it is of the running release, and `context` is after the
    /// switch to that. An earlier binary cannot learn of the switch from this release's files.
    pub fn record_switch(&self, context: &ChainContext) {
        let running = get_running_release();
        if [context.parameters.release, self.find_release(STAGED_LINK)] == [Some(running); 2]
            && let Err(error) = self.activate_release(running)
        {
            tracing::warn!(%error, "an earlier release will not start this one");
        }
    }

    /// Returns whether the last switch was to the running release.
    pub fn has_switched(&self) -> bool {
        self.find_release(CURRENT_LINK) == Some(get_running_release())
    }

    pub(super) fn find_binary(&self, link: &str) -> Option<StoredBinary> {
        let name = fs::read_link(self.directory.join(link)).ok()?;
        let (release, digest) = name.to_str()?.split_once('-')?;
        let path = self.directory.join(&name).join(BINARY_FILE);
        Some(StoredBinary { release: release.parse().ok()?, digest: digest.parse().ok()?, path })
    }

    fn find_release(&self, link: &str) -> Option<Release> {
        Some(self.find_binary(link)?.release)
    }

    fn select_other_binary(&self) -> Option<StoredBinary> {
        let running = get_running_release();
        let staged = self.find_release(STAGED_LINK);
        // The switch removes `previous`. Only a patch of that release can replace it earlier.
        let is_early = |previous: Release| {
            staged.is_some_and(|it| it == running || previous.0[..2] < running.0[..2])
        };
        let previous = self
            .find_binary(PREVIOUS_LINK)
            .filter(|it| it.release < running && is_early(it.release));
        self.find_binary(CURRENT_LINK).filter(|it| it.release > running).or_else(|| {
            previous.inspect(|StoredBinary { release, .. }| {
                tracing::warn!(
                    "release {release} runs until the switch; to run release {running} on a halted \
                     chain, first run `dalton node stage --remove` on every validator"
                )
            })
        })
    }

    fn activate_release(&self, release: Release) -> Result<StoredBinary, UpgradeError> {
        if self.directory.exists() {
            self.change_links(|| {
                if self.find_release(STAGED_LINK) == Some(release) {
                    fs::rename(
                        self.directory.join(STAGED_LINK),
                        self.directory.join(CURRENT_LINK),
                    )?;
                }
                self.remove_link(PREVIOUS_LINK)
            })?;
        }
        let binary = self.find_binary(CURRENT_LINK).filter(|binary| binary.release == release);
        binary.ok_or(UpgradeError::NotStaged(release))
    }

    fn insert_binary<E: From<UpgradeError>>(
        &self,
        source: &Path,
        check_binary: impl FnOnce(&Path) -> Result<Release, E>,
        select_link: impl FnOnce(Release) -> &'static str,
    ) -> Result<Digest, E> {
        let incoming = self.directory.join(INCOMING_DIRECTORY);
        check_user(&incoming)?;
        fs::create_dir_all(&incoming).map_err(describe_io_error("create", &incoming))?;
        let _lock = lock_directory(&incoming).map_err(describe_io_error("lock", &incoming))?;
        let path = incoming.join(BINARY_FILE);
        let insert_copy = || {
            let digest = copy_binary(source, &path).map_err(describe_io_error("copy", source))?;
            let release = check_binary(&path)?;
            self.change_links(|| {
                let name = format!("{release}-{digest}");
                let directory = self.directory.join(&name);
                fs::create_dir_all(&directory)?;
                fs::rename(&path, directory.join(BINARY_FILE))?;
                for directory in [&directory, &self.directory, &self.directory.join("..")] {
                    File::open(directory)?.sync_all()?;
                }
                let temporary_link = self.directory.join(TEMPORARY_LINK);
                self.remove_link(TEMPORARY_LINK)?;
                symlink(name, &temporary_link)?;
                fs::rename(temporary_link, self.directory.join(select_link(release)))
            })?;
            Ok(digest)
        };
        insert_copy().inspect_err(|_| drop(fs::remove_file(&path)))
    }

    fn remove_link(&self, link: &str) -> io::Result<()> {
        remove_file_if_present(&self.directory.join(link))
    }

    /// Applies `change` exclusively and durably, and deletes the binaries that no link names.
    fn change_links(&self, change: impl FnOnce() -> io::Result<()>) -> Result<(), UpgradeError> {
        check_user(&self.directory)?;
        let apply_change = || {
            let lock = lock_directory(&self.directory)?;
            change()?;
            lock.sync_all()?;
            let linked = [STAGED_LINK, CURRENT_LINK, PREVIOUS_LINK]
                .map(|link| fs::read_link(self.directory.join(link)).unwrap_or_default());
            for entry in fs::read_dir(&self.directory)? {
                let name = PathBuf::from(entry?.file_name());
                let digest = name.to_str().and_then(|name| name.split_once('-')?.1.parse().ok());
                if matches!(digest, Some(Digest(_))) && !linked.contains(&name) {
                    // An unused binary only takes space, and the next change tries again.
                    let _ = fs::remove_dir_all(self.directory.join(name));
                }
            }
            Ok(())
        };
        apply_change().map_err(describe_io_error("update", &self.directory))
    }
}

impl StoredBinary {
    /// Checks that the file is the one that was staged, and that this process may execute it.
    pub fn verify_file(&self) -> Result<(), UpgradeError> {
        let Self { release, digest, path } = self.clone();
        check_user(&path)?;
        let access = rustix::fs::access(&path, Access::EXEC_OK).map_err(io::Error::from);
        let cause = match access.and_then(|()| hash_file(&path)) {
            Ok(found) if found == digest => return Ok(()),
            Ok(_) => io::Error::other("its content has changed"),
            Err(cause) => cause,
        };
        Err(UpgradeError::UnusableBinary { release, path, cause })
    }
}

/// The node's process writes the manifest, so that file shows its user.
pub fn check_data_directory_user(data_directory: &Path) -> Result<(), UpgradeError> {
    check_user(&data_directory.join("manifest"))
}

/// Root must neither execute what another user can replace, nor leave files that the node cannot read.
fn check_user(path: &Path) -> Result<(), UpgradeError> {
    if !rustix::process::geteuid().is_root() {
        return Ok(());
    }
    let path = std::path::absolute(path).map_err(describe_io_error("resolve", path))?;
    find_unprotected_component(&path).map_or(Ok(()), |path| Err(UpgradeError::WrongUser { path }))
}

/// Returns a file or directory in the resolution of `path` that a user other than root can change.
fn find_unprotected_component(path: &Path) -> Option<PathBuf> {
    path.ancestors().find_map(|component| {
        let metadata = component.symlink_metadata().ok()?;
        let mode = Mode::from_raw_mode(metadata.mode());
        let is_shared = mode.intersects(Mode::WGRP | Mode::WOTH)
            && !(metadata.is_dir() && mode.contains(Mode::SVTX));
        match fs::read_link(component) {
            // A dangling or cyclic link is refused by its mode, 0777.
            Ok(target) if metadata.uid() == 0 && component.exists() => {
                find_unprotected_component(&component.with_file_name("").join(target))
            }
            _ => (metadata.uid() != 0 || is_shared).then(|| component.to_owned()),
        }
    })
}

fn lock_directory(path: &Path) -> io::Result<File> {
    let directory = File::open(path)?;
    directory.lock().map(|()| directory)
}

fn remove_file_if_present(path: &Path) -> io::Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

fn copy_binary(source: &Path, target: &Path) -> io::Result<Digest> {
    // The check of an interrupted command may still be executing an earlier copy.
    remove_file_if_present(target)?;
    fs::copy(source, target)?;
    fs::set_permissions(target, Permissions::from_mode(0o755))?;
    File::open(target)?.sync_all()?;
    hash_file(target)
}

fn hash_file(path: &Path) -> io::Result<Digest> {
    Ok(Digest(blake3::Hasher::new().update_reader(File::open(path)?)?.finalize().into()))
}
