//! Counting prepare and commit votes.
//!
//! Links authenticate each vote's sender, so signatures are verified only once a quorum has
//! arrived, all in one batch.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use dalton_types::{
    ChainContext, Height, Phase, QuorumCertificate, Stake, ValidatorIndex, ValidatorMask, View,
    Vote, VoteTarget,
};

/// Only each validator's most recent votes count, which bounds the memory that a Byzantine
/// validator can use.
const MAX_VOTES_PER_VALIDATOR: usize = 256;

type Slot = (Height, View, Phase);

#[derive(Debug, Default)]
struct Tally {
    votes: Vec<Vote>,
    /// The signers of `votes`.
    voters: ValidatorMask,
    /// Of all votes, for any block.
    stake: Stake,
    is_certified: bool,
}

impl Tally {
    fn remove_votes(&mut self, context: &ChainContext, should_remove: impl Fn(&Vote) -> bool) {
        self.votes.retain(|vote| !should_remove(vote));
        self.voters = self.votes.iter().map(|vote| vote.signer.validator).collect();
        self.stake = context.validators.sum_stake(self.voters.iter_indexes());
    }

    fn create_certificate(&self, context: &ChainContext, vote: &Vote) -> Option<QuorumCertificate> {
        let matching = self.votes.iter().filter(|other| other.target == vote.target);
        let mut signers: Vec<_> = matching.map(|other| other.signer).collect();
        signers.sort_unstable_by_key(|signer| signer.validator);
        let stake = context.validators.sum_stake(signers.iter().map(|signer| signer.validator));
        (stake >= context.validators.get_quorum_stake()).then_some(QuorumCertificate {
            phase: vote.phase,
            target: vote.target,
            signers,
        })
    }
}

#[derive(Debug)]
pub enum TallyOutcome {
    Certified(QuorumCertificate),
    Conflict(Box<[Vote; 2]>),
}

#[derive(Debug)]
pub struct VoteTallies {
    context: Arc<ChainContext>,
    tallies: BTreeMap<Slot, Tally>,
    /// By validator, oldest first.
    recent_slots: Vec<VecDeque<Slot>>,
    /// Those that have sent an invalid signature. Their votes are verified on arrival, so that
    /// they cannot fail every batch verification.
    forgers: ValidatorMask,
}

impl VoteTallies {
    pub fn new(context: Arc<ChainContext>) -> Self {
        let recent_slots = vec![VecDeque::new(); context.validators.get_count()];
        Self { context, tallies: BTreeMap::new(), recent_slots, forgers: ValidatorMask::EMPTY }
    }

    /// Counts a vote that its signer sent.
    pub fn add_vote(&mut self, vote: Vote) -> Option<TallyOutcome> {
        let voter = vote.signer.validator;
        if self.forgers.contains(voter) && !vote.is_authentic(&self.context) {
            return None;
        }
        let slot = (vote.target.height, vote.target.view, vote.phase);
        let context = &self.context;
        let tally = self.tallies.entry(slot).or_default();
        if tally.voters.contains(voter) {
            let first = *tally.votes.iter().find(|other| other.signer.validator == voter)?;
            let is_conflict = first.target != vote.target
                && first.is_authentic(context)
                && vote.is_authentic(context);
            return is_conflict.then(|| TallyOutcome::Conflict(Box::new([first, vote])));
        }
        tally.votes.push(vote);
        tally.voters |= voter.into();
        tally.stake += context.validators.get_stake(voter);

        let mut outcome = None;
        while !tally.is_certified
            && tally.stake >= context.validators.get_quorum_stake()
            && let Some(certificate) = tally.create_certificate(context, &vote)
        {
            tally.is_certified = certificate.verify(context).is_ok();
            if tally.is_certified {
                outcome = Some(TallyOutcome::Certified(certificate));
            } else {
                let forged = certificate.iter_votes().filter(|vote| !vote.is_authentic(context));
                let forgers: ValidatorMask = forged.map(|vote| vote.signer.validator).collect();
                assert!(!forgers.is_empty(), "a quorum of authentic votes verifies");
                self.forgers |= forgers;
                tally.remove_votes(context, |vote| forgers.contains(vote.signer.validator));
            }
        }
        self.evict_oldest_vote(&vote, slot);
        outcome
    }

    /// Returns whether an honest validator has prepared another block than `voter` at the height and
    /// in the view of `target`.
    pub fn has_conflicting_prepare(&self, target: VoteTarget, voter: ValidatorIndex) -> bool {
        let tally = self.tallies.get(&(target.height, target.view, Phase::Prepare));
        let votes = tally.iter().flat_map(|tally| &tally.votes);
        let Some(own) = votes.clone().find(|vote| vote.signer.validator == voter) else {
            return false;
        };
        let others = votes.filter(|vote| vote.target != own.target);
        let validators = &self.context.validators;
        validators.sum_stake(others.map(|vote| vote.signer.validator))
            >= validators.get_witness_stake()
    }

    /// Returns whether more than `f` stake, and so an honest validator, has prepared `target`.
    pub fn has_honest_prepare(&self, target: VoteTarget) -> bool {
        let tally = self.tallies.get(&(target.height, target.view, Phase::Prepare));
        let votes =
            tally.iter().flat_map(|tally| &tally.votes).filter(|vote| vote.target == target);
        let validators = &self.context.validators;
        validators.sum_stake(votes.map(|vote| vote.signer.validator))
            >= validators.get_witness_stake()
    }

    pub fn handle_commit(&mut self, height: Height) {
        self.tallies = self.tallies.split_off(&(height.add_blocks(1), View(0), Phase::Prepare));
        for slots in &mut self.recent_slots {
            slots.retain(|slot| slot.0 > height);
        }
    }

    fn evict_oldest_vote(&mut self, newest: &Vote, newest_slot: Slot) {
        let voter = newest.signer.validator;
        let slots = &mut self.recent_slots[voter.to_usize()];
        slots.push_back(newest_slot);
        if slots.len() > MAX_VOTES_PER_VALIDATOR
            && let Some(slot) = slots.pop_front()
            && let Some(tally) = self.tallies.get_mut(&slot)
        {
            tally.remove_votes(&self.context, |vote| vote.signer.validator == voter);
            if tally.votes.is_empty() {
                self.tallies.remove(&slot);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use dalton_types::testing::TestChain;
    use dalton_types::{Digest, Epoch, Timestamp, ValidatorIndex, VoteContent, VoteTarget};

    use super::*;

    fn sign_vote(chain: &TestChain, voter: u16, view: u64, hash_byte: u8) -> Vote {
        let target = VoteTarget {
            epoch: Epoch(0),
            view: View(view),
            height: Height(1),
            header_hash: Digest([hash_byte; 32]),
        };
        let content = VoteContent { phase: Phase::Prepare, target, timestamp_ms: Timestamp(5) };
        Vote::sign(
            &chain.context,
            &chain.validator_keys[usize::from(voter)],
            ValidatorIndex(voter),
            content,
        )
    }

    #[test]
    fn forged_repeated_and_conflicting_votes_do_not_count() {
        let chain = TestChain::new(&[1; 7], 1);
        let mut tallies = VoteTallies::new(Arc::clone(&chain.context));
        let mut forged = sign_vote(&chain, 0, 1, 1);
        forged.signer.timestamp_ms = Timestamp(6);
        assert!(tallies.add_vote(forged).is_none());
        assert!(tallies.add_vote(sign_vote(&chain, 1, 1, 2)).is_none());
        assert!(matches!(
            tallies.add_vote(sign_vote(&chain, 1, 1, 1)),
            Some(TallyOutcome::Conflict(_))
        ));
        for voter in [2, 2, 3, 4, 5] {
            assert!(tallies.add_vote(sign_vote(&chain, voter, 1, 1)).is_none());
        }
        let Some(TallyOutcome::Certified(certificate)) =
            tallies.add_vote(sign_vote(&chain, 6, 1, 1))
        else {
            panic!("five authentic votes are a quorum");
        };
        assert_eq!(
            certificate.signers.iter().map(|signer| signer.validator.0).collect::<Vec<_>>(),
            [2, 3, 4, 5, 6]
        );
    }

    #[test]
    fn a_flood_of_votes_uses_bounded_memory_and_evicts_only_its_sender() {
        let chain = TestChain::new(&[1; 4], 1);
        let mut tallies = VoteTallies::new(Arc::clone(&chain.context));
        tallies.add_vote(sign_vote(&chain, 1, 1, 1));
        tallies.add_vote(sign_vote(&chain, 2, 1, 1));
        for view in 2..1000 {
            tallies.add_vote(sign_vote(&chain, 0, view, 1));
        }
        assert_eq!(tallies.tallies.len(), MAX_VOTES_PER_VALIDATOR + 1);
        assert!(matches!(
            tallies.add_vote(sign_vote(&chain, 3, 1, 1)),
            Some(TallyOutcome::Certified(_))
        ));
    }
}
