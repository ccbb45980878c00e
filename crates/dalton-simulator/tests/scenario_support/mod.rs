//! Reads and resizes scenario files.

use std::fs;
use std::path::Path;

use dalton_simulator::scenario::Scenario;

pub fn read_scenario(path: &Path) -> Scenario {
    let text = fs::read_to_string(path).unwrap();
    Scenario::parse(&text).unwrap_or_else(|error| panic!("{}: {error}", path.display()))
}

pub fn read_resized_scenario(path: &Path, validator_count: usize) -> Scenario {
    Scenario::parse_resized(&fs::read_to_string(path).unwrap(), validator_count)
        .unwrap_or_else(|error| panic!("{}: {error}", path.display()))
}
