//! A Redis Cluster client, for `bench`, `chaos` and the tests. It resends nothing by itself.

mod blocking;
mod nodes;
mod pipeline;
mod slot_map;
mod tls;

use braidstream_seats::resp::{SLOT_COUNT, key_slot};

pub use blocking::Client;
pub use nodes::{NodeIndex, Nodes};
pub use pipeline::{Answer, Arrival, Pipeline};
pub(crate) use slot_map::SlotMap;
pub use tls::{Socket, Trust};

/// For each of so many equal runs of slots, the least positive number that hashes into it.
pub fn hash_tags(runs: usize) -> Vec<u32> {
    let (mut tags, mut missing, mut tag) = (vec![0; runs], runs, 0u32);
    while missing > 0 {
        tag += 1;
        let slot = usize::from(key_slot(itoa::Buffer::new().format(tag).as_bytes()));
        let entry = &mut tags[slot * runs / SLOT_COUNT];
        if *entry == 0 {
            *entry = tag;
            missing -= 1;
        }
    }
    tags
}

/// Where a `MOVED` error that came from the node `asked` points. `None` for any other error.
pub fn moved_to(error: &[u8], asked: &str) -> Option<String> {
    let (_slot, target) = str::from_utf8(error).ok()?.strip_prefix("MOVED ")?.split_once(' ')?;
    let (host, port) = target.rsplit_once(':')?;
    Some(braidstream_seats::resp::node_name(host, port, asked))
}
