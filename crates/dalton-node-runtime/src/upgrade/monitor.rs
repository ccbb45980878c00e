//! The thread that tells the validator which release is staged and intact.

use std::os::unix::fs::MetadataExt;
use std::time::{Duration, Instant};

use dalton_types::Release;

use super::store::{STAGED_LINK, StoredBinary};
use super::{ReleaseStore, get_running_release};
use crate::NodeError;
use crate::mailbox::Poll;
use crate::threads::{ThreadGroup, ThreadPriority};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// Finds damage that leaves the metadata as it is, and keeps the binary in the page cache.
const VERIFICATION_INTERVAL: Duration = Duration::from_secs(60);

pub fn start_release_monitor(
    threads: &mut ThreadGroup,
    store: ReleaseStore,
    report_release: impl Fn(Option<Release>) + Send + 'static,
) -> Result<(), NodeError> {
    let timer = threads.create_mailbox::<()>();
    threads.spawn_thread("releases", ThreadPriority::Low, move || {
        let (mut verified_state, mut verified_at) = (None, Instant::now());
        loop {
            let binary = store.find_binary(STAGED_LINK);
            let metadata = binary.as_ref().and_then(|binary| binary.path.metadata().ok());
            let state = Some((binary.clone(), metadata.map(|it| (it.ctime(), it.ctime_nsec()))));
            if state != verified_state || verified_at.elapsed() >= VERIFICATION_INTERVAL {
                (verified_state, verified_at) = (state, Instant::now());
                let release = binary.and_then(|binary| prepare_binary(&store, &binary));
                report_release(release);
            }
            let deadline = Instant::now() + POLL_INTERVAL;
            let poll_timer = |(): &mut ()| match Instant::now() >= deadline {
                true => Poll::Ready(()),
                false => Poll::Pending(Some(deadline)),
            };
            if timer.wait_for_work(poll_timer).is_none() {
                return Ok(());
            }
        }
    })
}

/// Returns the release of `binary` if the node can switch to it.
fn prepare_binary(store: &ReleaseStore, binary: &StoredBinary) -> Option<Release> {
    let result = binary.verify_file();
    result.inspect_err(|error| tracing::error!(%error, "withdrawing the staged release")).ok()?;
    if binary.release > get_running_release()
        && let Err(error) = store.retain_running_binary()
    {
        tracing::warn!(%error, "do not install the staged release before the switch");
    }
    Some(binary.release)
}
