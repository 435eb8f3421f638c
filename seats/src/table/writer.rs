//! Stores slots in order, a batch at a time, so that their cache misses overlap.

use arrayvec::ArrayVec;
use braidstream_replication::Seqno;

use crate::table::items::Items;
use crate::table::page::ProbePosition;
use crate::table::prefetch::locate_items;
use crate::table::raw::prefetch;
use crate::table::residency::Residency;
use crate::table::slot::Slot;

const BATCH_SLOTS: usize = 64;

/// Dropping it stores the rest.
pub struct Writer<'a> {
    items: &'a mut Items,
    batch: ArrayVec<(Seqno, Slot), BATCH_SLOTS>,
}

impl<'a> Writer<'a> {
    #[inline]
    pub fn new(items: &'a mut Items) -> Self {
        Self { items, batch: ArrayVec::new() }
    }

    #[inline(always)]
    pub fn push(&mut self, seqno: Seqno, slot: Slot) {
        // Of a run of changes to one key, only the last need be stored.
        if self.batch.last().is_some_and(|(_, last)| last.has_key_of(&slot)) {
            self.batch.pop();
        }
        prefetch(self.items.page(slot.hash()));
        self.batch.push((seqno, slot));
        if self.batch.is_full() {
            self.flush();
        }
    }

    /// Records that the changes up to here are applied, once their slots are stored.
    #[inline]
    pub fn reach(&mut self, seqno: Seqno) {
        self.items.seqno = self.items.seqno.max(seqno);
    }

    /// Without the slots that wait here.
    #[inline]
    pub fn items(&self) -> &Items {
        self.items
    }

    #[inline]
    pub fn residency(&mut self) -> &mut Residency {
        &mut self.items.residency
    }

    /// The items, with every slot stored.
    #[inline(never)]
    pub fn flush(&mut self) -> &mut Items {
        if !self.batch.is_empty() {
            let mut places = [ProbePosition::default(); BATCH_SLOTS];
            self.locate(&mut places);
            for ((seqno, slot), &place) in self.batch.drain(..).zip(&places) {
                self.items.put(seqno, slot, place);
            }
        }
        self.items.rearrange();
        self.items
    }

    #[inline(always)]
    fn locate(&self, places: &mut [ProbePosition]) {
        let (mut lookups, mut places) = (ArrayVec::<_, BATCH_SLOTS>::new(), places.iter_mut());
        for (_, slot) in &self.batch {
            lookups.push((self.items.page(slot.hash()), slot.hash()));
            // One that was staged has left the cache since.
            slot.item().inspect(|item| item.prefetch());
        }
        locate_items(&lookups, |place, _| *places.next().expect("each slot has one") = place);
        lookups.iter().for_each(|(page, _)| page.prefetch_owners_if_shared());
    }
}

impl Drop for Writer<'_> {
    fn drop(&mut self) {
        self.flush();
    }
}
