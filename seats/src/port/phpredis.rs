//! Makes phpredis throw where it would otherwise return a wrong result.
//!
//! It gives an error reply as `false`, which is also its nil, so a refused hold reads as "the seat
//! was free". The one error at which all its methods throw is a `MOVED` with no address.

use braidstream_node::Code;

use crate::resp::write;

/// The words that tell a refusal from a command's own error, where both have the code `ERR`.
const REFUSAL_WORDS: [&str; 18] = [
    "limit",
    "at most",
    "larger than",
    "longer than",
    "too large",
    "too many",
    "exceeds maximum",
    "excessive nesting",
    "not enough memory",
    "a node takes",
    "ACL failure",
    "a request may",
    "nothing was applied",
    "internal error",
    "max number of clients",
    "have moved",
    "is refused",
    "writes only in",
];

/// Any error from `KEYS` ends PHP, past every `catch`. It throws at this, once the connection closes.
pub(crate) const UNFINISHED_LISTING: &[u8] = b"*1\r\n$100\r\nKEYS failed";

/// What to send in place of `reply`, if that is a refusal or an unknown outcome.
pub(crate) fn throwing_reply(reply: &[u8]) -> Option<Vec<u8>> {
    let error = String::from_utf8_lossy(reply.strip_prefix(b"-")?);
    let (code, text) = error.split_once(' ')?;
    let is_refusal = match Code::split(reply) {
        Some((Code::Moved, _)) => false,
        Some((Code::Error, _)) => REFUSAL_WORDS.iter().any(|words| text.contains(words)),
        Some(_) => true,
        None => ["NOPERM", "EXECABORT"].contains(&code),
    };
    is_refusal.then(|| {
        let mut out = Vec::new();
        write::error(&mut out, format!("MOVED {code}"));
        out
    })
}

/// Whether phpredis reads only the first byte of this command's error, and would take the rest for
/// its next reply.
pub(crate) fn leaves_error_unread(command: &[u8]) -> bool {
    let names = ["multi", "discard", "readonly", "asking"];
    names.iter().any(|name| command.eq_ignore_ascii_case(name.as_bytes()))
}
