use std::thread::sleep;
use std::time::Duration;

use braidstream_chaos::lab::Knob;
use braidstream_config::ByteSize;
use braidstream_local::Process;
use braidstream_rig::{Rig, assert_ok, assert_refused, assert_says, outcome, until};

use crate::contents::assert_equal;
use crate::sites::{
    attempt, catch_up, command, exit_of, follow, setup, short_of_memory, stale, start_both,
};
use crate::traffic::{Traffic, fill, sell_seats};

#[test]
fn a_standby_has_every_type_and_user_and_refuses_all_but_stale_reads() {
    let (source, standby) = start_both(setup(3), setup(1));
    fill(&source, 1, 3_000);
    source.say("ACL SETUSER ada on >secret ~* +@read");
    let _follower = follow(&source, &standby);
    catch_up(&standby);
    assert_equal(&source, &standby);

    fill(&source, 2, 3_000);
    assert_ok(source.call(&["SET", "large", &"x".repeat(8 << 20)]));
    source.say("SET seat ada");
    source.say("ACL DELUSER ada");
    source.say("ACL SETUSER bob on >secret ~* +@all");
    catch_up(&standby);
    assert_equal(&source, &standby);
    until("the users are copied", || standby.say("ACL LIST") == source.say("ACL LIST"));

    assert_eq!(stale(&standby, "GET seat"), "ada");
    for line in ["SET seat bob", "GET seat", "BLPOP queue 1", "FLUSHALL", "EVAL return(1) 1 seat"] {
        let refusal = standby.say(line);
        assert_says(&refusal, "STANDBY this cluster is a standby of");
        assert_says(&refusal, &source.address(0));
    }
    assert_says(&standby.run("status"), " s behind");
    standby.verify();
}

#[test]
fn the_lag_grows_without_a_follower_and_nothing_expires() {
    let (source, standby) = start_both(setup(1), setup(1));
    let mut follower = follow(&source, &standby);
    source.say("SET hold ada PX 600000");
    source.say("HSETEX holds PX 600000 FIELDS 1 seat ada");
    catch_up(&standby);
    source.say("PEXPIRE hold 3000");
    source.say("HPEXPIRE holds 3000 FIELDS 1 seat");
    let is_short = || stale(&standby, "HPTTL holds FIELDS 1 seat").parse::<i64>().unwrap() < 60_000;
    until("the new deadlines arrive", || is_short() && stale(&standby, "PTTL hold").len() < 6);
    follower.pause().unwrap();
    let was_there = standby.say("DBSIZE");
    until("the lag shows", || standby.metric(0, "standby_lag_seconds", "") > 6.0);
    assert_eq!(source.say("DBSIZE"), "0");
    assert_eq!(standby.say("KEYS *").matches("hold").count().to_string(), was_there);
    assert_eq!(source.metric(0, "standby_lag_seconds", ""), 0.0);

    let _follower = follow(&source, &standby);
    until("the source's deletions arrive", || standby.say("DBSIZE") == "0");
}

#[test]
fn a_wrong_cluster_is_refused_and_left_as_it_was() {
    let (source, other) = start_both(setup(1), setup(1));
    // A second turn would never come on a machine that has room for one.
    let [small, standby] = [setup(1).partitions(4), setup(1)].map(|setup| setup.start());
    for rig in [&small, &standby] {
        until("every node knows of sites", || rig.status().map.knows_sites());
    }
    source.say("SET seat ada");
    assert_refused(attempt("follow", &source, &source), "are one cluster");
    assert_refused(attempt("follow", &source, &small), "need the same number");
    assert_refused(attempt("follow", &other, &source), "has keys");
    assert_refused(attempt("switch", &source, &other), "is no standby");
    assert_refused(source.attempt("standby promote --accept-data-loss"), "is no standby");

    let _follower = follow(&source, &standby);
    catch_up(&standby);
    assert_refused(attempt("follow", &other, &standby), "not of --source");
    assert_refused(attempt("switch", &other, &standby), "is no standby of --source");
    assert_refused(attempt("follow", &standby, &other), "--source is a standby");
    assert_refused(attempt("lost", &standby, &source), "has not replaced");
    assert_eq!([source.say("SET seat bob"), other.say("SET seat eve")], ["OK", "OK"]);
}

#[test]
fn users_change_only_at_the_source_and_are_copied_also_once_that_has_gone_back() {
    let (mut source, standby) = start_both(setup(1), setup(1));
    source.say("ACL SETUSER leaked on >secret");
    source.cluster.kill_all().unwrap();
    let (data, old) = (source.cluster.data_dir(0), source.path("old"));
    let copied = std::process::Command::new("cp").arg("-a").args([&data, &old]).status();
    assert!(copied.unwrap().success());
    source.start_all();
    (0..60).for_each(|it| drop(source.say(&format!("ACL SETUSER lost >{it}"))));
    let follower = follow(&source, &standby);
    catch_up(&standby);
    until("the users are copied", || standby.say("ACL USERS") == "default leaked lost");
    for line in ["ACL DELUSER leaked", "ACL SETUSER new", "FUNCTION FLUSH"] {
        assert_says(&standby.wire(0).call(line), "-STANDBY");
    }
    drop(follower);

    source.cluster.power_off_all().unwrap();
    std::fs::remove_dir_all(&data).and_then(|()| std::fs::rename(&old, &data)).unwrap();
    source.start_all();
    assert_eq!(source.say("ACL DELUSER leaked"), "1");
    let _follower =
        Process::spawn(command("follow --accept-data-loss", &source, &standby)).unwrap();
    until("they are copied again", || standby.say("ACL USERS") == "default");
}

#[test]
fn two_followers_do_no_harm() {
    let (source, standby) = start_both(short_of_memory(1), short_of_memory(1));
    sell_seats(&source, "sold", 1_500);
    let mut followers = [follow(&source, &standby), follow(&source, &standby)];
    until("it becomes a standby", || standby.status().site.is_standby());
    let traffic = Traffic::start([&source, &standby], 1);
    catch_up(&standby);
    // Its requests arrive late, and its snapshots are old.
    followers[0].pause().unwrap();
    sell_seats(&source, "later", 700);
    followers[0].signal(rustix::process::Signal::CONT).unwrap();
    sleep(Duration::from_secs(2));
    traffic.check(&source);
    catch_up(&standby);
    assert_equal(&source, &standby);
    assert!(followers.iter_mut().all(|it| it.try_wait().unwrap().is_none()));
}

fn received_bytes(standby: &Rig) -> u64 {
    standby.node_status(0).counters.log_written_bytes
}

#[test]
fn after_a_cut_only_what_changed_is_sent() {
    let (mut source, standby) = start_both(short_of_memory(1), short_of_memory(1));
    sell_seats(&source, "sold", 1_500);
    fill(&source, 1, 3_000);
    let follower = follow(&source, &standby);
    catch_up(&standby);
    drop(follower);
    let first_copy = received_bytes(&standby);

    fill(&source, 2, 300);
    source.tags.iter().for_each(|tag| drop(source.say(&format!("DEL {{{tag}}}sold7"))));
    // A restart drops the changes that were kept in memory.
    source.cluster.kill(0).unwrap();
    source.start_all();
    let _follower = follow(&source, &standby);
    catch_up(&standby);
    assert_equal(&source, &standby);
    assert!(received_bytes(&standby) - first_copy < first_copy / 4);
}

#[test]
fn a_full_standby_says_so_and_goes_on_once_it_has_room() {
    let small = setup(1).edit(|it| it.data_limit = Some(ByteSize::mib(4)));
    let (source, mut standby) = start_both(setup(1), small);
    let mut command = command("follow", &source, &standby);
    command.stderr(std::fs::File::create(standby.path("follower")).unwrap());
    let _follower = Process::spawn(command).unwrap();
    catch_up(&standby);
    for round in 0.. {
        if standby.read("follower").contains("the standby is full") {
            break;
        }
        assert!(round < 200, "it never fills");
        sell_seats(&source, &format!("sold{round}:"), 100);
        sleep(Duration::from_millis(100));
    }
    standby.cluster.kill(0).unwrap();
    standby.edit_configs(|it| it.data_limit = None);
    standby.start_all();
    catch_up(&standby);
    assert_equal(&source, &standby);
}

#[test]
fn holds_keep_their_length_whatever_the_two_sites_clocks_show() {
    for hours in [1, -1] {
        let mut standby = setup(1).shim().open();
        standby.turn(0, Knob::ClockSeconds, hours * 3_600).unwrap();
        standby.start_all();
        let source = setup(1).start();
        until("both know of sites", || {
            [&source, &standby].iter().all(|it| it.status().map.knows_sites())
        });
        let _follower = follow(&source, &standby);
        let sent = std::time::Instant::now();
        source.say("SET hold ada PX 600000");
        source.say("HSETEX holds PX 600000 FIELDS 1 seat ada");
        catch_up(&standby);
        attempt("switch", &source, &standby).unwrap();
        for line in ["PTTL hold", "HPTTL holds FIELDS 1 seat"] {
            let left: u128 = standby.say(line).parse().unwrap();
            assert!((599_900 - sent.elapsed().as_millis()..610_000).contains(&left), "{left}");
        }
    }
}

#[test]
fn sites_may_have_their_own_passwords_and_certificates() {
    let (source, standby) =
        start_both(setup(1).init("--client-tls"), setup(1).init("--client-tls"));
    let line = |words: &str, password: &str| {
        let mut command =
            standby.command(&format!("standby {words} --source {}", source.address(0)));
        command.arg("--source-password-file").arg(source.path(password));
        command.arg("--source-ca").arg(source.path("ca.pem"));
        command.arg("--link-tls").arg(source.path("observer"));
        command
    };
    assert_refused(outcome(line("follow", "password")), "admin password");
    let _follower = Process::spawn(line("follow", "admin-password")).unwrap();
    catch_up(&standby);
    assert_says(&outcome(line("switch", "admin-password")).unwrap(), "now sells");
}

#[test]
fn a_lost_site_with_its_own_certificates_lists_its_lost_writes_and_follows() {
    let (old, new) = start_both(setup(1).init(""), setup(1).init(""));
    let line = |words: &str, source: &Rig, node: &Rig| {
        let mut command = node.command(&format!("standby {words} --source {}", source.address(0)));
        command.arg("--source-password-file").arg(source.path("admin-password"));
        command
    };
    let start_follower = |words: &str, source: &Rig, node: &Rig| {
        let mut command = line(words, source, node);
        command.arg("--link-tls").arg(source.path("observer"));
        command.arg("--node-link-tls").arg(node.path("observer"));
        Process::spawn(command).unwrap()
    };
    let follower = start_follower("follow", &old, &new);
    catch_up(&new);
    drop(follower);
    old.say("SET seat eve");
    outcome(line("promote --accept-data-loss", &old, &new)).unwrap();
    let _follower = start_follower("follow --lost-writes lost", &new, &old);
    catch_up(&old);
    assert_says(&old.read("lost"), "eve");
}

#[test]
fn after_more_elections_than_a_copy_remembers_a_standby_asks_and_the_rest_go_on() {
    let (mut source, standby) = start_both(setup(1), setup(1));
    source.say("MSET {a}kept ada {a}refunded bob");
    let follower = follow(&source, &standby);
    let mut tail = Process::spawn(source.command("tail --output lines")).unwrap();
    catch_up(&standby);
    source.run("backup --to backup");
    until("tail has a position", || {
        source.path("lines").exists() && source.read("lines").contains("bob")
    });
    tail.signal(rustix::process::Signal::TERM).unwrap();
    assert!(exit_of(&mut tail).success());
    drop(follower);

    source.say("DEL {a}refunded");
    for _ in 0..66 {
        source.cluster.kill(0).unwrap();
        source.start_all();
        // Only a committed branch pushes an old one out.
        source.tags.iter().for_each(|tag| drop(source.say(&format!("INCR {{{tag}}}starts"))));
    }
    source.say("SET {a}sold eve");
    // The source might have lost this key by going back, and not by a refund.
    let mut refused = follow(&source, &standby);
    assert!(!exit_of(&mut refused).success());
    assert_refused(attempt("follow", &source, &standby), "over 64 elections");
    assert_eq!(stale(&standby, "GET {a}refunded"), "bob");
    let _follower =
        Process::spawn(command("follow --accept-data-loss", &source, &standby)).unwrap();
    catch_up(&standby);
    assert_equal(&source, &standby);

    let _tail = Process::spawn(source.command("tail --output lines")).unwrap();
    until("tail goes on", || source.read("lines").contains("eve"));
    assert_says(&source.read("lines"), r#""seqno":0,"full":true"#);
    source.run("backup --to backup");
    let restored = setup(1).start();
    restored.run(&format!("restore --from {}", source.path("backup").display()));
    assert_equal(&source, &restored);
}

#[test]
fn deletions_that_one_request_could_not_read_from_disk_are_applied_in_smaller_steps() {
    let (source, standby) = start_both(setup(1).partitions(1), short_of_memory(1).partitions(1));
    let follower = follow(&source, &standby);
    let keys = Vec::from_iter((0..200).map(|it| format!("{{a}}{it}")));
    for (number, key) in keys.iter().enumerate() {
        assert_ok(source.call(&["SET", key, &format!("{number:08}").repeat(128 << 10)]));
    }
    catch_up(&standby);
    drop(follower);
    until("they are evicted", || standby.node_status(0).usage.memory_bytes < 16 << 20);
    assert_eq!(source.say(&format!("DEL {}", keys.join(" "))), "200");
    let mut command = command("follow", &source, &standby);
    command.stderr(std::fs::File::create(standby.path("follower")).unwrap());
    let _follower = Process::spawn(command).unwrap();
    until("they are deleted", || standby.say("DBSIZE") == "0");
    assert_says(&standby.read("follower"), "from disk");
}
