use std::fs::{self, File};
use std::net::TcpStream;
use std::thread::sleep;
use std::time::Duration;

use braidstream_local::Process;
use braidstream_rig::{PATIENCE, Setup, assert_says, show, until};
use braidstream_seats::gateway::GREETING;
use braidstream_seats::resp::Connection;
use rustls::{ClientConnection, StreamOwned};

use crate::support::Gateway;

#[test]
fn clients_need_the_nodes_passwords_and_keep_to_their_users_rules() {
    let rig = Setup::nodes(3).partitions(16).init("").start();
    let gateway = Gateway::start(&rig);
    let (mut client, mut admin) = (gateway.wire(), rig.wire(0));
    assert_says(&client.call("get a"), "-NOAUTH");
    assert_says(&client.call("auth wrong"), "-WRONGPASS");
    client.0.authenticate(None, &rig.password().unwrap()).unwrap();
    assert_eq!(client.call("set a 1"), "OK");
    assert_says(&client.call("flushall"), "-NOPERM");

    admin.0.authenticate(None, rig.read("admin-password").trim()).unwrap();
    assert_eq!(admin.call("acl setuser shop on >secret ~shop:* +@all"), "OK");
    until("the gateway knows the user", || client.call("auth shop secret") == "OK");
    assert_eq!(client.call("set shop:1 1"), "OK");
    assert_says(&client.call("get a"), "-NOPERM");
    assert_says(
        &client.call(r#"eval "return redis.call('get', '{shop:1}')" 1 shop:1"#),
        "permission",
    );
    assert_eq!(admin.call("acl setuser shop -set"), "OK");
    until("it follows the rules", || client.call("set shop:1 1").starts_with("-NOPERM"));
}

#[test]
fn a_gateway_that_hears_no_node_honours_no_rules_that_may_be_old() {
    let mut rig = Setup::nodes(3).partitions(16).init("").start();
    let gateway = Gateway::start(&rig);
    let (mut shop, mut unnamed, mut admin) = (gateway.wire(), gateway.wire(), rig.wire(0));
    unnamed.0.authenticate(None, &rig.password().unwrap()).unwrap();
    admin.0.authenticate(None, rig.read("admin-password").trim()).unwrap();
    assert_eq!(admin.call("acl setuser shop on >secret ~* +@all"), "OK");
    assert_eq!(shop.call("auth shop secret"), "OK");

    // The gateway cannot tell this from a cut, behind which the user may have been deleted.
    (0..3).for_each(|node| rig.cluster.pause(node).unwrap());
    sleep(Duration::from_secs(4));
    shop.0.send(&["incrby", "sold", "100"]).unwrap();
    // So may a password have been withdrawn, and a connection that it let in would stay.
    let mut late = gateway.wire();
    late.send(&format!("auth {}", rig.password().unwrap()));
    sleep(Duration::from_secs(1));
    for wire in [&shop, &late] {
        wire.0.stream().set_nonblocking(true).unwrap();
        assert!(wire.0.stream().peek(&mut [0]).is_err(), "it answered with no word from a node");
        wire.0.stream().set_nonblocking(false).unwrap();
    }
    (0..3).for_each(|node| rig.cluster.resume(node).unwrap());
    assert_eq!([shop.receive(), late.receive()], ["100", "OK"]);
    assert_eq!(unnamed.call("incr sold"), "101");
}

#[test]
fn refusals_are_logged_with_the_client_s_own_address() {
    let rig = Setup::nodes(1).partitions(16).init("").start();
    let mut command = rig.command("gateway --listen 127.0.0.1:0");
    command.stderr(File::create(rig.path("errors")).unwrap());
    let gateway = Gateway::start_by(command);
    let (mut shop, mut admin) = (gateway.wire(), rig.wire(0));
    admin.0.authenticate(None, rig.read("admin-password").trim()).unwrap();
    assert_eq!(admin.call("acl setuser shop on >secret ~shop:* +@all -del"), "OK");
    until("the gateway knows the user", || shop.call("auth shop secret") == "OK");
    assert_says(&shop.call("auth shop guess"), "-WRONGPASS");
    assert_says(&shop.call("get theirs"), "-NOPERM");
    assert_says(&shop.call(r#"eval "redis.call('del', KEYS[1])" 1 shop:1"#), "ACL failure");

    let who = format!("user=\"shop\" client={}", shop.0.stream().local_addr().unwrap());
    for line in [format!("a login failed {who}"), format!("denied {who} command=\"get\"")] {
        until(&line, || rig.read("errors").contains(&line));
    }
    rig.wait_for_log(0, &format!("{who} command=\"del\" reason=\"command\" context=\"lua\""));
}

#[test]
fn only_an_admin_may_run_a_gateway() {
    let rig = Setup::nodes(3).partitions(16).init("").start();
    assert_says(&rig.wire(0).call(&format!("braid '{GREETING}'")), "-NOPERM");
    let mut command = rig.unprivileged_command("gateway --listen 127.0.0.1:0");
    command.stderr(File::create(rig.path("errors")).unwrap());
    let _process = Process::spawn(command).unwrap();
    let errors = || fs::read_to_string(rig.path("errors")).unwrap();
    until("it says why it waits", || errors().contains("needs the admin password"));
}

#[test]
fn it_has_tls_on_both_sides() {
    let rig = Setup::nodes(3).partitions(16).init("--client-tls").start();
    let files = rig.config(0).client_tls.unwrap();
    let mut command = rig.command("gateway --listen 127.0.0.1:0");
    command.arg("--tls-cert").arg(files.cert).arg("--tls-key").arg(files.key);
    let gateway = Gateway::start_by(command);
    let trust = braidstream_net::trusting(&rig.path("ca.pem")).unwrap();
    let session = ClientConnection::new(trust, "localhost".try_into().unwrap()).unwrap();
    let socket = TcpStream::connect(&gateway.address).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    let mut client = Connection::new(StreamOwned::new(session, socket));
    client.authenticate(None, &rig.password().unwrap()).unwrap();
    let value = "v".repeat(900_000);
    for key in ["a", "b", "c", "d"] {
        assert_eq!(show(&client.call(&["set", key, &value]).unwrap()), "OK");
        assert!(show(&client.call(&["get", key]).unwrap()) == value);
    }
}

#[test]
fn a_gateway_that_heard_no_node_takes_no_password_that_was_withdrawn_meanwhile() {
    let mut rig = Setup::nodes(3).partitions(16).init("").start();
    let (mut gateway, mut admin) = (Gateway::start(&rig), rig.wire(0));
    admin.0.authenticate(None, rig.read("admin-password").trim()).unwrap();
    assert_eq!(admin.call("acl setuser shop on >secret ~* +@all"), "OK");
    let logins = ["auth shop secret".into(), format!("auth {}", rig.password().unwrap())];
    let mut late = logins.each_ref().map(|login| {
        assert_eq!(gateway.wire().call(login), "OK");
        gateway.wire()
    });

    gateway.process.pause().unwrap();
    assert_eq!(admin.call("acl setuser shop resetpass >renewed"), "OK");
    rig.edit_configs(|it| it.password = Some("renewed".into()));
    for node in 0..3 {
        let mut wire = braidstream_rig::Wire(rig.connect_anonymously(node));
        until("the node has the new password", || wire.call("auth renewed") == "OK");
    }
    // Its links time out meanwhile.
    sleep(Duration::from_secs(4));
    late.iter_mut().zip(&logins).for_each(|(wire, login)| wire.send(login));
    gateway.process.signal(braidstream_local::Signal::CONT).unwrap();
    late.iter_mut().for_each(|wire| assert_says(&wire.receive(), "-WRONGPASS"));
}
