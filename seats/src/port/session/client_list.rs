//! `CLIENT LIST`, `KILL` and `UNBLOCK`, from what every thread's connections have last shown of themselves.
//!
//! A list of many connections takes long to write, so that is done on a thread of its own.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::io;
use std::net::{Shutdown, SocketAddr};
use std::os::fd::{AsRawFd, RawFd};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, Weak, mpsc};
use std::time::Instant;

use braidstream_net::{ClientAccess, Login, PasswordAge};
use braidstream_node::panics::contain;
use braidstream_replication::prefetch::prefetch;
use mio::net::TcpStream;

use crate::Database;
use crate::acl::Account;
use crate::blocking::{Cancellation, Waiter};
use crate::resp::{Args, Protocol, write};

use super::access::DEFAULT_USER;
use super::client::{Identity, protocol_number};
use super::client_filter::Filter;
use super::server::integer;
use super::{Failure, Session};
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
    pub opened: Instant,
    descriptor: RawFd,
    socket: Weak<TcpStream>,
    is_killed: AtomicBool,
    shown: Mutex<Option<Shown>>,
}

#[derive(Clone)]
pub(super) struct Shown {
    identity: Arc<Identity>,
    login: Option<Login>,
    account: Option<Arc<Account>>,
    protocol: Protocol,
    database: Database,
    reads_stale: bool,
    /// The commands of an open transaction.
    queued: Option<u64>,
    transaction_bytes: usize,
    subscriptions: [usize; 3],
    blocked: Option<Arc<Waiter>>,
    usage: Usage,
}

impl Shown {
    fn user_name(&self) -> &str {
        self.account.as_ref().map_or(DEFAULT_USER, |account| &account.name)
    }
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
        let Some(client) = self.client() else { return };
        *lock(&client.shown) = Some(Shown {
            identity: Arc::clone(&self.identity),
            login: self.login.clone(),
            account: self.account().cloned(),
            protocol: self.protocol,
            database: self.database,
            reads_stale: self.reads_stale,
            queued: self.is_queueing.then(|| self.transaction.step_count()),
            transaction_bytes: self.transaction_bytes,
            subscriptions: self.subscription_counts(),
            blocked: self.blocked_waiter(),
            usage: self.usage,
        });
    }

    /// The reply to `CLIENT INFO`.
    pub(super) fn describe(&self, access: &ClientAccess, now: Instant) -> String {
        self.show();
        let mut line = String::new();
        self.client().iter().for_each(|client| client.describe(access, now, &mut line));
        line
    }

    /// Starts to load what each request looks at, other than the session itself.
    #[inline]
    pub fn prefetch(&self) {
        prefetch(&self.identity.library);
        self.client().inspect(|client| prefetch(&client.is_killed));
    }

    pub(super) fn is_killed(&self) -> bool {
        self.client().is_some_and(Client::is_killed)
    }

    pub(super) fn socket(&self) -> Weak<TcpStream> {
        self.client().map(|it| it.socket.clone()).unwrap_or_default()
    }

    fn client(&self) -> Option<&Client> {
        self.listing.as_ref().map(|listing| &*listing.client)
    }
}

impl Client {
    pub fn new(id: u64, socket: &Arc<TcpStream>, opened: Instant) -> io::Result<Self> {
        Ok(Self {
            id,
            address: canonical(socket.peer_addr()?),
            local_address: canonical(socket.local_addr()?),
            opened,
            descriptor: socket.as_raw_fd(),
            socket: Arc::downgrade(socket),
            is_killed: AtomicBool::new(false),
            shown: Mutex::default(),
        })
    }

    pub fn has_name(&self, name: &str) -> bool {
        lock(&self.shown).as_ref().is_some_and(|shown| shown.identity.name == name)
    }

    pub fn has_user(&self, name: &str) -> bool {
        lock(&self.shown).as_ref().is_some_and(|shown| shown.user_name() == name)
    }

    pub fn is_subscriber(&self) -> bool {
        lock(&self.shown).as_ref().is_some_and(|shown| shown.subscriptions != [0; 3])
    }

    pub fn password_age(&self, access: &ClientAccess) -> PasswordAge {
        let login = lock(&self.shown).as_ref().and_then(|shown| shown.login.clone());
        login.map_or(PasswordAge::NotGiven, |login| access.age_of(&login))
    }

    pub fn is_killed(&self) -> bool {
        self.is_killed.load(Ordering::Relaxed)
    }

    /// It then starts no more requests, even those that have been read. False if it was killed already.
    fn mark_killed(&self) -> bool {
        !self.is_killed.swap(true, Ordering::Relaxed)
    }

    /// Its own thread then sees the socket end, and closes it.
    fn kill(&self) -> bool {
        let was_alive = self.mark_killed();
        if let Some(socket) = self.socket.upgrade().filter(|_| was_alive) {
            let _ = socket.shutdown(Shutdown::Both);
        }
        was_alive
    }

    fn describe(&self, access: &ClientAccess, now: Instant, text: &mut String) {
        let Some(shown) = lock(&self.shown).clone() else { return };
        let Self { id, address, local_address, descriptor, .. } = self;
        let Identity { name, library, library_version } = &*shown.identity;
        let Usage { last_command, last_request, requests, buffers } = shown.usage;
        let Buffers { input_bytes, free_input_bytes, open_requests, unsent_bytes, .. } = buffers;
        let Buffers { allocated_bytes, bytes_read, bytes_written, .. } = buffers;
        let [age, idle] = [self.opened, last_request].map(|since| (now - since).as_secs());
        let flags = match (shown.queued.is_some(), shown.reads_stale) {
            (_, false) if shown.blocked.is_some() => "b",
            (_, true) if shown.blocked.is_some() => "br",
            (false, false) => "N",
            (false, true) => "r",
            (true, false) => "x",
            (true, true) => "xr",
        };
        let (multi, multi_bytes) =
            (shown.queued.map_or(-1, |it| it as i64), shown.transaction_bytes);
        let (resp, password) = (protocol_number(shown.protocol), self.password_age(access).name());
        let (user, database) = (shown.user_name(), shown.database);
        let [channels, patterns, sharded] = shown.subscriptions;
        let _ = writeln!(
            text,
            "id={id} addr={address} laddr={local_address} fd={descriptor} name={name} age={age} \
             idle={idle} flags={flags} db={database} sub={channels} psub={patterns} ssub={sharded} \
             multi={multi} qbuf={input_bytes} \
             qbuf-free={free_input_bytes} argv-mem=0 multi-mem={multi_bytes} obl=0 \
             oll={open_requests} omem={unsent_bytes} tot-mem={allocated_bytes} events=r \
             cmd={last_command} user={user} redir=-1 resp={resp} lib-name={library} \
             lib-ver={library_version} tot-net-in={bytes_read} tot-net-out={bytes_written} \
             tot-cmds={requests} password={password}"
        );
    }
}

pub(super) fn list(session: &mut Session, args: Args, sink: &mut Sink) -> Result<(), Failure> {
    let filter = Filter::parse(args.skip(2), session.id, false, &sink.dispatch.shared.accounts)?;
    let protocol = session.protocol;
    answer_from_list(session, filter, sink, move |clients, access, reply| {
        let (now, mut text) = (Instant::now(), String::new());
        clients.iter().for_each(|client| client.describe(access, now, &mut text));
        write::verbatim(reply, protocol, text);
    });
    Ok(())
}

pub(super) fn kill(session: &mut Session, args: Args, sink: &mut Sink) -> Result<(), Failure> {
    let access = &sink.dispatch.shared.config.access;
    session.require_admin("client|kill", sink.dispatch)?;
    let is_one_address = args.len() == 3;
    let filter = match is_one_address {
        true => Filter::address(&args[2]),
        false => Filter::parse(args.skip(2), session.id, true, &sink.dispatch.shared.accounts)?,
    };
    // Its own socket stays open for the reply.
    let own = session.client().filter(|own| filter.admits(own, access, sink.dispatch.now));
    let own_count = own.map_or(0, |own| usize::from(own.mark_killed()));
    let actor = session.actor();
    answer_from_list(session, filter, sink, move |clients, _, reply| {
        let count = own_count + clients.iter().filter(|client| client.kill()).count();
        actor.acted(&format!("CLIENT KILL of {count} connections"));
        match (is_one_address, count) {
            (true, 0) => write::error(reply, "ERR No such client"),
            (true, _) => write::ok(reply),
            (false, _) => write::integer(reply, count as i64),
        }
    });
    Ok(())
}

pub(super) fn unblock(session: &mut Session, args: Args, sink: &mut Sink) -> Result<(), Failure> {
    let shared = &sink.dispatch.shared;
    session.require_admin("client|unblock", sink.dispatch)?;
    let how = match args.get(3).map(<[u8]>::to_ascii_lowercase).as_deref() {
        None | Some(b"timeout") => Cancellation::WithNil,
        Some(b"error") => Cancellation::WithError("UNBLOCKED client unblocked via CLIENT UNBLOCK"),
        _ => return Err("ERR CLIENT UNBLOCK reason should be TIMEOUT or ERROR".into()),
    };
    let id = integer(&args[2])?.cast_unsigned();
    session.actor().acted(&format!("CLIENT UNBLOCK {id}"));
    let client = lock(&shared.clients.clients).get(&id).cloned();
    let waiter = client.and_then(|client| lock(&client.shown).as_ref()?.blocked.clone());
    let was_blocked = waiter.inspect(|waiter| waiter.cancel(how)).is_some();
    sink.output.push_with(|out| write::integer(out, was_blocked.into()));
    Ok(())
}

/// Runs `answer` on the list's thread, with the clients that pass `filter`.
fn answer_from_list(
    session: &mut Session,
    filter: Filter,
    sink: &mut Sink,
    answer: impl FnOnce(&[Arc<Client>], &ClientAccess, &mut Vec<u8>) + Send + 'static,
) {
    session.show();
    let respond = sink.defer();
    session.await_reply(sink);
    let ClientList { clients, writer } = &sink.dispatch.shared.clients;
    let (clients, access) = (Arc::clone(clients), sink.dispatch.shared.config.access.clone());
    let job = move || {
        let mut clients = Vec::from_iter(lock(&clients).values().cloned());
        let (now, mut reply) = (Instant::now(), Vec::new());
        let answered = contain(|| {
            clients.retain(|client| filter.admits(client, &access, now));
            answer(&clients, &access, &mut reply);
        });
        if answered.is_err() {
            reply.clear();
            write::error(&mut reply, "ERR internal error, see the node's log");
        }
        respond(reply);
    };
    writer.send(Box::new(job)).expect("its thread outlives the list");
}

/// A listener on `[::]` sees an IPv4 address as `::ffff:a.b.c.d`.
fn canonical(address: SocketAddr) -> SocketAddr {
    SocketAddr::new(address.ip().to_canonical(), address.port())
}
