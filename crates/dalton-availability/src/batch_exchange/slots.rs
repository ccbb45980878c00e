//! Which slot an own batch takes.
//!
//! A slot is a label, not a deadline: a batch takes the current slot of its kind if that is free,
//! and otherwise the next one, up to [`MAX_SLOT_LEAD_MS`] ahead.
//!
//! Every second bid slot is *extended*: the log reserves it 30 s further than the other slots. So an
//! owner with a stalled disk has the extended bid slots, a restarted one has the others, and no slot
//! is signed twice, whatever the clock reads.

use dalton_types::{BID_SLOT_WINDOW_MS, MonotonicTime, SlotKind, Timestamp};

use crate::Environment;
use crate::timing::{
    BID_SLOT_RESERVATION_MS, MAX_OBSERVED_SLOT_LEAD_MS, MAX_SLOT_LEAD_MS, RESERVATION_RENEWAL_MS,
    SLOT_RESERVATION_MS,
};

const EXTENDED_SLOT_PERIOD_MS: u64 = 2 * SlotKind::Bid.get_spacing_ms();

#[derive(Debug)]
pub(super) struct SlotAllocator {
    /// By kind, the last slot that this process or an earlier one may have signed, except as below.
    last_slots_ms: [Timestamp; 2],
    /// The last extended slot that an earlier process may have signed.
    inherited_extended_slot_ms: Timestamp,
    started_at: MonotonicTime,
}

impl SlotAllocator {
    pub fn new(env: &Environment) -> Self {
        let reservation = &env.outbox.get_slot_reservation();
        Self {
            last_slots_ms: [reservation.get_durable_ms(SlotKind::Regular); 2],
            inherited_extended_slot_ms: reservation.get_durable_ms(SlotKind::Bid),
            started_at: env.now.monotonic,
        }
    }

    /// Returns the slot for a batch that is flushed now, if one may be signed.
    pub fn find_free_slot(&self, env: &Environment, kind: SlotKind) -> Option<Timestamp> {
        self.find_slot_at(env, kind, env.now.to_timestamp())
    }

    /// Returns the slot for a flush at `now_ms`, if no other is used or reserved until then.
    pub fn find_slot_at(
        &self,
        env: &Environment,
        kind: SlotKind,
        now_ms: Timestamp,
    ) -> Option<Timestamp> {
        let reserved_ms = env.outbox.get_slot_reservation().get_durable_ms(kind);
        // On a slow disk the reservation trails the clock, and its last slots are still unexpired.
        let max_age_ms = env.identity.context.parameters.get_batch_lifetime_ms() / 2;
        let after_ms = now_ms
            .subtract_ms(self.get_spacing_ms(env, kind))
            .min(reserved_ms.subtract_ms(RESERVATION_RENEWAL_MS))
            .max(now_ms.subtract_ms(max_age_ms))
            .max(self.get_last_used_ms(env, kind));
        let last_ms = now_ms.add_ms(MAX_SLOT_LEAD_MS).min(reserved_ms);
        kind.iter_slots(after_ms, last_ms).find(|&slot_ms| self.is_reserved(env, slot_ms))
    }

    /// Returns whether the log allows `slot_ms`, which must be after `last_slots_ms`.
    fn is_reserved(&self, env: &Environment, slot_ms: Timestamp) -> bool {
        let reservation = &env.outbox.get_slot_reservation();
        if slot_ms.0.is_multiple_of(EXTENDED_SLOT_PERIOD_MS) {
            self.inherited_extended_slot_ms < slot_ms
                && slot_ms <= reservation.get_durable_ms(SlotKind::Bid)
        } else {
            slot_ms <= reservation.get_durable_ms(SlotKind::Regular)
        }
    }

    /// Returns whether no earlier process can have signed an extended slot from `time_ms` on.
    pub fn has_extended_slots_at(&self, time_ms: Timestamp) -> bool {
        self.inherited_extended_slot_ms < time_ms
    }

    /// Returns whether the clock has stepped back since an earlier process reserved its slots, and those
    /// reach into the bid slots before `close_ms`.
    pub fn has_premature_reservation(&self, env: &Environment, close_ms: Timestamp) -> bool {
        let reserved_ms = self.inherited_extended_slot_ms.subtract_ms(BID_SLOT_RESERVATION_MS);
        reserved_ms > self.get_start_ms(env).add_ms(SLOT_RESERVATION_MS + MAX_OBSERVED_SLOT_LEAD_MS)
            && reserved_ms > close_ms.subtract_ms(BID_SLOT_WINDOW_MS)
    }

    /// Returns whether the log reserves the slots that are not extended, as far as a flush may lead.
    pub fn is_reservation_current(env: &Environment) -> bool {
        env.now.to_timestamp().add_ms(MAX_SLOT_LEAD_MS)
            <= env.outbox.get_slot_reservation().get_durable_ms(SlotKind::Regular)
    }

    /// Returns the largest distance between two consecutive slots of `kind` that may be signed now.
    pub fn get_spacing_ms(&self, env: &Environment, kind: SlotKind) -> u64 {
        let has_all_slots =
            self.has_extended_slots_at(env.now.to_timestamp()) && Self::is_reservation_current(env);
        if kind == SlotKind::Bid && !has_all_slots {
            EXTENDED_SLOT_PERIOD_MS
        } else {
            kind.get_spacing_ms()
        }
    }

    /// Returns how far the used slots of `kind` are ahead of the clock.
    pub fn get_used_lead_ms(&self, env: &Environment, kind: SlotKind) -> u64 {
        self.get_last_used_ms(env, kind).get_ms_since(env.now.to_timestamp())
    }

    /// Excludes a slot whose signed id came from elsewhere, and the earlier ones of its kind.
    pub fn skip_slot(&mut self, slot_ms: Timestamp) {
        if let Some(kind) = SlotKind::from_slot(slot_ms) {
            let last_ms = &mut self.last_slots_ms[kind as usize];
            *last_ms = slot_ms.max(*last_ms);
        }
    }

    pub fn record_slot(&mut self, kind: SlotKind, slot_ms: Timestamp) {
        let previous_ms = std::mem::replace(&mut self.last_slots_ms[kind as usize], slot_ms);
        assert!(previous_ms < slot_ms, "slot {slot_ms} may already be signed");
    }

    /// Returns the start of the process, by the clock as it is now.
    pub fn get_start_ms(&self, env: &Environment) -> Timestamp {
        let uptime = env.now.monotonic.get_duration_since(self.started_at);
        env.now.to_timestamp().subtract_ms(uptime.as_millis() as u64)
    }

    /// A lost or rolled-back log lacks the reservation, so the clock bounds the earlier slots too.
    fn get_last_used_ms(&self, env: &Environment, kind: SlotKind) -> Timestamp {
        let start_ms = self.get_start_ms(env);
        self.last_slots_ms[kind as usize].max(start_ms.add_ms(MAX_OBSERVED_SLOT_LEAD_MS))
    }
}
