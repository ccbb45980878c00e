//! Files that earlier releases wrote. The scripts in `tests/fixtures` show their content.

mod continuation;
mod early_start;
mod loans;

use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;

use dalton_archive::{Archive, Scrub, ScrubSummary};
use dalton_audit::AuditFile;
use dalton_client::files::{self, AnyCertificate, CertificateFile};
use dalton_ledger::Ledger;
use dalton_node::NodeConfig;
use dalton_node_archive::ArchiveConfig;
use dalton_storage::{Storage, StorageConfig};
use dalton_types::testing::TestChain;
use dalton_types::{Height, PrivateKey, RecoveredState, RulesVersion, ValidatorIndex};
use tempfile::TempDir;

use crate::harness::Cluster;

const RELEASE_0_1_0: &str = "0.1.0.tar.gz";
const RELEASE_0_2_0: &str = "0.2.0.tar.xz";
const RELEASE_0_3_0: &str = "0.3.0.tar.xz";
const RELEASE_0_4_0: &str = "0.4.0.tar.xz";
const RELEASE_0_5_0: &str = "0.5.0.tar.xz";
/// Its validators abort at every start of that release.
const RELEASE_0_5_0_ABORTED: &str = "0.5.0-aborted.tar.xz";
const RELEASE_0_6_0: &str = "0.6.0.tar.xz";

struct Fixture {
    cluster: Cluster,
}

struct Replay {
    recovered: RecoveredState,
    /// One per snapshot and one from genesis, each at the last block.
    ledgers: Vec<Ledger>,
    /// One per run of consecutive blocks under the same rules.
    rules_versions: Vec<RulesVersion>,
    /// Whether the snapshot that the last header names is stored.
    has_certified_snapshot: bool,
}

impl Fixture {
    fn unpack(file_name: &str) -> Self {
        let directory = TempDir::new().unwrap();
        let path = format!("{}/tests/fixtures/{file_name}", env!("CARGO_MANIFEST_DIR"));
        let status = Command::new("tar").args(["-xf", &path]).current_dir(&directory).status();
        assert!(status.unwrap().success());
        let get_path = |name: &str| directory.path().join(name);
        let (genesis, context) = files::load_genesis(&get_path("genesis.json")).unwrap();
        let load_config = |index| match get_path(&format!("node-{index}/config.toml")) {
            path if path.exists() => NodeConfig::load(&path).unwrap(),
            // The fixture has only the key of this validator.
            path => {
                let key_file = get_path(&format!("validator-{index}.key"));
                NodeConfig::new(get_path("genesis.json"), key_file, path.with_file_name("data"))
            }
        };
        let configs: Vec<_> = (0..genesis.validators.len()).map(load_config).collect();
        let load_key = |config: &NodeConfig| files::load_private_key(&config.key_file).unwrap();
        let (validator_keys, context) = (configs.iter().map(load_key).collect(), Arc::new(context));
        let chain = TestChain { genesis, context, validator_keys, account_keys: Vec::new() };
        Self { cluster: Cluster::from_configs(chain, configs, directory) }
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.cluster.directory.path().join(name)
    }

    fn load_key(&self, name: &str) -> PrivateKey {
        files::load_private_key(&self.get_path(&format!("{name}.key"))).unwrap()
    }

    fn load_certificate(&self, name: &str) -> CertificateFile {
        files::load_certificate(&self.get_path(&format!("certificates/{name}.json"))).unwrap()
    }

    fn list_certificates(&self) -> Vec<AnyCertificate> {
        let entries = fs::read_dir(self.get_path("certificates")).unwrap();
        entries.map(|entry| files::load_any_certificate(&entry.unwrap().path()).unwrap()).collect()
    }

    fn load_archive_config(&self) -> ArchiveConfig {
        ArchiveConfig::load(&self.get_path("archive/config.toml")).unwrap()
    }

    fn create_genesis_ledger(&self) -> Ledger {
        let TestChain { context, genesis, .. } = &self.cluster.chain;
        Ledger::from_genesis(context.clone(), genesis, None).unwrap()
    }

    /// Replays a stopped validator's blocks from genesis and from each snapshot.
    fn replay_blocks(&self, index: usize) -> Replay {
        let (context, validator) = (&self.cluster.chain.context, ValidatorIndex(index as u16));
        let data_directory = &self.cluster.configs[index].data_directory;
        let config = StorageConfig::new(data_directory, context.clone(), validator);
        let (storage, recovered) = Storage::open(&config, |_| {}).unwrap();
        let (reader, snapshots) = (storage.get_reader(), storage.get_snapshot_store());
        let read_block = |height| reader.read_block(Height(height)).unwrap().unwrap();
        let blocks: Vec<_> = (1..=reader.get_last_height().0).map(read_block).collect();
        let last_header = &blocks.last().unwrap().record.header;
        let snapshot_heights = snapshots.list_heights().unwrap();
        let has_certified_snapshot = snapshot_heights.contains(&last_header.snapshot.height);

        let load_snapshot = |height| {
            Ledger::from_snapshot(context.clone(), snapshots.open_snapshot(height).unwrap())
                .unwrap()
        };
        let mut ledgers: Vec<_> = snapshot_heights.into_iter().map(load_snapshot).collect();
        ledgers.push(self.create_genesis_ledger());
        for ledger in &mut ledgers {
            for block in &blocks[ledger.get_height().0 as usize..] {
                // This compares the results, the state changes and the snapshot id with the header.
                ledger.replay_block(block).unwrap();
            }
            assert_eq!(ledger.get_height(), last_header.height);
        }
        let mut rules_versions: Vec<_> =
            blocks.iter().map(|block| block.record.time_votes.rules_version).collect();
        rules_versions.dedup();
        Replay { recovered, ledgers, rules_versions, has_certified_snapshot }
    }

    /// Runs the checks of `dalton archive verify --client-signatures --execute` over all heights.
    async fn verify_archive(&self) -> ScrubSummary {
        let config = self.load_archive_config();
        let store = config.store.open_store(&config.directory).unwrap();
        let archive = Archive::open(store, self.cluster.chain.context.clone()).await.unwrap();
        let last_height = archive.get_end().last_height;
        let scrub = Scrub {
            heights: Height(1)..=last_height,
            client_signatures: true,
            ledger: Some(self.create_genesis_ledger()),
            repair_sources: Vec::new(),
        };
        let summary = archive.run_scrub(scrub, drop).await.unwrap();
        assert_eq!((summary.damaged_count, summary.intact_height), (0, last_height));
        summary
    }
}

#[test]
fn released_certificates_and_public_files_load_and_verify() {
    for (release, certificate_count) in [
        (RELEASE_0_1_0, 10),
        (RELEASE_0_2_0, 26),
        (RELEASE_0_3_0, 23),
        (RELEASE_0_4_0, 31),
        (RELEASE_0_5_0, 44),
        (RELEASE_0_6_0, 36),
    ] {
        let fixture = Fixture::unpack(release);
        let (certificates, context) = (fixture.list_certificates(), &fixture.cluster.chain.context);
        assert_eq!(certificates.len(), certificate_count);
        for file in certificates {
            match file {
                AnyCertificate::Event(certificate) => certificate.verify(context).unwrap(),
                AnyCertificate::Transaction(CertificateFile { certificate, transaction }) => {
                    certificate.verify(context).unwrap();
                    let transaction = transaction.unwrap();
                    transaction.verify(context).unwrap();
                    assert_eq!(transaction.get_id(), certificate.inclusion.entry.id);
                }
            }
        }
        files::load_proposal(&fixture.get_path("change.json")).unwrap();
        files::load_approval(&fixture.get_path("approval-0.json")).unwrap();
        files::load_endpoints(&fixture.get_path("endpoints.json")).unwrap();
    }
}

#[test]
fn released_audit_files_verify() {
    for (release, name, event_count, rate_ppm) in [
        (RELEASE_0_2_0, "matured", 2, 51_000),
        (RELEASE_0_2_0, "settled", 6, 43_000),
        (RELEASE_0_3_0, "first", 2, 51_000),
        (RELEASE_0_3_0, "missed", 1, 55_000),
        (RELEASE_0_4_0, "first", 2, 51_000),
        (RELEASE_0_5_0, "first", 2, 51_000),
        (RELEASE_0_6_0, "first", 3, 51_000),
        (RELEASE_0_6_0, "missed", 1, 55_000),
        (RELEASE_0_6_0, "extended", 2, 39_000),
    ] {
        let fixture = Fixture::unpack(release);
        let bytes = fs::read(fixture.get_path(&format!("audits/{name}.bin"))).unwrap();
        let file = AuditFile::from_bytes(&bytes).unwrap();
        let audit = file.verify(fixture.cluster.chain.context.clone()).unwrap();
        assert_eq!(audit.book.len(), event_count);
        assert_eq!(audit.auction.get_result().unwrap().stop_out_rate_ppm, Some(rate_ppm));
    }
}

#[test]
fn released_blocks_replay_to_the_same_headers_from_genesis_and_from_each_snapshot() {
    for (release, directory_count, rules_version) in [
        (RELEASE_0_1_0, 1, RulesVersion::V1),
        (RELEASE_0_2_0, 4, RulesVersion::V1),
        (RELEASE_0_3_0, 4, RulesVersion::V2),
        (RELEASE_0_4_0, 4, RulesVersion::V3),
        (RELEASE_0_5_0, 4, RulesVersion::V4),
        (RELEASE_0_6_0, 4, RulesVersion::V5),
    ] {
        let fixture = Fixture::unpack(release);
        for index in 0..directory_count {
            let replay = fixture.replay_blocks(index);
            assert_eq!(replay.rules_versions, [rules_version]);
            assert!(replay.has_certified_snapshot);
            assert!(!replay.recovered.voting_state.requires_rejoin);
            assert!(replay.ledgers.iter().all(|ledger| ledger.find_anchor().is_some()));
            // These validators were killed with blocks that were prepared and not committed.
            assert!(release == RELEASE_0_1_0 || !replay.recovered.proposals.is_empty());
        }
    }
}

#[tokio::test]
async fn a_released_archive_verifies() {
    for release in [RELEASE_0_2_0, RELEASE_0_3_0, RELEASE_0_4_0, RELEASE_0_5_0, RELEASE_0_6_0] {
        let summary = Fixture::unpack(release).verify_archive().await;
        assert!(summary.block_count >= 300 && summary.snapshot_count > 0, "{summary:?}");
    }
}
