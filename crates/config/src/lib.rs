//! A node's configuration file: one TOML file per node, described in docs/configuration.md.
//!
//! The fields of [`Config`] mirror the file. A setting whose default depends on the machine or on
//! other settings is an `Option`, and the method of the same name gives the value in effect.

mod check;
mod duration;
mod file;
mod keys;
mod machine;
mod parse;
mod text;
mod values;

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::time::Duration;

pub use braidstream_durable::open_private;
pub use bytesize::ByteSize;
use serde::{Deserialize, Serialize};

pub use crate::check::Problem;
pub use crate::file::Error;
pub use crate::machine::machine_memory_bytes;
pub use crate::parse::Slip;
pub use crate::text::{read_password, read_text};
pub use crate::values::{Address, ClusterId, Passwords, Secret};

/// The version of the file's format that this build reads and writes.
pub const FORMAT_VERSION: u32 = 1;
/// One partition for each Redis Cluster hash slot.
pub const MAX_PARTITIONS: u32 = 16_384;
pub const DEFAULT_PARTITIONS: u32 = 4096;
pub const DEFAULT_COPIES: usize = 3;
pub const DEFAULT_MAX_CONNECTIONS: usize = 20_000;
pub const DEFAULT_CLIENT_PORT: u16 = 7000;
/// How far above its client port a generated config puts a node's other ports.
pub const LINK_PORT_OFFSET: u16 = 200;
pub const CONTROL_PORT_OFFSET: u16 = 400;
pub const HTTP_PORT_OFFSET: u16 = 600;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    #[serde(default = "format_version")]
    pub version: u32,
    pub cluster_id: ClusterId,
    pub node_id: u32,
    #[serde(default = "default_partitions")]
    pub partitions: u32,
    // Five outlast any two nodes. Three are the default, since five take two thirds more memory and
    // disk; choose five where two nodes may fail together. See journal/five-copies.md.
    /// The copies of each partition at the founding. Afterwards only the map's number counts.
    #[serde(default = "default_copies", skip_serializing_if = "is_default_copies")]
    pub copies: usize,
    /// [`Config::load`] resolves this, and every other path, against the file's folder.
    #[serde(default = "default_data_dir")]
    pub data_dir: PathBuf,
    // Lets a script signal the node. Off, since systemd needs none; set it under a supervisor that
    // does. Nothing to measure. See journal/switches.md.
    /// Where `braidstream node` writes its process id.
    pub pid_file: Option<PathBuf>,
    // Keeps strangers out. Off, so that a loopback cluster needs no set-up. Set it before listening
    // anywhere else, which is refused without it. Cost not measured. See journal/access.md.
    /// What clients must send with `AUTH`.
    pub password: Option<Passwords>,
    // Keeps an application from moving or forcing partitions. Off, like `password`; set it wherever
    // applications and operators differ, as `init` does. Cost not measured. See journal/access.md.
    /// What a command that changes the cluster must send.
    pub admin_password: Option<Passwords>,
    // Admits clients that speak no TLS, such as `bench` and `chaos record`. Off, since it shows the
    // password and the data to the network; turn it on only on a trusted one. The gain in CPU was
    // not measured. See journal/audit.md.
    /// Lets other machines reach a client port that has no TLS.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub plaintext_clients: bool,
    // `Unguarded` runs programs that use `WATCH` unchanged. Off, since a library that reconnects
    // can then sell a seat twice; turn it on only for a program that cannot log in as `watch`.
    // Nothing to measure. See journal/watch-modes.md.
    #[serde(default)]
    pub watch: DefaultWatchMode,
    // `Unguarded` keeps libraries' `KEYS`, `SCAN`, `DBSIZE` and flushes working after a move or a
    // restart. Off, since they can then miss a node's keys with no error; turn it on only for a
    // program that cannot use `CLUSTERSCAN`, and can bear that. Nothing to measure. See
    // journal/listings.md.
    #[serde(default, skip_serializing_if = "Listings::is_guarded")]
    pub listings: Listings,
    pub memory_limit: Option<ByteSize>,
    /// The data, in memory or on disk, above which writes are refused. Without it only the disk bounds that.
    pub data_limit: Option<ByteSize>,
    /// How long a node stays dead before its copies are rebuilt elsewhere.
    #[serde(default = "default_rebuild_delay", with = "duration")]
    pub rebuild_delay: Duration,
    /// Keeps actives at home however uneven the load is, so that load alone causes no `MOVED`. It is
    /// off, since one busy or weak node then sets every client's p99. Turn it on for clients that
    /// cannot follow `MOVED`, or to measure one node. `journal/weights.md` has the figures.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub pin_actives: bool,
    // After every process has died, most of the nodes then serve again without the rest, and with no
    // operator. Off, since a machine that is reverted with its memory would then sell seats twice.
    // Turn it on where that cannot happen, as on bare metal. See journal/trusting-the-boot-record.md.
    /// States that this machine's memory is never reverted, so its boot record may vouch for its disk.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub trust_boot_record: bool,
    pub client_threads: Option<usize>,
    pub table_threads: Option<usize>,
    #[serde(default = "default_max_connections")]
    pub max_connections: usize,
    // JSON spares a log collector the parsing. Off, since people read the log first; turn it on
    // where a collector does. Nothing measured. See journal/switches.md.
    #[serde(default)]
    pub log_format: LogFormat,
    #[serde(default)]
    pub listen: Listen,
    // Keeps other machines from reading the streams or posing as a node. Off, since it needs
    // certificates. Set it before listening off loopback, which is refused without it. Cost not
    // measured by itself. See journal/access.md.
    /// Mutual TLS on the link and control ports.
    pub tls: Option<NodeTls>,
    // Hides the password and the data from the network. Off, since it needs a certificate; set it
    // for clients on other machines, as `init` does. Cost not measured. See journal/audit.md.
    /// TLS on the client port.
    pub client_tls: Option<ClientTls>,
    /// This node, if it is not one of `members`. It founds nothing, and waits to be added.
    pub join: Option<Member>,
    /// The nodes that founded the cluster. The list is the same in every file.
    pub members: Vec<Member>,
    // Reaches a peer through NAT or a proxy. None by default, since the advertised addresses
    // usually work; add one where they do not. Nothing to measure. See journal/tls-provider.md.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub routes: Vec<Route>,
}

/// A node, and the addresses that it advertises.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    pub id: u32,
    pub client: Address,
    pub link: Address,
    pub control: Address,
    // With three racks, any one may be lost. Unset, since only the operator knows what fails
    // together; set it whenever nodes share power or a switch. With racks of unequal size, nodes
    // were up to 21% apart in copies. See journal/placement.md.
    pub rack: Option<String>,
}

/// Where to bind. An unset address is loopback, on the port that the node advertises.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Listen {
    pub client: Option<SocketAddr>,
    pub link: Option<SocketAddr>,
    pub control: Option<SocketAddr>,
    // Off, since it needs no password; set it for Prometheus or a load balancer. `init` sets it, on
    // loopback. Its own cost was not measured. See journal/monitoring.md.
    /// Metrics and health checks. Unset means no HTTP port.
    pub http: Option<SocketAddr>,
}

/// Where this node dials a peer, in place of the peer's advertised addresses.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Route {
    pub node: u32,
    pub link: Option<Address>,
    pub control: Option<Address>,
}

/// PEM files. The names in a certificate signed by `ca` say which node, or observer, holds it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeTls {
    pub ca: PathBuf,
    pub cert: PathBuf,
    pub key: PathBuf,
}

/// PEM files.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientTls {
    pub cert: PathBuf,
    pub key: PathBuf,
    /// Every client must then show a certificate that this CA has signed.
    // Keeps out whoever has only a password. Off, since each client needs a certificate; set it where
    // a company issues them. Its cost to a handshake was not measured. See journal/audit-log.md.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub client_ca: Option<PathBuf>,
}

impl ClientTls {
    pub fn files(&self) -> impl Iterator<Item = &PathBuf> {
        [&self.cert, &self.key].into_iter().chain(&self.client_ca)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LogFormat {
    #[default]
    #[serde(alias = "Text", alias = "TEXT")]
    Text,
    #[serde(alias = "Json", alias = "JSON")]
    Json,
}

/// What `WATCH` does for the default login.
///
/// The mode `required` is not here. It comes only from a login, since a client could otherwise
/// watch at a node whose config has it, and send its `EXEC` to one whose config does not.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum DefaultWatchMode {
    /// An error. Clients that log in as `watch` can still use it, safely
    #[default]
    Refused,
    /// As on Valkey, where a library that reconnects can lose a watch in silence
    Unguarded,
}

/// What a cluster library's `KEYS`, `SCAN`, `DBSIZE` and flushes do once partitions may have moved.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Listings {
    /// An error. CLUSTERSCAN and `braidstream flush` still work, and miss nothing
    #[default]
    Guarded,
    /// As on Valkey Cluster, where a library with an old slot map can miss keys in silence
    Unguarded,
}

impl Listings {
    fn is_guarded(&self) -> bool {
        *self == Self::Guarded
    }
}

impl Member {
    /// A member with all its ports at the usual offsets from `client`, or `None` if they don't fit.
    pub fn at(id: u32, client: Address) -> Option<Self> {
        client.port.checked_add(HTTP_PORT_OFFSET)?;
        let above = |offset| Address::new(&client.host, client.port + offset);
        let (link, control) = (above(LINK_PORT_OFFSET), above(CONTROL_PORT_OFFSET));
        Some(Self { id, client, link, control, rack: None })
    }
}

impl Config {
    /// A config with every default.
    pub fn new(cluster_id: ClusterId, node_id: u32, members: Vec<Member>) -> Self {
        Self {
            version: FORMAT_VERSION,
            cluster_id,
            node_id,
            partitions: DEFAULT_PARTITIONS,
            copies: DEFAULT_COPIES,
            data_dir: default_data_dir(),
            pid_file: None,
            password: None,
            admin_password: None,
            plaintext_clients: false,
            watch: DefaultWatchMode::default(),
            listings: Listings::default(),
            memory_limit: None,
            data_limit: None,
            rebuild_delay: default_rebuild_delay(),
            pin_actives: false,
            trust_boot_record: false,
            client_threads: None,
            table_threads: None,
            max_connections: default_max_connections(),
            log_format: LogFormat::default(),
            listen: Listen::default(),
            tls: None,
            client_tls: None,
            join: None,
            members,
            routes: Vec::new(),
        }
    }

    /// This node's own entry. Panics on a config that [`Config::check`] refuses.
    pub fn me(&self) -> &Member {
        let mut known = self.join.iter().chain(&self.members);
        known.find(|member| member.id == self.node_id).expect("a checked config lists its node")
    }

    pub fn client_listen(&self) -> SocketAddr {
        self.listen.client.unwrap_or_else(|| loopback_for(&self.me().client))
    }

    pub fn link_listen(&self) -> SocketAddr {
        self.listen.link.unwrap_or_else(|| loopback_for(&self.me().link))
    }

    pub fn control_listen(&self) -> SocketAddr {
        self.listen.control.unwrap_or_else(|| loopback_for(&self.me().control))
    }

    /// The `host:port` to dial for a link to `node`, which advertises `advertised`.
    pub fn link_route(&self, node: u32, advertised: &str) -> String {
        let route = self.route(node).and_then(|route| route.link.as_ref());
        route.map_or_else(|| advertised.to_owned(), Address::to_string)
    }

    /// The `host:port` to dial for the control port of `node`, which advertises `advertised`.
    pub fn control_route(&self, node: u32, advertised: &str) -> String {
        let route = self.route(node).and_then(|route| route.control.as_ref());
        route.map_or_else(|| advertised.to_owned(), Address::to_string)
    }

    /// The most data that is kept in memory.
    pub fn memory_limit(&self) -> u64 {
        self.memory_limit.map_or_else(default_memory_limit, |limit| limit.as_u64())
    }

    pub fn client_threads(&self) -> usize {
        self.client_threads.unwrap_or_else(|| default_client_threads(cores()))
    }

    pub fn table_threads(&self) -> usize {
        self.table_threads.unwrap_or_else(|| default_table_threads(cores()))
    }

    fn route(&self, node: u32) -> Option<&Route> {
        self.routes.iter().find(|route| route.node == node)
    }
}

/// The data's share of the memory that this process may have.
pub fn default_memory_limit() -> u64 {
    share_for_data(machine_memory_bytes())
}

/// The rest is for copy-on-write snapshots and the allocator's slack, and for buffers, which take
/// about as much on a small machine as on a large one.
fn share_for_data(memory_bytes: u64) -> u64 {
    const BUFFER_BYTES: u64 = 512 << 20;
    (memory_bytes.saturating_sub(BUFFER_BYTES) / 5 * 3).max(memory_bytes / 10)
}

/// Clients that do not pipeline cost about half of a node's time. The links, which one thread serves
/// at a time, cannot keep more than a few busy.
pub fn default_client_threads(cores: usize) -> usize {
    cores.div_ceil(2).min(4)
}

/// The tables take over half of a node's time. With one for each core, slow scripts could take all
/// the cores (rule P4). Past a few, the links are the limit.
pub fn default_table_threads(cores: usize) -> usize {
    if cores > 1 { (2 * cores).div_ceil(3).min(6) } else { 0 }
}

/// The cores that this process may use.
pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

fn loopback_for(advertised: &Address) -> SocketAddr {
    let ip = advertised.ip().filter(IpAddr::is_loopback);
    SocketAddr::new(ip.unwrap_or(Ipv4Addr::LOCALHOST.into()), advertised.port)
}

fn format_version() -> u32 {
    FORMAT_VERSION
}

fn default_copies() -> usize {
    DEFAULT_COPIES
}

fn is_default_copies(copies: &usize) -> bool {
    *copies == DEFAULT_COPIES
}

fn default_partitions() -> u32 {
    DEFAULT_PARTITIONS
}

fn default_data_dir() -> PathBuf {
    "data".into()
}

fn default_rebuild_delay() -> Duration {
    Duration::from_secs(600)
}

fn default_max_connections() -> usize {
    DEFAULT_MAX_CONNECTIONS
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_small_machine_keeps_room_for_buffers() {
        let share_in_mib = |mib: u64| super::share_for_data(mib << 20) >> 20;
        assert_eq!([512, 1024, 65_536].map(share_in_mib), [51, 307, 39_014]);
    }
}
