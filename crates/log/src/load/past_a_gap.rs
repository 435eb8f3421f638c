//! What becomes of a copy's entries after a gap (rule D8).

use braidstream_replication::journal::{Entry, Replay};
use braidstream_replication::wire::Data;

use crate::Position;

#[derive(Default)]
pub(super) struct PastAGap {
    /// The entries from a stretch on that an earlier load has given up, and whether each is in one.
    undecided: Vec<(Option<Vec<u8>>, bool)>,
    /// A whole snapshot that has not ended: a position within its first entry, and its entries.
    snapshot: Option<(Position, Vec<Vec<u8>>)>,
}

impl PastAGap {
    /// Shows the copy an entry, or with `None` a further gap. One that `was_given_up` must not come back
    /// if the copy has gone on since, which only the later entries tell.
    pub fn salvage(&mut self, copy: &mut impl Replay, entry: Option<&[u8]>, was_given_up: bool) {
        if !was_given_up && self.undecided.is_empty() {
            return copy.salvage(entry);
        }
        self.undecided.push((entry.map(Vec::from), was_given_up));
        let goes_on = match entry.map(Entry::read) {
            Some(Ok(Entry::Data(Data::Changes { records, .. }))) => !records.is_empty(),
            other => matches!(other, Some(Ok(Entry::Delete | Entry::Data(Data::SnapshotEnd)))),
        };
        if goes_on && !was_given_up {
            for (entry, was_given_up) in self.undecided.drain(..) {
                copy.salvage(entry.as_deref().filter(|_| !was_given_up));
            }
        }
    }

    /// At the log's end.
    pub fn finish(&mut self, copy: &mut impl Replay) {
        self.undecided.drain(..).for_each(|(entry, _)| copy.salvage(entry.as_deref()));
    }

    /// Takes the same entries, but for those that were given up. A whole snapshot needs nothing from before it,
    /// so the copy can go on from there. Once one has ended, this gives a position within its first entry, and its entries.
    pub fn find_whole_snapshot(
        &mut self,
        copy: &impl Replay,
        entry: Option<&[u8]>,
        end: Position,
    ) -> Option<(Position, Vec<Vec<u8>>)> {
        let earlier = self.snapshot.take();
        let (bytes, entry) = (entry?, Entry::read(entry?).ok()?);
        let (start, mut entries) = match entry {
            Entry::Data(Data::SnapshotStart { since: 0, to, .. }) => {
                // A copy takes none that ends before its own log does.
                copy.standing().filter(|it| it.end.1 <= to && !copy.is_stand_in())?;
                (end - 1, Vec::new())
            }
            Entry::Data(Data::Changes { .. } | Data::SnapshotStart { .. }) => return None,
            Entry::Delete | Entry::Rollback(_) => return None,
            _ => earlier?,
        };
        entries.push(bytes.into());
        self.snapshot = Some((start, entries));
        self.snapshot.take_if(|_| entry == Entry::Data(Data::SnapshotEnd))
    }
}
