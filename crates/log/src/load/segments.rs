//! Reads the log in order, and tells a torn tail from damage.

use std::io;
use std::ops::Range;

use super::{Cause, Source};
use crate::frame::{Frame, Scanner};
use crate::manifest::{Mark, Run};
use crate::{FileName, Position};

/// The next stretch of the log.
pub(super) enum Stretch<'a> {
    Frame(Frame<'a>),
    Gap(Range<Position>, Cause),
}

struct LogReader<'a, V> {
    source: &'a Source<'a>,
    visit: V,
    /// Where the next frame should start, and the segment that the last one was in.
    reached: Mark,
    /// Whether the device could not read something that might hold the next frame.
    tail_is_unreadable: bool,
}

/// Visits the whole log, and returns the position at which the next run starts.
pub(super) fn read_log(source: &Source, visit: impl FnMut(Stretch)) -> io::Result<Position> {
    let manifest = &source.manifest;
    let mut scanner = Scanner::new(source.options);
    let mut reader =
        LogReader { source, visit, reached: manifest.log_start, tail_is_unreadable: false };
    for (index, run) in manifest.runs.iter().enumerate() {
        let open_end = Mark { segment: u64::MAX, position: Position::MAX };
        let end = manifest.runs.get(index + 1).map_or(open_end, |next| next.start);
        reader.read_run(&mut scanner, run, end)?;
    }
    reader.finish()
}

impl<V: FnMut(Stretch)> LogReader<'_, V> {
    fn read_run(&mut self, scanner: &mut Scanner, run: &Run, end: Mark) -> io::Result<()> {
        let source = self.source;
        self.skip_to(run.start.position);
        self.reached.segment = self.reached.segment.max(run.start.segment);
        self.tail_is_unreadable = false;
        for (&segment, &length) in source.segments.range(self.reached.segment..end.segment) {
            let file = source.disk.open(FileName::Segment(segment))?;
            // A killed process may have written its last frame without syncing it. A durable state
            // keeps what is replayed, so that must not be lost afterwards.
            if end.position == Position::MAX {
                file.sync()?;
            }
            scanner.scan(&*file, 0..length, run.tag(segment), |frame| {
                let frame_end = frame.position + frame.payload.len() as u64;
                if frame.position >= self.reached.position && frame_end <= end.position {
                    self.skip_to(frame.position);
                    (self.visit)(Stretch::Frame(frame));
                    self.reached = Mark { segment, position: frame_end };
                    self.tail_is_unreadable = false;
                }
            })?;
            self.tail_is_unreadable |= scanner.hit_media_error;
            source.progress.advance(length);
        }
        Ok(())
    }

    fn skip_to(&mut self, position: Position) {
        if position > self.reached.position {
            let cause = Cause::File(FileName::Segment(self.reached.segment));
            (self.visit)(Stretch::Gap(self.reached.position..position, cause));
            self.reached.position = position;
        }
    }

    fn finish(mut self) -> io::Result<Position> {
        let Source { manifest, segments, .. } = self.source;
        let last = self.reached.segment;
        // Segments are consecutive, and the last one written always has a successor.
        let tail = || segments.range(last..).map(|(segment, _)| *segment);
        let tail_is_whole = tail().eq(last..last + (tail().count() as u64).max(2));
        // The manifest only ever names positions that were synced.
        let slots = manifest.slots.iter();
        let named = slots.map(|slot| slot.lost.last().map_or(slot.position, |lost| lost.end));
        let synced = named.chain(manifest.round_cut.map(|cut| cut.position)).max().unwrap_or(0);
        let is_short = synced > self.reached.position;
        if !manifest.runs.is_empty() && (is_short || !tail_is_whole || self.tail_is_unreadable) {
            // Nothing says how much was lost, so the gap reaches past every image.
            self.skip_to(synced.max(self.reached.position) + 1);
        }
        Ok(self.reached.position)
    }
}
