//! Who the leader is, how to reach it, and when it was last heard.

use std::time::Duration;

use braidstream_replication::NodeId;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::raft::types::Ballot;

/// A path that has missed a heartbeat gives way to any other.
const PATH_STALE_AFTER: Duration = Duration::from_millis(150);
/// A voter that has heard its leader this lately supports no other candidate.
pub const LEADER_FRESH_FOR: Duration = Duration::from_millis(450);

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

    /// The same, unless the leader is known to be lost.
    pub fn last_sign_of_life(&self) -> Option<(NodeId, Instant)> {
        let contact = self.contact.lock();
        let heard = contact.heard.filter(|&(ballot, _)| Some(ballot) != contact.lost);
        heard.map(|(ballot, at)| (ballot.node_id, at))
    }

    pub fn fresh_leader(&self) -> Option<NodeId> {
        let fresh = self.last_sign_of_life().filter(|(_, at)| at.elapsed() < LEADER_FRESH_FOR);
        fresh.map(|(leader, _)| leader)
    }

    /// The leader has answered or announced itself along `path`.
    pub fn confirm(&self, path: Path) {
        let mut contact = self.contact.lock();
        let is_direct = path.via == path.leader.node_id;
        let is_better = self.path().is_none_or(|old| {
            path == old || path.leader > old.leader || (path.leader == old.leader && is_direct)
        });
        if is_better || contact.is_path_stale() {
            let now = Instant::now();
            *contact =
                Contact { path_worked_at: Some(now), heard: Some((path.leader, now)), lost: None };
            self.path.send_if_modified(|old| old.replace(path) != Some(path));
        }
    }

    /// This node has taken entries from the leader of `ballot`, which may not be acting yet.
    pub fn note_append(&self, ballot: Ballot) {
        self.contact.lock().heard = Some((ballot, Instant::now()));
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
    fn is_path_stale(&self) -> bool {
        self.path_worked_at.is_none_or(|at| at.elapsed() > PATH_STALE_AFTER)
    }
}
