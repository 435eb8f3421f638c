//! Follows the file in which whatever makes the faults names each node that it has just killed.
//!
//! A line is dated by when it appears, so no other machine's clock is involved.

use std::fs::File;
use std::io::{BufRead, BufReader, Seek, SeekFrom};
use std::path::Path;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Context, Result};

use super::Run;
use crate::history::{Death, Micros, Node, Note};

const READ_INTERVAL: Duration = Duration::from_millis(1);

/// The deaths that their nodes' probes have not yet taken over.
#[derive(Default)]
pub struct LoggedDeaths(Mutex<Vec<Death>>);

impl LoggedDeaths {
    pub fn take(&self, node: Node) -> Vec<Death> {
        self.lock().extract_if(.., |death| death.node == node).collect()
    }

    fn lock(&self) -> MutexGuard<'_, Vec<Death>> {
        self.0.lock().expect("no holder panics")
    }
}

pub struct DeathLog {
    file: BufReader<File>,
    unfinished: String,
    /// When the file last had nothing new. Connections made by then were not to a successor.
    quiet_at: Micros,
}

impl DeathLog {
    /// Creates the file if need be. What it already holds is about an earlier run.
    pub fn open(path: &Path) -> Result<Self> {
        let file = File::options().read(true).append(true).create(true).open(path);
        let mut file = file.with_context(|| format!("cannot open {}", path.display()))?;
        file.seek(SeekFrom::End(0))?;
        Ok(Self { file: BufReader::new(file), unfinished: String::new(), quiet_at: 0 })
    }

    /// The next whole line, and a time by which it had not been written.
    fn next(&mut self, now: Micros) -> Result<Option<(String, Micros)>> {
        self.file.read_line(&mut self.unfinished).context("cannot read the log of deaths")?;
        if !self.unfinished.ends_with('\n') {
            self.quiet_at = now;
            return Ok(None);
        }
        Ok(Some((std::mem::take(&mut self.unfinished).trim().to_owned(), self.quiet_at)))
    }
}

impl Run {
    pub(super) fn follow(&self, mut log: DeathLog) -> Result<()> {
        while !self.is_over() {
            let Some((name, connected_by)) = log.next(self.history.now())? else {
                std::thread::sleep(READ_INTERVAL);
                continue;
            };
            let (nodes, dead_by) = (&self.routes.nodes, self.history.now());
            match (0..nodes.count() as Node).find(|&node| *nodes.name(node) == *name) {
                Some(node) => self.logged_deaths.lock().push(Death { node, connected_by, dead_by }),
                None => {
                    let text =
                        format!("the log of deaths has {name:?}, which is no node's address");
                    self.history.note(&Note::Failure(text))?;
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn only_new_and_whole_lines_count() {
        let mut file = tempfile::NamedTempFile::new().unwrap();
        writeln!(file, "old:7000").unwrap();
        let mut log = DeathLog::open(file.path()).unwrap();
        assert_eq!(log.next(1).unwrap(), None);
        write!(file, "db0:70").unwrap();
        assert_eq!(log.next(2).unwrap(), None);
        writeln!(file, "00\ndb1:7000").unwrap();
        assert_eq!(log.next(3).unwrap(), Some(("db0:7000".into(), 2)));
        assert_eq!(log.next(4).unwrap(), Some(("db1:7000".into(), 2)));
    }
}
