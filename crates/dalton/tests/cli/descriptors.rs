use std::io::Write;
use std::net::TcpStream;

use dalton_client::{Client, ClientConfig, files};
use dalton_node::NodeConfig;
use dalton_node_archive::ArchiveConfig;
use dalton_testnet::Launcher;
use dalton_types::ValidatorIndex;

use crate::support::{PROGRAM, TIMEOUT, Workspace, wait_until};

const DESCRIPTOR_LIMIT: usize = 550;
const SNAPSHOT_INTERVAL_BLOCKS: u64 = 32;

fn create_limited_launcher(command: &str) -> Launcher {
    let script = format!(r#"ulimit -n {DESCRIPTOR_LIMIT} && exec "$0" "$@""#);
    Launcher::new("/bin/sh", ["-c", &script, PROGRAM, command, "start", "--config"])
}

#[test]
fn more_idle_connections_than_descriptors_stop_neither_a_validator_nor_an_archive() {
    let (workspace, runtime) = (Workspace::new(), tokio::runtime::Runtime::new().unwrap());
    let mut testnet = workspace.start_testnet_with(
        1,
        |spec| {
            (spec.parameters.snapshot_interval_blocks, spec.parameters.block_interval_ms) =
                (SNAPSHOT_INTERVAL_BLOCKS, 50)
        },
        |_| {},
    );
    let (layout, _context) = (testnet.get_layout(), runtime.enter());
    let client =
        Client::new(layout.get_context().clone(), ClientConfig::new(layout.get_endpoints()))
            .unwrap();
    layout.add_archive(|config, _| config.window_ms = 500).unwrap();
    let operator = files::load_private_key(&workspace.get_path("operator.key")).unwrap();
    runtime.block_on(layout.register_archives(&client, &operator)).unwrap();
    let node = NodeConfig::load(&layout.get_config_file(ValidatorIndex(0))).unwrap();
    let archive =
        ArchiveConfig::load(&layout.get_archive_directory(0).join("config.toml")).unwrap();
    testnet.stop_all().unwrap();
    testnet.start_all(&create_limited_launcher("node")).unwrap();
    runtime.block_on(testnet.wait_until_committing(TIMEOUT)).unwrap();
    testnet.start_archives(&create_limited_launcher("archive")).unwrap();
    let mut wait_for_confirmed_blocks = |block_count| {
        let height =
            runtime.block_on(client.get_block(None, false)).unwrap().certified.header.height;
        wait_until("the archive confirms new blocks", || {
            testnet.check_processes().unwrap();
            let status = runtime
                .block_on(client.get_archive_status(&archive.client_listen_address.to_string()));
            status.is_ok_and(|status| status.confirmed_height >= height.add_blocks(block_count))
        });
    };
    wait_for_confirmed_blocks(1);

    let http_addresses =
        [node.http_listen_address, archive.http_listen_address].map(Option::unwrap);
    let addresses = [node.client_listen_address, archive.client_listen_address]
        .into_iter()
        .chain(http_addresses)
        .chain(node.operator_listen_address)
        .chain(archive.operator_listen_address);
    let _idle_sockets: Vec<_> = addresses
        .flat_map(|address| {
            (0..DESCRIPTOR_LIMIT).map(move |_| TcpStream::connect(address).unwrap())
        })
        .collect();
    wait_for_confirmed_blocks(2 * SNAPSHOT_INTERVAL_BLOCKS);
    for address in http_addresses {
        let mut stream = TcpStream::connect(address).unwrap();
        write!(stream, "GET /v1/status HTTP/1.0\r\n\r\n").unwrap();
        assert!(std::io::read_to_string(stream).unwrap().starts_with("HTTP/1.0 200"));
    }
}
