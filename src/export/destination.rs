//! The Valkey servers that an export fills, and the proof that they have kept all of it.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use braidstream_runtime::admin::Admin;
use braidstream_seats::bulk;
use braidstream_seats::resp::{SLOT_COUNT, key_slot, slot_ranges};

use crate::valkey::{Info, Login, Server, compare_clocks, writes};

pub struct Destination<'a> {
    login: &'a Login,
    /// The address of each slot's primary.
    owners: Vec<String>,
    /// Each primary's, from before the first write.
    infos: BTreeMap<String, Info>,
}

/// How often each command that writes was sent, by its name in `INFO`.
#[derive(Default)]
pub struct Calls(BTreeMap<String, u64>);

impl Calls {
    pub fn add(&mut self, command: &str, count: usize) {
        *self.0.entry(command.into()).or_default() += count as u64;
    }

    pub fn merge(&mut self, other: Self) {
        other.0.into_iter().for_each(|(command, count)| self.add(&command, count as usize));
    }
}

impl<'a> Destination<'a> {
    /// Fails unless it is empty, and has the cluster's time.
    pub fn survey(login: &'a Login, admin: &Admin) -> Result<Self> {
        let owners = owners_by(&mut Server::connect(login, &login.seed)?)?;
        let mut destination = Self { login, owners, infos: BTreeMap::new() };
        destination.infos = destination.look()?;
        for (address, info) in &destination.infos {
            let has_keys = info.names_after("db").any(|it| it.parse::<u32>().is_ok());
            ensure!(!has_keys, "{address} has keys");
            compare_clocks(&mut destination.connect(address)?, admin)?;
        }
        Ok(destination)
    }

    pub fn connect(&self, address: &str) -> Result<Server> {
        Server::connect(self.login, &address.parse().map_err(anyhow::Error::msg)?)
    }

    pub fn owner_of(&self, key: &[u8]) -> &str {
        &self.owners[usize::from(key_slot(key))]
    }

    /// Each library that a primary lacks, with that primary. `FLUSHALL` leaves libraries, so an
    /// earlier run's may be there. None is ever replaced.
    pub fn missing<'l>(&self, libraries: &'l [String]) -> Result<Vec<(&str, &'l str)>> {
        let mut missing = Vec::new();
        for address in self.infos.keys().filter(|_| !libraries.is_empty()) {
            let listing = self.connect(address)?.call(&bulk::LIST_LIBRARIES)?;
            let theirs = bulk::named_libraries_in(&listing)?;
            for code in libraries {
                let name = bulk::library_name(code)?;
                match theirs.get(&name) {
                    None => missing.push((address.as_str(), code.as_str())),
                    Some(same) if same == code.as_bytes() => {}
                    Some(_) => bail!("{address} has another library named {name}; delete it"),
                }
            }
        }
        Ok(missing)
    }

    /// Keys expire, so counting them proves nothing. Instead no server may have dropped one, have
    /// lost its place, or have run a write other than those that were sent.
    pub fn ensure_all_is_kept(&self, Calls(sent): Calls) -> Result<()> {
        let mut run = Calls::default();
        for ((address, before), after) in self.infos.iter().zip(self.look()?.values()) {
            let is_same = |name| before.get(name) == after.get(name);
            ensure!(is_same("run_id"), "{address} has restarted");
            ensure!(is_same("master_replid"), "{address} may have been a replica meanwhile");
            ensure!(is_same("evicted_keys"), "{address} has evicted keys, so raise its maxmemory");
            for (name, calls) in writes::commands(before, after).context(address.clone())? {
                run.add(name, calls as usize);
            }
        }
        let calls = |all: &BTreeMap<String, u64>, name| all.get(name).copied().unwrap_or(0);
        match run.0.keys().chain(sent.keys()).find(|&it| calls(&run.0, it) != calls(&sent, it)) {
            Some(name) => bail!("another client ran {} on Valkey meanwhile", name.to_uppercase()),
            None => Ok(()),
        }
    }

    /// A primary that is cut off does not know that it has been replaced, so each is asked for all
    /// the slots.
    fn look(&self) -> Result<BTreeMap<String, Info>> {
        let of_server = |address: &String| {
            let mut server = self.connect(address)?;
            let info = server.info("all")?;
            ensure!(info.get("role") == Some("master"), "{address} is a replica");
            ensure!(owners_by(&mut server)? == self.owners, "Valkey's slots have changed hands");
            Ok((address.clone(), info))
        };
        BTreeSet::from_iter(&self.owners).into_iter().map(of_server).collect()
    }
}

/// The address of each slot's primary, as this server has it.
fn owners_by(server: &mut Server) -> Result<Vec<String>> {
    let address = server.address.to_string();
    if server.info("cluster")?.get("cluster_enabled") != Some("1") {
        return Ok(vec![address; SLOT_COUNT]);
    }
    let mut owners = vec![String::new(); SLOT_COUNT];
    let ranges = slot_ranges(&server.call(&[b"CLUSTER", b"SLOTS"])?, &address);
    for range in ranges.ok_or_else(|| server.malformed())? {
        owners[range.slots].fill(range.active);
    }
    ensure!(owners.iter().all(|it| !it.is_empty()), "some of Valkey's slots have no server");
    let cluster = Info::parse(&server.text(&[b"CLUSTER", b"INFO"])?);
    ensure!(cluster.get("cluster_state") == Some("ok"), "{address} says that its cluster is down");
    Ok(owners)
}
