//! Random histories of the sources: steps, slews, wrong times at boot, restarts and false error bounds.

use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use crate::machine::{Behavior, HOUR, MILLISECOND, SECOND};
use crate::simulation::{Mesh, to_validator};

const STAKE_DISTRIBUTIONS: [&[u64]; 6] =
    [&[1; 4], &[1; 4], &[1; 5], &[1; 7], &[1; 10], &[30, 25, 9, 9, 8, 7, 7, 5]];
/// With the drift between two corrections of the source, its error stays within 20 ms.
const MAX_REPAIRED_ERROR_NS: i64 = 19_700_000;
const CONVERGENCE_TIMEOUT_NS: i64 = 10 * SECOND;
const MAX_ERROR_MS: i64 = 50;
/// The longest link proves no smaller offset: 163 ms of delay, and 90 ms between capped clocks.
const MAX_SPREAD_MS: i64 = 260;

#[derive(Clone, Copy)]
struct Slew {
    target_error_ns: i64,
    ns_per_ms: i64,
}

struct History {
    mesh: Mesh,
    stakes: &'static [u64],
    rng: SmallRng,
    slews: Vec<Option<Slew>>,
    /// At most `f` stake. Each of these validators lies, or stops for good at a random time.
    faulty_indexes: Vec<usize>,
    /// The source of this validator is always within 20 ms, and states a true error bound.
    accurate_index: Option<usize>,
}

impl History {
    fn new(seed: u64, has_liars: bool) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let stakes = *STAKE_DISTRIBUTIONS.choose(&mut rng).unwrap();
        let mut mesh = Mesh::new(stakes, seed).with_sources(1, 50);
        if let Some(delay_ms) = *[None, None, Some(1), Some(80)].choose(&mut rng).unwrap() {
            mesh.network.change_paths(|_, _, path| path.delay_ns = delay_ms * MILLISECOND);
        }
        mesh.machines.iter_mut().for_each(|machine| machine.discipline_interval_ns = 4 * SECOND);
        // The first block sets the drift start, whose age determines the drift bound.
        let mut mesh = mesh.start_all();
        mesh.run_for(2 * SECOND);
        for machine in &mut mesh.machines {
            machine.clock = None;
            machine.calibration.take_if(|_| rng.random());
        }
        mesh.run_for(3 * SECOND);
        mesh.now_ns += [0, 0, HOUR / 3, 720 * HOUR].choose(&mut rng).unwrap();

        let mut indexes = Vec::from_iter(0..stakes.len());
        indexes.shuffle(&mut rng);
        let accurate_index = indexes.pop().filter(|_| rng.random());
        let mut spare_stake = (stakes.iter().sum::<u64>() - 1) / 3;
        indexes.retain(|&index| {
            let is_faulty = stakes[index] <= spare_stake && rng.random_bool(0.4);
            spare_stake -= if is_faulty { stakes[index] } else { 0 };
            is_faulty
        });
        let slews = vec![None; stakes.len()];
        let mut history =
            Self { mesh, stakes, rng, slews, faulty_indexes: indexes, accurate_index };
        for index in history.faulty_indexes.clone() {
            if has_liars && history.rng.random() {
                history.mesh.machines[index].behavior = history.draw_behavior();
            }
        }
        history
    }

    fn draw_behavior(&mut self) -> Behavior {
        let (shift_ns, count) = (self.draw_error_ns(), self.mesh.machines.len());
        let behaviors = [
            Behavior::Shifted(0),
            Behavior::Shifted(shift_ns),
            Behavior::ShiftedAndDrifting(shift_ns),
            Behavior::Equivocating,
            Behavior::SelectivelyEquivocating(count / 2),
            Behavior::Mirroring { victim_count: count / 2 },
        ];
        *behaviors.choose(&mut self.rng).unwrap()
    }

    /// The magnitude is log-uniform, from 10 ms to 1 s or to 3 hours.
    fn draw_error_ns(&mut self) -> i64 {
        let max_exponent = if self.rng.random() { 9.0 } else { 13.0 };
        let magnitude_ns = 10_f64.powf(self.rng.random_range(7.0..max_exponent)) as i64;
        if self.rng.random() { magnitude_ns } else { -magnitude_ns }
    }

    fn draw_repaired_error_ns(&mut self) -> i64 {
        let error_ns = self.rng.random_range(-MAX_REPAIRED_ERROR_NS..=MAX_REPAIRED_ERROR_NS);
        if self.rng.random() { error_ns } else { error_ns.signum() * MAX_REPAIRED_ERROR_NS }
    }

    fn draw_indexes(&mut self) -> Vec<usize> {
        let probability = *[0.25, 0.5, 1.0].choose(&mut self.rng).unwrap();
        (0..self.mesh.machines.len()).filter(|_| self.rng.random_bool(probability)).collect()
    }

    /// Steps or slews a source to `target_error_ns`, and draws the error bound that it states.
    fn move_source(&mut self, index: usize, target_error_ns: i64, may_slew: bool) {
        let machine = &mut self.mesh.machines[index];
        if self.accurate_index == Some(index) {
            return;
        }
        machine.stated_error_ns =
            *[None, Some(MILLISECOND), Some(16 * SECOND)].choose(&mut self.rng).unwrap();
        let ns_per_ms = *[500, 3000, 15_000, 83_333].choose(&mut self.rng).unwrap();
        let duration_ms = (target_error_ns - machine.source_error_ns).abs() / ns_per_ms;
        self.slews[index] = (may_slew && duration_ms < 60_000 && self.rng.random())
            .then_some(Slew { target_error_ns, ns_per_ms });
        if self.slews[index].is_none() {
            machine.source_error_ns = target_error_ns;
        }
    }

    fn run_for(&mut self, duration_ns: i64) {
        for _ in 0..duration_ns / MILLISECOND {
            for (machine, slew) in self.mesh.machines.iter_mut().zip(&mut self.slews) {
                let Some(Slew { target_error_ns, ns_per_ms }) = *slew else { continue };
                let remaining_ns = target_error_ns - machine.source_error_ns;
                machine.source_error_ns += remaining_ns.clamp(-ns_per_ms, ns_per_ms);
                slew.take_if(|_| remaining_ns == 0);
            }
            self.mesh.is_committing = self.mesh.has_signing_quorum();
            self.mesh.run_for(MILLISECOND);
        }
    }

    fn run_random_interval(&mut self) {
        let max_duration_ms = *[1, 300, 3000, 12_000].choose(&mut self.rng).unwrap();
        let duration_ms = self.rng.random_range(0..max_duration_ms);
        self.run_for(duration_ms * MILLISECOND);
        self.print_state();
    }

    fn print_state(&self) {
        if std::env::var_os("HISTORY_TRACE").is_none() {
            return;
        }
        print!("{:9} ms", self.mesh.now_ns % HOUR / MILLISECOND);
        for machine in &self.mesh.machines {
            let clock = machine.clock.as_ref().map_or("down".to_owned(), |clock| {
                let error_ms = machine.read_error_ns(self.mesh.now_ns) / MILLISECOND;
                let signing = if clock.is_synchronized() { "" } else { " unsynchronized" };
                let cap = if clock.is_cap_lifted() { " lifted" } else { "" };
                format!("{error_ms}{signing}{cap}")
            });
            let bound_ms = machine.read_clocks(self.mesh.now_ns).source_error_bound_ns / 1_000_000;
            let role = if machine.behavior == Behavior::Honest { "" } else { "liar " };
            print!(" | {role}{}±{bound_ms}: {clock}", machine.source_error_ns / MILLISECOND);
        }
        println!(" | penalized {:?}", self.mesh.list_penalized());
    }

    fn start_process(&mut self, index: usize) {
        if self.rng.random() {
            self.mesh.machines[index].reset_uptime(self.mesh.now_ns);
        }
        self.mesh.start_process(index);
        let committed = self.mesh.ledger.get_clock_state(to_validator(index));
        self.mesh.machines[index].get_running_clock().unwrap().set_committed_state(committed);
    }

    /// Gives random sources a common error, with or without an error of their own.
    fn break_sources(&mut self, may_slew: bool) {
        let common_error_ns = self.draw_error_ns();
        for index in self.draw_indexes() {
            let own_error_ns = match self.rng.random_range(0..5) {
                0 => self.draw_error_ns(),
                1 => 2 * self.draw_repaired_error_ns(),
                _ => self.draw_repaired_error_ns(),
            };
            self.move_source(index, common_error_ns + own_error_ns, may_slew);
        }
    }

    fn repair_sources(&mut self, indexes: Vec<usize>, error_factor: i64) {
        for index in indexes {
            let error_ns = error_factor * self.draw_repaired_error_ns();
            self.move_source(index, error_ns, true);
            self.run_random_interval();
        }
    }

    fn start_stopped_processes(&mut self) {
        let mut indexes = Vec::from_iter(0..self.mesh.machines.len());
        indexes.shuffle(&mut self.rng);
        for index in indexes {
            if self.mesh.machines[index].clock.is_none() && !self.mesh.machines[index].is_paused {
                self.start_process(index);
                self.run_random_interval();
            }
        }
    }

    /// Ends with constant sources, and with every validator running that is not faulty.
    fn run_faults(&mut self) {
        self.break_sources(false);
        self.start_stopped_processes();
        for _ in 0..self.rng.random_range(1..10) {
            let indexes = self.draw_indexes();
            match self.rng.random_range(0..7) {
                0 | 1 => self.break_sources(true),
                2 => {
                    let error_factor = self.rng.random_range(1..=2);
                    self.repair_sources(indexes, error_factor);
                }
                3 => indexes.into_iter().for_each(|index| self.mesh.machines[index].clock = None),
                4 => {
                    for index in indexes {
                        if !self.mesh.machines[index].is_paused {
                            self.start_process(index);
                        }
                    }
                }
                5 => self.start_stopped_processes(),
                _ => {
                    for &index in &self.faulty_indexes {
                        let machine = &mut self.mesh.machines[index];
                        if machine.behavior == Behavior::Honest {
                            (machine.clock, machine.is_paused) = (None, true);
                        }
                    }
                }
            }
            self.run_random_interval();
        }
    }

    fn finish_changes(&mut self) {
        self.start_stopped_processes();
        while self.slews.iter().any(Option::is_some) {
            self.run_for(100 * MILLISECOND);
        }
        self.print_state();
    }

    fn count_honest_penalties(&self) -> u64 {
        let standings = self.mesh.ledger.list_standings().into_iter().zip(&self.mesh.machines);
        let honest = standings.filter(|(_, machine)| machine.behavior == Behavior::Honest);
        honest.map(|(standing, _)| standing.penalty_count).sum()
    }

    /// Returns the largest result of `measure_ms` over the 20 s after the convergence timeout, in
    /// which every honest validator must sign.
    fn measure_settled_clocks(&mut self, measure_ms: fn(&Self) -> i64) -> Result<i64, String> {
        self.run_for(CONVERGENCE_TIMEOUT_NS);
        self.print_state();
        let mut max_ms = 0;
        for _ in 0..400 {
            if !self.mesh.are_honest_synchronized() {
                return Err("recovery: an honest validator signs nothing".to_owned());
            }
            max_ms = max_ms.max(measure_ms(self));
            self.run_for(50 * MILLISECOND);
        }
        self.print_state();
        Ok(max_ms)
    }

    /// Returns the error and the stake of each honest clock that may sign, in ascending order of error.
    fn list_errors_ns(&self) -> Vec<(i64, u64)> {
        let errors_ns = self.mesh.machines.iter().map(|it| it.get_error_ns(self.mesh.now_ns));
        let mut errors_ns: Vec<_> = (errors_ns.zip(self.stakes))
            .filter_map(|(error_ns, &stake)| Some((error_ns?, stake)))
            .collect();
        errors_ns.sort_unstable();
        errors_ns
    }

    fn measure_error_ms(&self) -> i64 {
        let errors_ns = self.list_errors_ns().into_iter().map(|(error_ns, _)| error_ns.abs());
        errors_ns.max().unwrap() / MILLISECOND + 1
    }

    /// Returns the smallest spread of the clocks of a quorum.
    fn measure_quorum_spread_ms(&self) -> i64 {
        let (errors_ns, total_stake) = (self.list_errors_ns(), self.stakes.iter().sum::<u64>());
        let spreads_ns = (0..errors_ns.len()).filter_map(|first| {
            let mut stake = 0;
            let last = errors_ns[first..].iter().find(|(_, own_stake)| {
                stake += own_stake;
                3 * stake > 2 * total_stake
            });
            Some(last?.0 - errors_ns[first].0)
        });
        spreads_ns.min().unwrap() / MILLISECOND
    }
}

fn check_repaired_history(seed: u64) -> Result<(), String> {
    let mut history = History::new(seed, true);
    history.run_faults();
    let mut indexes = Vec::from_iter(0..history.mesh.machines.len());
    indexes.shuffle(&mut history.rng);
    indexes.retain(|&index| history.mesh.machines[index].behavior == Behavior::Honest);
    history.repair_sources(indexes, 1);
    history.finish_changes();
    let error_ms = history.measure_settled_clocks(History::measure_error_ms)?;
    if error_ms > MAX_ERROR_MS {
        return Err(format!("time_accuracy: a corrected clock is {error_ms} ms off"));
    }
    let penalty_count = history.count_honest_penalties();
    history.run_for(15 * SECOND);
    if history.count_honest_penalties() > penalty_count {
        return Err("no_false_penalty: a validator is penalized after the repair".to_owned());
    }
    // Liars and wrong sources together can be a majority against it.
    let has_liars = history.mesh.machines.iter().any(|it| it.behavior != Behavior::Honest);
    let penalized_indexes = history.mesh.list_penalized();
    match history.accurate_index.filter(|index| !has_liars && penalized_indexes.contains(index)) {
        Some(index) => Err(format!("no_false_penalty: accurate validator {index} is penalized")),
        None => Ok(()),
    }
}

fn check_unrepaired_history(seed: u64) -> Result<(), String> {
    let mut history = History::new(seed, false);
    history.run_faults();
    history.finish_changes();
    let spread_ms = history.measure_settled_clocks(History::measure_quorum_spread_ms)?;
    if spread_ms > MAX_SPREAD_MS {
        return Err(format!("recovery: the clocks of every quorum are {spread_ms} ms apart"));
    }
    Ok(())
}

/// Checks the seeds in `HISTORY_SEEDS`, which has the form `FIRST..END`, or else the first 1,000.
fn assert_seeds_pass(check_seed: fn(u64) -> Result<(), String>) {
    let seeds = std::env::var("HISTORY_SEEDS").unwrap_or_else(|_| "0..1000".to_owned());
    let (first, end) = seeds.split_once("..").expect("HISTORY_SEEDS must be FIRST..END");
    let (next_seed, end) = (AtomicU64::new(first.parse().unwrap()), end.parse().unwrap());
    let failures = Mutex::new(Vec::new());
    std::thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| {
                let seeds = std::iter::repeat_with(|| next_seed.fetch_add(1, Ordering::Relaxed));
                for seed in seeds.take_while(|&seed| seed < end) {
                    if let Err(failure) = check_seed(seed) {
                        failures.lock().unwrap().push(format!("seed={seed}: {failure}"));
                    }
                }
            });
        }
    });
    let failures = failures.into_inner().unwrap();
    assert!(failures.is_empty(), "{} seeds fail:\n{}", failures.len(), failures.join("\n"));
}

#[test]
fn clocks_are_accurate_10_s_after_the_repair_of_any_source_history() {
    assert_seeds_pass(check_repaired_history);
}

#[test]
fn connected_clocks_agree_10_s_after_any_source_history() {
    assert_seeds_pass(check_unrepaired_history);
}

/// On a chain whose drift start is old, the clocks that are far ahead of the last block sign nothing
/// while the others may be attesting.
#[test]
fn clocks_join_a_majority_that_signs_nothing() {
    [971, 51_630, 53_457, 54_938].into_iter().try_for_each(check_unrepaired_history).unwrap();
}

#[test]
fn no_clock_steps_to_a_later_source_while_commits_wait_for_the_last_block() {
    [54_571, 104_885].into_iter().try_for_each(check_unrepaired_history).unwrap();
}

/// Five of seven clocks agree outside of the trimmed range of the sources.
#[test]
fn accurate_validator_joins_a_quorum_that_agrees_without_it() {
    check_repaired_history(66_652).unwrap();
}

/// Two wrong sources and that disagreement would lift the undisciplined caps. Those clocks would stay
/// 800 ms off, where the disciplined one cannot follow them.
#[test]
fn repair_ends_the_disagreement_with_a_stopped_validator() {
    check_repaired_history(74_191).unwrap();
}

#[test]
fn backward_step_that_a_quorum_of_sources_has_made_is_never_reverted() {
    check_repaired_history(201_810).unwrap();
}

/// The wrong source is at the limit of what the links prove, so the caps end 25 s after its last change.
/// Each clock then steps at its own next evaluation.
#[test]
fn late_common_step_splits_the_clocks_for_at_most_one_evaluation_interval() {
    let mut history = History::new(109_223, false);
    history.run_faults();
    history.finish_changes();
    history.run_for(CONVERGENCE_TIMEOUT_NS);
    let mut split_ms = 0;
    for _ in 0..1200 {
        history.run_for(50 * MILLISECOND);
        assert!(history.mesh.are_honest_synchronized());
        split_ms += 50 * i64::from(history.measure_quorum_spread_ms() > MAX_SPREAD_MS);
    }
    assert!(split_ms <= 1000, "the clocks of every quorum were apart for {split_ms} ms");
}
