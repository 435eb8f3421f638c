//! Works out a key's new item from its old one and one effect of a change.

use std::mem::take;

use braidstream_replication::Seqno;
use triomphe::Arc;

use crate::table::draft::Draft;
use crate::table::hash::MAX_PACKED_BYTES;
use crate::table::hasher::Key;
use crate::table::item::Item;
use crate::table::items::Items;
use crate::table::large::{Body, Large, Rows};
use crate::table::pending::Pending;
use crate::table::slot::Slot;
use crate::table::writer::Writer;
use crate::table::{Collection, Effect, Entry, Kind, Record, Row, RowEdits, UnixMillis, Value};

/// A longer string is not copied when its expiry changes.
pub(super) const MAX_COPIED_STRING_BYTES: usize = 1 << 10;

/// A key at the seqno of a change to it.
#[derive(Clone, Copy)]
pub struct Outcome<'a> {
    pub key: Key<'a>,
    pub seqno: Seqno,
}

/// An effect, once the value that it builds on is known.
enum Resolved<'a> {
    Slot(Slot),
    Rows(RowEdits<'a>, Option<UnixMillis>),
}

/// What replaces the key's value, if the effect can be stored as it is.
#[inline(always)]
pub fn replacement(effect: Effect<'_>) -> Option<Option<Entry<'_>>> {
    match effect {
        Effect::Put { entry: Entry { value: Value::Hash(fields), .. }, .. }
            if fields.byte_len() > MAX_PACKED_BYTES =>
        {
            None
        }
        Effect::Put { entry, .. } => Some(Some(entry)),
        Effect::Delete { .. } | Effect::DigestMark { .. } => Some(None),
        Effect::SetExpiry { .. } | Effect::EditFields { .. } | Effect::EditRows { .. } => None,
    }
}

/// Whether applying it takes what its key held before. For a collection that is only the head.
#[inline]
pub fn builds_on_old_value(effect: Effect) -> bool {
    match effect {
        Effect::SetExpiry { .. } | Effect::EditFields { .. } => true,
        Effect::EditRows { edits, .. } => !edits.is_new(),
        Effect::Put { .. } | Effect::Delete { .. } | Effect::DigestMark { .. } => false,
    }
}

impl Outcome<'_> {
    /// The pending slot. `superseded` is the key's last one.
    #[inline(always)]
    pub fn staged(self, effect: Effect, superseded: Option<Item>, items: &Items) -> Slot {
        match replacement(effect) {
            Some(entry) => self.replaced(entry),
            None => self.stage(effect, superseded, items),
        }
    }

    /// The committed slot. The caller pushes it.
    #[inline(always)]
    pub fn committed(self, effect: Effect, pending: &mut Pending, writer: &mut Writer) -> Slot {
        match (pending.retire(self.seqno).filter(is_whole), replacement(effect)) {
            (Some(staged), _) => staged,
            (None, Some(entry)) => self.replaced(entry),
            (None, None) => {
                // A replica reads nothing, but should have a busy collection if it takes over.
                if matches!(effect, Effect::EditRows { edits, .. } if !edits.is_new()) {
                    writer.items().note_use(self.key);
                }
                let items = writer.flush();
                if builds_on_old_value(effect) {
                    items.load(self.key);
                }
                self.commit(effect, pending, items)
            }
        }
    }

    /// Stores an item of a snapshot or a run.
    #[inline(always)]
    pub fn absorb(self, effect: Effect, writer: &mut Writer) {
        // A partial snapshot may start before this copy's position. Only rows come in several items.
        let is_current = |it: &Item| it.as_large().is_none() && it.record().seqno == self.seqno;
        let slot = match replacement(effect) {
            _ if Some(self.seqno) <= writer.items().residency.imaged => return,
            Some(entry) => self.replaced(entry),
            None if writer.flush().get(self.key).is_some_and(is_current) => return,
            None => self.commit(effect, &mut Pending::default(), writer.flush()),
        };
        writer.push(self.seqno, slot);
    }

    #[inline(always)]
    fn replaced(self, entry: Option<Entry>) -> Slot {
        Slot::small(self.key.hash, self.record(entry))
    }

    #[inline(never)]
    fn stage(self, effect: Effect, superseded: Option<Item>, items: &Items) -> Slot {
        let (committed, mut draft) = (items.get(self.key), Draft::default());
        let previous = superseded.as_ref().or(committed);
        let before = previous
            .and_then(|item| item.record_over(|| committed, items.residency.cold()).value());
        let (edits, expires_at) = match self.resolve(effect, previous, before, &mut draft) {
            Resolved::Slot(slot) => return slot,
            Resolved::Rows(edits, expires_at) => (edits, expires_at),
        };
        let mut rows = match before {
            Some(Value::Collection(_)) if !edits.is_new() => {
                superseded.and_then(Item::into_large).map(rows_of).unwrap_or_default()
            }
            _ => Rows::created_at(self.seqno),
        };
        rows.stage(self.seqno, edits);
        self.collection(Body::Staged(rows), edits, expires_at)
    }

    #[inline(never)]
    fn commit(self, effect: Effect, pending: &mut Pending, items: &mut Items) -> Slot {
        let (previous, mut draft) = (items.get(self.key), Draft::default());
        let record = previous.map(|item| item.record_over(|| None, items.residency.cold()));
        let (before, written_at) = record.map_or((None, 0), |it| (it.value(), it.seqno));
        let (edits, expires_at) = match self.resolve(effect, previous, before, &mut draft) {
            Resolved::Slot(slot) => return slot,
            Resolved::Rows(edits, expires_at) => (edits, expires_at),
        };
        // A snapshot may bring the start of a collection that this copy already has.
        let generation = edits.generation(self.seqno);
        let rows = match before {
            Some(Value::Collection(old)) if generation.is_none_or(|it| it <= written_at) => {
                // A change says what each of its rows replaces. A snapshot's rows, which have seqnos, do not.
                let is_cold = items.residency.cold().is_some();
                let unknown = edits.rows().take_while(|row| is_cold && row.seqno > 0);
                let found = Vec::from_iter(unknown.map(|row| old.has_row(row.subkey)));
                let mut found = found.into_iter();
                let added = edits
                    .rows()
                    .map(|row| Row { existed: found.next().unwrap_or(row.existed), ..row });
                self.add_rows(items, added)
            }
            _ => {
                // The next image must start it, whenever another copy did.
                let first_unimaged = items.residency.imaged.map_or(0, |it| it + 1);
                let generation = generation.map_or(self.seqno, |it| it.max(first_unimaged));
                let mut rows = Rows::created_at(generation);
                rows.commit(self.seqno, edits.rows(), items.residency.imaged);
                rows
            }
        };
        items.note_tombstones(edits.rows().filter(|row| row.value.is_none()).count());
        self.retire_rows(edits, pending);
        self.collection(Body::Committed(rows), edits, expires_at)
    }

    /// Takes the key's committed rows, and adds to them.
    fn add_rows<'r>(self, items: &mut Items, added: impl Iterator<Item = Row<'r>>) -> Rows {
        let mut rows = rows_of(items.take_large(self.key).expect("a collection is a large item"));
        if !rows.is_one_tree() || items.residency.sheds_rows {
            rows.shed(items.residency.imaged, items.residency.written());
        }
        rows.commit(self.seqno, added, items.residency.imaged);
        rows
    }

    /// If later changes to the collection are staged, their slot has this change's rows too.
    fn retire_rows(self, edits: RowEdits, pending: &mut Pending) {
        let Some(slot) = pending.slot_mut(self.key).filter(|slot| !is_whole(slot)) else { return };
        let mut large = take(slot).into_item().and_then(Item::into_large).expect("it has rows");
        if let Body::Staged(rows) = &mut Arc::make_mut(&mut large).body
            && rows.generation <= self.seqno
        {
            rows.retire(self.seqno, edits);
        }
        *slot = Slot::new(self.key.hash, Item::large(large));
    }

    /// `before` is the value of the item `previous`.
    ///
    /// Earlier releases packed hashes of any size. Their changes and snapshots become rows here. A
    /// hash that has shrunk since can then be packed on one copy and rows on another, so each kind
    /// of edit applies to both forms.
    fn resolve<'e>(
        self,
        effect: Effect<'e>,
        previous: Option<&Item>,
        before: Option<Value>,
        draft: &'e mut Draft,
    ) -> Resolved<'e> {
        let expires_at = effect.expires_at();
        match (effect, before) {
            (Effect::EditRows { edits, .. }, Some(Value::Hash(_))) if !edits.is_new() => {
                draft.edit_rows(before, Kind::Hash, |rows| {
                    edits.rows().for_each(|row| _ = rows.put(row.subkey, row.value));
                    rows.head = edits.head();
                });
            }
            (Effect::EditRows { edits, .. }, _) => return Resolved::Rows(edits, expires_at),
            (Effect::EditFields { edits, .. }, _) => _ = draft.edit_hash(before, edits.iter()),
            (Effect::Put { entry: Entry { value: Value::Hash(fields), .. }, .. }, _) => {
                draft.edit_hash(None, fields.iter().map(|(name, value)| (name, Some(value))));
            }
            // Only a new expiry is left.
            (_, Some(Value::Collection(old))) => draft.edit_rows(before, old.head.kind, |_| {}),
            (_, Some(Value::String(bytes))) if bytes.len() > MAX_COPIED_STRING_BYTES => {
                let item = previous.expect("it has a value");
                let shared = item.as_large().map(|large| large.body.clone());
                let body = shared.unwrap_or_else(|| Body::String(item.head().clone()));
                return Resolved::Slot(self.large(body, Value::String(&[]), expires_at));
            }
            _ => {}
        }
        draft.seal();
        match draft.effect(&[], expires_at) {
            // Only a change can give a collection its size, since only version 3 has such heads.
            Effect::EditRows { edits, .. } if edits.is_new() => {
                Resolved::Rows(edits.with_row_bytes(None), expires_at)
            }
            Effect::EditRows { edits, .. } => Resolved::Rows(edits, expires_at),
            _ => {
                let entry = draft.value(|| before).map(|value| Entry { value, expires_at });
                Resolved::Slot(self.replaced(entry))
            }
        }
    }

    fn collection(self, body: Body, edits: RowEdits, expires_at: Option<UnixMillis>) -> Slot {
        self.large(body, Value::Collection(Collection::without_rows(edits.head())), expires_at)
    }

    fn large(self, body: Body, value: Value, expires_at: Option<UnixMillis>) -> Slot {
        let head = self.record(Some(Entry { value, expires_at })).encode();
        Slot::new(self.key.hash, Item::large(Arc::new(Large { head, body })))
    }

    #[inline]
    fn record<'a>(&'a self, entry: Option<Entry<'a>>) -> Record<'a> {
        Record { key: self.key.bytes, seqno: self.seqno, entry }
    }
}

/// Whether a staged slot has its key's whole value, and so can be committed as it is.
#[inline]
fn is_whole(slot: &Slot) -> bool {
    let has_staged_rows = |large: &Large| matches!(large.body, Body::Staged(_));
    slot.item().is_some_and(|item| !item.as_large().is_some_and(has_staged_rows))
}

/// If a snapshot shares the item, this copies only the root of its tree.
fn rows_of(large: Arc<Large>) -> Rows {
    match Arc::unwrap_or_clone(large).body {
        Body::Committed(rows) | Body::Staged(rows) => rows,
        Body::String(_) => unreachable!("the item is a collection"),
    }
}
