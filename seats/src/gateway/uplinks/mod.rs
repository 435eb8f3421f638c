//! One gateway thread's links to the nodes, which carry its router's calls.

mod farewell;
mod leases;
pub mod publisher;
mod sites;
mod subscriptions;
pub mod terms;
mod waits;

use std::collections::BTreeMap;
use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Result, ensure};
use braidstream_net::mailbox::Outbox;
use braidstream_net::{Poller, Stream};
use braidstream_node::{Reply, RequestBatch};
use braidstream_replication::{Malformed, NodeId};
use braidstream_runtime::{ClientPort, EventLoop};
use smallvec::SmallVec;

use self::farewell::Farewell;
use self::leases::Leases;
use self::publisher::Publisher;
use self::sites::Sighting;
pub use self::subscriptions::Confirm;
use self::subscriptions::Subscriptions;
use self::terms::Terms;
use self::waits::Waits;
use crate::caching::{Invalidated, registry};
use crate::gateway::chart::Chart;
use crate::gateway::dial::dial;
use crate::gateway::link::{HEARTBEAT, Link, READ_BYTES, SILENCE};
use crate::gateway::process::{Cluster, Reach};
use crate::gateway::wire::{self, Frame, Welcome};
use crate::gateway::{Call, Route, Router, Timeouts};
use crate::pubsub::{board, courier};
use crate::standing::Lookout;

type Links = BTreeMap<NodeId, Link>;

pub enum Message {
    Requests(RequestBatch),
    /// The connection with this number has closed, with requests unanswered.
    Departed(u32),
    Published(Vec<u8>),
    /// A client has changed its subscriptions.
    Subscribed(Confirm),
    /// Events are held until every node has answered this round.
    Flush(u64),
    Dialed(String, Result<Box<(Stream, Welcome)>>),
}

pub struct Uplinks {
    /// The first has the subscriptions.
    index: usize,
    poller: Poller<Message>,
    outbox: Outbox<Message>,
    cluster: Arc<Cluster>,
    atlas: Atlas,
    links: Links,
    waits: Waits,
    leases: Leases,
    terms: Terms,
    subscriptions: Option<Subscriptions>,
    /// By address.
    attempts: BTreeMap<String, Attempt>,
    publisher: Publisher,
    scratch: Box<[u8]>,
    next_beat: Instant,
    /// Set once its port has stopped.
    farewell: Option<Farewell>,
}

/// The router, and the newest chart that any node has sent.
struct Atlas {
    router: Router,
    version: u64,
    chart: Chart,
    /// See [`Chart::keep_unreplaced_actives`].
    last_served: Vec<Route>,
    /// The last version that each node of this lineage has sent, on any link.
    told: BTreeMap<NodeId, u64>,
    /// Its charts are the port's too.
    is_shown: bool,
    lookout: Lookout,
    /// The sales may be at another site, or on their way there.
    is_holding: bool,
}

#[derive(Default)]
struct Attempt {
    is_running: bool,
    /// Why the last one failed. The same reason is logged only once.
    failure: String,
    sighting: Sighting,
}

impl Atlas {
    fn follow(&mut self, version: u64, mut chart: Chart, cluster: &Cluster) -> Result<()> {
        let is_ours =
            chart.lineage == self.chart.lineage || chart.replaces.contains(&self.chart.lineage);
        ensure!(
            is_ours && chart.routes.len() == self.chart.routes.len(),
            "it is of another cluster, or of one that was replaced; restart the gateway to use it"
        );
        if version > self.version {
            chart.keep_unreplaced_actives(&mut self.last_served);
            leases::invalidate_moved_keys(&self.chart.routes, &chart.routes);
            if self.is_shown {
                cluster.show(&chart, chart.front != self.chart.front);
            }
            (self.version, self.chart) = (version, chart);
            self.set_routes();
        }
        Ok(())
    }

    /// No write may be in flight when it moves, since the other site cannot tell what became of that.
    fn set_routes(&mut self) {
        let was_holding = self.is_holding;
        self.is_holding = self.lookout.is_holding(&self.chart.standing());
        if self.is_holding && !was_holding && self.chart.standing().is_selling {
            tracing::warn!(
                "holding all requests, since another site among the seeds may have the sales"
            );
        }
        for (id, route) in (0..).zip(&self.chart.routes) {
            let active = route.active.filter(|_| !self.is_holding);
            let history = route.history ^ self.chart.lineage.0;
            self.router.set_route(id, Route { active, history });
        }
    }
}

impl EventLoop for Uplinks {
    type Message = Message;

    fn poller(&mut self) -> &mut Poller<Message> {
        &mut self.poller
    }

    fn deadlines(&mut self) -> (Instant, Option<Instant>) {
        let has_input = self.links.values().any(|link| link.is_readable);
        let timeout = if has_input { Some(0) } else { self.atlas.router.deadline() };
        (timeout.map_or(self.next_beat, |it| self.cluster.instant(it).min(self.next_beat)), None)
    }

    fn take_turn(&mut self) -> io::Result<ControlFlow<()>> {
        let now = Instant::now();
        self.atlas.router.set_time(self.cluster.millis(now));
        for event in self.poller.events() {
            if let Some(link) = self.links.get_mut(&(event.token().0 as NodeId)) {
                link.handle_event(event);
            }
        }
        self.handle_messages(now);
        self.receive(now);
        let is_beat = now >= self.next_beat;
        if is_beat {
            self.next_beat = now + HEARTBEAT;
            let sent_at = self.cluster.millis(now);
            self.links.values_mut().for_each(|link| wire::put_ping(&mut link.output, sent_at));
            self.with_each_link(|link| link.beat(now));
            self.leases.enforce(&self.atlas.chart.routes, sent_at);
            self.note_backlogs(now);
            self.terms.renew_logins(&mut self.links, &self.cluster);
            if self.farewell.is_none() {
                self.dial_missing();
            }
            self.report_reach(now);
            self.waits.follow_moves(|it| self.atlas.chart.routes[usize::from(it)].active);
        }
        let Self { links, waits, atlas, subscriptions, .. } = self;
        subscriptions.iter_mut().for_each(|it| it.step(links, &atlas.chart.live, is_beat, now));
        let send = |router: &mut Router, waits: &mut Waits, links: &mut Links| {
            router.step(|node, call| {
                let (substitute, terms) = waits.note_call(node, call, links);
                let call = Call { program: substitute.as_deref().unwrap_or(call.program), ..call };
                wire::put_call(
                    &mut links.get_mut(&node).expect("it is linked").output,
                    call,
                    terms,
                );
            });
        };
        send(&mut atlas.router, waits, links);
        let mut answers = atlas.router.take_answers();
        if waits.note_answers(&mut answers, &mut atlas.router, links) {
            send(&mut atlas.router, waits, links);
        }
        let flow = self.take_leave(now);
        self.with_each_link(Link::flush);
        self.publisher.review(&self.links);
        if let Some(thread) = answers.first().map(|it| it.request.ticket.thread) {
            self.cluster.port().deliver(thread.into(), answers);
        }
        Ok(flow)
    }
}

impl Uplinks {
    pub(super) fn new(cluster: Arc<Cluster>, index: usize) -> io::Result<Self> {
        let (outbox, poller) = Poller::new()?;
        let chart = cluster.first_chart.clone();
        let subscriptions = (index == 0).then(|| Subscriptions::new(outbox.clone()));
        let router = Router::new(
            rand::random(),
            chart.routes.len(),
            Timeouts::default(),
            cluster.reply_memory.clone(),
        );
        Ok(Self {
            index,
            poller,
            outbox,
            cluster,
            atlas: Atlas {
                router,
                version: 0,
                last_served: chart.routes.clone(),
                chart,
                told: BTreeMap::new(),
                is_shown: index == 0,
                lookout: Lookout::default(),
                is_holding: false,
            },
            links: BTreeMap::new(),
            waits: Waits::default(),
            leases: Leases::default(),
            terms: Terms::default(),
            subscriptions,
            attempts: BTreeMap::new(),
            publisher: Publisher::new(),
            scratch: vec![0; READ_BYTES].into(),
            next_beat: Instant::now(),
            farewell: None,
        })
    }

    pub fn outbox(&self) -> Outbox<Message> {
        self.outbox.clone()
    }

    fn handle_messages(&mut self, now: Instant) {
        while let Some(message) = self.poller.inbox().receive() {
            match message {
                Message::Requests(batch) => {
                    self.waits.note_requests(&batch);
                    self.atlas.router.submit_all(&batch);
                }
                Message::Departed(connection) => self.atlas.router.note_departure(connection),
                Message::Published(messages) => {
                    self.publisher.publish(&messages, &mut self.links, now)
                }
                Message::Subscribed(confirm) => {
                    let subscriptions =
                        self.subscriptions.as_mut().expect("it was sent to that thread");
                    subscriptions.confirm_soon(confirm, now);
                }
                Message::Flush(round) => {
                    self.subscriptions.iter_mut().for_each(|it| it.flush(round, &mut self.links));
                }
                Message::Dialed(address, outcome) => {
                    let attempt = self.attempts.entry(address.clone()).or_default();
                    outcome.iter().for_each(|it| attempt.sighting.note(&it.1.chart));
                    let failure = outcome.and_then(|it| self.adopt(&address, it.0, it.1)).err();
                    let failure = failure.map(|error| format!("{error:#}")).unwrap_or_default();
                    let attempt = self.attempts.entry(address.clone()).or_default();
                    if !failure.is_empty() && failure != attempt.failure {
                        tracing::warn!(address, reason = failure, "cannot link to a node");
                    }
                    (attempt.is_running, attempt.failure) = (false, failure);
                }
            }
        }
        self.publisher.report_losses(&mut self.links, now);
    }

    fn adopt(&mut self, address: &str, stream: Stream, welcome: Welcome) -> Result<()> {
        let Welcome { node, logins, watch, version, chart, .. } = welcome;
        let (own, seen) = (self.atlas.chart.standing(), chart.standing());
        let moves = self.atlas.lookout.note(&own, address, seen.clone());
        if self.atlas.is_holding != self.atlas.lookout.is_holding(&own) {
            self.atlas.set_routes();
        }
        if seen.is_paired_with(&own) {
            if !moves {
                return Ok(());
            }
            let left = |&node| (node, io::Error::other("another site has taken over"));
            self.close(self.links.keys().map(left).collect());
            let atlas = &mut self.atlas;
            (atlas.chart.lineage, atlas.version) = (chart.lineage, 0);
            atlas.told.clear();
            self.terms = Terms::default();
            self.next_beat = Instant::now();
        }
        if chart.lineage == self.atlas.chart.lineage && !self.links.contains_key(&node) {
            // No node's map goes back, even in a restart, unless all have been given old data folders.
            let has_gone_back = self.atlas.told.get(&node).is_some_and(|&told| version < told);
            if has_gone_back || self.links.is_empty() {
                let left = |&node| (node, io::Error::other("the cluster has gone back"));
                self.close(self.links.keys().map(left).collect());
                (self.atlas.version, self.atlas.told) = Default::default();
            }
            self.atlas.told.insert(node, version);
        }
        self.atlas.follow(version, chart, &self.cluster)?;
        if !self.links.contains_key(&node) {
            let mut link = Link::new(stream, self.poller.registry(), node as usize)?;
            self.subscriptions.iter_mut().for_each(|it| it.handle_link_up(&mut link));
            wire::put_ping(&mut link.output, self.cluster.millis(Instant::now()));
            self.links.insert(node, link);
            self.terms.hear_logins(node, logins);
            self.terms.watch.insert(node, watch);
            self.terms.apply(&self.atlas.chart, &self.cluster);
            self.atlas.router.handle_link_up(node);
            tracing::info!(node, "linked to a node");
        }
        Ok(())
    }

    fn receive(&mut self, now: Instant) {
        let Self {
            links,
            atlas,
            cluster,
            scratch,
            subscriptions,
            leases,
            terms,
            waits,
            publisher,
            ..
        } = self;
        let mut failures = Vec::new();
        for (&node, link) in links.iter_mut().filter(|(_, link)| link.is_readable) {
            let mut has_stopped = false;
            let result = link.receive(scratch, now, |frame| {
                match frame {
                    Frame::Answer(id, outcome) => {
                        let reply =
                            |it| Reply { bytes: SmallVec::from_slice(it), reservation: None };
                        let outcome = sites::hold_back(outcome, atlas.is_holding);
                        atlas.router.handle_answer(id, outcome.map(reply));
                    }
                    Frame::Chart(version, chart) => {
                        atlas.told.insert(node, version);
                        if version != atlas.version {
                            let chart = wire::decode(chart)?;
                            atlas.follow(version, chart, cluster).map_err(|_| Malformed)?;
                        }
                    }
                    Frame::Logins(logins) => {
                        terms.hear_logins(node, wire::decode(logins)?);
                        terms.apply(&atlas.chart, cluster);
                    }
                    Frame::Ping(sent_at) => leases.renew(node, sent_at),
                    Frame::Invalidate([]) => leases::invalidate_keys_at(node, &atlas.chart.routes),
                    Frame::Invalidate(keys) => {
                        Invalidated::keys(keys).for_each(registry::invalidate)
                    }
                    Frame::Closure(words) => cluster.port().set_closure(words.into()),
                    Frame::Wake(waiter) => waits.wake(waiter, node),
                    Frame::Goodbye => has_stopped = true,
                    Frame::Echo(round) => {
                        subscriptions.as_mut().ok_or(Malformed)?.handle_echo(node, round)
                    }
                    Frame::Flush(round) => {
                        subscriptions.as_mut().ok_or(Malformed)?.handle_flushed(node, round)
                    }
                    Frame::Mail([]) => subscriptions
                        .as_mut()
                        .ok_or(Malformed)?
                        .drop_all("a node has lost messages"),
                    Frame::Behind(is_behind) => publisher.handle_behind(is_behind),
                    Frame::Mail(mail) => courier::send_mail(mail),
                    Frame::Listen(kind, name, _) => {
                        let topic = board::find_topic(kind, name);
                        let subscribers = topic.iter().flat_map(|it| &it.subscribers);
                        subscribers
                            .filter(|it| it.mailbox.close())
                            .for_each(|it| it.mailbox.wake());
                    }
                    Frame::Alive => {}
                    _ => return Err(Malformed),
                }
                Ok(())
            });
            let end = result.err().or(has_stopped.then(|| io::Error::other("it is stopping")));
            failures.extend(end.map(|error| (node, error)));
        }
        self.close(failures);
    }

    fn with_each_link(&mut self, mut act: impl FnMut(&mut Link) -> io::Result<()>) {
        let links = self.links.iter_mut();
        let failures = links.filter_map(|(&node, link)| Some((node, act(link).err()?))).collect();
        self.close(failures);
    }

    fn close(&mut self, failures: Vec<(NodeId, io::Error)>) {
        for (node, reason) in failures {
            tracing::warn!(node, %reason, "the link to a node has ended");
            self.links.remove(&node);
            self.publisher.handle_link_down(node);
            self.atlas.router.handle_link_down(node);
            self.waits.handle_link_down(node);
            leases::invalidate_keys_at(node, &self.atlas.chart.routes);
            self.subscriptions.iter_mut().for_each(|it| it.handle_link_down(node));
        }
    }

    /// A ping comes back behind all that its link has to deliver.
    fn note_backlogs(&mut self, now: Instant) {
        let millis = self.cluster.millis(now);
        for (&node, link) in &self.links {
            if now - link.heard_at < SILENCE / 2 && self.leases.has_lapsed(node, millis) {
                self.atlas.router.note_backlog(node);
            }
        }
    }

    fn report_reach(&self, at: Instant) {
        let Chart { members, routes, .. } = &self.atlas.chart;
        let is_linked = |node| self.links.contains_key(&node);
        self.cluster.reaches.lock()[self.index] = Reach {
            at,
            members: members.len(),
            linked_members: members.iter().filter(|it| is_linked(it.0)).count(),
            unreachable_partitions: routes
                .iter()
                .filter(|it| !it.active.is_some_and(is_linked))
                .count(),
        };
    }

    /// The seeds count too while it has no link, since every member may have a new address.
    fn dial_missing(&mut self) {
        let members = self.atlas.chart.members.iter().filter(|it| !self.links.contains_key(&it.0));
        let is_due = |seed: &&String| {
            let sighting = &mut self.attempts.entry(seed.to_string()).or_default().sighting;
            sighting.is_due(&self.atlas.chart, self.atlas.is_holding) || self.links.is_empty()
        };
        let seeds = Vec::from_iter(self.cluster.admin.seeds().iter().filter(is_due));
        for address in members.map(|it| &it.1).chain(seeds) {
            let attempt = self.attempts.entry(address.clone()).or_default();
            if !attempt.is_running {
                let (cluster, outbox) = (self.cluster.clone(), self.outbox.clone());
                let address = address.clone();
                let run = move || {
                    let outcome = dial(&cluster.admin, &address).map(Box::new);
                    outbox.send(Message::Dialed(address, outcome));
                };
                attempt.is_running =
                    std::thread::Builder::new().name("dial".into()).spawn(run).is_ok();
            }
        }
    }
}
