//! TCP between machines. A dial across a cut times out.
//!
//! Half of the cuts hold bytes back, as a proxy would. The others lose packets. The opposite direction
//! then stalls too, for want of acknowledgements. What is resent comes late, and from a connection
//! that its sender has closed, very late or never.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, ErrorKind};
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use braidstream_config::Address;
use braidstream_control::host::{Caller, Callers, Connection, Opening, Socket};
use braidstream_net::{HANDSHAKE_TIMEOUT, Holder};
use futures_util::{FutureExt, StreamExt, future, stream};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::mpsc;
use tokio::time::{Instant, Sleep, sleep, timeout};

use crate::dice::{percent, pick, spread, up_to};
use crate::process::Process;
use crate::tally::{self, Event};
use crate::wiretap::Wiretap;

/// Also its control port, which is all that an address says here.
pub type MachineId = usize;

/// The longest that bytes are delayed after a cut that held them back.
const MAX_BACKOFF_MS: u64 = 1000;
/// The same for a closed connection. Longer than a ticket lasts.
const MAX_LATENESS_MS: u64 = 12_000;
const SYN_RETRY: Duration = Duration::from_secs(1);

pub fn address_of(machine: MachineId, host: &str) -> Address {
    Address::new(host, machine as u16)
}

pub fn machine_at(address: &str) -> MachineId {
    address.rsplit(':').next().and_then(|port| port.parse().ok()).expect("an address has a port")
}

#[derive(Clone)]
pub struct Network(Arc<Mutex<State>>);

struct State {
    start: Instant,
    usual_delay_ms: u64,
    /// The machines whose packets are later than that.
    delays_ms: BTreeMap<MachineId, u64>,
    /// Machine `n` is in region `n % 3`. These are from 0 to 1, from 0 to 2, and from 1 to 2.
    round_trips_ms: [u64; 3],
    ports: BTreeMap<MachineId, Port>,
    /// From and to, and the earlier process that such a dial still reaches.
    stale_names: BTreeMap<(MachineId, MachineId), Port>,
    /// From and to, and since when it loses packets, if it does.
    cuts: BTreeMap<(MachineId, MachineId), Option<Instant>>,
    pipes: Vec<Weak<Mutex<Pipe>>>,
}

#[derive(Clone)]
struct Port {
    owner: Weak<Process>,
    callers: mpsc::UnboundedSender<Caller>,
}

/// One direction of a connection.
struct Pipe {
    from: MachineId,
    to: MachineId,
    /// With their times of arrival. An empty one is the end.
    packets: VecDeque<(Instant, VecDeque<u8>)>,
    is_reset: bool,
    /// How many more packets arrive while none is acknowledged.
    window: Option<u32>,
    /// Its end was lost, so the reader learns of that only by writing.
    is_half_open: bool,
    reader: Option<Waker>,
}

impl Pipe {
    fn hold_for(&mut self, delay: Duration) {
        if let Some((arrival, _)) = self.packets.front_mut() {
            *arrival = Instant::now() + delay;
        }
    }

    /// The sender's backoff has grown to `backoff_ms` at most, while its packets were lost.
    fn resend(&mut self, backoff_ms: u64) {
        if self.packets.back().is_none_or(|(_, bytes)| !bytes.is_empty()) {
            self.hold_for(up_to(backoff_ms));
        } else if percent(30) {
            tally::count(Event::EndLost);
            self.packets.truncate(rand::random_range(..self.packets.len()));
            self.is_half_open = true;
        } else {
            tally::count(Event::DeliveredLate);
            self.hold_for(spread(&[backoff_ms, MAX_LATENESS_MS]));
        }
    }

    fn wake(&mut self) {
        self.reader.take().into_iter().for_each(Waker::wake);
    }
}

impl State {
    fn delay(&self, from: MachineId) -> Duration {
        up_to(*self.delays_ms.get(&from).unwrap_or(&self.usual_delay_ms))
    }

    fn round_trip(&self, from: MachineId, to: MachineId) -> Duration {
        let (from, to) = (from % 3, to % 3);
        Duration::from_millis(if from == to { 0 } else { self.round_trips_ms[from + to - 1] })
    }

    fn joins(&self, a: MachineId, b: MachineId) -> bool {
        !self.cuts.contains_key(&(a, b)) && !self.cuts.contains_key(&(b, a))
    }

    fn open_port(&self, machine: MachineId) -> Option<&Port> {
        self.ports.get(&machine).filter(|port| !port.callers.is_closed())
    }

    fn resolve(&self, from: MachineId, to: MachineId) -> Option<Port> {
        let port = self.stale_names.get(&(from, to)).or(self.ports.get(&to));
        port.filter(|port| !port.callers.is_closed()).cloned()
    }

    fn disturb(&mut self, from: MachineId, to: MachineId, change: impl Fn(&mut Pipe)) {
        self.pipes.retain(|pipe| pipe.strong_count() > 0);
        for pipe in self.pipes.iter().filter_map(Weak::upgrade) {
            let mut pipe = pipe.lock();
            if (pipe.from, pipe.to) == (from, to) {
                change(&mut pipe);
                pipe.wake();
            }
        }
    }
}

impl Network {
    pub fn new() -> Self {
        Self(Arc::new(Mutex::new(State {
            start: Instant::now(),
            usual_delay_ms: pick(&[1, 1, 3, 20]),
            delays_ms: BTreeMap::new(),
            round_trips_ms: [0; 3],
            ports: BTreeMap::new(),
            stale_names: BTreeMap::new(),
            cuts: BTreeMap::new(),
            pipes: Vec::new(),
        })))
    }

    pub fn cut(&self, from: MachineId, to: MachineId) {
        let mut state = self.0.lock();
        let lossy_since = state.cuts.entry((from, to)).or_insert(percent(50).then(Instant::now));
        if lossy_since.is_some() {
            state.disturb(to, from, |pipe| pipe.window = Some(rand::random_range(0..10)));
        }
    }

    pub fn mend(&self, from: MachineId, to: MachineId) {
        let mut state = self.0.lock();
        let Some(lossy_since) = state.cuts.remove(&(from, to)) else { return };
        let Some(length) = lossy_since.map(|since| since.elapsed()) else {
            return state.disturb(from, to, |it| it.hold_for(spread(&[1, 200, MAX_BACKOFF_MS])));
        };
        let backoff_ms = length.as_millis() as u64;
        state.disturb(from, to, |pipe| pipe.resend(backoff_ms));
        state.disturb(to, from, |pipe| {
            if pipe.window.take() == Some(0) {
                pipe.resend(backoff_ms);
            }
        });
    }

    pub fn cut_apart(&self, side: &[MachineId], rest: &[MachineId]) {
        both_ways(side, rest).for_each(|(from, to)| self.cut(from, to));
    }

    pub fn join(&self, side: &[MachineId], rest: &[MachineId]) {
        both_ways(side, rest).for_each(|(from, to)| self.mend(from, to));
    }

    /// Breaks the connections between two machines, and drops what is on its way.
    pub fn reset(&self, a: MachineId, b: MachineId) {
        for (from, to) in [(a, b), (b, a)] {
            self.0.lock().disturb(from, to, |pipe| pipe.is_reset = true);
        }
    }

    pub fn set_delay(&self, from: MachineId, most_ms: Option<u64>) {
        let mut state = self.0.lock();
        let most_ms = most_ms.unwrap_or(state.usual_delay_ms);
        state.delays_ms.insert(from, most_ms);
    }

    pub fn set_round_trips(&self, round_trips_ms: [u64; 3]) {
        self.0.lock().round_trips_ms = round_trips_ms;
    }

    /// The process that runs at `to`, if nothing is in the way.
    pub fn reach(&self, from: MachineId, to: MachineId) -> Option<Arc<Process>> {
        let state = self.0.lock();
        state.open_port(to).filter(|_| from == to || state.joins(from, to))?.owner.upgrade()
    }

    /// Dials from `from` go on reaching the process that now runs at `to`, until [`Self::expire_names`].
    pub fn cache_name(&self, from: MachineId, to: MachineId) {
        let mut state = self.0.lock();
        let port = state.ports[&to].clone();
        state.stale_names.insert((from, to), port);
    }

    pub fn expire_names(&self) {
        self.0.lock().stale_names.clear();
    }

    pub fn listen(&self, process: &Arc<Process>) -> Callers {
        let (callers, mut queue) = mpsc::unbounded_channel();
        let port = Port { owner: Arc::downgrade(process), callers };
        self.0.lock().ports.insert(process.machine, port);
        stream::poll_fn(move |cx| queue.poll_recv(cx)).boxed()
    }

    pub async fn connect(&self, dialer: Arc<Process>, to: MachineId) -> io::Result<Opening> {
        let from = dialer.machine;
        let round_trip = async {
            while !self.0.lock().joins(from, to) {
                sleep(SYN_RETRY).await;
            }
            let delay = self.0.lock().delay(from);
            // One round trip is TCP's, and one is TLS's.
            let handshakes = 2 * self.0.lock().round_trip(from, to);
            sleep(delay + handshakes + Duration::from_millis(1)).await;
        };
        timeout(HANDSHAKE_TIMEOUT, round_trip).await?;
        let port = self.0.lock().resolve(from, to).ok_or(ErrorKind::ConnectionRefused)?;
        let (there, back, wiretap) = (self.pipe(from, to), self.pipe(to, from), Wiretap::default());
        let end = |owner, is_dialer, outgoing, incoming| -> Opening {
            let (network, wiretap) = (self.clone(), wiretap.clone());
            let timer = Box::pin(sleep(Duration::ZERO));
            let end = End { network, owner, is_dialer, wiretap, outgoing, incoming, timer };
            future::ok(Box::new(end) as Connection).boxed()
        };
        let opening = end(port.owner, false, back.clone(), there.clone());
        let expiry = async { sleep(HANDSHAKE_TIMEOUT).await }.map(|()| ErrorKind::TimedOut.into());
        port.callers
            .send(Caller { address: from.to_string(), opening, expiry: expiry.boxed() })
            .ok();
        Ok(end(Arc::downgrade(&dialer), true, there, back))
    }

    fn pipe(&self, from: MachineId, to: MachineId) -> Arc<Mutex<Pipe>> {
        let pipe = Pipe {
            from,
            to,
            packets: VecDeque::new(),
            is_reset: false,
            window: None,
            is_half_open: false,
            reader: None,
        };
        let pipe = Arc::new(Mutex::new(pipe));
        self.0.lock().pipes.push(Arc::downgrade(&pipe));
        pipe
    }
}

fn both_ways(
    side: &[MachineId],
    rest: &[MachineId],
) -> impl Iterator<Item = (MachineId, MachineId)> {
    side.iter().flat_map(move |&a| rest.iter().flat_map(move |&b| [(a, b), (b, a)]))
}

struct End {
    network: Network,
    owner: Weak<Process>,
    is_dialer: bool,
    wiretap: Wiretap,
    outgoing: Arc<Mutex<Pipe>>,
    incoming: Arc<Mutex<Pipe>>,
    timer: Pin<Box<Sleep>>,
}

impl End {
    fn send(&self, bytes: &[u8]) {
        let (state, mut pipe) = (self.network.0.lock(), self.outgoing.lock());
        let (from, to, now) = (pipe.from, pipe.to, Instant::now());
        tally::note_traffic((now - state.start, from, to, bytes));
        tracing::trace!("{from} > {to}: {}", describe(bytes));
        let arrival = now + state.round_trip(from, to) / 2 + state.delay(from);
        pipe.packets.push_back((arrival, bytes.to_vec().into()));
        pipe.wake();
        let mut incoming = self.incoming.lock();
        if incoming.is_half_open && state.joins(from, to) {
            incoming.is_reset = true;
            incoming.wake();
        }
    }
}

fn describe(bytes: &[u8]) -> String {
    match bytes.split_first_chunk() {
        Some((&length, mut body)) if u32::from_le_bytes(length) as usize == body.len() => {
            rmpv::decode::read_value(&mut body)
                .map_or_else(|it| it.to_string(), |it| it.to_string())
        }
        Some(_) => "a header".into(),
        None => "the end".into(),
    }
}

impl Drop for End {
    fn drop(&mut self) {
        self.send(&[]);
    }
}

impl Socket for End {
    fn holder(&self) -> Holder {
        Holder::AnyNode
    }
}

impl AsyncRead for End {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { network, incoming, timer, .. } = self.get_mut();
        let (state, mut pipe) = (network.0.lock(), incoming.lock());
        if pipe.is_reset {
            return Poll::Ready(Err(ErrorKind::ConnectionReset.into()));
        }
        let is_cut = state.cuts.contains_key(&(pipe.from, pipe.to)) || pipe.window == Some(0);
        let Some((arrival, bytes)) = pipe.packets.front_mut().filter(|_| !is_cut) else {
            pipe.reader = Some(cx.waker().clone());
            return Poll::Pending;
        };
        if *arrival > Instant::now() {
            timer.as_mut().reset(*arrival);
            ready!(timer.as_mut().poll(cx));
        }
        let length = io::Read::read(
            bytes,
            buffer.initialize_unfilled_to(bytes.len().min(buffer.remaining())),
        )?;
        buffer.advance(length);
        if pipe.packets.pop_front_if(|(_, rest)| rest.is_empty() && length > 0).is_some() {
            pipe.window = pipe.window.map(|left| left - 1);
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for End {
    fn poll_write(self: Pin<&mut Self>, _: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        if let Some(sender) = self.owner.upgrade() {
            self.wiretap.check(&sender, self.is_dialer, bytes);
        }
        self.send(bytes);
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        self.send(&[]);
        Poll::Ready(Ok(()))
    }
}
