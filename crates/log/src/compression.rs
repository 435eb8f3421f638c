//! Compresses the log's large commits.
//!
//! A commit is large only under heavy load. Then the disk's bandwidth is dearer than the log
//! thread's time. Small commits are left alone, and lose no latency.

use std::io;

use zstd::zstd_safe::{CParameter, ParamSwitch};

const LEVEL: i32 = 1;
/// Searching every byte for repeats takes most of the time and gives little of the gain. A wider
/// step would by itself turn off the entropy coding, which gives the rest.
const SEARCH_STEP: u32 = 32;
/// No larger payload is compressed, so no frame can make loading allocate more.
const MAX_PAYLOAD_BYTES: usize = 64 << 20;

#[derive(Default)]
pub(crate) struct Compressor {
    context: zstd::bulk::Compressor<'static>,
    input: Vec<u8>,
    output: Vec<u8>,
}

impl Compressor {
    /// The parts, laid end to end and compressed. `None` if that would save less than an eighth.
    pub fn compress(&mut self, parts: &[impl AsRef<[u8]>]) -> io::Result<Option<&[u8]>> {
        let length: usize = parts.iter().map(|part| part.as_ref().len()).sum();
        if length > MAX_PAYLOAD_BYTES {
            return Ok(None);
        }
        self.input.clear();
        parts.iter().for_each(|part| self.input.extend_from_slice(part.as_ref()));
        self.output.clear();
        self.output.reserve(zstd::zstd_safe::compress_bound(length));
        self.context.set_compression_level(LEVEL)?;
        self.context.set_parameter(CParameter::TargetLength(SEARCH_STEP))?;
        self.context.set_parameter(CParameter::LiteralCompressionMode(ParamSwitch::Enable))?;
        self.context.compress_to_buffer(&self.input, &mut self.output)?;
        Ok((self.output.len() < length - length / 8).then_some(&self.output))
    }
}

/// A frame's payload as it was before it was stored, or `None` if it does not decompress.
pub(crate) fn unpack<'a>(
    stored: &'a [u8],
    is_compressed: bool,
    buffer: &'a mut Vec<u8>,
) -> Option<&'a [u8]> {
    if !is_compressed {
        return Some(stored);
    }
    buffer.clear();
    buffer.reserve(unpacked_length(stored)?);
    zstd::zstd_safe::decompress(buffer, stored).ok()?;
    Some(buffer)
}

/// How long a compressed payload says that it was.
pub(crate) fn unpacked_length(stored: &[u8]) -> Option<usize> {
    let length = zstd::zstd_safe::get_frame_content_size(stored).ok()??;
    usize::try_from(length).ok().filter(|&length| length <= MAX_PAYLOAD_BYTES)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_shrinks_is_compressed_and_damage_does_not_unpack() {
        let (mut compressor, mut buffer) = (Compressor::default(), Vec::new());
        assert_eq!(compressor.compress(&[b"too short to shrink"]).unwrap(), None);

        let parts = [b"seat:12 ".repeat(100), b"seat:13 ".repeat(100)];
        let stored = compressor.compress(&parts).unwrap().unwrap();
        assert!(stored.len() < 100);
        assert_eq!(unpack(stored, true, &mut buffer), Some(&parts.concat()[..]));
        assert_eq!(unpack(&stored[..stored.len() - 1], true, &mut buffer), None);
    }
}
