//! Validation of the genesis configuration.

use dalton_types::*;

use crate::samples::create_chain;

#[test]
fn invalid_configuration_is_rejected_with_its_cause() {
    type Change = fn(&mut Genesis);
    let cases: [(Change, _); 12] = [
        (|genesis| genesis.version = 0, "genesis version is 0"),
        (|genesis| genesis.time_ms = Timestamp(u64::MAX), "time_ms is"),
        (|genesis| genesis.parameters.block_interval_ms = 0, "block_interval_ms is 0"),
        (|genesis| genesis.parameters.batch_quota_bytes = 1, "batch_quota_bytes is 1"),
        (
            |genesis| genesis.parameters.snapshot_interval_blocks = 0,
            "snapshot_interval_blocks is 0",
        ),
        (|genesis| set_recovery_leaders(genesis, &[0, 0]), "leader 0 is listed more than once"),
        (|genesis| set_recovery_leaders(genesis, &[500]), "leader 500 is not the index"),
        (|genesis| set_recovery_leaders(genesis, &[0; 17]), "number of recovery_leaders is 17"),
        (|genesis| genesis.validators.clear(), "found 0"),
        (|genesis| genesis.accounts.push(genesis.accounts[0].clone()), "more than once"),
        (|genesis| genesis.accounts[0].public_key = PublicKey::ZERO, "small order"),
        (|genesis| genesis.validators[0].bond_cents = u64::MAX, "add up to more than"),
    ];
    for (change, expected) in cases {
        let mut genesis = create_chain().genesis;
        change(&mut genesis);
        let message = genesis.create_context().unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

fn set_recovery_leaders(genesis: &mut Genesis, indexes: &[u16]) {
    genesis.parameters.recovery_leaders = indexes.iter().copied().map(ValidatorIndex).collect();
}

#[test]
fn recovery_leaders_are_a_prefix_of_the_parameters_that_an_empty_list_omits() {
    for capacity in [None, Some(Capacity::default())] {
        let mut genesis = create_chain().genesis;
        genesis.parameters.capacity = capacity;
        let (released, tag) = (encode(&genesis.parameters), (u64::MAX - 1).to_le_bytes());
        set_recovery_leaders(&mut genesis, &[2, 0]);
        let expected = [&tag[..], &[2, 0, 0, 0, 2, 0, 0, 0], &released].concat();
        assert_eq!(encode(&genesis.parameters), expected);
        assert_eq!(decode(&expected), Ok(genesis.parameters));
        assert!(decode::<Parameters>(&[&tag[..], &[0; 4], &released].concat()).is_err());
    }
}

#[test]
fn a_removed_validator_is_no_recovery_leader() {
    use ConfigurationChange::{RemoveValidator, SetRecoveryLeaders};
    let apply_change = |context: &ChainContext, change| {
        let configuration_hash = context.configuration_hash;
        context.apply_update(&ConfigurationUpdate { configuration_hash, changes: vec![change] })
    };
    let (context, index) = (testing::TestChain::new(&[1; 5], 1).context, ValidatorIndex(3));
    let change = SetRecoveryLeaders { indexes: vec![index, ValidatorIndex(1)] };
    let context = apply_change(&context, change.clone()).unwrap();
    let removal = RemoveValidator { index, bond_recipient: PublicKey::ZERO };
    let context = apply_change(&context, removal).unwrap();
    assert_eq!(context.parameters.recovery_leaders, [ValidatorIndex(1)]);
    let error = apply_change(&context, change).unwrap_err();
    assert_eq!(error, ConfigurationError::UnknownRecoveryLeader(index));
}

#[test]
fn parameters_of_a_later_encoding_version_keep_their_bytes_but_start_no_chain() {
    let mut genesis = create_chain().genesis;
    genesis.parameters.release = Some("0.8.0".parse().unwrap());
    let version_1 = encode(&genesis.parameters);
    let encode_version = |version: u8, fields: &[u8]| {
        [encode(&(u64::MAX - 4, version, fields)), version_1.clone()].concat()
    };
    let bytes = encode_version(3, &[7, 8]);
    let parameters: Parameters = decode(&bytes).unwrap();
    let extension = Some(ParameterExtension { version: 3, fields: vec![7, 8] });
    assert_eq!(parameters, Parameters { extension, ..genesis.parameters.clone() });
    let json = serde_json::to_string(&parameters).unwrap();
    assert_eq!(encode(&serde_json::from_str::<Parameters>(&json).unwrap()), bytes);

    let oversized = [0; MAX_PARAMETER_EXTENSION_BYTES + 1];
    for invalid in [encode_version(1, &[]), encode_version(2, &oversized)] {
        assert!(decode::<Parameters>(&invalid).is_err());
    }
    genesis.parameters = parameters;
    assert_eq!(genesis.create_context().unwrap_err(), GenesisError::UnsupportedParameters(3));
}
