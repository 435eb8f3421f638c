//! Builds a run's index again from its data blocks, so that a bad index block costs no key (rule D5).

use std::io;

use braidstream_replication::Malformed;
use braidstream_replication::journal::{Entry, Replay};
use braidstream_replication::wire::Data;

use super::{DataBlock, Footer, RunOpener, RunWriter, is_data};
use crate::files::Files;
use crate::frame::Scanner;
use crate::layer::{Layer, LayerReader};

/// Writes the run again, in memory. The new index fits the old file only if each block comes out the same.
struct Rewrite {
    writer: RunWriter,
    opener: RunOpener,
    /// The stored block that the writer has yet to end.
    unmatched: Vec<u8>,
}

/// `None` if a data block is bad too.
pub(super) fn reindex(
    files: &Files,
    layer: Layer,
    footer: Footer,
    index_blocks: &[[u64; 2]],
) -> io::Result<Option<RunOpener>> {
    // Only the lost index said which format the run has.
    let attempts = [true, false].into_iter().map(|marks_lone_rows| {
        let mut writer = RunWriter::new(footer);
        writer.marks_lone_rows = marks_lone_rows;
        reindex_with(writer, files, layer, index_blocks)
    });
    attempts.filter_map(Result::transpose).next().transpose()
}

fn reindex_with(
    writer: RunWriter,
    files: &Files,
    layer: Layer,
    index_blocks: &[[u64; 2]],
) -> io::Result<Option<RunOpener>> {
    let file = files.open(layer.file)?;
    let mut rewrite = Rewrite { writer, ..Rewrite::default() };
    let (mut scanner, mut data_at) = (Scanner::new(&files.options), 0);
    for &[offset, length] in index_blocks {
        let mut data = LayerReader::within_run(layer, data_at..offset);
        if !data.replay(&mut rewrite, (&*file, &mut scanner), |_| true)? {
            return Ok(None);
        }
        data_at = offset + length;
    }
    rewrite.writer.finish();
    let is_same = rewrite.take_blocks().is_ok() && rewrite.writer.index_blocks() == index_blocks;
    Ok(is_same.then_some(rewrite.opener))
}

impl Rewrite {
    fn take_blocks(&mut self) -> Result<(), Malformed> {
        while let Some(block) = self.writer.take_block() {
            if is_data(&block) && block != self.unmatched {
                return Err(Malformed);
            }
            self.opener.push(&block);
        }
        Ok(())
    }
}

impl Default for Rewrite {
    fn default() -> Self {
        let (opener, unmatched) = Default::default();
        Self { writer: RunWriter::new(Footer::default()), opener, unmatched }
    }
}

impl Replay for Rewrite {
    fn replay(&mut self, entry: &[u8]) -> Result<(), Malformed> {
        let Entry::Data(Data::SnapshotChunk(stored)) = Entry::read(entry)? else {
            return Err(Malformed);
        };
        let mut block = DataBlock::default();
        block.decode(stored)?;
        (0..block.len()).for_each(|index| self.writer.push(&block.entry(index)));
        self.take_blocks().map(|()| stored.clone_into(&mut self.unmatched))
    }

    fn mark_damaged(&mut self) {}
}
