//! Rule N4: an operator's command that arrives late changes nothing.

use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::mpsc;
use std::sync::{Arc, Mutex};
use std::thread::spawn;

use braidstream_rig::PATIENCE;

use crate::site::Site;

/// The word to look for, and who gets the request that has it.
type Wanted = (&'static str, mpsc::Sender<Vec<u8>>);

/// Stands before node 0's client port, through which commands go.
struct Delayer {
    node: SocketAddr,
    wanted: Arc<Mutex<Option<Wanted>>>,
}

impl Delayer {
    fn start(founders: u32) -> (Site, Self) {
        let mut site = Site::new(founders);
        let (node, front) =
            (site.config(0).client_listen(), TcpListener::bind("127.0.0.1:0").unwrap());
        site.edit_config(0, |config| config.listen.client = Some(node)).unwrap();
        for id in site.ids() {
            let address = front.local_addr().unwrap().into();
            site.edit_config(id, |config| config.members[0].client = address).unwrap();
        }
        let delayer = Self { node, wanted: Arc::default() };
        let wanted = delayer.wanted.clone();
        spawn(move || {
            for caller in front.incoming().flatten() {
                let delayer = Self { node, wanted: wanted.clone() };
                spawn(move || delayer.relay(caller));
            }
        });
        site.start_all().unwrap();
        site.settle();
        site.take_seats();
        (site, delayer)
    }

    fn relay(&self, mut caller: TcpStream) -> io::Result<()> {
        let mut buffer = vec![0; 1 << 16];
        let length = caller.read(&mut buffer)?;
        let text = String::from_utf8_lossy(&buffer[..length]);
        let wanted = self.wanted.lock().unwrap().take_if(|(word, _)| text.contains(*word));
        if let Some((_, keeper)) = wanted {
            keeper.send(buffer[..length].to_vec()).unwrap();
            return Ok(());
        }
        let mut node = TcpStream::connect(self.node)?;
        node.write_all(&buffer[..length])?;
        let (mut from_node, mut to_caller) = (node.try_clone()?, caller.try_clone()?);
        spawn(move || {
            io::copy(&mut from_node, &mut to_caller).and(to_caller.shutdown(Shutdown::Both))
        });
        io::copy(&mut caller, &mut node).and(node.shutdown(Shutdown::Both))
    }

    /// Runs a command that fails, because its request with `word` in it does not arrive.
    fn hold(&self, site: &Site, command: &str, word: &'static str) -> Vec<u8> {
        let (keeper, kept) = mpsc::channel();
        *self.wanted.lock().unwrap() = Some((word, keeper));
        let (succeeded, said) = site.attempt_line(command);
        assert!(!succeeded, "{said}");
        kept.try_recv().expect(&said)
    }

    fn assert_is_refused(&self, request: &[u8]) {
        let (mut node, mut reply) = (TcpStream::connect(self.node).unwrap(), [0; 256]);
        node.write_all(request).unwrap();
        let length = node.read(&mut reply).unwrap();
        let reply = String::from_utf8_lossy(&reply[..length]);
        assert!(reply.contains("came late"), "{reply}");
    }
}

#[test]
fn a_removal_or_a_drain_that_arrives_after_its_undoing_is_refused() {
    let (mut site, delayer) = Delayer::start(4);
    for (command, word, undoing) in [
        ("rebalance --remove 3", "EvenOut", "rebalance --cancel"),
        ("drain 3", "drained", "drain 3 --undo"),
    ] {
        let command = format!("{command} --node {}", site.client_address(0));
        let request = delayer.hold(&site, &command, word);
        site.run(0, undoing);
        delayer.assert_is_refused(&request);
    }
    let status = site.settle();
    assert!(status.node(3).unwrap().actives > 0);
    site.run(0, "drain 3");
}

/// Kills the last two nodes, and has `command` fail for want of its request with `word`.
fn assert_does_not_happen_later(nodes: u32, word: &'static str, command: fn(&Site) -> String) {
    let (mut site, delayer) = Delayer::start(nodes);
    (nodes - 2..nodes).for_each(|node| site.pause(node).unwrap());
    (nodes - 2..nodes).for_each(|node| site.kill(node).unwrap());
    let has_noticed = |it: &braidstream_runtime::admin::ClusterStatus| {
        it.raft_leader.is_none() == (nodes == 3)
            && (nodes == 3 || it.waiting.iter().any(|it| it.nodes == [3, 4]))
    };
    site.wait_until(PATIENCE, has_noticed).unwrap();
    let request = delayer.hold(&site, &command(&site), word);
    std::thread::sleep(std::time::Duration::from_secs(5));
    delayer.assert_is_refused(&request);

    site.start_each(nodes - 2..nodes);
    site.settle();
    site.await_seats(0);
}

#[test]
fn a_forced_election_that_failed_does_not_happen_later() {
    assert_does_not_happen_later(5, r#""dry_run":false"#, |site| {
        format!("force-election --accept-data-loss --node {}", site.client_address(0))
    });
}

#[test]
fn a_recovery_that_failed_does_not_happen_later() {
    assert_does_not_happen_later(3, "prepare_recovery", |site| {
        format!("{} --accept-data-loss --yes", site.replace_line([0]))
    });
}

#[test]
fn a_recovery_that_dies_halfway_announces_nothing_and_can_be_run_again() {
    let (mut site, delayer) = Delayer::start(3);
    site.run(0, "verify");
    (1..3).for_each(|node| site.pause(node).unwrap());
    let line = format!("{} --accept-data-loss --yes", site.replace_line([0]));
    delayer.hold(&site, &line, "begin_lineage");
    site.kill(0).unwrap();
    site.start(0).unwrap();
    (1..3).for_each(|node| site.resume(node).unwrap());
    site.assert_stay_out([0]);
    assert!(site.run(0, "status").contains("`braidstream recover` that has not finished"));
    site.await_seats(1);

    (1..3).for_each(|node| site.kill(node).unwrap());
    site.run_line(&line);
    site.await_seats(0);
}

#[test]
fn a_dry_run_past_its_limit_is_refused() {
    let site = Site::running(3, 0);
    let dry_run = |count: u32| {
        let add =
            (10..10 + count).map(|id| braidstream_cluster::NodeInfo { id, ..Default::default() });
        let request =
            braidstream_cluster::Rebalance::EvenOut { add: add.collect(), remove: Vec::new() };
        site.admin().rebalance(request, true)
    };
    assert!(dry_run(257).unwrap_err().to_string().contains("256 nodes at most"));
    assert_eq!(dry_run(256).unwrap().added.len(), 256);
}
