//! The queues between a validator's threads, and what the workers do with their items.
//!
//! Nothing here blocks, does I/O or reads a clock. The node adds threads and locks, and the
//! simulator's CPU model adds virtual ones.

mod admission;
mod close_deadlines;
mod input_queues;
mod send_buffer;
mod verification;

pub use admission::{
    AdmissionQueue, Allowance, FlushDeadline, Submission, SubmissionContext, Verifier, WaitingBid,
    sum_submission_bytes,
};
pub use close_deadlines::CloseDeadlines;
pub use input_queues::{InputQueues, Round, is_overload_refusal};
pub use send_buffer::{OutboundFrame, SendBuffer};
pub use verification::{SharedSignatureCache, verify_batches};
