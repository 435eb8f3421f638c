//! Seats that were sold before the run, so that the nodes can have more data than memory. A thread reads
//! them at random throughout.

use std::time::Duration;

use anyhow::{Result, bail};
use braidstream_bench::client::Client;
use braidstream_seats::resp::{OwnedReply, Value};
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

impl Run {
    pub(super) fn fill_archive(&self, bytes: u64) -> Result<()> {
        let write_share = |first| {
            let mut client = self.client(TIMEOUT);
            (first..bytes / ROW_BYTES).step_by(WRITERS).try_for_each(|row| {
                let words = Vec::from_iter(seats_of(row).flat_map(<[_; 2]>::from));
                match self.ask_until_answered(&mut client, "MSET", words) {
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
        let at_random = std::iter::from_fn(|| {
            std::thread::sleep(PAUSE);
            let goes_on = !rows.is_empty() && !self.is_load_stopped() && !self.is_over();
            goes_on.then(|| rand::random_range(rows.clone()))
        });
        for row in at_random.chain(rows.clone()) {
            let (keys, buyers): (Vec<_>, Vec<_>) = seats_of(row).unzip();
            let buyers =
                Value::Array(buyers.into_iter().map(|it| Value::Bulk(it.into())).collect());
            let reply = self.ask_until_answered(&mut client, "MGET", keys);
            if reply != Some(buyers) {
                let reply = reply.as_ref().map_or("nothing".into(), show);
                return self
                    .history
                    .note(&Note::Failure(format!("sold row {row} was read as {reply}")));
            }
        }
        Ok(())
    }

    fn ask_until_answered(
        &self,
        client: &mut Client,
        name: &str,
        mut words: Vec<String>,
    ) -> Option<OwnedReply> {
        words.insert(0, name.into());
        let began = std::time::Instant::now();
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

/// Each seat's key and buyer.
fn seats_of(row: u64) -> impl Iterator<Item = (String, String)> {
    let mut random = ChaCha8Rng::seed_from_u64(row);
    (0..SEATS_PER_ROW).map(move |seat| {
        let length = random.random_range(50..=250);
        (format!("sold:{{row{row}}}:{seat}"), Alphanumeric.sample_string(&mut random, length))
    })
}
