//! What a process does with its control plane, in place of a node and its operator.

use std::sync::Arc;
use std::time::Duration;

use braidstream_cluster::{Map, Vitals};
use braidstream_config::Config;
use braidstream_control::Control;
use braidstream_replication::{Position, Progress, Report};
use futures_util::future::join_all;
use tokio::time::sleep;

use crate::disk::MemoryDisk;
use crate::history::History;
use crate::network::machine_at;
use crate::process::Process;
use crate::tally::{self, Event};

/// As seldom as the control plane allows, which keeps a seed cheap.
const VITALS_INTERVAL: Duration = Duration::from_millis(350);

pub async fn run(
    process: Arc<Process>,
    config: Config,
    application: &'static str,
    disk: MemoryDisk,
    history: History,
) {
    let (before, callers) = (history.newest(), process.network.listen(process.machine));
    let started = Control::start_on(&config, application, process.clone(), callers, Box::new(disk));
    let failure = match started.await {
        Ok(control) => {
            process.control.set(control.clone()).ok();
            process.run(follow_maps(process.clone(), control.clone(), history, before));
            process.run(set_vitals(process.clone(), control.clone()));
            control.failed().await
        }
        Err(error) => error,
    };
    tracing::info!(%failure, "exits");
    process.failure.set(failure).ok();
    process.kill();
}

async fn follow_maps(process: Arc<Process>, control: Control, history: History, before: Map) {
    let Ok(incarnation) = control.registered().await else { return };
    let mut maps = control.maps();
    history.show(&maps.borrow());
    history.check_follows(&before, &maps.borrow(), "a registration");
    history.register(&process, incarnation);
    loop {
        let map = maps.borrow_and_update().clone();
        tracing::debug!(version = map.version(), "has a map");
        history.show(&map);
        report(&process, &control, &map);
        maps.changed().await.ok();
    }
}

/// Its copies are always in step, so that elections and moves go through.
fn report(process: &Process, control: &Control, map: &Map) {
    control.report(map.partitions().filter_map(|(id, partition)| {
        let assignment = &partition.assignment;
        let report = match partition.active() {
            None if assignment.is_held_by(process.node) => {
                let branch_epoch = assignment.epoch;
                let position = Position { branch_epoch, seqno: 1, proven: true, damaged: false };
                Report::Position(assignment.epoch, position)
            }
            Some(active) if active == process.node => {
                let mut in_step = assignment.holders();
                in_step.retain(|holder| map.is_alive(*holder));
                let drained_at = assignment.handover_to.map(|_| 1);
                Report::Progress(
                    assignment.epoch,
                    Progress { established: true, in_step, drained_at },
                )
            }
            _ => return None,
        };
        Some((id, report))
    }));
}

async fn set_vitals(process: Arc<Process>, control: Control) {
    loop {
        let map = process.map().unwrap_or_default();
        let is_linked = |at: &str| process.network.reaches(process.machine, machine_at(at));
        let peers = map.members().map(|member| &member.info).filter(|it| it.id != process.node);
        let links_up = peers.filter(|it| is_linked(&it.control_address)).map(|it| it.id).collect();
        control.set_vitals(Vitals { loaded: true, links_up, ..Vitals::default() });
        sleep(VITALS_INTERVAL).await;
    }
}

/// Asks for an entry that changes only the map's version. Returns whether it was acknowledged.
pub async fn commit(process: Arc<Process>, history: History) -> bool {
    let Some(control) = process.control().filter(|_| process.map().is_some()) else { return false };
    let (before, pauses) = (history.newest(), process.pauses());
    if control.set_drained(process.node, false).await.is_err() {
        return false;
    }
    tally::count(Event::Commit);
    // Another task publishes the map, and after a pause it may be behind this one.
    sleep(Duration::from_millis(1)).await;
    if let Some(map) = process.map().filter(|_| process.pauses() == pauses) {
        history.check_follows(&before, &map, "a commit");
    }
    true
}

pub async fn burst(process: Arc<Process>, history: History) {
    for _ in 0..11 {
        join_all((0..100).map(|_| commit(process.clone(), history.clone()))).await;
    }
}

/// Rule N1: once the cluster exists, `found` must say so.
pub async fn found(process: Arc<Process>, history: History) {
    let Some(control) = process.control() else { return };
    let existed = history.newest().is_bootstrapped();
    let outcome = control.found(false).await;
    tracing::info!(?outcome, "was asked to found the cluster");
    if let Ok(is_new) = outcome {
        assert!(!(is_new && existed), "the cluster was founded again");
        tally::count(if is_new { Event::Founding } else { Event::FoundingRefused });
    }
}
