//! The RESP2 and RESP3 encodings, for servers and for clients.
//!
//! A server reads with [`RequestParser`] and answers with the functions in [`write`]. A client
//! sends with [`write::request`] and reads with [`parse_reply`], or uses [`Connection`].

mod args;
mod connection;
mod inline;
mod reply;
mod request;
mod slot;
mod slot_range;
pub mod write;

pub use args::{Args, ArgsBuf, Span};
pub use connection::Connection;
pub use reply::{MAX_REPLY_DEPTH, OwnedReply, Reply, ReplyError, Value, parse_reply};
pub use request::{
    MAX_ARGS, MAX_INLINE_BYTES, MAX_REQUEST_BYTES, MAX_VALUE_BYTES, Request, RequestError,
    RequestParser,
};
pub use slot::{SLOT_COUNT, key_slot};
pub use slot_range::{SlotRange, node_name, slot_ranges};

/// The protocol version that a connection has chosen with `HELLO`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Protocol {
    #[default]
    Resp2,
    Resp3,
}

/// Parses a decimal integer as strictly as Valkey: no `+`, spaces, leading zeros or `-0`.
pub fn parse_integer(text: &[u8]) -> Option<i64> {
    let (negative, digits) = match text {
        [b'0'] => return Some(0),
        [b'-', digits @ ..] => (true, digits),
        digits => (false, digits),
    };
    // Nineteen digits cannot overflow a u64.
    if !matches!(digits.first(), Some(b'1'..=b'9')) || digits.len() > 19 {
        return None;
    }
    let mut magnitude = 0u64;
    for digit in digits {
        if !digit.is_ascii_digit() {
            return None;
        }
        magnitude = magnitude * 10 + u64::from(digit - b'0');
    }
    if negative { 0i64.checked_sub_unsigned(magnitude) } else { i64::try_from(magnitude).ok() }
}

/// Valkey reads cursors and streams' ids as C strings.
pub fn before_nul(word: &[u8]) -> &[u8] {
    word.split(|&byte| byte == 0).next().unwrap_or(word)
}

/// A cursor, or a part of a stream's id. Valkey takes what `strtoull` does, but for plain negatives.
pub fn parse_unsigned(word: &[u8]) -> Option<u64> {
    let word = before_nul(word);
    let text = str::from_utf8(word).ok()?.trim_start_matches(|it| matches!(it, ' ' | '\t'..='\r'));
    match text.strip_prefix('-') {
        None => text.parse().ok(),
        Some(digits) if digits.starts_with('+') || parse_integer(word).is_some() => None,
        Some(digits) => digits.parse().ok().map(u64::wrapping_neg),
    }
}
