//! Rule N3, when two sides meet just as one of them takes its first write.

use std::thread::sleep;
use std::time::{Duration, Instant};

use braidstream_cluster::Command;
use braidstream_replication::NodeId;

use super::cluster::{A_WHILE, Cluster, eventually};
use crate::handshake::Introduction;
use crate::rivals;
use crate::side::Side;

/// Survivors of a takeover, and a node of a side that has them at other addresses, and so
/// outranks them until their first write.
fn beside_a_rival(survivors: NodeId) -> (Cluster, Introduction) {
    let mut cluster = Cluster::new(survivors * 2, 0);
    cluster.start_all(0..survivors * 2);
    let (lost, last) = (Vec::from_iter(0..survivors), survivors * 2 - 1);
    let dial = || cluster.on(last, async |it| it.node.admission.dial(0).await).ok();
    let (_, mut rival) = eventually("node 0 introduces itself", dial);
    rival.side.has_leader = true;
    for (_, address) in rival.side.members.range_mut(survivors..) {
        address.insert_str(0, "former.");
    }
    cluster.kill_at_once(&lost);
    eventually("they have taken over", || {
        cluster.on(last, async |control| {
            let plan = control.take_over(None).await.ok().filter(|plan| plan.given_up == lost)?;
            control.take_over(Some(plan)).await.ok()
        });
        cluster.control(last).node.feed.latest().map.was_given_up(0).then_some(())
    });
    cluster.await_voters(&cluster.all_but(&[]));
    cluster.commit_something(last);
    cluster.settle();
    (cluster, rival)
}

/// Has any node that leads propose the record of a write.
fn note_write(cluster: &Cluster) {
    for id in cluster.all_but(&[]).into_iter().filter(|&id| cluster.is_leading(id)) {
        let raft = cluster.control(id).node.voter.raft.get().unwrap();
        let command = Command::NoteWrite { splits: 1 };
        cluster.on(id, async |_| raft.client_write_ff(command.into(), None).await).unwrap();
    }
}

fn await_outranking(cluster: &Cluster, rival: &Introduction) {
    eventually("the record is committed", || {
        note_write(cluster);
        let outranks = |&id| cluster.control(id).node.admission.side().outranks(&rival.side);
        cluster.all_but(&[]).iter().all(outranks).then_some(())
    });
}

/// The other voter would go on to commit it, stop the rival, and be left with no majority.
#[test]
fn a_voter_that_has_logged_the_first_write_does_not_stop_before_the_commit() {
    let (cluster, rival) = beside_a_rival(2);
    let store = |id| cluster.control(id).node.store.clone();
    // Nothing commits while a disk is held up. Neither can a leader be elected, so each try lets go.
    let stops = eventually("both have logged the record", || {
        store(cluster.leader()).stall(|| {
            note_write(&cluster);
            let (started, has_logged) =
                (Instant::now(), |id| store(id).state().newest().map.splits_written_after() == 1);
            while !(2..4).all(has_logged) {
                (started.elapsed() < A_WHILE).then(|| sleep(Duration::from_millis(2)))?;
            }
            // A node with no leader does stop, and on a busy machine one may lose it at any time.
            let loses = |own: Side| own.has_leader && rival.side.outranks(&own);
            Some((2..4).any(|id| cluster.control(id).node.admission.stop_if(loses)))
        })
    });
    assert!(!stops);
    await_outranking(&cluster, &rival);
}

#[test]
#[should_panic(expected = "known bug:")]
fn no_node_stops_of_a_side_that_takes_its_first_write_just_after_a_meeting() {
    let (mut cluster, rival) = beside_a_rival(3);
    rivals::heed(&cluster.control(3).node, &rival);
    let stops = cluster.control(3).node.admission.given_up.is_cancelled();
    cluster.kill(3);
    await_outranking(&cluster, &rival);
    assert!(!stops, "known bug: a node of the side that goes on has stopped as given up");
}
