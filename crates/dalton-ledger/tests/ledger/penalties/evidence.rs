//! Signed evidence, and attempts to frame honest validators with it.

use std::sync::Arc;

use dalton_ledger::{EVIDENCE_WINDOW_BLOCKS, PENALTY_DURATION_MS};
use dalton_types::TransactionResult::{Applied, InvalidEvidence, LimitExceeded, NoNewOffence};
use dalton_types::*;

use crate::fixture::Fixture;

impl Fixture {
    /// Returns a vote for the last committed height, dated `offset_ms` after that block.
    fn sign_vote(
        &self,
        validator: usize,
        offset_ms: i64,
        change_content: impl Fn(&mut VoteContent),
    ) -> Vote {
        let target = VoteTarget {
            epoch: Epoch(0),
            view: View(1),
            height: self.ledger.get_height(),
            header_hash: Digest::ZERO,
        };
        let timestamp_ms = Timestamp(self.ledger.get_time_ms().0.saturating_add_signed(offset_ms));
        let mut content = VoteContent { phase: Phase::Commit, target, timestamp_ms };
        change_content(&mut content);
        let (key, index) =
            (&self.chain.validator_keys[validator], ValidatorIndex(validator as u16));
        Vote::sign(&self.chain.context, key, index, content)
    }

    /// Returns a batch id for the slot at the last committed time.
    fn sign_batch(&self, owner: u16, size_bytes: u32) -> SignedBatchId {
        let (owner, flush_ms) = (ValidatorIndex(owner), self.ledger.get_time_ms());
        self.chain.sign_batch_id(BatchId { owner, flush_ms, size_bytes, digest: Digest::ZERO })
    }

    /// Returns commit votes from validator 0 on, one per element of `offsets_ms`.
    fn sign_certificate(
        &self,
        offsets_ms: &[i64],
        change_content: impl Fn(&mut VoteContent),
    ) -> QuorumCertificate {
        let sign = |(validator, &offset_ms)| self.sign_vote(validator, offset_ms, &change_content);
        let votes: Vec<Vote> = offsets_ms.iter().enumerate().map(sign).collect();
        let signers = votes.iter().map(|vote| vote.signer).collect();
        QuorumCertificate { phase: votes[0].phase, target: votes[0].target, signers }
    }

    /// Commits a block whose time votes, from validator 0 on, are `leads_ms` after its time.
    pub fn commit_time_votes(&mut self, leads_ms: &[u64]) {
        let block = self.create_validator_block(150, []);
        let timestamps: Vec<_> =
            leads_ms.iter().map(|&lead_ms| block.time_ms.add_ms(lead_ms)).collect();
        block.with_closes(&timestamps).commit_to(&mut self.ledger);
    }

    fn submit_evidence(&mut self, sender: usize, evidence: Evidence) -> TransactionResult {
        self.commit_validator_operations(1, [(sender, Operation::SubmitEvidence { evidence })])[0]
            .unwrap()
    }

    fn submit_certificate(
        &mut self,
        sender: usize,
        certificate: QuorumCertificate,
    ) -> TransactionResult {
        self.submit_evidence(sender, Evidence::CommitVotes(Arc::new(certificate)))
    }

    /// Signs commit votes for the last committed block, and submits them.
    pub fn submit_commit_votes(&mut self, offsets_ms: &[i64]) -> TransactionResult {
        self.submit_certificate(0, self.sign_certificate(offsets_ms, |_| {}))
    }
}

fn change_hash(content: &mut VoteContent) {
    content.target.header_hash = Digest([1; 32]);
}

#[test]
fn one_certificate_penalizes_every_time_vote_over_100_ms_after_it() {
    let mut fixture = Fixture::with_stakes(&[1; 7]);
    // A late start after the genesis time is no absence.
    fixture.commit_validator_operations(86_400_000, []);
    fixture.commit_time_votes(&[0, 0, 0, 0, 400, 401, u64::MAX]);
    let height = fixture.ledger.get_height();
    // The votes for a descendant serve as well.
    fixture.commit_time_votes(&[0; 5]);
    let certificate = fixture.sign_certificate(&[150, 150, 150, 150, 9000], |_| {});
    assert!(
        fixture.ledger.shows_new_offence(&Evidence::CommitVotes(Arc::new(certificate.clone())))
    );
    assert_eq!(fixture.submit_certificate(0, certificate.clone()), Applied);
    assert_eq!(fixture.list_penalized(), [5, 6]);
    let (timestamp_ms, commit_votes) = (Timestamp(u64::MAX), Arc::new(certificate.clone()));
    assert_eq!(
        fixture.get_offence(6),
        Offence::FutureTimeVote { height, timestamp_ms, commit_votes }
    );
    assert_eq!(fixture.submit_certificate(1, certificate), NoNewOffence);
}

#[test]
fn byzantine_validators_and_one_slow_clock_cannot_frame_a_late_honest_vote() {
    let mut fixture = Fixture::with_stakes(&[1; 64]);
    fixture.commit_time_votes(&[0, 0, 150]);
    let create_offsets =
        |early_count| [vec![-2000; early_count], vec![300; 43 - early_count]].concat();
    assert_eq!(fixture.submit_commit_votes(&create_offsets(22)), NoNewOffence);
    assert_eq!(fixture.submit_commit_votes(&create_offsets(32)), NoNewOffence);
    assert_eq!(fixture.submit_commit_votes(&create_offsets(33)), Applied);
}

#[test]
fn earlier_forged_or_incomplete_certificates_frame_nobody() {
    let mut fixture = Fixture::with_stakes(&[1; 7]);
    let parent_votes = fixture.sign_certificate(&[0; 5], |_| {});
    fixture.commit_time_votes(&[0, 0, 0, 0, 2000]);
    assert_eq!(fixture.submit_certificate(0, parent_votes), NoNewOffence);
    let changes: [fn(&mut VoteContent); 2] =
        [|vote| vote.phase = Phase::Prepare, |vote| vote.target.epoch = Epoch(1)];
    for change_content in changes {
        assert_eq!(
            fixture.submit_certificate(0, fixture.sign_certificate(&[0; 5], change_content)),
            NoNewOffence
        );
    }

    let genuine = fixture.sign_certificate(&[0; 5], |_| {});
    let forgeries: [fn(&mut QuorumCertificate); 4] = [
        |forged| forged.signers[0].timestamp_ms = Timestamp(1),
        |forged| forged.signers.truncate(4),
        |forged| forged.signers[1] = forged.signers[0],
        |forged| forged.signers[4].validator = ValidatorIndex(u16::MAX),
    ];
    for (sender, forge_certificate) in forgeries.into_iter().enumerate() {
        let mut forged = genuine.clone();
        forge_certificate(&mut forged);
        assert_eq!(fixture.submit_certificate(sender, forged), InvalidEvidence);
    }
    assert_eq!(fixture.list_penalized(), [0; 0]);
    assert_eq!(fixture.submit_certificate(0, genuine.clone()), LimitExceeded);
    fixture.advance_time(10_000);
    assert_eq!(fixture.submit_certificate(0, genuine), Applied);
}

#[test]
fn time_vote_is_forgotten_after_the_evidence_window() {
    let mut fixture = Fixture::with_stakes(&[1; 4]);
    fixture.commit_time_votes(&[0, 0, 60_000]);
    (1..EVIDENCE_WINDOW_BLOCKS).for_each(|_| fixture.commit_time_votes(&[0; 3]));
    assert_eq!(fixture.submit_commit_votes(&[0; 3]), NoNewOffence);
}

#[test]
fn drift_during_an_absence_convicts_nobody() {
    for rules_version in [RulesVersion::V1, RulesVersion::V2] {
        let mut fixture = Fixture::with_stakes(&[1; 4]);
        fixture.rules_version = rules_version;
        // Validator 2 is cut off for an hour, which allows it 720 ms.
        for _ in 0..1200 {
            fixture.commit_reports(0..2, |_, _| {});
        }
        fixture.commit_time_votes(&[0, 0, 400]);
        assert_eq!(fixture.submit_commit_votes(&[0; 3]), NoNewOffence);
        fixture.commit_reports(0..3, |_, _| {});
        assert_eq!(fixture.submit_commit_votes(&[-5000; 3]), Applied, "the allowance is finite");
    }
}

#[test]
fn slow_clock_after_an_absence_is_no_witness_until_the_window_has_passed() {
    for rules_version in [RulesVersion::V1, RulesVersion::V2] {
        let mut fixture = Fixture::with_stakes(&[1; 4]);
        fixture.rules_version = rules_version;
        (0..1200).for_each(|_| fixture.commit_reports(0..2, |_, _| {}));
        fixture.commit_reports(0..4, |_, _| {});
        for expected in [NoNewOffence, Applied] {
            fixture.commit_time_votes(&[150, 0, 0]);
            assert_eq!(fixture.submit_commit_votes(&[-2000, -2000, -200]), expected);
            (0..2 * EVIDENCE_WINDOW_BLOCKS).for_each(|_| fixture.commit_reports(0..4, |_, _| {}));
        }
    }
}

#[test]
fn commit_gap_suspends_time_vote_evidence() {
    let mut fixture = Fixture::with_stakes(&[1; 4]);
    fixture.commit_time_votes(&[0, 0, 500_000]);
    fixture.commit_validator_operations(100_000, []);
    for expected in [NoNewOffence, Applied] {
        fixture.commit_time_votes(&[0, 0, 2000]);
        assert_eq!(fixture.submit_commit_votes(&[0; 3]), expected);
        fixture.advance_time(10_000);
    }
}

#[test]
fn conflicting_votes_are_penalized_once() {
    let mut fixture = Fixture::new();
    let votes = Box::new([fixture.sign_vote(3, 0, |_| {}), fixture.sign_vote(3, 0, change_hash)]);
    assert_eq!(fixture.submit_evidence(0, Evidence::ConflictingVotes(votes.clone())), Applied);
    assert_eq!(fixture.list_penalized(), [3]);
    assert_eq!(fixture.get_offence(3), Offence::ConflictingVotes { votes: votes.clone() });
    fixture.advance_time(PENALTY_DURATION_MS);
    assert_eq!(fixture.submit_evidence(1, Evidence::ConflictingVotes(votes)), NoNewOffence);
    let votes = Box::new([fixture.sign_vote(3, 0, |_| {}), fixture.sign_vote(3, 0, change_hash)]);
    assert_eq!(fixture.submit_evidence(1, Evidence::ConflictingVotes(votes)), Applied);
}

#[test]
fn legal_or_forged_pairs_of_votes_frame_nobody() {
    let mut fixture = Fixture::new();
    let first = fixture.sign_vote(3, 0, |_| {});
    let sign_other = |change_content: fn(&mut VoteContent)| {
        fixture.sign_vote(3, 0, |content| {
            change_hash(content);
            change_content(content);
        })
    };
    let legal = [
        fixture.sign_vote(3, 7, |_| {}),
        fixture.sign_vote(4, 0, change_hash),
        sign_other(|vote| vote.phase = Phase::Prepare),
        sign_other(|vote| vote.target.view = View(2)),
        sign_other(|vote| vote.target.height = Height(1)),
        sign_other(|vote| vote.target.epoch = Epoch(1)),
    ];
    let mut forged = legal[1];
    forged.signer.validator = first.signer.validator;
    for (second, expected) in
        legal.map(|vote| (vote, NoNewOffence)).into_iter().chain([(forged, InvalidEvidence)])
    {
        assert_eq!(
            fixture.submit_evidence(0, Evidence::ConflictingVotes(Box::new([first, second]))),
            expected
        );
    }
    assert_eq!(fixture.list_penalized(), [0; 0]);
}

#[test]
fn conflicting_batches_are_penalized_once_even_during_another_penalty() {
    let (mut fixture, owner) = (Fixture::new(), ValidatorIndex(3));
    let votes = Box::new([fixture.sign_vote(3, 0, |_| {}), fixture.sign_vote(3, 0, change_hash)]);
    assert_eq!(fixture.submit_evidence(0, Evidence::ConflictingVotes(votes)), Applied);
    assert!(!fixture.ledger.is_batch_equivocator(owner));
    let batches = Box::new([fixture.sign_batch(3, 1), fixture.sign_batch(3, 2)]);
    let evidence = Evidence::ConflictingBatches(batches.clone());
    assert_eq!(fixture.submit_evidence(0, evidence.clone()), Applied);
    assert_eq!(fixture.get_offence(3), Offence::ConflictingBatches { batches });
    for is_equivocator in [true, false] {
        assert_eq!(fixture.submit_evidence(1, evidence.clone()), NoNewOffence);
        assert_eq!(fixture.ledger.is_batch_equivocator(owner), is_equivocator);
        fixture.advance_time(PENALTY_DURATION_MS);
    }
}

#[test]
fn legal_or_forged_pairs_of_batches_frame_nobody() {
    let mut fixture = Fixture::new();
    let first = fixture.sign_batch(3, 1);
    let next_slot = BatchId { flush_ms: first.id.flush_ms.add_ms(10), ..first.id };
    for (second, expected) in [
        (first, NoNewOffence),
        (fixture.sign_batch(4, 2), NoNewOffence),
        (fixture.chain.sign_batch_id(next_slot), NoNewOffence),
        (SignedBatchId { id: fixture.sign_batch(3, 2).id, ..first }, InvalidEvidence),
    ] {
        let evidence = Evidence::ConflictingBatches(Box::new([first, second]));
        assert_eq!(fixture.submit_evidence(0, evidence), expected);
    }
    assert_eq!(fixture.list_penalized(), [0; 0]);
}
