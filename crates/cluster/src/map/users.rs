//! The users of the client port. The map keeps their rules, and the application gives those a meaning.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::Map;
use crate::CommandError;

/// For all users, and again for all libraries. Every node holds them, and so does each Raft snapshot.
pub const MAX_USERS_BYTES: usize = 1 << 20;
/// Quotes, tabs and line breaks take two bytes in JSON, and code may be full of them.
const MAX_ESCAPED_LIBRARIES_BYTES: usize = MAX_USERS_BYTES * 5 / 2;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Users {
    /// The version of the map that last changed them.
    pub revision: u64,
    pub by_name: BTreeMap<String, UserRecord>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UserRecord {
    /// The version of the map that added it, which tells it from a deleted user of the same name.
    pub created: u64,
    pub rules: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UserChanges {
    /// The [`Users::revision`] that they were worked out from.
    pub revision: u64,
    /// `None` deletes the user.
    pub rules: BTreeMap<String, Option<Vec<String>>>,
}

impl Users {
    /// Before it, users and libraries share their room, and the map takes an edit whatever its site's role.
    pub const FIRST_VERSION_WITH_EDITS: u32 = 4;
    /// A record with such a name is a library of code. No user's name has a space.
    pub const LIBRARY_PREFIX: &str = "library ";

    /// Sets or deletes records, unless the users or the libraries would outgrow their room.
    pub fn edited(&self, changes: &UserChanges, revision: u64) -> Result<Self, CommandError> {
        let users = self.with(changes, revision);
        // 0.8.0 may have left more, which can still be cut down.
        let fits = |libraries, room: usize| {
            users.escaped_len(libraries) <= room.max(self.escaped_len(libraries))
        };
        let fit = fits(false, MAX_USERS_BYTES)
            && fits(true, MAX_ESCAPED_LIBRARIES_BYTES)
            && byte_len(users.records(true)) <= MAX_USERS_BYTES;
        fit.then_some(users).ok_or(CommandError::UsersTooLarge)
    }

    /// Those of the libraries, or else of the users.
    fn records(&self, libraries: bool) -> impl Iterator<Item = (&String, &Vec<String>)> {
        let records = self.by_name.iter().map(|(name, record)| (name, &record.rules));
        records.filter(move |it| it.0.starts_with(Self::LIBRARY_PREFIX) == libraries)
    }

    /// About what those take in JSON. One request takes them to a standby.
    fn escaped_len(&self, libraries: bool) -> usize {
        let escaped = |byte| match byte {
            b'"' | b'\\' | b'\t' | b'\n' | b'\r' => 2,
            ..b' ' => 6,
            _ => 1,
        };
        let words = self.records(libraries).flat_map(|(name, rules)| rules.iter().chain([name]));
        words.map(|word| "\"\",".len() + word.bytes().map(escaped).sum::<usize>()).sum()
    }

    fn with(&self, changes: &UserChanges, revision: u64) -> Self {
        let mut by_name = self.by_name.clone();
        for (name, rules) in changes.rules.clone() {
            let created = by_name.remove(&name).map_or(revision, |old| old.created);
            by_name.extend(rules.map(|rules| (name, UserRecord { created, rules })));
        }
        Self { revision, by_name }
    }
}

fn byte_len<'a>(records: impl Iterator<Item = (&'a String, &'a Vec<String>)>) -> usize {
    records.flat_map(|(name, rules)| rules.iter().chain([name])).map(String::len).sum()
}

impl UserChanges {
    /// Drops what cannot fit in any map, and leaves the effect as it was. 0.8.0 logged changes of
    /// any size, which no message could then carry.
    pub fn shrink(&mut self) {
        let written = self.rules.iter().filter_map(|(name, rules)| Some((name, rules.as_ref()?)));
        if byte_len(written) > 2 * MAX_USERS_BYTES {
            // No map has this revision, so they are still refused.
            *self = Self { revision: u64::MAX, rules: BTreeMap::new() };
        }
        self.rules.retain(|name, rules| rules.is_some() || name.len() <= MAX_USERS_BYTES);
    }
}

impl Map {
    pub fn users(&self) -> &Arc<Users> {
        &self.users
    }

    /// The map for those who may not see the hashes of passwords.
    pub fn without_users(&self) -> Self {
        Self { users: Arc::default(), ..self.clone() }
    }

    /// Whether every member orders edits of the users, and tells its peers of each.
    pub fn knows_edits(&self) -> bool {
        self.cluster_version >= Users::FIRST_VERSION_WITH_EDITS
    }

    pub(super) fn set_users(&mut self, changes: &UserChanges) -> Result<(), CommandError> {
        if changes.revision != self.users.revision {
            return Err(CommandError::Stale);
        }
        if !self.knows_edits() {
            let users = self.users.with(changes, self.version + 1);
            if byte_len(users.by_name.iter().map(|it| (it.0, &it.1.rules))) > MAX_USERS_BYTES {
                return Err(CommandError::UsersTooLarge);
            }
            self.users = Arc::new(users);
        } else if !self.site.is_selling() {
            return Err(CommandError::NotSelling);
        } else if !changes.rules.is_empty() {
            self.users = Arc::new(self.users.edited(changes, self.version + 1)?);
        }
        Ok(())
    }
}
