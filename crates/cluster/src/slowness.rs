//! How a node can be alive but unwell (rules H1 and H4).

use std::fmt;

use braidstream_replication::Millis;
use serde::{Deserialize, Serialize};

use crate::{Cores, Delays};

/// Delays that are too long whatever the other nodes' are: the longest of a kind, and the median.
const LONG_DELAY_MS: Millis = 250;
const LONG_QUEUE_MS: Millis = 50;
/// A node that answers this many requests between two vitals, and has a standing queue, is at its
/// limit. The queue stays short, since the rest of it waits in the clients.
const HEAVY_LOAD_REQUESTS: u64 = 5000;
const STANDING_QUEUE_MS: Millis = 5;
const OVERLOAD_AFTER: Millis = 1000;

/// Why a node was judged slow, with the figures at that moment. `Display` says it in words.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slowness {
    pub cause: SlowCause,
    pub delay_ms: Millis,
    /// The same measure on the nodes that it was compared with.
    pub peers_ms: Millis,
}

/// A long delay as the node itself sees it. It moves nothing, since its peers may have it too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Overload {
    pub cause: SlowCause,
    pub delay_ms: Millis,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SlowCause {
    Process,
    Disk,
    Tables,
    Network,
    /// From cluster version 2 on.
    Checkpoints,
}

impl SlowCause {
    /// Each can show up as any later one: a starved process also syncs and answers pings late.
    pub const ALL: [Self; 5] =
        [Self::Process, Self::Disk, Self::Tables, Self::Network, Self::Checkpoints];

    pub fn name(self) -> &'static str {
        match self {
            Self::Process => "process",
            Self::Disk => "disk",
            Self::Tables => "tables",
            Self::Network => "network",
            Self::Checkpoints => "checkpoints",
        }
    }
}

impl Delays {
    /// `None` for the network, which a node's peers measure.
    pub(crate) fn own(&self, cause: SlowCause) -> Option<Millis> {
        match cause {
            SlowCause::Process => Some(self.process_ms),
            SlowCause::Disk => Some(self.disk_ms),
            SlowCause::Tables => Some(self.tables_ms),
            SlowCause::Network => None,
            SlowCause::Checkpoints => Some(self.checkpoints_ms),
        }
    }

    /// The first of the node's own delays that is long.
    pub(crate) fn longest_own(&self) -> Option<(SlowCause, Millis)> {
        let mut own = SlowCause::ALL.into_iter().filter_map(|it| Some((it, self.own(it)?)));
        own.find(|&(_, ms)| ms >= LONG_DELAY_MS)
    }

    /// A short queue beside idle cores comes of the host or the network, and less load would not end it.
    pub(crate) fn overload(&self, cores: Option<Cores>) -> Option<Overload> {
        let is_heavy = self.requests >= HEAVY_LOAD_REQUESTS && !cores.is_some_and(Cores::are_ample);
        let limit = if is_heavy { STANDING_QUEUE_MS } else { LONG_QUEUE_MS };
        let queue = (self.queue_ms >= limit).then_some((SlowCause::Tables, self.queue_ms));
        let (cause, delay_ms) = self.longest_own().or(queue)?;
        Some(Overload { cause, delay_ms })
    }
}

/// Says whether a node's delays have been long for most of the last while.
#[derive(Default)]
pub struct OverloadMeter {
    /// Rises while they are long, and falls while they are not.
    level_ms: Millis,
    latest: Option<Overload>,
    cores: Option<Cores>,
}

impl OverloadMeter {
    pub fn note_cores(&mut self, cores: Cores) {
        self.cores = Some(cores);
    }

    pub fn add(&mut self, delays: &Delays, elapsed: Millis) {
        // One long stall is not an overload.
        let (elapsed, overload) = (elapsed.min(OVERLOAD_AFTER / 2), delays.overload(self.cores));
        self.level_ms = match overload {
            Some(_) => (self.level_ms + elapsed).min(2 * OVERLOAD_AFTER),
            None => self.level_ms.saturating_sub(elapsed),
        };
        self.latest = overload.or(self.latest);
    }

    pub fn overload(&self) -> Option<Overload> {
        self.latest.filter(|_| self.level_ms >= OVERLOAD_AFTER)
    }
}

impl fmt::Display for Slowness {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { cause, delay_ms, peers_ms } = *self;
        write!(f, "{}, against {peers_ms} ms on its peers", Overload { cause, delay_ms })
    }
}

impl fmt::Display for Overload {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let what = match self.cause {
            SlowCause::Process => "its process stalled for",
            SlowCause::Disk => "its disk kept a sync or a read waiting for",
            SlowCause::Tables => "its tables kept requests waiting for",
            SlowCause::Network => "its network kept messages waiting for",
            SlowCause::Checkpoints => "its late checkpoints kept writes waiting for",
        };
        write!(f, "{what} {} ms", self.delay_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_short_queue_is_an_overload_only_under_heavy_load() {
        let overload =
            |queue_ms, requests| Delays { queue_ms, requests, ..Delays::default() }.overload(None);
        assert!(overload(10, 15_000).is_some());
        assert_eq!((overload(10, 100), overload(2, 15_000)), (None, None));
    }

    #[test]
    fn only_a_long_queue_is_an_overload_beside_idle_cores() {
        let is_overloaded = |queue_ms, idle_part| {
            let mut meter = OverloadMeter::default();
            meter.note_cores(Cores::new(8.0, idle_part));
            let delays = Delays { queue_ms, requests: 15_000, ..Delays::default() };
            (0..20).for_each(|_| meter.add(&delays, 100));
            meter.overload().is_some()
        };
        assert!(!is_overloaded(20, 0.3) && is_overloaded(20, 0.2) && is_overloaded(50, 0.3));
    }

    #[test]
    fn an_overload_must_last_and_outlasts_a_lull() {
        let (calm, queued) = (Delays::default(), Delays { queue_ms: 150, ..Delays::default() });
        let mut meter = OverloadMeter::default();
        meter.add(&Delays { process_ms: 5000, ..Delays::default() }, 5000);
        assert_eq!(meter.overload(), None);
        (0..20).for_each(|_| meter.add(&queued, 100));
        (0..5).for_each(|_| meter.add(&calm, 100));
        assert_eq!(meter.overload(), Some(Overload { cause: SlowCause::Tables, delay_ms: 150 }));
        (0..6).for_each(|_| meter.add(&calm, 100));
        assert_eq!(meter.overload(), None);
    }
}
