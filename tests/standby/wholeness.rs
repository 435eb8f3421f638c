//! Nothing that reads a standby takes half a copy for a whole one (rule B3).

use std::thread::sleep;
use std::time::Duration;

use braidstream_cluster::{SiteChange, SiteRole};
use braidstream_local::Process;
use braidstream_rig::{assert_refused, assert_says, until};
use braidstream_seats::table::standby::{Put, Verdict};

use crate::contents::assert_equal;
use crate::late_requests::{orphan, put};
use crate::sites::{attempt, catch_up, follow, setup, short_of_memory, stale, start_both};
use crate::traffic::sell_seats;

const PROMOTE: &str = "standby promote --accept-data-loss";

#[test]
fn a_partition_with_no_place_is_not_read_listed_or_promoted() {
    let site = setup(1).partitions(1).start();
    until("it knows of sites", || site.status().map.knows_sites());
    site.say("SET seat ada");
    // As `mend` leaves a standby: it has keys, and the map calls it whole.
    let mut state = site.status().site;
    state.set_role(SiteRole::Following);
    state.revision += 1;
    site.cluster.admin().change_site(SiteChange { site: state, users: None }).unwrap();
    until("it stops", || site.say("GET seat").contains("STANDBY"));
    assert_says(&stale(&site, "GET seat"), "LOADING");
    for line in ["DBSIZE", "KEYS *", "SCAN 0"] {
        assert_says(&site.wire(0).call(line), "LOADING");
    }
    assert_refused(site.attempt(PROMOTE), "not a whole copy");
}

#[test]
fn tail_gives_a_parcel_as_one_snapshot() {
    let (standby, base) = orphan();
    let _tail = Process::spawn(standby.command("tail --output lines")).unwrap();
    let lines = || std::fs::read_to_string(standby.path("lines")).unwrap_or_default();
    until("it has started", || lines().contains("ada"));
    let keys = Vec::from_iter((0..100).map(|it| format!("pair{it}")));
    let writes = Vec::from_iter(keys.iter().map(|key| (&**key, "sold")));
    assert_eq!(put(&standby, Put { entries: 1, ..base }, 0, &writes), Verdict::Early);
    until("it has them all", || lines().matches("pair").count() == keys.len());
    let all = lines();
    let mut of_parcel = all.lines().filter(|it| it.contains("pair"));
    assert!(of_parcel.all(|it| it.contains("snapshot_item")) && !all.contains("braidstream:"));
}

#[test]
fn a_follower_notices_that_its_standby_has_gone_back() {
    let (source, mut standby) = start_both(setup(1), setup(1));
    let _follower = follow(&source, &standby);
    catch_up(&standby);
    let (data, old) = (standby.cluster.data_dir(0), standby.path("old"));
    standby.cluster.kill(0).unwrap();
    braidstream_rig::stdout_of(std::process::Command::new("cp").arg("-a").arg(&data).arg(&old));
    standby.start_all();
    source.say("SET seat ada");
    until("the sale arrives", || stale(&standby, "GET seat") == "ada");

    standby.cluster.kill(0).unwrap();
    std::fs::remove_dir_all(&data).and_then(|()| std::fs::rename(old, data)).unwrap();
    standby.cluster.start(0).unwrap();
    until("the standby serves again", || {
        _ = standby.attempt("force-election --accept-data-loss");
        standby.disconnect();
        standby.try_say("GET seat").is_some_and(|it| it.contains("STANDBY"))
    });
    until("the sale arrives again", || stale(&standby, "GET seat") == "ada");
}

#[test]
fn a_partition_on_disk_is_copied_again() {
    let one = || short_of_memory(1).partitions(1);
    let (old, new) = start_both(one(), one());
    sell_seats(&old, "sold", 30_000);
    let follower = follow(&old, &new);
    catch_up(&new);
    drop(follower);
    old.say("SET lost eve");
    new.attempt(PROMOTE).unwrap();
    let _follower = follow(&new, &old);
    catch_up(&old);
    assert_equal(&new, &old);
    assert!(old.node_status(0).counters.block_reads > 0, "nothing was read from disk");
}

#[test]
fn a_backup_has_no_moment_at_which_another_site_sold() {
    let (first, second) = start_both(setup(1), setup(1));
    let _follower = follow(&first, &second);
    catch_up(&second);
    let _backup = Process::spawn(first.command("backup --follow --to backup")).unwrap();
    let list = || braidstream_rig::attempt_in(first.folder.path(), "backup --to backup --list");
    let spans = || list().unwrap_or_default().matches("can restore").count();
    until("it has a moment", || spans() > 0);
    attempt("switch", &first, &second).unwrap();
    sleep(Duration::from_secs(2));
    let (stopped, before) = (list().unwrap(), spans());
    sleep(Duration::from_secs(2));
    assert_eq!(list().unwrap(), stopped);
    attempt("switch", &second, &first).unwrap();
    until("a new span begins", || spans() > before);
}

#[test]
#[should_panic(expected = "known bug:")]
fn a_drop_shrinks_the_backup_of_a_standby() {
    let (source, standby) = start_both(setup(1), setup(1));
    let _follower = follow(&source, &standby);
    catch_up(&standby);
    let backup = Process::spawn(standby.command("backup --follow --to backup")).unwrap();
    let size = || bytes_in(&standby.path("backup"));
    until("it has many versions of one key", || {
        let noise = String::from_iter((0..200_000).map(|_| rand::random_range('!'..='~')));
        source.ask_until_served(&["SET", "seat", &noise]);
        size() > 3 << 20
    });
    drop(backup);
    sleep(Duration::from_secs(2));
    let drop = "backup --to backup --drop-older-than 1s";
    braidstream_rig::attempt_in(standby.folder.path(), drop).unwrap();
    assert!(size() < 1 << 20, "known bug: a drop counts from a moment, and a standby adds none");
}

/// A file that vanishes meanwhile counts as empty.
fn bytes_in(path: &std::path::Path) -> u64 {
    match std::fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|it| bytes_in(&it.path())).sum(),
        Err(_) => path.metadata().map_or(0, |it| it.len()),
    }
}
