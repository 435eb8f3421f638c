//! The bytes on a control connection.
//!
//! ```text
//! greeting, from both sides: "BRAIDCTL"  version: u32  cluster id: u128  node id: u32
//! from the side that dialed: length: u32  postcard of its own control address
//! then, any number of:       length: u32  postcard of (call number, request or reply)
//! ```
//! Numbers are little-endian. Only the side that dialed sends requests.

use std::io::{self, ErrorKind};
use std::time::Duration;

use braidstream_config::{ClusterId, Config};
use braidstream_net::{AsyncStream, HANDSHAKE_TIMEOUT};
use braidstream_replication::NodeId;
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::{Instant, timeout};

const MAGIC: [u8; 8] = *b"BRAIDCTL";
const WIRE_VERSION: u32 = 1;
const MAX_MESSAGE_BYTES: usize = 64 << 20;
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(10);

/// Exchanges greetings, and returns the other side's id.
pub async fn greet(stream: &mut AsyncStream, config: &Config) -> io::Result<NodeId> {
    let (version, cluster) = (WIRE_VERSION.to_le_bytes(), config.cluster_id.0.to_le_bytes());
    let greeting = [&MAGIC[..], &version, &cluster, &config.node_id.to_le_bytes()].concat();
    let exchange = async {
        stream.write_all(&greeting).await?;
        stream.flush().await?;
        read_greeting(stream, config.cluster_id).await
    };
    timeout(HANDSHAKE_TIMEOUT, exchange).await?
}

async fn read_greeting(
    stream: &mut (impl AsyncRead + Unpin),
    own_cluster: ClusterId,
) -> io::Result<NodeId> {
    if stream.read_u64_le().await?.to_le_bytes() != MAGIC {
        return Err(invalid("it is not a control port, or only one side uses TLS".into()));
    }
    let version = stream.read_u32_le().await?;
    if version != WIRE_VERSION {
        return Err(invalid(format!(
            "it speaks control protocol {version}, and this build speaks {WIRE_VERSION}"
        )));
    }
    let (cluster, node) = (ClusterId(stream.read_u128_le().await?), stream.read_u32_le().await?);
    if cluster != own_cluster {
        return Err(invalid(format!(
            "it is node {node} of cluster {cluster}, and this is cluster {own_cluster}"
        )));
    }
    Ok(node)
}

pub async fn write(
    writer: &mut (impl AsyncWrite + Unpin),
    message: &impl Serialize,
) -> io::Result<()> {
    let mut bytes = postcard::to_extend(message, vec![0; 4]).map_err(io::Error::other)?;
    let length = bytes.len() as u32 - 4;
    bytes[..4].copy_from_slice(&length.to_le_bytes());
    writer.write_all(&bytes).await?;
    writer.flush().await
}

pub async fn read<T: DeserializeOwned>(reader: &mut (impl AsyncRead + Unpin)) -> io::Result<T> {
    let length = reader.read_u32_le().await? as usize;
    if length > MAX_MESSAGE_BYTES {
        return Err(invalid(format!("it sent {length} bytes; the limit is {MAX_MESSAGE_BYTES}")));
    }
    let mut bytes = vec![0; length];
    reader.read_exact(&mut bytes).await?;
    postcard::from_bytes(&bytes).map_err(|cause| invalid(format!("it sent a bad message: {cause}")))
}

pub fn invalid(reason: String) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, reason)
}

/// Logs why connections end. A misconfigured peer retries many times a second, so warnings are
/// spaced out.
#[derive(Default)]
pub struct Complaints(Mutex<Option<Instant>>);

impl Complaints {
    pub fn note(&self, peer: &str, cause: &io::Error) {
        let mut last = self.0.lock();
        let is_due = last.is_none_or(|last| last.elapsed() > COMPLAINT_INTERVAL);
        if cause.kind() == ErrorKind::InvalidData && is_due {
            *last = Some(Instant::now());
            tracing::warn!(peer, %cause, "refused a control connection");
        } else {
            tracing::debug!(peer, %cause, "a control connection ended");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn refusal(version: u32, cluster: u128) -> String {
        let bytes = [&MAGIC[..], &version.to_le_bytes(), &cluster.to_le_bytes(), &[7, 0, 0, 0]];
        read_greeting(&mut &bytes.concat()[..], ClusterId(1)).await.unwrap_err().to_string()
    }

    #[tokio::test]
    async fn a_peer_from_another_cluster_or_version_is_refused_with_the_reason() {
        assert!(refusal(WIRE_VERSION, 2).await.contains("node 7 of cluster 000"));
        assert!(refusal(WIRE_VERSION + 1, 1).await.contains("control protocol 2"));
    }

    #[tokio::test]
    async fn oversized_and_undecodable_messages_are_errors() {
        for bytes in [&[255; 4][..], &[1, 0, 0, 0, 255]] {
            let error =
                read::<(u64, crate::raft::wire::Request)>(&mut &*bytes).await.err().unwrap();
            assert_eq!(error.kind(), ErrorKind::InvalidData);
        }
    }
}
