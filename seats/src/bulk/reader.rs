//! Reads whole keys of any size, partition by partition, through failovers and moves.

use anyhow::{Context, Result};
use braidstream_runtime::admin::Admin;

use super::pipeline::Pipeline;
use super::run::fence_keys;
use crate::rdb::{self, BackLength};
use crate::resp::{OwnedReply, Value};
use crate::table::Kind;

/// So many keys' first pages, of up to 8 MiB each, are in memory at once.
const KEYS_AT_ONCE: usize = 64;
const MALFORMED: &str = "a node gave a malformed reply; use the program of its own release";

pub struct DumpedKey {
    /// With its database's prefix.
    pub key: Vec<u8>,
    /// In Unix milliseconds.
    pub expires_at: Option<i64>,
    /// For `RESTORE`.
    pub payload: Vec<u8>,
    /// For a server that writes [`BackLength::Wide`], if that is not the same.
    pub wide_payload: Option<Vec<u8>>,
}

pub struct BulkReader<'a>(Pipeline<'a>);

/// What each partition is asked by.
pub fn partition_keys(admin: &Admin) -> Result<Vec<String>> {
    Ok(fence_keys(admin.status()?.partitions))
}

impl<'a> BulkReader<'a> {
    pub fn new(admin: &'a Admin) -> Self {
        Self(Pipeline::new(admin))
    }

    /// Gives every key that is in the partition all along, and perhaps some more than once.
    pub fn read_partition(
        &mut self,
        partition_key: &str,
        mut take: impl FnMut(Vec<DumpedKey>) -> Result<()>,
    ) -> Result<()> {
        let mut cursor = b"0".to_vec();
        loop {
            let page = self.0.call(&[b"BULKSCAN", partition_key.as_bytes(), &cursor])?;
            let Some([Value::Bulk(next), Value::Array(keys)]) = page.as_array() else {
                anyhow::bail!(MALFORMED);
            };
            let keys = keys.iter().map(OwnedReply::as_bytes).collect::<Option<Vec<_>>>();
            for keys in keys.context(MALFORMED)?.chunks(KEYS_AT_ONCE) {
                keys.iter().for_each(|key| self.0.push(&[b"BULKGET", key, b""]));
                let whole =
                    keys.iter().zip(self.0.send()?).map(|(key, page)| self.finish(key, page));
                take(whole.filter_map(Result::transpose).collect::<Result<_>>()?)?;
            }
            if next == b"0" {
                return Ok(());
            }
            cursor.clone_from(next);
        }
    }

    /// `None` if the key has expired.
    fn finish(&mut self, key: &[u8], first: OwnedReply) -> Result<Option<DumpedKey>> {
        let mut pages = vec![first];
        while let Some([.., Value::Bulk(next), Value::Array(words)]) =
            pages[pages.len() - 1].as_array()
            && let Some((&end, start)) = next.split_last()
        {
            let [.., Value::Bulk(name), _, _] = &words[..] else { anyhow::bail!(MALFORMED) };
            pages.push(self.0.call(&[b"BULKGET", key, &[start, name, &[end]].concat()])?);
        }
        let Some([kind, expiry, ..]) = pages[pages.len() - 1].as_array() else { return Ok(None) };
        let time = |reply: &OwnedReply| reply.as_integer().filter(|&it| it >= 0);
        let triples = pages.iter().filter_map(|page| page.as_array()?.last()?.as_array());
        let elements = triples.flat_map(|words| words.as_chunks().0);
        let elements = elements
            .map(|[name, value, end]| Some((name.as_bytes()?, value.as_bytes()?, time(end))));
        let elements = elements.collect::<Option<Vec<_>>>().context(MALFORMED)?;
        let kind = kind.as_bytes().and_then(Kind::from_name);
        let payload = match kind {
            Some(kind) => rdb::dump_in(BackLength::Narrow, kind, &elements),
            None => rdb::dump_string(elements.first().context(MALFORMED)?.1),
        };
        let may_differ = kind == Some(Kind::Stream)
            && elements.iter().any(|it| it.1.len() >= BackLength::FIRST_DISPUTED_BYTES);
        let wide_payload = may_differ
            .then(|| rdb::dump_in(BackLength::Wide, Kind::Stream, &elements))
            .filter(|wide| *wide != payload);
        Ok(Some(DumpedKey { key: key.into(), expires_at: time(expiry), payload, wide_payload }))
    }
}
