//! The wiring of sealing keys to the committed ledger, the peers and the driver's workers.

use std::sync::Arc;

use dalton_consensus::AdmissionClass;
use dalton_sealing::{Coordinator, Lane, LedgerView, Member, Outcome, Secrets};
use dalton_types::ClockReading;

use super::Validator;
use crate::auditor::sign_operation;
use crate::{Action, PeerMessage, Task};

impl Validator {
    /// Makes this validator generate, hold and release shares of the sealing keys. `secrets` is
    /// what [`Task::RunSealingJob`] last stored. `seed` must be secret, and new at each start.
    pub fn enable_sealing(&mut self, secrets: Secrets, seed: &[u8; 32]) {
        let identity = self.get_identity();
        let member = Member {
            chain_id: identity.context.chain_id,
            index: identity.index,
            signer: Arc::clone(&identity.signer),
            scheme: Arc::clone(&identity.context.scheme),
        };
        self.sealing = Some(Coordinator::new(member, secrets, seed));
    }

    /// Returns the number of sealing keys whose auctions this validator should help to open, and cannot.
    pub fn count_keys_without_shares(&self) -> usize {
        let index = self.get_identity().index;
        self.sealing.as_ref().map_or(0, |sealing| sealing.count_keys_without_shares(index))
    }

    pub(super) fn schedule_sealing_jobs(&mut self, now: ClockReading) {
        let Some(sealing) = &mut self.sealing else { return };
        // Only commits change this ledger, so no share is released for a speculative block.
        let ledger = self.replica.get_application();
        if sealing.get_height() != ledger.get_height() {
            sealing.set_view(LedgerView {
                height: ledger.get_height(),
                state: Arc::clone(ledger.get_sealing_state()),
                closed_auctions: ledger.list_auctions_awaiting_key(),
            });
        }
        if self.replica.needs_new_epoch() {
            sealing.handle_rollback();
        }
        self.actions.extend(
            sealing
                .take_job(Lane::Recovery, now.monotonic)
                .map(Task::RunSealingJob)
                .map(Action::RunTask),
        );
        if sealing.is_job_due(Lane::Generation) && self.get_identity().is_member() {
            // After a restart, the ledger can be older than the secrets until it has caught up.
            let can_generate = self.is_current(now) && !self.replica.needs_new_epoch();
            let job = self.sealing.as_mut().and_then(|sealing| match can_generate {
                true => sealing.take_job(Lane::Generation, now.monotonic),
                false if sealing.has_closed_auctions() => sealing.take_loading_job(now.monotonic),
                false => None,
            });
            self.actions.extend(job.map(Task::RunSealingJob).map(Action::RunTask));
        }
    }

    pub(super) fn handle_sealing_outcome(&mut self, now: ClockReading, outcome: Outcome) {
        let (committed_ms, now_ms) =
            (self.get_ledger().get_time_ms(), self.clock.read(now).to_timestamp());
        let Self { sealing: Some(sealing), replica, .. } = self else { return };
        sealing.handle_outcome(&outcome, committed_ms, now_ms, |operation| {
            let transaction = sign_operation(replica.get_identity(), now_ms, operation.clone());
            replica.is_available()
                && replica.submit_transaction(transaction, AdmissionClass::Reserved, None).is_ok()
        });
        for &(auction_id, opening_key) in &outcome.opening_keys {
            replica.get_application().cache_opening_key(auction_id, opening_key);
        }
        self.schedule_opening_jobs();
        for (recipient, message) in outcome.messages {
            let message = PeerMessage::Sealing(message);
            self.actions.push_back(match recipient {
                Some(recipient) => Action::Send { recipient, message },
                None => Action::Broadcast(message),
            });
        }
    }
}
