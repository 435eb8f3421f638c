//! A backup that cannot keep up with the cluster's writes.

use std::io::{self, Read};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use braidstream_bench::client::Client;
use braidstream_local::Cluster;

use crate::rig::{PATIENCE, Site, contents, node};

const MIB: usize = 1 << 20;

fn write_mebibytes(seed: &str, count: u8) {
    let mut client = Client::new(None, PATIENCE);
    for index in 0..count {
        let value = vec![b'a' + index % 26; MIB];
        client.call_via(seed, &[&b"SET"[..], b"plan", &value]).unwrap();
    }
}

/// While it `is_slow`, a link carries one snapshot, in which time the cluster takes more writes
/// than it keeps for an observer.
fn relay(observer: &TcpStream, link: SocketAddr, seed: &str, is_slow: bool) -> io::Result<()> {
    let node = TcpStream::connect(link)?;
    let (mut from, mut to) = (observer.try_clone()?, node.try_clone()?);
    std::thread::spawn(move || io::copy(&mut from, &mut to).and(to.shutdown(Shutdown::Both)));
    let pass = |bytes: usize| io::copy(&mut (&node).take(bytes as u64), &mut &*observer);
    if is_slow {
        pass(MIB / 2)?;
        write_mebibytes(seed, 40);
        pass(MIB)?;
        std::thread::sleep(Duration::from_millis(300));
    } else {
        pass(usize::MAX)?;
    }
    observer.shutdown(Shutdown::Both)
}

#[test]
fn a_run_that_adds_no_moment_fails_and_so_does_the_check() {
    let (site, is_slow) = (Site::new(), Arc::new(AtomicBool::new(true)));
    let mut source = Cluster::open(site.plan(1, 1)).unwrap();
    let (listener, link) =
        (TcpListener::bind("127.0.0.1:0").unwrap(), source.config(0).link_listen());
    let announce_relay = |config: &mut braidstream_config::Config| {
        config.listen.link = Some(link);
        config.members[0].link = listener.local_addr().unwrap().into();
    };
    source.edit_config(0, announce_relay).unwrap();
    source.start_all().unwrap();
    source.wait_healthy(PATIENCE).unwrap();
    let (seed, pace) = (source.client_address(0), Arc::clone(&is_slow));
    write_mebibytes(&seed, 2);
    let relays = Arc::new(std::sync::Mutex::new(()));
    let busy = Arc::clone(&relays);
    std::thread::spawn(move || {
        for observer in listener.incoming().flatten() {
            let _busy = busy.lock();
            relay(&observer, link, &seed, pace.load(Relaxed)).ok();
        }
    });

    let backup = format!("backup --to b {}", node(&source));
    site.refuses(&backup, "the present moment cannot be restored");
    site.refuses("backup --to b --check", "the backup is unfinished");
    assert!(site.run("backup --to b --list").starts_with("unfinished"));

    is_slow.store(false, Relaxed);
    drop(relays.lock());
    let said = site.run(&backup);
    let (moment, expected) =
        (&said["complete to ".len()..said.find(';').unwrap()], contents(&source));
    std::thread::sleep(Duration::from_millis(100));
    crate::rig::say(&source, ["DEL plan"]);
    site.run(&backup);
    assert!(site.restored(&format!("--from b --until {moment}")) == expected);
}
