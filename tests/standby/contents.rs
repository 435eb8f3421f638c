//! Compares two clusters through clients' commands alone.

use std::collections::BTreeMap;
use std::time::Instant;

use braidstream_rig::{PATIENCE, Rig, show};
use braidstream_seats::resp::{Connection, OwnedReply, Value};

/// A deadline moves by the time that comparing the clocks took, on a busy machine too.
const DEADLINE_TOLERANCE_MS: u64 = 20_000;

#[derive(Debug)]
pub struct Key {
    value: String,
    /// The key's, and then its fields'.
    deadlines: Vec<i64>,
}

fn read_collection(connection: &mut Connection, key: &str) -> Option<Key> {
    let mut call = |words: &[&str]| {
        connection.call(words).ok().filter(|reply| !matches!(reply, Value::Error(_)))
    };
    let words = |reply: OwnedReply| Some(Vec::from_iter(reply.as_array()?.iter().map(show)));
    let kind = show(&call(&["TYPE", key])?);
    let mut deadlines = vec![call(&["PEXPIRETIME", key])?.as_integer()?];
    let value = match &*kind {
        "list" => show(&call(&["LRANGE", key, "0", "-1"])?),
        "zset" => show(&call(&["ZRANGE", key, "0", "-1", "WITHSCORES"])?),
        "stream" => show(&call(&["XINFO", "STREAM", key, "FULL", "COUNT", "0"])?),
        "set" => {
            let mut members = words(call(&["SMEMBERS", key])?)?;
            members.sort();
            format!("{} {members:?}", show(&call(&["SCARD", key])?))
        }
        "hash" => {
            let all = words(call(&["HGETALL", key])?)?;
            let fields = BTreeMap::from_iter(all.chunks(2).map(|it| (&*it[0], &*it[1])));
            let count = fields.len().to_string();
            let request = ["HPEXPIRETIME", key, "FIELDS", &count].into_iter();
            let times = call(&Vec::from_iter(request.chain(fields.keys().copied())))?;
            deadlines.extend(times.as_array()?.iter().filter_map(Value::as_integer));
            format!("{} {fields:?}", show(&call(&["HLEN", key])?))
        }
        _ => return None,
    };
    Some(Key { value: format!("{kind} {value}"), deadlines })
}

/// Most keys are strings, which are read in one pipeline.
fn read_all(connection: &mut Connection, keys: Vec<String>) -> Option<Vec<(String, Key)>> {
    let requests = String::from_iter(keys.iter().map(|it| format!("GET {it}\nPEXPIRETIME {it}\n")));
    connection.send_raw(requests.as_bytes()).ok()?;
    let replies = keys.iter().map(|_| connection.receive().ok().zip(connection.receive().ok()));
    let replies = replies.collect::<Option<Vec<_>>>()?;
    let finish = |(key, (value, deadline)): (String, (OwnedReply, OwnedReply))| {
        let found = match value {
            Value::Bulk(_) => Key { value: show(&value), deadlines: vec![deadline.as_integer()?] },
            _ => read_collection(connection, &key)?,
        };
        Some((key, found))
    };
    keys.into_iter().zip(replies).map(finish).collect()
}

/// `None` if a request failed, or the keys changed meanwhile.
pub fn contents(rig: &Rig) -> Option<BTreeMap<String, Key>> {
    let (mut keys, mut count) = (BTreeMap::new(), 0);
    for node in rig.cluster.ids() {
        let (mut connection, mut cursor) = (rig.connect(node), "0".to_owned());
        connection.call(&["READONLY", "STALE"]).ok()?;
        count += connection.call(&["DBSIZE"]).ok()?.as_integer()?;
        loop {
            let page = connection.call(&["SCAN", &cursor]).ok()?;
            let [next, Value::Array(found)] = page.as_array()? else { return None };
            keys.extend(read_all(&mut connection, found.iter().map(show).collect())?);
            cursor = show(next);
            if cursor == "0" {
                break;
            }
        }
    }
    (count as usize == keys.len()).then_some(keys)
}

fn difference(source: &Rig, standby: &Rig) -> Option<String> {
    let Some((ours, theirs)) = contents(source).zip(contents(standby)) else {
        return Some("a cluster could not be read, or DBSIZE counts keys that SCAN lacks".into());
    };
    let is_near = |(&a, &b): (&i64, &i64)| a.abs_diff(b) < DEADLINE_TOLERANCE_MS;
    let differs = |key: &&String| match (ours.get(*key), theirs.get(*key)) {
        (Some(a), Some(b)) => {
            a.value != b.value || !a.deadlines.iter().zip(&b.deadlines).all(is_near)
        }
        _ => true,
    };
    let key = ours.keys().chain(theirs.keys()).find(differs)?;
    let [ours, theirs] = [ours.get(key), theirs.get(key)].map(|it| format!("{it:?}"));
    Some(format!("{key} is\n{ours:.2000}\nand\n{theirs:.2000}"))
}

/// Nobody may be writing. Short holds may still be ending.
#[track_caller]
pub fn assert_equal(source: &Rig, standby: &Rig) {
    let (deadline, mut attempts) = (Instant::now() + PATIENCE, 0);
    while let Some(difference) = difference(source, standby) {
        // On a busy machine one comparison can take all of that time.
        attempts += 1;
        assert!(attempts < 4 || Instant::now() < deadline, "{difference}");
        std::thread::sleep(std::time::Duration::from_millis(200));
    }
}
