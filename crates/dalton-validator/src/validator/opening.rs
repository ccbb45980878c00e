//! The wiring of the opening scheduler to the committed ledger and the driver's workers.

use dalton_consensus::{AdmissionClass, Identity};
use dalton_ledger::OpeningJob;
use dalton_types::{ClockReading, Stake};

use super::Validator;
use crate::auditor::sign_operation;
use crate::opening_scheduler::{JobState, Reporter};
use crate::{Action, Task};

impl Validator {
    /// Must be called when the ledger has changed or has been given an opening key.
    pub(super) fn schedule_opening_jobs(&mut self) {
        let Identity { context, index, .. } = self.get_identity();
        let can_report = self.replica.is_available()
            && self.get_identity().is_member()
            && context.validators.get_stake(*index) > Stake(0);
        let reporter = can_report.then(|| {
            Reporter::new(*index, &context.validators, self.replica.get_reachable_stake())
        });
        let ledger = self.replica.get_application();
        self.opening.update_jobs(ledger.list_opening_jobs(), ledger.get_time_ms(), reporter);
        self.start_opening_jobs();
    }

    pub(super) fn handle_opening_job(&mut self, now: ClockReading, job: &OpeningJob) {
        let state = job.reporters.map_or(Some(JobState::Cached), |_| {
            let now_ms = self.clock.read(now).to_timestamp();
            // The worker has left the keys in the cache.
            let report = sign_operation(self.get_identity(), now_ms, job.compute_report());
            let expiry_ms = report.get_body().expiry_ms;
            let result = self.replica.submit_transaction(report, AdmissionClass::Reserved, None);
            result.ok().map(|()| JobState::Reported { expiry_ms })
        });
        self.opening.finish_job(job, state);
        self.start_opening_jobs();
    }

    fn start_opening_jobs(&mut self) {
        while let Some(job) = self.opening.start_next_job() {
            self.actions.push_back(Action::RunTask(Task::RunOpeningJob(Box::new(job))));
        }
    }
}
