//! The `[load]` and `[[auctions]]` tables.

use serde::Deserialize;

const DEFAULT_SIZE_BYTES: usize = 250;

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LoadConfig {
    /// The rate from the start of the warm-up to the first segment.
    pub tx_per_s: f64,
    pub segments: Vec<RateSegment>,
    /// The number of clients, each with one entry validator. `None` gives one per validator.
    pub connection_count: Option<usize>,
    /// Each entry validator's share of the load, repeated over the validators. Empty gives every
    /// client an equal share.
    pub entry_weights: Vec<f64>,
    /// Further connections to the first validator, which send nothing after the handshake.
    pub idle_connection_count: usize,
    /// Further connections to the first validator, which request a block stream and never read.
    pub stalled_connection_count: usize,
    /// See `dalton_client::ClientConfig::overload_timeout`.
    pub overload_timeout_ms: Option<u64>,
    /// Whether real nodes have private reads, so that clients use TLS and keys.
    pub private_reads: bool,
    pub account_count: usize,
    pub zipf_skew: f64,
    pub expiry_ms: u64,
    pub mix: Vec<MixEntry>,
}

impl Default for LoadConfig {
    fn default() -> Self {
        let transfer =
            MixEntry { kind: OperationKind::Transfer, weight: 1.0, size_bytes: DEFAULT_SIZE_BYTES };
        Self {
            tx_per_s: 100.0,
            segments: Vec::new(),
            connection_count: None,
            entry_weights: Vec::new(),
            idle_connection_count: 0,
            stalled_connection_count: 0,
            overload_timeout_ms: None,
            private_reads: false,
            account_count: 1000,
            zipf_skew: 1.0,
            expiry_ms: super::defaults::EXPIRY_MS,
            mix: vec![transfer],
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RateSegment {
    pub at_s: f64,
    pub tx_per_s: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MixEntry {
    pub kind: OperationKind,
    #[serde(default = "get_default_weight")]
    pub weight: f64,
    /// The exact size of the signed encoding.
    #[serde(default = "get_default_size_bytes")]
    pub size_bytes: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OperationKind {
    Transfer,
    /// A bid in the auction with the next cutoff, or in the last auction after its cutoff.
    Bid,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AuctionConfig {
    pub cutoff_s: f64,
    /// The time from the announcement to the cutoff.
    #[serde(default = "get_default_notice_s")]
    pub notice_s: f64,
    /// One probe bid per region is created at each of these times before the cutoff.
    #[serde(default)]
    pub leads_ms: Vec<i32>,
    /// Repeats the auction at this interval until the load ends, or until `count` auctions.
    pub every_s: Option<f64>,
    pub count: Option<usize>,
}

impl AuctionConfig {
    pub const PROBE_SIZE_BYTES: usize = DEFAULT_SIZE_BYTES;
}

fn get_default_weight() -> f64 {
    1.0
}

fn get_default_size_bytes() -> usize {
    DEFAULT_SIZE_BYTES
}

fn get_default_notice_s() -> f64 {
    5.0
}
