//! Who the leader is, how to reach it, and when it was last heard.

use std::time::Duration;

use braidstream_replication::NodeId;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::types::Ballot;

/// A path that has missed a heartbeat gives way to any other.
const PATH_STALE_AFTER: Duration = Duration::from_millis(150);
/// A voter that has heard its leader this lately supports no other candidate.
pub const LEADER_FRESH_FOR: Duration = Duration::from_millis(450);
/// A leader that was silent for this long has stalled. One that stalls over and over would take a
/// stall for each step of its own failover, so for a while its next silence is not waited out.
const STALL: Duration = Duration::from_millis(250);
const STALL_REMEMBERED_FOR: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Path {
    pub leader: Ballot,
    /// The leader itself, or a peer that relays.
    pub via: NodeId,
}

#[derive(Default)]
pub struct Route {
    path: watch::Sender<Option<Path>>,
    contact: Mutex<Contact>,
}

#[derive(Default)]
struct Contact {
    path_worked_at: Option<Instant>,
    heard: Option<(Ballot, Instant)>,
    /// When the leader that was last heard came back from a stall.
    stalled_at: Option<Instant>,
    /// A leader whose path was closed, or led to no leader any more.
    lost: Option<Ballot>,
}

impl Route {
    pub fn path(&self) -> Option<Path> {
        *self.path.borrow()
    }

    pub fn subscribe(&self) -> watch::Receiver<Option<Path>> {
        self.path.subscribe()
    }

    /// Waits for a path to the leader of a later ballot.
    pub async fn find_leader_after(&self, ballot: Ballot) {
        self.subscribe().wait_for(|path| path.is_some_and(|path| path.leader > ballot)).await.ok();
    }

    pub fn is_stale(&self) -> bool {
        self.contact.lock().is_path_stale()
    }

    /// The last leader heard, and when, even if it is lost.
    pub fn last_heard(&self) -> Option<(NodeId, Instant)> {
        self.contact.lock().heard.map(|(ballot, at)| (ballot.node_id, at))
    }

    /// The same leader, unless it is known to be lost, and until when it is backed if it is not
    /// heard again.
    pub fn backing(&self) -> Option<(NodeId, Instant)> {
        let contact = self.contact.lock();
        let (ballot, at) = contact.heard.filter(|&(ballot, _)| Some(ballot) != contact.lost)?;
        let patience = if contact.has_stalled() { PATH_STALE_AFTER } else { LEADER_FRESH_FOR };
        Some((ballot.node_id, at + patience))
    }

    pub fn fresh_leader(&self) -> Option<NodeId> {
        self.backing().filter(|&(_, until)| Instant::now() < until).map(|(leader, _)| leader)
    }

    /// Whether `node` is the leader, and had just stalled when it was last heard.
    pub fn is_stalling_leader(&self, node: NodeId) -> bool {
        let contact = self.contact.lock();
        contact.has_stalled() && contact.heard.is_some_and(|(ballot, _)| ballot.node_id == node)
    }

    /// The leader has answered or announced itself along `path`.
    pub fn confirm(&self, path: Path) {
        let mut contact = self.contact.lock();
        let is_direct = path.via == path.leader.node_id;
        let is_better = self.path().is_none_or(|old| {
            path == old || path.leader > old.leader || (path.leader == old.leader && is_direct)
        });
        if is_better || contact.is_path_stale() {
            contact.hear(path.leader);
            (contact.path_worked_at, contact.lost) = (Some(Instant::now()), None);
            self.path.send_if_modified(|old| old.replace(path) != Some(path));
        }
    }

    /// This node has taken entries from the leader of `ballot`, which may not be acting yet.
    pub fn note_append(&self, ballot: Ballot) {
        self.contact.lock().hear(ballot);
    }

    /// `node` is gone, or knows no leader.
    pub fn lose(&self, node: NodeId) {
        let mut contact = self.contact.lock();
        let Some(path) = self.path().filter(|path| path.via == node) else { return };
        contact.path_worked_at = None;
        contact.lost = Some(path.leader);
        self.path.send_replace(None);
    }
}

impl Contact {
    fn hear(&mut self, leader: Ballot) {
        let now = Instant::now();
        match self.heard.replace((leader, now)) {
            Some((before, _)) if before != leader => self.stalled_at = None,
            Some((_, at)) if now - at >= STALL => self.stalled_at = Some(now),
            _ => {}
        }
    }

    fn has_stalled(&self) -> bool {
        let times = self.stalled_at.zip(self.heard);
        times.is_some_and(|(stalled_at, (_, at))| at - stalled_at < STALL_REMEMBERED_FOR)
    }

    fn is_path_stale(&self) -> bool {
        self.path_worked_at.is_none_or(|at| at.elapsed() > PATH_STALE_AFTER)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::Vote;

    #[tokio::test(start_paused = true)]
    async fn a_leader_loses_its_backing_in_its_second_stall_but_not_after_one_long_ago() {
        let (route, leader) = (Route::default(), Vote::new(1, 4).leader_id);
        let is_backed_through = async |millis| {
            tokio::time::advance(Duration::from_millis(millis)).await;
            let is_backed = route.fresh_leader() == Some(4);
            route.note_append(leader);
            is_backed
        };
        route.note_append(leader);
        assert!(is_backed_through(300).await);
        for _ in 0..10 {
            assert!(is_backed_through(100).await);
        }
        assert!(is_backed_through(300).await);
        assert!(!is_backed_through(200).await);
    }
}
