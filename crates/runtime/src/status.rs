//! The data path's part of a node's status.

use crate::admin::{LinkStatus, NodeState, NodeStatus, PartitionStatus, Role};
use braidstream_cluster::Phase;
use braidstream_replication::wire::EndReason;
use braidstream_replication::{CopyStatus, FIRST_OBSERVER_ID, PartitionId};

use braidstream_node::{Node, Table};

use crate::link_thread::Wiring;
use crate::timing::read_clocks;

pub fn fill_status<T: Table>(
    node: &Node<T>,
    wiring: &Wiring<T>,
    status: &mut NodeStatus,
    with_partitions: bool,
) {
    let replicator = node.replicator();
    status.state = match (node.is_stopping(), replicator.is_loaded()) {
        (true, _) => NodeState::Stopping,
        (false, true) => NodeState::Up,
        (false, false) => NodeState::Loading,
    };
    status.incarnation = node.identity().incarnation;
    status.map_version = node.map().version();
    status.absence_ms = node.map().absence(status.id);
    let (load, wait_ms) = node.load();
    status.typical_wait_ms = wait_ms;
    status.load_percent = (load * 100) as f64 / braidstream_cluster::FULL_LOAD as f64;
    status.lacks_boot_record = !wiring.record.is_kept();
    status.delays = wiring.delays.worst();
    let clock = node.clock_status(read_clocks());
    (status.clock_skew_ms, status.clock_problem) = (clock.skew_ms, clock.problem);
    (status.clock_turn, status.clock_turns) = (clock.turn, clock.turns);
    status.clock_agreed_since = clock.agreed_since;
    status.clock_lag_ms = node.map().clock_lag();
    fill_links(node, status);
    fill_counters(node, wiring, status);
    for (partition, entry) in node.map().partitions() {
        status.stopped_partitions += usize::from(entry.phase() == Phase::Stopped);
        if !replicator.assignment(partition).is_held_by(status.id) {
            continue;
        }
        let own = replicator.copy_status(partition);
        let copy = partition_status(node, partition, &own);
        status.without_room += u32::from(own.lacks_room);
        status.diverged += u32::from(own.has_diverged);
        status.failed_copies.extend(own.state_failed.then_some(partition));
        match copy.role {
            Role::Active => {
                status.actives += 1;
                status.not_in_step += u32::from(!copy.in_step);
            }
            Role::Replica => {
                status.replicas += 1;
                status.unproven += u32::from(!copy.in_step);
                // A failed copy is readmitted only once rebuilt, and there may be no good one left.
                let awaits_readmission = !entry.assignment.counts(status.id) && !own.state_failed;
                status.behind += u32::from(own.is_catching_up || awaits_readmission);
            }
            Role::Learner => status.learners += 1,
        }
        status.partitions.extend(with_partitions.then_some(copy));
    }
}

fn partition_status<T: Table>(
    node: &Node<T>,
    partition: PartitionId,
    copy: &CopyStatus,
) -> PartitionStatus {
    let assignment = node.replicator().assignment(partition);
    // A copy is proven before it hears that what it has synced is committed.
    let has_caught_up = copy.position.proven && node.replicator().is_readable(partition);
    let (role, in_step) = match &copy.progress {
        Some(progress) => {
            let is_in_step = |node| progress.in_step.contains(node) && assignment.counts(*node);
            (Role::Active, progress.established && assignment.copies.iter().all(is_in_step))
        }
        None if assignment.copies.contains(&node.identity().node) => (Role::Replica, has_caught_up),
        None => (Role::Learner, has_caught_up),
    };
    let branch = node.replicator().history(partition).0.last().map(|branch| branch.id);
    PartitionStatus {
        partition,
        role,
        epoch: assignment.epoch,
        branch_tag: branch.filter(|id| id.epoch == assignment.epoch).map(|id| id.tag),
        seqno: copy.commit,
        lag_ms: copy.lag,
        in_step,
        catch_up_bytes_received: copy.catch_up_bytes_received,
    }
}

fn fill_links<T: Table>(node: &Node<T>, status: &mut NodeStatus) {
    let mut links = node.replicator().link_statuses();
    links.retain(|link| link.peer < FIRST_OBSERVER_ID);
    let peers = node.map().members().map(|member| member.info.id);
    let statuses = peers.filter(|&peer| peer != status.id).map(|peer| {
        let down = LinkStatus { peer, ..LinkStatus::default() };
        links.iter().find(|link| link.peer == peer).map_or(down, |link| LinkStatus {
            peer,
            up: true,
            streams_in: link.inbound_streams as u32,
            streams_out: link.outbound_streams as u32,
            bytes_received: link.bytes_received,
            bytes_sent: link.bytes_sent,
            credit_available: link.credit_limit.saturating_sub(link.credit_spent),
            lag_ms: link.lag,
        })
    });
    status.links = statuses.collect();
    let is_linked = |id| id == status.id || links.iter().any(|link| link.peer == id);
    status.outnumbered = !node.map().most_members(is_linked);
}

fn fill_counters<T: Table>(node: &Node<T>, wiring: &Wiring<T>, status: &mut NodeStatus) {
    let (requests, streams) = (node.counters(), node.replicator().counters());
    let ends = |reason| wiring.event_log.stream_ends.get(reason).copied().unwrap_or(0);
    let refusals = node.usage().refusals.by_cause();
    status.counters = crate::admin::Counters {
        links_opened: streams.links_opened,
        catch_up_bytes_received: streams.catch_up_bytes_received,
        catch_up_bytes_sent: streams.catch_up_bytes_sent,
        wire_bytes_received: streams.wire_bytes_received,
        wire_bytes_sent: streams.wire_bytes_sent,
        record_bytes_logged: streams.record_bytes_logged,
        writes: requests.writes,
        reads: requests.reads,
        expiries: requests.expiries,
        aborts: streams.aborts,
        rollbacks: wiring.event_log.rollbacks,
        snapshots: wiring.event_log.snapshots,
        stream_ends: EndReason::ALL.iter().map(|it| (it.to_string(), ends(it))).collect(),
        refusals: refusals.map(|(cause, count)| (cause.into(), count)).collect(),
        ..Default::default()
    };
    let buffer_bytes = node.replicator().buffer_bytes() + wiring.sockets.buffer_bytes();
    status.usage.replication_buffer_bytes = buffer_bytes as u64;
    status.usage.keys = node.usage().keys;
    status.usage.memory_bytes = node.usage().memory_bytes;
    status.usage.data_bytes = node.usage().data_bytes;
    status.usage.data_capacity_bytes = node.capacity();
    status.usage.is_full = node.is_full();
}
