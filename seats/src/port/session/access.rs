//! Enforces a named user's permissions on each connection that has logged in as that user.

use std::sync::Arc;

use braidstream_node::Request;

use super::{Failure, Flow, Session, own};
use crate::acl::{Account, Grant, catalog};
use crate::commands::{MAX_KEY_BYTES, Refusal};
use crate::port::dispatch::Dispatch;
use crate::port::refusal::CUT_OFF;
use crate::port::shared::Shared;
use crate::resp::Args;

pub(super) const DEFAULT_USER: &str = "default";

pub(super) struct NamedUser {
    pub account: Arc<Account>,
    /// The rules that its last request was checked against.
    pub grant: Arc<Grant>,
    /// The rules that all its subscriptions were last checked against.
    pub topics_grant: Arc<Grant>,
}

impl Session {
    /// Every request of a named user passes here, before any handler sees it.
    #[inline(never)]
    pub(super) fn authorize(&mut self, args: Args, shared: &Shared) -> Result<Flow, Failure> {
        if self.follow_rules() == Flow::Close {
            return Ok(Flow::Close);
        }
        let (Some(info), Some(NamedUser { grant, .. })) = (own::find(&args[0]), &self.user) else {
            return Ok(Flow::Continue);
        };
        let mut text = if info.keys(args).into_iter().flatten().any(|key| key.len() > MAX_KEY_BYTES)
        {
            Refusal::KeyTooLong.to_string()
        } else if let Err(denial) = grant.permissions().check(info, args, self.database) {
            format!("NOPERM {}", denial.describe(&grant.name))
        } else if self.has_doubtful_rules(shared)
            && catalog::find(info.name, args).is_some_and(|entry| entry.is_in("admin"))
        {
            CUT_OFF.into()
        } else {
            return Ok(Flow::Continue);
        };
        match info.name {
            // Some libraries hide the error, and go on to `EXEC`.
            "watch" => self.watches.note_refusal(),
            "exec" => {
                self.end_transaction();
                text.insert_str(0, "EXECABORT Transaction discarded because of: ");
            }
            _ => {}
        }
        info.check_arity(args.len())?;
        Err(Failure(text))
    }

    fn has_doubtful_rules(&self, shared: &Shared) -> bool {
        self.user.is_some() && shared.may_have_old_rules()
    }

    #[inline]
    pub(super) fn send(&self, request: Request, dispatch: &mut Dispatch) {
        if let Some(refusal) = self.order.inherited_refusal(request) {
            // With no chain it breaks none, so the requests that arrive later are served.
            dispatch.refuse(Request { chain: None, ..request }, refusal);
        } else if self.order.is_late {
            dispatch.refuse(request, braidstream_node::Refusal::Overloaded);
        } else if self.has_doubtful_rules(&dispatch.shared) {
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
        let Some(grant) = user.account.grant() else { return Flow::Close };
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
        let Some(grant) = user.account.grant() else { return true };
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
