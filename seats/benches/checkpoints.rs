//! What a checkpoint of new holds costs: `cargo bench -p braidstream-seats --bench checkpoints`.
//!
//! It compares a sorted run with the chunks of a stream's snapshot, which need no sorting.
//! Both are then loaded. The tables together fit in no cache.

use std::time::Instant;

use braidstream_replication::{Snapshot, State};
use braidstream_seats::table::{Scratch, Table};
use rand::distr::{Alphanumeric, SampleString};

#[global_allocator]
static ALLOCATOR: braidstream_runtime::memory::Allocator = braidstream_runtime::memory::Allocator;

const TABLES: usize = 512;
const ORDERS_PER_TABLE: u64 = 1_000;
const NOW: u64 = 1_800_000_000_000;

fn main() {
    let (mut tables, mut scratch) = (Vec::new(), Scratch::default());
    tables.resize_with(TABLES, Table::default);
    for seqno in 1..=ORDERS_PER_TABLE {
        for (index, table) in tables.iter_mut().enumerate() {
            let buyer = Alphanumeric.sample_string(&mut rand::rng(), rand::random_range(50..=250));
            let (section, first) = (rand::random_range(0..4), rand::random_range(0..100_000));
            let mut txn = table.begin(NOW, &mut scratch);
            for seat in first..first + rand::random_range(1..=4) {
                let key = format!("hold:{{e{index}:s{section}}}:{seat}");
                txn.set(key.as_bytes(), buyer.as_bytes(), Some(NOW + seqno)).unwrap();
            }
            table.apply(seqno, txn.finish().unwrap());
        }
    }
    println!("{:<20}{:>10}{:>10}{:>10}", "for each key", "write, ns", "load, ns", "bytes");
    for _ in 0..3 {
        measure("unsorted chunks", &mut tables, |table| table.snapshot(1));
        measure("sorted run", &mut tables, |table| table.sorted_run(7));
    }
}

fn measure<S: Snapshot>(name: &str, tables: &mut [Table], freeze: impl Fn(&mut Table) -> S) {
    let (mut keys, mut writing, mut loading, mut bytes) = (0, 0, 0, 0);
    let (mut chunks, mut ranges) = (Vec::new(), Vec::new());
    for table in tables {
        let (start, mut snapshot, mut has_more) = (Instant::now(), freeze(table), true);
        while has_more {
            let from = chunks.len();
            has_more = snapshot.next_chunk(&mut chunks);
            ranges.push(from..chunks.len());
        }
        writing += start.elapsed().as_nanos();
        let (start, mut loaded) = (Instant::now(), Table::default());
        ranges.drain(..).for_each(|range| loaded.absorb(&chunks[range]).unwrap());
        loading += start.elapsed().as_nanos();
        (keys, bytes) = (keys + loaded.len() as u128, bytes + chunks.len() as u128);
        chunks.clear();
    }
    println!("{name:<20}{:>10}{:>10}{:>10}", writing / keys, loading / keys, bytes / keys);
}
