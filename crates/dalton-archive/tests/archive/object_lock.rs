//! Buckets with S3 Object Lock. These tests need `.ci/with-s3`.

use std::collections::HashMap;
use std::process::Command;

use dalton_archive::{Archive, StoreLocation};

use crate::support::*;

/// Sends requests that the archive does not make, with the credentials of the store's writer.
struct BucketClient {
    url: String,
    user: String,
}

impl BucketClient {
    /// Creates a bucket with Object Lock, and moves `store` to it.
    fn create(store: &mut TestStore) -> Self {
        let mut url = url::Url::parse(&store.location).unwrap();
        let name = format!("locked-{:x}", rand::random::<u64>());
        url.set_host(Some(&name)).unwrap();
        url.set_path("prefix");
        let parameters: HashMap<_, _> = url.query_pairs().into_owned().collect();
        let keys: HashMap<String, String> =
            toml::from_slice(&std::fs::read(&parameters["credentials"]).unwrap()).unwrap();
        let client = Self {
            url: format!("{}/{name}", parameters["endpoint"]),
            user: format!("{}:{}", keys["access_key_id"], keys["secret_access_key"]),
        };
        let header = "x-amz-bucket-object-lock-enabled: true";
        client.send_request("PUT", "", &["--header", header]).unwrap();
        store.store = StoreLocation::from(url.to_string()).open_store("".as_ref()).unwrap();
        client
    }

    fn send_request(&self, method: &str, path: &str, options: &[&str]) -> Result<String, String> {
        let output = Command::new("curl")
            .args(["--silent", "--fail-with-body", "--noproxy", "*", "--request", method])
            .args(["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", &self.user])
            .args(["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"])
            .args(options)
            .arg(format!("{}{path}", self.url))
            .output()
            .unwrap();
        let body = String::from_utf8_lossy(&output.stdout).into_owned();
        if output.status.success() { Ok(body) } else { Err(body) }
    }
}

async fn check_locked_history(lock_configuration: Option<&str>) {
    use object_store::ObjectStoreExt;

    let (history, mut store) = (History::with_outage(), TestStore::new());
    let client = BucketClient::create(&mut store);
    if let Some(body) = lock_configuration {
        client.send_request("PUT", "?object-lock=", &["--data", body]).unwrap();
    }
    history.write_archive(&store.store, WINDOW_MS).await.unwrap();
    // The second round destroys what the first repair has written.
    for prefix in ["segments", "repaired-segments"] {
        let paths = [store.list_paths(prefix).await, store.list_paths("configurations").await];
        assert_eq!(paths.each_ref().map(Vec::len), [4, 1]);
        for (index, path) in paths.concat().iter().enumerate() {
            let version = store.store.get_objects().head(path).await.unwrap().version.unwrap();
            let version_path = format!("/prefix/{path}?versionId={version}");
            let refusal = client.send_request("DELETE", &version_path, &[]).unwrap_err();
            assert!(refusal.contains("AccessDenied"), "{path}: {refusal}");
            store.set_object(path, (index % 2 == 1).then(|| "overwritten".into())).await;
        }
        let archive = history.open_archive(&store).await;
        assert!(history.count_failed_lookups(&archive).await > 0);
        let (_, errors) = run_scrub(&archive, vec![archive.clone()]).await;
        assert_eq!(errors, Vec::<String>::new());
        history.assert_complete(&store).await;
    }
}

#[tokio::test]
#[ignore = "needs .ci/with-s3"]
async fn history_under_a_legal_hold_is_restored_without_another_copy() {
    check_locked_history(None).await;
}

#[tokio::test]
#[ignore = "needs .ci/with-s3"]
async fn history_under_a_default_retention_is_restored_without_another_copy() {
    check_locked_history(Some(
        "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled><Rule>\
         <DefaultRetention><Mode>COMPLIANCE</Mode><Days>1</Days></DefaultRetention>\
         </Rule></ObjectLockConfiguration>",
    ))
    .await;
}

#[tokio::test]
#[ignore = "needs .ci/with-s3"]
async fn one_repair_restores_a_locked_bucket_after_a_recursive_deletion() {
    for keeps_root in [false, true] {
        let (history, mut store) = (History::with_outage(), TestStore::new());
        BucketClient::create(&mut store);
        history.write_archive(&store.store, WINDOW_MS).await.unwrap();
        for path in store.list_paths("").await {
            if !keeps_root || path.as_ref() != "root" {
                store.set_object(&path, None).await;
            }
        }
        let archive =
            Archive::open_or_create(store.store.clone(), history.get_context(), WINDOW_MS);
        let archive = archive.await.unwrap();
        let (_, errors) = run_scrub(&archive, vec![archive.clone()]).await;
        assert_eq!(errors, Vec::<String>::new(), "keeps_root={keeps_root}");
        history.assert_complete(&store).await;
    }
}
