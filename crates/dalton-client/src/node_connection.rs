//! One connection to one node, for a caller that checks the responses itself.

use std::io;
use std::sync::Arc;

use dalton_types::{ChainContext, PublicKey, Signer};

use crate::authentication::Authenticator;
use crate::connection::{Connection, ConnectionError, Transport};
use crate::link::lock_mutex;
use crate::lookup::UNEXPECTED_REPLY;
use crate::protocol::{Query, Reply, Request, Response, encode_frame};
use crate::tls::ClientTls;
use crate::{Endpoint, SharedConfigurations};

pub struct NodeConnection(Connection);

impl NodeConnection {
    /// Without `tls`, an archive must prove `archive_key`, and a validator its key in the ledger.
    pub async fn open(
        genesis_context: Arc<ChainContext>,
        endpoint: &Endpoint,
        archive_key: Option<PublicKey>,
        tls: Option<ClientTls>,
        reader: Option<Arc<dyn Signer>>,
    ) -> io::Result<Self> {
        let chain_id = genesis_context.chain_id;
        let authenticator = Authenticator::new(SharedConfigurations::new(genesis_context), reader);
        lock_mutex(&authenticator.archive_keys)
            .extend(archive_key.map(|key| (endpoint.address.clone(), key)));
        let authenticator = Some(Arc::new(authenticator));
        let transport =
            Transport { tls, uses_node_key: true, authenticator, ..Transport::default() };
        Connection::open(chain_id, endpoint, &transport).await.map(Self).map_err(io::Error::other)
    }

    pub async fn send_request(&mut self, request: &Request) -> io::Result<()> {
        self.0.writer.write_frames(&encode_frame(request)).await
    }

    pub async fn read_response(&mut self) -> io::Result<Response> {
        self.0.reader.read_frame().await.map_err(io::Error::other)
    }

    pub async fn read_reply(&mut self) -> io::Result<Reply> {
        match self.read_response().await? {
            Response::Reply { reply, .. } => Ok(reply),
            Response::Closing { reason } => {
                Err(io::Error::other(ConnectionError::from_closing(&reason)))
            }
            _ => Err(io::Error::other(UNEXPECTED_REPLY)),
        }
    }

    pub async fn send_query(&mut self, query: Query) -> io::Result<Reply> {
        self.send_request(&Request::Query { request_id: 0, query }).await?;
        self.read_reply().await
    }
}
