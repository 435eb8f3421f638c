//! The output of an encoder, so that one function can write to a growing buffer or a fixed allocation.

use arrayvec::ArrayVec;
use braidstream_replication::codec::{varint_len, varint_word};

use crate::table::raw::Unwritten;

pub trait Sink {
    fn put(&mut self, bytes: &[u8]);

    #[inline(always)]
    fn put_varint(&mut self, value: u64) {
        put_digits(self, value);
    }
}

#[inline(always)]
fn put_digits(out: &mut (impl Sink + ?Sized), mut value: u64) {
    while value >= 0x80 {
        out.put(&[value as u8 | 0x80]);
        value >>= 7;
    }
    out.put(&[value as u8]);
}

impl Sink for Unwritten<'_> {
    #[inline(always)]
    fn put(&mut self, bytes: &[u8]) {
        self.push(bytes);
    }

    #[inline(always)]
    fn put_varint(&mut self, value: u64) {
        match varint_word(value) {
            Some(word) => self.push_start_of(word, varint_len(value)),
            None => put_digits(self, value),
        }
    }
}

impl Sink for Vec<u8> {
    #[inline(always)]
    fn put(&mut self, bytes: &[u8]) {
        self.extend_from_slice(bytes);
    }
}

impl<const CAPACITY: usize> Sink for ArrayVec<u8, CAPACITY> {
    fn put(&mut self, bytes: &[u8]) {
        self.try_extend_from_slice(bytes).expect("the caller has left room");
    }
}
