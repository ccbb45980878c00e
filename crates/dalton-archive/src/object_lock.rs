//! Write-once history in a bucket with S3 Object Lock.
//!
//! A lock protects one version of an object. An overwrite adds a version and a deletion adds a
//! marker, so repairs work unchanged, and they can restore what either has hidden.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use dalton_types::ConfigurationProof;
use futures_util::TryStreamExt;
use object_store::aws::{AmazonS3, AmazonS3Builder, Checksum};
use object_store::client::{HttpClient, HttpConnector, HttpRequest, HttpRequestBody};
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::signer::{HeaderMap, HeaderValue, Method, SignedUrlOptions, Signer};
use object_store::{ClientOptions, ObjectStore};
use parking_lot::Mutex;
use serde::Deserialize;
use serde::de::{DeserializeOwned, IgnoredAny};
use tokio::time::{Instant, sleep};

use crate::http_client::IdleTimeoutConnector;
use crate::layout::{
    CONFIGURATION_PREFIX, DISCARDED_PREFIX, INDEX_PREFIX, SEGMENT_PREFIXES, decode_envelope,
    get_numbered_path, get_root_path, has_segment_digest,
};
use crate::location::RETRY_TIMEOUT;
use crate::redaction::parse_error_code;
use crate::store::Backend;
use crate::{Archive, ArchiveError, Result, Store, WindowNumber, ignore_damage};

const SIGNATURE_LIFETIME: Duration = Duration::from_secs(900);
const RETRY_DELAY: Duration = Duration::from_millis(500);
const ACCESS_DENIED_CODE: &str = "AccessDenied";

#[derive(Clone, Copy, Debug, PartialEq)]
enum LockMode {
    /// The bucket or the server has no Object Lock.
    Unavailable,
    /// The bucket locks each version by its default retention rule.
    DefaultRetention,
    /// The bucket has no such rule, so each write of irreplaceable data requests a legal hold.
    LegalHold,
    /// The credentials may not read the bucket's configuration, which can have a rule.
    Unknown,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct LockConfiguration {
    object_lock_enabled: String,
    rule: Option<IgnoredAny>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct VersionPage {
    #[serde(default, rename = "Version")]
    versions: Vec<ObjectVersion>,
    is_truncated: bool,
    #[serde(default)]
    next_key_marker: String,
    #[serde(default)]
    next_version_id_marker: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct ObjectVersion {
    key: String,
    version_id: String,
    is_latest: bool,
}

/// The requests to a bucket that [`ObjectStore`] does not offer.
pub(crate) struct Bucket {
    prefix: Path,
    http_client: HttpClient,
    /// S3 requires a checksum header with each write that it locks.
    checksum_client: AmazonS3,
    legal_hold_client: AmazonS3,
    /// The last mode that was read.
    lock_mode: Mutex<Option<LockMode>>,
}

impl Bucket {
    /// `options` must be those of `builder`.
    pub fn new(
        builder: AmazonS3Builder,
        options: ClientOptions,
        prefix: Path,
    ) -> object_store::Result<Self> {
        let (builder, mut headers) =
            (builder.with_checksum_algorithm(Checksum::SHA256), HeaderMap::new());
        headers.insert("x-amz-object-lock-legal-hold", HeaderValue::from_static("ON"));
        Ok(Self {
            prefix,
            http_client: IdleTimeoutConnector.connect(&options)?,
            checksum_client: builder.clone().build()?,
            legal_hold_client: builder
                .with_client_options(options.with_default_headers(headers))
                .build()?,
            lock_mode: Mutex::default(),
        })
    }

    /// Returns the client that must write `path`, or `None` if the bucket locks nothing.
    pub async fn find_locking_client(&self, path: &Path) -> Result<Option<Arc<dyn ObjectStore>>> {
        let is_irreplaceable =
            (SEGMENT_PREFIXES.into_iter().chain([CONFIGURATION_PREFIX, DISCARDED_PREFIX]))
                .any(|prefix| path.prefix_matches(&prefix.into()));
        // The bucket's configuration and the credentials' permissions can change at any time.
        let last_mode = self.lock_mode.lock().filter(|_| !is_irreplaceable);
        let mode = match last_mode {
            Some(mode) => mode,
            None => self.read_lock_mode().await?,
        };
        let client = match mode {
            LockMode::Unavailable => return Ok(None),
            LockMode::LegalHold if is_irreplaceable => &self.legal_hold_client,
            _ => &self.checksum_client,
        };
        Ok(Some(Arc::new(PrefixStore::new(client.clone(), self.prefix.clone()))))
    }

    /// S3 uses the statuses 400 and 403 for transient errors too, so the error code decides.
    async fn read_lock_mode(&self) -> Result<LockMode> {
        let (status, body) = self.send_request(&Path::default(), &[("object-lock", "")]).await?;
        let mut last_mode = self.lock_mode.lock();
        let mode = match (status, parse_error_code(&body).as_str()) {
            (200, _) => match parse_xml::<LockConfiguration>(&body) {
                Ok(found) if found.rule.is_some() => LockMode::DefaultRetention,
                Ok(found) if found.object_lock_enabled == "Enabled" => LockMode::LegalHold,
                // A server that ignores the parameter answers with a listing.
                _ => LockMode::Unavailable,
            },
            (403, ACCESS_DENIED_CODE) => LockMode::Unknown,
            (400, "InvalidArgument" | "InvalidRequest" | "NotImplemented")
            | (404 | 405 | 501, _) => LockMode::Unavailable,
            _ => return Err(describe_response("GetObjectLockConfiguration", (status, body))),
        };
        let is_locking = |mode| matches!(mode, LockMode::DefaultRetention | LockMode::LegalHold);
        // Object Lock cannot be disabled.
        if let Some(last_mode) = last_mode.filter(|&last| is_locking(last) && !is_locking(mode)) {
            return Ok(last_mode);
        }
        if last_mode.replace(mode) != Some(mode) {
            tracing::info!(?mode, "read the bucket's Object Lock configuration");
        }
        Ok(mode)
    }

    /// Returns the versions under `prefix` that are not the latest, by object and the oldest first.
    async fn list_hidden_versions(
        &self,
        prefix: &Path,
    ) -> Result<BTreeMap<Path, Vec<ObjectVersion>>> {
        let full_prefix =
            format!("{}/", Path::from_iter(self.prefix.parts().chain(prefix.parts())));
        let (mut versions, mut markers) = (Vec::new(), None::<(String, String)>);
        loop {
            let mut query = vec![("versions", ""), ("prefix", &full_prefix)];
            if let Some((key, version_id)) = &markers {
                query.extend([("key-marker", &**key), ("version-id-marker", version_id)]);
            }
            let page: VersionPage = match self.send_request(&Path::default(), &query).await? {
                (200, body) => parse_xml(&body)?,
                (status, body)
                    if status == 501 || parse_error_code(&body) == ACCESS_DENIED_CODE =>
                {
                    tracing::warn!(
                        status,
                        "cannot list locked versions; allow s3:ListBucketVersions"
                    );
                    break;
                }
                response => return Err(describe_response("ListObjectVersions", response)),
            };
            versions.extend(page.versions.into_iter().filter(|version| !version.is_latest));
            if !page.is_truncated {
                break;
            }
            let next_markers = (page.next_key_marker, page.next_version_id_marker);
            if markers.replace(next_markers.clone()) == Some(next_markers) {
                return Err(create_error(
                    "ListObjectVersions repeats the markers of a truncated page",
                ));
            }
        }
        let mut objects = BTreeMap::<_, Vec<_>>::new();
        for version in versions.into_iter().rev() {
            if let Ok(key) = Path::parse(&version.key)
                && let Some(parts) = key.prefix_match(&self.prefix)
            {
                objects.entry(parts.collect()).or_default().push(version);
            }
        }
        Ok(objects)
    }

    async fn read_version(&self, version: &ObjectVersion) -> Result<Option<Bytes>> {
        let key = Path::parse(&version.key).map_err(create_error)?;
        match self.send_request(&key, &[("versionId", &version.version_id)]).await? {
            (200, body) => Ok(Some(body)),
            (status, body) if status == 404 || parse_error_code(&body) == ACCESS_DENIED_CODE => {
                tracing::warn!(status, %key, "cannot read a version; allow s3:GetObjectVersion");
                Ok(None)
            }
            response => Err(describe_response("GetObject", response)),
        }
    }

    /// Sends a `GET`, and returns the response's status and body. It retries as the library does.
    async fn send_request(&self, key: &Path, query: &[(&str, &str)]) -> Result<(u16, Bytes)> {
        let deadline = Instant::now() + RETRY_TIMEOUT;
        loop {
            match self.send_request_once(key, query).await {
                Err(_) | Ok((408 | 429 | 500 | 502..=504, _)) if Instant::now() < deadline => {
                    sleep(RETRY_DELAY).await
                }
                result => return result,
            }
        }
    }

    async fn send_request_once(&self, key: &Path, query: &[(&str, &str)]) -> Result<(u16, Bytes)> {
        let options = SignedUrlOptions::default().with_query(query.iter().copied());
        let signer = &self.checksum_client;
        let url = signer.signed_url_opts(Method::GET, key, SIGNATURE_LIFETIME, &options).await?;
        let mut request = HttpRequest::new(HttpRequestBody::empty());
        *request.uri_mut() = url.as_str().parse().map_err(create_error)?;
        let response = self.http_client.execute(request).await.map_err(create_error)?;
        Ok((response.status().as_u16(), response.into_body().bytes().await.map_err(create_error)?))
    }
}

impl Store {
    /// If the root and every index are missing, as after a recursive deletion, restores all segments
    /// and configuration proofs from their locked versions. [`Archive::open`] needs no more.
    pub async fn restore_deleted_archive(&self) -> Result<()> {
        if !matches!(self.backend, Backend::Bucket(_))
            || ignore_damage(self.read_metadata(&get_root_path()).await)?.is_some()
            || self.list_objects(&INDEX_PREFIX.into()).try_next().await?.is_some()
            || !self.can_have_locked_versions().await?
        {
            return Ok(());
        }
        for prefix in SEGMENT_PREFIXES {
            self.restore_versions(prefix.into(), has_segment_digest).await?;
        }
        self.restore_configuration_proofs().await
    }

    async fn can_have_locked_versions(&self) -> Result<bool> {
        let Backend::Bucket(bucket) = &self.backend else { return Ok(false) };
        Ok(bucket.read_lock_mode().await? != LockMode::Unavailable)
    }

    async fn restore_configuration_proofs(&self) -> Result<()> {
        let is_proof =
            |path: &Path, bytes: &[u8]| decode_envelope::<ConfigurationProof>(path, bytes).is_ok();
        self.restore_versions(CONFIGURATION_PREFIX.into(), is_proof).await
    }

    /// Replaces each missing or invalid object under `prefix` by its oldest valid version.
    async fn restore_versions(
        &self,
        prefix: Path,
        is_valid: fn(&Path, &[u8]) -> bool,
    ) -> Result<()> {
        let Backend::Bucket(bucket) = &self.backend else { return Ok(()) };
        for (path, versions) in bucket.list_hidden_versions(&prefix).await? {
            let current = ignore_damage(self.read_object(&path).await)?;
            if current.is_some_and(|bytes| is_valid(&path, &bytes)) {
                continue;
            }
            for version in versions {
                let bytes = bucket.read_version(&version).await?;
                if let Some(bytes) = bytes.filter(|bytes| is_valid(&path, bytes)) {
                    self.write_object(&path, bytes).await?;
                    tracing::warn!(%path, "restored an object from its locked version");
                    break;
                }
            }
        }
        Ok(())
    }
}

impl Archive {
    /// Restores the deleted or overwritten segments of a window, and the configuration proofs.
    pub async fn restore_locked_objects(&self, number: WindowNumber) -> Result<()> {
        if self.store.can_have_locked_versions().await? {
            self.restore_segments(number).await?;
            self.store.restore_configuration_proofs().await?;
        }
        self.refresh_configurations().await
    }

    /// Restores the segments of the first of `numbers` that has any.
    pub(crate) async fn restore_first_window(&self, numbers: Range<WindowNumber>) -> Result<()> {
        if self.store.can_have_locked_versions().await? {
            for number in numbers {
                if self.restore_segments(number).await? {
                    break;
                }
            }
        }
        Ok(())
    }

    /// Returns whether the window has a segment afterwards.
    async fn restore_segments(&self, number: WindowNumber) -> Result<bool> {
        let mut has_segments = false;
        for prefix in SEGMENT_PREFIXES.map(|prefix| get_numbered_path(prefix, number)) {
            self.store.restore_versions(prefix.clone(), has_segment_digest).await?;
            has_segments |= self.store.list_objects(&prefix).try_next().await?.is_some();
        }
        Ok(has_segments)
    }
}

fn parse_xml<T: DeserializeOwned>(body: &[u8]) -> Result<T> {
    quick_xml::de::from_reader(body).map_err(create_error)
}

fn describe_response(operation: &str, (status, body): (u16, Bytes)) -> ArchiveError {
    create_error(format!("{operation} returned {status}: {}", String::from_utf8_lossy(&body)))
}

fn create_error(source: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> ArchiveError {
    object_store::Error::Generic { store: "S3", source: source.into() }.into()
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::TcpListener;
    use std::sync::mpsc;

    use super::*;
    use crate::StoreLocation;

    const LOCKED: (u16, &str) = (200, "Enabled");

    /// Answers each `GET` with `response`: a status, and an error code or the state of Object Lock.
    /// Sends whether each `PUT` requests a legal hold.
    fn serve_bucket(
        listener: TcpListener,
        response: &Mutex<(u16, &str)>,
        hold_sender: mpsc::Sender<bool>,
    ) {
        for mut stream in listener.incoming().map_while(Result::ok) {
            let lines = BufReader::new(&stream).lines().map_while(Result::ok);
            let head = lines.take_while(|line| !line.is_empty()).collect::<Vec<_>>().join("\n");
            let (status, body) = match *response.lock() {
                _ if head.starts_with("PUT") => {
                    hold_sender.send(head.contains("x-amz-object-lock-legal-hold: ON")).unwrap();
                    (200, String::new())
                }
                (200, "truncated") => (200, "<R><IsTruncated>true</IsTruncated></R>".to_owned()),
                (200, state) => {
                    (200, format!("<C><ObjectLockEnabled>{state}</ObjectLockEnabled></C>"))
                }
                (status, code) => (status, format!("<Error><Code>{code}</Code></Error>")),
            };
            let headers =
                format!("ETag: \"1\"\r\nConnection: close\r\nContent-Length: {}", body.len());
            write!(stream, "HTTP/1.1 {status} Status\r\n{headers}\r\n\r\n{body}").unwrap();
        }
    }

    #[tokio::test]
    async fn an_error_or_an_earlier_answer_removes_no_legal_hold() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, "access_key_id = 'test'\nsecret_access_key = 'test'").unwrap();
        let (address, path) = (listener.local_addr().unwrap(), file.path().display());
        let location = format!("s3://bucket/prefix?endpoint=http://{address}&credentials={path}");
        let store = StoreLocation::from(location).open_store("".as_ref()).unwrap();
        let (response, (hold_sender, holds)) = (Arc::new(Mutex::new(LOCKED)), mpsc::channel());
        let served_response = response.clone();
        std::thread::spawn(move || serve_bucket(listener, &served_response, hold_sender));
        for (next_response, expected_hold) in [
            ((400, "ExpiredToken"), None),
            ((403, "RequestTimeTooSkewed"), None),
            ((404, "ObjectLockConfigurationNotFoundError"), Some(false)),
            ((403, "AccessDenied"), Some(false)),
            (LOCKED, Some(true)),
            ((403, "AccessDenied"), Some(true)),
        ] {
            *response.lock() = next_response;
            let result = store.write_object(&"segments/a".into(), Bytes::new()).await;
            assert_eq!(
                result.ok().map(|()| holds.recv().unwrap()),
                expected_hold,
                "{next_response:?}"
            );
        }
        for (code, is_skipped) in [("AccessDenied", true), ("RequestTimeTooSkewed", false)] {
            *response.lock() = (403, code);
            assert_eq!(store.restore_configuration_proofs().await.is_ok(), is_skipped, "{code}");
        }
        *response.lock() = (200, "truncated");
        let error = store.restore_configuration_proofs().await.unwrap_err();
        assert!(error.to_string().contains("repeats the markers"), "{error}");
    }
}
