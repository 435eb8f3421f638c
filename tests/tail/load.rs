//! Writes of every kind to a fixed set of keys, and reading those keys back.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use braidstream_bench::client;
use braidstream_seats::resp::{OwnedReply, Value};

use crate::replay::{Contents, Item};

const KEYS_OF_EACH_KIND: usize = 100;
const TIMEOUT: Duration = Duration::from_millis(500);

/// Follows redirections, and goes back to its first node after any failure.
pub struct Client {
    seed: String,
    cluster: client::Client,
}

impl Client {
    pub fn new(seed: &str) -> Self {
        Self { seed: seed.to_owned(), cluster: client::Client::new(None, TIMEOUT) }
    }

    /// `None` if the outcome is unknown or the request was refused.
    pub fn call(&mut self, words: &[impl AsRef<[u8]>]) -> Option<OwnedReply> {
        let reply = self.cluster.call_via(&self.seed, words).ok();
        reply.filter(|reply| !matches!(reply, Value::Error(_)))
    }

    pub fn write_until(&mut self, is_done: &AtomicBool) {
        while !is_done.load(Relaxed) {
            let [key, value] = [KEYS_OF_EACH_KIND, 5].map(|end| rand::random_range(0..end));
            let line = match rand::random_range(0..8) {
                0 => format!("SET seat{key} {value}"),
                1 => format!("SET seat{key} {value} EX 3600"),
                2 => format!("PERSIST seat{key}"),
                3 => format!("DEL seat{key}"),
                4 => format!("HSET cart{key} item{value} {}", rand::random::<u32>()),
                5 => format!("HDEL cart{key} item{value}"),
                _ => format!("INCR count{key}"),
            };
            self.call(&line.split(' ').collect::<Vec<_>>());
            std::thread::sleep(Duration::from_micros(500));
        }
    }

    /// `None` if a read fails.
    pub fn contents(&mut self) -> Option<Contents> {
        let mut contents = Contents::new();
        for (kind, read) in [("seat", "GET"), ("count", "GET"), ("cart", "HGETALL")] {
            for key in (0..KEYS_OF_EACH_KIND).map(|index| format!("{kind}{index}")) {
                let text = |value: &OwnedReply| value.as_str().unwrap().to_owned();
                let fields: BTreeMap<_, _> = match self.call(&[read, &key])? {
                    Value::Array(all) => {
                        all.chunks(2).map(|it| (text(&it[0]), text(&it[1]))).collect()
                    }
                    reply => {
                        reply.as_str().map(|it| (String::new(), it.into())).into_iter().collect()
                    }
                };
                if !fields.is_empty() {
                    let expires = self.call(&["TTL", &key])? != Value::Integer(-1);
                    contents.insert(key, Item { fields, expires });
                }
            }
        }
        Some(contents)
    }
}
