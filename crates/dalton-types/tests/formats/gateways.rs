use dalton_types::ConfigurationChange::{RemoveGateway, SetGateway};
use dalton_types::testing::{TestChain, derive_key};
use dalton_types::{
    ChainContext, ConfigurationChange, ConfigurationError, ConfigurationUpdate, GatewayIndex,
    MAX_GATEWAY_COUNT, Parameters, PublicKey, Signer, decode, encode,
};

fn apply_changes(
    context: &ChainContext,
    changes: &[ConfigurationChange],
) -> Result<ChainContext, ConfigurationError> {
    let configuration_hash = context.configuration_hash;
    context.apply_update(&ConfigurationUpdate { configuration_hash, changes: changes.to_vec() })
}

#[test]
fn a_gateway_is_registered_rotated_and_removed() {
    let (genesis, index) = (TestChain::new(&[1], 0).context, GatewayIndex(5));
    let [old_key, new_key] = [0, 1].map(|number| derive_key("gateway", number).get_public_key());
    let changes = [old_key, new_key].map(|public_key| SetGateway { index, public_key });
    let context = apply_changes(&genesis, &changes).unwrap();
    assert_eq!(context.find_node_key(index.to_node_index()), Some(new_key));
    let encoding = encode(&(u64::MAX - 4, 1u32, 5u16, new_key, &genesis.parameters));
    assert_eq!(encode(&context.parameters), encoding);
    assert_eq!(decode::<Parameters>(&encoding).unwrap(), context.parameters);
    assert!(decode::<Parameters>(&encode(&(u64::MAX - 4, 0u32, &genesis.parameters))).is_err());

    for (change, expected) in [
        (SetGateway { index: GatewayIndex(6), public_key: new_key }, "of another gateway"),
        (
            SetGateway { index: GatewayIndex(MAX_GATEWAY_COUNT), public_key: old_key },
            "from 0 to 63",
        ),
        (SetGateway { index, public_key: PublicKey::ZERO }, "small order"),
        (RemoveGateway { index: GatewayIndex(6) }, "no gateway with index 6"),
    ] {
        let error = apply_changes(&context, &[change]).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
    assert_eq!(
        apply_changes(&context, &[RemoveGateway { index }]).unwrap().parameters,
        genesis.parameters
    );
}
