//! Each node tells those that write to its disk how much they may have uncommitted (rule I6).

use super::Replicator;
use crate::disk_window::QUEUE_TIME;
use crate::link::Link;
use crate::wire::LinkMessage;
use crate::{Millis, State};

/// Who has written this much within this time is busy.
const BUSY_BYTES: u64 = 128 << 10;
const BUSY_TIME: Millis = 2_000;
/// A grant is repeated once it has changed by this fraction.
const GRANT_STEPS: u64 = 8;

/// Follows a running total of bytes.
#[derive(Default)]
pub(crate) struct Activity {
    bytes: u64,
    busy_until: Millis,
}

impl Activity {
    fn is_busy(&mut self, total: u64, now: Millis) -> bool {
        if total >= self.bytes + BUSY_BYTES {
            (self.bytes, self.busy_until) = (total, now + BUSY_TIME);
        }
        now < self.busy_until
    }
}

/// One link's part.
#[derive(Default)]
pub(crate) struct Grants {
    given: u64,
    pub received: u64,
    /// All the changes that it has sent in bursts. Only those measure its line.
    pub bulk_bytes: u64,
    incoming: Activity,
    outgoing: Activity,
    bulk: Activity,
}

impl<S: State> Replicator<S> {
    /// Shares out this node's disk, and returns how much its own actives may have uncommitted, which
    /// is never more than `most`. Call it about ten times a second.
    pub fn exchange_grants(&mut self, copies: usize, most: u64) -> u64 {
        let is_member = |link: &&mut Link| link.peer.is_some() && !link.is_observer();
        let (mut links, now) =
            (Vec::from_iter(self.links.values_mut().filter(is_member)), self.now);
        let mut writers =
            usize::from(self.own_writes.is_busy(self.counters.record_bytes_logged, now));
        for link in &mut links {
            writers += usize::from(link.grants.incoming.is_busy(link.receive.received, now));
        }
        // An idle disk may get writes from all of a partition's nodes at once.
        let writers = if writers > 0 { writers } else { copies };
        let share = most.min(self.journal.disk.bytes() / writers as u64);
        for link in &mut links {
            if link.grants.given.abs_diff(share) > share / GRANT_STEPS {
                link.grants.given = share;
                LinkMessage::Grant(share).put(&mut link.control);
            }
        }
        let by_disks = allowed_by_disks(&mut links, share, copies - 1, now);
        most.min(by_disks).min(allowed_by_lines(&mut links, copies - 1, now))
    }
}

/// What most of the disks in use grant. With many peers, each gets only a part of the changes.
fn allowed_by_disks(links: &mut [&mut Link], own: u64, replicas: usize, now: Millis) -> u64 {
    let grant =
        |it: &mut &mut Link| (it.grants.outgoing.is_busy(it.send.sent, now), it.grants.received);
    let (busy, all) = busy_and_all(links.iter_mut().map(grant));
    let peers = busy.len().max(replicas);
    let mut grants = if busy.is_empty() { all } else { busy };
    grants.push(own);
    median(grants).saturating_mul(peers as u64) / replicas as u64
}

/// The links may share one line, and then each has measured only its share of it.
fn allowed_by_lines(links: &mut [&mut Link], replicas: usize, now: Millis) -> u64 {
    let line = |Link { grants, pacer, .. }: &mut &mut Link| {
        (grants.bulk.is_busy(grants.bulk_bytes, now), pacer.bytes_in(QUEUE_TIME))
    };
    let (busy, all) = busy_and_all(links.iter_mut().map(line));
    let sum = busy.iter().sum::<u64>();
    sum.checked_div(busy.len().min(replicas) as u64).unwrap_or_else(|| median(all))
}

fn busy_and_all(links: impl Iterator<Item = (bool, u64)>) -> (Vec<u64>, Vec<u64>) {
    let mut busy = Vec::new();
    let all = links.inspect(|&(is_busy, bytes)| busy.extend(is_busy.then_some(bytes)));
    let all = all.map(|(_, bytes)| bytes).collect();
    (busy, all)
}

/// The most that more than half of them allow.
fn median(mut allowed: Vec<u64>) -> u64 {
    allowed.sort_unstable();
    allowed.get(allowed.len().saturating_sub(1) / 2).copied().unwrap_or(u64::MAX)
}
