//! `braidstream backup`: adds to a backup, or looks after it.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use braidstream_backup::{Capture, Captured, Listing, Place};
use braidstream_config::{ByteSize, LogFormat, default_memory_limit};
use braidstream_runtime::{logging, memory};
use braidstream_tail::LineageId;
use signal_hook::consts::SIGHUP;

use crate::tail::LinkTls;
use crate::target::Target;
use crate::terminal::{bytes, interrupt_flag, print, progress_bar};

const PATIENCE: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Args {
    /// A folder, or s3://BUCKET/PREFIX. A later run adds only what has changed
    #[arg(long, value_name = "PLACE", alias = "from")]
    to: String,

    // Off, since it never exits, and raised writes' p99 by 19% on one machine. Turn it on, as a
    // service, if the writes since the last run must not be lost. See journal/backup.md.
    /// Go on with every change until SIGTERM, so that any moment can be restored
    #[arg(long, group = "action")]
    follow: bool,

    /// Only show the times that can be restored
    #[arg(long, group = "action")]
    list: bool,

    /// Only read every file, and fail if the backup is damaged or unfinished
    #[arg(long, group = "action")]
    check: bool,

    /// Only drop the moments that are this much older than the backup's newest, such as 7d
    #[arg(long, group = "action", value_name = "AGE", value_parser = parse_age)]
    drop_older_than: Option<Duration>,

    // Off, since only the operator can tell an upgraded cluster from an upgraded copy of it. Give it
    // once, when the command asks for it. See journal/recover-command.md.
    /// State that a backup from before 0.6.0 belongs to this lineage
    #[arg(long, value_name = "LINEAGE")]
    lineage: Option<LineageId>,

    #[command(flatten)]
    memory: Memory,

    #[command(flatten)]
    link_tls: LinkTls,

    #[command(flatten)]
    target: Target,
}

#[derive(clap::Args)]
pub struct Memory {
    /// When rebuilding keys from a backup, take about this much memory [default: half of
    /// what a node would use here]
    #[arg(long, value_name = "SIZE")]
    memory: Option<ByteSize>,
}

impl Memory {
    /// Holds the allocator to the limit, and returns that.
    pub fn impose(&self) -> Result<u64> {
        let bytes = self.memory.map_or_else(|| default_memory_limit() / 2, |size| size.as_u64());
        memory::release_above(bytes)?;
        Ok(bytes)
    }
}

pub fn run(args: Args) -> Result<()> {
    // It reads new passwords and certificates by itself, and a supervisor takes this for a clean stop.
    if args.follow {
        signal_hook::flag::register(SIGHUP, Arc::default())?;
    }
    logging::start_writer()?;
    logging::subscribe("info", LogFormat::Text)?;
    let place = &Place::open(&args.to)?;
    let listing = if args.list {
        braidstream_backup::list(place)?
    } else if args.check {
        let listing = braidstream_backup::check(place, &progress_bar("files"))?;
        print("every file is intact")?;
        listing
    } else if let Some(age) = args.drop_older_than {
        let memory = args.memory.impose()?;
        braidstream_backup::drop_older_than(place, age, memory, &progress_bar("steps"))?
    } else {
        return capture(place, &args);
    };
    show(&listing)
}

/// A drop cannot be undone, and `6m` is as easily meant for months as for minutes.
fn parse_age(text: &str) -> Result<Duration> {
    let is_ambiguous = |unit: &str| unit.eq_ignore_ascii_case("m");
    let mut units = text.split(|letter: char| !letter.is_alphabetic());
    ensure!(!units.any(is_ambiguous), "write `min` for minutes, or `months`");
    Ok(humantime::parse_duration(text)?)
}

fn capture(place: &Place, args: &Args) -> Result<()> {
    let Captured { time, received_bytes, stored_bytes } = Capture {
        place,
        admin: args.target.admin()?,
        transport: args.link_tls.transport()?,
        follows: args.follow,
        patience: PATIENCE,
        lineage: args.lineage,
        is_stopping: &*interrupt_flag()?,
        progress: &progress_bar("partitions"),
    }
    .run()?;
    let (received, stored) = (bytes(received_bytes), bytes(stored_bytes));
    Ok(print(&format!("complete to {time}; added {received}, stored as {stored}"))?)
}

fn show(listing: &Listing) -> Result<()> {
    let size = format!("{} in {} files", bytes(listing.bytes), listing.files);
    print(&match listing.complete_to {
        Some(time) => format!("complete to {time}; {size}"),
        None => format!("unfinished; {size}"),
    })?;
    for span in &listing.spans {
        print(&match (span.start(), span.end()) {
            (from, to) if from == to => format!("can restore {from}"),
            (from, to) => format!("can restore {from} to {to}"),
        })?;
    }
    Ok(())
}
