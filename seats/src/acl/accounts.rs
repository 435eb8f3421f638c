//! This node's copy of the users, which follows the map.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use braidstream_cluster::{UserRecord, Users};
use parking_lot::RwLock;

use super::{Permissions, User};
use crate::functions;

#[derive(Default)]
pub struct Accounts(RwLock<Directory>);

#[derive(Default)]
struct Directory {
    /// Not until the node has a map.
    is_known: bool,
    by_name: BTreeMap<String, (UserRecord, Arc<Account>)>,
}

/// A user from its creation to its deletion. All that acts for the user holds this, and so sees a
/// change of its rules at once.
pub struct Account {
    pub name: String,
    /// See [`UserRecord::created`].
    pub created: u64,
    /// `None` once it is deleted.
    grant: RwLock<Option<Arc<Grant>>>,
}

/// One version of a user's rules.
pub struct Grant {
    pub name: String,
    pub user: User,
    permissions: Vec<u8>,
    is_outdated: AtomicBool,
}

impl Accounts {
    pub fn follow(&self, users: &Users) {
        let mut directory = self.0.write();
        directory.is_known = true;
        directory.by_name.retain(|name, (old, account)| {
            let remains = users.by_name.get(name).is_some_and(|new| new.created == old.created);
            if !remains {
                account.replace(None);
            }
            remains
        });
        for (name, record) in users.by_name.iter().filter(|it| !functions::is_record(it.0)) {
            let account = match directory.by_name.get(name) {
                Some((old, _)) if old == record => continue,
                Some((_, account)) => account.clone(),
                None => Arc::new(Account {
                    name: name.clone(),
                    created: record.created,
                    grant: RwLock::default(),
                }),
            };
            account.replace(Some(Arc::new(Grant::of_record(name, record))));
            directory.by_name.insert(name.clone(), (record.clone(), account));
        }
    }

    pub fn are_known(&self) -> bool {
        self.0.read().is_known
    }

    pub fn find(&self, name: &[u8]) -> Option<Arc<Account>> {
        self.0.read().by_name.get(str::from_utf8(name).ok()?).map(|(_, account)| account.clone())
    }

    pub fn grants(&self) -> Vec<Arc<Grant>> {
        self.0.read().by_name.values().filter_map(|(_, account)| account.grant()).collect()
    }
}

impl Account {
    pub fn grant(&self) -> Option<Arc<Grant>> {
        self.grant.read().clone()
    }

    /// Whether the user still exists, and its permissions of this moment pass `test`.
    pub fn may(&self, test: impl FnOnce(Permissions) -> bool) -> bool {
        self.grant().is_some_and(|grant| test(grant.permissions()))
    }

    fn replace(&self, grant: Option<Arc<Grant>>) {
        if let Some(old) = std::mem::replace(&mut *self.grant.write(), grant) {
            old.is_outdated.store(true, Ordering::Release);
        }
    }
}

impl Grant {
    pub fn new(name: &str, user: User) -> Self {
        let permissions = Permissions::encode(&user);
        Self { name: name.into(), user, permissions, is_outdated: AtomicBool::new(false) }
    }

    pub fn of_record(name: &str, record: &UserRecord) -> Self {
        let user = User::default().with_rules(&record.rules).unwrap_or_else(|problem| {
            tracing::error!(name, problem, "a user's rules are unreadable, so it may do nothing");
            User::default()
        });
        Self::new(name, user)
    }

    pub fn permissions(&self) -> Permissions<'_> {
        Permissions(&self.permissions)
    }

    /// Lets a connection keep its grant, and take no lock for a request.
    pub fn is_outdated(&self) -> bool {
        self.is_outdated.load(Ordering::Acquire)
    }
}
