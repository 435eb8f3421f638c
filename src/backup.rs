//! `braidstream backup`: adds to a backup, or looks after it.

use std::time::Duration;

use anyhow::Result;
use braidstream_backup::{Capture, Captured, Listing, Place, Time};
use braidstream_config::{ByteSize, LogFormat, default_memory_limit};
use braidstream_runtime::logging;

use crate::tail::LinkTls;
use crate::target::Target;
use crate::terminal::{bytes, interrupt_flag, print, progress_bar};

#[derive(clap::Args)]
pub struct Args {
    /// A folder, or s3://BUCKET/PREFIX. A later run adds only what has changed
    #[arg(long, value_name = "PLACE", alias = "from")]
    to: String,

    /// Go on with every change until SIGTERM, so that any moment can be restored
    #[arg(long, group = "action")]
    follow: bool,

    /// Only show the times that can be restored
    #[arg(long, group = "action")]
    list: bool,

    /// Only read every file, and fail if the backup is damaged or unfinished
    #[arg(long, group = "action")]
    check: bool,

    /// Only drop what is needed for nothing later than this long ago, such as 7d
    #[arg(long, group = "action", value_name = "AGE", value_parser = humantime::parse_duration)]
    drop_older_than: Option<Duration>,

    #[command(flatten)]
    memory: Memory,

    #[command(flatten)]
    link_tls: LinkTls,

    #[command(flatten)]
    target: Target,
}

#[derive(clap::Args)]
pub struct Memory {
    /// When rebuilding keys from a backup, hold about this much of them at a time [default: half
    /// of what a node would use here]
    #[arg(long, value_name = "SIZE")]
    memory: Option<ByteSize>,
}

impl Memory {
    pub fn bytes(&self) -> u64 {
        self.memory.map_or_else(|| default_memory_limit() / 2, |size| size.as_u64())
    }
}

pub fn run(args: Args) -> Result<()> {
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
        let memory = args.memory.bytes();
        braidstream_backup::drop_before(place, Time::ago(age), memory, &progress_bar("steps"))?
    } else {
        return capture(place, &args);
    };
    show(&listing)
}

fn capture(place: &Place, args: &Args) -> Result<()> {
    let Captured { time, received_bytes, stored_bytes } = Capture {
        place,
        admin: args.target.admin()?,
        transport: args.link_tls.transport()?,
        follows: args.follow,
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
