//! The program's commands, against real node processes.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use braidstream_bench::client::Client;
use braidstream_local::{PortBlock, Process, Signal};
use braidstream_rig::{PATIENCE, Rig, Setup, Twice, command, outcome, resend};
use braidstream_seats::resp::{Connection, OwnedReply};

const KEYS: usize = 200;

/// Whether it succeeded, and all that it printed.
fn attempt(line: &str) -> (bool, String) {
    outcome(command(line)).map_or_else(|text| (false, text), |text| (true, text))
}

fn run(line: &str) -> String {
    let (succeeded, output) = attempt(line);
    assert!(succeeded, "{line}: {output}");
    output
}

fn start(nodes: u32) -> Rig {
    Setup::nodes(nodes).partitions(64).start()
}

/// Follows redirections.
fn call(address: &str, words: &[&str]) -> OwnedReply {
    Client::new(None, PATIENCE).call_via(address, words).unwrap()
}

fn hold_seats(address: &str) {
    for seat in 0..KEYS {
        let hold = ["SET", &format!("seat{seat}"), &seat.to_string(), "NX"];
        let reply = resend(Twice::Harms, || call(address, &hold));
        assert_eq!(reply.as_str(), Some("OK"), "{reply:?}");
    }
}

fn assert_seats_are_held(address: &str) {
    for seat in 0..KEYS {
        let reply = call(address, &["GET", &format!("seat{seat}")]);
        assert_eq!(reply.as_str(), Some(seat.to_string().as_str()), "{reply:?}");
    }
}

#[test]
fn writes_survive_killing_every_node_and_then_moving() {
    let mut rig = start(4);
    let node = rig.address(0);
    hold_seats(&node);
    rig.cluster.kill_all().unwrap();
    rig.cluster.start_all().unwrap();
    run(&format!("status --node {node} --wait-healthy 60"));
    assert_seats_are_held(&node);

    rig.wait_until(|status| status.is_settled());
    assert!(run(&format!("rebalance --node {node} --shuffle 8")).contains("moved 8 partitions"));
    assert_seats_are_held(&node);
    assert!(run(&format!("verify --node {node}")).contains("64 partitions have equal copies"));
}

#[test]
fn a_node_is_added_and_another_removed() {
    let mut rig = start(3);
    let node = rig.address(0);
    hold_seats(&node);
    let added = rig.cluster.add_node().unwrap();
    rig.cluster.start(added).unwrap();
    let added = rig.address(added);
    run(&format!("rebalance --node {node} --add {added}"));
    run(&format!("rebalance --node {node} --remove 1"));
    rig.cluster.kill(1).unwrap();

    let status = rig.cluster.wait_healthy(PATIENCE).unwrap();
    assert_eq!(Vec::from_iter(status.nodes.iter().map(|node| node.id)), [0, 2, 3]);
    assert!(status.nodes.iter().all(|node| node.actives >= 21));
    assert_seats_are_held(&added);
    run(&format!("verify --node {added}"));
}

#[test]
fn a_cluster_founded_with_one_node_refuses_to_grow() {
    let mut rig = start(1);
    let added = rig.cluster.add_node().unwrap();
    rig.cluster.start(added).unwrap();
    let (node, added) = (rig.address(0), rig.address(added));
    let (succeeded, output) = attempt(&format!("rebalance --node {node} --add {added}"));
    assert!(!succeeded && output.contains("cannot grow"), "{output}");
    assert_eq!(rig.status().nodes.len(), 1);
}

#[test]
fn partitions_that_lost_two_copies_wait_until_an_operator_accepts_the_loss() {
    let mut rig = start(5);
    let node = rig.address(0);
    rig.cluster.pause(3).unwrap();
    rig.cluster.kill(4).unwrap();
    rig.cluster.kill(3).unwrap();
    let is_waiting = |status: &braidstream_runtime::admin::ClusterStatus| {
        status.waiting.iter().any(|waiting| waiting.nodes == [3, 4])
    };
    rig.wait_until(is_waiting);
    assert!(run(&format!("status --node {node}")).contains("force-election"));
    assert!(!attempt(&format!("verify --node {node}")).0);

    let (succeeded, output) = attempt(&format!("force-election --node {node}"));
    assert!(!succeeded && output.contains("nothing was changed"), "{output}");
    assert!(is_waiting(&rig.status()));
    run(&format!("force-election --node {node} --accept-data-loss"));
    rig.wait_until(|status| status.without_active == 0);
    hold_seats(&node);
}

#[test]
fn a_node_whose_start_is_stuck_on_its_disk_lets_no_client_in() {
    let mut rig = start(1);
    rig.cluster.kill(0).unwrap();
    let raft_log = rig.cluster.data_dir(0).join("raft/log");
    fs::remove_file(&raft_log).unwrap();
    assert!(Command::new("mkfifo").arg(&raft_log).status().unwrap().success());
    rig.cluster.start(0).unwrap();
    // Opening a pipe returns once the node has opened its end, which it then reads for ever.
    let _pipe = fs::File::options().write(true).open(&raft_log).unwrap();
    assert!(Connection::connect(rig.address(0), PATIENCE).is_err());
}

#[test]
fn dev_outlives_a_killed_node_and_reopens_its_folder() {
    let (folder, mut ports) = (braidstream_folders::in_memory(), PortBlock::find(3).unwrap());
    let (dir, base_port) = (folder.path().display(), ports.hand_over());
    let node = format!("127.0.0.1:{base_port}");
    let start_dev = |flags: &str| {
        let (reader, writer) = std::io::pipe().unwrap();
        let mut dev = command(&format!("dev --dir {dir}{flags}"));
        dev.stdout(writer);
        let dev = Process::spawn(dev).unwrap();
        let mut lines = BufReader::new(reader).lines().map(Result::unwrap);
        assert!(lines.next().unwrap().starts_with("ready"));
        (dev, lines)
    };
    let (mut dev, mut lines) =
        start_dev(&format!(" --nodes 3 --partitions 16 --base-port {base_port}"));
    hold_seats(&node);

    let restart = format!("node --config {dir}/node1/config.toml");
    assert!(attempt(&restart).1.contains("already running"));
    let pid = fs::read_to_string(folder.path().join("node1/pid")).unwrap();
    let pid = rustix::process::Pid::from_raw(pid.trim().parse().unwrap()).unwrap();
    rustix::process::kill_process(pid, Signal::KILL).unwrap();
    assert!(lines.next().unwrap().contains(&restart));
    assert!(!attempt(&format!("status --node {node} --wait-healthy 0.2")).0);
    let mut restart = command(&restart);
    restart
        .env(braidstream_runtime::RUNTIME_DIR_VARIABLE, folder.path().join("run/1"))
        .stderr(Stdio::null());
    let restarted = Process::spawn(restart).unwrap();
    run(&format!("status --node {node} --wait-healthy 60"));

    drop(restarted);
    dev.signal(Signal::TERM).unwrap();
    assert_eq!(lines.count(), 0);
    let _dev = start_dev("");
    assert_seats_are_held(&node);
}
