//! What the configuration files of validators and archive nodes share.

use std::path::{Path, PathBuf};
use std::{fs, io};

use dalton_types::{PublicKey, ValidatorIndex};
use serde::{Deserialize, Serialize};

#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error("cannot access config file {path}: {cause}")]
    Io { path: PathBuf, cause: io::Error },
    #[error("config file {path} is invalid: {cause}")]
    Parse { path: PathBuf, cause: Box<toml::de::Error> },
    #[error("the config cannot be written as TOML: {0}")]
    Serialize(#[from] toml::ser::Error),
    #[error("DALTON_READ_ACCESS is {0:?}; it must be private or public")]
    InvalidReadAccess(String),
    #[error("config key {name} is {value}; it must be from {minimum} to {maximum}")]
    OutOfRange { name: &'static str, value: f64, minimum: f64, maximum: f64 },
    #[error(
        "config key peers lists {0}, which is not the public key of a genesis validator or a later one \
         that a running validator knows"
    )]
    UnknownPeer(PublicKey),
    #[error("config key peers lists public key {0} more than once")]
    DuplicatePeer(PublicKey),
    #[error("config key peers has no entry for validator {index} with public key {public_key}")]
    MissingPeer { index: ValidatorIndex, public_key: PublicKey },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsConfig {
    pub certificate_file: PathBuf,
    pub private_key_file: PathBuf,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReadAccess {
    /// A reader proves a key and sees that account's data. The binary port requires TLS.
    Private,
    /// Anyone reads everything, also without TLS.
    Public,
}

impl ReadAccess {
    /// `configured` takes precedence over the environment variable `DALTON_READ_ACCESS`.
    pub fn resolve_setting(configured: Option<Self>) -> Result<Self, ConfigError> {
        let variable = std::env::var("DALTON_READ_ACCESS").unwrap_or_default();
        match (configured, variable.trim().to_lowercase().as_str()) {
            (Some(configured), _) => Ok(configured),
            (None, "" | "private") => Ok(Self::Private),
            (None, "public") => Ok(Self::Public),
            (None, _) => Err(ConfigError::InvalidReadAccess(variable)),
        }
    }
}

pub fn read_toml<T: serde::de::DeserializeOwned>(path: &Path) -> Result<T, ConfigError> {
    let text = fs::read_to_string(path)
        .map_err(|cause| ConfigError::Io { path: path.to_owned(), cause })?;
    toml::from_str(&text)
        .map_err(|cause| ConfigError::Parse { path: path.to_owned(), cause: cause.into() })
}

pub fn create_file(path: &Path, text: &str) -> Result<(), ConfigError> {
    fs::File::create_new(path)
        .and_then(|mut file| io::Write::write_all(&mut file, text.as_bytes()))
        .map_err(|cause| ConfigError::Io { path: path.to_owned(), cause })
}

/// Also rejects NaN.
pub fn check_range(
    name: &'static str,
    value: impl Into<f64>,
    minimum: f64,
    maximum: f64,
) -> Result<(), ConfigError> {
    let value = value.into();
    let is_in_range = (minimum..=maximum).contains(&value);
    is_in_range.then_some(()).ok_or(ConfigError::OutOfRange { name, value, minimum, maximum })
}

/// Returns the path at `key`, resolved against the directory of `config_file`. It ignores the other keys.
pub fn read_path_key(config_file: &Path, key: &str) -> Result<Option<PathBuf>, ConfigError> {
    let table: toml::Table = read_toml(config_file)?;
    let value = table.get(key).and_then(toml::Value::as_str);
    Ok(value.map(|path| config_file.with_file_name("").join(path)))
}
