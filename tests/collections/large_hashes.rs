//! A hash that is larger than any one change or reply, on real nodes.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader};
use std::ops::Range;
use std::process::Stdio;

use braidstream_rig::{Rig, Setup, assert_says};

type Fields = BTreeMap<String, String>;

const FANS: u32 = 100_000;

fn start(nodes: u32) -> Rig {
    Setup::nodes(nodes).partitions(4).start()
}

fn set(rig: &Rig, model: &mut Fields, fans: Range<u32>, state: &str) {
    let fields =
        Vec::from_iter(fans.map(|fan| [format!("fan:{fan}"), format!("{state}{fan:0200}")]));
    for fields in fields.chunks(2_000) {
        let words = ["HSET", "fans"].into_iter().chain(fields.iter().flatten().map(|it| &it[..]));
        assert!(rig.ask_until_served(&Vec::from_iter(words)).as_integer().is_some());
    }
    model.extend(fields.into_iter().map(Into::into));
}

fn delete(rig: &Rig, model: &mut Fields, fans: Range<u32>) {
    for name in fans.map(|fan| format!("fan:{fan}")) {
        rig.ask_until_served(&["HDEL", "fans", &name]);
        model.remove(&name);
    }
}

fn scan(rig: &Rig) -> Fields {
    let (mut fields, mut cursor) = (Fields::new(), "0".to_owned());
    loop {
        let page = rig.ask_until_served(&["HSCAN", "fans", &cursor, "COUNT", "1000000"]);
        let [next, words] = page.as_array().unwrap() else { panic!("{page:?}") };
        for pair in words.as_array().unwrap().as_chunks::<2>().0 {
            let [name, value] = pair.each_ref().map(|it| it.as_str().unwrap().to_owned());
            assert_eq!(fields.insert(name, value), None);
        }
        cursor = next.as_str().unwrap().to_owned();
        if cursor == "0" {
            return fields;
        }
    }
}

#[test]
fn it_survives_a_catch_up_and_a_restart() {
    let (mut rig, mut model) = (start(3), Fields::new());
    set(&rig, &mut model, 0..FANS, "waiting");
    assert_says(&rig.say("HGETALL fans"), "reply is too large");
    let away = rig.holders("fans").into_iter().rfind(|&node| node != 0).unwrap();
    rig.cluster.kill(away).unwrap();
    set(&rig, &mut model, FANS - 50..FANS + 50, "seated");
    delete(&rig, &mut model, 0..50);
    // The others lose the changes that they had kept in memory, so only a snapshot can bring them.
    rig.cluster.kill_all().unwrap();
    rig.start_all();
    rig.disconnect();
    rig.verify();
    assert!(scan(&rig) == model);
    assert_eq!([rig.say("HLEN fans"), rig.say("DEL fans")], [FANS.to_string(), "1".into()]);
}

#[test]
fn it_is_restored_from_a_backup_of_snapshots() {
    let (source, target, mut model) = (start(1), start(1), Fields::new());
    let place = source.path("backup").display().to_string();
    set(&source, &mut model, 0..FANS, "waiting");
    source.run(&format!("backup --to {place}"));
    set(&source, &mut model, FANS - 50..FANS + 50, "seated");
    delete(&source, &mut model, 0..50);
    source.say("PEXPIREAT fans 99999999999999");
    source.say(&format!("HSET {{fans}}:notes long {}", "x".repeat(3_000)));
    source.run(&format!("backup --to {place}"));
    source.run(&format!("backup --to {place} --drop-older-than 0s"));
    assert_says(&target.run(&format!("restore --from {place}")), "2 keys");
    assert!(scan(&target) == model);
    assert_eq!(target.say("PEXPIRETIME fans"), "99999999999999");
    assert_eq!([target.say("HSTRLEN {fans}:notes long"), target.say("DBSIZE")], ["3000", "2"]);
}

#[test]
fn tail_gives_it_in_pieces_and_then_only_the_fields_that_change() {
    let (rig, mut model, mut replayed) = (start(1), Fields::new(), Fields::new());
    set(&rig, &mut model, 0..5_000, "waiting");
    let mut tail = rig.command("tail").stdout(Stdio::piped()).spawn().unwrap();
    let (mut operations, mut changed_fields) = (Vec::new(), 0);
    for line in BufReader::new(tail.stdout.take().unwrap()).lines() {
        let line: serde_json::Value = serde_json::from_str(&line.unwrap()).unwrap();
        let effect = match line["type"].as_str().unwrap() {
            "snapshot_item" => &line["effect"],
            "change" => &line["effects"][0],
            "snapshot_end" => {
                set(&rig, &mut model, 7..9, "seated");
                delete(&rig, &mut model, 0..1);
                continue;
            }
            _ => continue,
        };
        operations.push(effect["op"].as_str().unwrap().to_owned());
        for pair in effect["fields"].as_array().unwrap() {
            changed_fields += usize::from(line["type"] == "change");
            match (pair[0].as_str().unwrap(), pair[1].as_str()) {
                (name, Some(value)) => replayed.insert(name.into(), value.into()),
                (name, None) => replayed.remove(name),
            };
        }
        if changed_fields >= 3 {
            break;
        }
    }
    tail.kill().and_then(|()| tail.wait()).unwrap();
    assert!(replayed == model && changed_fields == 3);
    assert_eq!(operations[0], "set_hash");
    assert!(operations.len() > 10 && operations[1..].iter().all(|it| it == "edit_hash"));
}
