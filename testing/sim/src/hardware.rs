//! How fast a machine's network and disk are, and the queues that form in front of them.

use braidstream_replication::{Millis, NodeId};

use crate::coverage::Reached;
use crate::dice::Dice;
use crate::world::World;

const NANOS_PER_MILLI: u64 = 1_000_000;
const NANOS_PER_SECOND: u64 = 1_000 * NANOS_PER_MILLI;
/// A wait this long counts as a delay in the coverage.
const LONG_WAIT: Millis = 50;

/// TCP resends a lost frame once later ones show the gap, or else after its shortest timeout.
const RESEND_DELAYS: [Millis; 4] = [5, 5, 5, 200];

/// What one machine can move, in bytes a second.
#[derive(Clone, Copy, Debug)]
pub struct Rates {
    /// Shared by all that the node sends on its links.
    pub uplink: u64,
    /// Shared by all that it receives on them.
    pub downlink: u64,
    /// Shared by the writes of the log and of checkpoints.
    pub disk: u64,
}

impl Rates {
    pub const UNLIMITED: Self = Self { uplink: u64::MAX, downlink: u64::MAX, disk: u64::MAX };

    /// Each rate is unlimited, or from 1 to 16 times `lowest`.
    pub(crate) fn draw(dice: &mut Dice, lowest: u64) -> Self {
        let mut rate = || dice.pick(&[lowest, 4 * lowest, 16 * lowest, u64::MAX, u64::MAX]);
        Self { uplink: rate(), downlink: rate(), disk: rate() }
    }
}

/// What makes a machine slower than its rates say. The default is nothing.
#[derive(Clone, Copy, Debug, Default)]
pub struct Handicap {
    /// Added to each sync of the log.
    pub sync_ms: Millis,
    /// Added to each request's time on its shard. It must be under a millisecond.
    pub request_nanos: u64,
    /// Of the frames that it sends or receives.
    pub loss_percent: u64,
}

pub struct Hardware {
    pub handicap: Handicap,
    pub rates: Rates,
    uplink: Queue,
    downlink: Queue,
    disk: Queue,
}

impl Default for Hardware {
    fn default() -> Self {
        let (handicap, uplink, downlink, disk) = Default::default();
        Self { handicap, rates: Rates::UNLIMITED, uplink, downlink, disk }
    }
}

impl Hardware {
    /// What was queued keeps its time, even if the rates are raised afterwards.
    pub fn idle_at(&self) -> Millis {
        self.uplink.empty_at.max(self.downlink.empty_at).max(self.disk.empty_at) / NANOS_PER_MILLI
    }
}

/// Serves bytes in the order of their arrival.
#[derive(Default)]
struct Queue {
    /// In nanoseconds, since most frames take far less than the simulator's millisecond.
    empty_at: u64,
}

impl Queue {
    /// Returns how long it takes until the last of these bytes has been served.
    fn push(&mut self, bytes: u64, rate: u64, now: Millis) -> Millis {
        self.empty_at = self.empty_at.max(now * NANOS_PER_MILLI) + bytes * NANOS_PER_SECOND / rate;
        self.empty_at / NANOS_PER_MILLI - now
    }
}

impl<const DURABLE: bool> World<DURABLE> {
    /// Queues a frame, and returns how long bandwidth delays it. Its first bytes arrive while its
    /// last are still leaving, so the longer of the two queues decides.
    pub fn queue_frame(&mut self, from: NodeId, to: NodeId, bytes: u64) -> Millis {
        let now = self.now;
        let sender = &mut self.machine(from).hardware;
        let up = sender.uplink.push(bytes, sender.rates.uplink, now);
        let receiver = &mut self.machine(to).hardware;
        let down = receiver.downlink.push(bytes, receiver.rates.downlink, now);
        self.coverage.count_if(up >= LONG_WAIT, Reached::FramesDelayedByAnUplink);
        self.coverage.count_if(down >= LONG_WAIT, Reached::FramesDelayedByADownlink);
        let loss_percent = [from, to].map(|it| self.machine(it).hardware.handicap.loss_percent);
        let is_lost = loss_percent.into_iter().any(|it| it > 0 && self.dice.percent(it));
        up.max(down) + if is_lost { self.dice.pick(&RESEND_DELAYS) } else { 0 }
    }

    /// Queues a write, and returns how long the disk takes to finish it.
    pub fn queue_disk_write(&mut self, node: NodeId, bytes: u64) -> Millis {
        let (now, hardware) = (self.now, &mut self.machine(node).hardware);
        let wait = hardware.disk.push(bytes, hardware.rates.disk, now);
        self.coverage.count_if(wait >= LONG_WAIT, Reached::WritesDelayedByADisk);
        wait
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_writes_add_up_and_idle_time_is_not_saved() {
        let mut queue = Queue::default();
        let waits = Vec::from_iter((0..1_000).map(|_| queue.push(100, 1_000_000, 0)));
        assert_eq!((waits[0], waits[999]), (0, 100));
        assert_eq!(queue.push(5_000, 1_000_000, 60), 45);
        assert_eq!(queue.push(5_000, 1_000_000, 9_000), 5);
    }
}
