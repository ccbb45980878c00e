//! What the simulated machines share during a window.

use std::ops::Range;
use std::sync::{Arc, Mutex};

use dalton_emulation::{Bottleneck, LinkConditions};
use dalton_types::{
    ChainContext, Digest, GENESIS_VERSION, Genesis, GenesisValidator, PrivateKey, PublicKey,
    Signer, ValidatorIndex,
};

use super::chain::SharedChain;
use super::decoded_batches::DecodedBatches;
use super::operations::list_genesis_accounts;
use super::signature::{SimulatedKey, SimulatedScheme};
use crate::byzantine::{Coalition, find_chain_name};
use crate::faults::FaultState;
use crate::history::ReferenceTime;
use crate::plan::Plan;
use crate::workload::{Accounts, derive_account_seed};

pub const BOND_CENTS: u64 = 100_000_000;
const DEFAULT_MTU_BYTES: u16 = 1500;
/// If the first leaders must be Byzantine, the honest validators reach each other this much later.
/// A quorum that forms without those leaders would skip their views.
const HONEST_START_DELAY_S: f64 = 1.5;

pub struct World {
    pub plan: Arc<Plan>,
    pub started_at: ReferenceTime,
    pub measured: Range<ReferenceTime>,
    pub genesis: Genesis,
    pub context: Arc<ChainContext>,
    pub validator_keys: Vec<Arc<dyn Signer>>,
    pub operator_key: Arc<dyn Signer>,
    pub coalition: Arc<Coalition>,
    pub faults: FaultState,
    /// When the process of the last removed validator exits.
    pub retirement_end: ReferenceTime,
    pub chain: SharedChain,
    pub decoded_batches: DecodedBatches,
    /// While this is set, the links between honest validators are cut.
    pub honest_links_start: Option<ReferenceTime>,
    /// By region, the bandwidth in Mbit/s and the queue. A region is never divided among shards.
    pub uplinks: Vec<Option<(f64, Mutex<Bottleneck>)>>,
}

/// A sealed bid is bound to the real public key of its seed, which is slower to derive.
fn create_account_key(plan: &Plan, seed: &[u8; 32]) -> SimulatedKey {
    match plan.scenario.sealed_auctions.is_empty() {
        true => SimulatedKey(PublicKey(*seed)),
        false => SimulatedKey(PrivateKey::from_seed(seed).get_public_key()),
    }
}

pub fn get_start_time(plan: &Plan) -> ReferenceTime {
    super::ORIGIN.add_seconds(-plan.scenario.warm_up_s - super::START_UP_S)
}

/// Returns the key that a machine has at genesis, and on its peer links for the whole run.
pub fn derive_validator_key(plan: &Plan, index: ValidatorIndex) -> PublicKey {
    PublicKey(Digest::hash_value(&("validator", plan.scenario.seed, index.to_usize())).0)
}

pub fn create_genesis(plan: &Plan) -> (Genesis, Accounts<SimulatedKey>) {
    let accounts = Accounts::derive(plan, |seed| create_account_key(plan, seed));
    let validators = plan.get_genesis_validators().iter_indexes().map(|index| GenesisValidator {
        name: format!("validator-{}", index.0),
        public_key: derive_validator_key(plan, index),
        stake: plan.validators[index.to_usize()].stake,
        bond_cents: BOND_CENTS,
    });
    let mut genesis = Genesis {
        version: GENESIS_VERSION,
        chain_name: "simulation".to_owned(),
        time_ms: get_start_time(plan).add_seconds(-60.0).to_timestamp(),
        parameters: plan.get_parameters(),
        validators: validators.collect(),
        accounts: accounts.list_genesis_accounts(),
        account_table: None,
        checkpoint: Vec::new(),
    };
    if plan.scenario.operations.is_some() {
        genesis.accounts.extend(list_genesis_accounts(plan.scenario.seed));
    }
    genesis.chain_name = find_chain_name(plan, genesis.clone());
    (genesis, accounts)
}

impl World {
    pub fn new(plan: Arc<Plan>, started_at: ReferenceTime) -> (Self, Accounts<SimulatedKey>) {
        let (genesis, accounts) = create_genesis(&plan);
        let context = genesis.create_context().expect("a valid plan gives a valid genesis");
        let create_key =
            |index| Arc::new(SimulatedKey(derive_validator_key(&plan, index))) as Arc<dyn Signer>;
        let create_uplink = |region| {
            Some((*plan.scenario.network.uplink_mbit_per_s.get(region)?, Mutex::default()))
        };
        let validator_keys: Vec<_> = plan.get_all().iter_indexes().map(create_key).collect();
        let get_key =
            |index: ValidatorIndex| (index, Arc::clone(&validator_keys[index.to_usize()]));
        let coalition = Coalition {
            plan: Arc::clone(&plan),
            validator_keys: plan.byzantine.iter_indexes().map(get_key).collect(),
            client_key: Arc::new(create_account_key(&plan, &derive_account_seed(&plan, 0))),
            origin: super::ORIGIN.into(),
        };
        let scheme = SimulatedScheme { counts_work: plan.scenario.validators.cpu_slowdown > 0.0 };
        let world = Self {
            started_at,
            measured: super::ORIGIN..super::ORIGIN.add_seconds(plan.scenario.duration_s),
            context: Arc::new(ChainContext { scheme: Arc::new(scheme), ..context }),
            validator_keys,
            operator_key: Arc::clone(&coalition.client_key),
            coalition: Arc::new(coalition),
            genesis,
            faults: FaultState::default(),
            retirement_end: started_at,
            chain: SharedChain::default(),
            decoded_batches: DecodedBatches::default(),
            honest_links_start: (plan.scenario.validators.byzantine_leader_count > 0)
                .then(|| started_at.add_seconds(HONEST_START_DELAY_S)),
            uplinks: plan.regions.iter().map(create_uplink).collect(),
            plan,
        };
        (world, accounts)
    }

    pub fn get_mtu_bytes(&self) -> u16 {
        self.plan.scenario.network.mtu_bytes.unwrap_or(DEFAULT_MTU_BYTES)
    }

    pub fn describe_link(
        &self,
        sender: ValidatorIndex,
        recipient: ValidatorIndex,
    ) -> LinkConditions {
        let mut link = self.plan.describe_link(&self.faults, sender, recipient);
        let is_honest = |index| !self.plan.byzantine.contains(index);
        link.is_cut |=
            self.honest_links_start.is_some() && is_honest(sender) && is_honest(recipient);
        LinkConditions { mtu_bytes: Some(self.get_mtu_bytes()), ..link }
    }
}
