//! A backup over a slow link.

use std::io::{self, Read};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use braidstream_backup::{Capture, Place};
use braidstream_bench::client::Client;
use braidstream_local::Cluster;

use crate::rig::{PATIENCE, Site, contents, node, say};

const MIB: usize = 1 << 20;

fn write_mebibytes(seed: &str, count: u8) {
    let mut client = Client::new(None, PATIENCE);
    for index in 0..count {
        let value = vec![b'a' + index % 26; MIB];
        client.call_via(seed, &[&b"SET"[..], b"plan", &value]).unwrap();
    }
}

/// Passes on all that the observer sends, and leaves the node's answers to the caller.
fn connect_for(observer: &TcpStream, link: SocketAddr) -> io::Result<TcpStream> {
    let node = TcpStream::connect(link)?;
    let (mut from, mut to) = (observer.try_clone()?, node.try_clone()?);
    std::thread::spawn(move || io::copy(&mut from, &mut to).and(to.shutdown(Shutdown::Both)));
    Ok(node)
}

/// While it `is_slow`, a link carries one snapshot, in which time the cluster takes more writes
/// than it keeps for an observer.
fn relay(observer: &TcpStream, link: SocketAddr, seed: &str, is_slow: bool) -> io::Result<()> {
    let node = connect_for(observer, link)?;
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

/// One node with one partition, which announces the listener in place of its link port.
fn behind_a_relay(site: &Site) -> (Cluster, TcpListener, SocketAddr) {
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
    (source, listener, link)
}

#[test]
fn a_run_goes_on_for_as_long_as_a_snapshot_keeps_arriving() {
    let site = Site::new();
    let (source, listener, link) = behind_a_relay(&site);
    let seat = "x".repeat(1_000);
    say(&source, (0..40).map(|_| format!("RPUSH sales{}", format!(" {seat}").repeat(100))));
    // The 4 MB take at least 10 s.
    std::thread::spawn(move || {
        for observer in listener.incoming().flatten() {
            let node = connect_for(&observer, link).unwrap();
            while io::copy(&mut (&node).take(400), &mut &observer).is_ok_and(|bytes| bytes > 0) {
                std::thread::sleep(Duration::from_millis(1));
            }
        }
    });
    let capture = Capture {
        place: &Place::open(site.path("b").to_str().unwrap()).unwrap(),
        admin: source.admin(),
        transport: Default::default(),
        follows: false,
        patience: Duration::from_secs(7),
        lineage: None,
        is_stopping: &AtomicBool::new(false),
        progress: &indicatif::ProgressBar::hidden(),
    };
    assert!(capture.run().unwrap().received_bytes > 4_000_000);
}

#[test]
fn a_run_that_adds_no_moment_fails_and_so_does_the_check() {
    let (site, is_slow) = (Site::new(), Arc::new(AtomicBool::new(true)));
    let (source, listener, link) = behind_a_relay(&site);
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
    say(&source, ["DEL plan"]);
    site.run(&backup);
    assert!(site.restored(&format!("--from b --until {moment}")) == expected);
}
