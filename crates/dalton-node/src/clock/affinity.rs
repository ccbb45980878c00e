//! The CPUs on which the close threads wait. Only Linux has an affinity per thread.

#[cfg(target_os = "linux")]
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

const MAX_THREAD_COUNT: usize = 4;

/// Returns one to [`MAX_THREAD_COUNT`] disjoint sets that together hold `cpus`.
pub fn partition_cpus(cpus: Vec<usize>) -> Vec<Vec<usize>> {
    let set_count = cpus.len().clamp(1, MAX_THREAD_COUNT);
    let select_cpus = |index| cpus.iter().copied().skip(index).step_by(set_count).collect();
    (0..set_count).map(select_cpus).collect()
}

/// Returns no CPU if they are unknown.
#[cfg(target_os = "linux")]
pub fn list_allowed_cpus() -> Vec<usize> {
    let allowed = sched_getaffinity(None).unwrap_or_default();
    (0..CpuSet::MAX_CPU).filter(|&cpu| allowed.is_set(cpu)).collect()
}

/// Confines the calling thread to `cpus`, if the system allows that.
#[cfg(target_os = "linux")]
pub fn restrict_thread(cpus: &[usize]) {
    let mut set = CpuSet::new();
    cpus.iter().for_each(|&cpu| set.set(cpu));
    if let Err(error) = sched_setaffinity(None, &set) {
        tracing::debug!(%error, ?cpus, "cannot set the CPU affinity of a close thread");
    }
}

#[cfg(not(target_os = "linux"))]
pub fn list_allowed_cpus() -> Vec<usize> {
    Vec::new()
}

#[cfg(not(target_os = "linux"))]
pub fn restrict_thread(_: &[usize]) {}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn threads_get_disjoint_subsets_of_the_allowed_cpus() {
        assert_eq!(partition_cpus(Vec::new()), [[0; 0]]);
        assert_eq!(partition_cpus(vec![7]), [[7]]);
        assert_eq!(partition_cpus(vec![2, 3, 5, 8, 70]), [&[2, 70][..], &[3], &[5], &[8]]);
    }
}
