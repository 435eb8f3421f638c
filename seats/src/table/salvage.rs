//! Keeps the writes that follow a gap in the log (rule D8).
//!
//! They are made one by one in a fork of the table. That is right for every key that the gap did not
//! write. Any other lacks the gap's writes, but gets the later ones too, and is a sound value.
//! Only the difference is logged, so a hot key takes memory once.

use braidstream_node::ClusterVersion;
use braidstream_replication::{Seqno, Snapshot, State};

use crate::table::change::UNVOUCHED;
use crate::table::draft::Content;
use crate::table::standby::{self, Conversion, Entries, PARCEL_KEY, apply_effect, apply_part};
use crate::table::{
    Effect, FIRST_VERSION_WITH_NOTES, Kind, Note, RowEdits, Scratch, Table, Txn, UnixMillis, Value,
    change_time, decode_change, notes,
};

pub(crate) struct Salvager {
    /// As the log ends at the gap.
    before: Table,
    after: Table,
    /// The site's, as of the last change.
    turn: u64,
    time: UnixMillis,
    scratch: Scratch,
}

impl Salvager {
    pub fn new(table: &Table, pending: &[Vec<u8>]) -> Self {
        let mut before = table.fork();
        // The map is not known yet, but every release that can be a peer reads notes.
        before.follow_cluster_version(ClusterVersion::new(FIRST_VERSION_WITH_NOTES));
        pending.iter().for_each(|change| apply_next(&mut before, change));
        let mut after = before.fork();
        // Nothing ages them here, so the difference has every deletion.
        after.keep_young_tombstones();
        let turn = before.metadata.site.turn;
        Self { before, after, turn, time: UNVOUCHED, scratch: Scratch::default() }
    }
}

impl braidstream_node::Salvager for Salvager {
    fn take(&mut self, change: &[u8]) {
        self.time = change_time(change).unwrap_or(self.time);
        let turn = notes(change).find_map(|note| match note {
            Note::Site(record) => standby::decode(record).map(|it: standby::Record| it.turn).ok(),
            _ => None,
        });
        _ = decode_change(change, |effect| {
            if effect.key().is_some_and(|key| key != PARCEL_KEY) {
                // Only a site that sells changes a key without a note.
                self.turn = self.turn.next_multiple_of(2);
                commit(&mut self.after, self.time, &mut self.scratch, |txn| redo(effect, txn));
            }
        });
        self.turn = turn.unwrap_or(self.turn);
    }

    fn finish(self: Box<Self>, seqno: Seqno) -> Vec<Vec<u8>> {
        let Self { mut before, after, turn, time, mut scratch } = *self;
        // A standby goes on from its place, so its source supplies the gap's writes too.
        if turn % 2 == 1 {
            return Vec::new();
        }
        let (since, mut changes) = (before.items.seqno, Vec::new());
        let mut log = |write: &dyn Fn(&mut Txn)| {
            let change = commit(&mut before, time, &mut scratch, |txn| {
                let table = txn.base.table;
                if table.metadata.site.turn < turn {
                    table.begin_lost_turn(turn, seqno, txn);
                }
                write(txn);
            });
            changes.extend((!change.is_empty()).then(|| change.to_vec()));
        };
        let (mut difference, mut entries) = (after.snapshot(since), Entries::default());
        drop(after);
        let (mut chunk, mut has_more) = (Vec::new(), true);
        while has_more {
            chunk.clear();
            has_more = difference.next_chunk(&mut chunk);
            entries
                .add_chunk(Some(since), &chunk, Conversion::default())
                .expect("it was just made");
            let last = (!has_more).then(|| entries.take_last_part());
            for part in entries.take_full_parts().into_iter().chain(last) {
                log(&|txn| apply_part(&part, txn));
            }
        }
        changes
    }
}

fn apply_next(table: &mut Table, change: &[u8]) {
    State::apply(table, table.items.seqno + 1, change);
    table.items.residency.release_blocks();
}

fn commit<'a>(
    table: &mut Table,
    time: UnixMillis,
    scratch: &'a mut Scratch,
    write: impl FnOnce(&mut Txn),
) -> &'a [u8] {
    let mut txn = table.begin(time, scratch);
    write(&mut txn);
    let change = txn.finish().expect("it is no more than a part, or than one change had");
    if !change.is_empty() {
        apply_next(table, change);
    }
    change
}

fn redo(effect: Effect, txn: &mut Txn) {
    match effect {
        Effect::EditRows { key, edits, expires_at } => redo_rows(key, edits, expires_at, txn),
        _ => apply_effect(effect, txn),
    }
}

/// The change's head and indexes count on the gap's writes, so only its elements are taken.
fn redo_rows(key: &[u8], edits: RowEdits, expires_at: Option<UnixMillis>, txn: &mut Txn) {
    let (key, kind) = (txn.key(key), edits.head().kind);
    let before = txn.base.value(key);
    let is_same_kind = match before {
        Some(Value::Collection(rows)) => rows.head.kind.finished() == kind.finished(),
        Some(Value::Hash(_)) => kind.finished() == Kind::Hash,
        _ => false,
    };
    txn.scratch.edit(key, expires_at, |draft| {
        if edits.is_new() || !is_same_kind {
            draft.replace(Content::Deleted, &[]);
        }
        draft.edit_rows(before, kind, |rows| {
            rows.head.kind = kind;
            edits.elements().for_each(|edit| _ = rows.edit_element(edit));
            for (name, deadline) in edits.deadlines() {
                if rows.rows().element(name).is_some() {
                    rows.set_deadline(name, deadline);
                }
            }
        });
    });
}
