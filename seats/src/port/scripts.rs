//! The node's cache of scripts, for `EVALSHA`.

use std::collections::VecDeque;
use std::sync::Arc;

use crate::commands::{Script, Sha};
use foldhash::HashMap;

use crate::port::limits::{CACHED_SCRIPT_BYTES, CACHED_SCRIPTS};

struct Cached {
    script: Arc<Script>,
    /// Run since it last came up for eviction. So a flood of one-off scripts spares those in use.
    is_used: bool,
}

#[derive(Default)]
pub(crate) struct ScriptCache {
    scripts: HashMap<Sha, Cached>,
    /// Next to be evicted first.
    order: VecDeque<Sha>,
    bytes: usize,
}

impl ScriptCache {
    pub fn get(&mut self, sha: Sha) -> Option<Arc<Script>> {
        let cached = self.scripts.get_mut(&sha)?;
        cached.is_used = true;
        Some(cached.script.clone())
    }

    pub fn insert(&mut self, script: Arc<Script>) {
        if self.scripts.contains_key(&script.sha()) {
            return;
        }
        self.bytes += script.body().len();
        while (self.order.len() >= CACHED_SCRIPTS || self.bytes > CACHED_SCRIPT_BYTES)
            && let Some(oldest) = self.order.pop_front()
            && let Some(cached) = self.scripts.get_mut(&oldest)
        {
            if std::mem::take(&mut cached.is_used) {
                self.order.push_back(oldest);
            } else {
                self.bytes -= cached.script.body().len();
                self.scripts.remove(&oldest);
            }
        }
        self.order.push_back(script.sha());
        self.scripts.insert(script.sha(), Cached { script, is_used: false });
    }
}
