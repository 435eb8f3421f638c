//! When a user's rights are checked.

use std::sync::Arc;

use braidstream_cluster::{UserRecord, Users};
use braidstream_seats::port::Topology;
use braidstream_seats::table::MAX_KEY_BYTES;

use crate::node::{Client, Node, PARTITIONS, keep_subscribers, topology};

fn allow_keys(node: &Node, revision: u64, keys: &str) {
    let rules = format!("on nopass +@all {keys}").split(' ').map(String::from).collect();
    let by_name = [("worker".into(), UserRecord { created: 1, rules })].into();
    let users = Arc::new(Users { revision, by_name });
    node.port.set_topology(Topology { users, ..topology(&[0; PARTITIONS]) });
}

fn worker(node: &Node) -> Client {
    let mut worker = node.connect();
    assert_eq!(worker.call("auth worker none"), "OK");
    worker
}

#[test]
fn after_a_move_only_an_admin_lists_one_node_though_it_names_no_library() {
    let node = Node::start();
    let users = [("worker", "~*"), ("operator", "~* role=admin")].map(|(name, rules)| {
        let rules = format!("on nopass +@all {rules}").split(' ').map(String::from).collect();
        (name.into(), UserRecord { created: 1, rules })
    });
    let users = Arc::new(Users { revision: 1, by_name: users.into() });
    node.port.set_topology(Topology { users, may_have_moved: true, ..topology(&[0; PARTITIONS]) });
    let (mut application, mut operator) = (worker(&node), node.connect());
    assert_eq!(operator.call("auth operator none"), "OK");
    for command in ["keys *", "scan 0", "dbsize"] {
        assert!(application.call(command).contains("could miss keys"), "{command}");
        assert!(!operator.call(command).starts_with('-'), "{command}");
    }
}

#[test]
fn a_held_blocking_read_takes_no_job_that_came_after_its_rights_were_withdrawn() {
    let node = Node::start();
    allow_keys(&node, 1, "~jobs");
    let mut held = worker(&node);
    *node.engine.swaps_next.lock().unwrap() = true;
    held.send("blpop jobs 0");
    node.wait_for(|_| !*node.engine.swaps_next.lock().unwrap());
    allow_keys(&node, 2, "~other");
    assert!(worker(&node).call("lpop jobs").starts_with("-NOPERM"));
    assert_eq!(node.connect().call("rpush jobs secret"), "1");
    let reply = held.receive();
    assert!(reply == "[jobs secret]" || reply.starts_with("-NOPERM"), "{reply}");
    assert_ne!(reply, "[jobs secret]", "rights are checked only as an attempt is sent");
}

#[test]
fn a_key_that_is_too_long_is_refused_before_any_pattern_is_matched() {
    let node = Node::start();
    allow_keys(&node, 1, "~*{gig:7}*");
    let [unrestricted, restricted] = [node.connect(), worker(&node)].map(|mut client| {
        client.0.send(&["get", &"k".repeat(MAX_KEY_BYTES + 1)]).unwrap();
        client.receive()
    });
    assert!(unrestricted.starts_with("-ERR"), "{unrestricted:.100}");
    let is_alike = restricted == unrestricted;
    assert!(is_alike || restricted.starts_with("-NOPERM"), "{restricted:.100}");
    assert!(is_alike, "the port thread matches every rule against a key of any length");
}

#[test]
fn all_the_patterns_of_a_request_share_one_limit_on_work() {
    let node = Node::start();
    let rules = Vec::from_iter((0..200).map(|gig| format!("~*{{gig:{gig}}}* &*{{gig:{gig}}}*")));
    allow_keys(&node, 1, &rules.join(" "));
    let mut promoter = worker(&node);
    let long_name = format!("{}{{gig:199}}", "k".repeat(60_000));
    for command in ["get", "subscribe"] {
        promoter.0.send(&[command, &long_name]).unwrap();
        let reply = promoter.receive();
        assert!(reply.starts_with("-NOPERM Checking a request may take"), "{reply:.100}");
    }
    promoter.0.send(&[&["pubsub", "numsub"][..], &[&long_name[..1_000]; 100]].concat()).unwrap();
    assert!(promoter.receive().starts_with("-NOPERM Checking a request may take"));
    // Many keys that one rule allows are far from the limit.
    promoter.0.send(&[&["exists"][..], &["seat:{gig:199}"; 50_000]].concat()).unwrap();
    assert_eq!(promoter.receive(), "0");
}

#[test]
fn hidden_channels_do_not_change_a_users_list_of_channels() {
    let _turn = keep_subscribers();
    let node = Node::start();
    let rules = Vec::from_iter((0..200).map(|tour| format!("&*{{tour:{tour}}}*")));
    allow_keys(&node, 1, &rules.join(" "));
    let (mut promoter, mut other) = (worker(&node), node.connect());
    assert_eq!(other.call("subscribe {tour:7}"), "[subscribe {tour:7} 1]");
    assert_eq!(promoter.call("pubsub channels"), "[{tour:7}]");
    assert!(other.call(&format!("subscribe {}", "k".repeat(60_000))).ends_with("k 2]"));
    assert_eq!(
        promoter.call("pubsub channels\npubsub channels x*\nping"),
        "[{tour:7}] | [] | PONG"
    );
    assert!(promoter.call("multi\npubsub channels\nexec").contains("transaction | -EXECABORT"));
}

#[test]
fn the_rule_for_a_first_key_gives_the_others_no_further_rights() {
    let node = Node::start();
    allow_keys(&node, 1, "%W~{gig}*");
    assert!(worker(&node).call("sunionstore {gig}all {gig}secret").starts_with("-NOPERM"));
}

#[test]
fn phpredis_is_made_to_throw_at_a_denial_in_a_script() {
    let node = Node::start();
    allow_keys(&node, 1, "~{gig}");
    let lines = "auth phpredis:worker none\neval return(redis.call([[get]],[[{gig}seat]])) 1 {gig}";
    assert_eq!(node.connect().call(lines), "OK | -MOVED ERR");
}

#[test]
fn a_node_that_is_cut_off_honours_no_rules_that_may_be_old() {
    let node = Node::start();
    allow_keys(&node, 1, "~* alldbs");
    let mut user = worker(&node);
    assert_eq!(user.call("readonly stale\nrpush jobs secret"), "OK | 1");
    node.set_cut_off_from(&[1]);
    for request in ["lindex jobs 0", "blpop jobs 0", "del jobs", "scan 0", "keys *", "slowlog get"]
    {
        let reply = user.call(request);
        assert!(reply.starts_with("-CLUSTERDOWN"), "{request}: {reply}");
    }
    let mut library = worker(&node);
    assert_eq!(library.call("client setinfo lib-name ioredis"), "OK");
    assert!(library.0.call(&["LLEN", "jobs"]).is_err(), "it is sent away");
    assert_eq!(node.connect().call("llen jobs"), "1");
    node.set_cut_off_from(&[]);
    assert_eq!(user.call("blpop jobs 0"), "[jobs secret]");
}

#[test]
fn a_login_goes_by_the_rules_that_the_node_has_once_a_table_has_answered() {
    let node = Node::start();
    allow_keys(&node, 1, "~jobs");
    let (mut early, mut late) = (worker(&node), node.connect());
    refuse_everything(&node);
    assert!(late.call("auth worker none").contains("nothing was applied"));
    node.engine.refusing.lock().unwrap().clear();

    node.set_paused(true);
    late.send("auth worker none");
    node.wait_for(|it| it.requests_in_flight == 1);
    allow_keys(&node, 2, "~jobs resetpass >another");
    node.set_paused(false);
    assert!(late.receive().starts_with("-WRONGPASS"));
    assert_eq!(early.call("llen jobs"), "0");
}

#[test]
fn a_users_rules_give_its_scripts_more_time_and_more_work() {
    let node = Node::start();
    let eval = |mut client: Client, script: &str| {
        client.0.send(&["EVAL", script, "1", "jobs"]).unwrap();
        client.receive()
    };
    let (endless, searches) = (
        "while true do end",
        "redis.call('RPUSH', KEYS[1], string.rep('x', 2^20)) \
         for i = 1, 80 do redis.call('LPOS', KEYS[1], 'y') end return 1",
    );
    allow_keys(&node, 1, "~jobs");
    assert!(eval(worker(&node), endless).contains("limit of 50ms"));
    assert!(eval(worker(&node), searches).starts_with("-ERR"));
    allow_keys(&node, 2, "~jobs script-time=400");
    let started = std::time::Instant::now();
    assert!(eval(worker(&node), endless).contains("limit of 400ms"));
    assert!(started.elapsed().as_millis() >= 400);
    assert_eq!(eval(worker(&node), searches), "1");
    assert!(eval(node.connect(), endless).contains("limit of 50ms"), "it is that user's alone");
}

#[test]
fn a_script_earns_its_users_extra_time_again_by_deleting_many_keys() {
    let node = Node::start();
    allow_keys(&node, 1, "~* script-time=500");
    let mut client = worker(&node);
    let keys = Vec::from_iter((1..=20_000).map(|job| format!("{{j}}{job}")));
    let words = keys.iter().flat_map(|key| [key.as_str(), "1"]);
    client.0.call(&Vec::from_iter(["MSET"].into_iter().chain(words))).unwrap();
    let script = "for job = 1, 20000 do redis.call('DEL', '{j}' .. job) end while true do end";
    let started = std::time::Instant::now();
    client.0.send(&["EVAL", script, "1", "{j}"]).unwrap();
    assert!(client.receive().contains("exceeded its limit"));
    assert!(started.elapsed().as_millis() >= 500 + 450 / 2, "{:?}", started.elapsed());
    assert_eq!(client.call("exists {j}1 {j}20000"), "2");
}

#[test]
fn a_script_that_may_do_more_work_may_copy_no_more() {
    let node = Node::start();
    allow_keys(&node, 1, "~* script-time=1000");
    let mut client = worker(&node);
    client.0.call(&["SET", "{j}big_a", &"x".repeat(4 << 20)]).unwrap();
    assert_eq!(client.call(&format!("rpush {{j}}ids{}", " a".repeat(20))), "20");
    for words in [
        "'SORT', KEYS[1], 'BY', 'nosort', 'GET', '{j}big_*'",
        "'SORT', KEYS[1], 'BY', '{j}big_*', 'ALPHA'",
        "'SRANDMEMBER', KEYS[2], -1000000",
    ] {
        let script = format!("redis.call('SADD', KEYS[2], 1) return #redis.call({words})");
        client.0.send(&["EVAL", &script, "2", "{j}ids", "{j}set"]).unwrap();
        let reply = client.receive();
        assert!(reply.contains("a command may copy"), "{words}: {reply}");
    }
}

fn refuse_everything(node: &Node) {
    let refusals = (0..PARTITIONS as u16).map(|it| (it, braidstream_node::Refusal::Unavailable));
    node.engine.refusing.lock().unwrap().extend(refusals);
}

#[test]
fn input_behind_a_login_that_could_not_be_checked_does_not_run_as_the_old_user() {
    let node = Node::start();
    allow_keys(&node, 1, "~jobs");
    let mut client = node.connect();
    refuse_everything(&node);
    assert!(client.call("auth worker none").contains("nothing was applied"));
    node.engine.refusing.lock().unwrap().clear();
    assert!(client.call("set seat ada").starts_with("-NOAUTH"));
    assert_eq!(client.call("auth worker none\nllen jobs"), "OK | 0");
}

#[test]
fn input_behind_a_refused_select_or_readwrite_does_not_run() {
    let node = Node::start();
    allow_keys(&node, 1, "~* -readwrite -select");
    for command in ["select 1", "readwrite"] {
        let mut client = worker(&node);
        assert!(client.call(command).starts_with('-'), "alone, it leaves the connection open");
        client.send(&format!("{command}\nset seat ada"));
        assert!(client.receive().starts_with('-'));
        assert!(client.is_at_end(), "{command}");
    }
    assert_eq!(node.connect().call("exists seat"), "0");
}

#[test]
fn a_named_users_handshake_does_not_count_as_a_pipeline() {
    let node = Node::start();
    allow_keys(&node, 1, "~*");
    let [mut one_by_one, mut at_once] = [worker(&node), node.connect()];
    let greeting = "client maint_notifications on\nclient setinfo lib-name redis-py";
    assert!(one_by_one.call(greeting).ends_with("| OK"));
    assert_eq!(at_once.call("auth worker none\nping"), "OK | PONG");
    refuse_everything(&node);
    let plain = node.connect().call("get seat");
    assert!(!plain.starts_with("-UNAVAILABLE"), "{plain}");
    assert_eq!(one_by_one.call("get seat"), plain);
    assert_eq!(at_once.call("get seat"), plain);
    assert!(node.connect().call("auth worker none\nget seat").starts_with("-UNAVAILABLE"));
}

#[test]
fn a_denial_by_the_watch_mode_goes_by_the_rules_that_a_table_has_confirmed() {
    for (old, request) in [("required", "set seat ada"), ("refused", "watch seat")] {
        let node = Node::start();
        allow_keys(&node, 1, &format!("~* watch={old}"));
        let mut client = worker(&node);
        node.set_paused(true);
        let before = node.port.counters().requests;
        client.send(request);
        node.wait_for(|it| it.requests > before);
        allow_keys(&node, 2, "~* watch=unguarded");
        node.set_paused(false);
        assert_eq!(client.receive(), "OK", "{request}");
    }
}

#[test]
fn a_login_at_a_node_that_is_cut_off_ends_if_its_password_turns_out_to_be_withdrawn() {
    let node = Node::start();
    allow_keys(&node, 1, "~* alldbs");
    let mut early = worker(&node);
    node.set_cut_off_from(&[1]);
    let mut late = worker(&node);
    allow_keys(&node, 2, "~jobs alldbs");
    node.set_cut_off_from(&[]);
    assert_eq!(late.call("llen jobs"), "0");
    allow_keys(&node, 3, "~jobs alldbs resetpass >another");
    assert!(late.0.call(&["LLEN", "jobs"]).is_err());
    assert_eq!(early.call("llen jobs"), "0");
}

#[test]
fn a_removed_node_takes_no_password_that_it_cannot_check() {
    let _turn = keep_subscribers();
    let node = Node::start();
    allow_keys(&node, 1, "~*");
    let mut client = worker(&node);
    refuse_everything(&node);
    braidstream_runtime::ClientPort::note_removed(&*node.port);
    for request in ["get seat", "keys *", "info", "acl whoami"] {
        assert!(client.call(request).starts_with('-'), "{request}");
    }
    for login in [&["AUTH", "worker", "none"][..], &["HELLO", "3", "AUTH", "worker", "none"]] {
        let end = node.connect().0.call(login).unwrap_err();
        assert_eq!(end.kind(), std::io::ErrorKind::UnexpectedEof);
    }
}

#[test]
fn a_denial_that_no_table_can_confirm_is_a_refusal() {
    let node = Node::start();
    allow_keys(&node, 1, "~jobs -info -multi");
    let mut client = worker(&node);
    refuse_everything(&node);
    for request in ["get seat", "info"] {
        let reply = client.call(request);
        assert!(reply.contains("nothing was applied"), "{request}: {reply}");
    }
    client.send("multi\nrpush jobs outside");
    assert!(client.receive().contains("nothing was applied"));
    assert!(client.0.receive().is_err(), "the command behind it runs outside its transaction");
}

#[test]
fn a_pipelines_login_does_not_go_by_rules_that_came_after_its_question() {
    let node = Node::start();
    allow_keys(&node, 1, "~*");
    let mut client = node.connect();
    let id = client.call("client id");
    client.send("auth worker none\nblpop jobs 0\nauth worker new");
    assert_eq!(client.receive(), "OK");
    node.wait_for(|it| it.blocked == 1);
    refuse_everything(&node);
    allow_keys(&node, 2, "~* resetpass >new");
    node.connect().call(&format!("client unblock {id}"));
    client.receive();
    let login = client.receive();
    assert!(login.contains("nothing was applied"), "{login}");
}
