//! Connections that only take up room, and a load that comes over TLS.

use std::fs;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::process::{Command, Stdio};

use braidstream_local::Process;
use braidstream_rig::{Rig, until};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::secured::{Client, log_in, run_with_password, say, secured, set_key};

const MAX_CONNECTIONS: usize = 8;
const FULL: &str = "-ERR max number of clients reached";

fn small_node() -> Rig {
    let mut rig = secured(1).open();
    rig.edit_configs(|config| config.max_connections = MAX_CONNECTIONS);
    rig.start_all();
    rig
}

fn connect_silently(ports: &[SocketAddr], each: usize) -> Vec<TcpStream> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    (0..each).flat_map(|_| ports).map(|port| TcpStream::connect(port).unwrap()).collect()
}

fn ping(rig: &Rig) -> (String, Client) {
    let mut client = log_in(rig, 0, &rig.read("password")).unwrap();
    (say(&mut client, "PING"), client)
}

#[test]
fn silent_connections_use_few_descriptors_and_lock_nobody_out() {
    let rig = small_node();
    let (client, http) = (rig.config(0).client_listen(), rig.config(0).listen.http.unwrap());
    let descriptors =
        || fs::read_dir(format!("/proc/{}/fd", rig.cluster.pid(0).unwrap())).unwrap().count();
    let before = descriptors();
    let _silent = connect_silently(&[client, http], 300);

    assert_eq!(ping(&rig).0, "PONG");
    assert!(run_with_password(&rig, "password", "status").unwrap().starts_with("healthy"));
    let (mut probe, mut page) = (TcpStream::connect(http).unwrap(), String::new());
    probe.write_all(b"GET /ready HTTP/1.1\r\nHost: node\r\n\r\n").unwrap();
    probe.read_to_string(&mut page).unwrap();
    assert!(page.contains("200 OK"), "{page}");
    assert!(descriptors() < before + 120, "{} after {before}", descriptors());
}

#[test]
fn silent_connections_on_every_port_leave_descriptors_under_a_low_limit() {
    let mut rig = secured(1).open();
    let (mut node, log) = (Command::new("bash"), fs::File::create(rig.path("log")).unwrap());
    let line = format!(
        "ulimit -n 256; exec {} node --config node0/config.toml",
        env!("CARGO_BIN_EXE_braidstream")
    );
    node.args(["-c", &line]).current_dir(rig.path(".")).stdout(Stdio::null()).stderr(log);
    let node = Process::spawn(node).unwrap();
    rig.cluster.found().unwrap();
    rig.settle();

    let config = rig.config(0);
    let ports = [
        config.client_listen(),
        config.link_listen(),
        config.control_listen(),
        config.listen.http.unwrap(),
    ];
    let _silent = connect_silently(&ports, 200);
    set_key(&rig, "seat:1");
    assert!(run_with_password(&rig, "password", "status").unwrap().starts_with("healthy"));
    let open = fs::read_dir(format!("/proc/{}/fd", node.id())).unwrap().count();
    assert!(open < 246 && !rig.read("log").contains("open files"), "{open}");
}

#[test]
fn a_full_port_answers_operators_and_takes_back_the_places_of_idle_clients() {
    let rig = small_node();
    let (replies, mut clients): (Vec<_>, Vec<_>) = (0..MAX_CONNECTIONS).map(|_| ping(&rig)).unzip();
    assert_eq!(replies, ["PONG"; MAX_CONNECTIONS]);
    assert_eq!(ping(&rig).0, FULL);
    let status = run_with_password(&rig, "password", "status").unwrap();
    assert!(status.starts_with("healthy") && status.contains("leader"), "{status}");
    run_with_password(&rig, "admin-password", "rebalance --cancel").unwrap();

    until("a new client gets in", || {
        assert_eq!(say(&mut clients[0], "PING"), "PONG", "a busy client keeps its place");
        ping(&rig).0 == "PONG"
    });
}

#[test]
fn bench_sells_seats_over_tls() {
    let mut rig = secured(1).open();
    rig.start_all();
    let target =
        format!("--node {} --ca ca.pem --password {}", rig.address(0), rig.read("password"));
    let line = format!("bench {target} --workload long-holds --rate 2000 --duration 1 --json");
    let output = braidstream_rig::command_in(rig.folder.path(), &line).output().unwrap();
    assert!(output.status.success(), "{}", output.stderr.escape_ascii());
}

#[test]
fn bench_takes_its_password_from_its_flag_before_any_variable() {
    let mut rig = secured(1).open();
    rig.start_all();
    let password = rig.read("password");
    let bench = |flags: &[&str], variable, value| {
        let line = "bench --workload long-holds --rate 200 --duration 1 --ca ca.pem --node";
        let mut bench = braidstream_rig::command_in(rig.folder.path(), line);
        bench.arg(rig.address(0)).args(flags).env(variable, value);
        braidstream_rig::outcome(bench).unwrap();
    };
    fs::write(rig.path("other"), "another-clusters-password").unwrap();
    bench(&[], "BRAIDSTREAM_PASSWORD", password.as_str());
    bench(&[&format!("--password={password}")], "BRAIDSTREAM_PASSWORD_FILE", "other");
}

#[test]
fn bench_finds_the_cluster_by_the_variables_of_the_admin_commands() {
    let mut rig = secured(1).open();
    rig.start_all();
    let line = "bench --workload long-holds --rate 200 --duration 1";
    let mut bench = braidstream_rig::command_in(rig.folder.path(), line);
    let nobody = rig.config(0).me().client.port + 100;
    bench.env("BRAIDSTREAM_NODE", format!("127.0.0.1:{nobody},{}", rig.address(0)));
    bench.env("BRAIDSTREAM_CA", "ca.pem").env("BRAIDSTREAM_PASSWORD_FILE", "password");
    braidstream_rig::outcome(bench).unwrap();
}
