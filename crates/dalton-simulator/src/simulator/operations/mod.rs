//! The load of `[operations]`: every operation, drawn from the state of the last committed block.
//!
//! It has accounts and auctions of its own, so the scenario's other load and its checks remain.
//! Every seed's draws depend on the kinds and their weights, so a new kind needs a key that enables it.

mod accounts;
mod market;
mod observer;
mod updates;

use dalton_types::{
    APPROVED_TRANSACTION_VERSION, Authorization, CommittedBlock, Domain, KeySignature, Nonce,
    Operation, PROPOSAL_EXPIRY_STEP_MS, PublicKey, Signer, TRANSACTION_VERSION, Timestamp,
    Transaction, TransactionBody,
};
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand_distr::Exp1;

pub use self::accounts::list_genesis_accounts;
use self::accounts::{Member, derive_administrator, derive_members};
use self::observer::ChainObserver;
use super::ORIGIN;
use super::configurations::Configurations;
use super::signature::SimulatedKey;
use super::world::World;
use crate::checker::Checker;
use crate::history::ReferenceTime;
use crate::plan::{SeededRng, create_rng};
use crate::scenario::OperationsConfig;

/// Short, because a transaction that has lost its authority has no outcome before its expiry.
const LIFETIME_MS: u64 = 3000;
/// No update, halt or auction begins this close to the end of the load, so that the run converges.
const QUIET_PERIOD_S: f64 = 6.0;

/// A sender, and what it sends.
type Draw = (PublicKey, Operation);

pub struct OperationLoad {
    config: OperationsConfig,
    observer: ChainObserver,
    administrator: PublicKey,
    members: Vec<Member>,
    rng: SeededRng,
    next_operation_at: ReferenceTime,
    next_update_at: ReferenceTime,
    quiet_from: ReferenceTime,
    /// The last proposal that was sent, which a later transaction may execute again.
    last_proposal: Option<Transaction>,
}

impl OperationLoad {
    pub fn new(config: OperationsConfig, world: &World) -> Self {
        let scenario = &world.plan.scenario;
        Self {
            config,
            observer: ChainObserver::new(world),
            administrator: derive_administrator(scenario.seed),
            members: derive_members(scenario.seed),
            rng: create_rng(scenario.seed, "operations"),
            next_operation_at: ORIGIN.add_seconds(-scenario.warm_up_s),
            next_update_at: ORIGIN.add_seconds(config.update_interval_s / 2.0),
            quiet_from: world.measured.end.add_seconds(-QUIET_PERIOD_S),
            last_proposal: None,
        }
    }

    pub fn handle_block(&mut self, block: &CommittedBlock, checker: &mut Checker) {
        if let Err(failure) = self.observer.add_block(block, checker) {
            checker.add_failure(failure);
        }
    }

    /// Returns the transactions that are due at `now`, each with its client.
    pub fn draw_transactions(
        &mut self,
        now: ReferenceTime,
        configurations: &mut Configurations,
        world: &World,
    ) -> Vec<(u16, Transaction)> {
        let (now_ms, mut transactions) = (now.to_timestamp(), Vec::new());
        while self.next_operation_at <= now.min(world.measured.end) {
            let gap_s = self.rng.sample::<f64, _>(Exp1) / self.config.tx_per_s;
            self.next_operation_at = self.next_operation_at.add_seconds(gap_s);
            let limits_share = self.config.set_limits_percent / 100.0;
            let draw = match self.rng.random_range(0..20) {
                _ if limits_share > 0.0 && self.rng.random_bool(limits_share) => self.draw_limits(),
                0 => {
                    transactions.extend(self.repeat_proposal());
                    continue;
                }
                1..8 => self.draw_account_operation(),
                _ => self.draw_market_operation(now),
            };
            transactions.extend(draw.map(|draw| self.sign_operation(draw, now_ms)));
        }
        while self.next_update_at <= now.min(self.quiet_from) {
            let gap_s = self.rng.sample::<f64, _>(Exp1) * self.config.update_interval_s;
            self.next_update_at = self.next_update_at.add_seconds(gap_s);
            // The ledger would refuse what `approve_changes` does.
            if let Ok(update) = configurations.approve_changes(self.draw_changes(now, world), world)
            {
                transactions.push(self.sign_operation((self.administrator, update), now_ms));
            }
        }
        for transaction in &transactions {
            // A node checks this before its validator gets the transaction.
            transaction.verify(&world.context).expect("the load's transactions are well-formed");
        }
        let client_count = world.plan.client_entries.len() as u16;
        transactions.into_iter().map(|it| (self.rng.random_range(0..client_count), it)).collect()
    }

    /// Signs with one scoped key, whatever its scopes, or with `threshold` owner keys.
    fn sign_operation(&mut self, (sender, operation): Draw, now_ms: Timestamp) -> Transaction {
        let body = TransactionBody {
            version: TRANSACTION_VERSION,
            chain_id: self.observer.get_context().chain_id,
            sender,
            nonce: Nonce(self.rng.random()),
            expiry_ms: now_ms.add_ms(LIFETIME_MS),
            operation,
        };
        let Some(profile) = self.observer.find_profile(&sender) else {
            return Transaction::sign(&SimulatedKey(sender), body);
        };
        let (owners, scoped): (Vec<_>, Vec<_>) =
            profile.keys.iter().partition(|key| key.scopes.is_none());
        if let Some(key) = scoped.choose(&mut self.rng).filter(|_| self.rng.random_bool(0.2)) {
            return Transaction::sign_jointly(&[&SimulatedKey(key.public_key)], body);
        }
        let signers = owners.iter().map(|key| SimulatedKey(key.public_key));
        let signers = signers.sample(&mut self.rng, profile.threshold.into());
        let joint = Transaction::sign_jointly(
            &Vec::from_iter(signers.iter().map(|key| key as &dyn Signer)),
            body,
        );
        if self.rng.random_bool(0.9) {
            return joint;
        }
        let proposal = convert_to_proposal(&joint);
        self.last_proposal.insert(proposal).clone()
    }

    fn repeat_proposal(&mut self) -> Option<Transaction> {
        let proposal = self.last_proposal.take()?;
        let (proposal_expiry_ms, _) = proposal.find_proposal()?;
        let signatures = proposal.iter_signatures().collect();
        let body = TransactionBody { expiry_ms: proposal_expiry_ms, ..proposal.get_body().clone() };
        Some(Transaction::new(body, Authorization::Approvals { proposal_expiry_ms, signatures }))
    }

    /// Any bytes are a usable simulated key.
    fn draw_key(&mut self) -> PublicKey {
        PublicKey(self.rng.random())
    }

    fn draw_member(&mut self) -> PublicKey {
        self.members[self.rng.random_range(0..self.members.len())].public_key
    }
}

/// Returns the operation of `joint` as a proposal that the same keys have approved.
fn convert_to_proposal(joint: &Transaction) -> Transaction {
    let body =
        TransactionBody { version: APPROVED_TRANSACTION_VERSION, ..joint.get_body().clone() };
    let proposal_expiry_ms = body.expiry_ms.add_ms(PROPOSAL_EXPIRY_STEP_MS);
    let attach_approvals = |signatures| {
        Transaction::new(body.clone(), Authorization::Approvals { proposal_expiry_ms, signatures })
    };
    let unsigned = attach_approvals(joint.iter_signatures().collect());
    let (_, digest) = unsigned.find_proposal().expect("the transaction has approvals");
    let approve = |public_key| KeySignature {
        public_key,
        signature: SimulatedKey(public_key).sign_digest(Domain::Proposal, &digest),
    };
    attach_approvals(joint.iter_signers().map(approve).collect())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use dalton_types::{Digest, encode};

    use super::*;
    use crate::plan::Plan;
    use crate::scenario::Scenario;

    /// The expected digest is that of release 0.6.0.
    #[test]
    fn a_seed_draws_the_same_senders_and_kinds_of_operation() {
        let text = "duration_s = 60\n[operations]\ntx_per_s = 50\nupdate_interval_s = 0.5";
        let plan = Arc::new(Plan::new(Scenario::parse(text).unwrap()).unwrap());
        let (world, _) = World::new(Arc::clone(&plan), ORIGIN);
        let mut load = OperationLoad::new(plan.scenario.operations.unwrap(), &world);
        let (now, mut configurations) =
            (ORIGIN.add_seconds(50.0), Configurations::new(&world.context));
        let transactions = load.draw_transactions(now, &mut configurations, &world);
        let bodies = transactions.iter().map(|(_, transaction)| transaction.get_body());
        let draws = bodies.map(|body| (body.sender, body.nonce, encode(&body.operation)[0]));
        let draws = Vec::from_iter(draws);
        assert_eq!(
            (draws.len(), &Digest::hash_value(&draws).to_string()[..16]),
            (1266, "cec903cd964a79ea")
        );
    }
}
