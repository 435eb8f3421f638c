//! Finds the keys on disk that some requests name, so that their entries can be read before their turn.

use std::ops::ControlFlow;

use braidstream_log::run::MAX_LOOKUP_KEYS;
use braidstream_node::{Request, Wanted};

use crate::Tag;
use crate::commands::for_each_key_and_use;
use crate::table::{Prefetcher, Table};

/// The cache misses of so many overlap.
const KEYS_AT_ONCE: usize = 96;

pub(crate) fn look_ahead<'a>(
    requests: impl Iterator<Item = (usize, &'a Table, Request, &'a [u8])>,
    wanted: &mut Wanted,
) {
    let mut keys = Vec::with_capacity(KEYS_AT_ONCE);
    for (number, table, request, program) in requests.filter(|(_, table, ..)| table.is_cold()) {
        let (database, end) = (Tag::from(request.tag).database, keys.len() + MAX_LOOKUP_KEYS);
        for_each_key_and_use(program, |key, is_expected| {
            keys.push((number, table, database.key_of(key), is_expected));
            if keys.len() < end { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        });
    }
    for keys in keys.chunks(KEYS_AT_ONCE) {
        let mut prefetcher = Prefetcher::default();
        _ = keys.iter().try_for_each(|(_, table, key, _)| prefetcher.add(table, key));
        prefetcher.load();
        for (number, table, key, is_expected) in keys {
            table.look_ahead_for(*number, (key, *is_expected), wanted);
        }
    }
}
