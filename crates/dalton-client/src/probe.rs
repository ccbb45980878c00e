//! Queries to one endpoint, without a client. They tell an absent validator from one that does not answer.

use std::time::Duration;

use dalton_types::{ChainId, RulesVersion, ValidatorStatus};
use tokio::time::{sleep, timeout};

use crate::configurations::exchange_query;
use crate::connection::{Connection, ConnectionError, Transport};
use crate::protocol::{HandshakeError, ProtocolError, Query, Reply, Request, Response};
use crate::tls::ClientTls;
use crate::verifier::VerifyError;
use crate::{Endpoint, LookupError};

const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Returns `None` if nothing accepts a connection at `endpoint`, or it serves another chain.
pub async fn probe_endpoint(
    chain_id: ChainId,
    endpoint: &Endpoint,
    tls: Option<ClientTls>,
) -> Result<Option<ValidatorStatus>, LookupError> {
    let transport = Transport { tls, uses_node_key: true, ..Transport::default() };
    if !endpoint.is_url() && transport.connect_tcp(endpoint).await.is_err() {
        return Ok(None);
    }
    match query_status(chain_id, endpoint, &transport).await {
        Ok(status) => Ok(Some(status)),
        Err(ConnectionError::Protocol(ProtocolError::Handshake(HandshakeError::WrongChain {
            ..
        }))) => Ok(None),
        Err(error) => Err(LookupError::ValidatorFailed {
            validator: endpoint.validator,
            address: endpoint.redact_address(),
            detail: error.to_string(),
        }),
    }
}

/// Returns the unverified rules version of the next block that `endpoint` commits, or `None` if it
/// does not answer, is not current or commits none within [`PROBE_TIMEOUT`].
pub async fn probe_rules_version(chain_id: ChainId, endpoint: &Endpoint) -> Option<RulesVersion> {
    let transport = Transport { uses_node_key: true, ..Transport::default() };
    let wait_for_block = async {
        let connection = &mut Connection::open(chain_id, endpoint, &transport).await.ok()?;
        let height = match exchange_query(connection, Query::Status).await.ok()?? {
            Reply::Status(status) if status.is_current => status.committed_height.add_blocks(1),
            _ => return None,
        };
        let query = Query::Block { height: Some(height), include_entries: false };
        loop {
            if let Reply::Block(block) = exchange_query(connection, query).await.ok()?? {
                return Some(block.time_votes.rules_version);
            }
            sleep(POLL_INTERVAL).await;
        }
    };
    timeout(PROBE_TIMEOUT, wait_for_block).await.ok()?
}

async fn query_status(
    chain_id: ChainId,
    endpoint: &Endpoint,
    transport: &Transport,
) -> Result<ValidatorStatus, ConnectionError> {
    let request = Request::Query { request_id: 0, query: Query::Status };
    let mut connection =
        Connection::open_with_request(chain_id, endpoint, transport, &request).await?;
    let response = timeout(PROBE_TIMEOUT, connection.reader.read_frame()).await;
    match response.map_err(|_| ConnectionError::TimedOut(PROBE_TIMEOUT))?? {
        Response::Reply { reply: Reply::Status(status), .. } => Ok(status),
        Response::Closing { reason } => Err(ConnectionError::from_closing(&reason)),
        _ => Err(VerifyError::Response("the reply is not a status").into()),
    }
}
