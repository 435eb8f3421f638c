//! A node's end of the gateways' links. To the shards it is one more port thread, on which each of a
//! gateway's clients is a connection.

mod intake;
mod listener;
mod waiters;

use std::collections::VecDeque;
use std::io::{self, Write};
use std::net::SocketAddr;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use braidstream_cluster::Map;
use braidstream_net::{Login, Poller, Stream};
use braidstream_node::{Answer, Refusal, Request, RequestBatch, Reservation, Ticket, shard_of};
use braidstream_replication::Malformed;
use braidstream_runtime::EventLoop;
use slab::Slab;

use self::intake::{Account, Intake};
use self::listener::Listener;
use self::waiters::Waiters;
use crate::Tag;
use crate::caching::{Invalidated, Tracker};
use crate::commands::{COMMANDS, for_each_read_key};
use crate::gateway::CallId;
use crate::gateway::chart::Chart;
use crate::gateway::link::{HEARTBEAT, Link, READ_BYTES, SILENCE};
use crate::gateway::wire::{self, Frame, Logins, Welcome};
use crate::port::{ANSWER_TIME, Admission, LOST_MESSAGES, STALL_TIMEOUT, Shared};
use crate::pubsub::courier::{self, Receipt};
use crate::pubsub::{messages, untold};
use crate::resp::write;
use crate::table::FIRST_VERSION_WITH_NOTES;

/// A link is not read while it has this many requests open...
const LINK_REQUESTS: usize = 64 << 10;
/// ...or while those and its unsent replies take this much.
const LINK_BYTES: usize = 64 << 20;
const MAX_CLIENTS: u32 = 1 << 20;
/// A gateway passes on the messages in a reply within this time.
const MESSAGE_TIME: Duration = Duration::from_secs(20);

/// How soon a gateway learns that it may publish again.
const PACING_PERIOD: Duration = Duration::from_millis(10);

const GATEWAY_LOST: &str = "a gateway may have lost messages";

/// A client that has greeted as a gateway.
pub struct Caller {
    pub login: Login,
    /// It gave the [old greeting](wire::OLD_GREETING).
    pub is_old: bool,
}

pub enum Message {
    /// A client that has asked to be a gateway, and has had no reply to that.
    Link(Stream, Admission, Caller),
    Answers(Vec<Answer>),
    SlowRequest(Ticket, Vec<Vec<u8>>, Duration),
    /// The gateway with this key must send another attempt for a waiter.
    Wake(usize, wire::Wake),
    /// It may have messages or invalidations to collect.
    Mail(usize),
    Map(Box<Map>),
    Stop,
}

pub struct Relay {
    poller: Poller<Message>,
    shared: Arc<Shared>,
    /// Links that wait for the map to have gateways, and since when.
    newcomers: Vec<(Stream, Admission, Caller, Instant)>,
    /// A closed link stays until its requests are answered.
    peers: Slab<Peer>,
    /// By the `connection` of their tickets.
    clients: Slab<Client>,
    intake: Intake,
    batches: Vec<RequestBatch>,
    map: Map,
    /// What the links were last told.
    chart: Option<Chart>,
    logins: Logins,
    scratch: Box<[u8]>,
    next_beat: Instant,
    stop_by: Option<Instant>,
}

struct Peer {
    link: Option<(Link, Admission)>,
    address: SocketAddr,
    login: Login,
    is_old: bool,
    has_had_goodbye: bool,
    /// Its clients' keys in `clients`, by the numbers that it gives them.
    clients: Vec<Option<usize>>,
    account: Account,
    /// Each with the count of sent bytes at which its reply has left, and that reply's length.
    reservations: VecDeque<(u64, usize, Box<Reservation>)>,
    gave_messages_at: Option<Instant>,
    /// Set from its last messages until the other nodes keep up: whether it was told that they do not.
    is_slowed: Option<bool>,
    waiters: Waiters,
    listener: Option<Listener>,
    /// A round of flushing whose events are in its mailbox, until it has been told. Otherwise 0.
    flushed: Arc<AtomicU64>,
    tracker: Option<Tracker>,
}

struct Client {
    peer: usize,
    /// The sequence number of the first of `open`.
    first: u32,
    /// `None` once it is answered.
    open: VecDeque<Option<OpenCall>>,
}

struct OpenCall {
    id: CallId,
    bytes: usize,
    /// The gateway's number for it, if the call is an attempt.
    waiter: Option<u64>,
}

impl Peer {
    fn say_goodbye_if_settled(&mut self) {
        if let Some((link, _)) = self.link.as_mut().filter(|_| self.account.open_requests == 0)
            && !std::mem::replace(&mut self.has_had_goodbye, true)
        {
            wire::put_goodbye(&mut link.output);
            // The link's end then no longer suggests that the gateway has died.
            self.gave_messages_at = None;
        }
    }

    /// A link that was left unread would hold up its requests too, so the gateway slows its publishers.
    fn pace_messages(&mut self, shared: &Shared) {
        if let (Some((link, _)), Some(is_slowed)) = (&mut self.link, &mut self.is_slowed)
            && *is_slowed != shared.gateway.are_broadcasts_behind()
        {
            *is_slowed = !*is_slowed;
            wire::put_behind(&mut link.output, *is_slowed);
        }
        self.is_slowed.take_if(|is_slowed| !*is_slowed);
    }

    fn collect_invalidations(&mut self) {
        let (Some((link, _)), Some(tracker)) = (&mut self.link, &self.tracker) else { return };
        if link.unsent_bytes() >= LINK_BYTES {
            tracker.shorten();
        }
        match tracker.take() {
            Some(Invalidated::Keys(keys)) => wire::put_invalidate(&mut link.output, &keys),
            Some(Invalidated::Everything) => wire::put_invalidate(&mut link.output, &[]),
            None => {}
        }
    }

    fn collect_mail(&mut self) {
        let flushed = self.flushed.swap(0, SeqCst);
        self.collect_invalidations();
        self.collect_messages();
        if let Some((link, _)) = self.link.as_mut().filter(|_| flushed > 0) {
            wire::put_flush(&mut link.output, flushed);
        }
    }

    fn collect_messages(&mut self) {
        let (Some((link, _)), Some(listener)) = (&mut self.link, &self.listener) else { return };
        match listener.take_mail().filter(|_| link.unsent_bytes() < LINK_BYTES) {
            Some(mail) if mail.is_empty() => {}
            Some(mail) => wire::put_mail(&mut link.output, &mail),
            None => {
                wire::put_mail(&mut link.output, &[]);
                self.listener = None;
            }
        }
    }
}

impl EventLoop for Relay {
    type Message = Message;

    fn poller(&mut self) -> &mut Poller<Message> {
        &mut self.poller
    }

    fn deadlines(&mut self) -> (Instant, Option<Instant>) {
        let has_input = self.peers.iter().any(|(key, _)| self.readable_bytes(key) > 0);
        let pause = if self.has_no_gateway() { STALL_TIMEOUT } else { Duration::ZERO };
        let is_pacing =
            self.peers.iter().any(|(_, it)| it.link.is_some() && it.is_slowed.is_some());
        let due = if is_pacing { Instant::now() + PACING_PERIOD } else { self.next_beat + pause };
        (if has_input { Instant::now() } else { due }, None)
    }

    fn take_turn(&mut self) -> io::Result<ControlFlow<()>> {
        let now = Instant::now();
        for event in self.poller.events() {
            if let Some(Peer { link: Some((link, _)), .. }) = self.peers.get_mut(event.token().0) {
                link.handle_event(event);
            }
        }
        while let Some(message) = self.poller.inbox().receive() {
            match message {
                Message::Link(stream, admission, caller) => {
                    self.newcomers.push((stream, admission, caller, now))
                }
                Message::Answers(answers) => {
                    answers.into_iter().for_each(|it| self.answer(it, now))
                }
                Message::SlowRequest(ticket, words, time) => {
                    if let Some(client) = self.clients.get(ticket.connection as usize) {
                        let sender = (self.peers[client.peer].address, "gateway".into());
                        self.shared.log_slow_request(sender, words, time);
                    }
                }
                Message::Wake(key, mut wake) => {
                    if let Some(Peer { link: Some((link, _)), is_old, .. }) =
                        self.peers.get_mut(key)
                    {
                        // An old gateway knows one kind of wake, and its attempts always take.
                        wake.may_take &= !*is_old;
                        wire::put_wake(&mut link.output, wake);
                    }
                }
                Message::Mail(key) => {
                    self.peers.get_mut(key).into_iter().for_each(Peer::collect_mail)
                }
                Message::Map(map) => self.take_map(*map),
                Message::Stop => self.stop_by = Some(now + ANSWER_TIME),
            }
        }
        let is_beat = now >= self.next_beat;
        if is_beat {
            self.next_beat = now + HEARTBEAT;
            self.share_logins();
        }
        self.take_newcomers(is_beat, now);
        for key in (self.intake.first..self.peers.capacity()).chain(0..self.intake.first) {
            if let Err(error) = self.serve(key, is_beat, now) {
                self.close(key, error, now);
            }
            self.charge(key);
        }
        if self.intake.is_overdrawn(&self.shared) {
            self.close_largest(now);
        }
        self.submit(now);
        self.forget_closed();
        // Closing a link first could reset it, and drop the replies that are on their way (rule W10).
        let is_settled = |peer: &Peer| {
            let may_close = |(link, _): &(Link, _)| peer.is_old && link.unsent_bytes() == 0;
            peer.account.open_requests == 0 && peer.link.iter().all(may_close)
        };
        Ok(match self.stop_by {
            Some(by) if now >= by || self.peers.iter().all(|(_, it)| is_settled(it)) => {
                ControlFlow::Break(())
            }
            _ => ControlFlow::Continue(()),
        })
    }
}

impl Relay {
    pub fn new(shared: Arc<Shared>, poller: Poller<Message>) -> Self {
        Self {
            poller,
            newcomers: Vec::new(),
            peers: Slab::new(),
            clients: Slab::new(),
            intake: Intake::default(),
            batches: (0..shared.gateway.shards()).map(|_| RequestBatch::default()).collect(),
            map: Map::default(),
            chart: None,
            logins: Logins::default(),
            scratch: vec![0; READ_BYTES].into(),
            next_beat: Instant::now(),
            stop_by: None,
            shared,
        }
    }

    fn is_leaving(&self) -> bool {
        self.stop_by.is_some() || self.shared.is_removed()
    }

    /// Why it takes no gateway now.
    fn obstacle(&self) -> Option<&'static str> {
        if self.is_leaving() || self.shared.is_fenced() || self.map.partition_count() == 0 {
            Some("this node is not serving")
        } else if !self.shared.cut_off_from().is_empty() {
            Some("this node does not reach most members")
        } else if self.map.cluster_version() < FIRST_VERSION_WITH_NOTES {
            Some("some node runs a version without gateways; upgrade all nodes first")
        } else {
            None
        }
    }

    fn has_no_gateway(&self) -> bool {
        self.peers.is_empty() && self.newcomers.is_empty()
    }

    /// Whoever learns that this node has died must know that it may have carried a gateway's
    /// sharded messages. So the map says that first (rule E1).
    fn take_newcomers(&mut self, is_beat: bool, now: Instant) {
        if is_beat && !self.map.has_gateways() && !self.has_no_gateway() {
            self.shared.gateway.admit_gateways();
        }
        // Their gateways have given up, and dial again.
        self.newcomers.retain(|&(.., since)| now - since < SILENCE);
        if !self.newcomers.is_empty() && (self.map.has_gateways() || self.obstacle().is_some()) {
            for (stream, admission, caller, _) in std::mem::take(&mut self.newcomers) {
                self.adopt(stream, admission, caller);
            }
        }
    }

    fn adopt(
        &mut self,
        mut stream: Stream,
        admission: Admission,
        Caller { login, is_old }: Caller,
    ) {
        let Some(chart) = Chart::of(&self.map).filter(|_| self.obstacle().is_none()) else {
            let reason = self.obstacle().unwrap_or("the cluster is not founded");
            return drop(stream.write(format!("-ERR {reason}\r\n").as_bytes()));
        };
        self.share_logins();
        let Ok(address) = stream.socket().peer_addr() else { return };
        let Ok(mut link) = Link::new(stream, self.poller.registry(), self.peers.vacant_key())
        else {
            return;
        };
        tracing::info!(%address, "a gateway has connected");
        let welcome = Welcome {
            node: self.shared.config.node,
            commands: COMMANDS.iter().map(|spec| spec.info.name.into()).collect(),
            watch: self.shared.config.watch,
            logins: self.logins.clone(),
            version: self.map.version(),
            chart,
        };
        link.output.extend_from_slice(b"+OK\r\n");
        wire::put_welcome(&mut link.output, &welcome);
        self.chart = Some(welcome.chart);
        self.peers.insert(Peer {
            link: Some((link, admission)),
            address,
            login,
            is_old,
            has_had_goodbye: false,
            clients: Vec::new(),
            account: Account::default(),
            reservations: VecDeque::new(),
            gave_messages_at: None,
            is_slowed: None,
            waiters: Waiters::default(),
            listener: None,
            flushed: Arc::default(),
            tracker: None,
        });
    }

    fn tell_all(&mut self, put: impl FnOnce(&mut Vec<u8>)) {
        let mut frame = Vec::new();
        put(&mut frame);
        let links = self.peers.iter_mut().filter_map(|(_, peer)| peer.link.as_mut());
        links.for_each(|(link, _)| link.output.extend_from_slice(&frame));
    }

    fn take_map(&mut self, map: Map) {
        self.map = map;
        let chart = if self.peers.is_empty() { None } else { Chart::of(&self.map) };
        if let Some(chart) = chart.filter(|it| self.chart.as_ref() != Some(it)) {
            let version = self.map.version();
            self.tell_all(|out| wire::put_chart(out, version, &chart));
            self.chart = Some(chart);
        }
    }

    fn share_logins(&mut self) {
        let logins = Logins::of(&self.shared.config.access);
        if logins != self.logins {
            // A withdrawn password must not earn the one that replaces it.
            for key in 0..self.peers.capacity() {
                let admits = |it: &Peer| self.shared.config.access.require_admin(&it.login);
                if let Some(Err(error)) = self.peers.get(key).map(admits) {
                    self.close(key, io::Error::other(error), Instant::now());
                }
            }
            self.tell_all(|out| wire::put_logins(out, &logins));
            self.logins = logins;
        }
    }

    /// How much may be read of this link now.
    fn readable_bytes(&self, key: usize) -> usize {
        let Some(Peer { link: Some((link, _)), account, .. }) = self.peers.get(key) else {
            return 0;
        };
        let wants_read = link.is_readable
            && account.open_requests < LINK_REQUESTS
            && account.open_bytes + link.unsent_bytes() < LINK_BYTES;
        match wants_read {
            true => self.intake.allowance(account, link, self.peers.len(), &self.shared),
            false => 0,
        }
    }

    fn charge(&mut self, key: usize) {
        let Some(Peer { link, account, .. }) = self.peers.get_mut(key) else { return };
        if !self.intake.has_room(&self.shared) {
            link.iter_mut().for_each(|(link, _)| link.shrink(0));
        }
        self.intake.charge(account, link.as_ref().map(|it| &it.0), &self.shared);
    }

    fn close_largest(&mut self, now: Instant) {
        let unsent = |(key, peer): (usize, &Peer)| {
            Some((peer.account.output_bytes(&peer.link.as_ref()?.0), key))
        };
        if let Some((READ_BYTES.., key)) = self.peers.iter().filter_map(unsent).max() {
            self.close(key, io::Error::other("gateways' unsent replies take too much memory"), now);
            self.charge(key);
        }
    }

    fn serve(&mut self, key: usize, is_beat: bool, now: Instant) -> io::Result<()> {
        if let bytes @ 1.. = self.readable_bytes(key) {
            self.read(key, bytes, now)?;
        }
        let is_leaving = self.is_leaving();
        let peer = self.peers.get_mut(key).filter(|it| is_leaving && !it.is_old);
        let is_parting = peer.map(Peer::say_goodbye_if_settled).is_some();
        self.peers.get_mut(key).into_iter().for_each(|peer| peer.pace_messages(&self.shared));
        let obstacle = (is_beat && !is_parting).then(|| self.obstacle()).flatten();
        let Some(Peer { link: Some((link, _)), reservations, account, .. }) =
            self.peers.get_mut(key)
        else {
            return Ok(());
        };
        if is_beat {
            link.beat(now)?;
        }
        link.flush()?;
        while let Some((_, bytes, _)) = reservations.pop_front_if(|it| it.0 <= link.total_sent) {
            account.reserved_bytes -= bytes;
        }
        match obstacle {
            Some(reason) => Err(io::Error::other(reason)),
            None if now - link.heard_at > STALL_TIMEOUT && link.unsent_bytes() >= READ_BYTES => {
                Err(io::Error::other("it does not read its replies"))
            }
            None => Ok(()),
        }
    }

    fn read(&mut self, key: usize, bytes: usize, now: Instant) -> io::Result<()> {
        let is_leaving = self.is_leaving();
        let Self { shared, peers, clients, batches, scratch, intake, .. } = self;
        let Peer {
            link,
            clients: keys,
            account,
            waiters,
            listener,
            flushed,
            tracker,
            is_old,
            is_slowed,
            address,
            login,
            ..
        } = &mut peers[key];
        let (mut responses, mut has_stopped) = (Vec::new(), false);
        let (link, _) = link.as_mut().expect("it is readable");
        if link.awaited_bytes().1 > 0 {
            link.make_room_for_frame();
            intake.first = key + 1;
        }
        let result = link.receive(&mut scratch[..bytes], now, |frame| {
            // A gateway of 0.8.0 sends its sharded messages to their slots' nodes itself.
            if let Frame::Messages(messages @ [_, ..]) = frame
                && !*is_old
            {
                is_slowed.get_or_insert(false);
                courier::send_messages(messages);
                shared.gateway.broadcast(messages.to_vec());
                return Ok(());
            }
            if let Frame::Password(password) = frame {
                let access = &shared.config.access;
                let new = access.log_in(password, address.ip());
                new.into_iter()
                    .filter(|it| access.require_admin(it).is_ok())
                    .for_each(|it| *login = it);
                return Ok(());
            }
            let Frame::Call { id, client, may_write, terms, tag, body } = frame else {
                has_stopped |= matches!(frame, Frame::Goodbye);
                return take_notice(
                    frame,
                    (key, waiters, listener, flushed),
                    shared,
                    &mut responses,
                );
            };
            let (partition, is_keyless) = (id.partition.unwrap_or(0), id.partition.is_none());
            if client >= MAX_CLIENTS || usize::from(partition) >= shared.config.partitions {
                return Err(Malformed);
            }
            if is_leaving {
                wire::put_answer(&mut responses, id, Err(Refusal::Unavailable));
                return Ok(());
            }
            keys.resize(keys.len().max(client as usize + 1), None);
            let new = || clients.insert(Client { peer: key, first: 0, open: VecDeque::new() });
            let connection = *keys[client as usize].get_or_insert_with(new);
            let Client { first, open, .. } = &mut clients[connection];
            let (thread, sequence) =
                (shared.threads.len() as u8, first.wrapping_add(open.len() as u32));
            let attempt = waiters.take_call((key, id), body, terms, shared);
            let waiter = attempt.as_ref().map(|it| it.0);
            open.push_back(Some(OpenCall { id, bytes: body.len(), waiter }));
            account.note_request(body.len());
            if tag & Tag::TRACKED != 0 {
                let tracker = tracker.get_or_insert_with(|| Tracker::new(waker(key, shared)));
                let database = Tag::from(tag).database;
                for_each_read_key(body, |it| tracker.track(&database.key_of(it), &shared.custody));
            }
            // The partition itself keeps a gateway's order, so its requests need no chain.
            let request = Request {
                ticket: Ticket { thread, connection: connection as u32, sequence },
                partition,
                may_write: may_write && !is_keyless,
                allows_stale: false,
                is_keyless,
                chain: None,
                tag,
            };
            let shard = shard_of(partition, batches.len());
            batches[shard].push(request, attempt.as_ref().map_or(body, |it| &it.1));
            Ok(())
        });
        link.output.append(&mut responses);
        if has_stopped {
            peers[key].gave_messages_at = None;
            return Err(io::Error::other("the gateway has stopped"));
        }
        result
    }

    fn submit(&mut self, now: Instant) {
        for (shard, batch) in self.batches.iter_mut().enumerate().filter(|(_, it)| !it.is_empty()) {
            let next = batch.of_like_size();
            batch.arrived_at = self.shared.gateway.millis(now);
            self.shared.gateway.submit(shard, std::mem::replace(batch, next));
        }
    }

    fn answer(
        &mut self,
        Answer { request: Request { ticket, .. }, outcome }: Answer,
        now: Instant,
    ) {
        let taken = self.clients.get_mut(ticket.connection as usize).and_then(|client| {
            let call =
                client.open.get_mut(ticket.sequence.wrapping_sub(client.first) as usize)?.take()?;
            while client.open.pop_front_if(|it| it.is_none()).is_some() {
                client.first = client.first.wrapping_add(1);
            }
            Some((client.peer, call))
        });
        let Some((key, OpenCall { id, bytes, waiter })) = taken else {
            return tracing::error!(?ticket, "the node answered a request that nobody sent");
        };
        let peer = &mut self.peers[key];
        let reply_bytes = outcome.as_ref().map_or(0, |it| it.bytes.len());
        let is_reserved = outcome.as_ref().is_ok_and(|it| it.reservation.is_some());
        peer.account.note_answer(bytes, if is_reserved { 0 } else { reply_bytes });
        let reply = outcome.as_ref().map(|reply| &reply.bytes[..]).map_err(|refusal| *refusal);
        let has_messages = reply.is_ok_and(|it| messages::detach(it).is_some());
        let Some((link, _)) = &mut peer.link else {
            if has_messages {
                self.shared.declare_messages_lost(GATEWAY_LOST);
            }
            return;
        };
        peer.gave_messages_at = if has_messages { Some(now) } else { peer.gave_messages_at };
        if let Some(waiter) = waiter.filter(|&it| peer.waiters.take_answer(it, id, reply)) {
            wire::put_wake(&mut link.output, wire::Wake { waiter, may_take: false });
        }
        match reply {
            Ok(_) => wire::put_answer(&mut link.output, id, reply),
            Err(refusal) => put_refusal(&mut link.output, (id, refusal), peer.is_old, &self.shared),
        }
        let end = link.total_sent + link.unsent_bytes() as u64;
        if let Some(reservation) = outcome.ok().and_then(|it| it.reservation) {
            peer.reservations.push_back((end, reply_bytes, reservation));
            peer.account.reserved_bytes += reply_bytes;
        }
    }

    fn close(&mut self, key: usize, reason: io::Error, now: Instant) {
        let peer = &mut self.peers[key];
        if peer.link.take().is_some() {
            tracing::info!(address = %peer.address, %reason, "a gateway's link has ended");
            (peer.reservations, peer.waiters, peer.listener, peer.tracker) = Default::default();
            // The gateway may have died before it passed them on (rule E1).
            if peer.gave_messages_at.is_some_and(|at| now - at < MESSAGE_TIME) {
                self.shared.declare_messages_lost(GATEWAY_LOST);
            }
        }
    }

    fn forget_closed(&mut self) {
        self.peers.retain(|_, peer| {
            let is_over = peer.link.is_none() && peer.account.open_requests == 0;
            if is_over {
                self.intake.charge(&mut peer.account, None, &self.shared);
                peer.clients.iter().flatten().for_each(|&key| drop(self.clients.remove(key)));
            }
            !is_over
        });
    }
}

fn put_refusal(out: &mut Vec<u8>, (id, refusal): (CallId, Refusal), is_old: bool, shared: &Shared) {
    let mut text = Vec::new();
    match refusal {
        // 0.8.0 knows these only as replies.
        Refusal::Standby if is_old => write::error(&mut text, shared.closure()),
        Refusal::Torn | Refusal::Full if is_old => write::error(&mut text, refusal.message()),
        Refusal::Standby => wire::put_closure(out, &shared.closure()),
        _ => {}
    }
    wire::put_answer(out, id, if text.is_empty() { Err(refusal) } else { Ok(&text) });
}

/// A function that has this gateway collect its mail.
fn waker(peer: usize, shared: &Shared) -> impl Fn() + Send + Sync + use<> {
    let relay = shared.relay().expect("only a node has gateways").clone();
    move || relay.send(Message::Mail(peer))
}

/// Acts on any frame of a gateway's but a call.
fn take_notice(
    frame: Frame,
    (peer, waiters, listener, flushed): (
        usize,
        &mut Waiters,
        &mut Option<Listener>,
        &Arc<AtomicU64>,
    ),
    shared: &Shared,
    out: &mut Vec<u8>,
) -> Result<(), Malformed> {
    match frame {
        Frame::Alive | Frame::Goodbye => {}
        Frame::Messages(LOST_MESSAGES) => shared.declare_messages_lost(GATEWAY_LOST),
        Frame::Messages(messages) => _ = shared.send_messages(messages),
        Frame::LocalMessages(messages) => courier::send_heard(messages),
        Frame::Leave(waiter) => waiters.leave(waiter),
        Frame::Listen(kind, name, clients) => {
            let new = || Listener::new(waker(peer, shared));
            let is_taken = listener.get_or_insert_with(new).set(kind, name, clients);
            if !is_taken || (clients > 0 && shared.has_stopped_selling()) {
                wire::put_listen(out, kind, name, 0);
            }
        }
        Frame::Echo(round) => wire::put_echo(out, round),
        Frame::Flush(round) => {
            let (flushed, wake) = (flushed.clone(), waker(peer, shared));
            untold::flush(Receipt(Box::new(move || {
                flushed.fetch_max(round, SeqCst);
                wake();
            })));
        }
        Frame::Ping(sent_at) => wire::put_ping(out, sent_at),
        _ => return Err(Malformed),
    }
    Ok(())
}
