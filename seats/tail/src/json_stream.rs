//! A stream's elements as JSON.

use braidstream_seats::table::stream::{Consumer, Delivery, Group, Name, State, decode_entry};
use serde::Serialize;
use serde_json::{Value, json};

use crate::json::Bytes;

/// Each list's items end with the new value, which is `null` for one that was removed.
#[derive(Default, Serialize)]
pub struct StreamElements<'a> {
    state: Option<Value>,
    entries: Vec<(String, Option<Entry<'a>>)>,
    groups: Vec<(Bytes<'a>, Option<Value>)>,
    consumers: Vec<(Bytes<'a>, Bytes<'a>, Option<Value>)>,
    pending: Vec<(Bytes<'a>, String, Option<Value>)>,
}

type Entry<'a> = Vec<(Bytes<'a>, Bytes<'a>)>;

impl<'a> StreamElements<'a> {
    pub fn add(&mut self, name: &'a [u8], new: Option<&'a [u8]>) {
        match Name::decode(name) {
            Some(Name::Entry(id)) => self.entries.push((id.to_string(), new.map(entry))),
            Some(Name::State) => self.state = new.map(state),
            Some(Name::Group(name)) => self.groups.push((Bytes(name), new.map(group))),
            Some(Name::Consumer(group, name)) => {
                self.consumers.push((Bytes(group), Bytes(name), new.map(consumer)));
            }
            Some(Name::Pending(group, id)) => {
                self.pending.push((Bytes(group), id.to_string(), new.map(delivery)));
            }
            None => {}
        }
    }
}

fn entry(bytes: &[u8]) -> Entry<'_> {
    decode_entry(bytes).iter().map(|(name, value)| (Bytes(name), Bytes(value))).collect()
}

fn state(bytes: &[u8]) -> Value {
    let State { last_id, max_deleted_id, entries_added } = State::decode(bytes);
    let [last_id, max_deleted_id] = [last_id, max_deleted_id].map(|id| id.to_string());
    json!({"last_id": last_id, "max_deleted_id": max_deleted_id, "entries_added": entries_added})
}

fn group(bytes: &[u8]) -> Value {
    let Group { last_delivered_id, entries_read } = Group::decode(bytes);
    json!({"last_delivered_id": last_delivered_id.to_string(), "entries_read": entries_read})
}

fn consumer(bytes: &[u8]) -> Value {
    let Consumer { seen_at, active_at } = Consumer::decode(bytes);
    json!({"seen_at": seen_at, "active_at": active_at})
}

fn delivery(bytes: &[u8]) -> Value {
    let Delivery { time, count, consumer } = Delivery::decode(bytes);
    json!({"consumer": Bytes(consumer), "delivered_at": time, "deliveries": count})
}
