//! CPU, memory and I/O figures from /proc.

use std::fs;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use dalton_network::TrafficCounters;
use dalton_simulator::history::ReferenceTime;
use dalton_simulator::plan::Plan;
use dalton_simulator::report::{Resources, update_maximum};
use dalton_testnet::Layout;
use dalton_types::ValidatorIndex;

use super::archives::measure_archives;
use super::directory::list_files;
use super::read_reference_clock;
use super::record_file::RecordReader;

pub(super) const USAGE_EXTENSION: &str = "usage";
/// `USER_HZ`, which is part of the Linux ABI.
pub(super) const TICKS_PER_SECOND: f64 = 100.0;
pub(super) const BYTES_PER_MB: f64 = 1e6;
/// The states of the host's processors, and their columns in /proc/stat.
pub(super) const HOST_STATES: [(&str, &[usize]); 5] =
    [("user", &[0, 1]), ("kernel", &[2, 5, 6]), ("disk", &[4]), ("idle", &[3]), ("stolen", &[7])];
/// The validator's threads that the report lists.
pub(super) const THREAD_NAMES: [&str; 11] = [
    "network",
    "protocol",
    "verification",
    "execution",
    "clients",
    "admission",
    "storage",
    "snapshot",
    "opening",
    "key-recovery",
    "ledger-reads",
];

/// Sums the numbers in `columns` of the line of `path` that starts with `prefix`.
fn read_columns(path: &str, prefix: &str, columns: &[usize]) -> Option<u64> {
    let text = fs::read_to_string(path).ok()?;
    let line = text.lines().find_map(|line| line.trim_start().strip_prefix(prefix))?;
    // The second column of /proc/self/stat is a name in parentheses, which can hold spaces.
    let fields: Vec<_> = line.rsplit(')').next()?.split_whitespace().collect();
    columns.iter().map(|&column| fields.get(column)?.parse::<u64>().ok()).sum()
}

/// Returns the nanoseconds that the threads of each name have run, and have waited for a CPU.
fn read_thread_times() -> Option<[[u64; 2]; THREAD_NAMES.len()]> {
    let mut times_ns = [[0; 2]; THREAD_NAMES.len()];
    for task in fs::read_dir("/proc/self/task").ok()?.flatten() {
        let read_file = |name| fs::read_to_string(task.path().join(name)).unwrap_or_default();
        let name = read_file("comm");
        if let Some(index) = THREAD_NAMES.iter().position(|prefix| name.starts_with(prefix)) {
            let statistics = read_file("schedstat");
            for (total_ns, field) in times_ns[index].iter_mut().zip(statistics.split_whitespace()) {
                *total_ns += field.parse::<u64>().ok()?;
            }
        }
    }
    Some(times_ns)
}

/// The counters of the calling process and of its host. Each is `None` without /proc.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Usage {
    pub(super) at: ReferenceTime,
    cpu_ticks: Option<u64>,
    peak_rss_kib: Option<u64>,
    written_bytes: Option<u64>,
    pub(super) host_ticks: [Option<u64>; HOST_STATES.len()],
    pub(super) thread_times_ns: Option<[[u64; 2]; THREAD_NAMES.len()]>,
    /// What a validator has sent to its peers, and to those in other regions.
    pub(super) sent_bytes: Option<u64>,
    wide_area_sent_bytes: Option<u64>,
    /// The space that a validator's data directory takes.
    disk_bytes: Option<u64>,
}

impl Usage {
    pub(super) fn read() -> Self {
        Self {
            at: read_reference_clock(),
            cpu_ticks: read_columns("/proc/self/stat", "", &[11, 12]),
            peak_rss_kib: read_columns("/proc/self/status", "VmHWM:", &[0]),
            written_bytes: read_columns("/proc/self/io", "write_bytes:", &[0]),
            host_ticks: HOST_STATES.map(|(_, columns)| read_columns("/proc/stat", "cpu ", columns)),
            thread_times_ns: read_thread_times(),
            sent_bytes: None,
            wide_area_sent_bytes: None,
            disk_bytes: None,
        }
    }

    fn get_host_busy_ticks(&self) -> Option<u64> {
        let [user, kernel, ..] = self.host_ticks;
        Some(user? + kernel?)
    }

    fn get_stolen_ticks(&self) -> Option<u64> {
        let [.., stolen] = self.host_ticks;
        stolen
    }

    pub(super) fn read_validator(
        plan: &Plan,
        index: ValidatorIndex,
        data_directory: &Path,
        traffic: &TrafficCounters,
    ) -> Self {
        let peers = plan.get_all().iter_indexes();
        let remote_peers = peers.clone().filter(|&peer| plan.is_wide_area(index, peer));
        Self {
            sent_bytes: Some(peers.map(|peer| traffic.get_sent_bytes(peer)).sum()),
            wide_area_sent_bytes: Some(remote_peers.map(|peer| traffic.get_sent_bytes(peer)).sum()),
            disk_bytes: Some(sum_disk_bytes(data_directory)),
            ..Self::read()
        }
    }
}

/// Skips what is deleted meanwhile.
fn sum_disk_bytes(directory: &Path) -> u64 {
    let measure_entry = |entry: fs::DirEntry| match entry.metadata() {
        Ok(metadata) if metadata.is_dir() => sum_disk_bytes(&entry.path()),
        metadata => metadata.map_or(0, |metadata| 512 * metadata.blocks()),
    };
    fs::read_dir(directory).into_iter().flatten().flatten().map(measure_entry).sum()
}

/// Compares the peaks of the last two quarters of `samples`, which ignores the sawtooth of pruning.
fn measure_disk(resources: &mut Resources, samples: &[Usage]) -> Option<()> {
    let find_peak_mb = |samples: &[Usage]| {
        Some(samples.iter().filter_map(|sample| sample.disk_bytes).max()? as f64 / BYTES_PER_MB)
    };
    update_maximum(&mut resources.validator_disk_max_mb, find_peak_mb(samples)?);
    let mut quarters = samples.rchunks((samples.len() / 4).max(1));
    let (last, previous) = (quarters.next()?, quarters.next()?);
    let duration_s = last.last()?.at.get_ms_since(previous.last()?.at) / 1e3;
    let growth_mb = find_peak_mb(last)? - find_peak_mb(previous)?;
    update_maximum(&mut resources.validator_disk_growth_mb_per_s, growth_mb / duration_s);
    Some(())
}

/// The growth is that of the peak during the second half of `samples`.
fn measure_memory(resources: &mut Resources, samples: &[Usage]) -> Option<()> {
    let get_peak_mb = |sample: &Usage| Some(sample.peak_rss_kib? as f64 * 1024.0 / BYTES_PER_MB);
    let peak_mb = get_peak_mb(samples.last()?)?;
    update_maximum(&mut resources.validator_rss_max_mb, peak_mb);
    let growth_mb = peak_mb - get_peak_mb(&samples[samples.len() / 2])?;
    update_maximum(&mut resources.validator_rss_growth_mb, growth_mb);
    Some(())
}

pub(super) fn compute_cpu_cores(spans: &[[Usage; 2]]) -> Option<f64> {
    compute_rate(spans, |usage| usage.cpu_ticks).map(|rate| rate / TICKS_PER_SECOND)
}

fn measure_threads(resources: &mut Resources, spans: &[[Usage; 2]]) {
    for (index, name) in THREAD_NAMES.into_iter().enumerate() {
        for (column, state) in ["cpu", "wait"].into_iter().enumerate() {
            let rate = compute_rate(spans, |usage| Some(usage.thread_times_ns?[index][column]));
            let figure = rate.map(|rate| (format!("thread_{name}_{state}_percent"), rate / 1e7));
            resources.thread_figures.extend(figure);
        }
    }
}

/// Returns the mean growth per second of a counter, over pairs of a first and a last sample.
pub(super) fn compute_rate(
    spans: &[[Usage; 2]],
    get_counter: impl Fn(&Usage) -> Option<u64>,
) -> Option<f64> {
    let (mut growth, mut duration_s) = (0, 0.0);
    for [first, last] in spans {
        growth += get_counter(last)?.saturating_sub(get_counter(first)?);
        duration_s += last.at.get_ms_since(first.at) / 1e3;
    }
    (duration_s > 0.0).then(|| growth as f64 / duration_s)
}

/// Returns the samples of each of the validator's processes.
pub(super) fn read_samples(layout: &Layout, validator: ValidatorIndex) -> Result<Vec<Vec<Usage>>> {
    let paths = list_files(&layout.get_validator_directory(validator), USAGE_EXTENSION)?;
    paths.iter().map(|path| RecordReader::open(path)?.collect()).collect()
}

/// Returns the figures of the validators and archives, as means over the time for which each ran in `measured`.
pub(super) fn measure_validators(
    layout: &Layout,
    measured: &Range<ReferenceTime>,
) -> Result<Resources> {
    let (mut resources, mut spans) = (Resources::default(), Vec::new());
    for validator in layout.iter_validators() {
        for mut samples in read_samples(layout, validator)? {
            measure_memory(&mut resources, &samples);
            samples.retain(|sample| measured.contains(&sample.at));
            measure_disk(&mut resources, &samples);
            spans.extend(samples.first().zip(samples.last()).map(|(&first, &last)| [first, last]));
        }
    }
    resources.validator_cpu_cores = compute_cpu_cores(&spans);
    resources.stolen_cpu_cores =
        compute_rate(&spans, Usage::get_stolen_ticks).map(|rate| rate / TICKS_PER_SECOND);
    measure_threads(&mut resources, &spans);
    let compute_mb_per_s = |spans: &[_], get_counter: fn(&Usage) -> _| {
        Some(compute_rate(spans, get_counter)? / BYTES_PER_MB)
    };
    resources.validator_written_mb_per_s = compute_mb_per_s(&spans, |usage| usage.written_bytes);
    resources.validator_sent_mb_per_s = compute_mb_per_s(&spans, |usage| usage.sent_bytes);
    resources.wide_area_sent_mb_per_s =
        compute_mb_per_s(&spans, |usage| usage.wide_area_sent_bytes);
    let sent_rates =
        spans.chunks(1).filter_map(|span| compute_mb_per_s(span, |usage| usage.sent_bytes));
    resources.validator_sent_max_mb_per_s = sent_rates.reduce(f64::max);
    measure_archives(&mut resources, layout, measured)?;
    Ok(resources)
}

/// Adds the figures from the runner's own samples at the ends of the measured period.
pub(super) fn measure_host(resources: &mut Resources, span: [Usage; 2]) {
    let get_rate =
        |get_counter: fn(&Usage) -> _, unit: f64| Some(compute_rate(&[span], get_counter)? / unit);
    resources.generator_cpu_cores = get_rate(|usage| usage.cpu_ticks, TICKS_PER_SECOND);
    resources.host_cpu_cores = get_rate(Usage::get_host_busy_ticks, TICKS_PER_SECOND);
}
