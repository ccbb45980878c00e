//! Makes the leader's proposals in place of its validator, which gets no time votes meanwhile.

use std::collections::BTreeMap;
use std::sync::Arc;

use dalton_consensus::Message;
use dalton_consensus::block_rule::{Derivation, find_required_close, iter_cutoff_closes};
use dalton_types::{
    Application, BatchId, BlockVotes, CUTOFF_GUARD_MS, CommittedBlock, Digest, Epoch, Height,
    Proposal, TimeReading, TimeVote, TimeVoteSet, Timestamp, TransactionId, ValidatorIndex, View,
    VoteTarget,
};
use dalton_validator::{Action, PeerMessage};

use super::batch_index::BatchIndex;
use super::certificate::CutoffRound;
use super::selection::{Selection, select_votes};
use super::{CutoffAttack, Tactic};
use crate::byzantine::Context;
use crate::history::Attack;

/// A leader whose proposals are mostly late is replaced. So it waits for every honest vote at each
/// cutoff, but for only one in this many other blocks.
const WAITING_BLOCK_PERIOD: u64 = 6;
const VOTE_WAIT_MS: u64 = 200;
const VOTE_REQUEST_INTERVAL_MS: u64 = 100;

/// The leader's latest proposal.
#[derive(Clone, Copy)]
struct Parent {
    view: (Epoch, View),
    height: Height,
    time_ms: Timestamp,
    /// `None` until a validator has executed it.
    hash: Option<Digest>,
}

#[derive(Default)]
pub struct Proposer {
    pub batches: BatchIndex,
    /// By close.
    pub rounds: BTreeMap<Timestamp, CutoffRound>,
    /// By close and validator.
    votes: BTreeMap<(Timestamp, ValidatorIndex), TimeVote>,
    /// `None` until the validator has made the first proposal of a view.
    parent: Option<Parent>,
    next_request_ms: Timestamp,
    /// It stays listed after its cutoff, so that the chain shows the bid's result.
    late_batch: Option<BatchId>,
    /// By height: the votes proposed for a cutoff's close, and the bids that they omit.
    attacked_blocks: BTreeMap<Height, (Arc<BlockVotes>, Vec<TransactionId>)>,
    attacked_count: usize,
}

impl Proposer {
    /// Returns whether the votes must be withheld from the validator.
    pub fn insert_votes(&mut self, set: &TimeVoteSet) -> bool {
        for vote in set.votes.iter().map(|vote| set.unpack_vote(vote)) {
            self.votes.insert((vote.reading.close_ms, vote.reading.validator), vote);
        }
        self.parent.is_some()
    }

    pub fn set_parent(&mut self, context: &Context<'_>, view: (Epoch, View), proposal: &Proposal) {
        let time_ms = proposal.time_votes.find_time_ms(context.get_chain());
        self.parent =
            time_ms.map(|time_ms| Parent { view, height: proposal.height, time_ms, hash: None });
    }

    pub fn handle_vote(&mut self, target: &VoteTarget) {
        if let Some(parent) = &mut self.parent
            && (parent.view, parent.height) == ((target.epoch, target.view), target.height)
        {
            parent.hash.get_or_insert(target.header_hash);
        }
    }

    /// Gives the validator the withheld votes, unless `view` is still that of the latest proposal.
    pub fn handle_view(&mut self, context: &mut Context<'_>, view: (Epoch, View)) {
        if self.parent.take_if(|parent| parent.view != view).is_some() {
            for vote in self.votes.values() {
                let message = Message::TimeVotes(Arc::new(TimeVoteSet::pack([vote])));
                context.deliver_message(vote.reading.validator, message);
            }
        }
    }

    pub fn handle_commit(&mut self, context: &mut Context<'_>, block: &CommittedBlock) {
        let header = &block.record.header;
        if let Some((votes, omitted)) = self.attacked_blocks.remove(&header.height)
            && votes.get_hash() == header.time_votes_hash
        {
            context.record_attack(Attack::LedCutoff);
            omitted.into_iter().for_each(|id| context.record_attack(Attack::OmittedBid(id.into())));
        }
        self.votes.retain(|&(close_ms, _), _| close_ms > header.time_ms);
        self.rounds.retain(|&close_ms, _| close_ms > header.time_ms);
        self.batches.handle_commit(context.get_chain(), block);
    }

    /// Proposes the next block if it is due. Returns when to try again, if not only after a message.
    pub fn propose_block(
        &mut self,
        context: &mut Context<'_>,
        config: &CutoffAttack,
    ) -> Option<Timestamp> {
        let parent = self.parent?;
        let (parent_hash, now_ms) = (parent.hash?, context.read_clock().to_timestamp());
        let (chain, ledger) = (context.get_chain(), context.validator.get_ledger());
        let find_next_cutoff = |after_ms| ledger.find_next_cutoff(after_ms);
        let (mut awaited, mut candidates) = (context.coalition.plan.get_honest(), Vec::new());
        for vote in self.votes.values().filter(|vote| vote.reading.is_after_block(parent.time_ms)) {
            if awaited.contains(vote.reading.validator) {
                awaited = awaited - vote.reading.validator.into();
                candidates.push(vote);
            }
        }
        let close_ms = candidates.first()?.reading.close_ms;
        let is_cutoff = iter_cutoff_closes(parent.time_ms, close_ms, find_next_cutoff).count() > 0;
        let hold_ms = match is_cutoff {
            true => config.hold_ms,
            false
                if awaited.is_empty() || !parent.height.0.is_multiple_of(WAITING_BLOCK_PERIOD) =>
            {
                0
            }
            false => VOTE_WAIT_MS,
        };
        if now_ms < close_ms.add_ms(hold_ms) {
            return Some(close_ms.add_ms(hold_ms));
        }

        let tactic = config.tactics[self.attacked_count % config.tactics.len()];
        let count_bids = |id: &BatchId| self.batches.get_bids(id).len();
        let byzantine = context.coalition.plan.byzantine;
        let first_ms = candidates.iter().map(|vote| vote.reading.timestamp_ms).min()?;
        let is_later = |vote: &TimeVote| vote.reading.previous_close_ms >= first_ms;
        let select_among =
            |votes| select_votes(&chain.validators, byzantine, tactic, votes, count_bids);
        // A later reading makes the proposal invalid, which is worth the attempt only if it dates the block.
        let has_later_median = |selection: &Selection<'_>| {
            let sum_stake = |is_counted: bool| {
                let votes =
                    selection.honest_votes.iter().filter(|vote| is_later(vote) == is_counted);
                chain.validators.sum_stake(votes.map(|vote| vote.reading.validator))
            };
            tactic == Tactic::Delay
                && sum_stake(true) + chain.validators.sum_stake(byzantine.iter_indexes())
                    >= sum_stake(false)
        };
        let has_later_vote = candidates.iter().any(|vote| is_later(vote));
        let attempt = (config.use_later_readings && has_later_vote)
            .then(|| select_among(candidates.clone()))
            .flatten();
        let selection = attempt.filter(has_later_median).or_else(|| {
            candidates.retain(|vote| !is_later(vote));
            select_among(candidates)
        })?;
        let late_batch = self.rounds.get(&close_ms).and_then(|round| round.late_batch);
        self.late_batch = late_batch
            .or(self.late_batch)
            .filter(|id| id.fits_block_time(close_ms, &chain.parameters));
        let mut votes =
            complete_quorum(context, parent.time_ms..close_ms, selection, self.late_batch);
        while let Some(close_ms) = find_required_close(
            chain,
            (&votes, votes.cutoff_certificates.len()),
            parent.time_ms,
            find_next_cutoff,
        ) {
            let due_ms = close_ms.add_ms(config.hold_ms).max(self.next_request_ms);
            if now_ms < due_ms {
                return Some(due_ms);
            }
            let round = self.rounds.get_mut(&close_ms)?;
            let lateness_ms = if tactic == Tactic::Delay { CUTOFF_GUARD_MS - 1 } else { 0 };
            match round.create_certificate(context, &self.batches, close_ms.add_ms(lateness_ms)) {
                Some(certificate) => votes.cutoff_certificates.push(certificate),
                None => {
                    round.request_votes(context);
                    self.next_request_ms = now_ms.add_ms(VOTE_REQUEST_INTERVAL_MS);
                    return Some(self.next_request_ms);
                }
            }
        }
        let (height, (epoch, view)) = (parent.height.add_blocks(1), parent.view);
        let proposal = Proposal { height, parent_hash, time_votes: Arc::new(votes) };
        self.record_omitted_bids(context, &proposal);
        self.set_parent(context, parent.view, &proposal);
        let message = Message::Proposal { epoch, view, proposal };
        context.emit_action(Action::Broadcast(PeerMessage::Consensus(message.clone())));
        context.deliver_message(context.get_index(), message);
        None
    }

    fn record_omitted_bids(&mut self, context: &Context<'_>, proposal: &Proposal) {
        let votes = &proposal.time_votes;
        let Some(certificate) = votes.cutoff_certificates.last() else { return };
        let included = Derivation::from_block_votes(context.get_chain(), votes).supported_batches;
        let mut omitted = self.rounds[&certificate.close_ms].list_available_batches(context, votes);
        omitted.retain(|id| included.binary_search(id).is_err());
        let bids = omitted.iter().flat_map(|id| self.batches.get_bids(id)).copied().collect();
        self.attacked_blocks.insert(proposal.height, (Arc::clone(votes), bids));
        self.attacked_count += 1;
    }
}

/// Adds the accomplices' votes, from `period`'s start to the close at its end.
fn complete_quorum(
    context: &Context<'_>,
    period: std::ops::Range<Timestamp>,
    Selection { honest_votes, timestamp_ms }: Selection<'_>,
    late_batch: Option<BatchId>,
) -> BlockVotes {
    let forge_vote = |validator| {
        let (previous_close_ms, close_ms) = (period.start, period.end);
        let reading = TimeReading { validator, previous_close_ms, close_ms, timestamp_ms };
        context.sign_time_vote(reading, late_batch.into_iter().collect())
    };
    let forged = context.coalition.plan.byzantine.iter_indexes().map(forge_vote);
    let mut quorum: Vec<_> = forged.chain(honest_votes.into_iter().cloned()).collect();
    quorum.sort_by_key(|vote| vote.reading.validator);
    TimeVoteSet::pack(&quorum).into()
}
