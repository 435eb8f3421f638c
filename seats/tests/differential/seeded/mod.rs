//! Seeded runs of every command, in memory and on disk. `fuzz/requests` runs them under a sanitizer.
//!
//! `FUZZ_SEED` replays one seed. With `FUZZ_SECONDS`, the seeds after it follow for that long.

mod copies;
mod lua;
mod workload;

use std::collections::BTreeSet;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Instant;

use braidstream_seats::commands::{COMMANDS, ScriptSource};
use braidstream_seats::table::set_hash_seed;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use copies::Copies;
use workload::Workload;

#[test]
fn every_command_does_the_same_in_memory_and_on_disk() {
    let (mut worked, mut dropped_attempts) = (BTreeSet::new(), 0);
    let seeds = for_each_seed(10, |seed| {
        let (mut workload, mut copies) = (Workload::new(seed), Copies::new(seed));
        (0..4_000).for_each(|_| copies.run(&workload.requests()));
        copies.compare();
        dropped_attempts += copies.dropped_attempts();
        worked.extend(copies.worked);
    });
    if seeds >= 10 {
        // The port turns a script's hash, or a function's name, into a text.
        let commands =
            COMMANDS.iter().filter(|it| it.script.is_none_or(|it| it == ScriptSource::Body));
        // The order of a scan depends on what is on disk.
        let names = commands.map(|it| it.info.name).filter(|&name| name != "bulkscan");
        let missed = Vec::from_iter(names.filter(|name| !worked.contains(name)));
        assert!(missed.is_empty(), "never worked on a table with data on disk: {missed:?}");
        assert!(dropped_attempts > 1_000, "{dropped_attempts}");
    }
}

#[test]
fn mangled_commands_do_the_same_in_memory_and_on_disk() {
    for_each_seed(5, |seed| {
        let (mut workload, mut copies) = (Workload::new(seed), Copies::new(seed));
        (0..4_000).for_each(|_| copies.run(&workload.mangled_requests()));
        copies.compare();
    });
}

#[test]
fn random_scripts_harm_neither_the_interpreter_nor_the_data() {
    for_each_seed(2, |seed| {
        let (mut workload, mut copies) = (Workload::new(seed), Copies::new(seed));
        let (mut rng, mut errors) = (ChaCha8Rng::seed_from_u64(seed), 0);
        for _ in 0..2_000 {
            let requests = workload.requests();
            let command = requests.first().map_or(&[][..], |it| it);
            errors += usize::from(copies.try_out(&lua::script(&mut rng, command))[0] == b'-');
            copies.run(&requests);
        }
        copies.compare();
        assert!((200..1_800).contains(&errors), "{errors} scripts failed");
    });
}

/// Returns how many it ran.
fn for_each_seed(usual_count: u64, mut run: impl FnMut(u64)) -> u64 {
    let number = |name| std::env::var(name).ok().map(|it| it.parse::<u64>().expect(name));
    let (first, seconds, began) = (number("FUZZ_SEED"), number("FUZZ_SECONDS"), Instant::now());
    set_hash_seed(0);
    let mut count = 0;
    while match seconds {
        Some(seconds) => began.elapsed().as_secs() < seconds,
        None => count < first.map_or(usual_count, |_| 1),
    } {
        let seed = first.unwrap_or(0) + count;
        assert!(catch_unwind(AssertUnwindSafe(|| run(seed))).is_ok(), "FUZZ_SEED={seed} fails");
        count += 1;
    }
    println!("{count} seeds from {} passed", first.unwrap_or(0));
    count
}
