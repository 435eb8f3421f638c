//! Published messages, on their way from a table thread to the port, and to other nodes.
//!
//! ```text
//! messages := (flags (source way)? bytes(channel) bytes(payload))*
//! answer   := reply | MARK bytes(messages) reply
//! ```

use braidstream_replication::codec::{Reader, put_bytes, put_varint};

use super::stamps::Stamp;

/// The most that one request may publish.
pub const MAX_PUBLISHED_BYTES: usize = 1 << 20;
/// No reply starts with it.
const MARK: u8 = 0;
const IS_SHARDED: u8 = 1;
/// Only a gateway sets it, so no node of an earlier release meets it.
const HAS_STAMP: u8 = 2;

#[derive(Clone, Copy)]
pub struct Message<'a> {
    pub is_sharded: bool,
    pub channel: &'a [u8],
    pub payload: &'a [u8],
    pub stamp: Option<Stamp>,
}

impl Message<'_> {
    pub fn put(self, messages: &mut Vec<u8>) {
        let flags = if self.is_sharded { IS_SHARDED } else { 0 };
        messages.push(flags | self.stamp.map_or(0, |_| HAS_STAMP));
        if let Some(Stamp { source, way }) = self.stamp {
            put_varint(messages, source);
            put_varint(messages, way);
        }
        put_bytes(messages, self.channel);
        put_bytes(messages, self.payload);
    }
}

/// Stops at anything malformed.
pub fn read(messages: &[u8]) -> impl Iterator<Item = Message<'_>> {
    let mut reader = Reader(messages);
    std::iter::from_fn(move || {
        let flags = reader.byte().ok()?;
        let stamp = match flags & HAS_STAMP {
            0 => None,
            _ => Some(Stamp { source: reader.varint().ok()?, way: reader.varint().ok()? }),
        };
        let (channel, payload) = (reader.bytes().ok()?, reader.bytes().ok()?);
        Some(Message { is_sharded: flags & IS_SHARDED != 0, channel, payload, stamp })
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
