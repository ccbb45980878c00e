use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::time::SystemTime;

use dalton_archive::{Archive, MIN_STAGING_FILE_AGE, StoreLocation};
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};

use crate::support::History;

/// Opening a store sends no request.
#[test]
fn an_invalid_location_is_refused_with_its_cause() {
    let directory = TempDir::new().unwrap();
    let write_file = |name, content, mode| {
        let path = directory.path().join(name);
        fs::write(&path, content).unwrap();
        fs::set_permissions(path, fs::Permissions::from_mode(mode)).unwrap();
    };
    let credentials = "access_key_id = 'id'\nsecret_access_key = 'hidden'";
    write_file("valid.toml", credentials, 0o600);
    write_file("readable.toml", credentials, 0o640);
    write_file("invalid.toml", "secret_access_key = hidden", 0o600);
    for (location, expected) in [
        ("absent", "absent"),
        ("gs://bucket", "must start with s3://"),
        ("s3://bucket/prefix", "`credentials` is required"),
        ("s3://bucket?credentials=absent.toml", "No such file"),
        ("s3://bucket?credentials=invalid.toml", "expected TOML"),
        ("s3://bucket?credentials=readable.toml&endpoint=http://127.0.0.1:1", "chmod 600"),
        ("s3://bucket?credentials=valid.toml&endpoint=host", "endpoint is not a URL"),
        ("s3://id:hidden@bucket?credentials=absent.toml", "must not contain"),
        ("s3://id:/hidden@bucket?credentials=absent.toml", "must not contain"),
        ("s3://bucket&key=hidden", "must not contain"),
        ("s3:/id:hidden@bucket", "No such file"),
        ("https://id:hidden@host/bucket", "must start with s3://"),
        ("https://host/bucket?X-Amz-Signature=hidden", "must start with s3://"),
        ("s3://bucket?credentials=id:hidden", "No such file"),
        ("s3://bucket?secret_access_key=hidden", "`secret_access_key`"),
        ("s3://bucket?hidden", "is not credentials"),
        ("s3://bucket?endpoint=http://id:hidden@127.0.0.1:1", "no user information"),
        ("s3://bucket?endpoint=http://127.0.0.1:1/?token=hidden", "or query"),
        ("s3://bucket?credentials=valid.toml&endpont=x", "`endpont`"),
    ] {
        let result = StoreLocation::from(location.to_owned()).open_store(directory.path());
        let message = result.unwrap_err().to_string();
        assert!(message.contains(expected) && !message.contains("hidden"), "{message}");
    }
}

#[tokio::test]
async fn an_error_response_that_repeats_the_request_reveals_no_credential() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("keys.toml");
    fs::write(&path, "access_key_id = 'hidden-id'\nsecret_access_key = 'hidden'").unwrap();
    fs::set_permissions(path, fs::Permissions::from_mode(0o600)).unwrap();
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let location = format!("s3://bucket?credentials=keys.toml&endpoint=http://{address}");
    let store = StoreLocation::from(location).open_store(directory.path()).unwrap();
    for (template, expected) in [
        ("<Error><Code>BadKey</Code><Request>REQUEST</Request></Error>", "BadKey"),
        ("<Error><Code>BadKey</Code><Message>refused REQUEST</Message></Error>", "refused"),
        ("<html>REQUEST</html>", "403"),
    ] {
        let answer_request = async {
            let mut socket = BufReader::new(listener.accept().await.unwrap().0);
            let mut request = String::new();
            while socket.read_line(&mut request).await.unwrap() > 2 {}
            let body = template.replace("REQUEST", &request);
            let response = format!("HTTP/1.1 403 Forbidden\r\nconnection: close\r\n\r\n{body}");
            socket.write_all(response.as_bytes()).await.unwrap();
            request.split_once("Signature=").unwrap().1[..64].to_owned()
        };
        let open_archive = Archive::open(store.clone(), History::new().get_context());
        let (signature, result) = tokio::join!(answer_request, open_archive);
        let error = result.err().unwrap();
        let output = format!("{error} {error:?} {store:?}");
        assert!(output.contains(expected), "{output}");
        assert!(!output.contains("hidden") && !output.contains(&signature), "{output}");
    }
}

#[tokio::test]
async fn only_old_staging_files_of_the_archive_are_deleted() {
    let directory = TempDir::new().unwrap();
    let [old_age, recent_age] = [MIN_STAGING_FILE_AGE * 2, MIN_STAGING_FILE_AGE / 2];
    let files = [
        ("root#1", old_age, false),
        ("segments/0/1/digest#12", old_age, false),
        ("segments/0/1/digest#2", recent_age, true),
        ("segments/0/1/digest", old_age, true),
        ("notes#1", old_age, true),
        ("other/notes#1", old_age, true),
    ];
    for (name, age, _) in files {
        let path = directory.path().join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::File::create(path).unwrap().set_modified(SystemTime::now() - age).unwrap();
    }
    let store = StoreLocation::from(".".to_owned()).open_store(directory.path()).unwrap();
    store.delete_staging_files().await.unwrap();
    for (name, _, is_retained) in files {
        assert_eq!(directory.path().join(name).exists(), is_retained, "{name}");
    }
}
