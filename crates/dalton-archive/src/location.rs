//! Where an archive is stored: a directory or an S3-compatible bucket.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, fs};

use dalton_client::files::read_private_file;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::prefix::PrefixStore;
use object_store::{ClientOptions, ObjectStore, RetryConfig};
use serde::{Deserialize, Serialize};
use url::Url;

use crate::http_client::IdleTimeoutConnector;
use crate::object_lock::Bucket;
use crate::redaction::REDACTED;
use crate::store::Backend;
use crate::{ArchiveError, Result, Store};

/// The library retries a request for this long. Its default of 3 minutes would hide an outage.
pub(crate) const RETRY_TIMEOUT: Duration = Duration::from_secs(10);
/// The value of `credentials` that selects the `AWS_*` variables and, without keys in them, the
/// role of the container or instance. Nothing else contacts a metadata service.
const ENVIRONMENT_CREDENTIALS: &str = "environment";

/// A directory, or `s3://BUCKET/PREFIX?credentials=FILE&endpoint=URL&region=NAME`.
///
/// A mistaken URL can hold a credential, so no output includes its user information or query.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct StoreLocation(String);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct CredentialsFile {
    access_key_id: String,
    secret_access_key: String,
}

impl StoreLocation {
    /// Opens an existing directory or bucket. Relative paths start at `base_directory`.
    pub fn open_store(&self, base_directory: &Path) -> Result<Store> {
        let result = match self.get_directory(base_directory) {
            Some(directory) => open_directory(&directory),
            None => open_bucket(&self.0, base_directory),
        };
        let (objects, backend) = result.map_err(|cause| self.create_error(cause))?;
        let mut store = Store::new(objects, self.to_string());
        store.backend = backend;
        Ok(store)
    }

    /// Refuses a malformed URL, and one that holds a credential. It reads no file.
    pub fn check_syntax(&self) -> Result<()> {
        if self.get_directory(Path::new("")).is_none() {
            parse_bucket_url(&self.0).map_err(|cause| self.create_error(cause))?;
        }
        Ok(())
    }

    /// Like [`Self::open_store`], but creates a missing directory.
    pub fn create_store(&self, base_directory: &Path) -> Result<Store> {
        if let Some(directory) = self.get_directory(base_directory) {
            create_directory(&directory).map_err(|cause| self.create_error(cause))?;
        }
        self.open_store(base_directory)
    }

    pub fn is_missing_directory(&self, base_directory: &Path) -> bool {
        self.get_directory(base_directory).is_some_and(|it| matches!(it.try_exists(), Ok(false)))
    }

    fn get_directory(&self, base_directory: &Path) -> Option<PathBuf> {
        (!self.0.contains("://")).then(|| base_directory.join(&self.0))
    }

    fn create_error(&self, cause: impl fmt::Display) -> ArchiveError {
        ArchiveError::InvalidLocation(format!("{self}: {cause}"))
    }
}

impl From<String> for StoreLocation {
    fn from(text: String) -> Self {
        Self(text)
    }
}

impl fmt::Display for StoreLocation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some((scheme, rest)) = self.0.split_once(":/") else {
            return formatter.write_str(&self.0);
        };
        match rest.split(['?', '&', '#']).next().filter(|name| !name.contains([':', '@'])) {
            Some(name) => write!(formatter, "{scheme}:/{name}"),
            None => write!(formatter, "{scheme}://{REDACTED}"),
        }
    }
}

impl fmt::Debug for StoreLocation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

type OpenResult<T = (Arc<dyn ObjectStore>, Backend)> = Result<T, Box<dyn std::error::Error>>;

/// Creates `directory` and its missing ancestors, each durably.
fn create_directory(directory: &Path) -> std::io::Result<()> {
    let directory = std::path::absolute(directory)?;
    let missing_count = directory.ancestors().take_while(|path| !path.exists()).count();
    fs::create_dir_all(&directory)?;
    let mut parents = directory.ancestors().skip(1).take(missing_count);
    parents.try_for_each(|parent| fs::File::open(parent)?.sync_all())
}

fn open_directory(directory: &Path) -> OpenResult {
    // The library's error omits the cause.
    std::fs::metadata(directory)?;
    // Without `with_fsync`, the library reports a write that a power loss can undo.
    let objects = LocalFileSystem::new_with_prefix(directory)?.with_fsync(true);
    Ok((Arc::new(objects), Backend::Directory(directory.into())))
}

fn parse_bucket_url(text: &str) -> OpenResult<Url> {
    let (_, rest) =
        (text.split_once("://").filter(|(scheme, _)| scheme.eq_ignore_ascii_case("s3")))
            .ok_or("a URL must start with s3://BUCKET")?;
    if rest.split(['/', '?']).next().is_some_and(|bucket| bucket.contains([':', '@', '&'])) {
        Err(
            "the bucket name must not contain `:`, `@` or `&`; put keys in the `credentials` file",
        )?;
    }
    let url = Url::parse(text)?;
    for (name, value) in url.query_pairs() {
        match &*name {
            "credentials" | "region" => {}
            "endpoint" => check_endpoint(&value)?,
            name => {
                let is_word = name.chars().all(|character| matches!(character, 'a'..='z' | '_'));
                let name = if is_word && !value.is_empty() { name } else { REDACTED };
                Err(format!("parameter `{name}` is not credentials, endpoint or region"))?
            }
        }
    }
    Ok(url)
}

/// The library's errors quote the endpoint.
fn check_endpoint(endpoint: &str) -> Result<(), String> {
    if endpoint.contains(['@', '?', '#']) {
        Err(
            "the endpoint must have no user information or query; put keys in the `credentials` file",
        )?;
    }
    Url::parse(endpoint).map(drop).map_err(|error| format!("the endpoint is not a URL: {error}"))
}

fn load_credentials(path: &Path) -> OpenResult<AmazonS3Builder> {
    // If no such file exists, the parameter may be a key instead of a path.
    fs::metadata(path).map_err(|error| format!("cannot read the `credentials` file: {error}"))?;
    let content = read_private_file("credentials", path)?;
    // The parser's message can quote a secret.
    let file: CredentialsFile = toml::from_slice(&content).map_err(|_| {
        let path = path.display();
        format!("{path}: expected TOML with the strings access_key_id and secret_access_key")
    })?;
    Ok(AmazonS3Builder::new()
        .with_access_key_id(file.access_key_id)
        .with_secret_access_key(file.secret_access_key))
}

/// Returns the options that [`AmazonS3Builder::from_env`] sets and does not expose.
fn load_environment_options() -> ClientOptions {
    let mut options = ClientOptions::new();
    for (name, value) in std::env::vars_os() {
        if let Some((name, value)) = name.to_str().zip(value.to_str())
            && name.starts_with("AWS_")
            && let Ok(AmazonS3ConfigKey::Client(key)) = name.to_ascii_lowercase().parse()
        {
            options = options.with_config(key, value);
        }
    }
    options
}

fn open_bucket(text: &str, base_directory: &Path) -> OpenResult {
    let url = parse_bucket_url(text)?;
    let bucket = url.host_str().ok_or("a URL must start with s3://BUCKET")?;
    let parameters: HashMap<_, _> = url.query_pairs().into_owned().collect();
    let (mut builder, mut options) = match parameters.get("credentials").map(String::as_str) {
        None => Err("the parameter `credentials` is required: a TOML file, or `environment`")?,
        Some(ENVIRONMENT_CREDENTIALS) => (AmazonS3Builder::from_env(), load_environment_options()),
        Some(path) => (load_credentials(&base_directory.join(path))?, ClientOptions::new()),
    };
    for key in [AmazonS3ConfigKey::Endpoint, AmazonS3ConfigKey::S3Endpoint] {
        builder.get_config_value(&key).as_deref().map(check_endpoint).transpose()?;
    }
    if let Some(endpoint) = parameters.get("endpoint") {
        options = options.with_allow_http(endpoint.starts_with("http://"));
        builder = builder.with_endpoint(endpoint);
    }
    if let Some(region) = parameters.get("region") {
        builder = builder.with_region(region);
    }
    let retry = RetryConfig { retry_timeout: RETRY_TIMEOUT, ..RetryConfig::default() };
    let builder = (builder.with_bucket_name(bucket).with_retry(retry))
        .with_client_options(options.clone())
        .with_http_connector(IdleTimeoutConnector);
    let client = builder.clone().build().map_err(|error| match error.to_string() {
        message if message.contains('@') => "an `AWS_*` variable holds an invalid URL".to_owned(),
        message => message,
    })?;
    let prefix = object_store::path::Path::from_url_path(url.path())?;
    let bucket = Bucket::new(builder, options, prefix.clone())?;
    Ok((Arc::new(PrefixStore::new(client, prefix)), Backend::Bucket(bucket.into())))
}
