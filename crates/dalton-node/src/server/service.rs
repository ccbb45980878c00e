//! A validator's side of the client protocol.

use std::convert::Infallible;
use std::rc::Rc;

use dalton_client_protocol::{
    Clearance, DataSelection, Hello, ProtocolError, Query, QueryError, Reader, Reply, Request,
    StatementCursor,
};
use dalton_node_server::{
    AccessConfig, Connection, Connections, OutcomeCache, ReadService, Service, StateReads,
    StreamSender, answer_query, start_read,
};
use dalton_types::{AuctionId, Height, PublicKey, Roles, Timestamp};

use super::Server;

impl Service for Server {
    async fn answer_query(
        &self,
        connection: &Connection,
        query: Query,
    ) -> Result<Reply, QueryError> {
        answer_query(self, connection, query).await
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
        let auction = self.backend.state.read_ledger(connection, move |ledger, _| {
            ledger.get_auction_at(&auction_id, ledger.get_height()).ok().flatten()
        });
        Ok(auction.await?.ok_or(QueryError::NotRetained)?.auctioneer)
    }

    async fn find_roles(
        &self,
        connection: &Connection,
        account: PublicKey,
    ) -> Result<Roles, QueryError> {
        let account = self.backend.state.read_ledger(connection, move |ledger, _| {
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
                request => start_read(self, connection, request),
            }
            Ok(request_count + 1)
        });
        self.queue_submissions(submissions);
        result
    }
}

impl ReadService for Server {
    fn get_state(&self) -> Option<&StateReads> {
        Some(&self.backend.state)
    }

    fn get_outcome_cache(&self) -> &OutcomeCache {
        &self.outcome_cache
    }

    async fn stream_blocks(
        &self,
        sender: &StreamSender<'_, Self>,
        first_height: Height,
        include_entries: bool,
    ) -> Result<Infallible, QueryError> {
        self.send_block_replies(sender, first_height, include_entries).await
    }

    async fn stream_data(
        &self,
        sender: &StreamSender<'_, Self>,
        selection: DataSelection,
    ) -> Result<Infallible, QueryError> {
        self.send_data(sender, selection).await
    }

    async fn stream_account(
        &self,
        sender: &StreamSender<'_, Self>,
        account: PublicKey,
        start: StatementCursor,
        end_ms: Option<Timestamp>,
    ) -> Result<Infallible, QueryError> {
        self.send_account_pages(sender, account, start, end_ms).await
    }
}
