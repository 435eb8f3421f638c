//! The users and the libraries together are the rules, by which a port admits requests (rule U2).
//!
//! A port's rules may be old. So a program that rests on them is stamped with their name, and its table
//! compares that with the rules that most members have. If they differ, it admits the program anew.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Weak};

use braidstream_cluster::Users;
use braidstream_node::ClusterVersion;
use parking_lot::Mutex;

use crate::acl::Grant;
use crate::commands::{ARE_CURRENT, Stamp, encode};
use crate::functions::Loaded;

/// A digest of the rules. A recovery or old data folders can take their revision back.
pub(crate) type Name = u64;
/// No rules have this name.
pub(crate) const UNSURE: Name = 0;

/// Hashing megabytes takes a while, so the tables use what their port has just worked out.
static LAST_NAMED: Mutex<(Weak<Users>, Name)> = Mutex::new((Weak::new(), UNSURE));

fn name_of(users: &Arc<Users>) -> Name {
    if let (last, name) = &*LAST_NAMED.lock()
        && last.as_ptr() == Arc::as_ptr(users)
    {
        return *name;
    }
    let bytes = postcard::to_io(&**users, Vec::new()).expect("it has no part that can fail");
    let digest = sha1_smol::Sha1::from(bytes).digest().bytes();
    let name = Name::from_le_bytes(*digest.first_chunk().expect("it is longer")) | 1;
    *LAST_NAMED.lock() = (Arc::downgrade(users), name);
    name
}

/// Which rules a port has.
#[derive(Default)]
pub(crate) struct PortRules {
    name: AtomicU64,
    revision: AtomicU64,
    are_stamped: AtomicBool,
}

impl PortRules {
    /// Has `take` give new rules to the port. Only one thread may call it.
    pub fn follow(&self, users: &Arc<Users>, cluster_version: u32, take: impl FnOnce()) {
        self.are_stamped.store(cluster_version >= Users::FIRST_VERSION_WITH_EDITS, SeqCst);
        let name = name_of(users);
        if name != self.name() {
            self.name.store(UNSURE, SeqCst);
            take();
            self.revision.store(users.revision, SeqCst);
            self.name.store(name, SeqCst);
        }
    }

    /// A request was admitted by these rules if this is the same before and afterwards.
    #[inline]
    pub fn name(&self) -> Name {
        self.name.load(SeqCst)
    }

    pub fn revision(&self) -> u64 {
        self.revision.load(SeqCst)
    }

    /// Whether every node can read a stamp.
    #[inline]
    pub fn are_stamped(&self) -> bool {
        self.are_stamped.load(SeqCst)
    }

    /// Writes a program that asks whether most members have these rules, and returns their name.
    pub fn put_question(&self, program: &mut Vec<u8>) -> Name {
        let rules = self.name();
        encode::reply(ARE_CURRENT, program);
        if self.are_stamped() {
            Stamp { rules, user: &[], created: 0, requires_watch: false }.put(program);
        }
        rules
    }

    /// Whether a table has found the rules of that question current, and the port still has them.
    pub fn are_confirmed(&self, asked: Name, answer: &[u8]) -> bool {
        answer == ARE_CURRENT && self.name() == asked
    }
}

/// A node's rules, as one of its table threads has them. It parses only what a recheck needs.
pub(crate) struct TableRules {
    pub users: Arc<Users>,
    pub name: Name,
    grants: BTreeMap<String, Arc<Grant>>,
    functions: OnceCell<Loaded>,
}

impl TableRules {
    /// Replaces those that are `kept` if the node has others.
    #[inline]
    pub fn latest<'a>(kept: &'a mut Option<Self>, node: &ClusterVersion) -> &'a mut Self {
        kept.take_if(|it| it.users.revision != node.users_revision());
        kept.get_or_insert_with(|| Self::new(node.users()))
    }

    #[cold]
    pub fn new(users: Arc<Users>) -> Self {
        Self { name: name_of(&users), users, grants: BTreeMap::new(), functions: OnceCell::new() }
    }

    /// `None` if that user has been deleted.
    pub fn grant(&mut self, name: &str, created: u64) -> Option<Arc<Grant>> {
        let record = self.users.by_name.get(name).filter(|it| it.created == created)?;
        let parse = || Arc::new(Grant::of_record(name, record));
        Some(self.grants.entry(name.into()).or_insert_with(parse).clone())
    }

    pub fn functions(&self) -> &Loaded {
        self.functions.get_or_init(|| Loaded::of(&self.users))
    }
}
