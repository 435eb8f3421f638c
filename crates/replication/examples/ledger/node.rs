//! The host: one thread that gives a replicator its sockets, its journal and the time.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::Path;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use braidstream_replication::journal::{self, Replay};
use braidstream_replication::{
    Event, Identity, LinkId, NodeId, PartitionId, Replicator, Report, Settings, StoredCopy, dials,
};

use crate::balances::Balances;

/// The sockets are polled this often. A real host waits for their readiness instead.
const TURN: Duration = Duration::from_millis(1);

/// Work for a node's thread, which ends when the sender of these is dropped.
pub type Call = Box<dyn FnOnce(&mut Node) + Send>;

pub struct Node {
    pub replicator: Replicator<Balances>,
    /// The latest about each partition, for the controller.
    pub reports: BTreeMap<PartitionId, Report>,
    id: NodeId,
    addresses: Vec<SocketAddr>,
    listener: TcpListener,
    sockets: BTreeMap<LinkId, Socket>,
    journal: File,
}

struct Socket {
    stream: TcpStream,
    dialed: Option<NodeId>,
    input: Vec<u8>,
    output: Vec<u8>,
}

impl Node {
    pub fn load(
        identity: Identity,
        listener: TcpListener,
        addresses: Vec<SocketAddr>,
        journal_path: &Path,
    ) -> io::Result<Self> {
        listener.set_nonblocking(true)?;
        let journal = File::options().create(true).append(true).open(journal_path)?;
        let mut copies: Vec<StoredCopy<Balances>> = Vec::new();
        copies.resize_with(identity.partitions, StoredCopy::default);
        for entry in journal::entries(&fs::read(journal_path)?) {
            let (partition, entry) = entry.map_err(io::Error::other)?;
            copies[usize::from(partition)].replay(entry).map_err(io::Error::other)?;
        }
        let mut replicator = Replicator::new(identity, Settings::default(), 0);
        replicator.handle_loaded(copies);
        let (reports, sockets) = Default::default();
        Ok(Self { replicator, reports, id: identity.node, addresses, listener, sockets, journal })
    }

    pub fn run(mut self, calls: &Receiver<Call>) -> io::Result<()> {
        let started = Instant::now();
        loop {
            let call = calls.recv_timeout(TURN);
            self.replicator.handle_time(started.elapsed().as_millis() as u64);
            match call {
                Ok(call) => call(&mut self),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return Ok(()),
            }
            self.connect()?;
            if let Some((number, batch)) = self.replicator.poll_journal(Vec::new) {
                self.journal.write_all(&batch)?;
                self.journal.sync_data()?;
                self.replicator.handle_synced(number);
            }
            for (&link, socket) in &mut self.sockets {
                let results = [Socket::receive, Socket::transmit]
                    .map(|step| step(socket, link, &mut self.replicator));
                if results.iter().flat_map(|it| it.as_ref().err()).any(is_fatal) {
                    self.replicator.handle_disconnected(link);
                }
            }
            self.handle_events();
        }
    }

    fn connect(&mut self) -> io::Result<()> {
        let mut new = Vec::from_iter(self.listener.accept().ok().map(|(stream, _)| (stream, None)));
        for (peer, address) in (0..).zip(&self.addresses) {
            if dials(self.id, peer) && self.sockets.values().all(|it| it.dialed != Some(peer)) {
                new.extend(TcpStream::connect(address).ok().map(|stream| (stream, Some(peer))));
            }
        }
        for (stream, dialed) in new {
            stream.set_nonblocking(true)?;
            stream.set_nodelay(true)?;
            let socket = Socket { stream, dialed, input: Vec::new(), output: Vec::new() };
            self.sockets.insert(self.replicator.handle_connected(dialed), socket);
        }
        Ok(())
    }

    fn handle_events(&mut self) {
        // A real host answers the clients that wait on each of these partitions.
        while self.replicator.poll_advanced().is_some() {}
        while let Some(event) = self.replicator.poll_event() {
            match event {
                Event::Report(partition, report) => drop(self.reports.insert(partition, report)),
                Event::LinkDown { link, .. } => drop(self.sockets.remove(&link)),
                _ => {}
            }
        }
    }
}

fn is_fatal(error: &io::Error) -> bool {
    error.kind() != ErrorKind::WouldBlock
}

impl Socket {
    fn receive(&mut self, link: LinkId, replicator: &mut Replicator<Balances>) -> io::Result<()> {
        let mut buffer = [0; 64 << 10];
        match self.stream.read(&mut buffer)? {
            0 => return Err(ErrorKind::UnexpectedEof.into()),
            count => self.input.extend(&buffer[..count]),
        }
        self.input.drain(..replicator.handle_bytes(link, &self.input));
        Ok(())
    }

    /// A frame is asked for only when the socket has taken the last, so nothing piles up here.
    fn transmit(&mut self, link: LinkId, replicator: &mut Replicator<Balances>) -> io::Result<()> {
        while !self.output.is_empty() || replicator.poll_transmit(link, &mut self.output) {
            self.output.drain(..self.stream.write(&self.output)?);
        }
        Ok(())
    }
}
