//! The text files that users edit and exchange.

use std::path::Path;
use std::sync::Arc;
use std::{fmt, fs};

use dalton_client::ceremony::{Contribution, ContributionFile, assemble_genesis};
use dalton_client::files::*;
use dalton_client::prepared::{PREPARED_FILE_VERSION, PreparedFile};
use dalton_ledger::Ledger;
use dalton_network::LinkEmulator;
use dalton_node::NodeConfig;
use dalton_types::{ValidatorAddresses, ValidatorIndex};
use tempfile::{NamedTempFile, TempDir};

use crate::client::check_certificate;
use crate::samples::{
    CHAIN, create_certificate, create_configuration_proof, create_transactions, create_update,
};

fn capture_file<E: fmt::Debug>(save_file: impl FnOnce(&Path) -> Result<(), E>) -> Vec<u8> {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("file");
    save_file(&path).unwrap();
    fs::read(path).unwrap()
}

/// The file has mode 0600, as a key file must.
fn write_temporary_file(content: &[u8]) -> NamedTempFile {
    let file = NamedTempFile::new().unwrap();
    fs::write(file.path(), content).unwrap();
    file
}

pub fn create_json_files() -> Vec<Vec<u8>> {
    let proposal = ProposalFile {
        version: PROPOSAL_FILE_VERSION,
        update: create_update(),
        configurations: [create_configuration_proof()].into(),
    };
    let endpoint = Endpoint { validator: ValidatorIndex(0), address: "localhost:1".into() };
    let contribution = Contribution {
        operator_controls: Some(Default::default()),
        chain_name: CHAIN.genesis.chain_name.clone(),
        block_interval_ms: 150,
        created_ms: CHAIN.genesis.time_ms,
        validator: CHAIN.genesis.validators[0].clone(),
        addresses: ValidatorAddresses { peer: "localhost:1".into(), client: "localhost:2".into() },
        accounts: CHAIN.genesis.accounts.clone(),
        recovery_leaders: vec![CHAIN.genesis.validators[0].name.clone()],
    };
    let prepared = PreparedFile {
        version: PREPARED_FILE_VERSION,
        cutoff_ms: CHAIN.genesis.time_ms,
        clock_offset_ms: -3,
        round_trips_ms: [(0, 70)].into(),
        transactions: create_transactions(),
    };
    let mut files = vec![
        capture_file(|path| prepared.save(path)),
        capture_file(|path| {
            ContributionFile::sign(&CHAIN.validator_keys[0], contribution).save(path)
        }),
        capture_file(|path| save_genesis(path, &CHAIN.genesis)),
        capture_file(|path| save_private_key(path, &CHAIN.account_keys[0])),
        capture_file(|path| save_endpoints(path, &[endpoint])),
        capture_file(|path| save_proposal(path, &proposal)),
        capture_file(|path| save_approval(path, CHAIN.approve_update(&proposal.update, [0])[0])),
    ];
    files.extend(create_transactions().into_iter().map(|transaction| {
        let file =
            CertificateFile { certificate: create_certificate(), transaction: Some(transaction) };
        capture_file(|path| save_certificate(path, &file))
    }));
    files
}

pub fn check_json_file(input: &[u8]) {
    let file = write_temporary_file(input);
    let path = file.path();
    let _ = (load_private_key(path), load_endpoints(path), load_approval(path));
    let _ = load_any_certificate(path);
    if let Ok((genesis, context)) = load_genesis(path) {
        let _ = Ledger::from_genesis(Arc::new(context), &genesis, None);
    }
    if let Ok(file) = ContributionFile::load(path) {
        let _ = assemble_genesis(vec![file]);
    }
    if let Ok(file) = load_certificate(path) {
        check_certificate(&file.certificate);
    }
    if let Ok(file) = PreparedFile::load(path) {
        let _ = (
            file.get_round_trips(),
            file.verify_operations(&CHAIN.context, &CHAIN.account_keys[0]),
        );
    }
    if let Ok(proposal) = load_proposal(path) {
        let _ = CHAIN.context.apply_update(&proposal.update);
        proposal.configurations.iter().for_each(|proof| _ = proof.verify(&CHAIN.context));
    }
}

pub fn create_node_configs() -> Vec<Vec<u8>> {
    let minimal =
        capture_file(|path| NodeConfig::new("genesis.json", "key.json", "data").save(path));
    let complete = format!(
        r#"genesis_file = "genesis.json"
account_table_file = "accounts"
key_file = "key.json"
data_directory = "data"
peers = [{{ public_key = "{}", address = "localhost:1" }}]

[emulation]
extra_fsync_latency_ms = 1.5
network.links = [{{ peer = 1, delay_ms = 20.0, jitter_ms = 1.0, bandwidth_mbit_per_s = 100.0 }}]

[emulation.source_clock]
origin_unix_ms = 1500000000000
offset_ms = -3.0
drift_ppm = 50.0
discipline_interval_ms = 1000
steps = [{{ at_ms = 500, offset_ms = 1000.0 }}]
"#,
        CHAIN.genesis.validators[1].public_key
    );
    NodeConfig::load(write_temporary_file(complete.as_bytes()).path()).unwrap();
    vec![minimal, complete.into_bytes()]
}

pub fn check_node_config(input: &[u8]) {
    const YEAR_2030_NS: i64 = 1_893_456_000_000_000_000;
    let config = NodeConfig::load(write_temporary_file(input).path());
    if let Some(emulation) = config.ok().and_then(|config| config.emulation) {
        emulation.source_clock.get_error_ns(YEAR_2030_NS);
        emulation.network.map(|network| LinkEmulator::new(&network));
    }
}
