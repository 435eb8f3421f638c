//! The upgrade gives a cluster a lineage that no earlier copy of it has.
//!
//! Version 0.3.0 wrote the fixture. Its three nodes were stopped and copied, and the copy ran as a
//! drill on other ports, where it sold `drill`. The real nodes then started again, sold `sold`, and
//! took enough admin commands to compact their Raft logs.

use std::fs;
use std::process::Command;
use std::sync::Mutex;

use braidstream_config::{Address, ClusterId, Config, Member};
use braidstream_rig::until;

use crate::site::Site;

const FIXTURE: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/drill-0.3.0/data.tar.gz");

/// The fixture records its addresses, so only one test at a time can use it.
static RECORDED_ADDRESSES: Mutex<()> = Mutex::new(());

fn unpack_into(site: &Site) {
    let mut tar = Command::new("tar");
    assert!(tar.args(["-xzf", FIXTURE, "-C"]).arg(&site.folder().0).status().unwrap().success());
}

fn restore(site: &mut Site) {
    site.kill_all().unwrap();
    (0..3).for_each(|node| fs::remove_dir_all(site.data_dir(node)).unwrap());
    unpack_into(site);
    site.start_each(0..3);
}

fn upgraded_site() -> Site {
    let mut site = Site::new(3);
    let recorded = |id| Member::at(id, Address::new("127.0.5.1", 7000 + id as u16)).unwrap();
    let as_recorded = |config: &mut Config| {
        (config.cluster_id, config.listen) = (ClusterId(1), Default::default());
        config.members = (0..3).map(recorded).collect();
    };
    (0..3).for_each(|id| site.edit_config(id, as_recorded).unwrap());
    unpack_into(&site);
    site.start_all().unwrap();
    site.upgrade().unwrap();
    site.settle();
    site.assert_is_sold(2, "sold");
    site
}

#[test]
fn a_replaced_site_that_is_restored_from_before_the_upgrade_waits_and_is_fenced_if_upgraded() {
    let _alone = RECORDED_ADDRESSES.lock();
    let mut old = upgraded_site();
    old.kill_all().unwrap();
    let mut new = old.copy();
    new.start_each(0..3);
    new.recover_whole(0..3);
    new.sell(0, "later");

    new.kill_all().unwrap();
    restore(&mut old);
    old.assert_stay_out(0..3);
    assert!(old.run(0, "upgrade").contains("upgraded the cluster"));
    // The command waits only for node 0. One that is fenced before it hears names no lineage.
    let upgraded = old.lineage_of(0);
    until("all are upgraded", || (1..3).all(|node| old.lineage_of(node) == upgraded));
    new.start_each(0..3);
    old.await_fencing(0..3);

    restore(&mut old);
    until("it is fenced", || (0..3).all(|node| old.status_of(node).fenced));
    assert!(old.admin().upgrade().is_err());
    new.settle();
    new.assert_is_sold(0, "later");
}

#[test]
fn a_folder_from_a_drill_that_ran_before_the_upgrade_is_refused() {
    let _alone = RECORDED_ADDRESSES.lock();
    let mut site = upgraded_site();
    site.wipe(2);
    fs::rename(site.folder().0.join("drill"), site.data_dir(2)).unwrap();
    site.start(2).unwrap();
    site.assert_stay_out([2]);

    site.wipe(2);
    site.start(2).unwrap();
    site.settle();
    site.assert_is_sold(2, "sold");
    site.take_free(2, "drill", "2");
    site.run(0, "verify");
}
