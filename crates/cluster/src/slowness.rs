//! What the map says about a node that is alive but unwell (rule H1).

use std::fmt;

use braidstream_replication::Millis;
use serde::{Deserialize, Serialize};

/// Why a node was judged slow, with the figures at that moment. `Display` says it in words.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slowness {
    pub cause: SlowCause,
    pub delay_ms: Millis,
    /// The same measure on the nodes that it was compared with.
    pub peers_ms: Millis,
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

impl fmt::Display for Slowness {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { delay_ms, peers_ms, .. } = self;
        match self.cause {
            SlowCause::Process => {
                write!(f, "its process kept stalling, for {delay_ms} ms at a time")
            }
            SlowCause::Disk => write!(f, "its disk kept a sync waiting for {delay_ms} ms"),
            SlowCause::Tables => write!(f, "its tables kept requests waiting for {delay_ms} ms"),
            SlowCause::Network => write!(f, "its network round trips took {delay_ms} ms"),
        }?;
        write!(f, ", against {peers_ms} ms on its peers")
    }
}
