//! Copies of an image's small items, side by side.
//!
//! The items themselves lie all over the heap, so each pass of a sort would wait for memory again, and
//! so would writing them. This way each is fetched once (`journal/upkeep-cpu.md`).

use crate::table::item::{Item, RawRecord};
use crate::table::raw::prefetch;
use crate::table::slabs::prefetch_bytes;
use crate::table::sort::{PREFETCH_ITEMS, digit, sort_backwards};

/// No budget counts them, so an image copies no more than this.
const MAX_BYTES: usize = 8 << 20;
/// Copying a longer item costs more than fetching it again.
const MAX_ITEM_BYTES: usize = 512;

#[derive(Default)]
pub struct Copies {
    bytes: Vec<u8>,
    room: usize,
    /// With the sort's own numbers.
    places: Vec<(u64, Place)>,
}

#[derive(Clone, Copy)]
struct Place {
    start: u32,
    len: u16,
    /// From the start.
    key_at: u8,
    key_len: u8,
}

impl Copies {
    /// For items that take about this much.
    pub fn with_room(bytes: usize) -> Self {
        Self { room: bytes.min(MAX_BYTES), ..Self::default() }
    }

    /// Returns whether it has copied the item.
    #[inline]
    pub fn add(&mut self, item: &Item) -> bool {
        let (record, key, start) = (item.head().bytes(), item.key(), self.bytes.len());
        let fits =
            item.as_large().is_none() && record.len() <= MAX_ITEM_BYTES.min(self.room - start);
        let (true, Ok(key_len)) = (fits, key.len().try_into()) else { return false };
        let key_at = (key.as_ptr().addr() - record.as_ptr().addr()) as u8;
        self.bytes.reserve_exact(self.room - start);
        self.bytes.extend_from_slice(record);
        self.places
            .push((0, Place { start: start as u32, len: record.len() as u16, key_at, key_len }));
        true
    }

    pub fn sort_backwards(&mut self) {
        let key = |it: &Place| {
            &self.bytes[it.start as usize + usize::from(it.key_at)..][..it.key_len.into()]
        };
        let digit_at = |it: &Place, depth: usize| digit(&key(it)[depth..]);
        sort_backwards(&mut self.places, digit_at, |it| prefetch(key(it).as_ptr()));
    }

    #[inline]
    pub fn last(&self) -> Option<RawRecord<'_>> {
        let (_, place) = self.places.last()?;
        Some(RawRecord::parse(self.record(place)).expect("written by Record::encode"))
    }

    #[inline]
    pub fn pop(&mut self) {
        self.places.pop();
        if let Some((_, later)) = self.places.get(self.places.len().wrapping_sub(PREFETCH_ITEMS)) {
            prefetch_bytes(self.record(later).as_ptr(), later.len.into());
        }
    }

    #[inline]
    fn record(&self, place: &Place) -> &[u8] {
        &self.bytes[place.start as usize..][..place.len.into()]
    }
}
