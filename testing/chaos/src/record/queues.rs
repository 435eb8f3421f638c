//! The requests for a chart's sorted set and list.

use braidstream_seats::resp::{Value, write};
use rand::RngExt;

use crate::history::{Buyer, QueueRequest, Reply, digest};

/// So few that fans often join again, and share a score.
const FANS: u8 = 6;
const SCORES: u8 = 4;

pub fn choose(random: &mut impl RngExt) -> QueueRequest {
    let fan = random.random_range(0..FANS);
    match random.random_range(0..10) {
        0..3 => QueueRequest::Join { fan, score: random.random_range(0..SCORES) },
        3 => QueueRequest::Rank { fan },
        4 => QueueRequest::Admit,
        5 | 6 => QueueRequest::Push,
        7 | 8 => QueueRequest::Pop,
        _ => QueueRequest::List,
    }
}

pub fn encode(request: QueueRequest, [line, jobs]: [&str; 2], buyer: Buyer, out: &mut Vec<u8>) {
    let text = |byte| char::from(byte).to_string();
    let mut send = |words: &[&str]| write::request(out, words);
    match request {
        QueueRequest::Join { fan, score } => send(&["ZADD", line, &score.to_string(), &text(fan)]),
        QueueRequest::Rank { fan } => send(&["ZRANK", line, &text(fan)]),
        QueueRequest::Admit => send(&["ZPOPMIN", line]),
        QueueRequest::Push => send(&["RPUSH", jobs, &text(buyer)]),
        QueueRequest::Pop => send(&["LPOP", jobs]),
        QueueRequest::List => send(&["LRANGE", jobs, "0", "-1"]),
    }
}

pub fn understand(reply: &Value<impl AsRef<[u8]>>) -> Option<Reply> {
    Some(match reply {
        Value::Null => Reply::Number(-1),
        Value::Integer(number) => Reply::Number((*number).try_into().ok()?),
        _ => Reply::Part(digest(&joined(reply)?)),
    })
}

/// The strings of a reply, end to end.
pub fn joined(reply: &Value<impl AsRef<[u8]>>) -> Option<Vec<u8>> {
    match reply {
        Value::Array(items) => Some(items.iter().map(joined).collect::<Option<Vec<_>>>()?.concat()),
        _ => reply.as_bytes().map(Vec::from),
    }
}
