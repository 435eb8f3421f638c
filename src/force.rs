//! `braidstream force-election`: ends the wait of partitions whose copies are lost, under a live
//! Raft leader.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use braidstream_cluster::{PossibleLoss, name_nodes, nothing_is_lost_unless};
use braidstream_control::Forcing;
use braidstream_runtime::admin::Admin;

use crate::target::Target;
use crate::terminal::print;
use crate::waiting::await_leader;

const UNCHANGED: &str = "nothing was changed. Starting the missing nodes ends the wait with no \
    loss. To go on without them instead, add --accept-data-loss";
const UNCHANGED_AFTER_RECOVER: &str = "nothing was changed. The nodes that `recover` gave up must \
    stay off. To go on without the missing nodes, add --accept-data-loss";

#[derive(clap::Args)]
pub struct Args {
    // It gains service without the lost nodes, at once. It is off because acknowledged writes may go.
    // Turn it on once the dry run has been read: journal/bugs/k43-force-beside-running-nodes.md.
    /// Go ahead. Without this, only list what may be lost
    #[arg(long)]
    accept_data_loss: bool,

    #[command(flatten)]
    target: Target,
}

pub fn run(args: Args) -> Result<()> {
    let admin = args.target.admin()?;
    let status = await_leader(&admin)?;
    let forcing = admin.plan_force()?;
    let missing = forcing.losses.iter().flat_map(|loss| &loss.missing);
    let missing = BTreeSet::from_iter(missing.chain(forcing.left_out.keys()).copied());
    // The dry run is another process, so the nodes keep its list.
    let unlisted = admin.swap_listed(&status, Some(&missing));
    if forcing == Forcing::default() {
        print("no partition is waiting for a lost copy; nothing was changed")?;
    } else {
        print_plan(&forcing)?;
        let is_given_up = missing.iter().any(|&node| status.map.was_given_up(node));
        ensure!(
            args.accept_data_loss,
            if is_given_up { UNCHANGED_AFTER_RECOVER } else { UNCHANGED }
        );
        ensure!(
            unlisted.is_empty(),
            "nothing was changed: the last dry run did not list the loss of {}. Start what is down, \
             or read the list above and run this again",
            name_nodes(&unlisted)
        );
        carry_out(&admin, forcing)?;
    }
    if args.accept_data_loss {
        admin.swap_listed(&status, None);
    }
    Ok(())
}

pub fn print_plan(forcing: &Forcing) -> Result<()> {
    print_losses(&forcing.losses)?;
    if !forcing.uncounted.is_empty() {
        let dead = name_nodes(&forcing.uncounted);
        print(&format!("holds go on without the clocks of {dead}, whose copies are rebuilt"))?;
    }
    if let count @ 1.. = forcing.without_room {
        print(&format!("{count} partitions go on waiting: their second copies would not fit"))?;
    }
    Ok(())
}

pub fn carry_out(admin: &Admin, forcing: Forcing) -> Result<()> {
    let (count, without_room) = (forcing.losses.len(), forcing.without_room);
    admin.force(forcing)?;
    print(&format!("forced the elections of {count} partitions"))?;
    ensure!(
        without_room == 0,
        "{without_room} partitions still wait for the memory for a second copy. Delete keys, add \
         nodes, or restart the nodes in turn with larger disks or a higher `data_limit`"
    );
    Ok(())
}

/// A line for each partition that may really lose writes, and then the sums.
fn print_losses(losses: &[PossibleLoss]) -> Result<()> {
    let (mut at_risk, mut safe) = (0, BTreeMap::<Vec<u32>, usize>::new());
    for loss in losses {
        if let Some(mut doubted) = loss.safe_unless.clone() {
            doubted.sort_unstable();
            *safe.entry(doubted).or_default() += 1;
        } else {
            at_risk += 1;
            print(&loss.to_string())?;
        }
    }
    for (doubted, count) in safe {
        print(&format!("{count} partitions: {}", nothing_is_lost_unless(&doubted)))?;
    }
    if at_risk > 0 {
        print(&format!("{at_risk} partitions: acknowledged writes may be lost"))?;
    }
    Ok(())
}
