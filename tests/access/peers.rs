//! What each kind of certificate may do on the link and control ports.

use std::io;

use braidstream_net::{NODE_NAME, Transport};
use braidstream_peer::{frame, parts};
use braidstream_replication::FIRST_OBSERVER_ID;
use braidstream_replication::wire::{Hello, LinkMessage, MAX_FRAME_BYTES, split_frame};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::runtime::Runtime;

use crate::certificates::sign;
use crate::site::{PATIENCE, Site};

pub const OBSERVER: u32 = FIRST_OBSERVER_ID + 7;
/// Lower ids dial higher ones.
const DIALED: u32 = 2;

/// Whether a node serves a link that claims to be from `node`, as the map now shows it.
pub fn opens_link(site: &Site, transport: &Transport, node: u32) -> bool {
    let (config, map) = (site.config(DIALED), site.cluster.admin().status().unwrap().map);
    let hello = Hello {
        cluster: config.cluster_id.0,
        partitions: config.partitions.into(),
        node,
        incarnation: map.member(node).map_or(1, |member| member.incarnation),
        dialed: DIALED,
        attempt: 1 << 40,
        credit: 0,
    };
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

fn has_pong(mut bytes: &[u8]) -> bool {
    let payloads = std::iter::from_fn(|| split_frame(&mut bytes, MAX_FRAME_BYTES).unwrap());
    payloads
        .flat_map(parts)
        .any(|(part, _)| LinkMessage::read(part) == Ok(Some(LinkMessage::Pong(1))))
}

#[test]
fn certificates_that_name_no_id_still_work_and_are_pointed_out() {
    let mut site = Site::new(3);
    for folder in ["node0", "node1"] {
        sign(&site, folder, &[NODE_NAME, "localhost"], 700_000);
    }
    site.start();
    let _tail = site.tail("node0");
    site.set("seat:1");
    site.wait_for_change("seat:1");
    let status = site.admin("password", "status").unwrap();
    assert_eq!(status.matches("would pass for any node's").count(), 2, "{status}");
    assert!(status.starts_with("healthy"));
}
