//! The interface that a behaviour implements, and what it can do.

use std::sync::Arc;
use std::time::Duration;

use dalton_consensus::Message;
use dalton_consensus::cutoff::{CompactVote, CutoffMessage};
use dalton_types::{
    Batch, BatchId, BidStatement, ChainContext, Citations, ClockReading, CorrectedReading,
    CutoffReport, CutoffReportContent, MissingContent, MissingStatement, MonotonicTime, Nonce,
    Operation, PublicKey, Signer, SlotKind, TRANSACTION_VERSION, TimeReading, TimeVote, Timestamp,
    Transaction, TransactionBody, ValidatorIndex, Vote, VoteContent,
};
use dalton_validator::{Action, Event, PeerMessage, Validator};
use rand::RngExt;

use super::Coalition;
use super::wrapper::{Step, StepQueue};
use crate::history::{Attack, Observation};
use crate::plan::SeededRng;

/// One layer between a driver and a validator. Whatever it does not pass on is dropped.
pub trait Interceptor: Send {
    /// Handles an event on its way to the validator.
    fn handle_event(&mut self, context: &mut Context<'_>, event: Event) {
        context.deliver_event(event);
    }

    /// Handles an action on its way to the driver.
    fn handle_action(&mut self, context: &mut Context<'_>, action: Action) {
        context.emit_action(action);
    }

    /// Returns whether to confirm a client's submission and then discard it.
    fn is_censored(&self, _transaction: &Transaction) -> bool {
        false
    }

    /// Returns when [`Self::handle_event`] needs an [`Event::Timer`]. Others arrive every 50 ms.
    fn get_deadline(&self) -> Option<MonotonicTime> {
        None
    }
}

/// An interceptor's access to its validator, its accomplices and the adjacent layers.
pub struct Context<'a> {
    pub now: ClockReading,
    pub validator: &'a Validator,
    pub coalition: &'a Coalition,
    pub rng: &'a mut SeededRng,
    /// The interceptor's index in the stack.
    pub(super) layer: usize,
    pub(super) queue: &'a mut StepQueue,
}

impl<'a> Context<'a> {
    pub fn get_index(&self) -> ValidatorIndex {
        self.validator.get_identity().index
    }

    pub fn get_chain(&self) -> &'a ChainContext {
        &self.validator.get_identity().context
    }

    /// Returns the validator's corrected clock, which no behaviour falsifies.
    pub fn read_clock(&self) -> CorrectedReading {
        self.validator.get_clock().read(self.now)
    }

    pub fn is_accomplice(&self, validator: ValidatorIndex) -> bool {
        self.coalition.plan.byzantine.contains(validator)
    }

    /// Passes `event` toward the validator.
    pub fn deliver_event(&mut self, event: Event) {
        self.queue.ready.push_back(Step::Event { layer: self.layer + 1, event });
    }

    /// Makes the validator receive `message` now. `sender` may be the validator itself.
    pub fn deliver_message(&mut self, sender: ValidatorIndex, message: Message) {
        let message = PeerMessage::Consensus(message);
        self.deliver_event(Event::Message { sender, message, received_at: self.now });
    }

    /// Passes `action` toward the driver.
    pub fn emit_action(&mut self, action: Action) {
        self.queue.ready.push_back(Step::Action { layer: self.layer, action });
    }

    pub fn send_message(&mut self, recipient: ValidatorIndex, message: Message) {
        self.emit_action(Action::Send { recipient, message: PeerMessage::Consensus(message) });
    }

    pub fn send_cutoff_message(
        &mut self,
        recipient: ValidatorIndex,
        close_ms: Timestamp,
        content: CutoffMessage,
    ) {
        self.send_message(recipient, Message::Cutoff { close_ms, content: Box::new(content) });
    }

    pub fn send_to_accomplices(&mut self, message: &Message) {
        for recipient in (self.coalition.plan.byzantine - self.get_index().into()).iter_indexes() {
            self.send_message(recipient, message.clone());
        }
    }

    pub fn emit_action_after(&mut self, delay: Duration, action: Action) {
        self.queue
            .delay_step(self.now.monotonic + delay, Step::Action { layer: self.layer, action });
    }

    /// Reports an attack to the checker, so that a scenario can require that it took place.
    pub fn record_attack(&mut self, attack: Attack) {
        self.queue.observations.push_back(Observation::Attack(attack));
    }

    /// `validator` must be in the coalition.
    pub fn get_key(&self, validator: ValidatorIndex) -> &'a dyn Signer {
        self.coalition.validator_keys[&validator].as_ref()
    }

    pub fn sign_vote(&self, validator: ValidatorIndex, content: VoteContent) -> Vote {
        Vote::sign(self.get_chain(), self.get_key(validator), validator, content)
    }

    pub fn sign_time_vote(&self, reading: TimeReading, batches: Vec<BatchId>) -> TimeVote {
        TimeVote::sign(self.get_chain(), self.get_key(reading.validator), reading, batches)
    }

    pub fn sign_cutoff_vote(&self, reading: TimeReading, batches: &[BatchId]) -> CompactVote {
        CompactVote::sign(
            self.get_chain(),
            self.get_key(reading.validator),
            reading,
            batches,
            BidStatement::from_last_slot(Timestamp(0)),
        )
    }

    pub fn sign_cutoff_report(
        &self,
        validator: ValidatorIndex,
        close_ms: Timestamp,
        citations: Citations,
    ) -> CutoffReport {
        let configuration_number = self.get_chain().configuration_number;
        let content = CutoffReportContent { configuration_number, close_ms, citations: &citations };
        let signature = self.get_chain().sign_message(self.get_key(validator), &content);
        CutoffReport { validator, citations, signature }
    }

    /// Calls every one of `ids` missing.
    pub fn sign_missing(
        &self,
        validator: ValidatorIndex,
        close_ms: Timestamp,
        ids: &[BatchId],
    ) -> MissingStatement {
        let content = MissingContent::new(close_ms, ids, &[]);
        let signature = self.get_chain().sign_message(self.get_key(validator), &content);
        MissingStatement { validator, held_indexes: Vec::new(), signature }
    }

    pub fn sign_transaction(
        &mut self,
        signer: &dyn Signer,
        expiry_ms: Timestamp,
        operation: Operation,
    ) -> Transaction {
        let body = TransactionBody {
            version: TRANSACTION_VERSION,
            chain_id: self.get_chain().chain_id,
            sender: signer.get_public_key(),
            nonce: Nonce(self.rng.random()),
            expiry_ms,
            operation,
        };
        Transaction::sign(signer, body)
    }

    /// Returns copies of a transfer with a valid signature and an unknown sender. Each costs the full
    /// check and gets no position.
    pub fn create_filler_transactions(&mut self, count: usize) -> Vec<Transaction> {
        vec![self.sign_filler_transaction(self.get_key(self.get_index())); count]
    }

    /// Returns a transfer of the smallest size. Its recipient is unknown, so it changes no balance.
    pub fn sign_filler_transaction(&mut self, signer: &dyn Signer) -> Transaction {
        let operation =
            Operation::Transfer { recipient: PublicKey::ZERO, amount_cents: 1, memo: vec![] };
        let expiry_ms = self.read_clock().to_timestamp().add_ms(5000);
        self.sign_transaction(signer, expiry_ms, operation)
    }

    /// Marks `slot_ms` as used, and returns whether it was unused.
    pub fn reserve_slot(&mut self, slot_ms: Timestamp) -> bool {
        self.queue.used_slots.insert(slot_ms)
    }

    /// Takes the latest unused regular slot at or before `latest_ms` that the validator has passed.
    /// If every unexpired one is used, the result is not a slot, and honest validators reject it.
    pub fn take_slot(&mut self, latest_ms: Timestamp) -> Timestamp {
        let (now_ms, kind) = (self.read_clock().to_timestamp(), SlotKind::Regular);
        let expired_ms = now_ms.subtract_ms(self.get_chain().parameters.get_batch_lifetime_ms());
        let last_ms = latest_ms.min(now_ms.subtract_ms(kind.get_spacing_ms()));
        let used_slots = &mut self.queue.used_slots;
        *used_slots = used_slots.split_off(&expired_ms);
        let free_slot =
            kind.iter_slots(expired_ms, last_ms).rfind(|&slot_ms| used_slots.insert(slot_ms));
        let mut times = (last_ms.0..).map(Timestamp);
        free_slot
            .or_else(|| times.find(|&time_ms| SlotKind::from_slot(time_ms).is_none()))
            .expect("most times are not slots")
    }

    /// The owner of `batch` must be in the coalition.
    fn create_batch_message(&self, batch: Arc<Batch>) -> Message {
        let owner = batch.id.owner;
        let signature = self.get_chain().sign_message(self.get_key(owner), &batch.id);
        Message::Batch { batch, signature, verifiers: owner.into() }
    }

    /// Sends `batch` to `recipient` alone. The validator does not learn of it.
    pub fn send_batch(&mut self, recipient: ValidatorIndex, batch: Batch) {
        self.send_message(recipient, self.create_batch_message(Arc::new(batch)));
    }

    /// Flushes a batch without the validator's batch builder, and gives it to the validator and all
    /// peers. Its slot is from [`Self::take_slot`].
    pub fn publish_batch(
        &mut self,
        latest_ms: Timestamp,
        transactions: &[Transaction],
    ) -> Arc<Batch> {
        let slot_ms = self.take_slot(latest_ms);
        self.broadcast_batch(Batch::new(self.get_index(), slot_ms, transactions))
    }

    /// Gives an own `batch` to the validator and all peers.
    pub fn broadcast_batch(&mut self, batch: Batch) -> Arc<Batch> {
        let (owner, batch) = (self.get_index(), Arc::new(batch));
        let message = self.create_batch_message(Arc::clone(&batch));
        self.emit_action(Action::Broadcast(PeerMessage::Consensus(message.clone())));
        self.deliver_message(owner, message);
        batch
    }
}
