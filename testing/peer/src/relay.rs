//! Sits on one link, traces what both nodes send, and lets a script change what they receive.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::Instant;

use braidstream_replication::NodeId;
use braidstream_replication::wire::{Direction, Hello, LinkMessage, Part};

use crate::frames::{Splitter, hello};
use crate::proxy::{Filter, Hangup};
use crate::{Proxy, Trace, frame, parts};

/// What a script does with a part.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Pass,
    Drop,
    /// Queues it. The sender's credit bounds the queue, as it would a slow consumer's.
    Hold,
}

/// Sees each part of a stream, and may append parts of its own, which arrive just before it.
type Script = Box<dyn FnMut(Part, &mut Vec<u8>) -> Fate + Send>;

/// Give the dialing node a route to [`address`](Self::address).
pub struct Relay {
    proxy: Proxy,
    shared: Arc<Mutex<Shared>>,
}

#[derive(Default)]
struct Shared {
    /// The dialer, then the acceptor. Every pair here is in that order, by sender.
    nodes: [NodeId; 2],
    scripts: [Option<Script>; 2],
    release_rates: [f64; 2],
    connections: Vec<Connection>,
}

struct Connection {
    hello: Hello,
    trace: Trace,
    lanes: [Lane; 2],
    hangup: Option<Hangup>,
    /// The filters hold it too, until the connection ends.
    place: Arc<OnceLock<usize>>,
}

#[derive(Default)]
struct Lane {
    held: VecDeque<Vec<u8>>,
    /// The bytes of `held` that may be released now.
    allowance: f64,
    /// The data bytes that scripts have added, less those that they have dropped.
    surplus: i64,
}

impl Relay {
    pub fn start(dialer: NodeId, acceptor: NodeId, acceptor_address: String) -> io::Result<Self> {
        let shared =
            Arc::new(Mutex::new(Shared { nodes: [dialer, acceptor], ..Shared::default() }));
        let same = Arc::clone(&shared);
        let proxy = Proxy::filtering(acceptor_address, move |hangup| {
            let place = Arc::default();
            [filter(&same, &place, 0, Some(hangup)), filter(&same, &place, 1, None)]
        })?;
        Ok(Self { proxy, shared })
    }

    pub fn address(&self) -> SocketAddr {
        self.proxy.address()
    }

    /// Runs `script` on what `sender` sends from now on.
    pub fn script(
        &self,
        sender: NodeId,
        script: impl FnMut(Part, &mut Vec<u8>) -> Fate + Send + 'static,
    ) {
        let mut shared = lock(&self.shared);
        let side = shared.side_of(sender);
        shared.scripts[side] = Some(Box::new(script));
    }

    /// Lets what is held of `sender`'s parts through at this rate, which starts at 0.
    pub fn release_at(&self, sender: NodeId, bytes_per_second: f64) {
        let mut shared = lock(&self.shared);
        let side = shared.side_of(sender);
        shared.release_rates[side] = bytes_per_second;
    }

    /// Releases what is held now, but not what is held later.
    pub fn release_held(&self) {
        let mut shared = lock(&self.shared);
        for lane in shared.connections.last_mut().into_iter().flat_map(|it| &mut it.lanes) {
            lane.allowance = lane.held.iter().map(Vec::len).sum::<usize>() as f64;
        }
    }

    /// Ends both scripts, and releases everything that they held.
    pub fn behave(&self) {
        lock(&self.shared).scripts = [None, None];
    }

    /// Ends the newest connection. With `keeps_acceptor`, only the dialer is told.
    pub fn cut(&self, keeps_acceptor: bool) {
        if let Some(hangup) =
            lock(&self.shared).connections.last_mut().and_then(|it| it.hangup.take())
        {
            // It fails only if the connection has ended already.
            hangup.send(keeps_acceptor).ok();
        }
    }

    /// The dialer's hello on each connection so far, and whether either node is still on it.
    pub fn connections(&self) -> Vec<(Hello, bool)> {
        lock(&self.shared)
            .connections
            .iter()
            .map(|it| (it.hello, Arc::strong_count(&it.place) > 1))
            .collect()
    }

    /// The trace of each connection so far.
    pub fn traces(&self) -> Vec<Trace> {
        lock(&self.shared).connections.iter().map(|it| it.trace.clone()).collect()
    }

    /// The trace of the newest connection.
    pub fn trace(&self) -> Trace {
        lock(&self.shared).connections.last().map(|it| it.trace.clone()).unwrap_or_default()
    }
}

fn lock(shared: &Mutex<Shared>) -> MutexGuard<'_, Shared> {
    shared.lock().expect("a script or the trace panicked")
}

/// The dialer's filter has the `hangup`, and gives the connection its `place` in the list once it
/// has seen the hello. The sender's heartbeats are what drives the release of held parts.
fn filter(
    shared: &Arc<Mutex<Shared>>,
    place: &Arc<OnceLock<usize>>,
    side: usize,
    mut hangup: Option<Hangup>,
) -> Filter {
    let (shared, place) = (Arc::clone(shared), Arc::clone(place));
    let (mut splitter, mut previous) = (Splitter::default(), Instant::now());
    Box::new(move |bytes| {
        splitter.push(&bytes);
        let mut frames = Vec::new();
        while let Some(payload) = splitter.next_payload() {
            let mut shared = lock(&shared);
            if let Some(&index) = place.get() {
                let elapsed = std::mem::replace(&mut previous, Instant::now()).elapsed();
                shared.release(index, side, elapsed.as_secs_f64(), &mut frames);
                frames.extend(frame(|out| shared.pass(index, side, &payload, out)));
                continue;
            }
            if let hangup @ Some(_) = hangup.take() {
                place.get_or_init(|| shared.connections.len());
                let ((trace, lanes), place) = (Default::default(), Arc::clone(&place));
                shared.connections.push(Connection {
                    hello: hello(&payload),
                    trace,
                    lanes,
                    hangup,
                    place,
                });
            }
            frames.extend(frame(|out| out.extend(payload)));
        }
        frames
    })
}

impl Shared {
    fn side_of(&self, sender: NodeId) -> usize {
        self.nodes.iter().position(|&node| node == sender).expect("the node is on this link")
    }

    fn release(&mut self, index: usize, side: usize, seconds: f64, frames: &mut Vec<u8>) {
        let lane = &mut self.connections[index].lanes[side];
        let is_scripted = self.scripts[side].is_some();
        lane.allowance += if is_scripted { seconds * self.release_rates[side] } else { f64::MAX };
        while let Some(part) = lane.held.pop_front_if(|part| part.len() as f64 <= lane.allowance) {
            lane.allowance -= part.len() as f64;
            frames.extend(frame(|out| out.extend(part)));
        }
        if lane.held.is_empty() {
            lane.allowance = 0.0;
        }
    }

    fn pass(&mut self, index: usize, side: usize, payload: &[u8], out: &mut Vec<u8>) {
        let Connection { trace, lanes, .. } = &mut self.connections[index];
        for (part, encoded) in parts(payload) {
            trace.record(self.nodes[side], self.nodes[1 - side], part);
            let start = out.len();
            let fate = match (&mut self.scripts[side], LinkMessage::read(part)) {
                // The sender of the data never spent what scripts added, so it gets none back.
                (_, Ok(Some(LinkMessage::Credit(limit)))) => {
                    LinkMessage::Credit(limit.saturating_add_signed(-lanes[1 - side].surplus))
                        .put(out);
                    Fate::Drop
                }
                (Some(script), _) if part.direction() != Direction::Link => script(part, out),
                _ => Fate::Pass,
            };
            lanes[side].surplus += data_bytes(&out[start..]);
            match fate {
                Fate::Pass => out.extend_from_slice(encoded),
                Fate::Drop => lanes[side].surplus -= data_bytes(encoded),
                Fate::Hold => lanes[side].held.push_back(encoded.to_vec()),
            }
        }
    }
}

fn data_bytes(payload: &[u8]) -> i64 {
    let data = parts(payload).filter(|(part, _)| part.direction() == Direction::Data);
    data.map(|(_, encoded)| encoded.len() as i64).sum()
}
