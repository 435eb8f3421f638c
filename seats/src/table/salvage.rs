//! Keeps the keys that were written whole after a gap in the log (rule D8).
//!
//! The copy itself stays as it was before the gap, so that peers can repair it. Only if a forced
//! election goes on from there are these written, as new changes, before any request is taken.

use std::collections::BTreeMap;

use braidstream_replication::{Branch, History, Seqno};

use crate::table::standby::{Gate, apply_effect};
use crate::table::{Effect, Entry, Fields, Scratch, Table, UnixMillis, Value, decode_change};

/// One change writes this many keys, or about this many bytes.
const STEP_KEYS: usize = 1024;
const STEP_BYTES: usize = 1 << 20;

#[derive(Default)]
pub(super) struct Salvaged {
    /// Each key's latest value, or `None` if it was deleted. Replaying the log would have taken as much.
    keys: BTreeMap<Box<[u8]>, Option<Kept>>,
    /// Where this copy's log ended when it was loaded, or last the active.
    last: Seqno,
    /// The forced election's, once that has come.
    branch: Option<Branch>,
    is_writing: bool,
    /// How many of the first keys the latest step has, and the seqno that its change follows.
    step: Option<(usize, Option<Seqno>)>,
}

struct Kept {
    bytes: Box<[u8]>,
    is_hash: bool,
    expires_at: Option<UnixMillis>,
}

impl Salvaged {
    /// A change that edits any key is left out whole, since the gap may have changed what it builds on.
    fn take(&mut self, change: &[u8]) {
        let (mut writes, mut is_whole) = (Vec::new(), true);
        let decoded = decode_change(change, |effect| match effect {
            Effect::Put { key, entry: Entry { value, expires_at } } => {
                let (bytes, is_hash) = (value.bytes().into(), matches!(value, Value::Hash(_)));
                writes.push((key.into(), Some(Kept { bytes, is_hash, expires_at })));
            }
            Effect::Delete { key } => writes.push((key.into(), None)),
            // A hold that was taken after the gap may have been confirmed or renewed.
            Effect::SetExpiry { key, expires_at } if let Some(Some(kept)) = self.keys.get(key) => {
                writes.push((
                    key.into(),
                    Some(Kept { bytes: kept.bytes.clone(), expires_at, ..*kept }),
                ));
            }
            _ => is_whole = false,
        });
        if is_whole && decoded.is_ok() {
            self.keys.extend(writes);
        }
    }
}

impl Kept {
    fn entry(&self) -> Entry<'_> {
        let value = if self.is_hash {
            Value::Hash(Fields(&self.bytes))
        } else {
            Value::String(&self.bytes)
        };
        Entry { value, expires_at: self.expires_at }
    }
}

impl Table {
    /// See [`braidstream_node::Table::salvage`].
    pub(crate) fn salvage(&mut self, last: Seqno, change: &[u8]) {
        let salvaged = self.salvaged.get_or_insert_default();
        salvaged.last = last;
        salvaged.take(change);
    }

    /// As a tenure begins. After any other active's, the keys could undo later writes.
    pub(crate) fn begin_salvage(&mut self, history: &History, last: Seqno) {
        let Some(mut salvaged) = self.salvaged.take() else { return };
        let &[branch] = &history.0[..] else { return };
        let is_first = branch.first == salvaged.last + 1 && last == branch.first;
        if salvaged.branch.map_or(is_first, |it| it == branch) && self.gate(false) == Gate::Open {
            (salvaged.branch, salvaged.is_writing) = (Some(branch), true);
            self.salvaged = Some(salvaged);
        }
    }

    /// As a tenure ends. An abort does that too.
    pub(crate) fn pause_salvage(&mut self) {
        let newest = self.pending.newest.max(self.items.seqno);
        if let Some(salvaged) = self.salvaged.as_mut().filter(|it| it.is_writing) {
            (salvaged.last, salvaged.is_writing, salvaged.step) = (newest, false, None);
        }
    }

    /// Frees the keys once a peer has repaired this copy.
    pub(crate) fn age_salvage(&mut self) {
        self.salvaged.take_if(|it| !it.is_writing && self.items.seqno > it.last);
    }

    #[inline]
    pub(crate) fn is_salvaging(&self) -> bool {
        self.salvaged.as_ref().is_some_and(|it| it.is_writing)
    }

    /// The next change, while it is salvaging. It is empty until the last one has been applied.
    pub(crate) fn salvage_step<'a>(
        &mut self,
        now: UnixMillis,
        scratch: &'a mut Scratch,
    ) -> &'a [u8] {
        let mut salvaged = self.salvaged.take().expect("it is salvaging");
        let (applied, mut txn) = (self.items.seqno, self.begin(now, scratch));
        if txn.base.newest() == applied {
            let written =
                salvaged.step.take().filter(|it| Some(applied) > it.1).map_or(0, |it| it.0);
            (0..written).for_each(|_| drop(salvaged.keys.pop_first()));
            let mut count = 0;
            for (key, kept) in salvaged.keys.iter().take(STEP_KEYS) {
                let effect = match kept {
                    Some(kept) => Effect::Put { key, entry: kept.entry() },
                    None => Effect::Delete { key },
                };
                apply_effect(effect, &mut txn);
                count += 1;
                if txn.change_bytes() > STEP_BYTES {
                    break;
                }
            }
            // Deletions of absent keys make no change to wait for.
            let follows = txn.has_effects().then_some(applied);
            salvaged.step = (!txn.lacks_blocks()).then_some((count, follows));
        }
        let change = txn.finish().expect("a step is far from the limit");
        self.salvaged = Some(salvaged).filter(|it| !it.keys.is_empty());
        change
    }
}

#[test]
fn only_a_forced_election_that_goes_on_from_the_gap_writes_the_keys() {
    let branch =
        |epoch, first| Branch { id: braidstream_replication::HistoryId { epoch, tag: 0 }, first };
    let writes = |branches: &[Branch], last| {
        let (mut table, mut scratch) = (Table::with_notes(), Scratch::default());
        let mut txn = table.begin(1, &mut scratch);
        txn.set(b"seat", b"ada", None).unwrap();
        let change = txn.finish().unwrap();
        table.salvage(7, change);
        table.begin_salvage(&History(branches.into()), last);
        table.is_salvaging()
    };
    assert!(writes(&[branch(3, 8)], 8));
    assert!(!writes(&[branch(1, 1), branch(3, 8)], 8), "the election was not forced");
    assert!(!writes(&[branch(3, 12)], 12), "it has caught up");
    assert!(!writes(&[branch(3, 8), branch(4, 10)], 10), "another copy has served");
}

#[cfg(test)]
mod tests {
    use braidstream_replication::{HistoryId, State};

    use super::*;

    const FORCED: Branch = Branch { id: HistoryId { epoch: 3, tag: 0 }, first: 8 };

    fn change(table: &Table, write: impl FnOnce(&mut crate::table::Txn)) -> Vec<u8> {
        let mut scratch = Scratch::default();
        let mut txn = table.begin(1, &mut scratch);
        write(&mut txn);
        txn.finish().unwrap().to_vec()
    }

    /// The table's log ends at a gap, which `later` follows.
    fn force_election(table: &mut Table, later: &[u8]) {
        table.salvage(FORCED.first - 1, later);
        table.begin_salvage(&History([FORCED].into()), FORCED.first);
    }

    /// Commits one step, and returns its change.
    fn step(table: &mut Table, seqno: Seqno) -> Vec<u8> {
        let change = table.salvage_step(1, &mut Scratch::default()).to_vec();
        State::apply(table, seqno, &change);
        change
    }

    fn finish_salvage(table: &mut Table, mut seqno: Seqno) {
        while table.is_salvaging() {
            seqno += 1;
            step(table, seqno);
        }
    }

    #[test]
    #[should_panic(expected = "known bug:")]
    fn a_move_of_the_active_costs_none_of_the_salvaged_keys() {
        let (mut active, mut peer) = (Table::with_notes(), Table::with_notes());
        let seats = 2 * STEP_KEYS;
        let later = change(&active, |txn| {
            (0..seats).for_each(|seat| txn.set(&seat.to_be_bytes(), b"ada", None).unwrap());
        });
        force_election(&mut active, &later);
        State::apply(&mut peer, 9, &step(&mut active, 9));
        assert!(!peer.is_empty());

        active.pause_salvage();
        let moved = Branch { id: HistoryId { epoch: 4, tag: 0 }, first: 10 };
        peer.begin_salvage(&History([FORCED, moved].into()), moved.first);
        finish_salvage(&mut peer, moved.first);
        assert_eq!(peer.len(), seats, "known bug: the new active opens without the rest");
    }

    #[test]
    #[should_panic(expected = "known bug:")]
    fn an_order_is_salvaged_though_its_transaction_confirms_an_older_hold() {
        let keeps_order = |confirms: bool| {
            let mut table = Table::with_notes();
            let hold = change(&table, |txn| txn.set(b"hold", b"ada", Some(60_000)).unwrap());
            State::apply(&mut table, 1, &hold);
            let later = change(&table, |txn| {
                if confirms {
                    assert!(txn.set_expiry(b"hold", None));
                }
                txn.set(b"order", b"ada", None).unwrap();
            });
            force_election(&mut table, &later);
            finish_salvage(&mut table, FORCED.first);
            table.begin(1, &mut Scratch::default()).get(b"order").is_some()
        };
        assert!(keeps_order(false));
        assert!(keeps_order(true), "known bug: the whole transaction is left out");
    }
}
