//! Keeps the servers and the load on separate cores.

use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Result, ensure};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// A server's program, and the cores that it may use, if not all.
#[derive(Clone)]
pub(super) struct Program {
    pub path: PathBuf,
    pub cores: Option<CpuSet>,
}

impl Program {
    pub fn confine(&self, mut command: Command) -> Command {
        if let Some(cores) = self.cores {
            // SAFETY: the closure makes one system call, and neither allocates nor locks.
            unsafe { command.pre_exec(move || Ok(sched_setaffinity(None, &cores)?)) };
        }
        command
    }
}

/// Returns `count` of this thread's cores. It and the threads that it starts keep only the others.
pub(super) fn give_up(count: usize) -> Result<CpuSet> {
    let (servers, load) = split(&sched_getaffinity(None)?, count)?;
    sched_setaffinity(None, &load)?;
    Ok(servers)
}

fn split(all: &CpuSet, count: usize) -> Result<(CpuSet, CpuSet)> {
    let total = all.count() as usize;
    ensure!(count < total, "--server-cores must leave the load at least one of the {total} cores");
    let (mut first, mut rest) = (CpuSet::new(), *all);
    for core in (0..CpuSet::MAX_CPU).filter(|&core| all.is_set(core)).take(count) {
        first.set(core);
        rest.unset(core);
    }
    Ok((first, rest))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn set(cores: &[usize]) -> CpuSet {
        let mut set = CpuSet::new();
        cores.iter().for_each(|&core| set.set(core));
        set
    }

    #[test]
    fn servers_and_load_get_separate_cores_of_those_allowed() {
        assert_eq!(split(&set(&[3, 5, 8]), 2).unwrap(), (set(&[3, 5]), set(&[8])));
        assert!(split(&set(&[3, 5, 8]), 3).is_err());
    }
}
