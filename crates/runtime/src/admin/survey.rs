//! Gathers a cluster's status from the nodes themselves, so that it needs no leader.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, anyhow};
use braidstream_cluster::{Health, Lineage, Map};
use braidstream_replication::NodeId;

use crate::admin::client::{SLOW_TIMEOUT, STATUS_TIMEOUT, all_failed, in_parallel};
use crate::admin::strangers::{choose_reference, vet};
use crate::admin::{Admin, ClusterStatus, NodeState, NodeStatus, Operation, Request};

/// By the address asked.
type Answers = BTreeMap<String, Result<NodeStatus>>;
/// The nodes' client addresses.
type Addresses = BTreeMap<NodeId, String>;

impl Admin {
    /// Fails only if no node answers.
    pub fn status(&self) -> Result<ClusterStatus> {
        self.survey(false, Answers::new())
    }

    /// Like [`Self::status`], with every copy of every partition.
    pub fn status_with_partitions(&self) -> Result<ClusterStatus> {
        self.survey(true, Answers::new())
    }

    /// For a program that asks again and again. It does not wait for the nodes that the last map
    /// calls dead, unless most are dead or silent, in which case that map may be out of date.
    pub fn status_of_the_living(&self, partitions: bool) -> Result<ClusterStatus> {
        let map = self.newest_map.lock().expect("no holder panics").clone();
        let dead = map.members().filter(|member| !member.state.is_alive());
        let dead = dead.map(|it| (it.info.client_address.clone(), Err(anyhow!("it is dead"))));
        let status = self.survey(partitions, dead.collect());
        let has_most = status.as_ref().is_ok_and(|ClusterStatus { nodes, .. }| {
            2 * nodes.iter().filter(|node| node.state != NodeState::Down).count() > nodes.len()
        });
        if has_most { status } else { self.survey(partitions, Answers::new()) }
    }

    /// Like [`Self::status_with_partitions`], but from now on goes by the map that the nodes have,
    /// even if it has seen a later one. A cluster that has lost its data counts its maps anew.
    pub fn status_afresh(&self) -> Result<ClusterStatus> {
        let known = addresses(
            &self.newest_map.lock().expect("no holder panics"),
            &Addresses::new(),
            &Answers::new(),
        );
        let mut fresh = self.clone();
        fresh.seeds.extend(known.into_values().filter(|address| !self.seeds.contains(address)));
        fresh.newest_map = Default::default();
        let status = fresh.status_with_partitions()?;
        if status.map.is_bootstrapped() && !status.needs_operator() {
            self.newest_map.lock().expect("no holder panics").clone_from(&status.map);
        }
        Ok(status)
    }

    /// Asks the nodes that are not among the `answers` already.
    fn survey(&self, partitions: bool, mut answers: Answers) -> Result<ClusterStatus> {
        let mut map = self.newest_map.lock().expect("no holder panics").clone();
        let mut to_ask: BTreeSet<_> = self.seeds.iter().cloned().collect();
        let (mut stored, mut reference) = (Addresses::new(), None::<NodeStatus>);
        to_ask.extend(addresses(&map, &stored, &answers).into_values());
        to_ask.retain(|address| !answers.contains_key(address));
        while !to_ask.is_empty() {
            answers.extend(in_parallel(to_ask, |address| {
                let answer = self.node_status(&address, partitions);
                (address, answer)
            }));
            // A blank node has no cluster of its own, so that of its founders is meant.
            if reference.as_ref().is_none_or(|it| it.lineage.is_none() && !it.needs_operator()) {
                let candidates = self.candidates(&map, &answers);
                reference = choose_reference(candidates, map.lineage()).cloned();
            }
            answers = refuse_strangers(reference.as_ref(), answers);
            self.refresh_map(&mut map, &answers);
            if !map.is_bootstrapped() && stored.is_empty() {
                stored = self.stored_members(&answers);
            }
            to_ask = addresses(&map, &stored, &answers).into_values().collect();
            // The founders may have moved since, but those that have left may be another cluster now.
            let is_member = |id: &NodeId| !map.is_bootstrapped() && stored.contains_key(id);
            let founders = founders(&answers).into_iter().filter(|(id, _)| is_member(id));
            to_ask.extend(founders.map(|(_, address)| address));
            to_ask.retain(|address| !answers.contains_key(address));
        }
        if answers.values().all(Result::is_err) {
            return Err(all_failed(self.seeds.iter().filter_map(|it| answers.remove(it)?.err())));
        }
        let nodes = addresses(&map, &stored, &answers).into_iter().map(|(id, address)| {
            let recorded_first = answers.get(&address).into_iter().chain(answers.values());
            let answer = recorded_first.flatten().find(|status| status.id == id).cloned();
            (id, answer.ok_or_else(|| why_missing(&answers, &address)))
        });
        let mut status = ClusterStatus::judge(map, nodes.collect());
        status.lineage = reference.and_then(|node| node.lineage);
        if let Some(health) = self.ask_leader_why(&status) {
            status.waiting = health.waiting;
            status.note_full_racks(&health.full_racks);
            if !health.lacking_room.is_empty() {
                let nodes = braidstream_cluster::name_nodes(&health.lacking_room);
                status
                    .problems
                    .push(format!("moves wait for room on {nodes}; add a node, or delete keys"));
            }
            status.lacking_room = health.lacking_room;
        }
        Ok(status)
    }

    /// The seeds' answers, and then those of the members that are where they were expected.
    fn candidates<'a>(&self, map: &Map, answers: &'a Answers) -> Vec<&'a NodeStatus> {
        let answer = |address: &String| answers.get(address)?.as_ref().ok();
        let members = addresses(map, &Addresses::new(), answers).into_iter();
        let members = members.filter_map(|(id, address)| answer(&address).filter(|it| it.id == id));
        self.seeds.iter().filter_map(answer).chain(members).collect()
    }

    /// A node that fails to send its map just leaves the older one in use.
    fn refresh_map(&self, map: &mut Map, answers: &Answers) {
        // A lineage replaces more than any that it has replaced. Versions count within one.
        let age =
            |lineage: Option<&Lineage>, version| (lineage.map(|it| it.replaces.len()), version);
        let known = age(map.lineage(), map.version());
        let newest = answers.iter().filter_map(|(address, answer)| {
            let node = answer.as_ref().ok().filter(|node| node.map_version > 0)?;
            Some((age(node.lineage.as_ref(), node.map_version), address))
        });
        if let Some((_, address)) = newest.max().filter(|(offered, _)| *offered > known)
            && let Ok(newer) = self.call::<Map>(address, &Request::Map, SLOW_TIMEOUT)
            && age(newer.lineage(), newer.version()) > known
        {
            self.newest_map.lock().expect("no holder panics").clone_from(&newer);
            *map = newer;
        }
    }

    /// A node that has not registered shows no map, and its config's founders may all be gone.
    fn stored_members(&self, answers: &Answers) -> Addresses {
        let answered = answers.iter().filter(|(_, answer)| answer.is_ok());
        let lists = in_parallel(answered, |(address, _)| {
            self.call::<Addresses>(address, &Request::Members, STATUS_TIMEOUT)
        });
        lists.into_iter().flatten().flatten().collect()
    }

    /// Only the leader hears the answers to an election, and knows where copies fit.
    fn ask_leader_why(&self, status: &ClusterStatus) -> Option<Health> {
        let has_question = status.without_active + status.moves.remaining() > 0
            || status.rack_risks.iter().any(|it| it.partitions > 0 && !it.too_few_racks);
        let leader = status.raft_leader.filter(|_| has_question)?;
        let request = Request::Operate(Operation::Health);
        self.call(&status.address_of(leader)?, &request, STATUS_TIMEOUT).ok()
    }
}

/// The members: by the map, or else by the nodes' disks, or before there is either by their configs.
fn addresses(map: &Map, stored: &Addresses, answers: &Answers) -> Addresses {
    if map.is_bootstrapped() {
        map.members().map(|m| (m.info.id, m.info.client_address.clone())).collect()
    } else if stored.is_empty() {
        founders(answers)
    } else {
        stored.clone()
    }
}

/// The nodes that the configs list. One that waits at a new address is in no other list.
fn founders(answers: &Answers) -> Addresses {
    let nodes = || answers.values().flatten();
    let waiting = nodes().filter(|node| node.needs_operator()).filter_map(|it| it.member.as_ref());
    let waiting = waiting.map(|member| (member.id, member.client.to_string()));
    nodes().flat_map(|node| node.founders.clone()).chain(waiting).collect()
}

fn refuse_strangers(reference: Option<&NodeStatus>, answers: Answers) -> Answers {
    let vetted = answers.into_iter().map(|(address, answer)| {
        let answer = answer.and_then(|node| match reference {
            Some(reference) => vet(reference, &address, node),
            None => Err(anyhow!("{address} belongs to another cluster")),
        });
        (address, answer)
    });
    vetted.collect()
}

fn why_missing(answers: &Answers, address: &str) -> String {
    match &answers[address] {
        Ok(other) => format!("node {} answers at {address}", other.id),
        Err(_) if address.is_empty() => "it was given up".into(),
        Err(error) => format!("{error:#}"),
    }
}
