//! Finds the changes in what follows a gap in a copy's journal (rule D8).

use std::collections::VecDeque;

use crate::Seqno;
use crate::codec::Reader;
use crate::entry::Entry;
use crate::record::Record;
use crate::wire::Data;

/// Takes a journal from any entry on, and leaves out what was aborted or rolled back.
#[derive(Default)]
pub struct Salvage {
    /// The prepares whose fate is not known yet.
    pending: VecDeque<(Seqno, Vec<u8>)>,
}

impl Salvage {
    /// Gives `take` the changes that this entry shows to be committed. `None` stands for a gap.
    pub fn read(&mut self, entry: Option<&[u8]>, mut take: impl FnMut(&[u8])) {
        match entry.and_then(|it| Entry::read(it).ok()) {
            Some(Entry::Data(Data::Changes { after, commit, records })) => {
                self.keep_up_to(after);
                let (mut reader, mut seqno) = (Reader(records), after);
                while let Ok(record) = Record::read(&mut reader) {
                    seqno += 1;
                    match record {
                        Record::Prepare(change) => self.pending.push_back((seqno, change.into())),
                        Record::Abort { first } => self.keep_up_to(first.saturating_sub(1)),
                        Record::Branch(_) => {}
                    }
                }
                while let Some((_, change)) = self.pending.pop_front_if(|it| it.0 <= commit) {
                    take(&change);
                }
            }
            Some(Entry::Rollback(last)) => self.keep_up_to(last),
            None | Some(Entry::Delete | Entry::Data(Data::SnapshotEnd)) => self.pending.clear(),
            Some(_) => {}
        }
    }

    /// The changes at the journal's end, which an election would have committed (rule W3).
    pub fn finish(self) -> impl Iterator<Item = Vec<u8>> {
        self.pending.into_iter().map(|it| it.1)
    }

    fn keep_up_to(&mut self, last: Seqno) {
        while self.pending.pop_back_if(|it| it.0 > last).is_some() {}
    }
}

#[test]
fn it_gives_nothing_that_was_aborted_rolled_back_or_left_in_doubt_by_a_gap() {
    let encode = |entry: Entry| {
        let mut bytes = Vec::new();
        entry.put(&mut bytes);
        Some(bytes)
    };
    let changes = |after, commit, list: &[Record]| {
        let mut records = Vec::new();
        list.iter().for_each(|it| it.put(&mut records));
        encode(Entry::Data(Data::Changes { after, commit, records: &records }))
    };
    let prepare = |text: &'static str| Record::Prepare(text.as_bytes());
    let journal = [
        changes(10, 8, &[prepare("aborted with an unseen one"), Record::Abort { first: 9 }]),
        changes(12, 12, &[prepare("a"), prepare("rolled back")]),
        encode(Entry::Rollback(13)),
        changes(13, 14, &[prepare("b"), prepare("in doubt")]),
        None,
        changes(20, 21, &[prepare("c"), prepare("d")]),
    ];
    let (mut salvage, mut found) = (Salvage::default(), Vec::new());
    journal.iter().for_each(|it| salvage.read(it.as_deref(), |change| found.push(change.to_vec())));
    found.extend(salvage.finish());
    assert_eq!(found, [b"a", b"b", b"c", b"d"]);
}
