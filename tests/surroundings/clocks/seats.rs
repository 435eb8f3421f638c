//! Seats of one active, and requests for all of them on one connection.

use std::ops::RangeInclusive;

use braidstream_bench::client::hash_tags;
use braidstream_rig::{PATIENCE, Rig, eventually};
use braidstream_seats::resp::{Connection, OwnedReply, write};

use super::{TOLERANCE_MS, timed};

use crate::support::PARTITIONS;

/// Stands for each seat's key in a request.
pub const SEAT: &str = "<seat>";

pub struct Seats {
    pub keys: Vec<String>,
    connection: Connection,
}

impl Seats {
    /// One in each partition that `nodes[0]` is the active of, and that the others have a copy of.
    pub fn of(rig: &mut Rig, nodes: &[u32], row: &str) -> Self {
        let map = rig.wait_until(|_| true).map;
        let is_there = |partition| {
            let entry = map.partition(partition).unwrap();
            entry.active() == Some(nodes[0])
                && nodes.iter().all(|node| entry.assignment.copies.contains(node))
        };
        let tags = (0..).zip(hash_tags(PARTITIONS as usize)).filter(|it| is_there(it.0));
        let keys = Vec::from_iter(tags.map(|(_, tag)| format!("{row}{{{tag}}}")));
        assert!(!keys.is_empty(), "{nodes:?} share no partition");
        let address = rig.address(nodes[0]);
        let mut connection = Connection::connect(address, PATIENCE).unwrap();
        connection.call(&["PING"]).unwrap();
        Self { keys, connection }
    }

    pub fn send(&mut self, words: &[&str]) {
        let mut pipeline = Vec::new();
        for key in &self.keys {
            let words = words.iter().map(|&word| if word == SEAT { key } else { word });
            write::request(&mut pipeline, &Vec::from_iter(words));
        }
        self.connection.send_raw(&pipeline).unwrap();
    }

    pub fn receive(&mut self) -> Vec<OwnedReply> {
        self.keys.iter().map(|_| self.connection.receive().unwrap()).collect()
    }

    pub fn call(&mut self, words: &[&str]) -> Vec<OwnedReply> {
        self.send(words);
        self.receive()
    }

    /// Repeats the request until no seat's reply is an error.
    #[track_caller]
    pub fn insist(&mut self, words: &[&str]) -> Vec<OwnedReply> {
        eventually(&words.join(" "), || {
            Some(self.call(words)).filter(|it| !it.iter().any(is_error))
        })
    }

    /// Returns when the holds end, at the earliest and at the latest.
    #[track_caller]
    pub fn hold(&mut self, life_ms: i64) -> RangeInclusive<i64> {
        let (_, during) = timed(|| self.insist(&["SET", SEAT, "ada", "PX", &life_ms.to_string()]));
        ends_of(during, life_ms)
    }

    /// Asks whichever nodes have them now. Returns how many are held.
    #[track_caller]
    pub fn assert_whole_or_absent(&self, rig: &Rig, ends: RangeInclusive<i64>) -> usize {
        let end_of =
            |key: &String| rig.ask_until_served(&["PEXPIRETIME", key]).as_integer().unwrap();
        let held = Vec::from_iter(self.keys.iter().map(end_of).filter(|&end| end != -2));
        assert!(held.iter().all(|end| ends.contains(end)), "holds end at {held:?}, not {ends:?}");
        held.len()
    }
}

/// When a hold may end that was made in this time.
pub fn ends_of(made: RangeInclusive<i64>, life_ms: i64) -> RangeInclusive<i64> {
    made.start() + life_ms - TOLERANCE_MS..=made.end() + life_ms + TOLERANCE_MS
}

pub fn is_error(reply: &OwnedReply) -> bool {
    matches!(reply, OwnedReply::Error(_))
}

#[track_caller]
pub fn assert_refused(replies: &[OwnedReply]) {
    // Which of the two it is depends on whether the connection has had several seats in a pipeline.
    let codes = ["TRYAGAIN", "UNAVAILABLE"].map(str::as_bytes);
    let is_refusal = |it: &_| matches!(it, OwnedReply::Error(text) if codes.iter().any(|code| text.starts_with(code)));
    assert!(replies.iter().all(is_refusal), "{replies:?}");
}

/// Each of these replies to `PTTL` is an error, or fits a hold with these ends.
#[track_caller]
pub fn assert_left(replies: &[OwnedReply], asked: RangeInclusive<i64>, ends: &RangeInclusive<i64>) {
    let allowed = ends.start() - asked.end()..=ends.end() - asked.start();
    let is_right = |it: &OwnedReply| it.as_integer().is_some_and(|left| allowed.contains(&left));
    assert!(replies.iter().all(|it| is_error(it) || is_right(it)), "{replies:?}, not {allowed:?}");
}
