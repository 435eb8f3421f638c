//! All of a partition's runs at one moment.

use std::ops::Range;
use std::sync::Arc;

use super::{BadBlock, MergedRun, Run};
use crate::files::Files;
use crate::image_file::ImageWriter;
use crate::{FakeDisk, Options};

/// It never changes, and stays readable whatever the store does meanwhile.
#[derive(Clone, Debug, Default)]
pub struct Stack {
    pub(crate) runs: Arc<[Arc<Run>]>,
    pub(crate) whole_bytes: u64,
}

impl Stack {
    pub(crate) fn new(runs: Arc<[Arc<Run>]>, whole_bytes: u64) -> Self {
        Self { runs, whole_bytes }
    }

    /// Newest first. The last has everything from seqno 0 on.
    #[inline]
    pub fn runs(&self) -> &[Arc<Run>] {
        &self.runs
    }

    /// How large the table said that it was when it gave the newest.
    pub fn whole_bytes(&self) -> u64 {
        self.whole_bytes
    }

    /// The table's state at the newest run. An older run's would be out of date.
    pub fn read_state(&self) -> Result<Option<Vec<u8>>, BadBlock> {
        self.runs.first().map_or(Ok(None), |run| run.read_state())
    }

    pub fn is_damaged(&self) -> bool {
        self.runs.iter().any(|run| run.is_damaged())
    }

    /// For tests: what a round would make of an image with these blocks, on a disk of its own.
    pub fn with_run(&self, blocks: Vec<Vec<u8>>) -> Self {
        let run = on_fake_disk(blocks);
        let below = if run.footer().since == 0 { &[] } else { self.runs() };
        let runs: Arc<[_]> = [&[run], below].concat().into();
        Self { whole_bytes: runs.iter().map(|run| run.loaded_bytes()).sum(), runs }
    }

    /// For tests: the same runs, with another size on record.
    pub fn with_whole_bytes(&self, whole_bytes: u64) -> Self {
        Self { whole_bytes, ..self.clone() }
    }

    /// For tests: the same keys in one run, which has no [state](Self::read_state).
    pub fn without_state(&self) -> Self {
        let mut merged = MergedRun::new(&self.runs, &[], self.purged());
        merged.state_source = None;
        merged.writer.set_state(&[]);
        while merged.step().expect("the runs are intact") {}
        let run = on_fake_disk(std::iter::from_fn(|| merged.writer.take_block()).collect());
        Self::new([run].into(), self.whole_bytes)
    }

    /// For tests: what a merge of these of the [runs](Self::runs) would leave.
    pub fn merged(&self, range: Range<usize>) -> Self {
        let (above, below) = (&self.runs[..range.start], &self.runs[range.end..]);
        let mut merged = MergedRun::new(&self.runs[range], below, self.runs[0].purgeable());
        while merged.step().expect("the runs are intact") {}
        let run = on_fake_disk(std::iter::from_fn(|| merged.writer.take_block()).collect());
        Self::new([above, &[run], below].concat().into(), self.whole_bytes)
    }
}

fn on_fake_disk(blocks: Vec<Vec<u8>>) -> Arc<Run> {
    let files = Files::new(Arc::new(FakeDisk::new()), Options::tiny(1, 0), 0);
    let mut writer = ImageWriter::new(&files);
    let mut layer = writer.end();
    blocks.iter().for_each(|block| writer.put_run_block(&mut layer, block));
    writer.end_layer(&mut layer);
    writer.write().and_then(|_| Run::open(&files, layer, None)).expect("the blocks are a whole run")
}
