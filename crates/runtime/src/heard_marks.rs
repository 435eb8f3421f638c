//! Keeps how far each peer's log had got, so that this node can show a peer's old disk even after
//! every machine has rebooted (rule F10).

use std::path::{Path, PathBuf};
use std::time::Duration;

use braidstream_control::Control;
use braidstream_net::mailbox::Outbox;
use braidstream_node::Table;
use braidstream_replication::HeardMarks;
use serde::{Deserialize, Serialize};

use crate::link_thread::{Message, call};

const FILE: &str = "peers.json";
const SAVE_INTERVAL: Duration = Duration::from_secs(1);

/// A mark can stop its node, or have its copies count as lost. So a damaged one must not be believed.
#[derive(Serialize, Deserialize)]
struct Saved {
    marks: HeardMarks,
    checksum: u32,
}

/// A node that has lost the file can only accuse nobody. That of 0.7.0 has no checksum, and counts as lost.
pub fn load(data_dir: &Path) -> HeardMarks {
    decode(&std::fs::read(data_dir.join(FILE)).unwrap_or_default()).unwrap_or_default()
}

fn checksum(marks: &HeardMarks) -> u32 {
    crc_fast::crc32_iscsi(&serde_json::to_vec(marks).expect("they are plain data"))
}

fn encode(marks: &HeardMarks) -> Vec<u8> {
    let saved = Saved { marks: marks.clone(), checksum: checksum(marks) };
    serde_json::to_vec(&saved).expect("they are plain data")
}

fn decode(text: &[u8]) -> Option<HeardMarks> {
    let saved: Saved = serde_json::from_slice(text).ok()?;
    (saved.checksum == checksum(&saved.marks)).then_some(saved.marks)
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
        let (path, text) = (data_dir.join(FILE), encode(&heard));
        let saving = tokio::task::spawn_blocking(move || braidstream_durable::write(&path, text));
        if matches!(saving.await, Ok(Ok(()))) {
            saved = heard;
        }
    }
}

/// A node that lacks links gets its marks from the Raft leader, which repeats them until they are checked.
pub async fn take_relayed<T: Table>(control: Control, link: Outbox<Message<T>>) {
    loop {
        let marks = control.relayed_marks().await;
        call(&link, move |node, _| node.handle_relayed_marks(marks)).await;
    }
}

async fn latest<T: Table>(link: &Outbox<Message<T>>) -> Option<HeardMarks> {
    call(link, |node, _| node.replicator().heard_marks().clone()).await
}

#[cfg(test)]
mod tests {
    use braidstream_replication::wire::LogMark;

    use super::*;

    #[test]
    fn no_flipped_bit_and_no_file_without_a_checksum_is_believed() {
        let marks = HeardMarks::from([(1, LogMark { incarnation: 12, position: 3456 })]);
        let text = encode(&marks);
        assert_eq!(decode(&text), Some(marks));
        for bit in 0..8 * text.len() {
            let mut damaged = text.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(decode(&damaged), None, "bit {bit}");
        }
        assert_eq!(decode(br#"{"1":{"incarnation":12,"position":3456}}"#), None);
    }
}
