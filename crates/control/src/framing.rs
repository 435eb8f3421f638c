//! The messages on a control connection: each is its length, a little-endian u32, and its MessagePack.
//!
//! Fields and variants go by name, so that [later versions](super::wire) can add some.
//!
//! After the [handshake](super::handshake), each is an [`Envelope`]. Only
//! the side that dialed sends requests.

use std::io::{self, ErrorKind};

use serde::Serialize;
use serde::de::{DeserializeOwned, IgnoredAny};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::packing;
use crate::wire::Envelope;

const MAX_MESSAGE_BYTES: usize = 64 << 20;

pub async fn write(
    writer: &mut (impl AsyncWrite + Unpin),
    message: &impl Serialize,
) -> io::Result<()> {
    writer.write_all(&encode(message)?).await?;
    writer.flush().await
}

pub fn encode(message: &impl Serialize) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; 4];
    rmp_serde::encode::write_named(&mut bytes, message).map_err(io::Error::other)?;
    let length = bytes.len() as u32 - 4;
    bytes[..4].copy_from_slice(&length.to_le_bytes());
    Ok(bytes)
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    packing::decode(bytes).map_err(|cause| invalid(format!("it sent a bad message: {cause}")))
}

/// A body that only a later version understands fails its own call, and not the connection.
pub async fn read_envelope<T: DeserializeOwned>(
    reader: &mut (impl AsyncRead + Unpin),
) -> io::Result<Envelope<io::Result<T>>> {
    let bytes = read_bytes(reader, MAX_MESSAGE_BYTES).await?;
    Ok(match decode(&bytes) {
        Ok(Envelope { call, log, heard, told, body }) => {
            Envelope { call, log, heard, told, body: Ok(body) }
        }
        Err(cause) => {
            let Envelope { call, log, heard, told, body: IgnoredAny } = decode(&bytes)?;
            Envelope { call, log, heard, told, body: Err(cause) }
        }
    })
}

pub async fn read<T: DeserializeOwned>(reader: &mut (impl AsyncRead + Unpin)) -> io::Result<T> {
    read_within(reader, MAX_MESSAGE_BYTES).await
}

pub async fn read_within<T: DeserializeOwned>(
    reader: &mut (impl AsyncRead + Unpin),
    max_bytes: usize,
) -> io::Result<T> {
    decode(&read_bytes(reader, max_bytes).await?)
}

async fn read_bytes(
    reader: &mut (impl AsyncRead + Unpin),
    max_bytes: usize,
) -> io::Result<Vec<u8>> {
    let length = reader.read_u32_le().await? as usize;
    if length > max_bytes {
        return Err(invalid(format!("it sent {length} bytes; the limit is {max_bytes}")));
    }
    let mut bytes = vec![0; length];
    reader.read_exact(&mut bytes).await?;
    Ok(bytes)
}

pub fn invalid(reason: String) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, reason)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn oversized_and_undecodable_messages_are_errors() {
        // An unknown field that is an array within 100,000 others.
        let deep = [&100_004_u32.to_le_bytes()[..], b"\x81\xa1?", &[0x91; 100_000], &[0]].concat();
        for bytes in [&[255; 4][..], &[1, 0, 0, 0, 255], &deep] {
            let error = read_envelope::<crate::wire::Request>(&mut &*bytes).await.err().unwrap();
            assert_eq!(error.kind(), ErrorKind::InvalidData);
        }
    }
}
