//! `MOVED` comes before any other refusal, and only for a request with a key.

use std::net::TcpStream;
use std::time::{Duration, Instant};

use braidstream_chaos::lab::network::{Plane, Trouble};
use braidstream_rig::{Rig, Setup, Wire, show, stdout_of, until, was_closed};
use braidstream_seats::resp::Connection;

#[test]
fn an_unknown_script_is_redirected_before_it_is_refused() {
    let rig = Rig::start(3);
    let request = format!("evalsha {} 1 lock", "0".repeat(40));
    for (rank, node) in rig.holders("lock").into_iter().enumerate() {
        let mut client = rig.wire(node);
        let expected = if rank == 0 { "-NOSCRIPT" } else { "-MOVED" };
        assert!(client.call(&request).starts_with(expected));
        assert_eq!([client.call("multi"), client.call(&request)], ["OK", "QUEUED"]);
        assert!(client.call("exec").starts_with(expected));
    }
}

#[test]
fn a_node_with_no_actives_serves_commands_with_no_key() {
    let mut rig = Rig::start(3);
    let mut client = rig.wire(1);
    assert_eq!(client.call("publish released A12"), "0");
    rig.run("drain 1");
    let port = rig.cluster.client_address(1).split_once(':').unwrap().1.to_owned();
    until("it knows", || !client.call("cluster slots").contains(&format!("127.0.0.1 {port} ")));
    let mut listener = rig.wire(0);
    listener.call("subscribe released");
    let replies = [client.call("publish released A13"), client.call("eval 'return 1' 0")];
    assert_eq!(replies, ["0", "1"]);
    assert_eq!(listener.receive(), "message released A13");
    assert_eq!(["multi", "ping", "exec"].map(|it| client.call(it)), ["OK", "QUEUED", "PONG"]);

    // Its own clock will not do for such a script.
    let tell_time = r#"eval "return redis.call('time')[1]" 0"#;
    [0, 2].into_iter().for_each(|node| rig.cluster.pause(node).unwrap());
    let reply = client.call(tell_time);
    assert!(reply.starts_with("-TRYAGAIN") || reply.starts_with("-CLUSTERDOWN"), "{reply}");
    [0, 2].into_iter().for_each(|node| rig.cluster.resume(node).unwrap());
    until("it tells the time again", || client.call(tell_time).parse::<u64>().is_ok());
}

#[test]
fn a_removed_node_redirects_its_clients_until_they_have_left() {
    let mut rig = Rig::start(4);
    let leaver = rig.holders("seat")[0];
    let mut client = rig.wire(leaver);
    assert_eq!(client.call("set seat ann"), "OK");
    stdout_of(&mut rig.command_to((leaver + 1) % 4, &format!("rebalance --remove {leaver}")));
    // This client is slow to notice.
    std::thread::sleep(Duration::from_secs(2));
    let redirection = client.call("get seat");
    let active = rig.holders("seat")[0];
    assert!(redirection.ends_with(&rig.cluster.client_address(active)), "{redirection}");
    assert_eq!(rig.wire(active).call("get seat"), "ann");
    // It stays connected, which must not keep the node running.
    until("the node exits", || !rig.cluster.is_running(leaver));
}

#[test]
fn a_leaving_node_checks_logins_while_a_library_may_come_and_then_takes_none() {
    let rig = Rig::start(4);
    let leaver = rig.holders("seat")[0];
    let other = (leaver + 1) % 4;
    let mut admin = rig.wire(other);
    assert_eq!(admin.call("acl setuser shop on >old ~* +@all"), "OK");
    let log_in = || {
        let mut wire = Wire(Connection::connect(rig.address(leaver), Duration::from_secs(20))?);
        wire.0.call(&["AUTH", "shop", "old"]).map(|reply| (wire, show(&reply)))
    };
    let mut removal = rig.command_to(other, &format!("rebalance --remove {leaver}"));
    let (mut libraries, mut served_at) = (Vec::new(), Instant::now());
    let mut is_served = || {
        let (asked_at, Ok((mut library, login))) = (Instant::now(), log_in()) else { return None };
        library.0.call(&["CLIENT", "SETINFO", "LIB-NAME", "redis-py"]).ok()?;
        let is_served =
            login == "OK" && show(&library.0.call(&["SET", "seat", "ann"]).ok()?) == "OK";
        if is_served {
            // It asks nothing more, and so never learns of the move.
            libraries.push(library);
            served_at = asked_at;
        }
        Some(is_served)
    };
    assert_eq!(is_served(), Some(true));
    std::thread::scope(|scope| {
        let removal = scope.spawn(|| stdout_of(&mut removal));
        until("it is removed", || is_served() != Some(true) && removal.is_finished());
    });
    assert!(served_at.elapsed() >= Duration::from_secs(5), "it left ahead of its libraries");
    assert_eq!(admin.call("acl setuser shop resetpass >new"), "OK");
    assert!(!log_in().is_ok_and(|(_, reply)| reply == "OK"), "it takes a withdrawn password");
}

#[test]
#[should_panic(expected = "quirk:")]
fn a_nameless_subscriber_that_ignores_sunsubscribe_hears_on_or_gets_an_error() {
    let rig = Rig::start(3);
    let active = rig.holders("released")[0];
    let mut listener = rig.wire(active);
    assert_eq!(listener.call("ssubscribe released"), "ssubscribe released 1");
    rig.run(&format!("drain {active}"));
    assert_eq!(listener.receive(), "sunsubscribe released 0");
    let mut publisher = rig.wire(rig.holders("released")[0]);
    assert_eq!(publisher.call("spublish released a1"), "0");
    assert_ne!(listener.call("ping"), "PONG", "quirk: it heard nothing, and seems well");
}

#[test]
fn a_redis_py_subscriber_is_closed_when_its_channel_leaves() {
    let rig = Rig::start(3);
    let active = rig.holders("released")[0];
    let [mut redis_py, mut valkey_py, mut other] = [(); 3].map(|()| rig.wire(active));
    assert_eq!(redis_py.call("client setinfo lib-name redis-py"), "OK");
    assert_eq!(valkey_py.call("client setinfo lib-name valkey-py"), "OK");
    for listener in [&mut redis_py, &mut valkey_py, &mut other] {
        assert_eq!(listener.call("ssubscribe released"), "ssubscribe released 1");
    }
    rig.run(&format!("drain {active}"));
    assert_eq!(other.receive(), "sunsubscribe released 0");
    for mut listener in [redis_py, valkey_py] {
        let end = listener.0.receive().unwrap_err();
        assert_eq!(end.kind(), std::io::ErrorKind::UnexpectedEof);
    }
    until("it is redirected", || {
        rig.wire(active).call("ssubscribe released").starts_with("-MOVED")
    });
}

#[test]
fn a_removed_node_sends_publishers_and_subscribers_away() {
    let rig = Rig::start(4);
    let (mut publisher, mut listener) = (rig.wire(3), rig.wire(3));
    listener.call("subscribe released");
    let http = rig.cluster.config(3).listen.http.unwrap();
    rig.run("rebalance --remove 3");
    until("it knows", || TcpStream::connect(http).is_err());
    let redirection = publisher.call("publish released A12");
    let slot = publisher.call("cluster keyslot released");
    assert!(redirection.starts_with(&format!("-MOVED {slot} ")), "{redirection}");
    assert!(listener.0.receive().is_err());
    assert!(publisher.call("subscribe released").starts_with("-CLUSTERDOWN"));

    let is_named = |&id: &u32| redirection.ends_with(&rig.cluster.client_address(id));
    let named = (0..3).find(is_named).unwrap();
    let mut listener = rig.wire((named + 1) % 3);
    listener.call("subscribe released");
    assert_eq!(rig.wire(named).call("publish released A12"), "0");
    assert_eq!(listener.receive(), "message released A12");
}

#[test]
#[should_panic(expected = "known bug:")]
fn a_client_that_is_quiet_while_its_node_is_removed_gets_no_error() {
    let mut rig = Rig::start(4);
    let leaver = rig.holders("seat")[0];
    let mut client = rig.wire(leaver);
    assert_eq!(client.call("set seat ann"), "OK");
    stdout_of(&mut rig.command_to((leaver + 1) % 4, &format!("rebalance --remove {leaver}")));
    until("the node exits", || !rig.cluster.is_running(leaver));
    assert_eq!(rig.wire(rig.holders("seat")[0]).call("get seat"), "ann");
    let reply = client.0.call(&["GET", "seat"]);
    assert!(!was_closed(&reply), "known bug: it was not redirected");
    reply.unwrap();
}

#[test]
fn a_removed_node_is_not_ready_and_can_be_stopped_while_it_redirects() {
    let mut rig = Rig::start(4);
    let mut client = rig.wire(3);
    assert_eq!(client.call("ping"), "PONG");
    let http = rig.cluster.config(3).listen.http.unwrap();
    rig.run("rebalance --remove 3");
    until("its health checks fail", || TcpStream::connect(http).is_err());
    assert_eq!(client.call("ping"), "PONG");
    assert!(rig.cluster.stop(3, Duration::from_secs(6)).unwrap().success());
}

#[test]
fn a_node_sends_its_clients_to_an_active_that_it_has_no_link_to() {
    let mut rig = Setup::nodes(5).partitions(64).shim_and_proxies().start();
    let active = |rig: &Rig, partition| rig.map.partition(partition).unwrap().active();
    let own = (0..64).find(|&it| active(&rig, it) == Some(2)).unwrap();
    let key = rig.key(own, "seat");
    let replicas = rig.holders(&key).split_off(1);
    let foreign =
        rig.key((0..64).find(|&it| active(&rig, it) == Some(replicas[0])).unwrap(), "seat");
    rig.network.trouble(Trouble::Cut, |path| {
        path.plane == Plane::Link && path.touches(2) && replicas.iter().any(|&it| path.touches(it))
    });
    rig.wait_until(|it| it.map.partition(own).unwrap().active().is_some_and(|it| it != 2));

    for key in [key, foreign] {
        until("the client is sent to a node that serves it", || {
            let reply = rig.wire(2).call(&format!("SET {key} ada"));
            let address = reply.strip_prefix("-MOVED ").and_then(|it| it.split(' ').nth(1));
            let target = (0..5).find(|&it| Some(&*rig.address(it)) == address);
            target.is_some_and(|it| rig.wire(it).call(&format!("SET {key} ada")) == "OK")
        });
    }
}
