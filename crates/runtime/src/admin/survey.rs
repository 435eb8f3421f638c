//! Gathers a cluster's status from the nodes themselves, so that it needs no leader.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, anyhow};
use braidstream_cluster::{Health, Map};
use braidstream_replication::NodeId;

use crate::admin::client::{SLOW_TIMEOUT, STATUS_TIMEOUT, all_failed, in_parallel};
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
        if status.map.is_bootstrapped() {
            self.newest_map.lock().expect("no holder panics").clone_from(&status.map);
        }
        Ok(status)
    }

    /// Asks the nodes that are not among the `answers` already.
    fn survey(&self, partitions: bool, mut answers: Answers) -> Result<ClusterStatus> {
        let mut map = self.newest_map.lock().expect("no holder panics").clone();
        let mut to_ask: BTreeSet<_> = self.seeds.iter().cloned().collect();
        let mut stored = Addresses::new();
        to_ask.extend(addresses(&map, &stored, &answers).into_values());
        to_ask.retain(|address| !answers.contains_key(address));
        while !to_ask.is_empty() {
            answers.extend(in_parallel(to_ask, |address| {
                let answer = self.node_status(&address, partitions);
                (address, answer)
            }));
            refuse_strangers(&self.seeds, &mut answers);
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
            let answer = answers.values().flatten().find(|status| status.id == id).cloned();
            (id, answer.ok_or_else(|| why_missing(&answers, &address)))
        });
        let mut status = ClusterStatus::judge(map, nodes.collect());
        if let Some(health) = self.ask_leader_why(&status) {
            status.waiting = health.waiting;
            status.note_full_racks(&health.full_racks);
            if !health.lacking_room.is_empty() {
                let nodes = braidstream_cluster::name_nodes(&health.lacking_room);
                status
                    .problems
                    .push(format!("moves wait for memory on {nodes}; add a node, or delete keys"));
            }
            status.lacking_room = health.lacking_room;
        }
        Ok(status)
    }

    /// A node that fails to send its map just leaves the older one in use.
    fn refresh_map(&self, map: &mut Map, answers: &Answers) {
        let newest = answers
            .iter()
            .filter_map(|(address, answer)| Some((answer.as_ref().ok()?.map_version, address)))
            .max();
        if let Some((_, address)) = newest.filter(|(version, _)| *version > map.version())
            && let Ok(newer) = self.call::<Map>(address, &Request::Map, SLOW_TIMEOUT)
            && newer.version() > map.version()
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

fn founders(answers: &Answers) -> Addresses {
    answers.values().flatten().flat_map(|status| status.founders.clone()).collect()
}

/// A member's old address may have passed to a node of another cluster. And in a copy of a
/// cluster, the map has the original's addresses until the copies register.
fn refuse_strangers(seeds: &[String], answers: &mut Answers) {
    let mut seeds = seeds.iter().filter_map(|seed| answers.get(seed)?.as_ref().ok());
    let Some(ours) = seeds.next().cloned() else { return };
    for (address, answer) in answers {
        if answer.as_ref().is_ok_and(|status| !is_same_deployment(&ours, status)) {
            *answer = Err(anyhow!("{address} belongs to another cluster"));
        }
    }
}

pub(crate) fn is_same_deployment(ours: &NodeStatus, other: &NodeStatus) -> bool {
    let is_shared = |(id, address)| ours.founders.get(id) == Some(address);
    other.cluster_id == ours.cluster_id && other.founders.iter().any(is_shared)
}

fn why_missing(answers: &Answers, address: &str) -> String {
    match &answers[address] {
        Ok(other) => format!("node {} answers at {address}", other.id),
        Err(_) if address.is_empty() => "it was given up, and another node has its address".into(),
        Err(error) => format!("{error:#}"),
    }
}
