//! The rows of the table of where the time goes that come from /proc.

use std::collections::BTreeMap;

use anyhow::Result;
use dalton_simulator::report::{TimeTable, UsageRow};
use dalton_testnet::Layout;

use super::usage::{
    BYTES_PER_MB, HOST_STATES, THREAD_NAMES, TICKS_PER_SECOND, Usage, compute_rate, read_samples,
};

type GetCounter = Box<dyn Fn(&Usage) -> Option<u64>>;

/// Returns each row's name, its counter, and the growth per second that is one unit.
fn list_counters() -> Vec<(String, GetCounter, f64)> {
    let mut counters: Vec<(String, GetCounter, f64)> = Vec::new();
    for (index, (name, _)) in HOST_STATES.into_iter().enumerate() {
        let get_ticks = move |usage: &Usage| usage.host_ticks[index];
        counters.push((format!("host_{name}"), Box::new(get_ticks), TICKS_PER_SECOND));
    }
    for (index, name) in THREAD_NAMES.into_iter().enumerate() {
        for (column, state) in ["", "_wait"].into_iter().enumerate() {
            let get_ns = move |usage: &Usage| Some(usage.thread_times_ns?[index][column]);
            counters.push((format!("thread_{name}{state}"), Box::new(get_ns), 1e9));
        }
    }
    counters.push(("sent_mb_per_s".to_owned(), Box::new(|usage| usage.sent_bytes), BYTES_PER_MB));
    counters
}

pub(super) fn add_usage_rows(tables: &mut [TimeTable], layout: &Layout) -> Result<()> {
    let logs = layout.iter_validators().map(|index| Ok((index, read_samples(layout, index)?)));
    let logs: BTreeMap<_, _> = logs.collect::<Result<_>>()?;
    for table in tables {
        let is_in_periods = |usage: &Usage| table.periods.iter().any(|it| it.contains(&usage.at));
        let list_spans = |processes: &[Vec<Usage>]| -> Vec<[Usage; 2]> {
            let spans = processes.iter().flat_map(|samples| samples.array_windows().copied());
            spans.filter(|span: &[Usage; 2]| span.iter().all(is_in_periods)).collect()
        };
        let spans: Vec<_> = logs.iter().map(|(&index, log)| (index, list_spans(log))).collect();
        for (name, get_counter, unit) in list_counters() {
            let rates: BTreeMap<_, _> = (spans.iter())
                .filter_map(|(index, spans)| {
                    Some((index, compute_rate(spans, &get_counter)? / unit))
                })
                .collect();
            let Some(max) = rates.values().copied().reduce(f64::max) else { continue };
            let mean = rates.values().sum::<f64>() / rates.len() as f64;
            let last = table.last_validators.iter().map(|it| rates.get(&it.validator).copied());
            table.usage.push(UsageRow { name, mean, max, last_validators: last.collect() });
        }
    }
    Ok(())
}
