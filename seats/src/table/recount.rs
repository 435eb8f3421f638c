//! Mends a size that had to be guessed, by the store's [count](Stack::ask_for_count) of the table's runs.
//!
//! Only data and changes from before version 3 lead to a guess, or a state that was lost. A count is of
//! an earlier moment. So the table remembers what size it took itself to have at each image, and the
//! difference is the error that it has carried since.

use braidstream_log::run::{Counted, Entry, Stack};
use braidstream_replication::Seqno;

use crate::table::Row;
use crate::table::items::Tally;
use crate::table::size::key_size;

/// A count that outlasts this many images is of no use.
const MAX_IMAGES: usize = 32;

#[derive(Clone, Default)]
pub struct Recount {
    /// The last change whose effect on the size was guessed, until a count has covered it.
    guessed_at: Option<Seqno>,
    /// Each image's seqno and size since the first guess, oldest first, with all corrections so far.
    believed: Vec<(Seqno, isize)>,
    counted_up_to: Seqno,
}

impl Recount {
    pub fn is_guess(&self) -> bool {
        self.guessed_at.is_some()
    }

    pub fn note_guess(&mut self, seqno: Seqno) {
        self.guessed_at = Some(seqno);
    }

    pub fn note_image(&mut self, seqno: Seqno, bytes: usize) {
        if self.is_guess() {
            self.believed.drain(..usize::from(self.believed.len() == MAX_IMAGES));
            self.believed.push((seqno, bytes as isize));
        }
    }

    /// Takes a stack of the table's own.
    pub fn correct(&mut self, total: &mut Tally, stack: &Stack) {
        let newest = stack.runs()[0].footer();
        let own = stack.counted().filter(|it| it.footer.table_id == newest.table_id);
        if let Some(Counted { footer, bytes }) = own
            && let Some(&(_, then)) = self.believed.iter().rfind(|it| it.0 == footer.seqno)
        {
            let correction = bytes as isize - then;
            total.bytes = total.bytes.saturating_add_signed(correction);
            self.counted_up_to = footer.seqno;
            self.guessed_at.take_if(|seqno| *seqno <= footer.seqno);
            self.believed.retain(|it| it.0 > footer.seqno && self.guessed_at.is_some());
            self.believed.iter_mut().for_each(|it| it.1 += correction);
        }
        if self.is_guess() && self.counted_up_to < newest.seqno && !stack.is_damaged() {
            stack.ask_for_count(size_of_entry);
        }
    }
}

fn size_of_entry(entry: Entry) -> u64 {
    let bytes = match entry.subkey {
        Some(subkey) => Row::size(subkey, entry.value.len()),
        None if entry.split_head().is_some() => key_size(entry.key, 0),
        None => key_size(entry.key, entry.value.len()),
    };
    bytes as u64
}
