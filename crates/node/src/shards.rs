//! What makes several data threads look like one node.

use std::time::{Duration, Instant};

use anyhow::Context;
use braidstream_controller::Vitals;
use parking_lot::Mutex;

use crate::data_thread::DataThread;
use crate::inbox::Outbox;

/// A shard whose vitals are older than this is stuck, and so the node is.
const STALE_AFTER: Duration = Duration::from_millis(250);

/// Reads one of the trial's settings from the environment.
pub fn setting(name: &str, default: usize) -> anyhow::Result<usize> {
    std::env::var(name).map_or(Ok(default), |text| text.parse().context(name.to_owned()))
}

/// Passes `value` through `work` on each shard in turn. `None` if one has no engine.
pub async fn fold<T: Send + 'static>(
    shards: &[Outbox],
    mut value: T,
    work: impl Fn(&mut DataThread, &mut T) + Clone + Send + 'static,
) -> Option<T> {
    for shard in shards {
        let work = work.clone();
        let step = move |data: &mut DataThread| {
            work(data, &mut value);
            value
        };
        value = shard.call(step).await?;
    }
    Some(value)
}

pub struct VitalsBoard(Mutex<Vec<Option<(Vitals, Instant)>>>);

impl VitalsBoard {
    pub fn new(shards: usize) -> Self {
        Self(Mutex::new(vec![None; shards]))
    }

    /// Takes one shard's vitals, and publishes the node's if every shard is running.
    pub fn post(&self, shard: usize, mut merged: Vitals, publish: impl FnOnce(Vitals)) {
        let mut board = self.0.lock();
        board[shard] = Some((merged.clone(), Instant::now()));
        for entry in board.iter() {
            let Some((vitals, _)) = entry.as_ref().filter(|(_, at)| at.elapsed() < STALE_AFTER)
            else {
                return;
            };
            merged.loaded &= vitals.loaded;
            merged.stopping |= vitals.stopping;
            merged.links_up.retain(|peer| vitals.links_up.contains(peer));
            merged.lag_ms = merged.lag_ms.max(vitals.lag_ms);
        }
        publish(merged);
    }
}
