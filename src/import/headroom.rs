//! Keeps reads from making a server evict keys. The replies that it buffers count as its memory.

use std::sync::{Mutex, MutexGuard};

use anyhow::{Result, ensure};
use braidstream_config::ByteSize;

use crate::valkey::Info;
use crate::valkey::Server;

/// The replies to a pipeline take at most this, unless it is for one large key.
pub const PIPELINE_BYTES: usize = 1 << 20;
/// A server rounds its buffers up, and holds the requests too.
const BUFFER_FACTOR: usize = 2;
const CONNECTION_BYTES: usize = BUFFER_FACTOR * PIPELINE_BYTES + (1 << 20);
/// Connections get a small share of what is free, which leaves the rest for large keys.
const FREE_BYTES_PER_CONNECTION: usize = 8 * CONNECTION_BYTES;

pub struct Headroom {
    pub connections: usize,
    /// For a server that may evict. Its large keys are read one at a time.
    turn: Option<Mutex<()>>,
}

impl Headroom {
    pub fn new(info: &Info, most_connections: usize) -> Result<Self> {
        let free = free_bytes(info)?;
        let connections = free.map_or(usize::MAX, |free| free / FREE_BYTES_PER_CONNECTION);
        let connections = connections.clamp(1, most_connections);
        Ok(Self { connections, turn: free.map(|_| Mutex::default()) })
    }

    /// Fails unless the server can buffer this much now. Keep the result until it has been read.
    pub fn reserve(&self, server: &mut Server, bytes: usize) -> Result<Option<MutexGuard<'_, ()>>> {
        let Some(turn) = &self.turn else { return Ok(None) };
        let turn = (bytes > PIPELINE_BYTES).then(|| turn.lock().expect("no holder panics"));
        let needed = self.connections * CONNECTION_BYTES
            + BUFFER_FACTOR * bytes.saturating_sub(PIPELINE_BYTES);
        let free = free_bytes(&server.info("memory")?)?.unwrap_or(usize::MAX);
        let [free, needed] = [free, needed].map(|bytes| ByteSize::b(bytes as u64));
        ensure!(
            free >= needed,
            "{} is {free} short of evicting keys, and reading it may take {needed}; raise its \
             maxmemory, or set its maxmemory-policy to noeviction",
            server.address
        );
        Ok(turn)
    }
}

/// `None` if the server never evicts.
fn free_bytes(info: &Info) -> Result<Option<usize>> {
    let (limit, used) = (info.number("maxmemory")?, info.number("used_memory")?);
    let evicts = limit > 0 && info.text("maxmemory_policy")? != "noeviction";
    Ok(evicts.then_some(limit.saturating_sub(used) as usize))
}
