//! The encoding of the Raft file: MessagePack with named fields, compressed with Zstandard.
//!
//! Names let a later release add a field with a default, and need no migration. They repeat for
//! every partition, which the compression undoes.

use std::io::{self, BufReader, Read};

use serde::de::{self, DeserializeOwned};
use serde::{Deserialize, Deserializer, Serialize, Serializer, ser};

const LEVEL: i32 = 1;
const MAX_UNPACKED_BYTES: u64 = 1 << 30;
/// Skipping an unknown field takes stack for each level of it.
const MAX_DEPTH: usize = 64;

pub fn pack(value: &impl Serialize) -> io::Result<Vec<u8>> {
    zstd::bulk::compress(&rmp_serde::to_vec_named(value).map_err(io::Error::other)?, LEVEL)
}

pub fn unpack<T: DeserializeOwned>(packed: &[u8]) -> io::Result<T> {
    let mut bytes = Vec::new();
    zstd::Decoder::with_buffer(packed)?.take(MAX_UNPACKED_BYTES).read_to_end(&mut bytes)?;
    decode(&bytes).map_err(io::Error::other)
}

/// For this node's own file, which 0.8.0 may have filled with gigabytes of refused changes. It
/// holds only one of those at a time.
pub fn unpack_own<T: DeserializeOwned>(packed: &[u8]) -> io::Result<T> {
    let mut decoder =
        rmp_serde::Deserializer::new(BufReader::new(zstd::Decoder::with_buffer(packed)?));
    decoder.set_max_depth(MAX_DEPTH);
    T::deserialize(&mut decoder).map_err(io::Error::other)
}

/// Reads plain MessagePack.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, rmp_serde::decode::Error> {
    let mut decoder = rmp_serde::Deserializer::from_read_ref(bytes);
    decoder.set_max_depth(MAX_DEPTH);
    T::deserialize(&mut decoder)
}

/// Keeps a map whole and small inside the JSON of an admin request.
pub fn serialize<S: Serializer>(value: &impl Serialize, to: S) -> Result<S::Ok, S::Error> {
    pack(value).map_err(ser::Error::custom)?.serialize(to)
}

pub fn deserialize<'de, D: Deserializer<'de>, T: DeserializeOwned>(from: D) -> Result<T, D::Error> {
    unpack(&Vec::deserialize(from)?).map_err(de::Error::custom)
}
