//! `CLUSTER`. Only `COPIES` lists replicas: one address in two roles breaks default clients.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use crate::resp::{Args, Protocol, SLOT_COUNT, key_slot, write};

use super::keyspace::keys_in_slot;
use super::{Failure, Session, Subcommand};
use crate::port::dispatch::{Dispatch, Sink};
use crate::port::refusal::CUT_OFF;
use crate::port::topology::{Member, slots_of};
use crate::port::view::{Listing, Run, View};

/// A library takes an empty listing for the truth, and forgets every node.
pub(super) const NO_MAP: &str = "CLUSTERDOWN this node has no slot map yet";

pub(super) fn cluster(session: &mut Session, args: Args, sink: &mut Sink) -> Result<(), Failure> {
    let subcommand = Subcommand::of(args);
    match (subcommand.name(), args.len()) {
        ("countkeysinslot", 3) | ("getkeysinslot", 4) if session.is_queueing => {
            Err("ERR Command not allowed inside a transaction".into())
        }
        ("countkeysinslot", 3) | ("getkeysinslot", 4) => keys_in_slot(session, args, sink),
        ("countkeysinslot" | "getkeysinslot", _) => Err(subcommand.wrong_arity()),
        _ => session.reply(describe, args, sink),
    }
}

fn describe(
    session: &mut Session,
    args: Args,
    dispatch: &mut Dispatch,
    out: &mut Vec<u8>,
) -> Result<(), Failure> {
    let (view, protocol) = (&*dispatch.shared.view(), session.protocol);
    let subcommand = Subcommand::of(args);
    let is_cut_off = !dispatch.shared.cut_off_from().is_empty();
    let port_field =
        if dispatch.shared.config.access.tls().is_some() { "tls-port" } else { "port" };
    let list = |listing, out: &mut Vec<u8>| list(view, listing, protocol, port_field, out);
    match (subcommand.name(), args.len()) {
        ("slots" | "copies" | "shards" | "nodes", 2) if !view.has_map() => {
            return Err(NO_MAP.into());
        }
        // A library would keep a stale map, and ask no other node.
        ("slots" | "shards" | "nodes", 2) if is_cut_off => return Err(CUT_OFF.into()),
        ("slots", 2) if session.is_phpredis() => list(Listing::PhpredisSlots, out),
        ("slots", 2) if session.identity.library.starts_with("node-redis") => {
            list(Listing::NodeRedisSlots, out);
        }
        ("slots", 2) => list(Listing::Slots, out),
        ("copies", 2) => list(Listing::Copies, out),
        ("shards", 2) => list(Listing::Shards, out),
        ("nodes", 2) => list(Listing::Nodes, out),
        ("info", 2) => write::verbatim(out, protocol, info(view, is_cut_off)),
        ("myid" | "myshardid", 2) => write::bulk(out, node_name(view.topology.myself)),
        ("keyslot", 3) => write::integer(out, key_slot(&args[2]).into()),
        (
            "slots" | "copies" | "shards" | "nodes" | "info" | "myid" | "myshardid" | "keyslot",
            _,
        ) => {
            return Err(subcommand.wrong_arity());
        }
        _ => return Err(subcommand.unknown()),
    }
    session.has_fetched_map |= matches!(subcommand.name(), "slots" | "shards" | "nodes");
    Ok(())
}

/// Clients expect 40 hexadecimal digits, and some show only the first eight.
fn node_name(id: u32) -> String {
    format!("{id:08x}").repeat(5)
}

fn list(view: &View, listing: Listing, protocol: Protocol, port_field: &str, out: &mut Vec<u8>) {
    out.extend_from_slice(view.cached(listing, protocol, || {
        let mut encoded = Vec::new();
        match listing {
            Listing::Slots => slots(&view.runs_naming_survivors(), protocol, &mut encoded),
            // phpredis 5.3 crashes on a `MOVED` to a new node unless the old one had a replica. If
            // the new one is such a replica, it fetches the map. It reads only a node's first range.
            Listing::PhpredisSlots => {
                let mut runs = view.runs(false);
                let members = view.topology.members.iter();
                let idle = Vec::from_iter(members.filter(|it| ranges_of(it, &runs).is_empty()));
                let mut seen = BTreeSet::new();
                for run in runs.iter_mut().filter(|run| seen.insert(run.active.id)) {
                    run.replicas = [&[run.active], &idle[..]].concat();
                }
                slots(&runs, protocol, &mut encoded);
            }
            // node-redis hangs up on a node that is not listed, and fails what is in flight there.
            Listing::NodeRedisSlots => {
                let mut runs = view.runs(false);
                for member in view.topology.members.iter().filter(|member| member.alive) {
                    if ranges_of(member, &runs).is_empty() {
                        let slots = RangeInclusive::new(1, 0);
                        runs.push(Run { slots, active: member, replicas: Vec::new() });
                    }
                }
                slots(&runs, protocol, &mut encoded);
            }
            Listing::Copies => slots(&view.runs(true), protocol, &mut encoded),
            Listing::Shards => shards(view, protocol, port_field, &mut encoded),
            Listing::Nodes => write::verbatim(&mut encoded, protocol, nodes(view)),
        }
        encoded
    }));
}

fn slots(runs: &[Run], protocol: Protocol, out: &mut Vec<u8>) {
    write::array(out, runs.len());
    for run in runs {
        write::array(out, 3 + run.replicas.len());
        write_range(&run.slots, out);
        for member in [&run.active].into_iter().chain(&run.replicas) {
            write::array(out, 4);
            write::bulk(out, &member.host);
            write::integer(out, member.port.into());
            write::bulk(out, node_name(member.id));
            write::map(out, protocol, 0);
        }
    }
}

fn write_range(slots: &RangeInclusive<u16>, out: &mut Vec<u8>) {
    write::integer(out, (*slots.start()).into());
    write::integer(out, (*slots.end()).into());
}

fn ranges_of<'a>(member: &Member, runs: &'a [Run]) -> Vec<&'a RangeInclusive<u16>> {
    runs.iter().filter(|run| run.active.id == member.id).map(|run| &run.slots).collect()
}

fn shards(view: &View, protocol: Protocol, port_field: &str, out: &mut Vec<u8>) {
    let runs = view.runs(false);
    write::array(out, view.topology.members.len());
    for member in &view.topology.members {
        let (ranges, name) = (ranges_of(member, &runs), node_name(member.id));
        write::map(out, protocol, 3);
        write::bulk(out, "slots");
        write::array(out, 2 * ranges.len());
        ranges.iter().for_each(|slots| write_range(slots, out));
        write::bulk(out, "nodes");
        write::array(out, 1);
        write::map(out, protocol, 7);
        let health = if member.alive { "online" } else { "fail" };
        let host = member.host.as_str();
        for text in ["id", &name, "ip", host, "endpoint", host, "role", "master", "health", health]
        {
            write::bulk(out, text);
        }
        for (field, number) in [(port_field, member.port.into()), ("replication-offset", 0)] {
            write::bulk(out, field);
            write::integer(out, number);
        }
        write::bulk(out, "id");
        write::bulk(out, name);
    }
}

fn nodes(view: &View) -> String {
    let runs = view.runs(false);
    let mut text = String::new();
    for member in &view.topology.members {
        let Member { id, host, port, alive } = member;
        let (flags, link) = match alive {
            _ if *id == view.topology.myself => ("myself,master", "connected"),
            true => ("master", "connected"),
            false => ("master,fail", "disconnected"),
        };
        let (name, epoch) = (node_name(*id), view.topology.version);
        text += &format!("{name} {host}:{port}@0 {flags} - 0 0 {epoch} {link}");
        for slots in ranges_of(member, &runs) {
            text += &match (slots.start(), slots.end()) {
                (start, end) if start == end => format!(" {start}"),
                (start, end) => format!(" {start}-{end}"),
            };
        }
        text.push('\n');
    }
    text
}

/// The state is `ok` once every slot is listed, unless the node is cut off. An election affects only
/// its own partitions, while clients that see `fail` stop using all of them.
fn info(view: &View, is_cut_off: bool) -> String {
    let runs = view.runs(false);
    let assigned: usize = runs.iter().map(|run| run.slots.len()).sum();
    let served: usize = (0..)
        .zip(&view.topology.placements)
        .filter(|(_, placement)| placement.active.is_some_and(|id| view.is_alive(id)))
        .map(|(partition, _)| slots_of(partition, view.partitions()).len())
        .sum();
    let members = &view.topology.members;
    format!(
        "cluster_state:{state}\r\n\
         cluster_slots_assigned:{assigned}\r\n\
         cluster_slots_ok:{served}\r\n\
         cluster_slots_pfail:0\r\n\
         cluster_slots_fail:{failed}\r\n\
         cluster_known_nodes:{known}\r\n\
         cluster_size:{size}\r\n\
         cluster_current_epoch:{epoch}\r\n\
         cluster_my_epoch:{epoch}\r\n",
        state = if assigned == SLOT_COUNT && !is_cut_off { "ok" } else { "fail" },
        failed = assigned - served,
        known = members.len(),
        size = members.iter().filter(|member| !ranges_of(member, &runs).is_empty()).count(),
        epoch = view.topology.version,
    )
}
