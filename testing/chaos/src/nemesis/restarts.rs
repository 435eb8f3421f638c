//! Rule F9: all the processes die together, and one node is late to return.

use std::fs;

use anyhow::Result;
use braidstream_cluster::WaitReason;

use super::{Kind, Nemesis, disks};

impl Nemesis {
    /// Every partition must serve without the late node, except those that it shares with a node
    /// whose folder has gone back. Those must wait.
    pub(super) fn restart_all_but_one(&mut self, kind: Kind) -> Result<()> {
        self.finish_moves()?;
        let ([late, other], nodes) = (self.pick()?, self.lab.cluster.ids());
        let map = self.wait_until("settle", |it| it.is_settled())?.map;
        self.note_fault(self.history.now(), &kind.name(), "alone", &nodes)?;
        // Of three voters, that would leave no Raft leader to ask.
        let goes_back = kind == Kind::KillAllOldDisk && nodes.len() > 3;
        let data = self.lab.cluster.data_dir(other);
        let old = data.with_extension("old");
        if goes_back {
            disks::copy_folder(&data, &old)?;
            self.sleep_between(200, 1000)?;
        }
        self.lab.cluster.kill_all()?;
        if goes_back {
            fs::remove_dir_all(&data)?;
            fs::rename(old, data)?;
        }
        let restarted = Vec::from_iter(nodes.into_iter().filter(|&it| it != late));
        restarted.iter().try_for_each(|&node| self.lab.cluster.start(node))?;

        let must_wait = |copies: &[u32]| [late, other].iter().all(|it| copies.contains(it));
        let shared = map.partitions().filter(|(_, it)| must_wait(&it.assignment.copies)).count();
        let waiting = if goes_back { shared } else { 0 };
        self.wait_until(&format!("serve all but {waiting} partitions (rule F9)"), |status| {
            restarted.iter().all(|&id| status.node(id).is_some_and(|it| it.incarnation > 0))
                && !status.map.is_alive(late)
                && status.without_active == waiting
                && status.waiting.iter().all(|it| it.reason == WaitReason::NodesDown)
        })?;
        self.sleep_between(200, 1000)
    }
}
