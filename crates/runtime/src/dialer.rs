//! Makes the links' connections: accepts them, and dials the members with higher ids.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use braidstream_cluster::Map;
use braidstream_config::Config;
use braidstream_net::links::Connection;
use braidstream_net::{AsyncStream, Transport};
use braidstream_replication::{NodeId, dials};
use tokio::net::TcpListener;
use tokio::sync::{Semaphore, oneshot, watch};

const REDIAL_DELAY: Duration = Duration::from_millis(100);
/// Accepted connections, from members and observers together. Further ones wait.
const MAX_ACCEPTED: usize = 512;

#[derive(Clone)]
pub struct Dialer {
    pub config: Arc<Config>,
    pub transport: Transport,
    /// Passes a connection to the link thread.
    pub hand_over: Arc<dyn Fn(Connection) + Send + Sync>,
}

impl Dialer {
    pub async fn accept(self, listener: TcpListener) {
        let slots = Arc::new(Semaphore::new(MAX_ACCEPTED));
        while let Ok(slot) = Arc::clone(&slots).acquire_owned().await {
            let Ok((socket, address)) = listener.accept().await else {
                tokio::time::sleep(REDIAL_DELAY).await;
                continue;
            };
            let this = self.clone();
            tokio::spawn(async move {
                match this.transport.accept(socket).await {
                    Ok(stream) => this.serve(stream, None).await,
                    Err(error) => tracing::warn!(%address, %error, "refused a link"),
                }
                drop(slot);
            });
        }
    }

    pub async fn dial_members(self, mut maps: watch::Receiver<Map>) {
        let mut dialed = BTreeSet::new();
        loop {
            let map = maps.borrow_and_update().clone();
            for peer in map.members().map(|member| member.info.id) {
                if dials(self.config.node_id, peer) && dialed.insert(peer) {
                    tokio::spawn(self.clone().keep_dialing(peer, maps.clone()));
                }
            }
            if maps.changed().await.is_err() {
                return;
            }
        }
    }

    async fn keep_dialing(self, peer: NodeId, mut maps: watch::Receiver<Map>) {
        let mut last_error = String::new();
        loop {
            let has_run = |map: &Map| map.member(peer).is_some_and(|it| it.incarnation > 0);
            let Ok(map) = maps.wait_for(has_run).await.map(|map| map.clone()) else { return };
            let advertised = &map.member(peer).expect("it has run").info.link_address;
            let address = self.config.link_route(peer, advertised);
            match self.transport.dial(&address).await {
                Ok(stream) => self.serve(stream, Some(peer)).await,
                Err(error) if error.to_string() != last_error => {
                    last_error = error.to_string();
                    tracing::info!(peer, address, %error, "cannot reach a peer; still trying");
                }
                Err(_) => {}
            }
            tokio::time::sleep(REDIAL_DELAY).await;
        }
    }

    /// Hands the connection to the link thread, and waits until that is done with it.
    async fn serve(&self, stream: AsyncStream, dialed: Option<NodeId>) {
        let Ok(stream) = stream.into_mio() else { return };
        let (_on_close, closed) = oneshot::channel();
        (self.hand_over)(Connection { stream, dialed, _on_close });
        closed.await.ok();
    }
}
