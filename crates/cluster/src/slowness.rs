//! How a node can be alive but unwell (rules H1 and H4).

use std::fmt;

use braidstream_replication::Millis;
use serde::{Deserialize, Serialize};

use crate::Delays;

/// A delay that is too long whatever the other nodes' are.
const OVERLOAD_MS: Millis = 250;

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
}

impl SlowCause {
    /// Each can show up as any later one: a starved process also syncs and answers pings late.
    pub const ALL: [Self; 4] = [Self::Process, Self::Disk, Self::Tables, Self::Network];

    pub fn name(self) -> &'static str {
        match self {
            Self::Process => "process",
            Self::Disk => "disk",
            Self::Tables => "tables",
            Self::Network => "network",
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
        }
    }

    pub(crate) fn overload(&self) -> Option<Overload> {
        let own = SlowCause::ALL.into_iter().filter_map(|cause| Some((cause, self.own(cause)?)));
        let mut delays = own.chain([(SlowCause::Tables, self.queue_ms)]);
        let (cause, delay_ms) = delays.find(|&(_, delay_ms)| delay_ms >= OVERLOAD_MS)?;
        Some(Overload { cause, delay_ms })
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
            SlowCause::Disk => "its disk kept a sync waiting for",
            SlowCause::Tables => "its tables kept requests waiting for",
            SlowCause::Network => "its network round trips took",
        };
        write!(f, "{what} {} ms", self.delay_ms)
    }
}
