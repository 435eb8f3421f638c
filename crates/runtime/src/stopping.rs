//! A clean stop: on SIGTERM or SIGINT, the actives are handed over first.

use std::io;
use std::time::Duration;

use braidstream_node::{Input, Table};
use braidstream_replication::NodeId;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::time::sleep;

use crate::admin::NodeStatus;
use crate::admin_server::Admin;
use crate::shard_thread::Message;

/// A stopping node waits this long for its actives to be handed over, which needs a Raft leader.
const HANDOVER_LIMIT: Duration = Duration::from_secs(20);
/// It then goes on answering for this long, so that busy clients hear of the new actives.
const REDIRECT_TIME: Duration = Duration::from_millis(500);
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
    pub async fn stop_cleanly<T: Table>(mut self, admin: &Admin<T>) {
        self.next().await;
        tokio::select! {
            () = hand_over(admin) => {}
            () = sleep(HANDOVER_LIMIT) => tracing::warn!("the handover did not finish; stopping anyway"),
            () = self.next() => tracing::warn!("stopping at once"),
        }
    }

    async fn next(&mut self) {
        tokio::select! {
            _ = self.terminate.recv() => {}
            _ = self.interrupt.recv() => {}
        }
    }
}

async fn hand_over<T: Table>(admin: &Admin<T>) {
    tracing::info!("handing over the actives before stopping");
    if admin.shards.call(0, |_, _| ()).await.is_none() {
        return;
    }
    admin.shards.send_all(|| Message::Input(Input::Stop));
    let mut maps = admin.control.maps();
    let handed_over =
        async { maps.wait_for(|map| map.may_exit(admin.blank_status.id)).await.is_ok() };
    tokio::select! {
        _ = handed_over => sleep(REDIRECT_TIME).await,
        () = leader_is_out_of_reach(admin) => {
            tracing::info!("no handover is possible, since most Raft voters are gone");
        }
    }
}

async fn leader_is_out_of_reach<T: Table>(admin: &Admin<T>) {
    while may_have_leader(&admin.status(false).await) {
        sleep(CHECK_INTERVAL).await;
    }
}

/// With most voters in reach, an election will end soon.
fn may_have_leader(status: &NodeStatus) -> bool {
    let is_in_reach = |&&voter: &&NodeId| {
        voter == status.id || status.links.iter().any(|link| link.peer == voter && link.up)
    };
    let voters = &status.raft_voters;
    status.raft_leader.is_some() || voters.iter().filter(is_in_reach).count() > voters.len() / 2
}
