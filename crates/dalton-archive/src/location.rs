//! Where an archive is stored: a directory or an S3-compatible bucket.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, fs};

use dalton_client::files::read_private_file;
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, RetryConfig};
use serde::{Deserialize, Serialize};
use url::Url;

use crate::http_client::IdleTimeoutConnector;
use crate::{ArchiveError, Result, Store};

/// The library retries a request for this long. Its default of 3 minutes would hide an outage.
const RETRY_TIMEOUT: Duration = Duration::from_secs(10);
/// The value of `credentials` that selects the `AWS_*` variables and, without keys in them, the
/// role of the container or instance. Nothing else contacts a metadata service.
const ENVIRONMENT_CREDENTIALS: &str = "environment";

/// A directory, or `s3://BUCKET/PREFIX?credentials=FILE&endpoint=URL&region=NAME`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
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
        let objects = match self.get_directory(base_directory) {
            Some(directory) => open_directory(&directory),
            None => open_bucket(&self.0, base_directory),
        };
        Ok(Store::new(objects.map_err(|cause| self.create_error(cause))?, self.0.clone()))
    }

    /// Like [`Self::open_store`], but creates a missing directory.
    pub fn create_store(&self, base_directory: &Path) -> Result<Store> {
        if let Some(directory) = self.get_directory(base_directory) {
            create_directory(&directory).map_err(|cause| self.create_error(cause))?;
        }
        self.open_store(base_directory)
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
        self.0.fmt(formatter)
    }
}

type OpenResult = Result<Arc<dyn ObjectStore>, Box<dyn std::error::Error>>;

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
    Ok(Arc::new(LocalFileSystem::new_with_prefix(directory)?.with_fsync(true)))
}

fn open_bucket(text: &str, base_directory: &Path) -> OpenResult {
    let url = Url::parse(text)?;
    let bucket = url.host_str().filter(|_| url.scheme() == "s3");
    let bucket = bucket.ok_or("a URL must start with s3://BUCKET")?;
    let (_, credentials) = (url.query_pairs().find(|(name, _)| name == "credentials"))
        .ok_or("the parameter `credentials` is required: a TOML file, or `environment`")?;
    let mut builder = if credentials == ENVIRONMENT_CREDENTIALS {
        AmazonS3Builder::from_env()
    } else {
        let path = base_directory.join(&*credentials);
        let describe_error = |cause: &dyn fmt::Display| format!("{}: {cause}", path.display());
        let content = read_private_file("credentials", &path)?;
        // The parser's message can quote a secret.
        let file: CredentialsFile = toml::from_slice(&content).map_err(|_| {
            describe_error(&"expected TOML with the strings access_key_id and secret_access_key")
        })?;
        AmazonS3Builder::new()
            .with_access_key_id(file.access_key_id)
            .with_secret_access_key(file.secret_access_key)
    };
    for (name, value) in url.query_pairs() {
        builder = match &*name {
            "credentials" => builder,
            "endpoint" => {
                Url::parse(&value).map_err(|error| format!("endpoint `{value}`: {error}"))?;
                builder.with_allow_http(value.starts_with("http://")).with_endpoint(value)
            }
            "region" => builder.with_region(value),
            _ => Err(format!("parameter `{name}` is not credentials, endpoint or region"))?,
        };
    }
    let retry = RetryConfig { retry_timeout: RETRY_TIMEOUT, ..RetryConfig::default() };
    let store = (builder.with_bucket_name(bucket).with_retry(retry))
        .with_http_connector(IdleTimeoutConnector)
        .build()?;
    Ok(Arc::new(PrefixStore::new(store, object_store::path::Path::from_url_path(url.path())?)))
}
