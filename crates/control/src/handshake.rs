//! How a control connection begins.
//!
//! ```text
//! from both sides:   "BRAIDCTL"  version: u32  cluster id: u128  an `Introduction`
//! from the acceptor: its verdict, `Result<(), Denial>`, unless the connection is only a probe
//! ```
//! Numbers are little-endian, and the rest are [messages](super::framing).

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use braidstream_cluster::{NodeInfo, Provenance};
use braidstream_config::ClusterId;
use braidstream_replication::{Incarnation, NodeId};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};

use crate::framing::{self, invalid};
use crate::guard::RunId;
use crate::host::Connection;
use crate::roster::Roster;
use crate::standing::Standing;

const MAGIC: [u8; 8] = *b"BRAIDCTL";
/// Nodes with different numbers here refuse each other.
const PROTOCOL: u32 = 6;
/// Room for the addresses of a thousand members.
pub const MAX_INTRODUCTION_BYTES: usize = 1 << 20;

/// Who a process says it is.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Introduction {
    /// From its config.
    pub info: NodeInfo,
    pub run: RunId,
    /// The name of the state machine that it runs.
    pub application: String,
    /// The latest that it knows. Version 0.6.0 knows 1, and does not say.
    #[serde(default)]
    pub cluster_version: u32,
    /// 0 until it has registered.
    pub incarnation: Incarnation,
    pub standing: Standing,
    pub roster: Arc<Roster>,
    /// That of its data folder.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub provenance: Option<Provenance>,
    /// Its Raft file has heard of runs that the provenance does not account for.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_unaccounted_runs: bool,
    /// The most committed moves and removals that a peer has shown it. Its roster may lack them.
    #[serde(default)]
    pub heard_departures: u64,
    /// The control addresses at which its cluster has left nodes behind.
    #[serde(default)]
    pub abandoned: BTreeSet<(NodeId, String)>,
    /// An earlier release last ran its data folder at other addresses.
    pub has_run_elsewhere: bool,
    /// The dialer only wants to exchange introductions.
    pub is_probe: bool,
}

impl Introduction {
    pub fn id(&self) -> NodeId {
        self.info.id
    }
}

/// Why two processes do not admit each other (N2).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Denial {
    #[error(
        "it runs the application {theirs:?}, and this node runs {own:?}; start the cluster's own \
         program on the wrong one, with an empty `data_dir`"
    )]
    OtherApplication { theirs: String, own: String },
    #[error(
        "their data folders have different lineages, so they were founded separately or parted at \
         a `recover`; start the node that does not belong with an empty `data_dir`"
    )]
    OtherLineage,
    #[error("node {0} is fenced, or in the middle of a `recover`")]
    Suspended(NodeId),
    #[error(
        "node {node} is recorded at {recorded}, and its config has other addresses; \
         if it has moved, run `braidstream move`"
    )]
    Misplaced { node: NodeId, recorded: String },
    #[error(
        "an earlier release ran the data folder of node {0} at other addresses, so it may be from \
         a copy of the cluster; start that node with an empty `data_dir`"
    )]
    RanElsewhere(NodeId),
    #[error("node {0} is not a member")]
    NotAMember(NodeId),
    #[error("node {0} was removed from the cluster; `braidstream init --add` writes a new node")]
    Removed(NodeId),
    #[error("another process, at {address}, still runs as node {node}")]
    NameInUse { node: NodeId, address: String },
    #[error("one of the two cannot be reached at {0}, which its own config gives as its address")]
    Unreachable(String),
    #[error("a newer process has registered as the same node")]
    Superseded,
    #[error(
        "node {0} has run with old snapshots, from before the cluster moved or removed a node; \
         switch it off if the cluster has left its address, or else start it with an empty `data_dir`"
    )]
    Forked(NodeId),
    #[error("neither of them has heard from the cluster since it moved or removed a node")]
    BothBehind,
    #[error("node {0} runs a version from before the cluster's upgrade")]
    EarlierVersion(NodeId),
    #[error("node {0} has missed a move or removal, and first drops the end of its Raft log")]
    Rewinding(NodeId),
}

impl From<Denial> for io::Error {
    fn from(denial: Denial) -> Self {
        Self::new(io::ErrorKind::InvalidData, denial)
    }
}

#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("it speaks control protocol {0}, and this build speaks {PROTOCOL}")]
pub struct OtherProtocol(u32);

pub async fn write(
    stream: &mut Connection,
    cluster: ClusterId,
    own: &Introduction,
) -> io::Result<()> {
    let header = [&MAGIC[..], &PROTOCOL.to_le_bytes(), &cluster.0.to_le_bytes()];
    stream.write_all(&header.concat()).await?;
    framing::write(stream, own).await
}

/// Reads what follows the header.
pub async fn read_introduction(stream: &mut Connection) -> io::Result<Introduction> {
    let peer: Introduction = framing::read_within(stream, MAX_INTRODUCTION_BYTES).await?;
    stream.holder().check_claim(peer.id())?;
    Ok(peer)
}

pub async fn read_header(
    stream: &mut (impl AsyncRead + Unpin),
    own_cluster: ClusterId,
) -> io::Result<()> {
    if stream.read_u64_le().await?.to_le_bytes() != MAGIC {
        return Err(invalid("it is not a control port, or only one side uses TLS".into()));
    }
    let version = stream.read_u32_le().await?;
    if version != PROTOCOL {
        return Err(io::Error::new(io::ErrorKind::InvalidData, OtherProtocol(version)));
    }
    let cluster = ClusterId(stream.read_u128_le().await?);
    if cluster != own_cluster {
        return Err(invalid(format!(
            "it belongs to cluster {cluster}, and this is cluster {own_cluster}"
        )));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn refusal(version: u32, cluster: u128) -> String {
        let bytes = [&MAGIC[..], &version.to_le_bytes(), &cluster.to_le_bytes()];
        read_header(&mut &bytes.concat()[..], ClusterId(1)).await.unwrap_err().to_string()
    }

    #[tokio::test]
    async fn a_peer_from_another_cluster_or_version_is_refused_with_the_reason() {
        assert!(refusal(PROTOCOL, 2).await.contains("belongs to cluster 000"));
        assert!(refusal(1, 1).await.contains("control protocol 1"));
        assert!(refusal(99, 1).await.contains("control protocol 99"));
    }
}
