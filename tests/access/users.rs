//! Named users: what their rules keep from them, and how the cluster keeps the rules.

use std::collections::BTreeSet;

use braidstream_chaos::lab::Knob;
use braidstream_rig::{Rig, Setup, Twice, Wire, assert_says, connect, resend, show, until};
use braidstream_seats::acl::catalog::{CATEGORIES, entries};
use braidstream_seats::commands::{COMMANDS, Keys};
use braidstream_seats::resp::ArgsBuf;

use crate::secured::{connect_with_tls, log_in, say, secured};
use crate::valkey::{PASSWORD, Valkey};

const NO_KEY: &str = "No permissions to access a key";

/// Makes a user on a cluster of one node, and logs in as it.
fn new_user(rig: &Rig, name: &str, rules: &str) -> Wire {
    assert_eq!(rig.wire(0).call(&format!("ACL SETUSER {name} on >secret {rules}")), "OK");
    let mut user = rig.wire(0);
    assert_eq!(user.call(&format!("AUTH {name} secret")), "OK");
    user
}

/// Repeats a request while the node says that it was not applied.
fn served(wire: &mut Wire, line: &str) -> String {
    show(&resend(Twice::Harms, || {
        wire.send(line);
        wire.0.receive().unwrap()
    }))
}

/// For each place where a command takes a key, a request with `theirs` there. Other keys are `1`.
fn requests_for_their_key() -> Vec<String> {
    let mut requests = Vec::new();
    for spec in COMMANDS.iter().filter(|spec| spec.info.keys != Keys::None) {
        let names = entries().iter().map(|entry| Vec::from_iter(entry.name.split('|')));
        let before = requests.len();
        for mut start in names.filter(|it| it[0] == spec.info.name && !it.contains(&"help")) {
            start.extend(match spec.info.name {
                "xread" => &["streams"][..],
                "xreadgroup" => &["group", "g", "c", "streams"],
                _ => &[],
            });
            let shortest = usize::from(spec.info.arity.unsigned_abs());
            for length in shortest..shortest + 4 {
                for at in start.len()..length {
                    let mut words = start.clone();
                    words.resize(length, "1");
                    words[at] = "theirs";
                    let args = ArgsBuf::from_iter(&words);
                    if spec
                        .info
                        .keys(args.args())
                        .is_ok_and(|mut it| it.any(|key| key == b"theirs"))
                    {
                        requests.push(words.join(" "));
                    }
                }
            }
        }
        assert!(requests.len() > before, "the catalog lacks {}", spec.info.name);
    }
    requests
}

#[test]
fn every_command_is_held_to_the_rules_alone_in_a_transaction_and_in_a_script() {
    let rig = Rig::start(1);
    let mut nobody = new_user(&rig, "nobody", "~* &*");
    for name in rig.wire(0).call("COMMAND LIST").split(' ') {
        let is_listed = entries().iter().any(|it| it.name.split('|').next() == Some(name));
        assert!(is_listed, "the catalog lacks {name}");
        if !["auth", "hello", "reset", "quit"].contains(&name) {
            let mut replies =
                (0..10).map(|words| nobody.call(&(name.to_owned() + &" 1".repeat(words))));
            assert_says(&replies.find(|it| !it.contains("wrong number")).unwrap(), "NOPERM");
        }
        if name == "multi" {
            assert!(nobody.0.call(&["PING"]).is_err(), "that refusal closes the connection");
            nobody = new_user(&rig, "nobody", "~* &*");
        }
    }

    let mut tenant = new_user(&rig, "tenant", "+@all ~1");
    for request in requests_for_their_key() {
        assert_says(&tenant.call(&request), "-NOPERM");
        tenant.send(&format!("MULTI\n{request}\nEXEC"));
        for reply in ["OK", "-NOPERM", "-EXECABORT"] {
            assert_says(&tenant.receive(), reply);
        }
        if !request.starts_with("eval") && !request.starts_with("fcall") {
            let script = format!("EVAL 'return redis.call(unpack(ARGV))' 1 1 {request}");
            assert_says(&served(&mut tenant, &script), "ACL failure in script");
        }
    }
    for request in ["WATCH theirs", "FLUSHALL", "SLOWLOG GET", "BRAID {}", "ACL SETUSER tenant ~*"]
    {
        assert_says(&tenant.call(request), "-NOPERM");
    }
    tenant.send("MULTI\nSET 1 unwatched\nEXEC");
    for reply in ["OK", "QUEUED", "a WATCH was refused"] {
        assert_says(&tenant.receive(), reply);
    }
    assert_eq!(served(&mut tenant, "EVAL 'return redis.call(ARGV[1], 1)' 1 1 EXISTS"), "0");
}

#[test]
fn scans_and_events_show_only_the_keys_that_a_user_may_read() {
    let rig = Setup::nodes(1).partitions(1).start();
    let [mut tenant, mut listener] =
        [(); 2].map(|()| new_user(&rig, "tenant", "+@all &* ~mine %W~drop"));
    listener.call("PSUBSCRIBE *");
    let mut other = rig.wire(0);
    other.call("SUBSCRIBE __keyspace@0__:theirs");
    for key in ["theirs", "drop", "mine"] {
        assert_eq!(rig.prepare(&format!("SET {key} 1")), "OK");
    }
    assert_eq!(listener.receive(), "pmessage * __keyspace@0__:mine set");
    assert_eq!(listener.receive(), "pmessage * __keyevent@0__:set mine");
    assert_eq!(served(&mut tenant, "KEYS *"), "mine");
    assert_eq!(served(&mut tenant, "SCAN 0 COUNT 1000"), "0 mine");
    let cursor = tenant.call("CLUSTERSCAN 0");
    assert_eq!(served(&mut tenant, &format!("CLUSTERSCAN {cursor} COUNT 1000")), "0 mine");
    assert_eq!(tenant.call("PUBSUB CHANNELS"), "");
}

#[test]
fn new_rules_hold_for_connections_that_are_open_queueing_blocked_or_subscribed() {
    let rig = Rig::start(1);
    let mut admin = rig.wire(0);
    let [mut idle, mut queueing, mut blocked, mut subscriber] =
        [(); 4].map(|()| new_user(&rig, "tenant", "+@all ~jobs &news"));
    queueing.call("MULTI");
    assert_eq!(queueing.call("DEL jobs"), "QUEUED");
    // The later ones stand by for a `TRYAGAIN`.
    blocked.send(&["BLPOP jobs 0"; 30].join("\n"));
    subscriber.call("SUBSCRIBE news");
    until("it blocks", || admin.call("CLIENT LIST USER tenant").contains("flags=b"));
    assert_says(&idle.call("WATCH jobs"), "watch=required");

    assert_eq!(admin.call("ACL SETUSER tenant resetkeys resetchannels ~seat watch=required"), "OK");
    rig.prepare("RPUSH jobs one");
    rig.say("PUBLISH news secret");
    assert_says(&idle.call("LLEN jobs"), NO_KEY);
    assert_says(&idle.call("SET seat sold"), "writes only in watched transactions");
    assert_eq!(served(&mut idle, "WATCH seat"), "OK");
    assert_says(&queueing.call("EXEC"), "-NOPERM");
    until("the wait is refused", || blocked.receive().starts_with("-NOPERM"));
    assert!(subscriber.0.receive().is_err());
    assert_eq!(rig.say("LINDEX jobs 0"), "one");

    admin.send("ACL DELUSER tenant unknown\nACL SETUSER tenant on nopass +@all ~*");
    assert_eq!([admin.receive(), admin.receive()], ["1", "OK"]);
    assert!(idle.0.call(&["PING"]).is_err());
}

#[test]
fn users_need_the_admin_password_reach_every_node_and_outlast_a_restart_as_hashes() {
    let mut rig = secured(3).start();
    let mut application = log_in(&rig, 0, &rig.read("password")).unwrap();
    assert_says(&say(&mut application, "ACL SETUSER app on nopass"), "-NOPERM");
    assert_says(&say(&mut application, "ACL DELUSER app"), "-NOPERM");

    // Edits that are made at once on three nodes all count.
    std::thread::scope(|scope| {
        for (node, rule) in [(0, "on"), (1, ">open-sesame"), (2, "+acl|whoami")] {
            let mut operator = log_in(&rig, node, &rig.read("admin-password")).unwrap();
            let line = format!("ACL SETUSER ada {rule}");
            scope.spawn(move || until(&line, || say(&mut operator, &line) == "OK"));
        }
    });
    let log_in_everywhere = |rig: &Rig| {
        for node in 0..3 {
            let mut ada = connect_with_tls(rig, node);
            until("the node knows the user", || {
                say(&mut ada, "AUTH ada open-sesame") == "OK"
                    && say(&mut ada, "ACL WHOAMI") == "ada"
            });
            let admin_password = rig.read("admin-password");
            assert_says(&say(&mut ada, &format!("AUTH ada {admin_password}")), "-WRONGPASS");
        }
    };
    log_in_everywhere(&rig);
    let listed = say(&mut log_in(&rig, 0, &rig.read("admin-password")).unwrap(), "ACL LIST");
    assert!(listed.contains("user ada on #") && !listed.contains("sesame"), "{listed}");
    let hash = &listed.split_once('#').unwrap().1[..64];
    for request in ["ACL LIST", "ACL GETUSER ada"] {
        let shown = say(&mut application, request);
        assert!(
            shown.contains("whoami") && !shown.contains(hash) && !shown.contains("sesame"),
            "{shown}"
        );
    }
    assert!(!say(&mut application, r#"BRAID {"v1":"map"}"#).contains("whoami"));
    assert!((0..3).all(|node| !rig.log(node).contains("sesame")));

    rig.cluster.kill_all().unwrap();
    rig.start_all();
    log_in_everywhere(&rig);
}

#[test]
#[ignore = "needs valkey-server"]
fn rules_mean_what_they_mean_on_valkey() {
    /// On Valkey, these change a key that is read-only, or show one that is write-only.
    const STRICTER: [&str; 5] = ["pfmerge", "hgetex", "xreadgroup", "xclaim", "xautoclaim"];
    /// Each line edits the same user.
    const EDITS: &str = "on nopass
        +@all ~1
        %R~theirs
        resetkeys ~1 %W~their? >a >b <a
        %r~their? &news &th*
        resetkeys %R~t* %W~*s %R~1
        resetkeys %W~* -@string +set -@dangerous -client +client|id
        reset on +@read +@blocking -@fast +get -get +xgroup|create +xgroup allkeys allchannels
        nocommands +@hash +@set -@write +@pubsub +@connection -sort +client|pause
        reset (+@write ~1 &news) '(+@all %R~*)' +@list +@sortedset +@bitmap ~theirs
        clearselectors +@stream +@keyspace +@scripting +@transaction +@admin ~1 &n*
        off +@slow ~more +nonsense
        +@nonsense
        +get|x|y
        +client|nonsense
        %X~a
        (+get
        (on)
        <unknown
        #abc
        allkeys ~more
        allchannels &more
        nonsense";
    const KEYLESS: &str = "publish news 1,publish other 1,subscribe news theirs,ssubscribe news,\
        psubscribe th*,psubscribe the*,unsubscribe other,watch theirs,multi,exec,ping,time,info,\
        keys *,scan 0,dbsize,client id,client list,cluster slots,command,command count,auth a,\
        config get a,script load a,acl whoami,acl list,pubsub numpat,slowlog len,wait 0 0";

    let (valkey, rig) = (Valkey::single(&[]), Rig::start(1));
    let mut servers = [rig.wire(0), Wire(connect(&valkey.nodes[0]))];
    servers[1].call(&format!("AUTH \"{PASSWORD}\""));
    let mut both = |line: &str| servers.each_mut().map(|server| server.call(line));
    let is_ours =
        |name: &str| name.starts_with("bulk") || ["braid", "cluster|copies"].contains(&name);

    assert_eq!(both("ACL CAT"), [CATEGORIES; 2]);
    for category in CATEGORIES.split(' ') {
        let [ours, theirs] = both(&format!("ACL CAT {category}")).map(|names| {
            let is_shared =
                |name: &&str| !is_ours(name) && entries().iter().any(|it| it.name == *name);
            BTreeSet::from_iter(names.split(' ').filter(is_shared).map(String::from))
        });
        assert_eq!(ours, theirs, "{category}");
    }

    let mut requests = requests_for_their_key();
    requests.retain(|request| {
        let name = request.split(' ').next().unwrap();
        !is_ours(name) && !STRICTER.contains(&name) && name != "bitfield"
    });
    let with_options =
        ["set theirs 1 get", "bitfield theirs get u1 0", "bitfield theirs set u1 0 1"];
    requests.extend(KEYLESS.split(',').chain(with_options).map(String::from));
    for edit in EDITS.lines() {
        let [ours, theirs] = both(&format!("ACL SETUSER ada {edit}"));
        assert_eq!(ours == "OK", theirs == "OK", "{edit}: {ours}, against {theirs}");
        let [ours, theirs] = both("ACL GETUSER ada");
        // Valkey's users start with every database.
        assert!(ours.contains("db=0") && !ours.contains("alldbs"), "{edit}: {ours}");
        assert_eq!(ours.replace("db=0", "alldbs"), theirs.replace(" sanitize-payload", ""));
        for request in &requests {
            let [ours, theirs] = both(&format!("ACL DRYRUN ada {request}"));
            let is_right = match request.starts_with("flushall") && theirs == "OK" {
                // It would empty the databases that this user lacks.
                true => ours.ends_with("access database"),
                // Only Valkey checks a subcommand's arity in a dry run.
                false => ours == theirs || theirs.contains("wrong number"),
            };
            assert!(is_right, "{edit}: {request}: {ours}, against {theirs}");
        }
    }
}

#[test]
fn a_merge_of_sketches_reads_and_writes_its_destination_and_reads_its_sources() {
    let rig = Rig::start(1);
    let mut admin = rig.wire(0);
    for (keys, is_allowed) in [
        ("~all %R~one", true),
        ("%R~all %R~one", false),
        ("%W~all %R~one", false),
        ("~all %W~one", false),
    ] {
        assert_eq!(admin.call(&format!("ACL SETUSER ada reset on nopass +@all {keys}")), "OK");
        assert_eq!(admin.call("ACL DRYRUN ada PFMERGE all one") == "OK", is_allowed, "{keys}");
    }
}

#[test]
fn a_scan_says_the_same_whether_or_not_a_hidden_key_matches() {
    let rig = Setup::nodes(1).partitions(8).start();
    rig.ask_until_served(&["SET", &rig.key(0, "secret"), "hidden"]);
    let mut promoter = new_user(&rig, "promoter", "~promoter:* +@read");
    let [hit, miss] = ["secret", "wrong"]
        .map(|guess| served(&mut promoter, &format!("SCAN 0 MATCH *{guess}* COUNT 1")));
    assert!(!hit.starts_with('-'), "{hit}");
    assert_eq!(hit, miss);
}

#[test]
fn a_password_that_one_node_has_just_added_can_be_removed_at_another() {
    let rig = Rig::start(3);
    let mut operators = [0, 1, 2].map(|node| rig.wire(node));
    for round in 0..150 {
        let add = format!("ACL SETUSER ada resetpass >{round}");
        until(&add, || operators[round % 3].call(&add) == "OK");
        let reply = operators[(round + 1) % 3].call(&format!("ACL SETUSER ada <{round}"));
        assert!(!reply.contains("no such password"), "round {round}");
    }
    until("a refusal", || operators[0].call("ACL SETUSER ada <never").contains("no such password"));
}

/// A peer's registration waits for the disk, and so does every later map.
#[test]
fn a_node_whose_hung_disk_holds_up_its_map_honours_no_deleted_user() {
    let mut rig = Setup::nodes(5).partitions(8).shim().start();
    let mut operator = rig.wire(0);
    assert_eq!(operator.call("ACL SETUSER ada on >secret allchannels +@all"), "OK");
    let mut ada = rig.wire(4);
    until("the user is known", || ada.call("AUTH ada secret") == "OK");
    until("the user may publish", || ada.call("PUBLISH news early") == "0");

    rig.turn(4, Knob::Stalled, 1).unwrap();
    rig.cluster.kill(3).unwrap();
    rig.clear_log(3);
    rig.cluster.start(3).unwrap();
    rig.wait_for_log(3, "registered with the Raft group");
    until("the user is deleted", || operator.call("ACL DELUSER ada").parse::<u8>().is_ok());
    until("the user is refused", || ada.call("PUBLISH news late").starts_with("-CLUSTERDOWN"));

    rig.turn(4, Knob::Stalled, 0).unwrap();
    until("the node gives out maps", || !rig.wire(4).call("CLUSTER SLOTS").starts_with('-'));
    until("the user is unknown", || rig.wire(4).call("AUTH ada secret").starts_with("-WRONGPASS"));
}
