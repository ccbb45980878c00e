//! The default timeout of 60 s, against a server that reads one upload slowly.

use std::time::Duration;

use dalton_archive::StoreLocation;
use object_store::ObjectStoreExt;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpSocket;
use tokio::time::{sleep, timeout};

const OBJECT_MIB: usize = 32;

/// The server reads `read_mib` of the body, pauses after each MiB, and then sends `response`.
async fn upload_object(read_mib: usize, pause: Duration, response: &str) -> Result<(), String> {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(128 << 10).unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let (listener, directory) = (socket.listen(1).unwrap(), tempfile::tempdir().unwrap());
    let credentials = "access_key_id = 'test'\nsecret_access_key = 'test'";
    let file = tempfile::NamedTempFile::new_in(&directory).unwrap();
    std::fs::write(&file, credentials).unwrap();
    let (address, path) = (listener.local_addr().unwrap(), file.path().display());
    let location = format!("s3://bucket/prefix?endpoint=http://{address}&credentials={path}");
    let store = StoreLocation::from(location).open_store(directory.path()).unwrap();
    let serve_request = async {
        let mut stream = BufReader::new(listener.accept().await.unwrap().0);
        while stream.read_line(&mut String::new()).await.unwrap() > "\r\n".len() {}
        for _ in 0..read_mib {
            stream.read_exact(&mut vec![0; 1 << 20]).await.unwrap();
            sleep(pause).await;
        }
        stream.write_all(response.as_bytes()).await.unwrap();
        std::future::pending().await
    };
    let path = "object".into();
    let upload = store.get_objects().put(&path, vec![0; OBJECT_MIB << 20].into());
    tokio::select! {
        never = serve_request => never,
        result = timeout(Duration::from_secs(300), upload) => {
            result.expect("the upload hangs").map(drop).map_err(|error| error.to_string())
        }
    }
}

#[tokio::test]
async fn an_upload_times_out_only_without_progress() {
    let head = "HTTP/1.1 200 OK\r\nETag: \"1\"\r\nContent-Length: 0\r\n\r\n";
    let (slow, stalled, unanswered) = tokio::join!(
        // Sending alone takes over 60 s, although the sockets buffer several MiB.
        upload_object(OBJECT_MIB, Duration::from_millis(2500), head),
        upload_object(1, Duration::ZERO, ""),
        upload_object(OBJECT_MIB, Duration::ZERO, ""),
    );
    assert_eq!(slow, Ok(()));
    assert!(stalled.is_err() && unanswered.is_err());
}
