//! The execution of one block, as a value that another thread can run.

use std::sync::{Arc, Mutex};

type Work = Box<dyn FnOnce() + Send>;

/// Its result stays inside the state machine. Clones share the work, which runs once.
#[derive(Clone)]
pub struct ExecutionJob {
    work: Arc<Mutex<Option<Work>>>,
    pub transaction_count: usize,
}

impl ExecutionJob {
    pub fn new(transaction_count: usize, work: impl FnOnce() + Send + 'static) -> Self {
        Self { work: Arc::new(Mutex::new(Some(Box::new(work)))), transaction_count }
    }

    pub fn run_job(self) {
        let work = self.work.lock().expect("no holder of the lock panics").take();
        work.expect("an execution job runs once")()
    }
}

impl std::fmt::Debug for ExecutionJob {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "ExecutionJob({} transactions)", self.transaction_count)
    }
}
