//! Compresses the log's large commits.
//!
//! A commit is large only under heavy load. Then the disk's bandwidth is dearer than the log
//! thread's time. Small commits are left alone, and lose no latency. Nor is anything compressed
//! for a disk that is quicker than the compressor.

use std::io;
use std::time::Duration;

use zstd::zstd_safe::{CParameter, ParamSwitch};

const LEVEL: i32 = 1;
/// Searching every byte for repeats takes most of the time and gives little of the gain. A wider
/// step would by itself turn off the entropy coding, which gives the rest.
const SEARCH_STEP: u32 = 32;
/// No larger payload is compressed, so no frame can make loading allocate more.
const MAX_PAYLOAD_BYTES: usize = 64 << 20;

/// About what compressing takes.
const NANOS_PER_BYTE: u128 = 2;
/// Commits also grow because a disk is behind, so a longer one is slow whatever its size.
const MAX_QUICK_TIME: Duration = Duration::from_micros(300);
/// A disk is quick once its quick commits lead by this many. The lead counts up to twice that.
const QUICK_LEAD: u32 = 32;
/// A slow commit takes this much off the lead, so a disk that falls behind is soon spared.
const SLOW_WEIGHT: u32 = 4;

/// Judges whether a disk writes and syncs large commits in less time than compressing them takes.
/// It counts commits, since a mean time would follow the few in which the thread lost its core.
#[derive(Default)]
pub(crate) struct DiskSpeed {
    lead: u32,
}

impl DiskSpeed {
    pub fn note_commit(&mut self, bytes: usize, time: Duration) {
        self.lead = match time < MAX_QUICK_TIME && time.as_nanos() < NANOS_PER_BYTE * bytes as u128
        {
            true => (self.lead + 1).min(2 * QUICK_LEAD),
            false => self.lead.saturating_sub(SLOW_WEIGHT),
        };
    }

    pub fn outruns_compression(&self) -> bool {
        self.lead >= QUICK_LEAD
    }
}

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
        let input = if let [only] = parts {
            only.as_ref()
        } else {
            self.input.clear();
            parts.iter().for_each(|part| self.input.extend_from_slice(part.as_ref()));
            &self.input
        };
        self.output.clear();
        self.output.reserve(zstd::zstd_safe::compress_bound(length));
        self.context.set_compression_level(LEVEL)?;
        self.context.set_parameter(CParameter::TargetLength(SEARCH_STEP))?;
        self.context.set_parameter(CParameter::LiteralCompressionMode(ParamSwitch::Enable))?;
        self.context.compress_to_buffer(input, &mut self.output)?;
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
    fn compression_stops_for_a_quick_disk_and_returns_when_it_slows_down() {
        let mut speed = DiskSpeed::default();
        let mut is_quick_after = |commits, micros| {
            (0..commits).for_each(|_| speed.note_commit(50_000, Duration::from_micros(micros)));
            speed.outruns_compression()
        };
        assert!(!is_quick_after(1_000, 300));
        assert!(is_quick_after(1_000, 30));
        assert!(is_quick_after(2, 5_000));
        assert!(!is_quick_after(8, 300));
    }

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
