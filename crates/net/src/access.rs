//! Who may use a client port: its passwords and its certificate, which can change while it runs.

use std::sync::{Arc, RwLock, RwLockReadGuard};

use braidstream_config::{Passwords, Secret};
use rustls::ServerConfig;
use subtle::ConstantTimeEq;

use crate::PortTls;

/// Clones share one set of credentials. The default has no passwords and no TLS.
#[derive(Clone, Default)]
pub struct ClientAccess(Arc<RwLock<ClientCredentials>>);

#[derive(Default)]
pub struct ClientCredentials {
    pub password: Option<Passwords>,
    pub admin_password: Option<Passwords>,
    pub tls: Option<PortTls>,
}

/// Who a connection is. A port keeps it, and passes it on with each admin request.
///
/// It holds the password and not a role, so that a withdrawn admin password stops working at once.
#[derive(Clone, Debug)]
pub struct Login(Option<Secret>);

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
        Self(Arc::new(RwLock::new(credentials)))
    }

    /// Open connections stay open, and logged in.
    pub fn change(&self, change: impl FnOnce(&mut ClientCredentials)) {
        change(&mut self.0.write().expect("a panic aborts"));
    }

    /// What the port passes to [`Stream::accept`](crate::Stream::accept), afresh for each client.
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

    pub fn has_passwords(&self) -> bool {
        let current = self.current();
        current.password.is_some() || current.admin_password.is_some()
    }

    /// Either kind of password lets a connection in. Without any, everything does.
    pub fn log_in(&self, given: &[u8]) -> Option<Login> {
        if !self.has_passwords() {
            return Some(Login(None));
        }
        let current = self.current();
        let mut known = [&current.password, &current.admin_password].into_iter().flatten();
        known.find_map(|passwords| find(passwords, given)).map(|found| Login(Some(found.clone())))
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
        self.0.read().expect("a panic aborts")
    }
}

fn find<'a>(passwords: &'a Passwords, given: &[u8]) -> Option<&'a Secret> {
    passwords.0.iter().find(|password| password.0.as_bytes().ct_eq(given).into())
}
