//! What the comparison with Valkey cannot check: time, limits, the sandbox and atomicity.

mod backlogs;
mod bulk;
mod collections;
mod commands;
mod field_expiry;
mod fingerprints;
mod limits;
mod on_disk;
mod programs;
mod salvage;
mod sandbox;
mod scripts;
#[path = "../support/mod.rs"]
mod support;
mod time_limit;
mod unlike_valkey;

use braidstream_seats::resp::{Reply, parse_reply};

use crate::support::Session;

impl Session {
    /// Sends words that are separated by spaces.
    fn say(&mut self, line: &str) -> String {
        show(&self.send(line.split(' ')))
    }

    /// Runs a script. `rest` starts with the number of keys.
    fn eval(&mut self, body: &str, rest: &str) -> String {
        show(&self.send(["EVAL", body].into_iter().chain(rest.split(' '))))
    }

    /// Checks lines of the form `request => reply`.
    #[track_caller]
    fn expect(&mut self, dialogue: &str) {
        for line in dialogue.trim().lines() {
            let (request, reply) = line.trim().split_once(" => ").unwrap();
            assert_eq!(self.say(request), reply, "{request}");
        }
    }
}

fn show(reply: &[u8]) -> String {
    fn text(reply: &Reply) -> String {
        match reply {
            Reply::Simple(bytes) | Reply::Bulk(bytes) => String::from_utf8_lossy(bytes).into(),
            Reply::Error(bytes) => format!("-{}", String::from_utf8_lossy(bytes)),
            Reply::Integer(number) => number.to_string(),
            Reply::Null => "nil".into(),
            Reply::Array(items) => {
                format!("[{}]", Vec::from_iter(items.iter().map(text)).join(" "))
            }
            other => format!("{other:?}"),
        }
    }
    text(&parse_reply(reply).unwrap().unwrap().0)
}

#[track_caller]
fn assert_error(reply: &str, part: &str) {
    assert!(reply.starts_with('-') && reply.contains(part), "wanted {part:?}, got {reply:.300}");
}
