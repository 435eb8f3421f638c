//! What a process does with its control plane, in place of a node and its operator.

use std::sync::Arc;
use std::time::Duration;

use braidstream_cluster::{NodeInfo, Vitals};
use braidstream_config::Config;
use braidstream_control::Control;
use braidstream_control::host::MemoryRecord;
use futures_util::future::join_all;
use tokio::time::sleep;

use crate::copies;
use crate::history::Versions;
use crate::network::machine_at;
use crate::process::Process;
use crate::tally::{self, Event};

/// As seldom as the control plane allows, which keeps a seed cheap.
const VITALS_INTERVAL: Duration = Duration::from_millis(350);

pub async fn run(
    process: Arc<Process>,
    config: Config,
    application: &'static str,
    record: Arc<MemoryRecord>,
) {
    let (before, callers) = (process.history.versions(), process.network.listen(&process));
    let disk = Box::new(process.disk.clone());
    let started = Control::start_on(
        &config,
        application,
        process.clone(),
        callers,
        disk,
        record,
        Default::default(),
    );
    let failure = match started.await {
        Ok(control) => {
            process.control.set(control.clone()).ok();
            process.first_standing.set(control.standing()).ok();
            process.run(follow_maps(process.clone(), control.clone(), before));
            process.run(set_vitals(process.clone(), control.clone()));
            control.failed().await
        }
        Err(error) => error,
    };
    tracing::info!(%failure, "exits");
    process.failure.set(failure).ok();
    process.kill();
}

async fn follow_maps(process: Arc<Process>, control: Control, before: Versions) {
    let Ok(incarnation) = control.registered().await else { return };
    let mut maps = control.maps();
    let first = maps.borrow().clone();
    process.history.show_map(&process, &first);
    before.check_followed_by(&first, "a registration");
    process.history.register(&process, incarnation, &first);
    process.incarnation.set(incarnation).ok();
    loop {
        let map = maps.borrow_and_update().clone();
        tracing::debug!(version = map.version(), "has a map");
        process.history.show_map(&process, &map);
        copies::advance(&process);
        maps.changed().await.ok();
    }
}

async fn set_vitals(process: Arc<Process>, control: Control) {
    loop {
        process.history.check_standing(&process);
        let map = process.map().unwrap_or_default();
        let is_linked = |at: &str| {
            let peer = process.network.reach(process.machine, machine_at(at));
            peer.is_some_and(|it| it.incarnation.get().is_some())
        };
        let peers = map
            .members()
            .map(|member| &member.info)
            .filter(|it| it.id != process.node && !map.was_given_up(it.id));
        let links_up = peers.filter(|it| is_linked(&it.control_address)).map(|it| it.id).collect();
        let capacity = braidstream_cluster::Capacity::of_disk(1 << 30);
        let space = braidstream_cluster::Space { capacity, ..Default::default() };
        let map_version = map.version();
        control.set_vitals(Vitals {
            loaded: true,
            links_up,
            space,
            map_version,
            ..Vitals::default()
        });
        copies::advance(&process);
        sleep(VITALS_INTERVAL).await;
    }
}

/// Asks for an entry that changes only the map's version. Returns whether it was acknowledged.
pub async fn commit(process: Arc<Process>) -> bool {
    let Some(control) = process.control().filter(|_| process.map().is_some()) else { return false };
    let (before, pauses) = (process.history.versions(), process.pauses());
    if control.set_drained(process.node, false).await.is_err() {
        return false;
    }
    tally::count(Event::Commit);
    // Another task publishes the map, and after a pause it may be behind this one.
    sleep(Duration::from_millis(1)).await;
    if let Some(map) = process.map().filter(|_| process.pauses() == pauses) {
        before.check_followed_by(&map, "a commit");
    }
    true
}

pub async fn burst(process: Arc<Process>) {
    for _ in 0..11 {
        join_all((0..100).map(|_| commit(process.clone()))).await;
    }
}

/// Returns whether the move was acknowledged.
pub async fn move_node(process: Arc<Process>, info: NodeInfo) -> bool {
    let (node, to) = (info.id, machine_at(&info.control_address));
    let outcome = process.ask(async |control| control.move_node(info).await).await;
    tracing::info!(node, to, ?outcome, "move");
    outcome.and_then(Result::ok).inspect(|()| tally::count(Event::MemberMoved)).is_some()
}

/// Forces the elections that wait.
pub async fn force(process: Arc<Process>) -> Option<()> {
    process.control()?.force(process.control()?.plan_force().await.ok()?).await.ok()
}

/// Rule N1: once the cluster exists, `found` must say so.
pub async fn found(process: Arc<Process>) {
    let Some(control) = process.control() else { return };
    let existed = process.history.lineage(process.site).is_some();
    let outcome = control.found(false).await;
    tracing::info!(?outcome, "was asked to found the cluster");
    if let Ok(is_new) = outcome {
        assert!(!(is_new && existed), "the cluster was founded again");
        tally::count(if is_new { Event::Founding } else { Event::FoundingRefused });
    }
}
