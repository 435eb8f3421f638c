//! Corrects the size of a table's keys on disk, by the store's [counts](Stack::ask_for_count) of its runs.
//!
//! A count is of an earlier state. So the table remembers what size it took itself to have at each
//! image, and the difference is the error that it has carried since.

use braidstream_log::run::{Counted, Entry, Stack};
use braidstream_replication::Seqno;

use crate::table::item::RawRecord;
use crate::table::items::Tally;
use crate::table::{ITEM_OVERHEAD_BYTES, Row};

/// A count that outlasts this many images is of no use.
const MAX_IMAGES: usize = 32;

#[derive(Clone, Default)]
pub struct Recount {
    /// Each image's seqno and size, oldest first, with all corrections so far.
    believed: Vec<(Seqno, isize)>,
    counted_up_to: Seqno,
}

impl Recount {
    /// Of a table that takes itself to have this size, whatever it has believed before.
    pub fn starting_at(seqno: Seqno, bytes: usize) -> Self {
        Self { believed: vec![(seqno, bytes as isize)], counted_up_to: 0 }
    }

    pub fn note_image(&mut self, seqno: Seqno, bytes: usize) {
        self.believed.drain(..usize::from(self.believed.len() == MAX_IMAGES));
        self.believed.push((seqno, bytes as isize));
    }

    /// Takes a stack of the table's own. Only a cold table can be wrong.
    pub fn correct(&mut self, evicted: &mut Tally, stack: &Stack, is_cold: bool) {
        let (newest, mut bytes) = (stack.runs()[0].footer(), evicted.bytes);
        let own = stack.counted().filter(|it| it.footer.table_id == newest.table_id);
        if let Some(Counted { footer, bytes: counted }) = own {
            self.counted_up_to = footer.seqno;
            let then = self.believed.iter().rfind(|it| it.0 == footer.seqno && evicted.count > 0);
            bytes = bytes.saturating_add_signed(then.map_or(0, |it| counted as isize - it.1));
        }
        let loaded_bytes: u64 = stack.runs().iter().map(|run| run.loaded_bytes()).sum();
        bytes = bytes.min(loaded_bytes as usize + evicted.count * ITEM_OVERHEAD_BYTES);
        let correction = bytes as isize - std::mem::replace(&mut evicted.bytes, bytes) as isize;
        let oldest_needed = if is_cold { self.counted_up_to } else { newest.seqno };
        self.believed.retain(|it| it.0 >= oldest_needed);
        self.believed.iter_mut().for_each(|it| it.1 += correction);
        if is_cold && self.counted_up_to < newest.seqno && !stack.is_damaged() {
            stack.ask_for_count(data_bytes);
        }
    }
}

fn data_bytes(entry: Entry) -> u64 {
    let value = entry.split_head().map_or(entry.value, |(head, _)| head);
    let of_key = || RawRecord { value, ..entry.into() }.byte_len() + ITEM_OVERHEAD_BYTES;
    Row::of(entry).map_or_else(of_key, Row::byte_len) as u64
}
