//! `standby lost`: what an old source had that its standby lacked, when that was promoted.

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use braidstream_admin::SiteView;
use braidstream_cluster::SiteRole;
use braidstream_tail::{Consumer, Position, write_lines};

use crate::Pair;
use crate::cluster::places;

/// How long the list may get no further.
const PATIENCE: Duration = Duration::from_secs(30);

pub struct Losses {
    pub partitions: usize,
    /// Those that are listed with all their keys, since it is not known which were lost.
    pub listed_whole: usize,
    /// The users and libraries that differ between the sites.
    pub differing_names: Vec<String>,
}

impl Pair {
    /// Fences the cluster of `--node`, and lists its writes that the source lacks as `tail` would.
    pub fn list_lost_writes(&self, mut out: impl Write + Send) -> Result<Losses> {
        let (new, old) = self.roles().fence_old_source()?;
        let ends = self.standby.partitions(&old).read()?;
        let starts = places(&self.source.partitions(&new).read()?);
        let is_known = self.standby.has_places(&starts)?;
        let records = starts.iter().zip(&is_known);
        let records =
            records.map(|(it, &known)| it.filter(|_| known).map(|it| (it.seqno, it.branch)));
        let position = Position::after(records, &self.standby.admin.status()?)?;
        let behind = |position: &Position| {
            let ends = (0..).zip(&ends);
            ends.filter(|(at, end)| position.seqno(*at) < Some(end.record.since)).count()
        };
        let (admin, transport) = (self.standby.admin.clone(), self.standby_links.clone());
        let mut consumer = Consumer::start(admin, transport, Some(position))?.with_parcels();
        let (mut touched, mut whole) =
            (vec![false; old.partitions], Vec::from_iter(is_known.iter().map(|it| !it)));
        let mut progress = (0, Instant::now());
        while behind(consumer.position()) > 0 {
            if let Some(batch) = consumer.next_batch(Duration::from_millis(100))? {
                ensure!(!batch.goes_back(), "the old source has gone back; run this again");
                batch.full_snapshots().for_each(|it| whole[usize::from(it)] = true);
                batch.partitions_with_keys().for_each(|it| touched[usize::from(it)] = true);
                write_lines(batch.in_database(None), &mut out)?;
                progress.1 = Instant::now();
            } else if std::mem::replace(&mut progress.0, consumer.catch_up_bytes()) < progress.0 {
                progress.1 = Instant::now();
            }
            ensure!(
                progress.1.elapsed() < PATIENCE,
                "the old source sends nothing more; if it has its own CA, give --node-link-tls"
            );
        }
        // Following the new source undoes them, and that would have been listed too.
        let role = self.roles().standby.confirm()?.site.role;
        ensure!(matches!(role, SiteRole::Fenced | SiteRole::Leaving), "it has begun to follow");
        let count = |flags: &[bool]| flags.iter().filter(|&&it| it).count();
        let (ours, theirs) = (&old.users.by_name, &new.users.by_name);
        let differs = |name: &&String| {
            ours.get(*name).map(|it| &it.rules) != theirs.get(*name).map(|it| &it.rules)
        };
        let names = BTreeSet::from_iter(ours.keys().chain(theirs.keys()).filter(differs).cloned());
        Ok(Losses {
            partitions: count(&touched),
            listed_whole: count(&whole),
            differing_names: names.into_iter().collect(),
        })
    }

    pub(crate) fn save_lost_writes(&self, new: &SiteView, path: Option<&Path>) -> Result<()> {
        let name = format!("lost-writes-{}-{}.jsonl", new.lineage.id, new.site.generation);
        let (path, mut listed) = (path.map_or(PathBuf::from(name), PathBuf::from), None);
        let saved = braidstream_durable::replace_shared(&path, |file| {
            listed = Some(
                self.list_lost_writes(file).map_err(|it| io::Error::other(format!("{it:#}")))?,
            );
            Ok(())
        });
        saved.with_context(|| format!("cannot list the lost writes in {}", path.display()))?;
        tracing::warn!("{}: {}", path.display(), listed.expect("it was saved"));
        Ok(())
    }
}

impl std::fmt::Display for Losses {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "{} partitions have lost writes", self.partitions)?;
        if self.listed_whole > 0 {
            write!(f, "; {} are listed with all their keys, lost or not", self.listed_whole)?;
        }
        match self.differing_names.join(", ") {
            names if names.is_empty() => Ok(()),
            names => write!(f, "; these users and libraries differ between the sites: {names}"),
        }
    }
}
