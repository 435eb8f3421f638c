//! Blocks of loopback ports, one block to a cluster.

use std::io;
use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result};
use braidstream_config::{CONTROL_PORT_OFFSET, HTTP_PORT_OFFSET, LINK_PORT_OFFSET};
use rustix::net::{Shutdown, shutdown};

/// More would run one kind of port into the next.
pub const MAX_NODES: u32 = LINK_PORT_OFFSET as u32;
const BLOCK_PORTS: u16 = 1000;
/// Below the ports that Linux hands to outgoing connections, which could take a killed node's.
const SEARCHED: Range<u16> = 10_000..32_000;
const SEARCHES: u32 = 600;
const SEARCH_INTERVAL: Duration = Duration::from_millis(200);

/// Holds the last port of the block, so that other launchers keep out while nodes are down.
/// Offsets 800 to 997 are free for the caller.
#[derive(Debug)]
pub struct PortBlock {
    base: u16,
    claim: Option<HeldPort>,
    /// The port before the last, which keeps out only those who search.
    _reservation: Option<HeldPort>,
}

impl PortBlock {
    pub fn claim(base: u16, nodes: u32) -> Result<Self> {
        let last = base.checked_add(BLOCK_PORTS - 1).filter(|_| base > 0);
        let last = last.with_context(|| {
            format!("base port {base} is out of range; use 1 to {}", u16::MAX - BLOCK_PORTS + 1)
        })?;
        let in_use = || format!("the ports from {base} are in use; is a cluster running there?");
        let claim = HeldPort::bind(last).with_context(in_use)?;
        for offset in [0, LINK_PORT_OFFSET, CONTROL_PORT_OFFSET, HTTP_PORT_OFFSET] {
            for port in (base + offset..).take(nodes.min(MAX_NODES) as usize) {
                HeldPort::bind(port).with_context(in_use)?;
            }
        }
        Ok(Self { base, claim: Some(claim), _reservation: None })
    }

    /// Waits for another cluster to end if need be, since tests start many at once.
    pub fn find(nodes: u32) -> Result<Self> {
        let search = |attempt| {
            std::thread::sleep(if attempt == 0 { Duration::ZERO } else { SEARCH_INTERVAL });
            SEARCHED.step_by(BLOCK_PORTS.into()).find_map(|base| Self::reserve(base, nodes))
        };
        let free = (0..SEARCHES).find_map(search);
        free.with_context(|| format!("no block of {BLOCK_PORTS} ports is free in {SEARCHED:?}"))
    }

    fn reserve(base: u16, nodes: u32) -> Option<Self> {
        let reservation = HeldPort::bind(base + BLOCK_PORTS - 2).ok()?;
        Some(Self { _reservation: Some(reservation), ..Self::claim(base, nodes).ok()? })
    }

    /// Lets a launcher that is given the base claim the block. No search takes it meanwhile.
    pub fn hand_over(&mut self) -> u16 {
        self.claim = None;
        self.base
    }

    pub fn base(&self) -> u16 {
        self.base
    }
}

#[derive(Debug)]
struct HeldPort(TcpListener);

impl HeldPort {
    fn bind(port: u16) -> io::Result<Self> {
        braidstream_net::bind((Ipv4Addr::LOCALHOST, port).into()).map(Self)
    }
}

impl Drop for HeldPort {
    /// Closing is not enough: a child that another thread is starting has the socket until its `exec`.
    fn drop(&mut self) {
        shutdown(&self.0, Shutdown::Both).expect("the socket is listening");
    }
}
