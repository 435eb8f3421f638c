//! Reads back the log that this process has written, again and again. A quiet node may keep it for
//! months. Damage that is found while memory has the same changes costs only a checkpoint.

use std::io;

use crate::frame::Scanner;
use crate::manifest::Run;
use crate::store::Shared;
use crate::{Cause, Damage, FileName, Options};

pub(crate) struct LogScrubber {
    run: Run,
    scanner: Scanner,
    /// Where the next frame to check starts.
    segment: u64,
    offset: u64,
}

impl LogScrubber {
    pub fn new(run: Run, options: &Options) -> Self {
        Self { run, scanner: Scanner::new(options), segment: 0, offset: 0 }
    }

    /// Checks about one transfer.
    pub fn step(&mut self, shared: &Shared) {
        let synced_bytes = self.choose_segment(shared);
        // An error that says nothing about the data only puts the check off.
        let is_intact = self.check(shared, synced_bytes).unwrap_or(true);
        self.scanner.rest();
        let mut state = shared.state.lock();
        // A segment that a round has freed meanwhile may have been overwritten.
        if !is_intact && self.segment >= state.first_segment {
            state.bad_segment = Some(self.segment);
            let cause = Cause::File(FileName::Segment(self.segment));
            state.damage.push(Damage { cause, partitions: Vec::new() });
        }
    }

    /// Returns how much of it is synced.
    fn choose_segment(&mut self, shared: &Shared) -> u64 {
        let state = shared.state.lock();
        let synced_bytes = |segment| match segment == state.head.segment {
            true => state.head_bytes,
            false => state.closed_segments.get(&segment).copied().unwrap_or(0),
        };
        let after_damage = state.bad_segment.map_or(0, |bad| bad + 1);
        let first = state.first_segment.max(self.run.start.segment).max(after_damage);
        if self.offset >= synced_bytes(self.segment) {
            (self.segment, self.offset) = (self.segment + 1, 0);
        }
        if !(first..=state.head.segment).contains(&self.segment) {
            (self.segment, self.offset) = (first, 0);
        }
        synced_bytes(self.segment)
    }

    fn check(&mut self, shared: &Shared, end: u64) -> io::Result<bool> {
        let file = shared.files.disk.open_to_read(FileName::Segment(self.segment))?;
        let until = end.min(self.offset + shared.files.options.transfer_bytes as u64 * 7 / 8);
        self.scanner.seek(self.offset);
        while self.offset < until {
            match self.scanner.frame_at(&*file, self.offset..end, self.run.tag(self.segment))? {
                Some((_, length)) => self.offset += length,
                None => return Ok(false),
            }
        }
        Ok(true)
    }
}
