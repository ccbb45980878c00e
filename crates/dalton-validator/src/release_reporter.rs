//! Keeps the ledger's record of this validator's staged release current.

use dalton_consensus::Identity;
use dalton_ledger::{Ledger, STAGED_REPORT_LIFETIME_MS, SWITCH_DELAY_MS};
use dalton_types::{Operation, Release, Timestamp};

/// In block time, so that no reports accumulate while nothing commits.
const REPORT_INTERVAL_MS: u64 = STAGED_REPORT_LIFETIME_MS / 4;

#[derive(Default)]
pub(crate) struct ReleaseReporter {
    /// `None` until the driver has checked which release is staged.
    pub staged_release: Option<Option<Release>>,
    next_report_ms: Timestamp,
}

impl ReleaseReporter {
    /// Returns whether a switch is seconds away, at which this validator would exit without a handover.
    pub fn is_exit_imminent(&self, ledger: &Ledger) -> bool {
        ledger.get_upgrade_state().scheduled.is_some_and(|scheduled| {
            self.staged_release != Some(Some(scheduled.release))
                && scheduled.earliest_ms.get_ms_since(ledger.get_time_ms()) < SWITCH_DELAY_MS
        })
    }

    /// While the release is scheduled, the report is repeated to show that this validator runs.
    pub fn take_report(&mut self, identity: &Identity, ledger: &Ledger) -> Option<Operation> {
        let chain_release = identity.context.parameters.release;
        let release = self.staged_release?.filter(|&release| Some(release) > chain_release);
        let state = ledger.get_upgrade_state();
        let recorded = state.find_staged(&identity.signer.get_public_key()).map(|it| it.release);
        let is_scheduled = state.scheduled.is_some_and(|it| Some(it.release) == release);
        let is_due = ledger.get_time_ms() >= self.next_report_ms;
        (is_due && (is_scheduled || release != recorded)).then(|| {
            self.next_report_ms = ledger.get_time_ms().add_ms(REPORT_INTERVAL_MS);
            Operation::ReportStagedRelease { release }
        })
    }
}
