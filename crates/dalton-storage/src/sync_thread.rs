//! A thread that runs one sync at a time, so that its owner can stop waiting for a slow one.

use std::sync::mpsc::{Sender, channel};
use std::thread;
use std::time::Duration;

use crate::StorageConfig;
use crate::error::{IoContext, Result};

pub type SyncJob = Box<dyn FnOnce() -> Result<()> + Send>;

/// The thread ends when this is dropped.
pub struct SyncThread(Sender<(SyncJob, Sender<Result<()>>)>);

impl SyncThread {
    pub fn start(config: &StorageConfig) -> Result<Self> {
        let (sender, jobs) = channel();
        let (sync_thread, initialize_thread) = (Self(sender), config.initialize_thread);
        let result = thread::Builder::new().name("storage-sync".to_owned()).spawn(move || {
            initialize_thread();
            for (run_sync, result_sender) in jobs {
                let _ = result_sender.send(run_sync());
            }
        });
        result.map(|_| sync_thread).add_context("start a thread for", &config.directory)
    }

    /// Runs `first`, and calls `run_second` once that has succeeded or `max_delay` has passed.
    pub fn run_staggered(
        &self,
        first: SyncJob,
        max_delay: Duration,
        run_second: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        let (sender, first_result) = channel();
        self.0.send((first, sender)).expect("a sync does not panic");
        match first_result.recv_timeout(max_delay) {
            Ok(result) => result.and_then(|()| run_second()),
            Err(_) => run_second().and(first_result.recv().expect("a sync does not panic")),
        }
    }
}

#[cfg(test)]
mod tests {
    use dalton_types::ValidatorIndex;
    use dalton_types::testing::TestChain;

    use super::*;
    use crate::StorageError;

    #[test]
    fn the_second_sync_waits_for_the_first_only_until_max_delay() {
        let config = StorageConfig::new("", TestChain::new(&[1], 1).context, ValidatorIndex(0));
        let sync_thread = SyncThread::start(&config).unwrap();
        let first = Box::new(|| Err(StorageError::Closed));
        let result =
            sync_thread.run_staggered(first, Duration::MAX, || panic!("the first has failed"));
        assert!(result.is_err());

        let (sender, second_started) = channel();
        let first = Box::new(move || {
            second_started.recv_timeout(Duration::from_secs(60)).unwrap();
            Err(StorageError::Closed)
        });
        let run_second = || {
            sender.send(()).unwrap();
            Ok(())
        };
        assert!(sync_thread.run_staggered(first, Duration::from_millis(1), run_second).is_err());
    }
}
