//! `braidstream tail`, against real node processes.

mod load;
mod replay;
mod slow_reader;

use std::fs::{self, File};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use braidstream_config::NodeTls;
use braidstream_local::{Process, Signal};
use braidstream_rig::{PATIENCE, Rig, Setup, Twice, attempt_in, command_in, eventually, resend};
use braidstream_seats::Database;
use braidstream_seats::bulk::{OpenCollection, Run};
use braidstream_seats::table::Kind;
use braidstream_tail::{Consumer, Event};
use serde_json::{Value, json};

use load::Client;
use replay::Replay;

/// Nodes end a silent link after 3 s, and keep its observer's records for another 10.
const FORGETTING: Duration = Duration::from_secs(15);

fn replay(folder: &Path) -> Replay {
    Replay::of(&fs::read_to_string(folder.join("changes")).unwrap_or_default()).unwrap()
}

#[track_caller]
fn wait_for_more_changes(folder: &Path) {
    let before = replay(folder).changes;
    eventually("more changes", || (replay(folder).changes > before + 100).then_some(()));
}

#[track_caller]
fn wait_for_exact_contents(folder: &Path, node: &str) -> Replay {
    eventually("the exact contents", || {
        let contents = Client::new(node).contents()?;
        Some(replay(folder)).filter(|replay| replay.contents() == contents)
    })
}

#[test]
fn the_output_replays_to_the_clusters_contents_after_every_kind_of_fault() {
    let mut rig = Rig::start(4);
    let folder = &rig.path(".");
    let (node, is_done) = (rig.address(0), Arc::new(AtomicBool::new(false)));
    let writers = [(); 3].map(|()| {
        let (mut client, is_done) = (Client::new(&node), Arc::clone(&is_done));
        std::thread::spawn(move || client.write_until(&is_done))
    });
    let line = format!("tail --node {node} --output changes");
    let start_tail = || Process::spawn(command_in(folder, &line)).unwrap();

    // Dropping a process kills it with SIGKILL.
    for _ in 0..3 {
        let _tail = start_tail();
        wait_for_more_changes(folder);
    }
    let mut tail = start_tail();
    rig.cluster.kill(1).unwrap();
    wait_for_more_changes(folder);
    rig.cluster.start(1).unwrap();
    rig.wait_until(|status| status.is_settled());
    rig.run("rebalance --shuffle 8");
    wait_for_more_changes(folder);

    // While it is stopped, partitions change hands twice, and their records leave memory.
    tail.signal(Signal::STOP).unwrap();
    let forgotten_at = Instant::now() + FORGETTING;
    rig.cluster.pause(2).unwrap();
    rig.wait_until(|it| !it.map.is_alive(2) && it.without_active == 0);
    rig.cluster.resume(2).unwrap();
    rig.wait_until(|it| it.map.is_alive(2) && it.is_settled());
    std::thread::sleep(forgotten_at.saturating_duration_since(Instant::now()));
    tail.signal(Signal::CONT).unwrap();
    wait_for_more_changes(folder);

    is_done.store(true, Relaxed);
    writers.into_iter().for_each(|writer| writer.join().unwrap());
    assert!(wait_for_exact_contents(folder, &node).partial_snapshots > 0);
}

#[test]
fn a_consumer_that_is_behind_when_a_node_is_killed_misses_no_change() {
    let mut rig = Rig::start(3);
    let mut consumer = Consumer::start(rig.cluster.admin(), Default::default(), None).unwrap();
    // Each change's partition, or `None` for a snapshot.
    let mut take = || {
        let mut taken = Vec::new();
        let note = |event: Event| {
            match event {
                Event::Change { partition, .. } => taken.push(Some(partition)),
                Event::SnapshotStart { .. } => taken.push(None),
                _ => {}
            }
            Ok(())
        };
        if let Some(batch) = consumer.next_batch(Duration::from_millis(50)).unwrap() {
            batch.for_each(note).unwrap();
        }
        taken
    };
    let seed = rig.address(0);
    let mut client = braidstream_bench::client::Client::new(None, PATIENCE);
    let mut set = |value: &str| {
        let reply =
            resend(Twice::Harms, || client.call_via(&seed, &["SET", "seat", value]).unwrap());
        assert_eq!(reply.as_str(), Some("OK"));
    };
    set("first");
    eventually("the first event", || take().pop());
    // A node notices an observer within a sweep.
    std::thread::sleep(Duration::from_secs(1));
    set("second");
    let partition = eventually("a change", || take().into_iter().flatten().next());

    // The consumer takes nothing meanwhile, and this is half as much again as a stream's credit.
    let writes = 96;
    (0..writes).for_each(|index| set(&format!("{index:08}").repeat(8 << 10)));
    let map = rig.status().map;
    rig.cluster.kill(map.assignment(partition).unwrap().active.unwrap().node).unwrap();
    let mut taken = Vec::new();
    eventually("all the changes", || {
        taken.extend(take());
        (taken.len() >= writes || taken.contains(&None)).then_some(())
    });
    assert_eq!(taken, vec![Some(partition); writes]);
}

#[test]
fn changes_that_a_forced_election_lost_are_withdrawn() {
    let mut rig = Rig::start(3);
    let folder = &rig.path(".");
    let node = rig.address(2);
    let _tail = Process::spawn(rig.command_to(2, "tail --output changes")).unwrap();
    eventually("the first write", || Client::new(&node).call(&["SET", "seat1", "kept"]));
    wait_for_exact_contents(folder, &node);
    rig.cluster.kill(2).unwrap();
    eventually("the second write", || Client::new(&rig.address(0)).call(&["SET", "seat1", "lost"]));
    wait_for_exact_contents(folder, &rig.address(0));

    rig.cluster.kill_all().unwrap();
    for wiped in [0, 1] {
        fs::remove_dir_all(rig.cluster.data_dir(wiped)).unwrap();
    }
    rig.cluster.start_all().unwrap();
    let admin = rig.cluster.admin();
    eventually("the forced election", || {
        admin.force(admin.plan_force().ok()?).ok()?;
        admin.status().ok()?.healthy.then_some(())
    });
    let replay = wait_for_exact_contents(folder, &node);
    assert!(replay.resets > 0 && replay.contents().values().all(|it| it.fields[""] != "lost"));
}

/// The effects in a file of lines, without their seqnos.
fn effects(path: &Path) -> Vec<Value> {
    let text = fs::read_to_string(path).unwrap();
    let events = text.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
    let effects = |event: Value| match event.get("effect") {
        Some(effect) => vec![effect.clone()],
        None => event["effects"].as_array().cloned().unwrap_or_default(),
    };
    events.flat_map(effects).collect()
}

#[test]
fn standard_output_resumes_over_tls_and_keeps_text_as_text() {
    let mut rig = Setup::nodes(1).open();
    let folder = &rig.path(".");
    attempt_in(folder, "init --dir secrets --hosts 127.0.0.1").unwrap();
    let [ca, cert, key] =
        ["ca.pem", "node.pem", "node.key"].map(|name| folder.join("secrets/node0").join(name));
    rig.cluster.edit_config(0, |config| config.tls = Some(NodeTls { ca, cert, key })).unwrap();
    rig.start_all();
    let node = rig.address(0);
    let without_tls = command_in(folder, &format!("tail --node {node}")).output().unwrap();
    assert!(String::from_utf8_lossy(&without_tls.stderr).contains("does it need TLS?"));

    let writes: [(&[&[u8]], _); 2] = [
        (
            &[b"SET", "plaats-é".as_bytes(), "Zoë \"座\"\n".as_bytes(), b"PXAT", b"99999999999999"],
            json!({"op": "set", "key": "plaats-é", "value": "Zoë \"座\"\n",
                   "expires_at": 99_999_999_999_999_u64}),
        ),
        (
            &[b"HSET", b"\xff\0", b"\xfe", b"1"],
            json!({"op": "set_hash", "key": {"base64": "/wA="},
                   "fields": [[{"base64": "/g=="}, "1"]], "expires_at": null}),
        ),
    ];
    for (words, expected) in writes {
        Client::new(&node).call(words).unwrap();
        let line = format!("tail --node {node} --link-tls secrets/node0 --position position");
        let (mut tail, printed) = (command_in(folder, &line), folder.join("printed"));
        tail.stdout(File::create(&printed).unwrap());
        let mut tail = Process::spawn(tail).unwrap();
        eventually("the effect", || effects(&printed).contains(&expected).then_some(()));
        tail.signal(Signal::TERM).unwrap();
        assert!(eventually("it ends", || tail.try_wait().unwrap()).success());
        assert_eq!(effects(&printed), [expected]);
        assert!(!fs::read_to_string(&printed).unwrap().contains("\\u"));
    }
}

#[test]
fn every_database_is_printed_and_a_collection_that_is_still_being_filled_says_so() {
    let rig = Rig::start(1);
    let (admin, path) = (rig.cluster.admin(), rig.path("changes"));
    let _tail = Process::spawn(rig.command("tail --output changes")).unwrap();
    let run = Run::begin(&admin, json!({}), |_| Ok(())).unwrap();
    let (mut writer, mut set) = (run.writer(), OpenCollection::new(b"big", Kind::Set, None));
    writer.set(&Database::new(1).unwrap().key_of(b"job"), b"paid", None).unwrap();
    let members = [b'a', b'b', b'c'].map(|it| vec![it; 200 << 10]);
    writer.add_elements(&mut set, members.iter().map(|it| (&it[..], &[][..]))).unwrap();
    let last_of = |key: &str| {
        let printed = if path.exists() { effects(&path) } else { Vec::new() };
        printed.into_iter().rfind(|effect| effect["key"] == key)
    };
    assert_eq!(eventually("the other database", || last_of("job"))["database"], 1);
    assert_eq!(eventually("a part", || last_of("big"))["unfinished"], true);
    assert_eq!(rig.say("EXISTS big"), "0");

    writer.end(set).and_then(|()| writer.flush()).unwrap();
    eventually("the last part", || last_of("big").filter(|it| it.get("unfinished").is_none()));
    assert_eq!(rig.say("SCARD big"), "3");
}
