//! Runs the load against a cluster that misbehaves in known ways.

mod fake;

use std::thread::{scope, sleep};
use std::time::Duration;

use braidstream_bench::WorkloadName::{
    Counter, LargeValues, MostlyReads, OnSale, Plain, VariedSale,
};
use braidstream_bench::{Fault, Load, Options, Report, WorkloadName};
use fake::{Fake, Quirk};

fn options(fake: &Fake, workload: WorkloadName) -> Options {
    let (node, rate, threads) = (fake.address(0), Some(2_000), Some(2));
    Options { node, password: None, workload, rate, threads, duration: 1, ..Options::default() }
}

fn start(options: Options) -> Load {
    Load::start(options, |_| {}).unwrap()
}

/// Runs the workloads side by side, each on a cluster of its own.
fn run_each<const N: usize>(quirk: Quirk, workloads: [WorkloadName; N]) -> [Report; N] {
    let run = move |workload| start(options(&Fake::start(quirk), workload)).finish().unwrap();
    scope(|scope| {
        workloads.map(|workload| scope.spawn(move || run(workload))).map(|run| run.join().unwrap())
    })
}

/// Sleeps in short steps, so that a pause of the whole process counts as only one of them.
/// That measures the time in which the load could run.
fn let_run(millis: u64) {
    const STEP_MILLIS: u64 = 10;
    (0..millis / STEP_MILLIS).for_each(|_| sleep(Duration::from_millis(STEP_MILLIS)));
}

/// Gives all the slots to a node, which the load must be using after this long.
#[track_caller]
fn assert_follows(fake: &Fake, node: usize, millis: u64) {
    let mut state = fake.state();
    (state.active, state.has_served[node]) = (node, false);
    drop(state);
    let_run(millis);
    let has_followed = fake.state().has_served[node];
    assert!(has_followed, "the load did not follow to node {node} within {millis} ms");
}

#[track_caller]
fn assert_caught(report: &Report, problem: &str) {
    assert!(report.verdict().is_err(), "{report}");
    assert!(report.checks.examples.iter().any(|example| example.contains(problem)), "{report}");
}

#[test]
fn a_correct_store_passes_and_is_read_back() {
    for report in run_each(Quirk::None, [OnSale, VariedSale, LargeValues, Counter, MostlyReads]) {
        report.verdict().unwrap();
        assert!(report.total.answered() > 1_700 && report.checks.keys_read_back > 0, "{report}");
        assert_eq!(report.total.error_count(), 0, "{report}");
        assert_eq!(report.worst_lag_ms(), None);
        assert!(report.late_writes[0] < report.total.answered() / 2, "{report}");
    }
}

#[test]
fn unknown_outcomes_and_refusals_are_not_wrong_answers() {
    for report in run_each(Quirk::Flaky, [OnSale, VariedSale, Plain, Counter]) {
        report.verdict().unwrap();
        for fault in [Fault::TryAgain, Fault::Loading, Fault::Ambiguous, Fault::ConnectionLost] {
            assert!(report.total.errors.contains_key(&fault), "{report}");
        }
        assert_eq!(report.total.p99_ms, 10_000.0, "over 1% were unanswered: {report}");
    }
}

#[test]
fn a_lost_write_is_caught() {
    for report in run_each(Quirk::ForgetsWrites, [OnSale, VariedSale, Plain, Counter]) {
        assert_caught(&report, "lost write");
    }
}

#[test]
fn data_lost_after_the_last_write_is_caught_by_the_read_back() {
    for report in run_each(Quirk::ForgetsAllAtTheEnd, [OnSale, Plain, Counter]) {
        assert_caught(&report, "lost");
    }
}

#[test]
fn a_double_hold_is_caught() {
    for report in run_each(Quirk::IgnoresNx, [OnSale, VariedSale]) {
        assert_caught(&report, "double hold");
    }
}

#[test]
fn a_hold_that_its_pexpire_ended_is_caught() {
    let [report] = run_each(Quirk::ExpiresAtOnce, [VariedSale]);
    assert_caught(&report, "double hold");
}

#[test]
fn seats_sold_before_the_load_are_sent_until_answered_and_are_read_back() {
    let run = |quirk| {
        let few_writes = Options { rate: Some(50), ..options(&Fake::start(quirk), OnSale) };
        start(Options { sold_seats: 16_000, ..few_writes }).finish().unwrap()
    };
    let report = run(Quirk::Flaky);
    report.verdict().unwrap();
    assert!(report.checks.keys_read_back >= 16_000 && report.total.writes < 200, "{report}");
    assert_caught(&run(Quirk::ForgetsWrites), "a sale is not there");
}

#[test]
fn options_for_a_sale_are_refused_if_they_would_be_ignored() {
    let plain = Options { sold_seats: 1, ..options(&Fake::start(Quirk::None), Plain) };
    let refusal = Load::start(plain, |_| {}).err().unwrap();
    assert!(refusal.to_string().contains("need a workload that sells seats"), "{refusal}");
}

#[test]
fn a_cluster_that_never_answers_again_loses_every_second_and_still_gets_a_report() {
    let fake = Fake::start(Quirk::None);
    let options = Options { duration: 2, finish_within: Some(1), ..options(&fake, OnSale) };
    let hang = move || fake.state().hangs = [true; 2];
    let report = Load::start_after(options, hang, |_| {}).unwrap().finish().unwrap();
    assert!((1.85..2.15).contains(&report.lost_seconds.unwrap()), "{report}");
    assert!(report.late_writes.len() == 2 && report.late_writes.iter().all(|&it| it > 1_700));
    assert_eq!(report.total.p99_ms, 10_000.0, "{report}");
    assert!(report.checks.read_back_incomplete, "{report}");
}

#[test]
fn a_read_back_that_only_trickles_is_cut_short_and_fails() {
    let fake = Fake::start(Quirk::None);
    fake.state().read_time = Duration::from_millis(50);
    let one_at_a_time = Options { pipeline: Some(1), ..options(&fake, OnSale) };
    let report = start(Options { finish_within: Some(2), ..one_at_a_time }).finish().unwrap();
    assert!(report.verdict().unwrap_err().to_string().contains("whole read-back"), "{report}");
}

#[test]
fn a_load_that_cannot_keep_up_says_so() {
    let fake = Fake::start(Quirk::None);
    let report = start(Options { pace_us: 100_000, ..options(&fake, OnSale) }).finish().unwrap();
    assert!(report.total.load_behind_ms > 80.0, "{report}");
}

#[test]
fn a_refused_hold_that_took_some_seats_is_caught() {
    let [report] = run_each(Quirk::TakesPartOfAHold, [OnSale]);
    assert_caught(&report, "free seat");
}

#[test]
fn a_write_counts_only_once_waitaof_confirms_it() {
    let run = |quirk| start(Options { waitaof: true, ..options(&Fake::start(quirk), OnSale) });
    let (synced, unsynced) = (run(Quirk::None), run(Quirk::NeverSyncs));
    synced.finish().unwrap().verdict().unwrap();
    let report = unsynced.finish().unwrap();
    assert_eq!((report.total.writes, report.checks.wrong_answers), (0, 0), "{report}");
    assert!(report.verdict().unwrap_err().to_string().contains("no write succeeded"));
}

#[test]
fn the_load_follows_a_move_and_then_a_failover() {
    let fake = Fake::start(Quirk::None);
    let load = start(Options { duration: 600, ..options(&fake, OnSale) });
    sleep(Duration::from_millis(300));
    assert_follows(&fake, 1, 500);
    fake.state().down[1] = true;
    let_run(600);
    assert_follows(&fake, 0, 500);
    load.stop();
    let report = load.finish().unwrap();
    report.verdict().unwrap();
    assert!(report.total.redirects > 0, "{report}");
    assert!(report.outages[&fake.address(1)].ms > 400.0, "{report}");
    assert!(!report.total.errors.contains_key(&Fault::Timeout), "{report}");
}

#[test]
fn a_node_that_hangs_is_left_once_it_has_lost_its_slots() {
    let fake = Fake::start(Quirk::None);
    let load = start(Options { duration: 600, ..options(&fake, OnSale) });
    sleep(Duration::from_millis(100));
    assert_follows(&fake, 1, 500);
    fake.state().hangs[1] = true;
    assert_follows(&fake, 0, 1_400);
    load.stop();
    let report = load.finish().unwrap();
    report.verdict().unwrap();
    assert_eq!(Vec::from_iter(report.total.errors.keys()), [&Fault::ConnectionLost], "{report}");
}

#[test]
fn the_read_back_waits_for_a_cluster_that_is_down_when_the_load_ends() {
    let fake = Fake::start(Quirk::None);
    let load = start(options(&fake, OnSale));
    sleep(Duration::from_millis(600));
    fake.state().down = [true; 2];
    sleep(Duration::from_millis(1_000));
    fake.state().down = [false; 2];
    let report = load.finish().unwrap();
    report.verdict().unwrap();
    assert!(report.checks.keys_read_back > 1_000, "{report}");
}

#[test]
fn a_stall_counts_against_the_requests_that_were_due_during_it() {
    let fake = Fake::start(Quirk::None);
    let one_at_a_time =
        Options { connections: Some(1), pipeline: Some(1), ..options(&fake, OnSale) };
    let load = start(Options { rate: Some(300), ..one_at_a_time });
    let stall = fake.state();
    sleep(Duration::from_millis(900));
    drop(stall);
    let report = load.finish().unwrap();
    assert!(report.total.p50_ms > 200.0, "{report}");
    assert!(report.lost_seconds.unwrap() > 0.5, "{report}");
}

#[test]
fn a_lagging_replica_shows_in_the_report() {
    let fake = Fake::start(Quirk::Lags);
    let load = start(Options { duration: 600, ..options(&fake, OnSale) });
    // A load that is stopped runs to the end of its second, so this one lasts 2 s.
    let_run(1_500);
    load.stop();
    let report = load.finish().unwrap();
    assert!(report.max_lag_ms[&fake.address(1)] > 150.0, "{report}");
}

#[test]
fn runs_with_different_seeds_merge_and_a_used_seed_is_refused() {
    let fake = Fake::start(Quirk::None);
    let seeded = |seed| Options { seed: Some(seed), ..options(&fake, OnSale) };
    let [mut merged, mut other] = [1, 2].map(|it| start(seeded(it))).map(|it| it.finish().unwrap());
    // How far apart they really started is up to the machine.
    other.started_unix_ms = merged.started_unix_ms + 1_000;
    assert!(merged.merge(&other).unwrap_err().to_string().contains("started 1000 ms apart"));
    other.started_unix_ms -= 1;
    let writes = merged.total.writes + other.total.writes;
    (merged.late_writes, other.late_writes) = (vec![400], vec![1_600]);
    merged.merge(&serde_json::from_str(&serde_json::to_string(&other).unwrap()).unwrap()).unwrap();
    merged.verdict().unwrap();
    assert_eq!((merged.total.writes, merged.offered_rate), (writes, Some(4_000)));
    assert_eq!(merged.lost_seconds, Some(0.5));
    assert!(merged.merge(&other).is_err());

    let refusal = Load::start(seeded(1), |_| {}).err().unwrap();
    assert!(refusal.to_string().contains("earlier run with seed 1"), "{refusal}");
}
