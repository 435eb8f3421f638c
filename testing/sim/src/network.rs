//! Connections that deliver in order, as TCP does, but late, one way only, or not at all.

use std::collections::{BTreeMap, VecDeque};

use anyhow::{Context, Result, bail, ensure};
use braidstream_replication::{LinkError, LinkId, Millis, NodeId, dials};

use crate::check::{Contents, LinkWatch, SnapshotWatch};
use crate::coverage::Reached;
use crate::machine::{ConnectionEvent, Process, ProcessEvent, ProcessId, Replicator, Wiring};
use crate::sickness::PACKET_LATENESS;
use crate::tamper::{inflate_offers, tamper};
use crate::world::{Event, NEVER, World};

const REDIAL_DELAY: Millis = 100;

/// Rises in the order of dialing, from 1.
pub type ConnectionId = usize;

/// One end of a connection. Side 0 dialed it.
#[derive(Clone, Copy, Debug)]
pub struct End {
    pub connection: ConnectionId,
    pub side: usize,
}

pub struct Network {
    pub connections: BTreeMap<ConnectionId, Connection>,
    /// By the node and token of the process that they were sent to.
    snapshots: BTreeMap<(NodeId, u64), SnapshotWatch>,
    last_connection: ConnectionId,
    /// By sender, then by receiver: until when nothing gets through.
    pub cut_until: Vec<Vec<Millis>>,
    /// Until then, a new connection may take long to reach the side that accepts it.
    pub dials_are_late_until: Millis,
    /// How many of the coming batches of changes are to be spoilt.
    pub violations_wanted: usize,
}

pub struct Connection {
    pub processes: [ProcessId; 2],
    /// Indexed by the sending side.
    pipes: [Pipe; 2],
    pub is_open: [bool; 2],
    pub watch: LinkWatch,
}

#[derive(Default)]
struct Pipe {
    frames: VecDeque<Frame>,
    bytes: usize,
    /// When the receiver hears that the connection is over.
    closes_at: Option<Millis>,
}

struct Frame {
    made_at: Millis,
    arrives_at: Millis,
    bytes: Vec<u8>,
    contents: Contents,
    /// The members whose answers it passes on, and when its sender had last had word of each.
    words: Vec<(NodeId, Millis)>,
}

impl Network {
    pub fn new(nodes: usize) -> Self {
        Self {
            connections: BTreeMap::new(),
            snapshots: BTreeMap::new(),
            last_connection: 0,
            cut_until: vec![vec![0; nodes]; nodes],
            dials_are_late_until: 0,
            violations_wanted: 0,
        }
    }

    fn connection(&mut self, end: End) -> &mut Connection {
        self.connections.get_mut(&end.connection).expect("it is kept while either end is open")
    }

    pub fn watch(&mut self, end: End) -> &mut LinkWatch {
        &mut self.connection(end).watch
    }

    /// When a frame, or the news of a close, next reaches `end`.
    fn next_arrival(&self, end: End) -> Millis {
        let connection = &self.connections[&end.connection];
        let pipe = &connection.pipes[1 - end.side];
        let arrival = pipe.frames.front().map(|frame| frame.arrives_at).or(pipe.closes_at);
        let [from, to] = [1 - end.side, end.side].map(|side| connection.processes[side].node);
        arrival.map_or(NEVER, |at| at.max(self.cut_until[from as usize][to as usize]))
    }
}

impl<const DURABLE: bool> World<DURABLE> {
    pub fn next_network_work(&self, wiring: &Wiring) -> Millis {
        let arrivals = wiring.links.values().map(|&end| self.network.next_arrival(end));
        arrivals.min().unwrap_or(NEVER)
    }

    pub fn dial(
        &mut self,
        process: &Process<DURABLE>,
        wiring: &mut Wiring,
        replicator: &mut Replicator<DURABLE>,
    ) {
        let (id, map) = (process.id, &process.map);
        for peer in self.node_ids().filter(|&peer| dials(id.node, peer)) {
            let dial_at = &mut wiring.dial_at[peer as usize];
            if *dial_at > self.now || map.member(peer).is_none() {
                continue;
            }
            *dial_at = self.now + self.dice.up_to(REDIAL_DELAY / self.shape.pace);
            let is_cut = |from: NodeId, to: NodeId| {
                self.network.cut_until[from as usize][to as usize] > self.now
            };
            let Some(process) = &self.machines[peer as usize].process else { continue };
            if process.running.is_some() && !is_cut(id.node, peer) && !is_cut(peer, id.node) {
                *dial_at = NEVER;
                self.connect([id, process.id], wiring, replicator);
            }
        }
    }

    fn connect(
        &mut self,
        processes: [ProcessId; 2],
        wiring: &mut Wiring,
        replicator: &mut Replicator<DURABLE>,
    ) {
        self.network.last_connection += 1;
        let connection = self.network.last_connection;
        trace!(self, "connection {connection}: {} dials {}", processes[0].node, processes[1].node);
        let watch = LinkWatch::new(processes.map(|id| id.node), self.shape.node.replication);
        let pipes = Default::default();
        let made = Connection { processes, pipes, is_open: [true; 2], watch };
        self.network.connections.insert(connection, made);
        let link = replicator.handle_connected(Some(processes[1].node));
        wiring.links.insert(link, End { connection, side: 0 });
        let is_late = self.now < self.network.dials_are_late_until && self.dice.percent(60);
        let most = if is_late { 1_000 / self.shape.pace } else { self.shape.network_delay };
        let (delay, end) = (self.dice.up_to(most), End { connection, side: 1 });
        self.schedule(
            delay,
            Event::Process(processes[1], ProcessEvent::Connection(ConnectionEvent::Accepted(end))),
        );
    }

    pub fn receive(
        &mut self,
        wiring: &mut Wiring,
        replicator: &mut Replicator<DURABLE>,
    ) -> Result<()> {
        let mut next = LinkId(0);
        while let Some((&link, &end)) = wiring.links.range(next..).next() {
            next = LinkId(link.0 + 1);
            while self.network.next_arrival(end) <= self.now {
                if !self.deliver(wiring, replicator, link, end)? {
                    replicator.handle_disconnected(link);
                    break;
                }
                self.check_copies(wiring, replicator)?;
            }
        }
        Ok(())
    }

    /// Returns false if what arrives is the connection's close.
    fn deliver(
        &mut self,
        wiring: &mut Wiring,
        replicator: &mut Replicator<DURABLE>,
        link: LinkId,
        end: End,
    ) -> Result<bool> {
        let (socket_bytes, now) = (self.shape.socket_bytes, self.now);
        let connection = self.network.connection(end);
        let (pipe, peer) =
            (&mut connection.pipes[1 - end.side], connection.processes[1 - end.side]);
        let Some(frame) = pipe.frames.pop_front() else { return Ok(false) };
        let was_full = pipe.bytes >= socket_bytes;
        pipe.bytes -= frame.bytes.len();
        wiring.heard_at[peer.node as usize] = now;
        for &(member, at) in frame.words.iter().chain(&[(peer.node, now)]) {
            wiring.word_at[member as usize] = at.max(wiring.word_at[member as usize]);
        }
        let clock = &self.machines[connection.processes[end.side].node as usize].clock;
        connection.watch.note_delivery(end.side, &frame.contents, clock.monotonic(now), replicator);
        let is_alive = |link_status: &braidstream_replication::LinkStatus| link_status.link == link;
        let taken = replicator.handle_bytes(link, &frame.bytes);
        ensure!(taken == frame.bytes.len(), "a whole frame was not taken");
        if frame.contents.is_hello {
            let is_up = replicator.link_statuses().iter().any(is_alive);
            connection.watch.note_handshake(end.side, is_up);
            let newest = &mut wiring.newest_greeting[peer.node as usize];
            // A link that was ended before its hello arrived takes no part.
            if is_up {
                ensure!(end.connection > *newest, "an older link has beaten a newer one (S8)");
                *newest = end.connection;
            }
        }
        if frame.contents.tells_time {
            let asker = connection.processes[end.side].node;
            self.note_time_answer(peer.node, asker, now - frame.made_at);
        }
        if was_full {
            self.wake(peer.node, self.now);
        }
        Ok(true)
    }

    pub fn transmit(
        &mut self,
        wiring: &mut Wiring,
        replicator: &mut Replicator<DURABLE>,
    ) -> Result<()> {
        for (&link, &end) in &wiring.links {
            let mut bytes = Vec::new();
            while self.network.connection(end).pipes[end.side].bytes < self.shape.socket_bytes
                && replicator.poll_transmit(link, &mut bytes)
            {
                self.send(end, std::mem::take(&mut bytes), &wiring.word_at)
                    .with_context(|| format!("connection {}", end.connection))?;
            }
        }
        Ok(())
    }

    fn send(&mut self, end: End, mut bytes: Vec<u8>, word_at: &[Millis]) -> Result<()> {
        self.add_to_fingerprint(&bytes);
        let connection = self.network.connections.get_mut(&end.connection).expect("it is open");
        let [from, to] = [end.side, 1 - end.side].map(|side| connection.processes[side].node);
        trace!(self, "{from} > {to} on {}: {}", end.connection, crate::check::describe(&bytes));
        let receiver = (to, connection.processes[1 - end.side].token);
        let snapshots = self.network.snapshots.entry(receiver).or_default();
        let (watch, now) =
            (&mut connection.watch, self.machines[from as usize].clock.monotonic(self.now));
        let contents = watch.check_frame(
            end.side,
            &bytes,
            now,
            &self.ledgers,
            snapshots,
            &mut self.coverage,
        )?;
        ensure!(
            !contents.asks_for_rebuild || self.machines[from as usize].disk.has_read_corruption(),
            "an intact copy asks for a rebuild"
        );
        if self.network.violations_wanted > 0
            && let Some(stream) = tamper(&mut bytes, &mut self.dice)
        {
            trace!(self, "stream {stream} is tampered with");
            self.network.violations_wanted -= 1;
            watch.note_tampering(end.side, stream);
        }
        if self.machines[to as usize].sickness.lacks_room {
            self.memory.was_offer_inflated |= inflate_offers(&mut bytes);
        }
        if connection.pipes[end.side].closes_at.is_none() {
            let is_late = self.now < self.machines[from as usize].sickness.late_packets;
            let sent_at = self.now + if is_late { PACKET_LATENESS } else { 0 };
            let queued_for = self.queue_frame(from, to, bytes.len() as u64);
            let travels_for =
                self.shape.sites.one_way(from, to) + self.dice.up_to(self.shape.network_delay);
            let (made_at, arrives_at) = (self.now, sent_at + queued_for + travels_for);
            let pipe = &mut self.network.connection(end).pipes[end.side];
            pipe.bytes += bytes.len();
            let words = contents.collected.iter().map(|&it| (it, word_at[it as usize])).collect();
            pipe.frames.push_back(Frame { made_at, arrives_at, bytes, contents, words });
            self.wake(to, arrives_at);
        }
        Ok(())
    }

    pub fn end_link(&mut self, wiring: &mut Wiring, link: LinkId, cause: LinkError) -> Result<()> {
        let end = wiring.links.remove(&link).context("a link went down twice")?;
        trace!(self, "connection {} ends on side {}: {cause}", end.connection, end.side);
        let connection = self.network.connection(end);
        connection.watch.check_all_ended(end.side, cause)?;
        let peer = connection.processes[1 - end.side].node as usize;
        match cause {
            LinkError::Disconnected => {}
            LinkError::Silence => self.coverage.count(Reached::SilentLinks),
            LinkError::Superseded => {
                let has_lost_fairly = end.connection < wiring.newest_greeting[peer];
                ensure!(has_lost_fairly, "the newest link to node {peer} was superseded (S8)");
                self.coverage.count(Reached::SupersededLinks);
            }
            _ => bail!("a link ended for no fault of the link (S5): {cause}"),
        }
        let peer_of = |end: &End| self.network.connections[&end.connection].processes[1].node;
        if end.side == 0 && !wiring.links.values().any(|other| peer_of(other) as usize == peer) {
            wiring.dial_at[peer] = self.now + self.dice.up_to(REDIAL_DELAY / self.shape.pace);
        }
        self.close(end, 0);
        Ok(())
    }

    pub fn close_connections_of(&mut self, id: ProcessId, notice_delay: Millis) {
        let ends: Vec<End> = (self.network.connections.iter())
            .filter_map(|(&connection, state)| {
                let side = state.processes.iter().position(|&process| process == id)?;
                state.is_open[side].then_some(End { connection, side })
            })
            .collect();
        ends.into_iter().for_each(|end| self.close(end, notice_delay));
    }

    fn close(&mut self, end: End, notice_delay: Millis) {
        self.break_pipe(end, notice_delay);
        let connection = self.network.connection(end);
        connection.is_open[end.side] = false;
        if connection.is_open == [false; 2] {
            let cut_short = connection.watch.unfinished_snapshots();
            self.coverage.add(Reached::SnapshotsCutShort, cut_short);
            self.network.connections.remove(&end.connection);
        }
    }

    /// Ends what `end` sends. Some of what is on its way may still arrive.
    pub fn break_pipe(&mut self, end: End, notice_delay: Millis) {
        let closes_at = self.now + notice_delay + self.dice.up_to(self.shape.network_delay);
        let kept = self.dice.pick(&[0, 1, usize::MAX]);
        let connection = self.network.connection(end);
        let pipe = &mut connection.pipes[end.side];
        pipe.frames.truncate(kept);
        pipe.closes_at.get_or_insert(closes_at);
        let receiver = connection.processes[1 - end.side].node;
        self.wake(receiver, closes_at);
    }
}
