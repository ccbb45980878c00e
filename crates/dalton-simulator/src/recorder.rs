//! A [`StateMachine`] wrapper that records a validator's observations, for both runners.
//!
//! It records an observation before the driver can poll any action that follows from it. A sink
//! that writes through therefore loses nothing that a peer has seen, even on SIGKILL.

mod chunk_arrivals;

use std::collections::VecDeque;
use std::time::Duration;

use dalton_consensus::Message;
use dalton_consensus::dissemination::StreamMessage;
use dalton_sealing::{Content, SealingMessage};
use dalton_types::{
    Application, AuctionId, AuctionSummary, ClockReading, CommittedBlock, Epoch, LedgerEvent,
    LogEntry, MonotonicTime, Operation, Phase, Refusal, RoundNumber, TimeReading, Timestamp,
    Transaction, ValidatorMask, View,
};
use dalton_validator::{Action, Event, PeerMessage, StateMachine, Validator};

use self::chunk_arrivals::ChunkArrivals;
use crate::history::{Observation, ReferenceTime, STALL_THRESHOLD_MS};

/// The interval between samples of the clocks and of the penalties.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
const STALL_THRESHOLD: Duration = Duration::from_millis(STALL_THRESHOLD_MS as u64);

/// Receives the observations of one validator process. Only the sink knows the reference clock.
pub trait ObservationSink: Send {
    /// Converts a recent reading of the validator's monotonic clock.
    fn convert_to_reference(&self, time: MonotonicTime) -> ReferenceTime;

    fn record_observation(&mut self, at: ReferenceTime, observation: Observation);
}

/// A state machine that can have observations of its own.
pub trait ObservedMachine: StateMachine {
    fn poll_observation(&mut self) -> Option<Observation> {
        None
    }
}

impl ObservedMachine for Validator {}

pub struct Recorder<S> {
    inner: Box<dyn ObservedMachine>,
    sink: S,
    /// The time of the latest call.
    now: ClockReading,
    /// When the input of the latest call reached the validator.
    arrival: ClockReading,
    chunk_arrivals: ChunkArrivals,
    next_sample_at: MonotonicTime,
    last_stall_at: MonotonicTime,
    /// The close deadline, and the later of that and the time at which it was set.
    close_due: Option<(MonotonicTime, MonotonicTime)>,
    /// The sequence number and start of each unfinished log sync.
    pending_syncs: VecDeque<(u64, MonotonicTime)>,
    last_time_votes: Vec<(TimeReading, MonotonicTime)>,
    view: (Epoch, View),
    penalized: ValidatorMask,
    /// Those announced since the start of the process and not yet closed.
    open_auctions: Vec<AuctionId>,
    /// The rounds of key generation that were pending after the previous commit.
    pending_rounds: Vec<RoundNumber>,
}

impl<S: ObservationSink> Recorder<S> {
    /// Records [`Observation::Started`] at `now`.
    pub fn new(inner: Box<dyn ObservedMachine>, sink: S, now: ClockReading) -> Self {
        let mut recorder = Self {
            inner,
            sink,
            now,
            arrival: now,
            chunk_arrivals: ChunkArrivals::default(),
            next_sample_at: now.monotonic,
            last_stall_at: now.monotonic,
            close_due: None,
            pending_syncs: VecDeque::new(),
            last_time_votes: Vec::new(),
            view: (Epoch(0), View(0)),
            penalized: ValidatorMask::EMPTY,
            open_auctions: Vec::new(),
            pending_rounds: Vec::new(),
        };
        recorder.record_observation(Observation::Started);
        recorder
    }

    pub fn get_sink_mut(&mut self) -> &mut S {
        &mut self.sink
    }

    fn record_observation(&mut self, observation: Observation) {
        let at = self.sink.convert_to_reference(self.now.monotonic);
        self.sink.record_observation(at, observation);
    }

    /// Returns `due_at` on the reference clock if it is overdue.
    fn find_overdue_time(&self, due_at: MonotonicTime) -> Option<ReferenceTime> {
        (due_at + STALL_THRESHOLD <= self.now.monotonic)
            .then(|| self.sink.convert_to_reference(due_at))
    }

    fn record_lateness(&mut self, event: &Event, previous_call_at: MonotonicTime) {
        let due_at = match *event {
            Event::Message { received_at, .. } => received_at.monotonic,
            Event::Close(reading) => {
                self.close_due.map_or(reading.monotonic, |(_, due)| due.min(reading.monotonic))
            }
            Event::Timer => self.inner.get_timer_deadline().max(previous_call_at),
            Event::Persisted { sequence } => {
                let oldest = self.pending_syncs.front().filter(|sync| sync.0 <= sequence);
                if let Some(since) = oldest.and_then(|sync| self.find_overdue_time(sync.1)) {
                    self.record_observation(Observation::SlowSync { since });
                }
                self.pending_syncs.retain(|sync| sync.0 > sequence);
                return;
            }
            _ => return,
        };
        // One stall delays every queued event.
        if self.last_stall_at + STALL_THRESHOLD <= self.now.monotonic
            && let Some(since) = self.find_overdue_time(due_at)
        {
            self.last_stall_at = self.now.monotonic;
            self.record_observation(Observation::Stall { since });
        }
    }

    fn record_time_vote(&mut self) {
        if self.last_time_votes == self.get_validator().get_last_time_votes() {
            return;
        }
        self.last_time_votes = self.get_validator().get_last_time_votes().to_vec();
        for (reading, read_at) in self.last_time_votes.clone() {
            let read_at = self.sink.convert_to_reference(read_at);
            self.record_observation(Observation::TimeVote { reading, read_at });
        }
    }

    fn record_view(&mut self) {
        let status = self.get_validator().get_status(self.now);
        let (epoch, view) = (status.epoch, status.view);
        if let Some(leader) = status.leader.filter(|_| (epoch, view) > self.view) {
            self.view = (epoch, view);
            self.record_observation(Observation::ViewEntered { epoch, view, leader });
        }
    }

    fn record_vote_sync(&mut self, entry: &LogEntry) {
        let prepared = entry.proposals.last().map(|proposal| (Phase::Prepare, proposal.height));
        let certificate = entry.voting_state.highest_certificate.as_ref();
        let certified = certificate.map(|certificate| (Phase::Commit, certificate.target.height));
        if let Some((phase, height)) = prepared.or(certified)
            && height > self.get_validator().get_ledger().get_height()
        {
            self.record_observation(Observation::VoteSyncStarted { phase, height });
        }
    }

    fn record_epoch(&mut self) {
        let context = &self.get_validator().get_identity().context;
        let validators = &context.validators;
        let stakes = validators.iter_indexes().map(|index| validators.get_stake(index)).collect();
        self.record_observation(Observation::EpochStarted { epoch: context.epoch, stakes });
    }

    fn record_closed_auctions(&mut self, block: &CommittedBlock) {
        let validator = self.inner.get_validator();
        self.open_auctions.extend(iter_announcements(block, validator).map(|(_, id)| id));
        let ledger = validator.get_ledger();
        let mut closed = Vec::new();
        self.open_auctions.retain(|id| {
            let Ok(Some(auction)) = ledger.get_auction_at(id, ledger.get_height()) else {
                return false;
            };
            closed.extend(observe_closing(&auction));
            auction.closing.is_none()
        });
        closed.into_iter().for_each(|observation| self.record_observation(observation));
    }

    fn record_sealing(&mut self, block: &CommittedBlock) {
        let state = self.inner.get_validator().get_ledger().get_sealing_state().clone();
        let pending = state.iter_pending_rounds().map(|round| round.number).collect();
        let earlier = std::mem::replace(&mut self.pending_rounds, pending);
        for shared in state.keys.iter().filter(|shared| earlier.contains(&shared.round.number)) {
            let duration_ms = block.record.header.time_ms.get_ms_since(shared.round.start_ms);
            self.record_observation(Observation::SealingRound { duration_ms });
        }
        for event in block.record.get_events() {
            if let LedgerEvent::AuctionCreated { auction }
            | LedgerEvent::AuctionExtended { auction }
            | LedgerEvent::AuctionClosed { auction }
            | LedgerEvent::AuctionFinished { auction } = event
            {
                self.record_observation(Observation::SealedAuction(auction.clone()));
                if let Some(closing) = observe_closing(&auction.summary) {
                    self.record_observation(closing);
                }
            }
        }
    }

    fn record_samples(&mut self) {
        self.next_sample_at = self.now.monotonic + SAMPLE_INTERVAL;
        let validator = self.get_validator();
        let clock = validator.get_clock();
        let sample = Observation::ClockSample {
            read_at: self.sink.convert_to_reference(self.now.monotonic),
            source: self.now.source,
            corrected: clock.is_synchronized().then(|| clock.read(self.now).corrected),
        };
        let indexes = validator.get_identity().context.validators.iter_indexes();
        let penalized =
            indexes.filter(|&index| validator.get_ledger().is_penalized(index)).collect();
        self.record_observation(sample);
        if std::mem::replace(&mut self.penalized, penalized) != penalized {
            self.record_observation(Observation::Penalized(penalized));
        }
    }
}

impl<S: ObservationSink> StateMachine for Recorder<S> {
    fn handle_event(&mut self, now: ClockReading, event: Event) {
        let previous_call_at = std::mem::replace(&mut self.now, now).monotonic;
        self.record_lateness(&event, previous_call_at);
        self.arrival =
            if let Event::Message { received_at, .. } = event { received_at } else { now };
        if let Event::Message {
            message: PeerMessage::Consensus(Message::Proposal { proposal, .. }),
            ..
        } = &event
        {
            let clock_ms = self.get_validator().get_clock().read(self.arrival).to_timestamp();
            self.record_observation(Observation::ProposalArrival {
                height: proposal.height,
                clock_ms,
            });
        }
        if let Event::Message { message: PeerMessage::Consensus(Message::Stream(message)), .. } =
            &event
            && let StreamMessage::Chunk { chunk, .. } | StreamMessage::ForwardedChunk(chunk) =
                message
        {
            self.chunk_arrivals.record_chunk(chunk, self.arrival);
        }
        let is_timer = matches!(event, Event::Timer);
        let restored_from = matches!(event, Event::Restore(_))
            .then(|| self.get_validator().get_ledger().get_height());
        self.inner.handle_event(now, event);
        if restored_from
            .is_some_and(|height| height < self.get_validator().get_ledger().get_height())
        {
            self.record_observation(Observation::Restored);
        }

        while let Some(observation) = self.inner.poll_observation() {
            self.record_observation(observation);
        }
        self.record_time_vote();
        if is_timer {
            self.record_view();
        }
        if self.next_sample_at <= now.monotonic {
            self.record_samples();
        }
        let deadline = self.inner.get_close_deadline();
        if deadline != self.close_due.map(|(deadline, _)| deadline) {
            self.close_due = deadline.map(|deadline| (deadline, deadline.max(now.monotonic)));
        }
    }

    fn submit_transaction(
        &mut self,
        now: ClockReading,
        transaction: Transaction,
    ) -> Result<(), Refusal> {
        (self.now, self.arrival) = (now, now);
        let bid_id = transaction.get_body().operation.is_bid().then(|| transaction.get_id());
        let result = self.inner.submit_transaction(now, transaction);
        if let Some(id) = bid_id {
            self.record_observation(match result {
                Ok(()) => Observation::BidAccepted(id.into()),
                Err(_) => {
                    Observation::BidRefused(id.into(), self.get_validator().get_refusal_cause())
                }
            });
        }
        result
    }

    fn poll_action(&mut self) -> Option<Action> {
        let action = self.inner.poll_action()?;
        match &action {
            Action::StoreBatch(batch) => {
                let arrival = self.chunk_arrivals.take_arrival(&batch.id).unwrap_or(self.arrival);
                let clock_ms = self.get_validator().get_clock().read(arrival).to_timestamp();
                self.record_observation(Observation::BatchArrival { id: batch.id, clock_ms });
            }
            Action::Commit(block) => {
                self.record_observation(Observation::Commit((&block.record).into()));
                self.chunk_arrivals.remove_expired(self.now.monotonic);
                self.record_closed_auctions(block);
                self.record_sealing(block);
                if block.record.header.ends_epoch {
                    self.record_epoch();
                }
            }
            Action::Broadcast(PeerMessage::Consensus(Message::Vote(vote))) => {
                self.record_observation(Observation::Vote {
                    phase: vote.phase,
                    target: vote.target,
                });
            }
            Action::Send {
                message: PeerMessage::Consensus(Message::NewView(new_view)), ..
            } => {
                let certificate = new_view.highest_certificate.as_ref();
                self.record_observation(Observation::NewView {
                    epoch: self.get_validator().get_identity().context.epoch,
                    view: new_view.view,
                    highest_target: certificate.map(|certificate| certificate.target),
                });
            }
            Action::Send { message: PeerMessage::Sealing(message), .. }
            | Action::Broadcast(PeerMessage::Sealing(message)) => {
                if let SealingMessage { content: Content::Partials(entries), .. } = message {
                    for (id, _) in entries {
                        self.record_observation(Observation::ShareRelease(*id));
                    }
                }
            }
            Action::Persist { sequence, entry, .. } => {
                if entry.voting_state.requires_rejoin {
                    self.record_observation(Observation::RejoinRequired);
                }
                self.pending_syncs.push_back((*sequence, self.now.monotonic));
                self.record_vote_sync(entry);
            }
            _ => {}
        }
        Some(action)
    }

    fn get_timer_deadline(&self) -> MonotonicTime {
        self.inner.get_timer_deadline()
    }

    fn get_close_deadline(&self) -> Option<MonotonicTime> {
        self.inner.get_close_deadline()
    }

    fn get_validator(&self) -> &Validator {
        self.inner.get_validator()
    }
}

fn observe_closing(auction: &AuctionSummary) -> Option<Observation> {
    let status = auction.closing.and(auction.close_status)?;
    let unconfirmed = auction.unconfirmed_validators.unwrap_or_default();
    Some(Observation::AuctionClosed { cutoff_ms: auction.cutoff_ms, status, unconfirmed })
}

/// Yields the cutoff and id of each announcement in a block that `validator` has just committed.
pub(crate) fn iter_announcements(
    block: &CommittedBlock,
    validator: &Validator,
) -> impl Iterator<Item = (Timestamp, AuctionId)> {
    // A run without auctions does not pay for a scan of every transaction.
    let has_auction =
        validator.get_ledger().find_next_cutoff(block.record.header.time_ms).is_some();
    let batches = block.body.batches.iter().take_while(move |_| has_auction);
    let transactions = batches.filter_map(|batch| batch.transactions.as_deref()).flatten();
    transactions.filter_map(|transaction| match transaction.get_body().operation {
        Operation::AnnounceAuction { cutoff_ms, .. } => {
            Some((cutoff_ms, transaction.get_id().into()))
        }
        _ => None,
    })
}
