//! `braidstream drain`. The drain lives in the cluster map, so this only asks and watches.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use braidstream_cluster::Partition;
use braidstream_runtime::admin::Admin;

use crate::target::Target;
use crate::terminal::print;
use crate::waiting::{Progress, pause_after};

/// The command gives up watching when no active has moved for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(clap::Args)]
pub struct Args {
    /// The node's id, as `status` shows it
    id: u32,

    /// Let the node have its actives again
    #[arg(long)]
    undo: bool,

    #[command(flatten)]
    target: Target,
}

pub fn run(Args { id, undo, target }: Args) -> Result<()> {
    let admin = target.admin()?;
    admin.set_drained(id, !undo)?;
    let outcome = if undo { watch_return(&admin, id)? } else { watch_drain(&admin, id)? };
    Ok(print(&outcome)?)
}

fn watch_drain(admin: &Admin, id: u32) -> Result<String> {
    // A partition that is between two actives has not left yet.
    let left = watch(admin, id, true, |partition| {
        partition.last_active == Some(id) && partition.assignment.is_held_by(id)
    })?;
    let cause = match left.iter().any(|it| it.assignment.withdrawn_handovers > 0) {
        true => "slow commits or a lagging copy held up the handover of",
        false => "no other copy could take",
    };
    let left = left.len();
    ensure!(
        left == 0,
        "{cause} {left} of node {id}'s actives. The drain stays in force, and \
         they move as soon as one can; `drain {id} --undo` ends it"
    );
    Ok(format!("node {id} is drained: it has no actives, and gets none until `drain {id} --undo`"))
}

fn watch_return(admin: &Admin, id: u32) -> Result<String> {
    let left = watch(admin, id, false, |partition| {
        partition.preferred_active() == id && partition.active() != Some(id)
    })?;
    Ok(match left.len() {
        0 => format!("node {id} is not drained, and has its actives"),
        left => format!(
            "node {id} is not drained; {left} actives return once it has stayed up and well"
        ),
    })
}

/// Shows progress until no partition `is_left`, or they stop moving. Returns those that are left.
fn watch(
    admin: &Admin,
    id: u32,
    drained: bool,
    is_left: impl Fn(&Partition) -> bool,
) -> Result<Vec<Partition>> {
    let (mut progress, mut total) = (Progress::new("actives"), 0);
    loop {
        let status = admin.status().context("lost sight of the actives, which move regardless")?;
        let entries = status.map.partitions().map(|(_, partition)| partition);
        let entries = Vec::from_iter(entries.filter(|it| is_left(it)).cloned());
        let left = entries.len();
        total = left.max(total);
        progress.set(total - left, total);
        let is_in_force = status.map.is_drained(id) == drained;
        let is_unfit = !status.map.is_alive(id) || status.map.slowness(id).is_some();
        if is_in_force && (left == 0 || (is_unfit && !drained)) {
            return Ok(entries);
        }
        if progress.stalled_for() > STALL_TIMEOUT {
            ensure!(is_in_force, "another command has changed the drain of node {id} meanwhile");
            return Ok(entries);
        }
        progress.explain(&status, || vec![format!("{left} actives have yet to move")]);
        pause_after(&status);
    }
}
