//! The one file that says what the others mean. It is only ever replaced whole.

use std::io;
use std::ops::Range;

use braidstream_replication::Malformed;
use braidstream_replication::codec::{Reader, put_varint};

use crate::frame::{Blocks, Scanner};
use crate::{Disk, FileName, Options, Position};

const TAG: u64 = u64::from_le_bytes(*b"manifest");
/// Losing the manifest loses every partition, so the file holds it more than once.
const COPIES: usize = 2;

/// The start of a segment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Mark {
    pub segment: u64,
    pub position: Position,
}

/// The log written by one start of the store. It ends exactly where the next run begins.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Run {
    pub start: Mark,
    pub salt: u64,
}

impl Run {
    /// What the frames of one of this run's segments are tagged with.
    pub fn tag(&self, segment: u64) -> u64 {
        self.salt ^ segment
    }
}

/// Where an image lies in a checkpoint file.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Extent {
    pub file: u64,
    pub offset: u64,
    pub length: u64,
}

/// How to rebuild one partition: the image, then the log from `position` on.
#[derive(Clone, Debug, Default)]
pub(crate) struct Slot {
    pub image: Option<Extent>,
    pub position: Position,
    /// Stretches of log given up to damage, in order. Replay marks the copy at each and skips it.
    pub lost: Vec<Range<Position>>,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Manifest {
    /// Earlier segments hold nothing that is needed.
    pub log_start: Mark,
    /// Where the log will start once the checkpoint round in progress ends.
    pub round_cut: Option<Mark>,
    pub runs: Vec<Run>,
    pub slots: Vec<Slot>,
}

impl Manifest {
    /// Returns `None` if no copy is intact.
    pub fn read(disk: &dyn Disk, options: &Options) -> io::Result<Option<Self>> {
        let file = disk.open(FileName::Manifest)?;
        let mut found = None;
        Scanner::new(options).scan(&*file, 0..file.length()?, TAG, |frame| {
            found = found.take().or_else(|| Self::decode(frame.payload).ok());
        })?;
        if found.as_ref().is_some_and(|manifest| manifest.slots.len() != options.partitions) {
            return Err(io::Error::other("the manifest is for another number of partitions"));
        }
        Ok(found)
    }

    /// Replaces the manifest on disk, atomically and durably.
    pub fn publish(&self, disk: &dyn Disk, options: &Options) -> io::Result<()> {
        let payload = [self.encode()];
        let mut blocks = Blocks::new(options.block_bytes);
        (0..COPIES).for_each(|_| blocks.put_frame(TAG, 0, &payload));
        let draft = disk.create(FileName::ManifestDraft)?;
        draft.write_at(blocks.bytes(), 0)?;
        draft.sync()?;
        // The files that it names must be in the folder before it is.
        disk.sync_folder()?;
        disk.rename(FileName::ManifestDraft, FileName::Manifest)?;
        disk.sync_folder()
    }

    pub fn images(&self) -> impl Iterator<Item = Extent> {
        self.slots.iter().filter_map(|slot| slot.image)
    }

    pub fn image_bytes(&self) -> u64 {
        self.images().map(|image| image.length).sum()
    }

    fn encode(&self) -> Vec<u8> {
        let mut out = Vec::new();
        let mut put = |values: &[u64]| values.iter().for_each(|value| put_varint(&mut out, *value));
        put(&[self.log_start.segment, self.log_start.position, self.round_cut.is_some().into()]);
        if let Some(cut) = self.round_cut {
            put(&[cut.segment, cut.position]);
        }
        put(&[self.runs.len() as u64]);
        self.runs.iter().for_each(|run| put(&[run.start.segment, run.start.position, run.salt]));
        put(&[self.slots.len() as u64]);
        for slot in &self.slots {
            put(&[slot.image.is_some().into()]);
            if let Some(image) = slot.image {
                put(&[image.file, image.offset, image.length]);
            }
            put(&[slot.position, slot.lost.len() as u64]);
            slot.lost.iter().for_each(|lost| put(&[lost.start, lost.end]));
        }
        out
    }

    fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        let mark = |r: &mut Reader| Ok(Mark { segment: r.varint()?, position: r.varint()? });
        let extent = |r: &mut Reader| {
            Ok(Extent { file: r.varint()?, offset: r.varint()?, length: r.varint()? })
        };
        let slot = |r: &mut Reader| {
            Ok(Slot {
                image: list(r, extent)?.pop(),
                position: r.varint()?,
                lost: list(r, |r| Ok(r.varint()?..r.varint()?))?,
            })
        };
        let mut reader = Reader(bytes);
        let manifest = Self {
            log_start: mark(&mut reader)?,
            round_cut: list(&mut reader, mark)?.pop(),
            runs: list(&mut reader, |r| Ok(Run { start: mark(r)?, salt: r.varint()? }))?,
            slots: list(&mut reader, slot)?,
        };
        reader.finish().map(|()| manifest)
    }
}

/// Reads a count and that many items. An option is a list of none or one.
fn list<T>(
    reader: &mut Reader,
    item: impl Fn(&mut Reader) -> Result<T, Malformed>,
) -> Result<Vec<T>, Malformed> {
    (0..reader.varint()?).map(|_| item(reader)).collect()
}
