//! The charts' requests: which to send, their commands, and what their replies say.

use braidstream_seats::resp::{Value, write};
use rand::RngExt;

use super::queues;
use super::section::OPERATIONS;
use crate::history::{Buyer, ChartRequest, Medium, Reply, Sighting, digest};

/// Edits fall in so many bytes, so that they meet each other, the appended bytes and the end.
const EDITED_BYTES: u8 = 12;
const UNDONE: &str = "undone";
const UNDO_SCRIPT: &str = "error('undone')";
const ANNOUNCE_SCRIPT: &str = "local length = redis.call('APPEND',KEYS[1],ARGV[1]) \
    redis.call('SET',KEYS[2],1) redis.call(ARGV[2],KEYS[3],KEYS[2]) \
    if ARGV[3] == 'true' then error('undone') end return length";
const READ_SCRIPT: &str = "return {{redis.call('GET',KEYS[1]) or '', \
    redis.call('ZRANGE',KEYS[2],0,-1,'WITHSCORES'), redis.call('LRANGE',KEYS[3],0,-1)}, \
    unpack(redis.call('MGET',unpack(KEYS,4)))}";

pub fn choose(random: &mut impl RngExt) -> ChartRequest {
    let (byte, bit) = (random.random_range(0..EDITED_BYTES), random.random());
    let offset = byte * 8 + random.random_range(0..8);
    match random.random_range(0..20) {
        0 => ChartRequest::Append,
        1 => ChartRequest::SetRange { offset: byte },
        2 | 3 => ChartRequest::SetBit { offset, bit },
        4 => ChartRequest::GetRange { first: byte, last: byte + random.random_range(0..32) },
        5 => ChartRequest::GetBit { offset },
        6 => ChartRequest::BitCount,
        7 => ChartRequest::BitPos { bit },
        8..16 => ChartRequest::Queue(queues::choose(random)),
        _ => ChartRequest::Announce {
            is_script: random.random(),
            is_sharded: random.random(),
            is_undone: random.random_bool(0.2),
        },
    }
}

pub struct ChartKeys {
    pub string: String,
    pub line: String,
    pub jobs: String,
    pub channel: String,
    /// An operation's index completes it.
    pub receipt_start: String,
}

impl ChartKeys {
    /// Returns how many commands it took.
    pub fn encode(&self, request: ChartRequest, buyer: Buyer, out: &mut Vec<u8>) -> u8 {
        let (string, channel) = (self.string.as_str(), self.channel.as_str());
        let (me, digit) = (&char::from(buyer).to_string(), |bit| if bit { "1" } else { "0" });
        let mut send = |words: &[&str]| write::request(out, words);
        match request {
            ChartRequest::Queue(it) => queues::encode(it, [&self.line, &self.jobs], buyer, out),
            ChartRequest::Append => send(&["APPEND", string, me]),
            ChartRequest::SetRange { offset } => {
                send(&["SETRANGE", string, &offset.to_string(), me]);
            }
            ChartRequest::SetBit { offset, bit } => {
                send(&["SETBIT", string, &offset.to_string(), digit(bit)]);
            }
            ChartRequest::GetRange { first, last } => {
                send(&["GETRANGE", string, &first.to_string(), &last.to_string()]);
            }
            ChartRequest::GetBit { offset } => send(&["GETBIT", string, &offset.to_string()]),
            ChartRequest::BitCount => send(&["BITCOUNT", string]),
            ChartRequest::BitPos { bit } => send(&["BITPOS", string, digit(bit)]),
            ChartRequest::Announce { is_script, is_sharded, is_undone } => {
                let receipt = &self.receipt(usize::from(buyer - 1));
                let publish = if is_sharded { "SPUBLISH" } else { "PUBLISH" };
                if is_script {
                    let (script, undo) = (ANNOUNCE_SCRIPT, &is_undone.to_string());
                    send(&["EVAL", script, "3", string, receipt, channel, me, publish, undo]);
                    return 1;
                }
                send(&["MULTI"]);
                send(&["APPEND", string, me]);
                send(&["SET", receipt, "1"]);
                send(&[publish, channel, receipt]);
                if is_undone {
                    send(&["EVAL", UNDO_SCRIPT, "1", string]);
                }
                send(&["EXEC"]);
                return 5 + u8::from(is_undone);
            }
        }
        1
    }

    pub fn encode_read(&self, out: &mut Vec<u8>) {
        let count = (3 + OPERATIONS).to_string();
        let start = ["EVAL_RO", READ_SCRIPT, &count, &self.string, &self.line, &self.jobs]
            .map(String::from);
        let receipts = (0..OPERATIONS).map(|index| self.receipt(index));
        write::request(out, &Vec::from_iter(start.into_iter().chain(receipts)));
    }

    fn receipt(&self, index: usize) -> String {
        format!("{}{index}", self.receipt_start)
    }
}

/// For all but the errors that any request may get.
pub fn understand(request: ChartRequest, reply: &Value<impl AsRef<[u8]>>) -> Option<Reply> {
    let number = match (request, reply) {
        (ChartRequest::Queue(_), _) => return queues::understand(reply),
        (ChartRequest::GetRange { .. }, Value::Bulk(part)) => {
            return Some(Reply::Part(digest(part.as_ref())));
        }
        (ChartRequest::Announce { is_undone: true, .. }, Value::Error(text)) => {
            return String::from_utf8_lossy(text.as_ref())
                .contains(UNDONE)
                .then_some(Reply::Undone);
        }
        (ChartRequest::Announce { .. }, Value::Array(replies)) if replies.len() == 3 => &replies[0],
        _ => reply,
    };
    Some(Reply::Number(number.as_integer()?.try_into().ok()?))
}

pub fn understand_read(reply: &Value<impl AsRef<[u8]>>) -> Option<Reply> {
    let (values, receipts) = reply.as_array()?.split_first()?;
    let digest = digest(&queues::joined(values)?);
    let present = receipts.iter().enumerate().filter(|(_, it)| !matches!(it, Value::Null));
    (receipts.len() == OPERATIONS).then(|| Reply::Chart {
        digest,
        receipts: present.fold(0, |bits, (index, _)| bits | 1 << index),
    })
}

/// `name` ends with a receipt's key.
pub fn sighting(medium: Medium, name: &str) -> Option<Sighting> {
    let mut parts = name.rsplit(':');
    let (index, chart) = (parts.next()?.parse().ok()?, parts.next()?.parse().ok()?);
    Some(Sighting { medium, chart, index })
}
