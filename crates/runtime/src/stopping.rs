//! A clean stop: on SIGTERM or SIGINT, the actives are handed over first.

use std::io;
use std::time::Duration;

use braidstream_cluster::{Map, is_majority};
use braidstream_node::{Input, Table};
use braidstream_replication::NodeId;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::time::{Instant, sleep, timeout};

use crate::ClientPort;
use crate::admin::NodeStatus;
use crate::admin_server::Admin;
use crate::link_thread::{Message, call};

/// A stopping node gives up once none of its actives has left for this long. That needs a Raft leader.
const HANDOVER_LIMIT: Duration = Duration::from_secs(20);
/// Of that, it waits this long for dead voters to be demoted.
const DEMOTION_LIMIT: Duration = Duration::from_secs(6);
/// A node that has redirected its clients goes on answering for this long, while they fetch the map.
pub const REDIRECT_TIME: Duration = Duration::from_millis(500);
/// A removed node is not coming back, so it gives its clients longer.
const FAREWELL_LIMIT: Duration = Duration::from_secs(10);
const CHECK_INTERVAL: Duration = Duration::from_millis(100);

pub struct Signals {
    terminate: Signal,
    interrupt: Signal,
}

impl Signals {
    pub fn watch() -> io::Result<Self> {
        let terminate = signal(SignalKind::terminate())?;
        Ok(Self { terminate, interrupt: signal(SignalKind::interrupt())? })
    }

    /// Returns when the node may exit. A second signal cuts the handover short.
    pub async fn stop_cleanly<T: Table>(&mut self, admin: &Admin<T>, port: &dyn ClientPort) {
        self.next().await;
        tokio::select! {
            () = hand_over(admin, port) => {}
            () = handover_stalls(admin) => tracing::warn!("the handover did not finish; stopping anyway"),
            () = self.next() => tracing::warn!("stopping at once"),
        }
        if let Some(turns) = admin.storage.turns.get() {
            turns.save_before_exit(&admin.outbox).await;
        }
    }

    /// Goes on redirecting until the clients have left. Some learn of a move in no other way.
    pub async fn see_clients_off(&mut self, port: &dyn ClientPort) {
        let all_have_left = async {
            while port.connections() > 0 {
                sleep(CHECK_INTERVAL).await;
            }
        };
        tokio::select! {
            _ = timeout(FAREWELL_LIMIT, all_have_left) => {}
            () = self.next() => {}
        }
    }

    async fn next(&mut self) {
        tokio::select! {
            _ = self.terminate.recv() => {}
            _ = self.interrupt.recv() => {}
        }
    }
}

async fn hand_over<T: Table>(admin: &Admin<T>, port: &dyn ClientPort) {
    tracing::info!("handing over the actives before stopping");
    if call(&admin.outbox, |_, _| ()).await.is_none() {
        return;
    }
    let mut maps = admin.control.maps();
    let handed_over = async {
        timeout(DEMOTION_LIMIT, await_demotions(admin)).await.ok();
        admin.outbox.send(Message::Input(Input::Stop));
        maps.wait_for(|map| map.may_exit(admin.blank_status.id)).await.is_ok()
    };
    tokio::select! {
        _ = handed_over => redirect_clients(port).await,
        () = leader_is_out_of_reach(admin) => {
            tracing::info!("no handover is possible, since most Raft voters are gone");
        }
    }
}

async fn handover_stalls<T: Table>(admin: &Admin<T>) {
    let maps = admin.control.maps();
    let (mut fewest, mut since) = (usize::MAX, Instant::now());
    while since.elapsed() < HANDOVER_LIMIT {
        let actives = maps.borrow().actives_on(admin.blank_status.id);
        if actives < fewest {
            (fewest, since) = (actives, Instant::now());
        }
        sleep(CHECK_INTERVAL).await;
    }
}

/// A library learns that its keys have moved only by asking this node for one of them.
async fn redirect_clients(port: &dyn ClientPort) {
    while port.has_clients_to_redirect() {
        sleep(CHECK_INTERVAL).await;
    }
    sleep(REDIRECT_TIME).await;
}

async fn leader_is_out_of_reach<T: Table>(admin: &Admin<T>) {
    while may_have_leader(&admin.status(false).await) {
        sleep(CHECK_INTERVAL).await;
    }
}

async fn await_demotions<T: Table>(admin: &Admin<T>) {
    let maps = admin.control.maps();
    while needs_dead_voter_to_restart(&admin.status(false).await, &maps.borrow()) {
        sleep(CHECK_INTERVAL).await;
    }
}

/// A restarted voter must hear from half of the voters, itself aside (F5). If too many are dead for
/// that, the leader demotes them within seconds, but only while this node still votes.
fn needs_dead_voter_to_restart(status: &NodeStatus, map: &Map) -> bool {
    let voters = &status.raft_voters;
    let is_unlinked = |voter| status.links.iter().any(|link| link.peer == voter && !link.up);
    let is_dead = |voter| !map.is_alive(voter) || is_unlinked(voter);
    let others = voters.iter().filter(|&&voter| voter != status.id && !is_dead(voter));
    status.incarnation != 0
        && voters.len() > 2
        && voters.contains(&status.id)
        && others.count() * 2 < voters.len()
}

/// With most voters in reach, an election will end soon.
fn may_have_leader(status: &NodeStatus) -> bool {
    let is_in_reach = |voter: NodeId| {
        voter == status.id || status.links.iter().any(|link| link.peer == voter && link.up)
    };
    status.raft_leader.is_some() || is_majority(&status.raft_voters, is_in_reach)
}
