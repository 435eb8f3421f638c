//! Enforces a named user's permissions on each connection that has logged in as that user.

use std::sync::Arc;

use braidstream_net::Asker;
use braidstream_net::audit::Actor;
use braidstream_node::Request;

use super::{Failure, Flow, Session, own};
use crate::acl::log::{self, Context};
use crate::acl::{Account, Denial, Grant, WatchMode, catalog};
use crate::commands::{CommandInfo, MAX_KEY_BYTES, Refusal, lookup};
use crate::port::dispatch::{Dispatch, Sink};
use crate::port::shared::Shared;
use crate::resp::Args;

pub(super) const DEFAULT_USER: &str = Actor::DEFAULT_USER;

pub(super) struct NamedUser {
    pub account: Arc<Account>,
    /// The rules that its last request was checked against.
    pub grant: Arc<Grant>,
    /// The rules that all its subscriptions were last checked against.
    pub topics_grant: Arc<Grant>,
    /// Its certificate has logged it in, by rules that may have been old.
    pub is_unconfirmed: bool,
    /// The rules that let it in, if they may have been old and no table could say.
    pub doubtful_login: Option<Arc<Grant>>,
}

impl NamedUser {
    /// `None` if the user has been deleted, or its password may have been withdrawn before its login.
    fn new_grant(&self) -> Option<Arc<Grant>> {
        let grant = self.account.grant()?;
        self.doubtful_login.iter().all(|it| grant.user.keeps_logins_of(&it.user)).then_some(grant)
    }
}

impl Session {
    /// Every request of a named user passes here, before any handler sees it. `None` lets it go on.
    #[inline(never)]
    pub(super) fn authorize(
        &mut self,
        args: Args,
        sink: &mut Sink,
    ) -> Result<Option<Flow>, Failure> {
        if self.follow_rules() == Flow::Close {
            return Ok(Some(Flow::Close));
        }
        if self.user.as_ref().is_some_and(|user| user.is_unconfirmed)
            && !own::lookup(&args[0]).is_some_and(|own| own.has_flag("no_auth"))
        {
            self.require_current_rules(&sink.dispatch.shared)?;
            match self.user.as_mut().filter(|it| it.grant.user.accepts_certificate()) {
                Some(user) => user.is_unconfirmed = false,
                None => return Ok(Some(Flow::Close)),
            }
        }
        let (Some(info), Some(NamedUser { grant, .. })) = (own::find(&args[0]), &self.user) else {
            return Ok(None);
        };
        if info.keys(args).into_iter().flatten().any(|key| key.len() > MAX_KEY_BYTES) {
            return Err(self.turn_down(info, args, Refusal::KeyTooLong.to_string()));
        }
        let denial = grant.permissions().check(info, args, self.database).err();
        // No rule can allow a subcommand that we lack, and libraries try some with each login.
        let rests_on_rules = match denial {
            Some(_) => catalog::find(info.name, args).is_some(),
            None => self.is_denied_by_watch_mode(info, args),
        };
        // The right may just have been given, so a denial counts only by the current rules.
        if rests_on_rules && let Err(failure) = self.require_current_rules(&sink.dispatch.shared) {
            return match lookup(&args[0]) {
                _ if failure.is_postponed() => Err(failure),
                Some(spec) => {
                    self.refuse_for_lack_of_rules(spec, args, sink).map(|()| Some(Flow::Continue))
                }
                None => Err(self.turn_down(info, args, failure.0)),
            };
        }
        let Some(denial) = denial else { return Ok(None) };
        if rests_on_rules {
            self.note_denial(info.name, denial, sink.dispatch);
        }
        let text = format!("NOPERM {}", denial.describe(&grant.name));
        Err(self.turn_down(info, args, text))
    }

    #[cold]
    fn turn_down(&mut self, info: &CommandInfo, args: Args, mut text: String) -> Failure {
        match info.name {
            // Some libraries hide the error, and go on to `EXEC`.
            "watch" => self.watches.note_refusal(),
            "exec" => {
                self.end_transaction();
                text.insert_str(0, "EXECABORT Transaction discarded because of: ");
            }
            _ => {}
        }
        info.check_arity(args.len()).map_or_else(Failure::from, |()| Failure(text))
    }

    /// Whether its handler may refuse what another mode would allow.
    fn is_denied_by_watch_mode(&self, info: &CommandInfo, args: Args) -> bool {
        match self.watch_mode {
            WatchMode::Unguarded => false,
            WatchMode::Refused => info.name == "watch",
            WatchMode::Required if info.name == "watch" => self.is_shared || self.is_watching,
            WatchMode::Required => {
                !self.is_queueing
                    && lookup(&args[0]).is_some_and(|it| it.may_write_keys(args, self.database))
            }
        }
    }

    #[cold]
    pub(super) fn note_denial(&self, command: &str, denial: Denial, dispatch: &Dispatch) {
        let context = if self.is_queueing { Context::Multi } else { Context::TopLevel };
        let client = self.describe(&dispatch.shared.config.access, dispatch.now);
        log::note_denial(&self.actor(), command, denial, context, client);
    }

    pub(super) fn actor(&self) -> Actor {
        Actor {
            certificate: self.certificate.clone(),
            ..Actor::new(self.user_name(), self.address)
        }
    }

    /// `None` until it has logged in.
    pub(super) fn asker(&self) -> Option<Asker> {
        let (login, is_named_admin) = (self.login.clone()?, self.is_named_admin());
        Some(Asker { actor: self.actor(), login, is_named_admin })
    }

    pub(super) fn is_named_admin(&self) -> bool {
        self.user.as_ref().is_some_and(|user| user.grant.user.is_admin)
    }

    pub(super) fn is_admin(&self, shared: &Shared) -> bool {
        // Where nobody has a password, every connection counts as having the admin's.
        self.is_named_admin() || self.user.is_none() && self.has_admin_password(shared)
    }

    /// `command` is its name in the catalog.
    pub(super) fn require_admin(
        &self,
        command: &'static str,
        dispatch: &Dispatch,
    ) -> Result<(), Failure> {
        if self.is_named_admin() || self.has_admin_password(&dispatch.shared) {
            return Ok(());
        }
        self.note_denial(command, Denial::Command(command), dispatch);
        let command = command.replace('|', " ").to_uppercase();
        Err(Failure(format!("NOPERM {command} needs the admin password, or role=admin")))
    }

    pub(super) fn has_admin_password(&self, shared: &Shared) -> bool {
        self.login.as_ref().is_some_and(|it| shared.config.access.require_admin(it).is_ok())
    }

    #[inline]
    pub(super) fn send(&self, request: Request, dispatch: &mut Dispatch) {
        if let Some(refusal) = self.order.inherited_refusal(request) {
            // With no chain it breaks none, so the requests that arrive later are served.
            dispatch.refuse(Request { chain: None, ..request }, refusal);
        } else if self.order.is_late {
            dispatch.refuse(request, braidstream_node::Refusal::Overloaded);
        } else if self.has_unchecked_rules(&dispatch.shared) {
            dispatch.refuse(request, braidstream_node::Refusal::Unavailable);
        } else {
            dispatch.send(request);
        }
    }

    /// Takes up a change of the user's rules. A deleted user's connection must close.
    fn follow_rules(&mut self) -> Flow {
        let Some(user) = self.user.as_mut().filter(|user| user.grant.is_outdated()) else {
            return Flow::Continue;
        };
        let Some(grant) = user.new_grant() else { return Flow::Close };
        let is_same = grant.permissions() == user.grant.permissions()
            && grant.user.watch_mode == self.watch_mode;
        // What is queued was checked against the old rules.
        if self.is_queueing && !is_same {
            self.transaction.abort_for_new_rules();
        }
        (self.watch_mode, user.grant) = (grant.user.watch_mode, grant);
        Flow::Continue
    }

    /// Whether its user has been deleted, or may no longer have one of its subscriptions.
    pub fn has_lost_access(&mut self) -> bool {
        let Some(user) = self.user.as_mut().filter(|user| user.topics_grant.is_outdated()) else {
            return false;
        };
        let Some(grant) = user.new_grant() else { return true };
        user.topics_grant = grant.clone();
        let mut checks = grant.permissions().name_checks();
        !self.topics().all(|(kind, name)| checks.may_subscribe(kind, name))
    }

    pub(super) fn grant(&self) -> Option<Arc<Grant>> {
        self.user.as_ref().map(|user| user.grant.clone())
    }

    pub(super) fn account(&self) -> Option<&Arc<Account>> {
        self.user.as_ref().map(|user| &user.account)
    }

    pub(super) fn user_name(&self) -> &str {
        self.account().map_or(DEFAULT_USER, |account| &account.name)
    }
}
