//! What an abandoned connection still delivers.

use std::sync::mpsc;
use std::thread::sleep;

use braidstream_cluster::LineageId;
use braidstream_replication::wire::LogMark;
use openraft::raft::VoteRequest;

use super::cluster::{A_WHILE, Cluster, PATIENCE, eventually};
use crate::broadcasts::Batch;
use crate::tickets::TICKET_LIFETIME;
use crate::types::Vote;
use crate::wire::{Envelope, RaftRequest, Reply, Request};
use crate::{Control, RequestError, framing};

#[test]
fn a_note_that_a_later_one_has_overtaken_is_dropped() {
    let mut cluster = Cluster::new(2, 0);
    cluster.start_all(0..2);
    let (listener, heard) = mpsc::channel();
    cluster.control(1).on_broadcast(move |note| listener.send(note.to_vec()).unwrap());
    cluster.on(0, async |control| {
        let admission = &control.node().admission;
        let (old, new) = (admission.dial(1).await.unwrap().0, admission.dial(1).await.unwrap().0);
        // The numbers are beyond those of the node's own calls.
        for (mut stream, call, note) in [(new, u64::MAX, "second"), (old, u64::MAX - 1, "first")] {
            // Each has a run of its own, so that the notes' numbers drop neither.
            let (run, notes) = (call, vec![note.into()]);
            let batch = Batch {
                sender: 0,
                run,
                receiver: 1,
                first: 0,
                notes,
                is_last: false,
                has_gateways: false,
            };
            let request = admission.seal(1, call, Request::Notes(batch)).unwrap();
            framing::write(&mut stream, &request).await.unwrap();
            framing::read::<Envelope<Reply>>(&mut stream).await.ok();
        }
    });
    assert_eq!(Vec::from_iter(heard.try_iter()), [b"second"]);
}

#[test]
fn a_command_is_refused_after_a_later_one_and_by_the_next_leader() {
    let mut cluster = Cluster::new(3, 0);
    cluster.start_all(0..3);
    let leader = cluster.leader();
    let asker = cluster.all_but(&[leader])[0];
    let drain = |cluster: &Cluster, ticket| {
        cluster.on(asker, async |it| it.with_ticket(ticket).set_drained(asker, true).await)
    };
    let ticket = cluster.on(asker, Control::ticket).unwrap();
    cluster.commit_something(leader);
    assert_eq!(drain(&cluster, ticket), Err(RequestError::Late));

    let ticket = cluster.on(asker, Control::ticket).unwrap();
    cluster.kill(leader);
    cluster.leader();
    assert_eq!(drain(&cluster, ticket), Err(RequestError::Late));
    eventually("a new ticket is honoured", || {
        drain(&cluster, cluster.on(asker, Control::ticket).ok()?).ok()
    });
}

/// Each founder has been reached by another attempt to found, as when one restarts between two.
#[test]
fn two_attempts_to_found_end_in_one_cluster() {
    let mut cluster = Cluster::new(2, 0);
    (0..2).for_each(|id| cluster.start(id));
    for id in 0..2 {
        cluster.on(id, async |control| {
            let node = &control.node();
            let reply =
                node.peers.call(1 - id, Request::Found(Some(LineageId(node.run))), PATIENCE).await;
            assert!(reply.is_ok());
        });
    }
    sleep(A_WHILE);
    cluster.kill(1);
    cluster.start(1);
    eventually("all the founders answer", || cluster.found(0).ok());
    assert_ne!(cluster.registered(0), cluster.registered(1));
}

/// One that led under the id of an attempt could miss the next attempt, which has another.
#[test]
fn founders_that_have_taken_an_id_wait_for_the_opener() {
    let mut cluster = Cluster::new(3, 0);
    (0..3).for_each(|id| cluster.start(id));
    for id in 0..2 {
        cluster.on(2, async |control| {
            let node = &control.node();
            let reply =
                node.peers.call(id, Request::Found(Some(LineageId(node.run))), PATIENCE).await;
            assert!(matches!(reply, Ok(Reply::Blank { .. })));
        });
    }
    sleep(A_WHILE);
    assert!(!(0..3).any(|id| cluster.control(id).node().store.state().has_history()));
    cluster.kill(2);
    cluster.start_all([2]);
}

#[test]
fn a_leader_that_has_just_lost_its_majority_gives_no_ticket() {
    let mut cluster = Cluster::new(3, 0);
    cluster.start_all(0..3);
    let leader = cluster.leader();
    let followers = cluster.all_but(&[leader]);
    followers.iter().for_each(|&id| cluster.kill(id));
    assert!(cluster.on(leader, Control::ticket).is_err());
    cluster.start_all(followers);
    cluster.commit_something(leader);
}

#[test]
fn a_command_that_commits_when_the_majority_returns_was_not_called_refused() {
    let mut cluster = Cluster::new(2, 0);
    cluster.start_all(0..2);
    // On a busy machine the leader may step down before the command comes.
    let (leader, follower) = eventually("a leader logs the command alone", || {
        let leader = cluster.leader();
        let ticket = cluster.on(leader, Control::ticket).ok()?;
        cluster.kill(1 - leader);
        let drain = async |it: &Control| it.with_ticket(ticket).set_drained(leader, true).await;
        let error = cluster.on(leader, drain).unwrap_err();
        if cluster.control(leader).node().store.state().newest().map.is_drained(leader) {
            assert!(error.to_string().contains("the outcome is unknown"), "{error}");
            return Some((leader, 1 - leader));
        }
        cluster.start_all([1 - leader]);
        None
    });
    sleep(TICKET_LIFETIME);
    assert!(!cluster.map(leader).is_drained(leader));
    cluster.start_all([follower]);
    eventually("it commits", || cluster.map(follower).is_drained(leader).then_some(()));
}

#[test]
fn a_founding_across_a_cut_names_the_nodes_and_ends_once_they_meet() {
    let mut cluster = Cluster::new(3, 0);
    cluster.add_proxies();
    cluster.cut(&[1], &[2]);
    (0..3).for_each(|id| cluster.start(id));
    let failure = eventually("the cut is found", || match cluster.found(0) {
        Err(RequestError::FoundersApart { asker, silent }) => Some((asker, silent)),
        outcome => outcome.ok().map(|_| panic!("it was founded across the cut")),
    });
    assert!([(1, vec![2]), (2, vec![1])].contains(&failure), "{failure:?}");
    cluster.heal();
    cluster.start_all([]);
    (0..3).for_each(|id| assert_ne!(cluster.registered(id), 0));
}

#[test]
fn a_raft_request_from_behind_its_senders_mark_is_dropped() {
    let mut cluster = Cluster::new(2, 0);
    cluster.start_all(0..2);
    // It is of no real process, which would stop as soon as it heard of it.
    let mark = LogMark { incarnation: u64::MAX, position: 5 };
    cluster.marks.lock().insert(1, [(0, mark)].into());
    eventually("node 1 has the mark", || cluster.control(1).node().process.mark_of(0));
    cluster.on(0, async |control| {
        let node = control.node();
        let vote = VoteRequest::new(Vote::new(0, 0), None);
        let request = Request::Raft(RaftRequest::PreVote(vote), node.runs.known());
        let mut stream = node.admission.dial(1).await.unwrap().0;
        for (call, position) in [(u64::MAX - 1, 4), (u64::MAX, 5)] {
            let sealed = node.admission.seal(1, call, request.clone()).unwrap();
            let told = Some(LogMark { position, ..mark });
            framing::write(&mut stream, &Envelope { told, ..sealed }).await.unwrap();
            let reply = framing::read::<Envelope<Reply>>(&mut stream).await.unwrap();
            assert_eq!(reply.heard, Some(mark));
            assert_eq!(matches!(reply.body, Reply::Raft(..)), position == 5);
        }
    });
}
