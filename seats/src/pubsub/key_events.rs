//! Keyspace events: what a committed change did to each key, under Valkey's channel names.

use braidstream_replication::Malformed;

use super::messages::Message;
use crate::table::{Effect, Value, decode_change_with_expiries};

const KEYSPACE: &[u8] = b"__keyspace@0__:";
const KEYEVENT: &[u8] = b"__keyevent@0__:";

/// Whether a channel that starts with `start` can be one of these.
pub fn may_start_with(start: &[u8]) -> bool {
    [KEYSPACE, KEYEVENT].iter().any(|ours| ours.starts_with(start) || start.starts_with(ours))
}

/// `channel` is a buffer to reuse.
pub fn for_each(change: &[u8], channel: &mut Vec<u8>, mut visit: impl FnMut(Message)) {
    let (Ok(()) | Err(Malformed)) = decode_change_with_expiries(change, |effect, had_expired| {
        let Some(key) = effect.key() else { return };
        for event in names(effect, had_expired).map(str::as_bytes) {
            for (start, end, payload) in [(KEYSPACE, key, event), (KEYEVENT, event, key)] {
                channel.clear();
                channel.extend_from_slice(start);
                channel.extend_from_slice(end);
                visit(Message { is_sharded: false, channel, payload });
            }
        }
    });
}

fn names(effect: Effect, had_expired: bool) -> impl Iterator<Item = &'static str> + use<> {
    let names: &[_] = match effect {
        Effect::Put { entry, .. } => match (entry.value, entry.expires_at) {
            (Value::String(_), None) => &["set"],
            (Value::String(_), Some(_)) => &["set", "expire"],
            (Value::Hash(_), None) => &["hset"],
            (Value::Hash(_), Some(_)) => &["hset", "expire"],
        },
        Effect::EditFields { .. } => &["hset"],
        Effect::SetExpiry { expires_at: Some(_), .. } => &["expire"],
        Effect::SetExpiry { expires_at: None, .. } => &["persist"],
        Effect::Delete { .. } if !had_expired => &["del"],
        Effect::Delete { .. } | Effect::DigestMark { .. } => &[],
    };
    had_expired.then_some("expired").into_iter().chain(names.iter().copied())
}
