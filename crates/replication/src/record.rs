//! The three kinds of record in a partition's log, encoded alike in memory, on disk and on the wire.

use crate::codec::{Reader, put_varint};
use crate::{HistoryId, MAX_RECORD_BYTES, Malformed, Seqno, State};

const BRANCH: u64 = 0;
const ABORT: u64 = 1;
/// A prepare's header is this plus the length of its change.
const PREPARE: u64 = 2;

/// One seqno's worth of log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Record<'a> {
    /// Starts an epoch.
    Branch(HistoryId),
    /// Cancels the prepares from `first` up to itself.
    Abort { first: Seqno },
    /// A change, which takes effect when it is committed.
    Prepare(&'a [u8]),
}

impl<'a> Record<'a> {
    #[inline(always)]
    pub fn put(self, out: &mut Vec<u8>) {
        match self {
            Self::Branch(id) => {
                put_varint(out, BRANCH);
                id.put(out);
            }
            Self::Abort { first } => {
                put_varint(out, ABORT);
                put_varint(out, first);
            }
            Self::Prepare(change) => {
                put_varint(out, PREPARE + change.len() as u64);
                out.extend_from_slice(change);
            }
        }
    }

    #[inline(always)]
    pub fn read(reader: &mut Reader<'a>) -> Result<Self, Malformed> {
        match reader.varint()? {
            BRANCH => Ok(Self::Branch(HistoryId::read(reader)?)),
            ABORT => Ok(Self::Abort { first: reader.varint()? }),
            header if header - PREPARE > MAX_RECORD_BYTES as u64 => Err(Malformed),
            header => Ok(Self::Prepare(reader.take((header - PREPARE) as usize)?)),
        }
    }
}

/// A run of records, with each change [as an observer gets it](State::put_change_for_observer).
pub(crate) fn for_observer<S: State>(records: &[u8]) -> Vec<u8> {
    let (mut reader, mut change) = (Reader(records), Vec::new());
    let mut out = Vec::with_capacity(records.len());
    while !reader.is_empty() {
        match Record::read(&mut reader).expect("the log has whole records") {
            Record::Prepare(logged) => {
                change.clear();
                S::put_change_for_observer(logged, &mut change);
                Record::Prepare(&change).put(&mut out);
            }
            other => other.put(&mut out),
        }
    }
    out
}

/// The changes in a run of records, with their seqnos.
#[derive(Clone, Debug)]
pub struct Changes<'a> {
    /// The seqno before the first record.
    pub after: Seqno,
    /// Whole records, none of them aborted.
    pub records: &'a [u8],
}

impl<'a> Iterator for Changes<'a> {
    type Item = (Seqno, &'a [u8]);

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        loop {
            let mut reader = Reader(self.records);
            let record = Record::read(&mut reader).ok()?;
            (self.after, self.records) = (self.after + 1, reader.0);
            if let Record::Prepare(change) = record {
                return Some((self.after, change));
            }
        }
    }
}
