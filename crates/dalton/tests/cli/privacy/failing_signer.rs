//! A reader's hardware key that blocks or fails affects only private lookups.

use std::io;
use std::sync::Arc;

use dalton_client::{Client, ClientConfig, LookupError, Outcome, files};
use dalton_types::{Digest, Domain, Operation, PrivateKey, PublicKey, Signature, Signer};
use tokio::sync::{Notify, watch};

use super::fixture::describe_validator;
use crate::support::{TIMEOUT, Workspace};

#[derive(Clone, Copy, PartialEq)]
enum ModuleState {
    Blocked,
    Failing,
    Working,
}

struct HardwareKey {
    key: PrivateKey,
    state: watch::Receiver<ModuleState>,
    called: Notify,
}

impl Signer for HardwareKey {
    fn get_public_key(&self) -> PublicKey {
        self.key.get_public_key()
    }

    fn sign_digest(&self, domain: Domain, digest: &Digest) -> Signature {
        self.try_sign_digest(domain, digest).unwrap()
    }

    fn try_sign_digest(&self, domain: Domain, digest: &Digest) -> io::Result<Signature> {
        self.called.notify_one();
        let mut states = self.state.clone();
        let runtime = tokio::runtime::Builder::new_current_thread().build()?;
        let state = runtime.block_on(states.wait_for(|&state| state != ModuleState::Blocked));
        match state.as_deref() {
            Ok(ModuleState::Working) => Ok(self.key.sign_digest(domain, digest)),
            _ => Err(io::Error::other("device error")),
        }
    }

    fn is_blocking(&self) -> bool {
        true
    }
}

#[test]
fn a_token_that_is_not_signed_delays_no_submission() {
    let workspace = Workspace::new();
    let testnet = workspace.start_testnet_with(1, |_| {}, |config| config.read_access = None);
    let (node, context) = (describe_validator(&testnet), testnet.get_layout().get_context());
    let key = files::load_private_key(&workspace.get_path("alice.key")).unwrap();
    let account = key.get_public_key();
    let check_address = async |address| {
        let (state_sender, state) = watch::channel(ModuleState::Blocked);
        let reader = Arc::new(HardwareKey { key: key.clone(), state, called: Notify::new() });
        let config = ClientConfig {
            reader: Some(reader.clone()),
            lookup_timeout: TIMEOUT,
            ..ClientConfig::new(vec![dalton_client::Endpoint { address, ..node.endpoint }])
        };
        let client = Client::new(context.clone(), config).unwrap();
        let submit_transfer = async {
            reader.called.notified().await;
            let transfer =
                Operation::Transfer { recipient: account, amount_cents: 1, memo: vec![] };
            let outcome = client.submit(client.create_transaction(&key, transfer).await.unwrap());
            assert!(matches!(outcome.await, Ok(Outcome::Committed(_))));
            state_sender.send_replace(ModuleState::Failing);
        };
        let (result, ()) = tokio::join!(client.get_account(account), submit_transfer);
        assert_eq!(result, Err(LookupError::SigningFailed("device error".to_owned())));
        state_sender.send_replace(ModuleState::Working);
        assert!(client.get_account(account).await.unwrap().value.is_some());
    };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.block_on(check_address(format!("http://{}", node.http_address)));
    runtime.block_on(check_address(node.endpoint.address.clone()));
}
