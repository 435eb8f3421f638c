//! Decides whether a user may run a request.
//!
//! Permissions are flat bytes, so that a script can take them to its table thread in its program.
//!
//! ```text
//! permissions := varint(milliseconds for scripts) selector+
//! selector    := bytes(a bit for each entry of the catalog) bytes(keys) bytes(channels) varint(databases)
//! keys        := (rights bytes(pattern))*
//! channels    := bytes(pattern)*
//! ```

use std::iter::from_fn;
use std::time::Duration;

use braidstream_replication::codec::{Reader, put_bytes, put_varint};

use super::User;
use super::catalog::{self, Entry, Needs, READ, Rights};
use super::selector::Databases;
use crate::Database;
use crate::commands::glob::Matcher;
use crate::commands::{CommandInfo, DEFAULT_SCRIPT_TIME};
use crate::pubsub::Kind;
use crate::resp::{Args, parse_integer};

/// For all the patterns of one check, which runs on a port thread. A compared byte counts twice.
const MAX_CHECK_WORK: usize = 16_000_000;

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Permissions<'a>(pub &'a [u8]);

/// Of several selectors' denials, the client is told the greatest. A number is the position of the
/// key or channel among the request's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Denial<'a> {
    Command(&'static str),
    Database,
    EveryKey(&'static str),
    Key(usize, &'a [u8]),
    Channel(usize, &'a [u8]),
    TooMuchWork,
}

impl Denial<'_> {
    /// In Valkey's words, which leave the key or channel out.
    pub fn describe(self, user: &str) -> String {
        match self {
            Self::Command(name) => {
                format!("User {user} has no permissions to run the '{name}' command")
            }
            Self::EveryKey(name) => {
                format!("User {user} needs access to all keys to run the '{name}' command")
            }
            Self::Database => "No permissions to access database".into(),
            Self::Key(..) => "No permissions to access a key".into(),
            Self::Channel(..) => "No permissions to access a channel".into(),
            Self::TooMuchWork => format!(
                "Checking a request may take {} comparisons; name fewer or shorter keys or channels",
                MAX_CHECK_WORK / 2
            ),
        }
    }
}

impl<'a> Permissions<'a> {
    pub(super) fn encode(user: &User) -> Vec<u8> {
        let mut out = Vec::new();
        put_varint(&mut out, user.script_time.unwrap_or(DEFAULT_SCRIPT_TIME).as_millis() as u64);
        for selector in [&user.root].into_iter().chain(&user.selectors) {
            let mut commands = vec![0; catalog::entries().len().div_ceil(8)];
            for entry in catalog::entries().iter().filter(|entry| selector.allows(entry)) {
                commands[entry.index / 8] |= 1 << (entry.index % 8);
            }
            let (mut keys, mut channels) = (Vec::new(), Vec::new());
            for (pattern, rights) in &selector.keys {
                keys.push(*rights);
                put_bytes(&mut keys, pattern.as_bytes());
            }
            selector.channels.iter().for_each(|it| put_bytes(&mut channels, it.as_bytes()));
            [commands, keys, channels].iter().for_each(|part| put_bytes(&mut out, part));
            put_varint(&mut out, selector.databases.0.into());
        }
        out
    }

    /// One selector must allow the whole request. `args` starts with the command's name.
    pub fn check<'r>(
        self,
        info: &CommandInfo,
        args: Args<'r>,
        database: Database,
    ) -> Result<(), Denial<'r>> {
        if info.flags.contains(&"no_auth") {
            return Ok(());
        }
        let entry = catalog::find(info.name, args).ok_or(Denial::Command(info.name))?;
        let mut greatest = Denial::Command(entry.name);
        let mut matcher = Matcher::new(MAX_CHECK_WORK);
        for selector in self.selectors() {
            match selector.check((entry, info), args, database, &mut matcher) {
                Ok(()) => return Ok(()),
                Err(_) if matcher.is_spent => return Err(Denial::TooMuchWork),
                Err(denial) => greatest = greatest.max(denial),
            }
        }
        Err(greatest)
    }

    /// Whether a scan or an event may show this key.
    pub fn may_read(self, database: Database, key: &[u8]) -> bool {
        self.name_checks().may_read(database, key)
    }

    pub fn name_checks(self) -> NameChecks<'a> {
        NameChecks { permissions: self, matcher: Matcher::new(MAX_CHECK_WORK) }
    }

    /// The CPU time of one request's scripts.
    pub fn script_time(self) -> Duration {
        Reader(self.0).varint().map_or(DEFAULT_SCRIPT_TIME, Duration::from_millis)
    }

    fn selectors(self) -> impl Iterator<Item = FlatSelector<'a>> {
        let mut reader = Reader(self.0);
        reader.varint().ok();
        from_fn(move || {
            let mut part = || reader.bytes().ok();
            let (commands, keys, channels) = (part()?, part()?, part()?);
            Some(FlatSelector {
                commands,
                keys,
                channels,
                databases: Databases(reader.narrow().ok()?),
            })
        })
    }
}

/// Checks any number of names, within one limit on work. Past that, it allows none.
pub struct NameChecks<'a> {
    permissions: Permissions<'a>,
    matcher: Matcher,
}

impl NameChecks<'_> {
    pub fn may_read(&mut self, database: Database, key: &[u8]) -> bool {
        let mut selectors = self.permissions.selectors().filter(|it| it.databases.has(database));
        selectors.any(|it| it.key_patterns(READ).any(|it| self.matcher.is_match(it, key)))
    }

    pub fn may_subscribe(&mut self, kind: Kind, name: &[u8]) -> bool {
        let mut selectors = self.permissions.selectors();
        selectors.any(|it| it.has_channel(name, kind == Kind::Pattern, &mut self.matcher))
    }

    pub fn is_spent(&self) -> bool {
        self.matcher.is_spent
    }
}

struct FlatSelector<'a> {
    commands: &'a [u8],
    keys: &'a [u8],
    channels: &'a [u8],
    databases: Databases,
}

impl FlatSelector<'_> {
    fn check<'r>(
        &self,
        (entry, info): (&Entry, &CommandInfo),
        args: Args<'r>,
        database: Database,
        matcher: &mut Matcher,
    ) -> Result<(), Denial<'r>> {
        if self.commands.get(entry.index / 8).is_none_or(|it| it & 1 << (entry.index % 8) == 0) {
            return Err(Denial::Command(entry.name));
        }
        if !self.has_databases_for(entry.needs, args, database) {
            return Err(Denial::Database);
        }
        // A request whose keys cannot be found is refused for that before it runs.
        let keys = || info.keys(args).into_iter().flatten();
        let has_every_key = |rights| self.key_patterns(rights).any(|it| it == b"*");
        let denial = match entry.needs {
            Needs::Nothing | Needs::Listing | Needs::NamedDatabase => None,
            Needs::Keys(first, others) => self.denied_key(keys(), [first, others], matcher),
            Needs::KeysByOptions(rights) => {
                self.denied_key(keys(), [rights(args), catalog::BOTH], matcher)
            }
            Needs::Sorts if catalog::has_key_pattern(args) && !has_every_key(READ) => {
                Some(Denial::EveryKey(entry.name))
            }
            Needs::Sorts => self.denied_key(keys(), [READ, catalog::WRITE], matcher),
            Needs::EveryKey(rights) | Needs::EveryDatabase(rights) if has_every_key(rights) => None,
            Needs::EveryKey(_) | Needs::EveryDatabase(_) => Some(Denial::EveryKey(entry.name)),
            Needs::Channel => self.denied_channel(args.skip(1).take(1), false, matcher),
            Needs::Channels => self.denied_channel(args.skip(1), false, matcher),
            Needs::ChannelPatterns => self.denied_channel(args.skip(1), true, matcher),
        };
        denial.map_or(Ok(()), Err)
    }

    /// Channels belong to no database.
    fn has_databases_for(&self, needs: Needs, args: Args, current: Database) -> bool {
        match needs {
            Needs::Nothing | Needs::Channel | Needs::Channels | Needs::ChannelPatterns => true,
            Needs::Keys(..)
            | Needs::KeysByOptions(_)
            | Needs::Sorts
            | Needs::Listing
            | Needs::EveryKey(_) => self.databases.has(current),
            Needs::NamedDatabase => {
                let named = args.get(1).and_then(parse_integer).and_then(Database::new);
                named.is_none_or(|it| self.databases.has(it))
            }
            Needs::EveryDatabase(_) => self.databases == Databases::ALL,
        }
    }

    fn denied_key<'r>(
        &self,
        keys: impl Iterator<Item = &'r [u8]>,
        [first, others]: [Rights; 2],
        matcher: &mut Matcher,
    ) -> Option<Denial<'r>> {
        // A request's keys share a tag, so the rule that allowed one is tried first for the next.
        let mut likely = None;
        for (at, key) in keys.enumerate() {
            let patterns = self.key_patterns(if at == 0 { first } else { others });
            let found = likely.into_iter().chain(patterns).find(|it| matcher.is_match(it, key));
            if found.is_none() {
                return Some(Denial::Key(at, key));
            }
            // The first key's rule may lack the rights that the others need.
            likely = found.filter(|_| at > 0);
        }
        None
    }

    fn denied_channel<'r>(
        &self,
        names: Args<'r>,
        is_pattern: bool,
        matcher: &mut Matcher,
    ) -> Option<Denial<'r>> {
        let mut names = names.iter().enumerate();
        let (at, name) = names.find(|(_, name)| !self.has_channel(name, is_pattern, matcher))?;
        Some(Denial::Channel(at, name))
    }

    /// The key patterns that give all of `rights`.
    fn key_patterns(&self, rights: Rights) -> impl Iterator<Item = &[u8]> {
        let mut reader = Reader(self.keys);
        from_fn(move || reader.byte().ok().zip(reader.bytes().ok()))
            .filter_map(move |(given, pattern)| (given & rights == rights).then_some(pattern))
    }

    /// A subscriber's pattern could match more than the rule that matches it, so it must equal one.
    fn has_channel(&self, name: &[u8], is_pattern: bool, matcher: &mut Matcher) -> bool {
        let mut reader = Reader(self.channels);
        from_fn(|| reader.bytes().ok()).any(|allowed| match is_pattern {
            true => allowed == name || allowed == b"*",
            false => matcher.is_match(allowed, name),
        })
    }
}
