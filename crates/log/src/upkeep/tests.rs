//! The controller on a model of a node: a seeded load, a log, and rounds on a thread of some speed.

use std::time::Instant;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::*;

const MIB: f64 = (1 << 20) as f64;
const DATA_BYTES: u64 = 4 << 30;
const ROUND_AT_BYTES: f64 = 512.0 * MIB;
/// What a round writes for each byte of the log that it replaces.
const ROUND_PER_LOG: f64 = 0.5;
const STEP_BYTES: f64 = 0.25 * MIB;
const TICK: Duration = Duration::from_millis(10);
const TICKS_PER_SECOND: usize = 100;

#[derive(Clone, Copy, Debug, Default)]
struct Second {
    logged_mib: f64,
    /// The part of it in which a round ran.
    busy: f64,
    /// The part of it in which a merge ran.
    merging: f64,
    brake: f64,
    /// Before compression.
    log_bytes: u64,
}

/// How a node's writes weigh on other things than its log.
#[derive(Clone, Copy)]
struct Writes {
    /// How many bytes of them make one byte of the log.
    compression: f64,
    /// What may be unwritten.
    memory_bytes: u64,
    /// The size of the image that a round has frozen.
    frozen_bytes: u64,
    /// What a merge can write in a second, if there is always one to do.
    merge_mib: Option<f64>,
}

const PLAIN: Writes =
    Writes { compression: 1.0, memory_bytes: u64::MAX, frozen_bytes: 0, merge_mib: None };

fn run(seed: u64, offered_mib: impl Fn(usize) -> f64, speed_mib: f64) -> Vec<Second> {
    run_with(PLAIN, seed, offered_mib, speed_mib)
}

/// Five minutes, in which the MiB a second that are offered vary by a third. Rounds can write `speed_mib`.
fn run_with(
    writes: Writes,
    seed: u64,
    offered_mib: impl Fn(usize) -> f64,
    speed_mib: f64,
) -> Vec<Second> {
    let memory_marks = [10, 13, 16].map(|sixteenths| writes.memory_bytes / 16 * sixteenths);
    let (mut random, options) = (Xoshiro256PlusPlus::seed_from_u64(seed), Options::new(1, 0));
    let mut now = Instant::now();
    let (mut pacer, mut wakes_at) = (Pacer::new(now), now);
    let (mut merge_pacer, mut merge_wakes_at, mut merged_bytes) = (Pacer::new(now), now, 0);
    // The running round has what it has yet to write, and the log that it will free.
    let (mut log_bytes, mut round) = (0.0, None::<(f64, f64)>);
    Vec::from_iter((0..300).map(|number| {
        let mut second = Second::default();
        let offered = offered_mib(number) * random.random_range(0.67..1.33) * MIB;
        for _ in 0..TICKS_PER_SECOND {
            let stats = Stats {
                memory_debt: Debt::of(log_bytes as u64, &memory_marks),
                frozen_bytes: if round.is_some() { writes.frozen_bytes } else { 0 },
                checkpoint_written_bytes: merged_bytes,
                merge_written_bytes: merged_bytes,
                ..stats((log_bytes / writes.compression) as u64)
            };
            let debts = Debts::of(&stats, &options);
            let pause_per_byte = debts.log_pause(1 << 20, &options).as_secs_f64() / MIB;
            let logged = offered.min(writes.compression / pause_per_byte) * TICK.as_secs_f64();
            log_bytes += logged;
            if round.is_none() && log_bytes >= ROUND_AT_BYTES {
                (round, wakes_at) = (Some((log_bytes * ROUND_PER_LOG, log_bytes)), now);
            }
            now += TICK;
            while let Some((left, _)) = round.as_mut().filter(|it| it.0 > 0.0 && wakes_at < now) {
                let took = STEP_BYTES / MIB / speed_mib * random.random_range(0.5..1.5);
                let ended = wakes_at + Duration::from_secs_f64(took);
                wakes_at = ended + pacer.rest_after(wakes_at, ended, debts.checkpoints.share());
                (*left, second.busy) = (*left - STEP_BYTES, second.busy + took);
            }
            while let Some(merge_mib) = writes.merge_mib.filter(|_| merge_wakes_at < now) {
                let took = STEP_BYTES / MIB / merge_mib;
                let ended = merge_wakes_at + Duration::from_secs_f64(took);
                let rest = merge_pacer.rest_after(merge_wakes_at, ended, debts.merges.share());
                (merge_wakes_at, second.merging) = (ended + rest, second.merging + took);
                merged_bytes += STEP_BYTES as u64;
            }
            log_bytes -= round.take_if(|(left, _)| *left <= 0.0).map_or(0.0, |(_, freed)| freed);
            second.logged_mib += logged / MIB;
            second.brake = second.brake.max(debts.brake());
            second.log_bytes = second.log_bytes.max(log_bytes as u64);
        }
        second
    }))
}

fn stats(log_bytes: u64) -> Stats {
    Stats { log_bytes, data_bytes: DATA_BYTES, runs: 1, ..Stats::default() }
}

fn most(seconds: &[Second], of: fn(&Second) -> f64) -> f64 {
    seconds.iter().map(of).fold(0.0, f64::max)
}

fn mean(seconds: &[Second], of: fn(&Second) -> f64) -> f64 {
    seconds.iter().map(of).sum::<f64>() / seconds.len() as f64
}

#[test]
fn rounds_that_keep_up_are_spread_out_and_slow_nobody() {
    for (seed, speed_mib) in (0..20).zip([100.0, 150.0].into_iter().cycle()) {
        let seconds = run(seed, |_| 75.0, speed_mib);
        let (busiest, usual) = (most(&seconds, |it| it.busy), mean(&seconds, |it| it.busy));
        assert!(busiest < 2.5 * usual, "seed {seed}: {busiest} against {usual}");
        assert_eq!(most(&seconds, |it| it.brake), 0.0, "seed {seed}");
    }
}

#[test]
fn writers_are_slowed_to_what_rounds_take_before_the_log_is_full() {
    let bounds = LogBounds::new(&stats(0), DATA_BYTES, &Options::new(1, 0));
    for seed in 0..20 {
        let seconds = &run(seed, |_| 400.0, 40.0)[60..];
        let (taken, possible) = (mean(seconds, |it| it.logged_mib), 40.0 / ROUND_PER_LOG);
        assert!(taken > 0.85 * possible, "seed {seed}: {taken} MiB/s");
        assert!(seconds.iter().all(|it| it.log_bytes < bounds.full), "seed {seed}");
        assert!(seconds.iter().all(|it| it.logged_mib > 15.0), "seed {seed}: they stood still");
    }
}

/// The log stays so short that it would leave a round its least share, which is too little.
#[test]
fn a_late_round_outruns_writes_that_compress_well() {
    let writes = Writes { compression: 100.0, memory_bytes: 2 << 30, ..PLAIN };
    for seed in 0..20 {
        let seconds = run_with(writes, seed, |_| 100.0, 150.0);
        assert!(seconds.iter().all(|it| it.log_bytes < writes.memory_bytes), "seed {seed}");
        assert!(mean(&seconds, |it| it.logged_mib) > 95.0, "seed {seed}");
    }
}

#[test]
fn a_merge_neither_delays_a_late_round_nor_is_hurried_with_it() {
    let alone = Writes { compression: 100.0, memory_bytes: 2 << 30, ..PLAIN };
    let [alone, merged] = [alone, Writes { merge_mib: Some(800.0), ..alone }]
        .map(|writes| run_with(writes, 0, |_| 100.0, 150.0));
    assert!(most(&merged, |it| it.busy) > 0.4, "no round was late");
    assert!(alone.iter().zip(&merged).all(|(a, b)| (a.busy, a.log_bytes) == (b.busy, b.log_bytes)));
    assert!(merged.iter().all(|it| (0.1..0.15).contains(&it.merging)));
}

#[test]
fn only_a_large_copy_s_image_is_hurried_beside_writes_that_compress_well() {
    for (frozen_bytes, is_hurried) in [(DATA_BYTES / 100, false), (DATA_BYTES / 2, true)] {
        let writes = Writes { compression: 100.0, frozen_bytes, ..PLAIN };
        let busiest = most(&run_with(writes, 0, |_| 10.0, 100.0), |it| it.busy);
        assert!(if is_hurried { busiest > 0.95 } else { busiest < 0.2 }, "{busiest}");
    }
}

#[test]
fn the_brake_ends_soon_after_an_overload() {
    for seed in 0..20 {
        let seconds = run(seed, |second| if second < 100 { 400.0 } else { 20.0 }, 40.0);
        assert!(most(&seconds[..100], |it| it.brake) > 0.3, "seed {seed}");
        assert_eq!(most(&seconds[130..], |it| it.brake), 0.0, "seed {seed}");
    }
}

#[test]
fn work_that_writers_may_wait_for_gets_all_the_time() {
    let shares = |stats| {
        let debts = Debts::of(&stats, &Options::new(1, 0));
        ([debts.checkpoints, debts.merges].map(|it| it.share() == 1.0), debts.brake() > 0.0)
    };
    let calm = stats(0);
    assert_eq!(shares(calm), ([false, false], false));
    assert_eq!(shares(Stats { is_disk_tight: true, ..calm }), ([true, true], false));
    assert_eq!(shares(Stats { frozen_bytes: DATA_BYTES / 2, ..calm }), ([true, false], false));
    assert_eq!(shares(Stats { memory_debt: Debt(1.5), ..calm }), ([true, false], true));
    assert_eq!(shares(Stats { waste_debt: Debt(1.5), ..calm }), ([false, true], true));
    // No merge may be able to shorten a damaged stack, so depth slows nobody.
    assert_eq!(shares(Stats { deepest_stack: 1_000, ..calm }), ([false, true], false));
}

#[test]
fn a_step_that_hung_is_followed_by_a_short_rest() {
    let (began, hang) = (Instant::now(), Duration::from_secs(30));
    let rest = Pacer::new(began).rest_after(began, began + hang, LEAST_SHARE);
    assert!(!rest.is_zero() && rest < hang / 100);
}
