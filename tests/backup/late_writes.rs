//! A restore whose requests, or whose process, are held up.

use braidstream_local::{Cluster, Plan, Process, Signal};

use crate::line::Line;
use crate::rig::{Contents, PATIENCE, Site, contents, node, program, say, wait_for};

const SEATS: usize = 40;

struct Restore {
    line: Line,
    target: Cluster,
    expected: Contents,
    site: Site,
}

impl Restore {
    fn of(lines: impl IntoIterator<Item = String>) -> Self {
        let site = Site::new();
        let source = site.cluster(1, 2);
        say(&source, lines);
        site.run(&format!("backup --to b {}", node(&source)));
        let plan = Plan::new(program(), site.path("target"));
        let mut target =
            Cluster::open(Plan { nodes: Some(1), partitions: Some(4), ..plan }).unwrap();
        let line = Line::to(&mut target);
        target.start_all().unwrap();
        target.wait_healthy(PATIENCE).unwrap();
        Self { line, target, expected: contents(&source), site }
    }

    fn command(&self) -> String {
        format!("restore --from b {}", node(&self.target))
    }

    /// Returns once the line has failed at `text`.
    fn start(&self, text: &'static str) -> Process {
        self.line.fail_at(text);
        let process = self.site.spawn(&self.command());
        self.line.wait_for_failure();
        process
    }

    fn sell_seats(&self) {
        say(&self.target, seats("sold"));
    }

    #[track_caller]
    fn assert_sold(&self, count: usize) {
        let seats = contents(&self.target).into_iter().filter(|(key, _)| key.starts_with("seat:"));
        let states = Vec::from_iter(seats.flat_map(|(_, (value, _))| value));
        assert_eq!(states, vec!["sold"; count]);
    }

    #[track_caller]
    fn assert_late_writes_get(&self, error: &str) {
        let replies = self.line.deliver();
        assert!(
            !replies.is_empty() && replies.iter().all(|it| it.starts_with(error)),
            "{replies:?}"
        );
    }
}

fn seats(state: &str) -> impl Iterator<Item = String> {
    (0..SEATS).map(move |seat| format!("SET seat:{seat} {state}"))
}

fn succeeds(mut process: Process) -> bool {
    wait_for(|| process.try_wait().unwrap()).success()
}

#[test]
fn writes_that_arrive_after_the_restore_has_returned_are_refused() {
    let restore = Restore::of(seats("free"));
    let process = restore.start("seat:");
    restore.line.mend();
    assert!(succeeds(process));
    assert_eq!(contents(&restore.target), restore.expected);

    restore.sell_seats();
    say(&restore.target, (0..SEATS / 2).map(|seat| format!("DEL seat:{seat}")));
    restore.assert_late_writes_get("-FENCED");
    restore.assert_sold(SEATS / 2);
}

#[test]
fn a_restore_that_wakes_after_its_rerun_and_a_restart_writes_nothing() {
    let mut restore = Restore::of(seats("free"));
    let mut first = restore.start("seat:");
    first.pause().unwrap();
    restore.line.mend();
    restore.site.run(&restore.command());
    assert_eq!(contents(&restore.target), restore.expected);

    restore.sell_seats();
    restore.target.kill_all().unwrap();
    restore.target.start_stopped().unwrap();
    restore.target.wait_healthy(PATIENCE).unwrap();
    let sold = contents(&restore.target);
    first.signal(Signal::CONT).unwrap();
    assert!(!succeeds(first));
    assert_eq!(contents(&restore.target), sold);
}

#[test]
fn a_killed_restore_undoes_no_later_write_even_if_it_is_never_run_again() {
    let restore = Restore::of(seats("free"));
    // Its last requests may be on their way still, so the client's must look different.
    drop(restore.start("free"));
    restore.sell_seats();
    restore.assert_late_writes_get("-CONFLICT");
    restore.assert_sold(SEATS);
}

#[test]
fn a_killed_restore_brings_back_no_key_that_a_client_has_deleted() {
    let restore = Restore::of(seats("free"));
    drop(restore.start("free"));
    restore.sell_seats();
    say(&restore.target, (0..SEATS).map(|seat| format!("DEL seat:{seat}")));
    assert!(!restore.line.deliver().is_empty());
    restore.assert_sold(0);
}

/// A hold that ends during a run looks the same to the nodes.
#[test]
fn a_restore_that_is_alive_writes_keys_that_were_deleted_since_it_began() {
    let restore = Restore::of(seats("free"));
    let process = restore.start("free");
    restore.sell_seats();
    say(&restore.target, (0..SEATS).map(|seat| format!("DEL seat:{seat}")));
    restore.line.mend();
    assert!(succeeds(process));
    assert_eq!(contents(&restore.target), restore.expected);
}

#[test]
fn a_hash_arrives_whole_with_its_expiry_and_a_restore_outlasts_a_restart() {
    let fields = (0..2_000).map(|seat| format!(" seat{seat} {}", "x".repeat(500)));
    // The mark is there twice, so that one is whole wherever the line divides the bytes.
    let hash = format!("HSET map{} last-field last-field", String::from_iter(fields));
    let mut restore = Restore::of([hash, "EXPIRE map 3600".into()]);
    let process = restore.start("last-field");
    restore.target.kill_all().unwrap();
    restore.target.start_stopped().unwrap();
    restore.target.wait_healthy(PATIENCE).unwrap();
    assert!(!contents(&restore.target).contains_key("map"), "a part of the hash is there");

    restore.line.mend();
    assert!(succeeds(process));
    assert!(contents(&restore.target) == restore.expected);
}
