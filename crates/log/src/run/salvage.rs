//! Indexes the data blocks whose index block is bad (rule D5).
//!
//! A stretch that has no sound block becomes a **gap**: one block that can never be read, and that may
//! hold any key between its neighbours. So no older run answers for those keys.

use std::io;
use std::ops::Range;

use super::data::separator;
use super::index::Index;
use super::reader::{invalid, read_block};
use super::writer::IndexWriter;
use super::{DataBlock, Footer, Line, MAGIC};
use crate::File;
use crate::files::{Files, is_damage};
use crate::frame::Scanner;
use crate::layer::{Layer, RUN_BLOCK_OVERHEAD_BYTES, is_intact_run_block, record_bytes};

/// A key, and one of its subkeys or else its own value.
type Name = (Vec<u8>, Option<Vec<u8>>);

/// Adds this part of the run to `index`, which has all the parts before it.
pub(super) fn salvage(
    (files, layer): (&Files, Layer),
    footer: Footer,
    part: Range<u64>,
    index: &mut Index,
) -> io::Result<()> {
    let start = layer.run_offset();
    let (file, mut scanner) = (files.open(layer.file)?, Scanner::new(&files.options));
    let (mut floor, mut block) = (floor_after((files, layer), index)?, DataBlock::default());
    let (mut writer, mut sound) = (IndexWriter::new(footer.seed), part.start..part.start);
    scanner.seek(start + part.start);
    while sound.end < part.end {
        let unread = start + sound.end..start + part.end;
        let length = decode_first(&mut block, (&*file, layer.file, &mut scanner), unread)?;
        let floor_name = (&floor.0[..], floor.1.as_deref());
        // A client's value can look like a block, but the run's own blocks are in order.
        if let Some(length) = length.filter(|_| block.entry(0).name() >= floor_name) {
            put_line(&mut writer, &block, length, (!sound.is_empty()).then_some(floor_name));
            (floor, sound.end) = (name_after(&block), sound.end + length);
            continue;
        }
        if !sound.is_empty() {
            index.push(&writer.take_block(), sound.clone()).map_err(invalid)?;
        }
        if !index.ends_with_gap() {
            writer.put_gap(floor_name, footer.seqno);
            index.push(&writer.take_block(), sound.end..sound.end).map_err(invalid)?;
        }
        sound = sound.end + 1..sound.end + 1;
    }
    if sound.is_empty() { Ok(()) } else { index.push(&writer.take_block(), sound).map_err(invalid) }
}

/// Decodes the data block that `unread` starts with, if it is sound. Returns what it takes in the file.
fn decode_first(
    block: &mut DataBlock,
    (file, number, scanner): (&dyn File, u64, &mut Scanner),
    unread: Range<u64>,
) -> io::Result<Option<u64>> {
    let start = scanner.read(file, unread.clone(), RUN_BLOCK_OVERHEAD_BYTES + MAGIC.len())?;
    let Some(length) = start.filter(|it| it.ends_with(MAGIC)).and_then(record_bytes) else {
        return Ok(None);
    };
    let is_sound = scanner.read(file, unread.clone(), length)?.is_some_and(|record| {
        is_intact_run_block(record, (number, unread.start))
            && block.decode(&record[RUN_BLOCK_OVERHEAD_BYTES..]).is_ok()
    });
    Ok(is_sound.then_some(length as u64))
}

/// Without a `floor`, nobody knows where the block before ends, so the separator is the whole first name.
fn put_line(
    writer: &mut IndexWriter,
    block: &DataBlock,
    length: u64,
    floor: Option<(&[u8], Option<&[u8]>)>,
) {
    let first = block.entry(0);
    let cut = floor.map(|(key, subkey)| separator((key, subkey.unwrap_or_default()), &first));
    writer.start_block(cut.unwrap_or(first.name()));
    writer.resume_key(first.key);
    (0..block.len()).for_each(|at| writer.add(&block.entry(at), false));
    writer.end_block(length);
}

/// No entry after the indexed blocks has a name before this one.
fn floor_after((files, layer): (&Files, Layer), index: &Index) -> io::Result<Name> {
    let Some(last) = index.block_count().checked_sub(1) else { return Ok(Name::default()) };
    let ((Line { key, subkey, .. }, part), start) = (index.line(last), layer.run_offset());
    let (mut buffer, mut block) = (Vec::new(), DataBlock::default());
    let read = read_block(files, layer.file, start + part.start..start + part.end, &mut buffer);
    match read.and_then(|bytes| block.decode(bytes).map_err(invalid)) {
        Ok(()) => Ok(name_after(&block)),
        Err(error) if is_damage(&error) => Ok((key.to_vec(), subkey.map(<[u8]>::to_vec))),
        Err(error) => Err(error),
    }
}

/// The least name that can follow the block's last entry.
fn name_after(block: &DataBlock) -> Name {
    let last = block.entry(block.len() - 1);
    match last.subkey {
        Some(subkey) => (last.key.to_vec(), Some([subkey, &[0]].concat())),
        None if last.split_head().is_some() => (last.key.to_vec(), Some(Vec::new())),
        None => ([last.key, &[0]].concat(), None),
    }
}
