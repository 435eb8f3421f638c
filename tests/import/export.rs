//! `braidstream export`, to real Valkey servers.

use braidstream_config::ByteSize;
use braidstream_rig::{Outcome, Rig, Setup, Twice, assert_refused, outcome, resend, show, until};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use crate::every_type::{Request, TYPES, contents, creation};
use crate::target::{behind_a_line, run_import, start};
use crate::valkey::Valkey;

const LIBRARY: &str = "#!lua name=one\nredis.register_function('f', function() return 7 end)";

fn flags(valkey: &Valkey) -> String {
    format!("export {}", valkey.flags().replace("--from", "--to"))
}

fn export(rig: &Rig, valkey: &Valkey) -> Outcome {
    rig.attempt(&flags(valkey))
}

#[test]
#[ignore = "needs valkey-server"]
fn every_type_and_size_reaches_a_valkey_cluster_whole_and_functions_come_back() {
    let rig = Setup::nodes(3).partitions(8).edit(|it| it.memory_limit = Some(ByteSize::mib(32)));
    let (rig, mut random, mut keys) = (rig.start(), ChaCha8Rng::seed_from_u64(0), Vec::new());
    let ask = |request: &Request| resend(Twice::Harms, || rig.call(request));
    for (count, shape) in [(20, (1, 20)), (10, (20, 100)), (1, (9_000, 400)), (1, (20, 300_000))] {
        for kind in TYPES.repeat(count) {
            let key = format!("{kind}:{}", random.random::<u64>());
            creation(&mut random, &key, kind, shape).iter().for_each(|request| _ = ask(request));
            keys.push(key);
        }
    }
    // More than one reply can hold.
    let element = "x".repeat(1 << 20);
    (0..20).for_each(|_| _ = resend(Twice::Harms, || rig.call(&["RPUSH", "long", &element])));
    assert_eq!(show(&rig.wire(0).0.call(&["FUNCTION", "LOAD", LIBRARY]).unwrap()), "one");
    (0..2_000).for_each(|at| _ = rig.say(&format!("set brief{at} v px {}", 1 + at)));

    let mut valkey = Valkey::cluster(3);
    export(&rig, &valkey).unwrap();
    for key in &keys {
        let tell = |it: &Request| valkey.call(&Vec::from_iter(it.iter().map(Vec::as_slice)));
        assert!(contents(key, tell) == contents(key, ask), "{key} differs");
    }
    assert_eq!(show(&valkey.say("LRANGE long 0 -1")), [&*element; 20].join(" "));
    for node in valkey.nodes.clone() {
        assert_eq!(show(&valkey.tell(&node, "FCALL f 0")), "7");
    }
    assert_refused(export(&rig, &valkey), "has keys");

    let (mut source, back) = (Valkey::single(&[]), start(1));
    source.call(&[b"FUNCTION", b"LOAD", LIBRARY.as_bytes()]);
    run_import(&back, &source.flags()).unwrap();
    assert_eq!(back.wire(0).call("fcall f 0"), "7");
}

#[test]
#[ignore = "needs valkey-server"]
fn a_lost_connection_costs_no_key_but_a_write_meanwhile_fails_the_export_to_valkey() {
    let (deletion, load) = (["DEL", "seat7"], ["FUNCTION", "LOAD", LIBRARY]);
    let deletion = (&deletion[..], "1", "was sent writes meanwhile");
    for write in [None, Some(deletion), Some((&load[..], "one", "functions have changed"))] {
        let (rig, line) = behind_a_line();
        (0..100).for_each(|at| _ = rig.say(&format!("set seat{at} sold")));
        let mut valkey = Valkey::single(&[]);
        line.fail_at("BULKGET");
        let command = rig.command(&flags(&valkey));
        let export = std::thread::spawn(|| outcome(command));
        line.wait_for_failure();
        if let Some((words, reply, _)) = write {
            until("it is written", || show(&rig.wire(0).0.call(words).unwrap()) == reply);
        }
        line.mend();
        match (write, export.join().unwrap()) {
            (Some((.., why)), refused) => assert_refused(refused, why),
            (None, done) => {
                assert_eq!((done.map(drop), show(&valkey.say("DBSIZE"))), (Ok(()), "100".into()))
            }
        }
    }
}

#[test]
#[ignore = "needs valkey-server"]
fn an_export_fails_if_valkey_evicts_what_it_took() {
    let (rig, value) = (start(1), "x".repeat(10_000));
    (0..1_000).for_each(|at| _ = rig.say(&format!("set seat{at} {value}")));
    let valkey = Valkey::single(&["--maxmemory", "8mb", "--maxmemory-policy", "allkeys-lru"]);
    assert_refused(export(&rig, &valkey), "has evicted keys");
}

#[test]
#[ignore = "needs valkey-server"]
fn an_export_fails_if_another_client_writes_to_valkey_but_not_if_it_reads() {
    for (line, why) in [("FLUSHALL", "FLUSHALL"), ("DEL seat7", "DEL"), ("GET seat7", "")] {
        let (rig, link) = behind_a_line();
        (0..100).for_each(|at| _ = rig.say(&format!("set seat{at} sold")));
        let mut valkey = Valkey::single(&[]);
        link.fail_at("BULKGET");
        let command = rig.command(&flags(&valkey));
        let export = std::thread::spawn(|| outcome(command));
        link.wait_for_failure();
        valkey.say(line);
        link.mend();
        match (why, export.join().unwrap()) {
            ("", done) => assert_eq!(done.map(drop), Ok(())),
            (_, refused) => assert_refused(refused, &format!("another client ran {why}")),
        }
    }
}
