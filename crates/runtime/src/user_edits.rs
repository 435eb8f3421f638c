//! Edits of the users, from a node's port or a gateway's (rule U1).
//!
//! An edit is worked out from the users as its turn finds them, and the map takes it only if they
//! are still the same. So whatever it has checked of them, such as its author's rights, still holds.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use braidstream_cluster::{CommandError, UserChanges, Users};
use braidstream_control::{
    Arrival, Control, OUTCOME_UNKNOWN, Precedents, RequestError, Subjects, Ticket,
};
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;

const RETRY_PAUSE: Duration = Duration::from_millis(10);
const EDIT_TIMEOUT: Duration = Duration::from_secs(10);
/// The edits that wait share one order, until it has this many or is this long.
const MAX_BATCH_EDITS: usize = 64;
const MAX_BATCH_BYTES: usize = 256 << 10;
const OVERTAKEN: &str = "this waited while a later change was made, so nothing was changed";

/// Each record's new words. `None` deletes it.
pub type Records = BTreeMap<String, Option<Vec<String>>>;

/// A change to the cluster's users.
pub trait UserEdit: Send {
    /// For the log of the node that takes a gateway's order.
    fn author(&self) -> &str;
    /// Whether its client has stopped waiting, and so may have gone on to a later edit.
    fn is_abandoned(&self) -> bool;
    /// When it reached this machine.
    fn arrived_at(&self) -> Instant;
    /// What it sets, even if that is so already.
    fn subjects(&self) -> Subjects;
    /// It is asked again whenever another change has come first.
    fn changes(&mut self, users: &Users) -> Result<Records, String>;
    /// Takes a number that [`Users::revision`] has reached once the users have the change.
    fn finish(self: Box<Self>, outcome: Result<u64, EditError>);
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum EditError {
    /// Nothing was changed. It has what [`UserEdit::changes`] gave.
    Invalid(String),
    /// Nothing was changed, since the cluster is in this [state](braidstream_cluster::Site::closure).
    NotSelling(String),
    /// Nothing was changed, for a reason that is not the edit's own.
    Failed(String),
    /// It may take effect, but never after a later edit.
    Unknown(String),
}

/// The right to order the next edit, with the map's state at that time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EditTurn {
    pub ticket: Ticket,
    pub users: Arc<Users>,
    /// See [`Site::closure`](braidstream_cluster::Site::closure).
    pub closure: Option<String>,
    pub precedents: Precedents,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EditOrder {
    pub ticket: Ticket,
    pub authors: BTreeSet<String>,
    pub changes: UserChanges,
    pub arrivals: Vec<Arrival>,
}

impl EditTurn {
    pub(crate) async fn take(control: &Control) -> Result<Self, RequestError> {
        let (ticket, precedents) = control.turn().await?;
        let map = control.maps().borrow().clone();
        Ok(Self { ticket, users: map.users().clone(), closure: map.site().closure(), precedents })
    }
}

impl EditOrder {
    pub(crate) async fn give(self, control: &Control) -> Result<(), RequestError> {
        control.with_ticket(self.ticket).set_users(self.changes, self.arrivals).await
    }
}

/// The way to the Raft leader. Both calls wait for its answer.
pub(crate) trait Leader: Send + 'static {
    fn take_turn(&mut self) -> anyhow::Result<EditTurn>;
    fn order(&mut self, order: EditOrder) -> Result<(), RequestError>;
}

impl Leader for (Control, Handle) {
    fn take_turn(&mut self) -> anyhow::Result<EditTurn> {
        let control = self.0.clone();
        Ok(wait_for(&self.1, async move { EditTurn::take(&control).await })?)
    }

    fn order(&mut self, order: EditOrder) -> Result<(), RequestError> {
        let control = self.0.clone();
        wait_for(&self.1, async move { order.give(&control).await })
    }
}

/// `block_on` would panic in a timer if the node stopped meanwhile.
fn wait_for<T: Send + 'static>(
    runtime: &Handle,
    task: impl Future<Output = Result<T, RequestError>> + Send + 'static,
) -> Result<T, RequestError> {
    runtime.block_on(runtime.spawn(task)).unwrap_or(Err(RequestError::Stopping))
}

struct Waiting {
    edit: Box<dyn UserEdit>,
    deadline: Instant,
    /// A turn that was slow to come back makes an edit look older than it is, so it gets a second.
    has_seemed_overtaken: bool,
}

/// One thread that makes a process's edits, in the order in which they come. The port bounds them.
pub struct UserEditor(mpsc::Sender<Waiting>);

impl UserEditor {
    pub(crate) fn start(mut leader: impl Leader) -> io::Result<Self> {
        let (sender, arrivals) = mpsc::channel();
        let run = move || {
            let mut queue = VecDeque::new();
            while let Some(first) = queue.pop_front().or_else(|| arrivals.recv().ok()) {
                queue.push_front(first);
                queue.extend(arrivals.try_iter());
                let Err(reason) = edit(&mut leader, &mut queue) else { continue };
                for waiting in std::mem::take(&mut queue) {
                    match Instant::now() < waiting.deadline && !waiting.edit.is_abandoned() {
                        true => queue.push_back(waiting),
                        false => waiting.edit.finish(Err(EditError::Failed(reason.clone()))),
                    }
                }
                std::thread::sleep(RETRY_PAUSE);
            }
        };
        std::thread::Builder::new().name("user-edits".into()).spawn(run)?;
        Ok(Self(sender))
    }

    pub fn submit(&self, edit: Box<dyn UserEdit>) {
        let deadline = Instant::now() + EDIT_TIMEOUT;
        self.0.send(Waiting { edit, deadline, has_seemed_overtaken: false }).ok();
    }
}

/// Finishes the first edits of the queue. After an error, nothing has changed and they still wait.
fn edit(leader: &mut impl Leader, queue: &mut VecDeque<Waiting>) -> Result<(), String> {
    let EditTurn { ticket, mut users, closure, precedents } =
        leader.take_turn().map_err(|error| format!("{error:#}"))?;
    let now = Instant::now();
    let (revision, mut outcomes, mut bytes) = (users.revision, Vec::new(), 0);
    let changes = UserChanges { revision, rules: Records::new() };
    let mut order = EditOrder { ticket, authors: BTreeSet::new(), changes, arrivals: Vec::new() };
    for Waiting { edit, has_seemed_overtaken, .. } in queue.iter_mut().take(MAX_BATCH_EDITS) {
        let arrival = Arrival { subjects: edit.subjects(), age: now - edit.arrived_at() };
        let is_overtaken = precedents.have_overtaken(arrival);
        if is_overtaken && !std::mem::replace(has_seemed_overtaken, true) {
            break;
        }
        order.arrivals.push(arrival);
        let records = match &closure {
            Some(closure) => Err(EditError::NotSelling(closure.clone())),
            // A client that still waits now can send its next edit only with a later ticket.
            None if edit.is_abandoned() => Err(EditError::Failed(
                "the client has closed the connection, so nothing was changed".into(),
            )),
            None => apply(&mut **edit, is_overtaken, &mut users),
        };
        outcomes.push(records.map(|records| {
            order.authors.extend((!records.is_empty()).then(|| edit.author().into()));
            bytes += records.values().flatten().flatten().map(String::len).sum::<usize>();
            order.changes.rules.extend(records);
        }));
        if bytes > MAX_BATCH_BYTES || order.changes.rules.values().any(Option::is_none) {
            // A user that the same order deleted and made anew would pass for the old one.
            break;
        }
    }
    let revision = revision + u64::from(!order.changes.rules.is_empty());
    // Even an empty order is given: it ends the turn, and shows that those users were current.
    let failure = match leader.order(order) {
        Ok(()) => None,
        Err(_) if closure.is_some() => None,
        Err(RequestError::Late | RequestError::Refused(CommandError::Stale)) => {
            return Err("other changes kept coming first, so nothing was changed; try again".into());
        }
        Err(
            error @ (RequestError::NoLeader(_) | RequestError::Refused(CommandError::NotSelling)),
        ) => {
            return Err(error.to_string());
        }
        Err(error) if error.to_string().contains(OUTCOME_UNKNOWN) => {
            Some(EditError::Unknown(format!("{error}; send the command again to settle it")))
        }
        Err(error) => Some(EditError::Failed(error.to_string())),
    };
    for (Waiting { edit, .. }, outcome) in queue.drain(..outcomes.len()).zip(outcomes) {
        edit.finish(failure.clone().map_or(outcome.map(|()| revision), Err));
    }
    Ok(())
}

/// Makes the edit in `users`, and returns the records that it has really changed.
fn apply(
    edit: &mut dyn UserEdit,
    is_overtaken: bool,
    users: &mut Arc<Users>,
) -> Result<Records, EditError> {
    let mut rules = edit.changes(users).map_err(EditError::Invalid)?;
    rules.retain(|name, new| users.by_name.get(name).map(|old| &old.rules) != new.as_ref());
    let changes = UserChanges { revision: users.revision, rules };
    if !changes.rules.is_empty() {
        if is_overtaken {
            return Err(EditError::Failed(OVERTAKEN.into()));
        }
        // No user that has logged in can have been created at this revision.
        let edited = users.edited(&changes, u64::MAX);
        *users = Arc::new(edited.map_err(|error| EditError::Failed(error.to_string()))?);
    }
    Ok(changes.rules)
}
