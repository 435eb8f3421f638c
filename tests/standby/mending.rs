//! What follows from `mend`, and who hears of it.

use std::fs::{self, File};

use braidstream_cluster::{SiteChange, SiteRole};
use braidstream_local::{Process, Signal};
use braidstream_rig::{Rig, show, until};
use braidstream_seats::table::standby::{Put, Request, Verdict, encode};

use crate::late_requests::{ask, orphan_of, put};
use crate::sites::{catch_up, exit_of, follow, setup, short_of_memory, start_both};
use crate::traffic::sell_seats;

/// Restarts the only node, with a bad block wherever its checkpoints have `value`.
pub fn damage(rig: &mut Rig, value: &str) {
    rig.cluster.kill(0).unwrap();
    damage_files(rig, 0, value);
    rig.cluster.start(0).unwrap();
}

fn damage_files(rig: &Rig, node: u32, value: &str) {
    for file in fs::read_dir(rig.cluster.data_dir(node)).unwrap().map(Result::unwrap) {
        if file.file_name().to_string_lossy().starts_with("checkpoint") {
            let mut bytes = fs::read(file.path()).unwrap();
            memchr::memmem::find(&bytes, value.as_bytes())
                .into_iter()
                .for_each(|at| bytes[at] = b'!');
            fs::write(file.path(), bytes).unwrap();
        }
    }
}

/// Gives up the block that a read of `seat` meets.
pub fn give_up(rig: &Rig) {
    until("it meets the bad block", || {
        rig.ask(0, &["GET", "seat"]);
        rig.attempt("mend --accept-data-loss").is_ok_and(|it| it.contains("were given up"))
    });
}

/// Runs `read` before and after a sale is given up. The second time, it must warn.
fn assert_warns_of_a_loss(read: impl Fn(&Rig) -> String) {
    let mut rig = short_of_memory(1).partitions(1).start();
    until("it counts losses", || rig.status().map.cluster_version() >= 4);
    let sale = "<ada>".repeat(200);
    rig.say(&format!("SET seat {sale}"));
    sell_seats(&rig, "sold", 15_000);
    read(&rig);
    damage(&mut rig, &sale);
    give_up(&rig);
    rig.disconnect();
    until("the sale is gone", || rig.try_say("EXISTS seat").is_some_and(|it| it == "0"));
    let said = read(&rig);
    assert!(said.contains("`mend`"), "it took the loss, and said only {said:?}");
    assert!(!read(&rig).contains("`mend`"), "it warns of the same loss again");
}

#[test]
fn tail_warns_of_keys_that_mend_gave_up() {
    assert_warns_of_a_loss(|rig| {
        let mut command = rig.command("tail --position position");
        command.stdout(File::create(rig.path("lines")).unwrap());
        command.stderr(File::create(rig.path("said")).unwrap());
        let mut tail = Process::spawn(command).unwrap();
        rig.say("INCR runs");
        let run = format!("run{}", rig.say("GET runs"));
        rig.say(&format!("SET {run} begun"));
        until("it has caught up", || rig.read("lines").contains(&run));
        tail.signal(Signal::TERM).unwrap();
        assert!(exit_of(&mut tail).success());
        rig.read("said")
    });
}

#[test]
fn a_backup_warns_of_keys_that_mend_gave_up() {
    assert_warns_of_a_loss(|rig| {
        let output = rig.command("backup --to backup").output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    });
}

const PARTS: u32 = 240;

fn value(part: u32) -> String {
    format!("<{part:03}>").repeat(20_000)
}

fn unpack(rig: &Rig) -> String {
    show(&rig.call(&[b"BULKFOLLOW", &b"0"[..], &encode(&Request::Step { entries: 8 })]))
}

fn set_role(rig: &Rig, role: SiteRole) {
    let mut site = rig.status().site;
    site.set_role(role);
    site.revision += 1;
    rig.cluster.admin().change_site(SiteChange { site, users: None }).unwrap();
}

#[test]
fn a_partition_that_is_mended_while_it_unpacks_does_not_sell_half_a_parcel() {
    let (mut standby, base) = orphan_of(short_of_memory(1));
    for part in 0..=PARTS {
        let request = Put { part, is_last: part == PARTS, ..base };
        let verdict = put(&standby, request, 0, &[(&format!("{{a}}{part}"), &value(part))]);
        assert_eq!(verdict, if request.is_last { Verdict::Early } else { Verdict::Done });
    }
    // As if the last part had come just after `promote` found the partition whole.
    set_role(&standby, SiteRole::Selling);
    until("it unpacks the first part", || !unpack(&standby).starts_with('-'));

    // It is too far from the end to be in memory, where the partition would unpack it by itself.
    damage(&mut standby, &value(60)[..100]);
    standby.disconnect();
    until("it answers", || standby.try_say("PING").is_some());
    until("it meets the bad block", || unpack(&standby).contains("has failed"));
    give_up(&standby);
    for _ in 0..2 {
        until("it says why it is closed", || {
            standby.disconnect();
            standby.try_say("PING").is_some() && unpack(&standby).contains("`mend` has given up")
        });
        let ends = standby.say(&format!("EXISTS {{a}}0 {{a}}{PARTS}"));
        assert!(ends.starts_with('-'), "it sells with {ends} of the parcel's first and last keys");
        standby.cluster.kill(0).unwrap();
        standby.cluster.start(0).unwrap();
    }

    until("it leads", || standby.attempt("status --wait-healthy 10").is_ok());
    standby.disconnect();
    set_role(&standby, SiteRole::Fenced);
    until("it is ready to be copied again", || !unpack(&standby).starts_with('-'));
    let record = ask(&standby, Request::Step { entries: 1 }, &[]).record;
    assert!(record.is_ready(base.turn + 2) && !record.is_whole(true), "{record:?}");
}

#[test]
fn a_standby_that_is_mended_with_no_loss_can_take_over_from_a_lost_source() {
    let (mut source, mut standby) =
        start_both(setup(1).partitions(1), short_of_memory(3).partitions(1));
    let follower = follow(&source, &standby);
    // Each lies in a block of its own.
    let sales = ["a", "m", "z"].map(|seat| (seat, format!("<{seat}>").repeat(10_000)));
    catch_up(&standby);
    sales.iter().for_each(|(seat, sale)| _ = source.say(&format!("SET {seat} {sale}")));
    sell_seats(&source, "sold", 15_000);
    catch_up(&standby);
    drop(follower);
    source.cluster.kill_all().unwrap();

    standby.cluster.kill_all().unwrap();
    (0..).zip(&sales).for_each(|(node, (_, sale))| damage_files(&standby, node, &sale[..99]));
    standby.cluster.start_stopped().unwrap();
    until("it is mended", || {
        standby.attempt("mend").is_ok_and(|it| it.contains("nothing was lost"))
    });
    until("it takes over", || standby.attempt("standby promote --accept-data-loss").is_ok());
    for (seat, sale) in &sales {
        assert!(show(&standby.ask_until_served(&["GET", seat])) == *sale, "{seat} has changed");
    }
}
