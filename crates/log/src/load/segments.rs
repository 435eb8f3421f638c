//! Reads the log in order, and tells a torn tail from damage.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use braidstream_replication::journal::entries;

use super::{Cause, Source};
use crate::frame::{Scanner, Stored};
use crate::manifest::{Manifest, Mark};
use crate::{File, FileName, Options, Position};

/// One read at a time keeps a disk busy only if it is large.
const TRANSFERS_PER_READ: usize = 8;

/// The next stretch of the log.
pub(super) enum Stretch<B> {
    Frame(Stored<B>),
    Gap(Range<Position>, Cause),
}

/// What replay meets in a stretch.
pub(super) enum Step<'a> {
    Entry { partition: usize, entry: &'a [u8], end: Position },
    Gap(Range<Position>, Cause),
}

impl<B: AsRef<[u8]>> Stretch<B> {
    /// What does not decode, in a frame with a good checksum, is a gap.
    pub fn split(&self, partitions: usize, buffer: &mut Vec<u8>, mut visit: impl FnMut(Step)) {
        let stored = match self {
            Self::Frame(stored) => stored,
            Self::Gap(gap, cause) => return visit(Step::Gap(gap.clone(), *cause)),
        };
        let payload = stored.unpack(buffer).map_or(&[][..], |frame| frame.payload);
        let (mut end, frame_end) = (stored.position, stored.position + stored.length as u64);
        let decoded = entries(payload).map_while(Result::ok).map(|(id, it)| (usize::from(id), it));
        for (partition, entry) in decoded.take_while(|(partition, _)| *partition < partitions) {
            let offset = entry.as_ptr_range().end.addr() - payload.as_ptr().addr();
            end = stored.position + offset as u64;
            visit(Step::Entry { partition, entry, end });
        }
        if end < frame_end {
            visit(Step::Gap(end..frame_end, Cause::Refused));
        }
    }
}

/// A place in the log, which is read forward from there.
pub(super) struct Cursor {
    /// Where the next frame should start, and the segment that the last one was in.
    pub reached: Mark,
}

impl Cursor {
    /// Visits a segment of the run with this index. Returns how much of it its frames take.
    pub fn read_segment(
        &mut self,
        scanner: &mut Scanner,
        file: &dyn File,
        manifest: &Manifest,
        (run, segment): (usize, u64),
        mut visit: impl FnMut(Stretch<&[u8]>),
    ) -> io::Result<u64> {
        let (tag, end) = (manifest.runs[run].tag(segment), manifest.end_of_run(run));
        let mut used_bytes = 0;
        scanner.scan_stored(file, 0..file.length()?, tag, |frame, length| {
            let frame_end = frame.position + frame.length as u64;
            if frame.position >= self.reached.position && frame_end <= end.position {
                self.skip_to(frame.position, &mut visit);
                visit(Stretch::Frame(frame));
                self.reached = Mark { segment, position: frame_end };
                used_bytes += length;
            }
        })?;
        Ok(used_bytes)
    }

    pub fn skip_to(&mut self, position: Position, mut visit: impl FnMut(Stretch<&[u8]>)) {
        if position > self.reached.position {
            let cause = Cause::File(FileName::Segment(self.reached.segment));
            visit(Stretch::Gap(self.reached.position..position, cause));
            self.reached.position = position;
        }
    }
}

/// What there is of the log.
pub(super) struct Extent {
    /// Where the next run starts.
    pub end: Position,
    /// By segment.
    pub used_bytes: BTreeMap<u64, u64>,
    /// Where each segment starts, unless it is the first, is empty or is damaged.
    pub segment_starts: Vec<Mark>,
}

struct LogReader<'a, V> {
    source: &'a Source<'a>,
    visit: V,
    cursor: Cursor,
    used_bytes: BTreeMap<u64, u64>,
    segment_starts: Vec<Mark>,
    /// Whether the device could not read something that might hold the next frame.
    tail_is_unreadable: bool,
}

/// Visits the whole log.
pub(super) fn read_log(source: &Source, visit: impl FnMut(Stretch<&[u8]>)) -> io::Result<Extent> {
    let transfer_bytes = TRANSFERS_PER_READ * source.options.transfer_bytes;
    let mut scanner = Scanner::new(&Options { transfer_bytes, ..*source.options });
    let cursor = Cursor { reached: source.manifest.log_start };
    let (used_bytes, segment_starts, tail_is_unreadable) = Default::default();
    let mut reader =
        LogReader { source, visit, cursor, used_bytes, segment_starts, tail_is_unreadable };
    for run in 0..source.manifest.runs.len() {
        reader.read_run(&mut scanner, run)?;
    }
    reader.finish()
}

impl<V: FnMut(Stretch<&[u8]>)> LogReader<'_, V> {
    fn read_run(&mut self, scanner: &mut Scanner, run: usize) -> io::Result<()> {
        let (Source { disk, manifest, segments, progress, .. }, cursor) =
            (self.source, &mut self.cursor);
        let (start, end) = (manifest.runs[run].start, manifest.end_of_run(run));
        cursor.skip_to(start.position, &mut self.visit);
        cursor.reached.segment = cursor.reached.segment.max(start.segment);
        self.tail_is_unreadable = false;
        for (&segment, &length) in segments.range(cursor.reached.segment..end.segment) {
            let file = disk.open_to_read(FileName::Segment(segment))?;
            // A killed process may have written its last frame without syncing it. A durable state
            // keeps what is replayed, so that must not be lost afterwards.
            if end.position == Position::MAX {
                file.sync()?;
            }
            let (position, mut has_gap) = (cursor.reached.position, false);
            let used =
                cursor.read_segment(scanner, &*file, manifest, (run, segment), |stretch| {
                    has_gap |= matches!(stretch, Stretch::Gap(..));
                    (self.visit)(stretch);
                })?;
            if used > 0 {
                if segment > manifest.log_start.segment && !has_gap {
                    self.segment_starts.push(Mark { segment, position });
                }
                self.used_bytes.insert(segment, used);
                self.tail_is_unreadable = false;
            }
            self.tail_is_unreadable |= scanner.hit_media_error;
            progress.advance(length);
        }
        Ok(())
    }

    fn finish(mut self) -> io::Result<Extent> {
        let Source { manifest, segments, .. } = self.source;
        let last = self.cursor.reached.segment;
        // Segments are consecutive, and the last one written always has a successor.
        let tail = || segments.range(last..).map(|(segment, _)| *segment);
        let tail_is_whole = tail().eq(last..last + (tail().count() as u64).max(2));
        // The manifest only ever names positions that were synced.
        let slots = manifest.slots.iter();
        let named = slots.map(|slot| slot.lost.last().map_or(slot.position, |lost| lost.end));
        let synced = named.chain(manifest.round_cut.map(|cut| cut.position)).max().unwrap_or(0);
        let is_short = synced > self.cursor.reached.position;
        if !manifest.runs.is_empty() && (is_short || !tail_is_whole || self.tail_is_unreadable) {
            // Nothing says how much was lost, so the gap reaches past every image.
            self.cursor.skip_to(synced.max(self.cursor.reached.position) + 1, &mut self.visit);
        }
        let Self { cursor, used_bytes, segment_starts, .. } = self;
        Ok(Extent { end: cursor.reached.position, used_bytes, segment_starts })
    }
}
