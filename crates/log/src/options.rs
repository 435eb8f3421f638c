//! The sizes that shape a store.

const MAX_STEP_BYTES: usize = 64 << 10;

/// The sizes that shape a store. All but the first two may change from one start to the next.
#[derive(Clone, Copy, Debug)]
pub struct Options {
    pub partitions: usize,
    /// Writes start and end on multiples of this power of two, which is at least 32.
    pub block_bytes: usize,
    /// Salts the frames and spreads out checkpoint rounds. Clients must be unable to guess it.
    pub seed: u64,
    /// A segment takes no further frame past this size.
    pub segment_bytes: u64,
    /// About how much one read or checkpoint write moves. A multiple of `block_bytes`.
    pub transfer_bytes: usize,
    /// A checkpoint file takes no further image past this size.
    pub checkpoint_file_bytes: u64,
    /// A commit of this size or more is compressed.
    pub compression_floor_bytes: usize,
    /// No checkpoint round starts until the log is this large.
    pub log_floor_bytes: u64,
}

impl Options {
    /// The sizes for a real node.
    pub fn new(partitions: usize, seed: u64) -> Self {
        Self {
            partitions,
            block_bytes: 4096,
            seed,
            segment_bytes: 64 << 20,
            transfer_bytes: 512 << 10,
            checkpoint_file_bytes: 256 << 20,
            compression_floor_bytes: 16 << 10,
            log_floor_bytes: 256 << 20,
        }
    }

    /// About how much a round or a merge encodes in one step. A request's thread may have to wait for
    /// that, if they share a core.
    pub(crate) fn step_bytes(&self) -> usize {
        (self.transfer_bytes / 2).min(MAX_STEP_BYTES)
    }

    /// Sizes at which a few dozen batches reach rotation, checkpoints and reclamation.
    pub fn tiny(partitions: usize, seed: u64) -> Self {
        Self {
            partitions,
            block_bytes: 32,
            seed,
            segment_bytes: 512,
            transfer_bytes: 256,
            checkpoint_file_bytes: 256,
            compression_floor_bytes: 192,
            log_floor_bytes: 1024,
        }
    }
}
