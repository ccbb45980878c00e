//! The thread that serves clients, and the admission thread.

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Instant;

use dalton_admission::{Origin, Origins};
use dalton_queues::{
    AdmissionQueue, Allowance, FlushDeadline, Submission, SubmissionContext, Verifier,
    is_overload_refusal,
};
use dalton_types::{MonotonicTime, Refusal, Transaction};
use foldhash::HashMap;

use super::costs::{
    CLIENTS_ENTRY_NS, CLIENTS_PROOF_NS, CLIENTS_SUBMISSION_NS, WAKE_UP_NS, measure_cost,
};
use super::{Context, Output, Thread, Threads};
use crate::history::ReferenceTime;
use crate::simulator::clients::{Reply, ReplyAddress, ReplyContent};
use crate::simulator::world::World;

pub struct ClientThreads {
    origins: Origins,
    /// By client. Each has an address of its own.
    connections: HashMap<u64, (Origin, ReplyAddress)>,
    /// The work that the client thread has not started, and its cost.
    backlog: ClientsOutput,
    backlog_ns: f64,
    admission_queue: AdmissionQueue,
    verifier: Verifier,
    pub allowance: Allowance,
    pub flush_deadline: FlushDeadline,
}

#[derive(Default)]
pub struct ClientsOutput {
    submissions: Vec<Submission>,
    /// Each with the time of its commit.
    proofs: Vec<(ReferenceTime, Reply)>,
}

pub struct VerifiedGroup {
    valid: Vec<Submission>,
    refused: Vec<(Submission, Refusal)>,
}

impl ClientThreads {
    pub fn new(world: &World) -> Self {
        Self {
            origins: Origins::default(),
            connections: HashMap::default(),
            backlog: ClientsOutput::default(),
            backlog_ns: 0.0,
            admission_queue: AdmissionQueue::default(),
            verifier: Verifier::new(Arc::clone(&world.context.scheme)),
            allowance: Allowance::default(),
            flush_deadline: FlushDeadline::default(),
        }
    }

    pub fn get_address(&self, submission: &Submission) -> ReplyAddress {
        let SubmissionContext { connection_id, request_id, .. } = submission.submission_context;
        let mut address = self.connections[&connection_id].1;
        address.request_id = request_id;
        address
    }

    /// `entry_count` is that of the block, which `proofs` are the replies to.
    pub fn queue_proofs(&mut self, now: ReferenceTime, entry_count: usize, proofs: Vec<Reply>) {
        self.backlog_ns +=
            CLIENTS_ENTRY_NS * entry_count as f64 + CLIENTS_PROOF_NS * proofs.len() as f64;
        self.backlog.proofs.extend(proofs.into_iter().map(|proof| (now, proof)));
    }
}

impl Threads {
    pub(super) fn receive_submission(
        &mut self,
        now: Instant,
        transaction: Transaction,
        is_acknowledged: bool,
        address: ReplyAddress,
    ) {
        let (clients, connection_id) = (&mut self.clients, address.client.into());
        let (origin, _) = clients.connections.entry(connection_id).or_insert_with(|| {
            let ip_address = Ipv4Addr::from_bits(address.client.into());
            (clients.origins.create_origin(ip_address.into(), now), address)
        });
        let submission_context = SubmissionContext {
            connection_id,
            request_id: address.request_id,
            transaction_id: transaction.get_id(),
            is_acknowledged,
        };
        let submission = Submission {
            submission_context,
            transaction,
            origin: origin.clone(),
            received_at: now,
        };
        self.inbox.queues.waiting_bids.extend(submission.find_waiting_bid());
        clients.backlog.submissions.push(submission);
        clients.backlog_ns += CLIENTS_SUBMISSION_NS;
    }

    pub(super) fn start_clients_task(&mut self) {
        if self.clients.backlog_ns > 0.0 && self.cpu.count_tasks(Thread::Clients) == 0 {
            let cost_ns = WAKE_UP_NS + std::mem::take(&mut self.clients.backlog_ns);
            let output = Output::Clients(std::mem::take(&mut self.clients.backlog));
            self.cpu.start_task(Thread::Clients, cost_ns, output);
        }
    }

    pub(super) fn finish_clients_task(&mut self, output: ClientsOutput, context: &mut Context) {
        for (committed_at, mut proof) in output.proofs {
            proof.at.0 += context.now.0 - committed_at.0;
            context.hardware.replies.push(proof);
        }
        if !output.submissions.is_empty() {
            let ClientThreads { admission_queue, allowance, .. } = &mut self.clients;
            admission_queue.is_cutoff_near = allowance.is_cutoff_near();
            for evicted in
                admission_queue.add_submissions(output.submissions, allowance.get_size_bytes())
            {
                self.refuse_submission(&evicted, Refusal::Overloaded, context);
            }
        }
    }

    pub(super) fn start_admission_task(&mut self, context: &mut Context) -> Option<MonotonicTime> {
        if self.cpu.count_tasks(Thread::Admission) > 0 {
            return None;
        }
        let now = self.read_instant(context);
        let ClientThreads { admission_queue, verifier, flush_deadline, .. } = &mut self.clients;
        let (verified_bytes, group_interval) =
            (self.inbox.queues.get_submission_bytes(), flush_deadline.get_group_interval(now));
        let Some(group) = admission_queue.take_group(verified_bytes, group_interval, now) else {
            let retry_at = admission_queue.find_retry_time(now)?;
            return Some(self.convert_to_monotonic(retry_at));
        };
        let mut refused = Vec::new();
        let (valid, cost_ns) = measure_cost(|| {
            verifier.verify_group(group, now, |it, refusal| refused.push((it.clone(), refusal)))
        });
        let output = Output::Admission(VerifiedGroup { valid, refused });
        self.cpu.start_task(Thread::Admission, WAKE_UP_NS + cost_ns, output);
        None
    }

    pub(super) fn finish_admission_task(&mut self, group: VerifiedGroup, context: &mut Context) {
        for (submission, refusal) in group.refused {
            self.refuse_submission(&submission, refusal, context);
        }
        self.inbox.is_notified |= !group.valid.is_empty();
        self.inbox.queues.push_submissions(group.valid);
    }

    fn refuse_submission(&mut self, refused: &Submission, refusal: Refusal, context: &mut Context) {
        if let Some(bid) = refused.find_waiting_bid() {
            self.inbox.queues.waiting_bids.remove(&bid);
            if is_overload_refusal(&refusal) {
                for auction_id in refused.iter_bid_auctions() {
                    self.inbox.queues.add_refused_bid(Some(auction_id), refused.received_at);
                }
            }
        }
        let address = self.clients.get_address(refused);
        context
            .hardware
            .replies
            .push(address.create_reply(context.now, ReplyContent::Refused(refusal)));
    }
}
