//! What a damaged copy has read beyond its gap is committed whole or not at all (rule D8).

use braidstream_replication::journal::Replay;

use crate::harness::{Cluster, Message};

const SEATS: u64 = 200;

fn restart_with_salvage(cluster: &mut Cluster, committed: u64) {
    cluster.start_loading(0);
    cluster.node(0).load_and(|copy| {
        let sales = (0..SEATS).map(|seat| format!("seat{seat:03}=ada").into_bytes());
        copy.mark_damaged();
        copy.keep_salvaged(sales.collect(), committed);
    });
}

/// Node 0 is damaged, the others have only just started, and there is no active.
fn damaged(committed: u64) -> Cluster {
    let mut cluster = Cluster::new(1);
    cluster.raise_epoch(0);
    [1, 2].into_iter().for_each(|node| cluster.restart(node));
    restart_with_salvage(&mut cluster, committed);
    cluster.run(10);
    cluster
}

fn force(cluster: &mut Cluster) {
    cluster.edit(0, |entry| entry.forced_epoch = entry.epoch);
    cluster.appoint(0, 0);
}

fn sold(cluster: &Cluster, node: u32) -> u64 {
    cluster.text(node, 0).matches("=ada").count() as u64
}

#[test]
fn no_copy_is_proven_or_in_step_and_nothing_commits_with_a_part_of_the_salvage() {
    let mut cluster = damaged(SEATS);
    assert_eq!(cluster.answer(0, 0).unwrap().salvaged, SEATS);
    force(&mut cluster);
    let (last, mut has_had_a_part) = (cluster.position(0, 0).seqno, false);
    while sold(&cluster, 1) < SEATS {
        cluster.turn();
        assert!(cluster.now < 3_000 && [0, SEATS].contains(&sold(&cluster, 0)));
        let position = cluster.position(1, 0);
        if position.seqno < last {
            has_had_a_part |= position.seqno > 2;
            assert!(!position.proven && !cluster.progress(0).in_step.contains(&1));
        }
    }
    assert!(has_had_a_part);
}

#[test]
fn a_crash_at_any_moment_costs_none_of_the_salvage() {
    for (turns, is_disk_stalled) in (0..40).flat_map(|it| [(it, false), (it, true)]) {
        let mut cluster = damaged(SEATS);
        cluster.node(0).is_disk_stalled = is_disk_stalled;
        let journaled = cluster.node(0).disk.len();
        force(&mut cluster);
        cluster.run(turns);
        // Until its log goes on, each start reads past the gap.
        match cluster.node(0).disk.len() == journaled {
            true => restart_with_salvage(&mut cluster, SEATS),
            false => cluster.restart(0),
        }
        cluster.elect(0, &[0, 1, 2]);
        cluster.settle();
        assert_eq!(sold(&cluster, 1), SEATS, "after {turns} turns");
    }
}

#[test]
fn only_an_operators_word_brings_back_what_may_never_have_been_acknowledged() {
    for is_forced in [false, true] {
        let mut cluster = damaged(0);
        if is_forced {
            force(&mut cluster)
        } else {
            cluster.appoint(0, 0)
        }
        cluster.settle();
        assert_eq!(sold(&cluster, 1), SEATS * u64::from(is_forced));
    }
}

#[test]
fn a_copy_that_has_gone_on_salvages_nothing() {
    let mut cluster = damaged(SEATS);
    cluster.cut(0, 1);
    cluster.appoint(0, 1);
    cluster.overflow_memory(0);
    cluster.commit(0, "seat000=bo");
    cluster.connect(0, 1);
    cluster.run_until(|it| it.position(0, 0).seqno > 1);
    assert!(cluster.count(1, 0, Message::Accept) > 0);
    cluster.raise_epoch(0);
    force(&mut cluster);
    cluster.run(1_000);
    assert_eq!(sold(&cluster, 0), 0);
}

#[test]
#[should_panic(expected = "known bug:")]
fn a_repair_that_is_cut_short_costs_none_of_the_salvage() {
    let mut cluster = damaged(SEATS);
    cluster.cut(0, 1);
    cluster.appoint(0, 1);
    for seat in 0..SEATS / 2 {
        cluster.commit(0, &format!("seat{seat:03}=ada"));
    }
    cluster.connect(0, 1);
    cluster.run_until(|it| it.position(0, 0).seqno > 1);
    [1, 2].into_iter().for_each(|node| cluster.crash(node));
    cluster.raise_epoch(0);
    cluster.edit(0, |entry| entry.copies = [0].into_iter().collect());
    force(&mut cluster);
    cluster.settle();
    assert!(sold(&cluster, 0) >= SEATS / 2, "known bug: what it had read past its gap is gone");
}
