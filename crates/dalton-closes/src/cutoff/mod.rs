//! The extra round at each cutoff close, which gives the leader a [`CutoffCertificate`].
//!
//! 1. Every validator sends its cutoff vote to every other.
//! 2. Each signs a report of the votes that it holds, for the leader, and serves those votes.
//! 3. The leader needs a vote from everyone, or a quorum of reports whose citations it holds.
//! 4. If it cannot fetch a batch, it asks everyone for it. Either an honest validator sends it, or
//!    the honest validators, which are a quorum, sign that it is missing.
//!
//! Nothing here is logged. A validator that restarts cites only the votes that its peers send
//! again, and so counts as late for the closes that were pending.

mod assembler;
mod message;
mod peer_limits;
mod prefetch;
mod reporter;
#[cfg(test)]
mod tests;
mod vote_store;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use dalton_replica::schedule::iter_cutoff_closes;
use dalton_replica::{BatchSource, ChainView, Identity, OwnedEnvironment, Timer};
use dalton_types::{
    BatchId, BidStatement, ChainContext, CutoffCertificate, MAX_CUTOFF_CERTIFICATES_PER_BLOCK,
    MissingContent, MissingStatement, SignedBatchId, TimeReading, Timestamp, ValidatorIndex,
    ValidatorMask,
};

use self::assembler::Assembler;
pub use self::message::{CompactList, CompactVote, CutoffAnswer, CutoffMessage};
use self::peer_limits::PeerLimits;
use self::prefetch::{Forecast, Prefetch};
use self::reporter::Reporter;
pub use self::vote_store::{FindSignedId, VoteOrigin, VoteStore};
use crate::time_voter::MAX_REGULAR_VOTE_COUNT;
use crate::timing::MAX_CUTOFF_VOTE_LEAD_MS;
use crate::{Environment, Message};

/// The uncommitted cutoff closes for which votes are kept: as many as a stalled validator casts.
const MAX_PENDING_CLOSE_COUNT: usize = 2 * MAX_REGULAR_VOTE_COUNT;
/// Reports go to the leader only for the closes that its next blocks can need.
const REPORTED_CLOSE_COUNT: usize = 2 * MAX_CUTOFF_CERTIFICATES_PER_BLOCK;
/// More than the slots that one owner has within a batch's lifetime and lead.
const MAX_SLOTS_PER_OWNER: usize = 512;

/// What the certifier needs from the rest of the replica.
pub struct CutoffContext<'a> {
    pub env: &'a mut Environment,
    pub leader: Option<ValidatorIndex>,
    /// The last close at which it has voted, or that it has skipped.
    pub handled_close_ms: Timestamp,
    pub find_signed_id: FindSignedId<'a>,
    /// Returns whether it has neither a batch nor a committed block with it.
    pub is_batch_missing: &'a dyn Fn(&BatchId) -> bool,
}

impl CutoffContext<'_> {
    fn get_chain(&self) -> Arc<ChainContext> {
        Arc::clone(&self.env.identity.context)
    }

    fn is_leader(&self) -> bool {
        self.leader == Some(self.env.identity.index)
    }

    fn send_message(&mut self, peer: ValidatorIndex, close_ms: Timestamp, content: CutoffMessage) {
        self.env
            .outbox
            .send_message(peer, Message::Cutoff { close_ms, content: Box::new(content) });
    }

    fn broadcast_message(&mut self, close_ms: Timestamp, content: CutoffMessage) {
        self.env.outbox.broadcast_message(Message::Cutoff { close_ms, content: Box::new(content) });
    }

    fn list_held_indexes(&self, ids: &[BatchId]) -> Vec<u16> {
        let held = ids.iter().zip(0..=u16::MAX).filter(|(id, _)| !(self.is_batch_missing)(id));
        held.map(|(_, index)| index).collect()
    }

    /// Before its own close, a validator could still receive a batch and list it.
    fn sign_missing(&self, close_ms: Timestamp, ids: &[BatchId]) -> Option<MissingStatement> {
        if self.handled_close_ms < close_ms {
            return None;
        }
        let held_indexes = self.list_held_indexes(ids);
        let Identity { context, signer, index, .. } = &self.env.identity;
        let content = MissingContent::new(close_ms, ids, &held_indexes);
        let signature = context.sign_message(signer.as_ref(), &content);
        Some(MissingStatement { validator: *index, held_indexes, signature })
    }
}

/// What the replica must do after a message.
#[derive(Debug, PartialEq, Eq)]
pub enum CutoffOutput {
    /// Record these verified ids, which may prove an equivocation.
    SignedIds(Vec<SignedBatchId>),
    /// Send these batches to the sender.
    RequestedBatches(Vec<BatchId>),
    InvalidMessage(&'static str),
}

#[derive(Debug)]
struct PendingClose {
    store: VoteStore,
    reporter: Reporter,
    assembler: Assembler,
    peer_limits: BTreeMap<ValidatorIndex, PeerLimits>,
    /// For the latest certificate, own or announced, and until then for the votes in `store`.
    prefetch: Option<Prefetch>,
    forecast: Forecast,
    /// The last leader that announced a certificate.
    announcer: Option<ValidatorIndex>,
}

/// Call [`Self::track_closes`] before each other call, and [`Self::advance_closes`] soon after it.
#[derive(Debug, Default)]
pub struct CutoffCertifier {
    closes: BTreeMap<Timestamp, PendingClose>,
    cursor: CloseCursor,
    /// The uncommitted closes with an own cutoff vote. A second one would be an equivocation.
    voted_closes: BTreeSet<Timestamp>,
}

/// How far the closes after one committed block are listed. Only a commit changes the cutoffs, and
/// every commit advances the time.
#[derive(Debug, Default)]
struct CloseCursor {
    committed_time_ms: Timestamp,
    after_ms: Timestamp,
    close_count: usize,
}

impl CutoffCertifier {
    /// Sets the pending closes to those after the committed block, up to the near future.
    pub fn track_closes(
        &mut self,
        committed_time_ms: Timestamp,
        now_ms: Timestamp,
        find_next_cutoff: impl Fn(Timestamp) -> Option<Timestamp>,
    ) {
        let cursor = &mut self.cursor;
        if cursor.committed_time_ms != committed_time_ms {
            self.closes = self.closes.split_off(&committed_time_ms.add_ms(1));
            self.voted_closes = self.voted_closes.split_off(&committed_time_ms.add_ms(1));
            *cursor =
                CloseCursor { committed_time_ms, after_ms: committed_time_ms, close_count: 0 };
        }
        let last_ms = now_ms.add_ms(MAX_CUTOFF_VOTE_LEAD_MS);
        if self.closes.last_key_value().is_some_and(|(&close_ms, _)| close_ms > last_ms) {
            // The clock has stepped back. These votes list no bid that follows, so they must not
            // close an auction.
            self.closes.retain(|&close_ms, _| close_ms <= last_ms);
            (cursor.after_ms, cursor.close_count) = (committed_time_ms, 0);
        }
        let closes = iter_cutoff_closes(cursor.after_ms, last_ms, find_next_cutoff);
        for close_ms in closes.take(MAX_PENDING_CLOSE_COUNT - cursor.close_count) {
            cursor.after_ms = close_ms;
            cursor.close_count += 1;
            self.closes.entry(close_ms).or_insert_with(|| PendingClose {
                store: VoteStore::new(close_ms),
                reporter: Reporter::default(),
                assembler: Assembler::default(),
                peer_limits: BTreeMap::new(),
                prefetch: None,
                forecast: Forecast::default(),
                announcer: None,
            });
        }
    }

    /// Drops the closes whose cutoff no longer exists, and makes [`Self::track_closes`] search again.
    pub fn review_closes(&mut self, find_next_cutoff: impl Fn(Timestamp) -> Option<Timestamp>) {
        self.closes.retain(|&close_ms, _| {
            find_next_cutoff(close_ms) == Some(close_ms.add_ms(dalton_types::CUTOFF_GUARD_MS))
        });
        (self.cursor.after_ms, self.cursor.close_count) = (self.cursor.committed_time_ms, 0);
    }

    pub fn get_certificate(&self, close_ms: Timestamp) -> Option<&CutoffCertificate> {
        self.closes.get(&close_ms)?.assembler.get_certificate()
    }

    /// Sends the cutoff vote with the reading of an own time vote, if that is in time for a cutoff.
    pub fn cast_vote(
        &mut self,
        context: &mut CutoffContext<'_>,
        reading: TimeReading,
        batches: &[BatchId],
        bid_statement: BidStatement,
    ) {
        let close_ms = reading.close_ms;
        let Identity { context: chain, signer, index, .. } = &context.env.identity.clone();
        if let Some(close) = self.closes.get_mut(&close_ms)
            && reading.is_cutoff_vote(close_ms)
            && close.store.get_vote(*index).is_none()
            && self.voted_closes.insert(close_ms)
        {
            let vote = CompactVote::sign(chain, signer.as_ref(), reading, batches, bid_statement);
            context.broadcast_message(close_ms, CutoffMessage::Vote(vote.clone()));
            close.store.insert_vote(chain, vote, VoteOrigin::Voter, context.find_signed_id);
            close.reporter.direct_voters |= (*index).into();
        }
    }

    pub fn has_own_vote(&self, close_ms: Timestamp) -> bool {
        self.voted_closes.contains(&close_ms)
    }

    pub fn handle_message(
        &mut self,
        context: &mut CutoffContext<'_>,
        sender: ValidatorIndex,
        close_ms: Timestamp,
        message: CutoffMessage,
    ) -> Option<CutoffOutput> {
        let PendingClose { store, reporter, assembler, peer_limits, prefetch, forecast, announcer } =
            self.closes.get_mut(&close_ms)?;
        let chain = &*context.get_chain();
        if exceeds_limits(&message, chain.validators.get_count()) {
            return Some(CutoffOutput::InvalidMessage("an oversized cutoff message"));
        }
        let limits = peer_limits.entry(sender).or_default();
        match limits.admit_message(context.env.now.monotonic, close_ms, message)? {
            CutoffMessage::Vote(vote) => {
                if !reporter.direct_voters.contains(sender) {
                    if vote.reading.validator != sender
                        || !store.insert_vote(
                            chain,
                            vote,
                            VoteOrigin::Voter,
                            context.find_signed_id,
                        )
                    {
                        return Some(CutoffOutput::InvalidMessage("an invalid cutoff vote"));
                    }
                    reporter.direct_voters |= sender.into();
                    forecast.handle_vote();
                }
                // A new session repeats the vote. The previous one may have lost this request.
                if let Some(request) = reporter.create_id_request(context, store, sender) {
                    limits.record_request(&request);
                    context.send_message(sender, close_ms, request);
                }
            }
            CutoffMessage::Abstention => reporter.abstainers |= sender.into(),
            // This validator may be about to become the leader.
            CutoffMessage::Report(report) => {
                if report.validator != sender || !assembler.insert_report(chain, close_ms, report) {
                    return Some(CutoffOutput::InvalidMessage("an invalid cutoff report"));
                }
            }
            CutoffMessage::IdRequest(slots) => {
                let answer = store.answer_id_request(&slots);
                context.send_message(sender, close_ms, CutoffMessage::Answer(answer));
            }
            CutoffMessage::VoteRequest { .. }
            | CutoffMessage::MissingRequest { .. }
            | CutoffMessage::Certificate(_)
                if context.leader != Some(sender) => {}
            CutoffMessage::VoteRequest { voters, owners } => {
                let answer = store.answer_vote_request(voters, owners);
                context.send_message(sender, close_ms, CutoffMessage::Answer(answer));
            }
            CutoffMessage::Answer(answer) => {
                reporter.handle_answer(sender);
                assembler.handle_answer(sender);
                let ids = store.insert_answer(chain, answer, context.find_signed_id);
                forecast.handle_ids(&ids);
                if let Some(request) =
                    reporter.create_conflict_request(context, store, sender, limits)
                {
                    limits.record_request(&request);
                    context.send_message(sender, close_ms, request);
                }
                return Some(CutoffOutput::SignedIds(ids));
            }
            CutoffMessage::MissingRequest { ids, held_indexes } => {
                let statement = context.sign_missing(close_ms, &ids)?;
                let held = statement
                    .held_indexes
                    .iter()
                    .filter(|index| held_indexes.binary_search(index).is_err())
                    .map(|&index| ids[usize::from(index)]);
                let held = held.collect();
                context.send_message(sender, close_ms, CutoffMessage::Missing(statement));
                return Some(CutoffOutput::RequestedBatches(held));
            }
            CutoffMessage::Missing(statement) => {
                assembler.insert_statement(context.env, statement);
            }
            CutoffMessage::Certificate(_) if announcer.replace(sender) == Some(sender) => {}
            CutoffMessage::Certificate(certificate) => {
                if certificate.close_ms != close_ms || certificate.verify(chain).is_err() {
                    return Some(CutoffOutput::InvalidMessage("an invalid cutoff certificate"));
                }
                *prefetch = Some(Prefetch::new(chain, close_ms, certificate.votes));
            }
        }
        None
    }

    /// Abstains, reports and assembles certificates, as far as that is due.
    pub fn advance_closes(&mut self, context: &mut CutoffContext<'_>) {
        let (chain, own_index) = (&*context.get_chain(), context.env.identity.index);
        for (position, (&close_ms, close)) in self.closes.iter_mut().enumerate() {
            let PendingClose {
                store,
                reporter,
                assembler,
                peer_limits,
                prefetch,
                forecast,
                announcer,
            } = close;
            if store.get_vote(own_index).is_none()
                && !reporter.abstainers.contains(own_index)
                && Reporter::is_vote_overdue(context, close_ms)
            {
                reporter.abstainers |= own_index.into();
                context.broadcast_message(close_ms, CutoffMessage::Abstention);
            }
            if position >= REPORTED_CLOSE_COUNT {
                continue;
            }
            if reporter.report.is_none() || context.is_leader() {
                store.resolve_lists(context.find_signed_id);
            }
            if announcer.is_none()
                && assembler.get_certificate().is_none()
                && forecast.take_if_due(context.env)
            {
                *prefetch = Some(Prefetch::new(
                    chain,
                    close_ms,
                    store.select_listings(context.is_batch_missing),
                ));
            }
            if let Some(deadline) = reporter.sign_report(context, close_ms, store) {
                context.env.timers.schedule(Timer::Cutoff, deadline);
            }
            let Some(leader) = context.leader else { continue };
            let report = reporter.poll_report(context.env.now.monotonic, leader);
            if context.is_leader() {
                report.map(|report| assembler.insert_report(chain, close_ms, report));
                let was_assembled = assembler.get_certificate().is_some();
                for (peer, request) in assembler.assemble_certificate(context, store) {
                    peer_limits.entry(peer).or_default().record_request(&request);
                    context.send_message(peer, close_ms, request);
                }
                if let Some(certificate) = assembler.get_certificate().filter(|_| !was_assembled) {
                    tracing::debug!(%close_ms, "a cutoff certificate is complete");
                    *prefetch = Some(Prefetch::from_own_certificate(chain, certificate));
                }
                assembler.send_missing_requests(context, close_ms);
            } else if let Some(report) = report {
                context.send_message(leader, close_ms, CutoffMessage::Report(report));
            }
        }
    }

    /// Fetches for all certificates at once, so that a series of cutoffs does not cost a fetch each.
    pub fn prefetch_batches<M: From<Message> + 'static>(
        &mut self,
        env: &mut OwnedEnvironment<M>,
        chain: &impl ChainView,
        batches: &mut impl BatchSource<M>,
    ) {
        // The certificates of later closes would only compete with the first proposals for the links.
        if let Some(close) = self.closes.values_mut().next()
            && let Some(prefetch) = &mut close.prefetch
            && let Some(ids) = prefetch.announce_after_reconnection(env, batches)
            && close.assembler.schedule_missing_requests(env.now.monotonic, ids)
        {
            env.timers.schedule(Timer::Cutoff, env.now.monotonic);
        }
        for close in self.closes.values_mut() {
            close.prefetch.take_if(|prefetch| !prefetch.request_batches(env, chain, batches));
        }
    }

    /// Asks everyone for batches of the close's certificate whose fetch has failed.
    pub fn request_missing(
        &mut self,
        env: &mut Environment,
        close_ms: Timestamp,
        ids: Vec<BatchId>,
    ) {
        let Some(PendingClose { assembler, .. }) = self.closes.get_mut(&close_ms) else { return };
        let is_first_failure = assembler.record_fetch_failure(env);
        if assembler.schedule_missing_requests(env.now.monotonic, ids) || is_first_failure {
            env.timers.schedule(Timer::Cutoff, env.now.monotonic);
        }
    }

    /// Resends what `peer` may have lost.
    pub fn handle_peer_connected(&mut self, context: &mut CutoffContext<'_>, peer: ValidatorIndex) {
        let own_index = context.env.identity.index;
        for (&close_ms, PendingClose { store, reporter, peer_limits, .. }) in &mut self.closes {
            peer_limits.entry(peer).and_modify(PeerLimits::handle_reconnection);
            reporter.handle_peer_connected(peer);
            if let Some(vote) = store.get_vote(own_index) {
                context.send_message(peer, close_ms, CutoffMessage::Vote(vote.clone()));
            } else if reporter.abstainers.contains(own_index) {
                context.send_message(peer, close_ms, CutoffMessage::Abstention);
            }
        }
    }

    /// Votes outlast a configuration if their keys do. Reports do not.
    pub fn change_configuration(&mut self, previous: &ChainContext, next: &ChainContext) {
        if previous.configuration_number == next.configuration_number {
            return;
        }
        let is_changed = |&index: &ValidatorIndex| {
            previous.validators.get_public_key(index) != next.validators.get_public_key(index)
        };
        let changed: ValidatorMask =
            previous.validators.iter_indexes().filter(is_changed).collect();
        for PendingClose { store, reporter, assembler, .. } in self.closes.values_mut() {
            store.remove_signers(next, changed);
            reporter.direct_voters = reporter.direct_voters - changed;
            (reporter.report, *assembler) = (None, Assembler::default());
        }
    }
}

fn exceeds_limits(message: &CutoffMessage, validator_count: usize) -> bool {
    let max_id_count = validator_count * MAX_SLOTS_PER_OWNER;
    match message {
        CutoffMessage::IdRequest(slots) => slots.len() > max_id_count,
        CutoffMessage::MissingRequest { ids, .. } => ids.len() > max_id_count,
        CutoffMessage::Answer(CutoffAnswer { votes, ids, equivocations }) => {
            ids.len() > max_id_count || votes.len().max(equivocations.len()) > validator_count
        }
        CutoffMessage::Certificate(certificate) => {
            certificate.votes.dictionary.len() > max_id_count
        }
        _ => false,
    }
}
