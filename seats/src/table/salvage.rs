//! Keeps the writes that follow a gap in the log (rule D8).
//!
//! They are made one by one in a fork of the table. That is right for every key that the gap did not
//! write. Any other lacks the gap's writes, but gets the later ones too, and is a sound value.
//! Only the difference is logged, so a hot key takes memory once.

use braidstream_node::ClusterVersion;
use braidstream_replication::{Salvaged, Seqno, Snapshot, State};

use crate::table::change::UNVOUCHED;
use crate::table::draft::Content;
use crate::table::snapshot::{Chunk, read_chunk};
use crate::table::standby::{
    self, Conversion, Entries, PARCEL_KEY, Record, apply_effect, apply_part,
};
use crate::table::{
    ChunkItem, Effect, FIRST_VERSION_WITH_NOTES, Kind, Note, RowEdits, Scratch, Table, Txn,
    UnixMillis, Value, change_time, decode_change, notes,
};

pub(crate) struct Salvager {
    /// As the log ends at the gap.
    before: Table,
    after: Stage,
    /// The same with the chunks of a snapshot, until that ends.
    arriving: Option<Stage>,
    /// As it was before a parcel that is still being unpacked.
    untorn: Option<Stage>,
    time: UnixMillis,
    scratch: Scratch,
}

/// The keys and the site's record at some point of the log.
struct Stage {
    table: Table,
    site: Record,
}

impl Stage {
    fn of(table: &Table, site: Record) -> Self {
        let mut table = table.fork();
        // Nothing ages them here, so the difference has every deletion.
        table.keep_young_tombstones();
        Self { table, site }
    }

    fn redo(&mut self, effect: Effect, is_new: bool, scratch: &mut Scratch) {
        if effect.key().is_some_and(|key| key != PARCEL_KEY) {
            commit(&mut self.table, UNVOUCHED, scratch, |txn| match effect {
                Effect::EditRows { key, edits, expires_at } => {
                    redo_rows(key, (edits, is_new), expires_at, txn);
                }
                _ => apply_effect(effect, txn),
            });
        }
    }
}

impl Salvager {
    pub fn new(table: &Table, pending: &[Vec<u8>]) -> Self {
        let mut before = table.fork();
        // The map is not known yet, but every release that can be a peer reads notes.
        before.follow_cluster_version(ClusterVersion::new(FIRST_VERSION_WITH_NOTES));
        pending.iter().for_each(|change| apply_next(&mut before, change));
        let after = Stage::of(&before, before.metadata.site);
        let (arriving, untorn, scratch) = Default::default();
        Self { before, after, arriving, untorn, time: UNVOUCHED, scratch }
    }

    fn take_change(&mut self, change: &[u8]) {
        self.time = change_time(change).unwrap_or(self.time);
        let site = notes(change).find_map(|note| match note {
            Note::Site(record) => standby::decode(record).ok(),
            _ => None,
        });
        site.into_iter().for_each(|site| self.follow_site(site));
        _ = decode_change(change, |effect| {
            if site.is_none() && effect.key().is_some() && self.after.site.turn % 2 == 1 {
                // Only a site that sells changes a key without a note, so its turn began in a gap.
                self.follow_site(Record::of_turn(self.after.site.turn + 1));
            }
            let is_new = matches!(effect, Effect::EditRows { edits, .. } if edits.is_new());
            self.after.redo(effect, is_new, &mut self.scratch);
        });
    }

    fn follow_site(&mut self, site: Record) {
        match (self.after.site.is_torn(), site.is_torn()) {
            (false, true) => self.untorn = Some(Stage::of(&self.after.table, self.after.site)),
            (_, false) => self.untorn = None,
            (true, true) => {}
        }
        self.after.site = site;
    }

    fn take_chunk(&mut self, since: Option<Seqno>, chunk: &[u8]) {
        let Ok(Chunk { items, state, .. }) = read_chunk(chunk) else { return };
        let Stage { table, site } = &self.after;
        let arriving = self.arriving.get_or_insert_with(|| Stage::of(table, *site));
        for ChunkItem { seqno, effect } in items {
            // A snapshot may name the start of a collection, and leave out the rows that are known.
            let is_new = |edits: RowEdits| since.is_some() && edits.generation(seqno) > since;
            let is_new = matches!(effect, Effect::EditRows { edits, .. } if is_new(edits));
            arriving.redo(effect, is_new, &mut self.scratch);
        }
        arriving.site = state.map_or(arriving.site, |(metadata, _)| metadata.site);
    }
}

impl braidstream_node::Salvager for Salvager {
    fn take(&mut self, next: Salvaged) {
        match next {
            Salvaged::Change(change) => self.take_change(change),
            Salvaged::Chunk(since, chunk) => self.take_chunk(since, chunk),
            Salvaged::SnapshotEnd { counts } => {
                if let Some(Stage { table, site }) = self.arriving.take().filter(|_| counts) {
                    self.follow_site(site);
                    self.after.table = table;
                }
            }
        }
    }

    fn finish(self: Box<Self>, seqno: Seqno) -> Vec<Vec<u8>> {
        let Self { mut before, after, untorn, time, mut scratch, .. } = *self;
        let (Stage { table: after, site }, old) = (untorn.unwrap_or(after), before.metadata.site);
        let (mut changes, is_standby) = (Vec::new(), site.turn % 2 == 1);
        let mut log = |before: &mut Table, write: &dyn Fn(&mut Txn)| {
            let change = commit(before, time, &mut scratch, write);
            changes.extend((!change.is_empty()).then(|| change.to_vec()));
            changes.len() as Seqno
        };
        // The salvaged sales belong to a turn that sells, so they follow its start and precede its end.
        let (since, mut count) = (before.items.seqno, 0);
        if site.turn > old.turn && !is_standby {
            count = log(&mut before, &|txn| txn.base.table.log_salvaged(site, seqno, txn));
        }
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
                count = log(&mut before, &|txn| apply_part(&part, txn));
            }
        }
        if is_standby && (count > 0 || site.turn > old.turn) {
            let since = if site.turn > old.turn { seqno + count } else { old.since };
            log(&mut before, &|txn| txn.base.table.log_salvaged(site, since, txn));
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

/// The change's head and indexes count on the gap's writes, so only its elements are taken.
fn redo_rows(
    key: &[u8],
    (edits, is_new): (RowEdits, bool),
    expires_at: Option<UnixMillis>,
    txn: &mut Txn,
) {
    let (key, kind) = (txn.key(key), edits.head().kind);
    let before = txn.base.value(key);
    let is_same_kind = match before {
        Some(Value::Collection(rows)) => rows.head.kind.finished() == kind.finished(),
        Some(Value::Hash(_)) => kind.finished() == Kind::Hash,
        _ => false,
    };
    txn.scratch.edit(key, expires_at, |draft| {
        if is_new || !is_same_kind {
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
