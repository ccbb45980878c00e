//! The `[[sealed_auctions]]` table.

use dalton_types::{MAX_BIDS_PER_BIDDER_TERM, MIN_CUTOFF_NOTICE_MS};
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
            every_s: None,
            count: None,
        }
    }
}

impl SealedAuctionConfig {
    /// The book is spread evenly from this long after the creation to this long before the cutoff.
    pub const BIDDING_MARGIN_S: f64 = 1.4;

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
