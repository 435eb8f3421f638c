//! `braidstream import`: copies a Valkey or Redis server, or a cluster of them, into this cluster.

mod collection;
mod functions;
mod headroom;
mod listing;
mod reader;
mod source;
mod stream;
mod tally;

use std::path::PathBuf;
use std::sync::Mutex;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use braidstream_config::{Address, ByteSize};
use braidstream_runtime::admin::{Admin, NodeState};
use braidstream_seats::Database;
use braidstream_seats::bulk::{self, Run};
use braidstream_seats::port::slots_of;
use indicatif::ProgressBar;
use serde_json::{Value, json};

use self::functions::Functions;
use self::headroom::Headroom;
use self::listing::Listing;
use self::reader::Reader;
use self::source::{Primary, Source};
use self::tally::Tally;
use crate::target::Target;
use crate::terminal::{print, progress_bar};
use crate::valkey::{Login, Way, compare_clocks, live_node};

/// Each thread waits for the source and the cluster in turn, so it takes several to keep both busy.
const THREADS: usize = 24;
const MAX_THREADS_PER_PRIMARY: usize = 8;
const INCOMPLETE: &str = "the import is incomplete; run it again with --overwrite";
const UNCHECKED: &str = "the keys were copied, but not checked; run it again with --overwrite";

#[derive(clap::Args)]
pub struct Args {
    // It also skips the first pass, which took 2.9 s of a 10 s import. Off, since keys are left
    // behind; turn it on once a dry run has listed only keys that may go. See journal/import.md.
    /// Leave out the keys and functions that Braidstream cannot take, such as a module's keys
    #[arg(long)]
    skip_unsupported: bool,

    // Finishes an interrupted import. Off, since it replaces live keys, and leaves those that the
    // source has since deleted; turn it on only while no application uses the cluster. Nothing to
    // measure. See journal/import.md.
    /// Import although the cluster holds keys, replacing those with the same names
    #[arg(long)]
    overwrite: bool,

    /// Where the source's database 0 goes. Its others keep their numbers
    #[arg(long, value_name = "N", default_value_t)]
    database: Database,

    /// Check the source and the cluster, and write nothing
    #[arg(long)]
    dry_run: bool,

    #[command(flatten)]
    source: SourceArgs,

    #[command(flatten)]
    target: Target,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Source")]
struct SourceArgs {
    /// The Valkey or Redis server, or any node of its cluster
    #[arg(long, value_name = "HOST:PORT")]
    from: Address,

    /// The user to log in as, if not "default"
    #[arg(long, value_name = "NAME")]
    from_user: Option<String>,

    /// A file that holds its password. Or put it in BRAIDSTREAM_FROM_PASSWORD
    #[arg(long, value_name = "FILE")]
    from_password_file: Option<PathBuf>,

    /// Use TLS, trusting the CA certificates in this file
    #[arg(long, value_name = "FILE")]
    from_ca: Option<PathBuf>,

    /// A client certificate, if the source asks for one
    #[arg(long, value_name = "FILE", requires_all = ["from_ca", "from_key"])]
    from_cert: Option<PathBuf>,

    /// Its key
    #[arg(long, value_name = "FILE", requires = "from_cert")]
    from_key: Option<PathBuf>,
}

impl SourceArgs {
    fn login(self) -> Result<Login> {
        Login::new(Way {
            flag: "from",
            seed: self.from,
            user: self.from_user,
            password_file: self.from_password_file,
            ca: self.from_ca,
            own: self.from_cert.zip(self.from_key),
        })
    }
}

/// What one scan of the source does with the keys.
#[derive(Clone, Copy)]
enum Pass<'a> {
    Check,
    Copy { run: &'a Run<'a>, is_checked: bool },
}

/// What one scan of the source has found.
struct Scanned {
    tally: Tally,
    /// Each primary's count of keys.
    listed: Vec<u64>,
    /// How often it met a key again. The tally includes those.
    repeats: u64,
}

/// What the threads of one primary share.
struct Part<'a> {
    primary: &'a Primary,
    from: Database,
    to: Database,
    headroom: Headroom,
    listing: Mutex<Listing>,
}

pub fn run(args: Args) -> Result<()> {
    let (admin, login, started) = (args.target.admin()?, args.source.login()?, Instant::now());
    live_node(&admin)?;
    let approve = |marker: Option<&[u8]>| ensure_importable(&admin, marker, args.overwrite);
    let refuse_or_list = |what: &str, list: Option<String>| {
        let Some(list) = list else { return Ok(()) };
        ensure!(
            args.skip_unsupported,
            "the source has {what} that Braidstream cannot take:\n{list}\n\
             Give --skip-unsupported to leave them out."
        );
        Ok(print(&format!("left out:\n{list}"))?)
    };
    let survey = || {
        let source = Source::survey(&login)?;
        source
            .primaries
            .iter()
            .try_for_each(|it| compare_clocks(&mut it.connect(&login, Database::ZERO)?, &admin))?;
        ensure!(
            source.databases().skip(1).all(|it| it != args.database),
            "the source has keys in database {} too; give another --database",
            args.database
        );
        let Functions { libraries, unsupported } = Functions::survey(&login, &source, &admin)?;
        refuse_or_list("functions", (!unsupported.is_empty()).then(|| unsupported.join("\n")))?;
        anyhow::Ok((source, libraries))
    };
    let scan = |source: &Source, pass: Pass<'_>| scan(&login, source, args.database, pass);
    let refuse_unsupported = |tally: &Tally| refuse_or_list("keys", tally.unsupported());
    if args.dry_run {
        approve(bulk::read_marker(&admin)?.as_deref())?;
        let (source, _) = survey()?;
        let Scanned { tally, .. } = scan(&source, Pass::Check)?;
        source.ensure_unchanged(&login, None)?;
        refuse_unsupported(&tally)?;
        ensure_room(&admin, &tally)?;
        return Ok(print(&format!("would import {tally}"))?);
    }

    // It begins before the long check, so that a later run can end it if it stalls there.
    let run = Run::begin(&admin, json!({"import": login.seed.to_string()}), approve)?;
    let checked = survey().and_then(|(source, libraries)| {
        if !args.skip_unsupported {
            let Scanned { tally, listed, .. } = scan(&source, Pass::Check)?;
            refuse_unsupported(&tally)?;
            ensure_room(&admin, &tally)?;
            source.ensure_unchanged(&login, Some(&listed))?;
        }
        Ok((source, libraries))
    });
    let checked = checked.or_else(|refusal| run.finish().and(Err(refusal)));
    let (source, libraries) = checked.context("Nothing was imported")?;
    let pass = Pass::Copy { run: &run, is_checked: !args.skip_unsupported };
    let copied = scan(&source, pass).and_then(|scanned| {
        source.ensure_unchanged(&login, Some(&scanned.listed))?;
        refuse_unsupported(&scanned.tally)?;
        run.load_libraries(&libraries).map(|()| scanned)
    });
    let Scanned { tally, repeats, .. } = run.end(copied, INCOMPLETE)?;
    let found = bulk::count_keys(&admin).context(UNCHECKED)? as u64;
    let copied = tally.lasting.saturating_sub(repeats);
    ensure!(
        found >= copied,
        "{INCOMPLETE}: {copied} keys were copied, and the cluster has {found}"
    );
    let seconds = started.elapsed().as_secs_f64();
    let rate = tally.keys() as f64 / seconds;
    Ok(print(&format!("imported {tally} in {seconds:.1} s, {rate:.0} keys/s"))?)
}

fn ensure_importable(admin: &Admin, marker: Option<&[u8]>, overwrite: bool) -> Result<()> {
    let is_import =
        |json| serde_json::from_slice::<Value>(json).is_ok_and(|it| it["import"].is_string());
    ensure!(marker.is_none_or(is_import), "the cluster holds part of a restore; finish that first");
    if !overwrite {
        let keys = bulk::count_keys(admin)?;
        ensure!(
            keys == 0,
            "the cluster already holds {keys} keys; to import on top of them, as after an \
             interrupted import, give --overwrite"
        );
    }
    Ok(())
}

/// Fails only if the keys surely do not fit, whichever of the cluster's own they replace.
fn ensure_room(admin: &Admin, tally: &Tally) -> Result<()> {
    let status = admin.status()?;
    for node in status.nodes.iter().filter(|node| node.state == NodeState::Up) {
        let held =
            status.map.partitions().filter(|(_, it)| it.assignment.copies.contains(&node.id));
        let slots =
            held.flat_map(|(id, _)| tally.bytes_by_slot.range(slots_of(id, status.partitions)));
        let needed = ByteSize::b(slots.map(|(_, bytes)| bytes).sum());
        let limit = ByteSize::b(node.usage.data_capacity_bytes);
        ensure!(
            needed <= limit,
            "node {} would hold at least {needed} of these keys, and it has room for {limit}",
            node.id
        );
    }
    Ok(())
}

/// The source's database 0 goes to `first`.
fn scan(login: &Login, source: &Source, first: Database, pass: Pass) -> Result<Scanned> {
    let bar = progress_bar(if matches!(pass, Pass::Check) { "keys checked" } else { "keys" });
    bar.set_length(source.primaries.iter().map(Primary::keys).sum());
    let (tally, listed) = (Tally::of_other_databases(source), vec![0; source.primaries.len()]);
    let mut scanned = Scanned { tally, listed, repeats: 0 };
    for from in source.databases() {
        let to = if from.is_zero() { first } else { from };
        scan_database(login, source, ([from, to], pass), &bar, &mut scanned)?;
    }
    Ok(scanned)
}

fn scan_database(
    login: &Login,
    source: &Source,
    ([from, to], pass): ([Database; 2], Pass),
    bar: &ProgressBar,
    Scanned { tally, listed, repeats }: &mut Scanned,
) -> Result<()> {
    let threads = (THREADS / source.primaries.len()).clamp(2, MAX_THREADS_PER_PRIMARY);
    let parts = source.primaries.iter().map(|primary| {
        let headroom = Headroom::new(&primary.info, threads)?;
        Ok(Part { primary, from, to, headroom, listing: Mutex::new(Listing::new()) })
    });
    let parts = parts.collect::<Result<Vec<_>>>()?;
    let work = |part| {
        let result = scan_part(login, part, pass, bar);
        if result.is_err() {
            parts.iter().for_each(|it| it.listing.lock().expect("no holder panics").stop());
        }
        result
    };
    std::thread::scope(|scope| {
        let shares = parts.iter().flat_map(|it| std::iter::repeat_n(it, it.headroom.connections));
        for thread in Vec::from_iter(shares.map(|part| scope.spawn(|| work(part)))) {
            tally.add(thread.join().expect("scanning does not panic")?);
        }
        anyhow::Ok(())
    })?;
    let listings = parts.into_iter().map(|it| it.listing.into_inner().expect("no holder panics"));
    for (listing, listed) in listings.zip(listed) {
        *listed += listing.distinct_keys();
        *repeats += listing.repeats;
    }
    Ok(())
}

/// Takes pages of one primary's keys until there are none left.
fn scan_part(login: &Login, part: &Part, pass: Pass, bar: &ProgressBar) -> Result<Tally> {
    let server = part.primary.connect(login, part.from)?;
    let mut reader = Reader::new(server, part.primary, &part.headroom, part.to);
    let (mut writer, is_checked) = match pass {
        Pass::Check => (None, false),
        Pass::Copy { run, is_checked } => (Some(run.writer()), is_checked),
    };
    while let Some(keys) = reader.next_page(&part.listing)? {
        match &mut writer {
            None => reader.check(&keys)?,
            Some(writer) => reader.copy(&keys, is_checked, writer)?,
        }
        bar.inc(keys.len() as u64);
    }
    writer.map_or(Ok(()), |mut writer| writer.flush())?;
    Ok(reader.tally)
}
