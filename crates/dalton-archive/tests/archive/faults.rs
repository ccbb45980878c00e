//! Crashes, concurrent writers and failing stores.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use dalton_archive::testing::append_blocks;
use dalton_archive::*;
use dalton_types::{Digest, Height, TransactionId};
use futures_util::future::try_join_all;
use futures_util::stream::BoxStream;
use object_store::aws::AmazonS3Builder;
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, PutMultipartOptions, PutOptions, PutPayload, PutResult, RetryConfig,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy};
use tokio::net::{TcpListener, TcpStream};

use crate::support::*;

/// Fails every request from a chosen write on.
#[derive(Debug)]
struct FaultyStore {
    inner: Arc<dyn ObjectStore>,
    remaining_write_count: AtomicI64,
    /// The first failing write takes effect, as if only its response were lost.
    applies_failed_write: bool,
    ignores_conditions: bool,
    /// The writes of the paths that contain this text go to this store instead.
    conflict: Option<(String, Arc<dyn ObjectStore>)>,
}

impl FaultyStore {
    fn new(store: &TestStore, write_count: i64) -> Self {
        Self {
            inner: store.store.get_objects().clone(),
            remaining_write_count: write_count.into(),
            applies_failed_write: false,
            ignores_conditions: false,
            conflict: None,
        }
    }

    fn check_available(&self) -> object_store::Result<()> {
        let error = Error::Generic { store: "faulty", source: "the store is unreachable".into() };
        (self.remaining_write_count.load(Ordering::SeqCst) >= 0).then_some(()).ok_or(error)
    }
}

impl std::fmt::Display for FaultyStore {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("faulty")
    }
}

type StoreResult<T> = object_store::Result<T>;

#[async_trait::async_trait]
impl ObjectStore for FaultyStore {
    async fn put_opts(
        &self,
        path: &Path,
        data: PutPayload,
        options: PutOptions,
    ) -> StoreResult<PutResult> {
        let options = if self.ignores_conditions { PutOptions::default() } else { options };
        let remaining_count = self.remaining_write_count.fetch_sub(1, Ordering::SeqCst);
        if remaining_count == 0 && self.applies_failed_write {
            let _ = self.inner.put_opts(path, data.clone(), options.clone()).await;
        }
        self.check_available()?;
        let conflict = self.conflict.as_ref().filter(|(text, _)| path.as_ref().contains(text));
        conflict.map_or(&self.inner, |(_, store)| store).put_opts(path, data, options).await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> StoreResult<GetResult> {
        self.check_available()?;
        self.inner.get_opts(path, options).await
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        options: PutMultipartOptions,
    ) -> StoreResult<Box<dyn MultipartUpload>> {
        self.inner.put_multipart_opts(path, options).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, StoreResult<Path>>,
    ) -> BoxStream<'static, StoreResult<Path>> {
        self.inner.delete_stream(paths)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, StoreResult<ObjectMeta>> {
        self.inner.list(prefix)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> StoreResult<ListResult> {
        self.inner.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> StoreResult<()> {
        self.inner.copy_opts(from, to, options).await
    }
}

#[tokio::test]
async fn a_crash_at_any_write_loses_nothing() {
    let history = History::with_outage();
    for applies_failed_write in [false, true] {
        for write_count in 0.. {
            let store = TestStore::new();
            let faulty =
                FaultyStore { applies_failed_write, ..FaultyStore::new(&store, write_count) };
            let faulty = Store::new(Arc::new(faulty), "faulty".into());
            if history.write_archive(&faulty, WINDOW_MS).await.is_ok() {
                assert!(write_count > 15, "{write_count}");
                break;
            }
            if let Ok(archive) = Archive::open(store.store.clone(), history.get_context()).await {
                assert_eq!(run_scrub(&archive, Vec::new()).await.1, Vec::<String>::new());
            }
            history.write_archive(&store.store, WINDOW_MS).await.unwrap();
            history.assert_complete(&store).await;
        }
    }
}

#[tokio::test]
async fn a_writer_continues_from_the_archive_end_after_a_store_outage() {
    let (history, store) = (History::with_outage(), TestStore::new());
    let faulty = Arc::new(FaultyStore::new(&store, 8));
    let faulty_store = Store::new(faulty.clone(), "faulty".into());
    let archive = Archive::open_or_create(faulty_store, history.get_context(), WINDOW_MS);
    let archive = archive.await.unwrap();
    archive.store_configurations(&history.builder.proofs).await.unwrap();
    let (mut writer, mut failure_count) = (ArchiveWriter::new(archive.clone()), 0);
    while let Some(block) = history.blocks.get(writer.get_next_height().0 as usize - 1) {
        if writer.append_block(block.clone()).await.is_err() {
            failure_count += 1;
            assert_eq!(writer.get_next_height(), archive.get_end().last_height.add_blocks(1));
            let id = TransactionId::new(history.blocks[1].record.header.time_ms, Digest::ZERO);
            assert!(matches!(archive.find_transaction(id).await, Err(ArchiveError::Store(_))));
            assert!(matches!(verify_first_window(&archive).await, Err(ArchiveError::Store(_))));
            faulty.remaining_write_count.store(6, Ordering::SeqCst);
        }
    }
    assert!(failure_count > 0);
    history.assert_complete(&store).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_writers_give_one_archive() {
    let history = History::with_outage();
    for _ in 0..5 {
        let store = TestStore::new();
        let writers = (0..4).map(|_| history.write_archive(&store.store, WINDOW_MS));
        let archives = try_join_all(writers).await.unwrap();
        assert!(archives.iter().all(|other| other.get_store_id() == archives[0].get_store_id()));
        history.assert_complete(&store).await;
        // Only the last window's segments have not been cleaned up.
        assert!(store.list_paths("segments").await.len() <= 3 + archives.len());
    }
}

#[tokio::test]
async fn a_slow_writer_neither_shortens_the_archive_nor_replaces_a_window() {
    let (history, store) = (History::with_outage(), TestStore::new());
    let open_archive =
        || Archive::open_or_create(store.store.clone(), history.get_context(), WINDOW_MS);
    let (slow, forked) = (open_archive().await.unwrap(), open_archive().await.unwrap());
    history.write_archive(&store.store, WINDOW_MS).await.unwrap();
    slow.store_configurations(&history.builder.proofs).await.unwrap();
    append_blocks(&slow, &history.blocks[..4]).await.unwrap();
    let mut fork = History::new();
    [65_000, 95_000].into_iter().for_each(|offset_ms| fork.add_transfers(offset_ms, 1));
    assert!(matches!(append_blocks(&forked, &fork.blocks).await, Err(ArchiveError::Conflict(_))));
    history.assert_complete(&store).await;
    assert_eq!(slow.refresh_end().await.unwrap().last_height, Height(8));
}

#[tokio::test]
async fn a_store_that_ignores_conditional_writes_is_refused() {
    let (history, store) = (History::new(), TestStore::new());
    let faulty = FaultyStore { ignores_conditions: true, ..FaultyStore::new(&store, i64::MAX) };
    let faulty = Store::new(Arc::new(faulty), "faulty".into());
    for _ in 0..2 {
        let error = history.write_archive(&faulty, WINDOW_MS).await.err().unwrap().to_string();
        assert!(error.contains("ignores conditional writes"), "{error}");
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs the S3 server of .ci/with-s3"]
async fn an_upload_that_is_cut_off_leaves_no_object() {
    let (mut history, store) = (History::new(), TestStore::new());
    history.add_transfers(1000, 10_000);
    history.add_transfers(WINDOW_MS, 0);
    let (_, address) = store.location.split_once("http://").unwrap();
    let server_address = address.split_once('&').unwrap().0.to_owned();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let location =
        store.location.replace(&server_address, &listener.local_addr().unwrap().to_string());
    // Each connection ends after less than half of the segment.
    tokio::spawn(async move {
        while let Ok((mut client, _)) = listener.accept().await {
            let mut server = TcpStream::connect(&server_address).await.unwrap();
            tokio::spawn(async move {
                let ((requests, mut to_client), (mut responses, mut to_server)) =
                    (client.split(), server.split());
                let mut requests = requests.take(300_000);
                tokio::select! {
                    _ = copy(&mut requests, &mut to_server) => {}
                    _ = copy(&mut responses, &mut to_client) => {}
                }
            });
        }
    });
    let proxied = StoreLocation::from(location).open_store("".as_ref()).unwrap();
    let result = history.write_archive(&proxied, WINDOW_MS).await;
    assert!(matches!(result, Err(ArchiveError::Store(_))));
    assert_eq!(store.list_paths("").await, [Path::from("root")]);
    let archive = history.write_archive(&store.store, WINDOW_MS).await.unwrap();
    assert_eq!(verify_first_window(&archive).await.unwrap(), Height(1));
}

/// Serves an empty bucket that answers each write with 409, as S3 does during a concurrent delete.
async fn serve_conflicts(listener: TcpListener) {
    while let Ok((mut connection, _)) = listener.accept().await {
        let mut request = Vec::new();
        while !request.ends_with(b"\r\n\r\n") {
            request.push(connection.read_u8().await.unwrap());
        }
        let status = if request.starts_with(b"PUT") { "409 Conflict" } else { "404 Not Found" };
        let response =
            format!("HTTP/1.1 {status}\r\nContent-Length: 0\r\nConnection: close\r\n\r\n");
        connection.write_all(response.as_bytes()).await.unwrap();
        // Closing with an unread body would reset the connection.
        let _ = connection.read_to_end(&mut request).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lasting_conflict_stores_no_tail_and_no_empty_index() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let bucket = AmazonS3Builder::new()
        .with_endpoint(format!("http://{}", listener.local_addr().unwrap()))
        .with_allow_http(true)
        .with_bucket_name("bucket")
        .with_access_key_id("id")
        .with_secret_access_key("secret")
        .with_retry(RetryConfig { max_retries: 1, ..RetryConfig::default() });
    let bucket: Arc<dyn ObjectStore> = Arc::new(bucket.build().unwrap());
    tokio::spawn(serve_conflicts(listener));
    let mut history = History::new();
    [1000, 2000, 2 * WINDOW_MS, 3 * WINDOW_MS]
        .into_iter()
        .for_each(|it| history.add_transfers(it, 1));
    let create_writer = async |store: &TestStore, path_part: String| {
        let conflict = Some((path_part, bucket.clone()));
        let faulty = FaultyStore { conflict, ..FaultyStore::new(store, i64::MAX) };
        let faulty = Store::new(Arc::new(faulty), "faulty".into());
        let archive = Archive::open_or_create(faulty, history.get_context(), WINDOW_MS);
        let archive = archive.await.unwrap();
        let mut writer = ArchiveWriter::new(archive.clone());
        writer.append_block(history.blocks[0].clone()).await.unwrap();
        (archive.get_window_number(history.blocks[0].record.header.time_ms), writer)
    };

    let store = TestStore::new();
    let (first_number, mut writer) = create_writer(&store, "tails/".into()).await;
    writer.start_tail_upload(Duration::ZERO).await.unwrap();
    writer.append_block(history.blocks[1].clone()).await.unwrap();
    // The writer learns of a failed upload when it starts the next.
    let wait_for_failure = async {
        while writer.check_tail_upload().is_ok() {
            writer.start_tail_upload(Duration::ZERO).await.unwrap();
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(30), wait_for_failure).await.unwrap();
    assert!(writer.check_tail_upload().unwrap_err().contains("409"));

    let store = TestStore::new();
    let (_, mut writer) = create_writer(&store, format!("{:012}", first_number + 1)).await;
    for block in &history.blocks[1..3] {
        writer.append_block(block.clone()).await.unwrap();
    }
    let error = writer.append_block(history.blocks[3].clone()).await.unwrap_err();
    assert!(error.to_string().contains("409"), "{error}");
}
