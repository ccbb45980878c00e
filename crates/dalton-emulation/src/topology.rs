//! Regions and the round-trip times between them.

use std::collections::HashSet;

use serde::{Deserialize, Serialize};

pub const MAX_ROUND_TRIP_MS: f64 = 10_000.0;

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum TopologyError {
    #[error("a topology needs at least one region")]
    NoRegions,
    #[error("region {0:?} is listed more than once")]
    DuplicateRegion(String),
    #[error("the round-trip matrix must have {0} rows of {0} values, one per region")]
    InvalidShape(usize),
    #[error(
        "the round trip from {from:?} to {to:?} is {value_ms} ms; \
         it must be from 0 to {MAX_ROUND_TRIP_MS}"
    )]
    OutOfRange { from: String, to: String, value_ms: f64 },
}

/// A validated round-trip matrix. A message from region `a` to region `b` takes half of the entry
/// in row `a` and column `b`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "UncheckedTopology")]
pub struct Topology {
    regions: Vec<String>,
    round_trip_ms: Vec<Vec<f64>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct UncheckedTopology {
    regions: Vec<String>,
    round_trip_ms: Vec<Vec<f64>>,
}

impl TryFrom<UncheckedTopology> for Topology {
    type Error = TopologyError;

    fn try_from(unchecked: UncheckedTopology) -> Result<Self, TopologyError> {
        Self::new(unchecked.regions, unchecked.round_trip_ms)
    }
}

impl Topology {
    pub fn new(regions: Vec<String>, round_trip_ms: Vec<Vec<f64>>) -> Result<Self, TopologyError> {
        let region_count = regions.len();
        if region_count == 0 {
            return Err(TopologyError::NoRegions);
        }
        let mut names = HashSet::new();
        if let Some(name) = regions.iter().find(|name| !names.insert(*name)) {
            return Err(TopologyError::DuplicateRegion(name.clone()));
        }
        if round_trip_ms.len() != region_count
            || round_trip_ms.iter().any(|row| row.len() != region_count)
        {
            return Err(TopologyError::InvalidShape(region_count));
        }
        for (from, row) in regions.iter().zip(&round_trip_ms) {
            for (to, &value_ms) in regions.iter().zip(row) {
                if !(0.0..=MAX_ROUND_TRIP_MS).contains(&value_ms) {
                    let (from, to) = (from.clone(), to.clone());
                    return Err(TopologyError::OutOfRange { from, to, value_ms });
                }
            }
        }
        Ok(Self { regions, round_trip_ms })
    }

    /// Returns the six regions of the reference deployment.
    pub fn create_reference() -> Self {
        let rows = [
            ("us-east", [1, 65, 76, 146, 215, 115]),
            ("us-west", [65, 1, 128, 97, 165, 175]),
            ("eu-west", [76, 128, 1, 210, 165, 186]),
            ("ap-northeast", [146, 97, 210, 1, 70, 257]),
            ("ap-southeast", [215, 165, 165, 70, 1, 325]),
            ("sa-east", [115, 175, 186, 257, 325, 1]),
        ];
        Self {
            regions: rows.map(|(name, _)| name.to_owned()).into(),
            round_trip_ms: rows.map(|(_, row)| row.map(f64::from).into()).into(),
        }
    }

    /// Returns one region without delay.
    pub fn create_local() -> Self {
        Self { regions: vec!["local".to_owned()], round_trip_ms: vec![vec![0.0]] }
    }

    pub fn get_regions(&self) -> &[String] {
        &self.regions
    }

    /// Returns the region index of a validator when validators are assigned round-robin.
    pub fn get_default_region(&self, validator_index: usize) -> usize {
        validator_index % self.regions.len()
    }

    /// Both arguments are indexes into [`Self::get_regions`].
    pub fn get_one_way_delay_ms(&self, from_region: usize, to_region: usize) -> f64 {
        self.round_trip_ms[from_region][to_region] / 2.0
    }
}
