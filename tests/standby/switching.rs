use std::thread::sleep;
use std::time::Duration;

use braidstream_cluster::SiteRole;
use braidstream_local::Process;
use braidstream_rig::{Rig, assert_refused, assert_says, until};
use braidstream_seats::bulk::connect;

use crate::contents::assert_equal;
use crate::sites::{attempt, catch_up, command, exit_of, follow, setup, start_both};
use crate::traffic::{Traffic, fill, sell_seats};

#[test]
fn a_switchover_loses_nothing_and_the_old_source_follows_without_a_new_copy() {
    let (mut source, mut standby) = start_both(setup(3), setup(1));
    sell_seats(&source, "sold", 1_000);
    let mut follower = follow(&source, &standby);
    catch_up(&standby);
    for round in 0..2 {
        let traffic = Traffic::start([&source, &standby], round);
        let mut blocked = source.wire(source.active_of("queue"));
        blocked.send("BLPOP queue 0");
        source.say(&format!("ACL SETUSER ada{round} on >secret"));
        assert_says(&attempt("switch", &source, &standby).unwrap(), "after a pause of");
        assert_says(&standby.say("ACL USERS"), &format!("ada{round}"));
        assert_says(&blocked.receive(), "STANDBY");
        assert_says(&source.say("SET seat ada"), &standby.address(0));
        assert!(exit_of(&mut follower).success());
        assert_says(&attempt("switch", &source, &standby).unwrap(), "now sells");
        assert_refused(attempt("switch --cancel", &source, &standby), "no standby");

        (source, standby) = (standby, source);
        let written = standby.node_status(0).counters.log_written_bytes;
        follower = follow(&source, &standby);
        assert!(traffic.check(&source).0 > 0);
        catch_up(&standby);
        assert_equal(&source, &standby);
        assert!(standby.node_status(0).counters.log_written_bytes - written < written / 2);
    }
}

#[test]
fn a_switchover_invalidates_what_the_sources_clients_have_cached() {
    let (source, standby) = start_both(setup(1), setup(1));
    let _follower = follow(&source, &standby);
    catch_up(&standby);
    let mut reader = source.wire(0);
    ["HELLO 3", "CLIENT TRACKING ON", "GET seat"].iter().for_each(|line| drop(reader.call(line)));
    attempt("switch", &source, &standby).unwrap();
    assert_eq!(reader.receive(), "invalidate seat");
}

#[test]
fn a_switchover_needs_no_other_follower() {
    let (source, standby) = start_both(setup(1), setup(1));
    let follower = follow(&source, &standby);
    catch_up(&standby);
    drop(follower);
    fill(&source, 1, 1_000);
    attempt("switch", &source, &standby).unwrap();
    assert_eq!(standby.say("SET seat ada"), "OK");
    let _follower = follow(&standby, &source);
    assert_equal(&standby, &source);
}

/// Leaves a switchover after the source has stopped, with writes that the standby lacks. The source
/// has consented already, as under 0.8.0.
pub fn interrupt(source: &Rig, standby: &Rig) -> Process {
    stop_sales(source, standby, true)
}

fn stop_sales(source: &Rig, standby: &Rig, consents: bool) -> Process {
    let mut follower = follow(source, standby);
    catch_up(standby);
    follower.pause().unwrap();
    let (admin, view) = (source.cluster.admin(), standby.cluster.admin().site().unwrap());
    source.say("INCR sales");
    // These are the command's first two steps. No test could stop it so exactly.
    for (admin, role) in
        [(standby.cluster.admin(), SiteRole::Following), (admin, SiteRole::Leaving)]
    {
        let mut site = admin.site().unwrap().site;
        site.set_role(role);
        let switch = (consents || role != SiteRole::Leaving).then_some(view.site.revision);
        (site.revision, site.switch) = (site.revision + 1, switch);
        let addresses = standby.addresses();
        site.peer.get_or_insert(braidstream_cluster::Peer { lineage: view.lineage.id, addresses });
        admin.change_site(braidstream_cluster::SiteChange { site, users: None }).unwrap();
    }
    until("the source stops", || source.say("GET sales").contains("is switching over"));
    follower
}

#[test]
fn an_interrupted_switchover_can_be_finished_or_cancelled() {
    let (source, mut standby) = start_both(setup(1), setup(1));
    drop(interrupt(&source, &standby));
    assert_says(&source.run("status"), "run `standby switch` again");
    assert_refused(attempt("follow", &standby, &source), "--source is a standby");

    // The source may not sell again until the standby has refused.
    standby.cluster.kill(0).unwrap();
    assert_refused(attempt("switch --cancel", &source, &standby), "`standby promote` at --source");
    assert_says(&source.say("INCR sales"), "STANDBY");
    standby.start_all();
    assert_says(&attempt("switch --cancel", &source, &standby).unwrap(), "sells again");
    assert_eq!(standby.cluster.admin().site().unwrap().site.switch, None);
    until("the source sells", || source.say("GET sales") == "1");

    let mut late_follower = interrupt(&source, &standby);
    attempt("switch", &source, &standby).unwrap();
    assert_eq!(standby.say("INCR sales"), "3");
    late_follower.signal(rustix::process::Signal::CONT).unwrap();
    assert!(exit_of(&mut late_follower).success());
    assert_eq!(standby.say("GET sales"), "3");
}

#[test]
fn a_source_that_has_not_consented_sells_again_without_its_standby() {
    let (source, mut standby) = start_both(setup(1), setup(1));
    drop(stop_sales(&source, &standby, false));
    standby.cluster.kill(0).unwrap();
    assert_says(&attempt("switch --cancel", &source, &standby).unwrap(), "sells again");
    assert_eq!(source.say("INCR sales"), "2");

    standby.start_all();
    drop(stop_sales(&source, &standby, false));
    attempt("switch", &source, &standby).unwrap();
    assert_eq!(standby.say("INCR sales"), "4");
}

#[test]
fn rival_commands_leave_one_site_selling() {
    let (source, standby) = start_both(setup(1), setup(1));
    let _follower = follow(&source, &standby);
    catch_up(&standby);
    let traffic = Traffic::start([&source, &standby], 1);
    let rivals = ["switch", "switch --cancel", "switch", "switch --cancel"].map(|words| {
        sleep(Duration::from_millis(30));
        Process::spawn(command(words, &source, &standby)).unwrap()
    });
    rivals.into_iter().for_each(|mut it| _ = exit_of(&mut it));
    attempt("switch", &source, &standby).unwrap();
    sleep(Duration::from_millis(300));
    traffic.check(&standby);
}

#[test]
fn a_command_that_waits_for_the_standby_ends_once_that_has_taken_over() {
    let (source, standby) = start_both(setup(1), setup(1));
    let follower = follow(&source, &standby);
    catch_up(&standby);
    drop(follower);
    source.say("SET seat ada");
    // Its own follower starts only after 1.5 s.
    let mut late = command("switch", &source, &standby);
    late.stderr(std::fs::File::create(standby.path("late")).unwrap());
    let mut late = Process::spawn(late).unwrap();
    sleep(Duration::from_millis(500));
    late.pause().unwrap();
    standby.attempt("standby promote --accept-data-loss").unwrap();
    late.signal(rustix::process::Signal::CONT).unwrap();
    exit_of(&mut late);
    assert!(!standby.read("late").contains("still behind"));
}

#[test]
fn a_step_waits_no_longer_for_a_silent_node_than_its_cluster_does() {
    let mut rig = setup(3).start();
    let admin = rig.cluster.admin().giving_up_on_the_dead();
    let address = admin.status().unwrap().address_of(2).unwrap();
    let mut connection = connect(&admin, &address, Duration::from_secs(60)).unwrap();
    let key = (0..).map(|it| format!("none{it}")).find(|it| rig.active_of(it) == 2).unwrap();
    connection.call(&["BLPOP", &key, "1.2"]).expect("a slow answer is awaited");
    rig.cluster.pause(2).unwrap();
    assert_says(&connection.call(&["PING"]).unwrap_err().to_string(), "its cluster calls it down");
}
