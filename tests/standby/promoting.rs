use std::collections::{BTreeMap, BTreeSet};
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use braidstream_local::Process;
use braidstream_rig::{
    Rig, assert_refused, assert_says, attempt_in, eventually, outcome, stdout_of, until,
};
use braidstream_seats::standing::Standing;
use serde_json::Value;

use crate::contents::{assert_equal, contents};
use crate::mending::{damage, give_up};
use crate::sites::{
    attempt, catch_up, command, exit_of, follow, setup, short_of_memory, stale, start_both,
};
use crate::traffic::{fill, sell_seats};

const PROMOTE: &str = "standby promote --accept-data-loss";

/// What each key was left with.
fn listed(lines: &str) -> BTreeMap<String, String> {
    let lines = lines.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let effects = lines.flat_map(|line| match &line["effects"] {
        Value::Array(effects) => effects.clone(),
        _ => Vec::from_iter(line.get("effect").cloned()),
    });
    let text = |value: &Value| value.as_str().unwrap_or("deleted").to_owned();
    effects.map(|it| (text(&it["key"]), text(&it["value"]))).collect()
}

#[test]
fn a_lost_site_is_replaced_lists_its_lost_writes_and_comes_back() {
    let (mut old, new) = start_both(setup(3), setup(3));
    fill(&old, 1, 2_000);
    old.say("MSET {a}kept ada {a}refunded bob");
    // No hold may end on one side only, since that would be a lost write too.
    sleep(Duration::from_secs(4));
    let follower = follow(&old, &new);
    catch_up(&new);
    drop(follower);
    for line in ["SET lost eve", "DEL {a}refunded", "SET {a}sold eve"] {
        old.say(line);
    }
    old.cluster.kill_all().unwrap();

    let refusal = new.attempt("standby promote").unwrap_err();
    assert_says(&refusal, " s behind");
    assert_says(&refusal, "nothing was changed");
    assert_says(&new.attempt(PROMOTE).unwrap(), "the old source is not fenced");
    assert_eq!(new.say("MGET {a}kept {a}refunded"), "ada bob");
    assert_eq!(new.say("SET {a}sold mallory NX"), "OK");

    old.start_all();
    old.say("SET late eve");
    let expected =
        [("late", "eve"), ("lost", "eve"), ("{a}refunded", "deleted"), ("{a}sold", "eve")];
    let expected = BTreeMap::from(expected.map(|(key, value)| (key.into(), value.into())));
    assert_eq!(listed(&stdout_of(&mut command("lost", &new, &old))), expected);
    assert_says(&old.say("SET later eve"), "has been replaced by");
    assert_refused(attempt("follow", &old, &new), "has been replaced");

    let mut follower = Process::spawn(command("follow --lost-writes lost", &new, &old)).unwrap();
    catch_up(&old);
    assert_eq!(listed(&old.read("lost")), expected);
    assert_refused(attempt("lost", &new, &old), "already follows");
    assert_equal(&new, &old);
    attempt("switch", &new, &old).unwrap();
    assert!(exit_of(&mut follower).success());
    assert_eq!(old.say("MGET {a}sold {a}refunded"), "mallory bob");
}

#[test]
fn a_source_is_fenced_by_whoever_reaches_it_first() {
    let (mut first, second) = start_both(setup(1), setup(1));
    let mut follower = follow(&first, &second);
    catch_up(&second);
    first.cluster.pause(0).unwrap();
    assert_says(&second.attempt(PROMOTE).unwrap(), "not fenced");
    first.cluster.resume(0).unwrap();
    assert!(exit_of(&mut follower).success());
    assert_says(&first.say("SET seat ada"), "has been replaced by");

    let _follower = follow(&second, &first);
    catch_up(&first);
    assert_says(&first.attempt(PROMOTE).unwrap(), "the other site sells nothing");
    assert_says(&second.say("SET seat ada"), "has been replaced by");
    assert_eq!(first.say("SET seat ada"), "OK");
}

#[test]
fn a_follower_that_dies_within_a_snapshot_leaves_each_partition_before_or_after_it() {
    let (mut source, standby) = start_both(setup(1), setup(1));
    let follower = follow(&source, &standby);
    catch_up(&standby);
    drop(follower);
    sell_seats(&source, "sold", 6_000);
    source.cluster.kill(0).unwrap();
    source.start_all();
    let follower = follow(&source, &standby);
    let keys = || standby.node_status(0).usage.keys;
    until("some keys arrive", || keys() > 100);
    drop(follower);
    source.cluster.kill(0).unwrap();
    standby.attempt(PROMOTE).unwrap();
    let all = eventually("no parcel is left", || contents(&standby));
    let count = |tag| all.keys().filter(|key| key.starts_with(&format!("{{{tag}}}"))).count();
    let counts = BTreeSet::from_iter(standby.tags.iter().map(count));
    assert!(counts.contains(&6_000) && counts.is_subset(&[0, 6_000].into()), "{counts:?}");
}

#[test]
fn a_standby_that_is_no_whole_copy_is_not_promoted() {
    let (source, standby) = start_both(setup(1).init(""), setup(1));
    // With no certificate for the link ports, it gets no change.
    let mut command = command("follow", &source, &standby);
    command.arg("--source-password-file").arg(source.path("admin-password"));
    let _follower = Process::spawn(command).unwrap();
    until("it becomes a standby", || standby.status().site.is_standby());
    assert_refused(standby.attempt(PROMOTE), "not a whole copy");
}

#[test]
fn a_follower_stops_and_asks_if_its_source_goes_back() {
    let (mut source, standby) = start_both(setup(1), setup(1));
    let mut follower = follow(&source, &standby);
    source.say("SET kept ada");
    catch_up(&standby);
    let (data, old) = (source.cluster.data_dir(0), source.path("old"));
    source.cluster.kill(0).unwrap();
    stdout_of(Command::new("cp").arg("-a").arg(&data).arg(&old));
    source.start_all();
    source.say("SET sold bob");
    until("the sale arrives", || stale(&standby, "GET sold") == "bob");

    source.cluster.kill(0).unwrap();
    std::fs::remove_dir_all(&data).and_then(|()| std::fs::rename(old, data)).unwrap();
    source.cluster.start(0).unwrap();
    until("the source serves again", || {
        _ = source.attempt("force-election --accept-data-loss");
        source.disconnect();
        source.try_say("SET later eve").is_some_and(|it| it == "OK")
    });
    assert!(!exit_of(&mut follower).success());
    assert_refused(attempt("follow", &source, &standby), "the source has gone back");
    assert_refused(attempt("switch", &source, &standby), "the source has gone back");
    assert_eq!(stale(&standby, "GET sold"), "bob");

    let _follower =
        Process::spawn(command("follow --accept-data-loss", &source, &standby)).unwrap();
    catch_up(&standby);
    assert_equal(&source, &standby);
}

#[test]
fn databases_are_followed_and_their_lost_writes_are_listed() {
    let (old, new) = start_both(setup(1), setup(1));
    let in_database_1 = |rig, line| {
        let gateway = crate::gateway::Gateway::start(rig);
        let mut client = gateway.wire();
        client.call("select 1");
        client.call(line)
    };
    in_database_1(&old, "mset a 1 b 2");
    let follower = follow(&old, &new);
    catch_up(&new);
    drop(follower);
    in_database_1(&old, "set lost eve");
    new.attempt(PROMOTE).unwrap();
    assert_eq!([in_database_1(&new, "dbsize"), new.say("DBSIZE")], ["2", "0"]);
    let lines = attempt("lost", &new, &old).unwrap();
    assert_says(&lines, r#""key":"lost","value":"eve","expires_at":null,"database":1"#);
}

#[test]
fn a_promotion_outranks_a_source_that_was_itself_promoted() {
    let (source, mut standby) = start_both(setup(1), setup(1));
    drop(crate::switching::interrupt(&source, &standby));
    standby.cluster.kill(0).unwrap();
    assert_says(&source.attempt(PROMOTE).unwrap(), "not fenced");
    assert_eq!(source.say("INCR sales"), "2");

    standby.start_all();
    assert_says(&standby.attempt(PROMOTE).unwrap(), "the other site sells nothing");
    assert_says(&source.say("INCR sales"), "has been replaced by");
    assert_says(&standby.run("standby forget"), "keeps no more");
    assert_says(&standby.run("standby forget"), "no standby on record");
}

#[test]
fn a_follower_that_starts_after_a_promotion_fences_its_source() {
    let (mut old, new) = start_both(setup(1), setup(1));
    let follower = follow(&old, &new);
    catch_up(&new);
    drop(follower);
    old.cluster.kill(0).unwrap();
    new.attempt(PROMOTE).unwrap();
    new.say("SET sold bob");
    old.start_all();
    assert_refused(attempt("follow", &old, &new), "`standby follow` the other way round");
    assert_says(&old.say("SET seat ada"), "has been replaced by");
    assert_eq!(new.say("SET seat bob NX"), "OK");
}

#[test]
fn the_operator_chooses_between_sites_that_were_promoted_apart() {
    let (mut first, mut second) = start_both(setup(1), setup(1));
    drop(crate::switching::interrupt(&first, &second));
    second.cluster.kill(0).unwrap();
    first.attempt(PROMOTE).unwrap();
    first.cluster.kill(0).unwrap();
    second.start_all();
    second.attempt(PROMOTE).unwrap();
    first.start_all();
    for (source, node) in [(&first, &second), (&second, &first)] {
        assert_refused(attempt("lost", source, node), "both sites sell");
    }
    assert_says(&second.attempt(PROMOTE).unwrap(), "the other site sells nothing");
    assert_says(&first.say("SET seat ada"), "has been replaced by");
    assert_eq!(second.say("SET seat bob NX"), "OK");
}

#[test]
fn a_replaced_site_is_fenced_by_a_third_that_has_taken_over_since() {
    let (mut first, second) = start_both(setup(1), setup(1));
    let third = setup(1).start();
    until("they know of former peers", || {
        [&second, &third].iter().all(|it| it.status().map.cluster_version() >= 4)
    });
    let follower = follow(&first, &second);
    catch_up(&second);
    drop(follower);
    first.say("ACL SETUSER eve on >secret");
    first.cluster.kill(0).unwrap();
    second.attempt(PROMOTE).unwrap();
    let _follower = follow(&second, &third);
    catch_up(&third);
    attempt("switch", &second, &third).unwrap();
    first.start_all();
    let said = command("lost", &third, &first).output().unwrap().stderr;
    assert_says(&String::from_utf8(said).unwrap(), "differ between the sites: eve");
    assert_says(&first.say("SET seat ada"), "has been replaced by");
}

#[test]
fn a_promotion_warns_of_a_third_site_that_sells() {
    let (first, second) = start_both(setup(1), setup(1));
    let third = setup(1).start();
    until("it knows of sites", || third.status().map.knows_sites());
    let _followers = [follow(&first, &second), follow(&first, &third)];
    [&second, &third].into_iter().for_each(catch_up);
    attempt("switch", &first, &second).unwrap();
    assert_says(&third.attempt(PROMOTE).unwrap(), &format!("given way to {}", second.address(0)));
}

#[test]
fn a_follower_stops_and_asks_before_it_copies_a_loss() {
    let (mut source, standby) =
        start_both(short_of_memory(1).partitions(1), setup(1).partitions(1));
    until("they count losses", || {
        [&source, &standby].iter().all(|it| it.status().map.cluster_version() >= 4)
    });
    let sale = "<ada>".repeat(200);
    source.say(&format!("SET seat {sale}"));
    sell_seats(&source, "sold", 15_000);
    let mut follower = follow(&source, &standby);
    catch_up(&standby);
    damage(&mut source, &sale);
    give_up(&source);
    assert!(!exit_of(&mut follower).success());
    assert_refused(attempt("follow", &source, &standby), "`mend` has given up keys");
    assert_eq!(stale(&standby, "GET seat"), sale);

    let _follower =
        Process::spawn(command("follow --accept-data-loss", &source, &standby)).unwrap();
    until("it goes on", || stale(&standby, "EXISTS seat") == "0");
}

#[test]
fn a_recovered_site_that_was_promoted_last_is_not_outranked() {
    let (mut first, mut second) = start_both(setup(1), setup(3));
    let follower = follow(&first, &second);
    catch_up(&second);
    drop(follower);
    let version = second.status().map.version();
    until("node 2 has that map", || second.node_status(2).map_version >= version);
    second.verify();
    // It misses both promotions.
    second.cluster.kill(2).unwrap();
    second.wait_until(|it| !it.map.is_alive(2) && it.without_active == 0);
    first.cluster.kill(0).unwrap();
    second.attempt(PROMOTE).unwrap();
    first.start_all();
    attempt("lost", &second, &first).unwrap();
    first.attempt(PROMOTE).unwrap();

    let lineage = second.cluster.admin().site().unwrap().lineage.id;
    first.cluster.kill(0).unwrap();
    second.cluster.kill_all().unwrap();
    second.cluster.start(2).unwrap();
    let (node, folder) = (second.address(2), second.folder.path());
    let line = format!("recover --replace {lineage} --nodes {node} --accept-data-loss --yes");
    eventually("the recovery", || attempt_in(folder, &line).ok());
    assert_says(&outcome(second.command_to(2, PROMOTE)).unwrap(), "not fenced");
    until("it sells", || second.wire(2).call("SET seat ada") == "OK");

    first.start_all();
    assert_refused(attempt("lost", &second, &first), "run `standby promote` at the one to keep");
    assert_eq!(second.wire(2).call("GET seat"), "ada");
    outcome(second.command_to(2, PROMOTE)).unwrap();
    first.disconnect();
    assert_says(&first.say("SET seat bob NX"), "has been replaced by");
    assert_eq!(second.wire(2).call("GET seat"), "ada");
}

#[test]
fn a_second_blind_promotion_of_a_site_is_not_outranked_by_an_earlier_one() {
    let (mut first, mut second) = start_both(setup(1), setup(1));
    let take_over = |lost: &mut Rig, heir: &Rig| {
        lost.cluster.kill(0).unwrap();
        assert_says(&heir.attempt(PROMOTE).unwrap(), "not fenced");
    };
    let follower = follow(&first, &second);
    catch_up(&second);
    drop(follower);
    take_over(&mut first, &second);
    first.start_all();
    let follower = follow(&second, &first);
    catch_up(&first);
    drop(follower);

    // One promotion that missed the other site outranks it, though that had one of its own before.
    take_over(&mut second, &first);
    second.start_all();
    let [old, new] = [&second, &first].map(|it| it.cluster.admin().site().unwrap());
    let [old, new] = [old, new].map(|it| Standing::of(&it.lineage, &it.site));
    assert!(new.outranks(&old));

    take_over(&mut first, &second);
    second.disconnect();
    until("it sells", || second.try_say("SET seat ada").is_some_and(|it| it == "OK"));
    first.start_all();
    assert_refused(attempt("lost", &first, &second), "run `standby promote` at the one to keep");
    assert_eq!(second.say("GET seat"), "ada");
}
