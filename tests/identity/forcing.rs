//! `force-election` and `recover` look for the nodes that they would leave out, and promise only
//! what they have seen.

use std::io::Write;
use std::net::TcpListener;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use braidstream_chaos::lab::network::{Plane, Trouble};
use braidstream_cluster::{Rebalance, is_majority};
use braidstream_config::{ByteSize, Config};
use braidstream_control::Forcing;
use braidstream_rig::{PATIENCE, eventually, until};
use braidstream_runtime::admin::{ClusterStatus, NodeState, NodeStatus, Operation, Request};

use crate::operator::Nodes;
use crate::site::Site;

const ACCEPT: &str = "force-election --accept-data-loss";

/// The command with which `survivors` go on by themselves.
fn go_on_with(site: &Site, survivors: impl Nodes) -> String {
    format!("{} --accept-data-loss --yes", site.replace_line(survivors))
}

#[test]
fn it_does_not_go_on_without_copies_that_answer_the_operator() {
    let mut site = Site::running(5, 0);
    site.interpose();
    site.cut_off(&[3, 4]);
    site.wait_until(PATIENCE, |it| it.waiting.iter().any(|waiting| waiting.nodes == [3, 4]))
        .unwrap();
    for command in ["force-election", ACCEPT] {
        let (succeeded, said) = site.attempt(0, command);
        assert!(!succeeded && said.contains("leave out nodes 3, 4"), "{said}");
    }
    assert!(site.admin().status().unwrap().without_active > 0);

    (3..5).for_each(|node| site.kill(node).unwrap());
    site.run(0, ACCEPT);
    site.await_seats(0);
}

/// Forces the election of a partition on the nodes of `side`, as an operator would who cannot reach
/// them. They get no maps, but keep their links. Once the new active sells, the old one must not.
fn assert_one_side_sells(nodes: u32, side: &[u32]) {
    let mut site = Site::new(nodes);
    site.rig.lab.network.interpose(&mut site.rig.lab.cluster).unwrap();
    site.rig.start_all();
    let map = site.settle().map;
    site.rig.network.trouble(Trouble::Severed, |it| {
        it.plane == Plane::Control && side.contains(&it.from) != side.contains(&it.to)
    });
    let is_cut_off = |node| side.contains(&node);
    let mut partitions = map.partitions().filter(|(_, it)| is_cut_off(it.home));
    let (id, entry) =
        partitions.find(|(_, it)| is_majority(&it.assignment.copies, is_cut_off)).unwrap();
    let dry_run =
        Request::Operate(Operation::Force { dry_run: true, accepted: Default::default() });
    eventually("the election is forced", || {
        let reply = site.rig.ask(0, &["BRAID", str::from_utf8(&dry_run.to_json()).unwrap()])?;
        let plan: Forcing = serde_json::from_str(reply.as_str()?).ok()?;
        plan.losses.iter().find(|it| it.partition == id)?;
        site.admin().force(plan).ok()
    });
    let seat = site.rig.key(id, "seat");
    let sells =
        |node| site.rig.ask(node, &["SET", &seat, "1"]).is_some_and(|it| it.as_str() == Some("OK"));
    until("the new active sells", || (0..nodes).filter(|&it| !is_cut_off(it)).any(sells));
    assert!(!sells(entry.home), "both sides sell");
}

#[test]
fn a_forced_election_stops_an_active_that_gets_no_maps_but_keeps_its_links() {
    assert_one_side_sells(5, &[3, 4]);
}

#[test]
fn a_forced_election_outwaits_the_lease_of_five_nodes_that_are_cut_off() {
    assert_one_side_sells(11, &[6, 7, 8, 9, 10]);
}

/// Answers each caller with a TLS alert, as a node does that the command cannot talk to.
fn stand_in_for(site: &Site, node: u32) -> (Arc<AtomicBool>, JoinHandle<()>) {
    let port = TcpListener::bind(site.client_address(node)).unwrap();
    port.set_nonblocking(true).unwrap();
    let is_over = Arc::new(AtomicBool::new(false));
    let is_ended = is_over.clone();
    let serving = std::thread::spawn(move || {
        while !is_ended.load(Relaxed) {
            match port.accept() {
                Ok((mut caller, _)) => drop(caller.write_all(&[21, 3, 3, 0, 2, 2, 48])),
                Err(_) => std::thread::sleep(Duration::from_millis(5)),
            }
        }
    });
    (is_over, serving)
}

#[test]
fn a_node_that_answers_in_a_way_that_is_not_understood_does_not_pass_for_dead() {
    let mut site = Site::running(3, 0);
    site.run(0, "verify");
    (0..2).for_each(|node| site.kill(node).unwrap());
    let (is_over, serving) = stand_in_for(&site, 0);
    let (succeeded, said) = site.attempt_line(&go_on_with(&site, [2]));
    is_over.store(true, Relaxed);
    serving.join().unwrap();
    assert!(!succeeded && said.contains("leave out node 0,"), "{said}");
    site.recover_survivors([2]);
    site.await_seats(2);
}

#[test]
fn it_accepts_only_the_losses_that_it_listed() {
    let mut site = Site::running(7, 0);
    let lose = |site: &mut Site, nodes: [u32; 2]| {
        nodes.into_iter().for_each(|node| site.pause(node).unwrap());
        nodes.into_iter().for_each(|node| site.kill(node).unwrap());
    };
    let plan_without = |site: &Site, node| {
        let plan = || site.admin().plan_force().ok().filter(|it| it.left_out.contains_key(&node));
        eventually("partitions wait", plan)
    };
    lose(&mut site, [5, 6]);
    let listed = plan_without(&site, 5);
    site.kill(4).unwrap();
    plan_without(&site, 4);
    let refusal = site.admin().force(listed).unwrap_err().to_string();
    assert!(refusal.contains("no longer do what was listed"), "{refusal}");

    site.start_each(4..7);
    site.settle();
    site.assert_seats_are_held(0);
}

#[test]
fn a_node_that_dies_after_the_dry_run_is_not_left_out_unlisted() {
    let mut site = Site::running(7, 0);
    site.run(0, "verify");
    (5..7).for_each(|node| site.pause(node).unwrap());
    (5..7).for_each(|node| site.kill(node).unwrap());
    until("it lists them", || site.attempt(0, "force-election").1.contains("add --accept"));
    site.kill(4).unwrap();
    let (succeeded, said) = site.attempt(0, ACCEPT);
    assert!(!succeeded && said.contains("list the loss of node 4."), "{said}");
    site.run(0, ACCEPT);
    site.wait_until(PATIENCE, |it| it.without_active == 0).unwrap();
}

#[test]
fn a_node_that_is_no_member_offers_no_takeover() {
    let mut site = Site::running(3, 0);
    let (outsider, lineage) = (site.add_node().unwrap(), site.lineage_of(0));
    site.start(outsider).unwrap();
    site.rig.wait_for_log(outsider, "is not a member");
    (0..3).for_each(|node| site.kill(node).unwrap());
    site.refuses(&site.recover_line(&format!("--replace {lineage} --yes"), [outsider]), "any data");
}

#[test]
fn a_cut_off_node_whose_founders_are_gone_does_not_take_over_a_live_cluster() {
    let mut site = Site::running(3, 3);
    site.run(3, "rebalance --remove 0,1,2");
    (0..3).for_each(|node| drop(site.release(node)));
    site.interpose();
    site.kill(3).unwrap();
    site.cut_off(&[3]);
    site.start(3).unwrap();
    site.refuses(&go_on_with(&site, [3]), "leave out nodes 4, 5");

    site.mend();
    site.await_members(3);
    site.await_seats(3);
}

#[test]
fn a_takeover_promises_nothing_of_copies_that_it_has_not_seen() {
    let mut site = Site::running(3, 0);
    site.power_off_all().unwrap();
    let files = walk(&site.data_dir(1));
    let is_segment =
        |it: &&std::path::PathBuf| it.file_name().unwrap().to_string_lossy().starts_with("log-");
    let segment = files.iter().filter(is_segment).min().unwrap();
    let segment = std::fs::File::options().write(true).open(segment).unwrap();
    segment.write_all_at(&[0xAA; 4096], 8192).unwrap();
    site.start_each(0..2);
    let dry_run = site.recover_survivors(0..2);
    assert!(dry_run.contains("may be lost") && !dry_run.contains("nothing is lost"), "{dry_run}");
    site.await_members(2);
}

fn walk(path: &std::path::Path) -> Vec<std::path::PathBuf> {
    let Ok(entries) = std::fs::read_dir(path) else { return vec![path.into()] };
    entries.flat_map(|entry| walk(&entry.unwrap().path())).collect()
}

#[test]
fn the_survivors_of_a_site_are_not_filled_past_their_memory_limit() {
    let mut site = lose_a_site_when_filled_to(58);
    let said = site.run_line(&go_on_with(&site, 3..6));
    assert!(!said.contains("not fit"), "{said}");
    await_lack_of_room(&mut site);
    assert!(fullest(&site) < 100, "{}%", fullest(&site));
    site.await_seats(3);
}

/// Three copies of everything do not fit, so the moves go on until they have to wait.
fn await_lack_of_room(site: &mut Site) {
    let is_stuck = |it: &ClusterStatus| {
        it.moves.running == 0 && it.problems.iter().any(|problem| problem.contains("wait for room"))
    };
    site.wait_until(PATIENCE, |it| is_stuck(it) || it.nodes.iter().any(|it| it.usage.is_full))
        .unwrap();
}

/// Until none has run for longer than a finished one holds up the next.
fn await_end_of_moves(site: &Site) {
    let (mut last, mut since) = (None, Instant::now());
    until("the moves settle", || {
        // The map's version also changes whenever a busy machine gets a node called slow.
        let ClusterStatus { map, moves, problems, .. } = status(site);
        let now = (map.plan_id(), moves, map.assigned_bytes());
        if last.as_ref() != Some(&now) {
            eprintln!("{now:?} {problems:?}");
            (last, since) = (Some(now), Instant::now());
        }
        moves.running == 0 && since.elapsed() > Duration::from_secs(3)
    });
}

#[test]
fn new_nodes_on_the_lost_hosts_end_a_rebuilds_wait_for_memory() {
    let mut site = lose_a_site_when_filled_to(58);
    site.run_line(&go_on_with(&site, 3..6));
    await_lack_of_room(&mut site);
    let added = [0, 1, 2].map(|lost| site.start_new_node_in_place_of(lost));
    let addresses = added.map(|id| site.client_address(id)).join(",");
    site.insist(3, &format!("rebalance --add {addresses}"));
    site.await_members(6);
    site.await_seats(added[0]);
}

#[test]
fn third_copies_leave_room_for_the_second_copies_of_partitions_that_wait() {
    let mut site = two_sites_filled_to(68, |it| it.rebuild_delay = Duration::from_secs(3));
    (3..6).for_each(|node| site.kill(node).unwrap());
    // Half of the members are rebuilt only on an operator's word.
    site.wait_until(PATIENCE, |it| it.map.dead_that_stop_holds().len() == 3).unwrap();
    let removal = Rebalance::EvenOut { add: Vec::new(), remove: vec![3, 4, 5] };
    site.admin().rebalance(removal, false).unwrap();
    await_lack_of_room(&mut site);
    await_end_of_moves(&site);
    site.insist(0, ACCEPT);
    site.await_seats(0);
}

#[test]
fn survivors_with_no_room_for_second_copies_are_not_filled_either() {
    let mut site = lose_a_site_when_filled_to(85);
    let (_, dry_run) = site.attempt_line(&site.replace_line(3..6));
    assert!(dry_run.contains("second copies will probably not fit"), "{dry_run}");
    let (succeeded, said) = site.attempt_line(&go_on_with(&site, 3..6));
    assert!(!succeeded && said.contains("wait for the memory for a second copy"), "{said}");
    assert!(
        said.contains("the recovery is done") && !said.contains("nothing was changed"),
        "{said}"
    );
    await_end_of_moves(&site);
    assert!(fullest(&site) < 100, "{}%", fullest(&site));
    let is_set = |seat| site.call(3, &["SET", &format!("free{seat}"), "1"]).as_str() == Some("OK");
    until("the other partitions take writes", || (0..16).any(is_set));

    for node in 3..6 {
        site.edit_config(node, |it| it.data_limit = Some(ByteSize::b(3 * LIMIT))).unwrap();
        site.kill(node).unwrap();
        site.start(node).unwrap();
        let is_back = |it: &NodeStatus| it.state == NodeState::Up && it.incarnation != 0;
        site.wait_until(PATIENCE, |it| it.node(node).is_some_and(is_back)).unwrap();
    }
    site.insist(3, ACCEPT);
    site.await_members(3);
    site.await_seats(3);
}

const LIMIT: u64 = 30 << 20;

fn status(site: &Site) -> ClusterStatus {
    eventually("a node answers", || site.admin().status().ok())
}

/// As a percentage of the limit.
fn fullest(site: &Site) -> u64 {
    let nodes = status(site).nodes;
    nodes.iter().map(|node| node.usage.data_bytes * 100 / LIMIT).max().unwrap()
}

fn lose_a_site_when_filled_to(percent: u64) -> Site {
    let mut site = two_sites_filled_to(percent, |_| {});
    (0..3).for_each(|node| site.kill(node).unwrap());
    site
}

fn two_sites_filled_to(percent: u64, configure: fn(&mut Config)) -> Site {
    let mut site = Site::in_racks("eeewww");
    site.kill_all().unwrap();
    for id in site.ids() {
        site.edit_config(id, |config| config.data_limit = Some(ByteSize::b(LIMIT))).unwrap();
        site.edit_config(id, configure).unwrap();
    }
    site.start_all().unwrap();
    site.settle();
    let (value, mut keys) = ("x".repeat(20_000), 0..);
    while fullest(&site) < percent {
        for key in keys.by_ref().take(40) {
            until("it is set", || {
                site.call(0, &["SET", &key.to_string(), &value]).as_str() == Some("OK")
            });
        }
    }
    site.run(0, "verify");
    await_recorded_sizes(&mut site);
    site
}

/// A takeover goes by the sizes in its survivors' maps, which a quick fill leaves far behind.
fn await_recorded_sizes(site: &mut Site) {
    let are_recorded = |status: &ClusterStatus| {
        let assigned = status.map.assigned_bytes();
        status.nodes.iter().all(|it| {
            it.state == NodeState::Up && it.usage.data_bytes <= assigned[&it.id] + LIMIT / 50
        })
    };
    let version = site.wait_until(PATIENCE, are_recorded).unwrap().map.version();
    site.wait_until(PATIENCE, |it| it.nodes.iter().all(|node| node.map_version >= version))
        .unwrap();
}

#[test]
fn a_forwarder_with_no_node_behind_it_is_not_called_a_running_node() {
    let mut site = Site::running(3, 0);
    (0..2).for_each(|node| site.kill(node).unwrap());
    let forwarder = TcpListener::bind(site.client_address(0)).unwrap();
    forwarder.set_nonblocking(true).unwrap();
    site.wait_until(PATIENCE, |it| it.raft_leader.is_none()).unwrap();
    let (_, said) = std::thread::scope(|scope| {
        let command = scope.spawn(|| site.attempt_line(&site.replace_line([2])));
        while !command.is_finished() {
            drop(forwarder.accept());
            std::thread::sleep(Duration::from_millis(5));
        }
        command.join().unwrap()
    });
    assert!(!said.contains("finds running") && said.contains("only a proxy"), "{said}");
}
