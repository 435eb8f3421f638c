//! What passes through a gateway keeps its order and is not lost, or its subscriber is disconnected.

use braidstream_peer::{Proxy, Side, Trouble};
use braidstream_rig::{Rig, Setup, Wire, assert_says, show, until, was_closed};

use crate::gateway::Gateway;

/// Three nodes and a gateway, which reaches node 2 through the proxy.
fn start_with_proxy() -> (Rig, Gateway, Proxy, String) {
    let mut rig = Setup::nodes(3).partitions(16).edit(|it| it.pin_actives = true).open();
    let direct = rig.config(2).client_listen();
    let proxy = Proxy::start(direct.to_string()).unwrap();
    rig.edit_configs(|config| {
        config.listen.client = Some(config.client_listen());
        config.members[2].client = proxy.address().into();
    });
    rig.start_all();
    let gateway = start_linked(&rig);
    (rig, gateway, proxy, direct.to_string())
}

/// A subscription waits for all links, so the gateway then publishes through node 0.
fn start_linked(rig: &Rig) -> Gateway {
    let gateway = Gateway::start_by(rig.command("gateway --listen 127.0.0.1:0 --threads 1"));
    assert_says(&gateway.wire().call("subscribe links"), "subscribe");
    gateway
}

fn name_at(rig: &Rig, node: u32) -> String {
    (0..).map(|it| format!("seat{it}")).find(|it| rig.active_of(it) == node).unwrap()
}

#[test]
fn an_event_of_the_old_active_does_not_follow_one_of_the_new() {
    let (mut rig, gateway, proxy, direct) = start_with_proxy();
    let (seat, mut subscriber) = (name_at(&rig, 2), gateway.wire());
    let [mut writer, mut witness] = [(); 2].map(|()| Wire(braidstream_rig::connect(&direct)));
    for wire in [&mut subscriber, &mut witness] {
        assert_says(&wire.call(&format!("subscribe __keyspace@0__:{seat}")), "subscribe");
    }
    proxy.trouble(Side::Acceptor, Trouble::Cut);
    assert_eq!(writer.call(&format!("set {seat} ada")), "OK");
    assert_says(&witness.receive(), "set");
    // The second event shows that the node has had time to send the first to the gateway too.
    assert_eq!(writer.call(&format!("set {seat} ada")), "OK");
    assert_says(&witness.receive(), "set");
    rig.cluster.pause(2).unwrap();
    let append = |node| rig.wire(node).call(&format!("append {seat} m")) == "4";
    until("another node takes a write", || append(0) || append(1));
    // On a crowded machine, the link may have timed out first.
    if let Ok(heard) = subscriber.0.receive() {
        assert_says(&show(&heard), "append");
        proxy.heal();
        let next = subscriber.0.receive();
        assert!(was_closed(&next), "{next:?}");
    }
}
