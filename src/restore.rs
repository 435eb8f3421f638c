//! `braidstream restore`: fills an empty cluster from a backup.

use anyhow::Result;
use braidstream_backup::{Place, Restored, Time, restore};

use crate::backup::Memory;
use crate::target::Target;
use crate::terminal::{self, print, progress_bar};

#[derive(clap::Args)]
pub struct Args {
    /// A folder, or s3://BUCKET/PREFIX
    #[arg(long, value_name = "PLACE")]
    from: String,

    /// Leave out the writes after this time, such as 2027-03-01T09:59:58Z
    #[arg(long, value_name = "TIME")]
    until: Option<Time>,

    /// Say that this time did not come twice, if the nodes no longer know
    #[arg(long, requires = "until")]
    trust_clocks: bool,

    #[command(flatten)]
    memory: Memory,

    #[command(flatten)]
    target: Target,
}

pub fn run(args: Args) -> Result<()> {
    let (place, admin) = (Place::open(&args.from)?, args.target.admin()?);
    let (memory_bytes, progress) = (args.memory.impose()?, progress_bar("steps"));
    let Restored { time, keys, expired_keys, bytes } =
        restore(&place, &admin, args.until, args.trust_clocks, memory_bytes, &progress)?;
    let size = terminal::bytes(bytes);
    Ok(print(&format!(
        "restored to {time}: {keys} keys, {size}; {expired_keys} have since expired"
    ))?)
}
