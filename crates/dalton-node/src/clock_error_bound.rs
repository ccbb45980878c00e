//! The kernel's bound on the error of the system clock.
//!
//! A time daemon sets `maxerror` at each discipline. The kernel adds 500 µs to it once per second,
//! and sets it to 16 s when the clock is stepped. `timedatectl` and `time-sync.target` accept any
//! value below those 16 s, so they say nothing about accuracy.

use std::cell::Cell;
use std::io;
use std::time::{Duration, SystemTime};

/// What the kernel may not have added yet in the current second.
const PENDING_GROWTH: Duration = Duration::from_micros(500);
const CACHE_LIFETIME: Duration = Duration::from_millis(10);

/// Reads `maxerror` with `adjtimex(2)`, which needs no capability.
#[allow(unsafe_code, reason = "neither nix nor rustix wraps adjtimex")]
pub(crate) fn read_error_bound() -> io::Result<Duration> {
    // SAFETY: `timex` holds only integers, so all zeros is a valid value.
    let mut timex: libc::timex = unsafe { std::mem::zeroed() };
    // SAFETY: the pointer is valid for the call. With `modes` zero, the call changes no clock.
    if unsafe { libc::adjtimex(&raw mut timex) } == -1 {
        return Err(io::Error::last_os_error());
    }
    let max_error_us = u64::try_from(timex.maxerror).map_err(io::Error::other)?;
    Ok(Duration::from_micros(max_error_us) + PENDING_GROWTH)
}

/// Returns `u64::MAX` if the system call fails. The cache expires by `system_time`, so that a step
/// of the clock in either direction invalidates it.
pub(crate) fn read_cached_error_bound_ns(system_time: SystemTime) -> u64 {
    thread_local!(static CACHE: Cell<Option<(SystemTime, u64)>> = const { Cell::new(None) });
    if let Some((read_at, bound_ns)) = CACHE.get()
        && system_time.duration_since(read_at).is_ok_and(|age| age < CACHE_LIFETIME)
    {
        return bound_ns;
    }
    let bound = read_error_bound().unwrap_or(Duration::MAX);
    let bound_ns = u64::try_from(bound.as_nanos()).unwrap_or(u64::MAX);
    CACHE.set(Some((system_time, bound_ns)));
    bound_ns
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_unprivileged_process_reads_a_bound_within_the_range_of_the_kernel() {
        let bound = Duration::from_nanos(read_cached_error_bound_ns(SystemTime::now()));
        assert!((PENDING_GROWTH..=Duration::from_secs(16) + PENDING_GROWTH).contains(&bound));
    }
}
