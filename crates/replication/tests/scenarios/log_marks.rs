//! Rule F10: what a node does when a peer has heard of more than its log holds.

use braidstream_replication::wire::{LinkMessage, LogMark};

use crate::harness::{Cluster, small_settings};

const LOADED: u64 = 100;

/// Node 1 has restarted with its proofs, and has yet to hear from an active.
fn restarted() -> (Cluster, LogMark) {
    let (mut cluster, mark) = loading();
    finish_loading(&mut cluster);
    (cluster, mark)
}

fn loading() -> (Cluster, LogMark) {
    let mut cluster = Cluster::new(1);
    cluster.commit(0, "seat=ada");
    cluster.settle();
    let incarnation = cluster.node(1).identity.incarnation;
    cluster.raise_epoch(0);
    cluster.start_loading(1);
    cluster.node(1).replicator.restore_marks(incarnation, Default::default());
    (cluster, LogMark { incarnation, position: LOADED + 1 })
}

fn finish_loading(cluster: &mut Cluster) {
    cluster.node(1).replicator.restore_proofs(|_| true);
    cluster.node(1).load();
    cluster.node(1).replicator.note_loaded_position(LOADED);
    cluster.run(100);
}

fn tell(cluster: &mut Cluster, mark: LogMark) {
    cluster.forge(2, 1, |out| LinkMessage::Heard(mark).put(out));
    cluster.run(100);
}

#[test]
fn a_copy_has_gone_back_only_if_its_predecessor_had_got_further() {
    let (mut cluster, mark) = restarted();
    tell(&mut cluster, LogMark { position: LOADED, ..mark });
    assert!(cluster.answer(1, 0).is_some_and(|it| it.proven && !it.gone_back));
    tell(&mut cluster, mark);
    assert!(cluster.answer(1, 0).is_some_and(|it| !it.proven && it.gone_back));
    cluster.restart(1);
    assert!(cluster.position(1, 0).gone_back);
}

#[test]
fn a_mark_of_a_former_disk_voids_no_proof() {
    let (mut cluster, mark) = restarted();
    tell(&mut cluster, LogMark { incarnation: mark.incarnation - 1, ..mark });
    assert!(cluster.answer(1, 0).unwrap().proven);
}

#[test]
fn a_mark_that_comes_during_the_load_accuses_unless_it_is_of_a_former_disk() {
    for is_of_a_former_disk in [false, true] {
        let (mut cluster, mark) = loading();
        let incarnation = mark.incarnation - u64::from(is_of_a_former_disk);
        cluster.run(100);
        tell(&mut cluster, LogMark { incarnation, ..mark });
        finish_loading(&mut cluster);
        let answer = cluster.answer(1, 0).unwrap();
        assert_eq!((answer.proven, answer.gone_back), (is_of_a_former_disk, !is_of_a_former_disk));
    }
}

#[test]
fn a_relayed_mark_accuses_and_is_checked_only_once_the_answer_says_so() {
    let (mut cluster, mark) = restarted();
    let harmless = LogMark { position: LOADED, ..mark };
    cluster.node(1).is_disk_stalled = true;
    cluster.node(1).replicator.handle_relayed_marks(vec![harmless]);
    assert_eq!(cluster.on(1).checked_marks(), [harmless]);
    cluster.node(1).replicator.handle_relayed_marks(vec![mark]);
    cluster.run(100);
    assert!(cluster.answer(1, 0).unwrap().proven && cluster.on(1).checked_marks().is_empty());
    cluster.node(1).is_disk_stalled = false;
    cluster.run(100);
    assert!(cluster.answer(1, 0).is_some_and(|it| !it.proven && it.gone_back));
    assert_eq!(cluster.on(1).checked_marks(), [mark]);
}

#[test]
fn a_relayed_mark_shows_a_process_that_it_was_reverted_while_it_ran() {
    let (mut cluster, _) = restarted();
    let incarnation = cluster.node(1).identity.incarnation;
    cluster.node(1).replicator.share_log_position(LOADED);
    for (position, is_reverted) in [(LOADED, false), (LOADED + 1, true)] {
        cluster.node(1).replicator.handle_relayed_marks(vec![LogMark { incarnation, position }]);
        assert_eq!(cluster.on(1).is_reverted(), is_reverted);
        assert_eq!(cluster.on(1).checked_marks().is_empty(), is_reverted);
    }
}

#[test]
fn an_answer_says_what_its_copy_knows_to_be_committed() {
    let (cluster, _) = restarted();
    let active = cluster.answer(0, 0).unwrap();
    assert_eq!(active.committed, active.rank());
}

#[test]
fn a_quiet_copy_is_repaired_however_late_the_mark_comes() {
    for has_caught_up in [false, true] {
        let (mut cluster, mark) = restarted();
        cluster.node(1).is_disk_stalled = !has_caught_up;
        cluster.appoint(0, 0);
        cluster.run(100);
        tell(&mut cluster, mark);
        assert_eq!(cluster.position(1, 0).proven, has_caught_up);
        cluster.node(1).is_disk_stalled = false;
        cluster.settle();
        assert!(cluster.position(1, 0).proven && !cluster.position(1, 0).gone_back);
    }
}

#[test]
fn a_process_that_was_reverted_while_it_ran_notices() {
    let (mut cluster, _) = restarted();
    let incarnation = cluster.node(1).identity.incarnation;
    cluster.node(1).replicator.share_log_position(LOADED);
    tell(&mut cluster, LogMark { incarnation, position: LOADED });
    assert!(!cluster.on(1).is_reverted());
    tell(&mut cluster, LogMark { incarnation, position: LOADED + 1 });
    assert!(cluster.on(1).is_reverted());
}

#[test]
fn an_operators_word_proves_only_copies_that_look_whole() {
    for has_gone_back in [false, true] {
        let (mut cluster, mark) = loading();
        assert!(!cluster.node(1).replicator.vouch(), "it has yet to load");
        cluster.node(1).load();
        cluster.node(1).replicator.note_loaded_position(LOADED);
        cluster.run(100);
        tell(&mut cluster, LogMark { position: LOADED + u64::from(has_gone_back), ..mark });
        assert!(!cluster.answer(1, 0).unwrap().proven);
        assert!(cluster.node(1).replicator.vouch());
        cluster.run(100);
        assert_eq!(cluster.answer(1, 0).unwrap().proven, !has_gone_back);
    }
}

/// With eight links, a mark is due every 40 ms.
#[test]
fn a_mark_waits_for_other_messages_but_never_past_its_interval() {
    for pause in [3, 21, 39, 90] {
        let mut cluster = Cluster::new(1);
        (5..9).for_each(|node| cluster.add_node(node));
        (0..3).for_each(|node| cluster.node(node).replicator.announce_map_version(1, |_| 0));
        cluster.raise_epoch(0);
        cluster.run(50);
        let (mut synced_at, mut frames) = (Vec::new(), 0);
        for now in 0..400 {
            // Node 0 syncs promises, which no peer is sent, and then falls idle.
            if now % pause == 0 && now < 300 {
                cluster.raise_epoch(0);
                cluster.node(0).write_journal();
                synced_at.push(now);
            }
            cluster.node(0).replicator.share_log_position(synced_at.len() as u64);
            cluster.turn();
            frames += cluster.wire(0, 1).in_flight.len();
            let heard = cluster.on(1).heard_marks().get(&0).map_or(0, |it| it.position);
            let oldest_untold = synced_at.get(heard as usize);
            assert!(oldest_untold.is_none_or(|at| now - at <= 40), "{now} with {pause}");
        }
        let pings = 400 / small_settings().heartbeat_interval as usize + 1;
        assert!(frames <= 300 / 40 + 2 + 2 * pings, "{frames} with {pause}");
    }
}
