//! `braidstream export`: copies this cluster's keys and functions to a Valkey server or cluster.

mod destination;
mod stillness;
mod writer;

use std::path::PathBuf;
use std::sync::Mutex;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use braidstream_config::Address;
use braidstream_runtime::admin::Admin;
use braidstream_seats::bulk::{self, BulkReader};
use indicatif::ProgressBar;

use self::destination::{Calls, Destination};
use self::stillness::Reading;
use self::writer::Writer;
use crate::target::Target;
use crate::terminal::{print, progress_bar};
use crate::valkey::{Login, Way};

/// Each waits for the cluster and for Valkey in turn.
const THREADS: usize = 16;
const UNTOUCHED: &str = "Nothing was exported";
const INCOMPLETE: &str = "the export is incomplete; unless a later one has taken its place, \
    empty the destination and run it again";

#[derive(clap::Args)]
pub struct Args {
    /// The Valkey server, or any node of its cluster. It must be empty
    #[arg(long, value_name = "HOST:PORT")]
    to: Address,

    /// The user to log in as, if not "default"
    #[arg(long, value_name = "NAME")]
    to_user: Option<String>,

    /// A file that holds its password. Or put it in BRAIDSTREAM_TO_PASSWORD
    #[arg(long, value_name = "FILE")]
    to_password_file: Option<PathBuf>,

    /// Use TLS, trusting the CA certificates in this file
    #[arg(long, value_name = "FILE")]
    to_ca: Option<PathBuf>,

    /// A client certificate, if Valkey asks for one
    #[arg(long, value_name = "FILE", requires_all = ["to_ca", "to_key"])]
    to_cert: Option<PathBuf>,

    /// Its key
    #[arg(long, value_name = "FILE", requires = "to_cert")]
    to_key: Option<PathBuf>,

    #[command(flatten)]
    target: Target,
}

pub fn run(args: Args) -> Result<()> {
    let (admin, started) = (args.target.admin()?, Instant::now());
    let login = Login::new(Way {
        flag: "to",
        seed: args.to,
        user: args.to_user,
        password_file: args.to_password_file,
        ca: args.to_ca,
        own: args.to_cert.zip(args.to_key),
    })?;
    let destination = Destination::survey(&login, &admin).context(UNTOUCHED)?;
    let check = || {
        ensure!(bulk::read_marker(&admin)?.is_none(), "the cluster holds part of a restore");
        Ok((Reading::take(&admin)?, bulk::libraries(&admin)?))
    };
    let (before, libraries) = check().context(UNTOUCHED)?;
    let missing = destination.missing(&libraries).context(UNTOUCHED)?;
    let export = || {
        let calls = copy(&admin, &destination, &missing)?;
        Reading::take(&admin)?.ensure_same_as(&before)?;
        ensure!(bulk::libraries(&admin)? == libraries, "the functions have changed meanwhile");
        destination.ensure_all_is_kept(calls)
    };
    export().context(INCOMPLETE)?;
    let seconds = started.elapsed().as_secs_f64();
    Ok(print(&format!("exported {} keys in {seconds:.1} s", bulk::count_keys(&admin)?))?)
}

fn copy(admin: &Admin, destination: &Destination, libraries: &[(&str, &str)]) -> Result<Calls> {
    let mut calls = Calls::default();
    for (address, code) in libraries {
        destination.connect(address)?.call(&[b"FUNCTION", b"LOAD", code.as_bytes()])?;
        calls.add("function|load", 1);
    }
    let (partitions, bar) = (bulk::partition_keys(admin)?, progress_bar("partitions"));
    bar.set_length(partitions.len() as u64);
    let left = Mutex::new(partitions);
    let work = || {
        let copied = copy_partitions(admin, Writer::new(destination), &left, &bar);
        // After a failure, this stops the other threads too.
        left.lock().expect("no holder panics").clear();
        copied
    };
    std::thread::scope(|scope| {
        for thread in Vec::from_iter((0..THREADS).map(|_| scope.spawn(work))) {
            calls.merge(thread.join().expect("copying does not panic")?);
        }
        Ok(calls)
    })
}

fn copy_partitions(
    admin: &Admin,
    mut writer: Writer,
    left: &Mutex<Vec<String>>,
    bar: &ProgressBar,
) -> Result<Calls> {
    let mut reader = BulkReader::new(admin);
    for partition in std::iter::from_fn(|| left.lock().expect("no holder panics").pop()) {
        writer.start_partition();
        reader.read_partition(&partition, |keys| writer.write(&keys))?;
        bar.inc(1);
    }
    Ok(writer.calls)
}
