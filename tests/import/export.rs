//! `braidstream export`, to real Valkey servers.

use std::thread::JoinHandle;

use braidstream_cluster::{SiteChange, SiteRole};
use braidstream_config::ByteSize;
use braidstream_rig::{Outcome, Rig, Setup, Twice, assert_refused, outcome, resend, show, until};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use crate::every_type::{Request, TYPES, contents, creation};
use crate::line::Line;
use crate::target::{behind_a_line, prepared, run_import, start};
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
        let export = stalled_export(&rig, &line, &valkey);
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
        let export = stalled_export(&rig, &link, &valkey);
        valkey.say(line);
        link.mend();
        match (why, export.join().unwrap()) {
            ("", done) => assert_eq!(done.map(drop), Ok(())),
            (_, refused) => assert_refused(refused, &format!("another client ran {why}")),
        }
    }
}

/// Runs an export up to its first read of a key, where it stays until the line is mended.
fn stalled_export(rig: &Rig, line: &Line, valkey: &Valkey) -> JoinHandle<Outcome> {
    line.fail_at("BULKGET");
    let command = rig.command(&flags(valkey));
    let export = std::thread::spawn(|| outcome(command));
    line.wait_for_failure();
    export
}

#[test]
#[ignore = "needs valkey-server"]
fn an_export_replaces_no_key_and_no_library_on_valkey() {
    let (rig, line) = behind_a_line();
    (0..100).for_each(|at| _ = rig.say(&format!("set seat{at} free")));
    assert_eq!(show(&rig.wire(0).0.call(&["FUNCTION", "LOAD", LIBRARY]).unwrap()), "one");
    let mut valkey = Valkey::single(&[]);
    let export = stalled_export(&rig, &line, &valkey);
    (0..100).for_each(|at| _ = valkey.say(&format!("SET seat{at} sold")));
    line.mend();
    assert_refused(export.join().unwrap(), "another client or export has written it");
    assert!((0..100).all(|at| show(&valkey.say(&format!("GET seat{at}"))) == "sold"));

    valkey.say("FLUSHALL");
    self::export(&rig, &valkey).expect("the first run's library is no obstacle");
    valkey.say("FLUSHALL");
    valkey.call(&[b"FUNCTION", b"LOAD", b"REPLACE", LIBRARY.replace('7', "8").as_bytes()]);
    assert_refused(self::export(&rig, &valkey), "another library named one");
    assert_eq!([valkey.say("FCALL f 0"), valkey.say("DBSIZE")].map(|it| show(&it)), ["8", "0"]);
}

#[test]
#[ignore = "needs valkey-server"]
fn an_export_fails_if_its_valkey_has_been_a_replica_meanwhile() {
    let (rig, line) = behind_a_line();
    rig.say("set seat sold");
    let [mut valkey, other] = [(); 2].map(|()| Valkey::single(&[]));
    let export = stalled_export(&rig, &line, &valkey);
    valkey.say(&format!("REPLICAOF {}", other.nodes[0].replace(':', " ")));
    valkey.say("REPLICAOF NO ONE");
    line.mend();
    assert_refused(export.join().unwrap(), "may have been a replica");
}

#[test]
#[ignore = "needs valkey-server"]
fn an_export_to_valkey_fails_if_a_node_has_come_and_gone() {
    let mut line = None;
    let mut rig = prepared(3, |lab| line = Some(Line::to(&mut lab.cluster)));
    let (line, valkey) = (line.unwrap(), Valkey::single(&[]));
    let actives_of_2 = |rig: &Rig| {
        let map = rig.cluster.admin().status().unwrap().map;
        map.partitions().filter(|it| it.1.active().is_none_or(|node| node == 2)).count()
    };
    let lose_2 = |rig: &mut Rig| {
        rig.cluster.kill(2).unwrap();
        until("others have its actives", || actives_of_2(rig) == 0);
    };
    rig.say("set seat free");
    lose_2(&mut rig);
    let export = stalled_export(&rig, &line, &valkey);
    rig.start_all();
    until("it could sell", || actives_of_2(&rig) > 0);
    lose_2(&mut rig);
    line.mend();
    assert_refused(export.join().unwrap(), "a node that is away may have taken writes");
}

#[test]
#[ignore = "needs valkey-server"]
fn an_export_to_valkey_fails_if_its_site_has_stopped_selling_meanwhile() {
    let (rig, line) = behind_a_line();
    until("it knows of sites", || rig.status().map.knows_sites());
    rig.say("set seat free");
    let valkey = Valkey::single(&[]);
    let export = stalled_export(&rig, &line, &valkey);
    let mut site = rig.status().site;
    for role in [SiteRole::Leaving, SiteRole::Selling] {
        site.set_role(role);
        site.revision += 1;
        rig.cluster.admin().change_site(SiteChange { site: site.clone(), users: None }).unwrap();
    }
    until("it sells again", || rig.try_say("get seat").is_some_and(|it| it == "free"));
    line.mend();
    assert_refused(export.join().unwrap(), "another site may have sold meanwhile");
}

/// Run it with `VALKEY_SERVER` set to each release, since they differ on the streams.
#[test]
#[ignore = "needs valkey-server"]
fn the_largest_names_and_the_disputed_lengths_reach_valkey() {
    let (rig, mut valkey) = (start(1), Valkey::single(&[]));
    let mut reads = vec![vec!["SCARD".to_owned(), "set".into()]];
    for last in ["a", "b"] {
        let member = "x".repeat((8 << 20) - 17) + last;
        assert_eq!(show(&resend(Twice::Harms, || rig.call(&["SADD", "set", &member]))), "1");
        reads.push(vec!["SISMEMBER".into(), "set".into(), member]);
    }
    for length in [16_377, 16_378, 16_379, 2_097_145, 2_097_146] {
        let (key, long) = (format!("stream{length}"), "x".repeat(length));
        resend(Twice::Harms, || rig.call(&["XADD", &key, "1-1", &long, "300", "f", &long]));
        reads.push(["XRANGE", &key, "-", "+"].map(String::from).into());
    }
    export(&rig, &valkey).unwrap();
    for read in &reads {
        let theirs = valkey.call(&Vec::from_iter(read.iter().map(String::as_bytes)));
        assert!(theirs == rig.call(read), "{:?}", &read[..2]);
    }
    assert_eq!(show(&valkey.say("DBSIZE")), "6");
}
