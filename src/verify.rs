//! `braidstream verify`.

use anyhow::Result;

use crate::target::Target;
use crate::terminal::{print, progress_bar};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
}

pub fn run(args: Args) -> Result<()> {
    let bar = progress_bar("partitions");
    let verification = args.target.admin()?.verify(|done, total| {
        bar.set_length(total as u64);
        bar.set_position(done as u64);
    })?;
    drop(bar);
    for (partition, copies) in &verification.different {
        print(&format!("partition {partition} DIFFERS"))?;
        for (node, copy) in copies {
            print(&format!("  node {node}: {:016x} at seqno {}", copy.digest, copy.seqno))?;
        }
    }
    print(&format!(
        "{} partitions have equal copies, {} differ, {} could not be compared in full",
        verification.equal,
        verification.different.len(),
        verification.unchecked.len()
    ))?;
    verification.verdict()
}
