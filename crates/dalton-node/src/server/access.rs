//! Applies the rules of [`dalton_client_protocol::View`] to every query and stream of a [`Service`].

use std::collections::BTreeSet;
use std::sync::Arc;

use dalton_admission::Penalty;
use dalton_client::read_system_time_ms;
use dalton_client::tls::{ServerTls, TlsAcceptor};
use dalton_client_protocol::{
    ARCHIVE_INDEX, Clearance, Denial, Login, Query, QueryError, Reply, RequestId, Requirement, View,
};
use dalton_http::CountedReply;
use dalton_types::{AuctionId, ChainContext, PrivateKey};
use serde::{Deserialize, Serialize};

use super::{Connection, Service};
use crate::ConfigError;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReadAccess {
    /// A reader proves a key and sees that account's data. The binary port requires TLS.
    Private,
    /// Anyone reads everything, also without TLS.
    Public,
}

impl ReadAccess {
    /// `configured` takes precedence over the environment variable `DALTON_READ_ACCESS`.
    pub fn resolve_setting(configured: Option<Self>) -> Result<Self, ConfigError> {
        let variable = std::env::var("DALTON_READ_ACCESS").unwrap_or_default();
        match (configured, variable.trim().to_lowercase().as_str()) {
            (Some(configured), _) => Ok(configured),
            (None, "" | "private") => Ok(Self::Private),
            (None, "public") => Ok(Self::Public),
            (None, _) => Err(ConfigError::InvalidReadAccess(variable)),
        }
    }
}

pub struct AccessConfig {
    read_access: ReadAccess,
    pub(super) tls: ServerTls,
    pub(super) genesis_context: Arc<ChainContext>,
}

impl AccessConfig {
    pub fn new(
        read_access: Option<ReadAccess>,
        genesis_context: Arc<ChainContext>,
        node_key: &PrivateKey,
        certificate: Option<TlsAcceptor>,
    ) -> Result<Self, ConfigError> {
        let read_access = ReadAccess::resolve_setting(read_access)?;
        tracing::info!("read_access is {read_access:?}");
        let tls = ServerTls::new(node_key, genesis_context.chain_id, certificate);
        Ok(Self { read_access, tls, genesis_context })
    }

    pub fn requires_tls(&self) -> bool {
        self.read_access == ReadAccess::Private || self.tls.has_certificate()
    }
}

/// The only way for a stream to reply, so that it ends when its reader loses access.
pub struct StreamSender<'a, S> {
    pub(super) service: &'a S,
    pub connection: &'a Connection,
    pub(super) request_id: RequestId,
    pub(super) requirement: Requirement,
}

impl<S: Service> StreamSender<'_, S> {
    pub(super) async fn check_access(&self) -> Result<(), QueryError> {
        check_access(self.service, self.connection, self.requirement).await.map(drop)
    }

    pub async fn send_reply(&self, reply: Reply) -> Result<(), QueryError> {
        let _memory = self.connection.count_decoded_value(&reply);
        self.check_access().await?;
        self.connection.send_reply(self.request_id, reply);
        Ok(())
    }
}

pub async fn answer_permitted_query(
    service: &impl Service,
    connection: &Connection,
    query: Query,
) -> Result<CountedReply, QueryError> {
    check_access(service, connection, query.get_requirement()).await?;
    let result = service.answer_query(connection, query).await;
    let memory = connection.count_decoded_value(&result);
    // The client controls how long its query waits, so only a check after the read covers its data.
    let mut view = check_access(service, connection, query.get_requirement()).await?;
    let mut reply = result?;
    for auction_id in reply.list_books() {
        match add_own_auction(service, connection, &mut view, auction_id).await {
            Err(QueryError::NotRetained) => {}
            result => result?,
        }
    }
    view.restrict_reply(query, &mut reply)?;
    Ok((reply, memory))
}

async fn check_access(
    service: &impl Service,
    connection: &Connection,
    requirement: Requirement,
) -> Result<View, QueryError> {
    let is_validator = service.get_hello().validator != ARCHIVE_INDEX;
    let is_public = service.get_access_config().read_access == ReadAccess::Public;
    let clearance = if is_public { Clearance::Auditor } else { Clearance::Anonymous };
    let mut view = View { clearance, own_auctions: BTreeSet::new() };
    if requirement == Requirement::Public
        || (is_public && view.check_requirement(requirement, is_validator).is_ok())
    {
        return Ok(view);
    }
    if let Some(Login { reader, expiry_ms }) = connection.login.get() {
        if expiry_ms.is_some_and(|expiry_ms| expiry_ms <= read_system_time_ms()) {
            return Err(Denial::TokenExpired.into());
        }
        view.clearance = service.find_clearance(connection, reader).await?;
        // An anonymous answer would look like a block without the account's events.
        if view.clearance == Clearance::Anonymous {
            connection.origin.add_penalty(Penalty::WastedVerification, std::time::Instant::now());
            return Err(Denial::UnknownKey.into());
        }
    }
    if let Requirement::Book { auction_id, .. } = requirement
        && view.check_requirement(requirement, is_validator).is_err()
    {
        add_own_auction(service, connection, &mut view, auction_id).await?;
    }
    view.check_requirement(requirement, is_validator)?;
    Ok(view)
}

async fn add_own_auction(
    service: &impl Service,
    connection: &Connection,
    view: &mut View,
    auction_id: AuctionId,
) -> Result<(), QueryError> {
    if let Clearance::Account(account) = view.clearance
        && !view.own_auctions.contains(&auction_id)
        && service.find_auctioneer(connection, auction_id).await? == account
    {
        view.own_auctions.insert(auction_id);
    }
    Ok(())
}
