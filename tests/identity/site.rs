//! A rig whose seats are held, and whose commands and requests go to a chosen node.

use std::fs;
use std::ops::{Deref, DerefMut};

use braidstream_chaos::lab::network::Trouble;
use braidstream_local::Cluster;
use braidstream_rig::{
    PATIENCE, Rig, Setup, Twice, command, connect, outcome, resend, show, until, until_obeyed,
};
use braidstream_runtime::admin::ClusterStatus;
use braidstream_seats::resp::OwnedReply;

const SEATS: usize = 64;

pub struct Site {
    pub rig: Rig,
}

impl Site {
    /// The configs of `founders` nodes, none of them running.
    pub fn new(founders: u32) -> Self {
        Self { rig: Setup::nodes(founders).open() }
    }

    /// A settled cluster whose seats are held.
    pub fn running(founders: u32, added: u32) -> Self {
        let mut site = Self::new(founders);
        site.start_all().unwrap();
        site.settle();
        for _ in 0..added {
            let id = site.add_node().unwrap();
            site.start(id).unwrap();
            site.insist(0, &format!("rebalance --add {}", site.client_address(id)));
        }
        site.settle();
        site.take_seats();
        site
    }

    /// A new member is healthy a heartbeat before the map has its clock and its capacity.
    pub fn await_complete_map(&mut self) {
        self.wait_until(PATIENCE, |it| {
            let (map, leads) = (&it.map, &it.map.clock_leads().first_leads);
            let mut ids = map.members().map(|member| member.info.id);
            ids.all(|id| leads.contains_key(&id) && map.capacity(id).is_some())
        })
        .unwrap();
    }

    /// Like `running`, with one letter for each node's rack.
    pub fn in_racks(racks: &str) -> Self {
        let mut site = Self::new(racks.len() as u32);
        for id in site.ids() {
            let name_racks = |config: &mut braidstream_config::Config| {
                let members = config.members.iter_mut().zip(racks.chars());
                members.for_each(|(member, rack)| member.rack = Some(rack.into()));
            };
            site.edit_config(id, name_racks).unwrap();
        }
        site.start_all().unwrap();
        site.settle();
        site.take_seats();
        site
    }

    /// Restarts the nodes, with proxies between them.
    pub fn interpose(&mut self) {
        self.kill_all().unwrap();
        self.rig.lab.network.interpose(&mut self.rig.lab.cluster).unwrap();
        self.start_stopped().unwrap();
        self.settle();
    }

    /// Cuts the proxies between these nodes and the rest. Clients and commands still reach all.
    pub fn cut_off(&self, side: &[u32]) {
        self.rig
            .network
            .trouble(Trouble::Severed, |it| side.contains(&it.from) != side.contains(&it.to));
    }

    pub fn mend(&self) {
        self.rig.network.heal();
    }

    pub fn settle(&mut self) -> ClusterStatus {
        self.rig.settle()
    }

    /// Runs an admin command against a node, and returns whether it succeeded and what it printed.
    pub fn attempt(&self, node: u32, line: &str) -> (bool, String) {
        self.attempt_line(&format!("{line} --node {}", self.client_address(node)))
    }

    pub fn attempt_line(&self, line: &str) -> (bool, String) {
        let said = outcome(command(line.trim_end()));
        (said.is_ok(), said.unwrap_or_else(|error| error))
    }

    #[track_caller]
    pub fn run(&self, node: u32, line: &str) -> String {
        self.run_line(&format!("{line} --node {}", self.client_address(node)))
    }

    /// [`Self::run`], where it does not matter to the test if an election delays the command.
    #[track_caller]
    pub fn insist(&self, node: u32, line: &str) -> String {
        until_obeyed(|| outcome(command(&format!("{line} --node {}", self.client_address(node)))))
    }

    #[track_caller]
    pub fn run_line(&self, line: &str) -> String {
        let (succeeded, output) = self.attempt_line(line);
        assert!(succeeded, "{line}: {output}");
        output
    }

    /// Holds every seat for the first buyer. None may be held yet.
    #[track_caller]
    pub fn take_seats(&self) {
        for seat in 0..SEATS {
            self.take_free(0, &format!("seat{seat}"), "first");
        }
    }

    /// Sets a key that must not exist. A write whose sync stalls may be refused, or be left in doubt.
    #[track_caller]
    pub fn take_free(&self, node: u32, key: &str, buyer: &str) {
        // `GET` tells whether an earlier try, which was left in doubt, took the key.
        let mut was_in_doubt = false;
        let reply = resend(Twice::IsHarmless, || {
            let reply = self.call(node, &["SET", key, buyer, "NX", "GET"]);
            was_in_doubt |= show(&reply).starts_with("-AMBIGUOUS");
            reply
        });
        let is_taken = reply == OwnedReply::Null || was_in_doubt && reply.as_str() == Some(buyer);
        assert!(is_taken, "{key} was not free: {}", show(&reply));
    }

    /// Tries to hold each seat until one fails, and returns how many holds were granted.
    pub fn hold_seats(&self, node: u32, buyer: &str) -> usize {
        let hold = |seat| self.call(node, &["SET", &format!("seat{seat}"), buyer, "NX"]);
        (0..SEATS).take_while(|&seat| hold(seat).as_str() == Some("OK")).count()
    }

    pub fn assert_seats_are_held(&self, node: u32) {
        for seat in 0..SEATS {
            let reply = self.call(node, &["GET", &format!("seat{seat}")]);
            assert_eq!(reply.as_str(), Some("first"), "{reply:?}");
        }
    }

    /// Waits until every seat is served, and takes a hold with an expiry beside each.
    pub fn await_seats(&self, node: u32) {
        for seat in 0..SEATS {
            let hold = ["SET", &format!("{{seat{seat}}}:hold"), "second", "PX", "60000"];
            until("a hold is taken", || self.call(node, &hold).as_str() == Some("OK"));
        }
        self.assert_seats_are_held(node);
    }

    /// Follows redirections, which must stay within this cluster's ports.
    pub fn call(&self, node: u32, words: &[&str]) -> OwnedReply {
        let mut client = connect(&self.client_address(node));
        match client.call(words).unwrap() {
            OwnedReply::Error(text) if text.starts_with(b"MOVED") => {
                let target = str::from_utf8(&text).unwrap().rsplit(' ').next().unwrap();
                let next = self.ids().into_iter().find(|&id| self.client_address(id) == target);
                self.call(next.unwrap_or_else(|| panic!("redirected to {target}")), words)
            }
            reply => reply,
        }
    }

    pub fn start_each(&mut self, nodes: impl IntoIterator<Item = u32>) {
        nodes.into_iter().for_each(|node| self.start(node).unwrap());
    }

    pub fn remove_while_dead(&mut self, node: u32) {
        self.kill(node).unwrap();
        self.wait_until(PATIENCE, |it| it.raft_leader.is_some() && !it.map.is_alive(node)).unwrap();
        self.run(0, &format!("rebalance --remove {node}"));
        self.run(0, "verify");
    }

    pub fn wipe(&mut self, node: u32) {
        self.kill(node).unwrap();
        fs::remove_dir_all(self.data_dir(node)).unwrap();
        self.rig.clear_log(node);
    }
}

impl Deref for Site {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.rig.cluster
    }
}

impl DerefMut for Site {
    fn deref_mut(&mut self) -> &mut Cluster {
        &mut self.rig.cluster
    }
}
