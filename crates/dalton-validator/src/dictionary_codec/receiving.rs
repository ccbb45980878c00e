//! Expanding compact messages, and requesting the ids that are unknown.

use super::*;

impl<M: StateMachine + ?Sized> DictionaryCodec<M> {
    /// Keeps those of `ids` that their owners have not sent to this validator.
    pub(super) fn record_ids<'a>(
        &mut self,
        now: ClockReading,
        sender: ValidatorIndex,
        ids: impl Iterator<Item = &'a BatchId>,
    ) {
        let Some(Link { received_ids, .. }) = self.links.get_mut(&sender) else { return };
        let validator = self.inner.get_validator();
        let (time_ms, context) =
            (validator.get_ledger().get_time_ms(), &validator.get_identity().context);
        let last_due_ms =
            validator.get_clock().read(now).to_timestamp().subtract_ms(MAX_BATCH_DELAY_MS);
        let has_slow_links = validator.has_slow_links();
        for id in ids.take(MAX_ID_COUNT) {
            if validator.find_batch_id(id.owner, id.flush_ms) == Some(*id) {
                received_ids.remove(&(id.flush_ms, id.owner));
                continue;
            }
            if received_ids.len() == 2 * MAX_ID_COUNT {
                received_ids.clear();
            }
            received_ids.insert((id.flush_ms, id.owner), *id);
            if has_slow_links {
                if self.shared_ids.len() == MAX_ID_COUNT {
                    self.shared_ids.clear();
                }
                self.shared_ids.insert((id.flush_ms, id.owner), *id);
            }
            if id.flush_ms < last_due_ms
                && !id.is_expired_at(time_ms, &context.parameters)
                && id.owner.to_usize() < context.validators.get_count()
            {
                self.hiding.record_unknown_id(self.now, sender, *id, self.leader == Some(sender));
            }
        }
    }

    pub(super) fn handle_compact(
        &mut self,
        now: ClockReading,
        sender: ValidatorIndex,
        compact: Arc<CompactMessage>,
        received_at: ClockReading,
    ) {
        self.record_ids(now, sender, compact.iter_full_ids());
        self.pending.retain(|it| (it.sender, it.compact.checksum) != (sender, compact.checksum));
        let pending_count = self.pending.iter().filter(|it| it.sender == sender).count();
        let uses_shared_ids = self.inner.get_validator().has_slow_links();
        let wait = if pending_count >= MAX_PENDING_COUNT {
            Duration::ZERO
        } else if uses_shared_ids
            && matches!(compact.envelope, Message::TimeVotes(_))
            && !sender.0.is_multiple_of(FIRST_ASKED_DIVISOR)
        {
            ANSWER_WAIT
        } else {
            BATCH_ARRIVAL_WAIT
        };
        let (unknown_slots, deadline) = (Vec::new(), now.monotonic + wait);
        self.decode_message(
            now,
            PendingMessage {
                sender,
                compact,
                received_at,
                unknown_slots,
                deadline,
                is_requested: false,
                uses_shared_ids,
            },
        );
        let validator = self.inner.get_validator();
        let lifetime_ms = validator.get_identity().context.parameters.get_batch_lifetime_ms();
        let first_ms = validator.get_ledger().get_time_ms().subtract_ms(2 * lifetime_ms);
        self.shared_ids = self.shared_ids.split_off(&(first_ms, ValidatorIndex(0)));
        if let Some(Link { received_ids, .. }) = self.links.get_mut(&sender) {
            *received_ids = received_ids.split_off(&(first_ms, ValidatorIndex(0)));
        }
    }

    /// Delivers the message, keeps it until its deadline, or requests it again.
    pub(super) fn decode_message(&mut self, now: ClockReading, mut pending: PendingMessage) {
        let (PendingMessage { sender, received_at, .. }, validator) =
            (&pending, self.inner.get_validator());
        let (sender, received_at) = (*sender, *received_at);
        let Some(link) = self.links.get(&sender) else { return };
        let shared_ids = pending.uses_shared_ids.then_some(&self.shared_ids);
        let find_id = |slot: Slot| {
            link.find_id(validator, slot).or_else(|| shared_ids?.get(&(slot.1, slot.0)).copied())
        };
        let can_wait = self.now < pending.deadline;
        while pending.unknown_slots.pop_if(|slot| find_id(*slot).is_some()).is_some() {}
        if can_wait && !pending.unknown_slots.is_empty() {
            return self.pending.push(pending);
        }
        let lookup_count = Cell::new(0);
        let result = if link.charged_until <= self.now + LOOKUP_BURST || self.leader == Some(sender)
        {
            let result = pending.compact.expand_message(|slot| {
                lookup_count.update(|count| count + 1);
                find_id(slot)
            });
            let cost = pending.compact.get_expansion_cost(lookup_count.get());
            if let Some(link) = self.links.get_mut(&sender).filter(|_| self.leader != Some(sender))
            {
                link.charged_until =
                    link.charged_until.max(self.now) + LOOKUP_INTERVAL * cost as u32;
            }
            result
        } else {
            Err(ExpansionError::LimitExceeded)
        };
        let slots = match result {
            Ok(message) => {
                let message = message.into();
                return self
                    .inner
                    .handle_event(now, Event::Message { sender, message, received_at });
            }
            Err(ExpansionError::Malformed) => {
                return tracing::debug!(%sender, "ignoring a malformed compact message");
            }
            Err(ExpansionError::UnknownSlots(unknown_slots)) if can_wait => {
                return self.pending.push(PendingMessage { unknown_slots, ..pending });
            }
            Err(ExpansionError::ChecksumMismatch) if pending.uses_shared_ids => {
                return self
                    .decode_message(now, PendingMessage { uses_shared_ids: false, ..pending });
            }
            Err(_) if pending.is_requested => return,
            Err(ExpansionError::UnknownSlots(unknown_slots)) => {
                let slots = create_slot_set(unknown_slots.iter().copied());
                if self.pending.iter().filter(|it| it.sender == sender).count() < MAX_PENDING_COUNT
                {
                    let (compact, deadline) =
                        (Arc::clone(&pending.compact), self.now + ANSWER_WAIT);
                    self.pending.push(PendingMessage {
                        compact,
                        unknown_slots,
                        deadline,
                        is_requested: true,
                        ..pending
                    });
                }
                slots
            }
            Err(ExpansionError::ChecksumMismatch | ExpansionError::LimitExceeded) => SlotSet::new(),
        };
        tracing::debug!(%sender, ?slots, "requesting batch ids in full");
        let message = PeerMessage::FullIdRequest { checksum: pending.compact.checksum, slots };
        self.actions.push_back(Action::Send { recipient: sender, message });
    }
}
