//! Takes part in the ledger's rounds, and keeps exactly the secrets that its keys need.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use dalton_types::{
    KeyGenerationStep, MonotonicTime, Nonce, Operation, Round, RoundNumber, SealingState, SharedKey,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;
use zeroize::Zeroizing;

use crate::job::Input;
use crate::keys::HeldKey;
use crate::secrets::PendingRound;
use crate::session::Session;
use crate::{LedgerView, Member, Outcome, SecretBytes, Secrets};

/// The longest wait of a reshare for other rounds, which lost shares can keep from completing.
const MAX_DEFERRAL: Duration = Duration::from_secs(60);

pub(crate) struct Generator {
    member: Member,
    rng: ChaCha20Rng,
    secrets: Secrets,
    /// The hash of the encoding that is on disk.
    stored_hash: blake3::Hash,
    /// The highest round on disk. An earlier round that the secrets lack has been erased. Rounds that
    /// [`Self::load_shares`] adds do not count, because it computes them in any order.
    last_stored_round: Option<RoundNumber>,
    sessions: BTreeMap<RoundNumber, Session>,
    held_keys: BTreeMap<RoundNumber, Arc<HeldKey>>,
    /// The round for which the reshares of older keys wait, and until when.
    deferral: Option<(RoundNumber, MonotonicTime)>,
}

impl Generator {
    pub fn new(member: Member, secrets: Secrets, seed: [u8; 32]) -> Self {
        Self {
            member,
            rng: ChaCha20Rng::from_seed(seed),
            stored_hash: blake3::hash(&secrets.encode_bytes()),
            last_stored_round: secrets.find_last_round(),
            secrets,
            sessions: BTreeMap::new(),
            held_keys: BTreeMap::new(),
            deferral: None,
        }
    }

    /// Returns the encoded secrets if they have changed.
    pub fn run_step(
        &mut self,
        input: &Input,
        is_rolled_back: bool,
        outcome: &mut Outcome,
    ) -> Option<Zeroizing<Vec<u8>>> {
        if is_rolled_back {
            self.secrets.pending.values_mut().for_each(|pending| pending.dealer_seed = None);
            self.sessions.clear();
        }
        let state = &input.view.state;
        let mut steps = Vec::from_iter(state.is_empty().then_some(KeyGenerationStep::Start));
        // Completed rounds come first, since a reshare deals their shares.
        for shared in &state.keys {
            self.load_key(shared);
        }
        for round in self.select_rounds(state, input.now) {
            // Once a round has finished, its confirmation does not wait for the others' logs.
            if !outcome.has_more_work || !self.sessions.contains_key(&round.number) {
                let finished_count = self.secrets.finished.len();
                self.finish_round(round);
                outcome.has_more_work |= self.secrets.finished.len() > finished_count;
            }
            steps.extend(self.advance_round(round, input, outcome));
        }

        let is_needed = |number: &RoundNumber| {
            state.find_pending_round(*number).is_some()
                || state.keys.iter().any(|shared| shared.round.number == *number)
        };
        self.secrets.pending.retain(|number, _| is_needed(number));
        self.secrets.finished.retain(|number, _| is_needed(number));
        self.sessions.retain(|number, _| is_needed(number));
        self.held_keys.retain(|number, _| is_needed(number));

        outcome.operations.extend(steps.into_iter().map(|step| Operation::GenerateKey { step }));
        // A `Rejoin` starts the rounds that deal new shares. The votes are intact, so this one has
        // no incarnation to wait for, and the validator goes on voting.
        if state.iter_pending_rounds().next().is_none()
            && self.held_keys.values().any(|held| held.lacks_shares(self.member.index))
        {
            outcome.operations.push(Operation::Rejoin { incarnation: Nonce::ZERO });
        }
        outcome.held_keys.extend(self.held_keys.values().cloned());
        self.last_stored_round = self.secrets.find_last_round();
        let bytes = self.secrets.encode_bytes();
        let hash = blake3::hash(&bytes);
        (std::mem::replace(&mut self.stored_hash, hash) != hash).then_some(bytes)
    }

    /// Returns the pending rounds to work on. After a configuration update, new auctions wait for the
    /// new key or the newest key's reshare, so the other reshares wait for one of those.
    fn select_rounds<'a>(&mut self, state: &'a SealingState, now: MonotonicTime) -> Vec<&'a Round> {
        let mut rounds = Vec::from_iter(state.iter_pending_rounds().map(|round| &**round));
        if let Some(newest) = state.keys.last()
            && let Some(first) = newest.reshare.as_ref().or(state.generation.as_ref())
            && first.configuration_number != newest.round.configuration_number
        {
            let deferral = self.deferral.take().filter(|&(number, _)| number == first.number);
            let (_, end) =
                *self.deferral.insert(deferral.unwrap_or((first.number, now + MAX_DEFERRAL)));
            let deferred_count = rounds.iter().take_while(|it| it.number != first.number).count();
            rounds.drain(..if now < end { deferred_count } else { 0 });
        }
        rounds
    }

    /// Loads the shares of the keys in `view`, which may be older than the secrets.
    ///
    /// Computing the shares of a missed round takes seconds. So a job either loads stored shares or
    /// computes those of one key, a closed auction's first.
    pub fn load_shares(&mut self, view: &LedgerView, outcome: &mut Outcome) {
        let Secrets { pending, finished } = &self.secrets;
        let is_erased = |number| {
            Some(number) < self.last_stored_round
                && !pending.contains_key(&number)
                && !finished.contains_key(&number)
        };
        let (stored, missed): (Vec<_>, Vec<_>) = (view.state.keys.iter())
            .filter(|it| {
                !self.held_keys.contains_key(&it.round.number) && !is_erased(it.round.number)
            })
            .partition(|shared| finished.contains_key(&shared.round.number));
        let held_count = self.held_keys.len();
        let get_queue_index = |shared: &&&SharedKey| {
            view.closed_auctions.iter().take_while(|(_, key)| *key != shared.key).count()
        };
        let next_missed = missed.iter().min_by_key(get_queue_index).filter(|_| stored.is_empty());
        stored.iter().chain(next_missed).for_each(|shared| self.load_key(shared));
        outcome.has_more_work = self.held_keys.len() > held_count;
        let held_keys =
            view.state.keys.iter().filter_map(|it| self.held_keys.get(&it.round.number));
        outcome.held_keys.extend(held_keys.cloned());
    }

    fn load_key(&mut self, shared: &SharedKey) {
        let number = shared.round.number;
        self.finish_round(&shared.round);
        if let Entry::Vacant(entry) = self.held_keys.entry(number)
            && let Some(finished) = self.secrets.finished.get(&number)
            && let Some(held_key) = HeldKey::new(shared, self.member.index, &finished.shares)
        {
            if held_key.lacks_shares(self.member.index) {
                tracing::warn!(key = %shared.key, "this validator has lost its shares, and gets new ones from the next reshare");
            }
            entry.insert(Arc::new(held_key));
        }
    }

    /// Ends the round for this validator if the ledger holds enough valid logs, and otherwise
    /// leaves a session for it.
    fn finish_round(&mut self, round: &Round) {
        if self.secrets.finished.contains_key(&round.number) {
            return;
        }
        let pending = self.secrets.pending.entry(round.number).or_insert_with(|| PendingRound {
            dealer_seed: Some(SecretBytes(self.rng.random())),
            ..PendingRound::default()
        });
        let mut session = match self.sessions.remove(&round.number) {
            Some(session) => session,
            None => {
                let Some(session) = Session::new(&self.member, round, pending) else { return };
                session
            }
        };
        if let Some(output) = session.find_output(round, &mut self.rng) {
            let finished = session.compute_shares(&output, &mut self.rng);
            let (key, share_count) = (finished.key, finished.shares.len());
            tracing::info!(round = %round.number, %key, share_count, "computed a sealing key's shares");
            self.secrets.pending.remove(&round.number);
            self.secrets.finished.insert(round.number, finished);
        } else {
            self.sessions.insert(round.number, session);
        }
    }

    /// Returns the steps that the pending `round` lacks from this validator.
    fn advance_round(
        &mut self,
        round: &Round,
        input: &Input,
        outcome: &mut Outcome,
    ) -> Vec<KeyGenerationStep> {
        let number = round.number;
        if let Some(finished) = self.secrets.finished.get(&number) {
            let confirmation = (!round.confirmations.contains_key(&self.member.index)).then(|| {
                let (key, sharing) = (finished.key, finished.sharing.clone());
                KeyGenerationStep::Confirmation { round: number, key, sharing }
            });
            return Vec::from_iter(confirmation);
        }
        let (Some(session), Some(pending)) =
            (self.sessions.get_mut(&number), self.secrets.pending.get_mut(&number))
        else {
            return Vec::new();
        };
        let previous = round.previous.as_ref().and_then(|(number, _)| self.held_keys.get(number));
        session.start_dealers(round, pending, previous.map_or(&[], |held| &held.shares));
        for (sender, message) in input.messages.iter().filter(|(_, next)| next.round == number) {
            session.handle_content(round, pending, *sender, &message.content, outcome);
        }
        session.advance_dealers(round, pending, input, outcome);
        let missing_logs = pending.own_logs.iter().filter(|(dealer, _)| !round.has_log(**dealer));
        missing_logs
            .map(|(&dealer, log)| KeyGenerationStep::DealerLog {
                round: number,
                dealer,
                log: log.clone(),
            })
            .collect()
    }
}
