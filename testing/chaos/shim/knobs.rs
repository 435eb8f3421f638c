//! The file through which the harness steers the shim in one node: an array of native `i64`.

/// The environment variable that names the file.
pub const KNOBS_VARIABLE: &str = "BRAIDSTREAM_CHAOS_KNOBS";
pub const KNOBS_BYTES: usize = 4096;
/// A slew takes this many times as long as it is large. That is chrony's fastest, by default.
pub const SLEW_DURATION_FACTOR: i64 = 12;

/// An index in the file. 0 is off.
#[derive(Clone, Copy, Debug)]
pub enum Knob {
    /// Added to the wall clock.
    ClockSeconds,
    /// Added to the monotonic clocks. No repair takes it back, since they never go backwards.
    MonotonicMicros,
    /// Added to the wall clock too.
    WallMicros,
    /// Writes stay in the process until they are synced, so that killing it loses them.
    Volatile,
    /// Writes and syncs take this many times longer.
    Slowdown,
    /// Syncs wait until this is off again.
    Stalled,
    /// So do reads, which keeps a node loading.
    ReadsStalled,
    /// Only the reads of the node's scrubber wait.
    ScrubberStalled,
    /// Writes queue for a disk of this speed, and syncs wait behind them.
    BytesPerSecond,
    Full,
    SyncFails,
    /// Reads that touch the first block of the file with this inode fail, with `ReadErrno`.
    UnreadableInode,
    /// How many blocks after that one cannot be read either.
    FurtherUnreadableBlocks,
    ReadErrno,
    /// Name lookups take this much longer.
    LookupMillis,
    /// Syncs take this much longer.
    SyncMillis,
    /// Each write to a checkpoint file waits this long.
    CheckpointWriteMillis,
    /// How far the wall clock is off even when it is right. No repair changes this or a later knob.
    OffsetMicros,
    /// What slews had added to every clock but the raw one when the latest began.
    SlewFromMicros,
    /// When that was, by the real `CLOCK_MONOTONIC`.
    SlewStartMicros,
    /// What they will have added when it ends.
    SlewToMicros,
    /// The workers' writes to the boot record wait until this is off again.
    BootRecordStalled,
}
