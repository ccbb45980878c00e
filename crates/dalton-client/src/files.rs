//! The JSON files that clients and operators exchange: keys, genesis, certificates, endpoints,
//! and proposals of configuration updates with their approvals.
//!
//! A save is atomic and durable, and never replaces an existing file.

use std::collections::HashSet;
use std::fs::{File, Permissions};
use std::io::{self, Read, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use dalton_types::{
    Approval, CERTIFICATE_VERSION, CertifiedHeader, ChainContext, ConfigurationProof,
    ConfigurationUpdate, EventCertificate, GENESIS_VERSION, Genesis, GenesisError, InclusionProof,
    PrivateKey, PublicKey, Signer, Transaction, TransactionCertificate, ValidatorIndex,
};
use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

pub use crate::Endpoint;
use crate::InvalidAddress;
use crate::http_answer::convert_http_answer;

pub const KEY_FILE_VERSION: u8 = 1;
pub const ENDPOINTS_FILE_VERSION: u8 = 1;
pub const PROPOSAL_FILE_VERSION: u8 = 1;
pub const APPROVAL_FILE_VERSION: u8 = 1;
pub const MAX_FILE_BYTES: u64 = 256 << 20;

pub(crate) const PRIVATE_MODE: u32 = 0o600;
/// Reduced by the umask.
pub(crate) const PUBLIC_MODE: u32 = 0o666;

#[derive(Debug, thiserror::Error)]
#[error("{kind} file {}: {cause}", path.display())]
pub struct FileError {
    pub kind: &'static str,
    pub path: PathBuf,
    pub cause: FileErrorCause,
}

#[derive(Debug, thiserror::Error)]
pub enum FileErrorCause {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("it already exists; choose another path or remove it first")]
    AlreadyExists,
    #[error("it is larger than the limit of {MAX_FILE_BYTES} bytes")]
    TooLarge,
    #[error("it is not UTF-8 text; save it as UTF-8")]
    NotUtf8,
    #[error("invalid JSON content: {0}")]
    Json(#[from] serde_json::Error),
    #[error("version is {found}, but this release reads version {expected}")]
    UnsupportedVersion { found: u64, expected: u8 },
    #[error(
        "mode {mode:04o} gives other users access; run `chmod 600 {}`, or mount it with owner root \
         and mode 0440",
        path.display()
    )]
    InsecureMode { mode: u32, path: PathBuf },
    #[error("private_key must be 64 hexadecimal digits")]
    MalformedPrivateKey,
    #[error("private_key does not belong to public_key {0}")]
    KeyMismatch(PublicKey),
    #[error(transparent)]
    InvalidGenesis(#[from] GenesisError),
    #[error(
        "{0}. Get a current checkpoint from a source that you trust, use it as the genesis file, \
         and delete this directory"
    )]
    StoredCheckpoint(String),
    #[error("an address in line {line} is not the value of a field `address`")]
    MisplacedAddress { line: usize },
    #[error("validator {0} is listed more than once")]
    DuplicateEndpoint(ValidatorIndex),
    #[error(transparent)]
    InvalidAddress(#[from] InvalidAddress),
}

/// A certificate proves facts about an id. The transaction shows what that id stands for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "CertificateFields", into = "CertificateFields")]
pub struct CertificateFile {
    pub certificate: TransactionCertificate,
    pub transaction: Option<Transaction>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum AnyCertificate {
    Transaction(CertificateFile),
    Event(EventCertificate),
}

/// Spelled out, because serde's `flatten` does not support `deny_unknown_fields`.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct CertificateFields {
    version: u8,
    #[serde(skip_serializing_if = "Option::is_none")]
    transaction: Option<Transaction>,
    configurations: Arc<[ConfigurationProof]>,
    block: Arc<CertifiedHeader>,
    inclusion: InclusionProof,
}

impl From<CertificateFields> for CertificateFile {
    fn from(fields: CertificateFields) -> Self {
        let CertificateFields { version, transaction, configurations, block, inclusion } = fields;
        Self {
            certificate: TransactionCertificate { version, configurations, block, inclusion },
            transaction,
        }
    }
}

impl From<CertificateFile> for CertificateFields {
    fn from(file: CertificateFile) -> Self {
        let TransactionCertificate { version, configurations, block, inclusion } = file.certificate;
        Self { version, transaction: file.transaction, configurations, block, inclusion }
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct EndpointsFile {
    version: u8,
    endpoints: Vec<Endpoint>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct KeyFile<'a> {
    version: u8,
    public_key: PublicKey,
    /// The RFC 8032 seed. Borrowed, so that it is only in buffers that are erased.
    private_key: &'a str,
}

/// An update, with all that an approver needs to check it offline against the genesis file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ProposalFile {
    pub version: u8,
    pub update: ConfigurationUpdate,
    /// From genesis to the configuration that the update changes.
    pub configurations: Arc<[ConfigurationProof]>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ApprovalFile {
    version: u8,
    approval: Approval,
}

pub fn save_proposal(path: &Path, file: &ProposalFile) -> Result<(), FileError> {
    name_file("proposal", path, || save_json(path, PUBLIC_MODE, file))
}

/// Parses a proposal file, and verifies nothing in it.
pub fn load_proposal(path: &Path) -> Result<ProposalFile, FileError> {
    name_file("proposal", path, || load_json(path, PROPOSAL_FILE_VERSION))
}

pub fn save_approval(path: &Path, approval: Approval) -> Result<(), FileError> {
    let file = ApprovalFile { version: APPROVAL_FILE_VERSION, approval };
    name_file("approval", path, || save_json(path, PUBLIC_MODE, &file))
}

pub fn load_approval(path: &Path) -> Result<Approval, FileError> {
    name_file("approval", path, || {
        Ok(load_json::<ApprovalFile>(path, APPROVAL_FILE_VERSION)?.approval)
    })
}

/// Creates a key file that only its owner can read.
pub fn save_private_key(path: &Path, key: &PrivateKey) -> Result<(), FileError> {
    let private_key = &Zeroizing::new(hex::encode(key.get_seed()));
    let file = KeyFile { version: KEY_FILE_VERSION, public_key: key.get_public_key(), private_key };
    name_file("key", path, || save_json(path, PRIVATE_MODE, &file))
}

/// Refuses a file to which the group or other users have any access. `kind` names it in errors.
///
/// Root may let the group read a file that it provides to a service, as Kubernetes, systemd
/// credentials and `ssl-cert` do. If the service is root too, such a file must be read-only.
pub fn read_private_file(kind: &'static str, path: &Path) -> Result<Zeroizing<Vec<u8>>, FileError> {
    name_file(kind, path, || {
        let file = File::open(path)?;
        let metadata = file.metadata()?;
        let mode = metadata.mode() & 0o7777;
        let is_provided_by_root =
            metadata.uid() == 0 && (mode & 0o200 == 0 || !rustix::process::geteuid().is_root());
        let forbidden_bits = if is_provided_by_root { 0o037 } else { 0o077 };
        let bytes = Zeroizing::new(read_bytes(file)?);
        if mode & forbidden_bits != 0 {
            return Err(FileErrorCause::InsecureMode { mode, path: path.to_owned() });
        }
        Ok(bytes)
    })
}

/// Checks the permissions as [`read_private_file`] does.
pub fn load_private_key(path: &Path) -> Result<PrivateKey, FileError> {
    let bytes = read_private_file("key", path)?;
    name_file("key", path, || {
        let content: KeyFile = parse_json(&bytes, KEY_FILE_VERSION)?;
        let mut seed = Zeroizing::new([0; 32]);
        hex::decode_to_slice(content.private_key.trim(), &mut *seed)
            .map_err(|_| FileErrorCause::MalformedPrivateKey)?;
        let key = PrivateKey::from_seed(&seed);
        let is_consistent = key.get_public_key() == content.public_key;
        is_consistent.then_some(key).ok_or(FileErrorCause::KeyMismatch(content.public_key))
    })
}

/// Saves `genesis` only if it is valid.
pub fn save_genesis(path: &Path, genesis: &Genesis) -> Result<(), FileError> {
    name_file("genesis", path, || {
        genesis.create_context()?;
        genesis.check_keys()?;
        save_json(path, PUBLIC_MODE, genesis)
    })
}

/// Unlike [`save_genesis`], it accepts the keys that only an existing chain may have.
pub fn save_checkpoint(path: &Path, checkpoint: &Genesis) -> Result<(), FileError> {
    name_file("checkpoint", path, || save_json(path, PUBLIC_MODE, checkpoint))
}

/// Returns the validated configuration and the context of its epoch 0. The file can be a checkpoint.
pub fn load_genesis(path: &Path) -> Result<(Genesis, ChainContext), FileError> {
    name_file("genesis", path, || {
        let genesis: Genesis = load_json(path, GENESIS_VERSION)?;
        let context = genesis.create_context()?;
        Ok((genesis, context))
    })
}

pub fn save_certificate(path: &Path, file: &CertificateFile) -> Result<(), FileError> {
    name_file("certificate", path, || save_json(path, PUBLIC_MODE, file))
}

/// Parses a certificate file, and verifies nothing in it.
pub fn load_certificate(path: &Path) -> Result<CertificateFile, FileError> {
    name_file("certificate", path, || parse_json(&read_certificate(path)?, CERTIFICATE_VERSION))
}

/// The file can also be an answer of the HTTP API.
fn read_certificate(path: &Path) -> Result<Vec<u8>, FileErrorCause> {
    let bytes = read_bytes(File::open(path)?)?;
    let json = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes);
    let converted = serde_json::from_slice(json).ok().and_then(convert_http_answer);
    Ok(converted.map_or(bytes, |file| file.to_string().into()))
}

pub fn save_event_certificate(
    path: &Path,
    certificate: &EventCertificate,
) -> Result<(), FileError> {
    name_file("certificate", path, || save_json(path, PUBLIC_MODE, certificate))
}

/// Parses a certificate file of either kind, and verifies nothing in it.
pub fn load_any_certificate(path: &Path) -> Result<AnyCertificate, FileError> {
    #[derive(Deserialize)]
    struct Kind {
        event_proof: Option<IgnoredAny>,
    }
    name_file("certificate", path, || {
        let bytes = read_certificate(path)?;
        Ok(match parse_json::<Kind>(&bytes, CERTIFICATE_VERSION)?.event_proof {
            Some(_) => AnyCertificate::Event(parse_json(&bytes, CERTIFICATE_VERSION)?),
            None => AnyCertificate::Transaction(parse_json(&bytes, CERTIFICATE_VERSION)?),
        })
    })
}

/// Saves a file that is not JSON. `kind` names it in an error.
pub fn save_file(kind: &'static str, path: &Path, bytes: &[u8]) -> Result<(), FileError> {
    name_file(kind, path, || save_bytes(path, PUBLIC_MODE, bytes))
}

/// As [`save_file`], with mode 0600.
pub fn save_private_file(kind: &'static str, path: &Path, bytes: &[u8]) -> Result<(), FileError> {
    name_file(kind, path, || save_bytes(path, PRIVATE_MODE, bytes))
}

/// As [`save_file`], for content that `write_content` produces incrementally.
pub fn save_stream(
    kind: &'static str,
    path: &Path,
    write_content: impl FnOnce(&mut File) -> io::Result<()>,
) -> Result<(), FileError> {
    name_file(kind, path, || save_content(path, PUBLIC_MODE, write_content))
}

pub fn save_endpoints(path: &Path, endpoints: &[Endpoint]) -> Result<(), FileError> {
    name_file("endpoints", path, || {
        check_endpoints(endpoints)?;
        let file = EndpointsFile { version: ENDPOINTS_FILE_VERSION, endpoints: endpoints.to_vec() };
        save_json(path, PUBLIC_MODE, &file)
    })
}

/// Returns the endpoints in the file's order, which a client takes as its order of preference.
pub fn load_endpoints(path: &Path) -> Result<Vec<Endpoint>, FileError> {
    name_file("endpoints", path, || {
        let file: EndpointsFile =
            load_json(path, ENDPOINTS_FILE_VERSION).map_err(|cause| match cause {
                // The parser quotes a misplaced string, and a URL can hold a password.
                FileErrorCause::Json(error) if error.to_string().contains('@') => {
                    FileErrorCause::MisplacedAddress { line: error.line() }
                }
                cause => cause,
            })?;
        check_endpoints(&file.endpoints)?;
        Ok(file.endpoints)
    })
}

fn check_endpoints(endpoints: &[Endpoint]) -> Result<(), FileErrorCause> {
    let mut validators = HashSet::new();
    for endpoint in endpoints {
        if !endpoint.is_archive() && !validators.insert(endpoint.validator) {
            return Err(FileErrorCause::DuplicateEndpoint(endpoint.validator));
        }
        endpoint.check_address()?;
    }
    Ok(())
}

pub(crate) fn name_file<T>(
    kind: &'static str,
    path: &Path,
    access_file: impl FnOnce() -> Result<T, FileErrorCause>,
) -> Result<T, FileError> {
    access_file().map_err(|cause| FileError { kind, path: path.to_owned(), cause })
}

pub(crate) fn load_json<T: DeserializeOwned>(
    path: &Path,
    version: u8,
) -> Result<T, FileErrorCause> {
    parse_json(&read_bytes(File::open(path)?)?, version)
}

fn read_bytes(file: File) -> Result<Vec<u8>, FileErrorCause> {
    // A key file fits without a reallocation, which would leave a copy of the key behind.
    let mut bytes = Vec::with_capacity(4 << 10);
    let size_bytes = file.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes)?;
    (size_bytes as u64 <= MAX_FILE_BYTES).then_some(bytes).ok_or(FileErrorCause::TooLarge)
}

/// Checks the version first, because another version has other fields.
fn parse_json<'a, T: Deserialize<'a>>(bytes: &'a [u8], expected: u8) -> Result<T, FileErrorCause> {
    #[derive(Deserialize)]
    #[serde(expecting = "an object with a version field")]
    struct Versioned {
        version: u64,
    }
    let text = str::from_utf8(bytes).map_err(|_| FileErrorCause::NotUtf8)?;
    let text = text.trim_start_matches('\u{feff}');
    let Versioned { version: found } = serde_json::from_str(text)?;
    if found != u64::from(expected) {
        return Err(FileErrorCause::UnsupportedVersion { found, expected });
    }
    Ok(serde_json::from_str(text)?)
}

pub(crate) fn save_json(
    path: &Path,
    mode: u32,
    value: &impl Serialize,
) -> Result<(), FileErrorCause> {
    let mut bytes = Zeroizing::new(Vec::with_capacity(4 << 10));
    serde_json::to_writer_pretty(&mut *bytes, value)?;
    bytes.push(b'\n');
    save_bytes(path, mode, &bytes)
}

fn save_bytes(path: &Path, mode: u32, bytes: &[u8]) -> Result<(), FileErrorCause> {
    save_content(path, mode, |file| file.write_all(bytes))
}

fn save_content(
    path: &Path,
    mode: u32,
    write_content: impl FnOnce(&mut File) -> io::Result<()>,
) -> Result<(), FileErrorCause> {
    let absolute_path = std::path::absolute(path)?;
    let directory_path = absolute_path.parent().ok_or(FileErrorCause::AlreadyExists)?;
    let directory = File::open(directory_path)?;
    let mut builder = tempfile::Builder::new();
    let mut file = builder.permissions(Permissions::from_mode(mode)).tempfile_in(directory_path)?;
    write_content(file.as_file_mut())?;
    file.as_file().sync_all()?;
    file.persist_noclobber(path).map_err(|failure| match failure.error.kind() {
        io::ErrorKind::AlreadyExists => FileErrorCause::AlreadyExists,
        _ => failure.error.into(),
    })?;
    Ok(directory.sync_all()?)
}
