//! Applies the rules of [`dalton_client_protocol::View`] to every query and stream of a [`Service`].

use std::collections::BTreeSet;
use std::sync::Arc;

use dalton_admission::Penalty;
use dalton_client::read_system_time_ms;
use dalton_client::tls::{ServerTls, TlsAcceptor};
use dalton_client_protocol::{
    ARCHIVE_INDEX, Clearance, Denial, Login, Query, QueryError, Reply, RequestId, Requirement,
    StateAnswer, StateQuery, Statement, View,
};
use dalton_http::CountedReply;
use dalton_node_runtime::{ConfigError, ReadAccess};
use dalton_types::{ChainContext, Height, PrivateKey};

use crate::{Connection, Service};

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
        let check = || check_access(self.service, self.connection, self.requirement);
        confirm_denial(self.service, self.connection, Height(0), check).await.map(drop)
    }

    pub async fn send_reply(&self, reply: Reply) -> Result<(), QueryError> {
        let _memory = self.connection.count_decoded_value(&reply);
        self.check_access().await?;
        self.connection.origin.record_stream_reply(std::time::Instant::now());
        self.connection.send_reply(self.request_id, reply);
        Ok(())
    }
}

pub async fn answer_permitted_query(
    service: &impl Service,
    connection: &Connection,
    query: Query,
) -> Result<CountedReply, QueryError> {
    let min_height = match query {
        Query::Account { height, .. } | Query::State { height, .. } => height,
        _ => Height(0),
    };
    let read = || read_permitted_reply(service, connection, query);
    confirm_denial(service, connection, min_height, read).await
}

/// A block that this node has yet to commit may have granted the access, and the client may hold its
/// certificate. So a key is denied only if `read` denies it again after a newer block.
async fn confirm_denial<T, F: Future<Output = Result<T, QueryError>>>(
    service: &impl Service,
    connection: &Connection,
    min_height: Height,
    read: impl Fn() -> F,
) -> Result<T, QueryError> {
    let mut has_waited = false;
    loop {
        let denial = match read().await {
            Err(QueryError::Denied(denial @ (Denial::UnknownKey | Denial::Forbidden))) => denial,
            result => return result,
        };
        if has_waited {
            return Err(denial.into());
        }
        if denial == Denial::UnknownKey {
            connection.origin.add_penalty(Penalty::WastedVerification, std::time::Instant::now());
        }
        Box::pin(service.wait_for_new_block(connection, min_height)).await?;
        has_waited = true;
    }
}

async fn read_permitted_reply(
    service: &impl Service,
    connection: &Connection,
    query: Query,
) -> Result<CountedReply, QueryError> {
    let mut requirement = query.get_requirement();
    let lists_bids = matches!(
        query,
        Query::State { query: StateQuery::OpenBids { .. } | StateQuery::StoredBids { .. }, .. }
    );
    match check_access(service, connection, requirement).await {
        Err(QueryError::NotRetained) if lists_bids => requirement = Requirement::AnyAccount,
        result => drop(result?),
    }
    let result = service.answer_query(connection, query).await;
    let memory = connection.count_decoded_value(&result);
    // An auction outside the state has no open bids, whoever its auctioneer is.
    if result.as_ref().is_ok_and(|reply| !is_empty_bid_list(reply)) {
        requirement = query.get_requirement();
    }
    // The client controls how long its query waits, so only a check after the read covers its data.
    let mut view = check_access(service, connection, requirement).await?;
    let mut reply = result?;
    // An anonymous selection would look like a block without the account's events.
    if requirement == Requirement::AnyReader
        && view.clearance == Clearance::Anonymous
        && connection.login.get().is_some()
        && matches!(reply, Reply::Committed(_) | Reply::BlockContents(_))
    {
        return Err(Denial::UnknownKey.into());
    }
    Box::pin(add_own_auctions(service, connection, &mut view, &reply)).await?;
    view.restrict_reply(query, &mut reply)?;
    Ok((reply, memory))
}

fn is_empty_bid_list(reply: &Reply) -> bool {
    let Reply::Signed(signed) = reply else { return false };
    match &signed.statement {
        Statement::State { answer: StateAnswer::OpenBids(bids), .. } => bids.is_empty(),
        Statement::State { answer: StateAnswer::StoredBids(bids), .. } => bids.is_empty(),
        _ => false,
    }
}

async fn check_access(
    service: &impl Service,
    connection: &Connection,
    requirement: Requirement,
) -> Result<View, QueryError> {
    let is_validator = service.get_hello().validator != ARCHIVE_INDEX;
    let is_public = service.get_access_config().read_access == ReadAccess::Public;
    let clearance = if is_public { Clearance::Auditor } else { Clearance::Anonymous };
    let (own_auctions, skipped_ladders) = (BTreeSet::new(), BTreeSet::new());
    let mut view = View { clearance, own_auctions, is_issuer: false, skipped_ladders };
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
        if view.clearance == Clearance::Anonymous && requirement != Requirement::AnyReader {
            return Err(Denial::UnknownKey.into());
        }
    }
    if let Requirement::Book { auction_id, .. } = requirement
        && let Clearance::Account(account) = view.clearance
        && view.check_requirement(requirement, is_validator).is_err()
        && Box::pin(service.find_auctioneer(connection, auction_id)).await? == account
    {
        view.own_auctions.insert(auction_id);
    }
    if let (Requirement::Issuer, Clearance::Account(account)) = (requirement, view.clearance) {
        view.is_issuer = Box::pin(service.find_roles(connection, account)).await?.issuer;
    }
    view.check_requirement(requirement, is_validator)?;
    Ok(view)
}

/// Fails with [`QueryError::NotRetained`] if the reader is an auctioneer, and this node cannot tell
/// whether a book in `reply` is its own.
async fn add_own_auctions(
    service: &impl Service,
    connection: &Connection,
    view: &mut View,
    reply: &Reply,
) -> Result<(), QueryError> {
    let Clearance::Account(account) = view.clearance else { return Ok(()) };
    if let Some(height) = view.find_ladder_height(reply) {
        let query = Query::BlockContent { height, first_index: None };
        let Reply::BlockContents(contents) = service.answer_query(connection, query).await? else {
            return Err(QueryError::Unavailable);
        };
        view.skipped_ladders = contents.iter().flat_map(|it| it.list_skipped_ladders()).collect();
    }
    let mut has_unknown_book = false;
    for (auction_id, stated_auctioneer) in view.list_hidden_books(reply) {
        let auctioneer = match stated_auctioneer {
            Some(auctioneer) => Ok(auctioneer),
            None => service.find_auctioneer(connection, auction_id).await,
        };
        match auctioneer {
            Err(QueryError::NotRetained) => has_unknown_book = true,
            result => view.own_auctions.extend((result? == account).then_some(auction_id)),
        }
    }
    if has_unknown_book && service.find_roles(connection, account).await?.auctioneer {
        return Err(QueryError::NotRetained);
    }
    Ok(())
}
