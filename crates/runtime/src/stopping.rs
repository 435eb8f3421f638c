//! A clean stop: on SIGTERM or SIGINT, the actives are handed over first.

use std::io;
use std::time::Duration;

use braidstream_cluster::raft::Control;
use braidstream_config::Config;
use braidstream_net::mailbox::Outbox;
use braidstream_node::{Input, Table};
use tokio::signal::unix::{Signal, SignalKind, signal};

use crate::link_thread::{Message, call};

/// A stopping node waits this long for its actives to be handed over, which needs a Raft leader.
const HANDOVER_LIMIT: Duration = Duration::from_secs(20);
/// It then goes on answering for this long, so that busy clients hear of the new actives.
const REDIRECT_TIME: Duration = Duration::from_millis(500);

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
    pub async fn stop_cleanly<T: Table>(
        mut self,
        config: &Config,
        control: &Control,
        outbox: &Outbox<Message<T>>,
    ) {
        self.next().await;
        tokio::select! {
            () = hand_over(config, control, outbox) => {}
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

async fn hand_over<T: Table>(config: &Config, control: &Control, outbox: &Outbox<Message<T>>) {
    tracing::info!("handing over the actives before stopping");
    if call(outbox, |_, _| ()).await.is_none() {
        return;
    }
    outbox.send(Message::Input(Input::Stop));
    let mut maps = control.maps();
    let handed_over = async { maps.wait_for(|map| map.may_exit(config.node_id)).await.is_ok() };
    match tokio::time::timeout(HANDOVER_LIMIT, handed_over).await {
        Ok(_) => tokio::time::sleep(REDIRECT_TIME).await,
        Err(_) => tracing::warn!("the handover did not finish; stopping anyway"),
    }
}
