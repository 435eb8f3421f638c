//! Reading this run's log while it is being written, for copies that catch up from it.

use std::io;
use std::sync::Arc;

use crate::frame::Scanner;
use crate::manifest::Run;
use crate::store::Shared;
use crate::{Disk, FileName, Options};

/// Log is kept for absent copies up to this size.
pub(crate) const MAX_KEPT_BYTES: u64 = 8 << 30;

/// Keeps log from being reclaimed, and reads it.
#[derive(Clone)]
pub struct LogReader {
    pub(crate) disk: Arc<dyn Disk>,
    pub(crate) shared: Arc<Shared>,
    pub(crate) options: Options,
    pub(crate) run: Run,
}

/// How far a pass over the log has got.
pub struct Pass {
    scanner: Scanner,
    segment: u64,
    offset: u64,
}

impl LogReader {
    /// While `is_needed`, keeps the log from the segment before the one that was then the newest.
    pub fn keep(&self, is_needed: bool) {
        let mut state = self.shared.state.lock();
        let head = state.head.segment;
        let from = state.kept_from.unwrap_or(state.first_segment.max(head - 1));
        let oldest = head.saturating_sub(MAX_KEPT_BYTES / self.options.segment_bytes);
        state.kept_from = is_needed.then_some(from.max(oldest).max(self.run.start.segment));
    }

    /// Starts at the oldest log that is kept.
    pub fn start_pass(&self) -> Pass {
        self.keep(true);
        let segment = self.shared.state.lock().kept_from.unwrap_or(self.run.start.segment);
        Pass { scanner: Scanner::new(&self.options), segment, offset: 0 }
    }

    /// Visits the synced batches of at most one segment. Returns whether it reached the log's end.
    pub fn read(&self, pass: &mut Pass, mut visit: impl FnMut(&[u8])) -> io::Result<bool> {
        let state = self.shared.state.lock();
        let (is_head, head_bytes) = (pass.segment == state.head.segment, state.head_bytes);
        drop(state);
        let file = self.disk.open(FileName::Segment(pass.segment))?;
        let end = if is_head { head_bytes } else { file.length()? };
        let tag = self.run.tag(pass.segment);
        pass.scanner.scan(&*file, pass.offset..end, tag, |frame| visit(frame.payload))?;
        (pass.segment, pass.offset) =
            if is_head { (pass.segment, end) } else { (pass.segment + 1, 0) };
        Ok(is_head)
    }
}
