//! Verifying a group of submissions, so that neither a duplicate nor an invalid signature costs
//! other connections anything.
//!
//! A batch verification is about eight times faster than single ones, but one invalid signature
//! fails it. So only trusted connections share a batch, and a failure withdraws the trust.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use dalton_admission::Penalty;
use dalton_types::{Digest, Refusal, SignatureScheme};
use foldhash::HashSet;

use super::Submission;
use crate::verification::SignatureCache;

/// A submission and its cache key.
type Candidate<'a> = (&'a Submission, Digest);

pub struct Verifier {
    scheme: Arc<dyn SignatureScheme>,
    cache: SignatureCache,
}

impl Verifier {
    pub fn new(scheme: Arc<dyn SignatureScheme>) -> Self {
        Self { scheme, cache: Default::default() }
    }

    /// Returns the submissions with valid signatures, in order, and passes the others to `refuse`.
    pub fn verify_group(
        &mut self,
        mut group: Vec<Submission>,
        now: Instant,
        mut refuse: impl FnMut(&Submission, Refusal),
    ) -> Vec<Submission> {
        let keys: Vec<_> =
            group.iter().map(|submission| submission.transaction.hash_with_signatures()).collect();
        let mut batched_keys = HashSet::default();
        let candidates = group.iter().zip(keys.iter().copied()).filter(|(submission, key)| {
            self.cache.find_validity(key).is_none()
                && submission.origin.is_trusted(now)
                && batched_keys.insert(*key)
        });
        let batch: Vec<_> = candidates.collect();
        if !self.verify_batch(&batch) {
            self.verify_by_connection(batch, now);
        }
        let mut keys = keys.into_iter();
        group.retain(|submission| {
            let key = keys.next().expect("each submission has a key");
            self.check_submission((submission, key), now)
                .map_err(|refusal| refuse(submission, refusal))
                .is_ok()
        });
        group
    }

    /// Finds the connections that failed `batch`, and leaves their submissions unverified.
    fn verify_by_connection(&mut self, batch: Vec<Candidate>, now: Instant) {
        let mut batches = BTreeMap::<_, Vec<_>>::new();
        for candidate in batch {
            batches.entry(candidate.0.origin.get_connection_id()).or_default().push(candidate);
        }
        for batch in batches.into_values() {
            if !self.verify_batch(&batch) {
                batch[0].0.origin.add_penalty(Penalty::FailedBatch, now);
            }
        }
    }

    fn check_submission(&mut self, candidate: Candidate, now: Instant) -> Result<(), Refusal> {
        let (Submission { origin, .. }, key) = candidate;
        let is_valid = match self.cache.find_validity(&key) {
            Some(is_valid) => is_valid,
            None if origin.is_paused(now) => return Err(Refusal::Overloaded),
            None => self.verify_batch(&[candidate]),
        };
        // A signature that is sent again stays in the cache.
        self.cache.record_validity(key, is_valid);
        is_valid.then_some(()).ok_or_else(|| {
            origin.add_penalty(Penalty::WastedVerification, now);
            Refusal::InvalidSignature
        })
    }

    /// Returns whether all signatures are valid, and records them if so.
    fn verify_batch(&mut self, batch: &[Candidate]) -> bool {
        let checks =
            batch.iter().flat_map(|(submission, _)| submission.transaction.iter_signature_checks());
        let is_valid = self.scheme.verify_all(&checks.collect::<Vec<_>>());
        for (submission, key) in batch.iter().filter(|_| is_valid) {
            submission.origin.record_valid_signature();
            self.cache.record_validity(*key, true);
        }
        is_valid
    }
}
