//! The requests that the archive makes to an object store.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use futures_util::{Stream, TryStreamExt};
use object_store::buffered::BufWriter;
use object_store::path::Path;
use object_store::{GetOptions, GetRange, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::io::AsyncWriteExt;

use crate::layout::parse_window_number;
use crate::object_lock::Bucket;
use crate::{ArchiveError, Result, WindowNumber, ignore_damage};

/// The limit on concurrent requests for small objects, per operation.
pub(crate) const REQUEST_CONCURRENCY: usize = 16;
/// S3 allows 10,000 parts of at least 5 MiB.
const PART_BYTES: usize = 10 << 20;
const MAX_FAILED_READ_COUNT: usize = 64;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "request", rename_all = "snake_case")]
enum ReadRequest {
    Object,
    Range(Range<u64>),
    Metadata,
    Listing,
    DirectoryListing,
}

/// By object or prefix, the first request that has failed and not been repeated successfully.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FailedReads(BTreeMap<String, ReadRequest>);

impl FailedReads {
    pub fn get_first_path(&self) -> Option<&str> {
        self.0.keys().next().map(String::as_str)
    }
}

/// For the operations that [`ObjectStore`] does not offer.
#[derive(Clone)]
pub(crate) enum Backend {
    Directory(Arc<std::path::Path>),
    Bucket(Arc<Bucket>),
    Other,
}

/// A write is atomic, and durable when it returns. Clones share the read count and the failed reads.
#[derive(Clone)]
pub struct Store {
    pub(crate) backend: Backend,
    objects: Arc<dyn ObjectStore>,
    name: Arc<str>,
    read_count: Arc<AtomicU64>,
    failed_reads: Arc<Mutex<FailedReads>>,
}

/// The library's `Debug` output includes credentials.
impl std::fmt::Debug for Store {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("Store").field(&self.name).finish()
    }
}

impl Store {
    /// `name` identifies the store in error messages.
    pub fn new(objects: Arc<dyn ObjectStore>, name: String) -> Self {
        Self {
            backend: Backend::Other,
            objects,
            name: name.into(),
            read_count: Arc::default(),
            failed_reads: Arc::default(),
        }
    }

    pub fn get_objects(&self) -> &Arc<dyn ObjectStore> {
        &self.objects
    }

    /// Returns the number of reads and listings so far, without the library's retries.
    pub fn get_read_count(&self) -> u64 {
        self.read_count.load(Ordering::Relaxed)
    }

    pub fn get_name(&self) -> &str {
        &self.name
    }

    pub(crate) async fn read_object(&self, path: &Path) -> Result<Bytes> {
        let result = self.read_bytes(path, None).await;
        result.map_err(|error| self.record_error(path, ReadRequest::Object, error))
    }

    /// The result is shorter than `range` if the object ends inside it.
    pub(crate) async fn read_range(&self, path: &Path, range: Range<u64>) -> Result<Bytes> {
        let mut result = self.read_bytes(path, Some(range.clone())).await;
        // The library has no error variant for a range that starts after a truncated object's end.
        if let Err(ArchiveError::Store(_)) = result
            && let Ok(metadata) = self.objects.head(path).await
        {
            if metadata.size <= range.start {
                return Err(ArchiveError::from_damage(path, "it is truncated"));
            }
            // A repair can have replaced a truncated object between the two requests.
            result = self.read_bytes(path, Some(range.clone())).await;
        }
        result.map_err(|error| self.record_error(path, ReadRequest::Range(range), error))
    }

    async fn read_bytes(&self, path: &Path, range: Option<Range<u64>>) -> Result<Bytes> {
        self.read_count.fetch_add(1, Ordering::Relaxed);
        let options = GetOptions { range: range.map(GetRange::from), ..GetOptions::default() };
        match async { self.objects.get_opts(path, options).await?.bytes().await }.await {
            Ok(bytes) => Ok(bytes),
            Err(object_store::Error::NotFound { .. }) => Err(ArchiveError::Missing(path.clone())),
            Err(error) => Err(error.into()),
        }
    }

    /// Adds `request` to the failed reads unless `error` is damage, and returns `error`.
    fn record_error(
        &self,
        path: &Path,
        request: ReadRequest,
        error: impl Into<ArchiveError>,
    ) -> ArchiveError {
        let (error, failed_reads) = (error.into(), &mut self.failed_reads.lock().0);
        if !error.is_damage() && failed_reads.len() < MAX_FAILED_READ_COUNT {
            failed_reads.entry(path.to_string()).or_insert(request);
        }
        error
    }

    pub fn get_failed_reads(&self) -> FailedReads {
        self.failed_reads.lock().clone()
    }

    /// Adds the failed reads of an earlier process.
    pub fn add_failed_reads(&self, failed_reads: FailedReads) {
        self.failed_reads.lock().0.extend(failed_reads.0);
    }

    /// Repeats the reads that have failed, and returns the first error that persists.
    /// `report_damage` gets the window of each object that is now missing or truncated.
    pub async fn retry_failed_reads(&self, report_damage: impl Fn(WindowNumber)) -> Result<()> {
        for (name, request) in self.get_failed_reads().0 {
            let path = &Path::from(name.as_str());
            let result = ignore_damage(match request {
                ReadRequest::Object => self.read_object(path).await.map(drop),
                ReadRequest::Range(range) => self.read_range(path, range).await.map(drop),
                ReadRequest::Metadata => self.read_metadata(path).await.map(drop),
                ReadRequest::Listing => self.list_metadata(path).map_ok(drop).try_collect().await,
                ReadRequest::DirectoryListing => self.list_directories(path).await.map(drop),
            })?;
            if let (None, Some(number)) = (result, parse_window_number(path)) {
                report_damage(number);
            }
            self.failed_reads.lock().0.remove(&name);
        }
        Ok(())
    }

    pub(crate) async fn read_metadata(&self, path: &Path) -> Result<ObjectMeta> {
        self.read_count.fetch_add(1, Ordering::Relaxed);
        match self.objects.head(path).await {
            Err(object_store::Error::NotFound { .. }) => Err(ArchiveError::Missing(path.clone())),
            result => result.map_err(|error| self.record_error(path, ReadRequest::Metadata, error)),
        }
    }

    async fn select_writer(&self, path: &Path) -> Result<Arc<dyn ObjectStore>> {
        let Backend::Bucket(bucket) = &self.backend else { return Ok(self.objects.clone()) };
        Ok(bucket.find_locking_client(path).await?.unwrap_or_else(|| self.objects.clone()))
    }

    pub(crate) async fn write_object(&self, path: &Path, bytes: Bytes) -> Result<()> {
        self.select_writer(path).await?.put(path, bytes.into()).await?;
        Ok(())
    }

    /// Uses a multipart upload above [`PART_BYTES`], because one S3 request carries at most 5 GB.
    pub(crate) async fn write_large_object(&self, path: &Path, bytes: Bytes) -> Result<()> {
        let mut writer =
            BufWriter::with_capacity(self.select_writer(path).await?, path.clone(), PART_BYTES);
        // The library limits concurrent parts between calls, not within one.
        for part in bytes.chunks(PART_BYTES) {
            writer.put(bytes.slice_ref(part)).await?;
        }
        let result = writer.shutdown().await;
        Ok(result.map_err(|error| object_store::Error::Generic {
            store: "upload",
            source: error.into(),
        })?)
    }

    /// Returns `false` if the object exists, which a retry of this request can itself have caused.
    pub(crate) async fn create_object(&self, path: &Path, bytes: Bytes) -> Result<bool> {
        let writer = self.select_writer(path).await?;
        match writer.put_opts(path, bytes.into(), PutMode::Create.into()).await {
            // The library also gives this error for a 409 that outlasts its retries, and for a
            // directory at `path`. Neither has stored anything.
            Err(error @ object_store::Error::AlreadyExists { .. }) => {
                match self.objects.head(path).await {
                    Err(object_store::Error::NotFound { .. }) => Err(error.into()),
                    result => Ok(result.map(|_| false)?),
                }
            }
            result => Ok(result.map(|_| true)?),
        }
    }

    pub(crate) async fn delete_object(&self, path: &Path) -> Result<()> {
        match self.objects.delete(path).await {
            Err(object_store::Error::NotFound { .. }) => Ok(()),
            result => Ok(result?),
        }
    }

    /// Lists the objects at any depth below `prefix`, in no defined order.
    pub(crate) fn list_objects(&self, prefix: &Path) -> impl Stream<Item = Result<Path>> + use<> {
        self.list_metadata(prefix).map_ok(|metadata| metadata.location)
    }

    /// Like [`Self::list_objects`], for the names that sort after `offset`.
    pub(crate) async fn list_objects_after(
        &self,
        prefix: &Path,
        offset: &Path,
    ) -> Result<Vec<Path>> {
        self.read_count.fetch_add(1, Ordering::Relaxed);
        let objects = self.objects.list_with_offset(Some(prefix), offset);
        let result = objects.map_ok(|metadata| metadata.location).try_collect().await;
        result.map_err(|error| self.record_error(prefix, ReadRequest::Listing, error))
    }

    pub(crate) async fn list_directories(&self, prefix: &Path) -> Result<Vec<Path>> {
        self.read_count.fetch_add(1, Ordering::Relaxed);
        match self.objects.list_with_delimiter(Some(prefix)).await {
            Ok(listing) => Ok(listing.common_prefixes),
            Err(error) => Err(self.record_error(prefix, ReadRequest::DirectoryListing, error)),
        }
    }

    pub(crate) fn list_metadata(
        &self,
        prefix: &Path,
    ) -> impl Stream<Item = Result<ObjectMeta>> + use<> {
        self.read_count.fetch_add(1, Ordering::Relaxed);
        let (store, prefix) = (self.clone(), prefix.clone());
        let objects = self.objects.list(Some(&prefix));
        objects.map_err(move |error| store.record_error(&prefix, ReadRequest::Listing, error))
    }
}

/// Returns the output of a task, and passes on its panic.
pub(crate) async fn join_task<T>(task: tokio::task::JoinHandle<T>) -> T {
    match task.await.map_err(tokio::task::JoinError::try_into_panic) {
        Ok(output) => output,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // Only the shutdown of the runtime cancels a task, and it drops this future too.
        Err(Err(_)) => std::future::pending().await,
    }
}

/// Runs `compute` on a blocking thread.
pub(crate) async fn run_blocking<T: Send + 'static>(
    compute: impl FnOnce() -> T + Send + 'static,
) -> T {
    join_task(tokio::task::spawn_blocking(compute)).await
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::StoreLocation;

    #[tokio::test]
    async fn each_kind_of_failed_read_is_repeated_by_the_next_process_until_it_succeeds() {
        let directory = tempfile::tempdir().unwrap();
        let open_store = || StoreLocation::from(".".to_owned()).open_store(directory.path());
        let (link, prefix, path) = (directory.path().join("a"), &"a".into(), &"a/b".into());
        for request_index in 0..6 {
            // A link to itself fails each request with ELOOP.
            std::os::unix::fs::symlink(&link, &link).unwrap();
            let store = open_store().unwrap();
            let error = match request_index {
                0 => store.read_object(path).await.unwrap_err(),
                1 => store.read_range(path, 1..2).await.unwrap_err(),
                2 => store.read_metadata(path).await.unwrap_err(),
                3 => store.list_objects(prefix).try_collect::<Vec<_>>().await.unwrap_err(),
                4 => store.list_objects_after(prefix, path).await.unwrap_err(),
                _ => store.list_directories(prefix).await.unwrap_err(),
            };
            assert!(!error.is_damage(), "{error}");

            let text = toml::to_string(&store.get_failed_reads()).unwrap();
            let store = open_store().unwrap();
            store.add_failed_reads(toml::from_str(&text).unwrap());
            assert!(store.retry_failed_reads(drop).await.is_err(), "request_index={request_index}");
            assert!(store.get_failed_reads().get_first_path().is_some());
            std::fs::remove_file(&link).unwrap();
            store.retry_failed_reads(drop).await.unwrap();
            assert_eq!(store.get_failed_reads(), FailedReads::default());
        }
    }
}
