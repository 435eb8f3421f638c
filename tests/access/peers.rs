//! What each kind of certificate may do on the link and control ports.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use braidstream_config::Config;
use braidstream_control::Control;
use braidstream_net::{NODE_NAME, Transport, certificates, private_key};
use braidstream_peer::{frame, parts};
use braidstream_replication::FIRST_OBSERVER_ID;
use braidstream_replication::wire::{Hello, LinkMessage, MAX_FRAME_BYTES, split_frame};
use braidstream_rig::{PATIENCE, Rig, assert_refused, until};
use rustls::crypto::aws_lc_rs;
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::runtime::Runtime;

use crate::certificates::sign;
use crate::secured::{
    run_as_given, run_with_password, secured, set_key, start_tail, tls_files, wait_for_change,
};

pub const OBSERVER: u32 = FIRST_OBSERVER_ID + 7;
/// Lower ids dial higher ones.
const DIALED: u32 = 2;
/// A welcome node needs a small part of this.
const REFUSAL_TIME: Duration = Duration::from_secs(2);

/// From `node`, as the map now shows it.
fn hello(rig: &Rig, node: u32) -> Hello {
    let (config, map) = (rig.config(DIALED), rig.status().map);
    Hello {
        cluster: config.cluster_id.0,
        partitions: config.partitions.into(),
        node,
        incarnation: map.member(node).map_or(1, |member| member.incarnation),
        dialed: DIALED,
        attempt: 1 << 40,
        credit: 0,
        lineage: map.lineage().unwrap().id.0,
    }
}

/// Whether a node serves a link that claims to be from `node`.
pub fn opens_link(rig: &Rig, transport: &Transport, node: u32) -> bool {
    let (config, hello) = (rig.config(DIALED), hello(rig, node));
    let ping = async {
        let mut stream = transport.dial(&config.me().link.to_string()).await?;
        for message in [LinkMessage::Hello(hello), LinkMessage::Ping(1)] {
            stream.write_all(&frame(|out| message.put(out))).await?;
        }
        stream.flush().await?;
        let mut received = Vec::new();
        while !has_pong(&received) && stream.read_buf(&mut received).await? > 0 {}
        io::Result::Ok(has_pong(&received))
    };
    let outcome =
        Runtime::new().unwrap().block_on(async { tokio::time::timeout(PATIENCE, ping).await });
    outcome.expect("the node answers or hangs up").unwrap_or(false)
}

/// `Transport` would not load a certificate that has no name of the cluster's. A node greets whoever
/// it takes, and hangs up on the others.
fn serves_a_stranger(rig: &Rig, folder: &str) -> bool {
    let (files, mut roots) = (tls_files(rig, folder), RootCertStore::empty());
    roots.add_parsable_certificates(certificates(&files.ca).unwrap());
    let (chain, key) = (certificates(&files.cert).unwrap(), private_key(&files.key).unwrap());
    let tls = ClientConfig::builder_with_provider(aws_lc_rs::default_provider().into())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_client_auth_cert(chain, key);
    let session = ClientConnection::new(tls.unwrap().into(), NODE_NAME.try_into().unwrap());
    let socket = TcpStream::connect(rig.config(DIALED).link_listen()).unwrap();
    let mut stream = StreamOwned::new(session.unwrap(), socket);
    let hello = frame(|out| LinkMessage::Hello(hello(rig, OBSERVER)).put(out));
    stream.write_all(&hello).and_then(|()| stream.read_exact(&mut [0])).is_ok()
}

fn has_pong(mut bytes: &[u8]) -> bool {
    let payloads = std::iter::from_fn(|| split_frame(&mut bytes, MAX_FRAME_BYTES).unwrap());
    payloads
        .flat_map(parts)
        .any(|(part, _)| LinkMessage::read(part) == Ok(Some(LinkMessage::Pong(1))))
}

/// Whether a control plane that runs as `node` with this certificate gets an answer from the leader.
fn reaches_leader(rig: &Rig, transport: &Transport, node: u32, patience: Duration) -> bool {
    let data = braidstream_folders::in_memory();
    let config = Config { data_dir: data.path().into(), ..rig.config(node) };
    Runtime::new().unwrap().block_on(async {
        let record = std::sync::Arc::new(braidstream_control::host::MemoryRecord::default());
        let control =
            Control::start(&config, "seats", transport.clone(), record, Default::default())
                .await
                .unwrap();
        let ask = async {
            while control.cancel_moves().await.is_err() {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        };
        let is_answered = tokio::time::timeout(patience, ask).await.is_ok();
        control.stop().await;
        is_answered
    })
}

fn holding(rig: &Rig, folder: &str) -> Transport {
    Transport::mutual_tls(&tls_files(rig, folder)).unwrap()
}

#[test]
fn a_certificate_from_the_ca_does_only_what_its_names_allow() {
    let mut rig = secured(3).start();
    rig.cluster.kill(0).unwrap();
    sign(&rig, "web", &["shop.test"], 100);
    assert!(!serves_a_stranger(&rig, "web") && serves_a_stranger(&rig, "observer"));
    for folder in ["observer", "node1"] {
        let transport = holding(&rig, folder);
        assert!(opens_link(&rig, &transport, OBSERVER), "{folder}");
        assert!(!opens_link(&rig, &transport, 0), "{folder}");
        assert!(!reaches_leader(&rig, &transport, 0, REFUSAL_TIME), "{folder}");
    }
    let rightful = holding(&rig, "node0");
    assert!(opens_link(&rig, &rightful, 0) && reaches_leader(&rig, &rightful, 0, PATIENCE));
}

#[test]
fn a_wildcard_stands_for_none_of_the_clusters_names() {
    const WILDCARD: &str = "*.braidstream.internal";
    let mut rig = secured(3).start();
    rig.cluster.kill(0).unwrap();
    sign(&rig, "node0", &[WILDCARD, "localhost"], 100);
    assert!(!serves_a_stranger(&rig, "node0"));
    let check = run_as_given(&rig, "node --check --config node0/config.toml");
    assert_refused(check, "lacks node.braidstream.internal");

    sign(&rig, "watcher", &[WILDCARD, "observer.braidstream.internal"], 100);
    let watcher = holding(&rig, "watcher");
    assert!(opens_link(&rig, &watcher, OBSERVER) && !opens_link(&rig, &watcher, 0));
    assert!(!reaches_leader(&rig, &watcher, 0, REFUSAL_TIME));
}

#[test]
fn a_removed_nodes_key_stops_working_for_good() {
    let mut rig = secured(4).start();
    let (key, _tail) = (holding(&rig, "node3"), start_tail(&rig, "node3"));
    set_key(&rig, "before");
    wait_for_change(&rig, "before");
    run_with_password(&rig, "admin-password", "rebalance --remove 3").unwrap();
    until("the node exits", || !rig.cluster.is_running(3));
    assert!(rig.cluster.take_exits().unwrap().iter().all(|(_, status)| status.success()));
    until("its key is refused", || !opens_link(&rig, &key, OBSERVER));
    assert!(!reaches_leader(&rig, &key, 3, REFUSAL_TIME));
    set_key(&rig, "after");
    std::thread::sleep(REFUSAL_TIME);
    assert!(!rig.read("changes").contains("after"), "the open links of `tail` were ended");

    rig.cluster.kill_all().unwrap();
    (0..3).for_each(|id| rig.cluster.start(id).unwrap());
    rig.settle();
    assert!(!opens_link(&rig, &key, OBSERVER));

    rig.cluster.start(3).unwrap();
    until("it exits again", || !rig.cluster.is_running(3));
    assert!(rig.cluster.take_exits().unwrap().iter().all(|(_, status)| status.success()));

    // With an empty folder it may be a new node, so it waits.
    std::fs::remove_dir_all(rig.cluster.data_dir(3)).unwrap();
    rig.clear_log(3);
    rig.cluster.start(3).unwrap();
    until("it says why it waits", || rig.cluster.log_tail(3).contains("was removed"));
    let line = format!("rebalance --add {}", rig.address(3));
    assert_refused(run_with_password(&rig, "admin-password", &line), "node 3 was removed");
    assert!(!opens_link(&rig, &key, OBSERVER));
}

#[test]
fn certificates_that_name_no_id_still_work_and_are_pointed_out() {
    let mut rig = secured(3).open();
    for folder in ["node0", "node1"] {
        sign(&rig, folder, &[NODE_NAME, "localhost"], 700_000);
    }
    rig.start_all();
    let _tail = start_tail(&rig, "node0");
    set_key(&rig, "seat:1");
    wait_for_change(&rig, "seat:1");
    let status = run_with_password(&rig, "password", "status").unwrap();
    assert_eq!(status.matches("would pass for any node's").count(), 2, "{status}");
    assert!(status.starts_with("healthy"));
}
