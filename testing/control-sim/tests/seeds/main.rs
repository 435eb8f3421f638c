//! The fixed seeds, or with `SEEDS=A..B` any others. docs/testing.md has the commands.

mod child;
mod search;

use braidstream_control_sim::{
    FIRST_FIVE_COPY_SEED, FIRST_REGION_SEED, FIRST_SLOW_DISK_SEED, FIRST_SNAPSHOT_SEED,
};
use search::{run_seed, search};

#[test]
fn the_seeds_keep_every_promise_and_reach_every_kind_of_event() {
    // The rarest kinds of event come in one seed of a hundred, and any change redraws every run.
    let seeds = std::env::var("SEEDS").unwrap_or("0..1000".into());
    let (start, end) = seeds.split_once("..").expect("SEEDS is a range, such as 0..1000");
    let summary = search(start.parse().unwrap()..end.parse().unwrap());
    println!("{summary}");
    assert!(summary.has_passed());
}

#[test]
fn five_copies_keep_every_promise_and_outlast_two_failures() {
    let summary = search(FIRST_FIVE_COPY_SEED..FIRST_FIVE_COPY_SEED + 80);
    let kinds = ["CopyCountChanged", "TwoKilled", "TwoPaused", "AllButOneRebooted"];
    assert!(summary.has_passed_through(&kinds), "{summary}");
}

#[test]
fn four_rebooted_copies_wait_for_a_fifth_whose_disk_is_slow() {
    let summary = search(FIRST_SLOW_DISK_SEED..FIRST_SLOW_DISK_SEED + 20);
    assert!(summary.has_passed_through(&[]), "{summary}");
}

#[test]
fn far_regions_keep_their_leader_and_replace_a_lost_one_in_time() {
    let summary = search(FIRST_REGION_SEED..FIRST_REGION_SEED + 80);
    assert!(summary.has_passed_through(&[]), "{summary}");
}

#[test]
fn a_member_that_has_run_with_snapshots_is_fenced_or_catches_up() {
    let summary = search(FIRST_SNAPSHOT_SEED..FIRST_SNAPSHOT_SEED + 80);
    let kinds = ["FencedAfterSnapshots", "CaughtUpAfterSnapshots"];
    assert!(summary.has_passed_through(&kinds), "{summary}");
}

#[test]
fn a_seed_replays_exactly() {
    let mut previous = None;
    for seed in 0..10 {
        let first = run_seed(seed);
        assert_eq!(first, run_seed(seed), "seed {seed}");
        assert_ne!(previous.replace(first.clone()), Some(first));
    }
}

#[test]
#[ignore = "runs the seed in SEED, and with RUST_LOG shows its steps"]
fn one_seed() {
    child::run();
}
