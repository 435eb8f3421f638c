//! Redis Cluster's mapping of keys to slots.

use crc::{CRC_16_XMODEM, Crc, Table};

pub const SLOT_COUNT: usize = 16_384;

static CRC: Crc<u16, Table<16>> = Crc::<u16, Table<16>>::new(&CRC_16_XMODEM);

/// A key's slot. If the key has a non-empty `{tag}`, only the first one counts.
#[inline]
pub fn key_slot(key: &[u8]) -> u16 {
    CRC.checksum(hash_tag(key).unwrap_or(key)) % SLOT_COUNT as u16
}

#[inline]
fn hash_tag(key: &[u8]) -> Option<&[u8]> {
    let rest = &key[key.iter().position(|&byte| byte == b'{')? + 1..];
    let tag = &rest[..rest.iter().position(|&byte| byte == b'}')?];
    (!tag.is_empty()).then_some(tag)
}
