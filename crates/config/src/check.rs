//! The rules that a well-formed file must also keep.

use std::collections::HashSet;

use crate::{ByteSize, Config, FORMAT_VERSION, MAX_PARTITIONS, Passwords};

/// Higher ids name observers of the replication streams.
const MAX_NODE_ID: u32 = (1 << 31) - 1;
const MAX_CLIENT_THREADS: usize = 256;
const MAX_TABLE_THREADS: usize = 16;
const MAX_CONNECTIONS: usize = 1_000_000;
/// Catches a limit written without its unit.
const MIN_MEMORY_LIMIT: ByteSize = ByteSize::mib(1);

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("`{key}` {fault}; {fix}")]
pub struct Problem {
    pub key: String,
    fault: String,
    fix: String,
}

fn require(
    holds: bool,
    key: &str,
    fault: impl Into<String>,
    fix: impl Into<String>,
) -> Result<(), Problem> {
    if holds {
        return Ok(());
    }
    Err(Problem { key: key.into(), fault: fault.into(), fix: fix.into() })
}

impl Config {
    pub fn check(&self) -> Result<(), Problem> {
        self.check_limits()?;
        self.check_passwords()?;
        self.check_paths()?;
        self.check_members()?;
        self.check_own_entry()?;
        self.check_exposure()
    }

    fn check_limits(&self) -> Result<(), Problem> {
        require(
            self.version == FORMAT_VERSION,
            "version",
            format!("is {}, and this build reads {FORMAT_VERSION}", self.version),
            "run the build that wrote the file",
        )?;
        require(
            self.partitions.is_power_of_two() && self.partitions <= MAX_PARTITIONS,
            "partitions",
            format!("is {}, which does not divide the {MAX_PARTITIONS} slots", self.partitions),
            format!("use a power of two up to {MAX_PARTITIONS}"),
        )?;
        require(
            matches!(self.copies, 3 | 5),
            "copies",
            format!("is {}", self.copies),
            "use 3 or 5",
        )?;
        require(
            self.copies <= self.members.len().max(crate::DEFAULT_COPIES),
            "copies",
            format!("is {}, and there are only {} founders", self.copies, self.members.len()),
            "found the cluster with more nodes, or add them later and run `rebalance --copies 5`",
        )?;
        require(
            self.client_threads.is_none_or(|count| (1..=MAX_CLIENT_THREADS).contains(&count)),
            "client_threads",
            "is out of range",
            format!("use 1 to {MAX_CLIENT_THREADS}, or remove the key"),
        )?;
        require(
            self.table_threads.is_none_or(|count| count <= MAX_TABLE_THREADS),
            "table_threads",
            "is out of range",
            format!("use 0 to {MAX_TABLE_THREADS}, or remove the key"),
        )?;
        require(
            (1..=MAX_CONNECTIONS).contains(&self.max_connections),
            "max_connections",
            "is out of range",
            format!("use 1 to {MAX_CONNECTIONS}"),
        )?;
        let limits = [("memory_limit", self.memory_limit), ("data_limit", self.data_limit)];
        limits.into_iter().try_for_each(|(key, limit)| {
            require(
                limit.is_none_or(|limit| limit >= MIN_MEMORY_LIMIT),
                key,
                format!("is under {MIN_MEMORY_LIMIT}"),
                "give a unit, as in \"16 GiB\", or remove the key",
            )
        })
    }

    fn check_passwords(&self) -> Result<(), Problem> {
        let keys = [("password", &self.password), ("admin_password", &self.admin_password)];
        for (key, passwords) in keys {
            let Some(Passwords(list)) = passwords else { continue };
            let is_set = !list.is_empty() && list.iter().all(|password| !password.0.is_empty());
            require(is_set, key, "is empty", "set one, or remove the key")?;
        }
        let Some((client, admin)) = self.password.as_ref().zip(self.admin_password.as_ref()) else {
            return Ok(());
        };
        require(
            !admin.0.iter().any(|password| client.0.contains(password)),
            "admin_password",
            "is the same as `password`",
            "choose one that the applications do not know",
        )
    }

    /// Later errors name these files, and would print a key that was pasted in place of its file.
    fn check_paths(&self) -> Result<(), Problem> {
        let mut paths = vec![("data_dir", &self.data_dir)];
        paths.extend(self.pid_file.iter().map(|path| ("pid_file", path)));
        if let Some(tls) = &self.tls {
            paths.extend([("tls.ca", &tls.ca), ("tls.cert", &tls.cert), ("tls.key", &tls.key)]);
        }
        if let Some(tls) = &self.client_tls {
            paths.extend([("client_tls.cert", &tls.cert), ("client_tls.key", &tls.key)]);
            paths.extend(tls.client_ca.iter().map(|ca| ("client_tls.client_ca", ca)));
        }
        paths.into_iter().try_for_each(|(key, path)| {
            let path = path.to_string_lossy();
            let is_pasted = path.contains('\n') || path.contains("-----BEGIN");
            require(!is_pasted, key, "holds a file's contents", "give the file's name")
        })
    }

    fn check_members(&self) -> Result<(), Problem> {
        require(!self.members.is_empty(), "members", "is empty", "list the founding nodes")?;
        let mut ids = HashSet::new();
        for member in &self.members {
            let fault = format!("has {} twice", member.id);
            require(ids.insert(member.id), "members.id", fault, "give each node its own id")?;
        }
        let founders = self.members.iter().map(|member| ("members", member));
        for (table, member) in founders.clone().chain(self.join.iter().map(|me| ("join", me))) {
            let fix = format!("use 0 to {MAX_NODE_ID}");
            require(member.id <= MAX_NODE_ID, &format!("{table}.id"), "is too large", fix)?;
            let addresses = [&member.client, &member.link, &member.control];
            require(
                !addresses.iter().any(|address| address.ip().is_some_and(|ip| ip.is_unspecified())),
                table,
                format!("gives node {} an address that nobody can dial", member.id),
                "name the node's host here, and put the wildcard address under [listen]",
            )?;
        }
        let mut taken = HashSet::new();
        for address in self.members.iter().flat_map(|m| [&m.client, &m.link, &m.control]) {
            let fault = format!("uses {address} twice");
            let fix = "give each port its own address, or delete a removed founder's entry";
            require(taken.insert(address), "members", fault, fix)?;
        }
        let mut routed = HashSet::new();
        for route in &self.routes {
            let fault = format!("has {} twice", route.node);
            require(routed.insert(route.node), "routes.node", fault, "merge the two entries")?;
        }
        Ok(())
    }

    fn check_own_entry(&self) -> Result<(), Problem> {
        let id = self.node_id;
        let is_founder = self.members.iter().any(|member| member.id == id);
        let Some(join) = &self.join else {
            return require(
                is_founder,
                "node_id",
                format!("is {id}, which is not in `members`"),
                "use a founding node's id, or describe a node added later under [join]",
            );
        };
        let fault = format!("is {}, but `node_id` is {id}", join.id);
        require(join.id == id, "join.id", fault, "make them equal")?;
        require(
            !is_founder,
            "join",
            format!("is set, but node {id} is in `members`"),
            "remove [join] from a founding node, or give a new node an unused id",
        )
    }

    /// Nothing that can read or change data leaves the machine unprotected.
    fn check_exposure(&self) -> Result<(), Problem> {
        let me = self.me();
        for (key, bound, advertised) in [
            ("listen.client", self.client_listen(), &me.client),
            ("listen.link", self.link_listen(), &me.link),
            ("listen.control", self.control_listen(), &me.control),
        ] {
            require(
                bound.ip().is_loopback() || (self.tls.is_some() && self.password.is_some()),
                key,
                format!("is {bound}, which other machines can reach"),
                "set both `password` and [tls] (`braidstream init` writes them), or use 127.0.0.1",
            )?;
            let is_chosen =
                [self.listen.client, self.listen.link, self.listen.control].contains(&Some(bound));
            require(
                is_chosen || advertised.is_loopback(),
                key,
                format!("defaults to loopback, but this node advertises {advertised}"),
                format!("set it, for example to \"0.0.0.0:{}\"", advertised.port),
            )?;
        }
        let client = self.client_listen();
        require(
            client.ip().is_loopback() || self.client_tls.is_some() || self.plaintext_clients,
            "listen.client",
            format!("is {client}, so the password and the data would cross the network in clear"),
            "set [client_tls], or `plaintext_clients = true` if you trust the network",
        )
    }
}
