//! The slot that an effect leaves a key with, and the choice between a small item and a large one.

use braidstream_replication::Seqno;
use foldhash::quality::SeedableRandomState;
use triomphe::Arc;

use crate::table::edit_log::EditLog;
use crate::table::fields::{Layer, edit_packed};
use crate::table::hasher::Key;
use crate::table::item::{Item, fields_of};
use crate::table::items::Items;
use crate::table::large::{Body, Large};
use crate::table::pending::Pending;
use crate::table::raw::SharedBytes;
use crate::table::slot::Slot;
use crate::table::writer::Writer;
use crate::table::{Effect, Entry, FieldEdits, Fields, MAX_VALUE_BYTES, Record, UnixMillis, Value};

/// A hash is kept packed up to this size, and is packed again when it has shrunk to half of it.
const MAX_PACKED_BYTES: usize = 2 << 10;
/// More edits than this to a packed hash go through an index.
const MAX_PACKED_EDITS: usize = 8;
/// A longer string is not copied when its expiry changes.
pub(super) const MAX_COPIED_STRING_BYTES: usize = 1 << 10;

/// A key at the seqno of a change to it.
#[derive(Clone, Copy)]
pub struct Outcome<'a> {
    pub key: Key<'a>,
    pub seqno: Seqno,
    pub hasher: &'a SeedableRandomState,
}

/// An effect that builds on the key's value.
#[derive(Clone, Copy)]
struct Update<'a> {
    edits: Option<FieldEdits<'a>>,
    expires_at: Option<UnixMillis>,
}

/// `Err` has what replaces the key's value.
#[inline]
fn as_update(effect: Effect<'_>) -> Result<Update<'_>, Option<Entry<'_>>> {
    match effect {
        Effect::Put { entry, .. } => Err(Some(entry)),
        Effect::Delete { .. } | Effect::DigestMark { .. } => Err(None),
        Effect::SetExpiry { expires_at, .. } => Ok(Update { edits: None, expires_at }),
        Effect::EditFields { edits, expires_at, .. } => {
            Ok(Update { edits: Some(edits), expires_at })
        }
    }
}

impl Outcome<'_> {
    /// The pending slot. `superseded` is the key's last one.
    #[inline(always)]
    pub fn staged(self, effect: Effect, superseded: Option<Item>, items: &Items) -> Slot {
        match as_update(effect) {
            Ok(update) => self.stage(update, superseded, items),
            Err(entry) => self.replaced(entry),
        }
    }

    /// The committed slot. The caller pushes it.
    #[inline(always)]
    pub fn committed(self, effect: Effect, pending: &mut Pending, writer: &mut Writer) -> Slot {
        match (as_update(effect), pending.retire(self.seqno).filter(|slot| !slot.is_empty())) {
            (Ok(update), staged) => self.commit(update, staged, pending, writer.flush()),
            (Err(entry), staged) => staged.unwrap_or_else(|| self.replaced(entry)),
        }
    }

    #[inline(always)]
    pub fn replaced(self, entry: Option<Entry>) -> Slot {
        match entry {
            Some(Entry { value: Value::Hash(fields), expires_at })
                if fields.byte_len() > MAX_PACKED_BYTES =>
            {
                self.large(Body::Hash(EditLog::of(fields, self.hasher)), expires_at)
            }
            _ => Slot::small(self.key.hash, self.record(entry)),
        }
    }

    #[inline(never)]
    fn stage(self, update: Update, superseded: Option<Item>, items: &Items) -> Slot {
        let committed = items.get(self.key);
        let large = match superseded {
            Some(staged) if is_large_hash(&staged) => staged.into_large().expect("just seen"),
            Some(staged) => return self.update_copy(Some(&staged), update),
            None => match committed {
                Some(item) if is_large_hash(item) => {
                    let body = Body::Edits(EditLog::over(fields_of(committed), self.hasher));
                    Arc::new(Large { head: item.head().clone(), body })
                }
                _ => return self.update_copy(committed, update),
            },
        };
        self.update_in_place(large, update, fields_of(committed))
    }

    #[inline(never)]
    fn commit(
        self,
        update: Update,
        staged: Option<Slot>,
        pending: &mut Pending,
        items: &mut Items,
    ) -> Slot {
        match staged {
            Some(slot) if !matches!(body_of(slot.item()), Some(Body::Edits(_))) => return slot,
            Some(_) => {}
            None => self.retire_edits(update, pending),
        }
        match items.get(self.key) {
            Some(item) if is_large_hash(item) => {
                let large = items.take_large(self.key).expect("just seen");
                self.update_in_place(large, update, Fields::default())
            }
            previous => self.update_copy(previous, update),
        }
    }

    /// If later edits are pending on top of the committed hash, these are at the start of their log.
    fn retire_edits(self, update: Update, pending: &mut Pending) {
        if let Some(edits) = update.edits
            && let Some(slot) = pending.slot_mut(self.key)
            && matches!(body_of(slot.item()), Some(Body::Edits(_)))
            && let Some(mut large) = std::mem::take(slot).into_item().and_then(Item::into_large)
            && let Body::Edits(log) = &mut Arc::make_mut(&mut large).body
        {
            log.retire(edits);
            *slot = Slot::new(self.key.hash, Item::large(large));
        }
    }

    /// Leaves `previous` as it is. It must not be a large hash.
    #[inline]
    fn update_copy(self, previous: Option<&Item>, Update { edits, expires_at }: Update) -> Slot {
        let value = previous.and_then(|item| item.record().value());
        match (edits, value, previous) {
            (Some(edits), ..) => self.edit_copy(fields_of(previous), edits, expires_at),
            (None, Some(Value::String(bytes)), Some(item))
                if bytes.len() > MAX_COPIED_STRING_BYTES =>
            {
                let body = body_of(previous).cloned();
                self.large(body.unwrap_or_else(|| Body::String(item.head().clone())), expires_at)
            }
            (None, ..) => self.replaced(value.map(|value| Entry { value, expires_at })),
        }
    }

    fn edit_copy(self, old: Fields, edits: FieldEdits, expires_at: Option<UnixMillis>) -> Slot {
        let mut packed = Vec::with_capacity(old.byte_len() + edits.0.len());
        if edits.iter().nth(MAX_PACKED_EDITS).is_none() {
            packed.extend_from_slice(Value::Hash(old).bytes());
            edits.iter().for_each(|edit| edit_packed(&mut packed, edit));
        } else {
            let mut log = EditLog::over(old, self.hasher);
            edits.iter().for_each(|edit| log.edit(edit, old));
            old.with(Layer::Stored, &log).pack_into(&mut packed);
        }
        self.packed_hash(&packed, expires_at)
    }

    /// Copies the item first if a snapshot shares it, once for each snapshot.
    fn update_in_place(self, mut large: Arc<Large>, update: Update, committed: Fields) -> Slot {
        let edits = update.edits.into_iter().flat_map(FieldEdits::iter);
        let Large { head, body } = Arc::make_mut(&mut large);
        match body {
            Body::String(_) => unreachable!("only hashes are changed in place"),
            Body::Edits(log) => edits.for_each(|edit| log.append(edit, committed)),
            Body::Hash(log) => {
                edits.for_each(|edit| log.edit_stored(edit));
                let fields = Fields::default().with(Layer::Stored, log);
                if log.byte_len() <= MAX_PACKED_BYTES / 2 {
                    let mut packed = Vec::new();
                    fields.pack_into(&mut packed);
                    return self.packed_hash(&packed, update.expires_at);
                } else if log.is_wasteful() || log.has_shrunk() {
                    *log = EditLog::of(fields, self.hasher);
                }
            }
        }
        if matches!(body, Body::Hash(log) | Body::Edits(log) if !is_storable(log.byte_len())) {
            return self.replaced(None);
        }
        *head = self.head(body, update.expires_at);
        Slot::new(self.key.hash, Item::large(large))
    }

    fn packed_hash(self, packed: &[u8], expires_at: Option<UnixMillis>) -> Slot {
        let value = Value::Hash(Fields::from_packed(packed));
        self.replaced(is_storable(packed.len()).then_some(Entry { value, expires_at }))
    }

    fn large(self, body: Body, expires_at: Option<UnixMillis>) -> Slot {
        let large = Large { head: self.head(&body, expires_at), body };
        Slot::new(self.key.hash, Item::large(Arc::new(large)))
    }

    fn head(self, body: &Body, expires_at: Option<UnixMillis>) -> SharedBytes {
        let value = match body {
            Body::String(_) => Value::String(&[]),
            Body::Hash(_) | Body::Edits(_) => Value::Hash(Fields::default()),
        };
        self.record(Some(Entry { value, expires_at })).encode()
    }

    #[inline]
    fn record<'a>(&'a self, entry: Option<Entry<'a>>) -> Record<'a> {
        Record { key: self.key.bytes, seqno: self.seqno, entry }
    }
}

#[inline]
fn is_large_hash(item: &Item) -> bool {
    matches!(body_of(Some(item)), Some(Body::Hash(_) | Body::Edits(_)))
}

#[inline]
fn body_of(item: Option<&Item>) -> Option<&Body> {
    Some(&item?.as_large()?.body)
}

/// No transaction makes an edit that leaves these bounds. Any other deletes the hash.
fn is_storable(byte_len: usize) -> bool {
    (1..=MAX_VALUE_BYTES).contains(&byte_len)
}
