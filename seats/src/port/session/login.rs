//! Logging in, with a password or a certificate.

use std::sync::Arc;

use braidstream_net::Login;
use braidstream_net::audit::Actor;

use super::access::{DEFAULT_USER, NamedUser};
use super::client::PHPREDIS;
use super::confirmation::cannot_check_rules;
use super::{Failure, Session};
use crate::acl::{self, User, WatchMode};
use crate::port::dispatch::Dispatch;
use crate::port::shared::Shared;
use crate::resp::{Args, write};

/// The default user, in the mode in which a transaction needs its watch.
const WATCH_USER: &[u8] = b"watch";
/// What phpredis puts before a named user's name, or before `watch`.
const PHPREDIS_PREFIX: &[u8] = b"phpredis:";
pub(super) const NO_USERS_YET: &str = "LOADING the node has not learnt the cluster's users yet";

pub(super) fn auth(
    session: &mut Session,
    args: Args,
    dispatch: &mut Dispatch,
    out: &mut Vec<u8>,
) -> Result<(), Failure> {
    match args.len() {
        2 if !dispatch.shared.config.access.has_passwords() => {
            return Err("ERR AUTH <password> called without any password configured for the \
                        default user. Are you sure your configuration is correct?"
                .into());
        }
        2 => log_in(session, "AUTH", (DEFAULT_USER.as_bytes(), &args[1]), dispatch)?,
        3 => log_in(session, "AUTH", (&args[1], &args[2]), dispatch)?,
        _ => return Err("ERR syntax error".into()),
    }
    write::ok(out);
    Ok(())
}

pub(super) fn log_in(
    session: &mut Session,
    command: &str,
    (user, password): (&[u8], &[u8]),
    dispatch: &mut Dispatch,
) -> Result<(), Failure> {
    let shared = &*dispatch.shared;
    let access = &shared.config.access;
    let name = user.strip_prefix(PHPREDIS_PREFIX).unwrap_or(user);
    let is_default = names_default_user(user);
    let (login, named) = if is_default {
        // Where only admins have a password, a client must still be able to give the other names.
        let anonymous = || access.anonymous().filter(|_| user != DEFAULT_USER.as_bytes());
        (access.log_in(password, session.address.ip()).or_else(anonymous), None)
    } else {
        let named = find_user(name, shared, |user| user.accepts(password))?;
        // They may have changed since this request began.
        session.require_current_rules(shared)?;
        (named.is_some().then(Login::without_password), named)
    };
    if login.is_none() {
        let account = shared.accounts.find(name);
        let other = if is_default { DEFAULT_USER } else { Actor::UNKNOWN_USER };
        let user_name = account.as_ref().map_or(other, |it| &it.name).into();
        let actor = Actor { user: user_name, ..session.actor() };
        acl::log::note_failed_login(
            &actor,
            (command, user),
            session.describe(access, dispatch.now),
        );
        dispatch.counters.auth_failures += 1;
        return Err("WRONGPASS invalid username-password pair or user is disabled.".into());
    }
    // Its subscriptions are held to the rules of the user who made them.
    let account = named.as_ref().map(|named| Arc::as_ptr(&named.account));
    if session.is_subscriber() && account != session.account().map(Arc::as_ptr) {
        return Err("ERR a subscriber cannot change its user".into());
    }
    if user == PHPREDIS.as_bytes() || name != user {
        Arc::make_mut(&mut session.identity).library = PHPREDIS.into();
    }
    session.set_login(login, named, shared);
    if name == WATCH_USER {
        session.watch_mode = WatchMode::Required;
    }
    Ok(())
}

fn find_user(
    name: &[u8],
    shared: &Shared,
    accepts: impl FnOnce(&User) -> bool,
) -> Result<Option<NamedUser>, Failure> {
    if !shared.accounts.are_known() {
        return Err(NO_USERS_YET.into());
    }
    Ok(shared.accounts.find(name).and_then(|account| {
        let grant = account.grant().filter(|grant| accepts(&grant.user))?;
        let doubtful_login = cannot_check_rules(shared).then(|| grant.clone());
        let topics_grant = grant.clone();
        Some(NamedUser { account, topics_grant, grant, is_unconfirmed: false, doubtful_login })
    }))
}

impl Session {
    /// Gives it the login that a new connection has.
    pub(super) fn reset_login(&mut self, shared: &Shared) {
        self.set_login(shared.config.access.anonymous(), None, shared);
        // If the users are not known yet, its first request tries again.
        _ = self.log_in_by_certificate(shared);
    }

    /// Logs in as the user that its certificate names, if that user takes certificates.
    #[cold]
    fn log_in_by_certificate(&mut self, shared: &Shared) -> Result<(), Failure> {
        let Some(name) = &self.certificate else { return Ok(()) };
        if let Some(user) = find_user(name.as_bytes(), shared, User::accepts_certificate)? {
            let named = Some(NamedUser { is_unconfirmed: true, ..user });
            self.set_login(Some(Login::without_password()), named, shared);
            self.show();
        }
        Ok(())
    }

    /// For a connection that has no login. Its certificate's user may just have been made.
    pub(super) fn retry_certificate(&mut self, shared: &Shared) -> Result<(), Failure> {
        self.log_in_by_certificate(shared)?;
        match self.certificate.is_some() && !self.is_authenticated() {
            true => self.require_current_rules(shared),
            false => Ok(()),
        }
    }

    fn set_login(&mut self, login: Option<Login>, named: Option<NamedUser>, shared: &Shared) {
        let own_mode = named.as_ref().map(|it| it.grant.user.watch_mode);
        self.watch_mode = own_mode.unwrap_or(shared.watch_mode().into());
        (self.login, self.user) = (login, named);
    }
}

/// Whether `AUTH` or `HELLO` gives a password that comes from the cluster. A node has the default
/// user's from its own config, so that an operator gets in while there is no majority.
pub(super) fn rests_on_cluster(args: Args, shared: &Shared) -> bool {
    let is_from_nodes = shared.is_gateway() && shared.config.access.has_passwords();
    let mut logins = (0..args.len()).filter(|&at| args[at].eq_ignore_ascii_case(b"auth"));
    logins.any(|at| is_from_nodes || at + 2 < args.len() && !names_default_user(&args[at + 1]))
}

fn names_default_user(name: &[u8]) -> bool {
    is_default_login(name) || name.strip_prefix(PHPREDIS_PREFIX) == Some(WATCH_USER)
}

fn is_default_login(name: &[u8]) -> bool {
    [DEFAULT_USER.as_bytes(), WATCH_USER, PHPREDIS.as_bytes()].contains(&name)
}

/// Whether no named user may be called this.
pub(super) fn is_built_in(name: &[u8]) -> bool {
    is_default_login(name) || name.starts_with(PHPREDIS_PREFIX)
}
