//! What arrives.

use std::time::Duration;

use braidstream_chaos::lab::Knob;
use braidstream_rig::{PATIENCE, assert_says, outcome};
use braidstream_runtime::admin::ClusterStatus;
use braidstream_seats::resp::OwnedReply;

use crate::line::Line;
use crate::samples;
use crate::target::{
    assert_copied, import_command, key_count, prepared, run_import, spawn_import, start,
};
use crate::valkey::Valkey;

/// Strings and hashes, of which half expire. Returns their keys.
fn fill(valkey: &mut Valkey, count: usize) -> Vec<Vec<u8>> {
    let keys = Vec::from_iter((0..count).map(|index| format!("seat:{index}")));
    for (index, key) in keys.iter().enumerate() {
        match index % 5 {
            0 => valkey.say(&format!("HSET {key} buyer b{index} price {index}")),
            _ => valkey.say(&format!("SET {key} b{index}")),
        };
        if index % 2 == 0 {
            valkey.say(&format!("PEXPIRE {key} {}", 3_600_000 + index));
        }
    }
    keys.into_iter().map(String::into_bytes).collect()
}

fn add_odd_keys(valkey: &mut Valkey) -> Vec<Vec<u8>> {
    let (binary, largest) = (b"\xff\x00\r\n{".as_slice(), vec![7; 8 << 20]);
    valkey.call(&[b"SET", binary, binary]);
    valkey.call(&[b"SET", b"", b""]);
    valkey.call(&[b"SET", b"largest", &largest]);
    valkey.call(&[b"HSET", b"odd", b"", b"", binary, binary]);
    let names = Vec::from_iter((0..80_000).map(|index| format!("{index:0120}")));
    let mut words = vec![b"HSET".as_slice(), b"wide"];
    words.extend(names.iter().map(String::as_bytes));
    valkey.call(&words);
    valkey.say("EXPIRE wide 3600");
    [binary, b"", b"largest", b"odd", b"wide"].map(Vec::from).into()
}

#[test]
#[ignore = "needs valkey-server"]
fn every_type_of_collection_arrives_as_valkey_has_it() {
    let (mut valkey, rig) = (Valkey::single(&[]), start(1));
    [samples::creations(), samples::edits()].concat().iter().for_each(|it| drop(valkey.say(it)));
    assert_says(&run_import(&rig, &valkey.flags()).unwrap(), "2 zsets");
    for line in samples::reads() {
        assert!(rig.call(&Vec::from_iter(line.split(' '))) == valkey.say(&line), "{line}");
    }
}

/// The steps of docs/backup.md.
#[test]
#[ignore = "needs valkey-server"]
fn a_valkey_cluster_with_tls_is_cut_over_exactly() {
    let (mut valkey, rig) = (Valkey::cluster(3), start(3));
    let keys = [fill(&mut valkey, 1500), add_odd_keys(&mut valkey)].concat();
    let [cert, key] = ["own.pem", "own.key"].map(|name| valkey.file(name));
    let flags = format!("{} --from-cert {cert} --from-key {key}", valkey.tls_flags());
    assert_says(&run_import(&rig, &valkey.tls_flags()).unwrap_err(), "--from-cert");

    let rehearsal = run_import(&rig, &format!("{flags} --dry-run")).unwrap();
    assert_says(&rehearsal, "would import 1505 keys (1203 strings, 302 hashes)");
    assert_eq!(key_count(&rig), 0);
    for node in valkey.nodes.clone() {
        valkey.tell(&node, "CONFIG SET min-replicas-to-write 99");
    }
    let late = valkey.client.call_via(&valkey.nodes[0], &["SET", "late", "1"]).unwrap();
    assert!(matches!(late, OwnedReply::Error(_)));
    let report = run_import(&rig, &flags).unwrap();
    assert_says(&report, "imported 1505 keys (1203 strings, 302 hashes)");
    assert!(!report.contains("warning"), "{report}");
    assert_eq!(key_count(&rig), 1505);
    keys.iter().for_each(|key| assert_copied(&rig, &mut valkey, key));
}

#[test]
#[ignore = "needs valkey-server"]
fn an_import_from_valkey_outlasts_a_node() {
    let mut line = None;
    let mut rig = prepared(3, |lab| line = Some(Line::to(&mut lab.cluster)));
    let (mut valkey, line) = (Valkey::single(&[]), line.unwrap());
    let keys = fill(&mut valkey, 3000);
    line.fail_at("seat:");
    let import = spawn_import(&rig, &valkey.flags());
    line.wait_for_failure();
    // Two stalled disks hold every write, so some are under way when the node dies.
    [1, 2].into_iter().for_each(|node| rig.turn(node, Knob::Stalled, 1).unwrap());
    line.mend();
    std::thread::sleep(Duration::from_millis(300));
    rig.cluster.kill(1).unwrap();
    rig.turn(2, Knob::Stalled, 0).unwrap();
    assert_says(&import.join().unwrap().unwrap(), "imported 3000 keys");

    rig.repair().unwrap();
    rig.wait_until(ClusterStatus::is_settled);
    keys.iter().for_each(|key| assert_copied(&rig, &mut valkey, key));
}

#[test]
#[ignore = "needs valkey-server"]
fn an_import_from_valkey_outlasts_the_first_node_before_the_clocks_are_compared() {
    let (mut valkey, mut rig) = (Valkey::single(&[]), start(3));
    fill(&mut valkey, 100);
    valkey.say("CLIENT PAUSE 3000 ALL");
    let import = spawn_import(&rig, &valkey.flags());
    braidstream_local::until("the run has begun", || {
        rig.say("EXISTS braidstream:unfinished-restore") == "1"
    });
    rig.cluster.kill(0).unwrap();
    assert_says(&import.join().unwrap().unwrap(), "imported 100 keys");
}

#[test]
#[ignore = "needs valkey-server"]
fn a_second_import_from_valkey_needs_overwrite_and_replaces_whole_keys() {
    let (mut valkey, rig) = (Valkey::single(&[]), start(1));
    for line in ["HSET a old 1", "EXPIRE a 3600", "SET b 1 EX 3600", "SET c 1", "HSET d old 1"] {
        valkey.say(line);
    }
    run_import(&rig, &valkey.flags()).unwrap();
    for line in ["FLUSHALL", "HSET a new 2", "SET b 2", "HSET c new 2", "SET d 2"] {
        valkey.say(line);
    }
    assert_says(&run_import(&rig, &valkey.flags()).unwrap_err(), "already holds 4 keys");
    assert_eq!(rig.say("GET b"), "1");
    run_import(&rig, &format!("{} --overwrite", valkey.flags())).unwrap();
    [b"a", b"b", b"c", b"d"].into_iter().for_each(|key| assert_copied(&rig, &mut valkey, key));
}

#[test]
#[ignore = "needs valkey-server"]
fn a_valkey_as_old_as_redis_6_gives_expiry_times_that_are_never_early() {
    let mut valkey = Valkey::single(&["--rename-command", "PEXPIRETIME", ""]);
    let (rig, end) = (start(1), 4_000_000_000_123);
    valkey.say(&format!("SET held ada PXAT {end}"));
    valkey.say("SET sold ada");
    valkey.say(
        "ACL SETUSER mover on >sesame ~* +@read +ping +info +time +cluster|slots +cluster|nodes \
         +function|list",
    );
    let mut import = import_command(&rig, &format!("--from {} --from-user mover", valkey.nodes[0]));
    import.env("BRAIDSTREAM_FROM_PASSWORD", "sesame");
    outcome(import).unwrap();
    let late_by = rig.call(&["PEXPIRETIME", "held"]).as_integer().unwrap() - end;
    assert!((0..PATIENCE.as_millis() as i64).contains(&late_by), "{late_by}");
    assert_eq!(rig.say("PEXPIRETIME sold"), "-1");
}

#[test]
#[ignore = "needs valkey-server"]
fn a_valkeys_databases_keep_their_numbers_and_the_first_may_get_another() {
    let (mut valkey, rig) = (Valkey::single(&[]), start(1));
    let lines = "SET seat first;RPUSH queue a b;SELECT 3;SET seat third;HSET cart a 1";
    lines.split(';').for_each(|line| drop(valkey.say(line)));
    let refusal = run_import(&rig, &format!("{} --database 3", valkey.flags())).unwrap_err();
    braidstream_rig::assert_says(&refusal, "has keys in database 3 too");
    run_import(&rig, &format!("{} --database 1", valkey.flags())).unwrap();

    let gateway = crate::gateway::Gateway::start(&rig);
    let mut client = gateway.wire();
    client.0.authenticate(None, &rig.password().unwrap()).unwrap();
    let mut contents = |database| {
        client.call(&format!("select {database}"));
        ["dbsize", "get seat", "llen queue", "hlen cart"].map(|line| client.call(line)).join(" ")
    };
    assert_eq!([0, 1, 3].map(&mut contents), ["0 Null 0 0", "2 first 2 0", "2 third 0 1"]);
}
