//! Which servers hold the source's keys, and what they say of themselves.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use anyhow::{Context, Result, ensure};
use braidstream_config::Address;
use braidstream_seats::Database;
use braidstream_seats::resp::{SLOT_COUNT, slot_ranges};
use braidstream_seats::table::Kind;

use crate::valkey::Info;
use crate::valkey::Login;
use crate::valkey::Server;
use crate::valkey::writes;

const ONE_SERVER: &str = "give --from an address of one primary, with no balancer before it";

pub struct Source {
    /// In the order of their addresses.
    pub primaries: Vec<Primary>,
    /// Each slot's primary. Empty for a single server.
    owners: Vec<String>,
}

pub struct Primary {
    pub address: Address,
    pub is_in_cluster: bool,
    /// `PEXPIRETIME` came with Redis 7.
    pub tells_expiry_times: bool,
    /// `SPEXPIRETIME` came with Redis 8.12.
    can_expire_members: bool,
    pub info: Info,
}

impl Source {
    pub fn survey(login: &Login) -> Result<Self> {
        let mut seed = Server::connect(login, &login.seed)?;
        if seed.info("cluster")?.get("cluster_enabled") != Some("1") {
            return Ok(Self { primaries: vec![Primary::survey(seed, &[])?], owners: Vec::new() });
        }
        let ranges = slot_ranges(&seed.call(&[b"CLUSTER", b"SLOTS"])?, &login.seed.to_string());
        let mut owners = vec![String::new(); SLOT_COUNT];
        for range in ranges.ok_or_else(|| seed.malformed())? {
            owners[range.slots].fill(range.active);
        }
        let unserved = owners.iter().filter(|owner| owner.is_empty()).count();
        ensure!(unserved == 0, "no server of the source has {unserved} of its slots");
        let primaries = BTreeSet::from_iter(&owners).into_iter().map(|address| {
            let server = Server::connect(login, &address.parse().map_err(anyhow::Error::msg)?)?;
            let slots = (0..SLOT_COUNT).filter(|&slot| owners[slot] == *address);
            Primary::survey(server, &Vec::from_iter(slots))
        });
        Ok(Self { primaries: primaries.collect::<Result<_>>()?, owners })
    }

    /// Number 0, and those that have keys.
    pub fn databases(&self) -> impl Iterator<Item = Database> {
        let has_keys = |database| self.primaries.iter().any(|it| it.count_in(database, "keys") > 0);
        Database::all().filter(move |&database| database.is_zero() || has_keys(database))
    }

    /// A scan is no snapshot, so it is exact only if the source has stood still. `listed` is how many
    /// keys it found on each primary. Without them, the source may have taken writes.
    pub fn ensure_unchanged(&self, login: &Login, listed: Option<&[u64]>) -> Result<()> {
        let after = Self::survey(login)?;
        ensure!(self.owners == after.owners, "the source's slots changed hands meanwhile");
        for (index, (before, after)) in self.primaries.iter().zip(&after.primaries).enumerate() {
            let verdict = before.compare(after, listed.map(|listed| listed[index]));
            verdict
                .with_context(|| format!("what was read from {} is in doubt", before.address))?;
        }
        Ok(())
    }
}

impl Primary {
    /// `slots` are those that its cluster lists under its address.
    fn survey(mut server: Server, slots: &[usize]) -> Result<Self> {
        let (address, is_in_cluster) = (server.address.clone(), !slots.is_empty());
        let info = server.info("all")?;
        ensure!(
            info.text("role")? == "master",
            "{address} is a replica, so its keys may be old; import from its primary"
        );
        if is_in_cluster {
            // Only a server's own line shows a slot that is on its way, in brackets.
            let nodes = server.text(&[b"CLUSTER", b"NODES"])?;
            ensure!(
                !(is_streaming_slots(&mut server, &info)?
                    || nodes.contains("->-")
                    || nodes.contains("-<-")),
                "{address} is moving slots; let the source's resharding finish"
            );
            ensure!(
                own_slots(&nodes).ok_or_else(|| server.malformed())? == slots,
                "the server at {address} lacks slots that the source lists there, or has others; \
                 each primary must announce an address of its own"
            );
        }
        // Without a key it fails either way, and says whether the command exists.
        let mut knows = |command: &[u8]| {
            server.error_of(&[command]).map(|it| it.starts_with(b"ERR wrong number"))
        };
        let (tells_expiry_times, can_expire_members) =
            (knows(b"PEXPIRETIME")?, knows(b"SPEXPIRETIME")?);
        Ok(Self { address, is_in_cluster, tells_expiry_times, can_expire_members, info })
    }

    /// A cursor means nothing to another process, even one with the same keys.
    pub fn connect(&self, login: &Login, database: Database) -> Result<Server> {
        let mut server = Server::connect(login, &self.address)?;
        ensure!(
            server.info("server")?.text("run_id")? == self.info.text("run_id")?,
            "{} leads to more than one server, or has restarted; {ONE_SERVER}",
            self.address
        );
        if !database.is_zero() {
            server.call(&[b"SELECT", database.to_string().as_bytes()])?;
        }
        Ok(server)
    }

    /// In databases 0 to 15.
    pub fn keys(&self) -> u64 {
        self.count("keys")
    }

    fn count(&self, part: &str) -> u64 {
        Database::all().map(|database| self.count_in(database, part)).sum()
    }

    fn count_in(&self, database: Database, part: &str) -> u64 {
        self.info.count(&format!("db{database}"), part)
    }

    /// The name of each later database that is in use, and its count of keys.
    pub fn other_databases(&self) -> impl Iterator<Item = (&str, u64)> {
        let others = self.info.names_after("db").filter(|name| name.parse::<Database>().is_err());
        let others = others.map(|name| (name, self.info.count(&format!("db{name}"), "keys")));
        others.filter(|&(_, keys)| keys > 0)
    }

    /// The command that gives the deadlines of a collection's elements, and the word before their
    /// names, if any such element may have one.
    pub fn deadline_question(&self, kind: Kind) -> Option<[&'static [u8]; 2]> {
        let counts = ["keys_with_volatile_items", "subexpiry"];
        match kind {
            _ if counts.iter().all(|it| self.count(it) == 0) => None,
            Kind::Hash => Some([b"HPEXPIRETIME", b"FIELDS"]),
            Kind::Set if self.can_expire_members => Some([b"SPEXPIRETIME", b"MEMBERS"]),
            _ => None,
        }
    }

    fn compare(&self, after: &Self, listed: Option<u64>) -> Result<()> {
        let is_same = |name| anyhow::Ok(self.info.text(name)? == after.info.text(name)?);
        ensure!(is_same("run_id")?, "another server answers there now; {ONE_SERVER}");
        ensure!(is_same("evicted_keys")?, "it evicted keys meanwhile; raise its maxmemory");
        let Some(listed) = listed else { return Ok(()) };
        ensure!(is_same("master_replid")?, "it may have been a replica meanwhile");
        writes::ensure_none(&self.info, &after.info)?;
        // Keys may have expired, and a scan deletes the overdue ones that it meets.
        let (most, least) = (self.keys(), after.keys());
        // A paused server hides them, and goes on counting them.
        let is_paused = after.info.get("paused_actions").is_some_and(|it| it != "none");
        let hidden = if is_paused { after.count("expires") } else { 0 };
        ensure!(
            (least.saturating_sub(hidden)..=most).contains(&listed),
            "it listed {listed} keys, but counted {most} before and {least} after; if it is under \
             CLIENT PAUSE, stop its writes with min-replicas-to-write instead"
        );
        Ok(())
    }
}

/// Whether it takes part in a move of whole slots, which `CLUSTER NODES` does not show.
fn is_streaming_slots(server: &mut Server, info: &Info) -> Result<bool> {
    // Valkey's connection for that takes memory. Redis's may take none, but Redis counts its moves.
    if info.get("mem_cluster_slot_migration_output_buffer").is_none() {
        let streams = ["mem_cluster_slot_export", "mem_cluster_slot_import"];
        return Ok(streams.iter().any(|it| info.get(it).is_some_and(|it| it != "0")));
    }
    let cluster = Info::parse(&server.text(&[b"CLUSTER", b"INFO"])?);
    // After a move, its source still has the keys until it has trimmed them.
    let trims =
        cluster.get("cluster_slot_migration_active_trim_running").is_some_and(|it| it != "0");
    Ok(cluster.number("cluster_slot_migration_active_tasks")? > 0 || trims)
}

/// From the server's own line of `CLUSTER NODES`, in order.
fn own_slots(nodes: &str) -> Option<Vec<usize>> {
    let is_own = |line: &&str| line.split(' ').nth(2).is_some_and(|it| it.contains("myself"));
    let range = |word: &str| -> Option<RangeInclusive<usize>> {
        let (first, last) = word.split_once('-').unwrap_or((word, word));
        Some(first.parse().ok()?..=last.parse().ok().filter(|&last| last < SLOT_COUNT)?)
    };
    let ranges = nodes.lines().find(is_own)?.split_whitespace().skip(8).map(range);
    Some(ranges.collect::<Option<Vec<_>>>()?.into_iter().flatten().collect())
}
