//! Lists a node's channels.
//!
//! Sifting out those that a named user may not know can take any time, and a limit on that work
//! would tell the user of them. So a thread of its own does it, for each user in turn.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, LazyLock, Weak, mpsc};
use std::time::{Duration, Instant};

use super::Kind;
use super::board::{self, Topic};
use super::key_events::key_in;
use crate::acl::{Denial, Grant, NameChecks, Permissions};
use crate::commands::{MAX_REPLY_BYTES, glob};
use crate::resp::Args;
use crate::resp::write;

const TURN: Duration = Duration::from_millis(5);

pub struct Request {
    pub grant: Arc<Grant>,
    pub kind: Kind,
    pub pattern: Vec<u8>,
    /// Dead once its connection has closed.
    pub asker: Weak<()>,
    pub respond: Box<dyn FnOnce(Vec<u8>) + Send>,
}

/// One user's requests, and how far the first has got.
#[derive(Default)]
struct Line {
    requests: VecDeque<Request>,
    unchecked: Option<Vec<Arc<Topic>>>,
    known: Vec<Arc<Topic>>,
}

static QUEUE: LazyLock<mpsc::Sender<Request>> = LazyLock::new(|| {
    let (queue, requests) = mpsc::channel();
    let thread = braidstream_runtime::spawn_thread("lister", move || run(&requests));
    thread.expect("cannot start a thread");
    queue
});

pub fn list_for_user(request: Request) {
    QUEUE.send(request).expect("the lister never ends");
}

/// Writes the names that match, or gives an error's text.
fn list(topics: &[Arc<Topic>], pattern: &[u8], out: &mut Vec<u8>) -> Result<(), &'static str> {
    let names = glob::filter(pattern, topics.iter().map(|topic| &topic.name[..]))
        .filter(|names| names.iter().map(|it| it.len()).sum::<usize>() <= MAX_REPLY_BYTES);
    write::request(out, &names.ok_or("ERR there are too many channels to list")?);
    Ok(())
}

#[derive(Clone, Copy, PartialEq, Eq, strum::FromRepr)]
#[repr(u8)]
pub enum Question {
    /// A named user's goes to [`list_for_user`].
    Channels,
    Subscribers,
    Patterns,
}

/// Appends the reply to `PUBSUB`, or nothing if it fails. `words` follow the subcommand.
pub fn answer(
    (question, kind): (Question, Kind),
    caller: Option<(&[u8], Permissions)>,
    words: Args,
    out: &mut Vec<u8>,
) -> Result<(), String> {
    let (mut checks, start) = (caller.map(|(_, it)| it.name_checks()), out.len());
    match question {
        Question::Channels => list(&board::topics_of(kind), words.get(0).unwrap_or(b"*"), out)?,
        Question::Patterns => write::integer(out, board::topics_of(Kind::Pattern).len() as i64),
        Question::Subscribers => {
            write::array(out, 2 * words.len());
            for channel in words.iter() {
                let is_shown = checks.as_mut().is_none_or(|it| may_know(it, kind, channel));
                let topic = board::find_topic(kind, channel).filter(|_| is_shown);
                write::bulk(out, channel);
                write::integer(out, topic.map_or(0, |it| it.clients()) as i64);
            }
        }
    }
    if let Some((user, _)) = caller.filter(|_| checks.is_some_and(|it| it.is_spent())) {
        out.truncate(start);
        return Err(format!(
            "NOPERM {}",
            Denial::TooMuchWork.describe(&String::from_utf8_lossy(user))
        ));
    }
    Ok(())
}

/// A channel's name may hold a key's.
fn may_know(checks: &mut NameChecks, kind: Kind, name: &[u8]) -> bool {
    checks.may_subscribe(kind, name)
        && key_in(name, None).is_none_or(|(database, key)| checks.may_read(database, key))
}

fn run(requests: &mpsc::Receiver<Request>) {
    let mut lines = BTreeMap::<String, Line>::new();
    loop {
        let awaited = requests.iter().take(lines.is_empty().into());
        for request in awaited.chain(requests.try_iter()) {
            lines.entry(request.grant.name.clone()).or_default().requests.push_back(request);
        }
        lines.retain(|_, line| {
            line.take_turn();
            !line.requests.is_empty()
        });
    }
}

impl Line {
    fn take_turn(&mut self) {
        let (Some(request), started) = (self.requests.pop_front(), Instant::now()) else { return };
        let Request { ref grant, kind, ref asker, .. } = request;
        while asker.strong_count() > 0
            && let Some(topic) = self.unchecked.get_or_insert_with(|| board::topics_of(kind)).pop()
        {
            if may_know(&mut grant.permissions().name_checks(), kind, &topic.name) {
                self.known.push(topic);
            }
            if started.elapsed() > TURN {
                return self.requests.push_front(request);
            }
        }
        let mut reply = Vec::new();
        if let Err(text) = list(&self.known, &request.pattern, &mut reply) {
            write::error(&mut reply, text);
        }
        (self.unchecked, self.known) = (None, Vec::new());
        (request.respond)(reply);
    }
}
