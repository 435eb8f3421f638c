//! A layer's bytes: records laid end to end, then padding and the [parity](crate::parity).
//!
//! A record is 4 bytes with its kind and its payload's length, a checksum of 4, and the payload.
//! The checksum also covers the record's place, so what a reused file held before is never replayed.

use std::io;
use std::ops::Range;

use braidstream_replication::PartitionId;
use braidstream_replication::journal::{Replay, entries};
use crc_fast::crc32_iscsi as crc32c;

use crate::File;
use crate::compression::unpack;
use crate::frame::{Blocks, Scanner};

pub(crate) const HEADER_BYTES: usize = 8;
const KIND_BITS: u32 = 2;
/// The longest record that is sought byte by byte. Noise can pass for a header of any length, and each
/// costs a checksum.
const MAX_SOUGHT_BYTES: u64 = 1 << 20;
/// What a block of a run takes in a file beside its own bytes: a record's header, and the byte that
/// makes it a journal entry.
pub(crate) const RUN_BLOCK_OVERHEAD_BYTES: usize = HEADER_BYTES + 1;

/// Where a whole image, a delta or a series of carried entries lies in a checkpoint file.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Layer {
    pub file: u64,
    pub offset: u64,
    pub length: u64,
    /// What its length would be with nothing shared or compressed.
    pub raw_bytes: u64,
    /// `None` in a layer from before format 3, which is made of frames.
    pub records: Option<Records>,
    /// Of its run: 0 for a round's delta, and for a merge one more than its inputs. It is not stored,
    /// so a run that a start found has none. Nor has a whole copy.
    pub level: Option<u8>,
}

/// Offsets from the start of a layer.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Records {
    /// Where its own records end. Any [duplicate](crate::duplicate) and the padding follow.
    pub end: u64,
    /// Where its sorted run starts and ends. They are equal if it has none.
    pub run_start: u64,
    pub run_end: u64,
    /// Where that run's last block starts, which is its footer.
    pub run_footer: u64,
}

impl Layer {
    /// Where its run starts in the file.
    pub fn run_offset(&self) -> u64 {
        self.offset + self.records.unwrap_or_default().run_start
    }

    pub fn has_run(&self) -> bool {
        self.records.is_some_and(|records| records.run_start < records.run_end)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kind {
    /// Journal entries. One with none stands for a mark of damage.
    Batch = 0,
    CompressedBatch = 1,
    /// One entry, which holds a block of a sorted run.
    RunBlock = 2,
}

/// Appends a record to a layer, whose last bytes are at the end of `out`.
pub(crate) fn put_record(out: &mut Blocks, layer: &mut Layer, kind: Kind, payload: &[u8]) {
    out.extend(&header(kind, payload, (layer.file, layer.offset + layer.length)));
    out.extend(payload);
    layer.length += (HEADER_BYTES + payload.len()) as u64;
    layer.raw_bytes += HEADER_BYTES as u64;
}

/// The header of a record that starts at `offset` in the checkpoint file with this number.
fn header(kind: Kind, payload: &[u8], (file, offset): (u64, u64)) -> [u8; HEADER_BYTES] {
    let word = u32::try_from(payload.len() << KIND_BITS | kind as usize);
    let word = u64::from(word.expect("no batch or image entry reaches 1 GiB"));
    let covered = [word, file, offset, crc32c(payload).into()].map(u64::to_le_bytes);
    (word | u64::from(crc32c(covered.as_flattened())) << 32).to_le_bytes()
}

/// How long the record is that starts with these bytes, if they are right.
pub(crate) fn record_bytes(start: &[u8]) -> Option<usize> {
    Some(HEADER_BYTES + (u32::from_le_bytes(*start.first_chunk()?) >> KIND_BITS) as usize)
}

/// Whether this is a whole record with a block of a run, as it was written at this place.
pub(crate) fn is_intact_run_block(record: &[u8], place: (u64, u64)) -> bool {
    record.len() > RUN_BLOCK_OVERHEAD_BYTES
        && record[..HEADER_BYTES] == header(Kind::RunBlock, &record[HEADER_BYTES..], place)
}

/// Replays one layer, in as many steps as its caller likes.
pub(crate) struct LayerReader {
    partition: PartitionId,
    pub layer: Layer,
    /// The part of the file that is left.
    unread: Range<u64>,
}

impl LayerReader {
    pub fn new(partition: PartitionId, layer: Layer) -> Self {
        let length = layer.records.map_or(layer.length, |records| records.end);
        Self { partition, layer, unread: layer.offset..layer.offset + length }
    }

    /// Readers of what comes before a layer's run, and of what follows it.
    pub fn around_run(partition: PartitionId, layer: Layer) -> [Self; 2] {
        let Records { run_start, run_end, end, .. } = layer.records.unwrap_or_default();
        [(0, run_start), (run_end, end)].map(|(from, to)| Self {
            partition,
            layer,
            unread: layer.offset + from..layer.offset + to,
        })
    }

    pub fn is_done(&self) -> bool {
        self.unread.is_empty()
    }

    /// Goes on for as long as `advance` says, which is told the size of each record. Returns false if
    /// the layer is damaged.
    pub fn replay(
        &mut self,
        copy: &mut impl Replay,
        (file, scanner): (&dyn File, &mut Scanner),
        mut advance: impl FnMut(u64) -> bool,
    ) -> io::Result<bool> {
        let mut buffer = Vec::new();
        scanner.seek(self.unread.start);
        while !self.is_done() {
            let Some((kind, payload, length)) = self.next_record(file, scanner)? else {
                return Ok(false);
            };
            let is_taken = match kind {
                Kind::RunBlock => copy.replay(payload).is_ok(),
                _ => unpack(payload, kind == Kind::CompressedBatch, &mut buffer)
                    .is_some_and(|batch| replay_batch(copy, self.partition, batch)),
            };
            self.unread.start += length;
            if !is_taken || !advance(length) {
                return Ok(is_taken);
            }
        }
        Ok(true)
    }

    /// [Shows](Replay::salvage) the copy the entries of all the sound records, and the gaps between them.
    pub fn salvage(
        mut self,
        copy: &mut impl Replay,
        (file, scanner): (&dyn File, &mut Scanner),
    ) -> io::Result<()> {
        let mut buffer = Vec::new();
        scanner.seek(self.unread.start);
        while !self.is_done() {
            let Some((kind, payload, length)) = self.next_record(file, scanner)? else {
                copy.salvage(None);
                self.skip_damage(file, scanner)?;
                continue;
            };
            let batch = (kind != Kind::RunBlock)
                .then(|| unpack(payload, kind == Kind::CompressedBatch, &mut buffer));
            match batch.flatten().filter(|it| !it.is_empty()) {
                Some(batch) => entries(batch).flatten().for_each(|it| copy.salvage(Some(it.1))),
                None => copy.salvage(None),
            }
            self.unread.start += length;
        }
        Ok(())
    }

    /// Goes on to the next sound record. The bad one's header may well be right.
    fn skip_damage(&mut self, file: &dyn File, scanner: &mut Scanner) -> io::Result<()> {
        let Range { start, end } = self.unread;
        let length_at = |at, scanner: &mut Scanner| {
            let header = scanner.read(file, at..end, HEADER_BYTES)?;
            let length = header.filter(|it| **it != [0; HEADER_BYTES]).and_then(record_bytes);
            io::Result::Ok(length.map(|it| it as u64))
        };
        if let Some(length) = length_at(start, scanner)?.filter(|it| start + it < end) {
            self.unread.start += length;
            scanner.seek(self.unread.start);
            if self.next_record(file, scanner)?.is_some() {
                return Ok(());
            }
            scanner.seek(start);
        }
        for at in start + 1..end {
            self.unread.start = at;
            if self.layer.records.is_some()
                && length_at(at, scanner)?.is_some_and(|it| it <= MAX_SOUGHT_BYTES)
                && self.next_record(file, scanner)?.is_some()
            {
                return Ok(());
            }
        }
        self.unread.start = end;
        Ok(())
    }

    /// With how much of the file it takes. `None` unless it is intact.
    fn next_record<'s>(
        &self,
        file: &dyn File,
        scanner: &'s mut Scanner,
    ) -> io::Result<Option<(Kind, &'s [u8], u64)>> {
        let (unread, place) = (self.unread.clone(), (self.layer.file, self.unread.start));
        if self.layer.records.is_none() {
            let frame = scanner.frame_at(file, unread, self.layer.file)?;
            return Ok(frame.filter(|(frame, _)| frame.position == place.1).map(
                |(frame, length)| {
                    let kind =
                        if frame.is_compressed { Kind::CompressedBatch } else { Kind::Batch };
                    (kind, frame.bytes, length)
                },
            ));
        }
        let start = scanner.read(file, unread.clone(), HEADER_BYTES)?;
        let Some(&word) = start.and_then(<[u8]>::first_chunk) else { return Ok(None) };
        let word = u32::from_le_bytes(word) as usize;
        let kinds = [Kind::Batch, Kind::CompressedBatch, Kind::RunBlock];
        let Some(&kind) = kinds.get(word % (1 << KIND_BITS)) else { return Ok(None) };
        let record = scanner.read(file, unread, HEADER_BYTES + (word >> KIND_BITS))?;
        Ok(record.and_then(|record| {
            let (found, payload) = record.split_at(HEADER_BYTES);
            (found == header(kind, payload, place)).then_some((kind, payload, record.len() as u64))
        }))
    }
}

/// Returns whether the copy took all of the entries.
pub(crate) fn replay_batch(copy: &mut impl Replay, partition: PartitionId, batch: &[u8]) -> bool {
    // Carried entries have an empty batch where the log had lost some.
    if batch.is_empty() {
        copy.mark_damaged();
    }
    let mut replay = |(owner, entry)| owner == partition && copy.replay(entry).is_ok();
    entries(batch).all(|entry| entry.is_ok_and(&mut replay))
}
