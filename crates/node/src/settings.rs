//! The limits that a node works within.

use braidstream_replication::Millis;

/// The defaults suit a real node. The simulator shrinks them to reach the limits with little data.
#[derive(Clone, Copy, Debug)]
pub struct Settings {
    pub replication: braidstream_replication::Settings,
    /// How many [`Shard`](crate::Shard)s the tables are divided among. At least 1.
    pub shards: usize,
    /// A request that its partition does not take within this is refused.
    pub hold_limit: Millis,
    /// A request that no majority has confirmed within this is given up. Clients resend after 2 s.
    pub answer_limit: Millis,
    /// A partition whose table has been in one job for this long is stuck, and refuses requests at
    /// once (rule H3). It is well above what a script takes on a machine that is short of cores.
    /// A node that has synced nothing for this long is not waited for either.
    pub stuck_after: Millis,
    /// A link that has been silent for this long counts as down, before it is ended.
    pub unresponsive_after: Millis,
    /// A peer whose link has been down for this long is not waited for, whatever the map says.
    pub gone_after: Millis,
    /// How much faster or slower than its oscillator a steady clock may run to keep up with the wall
    /// clocks, in parts per million. Any faster change of theirs is a step, or a slew.
    pub clock_correction_ppm: u32,
    /// Once this many peers keep asking the time, a round that would take this many packets goes
    /// through collectors (rule T5).
    pub shares_rounds_from: usize,
    /// How often the node reports its vitals.
    pub vitals_interval: Millis,
    /// How long groups of changes wait for others that go to the same shard. No reply waits for it.
    pub apply_delay: Millis,
    /// Every table is searched for overdue keys once in this time.
    pub expiry_interval: Millis,
    /// Tombstones are kept for one to two times this, and for as long as a copy is away.
    pub tombstone_age: Millis,
    /// Once the tables take this much memory, commands that would grow them are refused. Tables that
    /// [read runs](crate::Table::READS_RUNS) evict keys to stay under it.
    pub memory_limit_bytes: u64,
    /// Once the tables hold this much data, in memory or on disk, commands that would grow them are
    /// refused.
    pub data_limit_bytes: u64,
    /// A whole snapshot of a table whose runs take this much is sent as a file.
    pub run_snapshot_bytes: u64,
    /// The changes that one table may have uncommitted, or may be behind by. Past that its
    /// requests, or its stream, wait.
    pub table_backlog_bytes: u64,
    /// What all the tables that are not stuck may be behind by. Past that the node acknowledges nothing.
    pub backlog_bytes: u64,
    /// The changes that all the tables together may have staged. Past that only connections with
    /// little staged write, from a reserve of half as much.
    pub write_budget_bytes: u64,
    /// Replies longer than this need a [`Reservation`](crate::Reservation)...
    pub large_reply_bytes: usize,
    /// ...of which one client may hold this much, and all of them four times as much.
    pub client_reply_bytes: usize,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            replication: braidstream_replication::Settings {
                apply_delay: 50,
                ..Default::default()
            },
            shards: 1,
            hold_limit: 1_500,
            answer_limit: 1_750,
            stuck_after: 750,
            unresponsive_after: 800,
            gone_after: 500,
            clock_correction_ppm: 100,
            shares_rounds_from: 8,
            vitals_interval: 100,
            apply_delay: 2,
            expiry_interval: 1_000,
            tombstone_age: 30_000,
            memory_limit_bytes: u64::MAX,
            data_limit_bytes: u64::MAX,
            run_snapshot_bytes: 512 << 10,
            table_backlog_bytes: 4 << 20,
            backlog_bytes: 128 << 20,
            write_budget_bytes: 32 << 20,
            large_reply_bytes: 4 << 10,
            client_reply_bytes: 64 << 20,
        }
    }
}
