//! Keeps the [`Absence`] on disk, so that after a reboot this node follows no clock that has lost time.

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::time::Duration;

use braidstream_node::{Absence, ClusterClock};
use braidstream_replication::NodeId;
use serde::{Deserialize, Serialize};

use super::turns::overwrite;

const FILE: &str = "absent.json";
/// A clock that has lost less than this and the outage goes unnoticed.
const SAVE_INTERVAL: Duration = Duration::from_millis(500);

#[derive(PartialEq, Serialize, Deserialize)]
struct Saved {
    nodes: Vec<NodeId>,
    passed: i64,
    checksum: u32,
}

impl From<Absence> for Saved {
    fn from(Absence { nodes, passed }: Absence) -> Self {
        let fields = serde_json::to_vec(&(&nodes, passed)).expect("they are plain data");
        Self { nodes, passed, checksum: crc_fast::crc32_iscsi(&fields) }
    }
}

/// A node that has lost the file doubts no clock, and so ends no hold early.
pub fn load(data_dir: &Path) -> Absence {
    decode(&std::fs::read(data_dir.join(FILE)).unwrap_or_default()).unwrap_or_default()
}

fn decode(text: &[u8]) -> Option<Absence> {
    let saved: Saved = serde_json::from_slice(text).ok()?;
    let absence = Absence { nodes: saved.nodes.clone(), passed: saved.passed };
    (saved == absence.clone().into()).then_some(absence)
}

/// It writes nothing while all members are in touch. The log's own writes show whether the disk is broken.
pub async fn keep_saved(data_dir: PathBuf, clock: ClusterClock) -> Infallible {
    let mut saved = clock.absence();
    loop {
        tokio::time::sleep(SAVE_INTERVAL).await;
        let (absence, path) = (clock.absence(), data_dir.join(FILE));
        if absence == saved {
            continue;
        }
        let text = serde_json::to_vec(&Saved::from(absence.clone())).expect("it is plain data");
        if let Ok(Ok(())) = tokio::task::spawn_blocking(move || overwrite(&path, text)).await {
            saved = absence;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_flipped_bit_is_believed() {
        let absence = Absence { nodes: vec![1, 4], passed: 1_800_000_000_000 };
        let text = serde_json::to_vec(&Saved::from(absence.clone())).unwrap();
        assert_eq!(decode(&text), Some(absence));
        for bit in 0..8 * text.len() {
            let mut damaged = text.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(decode(&damaged), None, "bit {bit}");
        }
    }
}
