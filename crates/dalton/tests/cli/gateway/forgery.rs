//! A proxy that holds a gateway's key plays a dishonest gateway.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use dalton_client::protocol::*;
use dalton_client::{Client, ClientConfig, Endpoint, Outcome, SubmitOptions, TransactionState};
use dalton_testnet::Testnet;
use dalton_types::{GatewayIndex, Signer, TransactionResult};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;

use super::{add_gateway, create_auction, create_client, create_transfer, load_key};
use crate::support::Workspace;

const DISHONEST: GatewayIndex = GatewayIndex(0);
const HONEST: GatewayIndex = GatewayIndex(1);
const FAILURE_TIMEOUT: Duration = Duration::from_secs(4);

struct Fixture {
    testnet: Testnet,
    workspace: Workspace,
}

struct Clients {
    /// It knows only the dishonest gateway.
    single: Client,
    /// It prefers that one, and knows an honest one too.
    redundant: Client,
    changed_count: Arc<AtomicUsize>,
}

impl Fixture {
    fn start() -> Self {
        let workspace = Workspace::new();
        let mut testnet = workspace.start_testnet(4);
        assert_eq!(
            [(); 2].map(|()| add_gateway(&workspace, &mut testnet, |_| {})),
            [DISHONEST, HONEST]
        );
        Self { testnet, workspace }
    }

    fn create_honest_client(&self) -> Client {
        create_client(
            self.testnet.get_layout(),
            vec![self.testnet.get_layout().get_gateway_endpoint(HONEST)],
        )
    }

    /// Each statement is signed again after `forge_response`.
    async fn create_clients(
        &self,
        forge_response: impl Fn(&mut Response) + Send + Sync + 'static,
    ) -> Clients {
        let (layout, changed_count) = (self.testnet.get_layout(), Arc::new(AtomicUsize::new(0)));
        let (context, key) =
            (layout.get_context().clone(), load_key(&self.workspace, "testnet/gateway-0/key.json"));
        let counter = changed_count.clone();
        let change_response = Arc::new(move |response: &mut Response| {
            let original = response.clone();
            forge_response(response);
            counter.fetch_add(usize::from(*response != original), Relaxed);
            if let Response::Reply { reply: Reply::Signed(signed), .. } = response {
                signed.signature = context.sign_message(&key, &signed.statement);
            }
        });
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let proxy =
            Endpoint::from_gateway_address(DISHONEST, listener.local_addr().unwrap().to_string());
        let address = layout.get_gateway_endpoint(DISHONEST).address;
        tokio::spawn(async move {
            loop {
                let (client, _) = listener.accept().await.unwrap();
                let server = TcpStream::connect(&address).await.unwrap();
                tokio::spawn(relay_connection(client, server, change_response.clone()));
            }
        });
        let create_client = |config| {
            let round_trips = [0, 1]
                .map(|index| (dalton_types::ValidatorIndex(index), Duration::from_millis(100)));
            let config =
                ClientConfig { is_plaintext: true, round_trips: round_trips.into(), ..config };
            Client::new(layout.get_context().clone(), config).unwrap()
        };
        let single = ClientConfig {
            lookup_timeout: FAILURE_TIMEOUT,
            ..ClientConfig::new(vec![proxy.clone()])
        };
        let mut redundant = ClientConfig::new(vec![proxy, layout.get_gateway_endpoint(HONEST)]);
        redundant
            .emulated_delays
            .insert(dalton_types::ValidatorIndex(1), Duration::from_millis(50));
        Clients {
            single: create_client(single),
            redundant: create_client(redundant),
            changed_count,
        }
    }
}

async fn relay_connection(
    mut client: TcpStream,
    mut server: TcpStream,
    change_response: Arc<impl Fn(&mut Response)>,
) -> Result<(), ProtocolError> {
    let ((mut requests, mut to_client), (responses, mut to_server)) =
        (client.split(), server.split());
    let relay_responses = async {
        let mut frames = FrameReader::new(responses, MAX_RESPONSE_BYTES);
        to_client.write_all(&encode_frame(&frames.read_frame::<Hello>().await?)).await?;
        loop {
            let mut response = frames.read_frame().await?;
            change_response(&mut response);
            to_client.write_all(&encode_frame(&response)).await?;
        }
    };
    tokio::select! {
        result = relay_responses => result,
        _ = tokio::io::copy(&mut requests, &mut to_server) => Ok(()),
    }
}

#[test]
fn a_forged_certificate_sealing_key_or_expiry_is_detected() {
    let fixture = Fixture::start();
    let auction_id = create_auction(&fixture.workspace, "--key operator.key");
    Runtime::new().unwrap().block_on(async {
        let honest_client = fixture.create_honest_client();
        let transfer =
            create_transfer(&honest_client, &load_key(&fixture.workspace, "alice.key")).await;
        let forge_result = |response: &mut Response| {
            if let Response::Included(proof) = response {
                proof.entry.result = TransactionResult::InsufficientFunds;
            }
        };
        let clients = fixture.create_clients(forge_result).await;
        let mut failures = clients.single.subscribe_to_failures();
        let options = SubmitOptions {
            deadline: Some(Instant::now() + FAILURE_TIMEOUT),
            ..Default::default()
        };
        clients.single.submit_with_options(transfer.clone(), options).await.unwrap_err();
        let mut failures = std::iter::from_fn(|| failures.try_recv().ok());
        assert!(failures.any(|failure| failure.starts_with("gateway 0: invalid certificate")));
        let outcome = clients.redundant.submit(transfer.clone()).await.unwrap();
        let Outcome::Committed(certificate) = outcome else { panic!("{outcome:?}") };
        assert!(certificate.inclusion.entry.result.is_success());

        let id = transfer.get_id();
        let forge_expiry = move |response: &mut Response| {
            if let Response::Reply { reply: reply @ Reply::Committed(_), .. } = response {
                let (statement, signature) =
                    (Statement::Expired(id), dalton_types::Signature::ZERO);
                *reply = Reply::Signed(
                    SignedStatement { statement, signature, configuration_number: 1 }.into(),
                );
            }
        };
        let clients = fixture.create_clients(forge_expiry).await;
        let state = clients.redundant.get_transaction(id).await;
        assert!(matches!(state, Ok(TransactionState::Committed(_))), "{state:?}");
        assert!(clients.changed_count.load(Relaxed) > 0);

        let forge_sealing_key = |response: &mut Response| {
            if let Response::Reply { reply: Reply::Signed(signed), .. } = response {
                change_sealing_key(&mut signed.statement);
            }
        };
        let forge_witnesses = move |response: &mut Response| {
            forge_sealing_key(response);
            if let Response::Reply { reply: Reply::Witnessed(witnessed), .. } = response {
                change_sealing_key(&mut Arc::make_mut(witnessed).statement);
            }
        };
        let expected = honest_client.get_sealed_auction(auction_id).await.unwrap().value.unwrap();
        for (clients, cause) in [
            (fixture.create_clients(forge_sealing_key).await, "false sealing key"),
            (fixture.create_clients(forge_witnesses).await, "signature is invalid"),
        ] {
            let error = clients.single.get_sealed_auction(auction_id).await.unwrap_err();
            assert!(error.to_string().contains(cause), "{error}");
            let state = clients.redundant.get_sealed_auction(auction_id).await.unwrap();
            assert_eq!((state.value, state.gateway), (Some(expected), Some(HONEST)));
        }
    });
}

fn change_sealing_key(statement: &mut Statement) {
    if let Statement::State { answer: StateAnswer::SealedAuctions(auctions), .. } = statement {
        auctions[0].sealing_key.0[9] ^= 1;
    }
}

#[test]
fn a_gateway_that_claims_to_be_current_with_an_old_block_is_detected() {
    let fixture = Fixture::start();
    let alice = load_key(&fixture.workspace, "alice.key").get_public_key();
    Runtime::new().unwrap().block_on(async {
        let honest_client = fixture.create_honest_client();
        let old_block = honest_client.get_block(None, false).await.unwrap();
        fixture.workspace.run_json(0, "transfer --key alice.key --to operator.key --amount 1");
        honest_client
            .get_block_at(old_block.certified.header.time_ms.add_ms(11_000))
            .await
            .unwrap();
        let replay_block = move |response: &mut Response| match response {
            Response::Reply { reply: Reply::Block(block), .. } => *block = old_block.clone(),
            Response::Reply { reply: Reply::Status(status), .. } => {
                status.committed_height = old_block.certified.header.height
            }
            _ => {}
        };
        let clients = fixture.create_clients(replay_block).await;
        let error = clients.single.get_account(alice).await.unwrap_err();
        assert!(error.to_string().contains("it is stale"), "{error}");
        assert_eq!(
            clients.redundant.get_account(alice).await.unwrap().value.unwrap().balance_cents,
            9900
        );
    });
}
