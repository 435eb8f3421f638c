//! The users of the client port. The map keeps their rules, and the application gives those a meaning.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::Map;
use crate::CommandError;

/// All users' names and rules together. Every node holds them, and so does each Raft snapshot.
pub const MAX_USERS_BYTES: usize = 1 << 20;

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
    fn byte_len(&self) -> usize {
        let words = self.by_name.iter().flat_map(|(name, user)| user.rules.iter().chain([name]));
        words.map(String::len).sum()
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

    pub(super) fn set_users(&mut self, changes: &UserChanges) -> Result<(), CommandError> {
        if changes.revision != self.users.revision {
            return Err(CommandError::Stale);
        }
        let mut users = Users { revision: self.version + 1, by_name: self.users.by_name.clone() };
        for (name, rules) in changes.rules.clone() {
            let created = users.by_name.remove(&name).map_or(users.revision, |old| old.created);
            users.by_name.extend(rules.map(|rules| (name, UserRecord { created, rules })));
        }
        if users.byte_len() > MAX_USERS_BYTES {
            return Err(CommandError::UsersTooLarge);
        }
        self.users = Arc::new(users);
        Ok(())
    }
}
