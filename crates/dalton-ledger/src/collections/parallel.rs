//! Spreads a pass over a large collection across the cores.

use std::ops::Range;
use std::sync::Mutex;
use std::thread;

/// Fewer elements take less time than the start of a thread.
const MIN_ELEMENTS_PER_THREAD: usize = 1 << 14;

/// Returns the number of threads for a pass over `element_count` elements.
pub(crate) fn select_thread_count(element_count: usize) -> usize {
    match element_count / MIN_ELEMENTS_PER_THREAD {
        0 | 1 => 1,
        max_count => thread::available_parallelism().map_or(1, usize::from).min(max_count),
    }
}

/// Returns the results of `run_task` in the order of `tasks`. The caller is one of the
/// `thread_count` threads, so a thread limit only makes it slower.
pub(crate) fn map_tasks<T, R: Send>(
    thread_count: usize,
    tasks: impl Iterator<Item = T> + Send,
    run_task: impl Fn(T) -> R + Sync,
) -> Vec<R> {
    let tasks = Mutex::new(tasks.enumerate());
    let run_tasks = || {
        let take_task = || tasks.lock().expect("no holder of the lock panics").next();
        Vec::from_iter(std::iter::from_fn(take_task).map(|(index, task)| (index, run_task(task))))
    };
    let mut results = thread::scope(|scope| {
        let start_thread = |_| thread::Builder::new().spawn_scoped(scope, run_tasks).ok();
        let threads = Vec::from_iter((1..thread_count).filter_map(start_thread));
        let mut results = run_tasks();
        results.extend(threads.into_iter().flat_map(|it| it.join().expect("no task panics")));
        results
    });
    results.sort_unstable_by_key(|&(index, _)| index);
    results.into_iter().map(|(_, result)| result).collect()
}

/// Divides the indexes below `length` into one range per thread, and returns the results in order.
pub(crate) fn map_ranges<R: Send>(
    length: u32,
    visit_range: impl Fn(Range<u32>) -> R + Sync,
) -> Vec<R> {
    let thread_count = select_thread_count(length as usize);
    let get_start = |index| (u64::from(length) * index as u64 / thread_count as u64) as u32;
    map_tasks(thread_count, 0..thread_count, |it| visit_range(get_start(it)..get_start(it + 1)))
}
