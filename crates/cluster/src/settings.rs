//! The controller's timeouts and bounds. None of them bears on safety.

use braidstream_replication::Millis;

use crate::{FULL_LOAD, Load, VITALS_PER_LOAD_REPORT};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Settings {
    /// How often a node with no news sends a heartbeat.
    pub heartbeat_interval: Millis,
    /// A node that is silent for this long is dead, whatever its peers say.
    pub silence_timeout: Millis,
    /// A node that is silent for this long is dead if no peer has a link to it.
    pub unlinked_timeout: Millis,
    /// How long an election that could be decided waits for a live copy's answer.
    pub answer_grace: Millis,
    /// The same for the previous active and its successor, whose absence clients would notice.
    pub preferred_grace: Millis,
    /// How long an active may lack links to a majority before it is replaced.
    pub cut_off_timeout: Millis,
    /// The least time between two such replacements in one partition.
    pub replacement_damping: Millis,
    /// An epoch's first handover is withdrawn if it has not drained after this long.
    pub handover_timeout: Millis,
    /// One from a node with a low weight gets this long, since its last changes wait in that node's
    /// queue. It must end before the requests that it holds are refused.
    pub relief_timeout: Millis,
    /// The least time between the starts of two handovers in one partition.
    pub handover_damping: Millis,
    /// How long a returned node stays up before it gets its actives back. Flapping doubles it.
    pub return_delay: Millis,
    /// It also waits this long after its latest copy caught up, since catching up makes it slow.
    pub catch_up_cooldown: Millis,
    /// How long a slow node must be well to count as recovered. `return_delay` starts then.
    pub recovery_time: Millis,
    /// How long a stopping node is kept for partitions that still need it, after an active last left it.
    pub stop_timeout: Millis,
    /// How long a node is dead, or keeps dying before it has caught up, until it is replaced.
    pub rebuild_delay: Millis,
    /// A move that restores no copy is dropped if it still lacks room once none has run for this long.
    pub room_timeout: Millis,
    /// Steps that no client waits for are gathered for this long into one map change.
    pub batch_interval: Millis,
    /// A proposal that has not changed the map after this long is made again.
    pub proposal_timeout: Millis,
    /// The most copies that one node sends, or receives, at a time.
    pub moves_per_node: usize,
    /// The most partitions that one node hands over at a time, if its peers are near.
    pub handovers_per_node: usize,
    /// The most that a node which was slow gets back at a time.
    pub returns_per_node: usize,
    /// Each multiple of this in the worst live lag halves `moves_per_node`, down to one.
    pub lag_step: Millis,
    /// Less load than this explains no delay.
    pub noticeable_load: Load,
    /// A node with less than this has room to spare, unless its requests wait.
    pub busy_load: Load,
    /// No node sheds load.
    pub pin_actives: bool,
}

impl Settings {
    /// How often nodes report their load, and the balancer has a round.
    pub(crate) fn load_interval(&self) -> Millis {
        self.heartbeat_interval * VITALS_PER_LOAD_REPORT as Millis
    }
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            heartbeat_interval: 100,
            silence_timeout: 1200,
            unlinked_timeout: 300,
            answer_grace: 20,
            preferred_grace: 300,
            cut_off_timeout: 400,
            replacement_damping: 3000,
            handover_timeout: 300,
            relief_timeout: 1000,
            handover_damping: 1000,
            return_delay: 2000,
            catch_up_cooldown: 500,
            recovery_time: 7000,
            stop_timeout: 10_000,
            rebuild_delay: 600_000,
            room_timeout: 5000,
            batch_interval: 20,
            proposal_timeout: 250,
            moves_per_node: 16,
            handovers_per_node: 32,
            returns_per_node: 4,
            lag_step: 100,
            noticeable_load: FULL_LOAD / 100,
            busy_load: FULL_LOAD / 5,
            pin_actives: false,
        }
    }
}
