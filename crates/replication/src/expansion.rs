//! Changes that take far more memory once they are applied than they do on the wire (rule D2).
//!
//! A new expiry on a large value is one, since the value must be loaded and written again. Credit
//! bounds only their bytes, so a copy takes them a few at a time, as its state has room. Those that
//! wait are not in its log yet, so they hold up no checkpoint.

use crate::codec::{Body, Reader};
use crate::copy::Deferred;
use crate::log::Log;
use crate::record::Record;
use crate::wire::{Data, EndReason, Part};
use crate::{Changes, Epoch, State};

/// The sum of [`State::expanded_bytes`] over a part's changes, which need not be valid.
#[inline]
pub(crate) fn expanded_bytes<S: State>(part: Part) -> u64 {
    match Data::read_changes(part.body) {
        Ok((_, _, records)) if part.has_changes() => Changes { after: 0, records }
            .fold(0, |sum: u64, (_, change)| sum.saturating_add(S::expanded_bytes(change))),
        _ => 0,
    }
}

/// Checks a whole batch that is next for the log, and cuts it into batches that each expand to about
/// `max_bytes`. The last one costs all of its credit.
pub(crate) fn split<S: State>(
    log: &mut Log<S>,
    batch: &Deferred,
    epoch: Epoch,
    max_bytes: u64,
) -> Result<Vec<Deferred>, EndReason> {
    let (first, commit, records) = Data::read_changes(&batch.body)?;
    log.try_changes(first, commit, records, epoch, |log| {
        let (mut pieces, mut reader, mut last) = (Vec::new(), Reader(records), first);
        while !reader.is_empty() {
            let (after, start, mut expanded_bytes) = (last, reader.0, 0_u64);
            while !reader.is_empty() && expanded_bytes <= max_bytes {
                if let Record::Prepare(change) = Record::read(&mut reader).expect("it is checked") {
                    expanded_bytes = expanded_bytes.saturating_add(S::expanded_bytes(change));
                }
                last += 1;
            }
            // A later piece may abort some of these (rule W4).
            let numbers = [after, log.commit_point_within(commit.min(last))];
            let mut body = Vec::new();
            Body(&numbers, &start[..start.len() - reader.0.len()]).put(&mut body);
            let wire_bytes = if reader.is_empty() { batch.wire_bytes } else { 0 };
            pieces.push(Deferred { kind: batch.kind, body, wire_bytes, expanded_bytes });
        }
        pieces
    })
}
