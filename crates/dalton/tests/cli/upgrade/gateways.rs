use super::fixture::{Fixture, NEXT_BUILD};
use crate::gateway::{add_gateway, select_gateway, start_gateways};

#[test]
fn a_gateway_switches_if_it_has_staged_the_release_and_stops_otherwise() {
    let mut fixture = Fixture::start();
    let gateways = [(); 2].map(|()| add_gateway(&fixture.workspace, &mut fixture.testnet, |_| {}));
    let [stage_first, stage_second] = gateways
        .map(|it| format!("gateway stage --config testnet/gateway-{it}/config.toml {NEXT_BUILD}"));
    assert!(fixture.workspace.run_json(0, &stage_first)["height"].as_u64() > Some(0));
    fixture.workspace.run_json(0, &fixture.prepare_switch([NEXT_BUILD; 4]));
    let log = fixture.wait_for_exit();
    assert!(log.contains("gateway-1") && log.contains("which this node has not staged"), "{log}");

    fixture.workspace.run_json(0, &stage_second);
    start_gateways(&mut fixture.testnet);
    for gateway in gateways {
        let option = select_gateway(fixture.testnet.get_layout(), gateway);
        fixture.workspace.run_json(0, &format!("{} {option}", super::TRANSFER));
    }
    assert!(
        fixture.workspace.read_file("testnet/gateway-0/node.log").contains("switching release")
    );
}
