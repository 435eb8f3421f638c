//! The lines of the log that say who was refused, and who changed the cluster.
//!
//! Anybody can cause a refusal, so their rate is bounded. Each kind has a bound of its own, so that
//! no flood of refusals hides an admin's action. What is left out is counted by its sender.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use tracing::{info, warn};

const PERIOD: Duration = Duration::from_secs(10);
/// Further senders of one period are counted together.
const MAX_SENDERS: usize = 100;
const OBJECT_BYTES: usize = 256;
/// Room for all of a user's rules, but for the largest.
const ACTION_BYTES: usize = 4096;

static LOGINS: Limiter = Limiter::new("failed logins", 200, 20);
static DENIALS: Limiter = Limiter::new("denied commands", 200, 20);
static CHANGES: Limiter = Limiter::new("changes", 200, 20);
static ACTIONS: Limiter = Limiter::new("admin actions", 5000, 5000);

/// Who did something, and from where.
#[derive(Clone, Debug)]
pub struct Actor {
    /// A user that exists, or [`Self::UNKNOWN_USER`]. Other names may be misplaced passwords.
    pub user: String,
    pub address: SocketAddr,
    /// The common name in the client's certificate.
    pub certificate: Option<Arc<str>>,
}

impl Actor {
    /// No user's name has a space.
    pub const UNKNOWN_USER: &str = "unknown user";
    pub const DEFAULT_USER: &str = "default";

    pub fn new(user: &str, address: SocketAddr) -> Self {
        let address = SocketAddr::new(address.ip().to_canonical(), address.port());
        Self { user: user.into(), address, certificate: None }
    }

    pub fn failed_login(&self, cause: &str) {
        if LOGINS.admits(self) {
            let (user, client, certificate) = self.fields();
            warn!(target: "audit", user, %client, certificate, cause, "a login failed");
        }
    }

    /// `object` is the command, key or channel that it may not use. Never give a value.
    pub fn denied(&self, command: &str, reason: &str, context: &str, object: &[u8]) {
        if DENIALS.admits(self) {
            let ((user, client, certificate), object) =
                (self.fields(), &*shown(object, OBJECT_BYTES));
            warn!(
                target: "audit",
                user, %client, certificate, command, reason, context, object, "a command was denied"
            );
        }
    }

    /// `action` must hold no password or value.
    pub fn acted(&self, action: &str) {
        if ACTIONS.admits(self) {
            let ((user, client, certificate), action) =
                (self.fields(), &*shown(action.as_bytes(), ACTION_BYTES));
            info!(target: "audit", user, %client, certificate, action, "an admin action");
        }
    }

    /// For a sweeping change that needs no admin, and so must not use up the admins' lines.
    pub fn changed(&self, action: &str) {
        if CHANGES.admits(self) {
            let (user, client, certificate) = self.fields();
            let action = &*shown(action.as_bytes(), OBJECT_BYTES);
            info!(target: "audit", user, %client, certificate, action, "a client's change");
        }
    }

    /// A field that is a `&str` is quoted and escaped, so it cannot end a line or pose as another.
    fn fields(&self) -> (&str, SocketAddr, Option<&str>) {
        (&self.user, self.address, self.certificate.as_deref())
    }
}

/// Logs the counts of what has been left out, without waiting for their period to end.
pub fn flush() {
    [&LOGINS, &DENIALS, &CHANGES, &ACTIONS].into_iter().for_each(Limiter::flush);
}

fn shown(text: &[u8], limit: usize) -> String {
    String::from_utf8_lossy(&text[..text.len().min(limit)]).into()
}

type Sender = (String, IpAddr);

struct Limiter {
    kind: &'static str,
    period: Mutex<Period>,
}

struct Period {
    max_lines: u64,
    /// So that one noisy client does not hide the others.
    max_lines_each: u64,
    ends: Option<Instant>,
    lines: BTreeMap<Sender, u64>,
    total_lines: u64,
    /// `None` stands for all past [`MAX_SENDERS`].
    left_out: BTreeMap<Option<Sender>, u64>,
}

impl Limiter {
    const fn new(kind: &'static str, max_lines: u64, max_lines_each: u64) -> Self {
        Self { kind, period: Mutex::new(Period::new(max_lines, max_lines_each)) }
    }

    fn admits(&'static self, actor: &Actor) -> bool {
        let mut period = self.lock();
        let is_first = period.left_out.is_empty();
        let is_admitted = period.admits((actor.user.clone(), actor.address.ip()), Instant::now());
        drop(period);
        if !is_admitted && is_first {
            // The count must come even if nothing more happens.
            let report = || {
                std::thread::sleep(PERIOD);
                self.flush();
            };
            if std::thread::Builder::new().name("audit".into()).spawn(report).is_err() {
                self.flush();
            }
        }
        is_admitted
    }

    fn flush(&self) {
        let left_out = std::mem::take(&mut self.lock().left_out);
        for (sender, count) in left_out {
            let (user, host) = sender.unzip();
            let (user, host, kind) =
                (user.as_deref(), host.map(tracing::field::display), self.kind);
            warn!(target: "audit", user, host, kind, count, "lines were left out");
        }
    }

    fn lock(&self) -> MutexGuard<'_, Period> {
        self.period.lock().expect("a panic aborts")
    }
}

impl Period {
    const fn new(max_lines: u64, max_lines_each: u64) -> Self {
        let lines = BTreeMap::new();
        let left_out = BTreeMap::new();
        Self { max_lines, max_lines_each, ends: None, lines, total_lines: 0, left_out }
    }

    fn admits(&mut self, sender: Sender, now: Instant) -> bool {
        if self.ends.is_none_or(|end| now >= end) {
            (self.ends, self.total_lines) = (Some(now + PERIOD), 0);
            self.lines.clear();
        }
        let own_lines = self.lines.get(&sender).copied().unwrap_or(0);
        if self.total_lines < self.max_lines && own_lines < self.max_lines_each {
            self.total_lines += 1;
            self.lines.insert(sender, own_lines + 1);
            return true;
        }
        let sender = Some(sender);
        let has_place = self.left_out.len() < MAX_SENDERS || self.left_out.contains_key(&sender);
        *self.left_out.entry(sender.filter(|_| has_place)).or_default() += 1;
        false
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    fn host(number: u32) -> Sender {
        ("default".into(), Ipv4Addr::from(number).into())
    }

    #[test]
    fn a_noisy_sender_hides_no_other_and_is_heard_again_in_the_next_period() {
        let (mut period, now) = (Period::new(200, 20), Instant::now());
        assert_eq!((0..1000).filter(|_| period.admits(host(1), now)).count(), 20);
        assert!(period.admits(host(2), now));
        assert!(period.admits(host(1), now + PERIOD));
        assert_eq!(period.left_out, [(Some(host(1)), 980)].into());
    }

    #[test]
    fn a_crowd_is_counted_in_bounded_memory() {
        let (mut period, now) = (Period::new(200, 20), Instant::now());
        assert_eq!((0..10_000).filter(|&it| period.admits(host(it), now)).count(), 200);
        assert_eq!((period.lines.len(), period.left_out.len()), (200, MAX_SENDERS + 1));
        assert_eq!(period.left_out.values().sum::<u64>(), 9800);
    }
}
