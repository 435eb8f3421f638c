//! What an operator does to move, copy or recover a cluster, and what the nodes then show.

use std::process::Command;
use std::time::Duration;

use braidstream_config::{Config, Member};
use braidstream_rig::{PATIENCE, Setup, eventually, until};
use braidstream_runtime::admin::NodeStatus;
use braidstream_seats::resp::{Connection, OwnedReply};

use crate::site::Site;

/// Several times what nodes need to elect a leader and serve.
const ELECTION_TIME: Duration = Duration::from_secs(3);

/// Node ids, as a range or an array.
pub trait Nodes: IntoIterator<Item = u32> + Clone {}

impl<T: IntoIterator<Item = u32> + Clone> Nodes for T {}

impl Site {
    /// Waits until the node answers.
    #[track_caller]
    pub fn status_of(&self, node: u32) -> NodeStatus {
        let ask = || self.admin().node_status(&self.client_address(node), false).ok();
        eventually("the node answers", ask)
    }

    #[track_caller]
    pub fn lineage_of(&self, node: u32) -> String {
        self.status_of(node).lineage.expect("the node has a lineage").id.to_string()
    }

    pub fn addresses(&self, nodes: impl Nodes) -> String {
        Vec::from_iter(nodes.into_iter().map(|id| self.client_address(id))).join(",")
    }

    /// The command that recovers `nodes`. Returns once they all answer.
    pub fn recover_line(&self, intent: &str, nodes: impl Nodes) -> String {
        nodes.clone().into_iter().for_each(|node| drop(self.status_of(node)));
        format!("recover {intent} --nodes {}", self.addresses(nodes))
    }

    /// The command with which `nodes` replace the lineage of the first of them.
    pub fn replace_line(&self, nodes: impl Nodes) -> String {
        let first = nodes.clone().into_iter().next().unwrap();
        self.recover_line(&format!("--replace {}", self.lineage_of(first)), nodes)
    }

    /// A recovery that leaves no data out, and so must not need `--accept-data-loss`.
    #[track_caller]
    pub fn recover_whole(&self, nodes: impl Nodes) -> String {
        self.run_line(&format!("{} --yes", self.replace_line(nodes)))
    }

    /// Goes on without the other nodes. Returns what the command said before the loss was accepted.
    #[track_caller]
    pub fn recover_survivors(&self, nodes: impl Nodes) -> String {
        self.accept_loss(&self.replace_line(nodes))
    }

    #[track_caller]
    pub fn recover_copy(&self, nodes: impl Nodes) {
        self.run_line(&self.recover_line("--copy --yes", nodes));
    }

    #[track_caller]
    pub fn recover_partial_copy(&self, nodes: impl Nodes) {
        self.accept_loss(&self.recover_line("--copy", nodes));
    }

    #[track_caller]
    pub fn accept_loss(&self, line: &str) -> String {
        let plan = self.refuses(&format!("{line} --yes"), "add --accept-data-loss");
        self.run_line(&format!("{line} --yes --accept-data-loss"));
        plan
    }

    /// The command must fail for this reason, and change nothing. Returns all that it printed.
    #[track_caller]
    pub fn refuses(&self, line: &str, reason: &str) -> String {
        let (succeeded, said) = self.attempt_line(line);
        let is_refused = !succeeded && said.contains("nothing was changed");
        assert!(is_refused && said.contains(reason), "{line}: {said}");
        said
    }

    /// Records the addresses of `member`, whose node has been stopped.
    #[track_caller]
    pub fn record_move(&self, via: u32, member: &Member) {
        let Member { id, client, link, control, .. } = member;
        self.run(via, &format!("move {id} --to {client} --link {link} --control {control}"));
    }

    pub fn await_members(&mut self, members: usize) {
        self.wait_until(PATIENCE, |it| it.is_settled() && it.map.members().count() == members)
            .unwrap();
    }

    #[track_caller]
    pub fn sell(&self, node: u32, seat: &str) {
        until("it is sold", || self.call(node, &["SET", seat, "1"]).as_str() == Some("OK"));
    }

    #[track_caller]
    pub fn assert_is_sold(&self, node: u32, seat: &str) {
        assert_eq!(self.call(node, &["GET", seat]).as_str(), Some("1"));
    }

    /// Each of `nodes` must say that its address is not recorded, and stay out of service.
    #[track_caller]
    pub fn assert_wait_for_a_command(&self, nodes: impl Nodes) {
        for node in nodes.clone() {
            until("it waits", || self.status_of(node).misplaced);
        }
        self.assert_stay_out(nodes);
    }

    /// The nodes have been started, and must never register or serve.
    #[track_caller]
    pub fn assert_stay_out(&self, nodes: impl Nodes) {
        nodes.clone().into_iter().for_each(|node| drop(self.status_of(node)));
        std::thread::sleep(ELECTION_TIME);
        for node in nodes {
            let status = self.status_of(node);
            assert_eq!((status.incarnation, status.raft_leader), (0, None), "node {node}");
            self.assert_refuses_clients(node);
        }
    }

    #[track_caller]
    pub fn await_fencing(&self, nodes: impl Nodes) {
        for node in nodes {
            until("it is fenced", || self.is_fenced(node));
            self.assert_refuses_clients(node);
        }
    }

    pub fn is_fenced(&self, node: u32) -> bool {
        self.status_of(node).fenced_by.is_some()
    }

    /// It neither answers nor redirects, even a client that would take stale data.
    #[track_caller]
    fn assert_refuses_clients(&self, node: u32) {
        let mut client = Connection::connect(self.client_address(node), PATIENCE).unwrap();
        client.call(&["READONLY", "STALE"]).unwrap();
        for seat in (0..8).map(|seat| format!("seat{seat}")) {
            for request in [&["GET", &seat][..], &["SET", &seat, "second"]] {
                let reply = client.call(request).unwrap();
                let is_refusal =
                    matches!(&reply, OwnedReply::Error(it) if !it.starts_with(b"MOVED"));
                assert!(is_refusal, "node {node} answers {request:?} with {reply:?}");
            }
        }
    }

    /// The same nodes on other ports, with a copy of their data as it is now. Nothing is started.
    pub fn copy(&self) -> Site {
        let founders = self.config(self.ids()[0]).members.len() as u32;
        // In the gaps of the original's block of ports, since a machine has only so many blocks.
        let mut copy =
            Site { rig: Setup::nodes(founders).base_port(self.base_port() + 100).open() };
        for id in self.ids() {
            if id >= founders {
                copy.add_node().unwrap();
            }
            copy.edit_config(id, |config| config.cluster_id = self.config(id).cluster_id).unwrap();
            copy.take_data_from(self, id);
        }
        copy
    }

    /// Gives `node` a copy of the data that it has in `other`, in place of its own.
    pub fn take_data_from(&self, other: &Site, node: u32) {
        let (from, to) = (other.data_dir(node), self.data_dir(node));
        // A running node renames its drafts, which fails a copy that has just listed one.
        until("the folder is copied", || {
            if to.exists() {
                std::fs::remove_dir_all(&to).unwrap();
            }
            Command::new("cp").arg("-r").args([&from, &to]).status().unwrap().success()
        });
    }

    pub fn start_new_node_in_place_of(&mut self, gone: u32) -> u32 {
        let (id, founder) = (self.add_node().unwrap(), self.config(gone).me().clone());
        drop(self.release(gone));
        let take_address = |config: &mut Config| {
            (config.join, config.listen) = (Some(Member { id, ..founder }), Default::default());
        };
        self.edit_config(id, take_address).unwrap();
        self.start(id).unwrap();
        id
    }

    /// Starts new nodes and adds them. `flags` go to the same rebalance.
    pub fn grow<const COUNT: usize>(&mut self, via: u32, flags: &str) -> [u32; COUNT] {
        let added = [(); COUNT].map(|()| self.add_node().unwrap());
        self.start_each(added);
        self.insist(via, format!("rebalance --add {} {flags}", self.addresses(added)).trim_end());
        added
    }
}
