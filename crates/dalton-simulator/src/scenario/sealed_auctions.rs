//! The `[[sealed_auctions]]` table.

use dalton_types::{
    MAX_BIDS_PER_BIDDER_TERM, MAX_LADDERS_PER_TRANSACTION, MAX_TRANSACTION_BYTES,
    MIN_CUTOFF_NOTICE_MS, find_padded_size, get_ladder_payload_bytes,
};
use serde::Deserialize;

use super::{Scenario, ScenarioError, check_range};

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SealedAuctionConfig {
    pub cutoff_s: f64,
    /// The time from the creation to the cutoff. The first sealing key must exist by then.
    pub notice_s: f64,
    /// The number of auctions with this cutoff, each with the same bidders.
    pub auction_count: u32,
    pub bidder_count: u32,
    pub bids_per_bidder: u32,
    /// Of the default outage rule. 0 selects the rule `close`.
    pub extension_ms: u64,
    /// Selects the rule `void`, whatever `extension_ms` is.
    pub voids_on_outage: bool,
    /// One sealed probe bid per region is created at each of these times before the cutoff.
    pub leads_ms: Vec<i32>,
    /// The share of the book that is sent or amended between 1 s and the safe lead before the cutoff.
    pub last_second_percent: f64,
    /// The share of the book that one client per region sends. The rest is spread over all clients.
    pub gateway_percent: f64,
    /// The share of the bidders and probe accounts that send their bids for all auctions with one
    /// cutoff as ladders, in one transaction.
    pub ladder_percent: f64,
    /// Repeats the auctions at this interval until the load ends, or until `count` cutoffs.
    pub every_s: Option<f64>,
    pub count: Option<usize>,
}

impl Default for SealedAuctionConfig {
    fn default() -> Self {
        Self {
            cutoff_s: 10.0,
            notice_s: 5.0,
            auction_count: 1,
            bidder_count: 2,
            bids_per_bidder: 2,
            extension_ms: super::defaults::EXTENSION_MS,
            voids_on_outage: false,
            leads_ms: Vec::new(),
            last_second_percent: 0.0,
            gateway_percent: 0.0,
            ladder_percent: 0.0,
            every_s: None,
            count: None,
        }
    }
}

impl SealedAuctionConfig {
    /// The book is spread evenly from this long after the creation to this long before the cutoff.
    pub const BIDDING_MARGIN_S: f64 = 1.4;

    /// Selects `ladder_percent` of the bidders evenly.
    pub fn sends_ladders(&self, bidder_index: u32) -> bool {
        let count_senders = |count| (f64::from(count) * self.ladder_percent / 100.0).ceil();
        count_senders(bidder_index + 1) > count_senders(bidder_index)
    }

    /// Leaves room for the two empty ladders of a probe, and for the other fields.
    fn get_max_ladder_count(&self) -> usize {
        let size = find_padded_size(self.bids_per_bidder as usize).expect("validated before");
        let ladder_bytes = get_ladder_payload_bytes(size) + 40;
        ((MAX_TRANSACTION_BYTES - 512) / ladder_bytes).min(MAX_LADDERS_PER_TRANSACTION - 2)
    }

    pub(super) fn validate(&self, scenario: &Scenario) -> Result<(), ScenarioError> {
        let (max_notice_s, account_count) =
            (scenario.warm_up_s + self.cutoff_s, scenario.load.account_count);
        let extension_ms =
            if self.extension_ms == 0 { MIN_CUTOFF_NOTICE_MS } else { self.extension_ms } as f64;
        check_range("sealed_auctions.cutoff_s", self.cutoff_s, 0.0, scenario.duration_s)?;
        check_range("sealed_auctions.notice_s", self.notice_s, 3.0, max_notice_s)?;
        check_range("sealed_auctions.auction_count", self.auction_count.into(), 1.0, 256.0)?;
        check_range(
            "sealed_auctions.bidder_count",
            self.bidder_count.into(),
            1.0,
            account_count as f64 - 1.0 - f64::from(scenario.count_probe_accounts()),
        )?;
        check_range(
            "sealed_auctions.bids_per_bidder",
            self.bids_per_bidder.into(),
            1.0,
            MAX_BIDS_PER_BIDDER_TERM.into(),
        )?;
        let (lead_count, max_count) = (self.leads_ms.len() as f64, MAX_BIDS_PER_BIDDER_TERM.into());
        check_range("the length of sealed_auctions.leads_ms", lead_count, 0.0, max_count)?;
        for &lead_ms in &self.leads_ms {
            let max_lead_ms = (self.notice_s - Self::BIDDING_MARGIN_S) * 1e3;
            check_range("sealed_auctions.leads_ms", lead_ms.into(), -1e4, max_lead_ms)?;
        }
        check_range("sealed_auctions.last_second_percent", self.last_second_percent, 0.0, 100.0)?;
        check_range("sealed_auctions.gateway_percent", self.gateway_percent, 0.0, 100.0)?;
        check_range("sealed_auctions.ladder_percent", self.ladder_percent, 0.0, 100.0)?;
        if self.ladder_percent > 0.0 {
            let (name, max_count) =
                ("with ladders, sealed_auctions.auction_count", self.get_max_ladder_count());
            check_range(name, self.auction_count.into(), 1.0, max_count as f64)?;
        }
        scenario.check_repetition(self.every_s, self.count)?;
        check_range("sealed_auctions.extension_ms", extension_ms, MIN_CUTOFF_NOTICE_MS as f64, 1e9)
    }
}

impl Scenario {
    /// Yields each sealed auction's table, and its cutoff in seconds. The position is its index.
    pub fn iter_sealed_auctions(&self) -> impl Iterator<Item = (&SealedAuctionConfig, f64)> {
        self.sealed_auctions.iter().flat_map(|config| {
            let cutoffs_s = self.iter_occurrences(config.cutoff_s, config.every_s, config.count);
            let auction_count = config.auction_count as usize;
            cutoffs_s
                .flat_map(move |cutoff_s| std::iter::repeat_n((config, cutoff_s), auction_count))
        })
    }

    /// Returns the account that creates the sealed auctions. Their bidders are the accounts after
    /// it, and awards change no account before it.
    pub fn get_sealed_auctioneer(&self) -> Option<u32> {
        let bidder_count = self.sealed_auctions.iter().map(|config| config.bidder_count).max()?;
        Some(self.load.account_count as u32 - self.count_probe_accounts() - bidder_count - 1)
    }

    /// The last accounts send the sealed probe bids, one account per region.
    pub fn count_probe_accounts(&self) -> u32 {
        let has_probes = self.sealed_auctions.iter().any(|config| !config.leads_ms.is_empty());
        if has_probes { self.network.topology.get_regions().len() as u32 } else { 0 }
    }
}
