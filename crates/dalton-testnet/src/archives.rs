//! The archive nodes of a testnet.
//!
//! ```text
//! archive-N/  config.toml  key.json  address  store/  progress.toml  node.log  node.pid
//! ```

use std::fs;
use std::path::{Path, PathBuf};

use dalton_client::{Client, Outcome, files};
use dalton_node::NodeConfig;
use dalton_node_archive::ArchiveConfig;
use dalton_types::{
    Approval, ConfigurationChange, ConfigurationUpdate, MAX_ARCHIVE_COUNT, MAX_VALIDATOR_COUNT,
    Operation, PrivateKey, Signer, ValidatorIndex,
};

use crate::error::describe_io;
use crate::layout::{GENESIS_FILE, KEY_FILE, replace_file};
use crate::process::{CONFIG_FILE, PID_FILE, read_detached_pid};
use crate::{Layout, TestnetError};

/// The `HOST:PORT` to register, which need not be the address that the node listens on.
const ADDRESS_FILE: &str = "address";

fn describe_error(cause: &dyn std::fmt::Display) -> TestnetError {
    TestnetError::ConfigurationUpdate(cause.to_string())
}

impl Layout {
    /// Adds one archive, each with a store of its own and the validators' `read_access`. `adjust_config` can change its
    /// configuration, and its client address.
    pub fn add_archive(
        &self,
        adjust_config: impl FnOnce(&mut ArchiveConfig, &mut String),
    ) -> Result<(), TestnetError> {
        let archive = self.get_archive_count();
        let limit =
            MAX_ARCHIVE_COUNT.min(MAX_VALIDATOR_COUNT - self.get_genesis().validators.len());
        if archive >= limit {
            return Err(TestnetError::TooManyArchives { limit });
        }
        let directory = self.get_archive_directory(archive);
        fs::create_dir(&directory).map_err(describe_io("create", &directory))?;
        files::save_private_key(&directory.join(KEY_FILE), &PrivateKey::generate())?;
        let genesis_file = Path::new("..").join(GENESIS_FILE);
        let config = ArchiveConfig {
            genesis_file,
            key_file: KEY_FILE.into(),
            read_access: NodeConfig::load(&self.get_config_file(ValidatorIndex(0)))?.read_access,
            ..Default::default()
        };
        self.write_archive_config(archive, config, adjust_config)?;
        self.write_http_endpoints()
    }

    pub fn get_archive_count(&self) -> usize {
        (0..).take_while(|&archive| self.get_archive_directory(archive).exists()).count()
    }

    pub fn get_archive_directory(&self, archive: usize) -> PathBuf {
        self.get_directory().join(format!("archive-{archive}"))
    }

    pub fn read_archive_address(&self, archive: usize) -> Result<String, TestnetError> {
        let path = self.get_archive_directory(archive).join(ADDRESS_FILE);
        fs::read_to_string(&path).map_err(describe_io("read", &path))
    }

    pub(crate) fn find_archive_http_url(&self, archive: usize) -> Option<String> {
        let config =
            ArchiveConfig::load(&self.get_archive_directory(archive).join(CONFIG_FILE)).ok()?;
        let scheme = if config.tls.is_some() { "https" } else { "http" };
        Some(format!("{scheme}://{}", config.http_listen_address?))
    }

    /// Returns the process id of a detached archive node that is running.
    pub fn find_archive_pid(&self, archive: usize) -> Result<Option<u32>, TestnetError> {
        let path = self.get_archive_directory(archive).join(PID_FILE);
        read_detached_pid(&path).map_err(describe_io("read", &path))
    }

    /// Puts the archives that are missing or have moved on the ledger, with every validator's
    /// approval. The validators must be running, with their genesis keys.
    pub async fn register_archives(
        &self,
        client: &Client,
        operator: &PrivateKey,
    ) -> Result<(), TestnetError> {
        let registered = client.list_archives().await.map_err(|error| describe_error(&error))?;
        let mut changes = Vec::new();
        for archive in 0..self.get_archive_count() {
            let key = files::load_private_key(&self.get_archive_directory(archive).join(KEY_FILE))?;
            let (public_key, address) = (key.get_public_key(), self.read_archive_address(archive)?);
            if !registered
                .iter()
                .any(|entry| (entry.public_key, &entry.address) == (public_key, &address))
            {
                changes.push(ConfigurationChange::SetArchive { public_key, address });
            }
        }
        if changes.is_empty() {
            return Ok(());
        }
        self.commit_update(client, operator, changes).await
    }

    /// Commits `changes` with the approval of every validator's genesis key.
    pub async fn commit_update(
        &self,
        client: &Client,
        operator: &PrivateKey,
        changes: Vec<ConfigurationChange>,
    ) -> Result<(), TestnetError> {
        let chain =
            client.get_current_configurations().await.map_err(|error| describe_error(&error))?;
        let context = chain.get_latest();
        let update =
            ConfigurationUpdate { configuration_hash: context.configuration_hash, changes };
        let approve_update = |validator| {
            let key =
                files::load_private_key(&self.get_validator_directory(validator).join(KEY_FILE))?;
            Ok(Approval { validator, signature: context.sign_message(&key, &&update) })
        };
        let approvals =
            self.iter_validators().map(approve_update).collect::<Result<_, TestnetError>>()?;
        let operation = Operation::UpdateConfiguration { update, approvals };
        let transaction = client.create_transaction(operator, operation).await;
        match client.submit(transaction.map_err(|error| describe_error(&error))?).await {
            Ok(Outcome::Committed(certificate)) => match certificate.inclusion.entry.result {
                result if result.is_success() => Ok(()),
                result => Err(describe_error(&format_args!("the result is {result:?}"))),
            },
            outcome => Err(describe_error(&format_args!("{outcome:?}"))),
        }
    }

    /// Gives the archives their addresses in the current port block.
    pub(crate) fn move_archives(&self) -> Result<(), TestnetError> {
        (0..self.get_archive_count()).try_for_each(|archive| {
            let config =
                ArchiveConfig::load(&self.get_archive_directory(archive).join(CONFIG_FILE))?;
            self.write_archive_config(archive, config, |_, _| {})
        })
    }

    /// An archive takes the ports of an index that no genesis validator has.
    fn write_archive_config(
        &self,
        archive: usize,
        mut config: ArchiveConfig,
        adjust_config: impl FnOnce(&mut ArchiveConfig, &mut String),
    ) -> Result<(), TestnetError> {
        let (block, slot) =
            (self.get_port_block(), ValidatorIndex((MAX_VALIDATOR_COUNT - 1 - archive) as u16));
        config.client_listen_address = block.get_client_address(slot);
        config.http_listen_address = Some(block.get_http_address(slot));
        config.operator_listen_address = Some(block.get_operator_address(slot));
        config.endpoints = self.get_endpoints();
        let mut address = config.client_listen_address.to_string();
        adjust_config(&mut config, &mut address);
        let text = toml::to_string(&config).map_err(dalton_node::ConfigError::from)?;
        [(CONFIG_FILE, text), (ADDRESS_FILE, address)].into_iter().try_for_each(|(name, text)| {
            let path = self.get_archive_directory(archive).join(name);
            replace_file(&path, text.as_bytes()).map_err(describe_io("write", &path))
        })
    }
}
