//! Published messages, on their way from a table thread to the port, and to other nodes.
//!
//! ```text
//! messages := (is-sharded bytes(channel) bytes(payload))*
//! answer   := reply | MARK bytes(messages) reply
//! ```

use braidstream_replication::codec::{Reader, put_bytes};

/// The most that one request may publish.
pub const MAX_PUBLISHED_BYTES: usize = 1 << 20;
/// No reply starts with it.
const MARK: u8 = 0;

#[derive(Clone, Copy)]
pub struct Message<'a> {
    pub is_sharded: bool,
    pub channel: &'a [u8],
    pub payload: &'a [u8],
}

impl Message<'_> {
    pub fn put(self, messages: &mut Vec<u8>) {
        messages.push(self.is_sharded.into());
        put_bytes(messages, self.channel);
        put_bytes(messages, self.payload);
    }
}

/// Stops at anything malformed.
pub fn read(messages: &[u8]) -> impl Iterator<Item = Message<'_>> {
    let mut reader = Reader(messages);
    std::iter::from_fn(move || {
        let is_sharded = reader.byte().ok()? != 0;
        Some(Message { is_sharded, channel: reader.bytes().ok()?, payload: reader.bytes().ok()? })
    })
}

/// Puts `messages` in front of the reply that starts at `start`.
#[cold]
pub fn attach(messages: &[u8], out: &mut Vec<u8>, start: usize) {
    let mut front = vec![MARK];
    put_bytes(&mut front, messages);
    out.splice(start..start, front);
}

/// An answer's messages and its reply, if it has any messages.
#[inline]
pub fn detach(answer: &[u8]) -> Option<(&[u8], &[u8])> {
    let mut reader = Reader(answer.strip_prefix(&[MARK])?);
    Some((reader.bytes().ok()?, reader.0))
}
