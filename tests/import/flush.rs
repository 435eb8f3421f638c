//! Which keys a step of `braidstream flush` deletes, however late it comes.

use braidstream_config::ByteSize;
use braidstream_local::Process;
use braidstream_rig::{Rig, Setup, Twice, assert_says, eventually, resend, show, until};
use braidstream_seats::port::history_of;

use crate::line::Line;
use crate::target::{behind_a_line, key_count};

/// Returns once it knows where it starts, and its first deletions are held back.
fn stalled_flush(rig: &Rig, line: &Line) -> Process {
    line.fail_after("BULKFLUSH", 1);
    let mut command = rig.command("flush --yes");
    command.stderr(std::fs::File::create(rig.path("flush")).unwrap());
    let flush = Process::spawn(command).unwrap();
    line.wait_for_failure();
    flush
}

fn fill_hash(rig: &Rig) {
    rig.say("HSET map seat1 free seat2 free seat3 held");
    rig.say("HEXPIRE map 3600 FIELDS 1 seat3");
}

#[test]
fn a_flush_fails_if_it_leaves_a_hash_whose_field_expires_meanwhile() {
    let (rig, line) = behind_a_line();
    fill_hash(&rig);
    rig.say("HPEXPIRE map 1500 FIELDS 1 seat3");
    let mut flush = stalled_flush(&rig, &line);
    until("the field has expired", || rig.say("HLEN map") == "2");
    rig.say("HSET new seat held");
    rig.say("HEXPIRE new 3600 FIELDS 1 seat");
    line.mend();
    assert!(!eventually("it ends", || flush.try_wait().unwrap()).success());
    assert_says(&rig.read("flush"), "it kept up to 1 of the old hashes");
    assert_eq!([rig.say("HLEN map"), rig.say("HLEN new")], ["2", "1"]);
    rig.run("flush --yes");
    assert_eq!(key_count(&rig), 0);
}

/// Whether the flush succeeds, and the hash's length after it.
fn flush_beside(write: &str) -> (bool, String) {
    let (rig, line) = behind_a_line();
    fill_hash(&rig);
    rig.say("SET old x");
    let mut flush = stalled_flush(&rig, &line);
    rig.say(write);
    line.mend();
    let status = eventually("it ends", || flush.try_wait().unwrap());
    assert_eq!(rig.say("EXISTS old"), "0");
    (status.success(), rig.say("HLEN map"))
}

#[test]
fn a_flush_leaves_an_old_hash_that_is_written_meanwhile() {
    assert_eq!(flush_beside("HSET map seat4 sold"), (true, "4".into()));
    assert_eq!(flush_beside("HPERSIST map FIELDS 1 seat3").1, "3");
    assert_eq!(flush_beside("HDEL map seat2").1, "2");
}

#[test]
fn a_killed_flush_deletes_no_key_that_is_written_afterwards() {
    let (rig, line) = behind_a_line();
    fill_hash(&rig);
    ["SET seat free", "RPUSH queue a", "SET old x"].into_iter().for_each(|line| _ = rig.say(line));
    drop(stalled_flush(&rig, &line));
    let later = ["SET seat sold", "RPUSH queue b", "HSET map seat4 sold"];
    later.into_iter().for_each(|line| _ = rig.say(line));
    line.mend();
    line.deliver();
    until("its steps have run", || rig.say("EXISTS old") == "0");
    assert_eq!(key_count(&rig), 3);
}

#[test]
fn a_step_from_another_history_deletes_nothing() {
    let rig = Rig::start(1);
    rig.say("SET seat sold");
    let (slot, history) = (rig.wire(0).call("CLUSTER KEYSLOT seat"), history_of(&rig.status().map));
    let step = |history| rig.wire(0).call(&format!("BULKFLUSH {slot} {history} 0 999"));
    assert_says(&step(history ^ 1), "forced or recovered");
    assert_eq!(rig.say("EXISTS seat"), "1");
    step(history);
    assert_eq!(rig.say("EXISTS seat"), "0");
}

#[test]
fn a_flush_misses_no_hash_on_disk_while_fields_expire() {
    let rig = Setup::nodes(1).partitions(4).edit(|it| it.memory_limit = Some(ByteSize::mib(8)));
    let (rig, filler) = (rig.start(), "x".repeat(8 << 10));
    let mut node = rig.connect(0);
    let mut call = |words: &[&str]| show(&resend(Twice::Harms, || node.call(words).unwrap()));
    let script = "for i = 1, 50 do redis.call('HSET', KEYS[1], i, 'held') \
        redis.call('HPEXPIRE', KEYS[1], i * 100, 'FIELDS', 1, i) end";
    for key in (0..2_000).map(|at| format!("map{at}")) {
        assert_eq!(call(&["HSET", &key, "sold", &filler]), "1");
        call(&["EVAL", script, "1", &key]);
    }
    until("a flush keeps none", || {
        let Err(error) = rig.attempt("flush --yes") else { return true };
        // A scan may meet a key twice.
        let kept = error.split("it kept up to ").nth(1).and_then(|it| it.split(' ').next());
        assert!(key_count(&rig) <= kept.expect(&error).parse().unwrap(), "{error}");
        false
    });
    assert_eq!(key_count(&rig), 0);
}
