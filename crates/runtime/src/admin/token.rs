//! The founding token: an operator's leave to found one cluster, once (rule N1).
//!
//! Founders that have lost their disks look just like new ones, so what tells them apart must be
//! kept elsewhere. It is a file that founding uses up, so that losing it is safe.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use braidstream_config::{ClusterId, read_text};

use crate::admin::ClusterStatus;

const FILE_NAME: &str = "founding-token";

/// The file holds the cluster's id. Once a founding has begun, the founders' process ids follow.
#[derive(Clone, Debug)]
pub struct FoundingToken(pub PathBuf);

/// Who a token is about to be spent on.
pub struct Founders {
    pub cluster: ClusterId,
    /// Each is `None` if the founder did not answer, or is of version 0.7.0.
    processes: Vec<Option<String>>,
}

impl Founders {
    pub fn of(status: &ClusterStatus) -> Result<Self> {
        let mut answers = status.nodes.iter().filter(|node| !node.cluster_id.is_empty());
        let first = answers.next().context("no node answers")?;
        let process = |id| status.nodes.iter().find(|node| node.id == id)?.process_id.clone();
        Ok(Self {
            cluster: first.cluster_id.clone().try_into().map_err(anyhow::Error::msg)?,
            processes: first.founders.keys().copied().map(process).collect(),
        })
    }
}

impl FoundingToken {
    pub fn in_folder(folder: &Path) -> Self {
        Self(folder.join(FILE_NAME))
    }

    pub fn beside(file: &Path) -> Self {
        Self(file.with_file_name(FILE_NAME))
    }

    pub fn issue(&self, cluster: ClusterId) -> Result<()> {
        self.write(&format!("{cluster}\n"))
    }

    /// Ties the token to the founders' present processes, before they are asked to found. A running
    /// founder remembers its cluster, so while those same processes are blank, nothing was founded
    /// and an interrupted attempt may be repeated.
    pub fn spend(&self, founders: &Founders) -> Result<()> {
        let path = self.0.display();
        let Some((cluster, spent_on)) = self.read()? else { bail!("there is no {path}") };
        ensure!(cluster == founders.cluster, "{path} is the token of another cluster");
        let are_same = founders.processes.iter().cloned().eq(spent_on.iter().cloned().map(Some));
        ensure!(
            spent_on.is_empty() || are_same,
            "an earlier `found` has spent {path}, and founders have restarted since"
        );
        let processes = founders.processes.iter().map(|it| it.as_deref().unwrap_or("unknown"));
        self.write(&format!("{cluster}\n{}\n", Vec::from_iter(processes).join(" ")))
    }

    /// Removes the token of a cluster that exists. Another cluster's stays.
    pub fn discard(&self, cluster: ClusterId) -> Result<()> {
        if self.read()?.is_none_or(|(named, _)| named != cluster) {
            return Ok(());
        }
        match fs::remove_file(&self.0).and_then(|()| braidstream_durable::sync_parent(&self.0)) {
            // Another operator's attempt has just ended too.
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            done => done.with_context(|| format!("cannot remove {}", self.0.display())),
        }
    }

    fn read(&self) -> Result<Option<(ClusterId, Vec<String>)>> {
        if !self.0.exists() {
            return Ok(None);
        }
        let path = self.0.display();
        let text = read_text(&self.0).with_context(|| format!("cannot read {path}"))?;
        let mut words = text.split_whitespace().map(String::from);
        let cluster = words.next().and_then(|word| ClusterId::try_from(word).ok());
        let cluster = cluster.with_context(|| format!("{path} does not hold a `cluster_id`"))?;
        Ok(Some((cluster, words.collect())))
    }

    fn write(&self, text: &str) -> Result<()> {
        braidstream_durable::write(&self.0, text)
            .with_context(|| format!("cannot write {}", self.0.display()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn founders(cluster: u128, processes: [&str; 2]) -> Founders {
        let processes = processes.map(|it| (!it.is_empty()).then(|| it.into())).into();
        Founders { cluster: ClusterId(cluster), processes }
    }

    fn new_token() -> (tempfile::TempDir, FoundingToken) {
        let folder = tempfile::tempdir().unwrap();
        let token = FoundingToken::in_folder(folder.path());
        token.issue(ClusterId(7)).unwrap();
        (folder, token)
    }

    #[test]
    fn a_spent_token_serves_only_the_processes_that_it_was_spent_on() {
        let (_folder, token) = new_token();
        token.spend(&founders(7, ["a", "b"])).unwrap();
        assert!(token.spend(&founders(7, ["a", "c"])).is_err());
        assert!(token.spend(&founders(7, ["a", ""])).is_err());
        token.spend(&founders(7, ["a", "b"])).unwrap();
        token.discard(ClusterId(7)).unwrap();
        assert!(token.spend(&founders(7, ["a", "b"])).is_err());
    }

    #[test]
    fn a_founder_with_no_process_id_may_have_restarted() {
        let (_folder, token) = new_token();
        token.spend(&founders(7, ["a", ""])).unwrap();
        assert!(token.spend(&founders(7, ["a", ""])).is_err());
    }

    #[test]
    fn another_clusters_token_is_neither_spent_nor_removed() {
        let (_folder, token) = new_token();
        assert!(token.spend(&founders(8, ["a", "b"])).is_err());
        token.discard(ClusterId(8)).unwrap();
        token.spend(&founders(7, ["c", "d"])).unwrap();
    }
}
