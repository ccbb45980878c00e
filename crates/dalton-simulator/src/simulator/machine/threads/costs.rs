//! The cost table, in nanoseconds of a dedicated Zen 3 core, which has no AVX-512.
//!
//! [`get_unit_cost_ns`] prices the work that the production code counts itself, on any thread. The
//! constants price what each thread's driver does. `journal/cpu-model.md` has the calibration.

use dalton_types::work::{Work, read_work_counts};

/// For each thread that leaves a wait: the system calls, the context switch and the cold caches.
pub const WAKE_UP_NS: f64 = 50_000.0;

pub const PROTOCOL_ROUND_NS: f64 = 6_000.0;
pub const PROTOCOL_EVENT_NS: f64 = 2_000.0;
pub const PROTOCOL_SUBMISSION_NS: f64 = 8_000.0;
pub const PROTOCOL_ACTION_NS: f64 = 600.0;
/// For the copies and page faults of a received frame.
pub const PROTOCOL_FRAME_BYTE_NS: f64 = 1.0;

/// For one system call, which sends several packets to one peer.
pub const NETWORK_TRANSMIT_NS: f64 = 14_000.0;
/// For the consecutive packets of one peer, which the kernel joins.
pub const NETWORK_BURST_NS: f64 = 4_000.0;
pub const NETWORK_PACKET_NS: f64 = 900.0;
pub const NETWORK_BYTE_NS: f64 = 0.4;
pub const NETWORK_FRAME_NS: f64 = 300.0;

pub const STORAGE_BYTE_NS: f64 = 1.0;

pub const EXECUTION_TRANSACTION_NS: f64 = 600.0;

pub const CLIENTS_SUBMISSION_NS: f64 = 5_000.0;
pub const CLIENTS_PROOF_NS: f64 = 3_000.0;
/// For the lookup of each committed transaction among the awaited ones.
pub const CLIENTS_ENTRY_NS: f64 = 30.0;

pub const OPENING_PAIRING_NS: f64 = 800_000.0;

fn get_unit_cost_ns(work: Work) -> f64 {
    match work {
        Work::Sha256Messages => 100.0,
        Work::Sha256Bytes => 1.2,
        Work::Blake3Bytes => 0.6,
        Work::EncodedBytes => 0.6,
        Work::DecodedBytes => 0.2,
        Work::DecodedTransactions => 150.0,
        Work::BatchIdComparisons => 22.0,
        Work::BatchIdTests => 20.0,
        Work::CreatedSignatures => 7_500.0,
        Work::SignatureGroups => 17_000.0,
        Work::VerifiedSignatures => 8_000.0,
        Work::VerifiedKeys => 7_000.0,
    }
}

/// Returns the result of `run` and the cost of the work that it has counted.
pub fn measure_cost<T>(run: impl FnOnce() -> T) -> (T, f64) {
    let before = read_work_counts();
    let result = run();
    let after = read_work_counts();
    let get_cost_ns = |&work: &Work| {
        (after[work as usize] - before[work as usize]) as f64 * get_unit_cost_ns(work)
    };
    (result, Work::ALL.iter().map(get_cost_ns).sum())
}
