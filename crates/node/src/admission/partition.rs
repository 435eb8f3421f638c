//! What a partition's state means for a request.

use braidstream_replication::{Fullness, Millis};

use super::Wait;
use crate::Request;
use crate::messages::{Admission, Gate, StaleReads};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum TableState {
    Loading,
    /// A panic or a bad block has left it unfit for use.
    Failed {
        since: Millis,
    },
    /// One job has had it for too long.
    Stuck,
    /// A job has it, or it has tasks from before its gate.
    Busy,
    Ready,
}

/// All that decides whether a partition takes a request.
#[derive(Clone, Copy)]
pub(crate) struct Partition {
    pub gate: Gate,
    pub table: TableState,
    /// It has staged all that one table may.
    pub is_backlogged: bool,
    pub is_throttled: bool,
    /// Of the fullest node with a copy.
    pub fullness: Fullness,
    /// Set while this node's disk is too far behind.
    pub log_holds_until: Option<Millis>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Run { is_stale_read: bool },
    Wait(Wait),
}

#[inline(always)]
pub(crate) fn judge(partition: Partition, request: Request) -> Verdict {
    use TableState::{Busy, Failed, Loading, Stuck};
    let Partition { gate, table, is_backlogged, is_throttled, fullness, log_holds_until } =
        partition;
    // A request with no key only borrows the table, so the gate means nothing to it.
    let is_stale_read =
        request.is_keyless || (request.allows_stale && gate.stale_reads == StaleReads::Serve);
    let is_too_stale = request.allows_stale && gate.stale_reads == StaleReads::Loading;
    Verdict::Wait(match (table, gate.admission) {
        (Failed { .. }, Admission::Moved(active)) if !request.is_keyless => {
            Wait::Redirection(active)
        }
        (Failed { since }, _) => Wait::Repair { since },
        (Loading, _) if is_stale_read => Wait::Loading { until: 0 },
        _ if is_too_stale => Wait::Loading { until: 0 },

        (_, Admission::Moved(active)) if !is_stale_read => Wait::Redirection(active),
        (Loading, Admission::HoldUntil(until)) => Wait::Loading { until },
        (_, Admission::HoldUntil(until)) if !is_stale_read => Wait::Active { until },
        _ if let Some(until) = log_holds_until.filter(|_| !is_stale_read) => Wait::Log { until },

        (Stuck, _) => Wait::StuckTable,
        _ if is_backlogged && !is_stale_read => Wait::Backlog,
        _ if fullness == Fullness::MakingRoom && request.may_write => Wait::Memory,
        (Loading | Busy, _) => Wait::Table,
        _ if is_throttled && request.may_write => Wait::SlowCopy,
        _ => return Verdict::Run { is_stale_read },
    })
}
