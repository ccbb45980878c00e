//! Releases this validator's partial signatures for closed auctions, and recovers opening keys.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use commonware_cryptography::bls12381::primitives::ops::{self, threshold};
use commonware_cryptography::bls12381::primitives::variant::{MinPk, PartialSignature};
use commonware_parallel::Sequential;
use commonware_utils::Participant;
use commonware_utils::iter::NonEmpty;
use dalton_types::{
    AuctionId, Digest, MAX_SHARE_COUNT, MonotonicTime, OpeningKey, Operation, RoundNumber,
    ValidatorIndex,
};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use crate::job::{Input, RESEND_INTERVAL};
use crate::keys::{
    HeldKey, TIMELOCK_NAMESPACE, decode_value, encode_array, get_identity, iter_share_indexes,
};
use crate::{Content, Member, Outcome, Partial};

/// This many validators, drawn per auction, submit its key at once. With a third of the validators
/// faulty, all of them are for one auction in 6,500.
const FIRST_SUBMITTER_COUNT: usize = 8;
/// The others submit a key that has not committed this long after they recovered it.
const SUBMISSION_DELAY: Duration = Duration::from_secs(1);
/// Keys are handed over in small groups, so that the first does not wait for the hundredth.
const MAX_RECOVERIES_PER_JOB: usize = 8;
/// Signing alternates with recovery after this many partial signatures, so that keys commit at a
/// steady rate, which defers the opening timeout of the remaining auctions.
const MAX_SIGNATURES_PER_JOB: usize = 256;

struct ClosedAuction {
    id: AuctionId,
    held_key: Arc<HeldKey>,
    /// This validator's position among the auction's submitters.
    rank: usize,
    /// The first that each holder sent. They are decoded and verified only as needed.
    partials: BTreeMap<ValidatorIndex, Vec<Partial>>,
    resend_at: Option<MonotonicTime>,
    /// With the time from which this validator submits it.
    opening_key: Option<(OpeningKey, MonotonicTime)>,
}

pub(crate) struct Recovery {
    member: Member,
    rng: ChaCha20Rng,
    auctions: BTreeMap<AuctionId, ClosedAuction>,
    /// Those that sent an invalid partial signature are ignored for all auctions of that round.
    faulty_senders: BTreeMap<RoundNumber, BTreeSet<ValidatorIndex>>,
    has_last_job_signed: bool,
}

impl Recovery {
    pub fn new(member: Member, seed: [u8; 32]) -> Self {
        let rng = ChaCha20Rng::from_seed(seed);
        Self {
            member,
            rng,
            auctions: BTreeMap::new(),
            faulty_senders: BTreeMap::new(),
            has_last_job_signed: false,
        }
    }

    pub fn run_step(&mut self, input: &Input, held_keys: &[Arc<HeldKey>], outcome: &mut Outcome) {
        self.faulty_senders
            .retain(|number, _| held_keys.iter().any(|held| held.round.number == *number));
        let mut earlier = std::mem::take(&mut self.auctions);
        for (id, key) in &input.view.closed_auctions {
            let Some(held_key) = held_keys.iter().find(|held| held.key == *key) else { continue };
            // Partial signatures from before and after a reshare do not combine.
            let known = earlier.remove(id).filter(|known| Arc::ptr_eq(&known.held_key, held_key));
            let auction = known.unwrap_or_else(|| ClosedAuction::new(&self.member, *id, held_key));
            self.auctions.insert(*id, auction);
        }
        for (sender, message) in &input.messages {
            self.accept_partials(*sender, message.round, &message.content);
        }
        self.has_last_job_signed = self.sign_auctions(input, outcome);
        for held_key in held_keys {
            self.send_partials(held_key, input, outcome);
        }
        // Peers wait for new partial signatures, so those leave before any recovery.
        if !self.has_last_job_signed {
            self.recover_keys(input.now, outcome);
        }
        outcome.operations.extend(self.auctions.values().filter_map(|auction| {
            let (opening_key, _) = auction.opening_key.filter(|(_, at)| input.now >= *at)?;
            Some(Operation::SubmitOpeningKey {
                auction_id: auction.id,
                opening_key: Box::new(opening_key),
            })
        }));
    }

    /// Signs the next auctions in order of closing, unless the last job did. Returns whether it has.
    fn sign_auctions(&mut self, input: &Input, outcome: &mut Outcome) -> bool {
        let mut signature_count = 0;
        for (id, _) in &input.view.closed_auctions {
            if let Some(auction) = self.auctions.get_mut(id)
                && !auction.held_key.shares.is_empty()
                && !auction.partials.contains_key(&self.member.index)
            {
                outcome.has_more_work = true;
                if self.has_last_job_signed || signature_count >= MAX_SIGNATURES_PER_JOB {
                    break;
                }
                auction.sign(&self.member);
                signature_count += auction.held_key.shares.len();
            }
        }
        signature_count > 0
    }

    fn accept_partials(&mut self, sender: ValidatorIndex, round: RoundNumber, content: &Content) {
        let Content::Partials(entries) = content else { return };
        for (id, partials) in entries {
            if let Some(auction) = self.auctions.get_mut(id)
                && auction.held_key.round.number == round
                && iter_share_indexes(&auction.held_key.round, sender).count() == partials.len()
            {
                auction.partials.entry(sender).or_insert_with(|| partials.clone());
            }
        }
    }

    fn send_partials(&mut self, held_key: &Arc<HeldKey>, input: &Input, outcome: &mut Outcome) {
        let (mut due, mut recent) = (Vec::new(), Vec::new());
        for auction in self.auctions.values_mut() {
            let own_partials = auction.partials.get(&self.member.index);
            if let Some(partials) =
                own_partials.filter(|_| Arc::ptr_eq(&auction.held_key, held_key))
            {
                if auction.resend_at.is_none_or(|resend_at| input.now >= resend_at) {
                    auction.resend_at = Some(input.now + RESEND_INTERVAL);
                    due.push((auction.id, partials.clone()));
                } else if !input.reconnected_peers.is_empty() {
                    recent.push((auction.id, partials.clone()));
                }
            }
        }
        let resent = input.reconnected_peers.iter().map(|&peer| (Some(peer), &recent));
        for (recipient, entries) in resent.chain([(None, &due)]) {
            for chunk in entries.chunks(MAX_SHARE_COUNT / held_key.shares.len().max(1)) {
                let content = Content::Partials(chunk.to_vec());
                outcome.send_content(recipient, held_key.round.number, content);
            }
        }
    }

    /// Starts with the auctions for which the others rely on this validator.
    fn recover_keys(&mut self, now: MonotonicTime, outcome: &mut Outcome) {
        let mut auctions: Vec<_> =
            self.auctions.values_mut().filter(|auction| auction.opening_key.is_none()).collect();
        auctions.sort_by_key(|auction| auction.rank);
        for auction in auctions {
            if outcome.opening_keys.len() == MAX_RECOVERIES_PER_JOB {
                outcome.has_more_work = true;
                break;
            }
            let faulty = self.faulty_senders.entry(auction.held_key.round.number).or_default();
            if let Some(key) = auction.recover_key(&self.member, faulty, &mut self.rng) {
                let is_first = auction.rank < FIRST_SUBMITTER_COUNT;
                auction.opening_key =
                    Some((key, if is_first { now } else { now + SUBMISSION_DELAY }));
                outcome.opening_keys.push((auction.id, key));
            }
        }
    }
}

impl ClosedAuction {
    fn sign(&mut self, member: &Member) {
        let identity = get_identity(member.chain_id, self.id);
        let sign_share = |share| {
            encode_array(
                &threshold::sign_message::<MinPk>(share, TIMELOCK_NAMESPACE, &identity).value,
            )
        };
        self.partials.insert(member.index, self.held_key.shares.iter().map(sign_share).collect());
    }

    fn new(member: &Member, id: AuctionId, held_key: &Arc<HeldKey>) -> Self {
        let hash_validator = |index: ValidatorIndex| Digest::hash_value(&(id, index));
        let holders = held_key.round.players.iter().map(|(holder, _)| hash_validator(*holder));
        let rank = holders.collect::<BTreeSet<_>>().range(..hash_validator(member.index)).count();
        Self {
            id,
            held_key: Arc::clone(held_key),
            rank,
            partials: BTreeMap::new(),
            resend_at: None,
            opening_key: None,
        }
    }

    /// Interpolates unverified partial signatures and verifies only the result. Each failure adds
    /// to `faulty`, which bounds the failures of all auctions together.
    fn recover_key(
        &self,
        member: &Member,
        faulty: &mut BTreeSet<ValidatorIndex>,
        rng: &mut ChaCha20Rng,
    ) -> Option<OpeningKey> {
        let HeldKey { round, sharing, threshold: required, .. } = &*self.held_key;
        let identity = get_identity(member.chain_id, self.id);
        loop {
            let usable = self.partials.iter().filter(|(sender, _)| !faulty.contains(sender));
            let encoded: Vec<_> = usable
                .flat_map(|(&sender, partials)| iter_share_indexes(round, sender).zip(partials))
                .collect();
            let mut invalid = Vec::new();
            let decode_partial = |&(index, bytes): &(u8, &Partial)| {
                let (index, value) = (Participant::new(index.into()), decode_value(bytes));
                invalid.extend(value.is_none().then_some(index));
                Some(PartialSignature::<MinPk> { index, value: value? })
            };
            let partials: Vec<_> =
                encoded.get(..*required)?.iter().filter_map(decode_partial).collect();
            if invalid.is_empty() {
                let signature = threshold::recover(sharing, &partials, &Sequential).ok()?;
                let key = sharing.public();
                if ops::verify_message::<MinPk>(key, TIMELOCK_NAMESPACE, &identity, &signature)
                    .is_ok()
                {
                    return Some(OpeningKey(encode_array(&signature)));
                }
                let partials = NonEmpty::try_new(partials.iter())?;
                let result = threshold::batch_verify_same_message(
                    rng,
                    sharing,
                    TIMELOCK_NAMESPACE,
                    &identity,
                    partials,
                    &Sequential,
                );
                invalid.extend(result.err()?.iter().map(|partial| partial.index));
            }
            let senders: Vec<_> =
                invalid.into_iter().map(|index| round.players[usize::from(index)].0).collect();
            tracing::warn!(auction = %self.id, ?senders, "ignoring validators that sent invalid partial signatures");
            faulty.extend(senders);
        }
    }
}
