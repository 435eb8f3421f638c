//! The wire format, which docs/protocol.md describes. It is public so that tests can play a peer.
//!
//! A link carries checksummed frames, a frame holds [`Part`]s, and a part holds one message.

mod end_reason;
mod fragment;
mod frame;
mod message;

pub use end_reason::EndReason;
pub(crate) use fragment::Fragmented;
pub use fragment::{Fragment, Lane, Reassembly, WholePart};
pub use frame::{
    BadFrame, FRAME_HEADER_BYTES, MAX_FRAME_BYTES, Part, begin_frame, finish_frame, split_frame,
};
pub use message::{
    CollectedAnswer, Data, Direction, Hello, LinkMessage, LogMark, Offer, Open, Resume,
    SnapshotName, TimeAnswer, TimeBound, TimeGuess, TimeMessage, TimeQuestion, ToConsumer,
    ToProducer, Transfer, WIRE_VERSION, put_data,
};

pub use crate::record::Record;
pub use crate::replicator::{MAX_HELLO_FRAME_BYTES, read_hello};

/// Names a stream on its link. The consumer picks it, higher than any that it picked before.
pub type StreamId = u64;
