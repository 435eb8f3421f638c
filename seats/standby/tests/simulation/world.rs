//! The two clusters, and what must hold whenever one of their maps changes.
//!
//! A cluster is its real map and one partition. Raft is ideal, but any read of a map may be old.

use anyhow::{Result, bail};
use braidstream_admin::SiteView;
use braidstream_cluster::{
    CLUSTER_VERSION, Command, Lineage, LineageId, Map, NodeInfo, Site, SiteChange, SiteRole,
};
use braidstream_seats::standing::Standing;
use braidstream_seats::table::standby::Record;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::commands::Verb;

pub const NAMES: [&str; 2] = ["A", "B"];

pub struct Cluster {
    /// Oldest first, since its last recovery.
    pub maps: Vec<Map>,
    pub sales: Vec<u32>,
    pub record: Record,
    pub is_down: bool,
    /// It was deployed anew, and has not been a standby yet.
    pub is_stranger: bool,
    /// When it was last told to sell.
    opened_at: usize,
    /// When that command started, if it was a promotion.
    promoted_at: Option<usize>,
}

/// What the checks know of a command.
pub struct Run {
    pub verb: Verb,
    pub source: usize,
    pub started_at: usize,
    /// Nothing has failed for it, and nobody else has changed a map, since it began or opened a site.
    pub is_undisturbed: bool,
    pub has_reached: [bool; 2],
    pub has_missed: [bool; 2],
    /// It knows that one of its changes has applied.
    pub has_begun: bool,
    pub has_opened: bool,
    pub is_cancelled: bool,
}

pub struct Order {
    pub run: usize,
    pub site: usize,
    pub lineage: LineageId,
    pub change: SiteChange,
}

pub struct Failure {
    pub what: String,
    pub story: Vec<String>,
}

pub struct World {
    pub dice: StdRng,
    pub clusters: [Cluster; 2],
    pub runs: Vec<Run>,
    pub delayed: Vec<Order>,
    /// The chance that a call fails, or gets an old answer.
    pub fault_rate: f64,
    has_promoted_blindly: bool,
    has_recovered: bool,
    story: Vec<String>,
    /// The first of each kind.
    pub failures: Vec<Failure>,
}

fn members(site: usize) -> Vec<NodeInfo> {
    let [client_address, link_address, control_address] =
        [7000, 7200, 7100].map(|port| format!("{}:{port}", NAMES[site]));
    vec![NodeInfo { id: 0, client_address, link_address, control_address, rack: None }]
}

impl Cluster {
    fn new(site: usize, lineage: u64) -> Self {
        Self::of_version(site, lineage, CLUSTER_VERSION)
    }

    pub fn of_version(site: usize, lineage: u64, version: u32) -> Self {
        let mut map = Map::default();
        for command in [
            Command::Bootstrap { members: members(site), partitions: 1 },
            Command::SetLineage(Lineage::new(LineageId(lineage))),
            Command::RaiseClusterVersion(version),
        ] {
            map.apply(&command).unwrap();
        }
        Self {
            maps: vec![map],
            sales: Vec::new(),
            record: Record::default(),
            is_down: false,
            is_stranger: true,
            opened_at: 0,
            promoted_at: None,
        }
    }

    pub fn map(&self) -> &Map {
        self.maps.last().unwrap()
    }

    pub fn site(&self) -> &Site {
        self.map().site()
    }

    pub fn lineage(&self) -> &Lineage {
        self.map().lineage().unwrap()
    }

    /// As its partition does before anything else.
    pub fn log_turn(&mut self) -> Record {
        if self.record.turn < self.site().turn {
            (self.record.turn, self.record.since) = (self.site().turn, self.sales.len() as u64);
        }
        self.record
    }

    pub fn sells(&self) -> bool {
        self.site().turn.max(self.record.turn).is_multiple_of(2)
    }
}

impl World {
    pub fn new(seed: u64) -> Self {
        let mut clusters = [0, 1].map(|site| Cluster::new(site, site as u64 + 1));
        (clusters[0].is_stranger, clusters[0].sales) = (false, vec![0]);
        Self {
            dice: StdRng::seed_from_u64(seed),
            clusters,
            runs: Vec::new(),
            delayed: Vec::new(),
            fault_rate: 0.0,
            has_promoted_blindly: false,
            has_recovered: false,
            story: Vec::new(),
            failures: Vec::new(),
        }
    }

    pub fn now(&self) -> usize {
        self.story.len()
    }

    pub fn tell(&mut self, line: String) {
        self.story.push(line);
    }

    pub fn check(&mut self, holds: bool, what: &str) {
        if !holds && self.failures.iter().all(|it| it.what != what) {
            self.failures.push(Failure { what: what.into(), story: self.story.clone() });
        }
    }

    pub fn strikes(&mut self) -> bool {
        self.dice.random_bool(self.fault_rate)
    }

    /// By their maps, and as a pair.
    pub fn both_sell(&self) -> bool {
        self.clusters.iter().all(|it| it.site().is_selling() && !it.is_stranger)
    }

    /// Whether the operator's last word was that this site should sell, and not the other.
    pub fn was_promoted_last(&self, site: usize) -> bool {
        let (own, other) = (&self.clusters[site], &self.clusters[1 - site]);
        own.promoted_at > Some(other.opened_at)
    }

    /// The newest, or one that a lagging node still has. Also says whether it is the newest.
    pub fn view(&mut self, site: usize) -> (SiteView, bool) {
        let (lag, maps) = (usize::from(self.strikes()), &self.clusters[site].maps);
        (SiteView::of(&maps[(maps.len() - 1).saturating_sub(lag)]).unwrap(), lag == 0)
    }

    pub fn apply(&mut self, Order { run, site, lineage, change }: Order) -> Result<()> {
        let cluster = &mut self.clusters[site];
        let (mut map, old, new) =
            (cluster.map().clone(), cluster.site().clone(), change.site.clone());
        if cluster.lineage().id != lineage
            || map.apply(&Command::ChangeSite(change.into())).is_err()
        {
            bail!("the map has changed; run this again");
        }
        if cluster.is_stranger && new.is_standby() {
            cluster.is_stranger = false;
            cluster.maps.clear();
        }
        cluster.maps.push(map);
        let (verb, Site { role, generation, turn, switch, .. }) = (self.runs[run].verb, &new);
        let named = if switch.is_some() { ", with a switchover" } else { "" };
        self.tell(format!(
            "#{run} makes {} {role:?}: turn {turn}, generation {generation}{named}",
            NAMES[site]
        ));
        // A site adds 1 once its peer has given way, and a promotion adds more.
        let ends_blindness = Standing::of(self.clusters[site].lineage(), &old).sells_blindly()
            && new.generation == old.generation + 1;
        let is_raised = verb == Verb::Promote && new.generation > old.generation && !ends_blindness;
        let opens = new.is_selling() && (!old.is_selling() || is_raised);
        if opens && !self.runs[run].is_undisturbed {
            self.runs[run].has_reached[1 - site] = false;
        }
        for (at, other) in self.runs.iter_mut().enumerate() {
            other.is_undisturbed = at == run && (other.is_undisturbed || opens);
        }
        if opens {
            self.check_opening(run, site, &old);
        } else if old.is_selling() && !new.is_selling() {
            self.check_stop(run, site, new.role);
        }
        Ok(())
    }

    fn check_opening(&mut self, run: usize, site: usize, old: &Site) {
        self.runs[run].has_opened = true;
        let is_forced = self.runs[run].verb == Verb::Promote;
        self.has_promoted_blindly |= is_forced && self.runs[run].has_missed[1 - site];
        let cluster = &mut self.clusters[site];
        cluster.opened_at = self.story.len();
        cluster.promoted_at = is_forced.then_some(self.runs[run].started_at);
        if !self.has_promoted_blindly && !self.has_recovered {
            self.check(
                !self.both_sell(),
                "both sell, though no promotion has missed the other site",
            );
            let has_all = self.clusters[0].sales == self.clusters[1].sales;
            self.check(is_forced || !old.is_standby() || has_all, "a switchover has lost a sale");
        }
    }

    /// A promotion that finds its site selling is the operator's word too.
    pub fn note_repeated_promotion(&mut self, run: usize, site: usize) {
        let (Run { started_at, has_opened, .. }, now) = (&self.runs[run], self.story.len());
        let cluster = &mut self.clusters[site];
        if !has_opened && cluster.site().is_selling() && cluster.opened_at < *started_at {
            (cluster.opened_at, cluster.promoted_at) = (now, Some(*started_at));
        }
    }

    fn check_stop(&mut self, run: usize, site: usize, role: SiteRole) {
        let Run { verb, is_cancelled, .. } = self.runs[run];
        let is_late = is_cancelled && role == SiteRole::Leaving;
        self.check(!is_late, "a cancelled switchover stops the sales");
        let is_wrong = role == SiteRole::Fenced && self.was_promoted_last(site);
        self.check(verb == Verb::Promote || !is_wrong, "the site that was promoted last is fenced");
        let is_demoted = role == SiteRole::Joining && self.was_promoted_last(site);
        self.check(!is_demoted, "the site that was promoted last is made a standby");
    }

    pub fn sell(&mut self, site: usize) {
        let (sale, cluster) = (self.dice.random(), &mut self.clusters[site]);
        if cluster.sells() && !cluster.is_stranger && !cluster.is_down {
            cluster.log_turn();
            cluster.sales.push(sale);
        }
    }

    /// From a node that had missed the map's last changes. Its partition may have seen them.
    pub fn recover(&mut self, site: usize) {
        let (id, cluster) = (LineageId(self.dice.random()), &mut self.clusters[site]);
        let at = self.dice.random_range(0..cluster.maps.len());
        let (mut map, mut lineage) = (cluster.maps[at].clone(), cluster.lineage().clone());
        lineage.replaces.insert(std::mem::replace(&mut lineage.id, id));
        map.recover(lineage, &members(site), map.version() + Lineage::ERA);
        if self.dice.random() {
            cluster.record.turn = cluster.record.turn.min(map.site().turn);
        }
        let Site { role, generation, .. } = map.site().clone();
        // It may have forgotten its own promotion.
        (cluster.maps, cluster.promoted_at) = (vec![map], None);
        self.has_recovered = true;
        self.disturb(format!("{} is recovered as {role:?}, generation {generation}", NAMES[site]));
    }

    pub fn deploy_anew(&mut self, site: usize) {
        self.clusters[site] = Cluster::new(site, self.dice.random());
        self.disturb(format!("{} is deployed anew", NAMES[site]));
    }

    fn disturb(&mut self, line: String) {
        self.runs.iter_mut().for_each(|it| it.is_undisturbed = false);
        self.tell(line);
    }
}
