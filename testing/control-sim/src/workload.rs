//! What a process does with its control plane, in place of a node and its operator.

use std::sync::Arc;
use std::time::Duration;

use braidstream_cluster::{Map, Vitals};
use braidstream_config::Config;
use braidstream_control::Control;
use futures_util::future::join_all;
use tokio::time::sleep;

use crate::copies;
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
    history: History,
) {
    let (before, callers) = (history.newest(), process.network.listen(process.machine));
    let disk = Box::new(process.disk.clone());
    let started = Control::start_on(&config, application, process.clone(), callers, disk);
    let failure = match started.await {
        Ok(control) => {
            process.control.set(control.clone()).ok();
            process.run(follow_maps(process.clone(), control.clone(), history.clone(), before));
            process.run(set_vitals(process.clone(), control.clone(), history));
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
        copies::advance(&process, &history);
        maps.changed().await.ok();
    }
}

async fn set_vitals(process: Arc<Process>, control: Control, history: History) {
    loop {
        let map = process.map().unwrap_or_default();
        let is_linked = |at: &str| process.network.reaches(process.machine, machine_at(at));
        let peers = map.members().map(|member| &member.info).filter(|it| it.id != process.node);
        let links_up = peers.filter(|it| is_linked(&it.control_address)).map(|it| it.id).collect();
        control.set_vitals(Vitals { loaded: true, links_up, ..Vitals::default() });
        copies::advance(&process, &history);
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

/// Forces the elections that wait.
pub async fn force(process: Arc<Process>, _: History) -> Option<()> {
    process.control()?.force(process.control()?.plan_force().await.ok()?).await.ok()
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
