//! Samples the node's memory, keys and CPU time, so that a client port can report them without waiting.

use std::sync::Arc;
use std::time::Duration;

use braidstream_net::mailbox::Outbox;
use braidstream_node::Table;
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use parking_lot::Mutex;

use crate::link_thread::{Message, call};

const READING_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, Default)]
pub struct NodeUsage {
    /// What the tables take, replicas included.
    pub memory_bytes: u64,
    pub resident_bytes: u64,
    /// Those that its own clients can reach, in the partitions that the node serves.
    pub keys: u64,
    pub expired_keys: u64,
    pub user_time: Duration,
    pub system_time: Duration,
}

pub async fn keep_current<T: Table>(latest: Arc<Mutex<NodeUsage>>, link: Outbox<Message<T>>) {
    loop {
        let tables = call(&link, |node, _| node.usage()).await.unwrap_or_default();
        let spent = getrusage(UsageWho::RUSAGE_SELF).expect("the argument is valid");
        let [user_time, system_time] = [spent.user_time(), spent.system_time()]
            .map(|time| Duration::from_micros(time.num_microseconds() as u64));
        *latest.lock() = NodeUsage {
            memory_bytes: tables.memory_bytes,
            resident_bytes: crate::memory::resident_bytes(),
            keys: tables.reachable_keys,
            expired_keys: tables.expiries,
            user_time,
            system_time,
        };
        tokio::time::sleep(READING_INTERVAL).await;
    }
}
