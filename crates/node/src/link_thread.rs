//! Owns the links' sockets, and carries every shard's lane over the one connection of each pair.
//!
//! A connection is a run of chunks: the lane, the sender's count of lanes, a little-endian 32-bit
//! length, and that many bytes of the lane.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind, Read, Write};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use braidstream_net::links::Connection;
use mio::{Events, Interest, Poll, Token};

use crate::data_thread::WAKER;
use crate::inbox::{Inbox, Message, Outbox};
use crate::lanes::{Braid, KEPT_BYTES, MAX_INCOMING_BYTES, MAX_OUTGOING_BYTES, Queues};

const HEADER_BYTES: usize = 6;
const READ_BYTES: usize = 256 << 10;

pub enum LinkMessage {
    Connected(Connection),
    /// A queue has changed, or a lane has ended.
    Wake,
}

/// One bit for each shard that must be woken.
type ShardSet = u64;

struct Socket {
    connection: Connection,
    braid: Arc<Braid>,
    header: Vec<u8>,
    /// The lane of the chunk that is arriving, and how much of it is still to come.
    lane: usize,
    missing: usize,
    output: Vec<u8>,
    written: usize,
    is_readable: bool,
    is_writable: bool,
    is_closing: bool,
}

/// Returns only if polling fails.
pub fn run(mut poll: Poll, inbox: Inbox<LinkMessage>, shards: Vec<Outbox>) -> io::Result<()> {
    let mut sockets = BTreeMap::<Token, Socket>::new();
    let (mut events, mut buffer) = (Events::with_capacity(256), vec![0; READ_BYTES]);
    let mut last_token = WAKER;
    loop {
        let may_sleep = !sockets.values().any(Socket::may_read) && inbox.try_sleep();
        match poll.poll(&mut events, (!may_sleep).then_some(Duration::ZERO)) {
            Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error),
            _ => inbox.mark_awake(),
        }
        for event in &events {
            if let Some(socket) = sockets.get_mut(&event.token()) {
                socket.is_closing |= event.is_read_closed() || event.is_error();
                socket.is_readable |= event.is_readable() || socket.is_closing;
                socket.is_writable |= event.is_writable();
            }
        }
        for message in inbox.receiver.try_iter() {
            let LinkMessage::Connected(mut connection) = message else { continue };
            last_token.0 += 1;
            let interest = Interest::READABLE | Interest::WRITABLE;
            if poll.registry().register(&mut connection.stream, last_token, interest).is_ok() {
                sockets.insert(last_token, Socket::announce(connection, &shards));
            }
        }
        serve(&mut sockets, &shards, |socket, woken| socket.read(&mut buffer, woken));
        serve(&mut sockets, &shards, Socket::write);
    }
}

fn serve(
    sockets: &mut BTreeMap<Token, Socket>,
    shards: &[Outbox],
    mut step: impl FnMut(&mut Socket, &mut ShardSet) -> io::Result<()>,
) {
    let mut woken = 0;
    sockets.retain(|_, socket| {
        let is_alive = step(socket, &mut woken).is_ok();
        if !is_alive {
            socket.braid.is_closed.store(true, SeqCst);
            woken = ShardSet::MAX;
        }
        is_alive
    });
    for (_, shard) in shards.iter().enumerate().filter(|(index, _)| woken >> index & 1 == 1) {
        shard.send(Message::Wake);
    }
}

impl Socket {
    fn announce(connection: Connection, shards: &[Outbox]) -> Self {
        let lanes = shards.iter().map(|_| Queues::default()).collect();
        let braid = Arc::new(Braid { lanes, is_closed: false.into() });
        for shard in shards {
            shard.send(Message::Connected(Arc::clone(&braid), connection.dialed));
        }
        Self {
            connection,
            braid,
            header: Vec::new(),
            lane: 0,
            missing: 0,
            output: Vec::new(),
            written: 0,
            is_readable: true,
            is_writable: true,
            is_closing: false,
        }
    }

    fn may_read(&self) -> bool {
        let has_room = |lane: &Queues| lane.incoming.lock().len() < MAX_INCOMING_BYTES;
        self.is_readable && self.braid.lanes.iter().all(has_room)
    }

    fn read(&mut self, buffer: &mut [u8], woken: &mut ShardSet) -> io::Result<()> {
        if !self.may_read() {
            return Ok(());
        }
        match self.connection.stream.read(buffer) {
            Ok(0) => Err(ErrorKind::UnexpectedEof.into()),
            Ok(count) => {
                self.is_readable = count == buffer.len() || self.is_closing;
                self.deal_out(&buffer[..count], woken)
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                self.is_readable = false;
                Ok(())
            }
            Err(error) => Err(error),
        }
    }

    fn deal_out(&mut self, mut bytes: &[u8], woken: &mut ShardSet) -> io::Result<()> {
        while !bytes.is_empty() {
            let wanted =
                if self.missing > 0 { self.missing } else { HEADER_BYTES - self.header.len() };
            let piece;
            (piece, bytes) = bytes.split_at(wanted.min(bytes.len()));
            if self.missing > 0 {
                self.braid.lanes[self.lane].incoming.lock().extend_from_slice(piece);
                self.missing -= piece.len();
                *woken |= 1 << self.lane;
                continue;
            }
            self.header.extend_from_slice(piece);
            if let [lane, lanes, a, b, c, d] = self.header[..] {
                if usize::from(lanes) != self.braid.lanes.len() || lane >= lanes {
                    tracing::warn!(lanes, "a peer has another number of shards");
                    return Err(ErrorKind::InvalidData.into());
                }
                (self.lane, self.missing) =
                    (lane.into(), u32::from_le_bytes([a, b, c, d]) as usize);
                self.header.clear();
            }
        }
        Ok(())
    }

    fn write(&mut self, woken: &mut ShardSet) -> io::Result<()> {
        let is_closed = self.braid.is_closed.load(SeqCst);
        match if self.is_writable { self.write_queued(woken) } else { Ok(()) } {
            Err(error) if error.kind() == ErrorKind::WouldBlock => self.is_writable = false,
            result => result?,
        }
        if is_closed { Err(ErrorKind::ConnectionAborted.into()) } else { Ok(()) }
    }

    /// Finishes the last write, then sends what all the lanes hold in one more.
    fn write_queued(&mut self, woken: &mut ShardSet) -> io::Result<()> {
        self.write_output()?;
        for (index, lane) in self.braid.lanes.iter().enumerate() {
            let mut outgoing = lane.outgoing.lock();
            if !outgoing.is_empty() {
                *woken |= ShardSet::from(outgoing.len() >= MAX_OUTGOING_BYTES) << index;
                self.output.extend([index as u8, self.braid.lanes.len() as u8]);
                self.output.extend((outgoing.len() as u32).to_le_bytes());
                self.output.append(&mut outgoing);
                outgoing.shrink_to(KEPT_BYTES);
            }
        }
        self.write_output()?;
        self.connection.stream.flush()
    }

    fn write_output(&mut self) -> io::Result<()> {
        if self.written < self.output.len() {
            self.written += self.connection.stream.write(&self.output[self.written..])?;
            if self.written < self.output.len() {
                return Err(ErrorKind::WouldBlock.into());
            }
            self.written = 0;
            self.output.clear();
            self.output.shrink_to(2 * KEPT_BYTES);
        }
        Ok(())
    }
}
