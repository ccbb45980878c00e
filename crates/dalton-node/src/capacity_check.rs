//! Measures whether this machine's processor and disk carry the chain's capacity.

use std::fs::File;
use std::io::{self, Write};
use std::num::NonZero;
use std::sync::Arc;
use std::time::{Duration, Instant};

use dalton_node_runtime::{Finding, Severity};
use dalton_types::{
    Batch, ChainContext, Operation, PrivateKey, Signer, Timestamp, Transaction, ValidatorIndex,
    decode_and_check_batches,
};

use crate::verification::get_verification_thread_count;

/// A machine needs this multiple of the capacity, to drain a backlog at full load.
const HEADROOM_FACTOR: f64 = 4.0 / 3.0;
/// A quarter of the largest group that a validator verifies at once.
const SAMPLE_TRANSACTION_COUNT: u32 = 500;
const TRANSACTION_BYTES: usize = 250;
const VERIFICATION_SAMPLE_COUNT: usize = 21;
/// The CPU time of all other threads per transaction. See `journal/peak-on-processes.md`.
const OTHER_CPU_TIME: Duration = Duration::from_micros(4);
/// Less than a full block, so that the syncs of a running validator are not held up for longer.
const WRITE_SAMPLE_BYTES: usize = 4 << 20;
const WRITE_SAMPLE_COUNT: usize = 9;
pub const WRITTEN_MIB: u64 = (WRITE_SAMPLE_COUNT * WRITE_SAMPLE_BYTES) as u64 >> 20;

pub fn check_cpu_capacity(context: &ChainContext, thread_count: Option<u32>) -> Finding {
    let transfers = Vec::from_iter((0..SAMPLE_TRANSACTION_COUNT).map(|_| sign_transfer(context)));
    let group = [Arc::new(Batch::new(ValidatorIndex(0), Timestamp(0), &transfers))];
    let Ok(duration) = measure_median_duration(VERIFICATION_SAMPLE_COUNT, || {
        let checked = decode_and_check_batches(context, &group);
        assert!(checked[0].transactions.is_some(), "the sample batch is invalid");
        Ok::<_, std::convert::Infallible>(())
    });
    judge_cpu_capacity(
        context.parameters.get_capacity().burst_bytes_per_s,
        duration / SAMPLE_TRANSACTION_COUNT,
        std::thread::available_parallelism().map_or(1, NonZero::get),
        get_verification_thread_count(thread_count),
    )
}

/// Each has another sender, which is the most expensive case.
fn sign_transfer(context: &ChainContext) -> Transaction {
    let key = PrivateKey::generate();
    let sign_with_memo = |memo| {
        let operation =
            Operation::Transfer { recipient: key.get_public_key(), amount_cents: 1, memo };
        Transaction::create(&key, context.chain_id, Timestamp(0), operation)
    };
    let size_bytes = sign_with_memo(Vec::new()).get_size_bytes();
    sign_with_memo(vec![0; TRANSACTION_BYTES.saturating_sub(size_bytes)])
}

fn judge_cpu_capacity(
    capacity_bytes_per_s: u64,
    verification_time: Duration,
    core_count: usize,
    thread_count: usize,
) -> Finding {
    let transactions_per_s = (thread_count as f64 / verification_time.as_secs_f64())
        .min(core_count as f64 / (verification_time + OTHER_CPU_TIME).as_secs_f64());
    let subject = format!(
        "at {verification_time:.1?} per signature, {core_count} cores with {thread_count} \
         verification threads carry about"
    );
    let bytes_per_s = transactions_per_s * TRANSACTION_BYTES as f64;
    judge_rate("cpu_capacity", &subject, bytes_per_s, capacity_bytes_per_s)
}

/// Appends to `file`, and syncs each write as a validator does before a vote.
pub fn check_disk_capacity(context: &ChainContext, mut file: &File) -> io::Result<Finding> {
    // A file system may compress constant bytes.
    let mut bytes = vec![0_u8; WRITE_SAMPLE_BYTES];
    rand::fill(&mut bytes[..]);
    let duration = measure_median_duration(WRITE_SAMPLE_COUNT, || {
        file.write_all(&bytes).and_then(|()| file.sync_data())
    })?;
    let bytes_per_s = WRITE_SAMPLE_BYTES as f64 / duration.as_secs_f64();
    let capacity_bytes_per_s = context.parameters.get_capacity().burst_bytes_per_s;
    Ok(judge_rate("disk_capacity", "synced writes reach", bytes_per_s, capacity_bytes_per_s))
}

fn judge_rate(check: &str, subject: &str, bytes_per_s: f64, capacity_bytes_per_s: u64) -> Finding {
    let [mb_per_s, capacity_mb_per_s] =
        [bytes_per_s, capacity_bytes_per_s as f64].map(|it| it / 1e6);
    let required_mb_per_s = capacity_mb_per_s * HEADROOM_FACTOR;
    let message = format!(
        "{subject} {mb_per_s:.1} MB/s; the chain's capacity of {capacity_mb_per_s:.1} MB/s needs \
         {required_mb_per_s:.1}"
    );
    Severity::Warning.unless(mb_per_s >= required_mb_per_s).create_finding(check, message)
}

pub fn measure_median_duration<E>(
    sample_count: usize,
    mut run_sample: impl FnMut() -> Result<(), E>,
) -> Result<Duration, E> {
    let measure_sample = |_| {
        let start = Instant::now();
        run_sample().map(|()| start.elapsed())
    };
    let mut durations = (0..sample_count).map(measure_sample).collect::<Result<Vec<_>, E>>()?;
    Ok(*durations.select_nth_unstable(sample_count / 2).1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn too_few_cores_or_threads_or_slow_signatures_give_a_warning() {
        for (signature_us, core_count, thread_count, expected) in [
            (6, 4, 4, Severity::Ok),
            (6, 3, 3, Severity::Warning),
            (6, 32, 2, Severity::Warning),
            (18, 4, 4, Severity::Warning),
            (18, 8, 8, Severity::Ok),
        ] {
            let time = Duration::from_micros(signature_us);
            let finding = judge_cpu_capacity(64_000_000, time, core_count, thread_count);
            assert_eq!(finding.severity, expected, "{}", finding.message);
        }
    }
}
