//! Which hosts use which password, so that an operator can tell when an old one may go.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use braidstream_config::Secret;

/// How long a login counts after it was made, for clients that connect anew for each request.
const RECENT: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Logins(HashMap<(IpAddr, String), Entry>);

struct Entry {
    /// Every open connection holds a clone.
    password: Arc<Secret>,
    last: Instant,
}

impl Logins {
    /// The host counts as using the password for as long as the result is kept, and a while at least.
    pub fn add(&mut self, host: IpAddr, password: &Secret) -> Arc<Secret> {
        if self.0.len() == self.0.capacity() {
            self.forget_past();
            self.0.reserve(self.0.len());
        }
        let (key, last) = ((host.to_canonical(), password.0.clone()), Instant::now());
        let entry =
            self.0.entry(key).or_insert(Entry { password: Arc::new(password.clone()), last });
        entry.last = last;
        Arc::clone(&entry.password)
    }

    /// Each host with a password that it uses, and whether it has a connection open with it.
    pub fn uses(&mut self) -> impl Iterator<Item = (IpAddr, &Secret, bool)> {
        self.forget_past();
        self.0.iter().map(|((host, _), entry)| (*host, &*entry.password, entry.is_open()))
    }

    fn forget_past(&mut self) {
        self.0.retain(|_, entry| entry.is_open() || entry.last.elapsed() < RECENT);
    }
}

impl Entry {
    fn is_open(&self) -> bool {
        Arc::strong_count(&self.password) > 1
    }
}
