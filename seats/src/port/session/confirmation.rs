//! Keeps a connection from going by [rules](crate::rules) that have been replaced (rule U2).
//!
//! What a table answers is stamped, and checked there at no further wait. What the port would answer
//! by itself, such as a login or a denial, is put off until a table has found the port's rules current.

use std::time::{Duration, Instant};

use braidstream_node::{Refusal, Request};

use super::gather::{Purpose, decode};
use super::own::Own;
use super::subscriptions::would_miss_messages;
use super::{Failure, Session, login};
use crate::acl::{WatchMode, catalog};
use crate::commands::{Route, Spec, Stamp, encode};
use crate::port::dispatch::Sink;
use crate::port::refusal::CUT_OFF;
use crate::port::shared::Shared;
use crate::resp::Args;
use crate::rules::{Name, UNSURE};

const PATIENCE: Duration = Duration::from_secs(10);
const NOT_AGREED: &str =
    "TRYAGAIN most nodes have other users or functions than this one; nothing was applied";
const NOT_SPREAD: &str =
    "AMBIGUOUS the change was made, but most nodes are not known to have it yet";
/// They reach only the connection, tell what any client may know, or send a stamped program.
const NEED_NO_CONFIRMATION: &str = "multi exec discard watch unwatch wait waitaof ping echo \
    select asking readonly readwrite reset quit cluster command unsubscribe punsubscribe sunsubscribe";

#[derive(Default)]
pub(crate) struct Confirmation {
    /// Where the request that is being started ends in the connection's input.
    pub request_end: u64,
    /// Of the rules, at its last `FUNCTION LIST`.
    pub(super) listed_revision: Option<u64>,
    /// The date of its last edit, and when that was started.
    pub(super) last_edit: Option<(Instant, Instant)>,
    /// How much input had been read when the last question was asked.
    asked_at: u64,
    failure: Option<String>,
    /// The rules that it asked about. Newer ones may have yet to reach most members.
    asked_about: Name,
    /// The port's rules when the request, or its transaction, began.
    admitted_by: Name,
}

impl Confirmation {
    /// Whether this error says that the port cannot tell the current rules.
    pub(super) fn is_failure(&self, error: &str) -> bool {
        [self.failure.as_deref(), Some(CUT_OFF), Some(login::NO_USERS_YET)].contains(&Some(error))
    }
}

/// Whether most members have the port's rules.
pub(super) struct Question {
    rules: Name,
    deadline: Instant,
    /// For an edit: the revision that the rules must have reached, and its reply.
    edit: Option<(u64, Vec<u8>)>,
}

impl Failure {
    /// No reply: the request starts again once the rules are confirmed.
    const POSTPONED: Self = Self(String::new());

    pub(super) fn is_postponed(&self) -> bool {
        self.0.is_empty()
    }
}

/// While some node runs 0.8.0, no table checks the rules, so a node that is cut off doubts its own.
#[inline]
pub(super) fn cannot_check_rules(shared: &Shared) -> bool {
    !shared.rules.are_stamped() && !shared.cut_off_from().is_empty()
}

impl Session {
    /// Call it before the request has had any effect, since it may start again.
    pub(super) fn require_current_rules(&self, shared: &Shared) -> Result<(), Failure> {
        let Confirmation { request_end, asked_at, failure, asked_about, .. } = &self.confirmation;
        // With no rules yet, whatever needs them is refused anyway.
        if !shared.accounts.are_known() {
            Ok(())
        } else if self.has_unchecked_rules(shared) {
            Err(CUT_OFF.into())
        } else if request_end > asked_at || failure.is_none() && *asked_about != shared.rules.name()
        {
            Err(Failure::POSTPONED)
        } else {
            failure.clone().map_or(Ok(()), |text| Err(Failure(text)))
        }
    }

    #[inline]
    pub(super) fn has_unchecked_rules(&self, shared: &Shared) -> bool {
        self.user.is_some() && cannot_check_rules(shared)
    }

    /// [`Self::require_current_rules`] for a partition's command. Returns false if it has refused that.
    #[cold]
    pub(super) fn has_current_rules_for(
        &mut self,
        spec: &Spec,
        args: Args,
        sink: &mut Sink,
    ) -> Result<bool, Failure> {
        match self.require_current_rules(&sink.dispatch.shared) {
            Err(failure) if !failure.is_postponed() => {
                self.refuse_for_lack_of_rules(spec, args, sink).map(|()| false)
            }
            outcome => outcome.map(|()| true),
        }
    }

    /// As its partition would, so that it keeps its place in a pipeline (rule W9).
    #[cold]
    pub(super) fn refuse_for_lack_of_rules(
        &mut self,
        spec: &Spec,
        args: Args,
        sink: &mut Sink,
    ) -> Result<(), Failure> {
        let slot = encode::common_slot(self.database, Some(spec), spec.info.keys(args)?)?;
        self.refuse_at(slot, Refusal::Unavailable, sink);
        Ok(())
    }

    /// Whether the port's own answer to this command depends on the rules.
    pub(super) fn rests_on_rules(&self, own: &Own, args: Args, shared: &Shared) -> bool {
        let is =
            |word: &str| args.get(1).is_some_and(|it| it.eq_ignore_ascii_case(word.as_bytes()));
        match own.info.name {
            "auth" | "hello" => login::rests_on_cluster(args, shared),
            "function" => true,
            // Libraries send these with each connection, or before each read that they cache.
            "client" if catalog::find("client", args).is_some_and(|it| !it.is_in("admin")) => false,
            // Such a node takes no subscriber, and says where to go.
            _ if own.subscribes() && (shared.is_removed() || would_miss_messages(args, shared)) => {
                false
            }
            name if self.user.is_some() => !NEED_NO_CONFIRMATION.split(' ').any(|it| it == name),
            "acl" => {
                ["setuser", "deluser", "getuser", "users", "list", "dryrun"].into_iter().any(is)
            }
            _ => false,
        }
    }

    #[inline]
    pub(super) fn note_admission(&mut self, shared: &Shared) {
        if !self.is_queueing {
            self.confirmation.admitted_by = shared.rules.name();
        }
    }

    /// `None` if the port's rules have changed since the request, or its transaction, began.
    #[inline]
    pub(super) fn admitting_rules(&self, shared: &Shared) -> Option<Name> {
        Some(shared.rules.name()).filter(|&it| it == self.confirmation.admitted_by)
    }

    /// Has the table check that the program was admitted by the current rules.
    #[inline]
    pub(super) fn stamp(&self, program: &mut Vec<u8>, shared: &Shared) {
        if shared.rules.are_stamped() {
            let rules = self.admitting_rules(shared);
            let (user, created) =
                self.account().map_or((&[][..], 0), |it| (it.name.as_bytes(), it.created));
            let requires_watch = self.watch_mode == WatchMode::Required;
            Stamp { rules: rules.unwrap_or(UNSURE), user, created, requires_watch }.put(program);
        }
    }

    /// For the requests in the first `read_bytes` of its input.
    #[cold]
    pub fn confirm_rules(&mut self, read_bytes: u64, sink: &mut Sink) {
        self.confirmation.asked_at = read_bytes;
        Question::new(None, sink).ask(self, sink);
    }
}

impl Question {
    pub fn new(edit: Option<(u64, Vec<u8>)>, sink: &Sink) -> Self {
        Self { rules: UNSURE, deadline: sink.dispatch.now + PATIENCE, edit }
    }

    pub fn ask(mut self, session: &mut Session, sink: &mut Sink) {
        self.rules = sink.dispatch.shared.rules.put_question(&mut sink.dispatch.program);
        let route = Route { slot: None, writes: false };
        let request = sink.request(route, (session.protocol, session.database), false);
        // Any table will do, and one that is stuck should not hold up every login.
        let partition = (session.id % sink.dispatch.shared.config.partitions as u64) as u16;
        sink.dispatch.send(if request.is_keyless {
            Request { partition, ..request }
        } else {
            request
        });
        session.await_parts(Purpose::Rules(self), 1, sink);
    }

    pub fn go_on(self, answer: &[u8], session: &mut Session, sink: &mut Sink) {
        // Another question would be a new request.
        sink.dispatch.set_arrival(None);
        let rules = &sink.dispatch.shared.rules;
        let is_current =
            self.edit.as_ref().is_none_or(|(revision, _)| rules.revision() >= *revision)
                && rules.are_confirmed(self.rules, answer);
        let failure = match decode(answer) {
            Ok(_) if is_current => None,
            Ok(_) if sink.dispatch.now < self.deadline => return self.ask(session, sink),
            Ok(_) => Some(NOT_AGREED.into()),
            Err(Failure(text)) => Some(text),
        };
        match (self.edit, failure) {
            (None, failure) => {
                (session.confirmation.failure, session.confirmation.asked_about) =
                    (failure, self.rules);
            }
            (Some((_, reply)), None) => sink.output.push(&reply),
            (Some(_), Some(_)) => sink.fail(NOT_SPREAD),
        }
    }
}
