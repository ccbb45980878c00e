//! When this validator signs its report about one close.
//!
//! A later report cites more, but delays the block. Byzantine validators can force every wait, so
//! each has a fixed limit after the close.

use std::collections::BTreeMap;

use dalton_types::{
    CutoffReport, CutoffReportContent, MAX_LISTED_BATCHES_PER_OWNER, MonotonicTime, Stake,
    Timestamp, ValidatorIndex, ValidatorMask,
};

use super::peer_limits::PeerLimits;
use super::vote_store::VoteStore;
use super::{CutoffContext, CutoffMessage};
use crate::timing::{
    CUTOFF_VOTE_WAIT_MS, ID_REQUEST_ALLOWANCE, MAX_REPORT_DELAY_MS, QUEUED_VOTE_WAIT,
    REPORT_RESEND_INTERVAL,
};

/// An honest owner that crashes or loses packets leaves a few ids unknown. Byzantine owners can
/// hide many more, and fetching those between all pairs of validators would congest the links.
const MAX_AWAITED_IDS_PER_LIST: usize = 16;
/// The longer lists let a follower fetch their batches at the same time as the leader. It requests about
/// 900 KB of their ids per close, and does not wait for them.
const MAX_UNAWAITED_ID_COUNT: usize = 8192;

#[derive(Debug, Default)]
pub struct Reporter {
    pub abstainers: ValidatorMask,
    /// The senders of their own vote. A relayed copy may name false slots, so it does not count.
    pub direct_voters: ValidatorMask,
    /// Until when each voter's answer to an id request is awaited.
    id_deadlines: BTreeMap<ValidatorIndex, MonotonicTime>,
    unawaited_id_count: usize,
    timeout_noticed_at: Option<MonotonicTime>,
    pub report: Option<CutoffReport>,
    /// The leader that was last sent the report, and when.
    last_sent: Option<(ValidatorIndex, MonotonicTime)>,
}

impl Reporter {
    /// Returns the request for the unknown ids of the vote of `voter`, if there are any.
    pub fn create_id_request(
        &mut self,
        context: &CutoffContext<'_>,
        store: &VoteStore,
        voter: ValidatorIndex,
    ) -> Option<CutoffMessage> {
        let mut slots = store.list_unknown_slots(voter, get_awaited_limit(context));
        let conflicting_slots =
            store.list_conflicting_slots(voter, list_awaited_owners(context, store));
        let is_awaited = !slots.is_empty() || !conflicting_slots.is_empty();
        let all_slots = store.list_unknown_slots(voter, MAX_LISTED_BATCHES_PER_OWNER);
        let id_count = self.unawaited_id_count + all_slots.len() - slots.len();
        // A voter that hides its own batches would only use up the budget.
        let own_count = all_slots.iter().filter(|&&(owner, _)| owner == voter).count();
        if id_count <= MAX_UNAWAITED_ID_COUNT && own_count <= MAX_AWAITED_IDS_PER_LIST {
            (slots, self.unawaited_id_count) = (all_slots, id_count);
        }
        slots.extend(conflicting_slots);
        if slots.is_empty() {
            return None;
        }
        if is_awaited {
            self.await_ids(context, voter);
        }
        Some(CutoffMessage::IdRequest(slots))
    }

    /// Returns the leader's request for the other ids of the lists that the answer of `voter` has left
    /// unresolved, if they could degrade the close. An unknown id hides a conflict until it arrives.
    pub fn create_conflict_request(
        &mut self,
        context: &CutoffContext<'_>,
        store: &VoteStore,
        voter: ValidatorIndex,
        limits: &PeerLimits,
    ) -> Option<CutoffMessage> {
        let mut slots = store.list_conflicting_slots(voter, list_awaited_owners(context, store));
        slots.retain(|slot| !limits.is_requested(slot));
        slots.first()?;
        self.await_ids(context, voter);
        Some(CutoffMessage::IdRequest(slots))
    }

    fn await_ids(&mut self, context: &CutoffContext<'_>, voter: ValidatorIndex) {
        let timeout = context.env.peers.get_round_trip(voter) + ID_REQUEST_ALLOWANCE;
        self.id_deadlines.insert(voter, context.env.now.monotonic + timeout);
    }

    pub fn handle_answer(&mut self, sender: ValidatorIndex) {
        self.id_deadlines.remove(&sender);
    }

    /// Returns whether this validator can no longer cast a vote that anyone would wait for.
    pub fn is_vote_overdue(context: &CutoffContext<'_>, close_ms: Timestamp) -> bool {
        context.handled_close_ms >= close_ms
            || context.env.now.to_timestamp() >= close_ms.add_ms(CUTOFF_VOTE_WAIT_MS)
    }

    /// Signs the report if it is due. Otherwise returns when to call again at the latest.
    pub fn sign_report(
        &mut self,
        context: &CutoffContext<'_>,
        close_ms: Timestamp,
        store: &VoteStore,
    ) -> Option<MonotonicTime> {
        if self.report.is_some() || !context.env.can_close() || context.handled_close_ms < close_ms
        {
            return None;
        }
        let deadline = self.find_deadline(context, close_ms, store);
        if deadline > Some(context.env.now.monotonic) {
            return deadline;
        }
        let (identity, citations) = (&context.env.identity, store.create_citations());
        let configuration_number = identity.context.configuration_number;
        let content = CutoffReportContent { configuration_number, close_ms, citations: &citations };
        let signature = identity.context.sign_message(identity.signer.as_ref(), &content);
        self.report = Some(CutoffReport { validator: identity.index, citations, signature });
        self.last_sent = None;
        None
    }

    /// Returns the report if `leader` should be sent it now.
    pub fn poll_report(
        &mut self,
        now: MonotonicTime,
        leader: ValidatorIndex,
    ) -> Option<CutoffReport> {
        let is_sent =
            |(recipient, sent_at)| recipient == leader && now < sent_at + REPORT_RESEND_INTERVAL;
        let report = self.report.as_ref().filter(|_| !self.last_sent.is_some_and(is_sent))?;
        self.last_sent = Some((leader, now));
        Some(report.clone())
    }

    pub fn handle_peer_connected(&mut self, peer: ValidatorIndex) {
        self.last_sent.take_if(|(recipient, _)| *recipient == peer);
    }

    /// Returns `None` if nothing is awaited.
    fn find_deadline(
        &mut self,
        context: &CutoffContext<'_>,
        close_ms: Timestamp,
        store: &VoteStore,
    ) -> Option<MonotonicTime> {
        let (now, validators) =
            (context.env.now.monotonic, &context.env.identity.context.validators);
        let [timeout_at, latest_at] = [CUTOFF_VOTE_WAIT_MS, MAX_REPORT_DELAY_MS]
            .map(|delay_ms| context.env.now.get_monotonic_time_at(close_ms.add_ms(delay_ms)));
        let answered = self.direct_voters | self.abstainers;
        let awaited = context.env.peers.iter_reachable().filter(|&peer| !answered.contains(peer));
        let has_quorum =
            validators.sum_stake(answered.iter_indexes()) >= validators.get_quorum_stake();
        let vote_deadline = if !has_quorum && now >= timeout_at {
            Some(latest_at.max(*self.timeout_noticed_at.get_or_insert(now) + QUEUED_VOTE_WAIT))
        } else {
            (!has_quorum || validators.sum_stake(awaited) > Stake(0)).then_some(timeout_at)
        };
        let (limit, owners) = (get_awaited_limit(context), list_awaited_owners(context, store));
        self.id_deadlines.retain(|&voter, _| {
            !store.list_unknown_slots(voter, limit).is_empty()
                || !store.list_conflicting_slots(voter, owners).is_empty()
        });
        let id_deadline = self.id_deadlines.values().max().map(|&at| latest_at.min(at));
        vote_deadline.max(id_deadline)
    }
}

/// The leader awaits all ids, because an omitted list can make the close `degraded`.
fn get_awaited_limit(context: &CutoffContext<'_>) -> usize {
    if context.is_leader() { MAX_LISTED_BATCHES_PER_OWNER } else { MAX_AWAITED_IDS_PER_LIST }
}

/// Returns the owners for whose conflicting lists the leader awaits the ids, which may prove an equivocation.
fn list_awaited_owners(context: &CutoffContext<'_>, store: &VoteStore) -> ValidatorMask {
    match context.is_leader() {
        true => store.list_degrading_owners(&context.env.identity.context.validators),
        false => ValidatorMask::EMPTY,
    }
}
