//! Rule F9: all the processes die together, and one node is late to return.

use std::fs;

use anyhow::Result;
use braidstream_cluster::WaitReason;

use super::{Kind, Nemesis, disks};

/// Longer than a start, with its elections, would take.
const UNVOUCHED_MILLIS: u64 = 3000;

impl Nemesis {
    /// Every partition must serve without the late node, except those that it shares with a node
    /// whose folder has gone back. With three copies, those must wait.
    ///
    /// It is played twice: with an operator who vouches for the disks, and with trusted boot records.
    pub(super) fn restart_all_but_one(&mut self, kind: Kind) -> Result<()> {
        let nodes = self.pick()?;
        self.restart_without(nodes, kind, false)?;
        self.heal()?;
        self.trust_boot_records(true)?;
        self.restart_without(nodes, kind, true)?;
        self.trust_boot_records(false)?;
        self.sleep_between(200, 1000)
    }

    fn trust_boot_records(&mut self, is_trusted: bool) -> Result<()> {
        let cluster = &mut self.lab.cluster;
        let mut nodes = cluster.ids().into_iter();
        nodes.try_for_each(|id| cluster.edit_config(id, |it| it.trust_boot_record = is_trusted))
    }

    fn restart_without(
        &mut self,
        [late, other]: [u32; 2],
        kind: Kind,
        is_trusted: bool,
    ) -> Result<()> {
        self.finish_moves()?;
        let nodes = self.lab.cluster.ids();
        let map = self.wait_until("settle", |it| it.is_settled())?.map;
        self.note_fault(self.history.now(), &kind.name(), "alone", &nodes)?;
        // Of three voters, that would leave no Raft leader to ask.
        let goes_back = kind == Kind::KillAllOldDisk && nodes.len() > 3;
        let data = self.lab.cluster.data_dir(other);
        let old = data.with_extension("old");
        if goes_back {
            disks::copy_folder(&data, &old)?;
            // Only one of the two plays draws, so that a seed's later faults stay the same.
            if is_trusted { self.sleep_between(200, 1000) } else { self.sleep(600) }?;
        }
        self.lab.cluster.kill_all()?;
        if goes_back && !is_trusted {
            // If Raft has logged anything since the copy, that voter knows that it has forgotten.
            // The two others of four are then no majority, and rightly take no operator's word.
            fs::remove_dir_all(old.join("raft"))?;
            fs::rename(data.join("raft"), old.join("raft"))?;
        }
        if goes_back {
            fs::remove_dir_all(&data)?;
            fs::rename(old, data)?;
        }
        let restarted = Vec::from_iter(nodes.into_iter().filter(|&it| it != late));
        restarted.iter().try_for_each(|&node| self.lab.cluster.start(node))?;
        if !is_trusted {
            self.vouch_once_it_is_needed(&restarted)?;
        }

        // Of five copies, the other three are a majority.
        let must_wait =
            |copies: &[u32]| copies.len() < 5 && [late, other].iter().all(|it| copies.contains(it));
        let shared = map.partitions().filter(|(_, it)| must_wait(&it.assignment.copies)).count();
        let waiting = if goes_back { shared } else { 0 };
        self.wait_until(&format!("serve all but {waiting} partitions (rule F9)"), |status| {
            restarted.iter().all(|&id| status.node(id).is_some_and(|it| it.incarnation > 0))
                && !status.map.is_alive(late)
                && status.without_active == waiting
                && status.waiting.iter().all(|it| it.reason == WaitReason::NodesDown)
        })?;
        Ok(())
    }

    /// It vouches even for an old disk, which that node's boot record must overrule.
    fn vouch_once_it_is_needed(&mut self, nodes: &[u32]) -> Result<()> {
        self.wait_until("ask for an operator's word (rule F9)", |it| {
            it.advice_to_vouch().is_some()
        })?;
        self.sleep(UNVOUCHED_MILLIS)?;
        self.wait_until("go on waiting for that word (rule F9)", |status| {
            nodes.iter().all(|&id| status.node(id).is_some_and(|it| it.lineage.is_some()))
                && status.advice_to_vouch().is_some()
        })?;
        let cluster = &self.lab.cluster;
        cluster.admin_of(nodes.iter().copied()).vouch().map(drop)
    }
}
