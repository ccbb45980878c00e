//! A validator's side of the client protocol.

use std::rc::Rc;

use dalton_client_protocol::{
    Clearance, Hello, ProtocolError, Query, QueryError, Reader, Reply, Request,
};
use dalton_node_server::{AccessConfig, Connection, Connections, Service};
use dalton_types::{AuctionId, Height, PublicKey, Roles};

use super::Server;

impl Service for Server {
    async fn answer_query(
        &self,
        connection: &Connection,
        query: Query,
    ) -> Result<Reply, QueryError> {
        self.answer_validator_query(connection, query).await
    }

    fn get_connections(&self) -> &Connections {
        &self.connections
    }

    fn get_access_config(&self) -> &AccessConfig {
        &self.backend.access
    }

    async fn find_clearance(
        &self,
        connection: &Connection,
        reader: Reader,
    ) -> Result<Clearance, QueryError> {
        self.find_login_clearance(connection, reader).await
    }

    async fn find_auctioneer(
        &self,
        connection: &Connection,
        auction_id: AuctionId,
    ) -> Result<PublicKey, QueryError> {
        let auction = self.inspect_ledger(connection, move |ledger, _| {
            ledger.get_auction_at(&auction_id, ledger.get_height()).ok().flatten()
        });
        Ok(auction.await?.ok_or(QueryError::NotRetained)?.auctioneer)
    }

    async fn find_roles(
        &self,
        connection: &Connection,
        account: PublicKey,
    ) -> Result<Roles, QueryError> {
        let account = self.inspect_ledger(connection, move |ledger, _| {
            ledger.get_account_at(&account, ledger.get_height()).ok().flatten()
        });
        Ok(account.await?.map_or(Roles::NONE, |account| account.roles))
    }

    async fn wait_for_new_block(
        &self,
        connection: &Connection,
        min_height: Height,
    ) -> Result<(), QueryError> {
        self.wait_for_cluster_time(connection, min_height).await
    }

    fn get_hello(&self) -> Hello {
        Hello::new(self.backend.identity.context.chain_id, self.backend.identity.index)
    }

    fn handle_requests(
        self: &Rc<Self>,
        connection: &Rc<Connection>,
        mut requests: impl Iterator<Item = Result<Request, ProtocolError>>,
    ) -> Result<usize, ProtocolError> {
        let mut submissions = Vec::new();
        // The queue would evict this connection's transfers beyond it, so they are not even decoded.
        let mut allowance_bytes = self.backend.admission.allowance.get_size_bytes();
        let result = requests.try_fold(0, |request_count, request| {
            let request = request?;
            let requirement = request.get_requirement();
            let is_acknowledged = matches!(request, Request::SubmitAcknowledged { .. });
            match request {
                Request::Submit { request_id, transaction }
                | Request::SubmitAcknowledged { request_id, transaction } => {
                    if dalton_types::is_encoded_transfer(&transaction) {
                        if allowance_bytes < transaction.len() {
                            connection.send_refusal(request_id, dalton_types::Refusal::Overloaded);
                            return Ok(request_count + 1);
                        }
                        allowance_bytes -= transaction.len();
                    }
                    match self.register_submission(
                        connection,
                        request_id,
                        &transaction,
                        is_acknowledged,
                    ) {
                        Ok(submission) => submissions.push(submission),
                        Err(refusal) => connection.send_refusal(request_id, refusal),
                    }
                }
                Request::Query { request_id, query } => {
                    self.start_query(connection, request_id, query);
                }
                Request::StreamBlocks { request_id, first_height, include_entries } => {
                    self.start_stream(
                        connection,
                        request_id,
                        requirement,
                        async move |server, sender| {
                            server.stream_blocks(sender, first_height, include_entries).await
                        },
                    );
                }
                Request::StreamData { request_id, selection } => {
                    self.start_stream(
                        connection,
                        request_id,
                        requirement,
                        async move |server, sender| server.stream_data(sender, selection).await,
                    );
                }
                Request::StreamAccount { request_id, account, start, end_ms } => {
                    self.start_stream(
                        connection,
                        request_id,
                        requirement,
                        async move |server, sender| {
                            server.stream_account(sender, account, start, end_ms).await
                        },
                    );
                }
                Request::Authenticate(_) => {}
            }
            Ok(request_count + 1)
        });
        self.queue_submissions(submissions);
        result
    }
}
