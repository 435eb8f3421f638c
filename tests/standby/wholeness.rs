//! Nothing that reads a standby takes half a copy for a whole one (rule B3).

use std::thread::sleep;
use std::time::Duration;

use braidstream_cluster::{SiteChange, SiteRole};
use braidstream_local::Process;
use braidstream_rig::{Rig, assert_refused, assert_says, until};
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
fn a_backup_stores_nothing_while_its_site_does_not_sell_and_catches_up_once_it_does() {
    let (first, second) = start_both(setup(1), setup(1));
    let _follower = follow(&first, &second);
    catch_up(&second);
    let sites = [&first, &second];
    let _backups = sites.map(|it| Process::spawn(it.command("backup --follow --to backup")));
    let spans = |site: &Rig| {
        let list = braidstream_rig::attempt_in(site.folder.path(), "backup --to backup --list");
        list.unwrap_or_default().matches("can restore").count()
    };
    let rewrite_a_seat = |seller: &Rig, standby: &Rig| {
        let before = bytes_in(&standby.path("backup"));
        for _ in 0..15 {
            let noise = String::from_iter((0..200_000).map(|_| rand::random_range('!'..='~')));
            seller.ask_until_served(&["SET", "seat", &noise]);
            until("the standby has it", || stale(standby, "GET seat") == noise);
        }
        until("the seller's backup has them", || bytes_in(&seller.path("backup")) > 2 << 20);
        let growth = bytes_in(&standby.path("backup")).saturating_sub(before);
        assert!(growth < 1 << 20, "the standby's backup grew by {growth} bytes");
    };
    until("the source's backup has a moment", || spans(&first) > 0);
    rewrite_a_seat(&first, &second);
    attempt("switch", &first, &second).unwrap();
    let _follower = follow(&second, &first);
    until("the new seller's backup has a moment", || spans(&second) > 0);
    rewrite_a_seat(&second, &first);

    second.ask_until_served(&["SET", "seat", "ada"]);
    let before = spans(&first);
    attempt("switch", &second, &first).unwrap();
    until("a new span begins", || spans(&first) > before);
    let restored = setup(1).start();
    restored.run(&format!("restore --from {}", first.path("backup").display()));
    assert_eq!(restored.say("GET seat"), "ada");
}

/// A file that vanishes meanwhile counts as empty.
fn bytes_in(path: &std::path::Path) -> u64 {
    match std::fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|it| bytes_in(&it.path())).sum(),
        Err(_) => path.metadata().map_or(0, |it| it.len()),
    }
}
