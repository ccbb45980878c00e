//! The validator sets of a run, and the operator that changes them.

use std::collections::BTreeMap;

use dalton_types::{
    Approval, BlockRecord, ChainContext, ConfigurationChange, ConfigurationUpdate, Digest,
    MAX_EXPIRY_MS, Nonce, Operation, TRANSACTION_VERSION, Timestamp, Transaction, TransactionBody,
    ValidatorIndex, ValidatorSet,
};

use super::world::World;

pub struct Configurations {
    /// By configuration hash: every set that has been proposed.
    contexts: BTreeMap<Digest, ChainContext>,
    current_hash: Digest,
}

impl Configurations {
    pub fn new(context: &ChainContext) -> Self {
        let current_hash = context.configuration_hash;
        Self { contexts: [(current_hash, context.clone())].into(), current_hash }
    }

    /// Verifies the proof of the next committed block, and follows its change of configuration.
    pub fn verify_block(&mut self, record: &BlockRecord) -> Result<(), String> {
        let BlockRecord { header, proof, .. } = record;
        let result = proof.verify(&self.contexts[&self.current_hash], header);
        result.map_err(|error| format!("block {} has an invalid proof: {error}", header.height))?;
        if !self.contexts.contains_key(&header.next_configuration_hash) {
            return Err(format!("block {} starts an unapproved configuration", header.height));
        }
        self.current_hash = header.next_configuration_hash;
        Ok(())
    }

    pub fn get_validators(&self) -> &ValidatorSet {
        &self.contexts[&self.current_hash].validators
    }

    /// Returns the update with `changes`, and every validator's approval.
    pub fn approve_changes(
        &mut self,
        changes: Vec<ConfigurationChange>,
        world: &World,
    ) -> Result<Operation, String> {
        let context = &self.contexts[&self.current_hash];
        let update = ConfigurationUpdate { configuration_hash: self.current_hash, changes };
        let next = context.apply_update(&update).map_err(|error| error.to_string())?;
        let approve = |(validator, _): (ValidatorIndex, _)| Approval {
            validator,
            signature: context
                .sign_message(world.validator_keys[validator.to_usize()].as_ref(), &&update),
        };
        let approvals = context.validators.iter_entries().map(approve).collect();
        self.contexts.insert(next.configuration_hash, next);
        Ok(Operation::UpdateConfiguration { update, approvals })
    }

    /// Returns the operator's transaction for `change`.
    pub fn sign_update(
        &mut self,
        change: ConfigurationChange,
        now_ms: Timestamp,
        world: &World,
    ) -> Result<Transaction, String> {
        let body = TransactionBody {
            version: TRANSACTION_VERSION,
            chain_id: world.context.chain_id,
            sender: world.operator_key.get_public_key(),
            nonce: Nonce::ZERO,
            expiry_ms: now_ms.add_ms(MAX_EXPIRY_MS / 4),
            operation: self.approve_changes(vec![change], world)?,
        };
        Ok(Transaction::sign(world.operator_key.as_ref(), body))
    }
}
