//! The description of a testnet that is to be created.

use std::time::SystemTime;

use dalton_node::SourceClockEmulation;
use dalton_types::{
    AccountTableId, Digest, GENESIS_VERSION, Genesis, GenesisAccount, GenesisValidator, Parameters,
    PrivateKey, Signer, Stake, Timestamp, encode,
};

use crate::Topology;

#[derive(Clone, Debug)]
pub struct TestnetSpec {
    pub chain_name: String,
    pub genesis_time_ms: Timestamp,
    pub parameters: Parameters,
    pub topology: Topology,
    pub validators: Vec<ValidatorSpec>,
    /// Listed in the genesis file.
    pub accounts: Vec<GenesisAccount>,
    /// Stored in an account table, unless there are none.
    pub table_accounts: Vec<GenesisAccount>,
}

#[derive(Clone, Debug)]
pub struct ValidatorSpec {
    pub private_key: PrivateKey,
    pub stake: Stake,
    pub bond_cents: u64,
    /// An index into the topology's regions.
    pub region: usize,
    pub source_clock: SourceClockEmulation,
}

impl TestnetSpec {
    /// Returns new keys, equal stakes, exact clocks, round-robin regions and no accounts.
    pub fn new(validator_count: usize, topology: Topology) -> Self {
        let now_ms = read_system_time_ms();
        let create_validator = |index| ValidatorSpec {
            private_key: PrivateKey::generate(),
            stake: Stake(1),
            bond_cents: 100_000_000,
            region: topology.get_default_region(index),
            source_clock: SourceClockEmulation { origin_unix_ms: now_ms.0, ..Default::default() },
        };
        Self {
            chain_name: "testnet".to_owned(),
            genesis_time_ms: now_ms,
            parameters: Parameters::new(validator_count),
            validators: (0..validator_count).map(create_validator).collect(),
            topology,
            accounts: Vec::new(),
            table_accounts: Vec::new(),
        }
    }

    pub fn create_genesis(&self) -> Genesis {
        let validators =
            self.validators.iter().enumerate().map(|(index, entry)| GenesisValidator {
                name: format!("validator-{index}"),
                public_key: entry.private_key.get_public_key(),
                stake: entry.stake,
                bond_cents: entry.bond_cents,
            });
        let table = self.encode_account_table();
        Genesis {
            checkpoint: Vec::new(),
            version: GENESIS_VERSION,
            chain_name: self.chain_name.clone(),
            time_ms: self.genesis_time_ms,
            parameters: self.parameters.clone(),
            validators: validators.collect(),
            accounts: self.accounts.clone(),
            account_table: table.map(|bytes| AccountTableId { digest: Digest::hash_bulk(&bytes) }),
        }
    }

    pub(crate) fn encode_account_table(&self) -> Option<Vec<u8>> {
        (!self.table_accounts.is_empty()).then(|| encode(&self.table_accounts))
    }
}

pub fn read_system_time_ms() -> Timestamp {
    let elapsed = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    Timestamp(u64::try_from(elapsed.as_millis()).unwrap_or(u64::MAX))
}
