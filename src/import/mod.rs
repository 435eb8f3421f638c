//! `braidstream import`: copies a Valkey or Redis server, or a cluster of them, into this cluster.

mod login;
mod reader;
mod server;
mod source;
mod tally;

use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use braidstream_node::Application;
use braidstream_runtime::admin::{Admin, NodeState};
use braidstream_seats::Seats;
use braidstream_seats::bulk::{self, BulkWriter};
use indicatif::ProgressBar;

use self::login::{Login, SourceArgs};
use self::reader::Reader;
use self::server::{Server, time_in};
use self::source::{Primary, Source};
use self::tally::Tally;
use crate::target::Target;
use crate::terminal::{print, progress_bar, warn};

/// Each thread waits for the source and the cluster in turn, so it takes several to keep both busy.
const THREADS: usize = 24;
const MAX_THREADS_PER_PRIMARY: usize = 8;
/// As for a node's own clock.
const MAX_CLOCK_GAP_MILLIS: u64 = 500;
const TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    /// Leave out the keys that Braidstream cannot take, such as lists, and import the rest
    #[arg(long)]
    skip_unsupported: bool,

    /// Import although the cluster holds keys, replacing those with the same names
    #[arg(long)]
    overwrite: bool,

    /// Check the source and the cluster, and write nothing
    #[arg(long)]
    dry_run: bool,

    #[command(flatten)]
    source: SourceArgs,

    #[command(flatten)]
    target: Target,
}

/// What one scan of the source does with the keys.
#[derive(Clone, Copy)]
enum Pass<'a> {
    Check,
    Copy { admin: &'a Admin, overwrite: bool },
}

/// Where the threads of one primary have come to. `None` once it is over, or the pass has failed.
type Cursor = Mutex<Option<String>>;

pub fn run(args: Args) -> Result<()> {
    let (admin, login, started) = (args.target.admin()?, Login::new(&args.source)?, Instant::now());
    let node = live_node(&admin)?;
    if !args.overwrite {
        let keys = bulk::count_keys(&admin)?;
        ensure!(
            keys == 0,
            "the cluster already holds {keys} keys; to import on top of them, as after an \
             interrupted import, give --overwrite"
        );
    }
    let source = Source::survey(&login)?;
    source.primaries.iter().try_for_each(|it| compare_clocks(&login, it, &admin, &node))?;

    let refuse_unsupported = |tally: &Tally, outcome: &str| {
        let Some(list) = tally.unsupported() else { return Ok(()) };
        ensure!(
            args.skip_unsupported,
            "the source has keys that Braidstream cannot take:\n{list}\n\
             {outcome} Give --skip-unsupported to leave them out."
        );
        Ok(print(&format!("left out:\n{list}"))?)
    };
    if args.dry_run || !args.skip_unsupported {
        let tally = scan(&login, &source, Pass::Check)?;
        refuse_unsupported(&tally, "Nothing was imported.")?;
        if args.dry_run {
            return Ok(print(&format!("would import {tally}"))?);
        }
    }
    let tally = scan(&login, &source, Pass::Copy { admin: &admin, overwrite: args.overwrite });
    let tally = tally.and_then(|tally| compare_surveys(&source, &login).map(|()| tally));
    let tally = tally.context("the import is incomplete; run it again with --overwrite")?;
    refuse_unsupported(&tally, "They appeared during the import, and the rest was imported.")?;
    let seconds = started.elapsed().as_secs_f64();
    let rate = tally.keys() as f64 / seconds;
    Ok(print(&format!("imported {tally} in {seconds:.1} s, {rate:.0} keys/s"))?)
}

/// The client address of a node of the cluster that is up.
fn live_node(admin: &Admin) -> Result<String> {
    let status = admin.status()?;
    let node = status.nodes.iter().find(|node| node.state == NodeState::Up);
    let node = node.context("no node of the cluster is up; see `braidstream status`")?;
    let application = &node.application;
    ensure!(application == Seats::NAME, "the cluster runs {application:?}, not the seat store");
    status.address_of(node.id).context("the cluster has no map yet; see `braidstream status`")
}

/// Expiry times are copied as they are, so a gap between the clocks would end holds early or late.
fn compare_clocks(login: &Login, primary: &Primary, admin: &Admin, node: &str) -> Result<()> {
    let mut server = Server::connect(login, &primary.address)?;
    let mut cluster = bulk::connect(admin, node, TIMEOUT)?;
    let mut cluster_time = || {
        let reply = cluster.call(&["TIME"])?;
        time_in(&reply).context("the cluster does not know the time yet; see `braidstream status`")
    };
    let (before, theirs, after) = (cluster_time()?, server.time()?, cluster_time()?);
    let gap = before.saturating_sub(theirs).max(theirs.saturating_sub(after));
    ensure!(
        gap <= MAX_CLOCK_GAP_MILLIS,
        "the clock of {} is {gap} ms {} the cluster's, so keys would not expire when they should; \
         set the clocks right",
        primary.address,
        if theirs < before { "behind" } else { "ahead of" },
    );
    Ok(())
}

/// A scan is no snapshot, so it is exact only if the source has stood still.
fn compare_surveys(before: &Source, login: &Login) -> Result<()> {
    let after = Source::survey(login)?;
    ensure!(before.has_same_slots(&after), "the source's slots changed hands meanwhile");
    if after.was_written_since(before) {
        warn("warning: the source took writes meanwhile, which may not have been copied");
    }
    Ok(())
}

fn scan(login: &Login, source: &Source, pass: Pass) -> Result<Tally> {
    let bar = progress_bar(if matches!(pass, Pass::Check) { "keys checked" } else { "keys" });
    bar.set_length(source.primaries.iter().map(|primary| primary.keys).sum());
    let cursors = Vec::from_iter(source.primaries.iter().map(|_| Cursor::new(Some("0".into()))));
    let threads = (THREADS / cursors.len()).clamp(2, MAX_THREADS_PER_PRIMARY);
    let work = |primary: &Primary, cursor| {
        let result = scan_part(login, primary, cursor, pass, &bar);
        if result.is_err() {
            cursors.iter().for_each(|it| *it.lock().expect("no holder panics") = None);
        }
        result
    };
    std::thread::scope(|scope| {
        let parts = source.primaries.iter().zip(&cursors).cycle().take(threads * cursors.len());
        let parts = parts.map(|(primary, cursor)| scope.spawn(|| work(primary, cursor)));
        let mut tally = Tally::of_other_databases(source);
        for part in Vec::from_iter(parts) {
            tally.add(part.join().expect("scanning does not panic")?);
        }
        Ok(tally)
    })
}

/// Takes pages of one primary's keys until there are none left.
fn scan_part(
    login: &Login,
    primary: &Primary,
    cursor: &Cursor,
    pass: Pass,
    bar: &ProgressBar,
) -> Result<Tally> {
    let mut reader = Reader::new(Server::connect(login, &primary.address)?, primary);
    let mut writer = match pass {
        Pass::Check => None,
        Pass::Copy { admin, overwrite } => Some((BulkWriter::new(admin), overwrite)),
    };
    loop {
        let page = reader.next_page(&mut cursor.lock().expect("no holder panics"))?;
        let Some(keys) = page else { break };
        match &mut writer {
            None => reader.check(&keys)?,
            Some((writer, overwrite)) => reader.copy(&keys, writer, *overwrite)?,
        }
        bar.inc(keys.len() as u64);
    }
    writer.map_or(Ok(()), |(mut writer, _)| writer.flush())?;
    Ok(reader.tally)
}
