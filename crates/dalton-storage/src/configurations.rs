//! The proofs of configuration changes, one file each. They authenticate themselves, and other
//! validators can replace them, so they have no checksum.

use std::fs;
use std::path::{Path, PathBuf};

use dalton_types::{CertifiedHeader, ConfigurationProof, decode, encode};

use crate::directory::{Directory, sync_path, write_atomically};
use crate::error::{IoContext, Result};

const CONFIGURATION_DIRECTORY: &str = "configurations";
/// Another thread writes these, and a directory has only one temporary file.
const ANCESTRY_DIRECTORY: &str = "ancestries";

fn get_path(root: &Path, number: u64) -> PathBuf {
    root.join(CONFIGURATION_DIRECTORY).join(format!("{number:012}"))
}

/// Returns the unverified proofs in the data directory `root`, up to the first unreadable one.
///
/// It takes no lock, because the proofs determine the index with which to open the directory.
pub fn read_configuration_proofs(root: &Path) -> Vec<ConfigurationProof> {
    (1..).map_while(|number| decode(&fs::read(get_path(root, number)).ok()?).ok()).collect()
}

pub(crate) fn write_proof(directory: &Directory, proof: &ConfigurationProof) -> Result<()> {
    let root = &directory.config.directory;
    write_file(root, &get_path(root, proof.configuration.number), &encode(proof))
}

fn get_ancestry_path(root: &Path, configuration_number: u64) -> PathBuf {
    root.join(ANCESTRY_DIRECTORY).join(format!("{configuration_number:012}"))
}

/// Returns the unverified blocks below the recovery that ends a configuration.
pub fn read_ancestry(root: &Path, configuration_number: u64) -> Option<Vec<CertifiedHeader>> {
    decode(&fs::read(get_ancestry_path(root, configuration_number)).ok()?).ok()
}

/// The caller must hold the lock of the data directory `root`.
pub fn write_ancestry(
    root: &Path,
    configuration_number: u64,
    ancestry: &[CertifiedHeader],
) -> Result<()> {
    write_file(root, &get_ancestry_path(root, configuration_number), &encode(ancestry))
}

fn write_file(root: &Path, path: &Path, bytes: &[u8]) -> Result<()> {
    let parent = path.with_file_name("");
    fs::create_dir_all(&parent).add_context("create", &parent)?;
    sync_path(root)?;
    write_atomically(path, bytes)
}
