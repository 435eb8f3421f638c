//! A follower, through the procedures of docs/recovery.md that stop nodes.

use std::fs;
use std::net::Ipv4Addr;

use braidstream_bench::client::Client;
use braidstream_local::Cluster;

use crate::rig::{PATIENCE, Site, contents, fill, node, wait_for};

#[test]
fn a_follower_loses_no_moment_while_the_nodes_are_upgraded_in_turn() {
    let site = Site::new();
    let mut source = site.cluster(3, 8);
    let _follower = site.spawn(&format!("backup --to b --follow {}", node(&source)));
    let (start, _) = site.wait_for_backup("b");
    for id in source.ids() {
        fill(&source, &id.to_string());
        site.run(&format!("node --check --config {}", source.folder().config_path(id).display()));
        assert!(source.stop(id, PATIENCE).unwrap().success());
        source.start(id).unwrap();
        site.run(&format!("status --wait-healthy 60 {}", node(&source)));
        site.wait_for_backup("b");
    }
    assert_eq!(site.wait_for_backup("b").0, start);
    source.wait_until(PATIENCE, |status| status.is_settled()).unwrap();
    assert_eq!(site.restored("--from b"), contents(&source));
}

#[test]
fn a_follower_goes_on_with_the_survivors_of_a_lost_site() {
    let site = Site::new();
    let (mut source, twin) = (site.cluster(3, 8), site.cluster(1, 2));
    let _follower = site.spawn(&format!("backup --to b --follow {}", node(&source)));
    fill(&source, "a");
    // Every copy then has every key, so the recovery loses none.
    site.run(&format!("verify {}", node(&source)));
    site.wait_for_backup("b");
    // They take connections and never answer, and the follower was told only of the first.
    [0, 1].into_iter().for_each(|id| source.pause(id).unwrap());
    let survivor = source.client_address(2);
    site.recover(&source, &[2], "--accept-data-loss");
    site.run(&format!("rebalance --node {survivor}"));
    let mut client = Client::new(None, PATIENCE);
    assert_eq!(client.call(&survivor, &["DEL", "a:sold:1"]).unwrap().as_integer(), Some(1));
    site.wait_for_backup("b");

    site.run(&format!("restore --from b {}", node(&twin)));
    let restored = contents(&twin);
    assert!(restored.len() == 119 && !restored.contains_key("a:sold:1"), "{}", restored.len());
}

#[test]
fn what_a_restarted_follower_stores_while_a_partition_waits_is_in_the_newest_state() {
    let site = Site::new();
    let mut source = site.cluster(5, 16);
    let backup = format!("backup --to b {}", node(&source));
    site.run(&backup);
    // Nodes that have restarted have no changes in memory, so the follower gets snapshots.
    fill(&source, "a");
    source.ids().into_iter().for_each(|id| _ = source.stop(id, PATIENCE).unwrap());
    source.start_all().unwrap();
    source.wait_healthy(PATIENCE).unwrap();
    [3, 4].into_iter().for_each(|id| source.kill(id).unwrap());
    source.wait_until(PATIENCE, |it| !it.map.is_alive(3) && !it.map.is_alive(4)).unwrap();
    let _follower = site.spawn(&format!("{backup} --follow"));

    let (mut client, mut seats) = (Client::new(None, PATIENCE), 0..);
    let seat = wait_for(|| {
        let seat = format!("seat:{}", seats.next()?);
        let reply = client.call(&source.client_address(0), &["SET", &seat, "ada"]).ok()?;
        (reply.as_str() == Some("OK")).then_some(seat)
    });
    let moments = site.spans("b");
    wait_for(|| site.restored("--from b").contains_key(&seat).then_some(()));
    assert_eq!(site.spans("b"), moments, "no partition was waiting");
}

#[test]
fn a_follower_outlasts_nodes_that_die_before_its_first_link() {
    let site = Site::new();
    let mut source = Cluster::open(site.plan(1, 2)).unwrap();
    // With nothing at its link address, the follower cannot be quicker than the kill.
    let elsewhere = (Ipv4Addr::LOCALHOST, source.config(0).me().client.port + 100).into();
    source.edit_config(0, |config| config.listen.link = Some(elsewhere)).unwrap();
    source.start_all().unwrap();
    source.wait_healthy(PATIENCE).unwrap();
    let follow = format!("backup --to b --follow {}", node(&source));
    let mut follower = site.spawn_with_errors_in("errors", &follow);
    wait_for(|| site.path("b/head").exists().then_some(()));
    source.kill_all().unwrap();
    wait_for(|| {
        let errors = fs::read_to_string(site.path("errors")).unwrap();
        assert!(follower.try_wait().unwrap().is_none(), "{errors}");
        errors.contains("still waiting").then_some(())
    });
    source.edit_config(0, |config| config.listen.link = None).unwrap();
    source.start_stopped().unwrap();
    site.wait_for_backup("b");
}
