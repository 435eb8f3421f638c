//! What `ACL LOG` shows: this process's latest failed logins and denied commands.

use std::collections::VecDeque;
use std::time::{SystemTime, UNIX_EPOCH};

use braidstream_net::audit::Actor;
use parking_lot::Mutex;

use super::Denial;
use crate::resp::{Protocol, write};

const MAX_ENTRIES: usize = 128;
/// As on Valkey, a repeat joins one of the latest few entries, if that is recent.
const JOINED_ENTRIES: usize = 10;
const JOINED_MILLIS: i64 = 60_000;
const KEPT_BYTES: usize = 256;

/// A script is denied on a table thread, which knows no port.
static LOG: Mutex<Log> = Mutex::new(Log { entries: VecDeque::new(), next_id: 0 });

struct Log {
    /// Newest first.
    entries: VecDeque<Entry>,
    next_id: i64,
}

#[derive(Clone, Copy, PartialEq, Eq, strum::IntoStaticStr)]
#[strum(serialize_all = "lowercase")]
pub enum Context {
    TopLevel,
    Multi,
    Lua,
}

#[derive(Clone, PartialEq, Eq)]
struct Cause {
    reason: &'static str,
    context: Context,
    object: Vec<u8>,
    user: Vec<u8>,
}

#[derive(Clone)]
struct Entry {
    id: i64,
    count: i64,
    cause: Cause,
    /// Its latest client, as `CLIENT INFO` shows one.
    client: String,
    created_at: i64,
    updated_at: i64,
}

/// `name` is what the client gave, which only the readers of `ACL LOG` see.
pub fn note_failed_login(actor: &Actor, (command, name): (&str, &[u8]), client: String) {
    actor.failed_login("a wrong password, or a user that is off");
    add("auth", Context::TopLevel, command.as_bytes(), name, client);
}

pub fn note_denial(actor: &Actor, command: &str, denial: Denial, context: Context, client: String) {
    let (reason, object) = match denial {
        Denial::Command(name) | Denial::EveryKey(name) => ("command", name.as_bytes()),
        Denial::TooMuchWork => ("command", command.as_bytes()),
        Denial::Database => ("database", command.as_bytes()),
        Denial::Key(_, key) => ("key", key),
        Denial::Channel(_, channel) => ("channel", channel),
    };
    actor.denied(command, reason, context.into(), object);
    add(reason, context, object, actor.user.as_bytes(), client);
}

/// Its connection is on another thread, so the entry has only its address.
pub fn note_admin_denial(actor: &Actor, request: &str) {
    actor.denied("braid", "admin", Context::TopLevel.into(), request.as_bytes());
    let client = format!("addr={} user={}", actor.address, actor.user);
    add("command", Context::TopLevel, b"braid", actor.user.as_bytes(), client);
}

fn add(reason: &'static str, context: Context, object: &[u8], user: &[u8], client: String) {
    let [object, user] = [object, user].map(|it| it[..it.len().min(KEPT_BYTES)].to_vec());
    let (cause, now) = (Cause { reason, context, object, user }, unix_millis());
    let Log { entries, next_id } = &mut *LOG.lock();
    let is_same = |it: &Entry| it.cause == cause && now - it.updated_at <= JOINED_MILLIS;
    let same = entries.iter().take(JOINED_ENTRIES).position(is_same);
    let entry = match same.and_then(|at| entries.remove(at)) {
        Some(same) => Entry { count: same.count + 1, client, updated_at: now, ..same },
        None => {
            *next_id += 1;
            Entry { id: *next_id - 1, count: 1, cause, client, created_at: now, updated_at: now }
        }
    };
    entries.push_front(entry);
    entries.truncate(MAX_ENTRIES);
}

pub fn reset() {
    LOG.lock().entries.clear();
}

pub fn write_latest(count: usize, protocol: Protocol, out: &mut Vec<u8>) {
    let entries = Vec::from_iter(LOG.lock().entries.iter().take(count).cloned());
    write::array(out, entries.len());
    entries.iter().for_each(|entry| entry.write(protocol, out));
}

impl Entry {
    fn write(&self, protocol: Protocol, out: &mut Vec<u8>) {
        let Cause { reason, context, object, user } = &self.cause;
        write::map(out, protocol, 10);
        write::bulk(out, "count");
        write::integer(out, self.count);
        for (field, text) in [
            ("reason", reason.as_bytes()),
            ("context", <&str>::from(context).as_bytes()),
            ("object", object),
            ("username", user),
        ] {
            write::bulk(out, field);
            write::bulk(out, text);
        }
        write::bulk(out, "age-seconds");
        write::double(out, protocol, (unix_millis() - self.updated_at).max(0) as f64 / 1000.0);
        write::bulk(out, "client-info");
        write::bulk(out, self.client.trim_end());
        for (field, number) in [
            ("entry-id", self.id),
            ("timestamp-created", self.created_at),
            ("timestamp-last-updated", self.updated_at),
        ] {
            write::bulk(out, field);
            write::integer(out, number);
        }
    }
}

/// The machine's own, as in the lines of the log.
fn unix_millis() -> i64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |it| it.as_millis() as i64)
}
