//! Seats that were sold before the run, so that the nodes can have more data than memory. A thread reads
//! them at random throughout.
//!
//! Some were held first, beside others that nobody buys or reads. Those holds come due on disk, among the faults.

use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use braidstream_bench::client::Client;
use braidstream_seats::port::partition_of;
use braidstream_seats::resp::{OwnedReply, Value, key_slot};
use rand::distr::{Alphanumeric, SampleString};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::keys::refusal;
use super::probe::PROBE_INTERVAL;
use super::{HEALING_TIME, Run, join, show};
use crate::history::Note;

const TIMEOUT: Duration = Duration::from_secs(2);
const SEATS_PER_ROW: usize = 100;
/// About what a node counts for a row's keys and values.
const ROW_BYTES: u64 = 21_000;
const WRITERS: usize = 8;
const PAUSE: Duration = Duration::from_millis(2);
/// Of a row's holds, half are bought.
const HOLDS_PER_ROW: usize = 20;
const HOLD_SCRIPT: &str = "for i, key in ipairs(KEYS) do \
    redis.call('SET', key, 'held', 'NX', 'PX', 5000 + (ARGV[1] + i) * 7919 % 25000) end";

impl Run {
    pub(super) fn fill_archive(&self, bytes: u64) -> Result<()> {
        self.write_rows(bytes, "EVAL", |row| {
            let bought = seats_of(row).take(HOLDS_PER_ROW / 2).map(|(key, _)| key);
            let keys = bought.chain(abandoned_of(row));
            let script = [HOLD_SCRIPT.into(), HOLDS_PER_ROW.to_string()];
            script.into_iter().chain(keys).chain([row.to_string()]).collect()
        })?;
        self.write_rows(bytes, "MSET", |row| seats_of(row).flat_map(<[_; 2]>::from).collect())
    }

    fn write_rows(&self, bytes: u64, name: &str, words_of: fn(u64) -> Vec<String>) -> Result<()> {
        let write_share = |first| {
            let mut client = self.client(TIMEOUT);
            (first..bytes / ROW_BYTES).step_by(WRITERS).try_for_each(|row| {
                match self.ask_until_answered(&mut client, name, words_of(row)) {
                    Some(Value::Error(text)) => bail!("{}", text.escape_ascii()),
                    Some(_) => Ok(()),
                    None => bail!("the cluster does not take the sold seats"),
                }
            })
        };
        std::thread::scope(|scope| {
            let writers = (0..WRITERS as u64).map(|first| scope.spawn(move || write_share(first)));
            Vec::from_iter(writers).into_iter().try_for_each(join)
        })
    }

    /// Reads rows at random while the load runs, and then all of them.
    pub(super) fn keep_reading_archive(&self, bytes: u64) -> Result<()> {
        let (mut client, rows) = (self.client(TIMEOUT), 0..bytes / ROW_BYTES);
        let mut at_random = std::iter::from_fn(|| {
            std::thread::sleep(PAUSE);
            let goes_on = !rows.is_empty() && !self.is_load_stopped() && !self.is_over();
            goes_on.then(|| rand::random_range(rows.clone()))
        });
        let mut check_row = |row| {
            let (keys, buyers): (Vec<_>, Vec<_>) = seats_of(row).unzip();
            let buyers =
                Value::Array(buyers.into_iter().map(|it| Value::Bulk(it.into())).collect());
            let reply = self.ask_until_answered(&mut client, "MGET", keys);
            let shown = || reply.as_ref().map_or("nothing".into(), show);
            (reply != Some(buyers)).then(|| format!("sold row {row} was read as {}", shown()))
        };
        let failure = at_random
            .find_map(&mut check_row)
            .or_else(|| self.await_expiries(rows.clone()))
            .or_else(|| rows.clone().find_map(check_row));
        failure.map_or(Ok(()), |text| self.history.note(&Note::Failure(text)))
    }

    /// Says what is wrong, if a hold stays. It asks replicas, since a read at the active would delete the hold.
    fn await_expiries(&self, rows: Range<u64>) -> Option<String> {
        let (mut client, began) = (self.client(TIMEOUT), Instant::now());
        for row in rows {
            let keys = Vec::from_iter(abandoned_of(row));
            let words = Vec::from_iter(["EXISTS"].into_iter().chain(keys.iter().map(|it| &it[..])));
            let slot = key_slot(keys[0].as_bytes());
            let partition = usize::from(partition_of(slot, self.keys.partitions()));
            let mut is_gone_at = |node| {
                let node = self.routes.nodes.name(node);
                client.call(&node, &["READONLY", "STALE"]).is_ok()
                    && matches!(client.call(&node, &words), Ok(Value::Integer(0)))
            };
            while !self.routes.copies()[partition].iter().copied().skip(1).any(&mut is_gone_at) {
                if began.elapsed() > HEALING_TIME {
                    return Some(format!("nothing has deleted the overdue holds of row {row}"));
                }
                std::thread::sleep(PROBE_INTERVAL);
            }
        }
        None
    }

    fn ask_until_answered(
        &self,
        client: &mut Client,
        name: &str,
        mut words: Vec<String>,
    ) -> Option<OwnedReply> {
        words.insert(0, name.into());
        let began = Instant::now();
        while began.elapsed() < HEALING_TIME {
            let node = *self.routes.copies().choose(&mut rand::rng())?.choose(&mut rand::rng())?;
            match client.call_via(&self.routes.nodes.name(node), &words) {
                Ok(Value::Error(text)) if refusal(&text).is_some() => {}
                Ok(reply) => return Some(reply),
                Err(_) => {}
            }
            std::thread::sleep(PROBE_INTERVAL);
        }
        None
    }
}

fn abandoned_of(row: u64) -> impl Iterator<Item = String> {
    (0..HOLDS_PER_ROW / 2).map(move |seat| format!("sold:{{row{row}}}:{seat}:abandoned"))
}

/// Each seat's key and buyer.
fn seats_of(row: u64) -> impl Iterator<Item = (String, String)> {
    let mut random = ChaCha8Rng::seed_from_u64(row);
    (0..SEATS_PER_ROW).map(move |seat| {
        let length = random.random_range(50..=250);
        (format!("sold:{{row{row}}}:{seat}"), Alphanumeric.sample_string(&mut random, length))
    })
}
