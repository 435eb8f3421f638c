//! Decides whether a user may run a request.
//!
//! Permissions are flat bytes, so that a script can take them to its table thread in its program.
//!
//! ```text
//! permissions := selector+
//! selector    := bytes(a bit for each entry of the catalog) bytes(keys) bytes(channels)
//! keys        := (rights bytes(pattern))*
//! channels    := bytes(pattern)*
//! ```

use std::iter::from_fn;

use braidstream_replication::codec::{Reader, put_bytes};

use super::Selector;
use super::catalog::{self, Entry, Needs, READ, Rights};
use crate::commands::{CommandInfo, glob};
use crate::pubsub::Kind;
use crate::resp::Args;

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Permissions<'a>(pub &'a [u8]);

/// Of several selectors' denials, the client is told the greatest. A number is the position of the
/// key or channel among the request's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Denial<'a> {
    Command(&'static str),
    EveryKey(&'static str),
    Key(usize, &'a [u8]),
    Channel(usize, &'a [u8]),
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
            Self::Key(..) => "No permissions to access a key".into(),
            Self::Channel(..) => "No permissions to access a channel".into(),
        }
    }
}

impl<'a> Permissions<'a> {
    pub(super) fn encode<'s>(selectors: impl Iterator<Item = &'s Selector>) -> Vec<u8> {
        let mut out = Vec::new();
        for selector in selectors {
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
        }
        out
    }

    /// One selector must allow the whole request. `args` starts with the command's name.
    pub fn check<'r>(self, info: &CommandInfo, args: Args<'r>) -> Result<(), Denial<'r>> {
        if info.flags.contains(&"no_auth") {
            return Ok(());
        }
        let entry = catalog::find(info.name, args).ok_or(Denial::Command(info.name))?;
        let mut greatest = Denial::Command(entry.name);
        for selector in self.selectors() {
            match selector.check(entry, info, args) {
                Ok(()) => return Ok(()),
                Err(denial) => greatest = greatest.max(denial),
            }
        }
        Err(greatest)
    }

    /// Whether a scan or an event may show this key.
    pub fn may_read(self, key: &[u8]) -> bool {
        self.selectors().any(|selector| selector.has_key(key, READ))
    }

    pub fn may_subscribe(self, kind: Kind, name: &[u8]) -> bool {
        self.selectors().any(|selector| selector.has_channel(name, kind == Kind::Pattern))
    }

    fn selectors(self) -> impl Iterator<Item = FlatSelector<'a>> {
        let mut reader = Reader(self.0);
        let mut part = move || reader.bytes().ok();
        from_fn(move || Some(FlatSelector { commands: part()?, keys: part()?, channels: part()? }))
    }
}

struct FlatSelector<'a> {
    commands: &'a [u8],
    keys: &'a [u8],
    channels: &'a [u8],
}

impl FlatSelector<'_> {
    fn check<'r>(
        &self,
        entry: &Entry,
        info: &CommandInfo,
        args: Args<'r>,
    ) -> Result<(), Denial<'r>> {
        if self.commands.get(entry.index / 8).is_none_or(|it| it & 1 << (entry.index % 8) == 0) {
            return Err(Denial::Command(entry.name));
        }
        let denied_key = |first, others| {
            // A request whose keys cannot be found is refused for that before it runs.
            let mut keys = info.keys(args).into_iter().flatten().enumerate();
            let denied =
                keys.find(|&(at, key)| !self.has_key(key, if at == 0 { first } else { others }));
            denied.map(|(at, key)| Denial::Key(at, key))
        };
        let denied_channel = |names: Args<'r>, is_pattern| {
            let denied = names.iter().enumerate().find(|(_, it)| !self.has_channel(it, is_pattern));
            denied.map(|(at, name)| Denial::Channel(at, name))
        };
        let denial = match entry.needs {
            Needs::Nothing => None,
            Needs::Keys(first, others) => denied_key(first, others),
            Needs::KeysByOptions(rights) => denied_key(rights(args), catalog::BOTH),
            Needs::EveryKey(rights) if self.key_patterns(rights).any(|it| it == b"*") => None,
            Needs::EveryKey(_) => Some(Denial::EveryKey(entry.name)),
            Needs::Channel => denied_channel(args.skip(1).take(1), false),
            Needs::Channels => denied_channel(args.skip(1), false),
            Needs::ChannelPatterns => denied_channel(args.skip(1), true),
        };
        denial.map_or(Ok(()), Err)
    }

    fn has_key(&self, key: &[u8], rights: Rights) -> bool {
        self.key_patterns(rights).any(|pattern| glob::is_match(pattern, key))
    }

    /// The key patterns that give all of `rights`.
    fn key_patterns(&self, rights: Rights) -> impl Iterator<Item = &[u8]> {
        let mut reader = Reader(self.keys);
        from_fn(move || reader.byte().ok().zip(reader.bytes().ok()))
            .filter_map(move |(given, pattern)| (given & rights == rights).then_some(pattern))
    }

    /// A subscriber's pattern could match more than the rule that matches it, so it must equal one.
    fn has_channel(&self, name: &[u8], is_pattern: bool) -> bool {
        let mut reader = Reader(self.channels);
        from_fn(|| reader.bytes().ok()).any(|allowed| match is_pattern {
            true => allowed == name || allowed == b"*",
            false => glob::is_match(allowed, name),
        })
    }
}
