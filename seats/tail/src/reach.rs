//! Reaches the cluster: asks for its map, and dials its members.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use braidstream_admin::Admin;
use braidstream_cluster::Map;
use braidstream_net::Transport;
use braidstream_net::links::Connection;
use braidstream_replication::NodeId;
use crossbeam_channel::{RecvTimeoutError, Sender};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

use crate::follower::{Message, Outbox};

/// Even with every stream open, an active may have been replaced without knowing it.
const MAP_INTERVAL: Duration = Duration::from_secs(1);
/// The least time between two requests for the map, or two dials of one node.
const RETRY_DELAY: Duration = Duration::from_millis(100);

pub struct Reach {
    transport: Transport,
    outbox: Outbox,
    runtime: Runtime,
    /// A task lasts as long as its connection.
    dials: BTreeMap<NodeId, JoinHandle<()>>,
    map_wanted: Sender<()>,
    is_in_doubt: Arc<AtomicBool>,
}

impl Reach {
    pub fn new(admin: Admin, transport: Transport, outbox: Outbox) -> io::Result<Self> {
        let (map_wanted, wishes) = crossbeam_channel::bounded(1);
        let (maps, certificates) = (outbox.clone(), transport.clone());
        let is_in_doubt = Arc::new(AtomicBool::new(false));
        let doubt = Arc::clone(&is_in_doubt);
        std::thread::Builder::new().name("tail-map".into()).spawn(move || {
            let mut last_failure = None;
            loop {
                let is_fresh = doubt.swap(false, Relaxed);
                let status = if is_fresh {
                    admin.status_afresh()
                } else {
                    admin.status_of_the_living(false)
                };
                maps.send(match status {
                    Ok(status) => Message::Status { status: Box::new(status), is_fresh },
                    Err(error) => Message::NoStatus(format!("{error:#}")),
                });
                let failure = certificates.reload().err().map(|error| error.to_string());
                if failure.is_some() && failure != last_failure {
                    tracing::warn!(failure, "cannot reload; keeping the old certificate");
                }
                last_failure = failure;
                std::thread::sleep(RETRY_DELAY);
                if wishes.recv_timeout(MAP_INTERVAL) == Err(RecvTimeoutError::Disconnected) {
                    return;
                }
            }
        })?;
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        Ok(Self { transport, outbox, runtime, dials: BTreeMap::new(), map_wanted, is_in_doubt })
    }

    pub fn ask_for_map(&self) {
        // A full queue has asked already.
        self.map_wanted.try_send(()).ok();
    }

    /// Asks the nodes for their map and their copies, as if it had never met them.
    pub fn ask_afresh(&self) {
        self.is_in_doubt.store(true, Relaxed);
        self.ask_for_map();
    }

    /// Dials the live members that have no connection.
    pub fn dial_members(&mut self, map: &Map) {
        self.dials.retain(|_, task| !task.is_finished());
        for member in map.members().filter(|member| member.state.is_alive()) {
            self.dials.entry(member.info.id).or_insert_with(|| {
                let (transport, outbox) = (self.transport.clone(), self.outbox.clone());
                let address = member.info.link_address.clone();
                self.runtime.spawn(connect(transport, outbox, member.info.id, address))
            });
        }
    }
}

async fn connect(transport: Transport, outbox: Outbox, node: NodeId, address: String) {
    let stream = transport.dial(&address).await;
    match stream.and_then(|it| it.holder().check_claim(node).and_then(|()| it.into_mio())) {
        Ok(stream) => {
            let (_on_close, closed) = oneshot::channel();
            outbox.send(Message::Connected(Connection { stream, dialed: Some(node), _on_close }));
            closed.await.ok();
        }
        Err(error) => outbox.send(Message::Trouble(format!("cannot reach {address}: {error}"))),
    }
    tokio::time::sleep(RETRY_DELAY).await;
}
