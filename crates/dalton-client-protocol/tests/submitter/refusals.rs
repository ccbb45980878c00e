//! When refusals decide a submission.

use std::time::Duration;

use dalton_client_protocol::submitter::*;
use dalton_types::{MonotonicTime, Refusal, Stake, ValidatorIndex};

/// Validators 1 and 2, a Byzantine and a lagging one, refuse the sender as unknown once validator 0
/// has refused a second copy as overloaded.
#[test]
fn witness_stake_decides_no_refusal_while_an_earlier_copy_may_commit() {
    for holds_first_copy in [false, true] {
        let stakes = (0..4).map(|index| (ValidatorIndex(index), Stake(1))).collect();
        let members = Members { stakes, witness_stake: Stake(2), quorum_stake: Stake(3) };
        let mut submitter = Submitter::new(SubmitterConfig::default(), members, 1);
        let request = SubmissionRequest { lifetime: Duration::from_secs(60), ..<_>::default() };
        submitter.start_submission(MonotonicTime(0), request);
        let (mut copy_count, mut is_refused) = (0, false);
        for now in (0..5000).map(|step| MonotonicTime(step * 10_000_000)) {
            submitter.handle_timer(now);
            while let Some(action) = submitter.poll_action() {
                is_refused |= matches!(action, Action::Refuse { .. });
                let Action::Send { request_id, validator, .. } = action else { continue };
                copy_count += u32::from(validator.0 == 0);
                match (validator.0, copy_count) {
                    (0, 1) if holds_first_copy => {
                        submitter.handle_disconnect(now, validator, DisconnectCause::Failed)
                    }
                    (1 | 2, 2..) => {
                        submitter.handle_refusal(now, validator, request_id, Refusal::UnknownSender)
                    }
                    _ => submitter.handle_refusal(now, validator, request_id, Refusal::Overloaded),
                }
                submitter.selector.handle_frame(now, validator);
            }
        }
        assert!(copy_count >= 2);
        assert_eq!(is_refused, !holds_first_copy);
    }
}

#[test]
fn refusal_delay_excludes_the_round_trip() {
    let (validator, start) = (ValidatorIndex(0), MonotonicTime(0));
    let stakes = vec![(validator, Stake(1))];
    let members = Members { stakes, witness_stake: Stake(1), quorum_stake: Stake(1) };
    let mut submitter = Submitter::new(SubmitterConfig::default(), members, 1);
    submitter.selector.record_round_trip(validator, Duration::from_millis(40));
    let request = SubmissionRequest { lifetime: Duration::from_secs(60), ..<_>::default() };
    let request_id = submitter.start_submission(start, request);
    assert_eq!(submitter.get_statistics().max_refusal_delay, None);
    let now = start + Duration::from_millis(70);
    submitter.handle_refusal(now, validator, request_id, Refusal::Overloaded);
    assert_eq!(submitter.get_statistics().max_refusal_delay, Some(Duration::from_millis(30)));
}
