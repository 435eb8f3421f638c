//! One scan of a primary's keys, which its threads share.

use std::collections::HashSet;
use std::hash::BuildHasher;

use anyhow::Result;

use super::headroom::PIPELINE_BYTES;
use crate::valkey::Server;

/// The first step is small, since nothing tells yet how long the names are.
const FIRST_PAGE_KEYS: usize = 16;
const PAGE_KEYS: usize = 1000;

pub struct Listing {
    /// `None` once it is over.
    cursor: Option<String>,
    longest_name: Option<usize>,
    /// Hashes of the names, since a server whose table shrinks lists some of them again.
    seen: HashSet<u64>,
    pub repeats: u64,
}

impl Listing {
    pub fn new() -> Self {
        Self { cursor: Some("0".into()), longest_name: None, seen: HashSet::new(), repeats: 0 }
    }

    /// `None` if the scan was over.
    pub fn next_page(&mut self, server: &mut Server) -> Result<Option<Vec<Vec<u8>>>> {
        let Some(start) = self.cursor.take() else { return Ok(None) };
        let count = self.longest_name.map_or(FIRST_PAGE_KEYS, |it| PIPELINE_BYTES / 2 / it.max(1));
        let count = count.clamp(1, PAGE_KEYS).to_string();
        server.queue(&[b"SCAN", start.as_bytes(), b"COUNT", count.as_bytes()]);
        let keys;
        (self.cursor, keys) = server.page()?;
        for key in &keys {
            self.longest_name = self.longest_name.max(Some(key.len()));
            self.repeats += u64::from(!self.seen.insert(self.seen.hasher().hash_one(key)));
        }
        Ok(Some(keys))
    }

    pub fn stop(&mut self) {
        self.cursor = None;
    }

    pub fn distinct_keys(&self) -> u64 {
        self.seen.len() as u64
    }
}
