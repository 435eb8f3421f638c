//! Runs each command in a thread that waits for its turn before every call, so that only one runs at
//! a time and a seed replays exactly.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread::{self, JoinHandle};
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use braidstream_admin::SiteView;
use braidstream_cluster::{SiteChange, SiteRole};
use braidstream_replication::{Branch, HistoryId, Seqno};
use braidstream_seats::table::standby::{Answer, Place, Verdict};
use braidstream_standby::Refused;
use braidstream_standby::roles::{self, Control, Progress, Roles, Transfer};
use parking_lot::{Mutex, MutexGuard};
use rand::RngExt;

use crate::world::{NAMES, Order, Run, World};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verb {
    /// With so many checks, before it is stopped.
    Follow(u32),
    Switch,
    Cancel,
    /// Of `--node`.
    Promote,
    Lost,
    /// At `--source`, as `mend` does.
    AnnounceLoss,
}

/// Dropping it kills the command.
pub struct Process {
    turns: Sender<usize>,
    waits: Receiver<()>,
    thread: JoinHandle<Result<()>>,
}

/// What a command's thread has.
struct Line {
    world: Arc<Mutex<World>>,
    run: usize,
    source: usize,
    turns: Receiver<usize>,
    calls_left: Cell<usize>,
    waits: Sender<()>,
}

#[derive(Clone, Copy)]
struct Link<'a> {
    line: &'a Line,
    site: usize,
}

impl Process {
    pub fn start(shared: &Arc<Mutex<World>>, verb: Verb, source: usize) -> Self {
        let mut world = shared.lock();
        let run = world.runs.len();
        world.tell(format!("#{run} is {verb:?} from {} to {}", NAMES[source], NAMES[1 - source]));
        let started_at = world.now();
        world.runs.push(Run {
            started_at,
            verb,
            source,
            is_undisturbed: true,
            has_reached: [false; 2],
            has_missed: [false; 2],
            has_begun: false,
            has_opened: false,
            is_cancelled: false,
        });
        drop(world);
        let ((turns, own_turns), (own_waits, waits)) = (channel(), channel());
        let line = Line {
            world: shared.clone(),
            run,
            source,
            turns: own_turns,
            calls_left: Cell::new(0),
            waits: own_waits,
        };
        let thread = thread::spawn(move || line.run(verb));
        waits.recv().expect("it waits before its first call");
        Self { turns, waits, thread }
    }

    /// Lets it make so many calls. Returns whether it has another.
    pub fn step(&self, calls: usize) -> bool {
        self.turns.send(calls).is_ok() && self.waits.recv().is_ok()
    }

    pub fn finish(self) -> Result<()> {
        self.step(usize::MAX);
        self.thread.join().expect("it does not panic")
    }
}

impl Line {
    fn turn(&self) -> Result<MutexGuard<'_, World>> {
        if self.calls_left.get() == 0 {
            self.waits.send(())?;
            self.calls_left.set(self.turns.recv()?);
        }
        self.calls_left.update(|it| it - 1);
        Ok(self.world.lock())
    }

    fn run(&self, verb: Verb) -> Result<()> {
        let [source, standby] =
            [self.source, 1 - self.source].map(|site| Link { line: self, site });
        let roles = Roles { source: &source, standby: &standby };
        let is_rival = |run: &Run| run.verb == Verb::Switch && run.source == self.source;
        let begun = Vec::from_iter(self.turn()?.runs.iter().map(|it| is_rival(it) && it.has_begun));
        let result = match verb {
            Verb::Follow(checks) => self.follow(roles, checks),
            Verb::Switch => roles.switch(&mut &*self).map(drop),
            Verb::Cancel => roles.cancel_switch().map(drop),
            Verb::Promote => roles::promote(&standby, |_| Ok(source)).map(drop),
            Verb::Lost => roles.fence_old_source().map(drop),
            Verb::AnnounceLoss => roles::announce_loss(&source),
        };
        let mut world = self.turn()?;
        let said = result.as_ref().map_or_else(|it| format!("{it:#}"), |()| "done".into());
        world.tell(format!("#{} ends: {said}", self.run));
        // Of two that were promoted apart, only the operator can choose.
        if !said.contains("both sites sell") {
            self.check_one_sells(&mut world);
        }
        let seller = match verb {
            Verb::Cancel => self.source,
            Verb::Switch | Verb::Promote => 1 - self.source,
            _ => return result,
        };
        if result.is_ok() {
            let is_true = world.clusters[seller].sells() || !world.runs[self.run].is_undisturbed;
            world.check(is_true, "a command succeeds, and its site does not sell");
            if verb == Verb::Promote {
                world.note_repeated_promotion(self.run, seller);
            }
            let cancelled = world.runs.iter_mut().zip(begun).filter(|_| verb == Verb::Cancel);
            cancelled.for_each(|(run, has_begun)| run.is_cancelled |= has_begun);
        }
        result
    }

    fn check_one_sells(&self, world: &mut World) {
        let Run { verb, is_undisturbed, has_reached, has_opened, .. } = world.runs[self.run];
        let both_sell = world.clusters.iter().all(|it| it.sells() && !it.is_stranger);
        let name = if let Verb::Follow(_) = verb { "Follow".into() } else { format!("{verb:?}") };
        let is_fine = !(both_sell && is_undisturbed && has_reached == [true; 2]);
        let deed = if has_opened { "opens a second seller" } else { "leaves both selling" };
        world.check(is_fine, &format!("{name} reaches both sites, and {deed}"));
    }

    fn follow(&self, roles: Roles, checks: u32) -> Result<()> {
        let (mut view, mut progress) = (roles.join(&mut &*self)?, None);
        for _ in 0..checks {
            self.turn()?.runs[self.run].is_undisturbed = true;
            if let None | Some(Progress::Follows(_)) = progress {
                let is_whole = self.copy(&view).is_ok();
                progress = unless_refused(roles.check(&view, || is_whole))?;
            }
            match progress {
                Some(Progress::TookOver) if unless_refused(roles.fence_replaced())?.is_some() => {
                    return Ok(());
                }
                Some(Progress::WentBack) => match unless_refused(roles.join(&mut &*self))? {
                    Some(joined) => (view, progress) = (joined, None),
                    None => self.turn()?.runs[self.run].is_undisturbed = false,
                },
                Some(Progress::Follows(_)) => {}
                _ => self.turn()?.runs[self.run].is_undisturbed = false,
            }
            self.check_one_sells(&mut *self.turn()?);
        }
        Ok(())
    }

    fn copy(&self, standby: &SiteView) -> Result<()> {
        let sales = self.reach(self.source)?.clusters[self.source].sales.clone();
        let mut world = self.reach(1 - self.source)?;
        let cluster = &mut world.clusters[1 - self.source];
        ensure!(cluster.log_turn().turn == standby.site.turn, "its turn is over; run this again");
        // What is older than its place is refused, unless it is copied anew.
        if cluster.site().role == SiteRole::Copying || !cluster.sales.starts_with(&sales) {
            cluster.sales = sales;
        }
        Ok(())
    }

    fn reach(&self, site: usize) -> Result<MutexGuard<'_, World>> {
        let mut world = self.turn()?;
        if world.clusters[site].is_down || world.strikes() {
            self.miss(&mut world, site)?;
        }
        world.runs[self.run].has_reached[site] = true;
        Ok(world)
    }

    fn miss(&self, world: &mut World, site: usize) -> Result<()> {
        let run = &mut world.runs[self.run];
        (run.is_undisturbed, run.has_missed[site]) = (false, true);
        bail!("no answer from {}", NAMES[site])
    }
}

/// A follower tries again after any other error.
fn unless_refused<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.is::<Refused>() => Err(error),
        result => Ok(result.ok()),
    }
}

impl Transfer for &Line {
    fn catch_up(&mut self, _: &SiteView, standby: &SiteView) -> Result<()> {
        self.copy(standby)
    }

    fn reach(&mut self, ends: &[Seqno], standby: &SiteView) -> Result<()> {
        let has = Line::reach(self, 1 - self.source)?.clusters[1 - self.source].sales.len();
        if (has as Seqno) < ends[0] { self.copy(standby) } else { Ok(()) }
    }

    fn save_lost_writes(&mut self, _: &SiteView) -> Result<()> {
        let world = Line::reach(self, 1 - self.source)?;
        let cluster = &world.clusters[1 - self.source];
        ensure!(!cluster.sells() && !cluster.site().is_standby(), "it has changed; run this again");

        Ok(())
    }

    fn turn_round(&mut self, _: &SiteView, _: &SiteView) -> Result<()> {
        Line::reach(self, self.source).map(drop)
    }
}

impl Control for Link<'_> {
    fn name(&self) -> String {
        NAMES[self.site].into()
    }

    fn view(&self) -> Result<SiteView> {
        let mut world = self.line.reach(self.site)?;
        let (view, is_newest) = world.view(self.site);
        world.runs[self.line.run].is_undisturbed &= is_newest;
        Ok(view)
    }

    fn change(&self, change: SiteChange) -> Result<()> {
        let (Line { run, .. }, site) = (self.line, self.site);
        let mut world = self.line.reach(site)?;
        let order = Order { run: *run, site, lineage: world.clusters[site].lineage().id, change };
        if world.strikes() {
            world.delayed.push(order);
            return self.line.miss(&mut world, site);
        }
        world.apply(order)?;
        if world.strikes() {
            return self.line.miss(&mut world, site).context("the outcome is unknown");
        }
        world.runs[*run].has_begun = true;
        Ok(())
    }

    fn records(&self, view: &SiteView) -> Result<Vec<Answer>> {
        let mut world = self.line.reach(self.site)?;
        let cluster = &mut world.clusters[self.site];
        let newest = cluster.sales.len() as Seqno;
        let branch = Branch { id: HistoryId { epoch: 1, tag: 0 }, first: 0 };
        cluster.record.place = Some(Place { seqno: newest, branch });
        let record = cluster.log_turn();
        ensure!(record.turn >= view.site.turn, "it has an old map; run this again");
        Ok(vec![Answer { record, newest, is_empty: newest == 0, verdict: Verdict::Done }])
    }

    fn has_keys(&self) -> Result<bool> {
        Ok(!self.line.reach(self.site)?.clusters[self.site].sales.is_empty())
    }

    fn waits_to_retry(&self, _: Instant) -> bool {
        let Ok(mut world) = self.line.turn() else { return false };
        let retries = world.dice.random_bool(0.7);
        if !retries {
            _ = self.line.miss(&mut world, self.site);
        }
        retries
    }
}
