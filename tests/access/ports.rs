//! Connections that only take up room.

use std::fs;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::process::{Command, Stdio};

use braidstream_local::Process;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::site::{Client, PATIENCE, Site, say, within};

const MAX_CONNECTIONS: usize = 8;
const FULL: &str = "-ERR max number of clients reached";

fn small_node() -> Site {
    let mut site = Site::new(1);
    site.edit_configs(|config| config.max_connections = MAX_CONNECTIONS);
    site.start();
    site
}

fn connect_silently(ports: &[SocketAddr], each: usize) -> Vec<TcpStream> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    (0..each).flat_map(|_| ports).map(|port| TcpStream::connect(port).unwrap()).collect()
}

fn ping(site: &Site) -> (String, Client) {
    let mut client = site.log_in(0, &site.read("password")).unwrap();
    (say(&mut client, "PING"), client)
}

#[test]
fn silent_connections_use_few_descriptors_and_lock_nobody_out() {
    let site = small_node();
    let (client, http) = (site.config(0).client_listen(), site.config(0).listen.http.unwrap());
    let descriptors =
        || fs::read_dir(format!("/proc/{}/fd", site.cluster.pid(0).unwrap())).unwrap().count();
    let before = descriptors();
    let _silent = connect_silently(&[client, http], 300);

    assert_eq!(ping(&site).0, "PONG");
    assert!(site.admin("password", "status").unwrap().starts_with("healthy"));
    let (mut probe, mut page) = (TcpStream::connect(http).unwrap(), String::new());
    probe.write_all(b"GET /ready HTTP/1.1\r\nHost: node\r\n\r\n").unwrap();
    probe.read_to_string(&mut page).unwrap();
    assert!(page.contains("200 OK"), "{page}");
    assert!(descriptors() < before + 120, "{} after {before}", descriptors());
}

#[test]
fn silent_connections_on_every_port_leave_descriptors_under_a_low_limit() {
    let mut site = Site::new(1);
    let (mut node, log) = (Command::new("bash"), fs::File::create(site.path("log")).unwrap());
    let line = format!(
        "ulimit -n 256; exec {} node --config node0/config.toml",
        env!("CARGO_BIN_EXE_braidstream")
    );
    node.args(["-c", &line]).current_dir(site.path(".")).stdout(Stdio::null()).stderr(log);
    let node = Process::spawn(node).unwrap();
    site.cluster.found().unwrap();
    site.settle();

    let config = site.config(0);
    let ports = [
        config.client_listen(),
        config.link_listen(),
        config.control_listen(),
        config.listen.http.unwrap(),
    ];
    let _silent = connect_silently(&ports, 200);
    site.set("seat:1");
    assert!(site.admin("password", "status").unwrap().starts_with("healthy"));
    let open = fs::read_dir(format!("/proc/{}/fd", node.id())).unwrap().count();
    assert!(open < 246 && !site.read("log").contains("open files"), "{open}");
}

#[test]
fn a_full_port_answers_operators_and_takes_back_the_places_of_idle_clients() {
    let site = small_node();
    let (replies, mut clients): (Vec<_>, Vec<_>) =
        (0..MAX_CONNECTIONS).map(|_| ping(&site)).unzip();
    assert_eq!(replies, ["PONG"; MAX_CONNECTIONS]);
    assert_eq!(ping(&site).0, FULL);
    let status = site.admin("password", "status").unwrap();
    assert!(status.starts_with("healthy") && status.contains("leader"), "{status}");
    site.admin("admin-password", "rebalance --cancel").unwrap();

    within(PATIENCE, "a new client gets in", || {
        assert_eq!(say(&mut clients[0], "PING"), "PONG", "a busy client keeps its place");
        ping(&site).0 == "PONG"
    });
}
