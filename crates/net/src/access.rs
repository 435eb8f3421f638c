//! Who may use a client port: its passwords and its certificate, which can change while it runs.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::sync::{Arc, Mutex, RwLock, RwLockReadGuard};

use braidstream_config::{Passwords, Secret};
use rustls::ServerConfig;
use subtle::ConstantTimeEq;

use crate::PortTls;
use crate::audit::Actor;
use crate::logins::Logins;

/// Clones share one set of credentials. The default has no passwords and no TLS.
#[derive(Clone, Default)]
pub struct ClientAccess {
    credentials: Arc<RwLock<ClientCredentials>>,
    logins: Arc<Mutex<Logins>>,
}

#[derive(Default)]
pub struct ClientCredentials {
    pub password: Option<Passwords>,
    pub admin_password: Option<Passwords>,
    pub tls: Option<PortTls>,
}

/// Who a connection is. A port keeps it.
///
/// It holds the password and not a role, so that a withdrawn admin password stops working at once.
#[derive(Clone, Debug)]
pub struct Login(Option<Arc<Secret>>);

impl Login {
    /// For a connection that the port has let in by itself, with none of the config's passwords.
    pub fn without_password() -> Self {
        Self(None)
    }
}

/// Who has sent an admin request.
#[derive(Clone, Debug)]
pub struct Asker {
    pub actor: Actor,
    pub login: Login,
    /// The port has found that it is a named user who needs no admin password.
    pub is_named_admin: bool,
}

/// Where the password that a connection gave stands now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PasswordAge {
    NotGiven,
    /// The only one, or the first in its list.
    Current,
    /// Later in its list.
    Old,
    /// No longer accepted.
    Withdrawn,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum NotAdmin {
    #[error(
        "this changes the cluster, so it needs the admin password; give --password-file the file \
         `admin-password` that `init` wrote"
    )]
    NotGiven,
    #[error(
        "this changes the cluster, so it needs an admin password, and this node has none; add \
         admin_password = \"...\" below `password` in every node's config file (no restart is \
         needed), and give it with --password-file"
    )]
    NoneSet,
}

impl ClientAccess {
    pub fn new(credentials: ClientCredentials) -> Self {
        Self { credentials: Arc::new(RwLock::new(credentials)), logins: Arc::default() }
    }

    /// Open connections stay open, and logged in.
    pub fn change(&self, change: impl FnOnce(&mut ClientCredentials)) {
        change(&mut self.credentials.write().expect("a panic aborts"));
    }

    /// What the [`Door`](crate::Door) greets the next client with.
    pub fn tls(&self) -> Option<Arc<ServerConfig>> {
        self.current().tls.as_ref().map(|tls| tls.server.clone())
    }

    /// In Unix seconds.
    pub fn certificate_end(&self) -> Option<i64> {
        self.current().tls.as_ref().map(|tls| tls.expires_at)
    }

    /// What a new connection starts with: nothing, if it must give a password.
    pub fn anonymous(&self) -> Option<Login> {
        self.current().password.is_none().then_some(Login(None))
    }

    /// The clients' and the admins'.
    pub fn passwords(&self) -> [Option<Passwords>; 2] {
        let current = self.current();
        [current.password.clone(), current.admin_password.clone()]
    }

    pub fn has_passwords(&self) -> bool {
        let current = self.current();
        current.password.is_some() || current.admin_password.is_some()
    }

    /// Either kind of password lets a connection in. Without any, everything does.
    pub fn log_in(&self, given: &[u8], from: IpAddr) -> Option<Login> {
        if !self.has_passwords() {
            return Some(Login(None));
        }
        let current = self.current();
        let found = current.lists().find_map(|passwords| find(passwords, given))?;
        Some(Login(Some(self.logins.lock().expect("a panic aborts").add(from, found))))
    }

    pub fn age_of(&self, Login(given): &Login) -> PasswordAge {
        given.as_ref().map_or(PasswordAge::NotGiven, |given| self.current().age_of(given))
    }

    /// The hosts that are connected with a password that is not current, or lately gave an old one.
    pub fn old_password_hosts(&self) -> BTreeSet<IpAddr> {
        let current = self.current();
        let mut logins = self.logins.lock().expect("a panic aborts");
        let old = logins.uses().filter(|&(_, password, is_open)| match current.age_of(password) {
            PasswordAge::Old => true,
            PasswordAge::Withdrawn => is_open,
            PasswordAge::Current | PasswordAge::NotGiven => false,
        });
        old.map(|(host, ..)| host).collect()
    }

    /// Whether this connection may change the cluster.
    pub fn require_admin(&self, Login(given): &Login) -> Result<(), NotAdmin> {
        let current = self.current();
        match (&current.admin_password, &current.password) {
            (None, None) => Ok(()),
            (None, Some(_)) => Err(NotAdmin::NoneSet),
            (Some(admin), _) => {
                let found = given.as_ref().and_then(|given| find(admin, given.0.as_bytes()));
                found.map(drop).ok_or(NotAdmin::NotGiven)
            }
        }
    }

    fn current(&self) -> RwLockReadGuard<'_, ClientCredentials> {
        self.credentials.read().expect("a panic aborts")
    }
}

impl ClientCredentials {
    fn lists(&self) -> impl Iterator<Item = &Passwords> {
        [&self.password, &self.admin_password].into_iter().flatten()
    }

    fn age_of(&self, password: &Secret) -> PasswordAge {
        match self.lists().find_map(|list| list.0.iter().position(|it| it == password)) {
            Some(0) => PasswordAge::Current,
            Some(_) => PasswordAge::Old,
            None => PasswordAge::Withdrawn,
        }
    }
}

impl PasswordAge {
    pub const ALL: [Self; 4] = [Self::NotGiven, Self::Current, Self::Old, Self::Withdrawn];

    pub fn name(self) -> &'static str {
        match self {
            Self::NotGiven => "none",
            Self::Current => "current",
            Self::Old => "old",
            Self::Withdrawn => "withdrawn",
        }
    }
}

fn find<'a>(passwords: &'a Passwords, given: &[u8]) -> Option<&'a Secret> {
    passwords.0.iter().find(|password| password.0.as_bytes().ct_eq(given).into())
}
