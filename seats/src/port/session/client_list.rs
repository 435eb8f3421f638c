//! `CLIENT LIST`: what every thread's connections have last shown of themselves.
//!
//! A list of many connections takes long to write, so that is done on a thread of its own.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;
use std::io;
use std::net::SocketAddr;
use std::os::fd::RawFd;
use std::sync::{Arc, Mutex, mpsc};
use std::time::Instant;

use crate::resp::{Args, Protocol, parse_integer, write};

use super::client::{Identity, protocol_number};
use super::{Failure, Session, quoted};
use crate::port::dispatch::Sink;
use crate::port::shared::lock;

/// By id.
type Clients = Mutex<BTreeMap<u64, Arc<Client>>>;

pub(crate) struct ClientList {
    clients: Arc<Clients>,
    /// Each connection has at most one job here.
    writer: mpsc::Sender<Box<dyn FnOnce() + Send>>,
}

pub(super) struct Client {
    pub id: u64,
    pub address: SocketAddr,
    pub local_address: SocketAddr,
    pub descriptor: RawFd,
    pub opened: Instant,
    pub shown: Mutex<Option<Shown>>,
}

#[derive(Clone)]
pub(super) struct Shown {
    identity: Arc<Identity>,
    protocol: Protocol,
    reads_stale: bool,
    /// The commands of an open transaction.
    queued: Option<u64>,
    transaction_bytes: usize,
    usage: Usage,
}

/// What a connection has done, and what it holds.
#[derive(Clone, Copy)]
pub(crate) struct Usage {
    pub last_command: &'static str,
    pub last_request: Instant,
    pub requests: u64,
    pub buffers: Buffers,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Buffers {
    pub input_bytes: usize,
    pub free_input_bytes: usize,
    pub open_requests: usize,
    pub unsent_bytes: usize,
    pub allocated_bytes: usize,
    pub bytes_read: u64,
    pub bytes_written: u64,
}

/// Keeps a client in the list.
pub(super) struct Listing {
    client: Arc<Client>,
    clients: Arc<Clients>,
}

impl Drop for Listing {
    fn drop(&mut self) {
        lock(&self.clients).remove(&self.client.id);
    }
}

impl ClientList {
    pub fn start() -> io::Result<Self> {
        let (writer, jobs) = mpsc::channel::<Box<dyn FnOnce() + Send>>();
        let thread = std::thread::Builder::new().name("client-list".into());
        thread.spawn(|| jobs.into_iter().for_each(|job| job()))?;
        Ok(Self { clients: Arc::default(), writer })
    }

    pub(super) fn add(&self, client: Client) -> Listing {
        let client = Arc::new(client);
        lock(&self.clients).insert(client.id, Arc::clone(&client));
        Listing { client, clients: Arc::clone(&self.clients) }
    }
}

impl Session {
    /// Brings its line in the list up to date. That is done once a second, and after the commands
    /// that change the connection, but never for a plain request.
    pub fn show(&self) {
        let Some(Listing { client, .. }) = &self.listing else { return };
        *lock(&client.shown) = Some(Shown {
            identity: Arc::clone(&self.identity),
            protocol: self.protocol,
            reads_stale: self.reads_stale,
            queued: self.is_queueing.then(|| self.transaction.step_count()),
            transaction_bytes: self.transaction_bytes,
            usage: self.usage,
        });
    }

    /// The reply to `CLIENT INFO`.
    pub(super) fn describe(&self, now: Instant) -> String {
        self.show();
        let mut line = String::new();
        self.listing.iter().for_each(|listing| listing.client.describe(now, &mut line));
        line
    }
}

impl Client {
    fn describe(&self, now: Instant, text: &mut String) {
        let Some(shown) = lock(&self.shown).clone() else { return };
        let Self { id, address, local_address, descriptor, .. } = self;
        let Identity { name, library, library_version } = &*shown.identity;
        let Usage { last_command, last_request, requests, buffers } = shown.usage;
        let Buffers { input_bytes, free_input_bytes, open_requests, unsent_bytes, .. } = buffers;
        let Buffers { allocated_bytes, bytes_read, bytes_written, .. } = buffers;
        let [age, idle] = [self.opened, last_request].map(|since| (now - since).as_secs());
        let flags = match (shown.queued.is_some(), shown.reads_stale) {
            (false, false) => "N",
            (false, true) => "r",
            (true, false) => "x",
            (true, true) => "xr",
        };
        let (multi, multi_bytes) =
            (shown.queued.map_or(-1, |it| it as i64), shown.transaction_bytes);
        let resp = protocol_number(shown.protocol);
        let _ = writeln!(
            text,
            "id={id} addr={address} laddr={local_address} fd={descriptor} name={name} age={age} \
             idle={idle} flags={flags} db=0 sub=0 psub=0 ssub=0 multi={multi} qbuf={input_bytes} \
             qbuf-free={free_input_bytes} argv-mem=0 multi-mem={multi_bytes} obl=0 \
             oll={open_requests} omem={unsent_bytes} tot-mem={allocated_bytes} events=r \
             cmd={last_command} user=default redir=-1 resp={resp} lib-name={library} \
             lib-ver={library_version} tot-net-in={bytes_read} tot-net-out={bytes_written} \
             tot-cmds={requests}"
        );
    }
}

pub(super) fn list(session: &mut Session, args: Args, sink: &mut Sink) -> Result<(), Failure> {
    let (wanted, protocol) = (wanted_ids(args.skip(2))?, session.protocol);
    session.show();
    let respond = sink.defer();
    session.await_reply(sink);
    let ClientList { clients, writer } = &sink.dispatch.shared.clients;
    let clients = Arc::clone(clients);
    let job = move || {
        let mut clients = Vec::from_iter(lock(&clients).values().cloned());
        clients.retain(|client| wanted.as_ref().is_none_or(|ids| ids.contains(&client.id)));
        let (now, mut text, mut reply) = (Instant::now(), String::new(), Vec::new());
        clients.iter().for_each(|client| client.describe(now, &mut text));
        write::verbatim(&mut reply, protocol, text);
        respond(reply);
    };
    writer.send(Box::new(job)).expect("its thread outlives the list");
    Ok(())
}

/// `None` means all.
fn wanted_ids(filter: Args) -> Result<Option<BTreeSet<u64>>, Failure> {
    let Some(kind) = filter.get(0) else { return Ok(None) };
    let lower_case = |word| quoted(word).to_ascii_lowercase();
    match (lower_case(kind).as_str(), filter.len()) {
        ("type", 2) => match lower_case(&filter[1]).as_str() {
            "normal" => Ok(None),
            "master" | "primary" | "replica" | "slave" | "pubsub" => Ok(Some(BTreeSet::new())),
            _ => Err(Failure(format!("ERR Unknown client type '{}'", quoted(&filter[1])))),
        },
        ("id", 2..) => {
            let ids = filter.skip(1).iter().map(|id| u64::try_from(parse_integer(id)?).ok());
            Ok(Some(ids.collect::<Option<_>>().ok_or("ERR Invalid client ID")?))
        }
        _ => Err("ERR syntax error".into()),
    }
}
