//! Turns requests into commands, and the server's replies back into the history's.

use braidstream_seats::resp::{SLOT_COUNT, Value, key_slot, write};

use crate::history::{Buyer, Contents, FREE, Reply, Request};

const BRIEF_HOLD_MS: &str = "40";
/// Longer than any run and clock jump together.
const LONG_HOLD_MS: &str = "86400000";
const CLEAR_SCRIPT: &str = "redis.call('DEL',KEYS[1],KEYS[2]) return redis.call('INCR',KEYS[3])";

/// Names the keys of one run.
pub struct Keys {
    run: u32,
    /// For each partition, a hash tag that belongs to it.
    tags: Vec<u32>,
}

impl Keys {
    pub fn new(partitions: usize) -> Self {
        let mut tags = vec![None; partitions];
        let (mut missing, mut tag) = (partitions, 0u32);
        while missing > 0 {
            let slot = usize::from(key_slot(tag.to_string().as_bytes()));
            missing -= usize::from(tags[slot * partitions / SLOT_COUNT].replace(tag).is_none());
            tag += 1;
        }
        Self { run: rand::random(), tags: tags.into_iter().flatten().collect() }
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
        SectionKeys { id, seats: [key('a'), key('b')], counter: key('n') }
    }
}

pub struct SectionKeys {
    id: u64,
    seats: [String; 2],
    counter: String,
}

impl SectionKeys {
    /// Returns how many replies come before the one that counts.
    pub fn encode(&self, request: Request, buyer: Buyer, out: &mut Vec<u8>) -> u8 {
        let ([a, b], counter) = (&self.seats, self.counter.as_str());
        let key = |seat: u8| self.seats[usize::from(seat)].as_str();
        let value = |buyer: Buyer| (self.id << 8 | u64::from(buyer)).to_string();
        let life = |is_brief| if is_brief { BRIEF_HOLD_MS } else { LONG_HOLD_MS };
        let (me, mut send) = (&value(buyer), |words: &[&str]| write::request(out, words));
        match request {
            Request::Hold { seat, is_brief } => {
                send(&["SET", key(seat), me, "NX", "GET", "PX", life(is_brief)]);
            }
            Request::HoldBoth { is_brief } => {
                send(&["MSETEX", "2", a, me, b, me, "NX", "PX", life(is_brief)]);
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
                return 4;
            }
            Request::Clear => send(&["EVAL", CLEAR_SCRIPT, "3", a, b, counter]),
            Request::Read | Request::StaleRead => send(&["MGET", a, b, counter]),
        }
        0
    }

    pub fn decode(&self, request: Request, reply: &Value<impl AsRef<[u8]>>) -> Reply {
        self.understand(request, reply).unwrap_or(Reply::Unexpected)
    }

    fn understand(&self, request: Request, reply: &Value<impl AsRef<[u8]>>) -> Option<Reply> {
        Some(match (request, reply) {
            (_, Value::Error(text)) => match text.as_ref().split(|&byte| byte == b' ').next()? {
                b"MOVED" => Reply::Moved,
                b"TRYAGAIN" | b"LOADING" | b"CLUSTERDOWN" => Reply::Refused,
                b"AMBIGUOUS" if request.is_write() => Reply::Ambiguous,
                _ => return None,
            },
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
