//! An item whose value is kept apart from its key, seqno and expiry, so that a change to those, or
//! to one field, need not copy it.

use crate::table::edit_log::EditLog;
use crate::table::fields::Layer;
use crate::table::raw::SharedBytes;
use crate::table::{Fields, Record, Value};

#[derive(Clone)]
pub struct Large {
    /// The record with an empty value of the right kind.
    pub head: SharedBytes,
    pub body: Body,
}

#[derive(Clone)]
pub enum Body {
    /// An earlier record of the key, which has the same value.
    String(SharedBytes),
    Hash(EditLog),
    /// The pending edits to the committed hash.
    Edits(EditLog),
}

impl Large {
    #[inline]
    pub fn head(&self) -> &SharedBytes {
        &self.head
    }

    /// For an item that is not pending.
    pub fn record(&self) -> Record<'_> {
        self.record_over(Fields::default)
    }

    pub fn record_over<'a>(&'a self, committed: impl FnOnce() -> Fields<'a>) -> Record<'a> {
        let mut record = Record::of(&self.head);
        record.entry.as_mut().expect("not a tombstone").value = self.value_over(committed);
        record
    }

    fn value_over<'a>(&'a self, committed: impl FnOnce() -> Fields<'a>) -> Value<'a> {
        match &self.body {
            Body::String(earlier) => Record::of(earlier).value().expect("not a tombstone"),
            Body::Hash(log) => Value::Hash(Fields::default().with(Layer::Stored, log)),
            Body::Edits(log) => Value::Hash(committed().with(Layer::Pending, log)),
        }
    }

    /// How much [`Self::write_value`] appends.
    pub fn value_len(&self) -> usize {
        match self.value_over(Fields::default) {
            Value::String(bytes) => bytes.len(),
            Value::Hash(fields) => fields.byte_len(),
        }
    }

    pub fn write_value(&self, out: &mut Vec<u8>) {
        match self.value_over(Fields::default) {
            Value::String(bytes) => out.extend_from_slice(bytes),
            Value::Hash(fields) => fields.pack_into(out),
        }
    }

    pub fn relocated(&self) -> Self {
        let body = match &self.body {
            Body::String(earlier) => Body::String(earlier.relocated()),
            edit_log => edit_log.clone(),
        };
        Self { head: self.head.relocated(), body }
    }

    pub fn allocated_bytes(&self) -> usize {
        let body = match &self.body {
            Body::String(earlier) => earlier.bytes().len(),
            Body::Hash(log) | Body::Edits(log) => log.allocated_bytes(),
        };
        size_of::<Self>() + self.head.bytes().len() + body
    }
}
