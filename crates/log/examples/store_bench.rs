//! Runs several stores on one disk at a fixed rate, then times loading one of them.

use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::{Duration, Instant};
use std::{fs, thread};

use braidstream_log::{
    Event, Folder, Identity, LoadProgress, Loaded, Offer, Options, Stats, Threads, Wanted, load,
};
use braidstream_replication::Malformed;
use braidstream_replication::journal::{Image, Replay, put_entry};
use clap::Parser;
use hdrhistogram::Histogram;

const PARTITIONS: usize = 1536;
const ENTRY: [u8; 127] = [7; 127];
const ENTRY_BYTES: usize = ENTRY.len() + 3;

type Result<T> = std::result::Result<T, Box<dyn std::error::Error + Send + Sync>>;

#[derive(Parser)]
struct Arguments {
    /// A folder on the disk to measure. A temporary one is made in it.
    folder: PathBuf,
    #[arg(long, default_value_t = 8)]
    stores: usize,
    /// What each store logs. At 0, a batch is one entry.
    #[arg(long, default_value_t = 40)]
    megabytes_per_second: usize,
    #[arg(long, default_value_t = 200)]
    batch_micros: usize,
    /// The size of each store's checkpoint.
    #[arg(long, default_value_t = 150)]
    image_megabytes: usize,
    #[arg(long, default_value_t = 20)]
    seconds: usize,
}

/// Counts entries when loaded, and yields that many as an image.
#[derive(Default)]
struct Entries(usize);

impl braidstream_log::Restore for Entries {}

impl Replay for Entries {
    fn replay(&mut self, _: &[u8]) -> std::result::Result<(), Malformed> {
        self.0 += 1;
        Ok(())
    }

    fn mark_damaged(&mut self) {
        panic!("the store was damaged");
    }
}

impl Image for Entries {
    fn next_entry(&mut self, out: &mut Vec<u8>) -> bool {
        out.extend_from_slice(&ENTRY);
        self.0 = self.0.saturating_sub(1);
        self.0 > 0
    }
}

fn main() -> Result<()> {
    let arguments = &Arguments::parse();
    let root = tempfile::tempdir_in(&arguments.folder)?;
    let paths: Vec<_> = (0..arguments.stores).map(|at| root.path().join(at.to_string())).collect();
    let results = thread::scope(|scope| {
        let stores = paths.iter().map(|path| scope.spawn(move || drive(path, arguments)));
        let stores: Vec<_> = stores.collect();
        stores.into_iter().map(|store| store.join().unwrap()).collect::<Result<Vec<_>>>()
    })?;
    let micros: Histogram<u64> = results.iter().map(|(micros, _)| micros.clone()).sum();
    let total = |field: fn(&Stats) -> u64| results.iter().map(|(_, s)| field(s)).sum::<u64>();
    let [p50, p99, p999] = [0.5, 0.99, 0.999].map(|at| micros.value_at_quantile(at));
    println!("append to synced, us: p50 {p50}, p99 {p99}, p99.9 {p999}, max {}", micros.max());
    println!(
        "{} syncs, {} rounds, wrote {} MB of log and {} MB of checkpoints, {:.1} s of kernel CPU",
        total(|stats| stats.syncs),
        total(|stats| stats.checkpoints_done),
        total(|stats| stats.log_written_bytes) / 1_000_000,
        total(|stats| stats.checkpoint_written_bytes) / 1_000_000,
        kernel_seconds()?,
    );

    let (progress, started) = (LoadProgress::default(), Instant::now());
    let entries: usize = open(&paths[0], &progress)?.copies.iter().map(|copy| copy.0).sum();
    let (megabytes, took) = (progress.bytes_total() / 1_000_000, started.elapsed());
    println!("loaded {entries} entries from {megabytes} MB in {took:.0?}");
    Ok(())
}

fn open(path: &Path, progress: &LoadProgress) -> Result<Loaded<Entries>> {
    let folder = Folder::open(path, Identity { cluster: 1, node: 1, partitions: PARTITIONS })?;
    Ok(load(folder, Options::new(PARTITIONS, rand::random()), 8, progress)?)
}

/// Latency counts from when a batch was due, so a stall is charged to every batch that it delays.
fn drive(path: &Path, arguments: &Arguments) -> Result<(Histogram<u64>, Stats)> {
    let Loaded { mut store, log, checkpointer, .. } = open(path, &LoadProgress::default())?;
    let (sender, events) = mpsc::channel();
    let notify = move |event| _ = sender.send((event, Instant::now()));
    let threads = Threads::spawn(log, checkpointer, notify)?;
    let batch_entries = arguments.megabytes_per_second * arguments.batch_micros / ENTRY_BYTES;
    let image_entries = arguments.image_megabytes * 1_000_000 / PARTITIONS / ENTRY_BYTES;
    let backlog_limit = braidstream_replication::Settings::default().journal_backlog_bytes as u64;
    let started = Instant::now();
    let due = |token: u64| started + Duration::from_micros(token * arguments.batch_micros as u64);
    let (mut batch, mut partitions) = (Vec::new(), (0..PARTITIONS as u16).cycle());
    for token in 0..(arguments.seconds * 1_000_000 / arguments.batch_micros) as u64 {
        thread::sleep(due(token).saturating_duration_since(Instant::now()));
        while store.monitor().stats().queued_bytes >= backlog_limit {
            thread::sleep(Duration::from_millis(1));
        }
        for partition in partitions.by_ref().take(batch_entries.max(1)) {
            put_entry(&mut batch, partition, &ENTRY);
        }
        batch = store.append(batch, token);
        while let Some(Wanted { partition, .. }) = store.wanted_image() {
            store.supply_image(partition, Offer::Image(Box::new(Entries(image_entries))));
        }
    }
    drop(threads);
    let (mut micros, mut next) = (Histogram::new(3)?, 0);
    for (event, at) in events {
        match event {
            Event::Synced(last, _) => {
                for token in std::mem::replace(&mut next, last + 1)..=last {
                    micros.record((at - due(token)).as_micros() as u64)?;
                }
            }
            Event::Failed(error) => return Err(error.into()),
            Event::ImageWanted | Event::Damaged(_) | Event::CommitTook(_) | Event::LogFull(_) => {}
        }
    }
    Ok((micros, store.monitor().stats()))
}

fn kernel_seconds() -> Result<f64> {
    let stat = fs::read_to_string("/proc/self/stat")?;
    Ok(stat.split(' ').nth(14).ok_or("no stime")?.parse::<f64>()? / 100.0)
}
