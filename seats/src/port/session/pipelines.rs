//! Keeps redis-rs from applying part of a pipeline twice.
//!
//! If one request says "send me again", it sends its whole pipeline again. So where another
//! request of that pipeline may have written, it gets an error that it passes to its caller.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use super::Session;
use super::watches::RETRYABLE;
use crate::commands::Route;

pub(super) const SPLIT_PIPELINE: &str =
    "ERR this request is refused for now, but other requests of its pipeline may have been applied";

/// Consecutive requests for one slot that arrived together, as a pipeline of redis-rs does.
#[derive(Default)]
struct Burst {
    writes: AtomicU32,
    moved_writes: AtomicU32,
}

struct Member {
    burst: Arc<Burst>,
    earlier_writes: u32,
    writes: bool,
}

#[derive(Default)]
pub(super) struct Pipelines {
    /// With its slot.
    latest: Option<(Option<u16>, Arc<Burst>)>,
    /// A refusal has been replaced since the last pause in the input.
    was_split: bool,
    unanswered: BTreeMap<u32, Member>,
}

impl Session {
    pub(super) fn note_pipelined(&mut self, sequence: u32, route: Route) {
        if !self.identity.library.starts_with("redis-rs") {
            return;
        }
        let Pipelines { latest, unanswered, .. } = &mut self.pipelines;
        latest.take_if(|(slot, _)| route.slot.is_some() && *slot != route.slot);
        let burst = latest.get_or_insert_with(|| (route.slot, Arc::default())).1.clone();
        let earlier_writes = burst.writes.fetch_add(route.writes.into(), Relaxed);
        unanswered.insert(sequence, Member { burst, earlier_writes, writes: route.writes });
    }

    /// Every request that has arrived has been started. While some are unanswered, more of their
    /// pipeline may come. But a split burst must end, or a busy connection would never see `MOVED`.
    pub fn note_input_drained(&mut self) {
        if std::mem::take(&mut self.pipelines.was_split) || self.pipelines.unanswered.is_empty() {
            self.pipelines.latest = None;
        }
    }

    /// Takes every reply, and tells whether it would make the library repeat a write.
    pub(super) fn would_repeat_writes(&mut self, sequence: u32, reply: &[u8]) -> bool {
        let is_moved = reply.starts_with(b"-MOVED ");
        let Some(member) = self.pipelines.unanswered.remove(&sequence) else {
            return false;
        };
        let Member { burst, earlier_writes, writes } = member;
        let is_split = if is_moved {
            burst.moved_writes.load(Relaxed) < earlier_writes
        } else {
            RETRYABLE.iter().any(|code| reply.starts_with(code))
                && burst.writes.load(Relaxed) > u32::from(writes)
        };
        burst.moved_writes.fetch_add((is_moved && writes && !is_split).into(), Relaxed);
        self.pipelines.was_split |= is_split;
        is_split
    }
}
