//! `braidstream reset-clock`: the operator says which steady clock is the wrong one.

use anyhow::{Result, ensure};

use crate::target::Target;
use crate::terminal::print;

#[derive(clap::Args)]
pub struct Args {
    /// The id of the node whose clock `status` says is ahead, or has booted
    id: u32,

    /// Do it. Without this, only say how far the clock would move
    #[arg(long)]
    yes: bool,

    /// Move the node that is behind forward instead. Unless its machine was frozen, holds end early
    #[arg(long)]
    was_frozen: bool,

    #[command(flatten)]
    target: Target,
}

pub fn run(Args { id, yes, was_frozen, target }: Args) -> Result<()> {
    let admin = target.admin()?;
    let millis = admin.reset_clock(id, None)?;
    if millis == 0 {
        ensure!(
            yes,
            "this would take node {id}'s time since its boot for right. If the wall clocks were set \
             forward while it was off, holds end early by as much. To do it, add --yes"
        );
        admin.reset_clock(id, Some(0))?;
        return Ok(print(&format!("node {id}'s time now counts as right"))?);
    }
    let distance = format!("{:.1} s", millis.abs() as f64 / 1e3);
    let is_behind = millis > 0;
    ensure!(
        was_frozen || !is_behind,
        "node {id} is {distance} behind, and moving it forward could end holds early by as much. \
         Name the node that `status` says is ahead, or add --was-frozen if you know that this \
         one's machine stood still for that long"
    );
    ensure!(is_behind || !was_frozen, "node {id} is not behind, so it was not frozen");
    let (direction, risk) = match is_behind {
        true => ("forward", "If its time is the right one, holds end early by as much"),
        false => ("back", "If its time is the right one, holds last longer by as much"),
    };
    ensure!(
        yes,
        "this would move node {id}'s time {direction} by {distance}. {risk}. To do it, add --yes"
    );
    admin.reset_clock(id, Some(millis))?;
    Ok(print(&format!("node {id}'s time has moved {direction} by {distance}"))?)
}
