//! What polite clients see while something else goes on.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use braidstream_bench::client::Client;
use braidstream_rig::PATIENCE;
use braidstream_seats::resp::Value;

use crate::on_sale::{Loans, Partition};

/// Long enough that a reply with it needs a share of the memory for large replies.
const VALUE_BYTES: usize = 8 << 10;
const PROBE_INTERVAL: Duration = Duration::from_millis(5);
const REPLICA_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// A probe gives up on a replica after this long.
const MAX_LAG: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Probed {
    pub writes: usize,
    pub errors: Vec<String>,
    pub longest_write: Duration,
    /// From a write's answer until both replicas showed it.
    pub longest_lag: Duration,
}

/// Writes to the partitions in turn, one request at a time, and reads each write from the replicas.
pub fn probe(partitions: &[&Partition], loans: Loans, stop: &AtomicBool) -> Probed {
    let [writer, reader] = [(); 2].map(|()| Client::new(None, PATIENCE));
    let mut probe = Probe { writer, reader, loans, seen: Probed::default() };
    for partition in partitions.iter().cycle().take_while(|_| !stop.load(Relaxed)) {
        if let Err(error) = probe.write_and_follow(partition) {
            probe.seen.errors.push(format!("partition {}: {error}", partition.id));
        }
        thread::sleep(PROBE_INTERVAL);
    }
    probe.seen
}

struct Probe {
    writer: Client,
    reader: Client,
    loans: Loans,
    seen: Probed,
}

impl Probe {
    fn write_and_follow(&mut self, partition: &Partition) -> Result<()> {
        let (key, value) =
            (format!("{}probe", partition.tag), format!("{:VALUE_BYTES$}", self.seen.writes));
        let (words, sent) = (["SET", &key, &value], Instant::now());
        let written = match self.loans {
            Loans::Forbidden => self.writer.call(&partition.active, &words),
            Loans::Allowed => self.writer.call_via(&partition.active, &words),
        };
        self.seen.longest_write = self.seen.longest_write.max(sent.elapsed());
        if let Value::Error(text) = written? {
            bail!("its active answered \"{}\"", text.escape_ascii());
        }
        self.seen.writes += 1;
        let answered = Instant::now();
        let lender = (self.loans == Loans::Allowed).then_some(&partition.active);
        for replica in partition.replicas.iter().chain(lender) {
            self.reader.call(replica, &["READONLY", "STALE"])?;
            loop {
                let read = self.reader.call(replica, &["GET", &key]);
                self.seen.longest_lag = self.seen.longest_lag.max(answered.elapsed());
                if read?.as_str() == Some(&value) || answered.elapsed() > MAX_LAG {
                    break;
                }
                thread::sleep(REPLICA_POLL_INTERVAL);
            }
        }
        Ok(())
    }
}
