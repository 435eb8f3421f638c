//! A connection's side of an edit of the users or the libraries (rule U1).

use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use braidstream_cluster::Users;
use braidstream_net::audit::Actor;
use braidstream_net::silence;
use braidstream_runtime::{EditError, Records, Subjects, UserEdit};
use mio::net::TcpStream;

use super::blocking::has_hung_up;
use super::confirmation::Question;
use super::gather::Purpose;
use super::{Session, own};
use crate::Database;
use crate::acl::Grant;
use crate::port::dispatch::Sink;
use crate::resp::{ArgsBuf, write};

/// A pipeline's edits do not age while those before them take up to this long each. Its client is
/// being answered meanwhile, and one that had closed would reset the connection.
const USUAL_EDIT_TIME: Duration = Duration::from_millis(250);

/// What one command changes.
pub(super) trait Change: Send + 'static {
    /// The command and its subcommand, which its author must be allowed.
    fn words(&self) -> [&'static str; 2];
    fn needs_admin(&self) -> bool;
    fn bytes(&self) -> usize;
    fn subjects(&self) -> Subjects;
    /// It is asked again whenever another change has come first. An error is worded to follow `ERR`.
    fn records(&mut self, users: &Users) -> Result<Records, String>;
    /// Logs the change that it has last worked out, and writes its reply.
    fn confirm(&self, actor: &Actor, reply: &mut Vec<u8>);
}

/// Set once the map has taken the edit: see [`UserEdit::finish`].
pub(super) struct Revision(Arc<OnceLock<u64>>);

struct Edit<C> {
    change: C,
    actor: Actor,
    /// When its author was created, unless that is the default user.
    created: Option<u64>,
    database: Database,
    socket: Weak<TcpStream>,
    arrived_at: Instant,
    revision: Arc<OnceLock<u64>>,
    respond: Box<dyn FnOnce(Vec<u8>) + Send>,
}

impl Session {
    /// The kernel dates only a socket's last bytes, and more may have followed the edit.
    fn date_edit(&mut self, by_port: Instant) -> Instant {
        let now = Instant::now();
        let by_kernel = self.socket().upgrade().and_then(|it| now.checked_sub(silence(&it)));
        let mut date = by_kernel.map_or(by_port, |it| it.min(by_port));
        if let Some((earlier, started_at)) = self.confirmation.last_edit {
            date = date.max(earlier + USUAL_EDIT_TIME.min(now - started_at));
        }
        self.confirmation.last_edit = Some((date, now));
        date
    }

    pub(super) fn edit(&mut self, change: impl Change, sink: &mut Sink) {
        let revision = Arc::<OnceLock<u64>>::default();
        let respond = Box::new(sink.defer_holding(change.bytes()));
        self.await_parts(Purpose::Edit(Revision(revision.clone())), 1, sink);
        let arrived_at = self.date_edit(sink.dispatch.earliest_arrival());
        sink.dispatch.shared.gateway.edit_users(Box::new(Edit {
            change,
            actor: self.actor(),
            created: self.account().map(|it| it.created),
            database: self.database,
            socket: self.socket(),
            arrived_at,
            revision,
            respond,
        }));
    }
}

impl Revision {
    /// A change is confirmed only once most members have it, since a request asks only those.
    pub fn go_on(self, reply: Vec<u8>, session: &mut Session, sink: &mut Sink) {
        // The question is new, however long ago its pipeline came.
        sink.dispatch.set_arrival(None);
        match self.0.get() {
            Some(&revision) => Question::new(Some((revision, reply)), sink).ask(session, sink),
            None => sink.output.push(&reply),
        }
    }
}

impl<C: Change> Edit<C> {
    fn check_author(&self, users: &Users) -> Result<(), String> {
        let (Some(created), name) = (self.created, &*self.actor.user) else { return Ok(()) };
        let record = users.by_name.get(name).filter(|it| it.created == created);
        let record = record.ok_or_else(|| format!("User {name} has been deleted"))?;
        let (grant, words) = (Grant::of_record(name, record), self.change.words());
        if self.change.needs_admin() && !grant.user.is_admin {
            return Err(format!("User {name} no longer has role=admin"));
        }
        let info = own::find(words[0].as_bytes()).expect("it is in the table");
        let words = ArgsBuf::from_iter(words);
        let checked = grant.permissions().check(info, words.args(), self.database);
        checked.map_err(|denial| denial.describe(name))
    }
}

impl<C: Change> UserEdit for Edit<C> {
    fn author(&self) -> &str {
        &self.actor.user
    }

    fn is_abandoned(&self) -> bool {
        self.socket.upgrade().is_none_or(|it| has_hung_up(&it))
    }

    fn arrived_at(&self) -> Instant {
        self.arrived_at
    }

    fn subjects(&self) -> Subjects {
        self.change.subjects()
    }

    fn changes(&mut self, users: &Users) -> Result<Records, String> {
        self.check_author(users).map_err(|problem| format!("NOPERM {problem}"))?;
        self.change.records(users).map_err(|problem| format!("ERR {problem}"))
    }

    fn finish(self: Box<Self>, outcome: Result<u64, EditError>) {
        let mut reply = Vec::new();
        match outcome {
            Ok(revision) => {
                self.revision.get_or_init(|| revision);
                self.change.confirm(&self.actor, &mut reply);
            }
            Err(EditError::Invalid(text)) => write::error(&mut reply, text),
            Err(EditError::NotSelling(closure)) => write::error(
                &mut reply,
                format!("STANDBY this cluster {closure}, so change users and functions there"),
            ),
            Err(EditError::Failed(problem)) => write::error(&mut reply, format!("ERR {problem}")),
            Err(EditError::Unknown(problem)) => {
                let command = self.change.words().join(" ").to_uppercase();
                self.actor.acted(&format!("got an error for {command}"));
                write::error(&mut reply, format!("AMBIGUOUS {problem}"));
            }
        }
        (self.respond)(reply);
    }
}
