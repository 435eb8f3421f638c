//! Random writes of every type to one partition, and what they must leave.

use std::collections::BTreeMap;

use braidstream_rig::{Rig, eventually, show};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::writer::Request;

/// Runs a numbered command once, and only after the one before it. So it may be sent again.
const IN_TURN: &str = "
    local ahead = ARGV[1] - (redis.call('GET', KEYS[1]) or 0)
    if ahead > 1 then return redis.error_reply('an earlier write is missing') end
    if ahead == 1 then redis.call('INCR', KEYS[1]) redis.call(unpack(ARGV, 2)) end";
/// The value of a field that soon expires.
const BRIEF: &str = "brief";
const SEATS: u32 = 8_000;
const KEYS_PER_KIND: u32 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Hash,
    /// A hash whose values are its fields' deadlines.
    Holds,
    Set,
    SortedSet,
    List,
    Stream,
}

use Kind::*;
const KINDS: [Kind; 6] = [Hash, Holds, Set, SortedSet, List, Stream];

pub struct Model {
    rng: ChaCha8Rng,
    /// What each key starts with.
    tag: String,
    edits: u64,
    seats: BTreeMap<u32, u32>,
    /// Each element's name, with the element as a read shows it.
    collections: BTreeMap<(Kind, u32), BTreeMap<String, String>>,
}

impl Model {
    pub fn new(rig: &Rig, partition: u16) -> Self {
        let (rng, tag) = (ChaCha8Rng::seed_from_u64(partition.into()), rig.key(partition, ""));
        Self { rng, tag, edits: 0, seats: BTreeMap::new(), collections: BTreeMap::new() }
    }

    /// Writes of seats. Each has its own key, so their order does not matter.
    pub fn sell(&mut self) -> Vec<Request> {
        let mut requests = Vec::new();
        for seat in 0..SEATS {
            let (key, buyer) = (format!("{}{seat}", self.tag), self.rng.random());
            if self.rng.random_ratio(1, 3) {
                self.seats.insert(seat, buyer);
                requests.push(Request::set(&key, &buyer.to_string()));
            } else if self.rng.random_ratio(1, 3) {
                self.seats.remove(&seat);
                requests.push(Request::new(&key, &["DEL", &key]));
            }
        }
        requests
    }

    /// Deletes one collection of each kind.
    pub fn delete_some(&mut self) -> Vec<Request> {
        Vec::from(KINDS.map(|kind| {
            self.collections.insert((kind, 0), BTreeMap::new());
            Request::new(&self.tag, &["DEL", &self.key((kind, 0))])
        }))
    }

    pub fn edit(&mut self, count: usize) -> Vec<Request> {
        Vec::from_iter((0..count).map(|_| {
            self.edits += 1;
            let line =
                format!("1 {}edits {} {}", self.tag.clone(), { self.edits }, self.next_edit());
            Request::new(
                &self.tag,
                &Vec::from_iter(["EVAL", IN_TURN].into_iter().chain(line.split(' '))),
            )
        }))
    }

    pub fn check(&self, rig: &Rig) {
        let read = |line| read(rig, line);
        assert_eq!(read(format!("GET {}edits", self.tag)), self.edits.to_string());
        let keys = Vec::from_iter((0..SEATS).map(|seat| format!("{}{seat}", self.tag)));
        let buyers = (0..SEATS).map(|it| self.seats.get(&it).map_or("Null".into(), u32::to_string));
        assert!(read(format!("MGET {}", keys.join(" "))).split(' ').eq(buyers), "the seats differ");
        self.check_collections(rig);
    }

    pub fn check_collections(&self, rig: &Rig) {
        let read = |line| read(rig, line);
        for (&(kind, number), elements) in &self.collections {
            let key = self.key((kind, number));
            let (line, words_each) = match kind {
                Hash | Holds => (format!("HGETALL {key}"), 2),
                Set => (format!("SMEMBERS {key}"), 1),
                SortedSet => (format!("ZRANGE {key} 0 -1 WITHSCORES"), 2),
                List => (format!("LRANGE {key} 0 -1"), 1),
                Stream => (format!("XRANGE {key} - +"), 3),
            };
            let text = eventually("fields expire", || {
                Some(read(line.clone())).filter(|it| !it.contains(BRIEF))
            });
            let words = Vec::from_iter(text.split_whitespace());
            let mut found = Vec::from_iter(words.chunks(words_each).map(|it| it.join(" ")));
            if !matches!(kind, List | Stream) {
                found.sort();
            }
            assert!(found.iter().eq(elements.values()), "{key} differs");
            if kind == Holds && !elements.is_empty() {
                let (names, deadlines): (Vec<_>, Vec<_>) =
                    words.chunks(2).map(|it| (it[0], it[1])).unzip();
                let line = format!("HPEXPIRETIME {key} FIELDS {} {}", names.len(), names.join(" "));
                assert!(read(line) == deadlines.join(" "), "the deadlines of {key} differ");
            }
        }
    }

    fn key(&self, (kind, number): (Kind, u32)) -> String {
        format!("{}{kind:?}{number}", self.tag)
    }

    fn next_edit(&mut self) -> String {
        let which =
            (*KINDS.choose(&mut self.rng).unwrap(), self.rng.random_range(0..KEYS_PER_KIND));
        let (kind, key, rng) = (which.0, self.key(which), &mut self.rng);
        let elements = self.collections.entry(which).or_default();
        // A time in the far future, which also sorts as text.
        let (stamp, member) = (4_000_000_000_000 + self.edits, rng.random_range(100..300));
        let value = "v".repeat(1 << rng.random_range(0..14));
        let name = match kind {
            List => format!("{stamp}{value}"),
            Stream => format!("{stamp}-0"),
            _ => format!("{member}{}", "m".repeat(1 << (member % 11))),
        };
        if rng.random_ratio(1, 4) {
            let first = elements.keys().next().filter(|_| matches!(kind, List | Stream));
            let name = first.cloned().unwrap_or(name);
            elements.remove(&name);
            return match kind {
                Hash => format!("HDEL {key} {name}"),
                Holds => format!("HSETEX {key} PX 300 FIELDS 1 {name} {BRIEF}"),
                Set => format!("SREM {key} {name}"),
                SortedSet => format!("ZREM {key} {name}"),
                List => format!("LPOP {key}"),
                Stream => format!("XDEL {key} {name}"),
            };
        }
        let (line, shown) = match kind {
            Hash => (format!("HSET {key} {name} {value}"), format!("{name} {value}")),
            Holds => (
                format!("HSETEX {key} PXAT {stamp} FIELDS 1 {name} {stamp}"),
                format!("{name} {stamp}"),
            ),
            Set => (format!("SADD {key} {name}"), name.clone()),
            SortedSet => (format!("ZADD {key} {stamp} {name}"), format!("{name} {stamp}")),
            List => (format!("RPUSH {key} {name}"), name.clone()),
            Stream => (format!("XADD {key} {name} job {value}"), format!("{name} job {value}")),
        };
        elements.insert(name, shown);
        line
    }
}

fn read(rig: &Rig, line: String) -> String {
    show(&rig.ask_until_served(&Vec::from_iter(line.split(' '))))
}
