//! Turns requests into commands, and the server's replies back into the history's.

use braidstream_bench::client::hash_tags;
use braidstream_seats::resp::{Value, write};

use super::charts::{self, ChartKeys};
use crate::history::{Buyer, Contents, FIRST_CHART, FREE, Life, Reply, Request};

const LONG_HOLD_MS: u32 = 86_400_000;
const CLEAR_SCRIPT: &str = "redis.call('DEL',KEYS[1],KEYS[2]) return redis.call('INCR',KEYS[3])";

/// Names the keys of one run.
pub struct Keys {
    run: u32,
    /// For each partition, a hash tag that belongs to it.
    tags: Vec<u32>,
}

impl Keys {
    pub fn new(partitions: usize) -> Self {
        Self { run: rand::random(), tags: hash_tags(partitions) }
    }

    pub fn partitions(&self) -> usize {
        self.tags.len()
    }

    /// A section's id says where it lives.
    pub fn partition_of(&self, section: u64) -> usize {
        section as usize % self.partitions()
    }

    pub fn section(&self, id: u64) -> SectionKeys {
        let tag = self.tags[self.partition_of(id)];
        let key = |name| format!("chaos:{:x}:{{{tag}}}:{id}:{name}", self.run);
        if id < FIRST_CHART {
            let seats = [key('a'), key('b')];
            return SectionKeys::Seats(SeatKeys { id, seats, counter: key('n') });
        }
        SectionKeys::Chart(ChartKeys {
            string: key('c'),
            line: key('z'),
            jobs: key('l'),
            channel: self.channel(self.partition_of(id)),
            receipt_start: format!("{}{{{tag}}}:{id}:", self.receipt_start()),
        })
    }

    /// Where the partition's charts publish.
    pub fn channel(&self, partition: usize) -> String {
        format!("{}{{{}}}", self.channel_start(), self.tags[partition])
    }

    pub fn channel_start(&self) -> String {
        format!("chaos:{:x}:news:", self.run)
    }

    pub fn receipt_start(&self) -> String {
        format!("chaos:{:x}:receipt:", self.run)
    }
}

pub enum SectionKeys {
    Seats(SeatKeys),
    Chart(ChartKeys),
}

impl SectionKeys {
    /// Returns how many commands it took.
    pub fn encode(&self, request: Request, buyer: Buyer, out: &mut Vec<u8>) -> u8 {
        match (self, request) {
            (Self::Seats(keys), _) => keys.encode(request, buyer, out),
            (Self::Chart(keys), Request::Chart(request)) => keys.encode(request, buyer, out),
            (Self::Chart(keys), _) => {
                keys.encode_read(out);
                1
            }
        }
    }

    pub fn decode(&self, request: Request, reply: &Value<impl AsRef<[u8]>>) -> Reply {
        let understood = match (self, request, reply) {
            (.., Value::Error(text)) if let Some(refusal) = refusal(text.as_ref()) => Some(refusal),
            (.., Value::Error(text)) if code(text.as_ref()) == b"AMBIGUOUS" => {
                Some(Reply::Ambiguous)
            }
            (Self::Seats(_), _, Value::Error(_)) => None,
            (Self::Seats(keys), ..) => keys.understand(request, reply),
            (Self::Chart(_), Request::Chart(request), _) => charts::understand(request, reply),
            (Self::Chart(_), ..) => charts::understand_read(reply),
        };
        understood.unwrap_or(Reply::Unexpected)
    }
}

/// The errors that mean "not applied".
pub fn refusal(error: &[u8]) -> Option<Reply> {
    match code(error) {
        b"MOVED" => Some(Reply::Moved),
        b"UNAVAILABLE" => Some(Reply::Unavailable),
        b"TRYAGAIN" | b"LOADING" | b"CLUSTERDOWN" => Some(Reply::Refused),
        _ => None,
    }
}

fn code(error: &[u8]) -> &[u8] {
    error.split(|&byte| byte == b' ').next().unwrap_or_default()
}

pub struct SeatKeys {
    id: u64,
    seats: [String; 2],
    counter: String,
}

impl SeatKeys {
    fn encode(&self, request: Request, buyer: Buyer, out: &mut Vec<u8>) -> u8 {
        let ([a, b], counter) = (&self.seats, self.counter.as_str());
        let key = |seat: u8| self.seats[usize::from(seat)].as_str();
        let value = |buyer: Buyer| (self.id << 8 | u64::from(buyer)).to_string();
        let millis = |life| match life {
            Life::Millis(millis) => millis.to_string(),
            Life::Long | Life::Brief => LONG_HOLD_MS.to_string(),
        };
        let (me, mut send) = (&value(buyer), |words: &[&str]| write::request(out, words));
        match request {
            Request::Hold { seat, life } => {
                send(&["SET", key(seat), me, "NX", "GET", "PX", &millis(life)]);
            }
            Request::HoldBoth { life } => {
                send(&["MSETEX", "2", a, me, b, me, "NX", "PX", &millis(life)]);
            }
            Request::Confirm { seat, holder } => {
                send(&["SET", key(seat), me, "IFEQ", &value(holder)]);
            }
            Request::Release { seat, holder } => send(&["DELIFEQ", key(seat), &value(holder)]),
            Request::Count => send(&["INCR", counter]),
            Request::Assign => {
                send(&["MULTI"]);
                send(&["SET", a, me]);
                send(&["SET", b, me]);
                send(&["INCR", counter]);
                send(&["EXEC"]);
                return 5;
            }
            Request::Clear => send(&["EVAL", CLEAR_SCRIPT, "3", a, b, counter]),
            Request::Read | Request::StaleRead => send(&["MGET", a, b, counter]),
            Request::Chart(_) => unreachable!("only charts are sent these"),
        }
        1
    }

    fn understand(&self, request: Request, reply: &Value<impl AsRef<[u8]>>) -> Option<Reply> {
        Some(match (request, reply) {
            (Request::Hold { .. }, holder) => Reply::Holder(self.buyer(holder)?),
            (Request::Confirm { .. }, Value::Null) => Reply::Applied(false),
            (Request::Confirm { .. }, ok) if ok.as_str() == Some("OK") => Reply::Applied(true),
            (Request::HoldBoth { .. } | Request::Release { .. }, Value::Integer(n @ (0 | 1))) => {
                Reply::Applied(*n == 1)
            }
            (Request::Count | Request::Clear, Value::Integer(count)) => {
                Reply::Counted((*count).try_into().ok()?)
            }
            (Request::Assign, Value::Array(replies)) if replies.len() == 3 => {
                Reply::Counted(replies[2].as_integer()?.try_into().ok()?)
            }
            (Request::Read | Request::StaleRead, Value::Array(values)) => {
                let [a, b, count] = values.as_slice() else { return None };
                let is_absent = matches!(count, Value::Null);
                let count = if is_absent { 0 } else { count.as_str()?.parse().ok()? };
                Reply::Contents(Contents { seats: [self.buyer(a)?, self.buyer(b)?], count })
            }
            _ => return None,
        })
    }

    /// `None` for a value that was not written to this section.
    fn buyer(&self, value: &Value<impl AsRef<[u8]>>) -> Option<Buyer> {
        if matches!(value, Value::Null) {
            return Some(FREE);
        }
        let value: u64 = value.as_str()?.parse().ok()?;
        (value >> 8 == self.id).then_some(value as Buyer)
    }
}
