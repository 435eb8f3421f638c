//! Which answers confirm a read (rule W6).

use braidstream_replication::Outcome;
use braidstream_replication::wire::{TimeAnswer, TimeMessage, TimeQuestion};

use crate::harness::Cluster;

/// Node 0 asks both of its peers for the time, and they answer.
fn ask_time(cluster: &mut Cluster, round: u64) {
    cluster.node(0).replicator.ask_time(TimeQuestion { round, asked_at: 0 });
    cluster.run(20);
    for peer in [1, 2] {
        let replicator = &mut cluster.node(peer).replicator;
        let Some((0, TimeMessage::Question(question))) = replicator.poll_time_message() else {
            panic!("node {peer} was not asked");
        };
        replicator.answer_time(0, TimeAnswer { question, steady: 0, wall: 0, lag: 0, guess: None });
    }
    cluster.run(20);
}

/// What becomes at once of a read that came before `round`.
fn read_before(cluster: &mut Cluster, round: u64) -> Outcome {
    let ticket = cluster.node(0).replicator.begin_read_before(0, round);
    cluster.on(0).read_outcome(0, ticket)
}

#[test]
fn an_answer_about_the_time_confirms_a_read_only_on_an_open_stream() {
    let mut cluster = Cluster::new(1);
    ask_time(&mut cluster, 1);
    assert_eq!(read_before(&mut cluster, 1), Outcome::Committed);

    // Node 0 hears neither of the election nor that its streams are closed.
    [1, 2].into_iter().for_each(|peer| cluster.wire(peer, 0).is_delayed = true);
    cluster.node(0).is_running = false;
    cluster.elect(0, &[1, 2]);
    cluster.commit(0, "seat=ada");
    cluster.node(0).is_running = true;
    assert_eq!(read_before(&mut cluster, 2), Outcome::Pending);

    [1, 2].into_iter().for_each(|peer| cluster.wire(peer, 0).is_delayed = false);
    ask_time(&mut cluster, 2);
    assert_eq!(read_before(&mut cluster, 2), Outcome::Pending);
}
