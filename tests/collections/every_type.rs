//! Each type of collection through a catch-up, a restart, stale reads, a backup and `tail`.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use braidstream_rig::{Rig, Setup, call, until};
use braidstream_seats::resp::OwnedReply;
use serde_json::Value;

use crate::samples::{creations, edits, reads};

fn start(nodes: u32) -> Rig {
    Setup::nodes(nodes).partitions(1).start()
}

fn send(rig: &Rig, lines: Vec<String>) -> Vec<OwnedReply> {
    let send = |line: &String| match rig.ask_until_served(&Vec::from_iter(line.split(' '))) {
        OwnedReply::Error(text) => panic!("{line:.80}: {}", text.escape_ascii()),
        reply => reply,
    };
    lines.iter().map(send).collect()
}

#[test]
fn each_copy_has_them_after_a_catch_up_and_a_restart() {
    let mut rig = start(3);
    send(&rig, creations());
    let before = send(&rig, reads());
    rig.cluster.kill(2).unwrap();
    send(&rig, edits());
    let expected = send(&rig, reads());
    assert!(expected != before);
    rig.cluster.kill_all().unwrap();
    rig.start_all();
    rig.disconnect();
    rig.verify();
    assert!(send(&rig, reads()) == expected);
    for node in 0..3 {
        let mut client = rig.connect(node);
        call(&mut client, "READONLY STALE");
        until("stale reads show the same", || {
            Vec::from_iter(reads().iter().map(|line| call(&mut client, line))) == expected
        });
    }
}

#[test]
fn they_are_restored_from_a_backup() {
    let (source, target) = (start(1), start(1));
    let place = source.path("backup").display().to_string();
    for lines in [creations(), edits()] {
        send(&source, lines);
        source.run(&format!("backup --to {place}"));
    }
    target.run(&format!("restore --from {place}"));
    assert!(send(&target, reads()) == send(&source, reads()));
    assert_eq!(target.say("DBSIZE"), source.say("DBSIZE"));
}

#[test]
fn tail_shows_only_the_elements_that_change() {
    let (rig, mut effects) = (start(1), Vec::new());
    send(&rig, creations());
    let mut tail = rig.command("tail").stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(tail.stdout.take().unwrap()).lines();
    let mut starts = 0;
    while effects.len() < edits().len() {
        let line: Value = serde_json::from_str(&lines.next().unwrap().unwrap()).unwrap();
        match line["type"].as_str().unwrap() {
            "snapshot_item" => {
                starts += u32::from(line["effect"]["op"].as_str().unwrap().starts_with("set_"))
            }
            "snapshot_end" => drop(send(&rig, edits())),
            "change" => effects.push(line["effects"][0].clone()),
            _ => {}
        }
    }
    tail.kill().and_then(|()| tail.wait()).unwrap();
    assert_eq!(starts.to_string(), rig.say("DBSIZE"));
    let expected = include_str!("effects.jsonl").lines();
    assert_eq!(effects.len(), expected.clone().count());
    for (effect, expected) in effects.iter().zip(expected) {
        assert!(*effect == serde_json::from_str::<Value>(expected).unwrap(), "{effect}");
    }
}
