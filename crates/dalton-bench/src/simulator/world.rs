//! What every simulated machine can read during a window, and none can change.

use std::sync::Arc;

use dalton_types::{
    ChainContext, Digest, GENESIS_VERSION, Genesis, GenesisValidator, PrivateKey, PublicKey,
    Signer, ValidatorIndex,
};

use super::chain::SharedChain;
use super::signature::{SimulatedKey, SimulatedScheme};
use crate::byzantine::{Coalition, find_chain_name};
use crate::faults::FaultState;
use crate::history::{ReferenceTime, convert_ms_to_ns};
use crate::plan::Plan;
use crate::workload::{Accounts, derive_account_seed};

const BOND_CENTS: u64 = 100_000_000;

pub struct World {
    pub plan: Arc<Plan>,
    pub started_at: ReferenceTime,
    pub genesis: Genesis,
    pub context: Arc<ChainContext>,
    pub validator_keys: Vec<Arc<dyn Signer>>,
    pub operator_key: Arc<dyn Signer>,
    pub coalition: Arc<Coalition>,
    pub faults: FaultState,
    pub chain: SharedChain,
    /// By sender and recipient, without faults.
    delays_ns: Vec<Vec<i64>>,
}

impl World {
    pub fn new(plan: Arc<Plan>, started_at: ReferenceTime) -> (Self, Accounts<SimulatedKey>) {
        // A sealed bid is bound to the real public key of its seed, which is slower to derive.
        let create_account_key = |seed: &[u8; 32]| match plan.scenario.sealed_auctions.is_empty() {
            true => SimulatedKey(PublicKey(*seed)),
            false => SimulatedKey(PrivateKey::from_seed(seed).get_public_key()),
        };
        let accounts = Accounts::derive(&plan, create_account_key);
        let derive_key =
            |index| PublicKey(Digest::hash_value(&("validator", plan.scenario.seed, index)).0);
        let validators =
            plan.validators.iter().enumerate().map(|(index, validator)| GenesisValidator {
                name: format!("validator-{index}"),
                public_key: derive_key(index),
                stake: validator.stake,
                bond_cents: BOND_CENTS,
            });
        let mut genesis = Genesis {
            version: GENESIS_VERSION,
            chain_name: "simulation".to_owned(),
            time_ms: started_at.add_seconds(-60.0).to_timestamp(),
            parameters: plan.get_parameters(),
            validators: validators.collect(),
            accounts: accounts.list_genesis_accounts(),
            account_table: None,
        };
        genesis.chain_name = find_chain_name(&plan, genesis.clone());
        let context = genesis.create_context().expect("a valid plan gives a valid genesis");
        let create_key = |validator: &GenesisValidator| {
            Arc::new(SimulatedKey(validator.public_key)) as Arc<dyn Signer>
        };
        let indexes = plan.get_all().iter_indexes();
        let list_delays = |from| {
            indexes
                .clone()
                .map(|to| convert_ms_to_ns(plan.get_one_way_delay_ms(from, to)))
                .collect()
        };
        let validator_keys: Vec<_> = genesis.validators.iter().map(create_key).collect();
        let get_key =
            |index: ValidatorIndex| (index, Arc::clone(&validator_keys[index.to_usize()]));
        let coalition = Coalition {
            plan: Arc::clone(&plan),
            validator_keys: plan.byzantine.iter_indexes().map(get_key).collect(),
            client_key: Arc::new(create_account_key(&derive_account_seed(&plan, 0))),
            origin: super::ORIGIN.into(),
        };
        let world = Self {
            started_at,
            context: Arc::new(ChainContext { scheme: Arc::new(SimulatedScheme), ..context }),
            validator_keys,
            operator_key: Arc::clone(&coalition.client_key),
            coalition: Arc::new(coalition),
            genesis,
            faults: FaultState::default(),
            chain: SharedChain::default(),
            delays_ns: indexes.clone().map(list_delays).collect(),
            plan,
        };
        (world, accounts)
    }

    /// Returns the present one-way delay, without jitter and bandwidth limit.
    pub fn get_delay_ns(&self, sender: ValidatorIndex, recipient: ValidatorIndex) -> i64 {
        self.delays_ns[sender.to_usize()][recipient.to_usize()]
            + self.faults.get_extra_delay_ns(sender, recipient)
    }
}
