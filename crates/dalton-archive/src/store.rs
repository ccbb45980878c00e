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
use tokio::io::AsyncWriteExt;

use crate::{ArchiveError, Result, ignore_damage};

/// The limit on concurrent requests for small objects, per operation.
pub(crate) const REQUEST_CONCURRENCY: usize = 16;
/// S3 allows 10,000 parts of at least 5 MiB.
const PART_BYTES: usize = 10 << 20;
const MAX_FAILED_READ_COUNT: usize = 64;

/// A write is atomic, and durable when it returns. Clones share the read count and the failed reads.
#[derive(Clone, Debug)]
pub struct Store {
    objects: Arc<dyn ObjectStore>,
    name: Arc<str>,
    read_count: Arc<AtomicU64>,
    /// By object, the range whose read failed. `None` is the whole object.
    failed_reads: Arc<Mutex<BTreeMap<Path, Option<Range<u64>>>>>,
}

impl Store {
    /// `name` identifies the store in error messages.
    pub fn new(objects: Arc<dyn ObjectStore>, name: String) -> Self {
        Self {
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

    pub(crate) fn get_name(&self) -> &str {
        &self.name
    }

    pub(crate) async fn read_object(&self, path: &Path) -> Result<Bytes> {
        self.read_bytes(path, None).await
    }

    /// The result is shorter than `range` if the object ends inside it.
    pub(crate) async fn read_range(&self, path: &Path, range: Range<u64>) -> Result<Bytes> {
        let result = self.read_bytes(path, Some(range.clone())).await;
        // The library has no error variant for a range that starts after a truncated object's end.
        if let Err(ArchiveError::Store(_)) = result
            && let Ok(metadata) = self.objects.head(path).await
        {
            if metadata.size <= range.start {
                return Err(ArchiveError::from_damage(path, "it is truncated"));
            }
            // A repair can have replaced a truncated object between the two requests.
            return self.read_bytes(path, Some(range)).await;
        }
        result
    }

    async fn read_bytes(&self, path: &Path, range: Option<Range<u64>>) -> Result<Bytes> {
        self.read_count.fetch_add(1, Ordering::Relaxed);
        let options =
            GetOptions { range: range.clone().map(GetRange::from), ..GetOptions::default() };
        match async { self.objects.get_opts(path, options).await?.bytes().await }.await {
            Ok(bytes) => Ok(bytes),
            Err(object_store::Error::NotFound { .. }) => Err(ArchiveError::Missing(path.clone())),
            Err(error) => {
                let mut failed_reads = self.failed_reads.lock();
                if failed_reads.len() < MAX_FAILED_READ_COUNT {
                    failed_reads.entry(path.clone()).or_insert(range);
                }
                Err(error.into())
            }
        }
    }

    /// Repeats the reads that have failed, and returns the first error that persists.
    pub async fn retry_failed_reads(&self) -> Result<()> {
        let failed_reads = self.failed_reads.lock().clone();
        for (path, range) in failed_reads {
            ignore_damage(match range {
                Some(range) => self.read_range(&path, range).await,
                None => self.read_object(&path).await,
            })?;
            self.failed_reads.lock().remove(&path);
        }
        Ok(())
    }

    pub(crate) async fn read_metadata(&self, path: &Path) -> Result<ObjectMeta> {
        self.read_count.fetch_add(1, Ordering::Relaxed);
        match self.objects.head(path).await {
            Err(object_store::Error::NotFound { .. }) => Err(ArchiveError::Missing(path.clone())),
            result => Ok(result?),
        }
    }

    pub(crate) async fn write_object(&self, path: &Path, bytes: Bytes) -> Result<()> {
        self.objects.put(path, bytes.into()).await?;
        Ok(())
    }

    /// Uses a multipart upload above [`PART_BYTES`], because one S3 request carries at most 5 GB.
    pub(crate) async fn write_large_object(&self, path: &Path, bytes: Bytes) -> Result<()> {
        let mut writer = BufWriter::with_capacity(self.objects.clone(), path.clone(), PART_BYTES);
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
        match self.objects.put_opts(path, bytes.into(), PutMode::Create.into()).await {
            Err(object_store::Error::AlreadyExists { .. }) => Ok(false),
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
        Ok(objects.map_ok(|metadata| metadata.location).try_collect().await?)
    }

    pub(crate) async fn list_directories(&self, prefix: &Path) -> Result<Vec<Path>> {
        self.read_count.fetch_add(1, Ordering::Relaxed);
        Ok(self.objects.list_with_delimiter(Some(prefix)).await?.common_prefixes)
    }

    pub(crate) fn list_metadata(
        &self,
        prefix: &Path,
    ) -> impl Stream<Item = Result<ObjectMeta>> + use<> {
        self.read_count.fetch_add(1, Ordering::Relaxed);
        self.objects.list(Some(prefix)).err_into()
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
