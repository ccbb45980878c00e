//! Four validator processes, and a second build with another peer protocol.

use std::path::Path;

use dalton_client::Client;
use dalton_node::NodeConfig;
use dalton_testnet::{Launcher, Testnet, create_next_build};
use dalton_types::{BlockHeader, Height, Release, Stake, ValidatorIndex};
use serde_json::Value;
use tokio::runtime::Runtime;

use crate::support::{PROGRAM, TIMEOUT, Workspace, create_client_config, wait_until};
use crate::validator::approve_proposal;

pub const NEXT_BUILD: &str = "next-build";

pub struct Fixture {
    pub testnet: Testnet,
    pub client: Client,
    pub runtime: Runtime,
    pub release: Release,
    pub workspace: Workspace,
}

impl Fixture {
    pub fn start() -> Self {
        Self::start_with_stakes([1; 4])
    }

    /// The validators have no `endpoints`, so they learn of a missed switch only at the peer port.
    pub fn start_with_stakes(stakes: [u64; 4]) -> Self {
        let workspace = Workspace::new();
        let release = create_next_build(Path::new(PROGRAM), &workspace.get_path(NEXT_BUILD));
        let testnet = workspace.start_testnet_with(
            4,
            |spec| {
                spec.parameters.snapshot_interval_blocks = 16;
                for (validator, stake) in spec.validators.iter_mut().zip(stakes) {
                    validator.stake = Stake(stake);
                }
            },
            |config: &mut NodeConfig| config.endpoints.clear(),
        );
        let (runtime, layout) = (Runtime::new().unwrap(), testnet.get_layout());
        let config = create_client_config(layout);
        let client = runtime.block_on(async { Client::new(layout.get_context().clone(), config) });
        Self { testnet, client: client.unwrap(), runtime, release: release.unwrap(), workspace }
    }

    pub fn stage_binary(&self, index: u16, binary: &str) -> Value {
        self.workspace.run_json(0, &create_stage_command(index, binary))
    }

    pub fn wait_until_staged(&self, indexes: &[u16]) {
        let create_entry = |index: &u16| (index.to_string(), self.release.to_string());
        let expected: Value = indexes.iter().map(create_entry).collect();
        wait_until("the list shows the staged releases", || {
            self.workspace.run_json(0, "validator list")["staged"] == expected
        });
    }

    /// Returns the arguments that submit the approved switch.
    pub fn approve_switch(&self) -> String {
        let name = format!("switch-{}", self.release);
        self.workspace
            .run_json(0, &format!("validator propose -o {name} --release {}", self.release));
        format!("{} --key operator.key", approve_proposal(&self.workspace, &name))
    }

    /// Stages `binaries` by validator index, and acts as [`Self::approve_switch`].
    pub fn prepare_switch(&self, binaries: [&str; 4]) -> String {
        (0..).zip(binaries).for_each(|(index, binary)| drop(self.stage_binary(index, binary)));
        self.wait_until_staged(&[0, 1, 2, 3]);
        self.approve_switch()
    }

    /// Returns the header of the switch block.
    pub fn wait_for_switch(&self) -> BlockHeader {
        wait_until("a block of the next release has committed", || {
            let chain = self.runtime.block_on(self.client.get_current_configurations());
            chain.is_ok_and(|chain| chain.get_latest().parameters.release == Some(self.release))
        });
        self.client.get_known_configurations().get_proofs().last().unwrap().block.header.clone()
    }

    pub fn start_validator(&mut self, index: u16, program: impl AsRef<Path>) {
        let program = self.workspace.get_path("").join(program);
        let launcher = Launcher::new(program, ["node", "start", "--config"]);
        self.testnet.start_validator(ValidatorIndex(index), &launcher).unwrap();
    }

    pub fn kill_validator(&mut self, index: u16) {
        self.testnet.kill_validators(&[ValidatorIndex(index)]).unwrap();
    }

    #[track_caller]
    pub fn wait_until_committing(&mut self) {
        if let Err(error) = self.runtime.block_on(self.testnet.wait_until_committing(TIMEOUT)) {
            panic!("{error}");
        }
    }

    /// Returns the end of the log of the next process that exits.
    pub fn wait_for_exit(&mut self) -> String {
        let mut result = Ok(());
        wait_until("a process exits", || {
            result = self.testnet.check_processes();
            result.is_err()
        });
        result.unwrap_err().to_string()
    }

    pub fn find_committed_height(&self, index: u16) -> Option<Height> {
        let status = self.runtime.block_on(self.client.get_status(ValidatorIndex(index)));
        Some(status.ok()?.committed_height)
    }

    pub fn read_log(&self, index: u16) -> String {
        self.workspace.read_file(&format!("testnet/validator-{index}/node.log"))
    }
}

pub fn create_stage_command(index: u16, binary: &str) -> String {
    format!("node stage --config testnet/validator-{index}/config.toml {binary}")
}
