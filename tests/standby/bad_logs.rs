//! A gap in the only log of a site that does not sell costs only its own writes (rule D8).

use std::fs;

use braidstream_rig::{Rig, assert_says, until};

use crate::sites::{attempt, catch_up, follow, setup, stale, start_both};

/// Spoils the frame with "Q7xZ", and accepts its loss.
fn spoil_and_force(rig: &mut Rig) {
    rig.cluster.kill(0).unwrap();
    for file in fs::read_dir(rig.cluster.data_dir(0)).unwrap().map(Result::unwrap) {
        if file.file_name().to_string_lossy().starts_with("log-") {
            let mut bytes = fs::read(file.path()).unwrap();
            if let Some(at) = memchr::memmem::find(&bytes, b"Q7xZ") {
                bytes[at] = b'!';
                fs::write(file.path(), bytes).unwrap();
            }
        }
    }
    rig.cluster.start(0).unwrap();
    until("it is forced", || {
        rig.attempt("force-election --accept-data-loss").is_ok_and(|it| it.contains("forced the"))
    });
    rig.start_all();
}

fn pair() -> (Rig, Rig) {
    start_both(setup(1).partitions(1), setup(1).partitions(1))
}

/// The standby has followed two sales, and the first is in a gap of its log.
fn with_a_damaged_standby() -> (Rig, Rig) {
    let (source, mut standby) = pair();
    let follower = follow(&source, &standby);
    for line in ["SET early ada", "SET gap Q7xZ", "SET later bo"] {
        source.say(line);
        catch_up(&standby);
    }
    drop(follower);
    spoil_and_force(&mut standby);
    (source, standby)
}

#[test]
fn a_standby_takes_over_with_what_followed_its_gap() {
    let (mut source, standby) = with_a_damaged_standby();
    source.cluster.kill_all().unwrap();
    until("it takes over", || standby.attempt("standby promote --accept-data-loss").is_ok());
    assert_eq!(
        ["GET early", "EXISTS gap", "GET later"].map(|it| standby.say(it)),
        ["ada", "0", "bo"]
    );
}

#[test]
fn a_standby_gets_the_gaps_own_writes_from_its_source() {
    let (source, standby) = with_a_damaged_standby();
    let _follower = follow(&source, &standby);
    until("it is copied again", || stale(&standby, "GET gap") == "Q7xZ");
    catch_up(&standby);
    assert_eq!(stale(&standby, "GET later"), "bo");
}

#[test]
fn a_replaced_site_lists_the_sales_that_followed_its_gap() {
    let (mut old, new) = pair();
    let follower = follow(&old, &new);
    catch_up(&new);
    drop(follower);
    ["SET gap Q7xZ", "SET later eve"].iter().for_each(|it| drop(old.say(it)));
    attempt("promote --accept-data-loss", &old, &new).unwrap();
    spoil_and_force(&mut old);
    assert_says(&attempt("lost", &new, &old).unwrap(), "eve");
}
