//! One status query to one endpoint, which tells an absent validator from one that does not answer.

use std::time::Duration;

use dalton_types::{ChainId, ValidatorStatus};
use tokio::time::timeout;

use crate::connection::{Connection, ConnectionError, Transport};
use crate::protocol::{HandshakeError, ProtocolError, Query, Reply, Request, Response};
use crate::tls::ClientTls;
use crate::verifier::VerifyError;
use crate::{Endpoint, LookupError};

const PROBE_TIMEOUT: Duration = Duration::from_secs(3);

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
