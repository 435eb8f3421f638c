//! `INFO`, with the fields that client libraries and the usual dashboards read.

use super::server::COMPATIBLE_VERSION;
use super::{Failure, Session, own};
use crate::caching::registry;
use crate::port::dispatch::Dispatch;
use crate::resp::{Args, write};
use crate::stats;

pub(super) fn info(
    session: &mut Session,
    args: Args,
    dispatch: &mut Dispatch,
    out: &mut Vec<u8>,
) -> Result<(), Failure> {
    let asked =
        |name: &str| args.skip(1).iter().any(|word| word.eq_ignore_ascii_case(name.as_bytes()));
    let wants_all = asked("all") || asked("everything");
    let wants_usual = wants_all || args.len() == 1 || asked("default");
    let mut sections = Vec::from(usual_sections(session, dispatch));
    sections.retain(|(title, _)| wants_usual || asked(title));
    if wants_all || asked("commandstats") {
        sections.push(("Commandstats", command_stats()));
    }
    let texts = sections.iter().map(|(title, fields)| {
        let lines = fields.split_terminator(' ').flat_map(|field| [field, "\r\n"]);
        format!("# {title}\r\n{}", String::from_iter(lines))
    });
    write::verbatim(out, session.protocol, Vec::from_iter(texts).join("\r\n"));
    Ok(())
}

fn command_stats() -> String {
    let fields = own::all().enumerate().filter_map(|(number, command)| {
        let (calls, time) = stats::command(number);
        let (name, usec, each) =
            (command.name, time.as_micros(), time.as_secs_f64() * 1e6 / calls as f64);
        (calls > 0)
            .then(|| format!("cmdstat_{name}:calls={calls},usec={usec},usec_per_call={each:.2}"))
    });
    Vec::from_iter(fields).join(" ")
}

/// Each section's title, and its fields with a space between them.
fn usual_sections(session: &Session, dispatch: &Dispatch) -> [(&'static str, String); 9] {
    let (shared, counters) = (&dispatch.shared, dispatch.shared.counters());
    let mode = shared.mode();
    let server = format!(
        "redis_version:{COMPATIBLE_VERSION} server_name:braidstream braidstream_version:{} \
         redis_mode:{mode} server_mode:{mode} process_id:{} tcp_port:{} uptime_in_seconds:{}",
        env!("CARGO_PKG_VERSION"),
        std::process::id(),
        session.local_address.port(),
        (dispatch.now - shared.started).as_secs(),
    );
    let clients = format!(
        "connected_clients:{} maxclients:{} blocked_clients:{}",
        counters.connections, shared.config.max_connections, counters.blocked
    );
    let (usage, (hits, misses)) = (shared.gateway.usage(), stats::hits_and_misses());
    let memory = format!(
        "used_memory:{} used_memory_rss:{} maxmemory:{} maxmemory_policy:noeviction \
         mem_tracking:{}",
        usage.memory_bytes,
        usage.resident_bytes,
        shared.config.memory_limit,
        registry::memory_bytes()
    );
    let [system, user] = [usage.system_time, usage.user_time].map(|time| time.as_secs_f64());
    let stats = format!(
        "total_connections_received:{} total_commands_processed:{} total_net_input_bytes:{} \
         total_net_output_bytes:{} rejected_connections:{} evicted_clients:{} expired_keys:{} \
         evicted_keys:0 keyspace_hits:{hits} keyspace_misses:{misses} attempted_writes:{}",
        counters.connections_accepted,
        counters.requests,
        counters.bytes_read,
        counters.bytes_written,
        counters.connections_refused,
        counters.connections_evicted,
        usage.expired_keys,
        stats::attempted_writes(),
    );
    // Keys with an expiry are not counted apart, but parsers expect the field. A gateway has no counts.
    let keys = format!("db0:keys={},expires=-1,avg_ttl=0", usage.keys);
    [
        ("Server", server),
        ("Clients", clients),
        ("Memory", memory),
        // A node that is loading already redirects clients, so they are never told to wait for it.
        ("Persistence", "loading:0 aof_enabled:1".into()),
        ("Stats", stats),
        // Replicas belong to partitions. No node is the replica of another.
        ("Replication", "role:master connected_slaves:0".into()),
        ("CPU", format!("used_cpu_sys:{system:.6} used_cpu_user:{user:.6}")),
        ("Cluster", format!("cluster_enabled:{}", u8::from(shared.is_cluster()))),
        ("Keyspace", if shared.is_gateway() { String::new() } else { keys }),
    ]
}
