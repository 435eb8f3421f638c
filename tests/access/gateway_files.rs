//! A gateway follows its own files and the nodes' settings as they change, and keeps its links.

use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::thread::sleep;
use std::time::{Duration, Instant};

use braidstream_config::{DefaultWatchMode, Passwords, Secret};
use braidstream_local::Process;
use braidstream_rig::{Rig, Setup, Wire, assert_says, command_in, until};
use rcgen::{CertificateParams, Issuer, KeyPair};
use time::OffsetDateTime;

use crate::gateway::Gateway;
use crate::secured::{connect_with_ca, secured};

fn logs_in(mut wire: Wire, password: &str) -> bool {
    wire.call(&format!("AUTH {password}")) == "OK"
}

fn subscriber(gateway: &Gateway, password: &str) -> Wire {
    let mut wire = gateway.wire();
    until("it logs in", || wire.call(&format!("AUTH {password}")) == "OK");
    assert_says(&wire.call("SUBSCRIBE news"), "subscribe");
    wire
}

/// With its own files, as an operator starts it.
fn start_gateway(rig: &Rig, flags: &str) -> Gateway {
    let line =
        format!("gateway --listen 127.0.0.1:0 --threads 1 --node {} {flags}", rig.address(0));
    Gateway::start_by(command_in(rig.folder.path(), &line))
}

#[test]
fn a_node_that_returns_with_an_old_password_does_not_set_back_the_gateway_s() {
    let mut rig = Setup::nodes(3).partitions(16).init("").start();
    let (gateway, old) = (Gateway::start(&rig), rig.read("password"));
    rig.cluster.kill(2).unwrap();
    for node in 0..2 {
        rig.cluster.edit_config(node, |it| it.password = Some("renewed".into())).unwrap();
    }
    until("it has the new one", || logs_in(gateway.wire(), "renewed"));
    rig.cluster.start(2).unwrap();
    let mut client = gateway.wire();
    assert_eq!(client.call("AUTH renewed"), "OK");
    until("the node is back", || logs_in_at(&rig, 2, &old));
    for _ in 0..40 {
        sleep(Duration::from_millis(100));
        assert!(!logs_in(gateway.wire(), &old));
    }
    until("it still has the new one", || logs_in(gateway.wire(), "renewed"));
}

#[test]
fn a_gateway_never_starts_with_the_password_of_a_minority_that_is_out_of_date() {
    let mut rig = Setup::nodes(3).partitions(16).init("").start();
    let old = rig.read("password");
    for node in 1..3 {
        rig.cluster.edit_config(node, |it| it.password = Some("renewed".into())).unwrap();
        until("the node has the new one", || logs_in_at(&rig, node, "renewed"));
    }
    let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().to_string();
    let flags = format!("--node {} --password-file admin-password", rig.address(0));
    for _ in 0..10 {
        let command = command_in(rig.folder.path(), &format!("gateway --listen {address} {flags}"));
        let _gateway = Process::spawn(command).unwrap();
        // It must ask before the gateway has its links, so it waits for nothing.
        let mut replies = std::iter::repeat_with(|| {
            let mut stream = TcpStream::connect(&address).ok()?;
            stream.write_all(format!("AUTH {old}\r\n").as_bytes()).ok()?;
            BufReader::new(stream).lines().next()?.ok().filter(|it| !it.contains("LOADING"))
        });
        let started = Instant::now();
        let reply = replies.find(|it| it.is_some() || started.elapsed().as_secs() > 60).flatten();
        assert_says(&reply.expect("it starts"), "WRONGPASS");
    }
}

fn logs_in_at(rig: &Rig, node: u32, password: &str) -> bool {
    TcpStream::connect(rig.address(node)).is_ok()
        && logs_in(Wire(rig.connect_anonymously(node)), password)
}

#[test]
fn a_gateway_follows_the_nodes_watch_mode() {
    let mut rig = Setup::nodes(1).edit(|it| it.watch = DefaultWatchMode::Unguarded).start();
    let gateway = Gateway::start(&rig);
    assert_eq!(gateway.wire().call("WATCH seat"), "OK");
    rig.cluster.kill(0).unwrap();
    rig.edit_configs(|it| it.watch = DefaultWatchMode::Refused);
    rig.start_all();
    until("it refuses", || gateway.wire().call("WATCH seat").starts_with("-ERR"));
}

#[test]
fn a_gateway_goes_on_with_its_last_good_files() {
    let mut rig = secured(1).start();
    ["ca.pem", "admin-password"]
        .iter()
        .for_each(|it| rig.write(&format!("own-{it}"), &rig.read(it)));
    let gateway = start_gateway(&rig, "--ca own-ca.pem --password-file own-admin-password");
    rig.write("own-ca.pem", &rig.read("ca.pem")[..100]);
    rig.write("own-admin-password", "");
    rig.cluster.kill(0).unwrap();
    rig.start_all();
    let mut client = gateway.wire();
    until("it logs in", || client.call(&format!("AUTH {}", rig.read("password"))) == "OK");
    until("it has a link again", || client.call("SET seat ada") == "OK");
}

#[test]
fn a_gateway_takes_up_a_certificate_that_came_before_its_start() {
    let rig = secured(1).start();
    let flags = "--tls-cert gateway/node.pem --tls-key gateway/node.key";
    let gateway =
        start_gateway(&rig, &format!("--ca ca.pem --password-file admin-password {flags}"));
    let issuer = KeyPair::from_pem(&rig.read("ca.key")).unwrap();
    let issuer = Issuer::from_ca_cert_pem(&rig.read("ca.pem"), issuer).unwrap();
    let mut params = CertificateParams::new(["localhost".into()]).unwrap();
    params.not_before = OffsetDateTime::now_utc() + Duration::from_secs(3);
    let key = KeyPair::from_pem(&rig.read("gateway/node.key")).unwrap();
    let renewed = params.signed_by(&key, &issuer).unwrap();
    rig.write("gateway/node.pem", &renewed.pem());
    until("it shows the new one", || {
        let mut client = connect_with_ca(&gateway.address, &rig.path("ca.pem")).unwrap();
        client.call(&["PING"]).is_ok()
            && client.stream().conn.peer_certificates().unwrap()[0] == *renewed.der()
    });
}

#[test]
fn idle_logins_at_a_full_port_close_no_link_of_a_gateway() {
    let rig = Setup::nodes(1).partitions(1).init("").edit(|it| it.max_connections = 40).start();
    let (gateway, password) = (Gateway::start(&rig), rig.read("password"));
    let mut listener = subscriber(&gateway, &password);
    let _idle = Vec::from_iter((0..100).map(|_| rig.wire(0)));
    assert_eq!(rig.wire(0).call("PUBLISH news sold"), "1");
    assert_eq!(listener.receive(), "message news sold");
}

#[test]
fn a_gateway_logs_in_again_once_its_admin_password_has_changed() {
    let mut rig = Setup::nodes(1).partitions(1).init("").start();
    let old = rig.read("admin-password");
    rig.write("own", &old);
    let gateway = start_gateway(&rig, "--password-file own");
    let mut listener = subscriber(&gateway, &rig.read("password"));
    let both = Passwords(vec![Secret("renewed".into()), Secret(old.clone())]);
    rig.edit_configs(|it| it.admin_password = Some(both.clone()));
    until("the node has both", || logs_in_at(&rig, 0, "renewed"));
    rig.write("own", "renewed");
    sleep(Duration::from_secs(3));
    rig.edit_configs(|it| it.admin_password = Some("renewed".into()));
    until("the old one is withdrawn", || !logs_in_at(&rig, 0, &old));
    sleep(Duration::from_secs(2));
    assert!(listener.0.call(&["PING"]).is_ok(), "its links had the old one, and were closed");
}
