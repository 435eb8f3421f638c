//! A link's frames. Damage panics, because it comes from the node under test.

use braidstream_replication::codec::Reader;
use braidstream_replication::wire::{
    Hello, LinkMessage, MAX_FRAME_BYTES, Part, begin_frame, finish_frame, split_frame,
};

/// A frame around whatever `put` appends.
pub fn frame(put: impl FnOnce(&mut Vec<u8>)) -> Vec<u8> {
    let mut bytes = Vec::new();
    let start = begin_frame(&mut bytes);
    put(&mut bytes);
    finish_frame(&mut bytes, start);
    bytes
}

/// The parts of a payload, each with its encoding.
pub fn parts(payload: &[u8]) -> impl Iterator<Item = (Part<'_>, &[u8])> {
    let mut reader = Reader(payload);
    std::iter::from_fn(move || {
        let before = reader.0;
        let part = (!before.is_empty()).then(|| Part::read(&mut reader).expect("whole parts"))?;
        Some((part, &before[..before.len() - reader.0.len()]))
    })
}

/// Cuts a connection's bytes into frames.
#[derive(Default)]
pub(crate) struct Splitter {
    buffer: Vec<u8>,
    /// How much of it has been returned.
    start: usize,
}

impl Splitter {
    pub fn push(&mut self, bytes: &[u8]) {
        self.buffer.drain(..std::mem::take(&mut self.start));
        self.buffer.extend_from_slice(bytes);
    }

    pub fn next_payload(&mut self) -> Option<Vec<u8>> {
        let mut unread = &self.buffer[self.start..];
        let payload = split_frame(&mut unread, MAX_FRAME_BYTES).expect("good frames")?;
        self.start = self.buffer.len() - unread.len();
        Some(payload.to_vec())
    }
}

/// Reads the payload with which a link begins.
pub(crate) fn hello(payload: &[u8]) -> Hello {
    match parts(payload).next().map(|(part, _)| LinkMessage::read(part)) {
        Some(Ok(Some(LinkMessage::Hello(hello)))) => hello,
        other => panic!("a link began with {other:?}"),
    }
}
