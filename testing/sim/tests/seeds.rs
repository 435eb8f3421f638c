//! The fixed set of seeds.

use braidstream_sim::{FREEZE_SEEDS, run, search};

#[test]
fn the_fixed_seeds_keep_every_promise_and_reach_every_kind_of_event() {
    let threads = std::thread::available_parallelism().unwrap().get().min(8);
    let summary = search(0..2_500, threads, 10);
    assert!(summary.has_passed(), "{summary}");
}

#[test]
fn storms_of_freezes_on_slow_links_keep_every_promise() {
    for seed in FREEZE_SEEDS.take(6) {
        run(seed, false).unwrap();
    }
}

#[test]
fn a_search_that_misses_a_kind_of_event_fails() {
    let summary = search(0..1, 1, 1);
    assert_eq!((summary.passed, summary.has_passed()), (1, false));
}

#[test]
fn a_seed_replays_exactly() {
    let mut previous = None;
    for seed in 0..30 {
        let first = run(seed, false).unwrap();
        let on_another_thread = std::thread::spawn(move || run(seed, false).unwrap());
        assert_eq!(first, on_another_thread.join().unwrap());
        assert_ne!(previous.replace(first.fingerprint), Some(first.fingerprint));
    }
}
