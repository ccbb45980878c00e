//! Deriving a block without the leader, from the next votes of the parent's voters.

use std::sync::Arc;

use dalton_types::{Application, BlockHeader, BlockVotes, Proposal, ValidatorMask};

use super::Proposer;
use crate::batch_exchange::BatchExchange;
use crate::block_rule::can_follow_parent;
use crate::chain_state::ChainState;
use crate::environment::Environment;

impl Proposer {
    pub(super) fn get_fixed_voters(
        chain: &ChainState<impl Application>,
        batches: &BatchExchange,
        parent: &BlockHeader,
    ) -> ValidatorMask {
        let id = chain.tree.find_executed_id(parent.height, parent.get_hash());
        id.map_or(batches.last_voters, |id| {
            let votes = &chain.tree.executed[&id].proposal.time_votes.quorum;
            votes.iter_readings().map(|reading| reading.validator).collect()
        })
    }

    pub fn derive_proposal(
        &self,
        env: &Environment,
        chain: &ChainState<impl Application>,
        batches: &BatchExchange,
    ) -> Option<Proposal> {
        let (context, parent) = (&env.identity.context, Self::find_tip(chain)?);
        let voters = Self::get_fixed_voters(chain, batches, &parent);
        let votes = BlockVotes::from(self.collector.select_voters(parent.time_ms, voters)?);
        let is_valid = votes.verify(context).is_ok()
            && can_follow_parent(context, &votes, parent.time_ms, chain.get_cutoff_lookup(&parent));
        is_valid.then(|| Proposal {
            height: parent.height.add_blocks(1),
            parent_hash: parent.get_hash(),
            time_votes: Arc::new(votes),
        })
    }
}
