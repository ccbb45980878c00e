use std::fs;
use std::os::unix::fs::PermissionsExt;

use dalton_archive::StoreLocation;
use tempfile::TempDir;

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
        ("s3://bucket?credentials=valid.toml&endpoint=host", "endpoint `host`"),
        ("s3://bucket?credentials=valid.toml&endpont=x", "`endpont`"),
    ] {
        let result = StoreLocation::from(location.to_owned()).open_store(directory.path());
        let message = result.unwrap_err().to_string();
        assert!(message.contains(expected) && !message.contains("hidden"), "{message}");
    }
}
