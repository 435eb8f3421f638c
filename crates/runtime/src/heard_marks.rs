//! Keeps how far each peer's log had got, so that this node can show a peer's old disk even after
//! every machine has rebooted (rule F10).

use std::path::{Path, PathBuf};
use std::time::Duration;

use braidstream_control::Control;
use braidstream_net::mailbox::Outbox;
use braidstream_node::Table;
use braidstream_replication::HeardMarks;

use crate::link_thread::{Message, call};

const FILE: &str = "peers.json";
const SAVE_INTERVAL: Duration = Duration::from_secs(1);
const SHARE_INTERVAL: Duration = Duration::from_millis(100);

/// A node that has lost the file can only accuse nobody.
pub fn load(data_dir: &Path) -> HeardMarks {
    let text = std::fs::read(data_dir.join(FILE)).unwrap_or_default();
    serde_json::from_slice(&text).unwrap_or_default()
}

/// A save that fails is tried again. The log's own writes show whether the disk is broken.
pub async fn keep_saved<T: Table>(
    data_dir: PathBuf,
    mut saved: HeardMarks,
    link: Outbox<Message<T>>,
) {
    loop {
        tokio::time::sleep(SAVE_INTERVAL).await;
        let Some(heard) = latest(&link).await.filter(|it| *it != saved) else { continue };
        let text = serde_json::to_vec(&heard).expect("they are plain data");
        let path = data_dir.join(FILE);
        let saving = tokio::task::spawn_blocking(move || braidstream_durable::write(&path, text));
        if matches!(saving.await, Ok(Ok(()))) {
            saved = heard;
        }
    }
}

/// A node that lacks links, as a starting voter does, gets its marks through the control plane.
pub async fn keep_shared<T: Table>(control: Control, link: Outbox<Message<T>>) {
    loop {
        tokio::time::sleep(SHARE_INTERVAL).await;
        if let Some(heard) = latest(&link).await {
            control.set_heard_marks(heard);
            for mark in control.take_relayed_marks() {
                call(&link, move |node, _| node.handle_relayed_mark(mark)).await;
            }
        }
    }
}

async fn latest<T: Table>(link: &Outbox<Message<T>>) -> Option<HeardMarks> {
    call(link, |node, _| node.replicator().heard_marks().clone()).await
}
