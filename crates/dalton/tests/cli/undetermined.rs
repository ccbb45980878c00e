//! Submissions that get no outcome, from a mock validator that answers only status queries.

use dalton_client::protocol::{
    FrameReader, Hello, MAX_REQUEST_BYTES, ProtocolError, Query, Reply, Request, Response,
    encode_frame,
};
use dalton_testnet::read_system_time_ms;
use dalton_types::{ChainId, Height, Stake, ValidatorIndex, ValidatorStatus, View};
use rustix::process::Signal;
use serde_json::Value;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;

use crate::support::{Workspace, get_text, read_lines_until};

async fn serve_statuses(stream: TcpStream, chain_id: ChainId) -> Result<(), ProtocolError> {
    let (reader, mut writer) = stream.into_split();
    let mut reader = FrameReader::new(reader, MAX_REQUEST_BYTES);
    let hello = Hello::new(chain_id, ValidatorIndex(0));
    writer.write_all(&encode_frame(&hello)).await?;
    reader.read_hello(&hello).await?;
    loop {
        if let Request::Query { request_id, query: Query::Status } = reader.read_frame().await? {
            let reply = Reply::Status(ValidatorStatus {
                epoch: dalton_types::Epoch(0),
                configuration_number: 0,
                is_voting: true,
                is_rejoining: false,
                validator: hello.validator,
                view: View(1),
                leader: Some(hello.validator),
                committed_height: Height(1),
                committed_time_ms: read_system_time_ms(),
                cluster_time_ms: read_system_time_ms(),
                connected_stake: Stake(1),
                is_available: true,
                is_current: true,
                history_start: Height(1),
            });
            writer.write_all(&encode_frame(&Response::Reply { request_id, reply })).await?;
        }
    }
}

#[test]
fn interrupted_and_timed_out_transfers_print_their_id() {
    let workspace = Workspace::new();
    workspace.generate_key("a.key");
    let genesis = workspace.run_json(0, "genesis create --validator a.key --account a.key:10");
    let chain_id = get_text(&genesis["chain_id"]).parse().unwrap();
    let runtime = Runtime::new().unwrap();
    let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let cluster = format!(
        "--genesis genesis.json --plaintext --endpoint 0={}",
        listener.local_addr().unwrap()
    );
    let arguments = format!("transfer --key a.key --to a.key --amount 1 {cluster}");
    workspace.assert_error(1, &format!("{arguments} --timeout 100ms"), "nothing was submitted");

    runtime.spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            tokio::spawn(serve_statuses(stream, chain_id));
        }
    });
    for (timeout, signal) in [("1h", Some(Signal::INT)), ("4s", None)] {
        let mut transfer =
            workspace.spawn_command(&format!("{arguments} --timeout {timeout} --json"));
        let lines = read_lines_until(transfer.0.stderr.as_mut().unwrap(), "Submitting");
        if let Some(signal) = signal {
            transfer.send_signal(signal);
        }
        let report: Value = serde_json::from_str(&transfer.wait_for_exit(5).0).unwrap();
        assert_eq!(report["status"], "undetermined");
        let id = get_text(&report["transaction_id"]);
        assert_eq!(lines, [format!("Submitting transaction {id}")]);
    }
}
