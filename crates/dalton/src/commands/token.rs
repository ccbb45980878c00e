use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use dalton_client::protocol::{ARCHIVE_INDEX, Audience, MAX_TOKEN_LIFETIME_MS, ReadToken};
use dalton_client::{LookupError, load_signer, read_system_time_ms};
use dalton_types::{AccountSigner, PublicKey, Signer, ValidatorIndex};
use serde_json::json;

use crate::connection::ConnectionArguments;
use crate::input::parse_public_key;
use crate::input::time::parse_timeout;
use crate::output::{Output, Report};

/// Leaves room for the difference between the cluster's time and a node's system clock.
const MAX_LIFETIME: Duration = Duration::from_millis(MAX_TOKEN_LIFETIME_MS / 2);

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("node").required(true).args(["validator", "archive_key"]))]
pub struct Arguments {
    /// The reader's key file
    #[arg(long, value_name = "FILE", env = "DALTON_KEY", hide_env_values = true)]
    key: PathBuf,
    /// The account for which the key reads, if the key is not the account's id
    #[arg(long, value_name = "ACCOUNT", env = "DALTON_ACCOUNT", value_parser = parse_public_key)]
    account: Option<PublicKey>,
    /// The validator that is to accept the token
    #[arg(long, value_name = "INDEX")]
    validator: Option<u16>,
    /// The archive node that is to accept the token, by its key in `archive status`
    #[arg(long, value_name = "PUBLIC_KEY", value_parser = parse_public_key)]
    archive_key: Option<PublicKey>,
    /// How long the token is valid, up to 12h
    #[arg(long, value_name = "DURATION", default_value = "1h", value_parser = parse_timeout)]
    lifetime: Duration,
    #[command(flatten)]
    connection: ConnectionArguments,
}

impl Arguments {
    pub async fn run(self, output: Output) -> Result<Report> {
        ensure!(
            self.lifetime <= MAX_LIFETIME,
            "--lifetime is {:?}; the limit is 12h",
            self.lifetime
        );
        let (key, client) = (load_signer(&self.key, None)?, self.connection.create_client()?);
        let lookups =
            tokio::try_join!(client.get_current_configurations(), client.get_cluster_time());
        let now_ms = match lookups {
            // Nodes serve history without a quorum, and check a token against their system clock.
            Err(error @ LookupError::TimedOut { .. }) => {
                output
                    .print_notice(&format!("note: the token is dated by the local clock: {error}"));
                read_system_time_ms()
            }
            result => result?.1,
        };
        let context = client.get_known_configurations().get_latest().clone();
        let index = self.validator.map_or(ARCHIVE_INDEX, ValidatorIndex);
        let node_key = (self.archive_key.or(context.validators.get_public_key(index)))
            .with_context(|| format!("validator {index} is not in the validator set"))?;
        let expiry_ms = now_ms.add_ms(self.lifetime.as_millis() as u64);
        let account = self.account.unwrap_or(key.get_public_key());
        let audience = Audience::HttpPort { index, node_key, expiry_ms };
        let token = ReadToken::try_sign(
            &context,
            &AccountSigner { account, key: Arc::new(key) },
            audience,
        )?
        .to_string();
        Ok(Report::new(token.clone(), json!({ "token": token, "expiry_ms": expiry_ms })))
    }
}
