//! Keeps a watched transaction from running without its watch.
//!
//! A watch belongs to one connection, and libraries lose it in two ways. They reconnect in silence,
//! but do repeat their login, so the login's [`WatchMode`] says whether an `EXEC` needs a watch.
//! They also resend `MULTI` to `EXEC` after an error that says "not applied", and leave out the
//! `WATCH`. So a watched transaction answers nil instead, which tells the caller to start again.

use std::collections::{BTreeSet, VecDeque};

use super::{Failure, Session, quoted};
use crate::acl::WatchMode;
use crate::commands::Spec;
use crate::port::refusal::is_resent;
use crate::port::view::{Run, View};
use crate::resp::{Args, Protocol, RequestParser, write};

const WATCH_REFUSED: &str = "ERR WATCH is refused, since a library can lose a watch in silence. \
    Watch through a client with the user name 'watch' and the same password, or use a script or \
    SET IFEQ. To take that risk instead, add the line watch = \"unguarded\" to every node's config";
const NAMED_WATCH_REFUSED: &str = "ERR WATCH is refused, since a library can lose a watch in \
    silence. Watch as a user with the rule watch=required, or use a script or SET IFEQ. To take \
    that risk instead, give this user the rule watch=unguarded";
const NAMED_WRITE_REFUSED: &str = "ERR a user with watch=required writes only in watched \
    transactions; send other writes as another user";
const PLAIN_WRITE_REFUSED: &str = "ERR the user 'watch' writes only in watched transactions; \
    send other writes through a client with the default login";
const SECOND_WATCH_REFUSED: &str = "ERR a second WATCH is refused, and has ended the first. Name \
    all keys in one WATCH, end it with EXEC, and give each caller its own connection";
const SHARED_WATCH_REFUSED: &str = "ERR WATCH is refused, since watches on this connection have \
    overlapped. Use a new connection, and give each caller its own";
const MOVED_SINCE_WATCH: &str =
    "ERR keys have moved since WATCH; start again, after UNWATCH if this repeats";
/// These send `UNWATCH` to any node, since it names no key.
const UNWATCH_ANYWHERE: [&str; 2] = ["ioredis", "node-redis"];
/// About what a set spends on a key, beside its bytes.
const KEY_OVERHEAD_BYTES: usize = 48;

/// What a connection has asked to watch since its last transaction ended.
#[derive(Default)]
pub(super) struct Watches {
    /// The keys of the `WATCH`, kept only in the mode `Required`. Those of a failed one are
    /// harmless here, since `failed_slots` stops the transaction.
    keys: BTreeSet<Box<[u8]>>,
    key_bytes: usize,
    /// The slots of the `WATCH`es that failed, with `None` for one that named no one slot.
    failed_slots: BTreeSet<Option<u16>>,
    /// The first key that a queued command writes without the watch that it needs.
    unwatched_write: Option<String>,
    /// A `MOVED` would take the `EXEC` to a node that does not know that its `WATCH` was refused.
    hides_moved: bool,
    /// The [taken jobs](WatchMode::taken_jobs) that the mode `Refused` has let it watch, until it queues an `HDEL` of them.
    /// Any other program fails at its first `EXEC`, and so cannot come to rely on such a watch.
    taken_jobs: Option<Box<[u8]>>,
    /// Whether a queued command writes one of `keys`.
    has_watched_write: bool,
    /// The slot of the `WATCH`, and the view's count of reshuffles then.
    pub origin: Option<(u16, u64)>,
    /// A request for that slot has been answered `MOVED` since.
    is_redirected: bool,
    /// The `UNWATCH` that is starting came with a `WATCH` behind it.
    is_being_replaced: bool,
}

pub(super) enum ExecVerdict {
    Run,
    /// Answer nil, as if a watched key had changed.
    Cancel,
    Abort(String),
}

impl Watches {
    pub fn note_failure(&mut self, slot: Option<u16>) {
        self.failed_slots.insert(slot);
    }

    /// The `WATCH` would be refused on any node.
    pub fn note_refusal(&mut self) {
        self.hides_moved = true;
        self.note_failure(None);
    }

    pub fn allocated_bytes(&self) -> usize {
        self.key_bytes + self.taken_jobs.as_ref().map_or(0, |key| key.len())
    }

    /// Whether a move explains why its caller has not ended it here.
    fn is_left_behind(&self, view: &View) -> bool {
        self.is_redirected
            || self.origin.is_some_and(|(slot, count)| view.has_left_since(slot, count))
    }

    /// Whether the queued transaction cannot be that of the caller who watches.
    pub fn is_for_other_keys(&self) -> bool {
        self.unwatched_write.is_some() && !self.has_watched_write
    }

    /// Whether a failed `WATCH` was meant to guard a transaction on `slot`. A client that was
    /// redirected has taken its transaction along, so the next one here may be another caller's.
    fn has_failed_for(&self, slot: Option<u16>) -> bool {
        self.failed_slots.iter().any(|failed| failed.is_none() || slot.is_none() || *failed == slot)
    }
}

/// The watched `EXEC`s that the node has yet to answer, by sequence number.
#[derive(Default)]
pub(super) struct WatchedExecs(VecDeque<(u32, Protocol)>);

impl WatchedExecs {
    pub fn add(&mut self, sequence: u32, protocol: Protocol) {
        self.0.push_back((sequence, protocol));
    }

    fn take(&mut self, sequence: u32) -> Option<Protocol> {
        self.0.remove(self.0.iter().position(|it| it.0 == sequence)?).map(|it| it.1)
    }
}

impl Session {
    /// A `WATCH` counts before its answer.
    pub fn has_transaction(&self) -> bool {
        self.watches.origin.is_some() || self.is_queueing
    }

    /// What to send in place of a reply after which the client would go on without its watch.
    pub fn safer_reply(&mut self, sequence: u32, reply: &[u8]) -> Option<Vec<u8>> {
        if let Some((slot, _)) = self.watches.origin
            && let Some(target) = reply.strip_prefix(b"-MOVED ")
        {
            self.watches.is_redirected |= target.starts_with(format!("{slot} ").as_bytes());
        }
        let mut safer = Vec::new();
        if let Some(protocol) = self.watched_execs.take(sequence) {
            is_resent(reply).then_some(())?;
            write::null_array(&mut safer, protocol);
        } else if reply.starts_with(b"-MOVED ")
            && self.watches.hides_moved
            && self.is_routed(sequence)
        {
            // The `EXEC` may never come, and the client must be able to learn where the keys are.
            self.watches.hides_moved = false;
            write::error(&mut safer, MOVED_SINCE_WATCH);
        } else {
            return None;
        }
        Some(safer)
    }

    pub(super) fn begin_watch<'a>(
        &mut self,
        keys: impl Iterator<Item = &'a [u8]>,
        view: &View,
    ) -> Result<(), Failure> {
        match self.watch_mode {
            WatchMode::Refused => match WatchMode::taken_jobs(keys) {
                Some(key) => self.watches.taken_jobs = Some(key.into()),
                None => {
                    self.watches.note_refusal();
                    return Err(self.watch_refusal().into());
                }
            },
            WatchMode::Required if self.is_shared => return Err(SHARED_WATCH_REFUSED.into()),
            WatchMode::Required if self.is_watching => {
                self.is_shared = !self.watches.is_left_behind(view);
                self.end_transaction();
                return Err(SECOND_WATCH_REFUSED.into());
            }
            WatchMode::Required => {
                for key in keys {
                    if self.watches.keys.insert(key.into()) {
                        self.watches.key_bytes += key.len() + KEY_OVERHEAD_BYTES;
                    }
                }
            }
            WatchMode::Unguarded => {}
        }
        Ok(())
    }

    fn watch_refusal(&self) -> &'static str {
        self.account().map_or(WATCH_REFUSED, |_| NAMED_WATCH_REFUSED)
    }

    /// An `UNWATCH` that is sent on can come back, and would end a watch that was pipelined behind it.
    #[inline]
    pub fn look_ahead(&mut self, args: Args, unread: &[u8]) {
        if args[0].eq_ignore_ascii_case(b"unwatch")
            && let Ok(Some(next)) = RequestParser::default().parse(unread)
        {
            self.watches.is_being_replaced =
                next.args.get(0).is_some_and(|name| name.eq_ignore_ascii_case(b"watch"));
        }
    }

    /// A watch that its `UNWATCH` missed would bar its connection. So one that finds none here is
    /// sent from node to node in the order of their ids, until one has a watch or none is left.
    /// A watch that a move left behind may not be the one that is meant.
    pub(super) fn end_watch(&mut self, view: &View) -> Result<(), Failure> {
        let passed = std::mem::take(&mut self.is_asking).then_some(view.topology.myself);
        let is_astray = self.watch_mode == WatchMode::Required
            && (!self.is_watching || self.watches.is_left_behind(view))
            && !self.watches.is_being_replaced
            && UNWATCH_ANYWHERE.iter().any(|name| self.identity.library.starts_with(name));
        self.end_transaction();
        let runs = if is_astray { view.runs(false) } else { Vec::new() };
        let others = runs.iter().filter(|run| run.active.id != view.topology.myself);
        let later = others.filter(|run| run.active.alive && Some(run.active.id) > passed);
        let Some(Run { slots, active, .. }) = later.min_by_key(|run| run.active.id) else {
            return Ok(());
        };
        Err(Failure(format!("ASK {} {}:{}", slots.start(), active.host, active.port)))
    }

    pub(super) fn note_queued_writes(&mut self, spec: &Spec, args: Args) {
        let takes_from =
            |key: &[u8]| args[0].eq_ignore_ascii_case(b"hdel") && args.get(1) == Some(key);
        self.watches.taken_jobs.take_if(|key| takes_from(key));
        if self.watch_mode != WatchMode::Required {
            return;
        }
        for key in spec.written_keys(args) {
            if self.watches.keys.contains(key) {
                self.watches.has_watched_write = true;
            } else {
                self.watches.unwatched_write.get_or_insert_with(|| quoted(key));
            }
        }
        if spec.script.is_some() {
            self.transaction.confine_scripts();
        }
    }

    /// A library that loses its connection after `MULTI` can send the remaining commands to another
    /// node, where they would run at once. So a login that needs a watch writes only by `EXEC`.
    pub(super) fn check_plain_command(&self, spec: &Spec, args: Args) -> Result<(), Failure> {
        if self.watch_mode == WatchMode::Required && spec.may_write_keys(args, self.database) {
            return Err(self.account().map_or(PLAIN_WRITE_REFUSED, |_| NAMED_WRITE_REFUSED).into());
        }
        Ok(())
    }

    pub(super) fn exec_verdict(&self, slot: Option<u16>) -> ExecVerdict {
        let reason = if self.watches.has_failed_for(slot) {
            if self.is_watching {
                return ExecVerdict::Cancel;
            }
            // It may be a plain transaction after all, whose sender does not look for nil.
            "a WATCH was refused".to_owned()
        } else if self.watches.taken_jobs.is_some() {
            self.watch_refusal().trim_start_matches("ERR ").to_owned()
        } else if let Some(key) = &self.watches.unwatched_write {
            let user = self.account().map_or("watch", |account| &account.name);
            format!(
                "this connection does not watch '{key}', and the user '{user}' must watch every \
                 key that a transaction writes. The library may have reconnected; start again \
                 from WATCH"
            )
        } else {
            return ExecVerdict::Run;
        };
        ExecVerdict::Abort(format!("EXECABORT Transaction discarded because {reason}"))
    }
}
