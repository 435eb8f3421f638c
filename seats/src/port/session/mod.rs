//! What a connection's commands mean, and the state that they leave on it.

mod access;
mod acl;
mod after_refusal;
mod blocking;
mod channels;
mod client;
mod client_filter;
mod client_list;
mod cluster;
mod confirmation;
mod coverage;
mod data;
mod edit;
mod function;
mod gather;
mod info;
mod keyspace;
mod login;
mod own;
mod pipelines;
mod scan;
mod script;
mod server;
mod slow_log;
mod subscriptions;
mod tracking;
mod watches;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use braidstream_net::{Login, Place, Stream};

use crate::Database;
use crate::acl::WatchMode;
use crate::commands::{Refusal, Transaction, lookup};
use crate::gateway::relay::Caller;
use crate::resp::{Args, Protocol, write};
use crate::stats;

use self::access::NamedUser;
pub(crate) use self::blocking::Progress;
use self::blocking::Wait;
use self::client::Identity;
pub(crate) use self::client_list::{Buffers, ClientList};
use self::client_list::{Client, Listing, Usage};
use self::confirmation::Confirmation;
use self::gather::Gather;
use self::own::{Action, Own};
use self::pipelines::Pipelines;
pub(crate) use self::slow_log::SlowLog;
use self::subscriptions::Subscriptions;
use self::tracking::Tracking;
use self::watches::{WatchedExecs, Watches};
use crate::port::dispatch::Sink;
use crate::port::order::Order;
use crate::port::phpredis;
use crate::port::shared::Shared;

/// How much of a client's words an error repeats.
const QUOTED_BYTES: usize = 128;
const NO_AUTH: &str = "NOAUTH Authentication required.";
const EXEC_WITH_ARGUMENTS: &str =
    "EXECABORT Transaction discarded because of: wrong number of arguments for 'exec' command";
/// What an admin command sends. These take no client's place, so they work when the port is full.
const OPERATOR_COMMANDS: [&[u8]; 2] = [b"auth", b"braid"];

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Flow {
    Continue,
    Close,
    /// Close if input has arrived behind the request, whose sender cannot know of its refusal.
    CloseIfPipelined,
    /// The request has had no effect. Start it again after [`Session::confirm_rules`].
    Postpone,
}

/// The text of an error reply.
struct Failure(String);

impl Failure {
    /// Valkey finds this when it queues a command, and other errors only when it runs it.
    fn is_bad_subcommand(&self) -> bool {
        self.0.starts_with("ERR unknown subcommand")
            || (self.0.starts_with("ERR wrong number of arguments") && self.0.contains('|'))
    }
}

impl From<&str> for Failure {
    fn from(text: &str) -> Self {
        Self(text.to_owned())
    }
}

impl From<Refusal> for Failure {
    fn from(refusal: Refusal) -> Self {
        Self(refusal.to_string())
    }
}

pub(crate) struct Session {
    pub address: SocketAddr,
    local_address: SocketAddr,
    id: u64,
    /// `None` once the connection has closed.
    listing: Option<Listing>,
    pub usage: Usage,
    pub order: Order,
    pub confirmation: Confirmation,
    /// Requests sent to partitions that the connection has yet to start timing.
    pub untimed: u32,
    identity: Arc<Identity>,
    protocol: Protocol,
    database: Database,
    login: Option<Login>,
    /// The common name in its certificate.
    certificate: Option<Arc<str>>,
    /// Set once it has asked to be a gateway's link. The relay then takes it over, and replies.
    pub gateway_login: Option<Caller>,
    /// `None` for the default user, who has no rules to check.
    user: Option<NamedUser>,
    reads_stale: bool,
    /// Between `MULTI` and `EXEC`.
    is_queueing: bool,
    is_watching: bool,
    watch_mode: WatchMode,
    watches: Watches,
    /// Two callers' watches have overlapped here. Either may send `EXEC` or `UNWATCH` at any later time,
    /// which would use or end a third's watch. So it never watches again.
    is_shared: bool,
    /// Its next `UNWATCH` was sent on by another node.
    is_asking: bool,
    watched_execs: WatchedExecs,
    transaction: Transaction,
    /// About what `transaction` holds.
    transaction_bytes: usize,
    /// The command that is waiting for partitions. No later one starts meanwhile.
    gather: Option<Box<Gather>>,
    wait: Option<Box<Wait>>,
    /// This shows a cluster library, even if it gives no name.
    has_fetched_map: bool,
    pipelines: Pipelines,
    tracking: Option<Box<Tracking>>,
    subscriptions: Option<Box<Subscriptions>>,
    /// Dropping it stops the listing of channels that it waits for.
    asker: Option<Arc<()>>,
}

impl Session {
    pub fn new(shared: &Shared, stream: &Stream, now: Instant) -> io::Result<Self> {
        let client = Client::new(shared.next_client_id(), stream.socket(), now)?;
        let Client { id, address, local_address, .. } = client;
        let buffers = Buffers::default();
        let mut session = Self {
            address,
            local_address,
            id,
            listing: Some(shared.clients.add(client)),
            usage: Usage { last_command: "NULL", last_request: now, requests: 0, buffers },
            order: Order::new(id),
            confirmation: Confirmation::default(),
            untimed: 0,
            identity: Arc::default(),
            protocol: Protocol::default(),
            database: shared.config.database,
            login: None,
            certificate: stream.peer_name(),
            gateway_login: None,
            user: None,
            reads_stale: false,
            is_queueing: false,
            is_watching: false,
            watch_mode: WatchMode::default(),
            watches: Watches::default(),
            is_shared: false,
            is_asking: false,
            watched_execs: WatchedExecs::default(),
            transaction: Transaction::default(),
            transaction_bytes: 0,
            gather: None,
            wait: None,
            has_fetched_map: false,
            pipelines: Pipelines::default(),
            tracking: None,
            subscriptions: None,
            asker: None,
        };
        session.reset_login(shared);
        session.show();
        Ok(session)
    }

    pub fn close(&mut self) {
        (self.listing, self.asker, self.tracking) = (None, None, None);
        self.cancel_wait();
        self.unsubscribe_all();
        self.end_transaction();
    }

    pub fn is_authenticated(&self) -> bool {
        self.login.is_some()
    }

    pub fn allocated_bytes(&self) -> usize {
        self.transaction.byte_len()
            + self.order.allocated_bytes()
            + self.gather.as_ref().map_or(0, |it| it.allocated_bytes())
            + self.watches.allocated_bytes()
            + self.pipelines.allocated_bytes()
            + self.tracking.as_ref().map_or(0, |it| it.allocated_bytes())
            + self.wait.as_ref().map_or(0, |it| it.bytes)
            + self.subscriptions.as_ref().map_or(0, |it| it.bytes)
    }

    /// Acts on a request of at least one word.
    pub fn handle(&mut self, args: Args, place: &mut Place, sink: &mut Sink) -> Flow {
        if self.is_killed() {
            return Flow::Close;
        }
        if place.is_client() && self.is_authenticated() {
            return self.execute(args, sink);
        }
        // A password needs no word from the cluster, so `AUTH` goes on without the certificate's user.
        if !self.is_authenticated()
            && let Err(failure) = self.retry_certificate(&sink.dispatch.shared)
            && !own::lookup(&args[0]).is_some_and(|own| own.has_flag("no_auth"))
        {
            return self.refuse(args, failure, sink);
        }
        let is_operator = OPERATOR_COMMANDS.iter().any(|name| args[0].eq_ignore_ascii_case(name));
        if self.is_authenticated() && !is_operator && !place.become_client() {
            sink.dispatch.counters.connections_refused += 1;
            self.refuse(args, "ERR max number of clients reached".into(), sink);
            return Flow::Close;
        }
        let flow = self.execute(args, sink);
        if self.is_authenticated() {
            place.trust();
        }
        flow
    }

    fn execute(&mut self, args: Args, sink: &mut Sink) -> Flow {
        self.note_admission(&sink.dispatch.shared);
        let outcome = match self.user.is_some().then(|| self.authorize(args, sink)) {
            None | Some(Ok(None)) => self.dispatch(args, sink),
            Some(Ok(Some(flow))) => Ok(flow),
            Some(Err(failure)) => Err(failure),
        };
        let flow = outcome.unwrap_or_else(|failure| self.refuse(args, failure, sink));
        if self.is_tracking() && flow != Flow::Postpone {
            self.note_tracked_command(&args[0]);
        }
        flow
    }

    fn refuse(&mut self, args: Args, failure: Failure, sink: &mut Sink) -> Flow {
        if failure.is_postponed() {
            return Flow::Postpone;
        }
        let Failure(text) = failure;
        if self.is_queueing {
            self.transaction.abort();
        }
        if self.is_phpredis() && phpredis::leaves_error_unread(&args[0]) {
            sink.dispatch.counters.errors.count(&text);
            return Flow::Close;
        }
        let flow = self.flow_after_refusal(&args[0], &text);
        if args[0].eq_ignore_ascii_case(b"keys") {
            self.fail_listing(text, sink);
            return if sink.output.is_cut_short { Flow::Close } else { flow };
        }
        sink.fail(text);
        flow
    }

    fn fail_listing(&self, text: String, sink: &mut Sink) {
        if !self.is_phpredis() {
            return sink.fail(text);
        }
        sink.dispatch.counters.errors.count(&text);
        sink.output.push(phpredis::UNFINISHED_LISTING);
        sink.output.is_cut_short = true;
    }

    #[inline]
    pub fn names_library(&self) -> bool {
        !self.identity.library.is_empty()
    }

    /// Or its fork. A framework adds its own name to the library's.
    pub fn is_redis_py(&self) -> bool {
        ["redis-py", "valkey-py"].iter().any(|name| self.identity.library.starts_with(name))
    }

    fn is_phpredis(&self) -> bool {
        self.identity.library == client::PHPREDIS
    }

    #[inline]
    fn dispatch(&mut self, args: Args, sink: &mut Sink) -> Result<Flow, Failure> {
        match lookup(&args[0]) {
            Some(spec) if self.is_authenticated() && !self.only_listens() => {
                // A stale read asks no other node, so its table cannot check its rules.
                let may_be_stale = self.reads_stale && (!spec.writes || spec.calls_function());
                if may_be_stale
                    && (self.user.is_some() || spec.calls_function())
                    && !self.has_current_rules_for(spec, args, sink)?
                {
                    return Ok(Flow::Continue);
                }
                self.usage.last_command = spec.info.name;
                stats::count_call(spec.id().into());
                match self.data_command(spec, args, sink) {
                    // The function may just have been loaded, or replaced.
                    Err(_)
                        if spec.calls_function()
                            && !self.has_current_rules_for(spec, args, sink)? => {}
                    outcome => outcome?,
                }
                Ok(Flow::Continue)
            }
            _ => self.own_command(args, sink),
        }
    }

    pub fn end_transaction(&mut self) {
        self.transaction = Transaction::default();
        self.leave_transaction();
    }

    fn leave_transaction(&mut self) {
        self.is_shared |= self.is_watching && self.watches.is_for_other_keys();
        (self.is_queueing, self.is_watching, self.transaction_bytes) = (false, false, 0);
        self.watches = Watches::default();
    }

    fn own_command(&mut self, args: Args, sink: &mut Sink) -> Result<Flow, Failure> {
        let own = own::lookup(&args[0]);
        // A web page can make a browser send an HTTP request here, with commands in its body.
        if [&b"post"[..], b"host:"].iter().any(|word| args[0].eq_ignore_ascii_case(word)) {
            return Ok(Flow::Close);
        }
        if !self.is_authenticated() && !own.is_some_and(|own| own.has_flag("no_auth")) {
            return Err(NO_AUTH.into());
        }
        if self.only_listens() {
            Self::check_listener_command(&args[0])?;
        }
        let own = own.ok_or_else(|| unknown_command(args))?;
        if self.rests_on_rules(own, args, &sink.dispatch.shared) {
            // A removed node can check no login. At an error a library would not try another node.
            if own.has_flag("no_auth") && sink.dispatch.shared.is_removed() {
                return Ok(Flow::Close);
            }
            self.require_current_rules(&sink.dispatch.shared)?;
        }
        self.usage.last_command = own.info.name;
        stats::count_call(own.number());
        if own.info.name == "exec" && args.len() > 1 {
            self.end_transaction();
            return Err(EXEC_WITH_ARGUMENTS.into());
        }
        own.info.check_arity(args.len())?;
        if self.is_queueing && own.has_flag("no_multi") {
            let name = own.info.name;
            return Err(Failure(format!("ERR Command '{name}' not allowed inside a transaction")));
        }
        if own.is_for_clusters() && !sink.dispatch.shared.is_cluster() {
            // Libraries that try the cluster first fall back on these very words.
            return Err("ERR This instance has cluster support disabled".into());
        }
        if own.subscribes() && subscriptions::would_miss_messages(args, &sink.dispatch.shared) {
            return self.send_subscriber_away(args, &sink.dispatch.shared);
        }
        let flow = self.run(own, args, sink);
        if own.changes_connection() {
            sink.output.is_for_phpredis = self.is_phpredis();
            self.show();
        }
        flow.map(|flow| if self.is_killed() { Flow::Close } else { flow })
    }

    fn run(&mut self, own: &Own, args: Args, sink: &mut Sink) -> Result<Flow, Failure> {
        match own.action {
            Action::Control(control) => control(self, args, sink)?,
            Action::Quit => {
                sink.output.push_with(write::ok);
                return Ok(Flow::Close);
            }
            Action::Reply(reply) => self.reply(reply, args, sink)?,
        }
        Ok(Flow::Continue)
    }

    fn reply(&mut self, reply: own::Reply, args: Args, sink: &mut Sink) -> Result<(), Failure> {
        if !self.is_queueing {
            let mut outcome = Ok(());
            sink.output.push_with(|out| outcome = reply(self, args, sink.dispatch, out));
            return outcome;
        }
        let mut known = Vec::new();
        match reply(self, args, sink.dispatch, &mut known) {
            Err(failure) if failure.is_bad_subcommand() => return Err(failure),
            Err(Failure(text)) => {
                sink.dispatch.counters.errors.count(&text);
                write::error(&mut known, text);
            }
            Ok(()) => {}
        }
        self.queue_reply(&known, sink)
    }
}

fn quoted(word: &[u8]) -> String {
    String::from_utf8_lossy(&word[..word.len().min(QUOTED_BYTES)]).into_owned()
}

fn unknown_command(args: Args) -> Failure {
    let mut words = String::new();
    for word in args.skip(1).iter() {
        let Some(room @ 1..) = QUOTED_BYTES.checked_sub(words.len()) else { break };
        words += &format!("'{}' ", quoted(&word[..word.len().min(room)]));
    }
    let name = quoted(&args[0]);
    Failure(format!("ERR unknown command '{name}', with args beginning with: {words}"))
}

/// Word 1 of a command such as `CLIENT`.
struct Subcommand<'a> {
    args: Args<'a>,
    name: String,
}

impl<'a> Subcommand<'a> {
    fn of(args: Args<'a>) -> Self {
        Self { args, name: quoted(&args[1]).to_ascii_lowercase() }
    }

    /// In lower case.
    fn name(&self) -> &str {
        &self.name
    }

    fn wrong_arity(&self) -> Failure {
        let (command, name) = (quoted(&self.args[0]).to_ascii_lowercase(), &self.name);
        Failure(format!("ERR wrong number of arguments for '{command}|{name}' command"))
    }

    fn unknown(&self) -> Failure {
        let command = quoted(&self.args[0]).to_ascii_uppercase();
        Failure(format!("ERR unknown subcommand '{}' of {command}.", quoted(&self.args[1])))
    }
}
