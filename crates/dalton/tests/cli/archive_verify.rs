use std::fs;
use std::net::TcpListener;
use std::sync::Arc;

use dalton_archive::testing::{ChainBuilder, append_blocks, get_index_name};
use dalton_archive::{Archive, StoreLocation};
use dalton_client::files::{save_genesis, save_private_file};
use dalton_types::testing::{GENESIS_TIME_MS, TestChain};
use dalton_types::{CommittedBlock, Height};

use crate::support::{PROGRAM, Process, Workspace, wait_until};

const WINDOW_MS: u64 = 1000;
const VERIFY: &str = "archive verify first --genesis genesis.json";

/// Writes archives `first` and `second`, with heights 1 to 159 and a snapshot at height 16.
fn create_archives() -> Workspace {
    let workspace = Workspace::new();
    let chain = TestChain::with_genesis_change(&[1; 4], 2, |genesis| {
        genesis.parameters.snapshot_interval_blocks = 16;
    });
    save_genesis(&workspace.get_path("genesis.json"), &chain.genesis).unwrap();
    let mut builder = ChainBuilder::new(chain.clone(), None);
    let mut snapshot = None;
    let commit_block = |height: u64| {
        let close_ms = GENESIS_TIME_MS.add_ms(height * 100);
        let batch =
            chain.create_batch(0, close_ms, &[chain.sign_transfer(1, close_ms.add_ms(500))]);
        snapshot = snapshot.take().or_else(|| builder.ledger.take_pending_snapshot());
        builder.commit_block(close_ms, vec![batch])
    };
    let blocks: Vec<Arc<CommittedBlock>> = (1..=160).map(commit_block).collect();
    let mut snapshot_bytes = Vec::new();
    let snapshot_id = snapshot.unwrap().write_to(&mut snapshot_bytes).unwrap();
    assert_eq!(snapshot_id.height, Height(16));
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        for name in ["first", "second"] {
            let store = StoreLocation::from(name.to_owned()).create_store(&workspace.get_path(""));
            let archive = Archive::open_or_create(store.unwrap(), chain.context.clone(), WINDOW_MS);
            let archive = archive.await.unwrap();
            append_blocks(&archive, &blocks).await.unwrap();
            archive.store_snapshot(snapshot_id, snapshot_bytes.clone().into()).await.unwrap();
        }
    });
    workspace
}

#[test]
fn verification_resumes_and_executes_from_genesis_or_a_snapshot() {
    let workspace = create_archives();
    let command = format!("{VERIFY} --execute --client-signatures --checkpoint progress.json");
    let report = workspace.run_json(0, &format!("{command} --to-height 45"));
    assert_eq!((&report["first_height"], &report["intact_height"]), (&1.into(), &49.into()));
    let report = workspace.run_json(0, &command);
    assert_eq!((&report["first_height"], &report["intact_height"]), (&17.into(), &159.into()));
    assert_eq!(report["snapshot_count"], 1);

    let other_checks = format!("{VERIFY} --checkpoint progress.json");
    workspace.assert_error(1, &other_checks, "is of another archive");
    workspace.assert_error(1, &format!("{VERIFY} --to-height 160"), "ends at height 159");
    workspace.assert_error(1, "archive verify absent --genesis genesis.json", "absent");
    workspace.assert_error(1, "archive verify . --genesis genesis.json", "holds no archive");
}

#[test]
fn store_that_ends_below_its_checkpoint_is_invalid() {
    let workspace = create_archives();
    let command = format!("{VERIFY} --checkpoint progress.json");
    workspace.run_json(0, &command);
    // The checkpoint of a store that had one more block.
    let checkpoint = workspace.read_file("progress.json");
    let checkpoint = checkpoint.replace("\"intact_height\": 159", "\"intact_height\": 160");
    workspace.write_file("progress.json", checkpoint);
    workspace.assert_error(6, &command, "truncated at height 159");
}

#[test]
fn damage_is_reported_until_it_is_repaired() {
    let workspace = create_archives();
    let index_name = get_index_name(GENESIS_TIME_MS.0 / WINDOW_MS + 3);
    fs::remove_file(workspace.get_path("first").join(&index_name)).unwrap();
    let command = format!("{VERIFY} --checkpoint progress.json");
    for _ in 0..2 {
        let text = workspace.run_text(6, &command);
        assert!(text.contains(&format!("damaged: object {index_name} is missing")), "{text}");
    }
    let report = workspace.run_json(0, &format!("{command} --repair-from second"));
    assert_eq!((&report["first_height"], &report["repaired_count"]), (&30.into(), &1.into()));
    assert!(workspace.run_text(0, &command).contains("nothing to verify after height 159"));
    let report = workspace.run_json(0, VERIFY);
    assert_eq!((&report["block_count"], &report["transaction_count"]), (&159.into(), &159.into()));
}

#[test]
fn execution_starts_before_a_damaged_snapshot_and_repairs_it() {
    let workspace = create_archives();
    let name = "snapshots/000000000/000000000016";
    fs::write(workspace.get_path("first").join(name), "damaged").unwrap();
    let command = format!("{VERIFY} --execute --from-height 150");
    assert!(workspace.run_text(6, &command).contains(name));
    let report = workspace.run_json(0, &format!("{command} --repair-from second"));
    assert_eq!((&report["first_height"], &report["repaired_count"]), (&1.into(), &1.into()));
    assert_eq!(workspace.run_json(0, &command)["first_height"], 17);
}

#[test]
fn only_an_https_store_needs_certificate_authorities() {
    let workspace = create_archives();
    let credentials = b"access_key_id = 'id'\nsecret_access_key = 'secret'";
    save_private_file("credentials", &workspace.get_path("s3.toml"), credentials).unwrap();
    workspace.write_file("empty.pem", "");
    fs::create_dir(workspace.get_path("empty")).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let spawn_verification = |scheme| {
        let store = format!("s3://bucket?credentials=s3.toml&endpoint={scheme}://{address}");
        let mut command = workspace.create_command(PROGRAM);
        command.args(["archive", "verify", &store, "--genesis", "genesis.json"]);
        command.env("SSL_CERT_FILE", "empty.pem").env("SSL_CERT_DIR", "empty");
        Process(command.spawn().unwrap())
    };
    let (_, error) = spawn_verification("https").wait_for_exit(1);
    assert!(error.contains("install ca-certificates"), "{error}");

    listener.set_nonblocking(true).unwrap();
    let _process = spawn_verification("http");
    wait_until("the command connects", || listener.accept().is_ok());
}
