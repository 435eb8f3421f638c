//! Frames and parts: the layers whose damage ends a link (rule S5).

use super::StreamId;
use crate::codec::{Reader, put_varint};
use crate::{MAX_CHANGE_BYTES, Malformed, PartitionId};

/// The payload's length and its CRC-32C, both little-endian.
pub const FRAME_HEADER_BYTES: usize = 8;
/// The longest payload: the largest record or chunk, and room for what shares its frame.
pub const MAX_FRAME_BYTES: usize = MAX_CHANGE_BYTES + (2 << 20);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadFrame {
    #[error("a frame is too long")]
    TooLong,
    #[error("a frame's checksum is wrong")]
    Checksum,
}

/// Makes room for a frame's header. Append its parts, then pass the result to [`finish_frame`].
pub fn begin_frame(out: &mut Vec<u8>) -> usize {
    out.extend_from_slice(&[0; FRAME_HEADER_BYTES]);
    out.len()
}

pub fn finish_frame(out: &mut [u8], payload_start: usize) {
    let (before, payload) = out.split_at_mut(payload_start);
    let header = &mut before[payload_start - FRAME_HEADER_BYTES..];
    header[..4].copy_from_slice(&(payload.len() as u32).to_le_bytes());
    header[4..].copy_from_slice(&crc_fast::crc32_iscsi(payload).to_le_bytes());
}

/// Takes the first frame off `input` and returns its payload, or `None` if it is not all there.
pub fn split_frame<'a>(
    input: &mut &'a [u8],
    max_bytes: usize,
) -> Result<Option<&'a [u8]>, BadFrame> {
    let Some((header, rest)) = input.split_first_chunk::<FRAME_HEADER_BYTES>() else {
        return Ok(None);
    };
    let header = u64::from_le_bytes(*header);
    let (length, checksum) = (header as u32 as usize, (header >> 32) as u32);
    if length > max_bytes {
        return Err(BadFrame::TooLong);
    }
    let Some((payload, rest)) = rest.split_at_checked(length) else { return Ok(None) };
    if crc_fast::crc32_iscsi(payload) != checksum {
        return Err(BadFrame::Checksum);
    }
    *input = rest;
    Ok(Some(payload))
}

/// One message, still encoded. Its length is known, so a bad one can be skipped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part<'a> {
    pub kind: u8,
    /// 0 in a message about the link, as is `stream`.
    pub partition: PartitionId,
    pub stream: StreamId,
    pub body: &'a [u8],
}

impl<'a> Part<'a> {
    #[inline(always)]
    pub fn read(reader: &mut Reader<'a>) -> Result<Self, Malformed> {
        Ok(Self {
            kind: reader.byte()?,
            partition: reader.narrow()?,
            stream: reader.varint()?,
            body: reader.bytes()?,
        })
    }

    pub fn put(self, out: &mut Vec<u8>) {
        put_part_header(out, self.kind, self.partition, self.stream, self.body.len());
        out.extend_from_slice(self.body);
    }
}

#[inline(always)]
pub(super) fn put_part_header(
    out: &mut Vec<u8>,
    kind: u8,
    partition: PartitionId,
    stream: StreamId,
    body_length: usize,
) {
    out.push(kind);
    put_varint(out, partition.into());
    put_varint(out, stream);
    put_varint(out, body_length as u64);
}
