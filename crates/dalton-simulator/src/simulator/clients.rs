//! Simulated clients, each of which drives the real client's [`Submitter`].
//!
//! Their links have a fixed delay and no loss, and partitions do not cut them. A client learns that
//! a process has ended only from its next request, as after a power loss. Proofs are not verified,
//! and the lookup of an expired transaction takes no time.

use std::collections::BTreeMap;
use std::iter::Peekable;
use std::sync::Arc;
use std::time::Duration;

use dalton_client_protocol::RequestId;
use dalton_client_protocol::submitter::{
    Action, DisconnectCause, Fanout, Members, SubmissionRequest, Submitter, SubmitterConfig,
    SubmitterStatistics,
};
use dalton_types::{
    CommittedBlock, LedgerEvent, MonotonicTime, Refusal, Transaction, TransactionId,
    ValidatorIndex, ValidatorMask,
};
use rand::RngExt;

use super::ORIGIN;
use super::machine::{Input, TimedInput};
use super::signature::SimulatedKey;
use super::world::World;
use crate::checker::Checker;
use crate::client_routes::list_routes;
use crate::history::{Outcome, Position, Purpose, ReferenceTime, TransactionRecord};
use crate::plan::create_rng;
use crate::workload::{Accounts, Request, TransactionFactory, Workload};

/// The real client's longest delay between two connection attempts.
const RECONNECT_DELAY_MS: f64 = 500.0;
/// Marks the status query that stands for a connection attempt.
const REDIAL_REQUEST_ID: RequestId = RequestId::MAX;
const PROBE_REQUEST_ID: RequestId = RequestId::MAX - 1;

/// Where a validator sends the replies to one request.
#[derive(Clone, Copy, Debug)]
pub struct ReplyAddress {
    pub client: u16,
    validator: ValidatorIndex,
    pub request_id: RequestId,
    delay_ns: i64,
}

impl ReplyAddress {
    /// For a request whose replies nobody reads.
    pub const NONE: Self =
        Self { client: u16::MAX, validator: ValidatorIndex(0), request_id: 0, delay_ns: 0 };

    pub fn create_reply(self, sent_at: ReferenceTime, content: ReplyContent) -> Reply {
        Reply { at: ReferenceTime(sent_at.0 + self.delay_ns), address: self, content }
    }
}

pub struct Reply {
    pub at: ReferenceTime,
    address: ReplyAddress,
    content: ReplyContent,
}

pub enum ReplyContent {
    Accepted,
    Refused(Refusal),
    Included(Position),
    Status {
        commit_age: Option<Duration>,
    },
    /// The machine runs no process.
    ConnectionReset,
}

#[derive(Clone, Debug)]
pub enum ClientRequest {
    Submit { transaction: Box<Transaction>, is_acknowledged: bool },
    QueryStatus,
}

/// A transaction's resends are logged from this age on, and its outcome from twice that.
const LOGGED_AGE_MS: f64 = 1000.0;

struct Submission {
    send_at: ReferenceTime,
    purpose: Purpose,
    transaction: Transaction,
}

struct Client {
    submitter: Submitter,
    submissions: BTreeMap<RequestId, Submission>,
    /// By validator.
    delays_ns: Vec<i64>,
    /// The validators to which a connection attempt is scheduled.
    redialled: ValidatorMask,
}

struct PendingTransaction {
    client: u16,
    request_id: RequestId,
    /// What a lookup at expiry would find.
    committed_position: Option<Position>,
}

pub struct Clients {
    workload: Peekable<Workload>,
    factory: TransactionFactory<SimulatedKey>,
    clients: Vec<Client>,
    /// In order of expiry.
    pending: BTreeMap<TransactionId, PendingTransaction>,
    /// Sent, and not yet received.
    replies: Vec<Reply>,
    /// Where the validators have got to. No request can leave earlier.
    window_start: ReferenceTime,
    inputs: Vec<TimedInput>,
    /// Finished, and not yet passed to the checker.
    records: Vec<TransactionRecord>,
}

fn convert_to_monotonic(time: ReferenceTime) -> MonotonicTime {
    MonotonicTime(time.0 as u64)
}

impl Clients {
    pub fn new(world: &World, accounts: Accounts<SimulatedKey>) -> Self {
        let (plan, validators) = (&world.plan, &world.context.validators);
        let mut rng = create_rng(plan.scenario.seed, "clients");
        let overload_timeout = plan.scenario.load.overload_timeout_ms.map(Duration::from_millis);
        let config = SubmitterConfig { overload_timeout, ..SubmitterConfig::default() };
        let create_client = |&entry: &ValidatorIndex| {
            let routes = list_routes(plan, entry);
            let members = Members {
                stakes: routes
                    .iter()
                    .map(|route| (route.0, validators.get_stake(route.0)))
                    .collect(),
                witness_stake: validators.get_witness_stake(),
                quorum_stake: validators.get_quorum_stake(),
            };
            let mut submitter = Submitter::new(config, members, rng.random());
            let mut delays_ns = vec![0; routes.len()];
            for (validator, delay) in routes {
                submitter.selector.record_round_trip(validator, 2 * delay);
                delays_ns[validator.to_usize()] = delay.as_nanos() as i64;
            }
            Client {
                submitter,
                submissions: BTreeMap::new(),
                delays_ns,
                redialled: ValidatorMask::EMPTY,
            }
        };
        Self {
            workload: Workload::new(Arc::clone(plan), ORIGIN).peekable(),
            factory: TransactionFactory::new(
                Arc::clone(plan),
                ORIGIN,
                world.context.chain_id,
                accounts,
            ),
            clients: plan.client_entries.iter().map(create_client).collect(),
            pending: BTreeMap::new(),
            replies: Vec::new(),
            window_start: ReferenceTime(0),
            inputs: Vec::new(),
            records: Vec::new(),
        }
    }

    pub fn is_idle(&self) -> bool {
        self.pending.is_empty()
    }

    pub fn sum_statistics(&self) -> SubmitterStatistics {
        self.clients.iter().map(|client| client.submitter.get_statistics()).sum()
    }

    /// Returns the requests of the window from `start` to `end`.
    ///
    /// Replies are known only up to `start`, so timers run there, and a reaction to a reply or a
    /// timeout is up to one window late.
    pub fn send_transactions(
        &mut self,
        start: ReferenceTime,
        end: ReferenceTime,
    ) -> Vec<TimedInput> {
        self.window_start = start;
        let now = convert_to_monotonic(start);
        for index in 0..self.clients.len() as u16 {
            let submitter = &mut self.clients[usize::from(index)].submitter;
            if submitter.get_timer_deadline().is_some_and(|deadline| deadline <= now) {
                submitter.handle_timer(now);
                self.perform_actions(index, start);
            }
        }
        while let Some(request) = self.workload.next_if(|request| request.send_at < end) {
            let Request { client, send_at, purpose, .. } = request;
            let transaction = self.factory.create_transaction(&request);
            self.start_submission(client, send_at, purpose, transaction);
        }
        std::mem::take(&mut self.inputs)
    }

    pub fn start_submission(
        &mut self,
        index: u16,
        send_at: ReferenceTime,
        purpose: Purpose,
        transaction: Transaction,
    ) {
        let client = &mut self.clients[usize::from(index)];
        let id = transaction.get_id();
        let lifetime =
            Duration::from_millis(id.get_expiry_ms().get_ms_since(send_at.to_timestamp()));
        let submission_request =
            SubmissionRequest::new(&transaction.get_body().operation, Fanout::default(), lifetime);
        let request_id =
            client.submitter.start_submission(convert_to_monotonic(send_at), submission_request);
        client.submissions.insert(request_id, Submission { send_at, purpose, transaction });
        self.pending
            .insert(id, PendingTransaction { client: index, request_id, committed_position: None });
        self.perform_actions(index, send_at);
    }

    fn perform_actions(&mut self, index: u16, now: ReferenceTime) {
        while let Some(action) = self.clients[usize::from(index)].submitter.poll_action() {
            match action {
                Action::Send { request_id, validator, is_acknowledged } => {
                    let submission = &self.clients[usize::from(index)].submissions[&request_id];
                    let age_ms = now.get_ms_since(submission.send_at);
                    if age_ms >= LOGGED_AGE_MS {
                        let time_s = now.get_ms_since(ORIGIN) / 1e3;
                        tracing::debug!(time_s, client = index, request_id, age_ms, %validator, "resending");
                    }
                    let transaction = Box::new(submission.transaction.clone());
                    let request = ClientRequest::Submit { transaction, is_acknowledged };
                    self.send_request(index, now, validator, request_id, request);
                }
                Action::QueryStatus(validator) => {
                    self.send_request(index, now, validator, 0, ClientRequest::QueryStatus);
                }
                Action::Probe(validator) => {
                    self.send_request(
                        index,
                        now,
                        validator,
                        PROBE_REQUEST_ID,
                        ClientRequest::QueryStatus,
                    );
                }
                // A later change of keys or an unfreeze can still let it commit.
                Action::Refuse { request_id, refusal: Refusal::Unauthorized { .. } } => {
                    self.finish_submission(index, request_id, now, Outcome::Unanswered);
                }
                Action::Refuse { request_id, .. } => {
                    self.finish_submission(index, request_id, now, Outcome::Refused);
                }
                Action::ReportFailure { validator, description } => {
                    let time_s = now.get_ms_since(ORIGIN) / 1e3;
                    tracing::debug!(time_s, client = index, %validator, description, "validator failed");
                }
                Action::LookUp(_) => {}
            }
        }
    }

    fn send_request(
        &mut self,
        client: u16,
        sent_at: ReferenceTime,
        validator: ValidatorIndex,
        request_id: RequestId,
        request: ClientRequest,
    ) {
        let delay_ns = self.clients[usize::from(client)].delays_ns[validator.to_usize()];
        let address = ReplyAddress { client, validator, request_id, delay_ns };
        let arrives_at = ReferenceTime(sent_at.max(self.window_start).0 + delay_ns);
        self.inputs.push((arrives_at, validator, Input::Client { request, address }));
    }

    /// Takes the replies of the window that ended at `now`, and handles all that have arrived.
    pub fn handle_replies(
        &mut self,
        now: ReferenceTime,
        replies: Vec<Reply>,
        checker: &mut Checker,
    ) {
        self.window_start = now;
        self.replies.extend(replies);
        let mut arrived: Vec<_> = self.replies.extract_if(.., |reply| reply.at <= now).collect();
        arrived.sort_by_key(|reply| reply.at);
        arrived.into_iter().for_each(|reply| self.handle_reply(reply));
        self.records.drain(..).for_each(|record| checker.add_transaction(record));
    }

    fn handle_reply(&mut self, Reply { at, address, content }: Reply) {
        let ReplyAddress { client: index, validator, request_id, .. } = address;
        let Some(client) = self.clients.get_mut(usize::from(index)) else { return };
        let (submitter, now) = (&mut client.submitter, convert_to_monotonic(at));
        submitter.selector.handle_frame(now, validator);
        if request_id == REDIAL_REQUEST_ID {
            client.redialled = client.redialled - validator.into();
        }
        match content {
            ReplyContent::Accepted => submitter.handle_acceptance(now, validator),
            ReplyContent::Refused(refusal) => {
                submitter.handle_refusal(now, validator, request_id, refusal)
            }
            ReplyContent::Included(position) => {
                submitter.handle_proof(now, validator, request_id);
                self.finish_submission(index, request_id, at, Outcome::Certified(position));
            }
            ReplyContent::Status { .. }
                if matches!(request_id, REDIAL_REQUEST_ID | PROBE_REQUEST_ID) => {}
            ReplyContent::Status { commit_age } => {
                submitter.handle_status(now, validator, commit_age)
            }
            ReplyContent::ConnectionReset => {
                submitter.handle_disconnect(now, validator, DisconnectCause::Failed);
                if !client.redialled.contains(validator) {
                    client.redialled |= validator.into();
                    let redial_at = at.add_ms(RECONNECT_DELAY_MS);
                    self.send_request(
                        index,
                        redial_at,
                        validator,
                        REDIAL_REQUEST_ID,
                        ClientRequest::QueryStatus,
                    );
                }
            }
        }
        self.perform_actions(index, at);
    }

    /// Ends the submissions that the first commit of `block` expires.
    pub fn handle_block(
        &mut self,
        now: ReferenceTime,
        block: &CommittedBlock,
        checker: &mut Checker,
    ) {
        let header = &block.record.header;
        for event in block.record.get_events() {
            if let LedgerEvent::AuctionCreated { auction } = event {
                self.factory.set_sealing_key(auction.summary.id, auction.sealing_key);
            }
        }
        for (index, entry) in (0..).zip(&block.body.entries) {
            if let Some(pending) = self.pending.get_mut(&entry.id) {
                pending.committed_position = Some(Position {
                    height: header.height,
                    index,
                    time_ms: header.time_ms,
                    result: entry.result,
                });
            }
        }
        while let Some((id, &PendingTransaction { client, request_id, committed_position })) =
            self.pending.first_key_value()
            && id.is_expired_at(header.time_ms)
        {
            let outcome = committed_position.map_or(Outcome::Expired, Outcome::Certified);
            self.finish_submission(client, request_id, now, outcome);
        }
        self.records.drain(..).for_each(|record| checker.add_transaction(record));
    }

    pub fn abandon_transactions(&mut self, now: ReferenceTime, checker: &mut Checker) {
        while let Some(&PendingTransaction { client, request_id, .. }) =
            self.pending.values().next()
        {
            self.finish_submission(client, request_id, now, Outcome::Unanswered);
        }
        self.records.drain(..).for_each(|record| checker.add_transaction(record));
    }

    fn finish_submission(
        &mut self,
        index: u16,
        request_id: RequestId,
        finished_at: ReferenceTime,
        outcome: Outcome,
    ) {
        let client = &mut self.clients[usize::from(index)];
        let Some(Submission { send_at, purpose, transaction }) =
            client.submissions.remove(&request_id)
        else {
            return;
        };
        let age_ms = finished_at.get_ms_since(send_at);
        if age_ms >= 2.0 * LOGGED_AGE_MS {
            let time_s = finished_at.get_ms_since(ORIGIN) / 1e3;
            tracing::debug!(
                time_s,
                client = index,
                request_id,
                age_ms,
                ?purpose,
                "a slow request has ended"
            );
        }
        client.submitter.cancel_submission(request_id);
        self.pending.remove(&transaction.get_id());
        self.records.push(TransactionRecord {
            key: transaction.get_id().into(),
            purpose,
            client: index,
            scheduled_at: send_at,
            sent_at: send_at,
            finished_at,
            outcome,
        });
    }
}
