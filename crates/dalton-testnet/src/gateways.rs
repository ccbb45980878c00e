//! The gateways of a testnet.
//!
//! ```text
//! gateway-endpoints.json  gateway-http-endpoints.json
//! gateway-N/  config.toml  key.json  data/  node.log  node.pid
//! ```

use std::fs;
use std::path::{Path, PathBuf};

use dalton_client::{Client, Endpoint, files};
use dalton_node::{GatewayConfig, ReadAccess};
use dalton_types::{
    ConfigurationChange, GatewayIndex, MAX_ARCHIVE_COUNT, MAX_CHANGES_PER_UPDATE,
    MAX_VALIDATOR_COUNT, PrivateKey, Signer, ValidatorIndex, ValidatorStatus,
};

use crate::archives::describe_error;
use crate::error::describe_io;
use crate::layout::{ACCOUNT_TABLE_FILE, GENESIS_FILE, KEY_FILE, find_node_pid, update_toml_file};
use crate::process::CONFIG_FILE;
use crate::status::query_status;
use crate::{Layout, TestnetError};

/// Gateways take the ports of the indexes below those of the archives.
const PORT_SLOT_COUNT: usize = MAX_VALIDATOR_COUNT - MAX_ARCHIVE_COUNT;

fn get_port_slot(gateway: GatewayIndex) -> ValidatorIndex {
    ValidatorIndex(PORT_SLOT_COUNT as u16 - 1 - gateway.0)
}

impl Layout {
    /// Adds one gateway. `adjust_config` can change its configuration.
    pub fn add_gateway(
        &self,
        adjust_config: impl FnOnce(&mut GatewayConfig),
    ) -> Result<GatewayIndex, TestnetError> {
        let index = GatewayIndex(self.iter_gateways().len() as u16);
        let limit = PORT_SLOT_COUNT
            .saturating_sub(self.get_genesis().validators.len())
            .min(MAX_CHANGES_PER_UPDATE);
        if usize::from(index.0) >= limit {
            return Err(TestnetError::TooManyNodes { kind: "gateways", limit });
        }
        let (directory, parent) = (self.get_gateway_directory(index), Path::new(".."));
        fs::create_dir(&directory).map_err(describe_io("create", &directory))?;
        files::save_private_key(&directory.join(KEY_FILE), &PrivateKey::generate())?;
        let mut config = GatewayConfig {
            index,
            genesis_file: parent.join(GENESIS_FILE),
            account_table_file: self
                .get_genesis()
                .account_table
                .is_some()
                .then(|| parent.join(ACCOUNT_TABLE_FILE)),
            key_file: KEY_FILE.into(),
            read_access: Some(ReadAccess::Public),
            // All nodes share one host.
            server_thread_count: Some(2),
            ..Default::default()
        };
        self.assign_gateway_addresses(&mut config);
        adjust_config(&mut config);
        config.save(&directory.join(CONFIG_FILE))?;
        self.write_gateway_endpoints().map(|()| index)
    }

    pub fn iter_gateways(&self) -> impl ExactSizeIterator<Item = GatewayIndex> + use<> {
        let indexes = (0..).take_while(|&it| self.get_gateway_directory(GatewayIndex(it)).exists());
        (0..indexes.count() as u16).map(GatewayIndex)
    }

    pub fn get_gateway_directory(&self, gateway: GatewayIndex) -> PathBuf {
        self.get_directory().join(format!("gateway-{gateway}"))
    }

    pub fn get_gateway_endpoint(&self, gateway: GatewayIndex) -> Endpoint {
        let address = self.get_port_block().get_client_address(get_port_slot(gateway));
        Endpoint::from_gateway_address(gateway, address.to_string())
    }

    pub fn get_gateway_http_endpoint(&self, gateway: GatewayIndex) -> Endpoint {
        let address = self.get_port_block().get_http_address(get_port_slot(gateway));
        Endpoint::from_gateway_address(gateway, format!("http://{address}"))
    }

    /// Returns the process id of a detached gateway that is running.
    pub fn find_gateway_pid(&self, gateway: GatewayIndex) -> Result<Option<u32>, TestnetError> {
        find_node_pid(&self.get_gateway_directory(gateway))
    }

    /// Returns `None` if the gateway does not answer in time.
    pub async fn query_gateway_status(&self, gateway: GatewayIndex) -> Option<ValidatorStatus> {
        query_status(self, &self.get_gateway_endpoint(gateway)).await
    }

    /// Acts as [`Self::register_archives`].
    pub async fn register_gateways(
        &self,
        client: &Client,
        operator: &PrivateKey,
    ) -> Result<(), TestnetError> {
        let chain =
            client.get_current_configurations().await.map_err(|error| describe_error(&error))?;
        let mut changes = Vec::new();
        for index in self.iter_gateways() {
            let key = files::load_private_key(&self.get_gateway_directory(index).join(KEY_FILE))?;
            let public_key = key.get_public_key();
            if chain.get_latest().find_node_key(index.to_node_index()) != Some(public_key) {
                changes.push(ConfigurationChange::SetGateway { index, public_key });
            }
        }
        if changes.is_empty() {
            Ok(())
        } else {
            self.commit_update(client, operator, changes).await
        }
    }

    /// Gives the gateways their addresses in the current port block.
    pub(crate) fn move_gateways(&self) -> Result<(), TestnetError> {
        for gateway in self.iter_gateways() {
            let path = self.get_gateway_directory(gateway).join(CONFIG_FILE);
            update_toml_file(&path, |config| self.assign_gateway_addresses(config))?;
            self.write_gateway_endpoints()?;
        }
        Ok(())
    }

    fn assign_gateway_addresses(&self, config: &mut GatewayConfig) {
        let (block, slot) = (self.get_port_block(), get_port_slot(config.index));
        config.client_listen_address = block.get_client_address(slot);
        config.http_listen_address = Some(block.get_http_address(slot));
        config.operator_listen_address = Some(block.get_operator_address(slot));
        config.endpoints = self.get_endpoints();
    }

    fn write_gateway_endpoints(&self) -> Result<(), TestnetError> {
        let endpoints = self.iter_gateways().map(|gateway| self.get_gateway_endpoint(gateway));
        self.replace_endpoints_file("gateway-endpoints.json", endpoints)?;
        let urls = self.iter_gateways().map(|gateway| self.get_gateway_http_endpoint(gateway));
        self.replace_endpoints_file("gateway-http-endpoints.json", urls)
    }
}
