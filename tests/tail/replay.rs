//! Rebuilds a cluster's contents from `tail`'s lines, and checks their order on the way.

use std::collections::BTreeMap;

use serde_json::Value;

/// A string is held as a hash with one unnamed field.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Item {
    pub fields: BTreeMap<String, String>,
    pub expires: bool,
}

pub type Contents = BTreeMap<String, Item>;

#[derive(Default)]
pub struct Replay {
    /// Each partition's last seqno, and its keys.
    partitions: BTreeMap<u64, (u64, Contents)>,
    /// The partition whose snapshot has started and not ended.
    in_snapshot: Option<u64>,
    pub changes: usize,
    pub partial_snapshots: usize,
    pub resets: usize,
}

impl Replay {
    /// Ignores a last line that is still being written.
    pub fn of(output: &str) -> Result<Self, String> {
        let mut replay = Self::default();
        for line in output.split_inclusive('\n').filter(|line| line.ends_with('\n')) {
            let event = serde_json::from_str(line).map_err(|error| format!("{error}: {line}"))?;
            replay.take(&event).map_err(|fault| format!("{fault}: {line}"))?;
        }
        Ok(replay)
    }

    pub fn contents(&self) -> Contents {
        self.partitions.values().flat_map(|(_, contents)| contents.clone()).collect()
    }

    fn take(&mut self, event: &Value) -> Result<(), &'static str> {
        let [partition, seqno] = ["partition", "seqno"].map(|name| event[name].as_u64().unwrap());
        let (last, contents) = self.partitions.entry(partition).or_default();
        match (event["type"].as_str().unwrap(), self.in_snapshot) {
            ("change", None) if seqno > *last => {
                (*last, self.changes) = (seqno, self.changes + 1);
                for effect in event["effects"].as_array().unwrap() {
                    check_count(contents, effect)?;
                    apply(contents, effect);
                }
            }
            ("snapshot_start", None) if event["full"] == true && (seqno >= *last || seqno == 0) => {
                (*last, self.in_snapshot) = (0, Some(partition));
                self.resets += usize::from(seqno == 0);
                contents.clear();
            }
            ("snapshot_start", None) if seqno > *last => {
                self.in_snapshot = Some(partition);
                self.partial_snapshots += 1;
            }
            ("snapshot_item", Some(open)) if open == partition && seqno > *last => {
                apply(contents, &event["effect"]);
            }
            ("snapshot_end", Some(open)) if open == partition => {
                (*last, self.in_snapshot) = (seqno, None);
            }
            _ => return Err("out of order"),
        }
        Ok(())
    }
}

fn text(value: &Value) -> String {
    value.as_str().unwrap().to_owned()
}

/// Counters are only ever incremented, so a change that is missed shows at the next one.
fn check_count(contents: &Contents, effect: &Value) -> Result<(), &'static str> {
    let key = text(&effect["key"]);
    if !key.starts_with("count") {
        return Ok(());
    }
    let before = contents.get(&key).map_or(0, |item| item.fields[""].parse::<u64>().unwrap());
    if effect["value"] == (before + 1).to_string().as_str() { Ok(()) } else { Err("a gap") }
}

fn apply(contents: &mut Contents, effect: &Value) {
    let (key, op) = (text(&effect["key"]), text(&effect["op"]));
    if matches!(&*op, "delete" | "set" | "set_hash") {
        contents.remove(&key);
    }
    if op == "delete" {
        return;
    }
    let item = contents.entry(key).or_default();
    item.expires = !effect["expires_at"].is_null();
    item.fields.extend(effect.get("value").map(|value| (String::new(), text(value))));
    for pair in effect["fields"].as_array().into_iter().flatten() {
        match &pair[1] {
            Value::Null => item.fields.remove(&text(&pair[0])),
            value => item.fields.insert(text(&pair[0]), text(value)),
        };
    }
}

#[test]
fn the_replay_notices_gaps_duplicates_and_torn_snapshots() {
    let count = |to: u64| {
        let effects = [serde_json::json!({"op": "set", "key": "count", "value": to.to_string()})];
        let event =
            serde_json::json!({"type": "change", "partition": 0, "seqno": to, "effects": effects});
        format!("{event}\n")
    };
    let start = r#"{"type":"snapshot_start","partition":1,"seqno":9,"full":true}"#;
    assert!(Replay::of(&[count(1), count(2)].concat()).is_ok());
    for faulty in [count(3), count(1), format!("{start}\n{}", count(2))] {
        assert!(Replay::of(&(count(1) + &faulty)).is_err());
    }
}
