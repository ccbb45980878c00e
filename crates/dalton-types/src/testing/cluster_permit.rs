//! Limits the number of tests of one process that run validators at the same time.
//!
//! The test runner starts one test per core, but all their validators sync to one disk.

use std::sync::{Condvar, Mutex};

const MAX_CONCURRENT_TESTS: usize = 8;

static PERMIT_COUNT: Mutex<usize> = Mutex::new(MAX_CONCURRENT_TESTS);
static PERMIT_RELEASED: Condvar = Condvar::new();

struct Permit;

impl Permit {
    fn acquire_permit() -> Self {
        let permit_count = PERMIT_COUNT.lock().unwrap();
        *PERMIT_RELEASED.wait_while(permit_count, |count| *count == 0).unwrap() -= 1;
        Self
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        *PERMIT_COUNT.lock().unwrap() += 1;
        PERMIT_RELEASED.notify_one();
    }
}

/// Blocks until the calling test may run validators. Its thread holds the permit until it exits, so
/// a test with several clusters cannot deadlock.
pub fn acquire_cluster_permit() {
    thread_local!(static PERMIT: Permit = Permit::acquire_permit());
    PERMIT.with(|_| ());
}
