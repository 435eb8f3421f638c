//! An application's notes to all the other nodes. Each arrives once and in order, or else the
//! application there is told that it may have missed some.
//!
//! A process numbers its notes, so a call can be repeated and a gap is seen. Only a process that
//! stops cleanly says which note was its last. So any other end of a member counts as a gap.

mod incoming;
mod outgoing;

use std::time::Duration;

use braidstream_cluster::{Map, MemberState};
use braidstream_replication::NodeId;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until};

pub use self::incoming::Incoming;
pub use self::outgoing::Outgoing;
use crate::Control;
use crate::guard::RunId;
use crate::node::Node;
use crate::wire::{Reply, Request};

/// Shorter than the sender's own wait.
const RELAY_TIMEOUT: Duration = Duration::from_secs(1);
/// The map shows a node as stopped while its port still serves, for as long as its clients need. It
/// goes on calling meanwhile, so this is the silence after which it counts as having crashed.
const LAST_NOTE_TIME: Duration = Duration::from_secs(5);

#[derive(Clone, Serialize, Deserialize)]
pub struct Batch {
    pub sender: NodeId,
    pub run: RunId,
    /// Any other node passes it on.
    pub receiver: NodeId,
    /// How many notes that process had sent before these.
    pub first: u64,
    pub notes: Vec<Bytes>,
    /// The process is stopping, and sends no more.
    pub is_last: bool,
    /// See [`Map::has_gateways`]. The receiver's own map may be older.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_gateways: bool,
}

pub async fn answer(node: &Node, batch: Batch) -> Reply {
    if batch.receiver == node.id {
        node.process.incoming.take(&batch);
        return Reply::Nothing;
    }
    let passed_on = node.peers.call(batch.receiver, Request::Notes(batch), RELAY_TIMEOUT).await;
    passed_on.unwrap_or(Reply::RelayFailed)
}

/// Keeps a queue for each live peer, and notices the end of each peer's process.
pub async fn follow_members(control: Control) {
    let (mut maps, mut last) = (control.maps(), Map::default());
    let me = control.process.config.node_id;
    loop {
        let map = maps.borrow_and_update().clone();
        let is_stopping = map.member(me).is_some_and(|it| it.state == MemberState::Stopped);
        control.process.outgoing.follow(&control, live_peers(&map, me).collect(), is_stopping);
        for (peer, run) in live_peers(&last, me) {
            match map.member(peer).filter(|it| it.token == run).map(|it| it.state) {
                Some(state) if state.is_alive() => {}
                Some(MemberState::Stopped) => {
                    let process = control.process.clone();
                    control.spawn(async move {
                        let mut since = Some(Instant::now());
                        while let Some(at) = since {
                            sleep_until(at + LAST_NOTE_TIME).await;
                            since = process.incoming.heard_at(run).filter(|&it| it > at);
                        }
                        let has_gateways = process.map.borrow().has_gateways();
                        process.incoming.note_end(peer, run, has_gateways);
                    });
                }
                _ => control.process.incoming.note_end(peer, run, map.has_gateways()),
            }
        }
        last = map;
        if maps.changed().await.is_err() {
            return;
        }
    }
}

fn live_peers(map: &Map, me: NodeId) -> impl Iterator<Item = (NodeId, RunId)> {
    let peers = map.members().filter(move |it| it.state.is_alive() && it.info.id != me);
    peers.map(|it| (it.info.id, it.token))
}
