//! A cache of the data blocks that were read lately.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use quick_cache::sync::GuardResult;
use quick_cache::{Lifecycle, OptionsBuilder, Weighter};

use super::{BadBlock, DataBlock};

/// Not by the number of cores, so that a simulator's run is the same on any machine.
const SHARDS: usize = 16;
/// It sets how many evicted blocks are remembered, so that one that comes back is kept for longer.
const EXPECTED_BLOCKS: usize = 32 << 10;
/// About so many blocks that [lookups](super::Lookup) have read and not cached are remembered.
const PASSED_BLOCKS: usize = 4 << 10;

/// A file's number, which is never reused, and an offset.
pub(super) type BlockAddress = (u64, u64);
type Hasher = foldhash::quality::FixedState;

pub(crate) struct Cache {
    blocks: quick_cache::sync::Cache<BlockAddress, Arc<DataBlock>, Policy, Hasher, Policy>,
    capacity: Mutex<u64>,
    /// Some bits of each one's hash.
    passed: Box<[AtomicU16]>,
}

#[derive(Clone, Copy)]
struct Policy;

impl Weighter<BlockAddress, Arc<DataBlock>> for Policy {
    fn weight(&self, _: &BlockAddress, block: &Arc<DataBlock>) -> u64 {
        block.memory_bytes() as u64
    }
}

impl Lifecycle<BlockAddress, Arc<DataBlock>> for Policy {
    type RequestState = ();

    /// A request that waited for a block must find it when it is evaluated again.
    fn is_pinned(&self, _: &BlockAddress, block: &Arc<DataBlock>) -> bool {
        Arc::strong_count(block) > 1
    }
}

impl Cache {
    pub fn new(bytes: u64) -> Self {
        let mut options = OptionsBuilder::new();
        options.shards(SHARDS).estimated_items_capacity(EXPECTED_BLOCKS).weight_capacity(bytes);
        let options = options.build().expect("the options are complete");
        let blocks =
            quick_cache::sync::Cache::with_options(options, Policy, Hasher::default(), Policy);
        let passed = (0..PASSED_BLOCKS).map(|_| AtomicU16::new(0)).collect();
        Self { blocks, capacity: bytes.into(), passed }
    }

    pub fn get(&self, place: BlockAddress) -> Option<Arc<DataBlock>> {
        self.blocks.get(&place)
    }

    /// Threads that want the same block share one read.
    pub fn get_or_read(
        &self,
        place: BlockAddress,
        read: impl FnOnce() -> Result<Arc<DataBlock>, BadBlock>,
    ) -> Result<Arc<DataBlock>, BadBlock> {
        self.blocks.get_or_insert_with(&place, read)
    }

    /// Returns the block as it is cached, since another may hold an earlier copy. `None` if a thread
    /// is reading it.
    pub fn offer(&self, place: BlockAddress, block: DataBlock) -> Option<Arc<DataBlock>> {
        match self.blocks.get_value_or_guard(&place, Some(Duration::ZERO)) {
            GuardResult::Value(cached) => Some(cached),
            GuardResult::Guard(room) => {
                let block = Arc::new(block);
                room.insert(Arc::clone(&block)).ok().map(|()| block)
            }
            GuardResult::Timeout => None,
        }
    }

    /// Notes a read of a block, and returns whether there was another lately, which makes it worth caching.
    pub fn is_read_again(&self, place: BlockAddress) -> bool {
        let hash = Hasher::default().hash_one(place);
        let bits = (hash >> 48) as u16;
        self.passed[hash as usize % PASSED_BLOCKS].swap(bits, Relaxed) == bits
    }

    pub fn set_capacity(&self, bytes: u64) {
        let mut capacity = self.capacity.lock();
        *capacity = bytes;
        self.blocks.set_capacity(bytes);
    }

    /// Evicts what was pinned when it should have gone. Otherwise only a further read would.
    pub fn trim(&self) {
        let capacity = self.capacity.lock();
        if self.bytes() > *capacity {
            self.blocks.set_capacity(*capacity);
        }
    }

    pub fn bytes(&self) -> u64 {
        self.blocks.weight()
    }
}
