//! The options of every command that talks to a cluster.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use dalton_client::tls::ClientTls;
use dalton_client::{CheckpointStore, Client, ClientConfig, Endpoint, files};
use dalton_types::{AccountSigner, ChainContext, Genesis, PublicKey, Timestamp, ValidatorIndex};

use crate::format::format_time;
use crate::input::parse_public_key;
use crate::input::time::parse_timeout;

#[derive(clap::Args)]
#[command(next_help_heading = "Cluster")]
pub struct ConnectionArguments {
    /// The genesis file or a checkpoint, against which every answer is verified
    #[arg(long, value_name = "FILE", env = "DALTON_GENESIS")]
    pub genesis: PathBuf,
    /// The validators' client addresses [default: endpoints.json beside the genesis file]
    #[arg(long, value_name = "FILE", env = "DALTON_ENDPOINTS")]
    endpoints: Option<PathBuf>,
    /// One validator's client address or HTTP URL, instead of an endpoints file; repeat for each
    #[arg(long, value_name = "INDEX=HOST:PORT", value_parser = EndpointParser)]
    endpoint: Vec<Endpoint>,
    #[command(flatten)]
    tls: TlsArguments,
    /// Connect without TLS, which only nodes with public reads accept
    #[arg(long, env = "DALTON_PLAINTEXT", value_parser = clap::builder::BoolishValueParser::new())]
    plaintext: bool,
    /// How long to wait for each answer
    #[arg(long, value_name = "DURATION", default_value = "45s", value_parser = parse_timeout)]
    pub timeout: Duration,
}

/// The options of a command that archives alone can answer.
#[derive(clap::Args)]
pub struct HistoryArguments {
    #[command(flatten)]
    pub connection: ConnectionArguments,
    /// Ask this archive node and no validator; repeat for each
    #[arg(long = "archive", value_name = "HOST:PORT", help_heading = "Cluster")]
    pub archive_addresses: Vec<String>,
}

impl HistoryArguments {
    pub fn create_client(&self) -> Result<Client> {
        self.connection.create_client_with(self.list_sole_archives()?, HashMap::new())
    }

    /// Returns no address if a validator can be asked.
    pub fn list_sole_archives(&self) -> Result<Vec<String>> {
        if !self.archive_addresses.is_empty() {
            return Ok(self.archive_addresses.clone());
        }
        let endpoints = self.connection.load_endpoints()?;
        let has_only_archives = endpoints.iter().all(Endpoint::is_archive);
        Ok(endpoints.into_iter().filter(|_| has_only_archives).map(|it| it.address).collect())
    }
}

/// An account, with its key file if the user named it by that.
#[derive(Clone)]
pub struct NamedAccount {
    pub id: PublicKey,
    key_file: Option<PathBuf>,
}

pub fn parse_named_account(text: &str) -> Result<NamedAccount> {
    let key_file = Some(PathBuf::from(text)).filter(|path| path.is_file());
    Ok(NamedAccount { id: parse_public_key(text)?, key_file })
}

/// The options of a command that can read private data.
#[derive(clap::Args)]
#[command(next_help_heading = "Reader")]
pub struct ReaderArguments {
    /// The reader's key file [default: the key file that names the account, or DALTON_KEY]
    #[arg(long, value_name = "FILE")]
    pub key: Option<PathBuf>,
    /// The account for which the key reads, if the key is not the account's id
    #[arg(id = "reader_account", long = "account", value_name = "ACCOUNT", value_parser = parse_public_key)]
    pub account: Option<PublicKey>,
}

impl ReaderArguments {
    /// `subject` is the account that the command is about. Returns the reader, if there is one.
    pub fn authenticate_client(
        &self,
        client: &Client,
        subject: Option<&NamedAccount>,
    ) -> Result<Option<AccountSigner>> {
        let read_variable = |name| std::env::var(name).ok().filter(|it| !it.is_empty());
        let subject_file =
            subject.and_then(|it| it.key_file.clone()).filter(|_| self.key.is_none());
        let default_account = read_variable("DALTON_ACCOUNT").filter(|_| subject_file.is_none());
        let default_account = default_account.as_deref().map(parse_public_key).transpose()?;
        let default_file = read_variable("DALTON_KEY").map(PathBuf::from);
        let Some(path) = self.key.clone().or(subject_file).or(default_file) else {
            return Ok(None);
        };
        let reader = dalton_client::load_signer(&path, self.account.or(default_account))?;
        client.set_default_reader(Arc::new(reader.clone()));
        Ok(Some(reader))
    }
}

#[derive(clap::Args)]
pub struct TlsArguments {
    /// Check nodes' certificates against the system's authorities, not their keys against the ledger
    #[arg(long, env = "DALTON_TLS", value_parser = clap::builder::BoolishValueParser::new())]
    tls: bool,
    /// As --tls, and trust only the certificate authorities in this PEM file
    #[arg(long, value_name = "FILE", env = "DALTON_TLS_CA")]
    tls_ca: Option<PathBuf>,
}

impl TlsArguments {
    pub fn load_roots(&self) -> Result<Option<ClientTls>> {
        Ok(match &self.tls_ca {
            Some(path) => Some(ClientTls::load_roots(path)?),
            None => self.tls.then(ClientTls::load_system_roots).transpose()?,
        })
    }
}

impl ConnectionArguments {
    pub fn create_client(&self) -> Result<Client> {
        self.create_client_with(Vec::new(), HashMap::new())
    }

    fn load_endpoints(&self) -> Result<Vec<Endpoint>> {
        Ok(match (&self.endpoint[..], &self.endpoints) {
            ([], Some(path)) => files::load_endpoints(path)?,
            ([], None) => files::load_endpoints(&self.genesis.with_file_name("endpoints.json"))
                .context("neither --endpoints nor --endpoint is given, and the default failed")?,
            (endpoints, _) => endpoints.to_vec(),
        })
    }

    pub fn create_client_with(
        &self,
        archive_addresses: Vec<String>,
        round_trips: HashMap<ValidatorIndex, Duration>,
    ) -> Result<Client> {
        let (_, context) = load_newest_checkpoint(&self.genesis)?;
        let endpoints =
            if archive_addresses.is_empty() { self.load_endpoints()? } else { Vec::new() };
        let (tls, lookup_timeout) = (self.tls.load_roots()?, self.timeout);
        let config = ClientConfig {
            archive_addresses,
            checkpoint_store: CheckpointStore::find_default(),
            lookup_timeout,
            tls,
            round_trips,
            is_plaintext: self.plaintext,
            ..ClientConfig::new(endpoints)
        };
        Ok(Client::new(Arc::new(context), config)?)
    }

    /// Returns a client whose state lookups reflect what an earlier command got certified. Without
    /// the wait, validators that have yet to commit that block could answer them.
    pub async fn create_current_client(&self) -> Result<Client> {
        let client = self.create_client()?;
        wait_for_block_time(&client, client.get_cluster_time().await?, self.timeout).await?;
        Ok(client)
    }
}

/// Loads a genesis file or a checkpoint, and adds the changes that this user's commands have verified.
pub fn load_newest_checkpoint(genesis_file: &Path) -> Result<(Genesis, ChainContext)> {
    let (genesis, mut context) = files::load_genesis(genesis_file)?;
    if let Some(store) = CheckpointStore::find_default() {
        context = store.extend_context(context)?;
    }
    Ok((genesis, context))
}

/// Waits until `client` has verified a block with a time of at least `time_ms`.
pub async fn wait_for_block_time(
    client: &Client,
    time_ms: Timestamp,
    timeout: Duration,
) -> Result<()> {
    const POLL_INTERVAL: Duration = Duration::from_millis(50);
    let poll_blocks = async {
        while client.get_block(None, false).await?.certified.header.time_ms < time_ms {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    };
    let result = tokio::time::timeout(timeout, poll_blocks).await.ok();
    result
        .with_context(|| format!("no block reached {} within {timeout:?}", format_time(time_ms)))?
}

pub fn parse_endpoint(text: &str) -> Result<Endpoint> {
    let endpoint = text.split_once('=').and_then(|(index, address)| {
        let validator = ValidatorIndex(index.trim().parse().ok()?);
        Some(Endpoint { validator, address: address.trim().to_owned() })
    });
    let endpoint = endpoint.filter(|endpoint| endpoint.check_address().is_ok());
    endpoint.context("expected a validator index and an address, such as 0=127.0.0.1:7200")
}

/// Unlike a parsing function, it does not quote an invalid value, which can hold a password.
#[derive(Clone)]
struct EndpointParser;

impl clap::builder::TypedValueParser for EndpointParser {
    type Value = Endpoint;

    fn parse_ref(
        &self,
        command: &clap::Command,
        _: Option<&clap::Arg>,
        value: &std::ffi::OsStr,
    ) -> Result<Endpoint, clap::Error> {
        parse_endpoint(&value.to_string_lossy()).map_err(|error| {
            let message = format!("invalid value for '--endpoint': {error}");
            command.clone().error(clap::error::ErrorKind::ValueValidation, message)
        })
    }
}
