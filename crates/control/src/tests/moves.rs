//! Rule N2: an address changes only by command.

use std::thread::sleep;

use braidstream_cluster::{Command, CommandError, MemberState, NodeInfo};
use braidstream_replication::NodeId;

use super::cluster::{A_WHILE, Cluster, eventually, reserve_port};
use crate::handshake::Introduction;
use crate::storage::Change;
use crate::{Control, Error, node_info};

fn move_to(cluster: &Cluster, spare: NodeId) {
    let to = node_info(cluster.configs[spare as usize].me());
    eventually("it is moved", || cluster.on(0, async |it| it.move_node(to.clone()).await).ok());
}

#[test]
fn a_node_at_a_new_address_waits_for_the_command_even_if_its_original_is_gone() {
    for has_folder in [true, false] {
        let mut cluster = Cluster::new(3, 1);
        cluster.impersonate(2, 3);
        let before = cluster.start_all(0..3)[2];
        cluster.settle();
        cluster.kill(2);
        if has_folder {
            cluster.copy_folder(2, 3);
        }
        cluster.start(3);
        cluster.await_reason(3, "braidstream move 2 --to");
        sleep(A_WHILE);
        assert_eq!(cluster.incarnation_seen(0, 2), before);
        assert_eq!(cluster.control(3).standing().lineage().is_some(), has_folder);

        move_to(&cluster, 3);
        assert!(cluster.registered(3) > before);
        cluster.await_voters(&[0, 1, 2]);
        cluster.start(2);
        cluster.await_reason(2, "is recorded at");
    }
}

#[test]
fn a_move_takes_no_effect_while_the_node_has_a_vote() {
    let cluster = Cluster::running(3);
    let mut state = cluster.control(2).node().feed.latest();
    let member = state.map.member(2).unwrap().clone();
    let to = Command::Move(NodeInfo { control_address: "new:1".into(), ..member.info });
    assert_eq!(state.execute(&to), Err(CommandError::StillUp(2)));
    let death = Command::SetState { node: 2, revision: member.revision, state: MemberState::Down };
    state.execute(&death).unwrap();
    assert_eq!(state.execute(&to), Err(CommandError::StillVotes(2)));
}

/// Each of three restarted voters needs both others, so no leader can bring the news.
#[test]
fn a_disk_from_before_a_move_learns_of_it_without_a_leader() {
    for restored in [1, 3] {
        let mut cluster = Cluster::new(3, 1);
        cluster.impersonate(2, 3);
        cluster.start_all(0..3);
        cluster.settle();
        cluster.kill(2);
        cluster.copy_folder(2, 3);
        let old_disk = std::fs::read(cluster.log_file(restored)).unwrap();
        move_to(&cluster, 3);
        cluster.start_all([3]);
        cluster.await_voters(&[0, 1, 2]);
        cluster.settle();
        cluster.kill_at_once(&[0, 1, 3]);
        cluster.write_log(restored, &old_disk);
        cluster.start_all([0, 1, 3]);
    }
}

#[test]
fn a_process_whose_node_was_moved_while_it_was_cut_off_stops() {
    let cluster = Cluster::running(3);
    cluster.cut(&[2], &[0, 1]);
    let to = NodeInfo { control_address: "new:1".into(), ..node_info(cluster.configs[2].me()) };
    eventually("it is moved", || cluster.on(0, async |it| it.move_node(to.clone()).await).ok());
    cluster.heal();
    assert_eq!(cluster.on(2, Control::failed), Error::Moved);
}

/// Node 6's config becomes that of node 5, unchanged but for the port that it binds.
fn with_clone() -> Cluster {
    let mut cluster = Cluster::new(6, 1);
    let clone = &mut cluster.configs[6];
    clone.listen.control = Some(clone.control_listen());
    (clone.join, clone.node_id) = (None, 5);
    cluster
}

#[test]
fn a_clone_with_an_unchanged_config_is_refused_whether_or_not_its_original_runs() {
    let mut cluster = with_clone();
    let original = cluster.start_all(0..6)[5];
    cluster.start(6);
    cluster.await_reason(6, "still runs as node 5");
    cluster.kill(5);
    cluster.await_reason(6, "cannot be reached");
    sleep(A_WHILE);
    assert_eq!(cluster.incarnation_seen(0, 5), original);
}

#[test]
fn a_new_machine_behind_the_same_name_needs_no_command_and_the_old_process_stops() {
    let mut cluster = with_clone();
    cluster.add_proxies();
    let original = cluster.start_all(0..6)[5];
    cluster.cut(&[5], &[0, 1, 2, 3, 4]);
    let new_machine = cluster.configs[6].control_listen();
    for id in 0..5 {
        cluster.configs[id as usize].routes[5].control = Some(new_machine.into());
        cluster.kill(id);
    }
    assert!(cluster.start_all([0, 1, 2, 3, 4, 6])[5] > original);
    cluster.heal();
    assert_eq!(cluster.on(5, Control::failed), Error::Superseded);
}

#[test]
fn a_registered_process_is_called_back_once_another_has_been_admitted_in_its_place() {
    let cluster = Cluster::running(3);
    let peer = cluster.leader();
    let old = cluster.all_but(&[peer])[0];
    let is_admitted = || cluster.on(old, async |it| it.node().admission.dial(peer).await).is_ok();
    cluster.deafen(old);
    assert!(is_admitted(), "the map names it, so it needs no call back");

    let run = cluster.control(old).node().run;
    let other = Introduction { run: !run, ..cluster.control(old).node().admission.introduction() };
    cluster.control(peer).node().admission.directory.admit(&other, Some(run));
    assert!(!is_admitted());
}

#[test]
fn a_move_back_is_not_done_while_the_move_away_is_still_in_the_log() {
    let mut cluster = Cluster::running(3);
    cluster.kill(2);
    cluster.await_voters(&[0, 1]);
    let home = node_info(cluster.configs[2].me());
    let away = NodeInfo { control_address: "127.0.0.1:1".into(), ..home.clone() };
    let leader = cluster.leader();
    let node = cluster.control(leader).node();
    eventually("it may move", || node.feed.latest().execute(&Command::Move(away.clone())).ok());
    let try_move = |to: &NodeInfo, ticket| {
        cluster.on(leader, async |it| {
            tokio::time::timeout(A_WHILE / 4, it.with_ticket(ticket).move_node(to.clone())).await
        })
    };
    let raft = node.voter.raft.get().unwrap();
    let ticket = eventually("it has a ticket", || cluster.on(leader, Control::ticket).ok());
    cluster.control(1 - leader).node().store.stall(|| {
        let log = async |_: &Control| raft.client_write_ff(Command::Move(away).into(), None).await;
        cluster.on(leader, log).unwrap();
        assert_ne!(try_move(&home, ticket), Ok(Ok(())));
    });
}

fn await_the_latest_version(cluster: &Cluster) {
    let is_raised = |id| cluster.map(id).cluster_version() == braidstream_cluster::CLUSTER_VERSION;
    eventually("it is raised", || cluster.all_but(&[]).into_iter().all(is_raised).then_some(()));
}

#[test]
fn an_address_is_still_called_a_hundred_moves_later() {
    let mut cluster = Cluster::new(3, 0);
    cluster.start_all(0..3);
    await_the_latest_version(&cluster);
    cluster.kill(2);
    // Sockets that are bound, and do not listen, keep these addresses from other tests.
    let places = Vec::from_iter((0..100).map(|_| reserve_port()));
    for place in &places {
        let control_address = place.local_addr().unwrap().to_string();
        let to = NodeInfo { control_address, ..node_info(cluster.configs[2].me()) };
        eventually("it moves", || cluster.on(0, async |it| it.move_node(to.clone()).await).ok());
    }
    // Nobody's config has this one.
    let old_machine = std::net::TcpListener::bind(places[0].local_addr().unwrap()).unwrap();
    old_machine.set_nonblocking(true).unwrap();
    eventually("it is called", || old_machine.accept().ok());
}

/// Node 2 is stopped. Its Raft file is current but for the provenance, as if a peer that was behind
/// had filled it.
fn with_a_foreign_provenance() -> Cluster {
    let mut cluster = Cluster::new(4, 0);
    cluster.start_all(0..4);
    await_the_latest_version(&cluster);
    let mut fork = cluster.map(2);
    let (info, replaces) = (fork.member(2).unwrap().info.clone(), cluster.incarnation_seen(2, 2));
    fork.apply(&Command::Register { info, token: 7, replaces }).unwrap();
    cluster.kill(3);
    let spare = reserve_port();
    let control_address = spare.local_addr().unwrap().to_string();
    let to = NodeInfo { control_address, ..node_info(cluster.configs[3].me()) };
    eventually("it moves", || cluster.on(0, async |it| it.move_node(to.clone()).await).ok());
    let noted = || cluster.control(2).node().identity.provenance();
    let has_noted = || cluster.map(2).departures() == 1 && noted() == cluster.map(2).provenance(2);
    eventually("it has noted the move", || has_noted().then_some(()));
    let foreign = Change::Provenance(fork.provenance(2).unwrap());
    cluster.on(2, async |it| it.node().store.change_and_sync(foreign).await).unwrap();

    cluster.kill(2);
    cluster
}

fn assert_node_2_is_fenced_at_its_start(mut cluster: Cluster) {
    cluster.start(2);
    cluster.await_reason(2, "is fenced");
    assert!(!cluster.map(2).is_bootstrapped());
}

#[test]
fn a_folder_with_a_foreign_provenance_is_fenced_before_it_serves_although_it_was_admitted() {
    assert_node_2_is_fenced_at_its_start(with_a_foreign_provenance());
}

#[test]
fn a_foreign_provenance_outlasts_the_raft_file() {
    let cluster = with_a_foreign_provenance();
    std::fs::remove_file(cluster.log_file(2)).unwrap();
    assert_node_2_is_fenced_at_its_start(cluster);
}

#[test]
fn the_data_path_sees_a_peers_registration_only_once_the_disk_has_it() {
    let mut cluster = Cluster::new(5, 0);
    cluster.start_all(0..5);
    await_the_latest_version(&cluster);
    cluster.settle();
    let [slow, restarted, ..] = cluster.all_but(&[cluster.leader()])[..] else { unreachable!() };
    let (node, old) = (cluster.control(slow).node(), cluster.registered(restarted));
    node.store.stall(|| {
        cluster.kill(restarted);
        cluster.start(restarted);
        let heard = || node.feed.latest().map.member(restarted).unwrap().incarnation;
        eventually("it hears of the registration", || (heard() > old).then_some(()));
        std::thread::sleep(A_WHILE / 4);
        assert_eq!(cluster.incarnation_seen(slow, restarted), old);
    });
    eventually("it is published", || {
        (cluster.incarnation_seen(slow, restarted) > old).then_some(())
    });
}
