//! The messages on a control connection: each is its length, a little-endian u32, and its postcard.
//!
//! After the [handshake](super::handshake), each is an [`Envelope`](super::wire::Envelope). Only
//! the side that dialed sends requests.

use std::io::{self, ErrorKind};

use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

const MAX_MESSAGE_BYTES: usize = 64 << 20;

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
    read_within(reader, MAX_MESSAGE_BYTES).await
}

pub async fn read_within<T: DeserializeOwned>(
    reader: &mut (impl AsyncRead + Unpin),
    max_bytes: usize,
) -> io::Result<T> {
    let length = reader.read_u32_le().await? as usize;
    if length > max_bytes {
        return Err(invalid(format!("it sent {length} bytes; the limit is {max_bytes}")));
    }
    let mut bytes = vec![0; length];
    reader.read_exact(&mut bytes).await?;
    postcard::from_bytes(&bytes).map_err(|cause| invalid(format!("it sent a bad message: {cause}")))
}

pub fn invalid(reason: String) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, reason)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn oversized_and_undecodable_messages_are_errors() {
        for bytes in [&[255; 4][..], &[1, 0, 0, 0, 255]] {
            let error =
                read::<(u64, crate::raft::wire::Request)>(&mut &*bytes).await.err().unwrap();
            assert_eq!(error.kind(), ErrorKind::InvalidData);
        }
    }
}
