//! `timely_inclusion`, `confirmed_inclusion` and the figures on bids, for auctions with and without sealing.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use dalton_consensus::RefusalCause;
use dalton_types::{
    CUTOFF_GUARD_MS, CloseStatus, SealedAuction, Timestamp, TransactionResult, ValidatorIndex,
    ValidatorMask,
};
use foldhash::HashMap;

use super::Context;
use super::clocks::ClockChecker;
use super::transactions::{Latencies, TransactionChecker};
use crate::history::{AuctionIndex, Purpose, ReferenceTime, TransactionKey, TransactionRecord};
use crate::report::Guarantee;
use crate::workload::iter_cutoffs;

/// Validators schedule a cutoff's close only once they have committed the auction's creation.
const MIN_CREATION_LEAD_MS: f64 = 1000.0;
/// After any configuration update, even one that changes no stake, auctions wait for a new key.
/// Only the time with a connected quorum counts.
const KEY_GENERATION_MS: f64 = 5000.0;
const LAST_SECOND_MS: Range<f64> = 0.0..1000.001;

#[derive(Default)]
struct Cutoff {
    /// The validators that may have lost their time vote between the cutoff and its block's commit.
    /// They count as late voters, but the bids that they accepted must count.
    lost_votes: ValidatorMask,
    has_block: bool,
    /// What the ledger states.
    status: Option<CloseStatus>,
    unconfirmed: ValidatorMask,
}

impl Cutoff {
    /// Returns whether the ledger states that the timely bids that `validator` accepted count.
    fn confirms_validator(&self, validator: ValidatorIndex) -> bool {
        self.status.is_some_and(|status| status != CloseStatus::Missed)
            && !self.unconfirmed.contains(validator)
    }
}

struct Auction {
    cutoff: ReferenceTime,
    /// From the submission of the creation to the client's outcome, or the commit of an extension.
    creation: Option<Range<ReferenceTime>>,
    creation_result: Option<TransactionResult>,
    /// The auction with the last cutoff that an extension set.
    extended: Option<Box<Auction>>,
}

impl Auction {
    fn is_created(&self) -> bool {
        self.creation_result == Some(TransactionResult::Applied)
    }

    fn get_last_cutoff(&self) -> ReferenceTime {
        self.extended.as_ref().map_or(self.cutoff, |extended| extended.cutoff)
    }
}

pub(super) struct AuctionChecker {
    auctions: BTreeMap<AuctionIndex, Auction>,
    cutoffs: BTreeMap<ReferenceTime, Cutoff>,
    /// Those that an extension or the load of `[operations]` has set.
    committed_cutoffs: BTreeSet<ReferenceTime>,
    /// By the key of an auction's creation, its last extended cutoff and when that first committed.
    extensions: HashMap<TransactionKey, (ReferenceTime, ReferenceTime)>,
    /// The honest validators that accepted each bid, and when.
    acceptances: HashMap<TransactionKey, Vec<(ValidatorIndex, ReferenceTime)>>,
    /// When honest validators refused each bid, and why.
    refusals: HashMap<TransactionKey, Vec<(ReferenceTime, RefusalCause)>>,
    /// The close of the last committed block.
    last_close: ReferenceTime,
    safe_lead_ms: f64,
    /// When the scenario submitted each configuration update.
    update_times: Vec<ReferenceTime>,
}

impl AuctionChecker {
    pub(super) fn new(context: &Context) -> Self {
        let auctions: BTreeMap<_, _> = iter_cutoffs(&context.plan, context.measured.start)
            .map(|(index, cutoff)| {
                (index, Auction { cutoff, creation: None, creation_result: None, extended: None })
            })
            .collect();
        Self {
            cutoffs: auctions.values().map(|auction| (auction.cutoff, Cutoff::default())).collect(),
            auctions,
            committed_cutoffs: BTreeSet::new(),
            extensions: HashMap::default(),
            acceptances: HashMap::default(),
            refusals: HashMap::default(),
            last_close: ReferenceTime::default(),
            update_times: Vec::new(),
            safe_lead_ms: context.plan.get_safe_lead_ms(),
        }
    }

    pub(super) fn add_configuration_update(&mut self, at: ReferenceTime) {
        self.update_times.push(at);
    }

    pub(super) fn add_acceptance(
        &mut self,
        at: ReferenceTime,
        validator: ValidatorIndex,
        key: TransactionKey,
    ) {
        self.acceptances.entry(key).or_default().push((validator, at));
    }

    pub(super) fn add_refusal(
        &mut self,
        at: ReferenceTime,
        key: TransactionKey,
        cause: RefusalCause,
    ) {
        self.refusals.entry(key).or_default().push((at, cause));
    }

    /// Ignores an `auction` that has its first cutoff.
    pub(super) fn add_extension(&mut self, at: ReferenceTime, auction: &SealedAuction) {
        if auction.extension_count == 0 {
            return;
        }
        let cutoff = ReferenceTime::from_timestamp(auction.summary.cutoff_ms);
        self.cutoffs.entry(cutoff).or_default();
        self.add_committed_cutoff(cutoff);
        let last = self.extensions.entry(auction.summary.id.into()).or_insert((cutoff, at));
        if cutoff > last.0 {
            *last = (cutoff, at);
        }
    }

    pub(super) fn add_committed_cutoff(&mut self, cutoff: ReferenceTime) {
        self.committed_cutoffs.insert(cutoff);
    }

    pub(super) fn add_close(&mut self, close_ms: Timestamp, time_ms: Timestamp) {
        let close = ReferenceTime::from_timestamp(close_ms);
        self.last_close = close;
        // A block's time can pass a cutoff's close that is within the timer lateness of its own.
        for (&at, cutoff) in
            self.cutoffs.range_mut(close..=close.add_ms(CUTOFF_GUARD_MS as f64 + 5.0))
        {
            cutoff.has_block |= at > close.max(ReferenceTime::from_timestamp(time_ms));
        }
    }

    pub(super) fn add_closing(
        &mut self,
        cutoff_ms: Timestamp,
        status: CloseStatus,
        unconfirmed: ValidatorMask,
    ) {
        if let Some(cutoff) = self.cutoffs.get_mut(&ReferenceTime::from_timestamp(cutoff_ms)) {
            (cutoff.status, cutoff.unconfirmed) = (Some(status), unconfirmed);
        }
    }

    /// Time votes are kept only in memory, so a kill, a change of the stakes or the clock step that
    /// follows an inaccurate source can void a vote for any close that has not committed.
    pub(super) fn add_vote_loss(&mut self, at: ReferenceTime, validators: ValidatorMask) {
        let first_cutoff = self.last_close.add_ms(CUTOFF_GUARD_MS as f64 + 1.0);
        for (_, cutoff) in self.cutoffs.range_mut(first_cutoff..).take_while(|(it, _)| **it <= at) {
            cutoff.lost_votes |= validators;
        }
    }

    pub(super) fn finish(
        &mut self,
        context: &mut Context,
        transactions: &TransactionChecker,
        clocks: &ClockChecker,
    ) {
        let mut bids = Vec::new();
        for record in transactions.get_records() {
            let Some(index) = record.purpose.get_auction() else { continue };
            if !matches!(
                record.purpose,
                Purpose::Announcement { .. } | Purpose::SealedAuction { .. }
            ) {
                bids.push((index, record));
            } else if let Some(auction) = self.auctions.get_mut(&index) {
                auction.creation_result = transactions.find_result(record.key);
                auction.creation = Some(record.sent_at..record.finished_at);
                auction.extended = self.extensions.get(&record.key).map(|&(cutoff, at)| {
                    let (creation, creation_result) = (Some(at..at), auction.creation_result);
                    Box::new(Auction { cutoff, creation, creation_result, extended: None })
                });
            }
        }
        self.count_auctions(context, clocks);
        for &(index, bid) in &bids {
            let result = transactions.find_result(bid.key);
            self.check_inclusion(context, clocks, &self.auctions[&index], bid, result);
        }
        self.measure_bids(context, transactions, &bids);
    }

    /// Returns whether the plan has `cutoff`, but the stored chain has no auction with it. Call this after
    /// [`Self::finish`].
    pub(super) fn is_cutoff_uncreated(&self, cutoff: ReferenceTime) -> bool {
        let mut planned = self.auctions.values().filter(|it| it.cutoff == cutoff).peekable();
        planned.peek().is_some()
            && planned.all(|auction| !auction.is_created())
            && !self.committed_cutoffs.contains(&cutoff)
    }

    fn count_auctions(&self, context: &mut Context, clocks: &ClockChecker) {
        for auction in self.auctions.values() {
            let timely = self.find_timely_validators(context, clocks, auction, auction.cutoff);
            let (report, cutoff) = (&mut context.report, &self.cutoffs[&auction.cutoff]);
            report.untimely_auction_count += u64::from(timely.is_empty());
            if auction.is_created() {
                report.auction_count += 1;
                report.missed_cutoff_close_count += u64::from(!cutoff.has_block);
                let cutoff = &self.cutoffs[&auction.get_last_cutoff()];
                match cutoff.status {
                    Some(CloseStatus::Missed) => report.flagged_auction_count += 1,
                    Some(CloseStatus::Degraded) => report.degraded_auction_count += 1,
                    Some(CloseStatus::Complete | CloseStatus::Partial) | None => {}
                }
                report.unconfirmed_honest_count +=
                    (cutoff.unconfirmed & context.plan.get_honest()).get_count() as u64;
            }
        }
    }

    /// Returns the honest validators at which a bid must count if it arrives at `arrival`. There is
    /// none if the scenario's faults break the guarantee's assumptions.
    fn find_timely_validators(
        &self,
        context: &Context,
        clocks: &ClockChecker,
        auction @ &Auction { cutoff, ref creation, .. }: &Auction,
        arrival: ReferenceTime,
    ) -> ValidatorMask {
        let timeline = &context.timeline;
        let is_known = creation.clone().is_some_and(|creation| {
            let is_recent = |&at: &ReferenceTime| {
                at < creation.end
                    && timeline.sum_connected_ms(at..creation.start) <= KEY_GENERATION_MS
            };
            let awaits_new_key = auction.creation_result
                == Some(TransactionResult::SealingKeyUnavailable)
                && self.update_times.iter().any(is_recent);
            // Only the load of `[operations]` halts the market.
            let is_halted = auction.creation_result == Some(TransactionResult::MarketHalted)
                && context.plan.scenario.operations.is_some();
            (auction.is_created() && cutoff.get_ms_since(creation.end) >= MIN_CREATION_LEAD_MS)
                || (!awaits_new_key && !is_halted && timeline.find_effects(creation).is_empty())
        });
        let (plan, effects) =
            (timeline.get_plan_at(cutoff), timeline.find_effects(arrival..cutoff));
        let timely = plan.get_honest() - effects.late;
        let Cutoff { lost_votes, status, .. } = self.cutoffs[&cutoff];
        // A complete close has the votes of more than `f` honest stake, whoever has restarted since.
        let has_timely_votes = plan.exceeds_faulty_stake(timely - lost_votes)
            || (matches!(status, Some(CloseStatus::Complete | CloseStatus::Partial))
                && timely == plan.get_honest());
        let are_assumptions_kept = is_known
            && clocks.are_sources_accurate_at(cutoff)
            && !effects.lacks_quorum
            && has_timely_votes;
        if are_assumptions_kept { timely } else { ValidatorMask::EMPTY }
    }

    fn check_inclusion(
        &self,
        context: &mut Context,
        clocks: &ClockChecker,
        auction: &Auction,
        bid: &TransactionRecord,
        result: Option<TransactionResult>,
    ) {
        // The arrival at the entry validator counts too, or one that stalls before it accepts the
        // bid would excuse itself. A standby must refuse it.
        let entry = context.plan.client_entries[usize::from(bid.client)];
        let arrival = bid.sent_at.add_ms(context.plan.get_one_way_delay_ms(entry, entry));
        let acceptances = self.acceptances.get(&bid.key).into_iter().flatten().copied();
        let has_stake = context.timeline.get_plan_at(arrival).sum_stake(entry.into()).0 > 0;
        // An arrival is judged at the first and the last cutoff, if it is by their safe lead.
        let iter_cases = |(validator, at): (ValidatorIndex, ReferenceTime)| {
            (auction.extended.as_deref().into_iter().chain([auction]))
                .filter(move |auction| auction.cutoff.get_ms_since(at) >= self.safe_lead_ms)
                .map(move |auction| (auction, validator, at))
        };
        let mut arrivals = (acceptances.clone().chain(has_stake.then_some((entry, arrival))))
            .flat_map(iter_cases)
            .peekable();
        if arrivals.peek().is_none() {
            return;
        }
        // Whatever the faults, the result must not confirm a validator whose timely bid is missed.
        // If the creation was refused, the close at its cutoff is that of another auction.
        let confirmed_acceptance =
            acceptances.flat_map(iter_cases).find(|&(auction, validator, _)| {
                auction.is_created()
                    && self.cutoffs[&auction.cutoff].confirms_validator(validator)
                    && clocks.are_sources_accurate_at(auction.cutoff)
            });
        let timely_arrival = confirmed_acceptance.or_else(|| {
            arrivals.find(|&(auction, validator, at)| {
                self.find_timely_validators(context, clocks, auction, at).contains(validator)
            })
        });
        context.report.cases.add_case(Guarantee::TimelyInclusion, timely_arrival.is_some());
        if confirmed_acceptance.is_some() {
            context.report.cases.add_judged(Guarantee::ConfirmedInclusion);
        }
        let is_missed = !auction.is_created() || is_missed(bid.purpose, result);
        if let Some((auction, validator, at)) = timely_arrival.filter(|_| is_missed) {
            let first_acceptance = self.acceptances.get(&bid.key).and_then(|all| all.first());
            let accepted_lead_ms = first_acceptance.map(|&(_, at)| auction.cutoff.get_ms_since(at));
            let detail = format_args!(
                "bid {} reached validator {validator} {:.0} ms before the cutoff at {:.3} s, and was \
                 first accepted {accepted_lead_ms:.0?} ms before it; the safe lead is {:.1} ms, but \
                 the result is {result:?}, the creation's is {:?}, and the close is {:?}",
                bid.key,
                auction.cutoff.get_ms_since(at),
                context.convert_to_seconds(auction.cutoff),
                self.safe_lead_ms,
                auction.creation_result,
                self.cutoffs[&auction.cutoff].status,
            );
            let guarantee = match confirmed_acceptance {
                Some(_) => Guarantee::ConfirmedInclusion,
                None => Guarantee::TimelyInclusion,
            };
            context.report.add_timing_violation(guarantee, at..auction.cutoff, detail);
        }
    }

    fn measure_bids(
        &self,
        context: &mut Context,
        transactions: &TransactionChecker,
        bids: &[(AuctionIndex, &TransactionRecord)],
    ) {
        let report = &mut context.report;
        let (mut probes, mut latencies) = (Vec::new(), Latencies::default());
        let mut client_latencies: BTreeMap<u16, Latencies> = BTreeMap::new();
        for &(index, bid) in bids {
            let (cutoff, position) =
                (self.auctions[&index].cutoff, transactions.find_position(bid.key));
            if cutoff.get_ms_since(bid.sent_at) >= self.safe_lead_ms {
                let is_missed = !self.auctions[&index].is_created()
                    || is_missed(bid.purpose, position.map(|position| position.result));
                *report.missed_bid_count.get_or_insert(0) += u64::from(is_missed);
                let mut acceptances = self.acceptances.get(&bid.key).into_iter().flatten();
                let is_accepted =
                    acceptances.any(|&(_, at)| cutoff.get_ms_since(at) >= self.safe_lead_ms);
                report.missed_accepted_bid_count += u64::from(is_missed && is_accepted);
                report.refused_timely_bid_count +=
                    u64::from(!is_accepted && self.refusals.contains_key(&bid.key));
                for &(at, cause) in self.refusals.get(&bid.key).into_iter().flatten() {
                    report.bid_refusals.0[cause as usize] +=
                        u64::from(cutoff.get_ms_since(at) >= self.safe_lead_ms);
                }
            }
            if LAST_SECOND_MS.contains(&cutoff.get_ms_since(bid.scheduled_at)) {
                latencies.add_record(bid);
                client_latencies.entry(bid.client).or_default().add_record(bid);
            }
            if let Purpose::ProbeBid { lead_ms, .. } | Purpose::SealedProbeBid { lead_ms, .. } =
                bid.purpose
            {
                let is_counted = position.is_some_and(|it| it.is_bid_before(cutoff.to_timestamp()));
                *report.late_bids_counted.get_or_insert(0) +=
                    u64::from(is_counted && bid.sent_at > cutoff);
                probes.push((lead_ms, is_counted));
            }
        }
        let longest_missed_ms = probes.iter().filter(|probe| !probe.1).map(|probe| probe.0).max();
        let leads_ms = probes.iter().map(|probe| probe.0);
        let safe_lead_ms = leads_ms.filter(|&lead_ms| Some(lead_ms) > longest_missed_ms).min();
        report.safe_lead_ms = safe_lead_ms.map(f64::from);
        report.bid_latency_p99_ms = latencies.certified_ms.find_quantile(0.99);
        report.worst_client_bid_latency_p99_ms = (client_latencies.values_mut())
            .filter_map(|latencies| latencies.certified_ms.find_quantile(0.99))
            .reduce(f64::max);
        report.bid_uncertified_percent = latencies.find_uncertified_percent();
    }
}

fn is_missed(purpose: Purpose, result: Option<TransactionResult>) -> bool {
    use TransactionResult::*;
    match result {
        // The other three show that the bid overtook its auction, or was overtaken by its amendment.
        Some(BidInTime | BidBeforeOpen | UnknownAuction | StaleBidVersion) => false,
        // Without sealing, senders are drawn at random and can exceed their own limit of bids.
        Some(LimitExceeded) => matches!(purpose.get_auction(), Some(AuctionIndex::Sealed(_))),
        _ => true,
    }
}
