//! Each tool is held up at a random request. A second run finishes, clients write, and then the first
//! run's requests arrive and it wakes. No newer write may be undone. `SEEDS` sets the number of rounds.

use braidstream_local::{Process, Signal};
use braidstream_rig::{Rig, assert_ok, eventually, show, until};
use braidstream_seats::resp::OwnedReply;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use crate::line::Line;
use crate::target::{behind_a_line, key_count, start};
use crate::valkey::Valkey;

const SEATS: usize = 64;
const LIBRARIES: usize = 3;

fn library(number: usize, price: u32) -> String {
    format!(
        "#!lua name=l{number}\nredis.register_function('f{number}', function() return {price} end)"
    )
}

/// The commands that give every seat this state, and every function this answer.
fn writes(state: &str, price: u32) -> Vec<Vec<String>> {
    let seats = (0..SEATS).map(|seat| match seat % 2 {
        0 => format!("SET seat{seat} {state}"),
        _ => format!("HSET seat{seat} state {state}"),
    });
    let load = |number| ["FUNCTION", "LOAD", "REPLACE", &library(number, price)].map(String::from);
    let seats = seats.map(|line| line.split(' ').map(String::from).collect());
    seats.chain((0..LIBRARIES).map(|number| load(number).into())).collect()
}

fn write_here(rig: &Rig, state: &str, price: u32) {
    let mut node = rig.connect(0);
    for words in writes(state, price) {
        until("it is written", || !show(&node.call(&words).unwrap()).starts_with('-'));
    }
}

fn write_there(valkey: &mut Valkey, state: &str, price: u32) {
    for words in writes(state, price) {
        valkey.call(&Vec::from_iter(words.iter().map(String::as_bytes)));
    }
}

#[track_caller]
fn assert_sold(mut say: impl FnMut(&str) -> String, seed: u64) {
    for seat in 0..SEATS {
        let line = if seat % 2 == 0 {
            format!("GET seat{seat}")
        } else {
            format!("HGET seat{seat} state")
        };
        assert_eq!(say(&line), "sold", "{line}, with seed {seed}");
    }
    for number in 0..LIBRARIES {
        assert_eq!(say(&format!("FCALL f{number} 0")), "25", "f{number}, with seed {seed}");
    }
}

fn seeds() -> std::ops::Range<u64> {
    0..std::env::var("SEEDS").map_or(6, |count| count.parse().unwrap())
}

/// `points` are texts of the command's requests, each with the passes after which the line may fail.
fn stall(
    (rig, line): &(Rig, Line),
    (command, points): (&str, &[(&'static str, std::ops::Range<usize>)]),
    seed: u64,
    meanwhile: impl FnOnce(),
) {
    let (mut random, (text, passes)) =
        (ChaCha8Rng::seed_from_u64(seed), points[seed as usize % points.len()].clone());
    line.fail_after(text, random.random_range(passes));
    let mut first = Process::spawn(rig.command(command)).unwrap();
    until("it is held up or has ended", || {
        line.has_failed() || first.try_wait().unwrap().is_some()
    });
    // Otherwise it sends its requests again, and only the old ones are late.
    let is_suspended = random.random_ratio(2, 3) && first.pause().is_ok();
    line.mend();
    if !is_suspended {
        eventually("it ends", || first.try_wait().unwrap());
    }
    meanwhile();
    line.deliver();
    first.signal(Signal::CONT).ok();
    eventually("it ends", || first.try_wait().unwrap());
}

fn empty(rig: &Rig) {
    rig.run("flush --yes");
    assert_ok(rig.connect(0).call(&["FUNCTION", "FLUSH"]).unwrap());
}

const POINTS_OF_A_RUN: [(&str, std::ops::Range<usize>); 3] =
    [("LOAD", 0..LIBRARIES), ("BULKSET", 0..4), ("", 0..60)];

#[test]
fn a_stalled_flush_deletes_no_later_write() {
    let site = behind_a_line();
    let rig = &site.0;
    for seed in seeds() {
        write_here(rig, "free", 10);
        // Too many for one step.
        let script = "for i = 1, 500 do redis.call('SET', KEYS[1] .. i, 1) end";
        for tag in ["{seat0}a", "{seat0}b", "{seat0}c", "{seat0}d"] {
            until("they are written", || rig.call(&["EVAL", script, "1", tag]) == OwnedReply::Null);
        }
        // Its first requests only learn where it starts. Until then, it is a run that is yet to come.
        stall(&site, ("flush --yes", &[("BULKFLUSH", 1..4)]), seed, || {
            rig.run("flush --yes");
            assert_eq!(key_count(rig), 0);
            write_here(rig, "sold", 25);
        });
        assert_sold(|line| rig.wire(0).call(line), seed);
    }
}

#[test]
fn a_stalled_restore_undoes_no_later_write() {
    let (source, site) = (start(1), behind_a_line());
    let (rig, place) = (&site.0, source.path("backup").display().to_string());
    write_here(&source, "free", 10);
    source.run(&format!("backup --to {place}"));
    let restore = format!("restore --from {place}");
    for seed in seeds() {
        empty(rig);
        stall(&site, (&restore, &POINTS_OF_A_RUN), seed, || {
            // It is refused if the first has finished.
            assert!(rig.attempt(&restore).is_ok() || key_count(rig) == SEATS as i64);
            write_here(rig, "sold", 25);
        });
        assert_sold(|line| rig.wire(0).call(line), seed);
    }
}

#[test]
#[ignore = "needs valkey-server"]
fn a_stalled_import_from_valkey_undoes_no_later_write() {
    let (mut source, site) = (Valkey::single(&[]), behind_a_line());
    write_there(&mut source, "free", 10);
    let (rig, import) = (&site.0, format!("import {}", source.flags()));
    for seed in seeds() {
        empty(rig);
        stall(&site, (&import, &POINTS_OF_A_RUN), seed, || {
            rig.run(&format!("{import} --overwrite"));
            write_here(rig, "sold", 25);
        });
        assert_sold(|line| rig.wire(0).call(line), seed);
    }
}

#[test]
#[ignore = "needs valkey-server"]
fn a_stalled_export_undoes_no_later_write_on_valkey() {
    let (mut valkey, site) = (Valkey::single(&[]), behind_a_line());
    let (rig, export) = (&site.0, format!("export {}", valkey.flags().replace("--from", "--to")));
    write_here(rig, "free", 10);
    for seed in seeds() {
        ["FLUSHALL", "FUNCTION FLUSH"].into_iter().for_each(|line| _ = valkey.say(line));
        stall(&site, (&export, &[("BULKGET", 0..16), ("", 0..60)]), seed, || {
            // Writes that the first run had sent may still be arriving.
            until("a second run succeeds", || {
                valkey.say("FLUSHALL");
                rig.attempt(&export).is_ok()
            });
            write_there(&mut valkey, "sold", 25);
        });
        assert_sold(|line| show(&valkey.say(line)), seed);
    }
}
