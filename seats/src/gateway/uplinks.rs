//! One gateway thread's links to the nodes, which carry its router's calls.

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

use crate::gateway::chart::Chart;
use crate::gateway::dial::dial;
use crate::gateway::link::{HEARTBEAT, Link, READ_BYTES, SILENCE};
use crate::gateway::process::Cluster;
use crate::gateway::wire::{self, Frame, Logins, Welcome};
use crate::gateway::{Router, Timeouts};
use crate::port::LOST_MESSAGES;

pub enum Message {
    Requests(RequestBatch),
    Published(Vec<u8>),
    Dialed(String, Result<Box<(Stream, Welcome)>>),
}

pub struct Uplinks {
    poller: Poller<Message>,
    outbox: Outbox<Message>,
    cluster: Arc<Cluster>,
    atlas: Atlas,
    links: BTreeMap<NodeId, Link>,
    /// By address.
    attempts: BTreeMap<String, Attempt>,
    /// The link that carries its clients' messages, which keeps their order, and when it last did.
    publisher: Option<(NodeId, Instant)>,
    has_lost_messages: bool,
    scratch: Box<[u8]>,
    next_beat: Instant,
}

/// The router, and the newest chart that any node has sent.
struct Atlas {
    router: Router,
    version: u64,
    chart: Chart,
}

#[derive(Default)]
struct Attempt {
    is_running: bool,
    /// Why the last one failed. The same reason is logged only once.
    failure: String,
}

impl Atlas {
    fn follow(&mut self, version: u64, chart: Chart, cluster: &Cluster) -> Result<()> {
        let is_ours =
            chart.lineage == self.chart.lineage || chart.replaces.contains(&self.chart.lineage);
        ensure!(
            is_ours && chart.routes.len() == self.chart.routes.len(),
            "it is of another cluster, or of one that was replaced; restart the gateway to use it"
        );
        if version > self.version {
            (0..).zip(&chart.routes).for_each(|(id, route)| self.router.set_route(id, *route));
            if chart.front != self.chart.front {
                cluster.port().set_topology(chart.front.topology());
            }
            (self.version, self.chart) = (version, chart);
        }
        Ok(())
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
        if now >= self.next_beat {
            self.next_beat = now + HEARTBEAT;
            self.with_each_link(|link| link.beat(now));
            self.dial_missing();
        }
        let links = &mut self.links;
        self.atlas.router.step(|node, call| {
            wire::put_call(&mut links.get_mut(&node).expect("it is linked").output, call);
        });
        self.with_each_link(Link::flush);
        let answers = self.atlas.router.take_answers();
        if let Some(thread) = answers.first().map(|it| it.request.ticket.thread) {
            self.cluster.port().deliver(thread.into(), answers);
        }
        Ok(ControlFlow::Continue(()))
    }
}

impl Uplinks {
    pub fn new(cluster: Arc<Cluster>) -> io::Result<Self> {
        let (outbox, poller) = Poller::new()?;
        let chart = cluster.first_chart.clone();
        let router = Router::new(rand::random(), chart.routes.len(), Timeouts::default());
        Ok(Self {
            poller,
            outbox,
            cluster,
            atlas: Atlas { router, version: 0, chart },
            links: BTreeMap::new(),
            attempts: BTreeMap::new(),
            publisher: None,
            has_lost_messages: false,
            scratch: vec![0; READ_BYTES].into(),
            next_beat: Instant::now(),
        })
    }

    pub fn outbox(&self) -> Outbox<Message> {
        self.outbox.clone()
    }

    fn handle_messages(&mut self, now: Instant) {
        while let Some(message) = self.poller.inbox().receive() {
            match message {
                Message::Requests(batch) => {
                    batch
                        .iter()
                        .for_each(|(request, body)| self.atlas.router.submit(request, body));
                }
                Message::Published(messages) => self.publish(&messages, now),
                Message::Dialed(address, outcome) => {
                    let failure = outcome.and_then(|it| self.adopt(it.0, it.1)).err();
                    let failure = failure.map(|error| format!("{error:#}")).unwrap_or_default();
                    let attempt = self.attempts.entry(address.clone()).or_default();
                    if !failure.is_empty() && failure != attempt.failure {
                        tracing::warn!(address, reason = failure, "cannot link to a node");
                    }
                    *attempt = Attempt { is_running: false, failure };
                }
            }
        }
        if self.has_lost_messages && !self.links.is_empty() {
            self.has_lost_messages = false;
            self.publish(LOST_MESSAGES, now);
        }
    }

    fn publish(&mut self, messages: &[u8], now: Instant) {
        let node = self.publisher.map(|it| it.0).or(self.links.keys().next().copied());
        match node.and_then(|node| self.links.get_mut(&node)) {
            Some(link) => wire::put_messages(&mut link.output, messages),
            None => self.has_lost_messages = true,
        }
        self.publisher = node.map(|node| (node, now));
    }

    fn adopt(&mut self, stream: Stream, welcome: Welcome) -> Result<()> {
        let Welcome { node, logins, version, chart, .. } = welcome;
        self.atlas.follow(version, chart, &self.cluster)?;
        if !self.links.contains_key(&node) {
            self.links.insert(node, Link::new(stream, self.poller.registry(), node as usize)?);
            self.cluster.take_logins(&logins);
            self.atlas.router.handle_link_up(node);
            tracing::info!(node, "linked to a node");
        }
        Ok(())
    }

    fn receive(&mut self, now: Instant) {
        let Self { links, atlas, cluster, scratch, .. } = self;
        let mut failures = Vec::new();
        for (&node, link) in links.iter_mut().filter(|(_, link)| link.is_readable) {
            let result = link.receive(scratch, now, |frame| {
                match frame {
                    Frame::Answer(id, outcome) => {
                        let reply =
                            |it| Reply { bytes: SmallVec::from_slice(it), reservation: None };
                        atlas.router.handle_answer(id, outcome.map(reply));
                    }
                    Frame::Chart(version, chart) if version != atlas.version => {
                        atlas
                            .follow(version, wire::decode(chart)?, cluster)
                            .map_err(|_| Malformed)?;
                    }
                    Frame::Logins(logins) => cluster.take_logins(&wire::decode::<Logins>(logins)?),
                    Frame::Alive | Frame::Chart(..) => {}
                    _ => return Err(Malformed),
                }
                Ok(())
            });
            failures.extend(result.err().map(|error| (node, error)));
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
            self.atlas.router.handle_link_down(node);
            // Subscribers must learn that they may have missed some (rule E1).
            if let Some((_, at)) = self.publisher.take_if(|it| it.0 == node) {
                self.has_lost_messages |= at.elapsed() < 2 * SILENCE;
            }
        }
    }

    /// The seeds count too while it has no link, since every member may have a new address.
    fn dial_missing(&mut self) {
        let members = self.atlas.chart.members.iter().filter(|it| !self.links.contains_key(&it.0));
        let seeds = self.cluster.admin.seeds().iter().filter(|_| self.links.is_empty());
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
