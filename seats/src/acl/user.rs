//! A user, and the rules of `ACL SETUSER` that edit it.

use std::ops::RangeInclusive;
use std::time::Duration;

use braidstream_config::DefaultWatchMode;
use sha2::{Digest, Sha256};
use subtle::ConstantTimeEq;

use super::selector::{RuleError, SYNTAX, Selector};
use crate::commands::DEFAULT_SCRIPT_TIME;

/// One user's rules. Each of its requests is matched against them, and each script carries them.
const MAX_RULES_BYTES: usize = 16 << 10;
/// With more, a script that never ends would outlast its node's time for an answer.
const SCRIPT_TIMES: RangeInclusive<Duration> = DEFAULT_SCRIPT_TIME..=Duration::from_secs(1);
const BAD_SCRIPT_TIME: RuleError = "The time is from 50 to 1000 milliseconds";
const BAD_HASH: RuleError = "A password's hash must be 64 hexadecimal digits, in lower case";
const NO_SUCH_PASSWORD: RuleError = "The user has no such password";

#[derive(Clone, Copy, Default, PartialEq, Eq, strum::Display, strum::EnumString)]
#[strum(serialize_all = "lowercase")]
pub enum WatchMode {
    /// Nothing can be watched, so no watch can be lost.
    #[default]
    Refused,
    /// A transaction may write only keys that its connection watches.
    Required,
    /// As on Valkey: a transaction whose watch was lost runs without it.
    Unguarded,
}

impl WatchMode {
    /// The one key that may be watched even in the mode `Refused`, if these are that.
    ///
    /// Celery keeps the jobs that it has taken in a hash whose name ends so. It first watches that as a
    /// worker stops, to put them back, and a refusal would strand them. A lost watch only repeats a job.
    pub fn taken_jobs<'a>(mut keys: impl Iterator<Item = &'a [u8]>) -> Option<&'a [u8]> {
        keys.next().filter(|key| key.ends_with(b"unacked") && keys.next().is_none())
    }
}

impl From<DefaultWatchMode> for WatchMode {
    fn from(mode: DefaultWatchMode) -> Self {
        match mode {
            DefaultWatchMode::Refused => Self::Refused,
            DefaultWatchMode::Unguarded => Self::Unguarded,
        }
    }
}

/// The default is a new user, who cannot log in and may do nothing.
#[derive(Clone, Default)]
pub struct User {
    is_on: bool,
    takes_any_password: bool,
    /// A client's certificate with its name logs in as it.
    takes_certificate: bool,
    /// Its commands need no admin password. `+@all` does not imply it, since applications have that.
    pub is_admin: bool,
    /// SHA-256, in hexadecimal.
    pub password_hashes: Vec<String>,
    pub watch_mode: WatchMode,
    /// The CPU time of one request's scripts, if it is not the default.
    pub script_time: Option<Duration>,
    pub root: Selector,
    /// Those that were given in parentheses.
    pub selectors: Vec<Selector>,
}

impl User {
    /// The user after these rules. A selector may be one word, or several.
    pub fn with_rules(mut self, rules: &[String]) -> Result<Self, String> {
        check_size(rules)?;
        let mut words = rules.iter();
        while let Some(first) = words.next() {
            let mut rule = first.clone();
            while rule.starts_with('(') && !rule.ends_with(')') {
                let unmatched =
                    || format!("Unmatched parenthesis in acl selector starting at '{first}'.");
                rule.extend([" ", words.next().ok_or_else(unmatched)?]);
            }
            self.apply(&rule).map_err(|problem| {
                // An error may end up in a client's log.
                let shown = if rule.starts_with(['<', '#', '!']) { &rule[..1] } else { &rule };
                format!("Error in ACL SETUSER modifier '{shown}': {problem}")
            })?;
        }
        check_size(&self.rules())?;
        Ok(self)
    }

    fn apply(&mut self, rule: &str) -> Result<(), RuleError> {
        let lower = rule.to_ascii_lowercase();
        if let Some(mode) = lower.strip_prefix("watch=") {
            self.watch_mode = mode.parse().or(Err("The mode is refused, required or unguarded"))?;
            return Ok(());
        }
        if let Some(millis) = lower.strip_prefix("script-time=") {
            let time = millis.parse().map(Duration::from_millis).ok();
            let time = time.filter(|it| SCRIPT_TIMES.contains(it)).ok_or(BAD_SCRIPT_TIME)?;
            self.script_time = Some(time).filter(|it| *it != DEFAULT_SCRIPT_TIME);
            return Ok(());
        }
        match lower.as_str() {
            "on" | "off" => self.is_on = lower == "on",
            "nopass" | "resetpass" => {
                self.takes_any_password = lower == "nopass";
                self.password_hashes.clear();
            }
            "role=admin" | "role=client" => self.is_admin = lower == "role=admin",
            "certificate=on" | "certificate=off" => self.takes_certificate = lower.ends_with("on"),
            "clearselectors" => self.selectors.clear(),
            "reset" => *self = Self::default(),
            // Valkey lists one for every user. They concern `RESTORE`, which this store lacks.
            "sanitize-payload" | "skip-sanitize-payload" => {}
            _ => match rule.split_at_checked(1).ok_or(SYNTAX)? {
                (">", password) => self.add_password(hash(password.as_bytes())),
                ("#", hash) => self.add_password(checked_hash(hash)?.into()),
                ("<", password) => self.remove_password(&hash(password.as_bytes()))?,
                ("!", hash) => self.remove_password(checked_hash(hash)?)?,
                ("(", rest) => {
                    let mut selector = Selector::default();
                    let mut rules = rest.strip_suffix(')').ok_or(SYNTAX)?.split_ascii_whitespace();
                    rules.try_for_each(|rule| selector.apply(rule))?;
                    self.selectors.push(selector);
                }
                _ => self.root.apply(rule)?,
            },
        }
        Ok(())
    }

    fn add_password(&mut self, hash: String) {
        self.takes_any_password = false;
        if !self.password_hashes.contains(&hash) {
            self.password_hashes.push(hash);
        }
    }

    fn remove_password(&mut self, hash: &str) -> Result<(), RuleError> {
        let at = self.password_hashes.iter().position(|it| it == hash).ok_or(NO_SUCH_PASSWORD)?;
        self.password_hashes.remove(at);
        Ok(())
    }

    pub fn accepts(&self, password: &[u8]) -> bool {
        let given = hash(password);
        let is_given = |it: &String| it.as_bytes().ct_eq(given.as_bytes()).into();
        self.is_on && (self.takes_any_password || self.password_hashes.iter().any(is_given))
    }

    pub fn accepts_certificate(&self) -> bool {
        self.is_on && self.takes_certificate
    }

    /// Whether it lets in everybody that `old` did.
    pub fn keeps_logins_of(&self, old: &Self) -> bool {
        let keeps_passwords = !old.takes_any_password
            && old.password_hashes.iter().all(|it| self.password_hashes.contains(it));
        self.is_on
            && (self.takes_any_password || keeps_passwords)
            && self.takes_certificate >= old.takes_certificate
    }

    pub fn flags(&self) -> Vec<String> {
        let mut flags = vec![if self.is_on { "on" } else { "off" }.to_owned()];
        flags.extend(self.takes_any_password.then(|| "nopass".into()));
        flags.extend(self.takes_certificate.then(|| "certificate=on".into()));
        flags.extend(self.is_admin.then(|| "role=admin".into()));
        if self.watch_mode != WatchMode::default() {
            flags.push(format!("watch={}", self.watch_mode));
        }
        flags.extend(self.script_time.map(|it| format!("script-time={}", it.as_millis())));
        flags
    }

    /// The rules that make it from a new user. This is what the map stores.
    pub fn rules(&self) -> Vec<String> {
        let mut rules = self.flags();
        rules.extend(self.password_hashes.iter().map(|hash| format!("#{hash}")));
        rules.extend(self.root.rules());
        rules.extend(self.selectors.iter().map(|it| format!("({})", it.rules().join(" "))));
        rules
    }
}

fn check_size(rules: &[String]) -> Result<(), String> {
    match rules.iter().map(|rule| rule.len() + 1).sum() {
        0..=MAX_RULES_BYTES => Ok(()),
        _ => Err(format!("a user's rules may take {MAX_RULES_BYTES} bytes at most")),
    }
}

fn hash(password: &[u8]) -> String {
    format!("{:x}", Sha256::digest(password))
}

fn checked_hash(hash: &str) -> Result<&str, RuleError> {
    let is_hex = hash.bytes().all(|digit| matches!(digit, b'0'..=b'9' | b'a'..=b'f'));
    if is_hex && hash.len() == 2 * Sha256::output_size() { Ok(hash) } else { Err(BAD_HASH) }
}
