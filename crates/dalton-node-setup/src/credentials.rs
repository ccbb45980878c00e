//! Loading a validator's genesis and key files, and opening its data directory.

use std::net::UdpSocket;
use std::sync::Arc;

use dalton_client::files;
use dalton_client::tls::{TlsAcceptor, load_acceptor};
use dalton_node_runtime::{NodeError, find_required_release};
use dalton_sealing::Secrets;
use dalton_storage::{SecretStore, Storage, StorageConfig, StorageError, StorageEvent};
use dalton_types::{ChainContext, Genesis, Nonce, PrivateKey, RecoveredState, Signer};
use dalton_validator::Identity;

use crate::{LedgerSource, Membership, NodeConfig, ProofExchange};

/// The genesis and key files of a validator.
pub struct Credentials {
    pub genesis: Genesis,
    pub private_key: PrivateKey,
    /// Its context is that of the genesis file.
    pub identity: Identity,
    pub membership: Membership,
    pub tls: Option<TlsAcceptor>,
}

/// Checks the files that `config` names, and creates a data directory that votes at once. Only a
/// genesis validator that has never voted may use it. Refuses to overwrite an existing directory.
pub fn init_node(config: &NodeConfig) -> Result<(), NodeError> {
    let credentials = Credentials::load(config)?;
    let storage_config = credentials.create_storage_config(config);
    // A validator that was added later may have voted since, like any other.
    Ok(match credentials.identity.is_member() {
        true => Storage::create(&storage_config),
        false => Storage::create_for_rejoin(&storage_config),
    }?)
}

impl Credentials {
    pub fn load(config: &NodeConfig) -> Result<Self, NodeError> {
        Self::load_with(config, |context, private_key| {
            Membership::load(config, context, private_key.get_public_key())
        })
    }

    /// `peer_socket` replaces `peer_listen_address`.
    pub fn load_with_peers(
        config: &NodeConfig,
        peer_socket: Option<&UdpSocket>,
    ) -> Result<Self, NodeError> {
        Self::load_with(config, |context, private_key| {
            let exchange = ProofExchange { config, private_key, peer_socket };
            Membership::load_with_peers(context, &exchange)
        })
    }

    /// Also trusts the verified `proofs`. It does not wait for endpoints, which may all be stopped.
    pub fn load_for_command(
        config: &NodeConfig,
        proofs: &[dalton_types::ConfigurationProof],
    ) -> Result<Self, NodeError> {
        Self::load_with(config, |context, private_key| {
            let context = Arc::unwrap_or_clone(context).extend_checkpoint(proofs);
            let exchange = ProofExchange { config, private_key, peer_socket: None };
            Membership::try_load_with_peers(
                context.expect("`proofs` are verified").into(),
                &exchange,
            )
        })
    }

    fn load_with(
        config: &NodeConfig,
        load_membership: impl FnOnce(Arc<ChainContext>, &PrivateKey) -> Result<Membership, NodeError>,
    ) -> Result<Self, NodeError> {
        config.check_ranges()?;
        let (genesis, context) = files::load_genesis(&config.genesis_file)?;
        let private_key = files::load_private_key(&config.key_file)?;
        let context = Arc::new(context);
        let membership = load_membership(context.clone(), &private_key)?;
        if let Some(release) = find_required_release(&membership.configurations.get_latest()) {
            return Err(NodeError::ReleaseRequired { release, handover: None });
        }
        let signer = Arc::new(private_key.clone());
        let incarnation = Nonce(rand::random());
        let identity = Identity { context, index: membership.index, signer, incarnation };
        Ok(Self { genesis, private_key, identity, membership, tls: load_tls(config)? })
    }

    pub fn create_ledger_source(&self, config: &NodeConfig, storage: &Storage) -> LedgerSource {
        LedgerSource {
            genesis: self.genesis.clone(),
            genesis_context: self.identity.context.clone(),
            account_table_file: config.account_table_file.clone(),
            reader: storage.get_reader(),
            snapshots: storage.get_snapshot_store(),
        }
    }

    pub fn create_storage_config(&self, config: &NodeConfig) -> StorageConfig {
        let context = self.identity.context.clone();
        StorageConfig::new(&config.data_directory, context, self.identity.index)
    }
}

pub fn load_tls(config: &NodeConfig) -> Result<Option<TlsAcceptor>, NodeError> {
    let tls = config.tls.as_ref();
    Ok(tls.map(|tls| load_acceptor(&tls.certificate_file, &tls.private_key_file)).transpose()?)
}

/// Creates a missing or empty directory, which votes only after a `Rejoin`.
pub fn open_storage(
    config: &StorageConfig,
    handler: impl FnMut(StorageEvent) + Clone + Send + 'static,
) -> Result<(Storage, RecoveredState), StorageError> {
    match Storage::open(config, handler.clone()) {
        Err(StorageError::NotInitialized(path)) => {
            Storage::create_for_rejoin(config)?;
            tracing::warn!(path = %path.display(), "created the missing or empty data directory");
            Storage::open(config, handler)
        }
        result => result,
    }
}

/// Damaged secrets count as missing ones: the validator keeps voting, and asks for new shares.
pub fn load_secrets(store: &SecretStore) -> Result<Secrets, NodeError> {
    match store.read_secrets(Secrets::decode_bytes) {
        Err(error) if error.is_damage() => {
            tracing::error!(%error, "the sealing secrets are damaged, so their shares are lost");
            Ok(Secrets::default())
        }
        result => Ok(result?.unwrap_or_default()),
    }
}
