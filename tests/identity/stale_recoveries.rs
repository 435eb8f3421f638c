//! `recover --replace` gives up no write that it can know of, unless that loss is accepted.

use braidstream_rig::{assert_says, until};

use crate::heard_marks::await_marks_of_poster;
use crate::restarts::{put_back, put_back_copies, sell_and_restore};
use crate::site::Site;

fn seal(site: &Site) {
    site.run_line(&format!("seal {} --nodes {}", site.lineage_of(0), site.addresses(0..3)));
}

#[test]
fn folders_that_a_peer_has_heard_more_from_are_recovered_only_with_their_loss() {
    let mut old = Site::running(3, 0);
    old.kill_all().unwrap();
    let mut new = old.copy();
    old.start_all().unwrap();
    old.rig.ask_until_served(&["SET", "poster", &"x".repeat(1 << 20)]);
    await_marks_of_poster(&old, 2, 2);
    old.kill_all().unwrap();
    new.take_data_from(&old, 2);
    new.start_all().unwrap();
    assert_says(&new.recover_survivors(0..3), "known to be old: nodes 0");
    new.await_seats(0);
}

#[test]
fn folders_that_their_boot_records_call_old_are_recovered_only_with_their_loss() {
    for restore in [put_back, put_back_copies] {
        let mut site = Site::running(3, 0);
        sell_and_restore(&mut site, 0..3, restore);
        site.start_all().unwrap();
        // They register, so that only their copies still show it.
        site.rig.wait_until(|it| it.waiting.iter().any(|it| it.reason.needs_operator()));
        seal(&site);
        assert_says(&site.recover_survivors(0..3), "known to be old");
        site.await_seats(0);
    }
}

#[test]
fn copies_from_before_the_seal_are_recovered_only_with_their_loss() {
    let mut old = Site::running(3, 0);
    old.kill_all().unwrap();
    let mut new = old.copy();
    old.start_all().unwrap();
    old.settle();
    old.sell(0, "late");
    seal(&old);
    new.start_all().unwrap();
    assert_says(&new.recover_survivors(0..3), "known to be old");
}

#[test]
fn sealed_hosts_replace_their_successor_only_with_the_loss_of_its_writes() {
    let mut old = Site::running(3, 0);
    seal(&old);
    old.kill_all().unwrap();
    let mut new = old.copy();
    new.start_all().unwrap();
    new.recover_whole(0..3);
    new.sell(0, "sold");
    old.start_all().unwrap();
    until("they know their successor", || (0..3).all(|node| old.is_fenced(node)));
    let (own, successor) = (old.lineage_of(0), new.lineage_of(0));
    let line = old.recover_line(&format!("--replace {own},{successor} --yes"), 0..3);
    let plan = old.refuses(&line, "add --accept-data-loss");
    assert_says(&plan, &format!("all that lineage {successor} has acknowledged is lost"));
    new.assert_is_sold(0, "sold");
}
