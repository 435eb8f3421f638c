//! Which servers hold the source's keys, and what they say of themselves.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use braidstream_config::Address;
use braidstream_seats::resp::{SLOT_COUNT, slot_ranges};

use super::login::Login;
use super::server::Server;

pub struct Source {
    /// In the order of their addresses.
    pub primaries: Vec<Primary>,
    /// Each slot's primary. Empty for a single server.
    owners: Vec<String>,
}

pub struct Primary {
    pub address: Address,
    pub is_in_cluster: bool,
    /// In database 0.
    pub keys: u64,
    /// The name of each other database that is in use, and its count of keys.
    pub other_databases: Vec<(String, u64)>,
    pub has_expiring_fields: bool,
    /// `PEXPIRETIME` came with Redis 7.
    pub tells_expiry_times: bool,
    unsaved_changes: u64,
}

impl Source {
    pub fn survey(login: &Login) -> Result<Self> {
        let mut seed = Server::connect(login, &login.seed)?;
        if field(&seed.text(&[b"INFO"])?, "cluster_enabled") != Some("1") {
            let primaries = vec![Primary::survey(login, login.seed.clone(), false)?];
            return Ok(Self { primaries, owners: Vec::new() });
        }
        let ranges = slot_ranges(&seed.call(&[b"CLUSTER", b"SLOTS"])?, &login.seed.to_string());
        let mut owners = vec![String::new(); SLOT_COUNT];
        for range in ranges.ok_or_else(|| seed.malformed())? {
            owners[range.slots].fill(range.active);
        }
        let unserved = owners.iter().filter(|owner| owner.is_empty()).count();
        ensure!(unserved == 0, "no server of the source has {unserved} of its slots");
        let primaries = BTreeSet::from_iter(&owners).into_iter().map(|address| {
            Primary::survey(login, address.parse().map_err(anyhow::Error::msg)?, true)
        });
        Ok(Self { primaries: primaries.collect::<Result<_>>()?, owners })
    }

    pub fn has_same_slots(&self, other: &Self) -> bool {
        self.owners == other.owners
    }

    /// A save sets the count back to 0, so writes just before one go unseen.
    pub fn was_written_since(&self, before: &Self) -> bool {
        let mut pairs = self.primaries.iter().zip(&before.primaries);
        pairs.any(|(now, then)| ![0, then.unsaved_changes].contains(&now.unsaved_changes))
    }
}

impl Primary {
    fn survey(login: &Login, address: Address, is_in_cluster: bool) -> Result<Self> {
        let mut server = Server::connect(login, &address)?;
        let info = server.text(&[b"INFO"])?;
        ensure!(
            field(&info, "master_link_status") != Some("down"),
            "{address} is a replica that has lost its primary, so its keys may be old"
        );
        if is_in_cluster {
            // Only a server's own line shows a slot that is on its way, in brackets.
            let nodes = server.text(&[b"CLUSTER", b"NODES"])?;
            let is_moving = |word: &str| word.contains("->-") || word.contains("-<-");
            ensure!(
                !nodes.split(' ').any(is_moving),
                "{address} is moving slots; let the source's resharding finish"
            );
        }
        // Without a key it fails either way, and says whether the command exists.
        let tells_expiry_times =
            server.error_of(&[b"PEXPIRETIME"])?.starts_with(b"ERR wrong number");
        let databases = info.lines().filter_map(|line| line.strip_prefix("db")?.split_once(':'));
        let others = databases.filter(|&(name, _)| name != "0");
        let others = others.map(|(name, line)| (name.to_owned(), count(line, "keys")));
        let own = field(&info, "db0").unwrap_or_default();
        let unsaved_changes = field(&info, "rdb_changes_since_last_save");
        Ok(Self {
            address,
            is_in_cluster,
            keys: count(own, "keys"),
            other_databases: others.filter(|&(_, keys)| keys > 0).collect(),
            has_expiring_fields: count(own, "keys_with_volatile_items") + count(own, "subexpiry")
                > 0,
            tells_expiry_times,
            unsaved_changes: unsaved_changes.and_then(|it| it.parse().ok()).unwrap_or(0),
        })
    }
}

fn field<'a>(info: &'a str, name: &str) -> Option<&'a str> {
    info.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(':'))
}

/// From a line such as `keys=5,expires=2`.
fn count(line: &str, name: &str) -> u64 {
    let value = line.split(',').find_map(|pair| pair.strip_prefix(name)?.strip_prefix('='));
    value.and_then(|value| value.parse().ok()).unwrap_or(0)
}
