use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use braidstream_rig::{assert_says, until, was_closed};

use crate::gateway::Gateway;
use crate::sites::{attempt, catch_up, follow, setup, start_both};

#[test]
fn a_site_that_does_not_sell_keeps_no_subscriber_and_takes_no_message() {
    let (source, standby) = start_both(setup(3), setup(1));
    let _follower = follow(&source, &standby);
    catch_up(&standby);
    let gateway = Gateway::start(&source);
    let subscribe = || {
        [source.address(0), gateway.address.clone()].map(|address| {
            let mut stream = TcpStream::connect(address).unwrap();
            stream.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
            stream.write_all(b"SUBSCRIBE sold\r\n").unwrap();
            stream
        })
    };
    let mut early = subscribe();
    early.iter_mut().for_each(|it| it.read_exact(&mut [0; 4]).unwrap());
    attempt("switch", &source, &standby).unwrap();
    until("every node has stopped", || {
        (0..3).all(|node| source.node_status(node).standby.is_some())
    });
    for mut subscriber in early.into_iter().chain(subscribe()) {
        let ended = subscriber.read_to_end(&mut Vec::new());
        assert!(ended.is_ok() || was_closed(&ended), "{ended:?}");
    }
    for mut publisher in (0..3).map(|node| source.wire(node)).chain([gateway.wire()]) {
        assert_says(&publisher.call("PUBLISH sold seat"), "STANDBY");
    }
}
