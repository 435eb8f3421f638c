//! The number and size of the keys of a table that is [cold](super::residency), and so cannot count them.
//!
//! Each change says what it adds, and only applying it moves the total. Changes and collections of
//! earlier releases may not say, and a state can be lost. The total is then a **guess** until the next
//! [`Census`], which every merge of all the table's runs takes. A census is of an earlier moment, so the
//! ledger remembers its total at each image, and the difference is the error that it has carried since.

use braidstream_log::run::{Census, Stack};
use braidstream_replication::Seqno;

use crate::table::Row;
use crate::table::items::Tally;
use crate::table::metadata::RecordedSize;
use crate::table::size::{Growth, key_size};

#[derive(Clone, Default)]
pub struct Ledger {
    /// A guess may take it below 0. Were it to stop there, a correction would overshoot.
    total: Growth,
    /// The last change whose effect was guessed, until a census has covered it.
    guessed_at: Option<Seqno>,
    /// The total at each image that a census may yet be of, oldest first, with all corrections so far.
    at_images: Vec<(Seqno, Growth)>,
}

impl Ledger {
    #[inline]
    pub fn total(&self) -> Tally {
        Tally { count: self.total.keys.max(0) as usize, bytes: self.total.bytes.max(0) as usize }
    }

    pub fn is_guess(&self) -> bool {
        self.guessed_at.is_some()
    }

    /// Takes the size that memory, a state or a snapshot has at `seqno`.
    pub fn set(&mut self, RecordedSize { total, is_guess }: RecordedSize, seqno: Seqno) {
        (self.total, self.guessed_at) = (total.into(), is_guess.then_some(seqno));
        // An error that it carried has gone with the old total.
        self.at_images.retain(|it| it.0 == seqno);
        self.at_images.iter_mut().for_each(|it| it.1 = self.total);
    }

    #[inline]
    pub fn add(&mut self, growth: Growth) {
        self.total += growth;
    }

    pub fn note_guess(&mut self, seqno: Seqno) {
        self.guessed_at = Some(seqno);
    }

    /// A table with no keys has no size, whatever was guessed.
    #[inline]
    pub fn settle_if_empty(&mut self, seqno: Seqno) {
        if self.total.keys == 0 && (self.total.bytes != 0 || self.is_guess()) {
            self.set(RecordedSize::default(), seqno);
        }
    }

    pub fn note_image(&mut self, seqno: Seqno) {
        self.at_images.retain(|it| it.0 != seqno);
        self.at_images.push((seqno, self.total));
    }

    /// Takes a stack of the table's own, and asks for what it lacks to end a guess.
    pub fn review(&mut self, stack: &Stack) {
        let (runs, newest) = (stack.runs(), stack.runs()[0].footer().seqno);
        let oldest = &runs[runs.len() - 1];
        let counted = oldest.census().map(|census| (oldest.footer().seqno, size_of(census)));
        if let Some((seqno, size)) = counted
            && let Some(at) = self.at_images.iter().position(|it| it.0 == seqno)
        {
            let correction = size - self.at_images[at].1;
            self.at_images.drain(..=at);
            self.at_images.iter_mut().for_each(|it| it.1 += correction);
            self.total += correction;
            self.guessed_at.take_if(|guessed| *guessed <= seqno);
        }
        let is_in_stack = |seqno| runs.iter().any(|run| run.footer().seqno == seqno);
        self.at_images.retain(|it| it.0 > newest || is_in_stack(it.0));
        if self.is_guess() && self.at_images.iter().any(|it| it.0 == newest) {
            stack.ask_for_census();
        }
        if self.guessed_at > Some(newest) {
            stack.ask_for_round();
        }
    }
}

fn size_of(Census { keys, rows, bytes }: Census) -> Growth {
    let overhead = keys * key_size(&[], 0) as u64 + rows * Row::size(&[], 0) as u64;
    Growth { keys: keys as i64, bytes: (bytes + overhead) as i64 }
}
