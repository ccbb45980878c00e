//! The certificate that takes the choice of votes at a cutoff away from the leader.
//!
//! It holds a cutoff vote from every validator with stake, or a quorum of reports and every vote
//! and list that they cite. Suppose that honest validators with `S - 2f` stake list a batch,
//! and that each of those lists is cited by honest validators with more than `f` stake. Every
//! quorum of reports includes one of the latter, so every certificate shows more than `f` stake
//! for the batch. No quorum calls it missing, because its holders never sign that.
//!
//! The leader cannot leave out a large vote, so two exemptions bound the size. Neither applies to
//! an honest validator's list of an honest owner's batches:
//!
//! - A list that no report cites may be replaced by its digest. An honest reporter cites only ids
//!   that their owner signed, so invented ids cost nothing.
//! - With proof that a validator signed two batches for one slot, or two cutoff votes, its vote
//!   and all lists of its batches may be left out. So an owner adds at most one id per slot.
//!
//! A batch can be late on its owner's links although every voter is punctual. So each vote also names
//! the signer's own batches that hold its timely bids. A validator is *unconfirmed* unless the
//! certificate has its vote and supports those batches. A false statement affects only its signer.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize, Serializer};

use crate::{
    BatchId, BidStatement, CUTOFF_GUARD_MS, ChainContext, Citations, CutoffReport,
    CutoffReportContent, CutoffVoteContent, ListDigest, MAX_VALIDATOR_COUNT, MissingContent,
    MissingStatement, PackedTimeVote, QuorumError, RulesVersion, SignedBatchId, SignedCutoffVote,
    Stake, TimeReading, TimeVoteError, TimeVoteSet, Timestamp, ValidatorIndex, ValidatorMask,
    is_bid_slot_of_cutoff,
};

/// What the votes of a cutoff's close show about timely bids.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(rename_all = "snake_case")]
pub enum CloseStatus {
    /// Every timely bid counts: more than `2f` stake voted, no supported batch is missing, and no
    /// validator is unconfirmed.
    Complete,
    /// The close has a block, but its votes cannot show that every timely bid is in it.
    Degraded,
    /// Too little stake voted, so the close has no block.
    Missed,
    /// Like `Complete`, except for bids that only unconfirmed validators accepted.
    Partial,
}

/// The cutoff close for which a block was built. Its status is never [`CloseStatus::Missed`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CutoffClose {
    /// [`CUTOFF_GUARD_MS`] before the cutoff.
    pub close_ms: Timestamp,
    pub status: CloseStatus,
    pub unconfirmed_validators: ValidatorMask,
    pub overloaded_validators: ValidatorMask,
}

/// Two statements that no honest validator signs both of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(rename_all = "snake_case")]
pub enum CutoffEquivocation {
    Batches([SignedBatchId; 2]),
    Votes([SignedCutoffVote; 2]),
}

impl CutoffEquivocation {
    pub fn get_signer(&self) -> ValidatorIndex {
        match self {
            Self::Batches([first, _]) => first.id.owner,
            Self::Votes([first, _]) => first.content.reading.validator,
        }
    }

    /// Returns whether the statements are authentic, conflict, and concern `close_ms`.
    pub fn is_valid(&self, context: &ChainContext, close_ms: Timestamp) -> bool {
        let signer = self.get_signer();
        match self {
            Self::Batches(pair @ [first, second]) => {
                first.id.conflicts_with(&second.id)
                    && first.id.fits_block_time(close_ms, &context.parameters)
                    && pair.iter().all(|signed| signed.is_authentic(context))
            }
            Self::Votes(pair @ [first, second]) => {
                first.content != second.content
                    && pair.iter().all(|SignedCutoffVote { content, signature }| {
                        (content.reading.validator, content.reading.close_ms) == (signer, close_ms)
                            && context.verify_message(signer, content, *signature)
                    })
            }
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct CutoffCertificate {
    pub close_ms: Timestamp,
    /// A quorum, or none if every validator with stake has a vote.
    pub reports: Vec<CutoffReport>,
    /// Signed as [`CutoffVoteContent`]. It may be empty if the reports cite under `S - 2f` stake.
    pub votes: TimeVoteSet,
    /// For each vote, the lists that its bitmap leaves out, by ascending owner.
    pub omitted_lists: Vec<Vec<ListDigest>>,
    /// One for each vote.
    #[serde(flatten, serialize_with = "BidStatementColumns::serialize_statements")]
    #[cfg_attr(feature = "schema", schemars(with = "BidStatementColumns"))]
    pub bid_statements: Vec<BidStatement>,
    /// By ascending signer.
    pub equivocations: Vec<CutoffEquivocation>,
    /// The batches that the leader could not fetch, in ascending order.
    pub unfetched_batches: Vec<BatchId>,
    /// About `unfetched_batches`: a quorum, or none.
    pub missing_statements: Vec<MissingStatement>,
}

/// The JSON form of the votes' statements about their signers' timely bids.
#[derive(Serialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
struct BidStatementColumns {
    /// For each vote, the last bid slot that its signer's timely bids need. Zero if they need no
    /// slot, and null if it cannot state that.
    last_bid_slots_ms: Vec<Option<Timestamp>>,
    /// For each vote, whether its signer refused a timely bid for overload.
    overload_flags: Vec<bool>,
}

impl BidStatementColumns {
    fn serialize_statements<S: Serializer>(
        statements: &[BidStatement],
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        let (last_bid_slots_ms, overload_flags) =
            statements.iter().map(|it| (it.last_slot_ms, it.is_overloaded)).unzip();
        Self { last_bid_slots_ms, overload_flags }.serialize(serializer)
    }
}

impl TimeReading {
    /// Returns whether the clock was read between the cutoff close `close_ms` and its cutoff.
    pub fn is_cutoff_vote(&self, close_ms: Timestamp) -> bool {
        self.close_ms == close_ms
            && (close_ms..close_ms.add_ms(CUTOFF_GUARD_MS)).contains(&self.timestamp_ms)
    }
}

impl CutoffCertificate {
    /// Returns the timestamp at which the votes exceed `f` stake, or `None` if they never do.
    pub fn find_time_ms(&self, context: &ChainContext) -> Option<Timestamp> {
        let timestamps = self.votes.iter_readings().map(|vote| (vote.validator, vote.timestamp_ms));
        let validators = &context.validators;
        validators.find_weighted_quantile(timestamps, validators.get_witness_stake())
    }

    /// Returns `S - 2f`, which is what `f` Byzantine and `f` late stake leave.
    pub fn get_min_vote_stake(context: &ChainContext) -> Stake {
        Stake(context.validators.get_quorum_stake().0 - context.validators.get_max_faulty_stake().0)
    }

    /// Returns whether the votes hold [`Self::get_min_vote_stake`], or `f + 1` up to rules version 3.
    pub fn has_block(&self, context: &ChainContext, rules_version: RulesVersion) -> bool {
        let validators = &context.validators;
        let min_stake = match rules_version < RulesVersion::V4 {
            true => validators.get_witness_stake(),
            false => Self::get_min_vote_stake(context),
        };
        let voters: ValidatorMask = self.votes.iter_readings().map(|vote| vote.validator).collect();
        validators.sum_stake(voters.iter_indexes()) >= min_stake
    }

    /// The certificate must be verified.
    pub fn get_status(&self, context: &ChainContext, rules_version: RulesVersion) -> CloseStatus {
        if !self.has_block(context, rules_version) {
            return CloseStatus::Missed;
        }
        let validators = &context.validators;
        let omissions: Vec<_> = self.iter_omitted_owners().collect();
        let has_enough_lists = |owner| {
            let votes = omissions.iter().filter(|(_, omitted)| !omitted.contains(owner));
            let stake = validators.sum_stake(votes.map(|&(voter, _)| voter));
            stake.0 > 2 * validators.get_max_faulty_stake().0
        };
        let owners = ValidatorMask::from_count(validators.get_count()) - self.get_equivocators();
        // Byzantine validators can list an id that does not exist, but cannot give it support.
        let degrades_close = |id: &BatchId| {
            rules_version < RulesVersion::V3
                || self
                    .votes
                    .dictionary
                    .binary_search(id)
                    .is_ok_and(|index| self.has_support(context, index))
        };
        if !owners.iter_indexes().all(has_enough_lists)
            || self.list_missing(context).iter().any(degrades_close)
        {
            CloseStatus::Degraded
        } else if self.list_unconfirmed_validators(context).is_empty() {
            CloseStatus::Complete
        } else {
            CloseStatus::Partial
        }
    }

    /// Returns the validators with stake for which the votes do not show that every timely bid that
    /// they accepted is in this block or an earlier one. The certificate must be verified.
    pub fn list_unconfirmed_validators(&self, context: &ChainContext) -> ValidatorMask {
        let (validators, TimeVoteSet { dictionary, votes }) = (&context.validators, &self.votes);
        let (cutoff_ms, missing) =
            (self.close_ms.add_ms(CUTOFF_GUARD_MS), self.list_missing(context));
        let is_supported = |index: usize| {
            self.has_support(context, index) && missing.binary_search(&dictionary[index]).is_err()
        };
        let is_confirmed = |vote: &PackedTimeVote, last_slot_ms: Timestamp| {
            let owner = vote.reading.validator;
            let start = dictionary.partition_point(|id| id.owner < owner);
            let end =
                dictionary.partition_point(|id| (id.owner, id.flush_ms) <= (owner, last_slot_ms));
            let mut needed = (start..end).filter(|&index| {
                vote.lists_index(index)
                    && is_bid_slot_of_cutoff(dictionary[index].flush_ms, cutoff_ms)
            });
            // This fails if the certificate omits the signer's list of its own batches.
            let last_listed_ms = needed.clone().next_back().map(|index| dictionary[index].flush_ms);
            last_listed_ms.unwrap_or_default() == last_slot_ms && needed.all(is_supported)
        };
        let confirmed = (votes.iter().zip(&self.bid_statements)).filter(|(vote, it)| {
            it.last_slot_ms.is_some_and(|slot_ms| is_confirmed(vote, slot_ms))
        });
        Citations::cite_everyone(validators).voters
            - confirmed.map(|(vote, _)| vote.reading.validator).collect()
    }

    /// Returns the voters that say that they refused timely bids for overload.
    pub fn list_overloaded_validators(&self) -> ValidatorMask {
        let votes = self.votes.iter_readings().zip(&self.bid_statements);
        votes.filter(|(_, it)| it.is_overloaded).map(|(reading, _)| reading.validator).collect()
    }

    /// Returns whether more than `f` stake lists the id at `index` of the dictionary.
    fn has_support(&self, context: &ChainContext, index: usize) -> bool {
        let listers = self.votes.votes.iter().filter(|vote| vote.lists_index(index));
        context.validators.sum_stake(listers.map(|vote| vote.reading.validator))
            >= context.validators.get_witness_stake()
    }

    /// Returns the batches that a quorum does not hold, in ascending order.
    pub fn list_missing(&self, context: &ChainContext) -> Vec<BatchId> {
        let is_missing = |index: &u16| {
            let statements = self.missing_statements.iter();
            let signers = statements.filter(|it| it.held_indexes.binary_search(index).is_err());
            let stake = context.validators.sum_stake(signers.map(|it| it.validator));
            stake >= context.validators.get_quorum_stake()
        };
        let indexed = self.unfetched_batches.iter().zip(0..=u16::MAX);
        indexed.filter(|(_, index)| is_missing(index)).map(|(id, _)| *id).collect()
    }

    pub fn verify(&self, context: &ChainContext) -> Result<(), TimeVoteError> {
        let close_ms = self.close_ms;
        if !self.is_well_formed() {
            return Err(TimeVoteError::MalformedCutoffCertificate(close_ms));
        }
        self.votes.check_structure(context)?;
        if let Some(voter) = self.find_uncovered_voters(context).iter_indexes().next() {
            return Err(TimeVoteError::IncompleteCutoffCertificate { close_ms, voter });
        }
        if !self.equivocations.iter().all(|proof| proof.is_valid(context, close_ms)) {
            return Err(QuorumError::InvalidSignature.into());
        }
        if !self.reports.is_empty() {
            let configuration_number = context.configuration_number;
            context.verify_quorum(self.reports.iter().map(|report| {
                let citations = &report.citations;
                let content = CutoffReportContent { configuration_number, close_ms, citations };
                (report.validator, content, report.signature)
            }))?;
        }
        if !self.unfetched_batches.is_empty() {
            context.verify_quorum(self.missing_statements.iter().map(|statement| {
                let content =
                    MissingContent::new(close_ms, &self.unfetched_batches, &statement.held_indexes);
                (statement.validator, content, statement.signature)
            }))?;
        }
        let votes = self.votes.votes.iter().zip(self.votes.iter_list_digests());
        let signed_votes = votes.enumerate().map(|(index, (vote, shown))| {
            let lists = shown.into_iter().chain(self.omitted_lists[index].iter().copied());
            let content = CutoffVoteContent::new(vote.reading, lists, self.bid_statements[index]);
            (vote.reading.validator, content, vote.signature)
        });
        Ok(context.verify_signers(signed_votes, Stake(0))?)
    }

    fn is_well_formed(&self) -> bool {
        let are_owners_valid = |omitted: &Vec<ListDigest>| {
            omitted.is_sorted_by(|left, right| left.owner < right.owner)
                && omitted.last().is_none_or(|last| last.owner.to_usize() < MAX_VALIDATOR_COUNT)
        };
        let (unfetched, statements) = (&self.unfetched_batches, &self.missing_statements);
        self.votes.votes.len() <= MAX_VALIDATOR_COUNT
            && self.votes.iter_readings().all(|reading| reading.is_cutoff_vote(self.close_ms))
            && self.omitted_lists.len() == self.votes.votes.len()
            && self.bid_statements.len() == self.votes.votes.len()
            && self.omitted_lists.iter().all(are_owners_valid)
            && self.reports.len() <= MAX_VALIDATOR_COUNT
            && self.reports.iter().all(|report| report.citations.is_well_formed())
            && self.equivocations.is_sorted_by(|left, right| left.get_signer() < right.get_signer())
            && unfetched.is_sorted_by(|left, right| left < right)
            && unfetched.iter().all(|id| self.votes.dictionary.binary_search(id).is_ok())
            && unfetched.is_empty() == statements.is_empty()
            && statements.iter().all(|statement| statement.is_well_formed(unfetched.len()))
    }

    /// Returns the validators whose vote, or part of it, the certificate wrongly leaves out.
    fn find_uncovered_voters(&self, context: &ChainContext) -> ValidatorMask {
        let validators = &context.validators;
        let everyone = Citations::cite_everyone(validators);
        let reported = self.reports.iter().map(|report| &report.citations);
        let omissions: Vec<_> = self.iter_omitted_owners().collect();
        let equivocators = self.get_equivocators();
        let find_omitted_owners = |voter| {
            omissions
                .iter()
                .find(|(other, _)| *other == voter)
                .map(|&(_, owners)| owners - equivocators)
        };
        let mut uncovered = ValidatorMask::EMPTY;
        for citations in reported.chain(self.reports.is_empty().then_some(&everyone)) {
            uncovered |= citations.find_uncovered_voters(find_omitted_owners);
        }
        uncovered = uncovered - equivocators;
        // With the cited votes the close would be missed all the same.
        let is_missed_anyway = self.votes.votes.is_empty()
            && validators.sum_stake(uncovered.iter_indexes()) < Self::get_min_vote_stake(context);
        if is_missed_anyway { ValidatorMask::EMPTY } else { uncovered }
    }

    fn iter_omitted_owners(&self) -> impl Iterator<Item = (ValidatorIndex, ValidatorMask)> {
        self.votes.iter_readings().zip(&self.omitted_lists).map(|(reading, omitted)| {
            (reading.validator, omitted.iter().map(|list| list.owner).collect())
        })
    }

    fn get_equivocators(&self) -> ValidatorMask {
        self.equivocations.iter().map(CutoffEquivocation::get_signer).collect()
    }
}
