//! Replies that keep a cluster library from missing keys, or from repeating writes.

use braidstream_cluster::{Command, Map, NodeInfo, PartitionStep, Step};
use braidstream_node::Refusal;
use braidstream_replication::Appointment;
use braidstream_runtime::ClientPort;
use braidstream_seats::port::{Topology, partition_of};
use braidstream_seats::resp::key_slot;

use crate::node::{Client, Node, PARTITIONS, topology};

const ON_ALL_KEYS: [&str; 4] = ["keys *", "scan 0", "dbsize", "flushall"];

fn library(node: &Node, name: &str) -> Client {
    let mut client = node.connect();
    assert_eq!(client.call(&format!("client setinfo lib-name {name}")), "OK");
    client
}

/// Node 1 serves this many partitions from now on.
fn give_away(node: &Node, partitions: usize) {
    let actives = Vec::from_iter((0..PARTITIONS).map(|it| u32::from(it < partitions)));
    node.port.set_topology(Topology { may_have_moved: true, ..topology(&actives) });
}

fn refuse_jobs(node: &Node, refusal: Refusal) {
    let partition = partition_of(key_slot(b"jobs"), PARTITIONS);
    *node.engine.refusing.lock().unwrap() = vec![(partition, refusal)];
}

#[test]
fn a_library_that_may_not_know_a_node_cannot_list_or_flush() {
    let node = Node::start();
    let mut client = library(&node, "ioredis");
    give_away(&node, 1);
    for command in ON_ALL_KEYS {
        assert!(client.call(command).contains("could miss keys"), "{command}");
    }
}

#[test]
fn a_library_cannot_list_after_a_move_that_came_before_this_nodes_turn() {
    let node = Node::start();
    for command in ON_ALL_KEYS {
        assert!(!library(&node, "redis-py").call(command).starts_with('-'), "{command}");
    }
    give_away(&node, 1);
    let mut client = library(&node, "redis-py");
    client.call("cluster slots");
    for command in ON_ALL_KEYS.repeat(2) {
        assert!(client.call(command).contains("could miss keys"), "{command}");
    }
}

#[test]
fn a_nameless_client_that_may_not_know_a_node_cannot_list() {
    let node = Node::start();
    let (mut client, mut tool) = (node.connect(), node.connect());
    client.call("cluster slots");
    give_away(&node, 1);
    for command in ON_ALL_KEYS {
        assert!(client.call(command).contains("could miss keys"), "{command}");
        assert!(!tool.call(command).starts_with('-'), "{command}");
    }
}

#[test]
fn a_library_with_an_old_map_and_a_new_connection_cannot_list() {
    let node = Node::start();
    library(&node, "ioredis").call("cluster slots");
    give_away(&node, 1);
    let replies = library(&node, "ioredis").call("keys *\nkeys *");
    assert!(replies.contains("| -ERR"), "{replies}");
}

/// Whether a library is refused after each of partition 0's elections. Its first copy is node 0.
fn refusals_after(nodes: u32, winners: &[u32]) -> Vec<bool> {
    let info = |id| {
        let [client_address, link_address, control_address] =
            [7000, 7200, 7400].map(|base| format!("127.0.0.1:{}", base + id));
        NodeInfo { id, client_address, link_address, control_address, rack: None }
    };
    let (node, mut map) = (Node::start(), Map::default());
    let members = Vec::from_iter((0..nodes).map(info));
    map.apply(&Command::Bootstrap { members: members.clone(), partitions: PARTITIONS as u32 })
        .unwrap();
    for info in members {
        map.apply(&Command::Register { info, token: 1, replaces: 0 }).unwrap();
    }
    let elect = |&winner: &u32| {
        let active =
            Appointment { node: winner, incarnation: map.incarnation_of(winner, 1).unwrap() };
        // The first epoch begins as an election, so its `Raise` is skipped.
        for step in [Step::Raise, Step::Publish { active, excluded: <_>::default() }] {
            let epoch = map.assignment(0).unwrap().epoch;
            map.apply(&Command::Steps(vec![PartitionStep { partition: 0, epoch, step }])).unwrap();
        }
        assert_eq!(map.partition(0).unwrap().active(), Some(winner));
        node.port.publish(&map);
        library(&node, "ioredis").call("dbsize").contains("could miss keys")
    };
    winners.iter().map(elect).collect()
}

#[test]
fn a_library_lists_only_while_there_has_been_one_slot_map() {
    assert_eq!(refusals_after(3, &[0, 1, 0]), [false, true, true]);
    assert_eq!(refusals_after(3, &[1]), [true], "maps from before it listed node 0");
    assert_eq!(refusals_after(1, &[0, 0]), [false, false]);
}

#[test]
fn a_flush_stops_when_its_client_is_killed() {
    let node = Node::start();
    let (mut flusher, mut other) = (node.connect(), node.connect());
    (0..500).for_each(|n| assert_eq!(other.call(&format!("set k{n} v")), "OK"));
    let id = flusher.call("client id");
    node.wait_for(|counters| counters.requests_in_flight == 0);
    node.set_paused(true);
    flusher.send("flushall");
    node.wait_for(|counters| counters.requests_in_flight > 0);
    assert_eq!(other.call(&format!("client kill id {id}")), "1");
    node.set_paused(false);
    node.wait_for(|counters| counters.requests_in_flight == 0);
    assert_ne!(other.call("dbsize"), "0");
}

/// The replies to two writes in one pipeline, with the slot's refusal of each, if any.
fn pipeline(name: &str, refusals: [Option<Refusal>; 2]) -> [String; 2] {
    let node = Node::start();
    let mut client = library(&node, name);
    let withheld = || node.engine.withheld.lock().unwrap();
    *withheld() = Some(Vec::new());
    client.send("rpush jobs 1\nrpush jobs 2");
    node.wait_for(|_| withheld().iter().flatten().count() == 2);
    let mut answers = withheld().take().unwrap();
    answers.sort_by_key(|it| it.request.ticket.sequence);
    for (mut answer, refusal) in answers.into_iter().zip(refusals) {
        answer.outcome = refusal.map_or(answer.outcome, Err);
        node.port.deliver(0, vec![answer]);
        node.connect().call("ping");
    }
    [client.receive(), client.receive()]
}

#[test]
fn a_library_that_resends_whole_pipelines_is_not_told_to() {
    let moved = Some(Refusal::Moved(1));
    for name in ["redis-rs", "redis-rb"] {
        assert!(pipeline(name, [None, moved])[1].contains("of its pipeline"), "{name}");
        assert!(pipeline(name, [moved, None])[0].contains("of its pipeline"), "{name}");
        assert!(pipeline(name, [moved, moved]).iter().all(|it| it.starts_with("-MOVED")), "{name}");
    }
    let overloaded = Some(Refusal::Overloaded);
    assert!(pipeline("redis-rs", [None, overloaded])[1].contains("of its pipeline"));
    assert!(pipeline("redis-rs", [overloaded, None])[0].contains("of its pipeline"));
}

#[test]
fn redis_rb_is_redirected_only_from_slots_that_it_has_not_written_here() {
    let node = Node::start();
    let mut ruby = node.connect();
    assert_eq!(ruby.call("client setname redis-rb\nset seat ada"), "OK | OK");
    refuse_jobs(&node, Refusal::Moved(1));
    assert!(ruby.call("zunion 1 jobs").starts_with("-MOVED"), "it finds some slots only so");

    // The rest of a pipeline can come at any time after its head.
    node.engine.refusing.lock().unwrap().clear();
    ruby.send("rpush jobs 1");
    assert!(ruby.0.receive().is_err(), "after a MOVED, only a malformed reply stops it");
    let mut ruby = library(&node, "redis-rb");
    assert_eq!(ruby.call("rpush jobs 2"), "2");
    refuse_jobs(&node, Refusal::Moved(1));
    assert!(ruby.call("rpush jobs 3").contains("of its pipeline"));
    assert!(ruby.call("rpush jobs 3").starts_with("-MOVED"));
}

#[test]
#[should_panic(expected = "quirk:")]
fn redis_rb_with_no_id_is_not_told_to_resend_a_pipeline_that_has_written() {
    let node = Node::start();
    let mut ruby = node.connect();
    assert_eq!(ruby.call("rpush jobs 1"), "1");
    refuse_jobs(&node, Refusal::Moved(1));
    assert!(!ruby.call("rpush jobs 2").starts_with("-MOVED"), "quirk: job 1 is resent");
}

#[test]
fn redis_rb_is_not_told_to_resend_a_pipeline_that_has_published() {
    let node = Node::start();
    refuse_jobs(&node, Refusal::Moved(1));
    let mut ruby = library(&node, "redis-rb");
    for request in [
        "zunion 1 jobs",
        "blpop jobs 1",
        "mget jobs",
        "mset jobs 1",
        "unlink jobs",
        "eval_ro return(1) 1 jobs",
    ] {
        assert!(ruby.call(request).starts_with("-MOVED"), "that takes no move: {request}");
        assert_eq!(ruby.call("publish news sold"), "0");
    }
    assert!(ruby.call("rpush jobs 1").contains("of its pipeline"));
    assert!(ruby.call("rpush jobs 2").starts_with("-MOVED"));
    ruby.send("publish news sold");
    assert!(ruby.0.receive().is_err());
}

#[test]
fn redis_rb_is_not_told_to_resend_a_pipeline_that_only_publishes_and_reads() {
    let node = Node::start();
    let mut ruby = library(&node, "redis-rb");
    assert_eq!(ruby.call("publish news sold"), "0");
    refuse_jobs(&node, Refusal::Moved(1));
    assert!(ruby.call("llen jobs").contains("of its pipeline"));
    assert!(ruby.call("llen jobs").starts_with("-MOVED"));
    ruby.send("publish news sold");
    assert!(ruby.0.receive().is_err());
}

#[test]
#[should_panic(expected = "quirk:")]
fn redis_rb_is_not_told_to_resend_a_pipeline_that_publishes_and_lists_its_keys() {
    let node = Node::start();
    let mut ruby = library(&node, "redis-rb");
    assert_eq!(ruby.call("publish news sold"), "0");
    refuse_jobs(&node, Refusal::Moved(1));
    assert!(!ruby.call("mget jobs").starts_with("-MOVED"), "quirk: the message is resent");
}

#[test]
#[should_panic(expected = "quirk:")]
fn redis_rb_hears_of_a_move_even_if_all_its_pipelines_publish() {
    let node = Node::start();
    refuse_jobs(&node, Refusal::Moved(1));
    // The malformed reply makes it reconnect, with its old slot map.
    let is_told =
        |_| library(&node, "redis-rb").call("publish jobs 1\nllen jobs").contains("-MOVED");
    assert!((0..3).any(is_told), "quirk: it fails until the program makes a new client");
}

#[test]
fn a_watch_that_a_move_left_behind_does_not_stop_its_connection() {
    for is_redirected in [false, true] {
        let node = Node::start();
        let mut buyer = node.connect();
        assert_eq!(buyer.call("auth watch none\nwatch jobs"), "OK | OK");
        if is_redirected {
            refuse_jobs(&node, Refusal::Moved(1));
            assert!(buyer.call("get jobs").starts_with("-MOVED"));
            node.engine.refusing.lock().unwrap().clear();
        } else {
            // Its library hears of the move on another connection.
            for active in [1, 0] {
                node.port.set_topology(topology(&[active; PARTITIONS]));
            }
        }
        assert!(buyer.call("watch jobs").starts_with("-ERR a second WATCH"));
        // The refused caller may have pipelined its transaction, so the next one fails too.
        for outcome in ["Null", "[OK]"] {
            let replies = buyer.call("watch jobs\nmulti\nset jobs 1\nexec");
            assert_eq!(replies, format!("OK | OK | QUEUED | {outcome}"));
        }
    }
}

/// They send the bytes of one correct caller: journal/bugs/new-barred-keys-miss-a-third-caller.md.
#[test]
#[should_panic(expected = "quirk:")]
fn sharers_whose_first_overlap_comes_with_a_move_sell_no_seat_twice() {
    let owner_after = |actives: &[u32]| {
        let node = Node::start();
        let mut shared = node.connect();
        assert_eq!(shared.call("auth watch none\nwatch seat\nget seat"), "OK | OK | Null", "Ann's");
        assert_eq!(node.connect().call("set seat dee"), "OK");
        actives.iter().for_each(|&it| node.port.set_topology(topology(&[it; PARTITIONS])));
        assert!(shared.call("watch seat\nunwatch").starts_with("-ERR a second WATCH"), "Bob's");
        // Cy's watch is newer than Dee's sale.
        shared.call("watch seat");
        shared.call("multi\nset seat ann\nexec");
        shared.call("get seat")
    };
    assert_eq!(owner_after(&[]), "dee");
    let owner = owner_after(&[1, 0]);
    assert_ne!(owner, "ann", "quirk: her transaction passes on Cy's watch");
    assert_eq!(owner, "dee");
}

#[test]
fn phpredis_is_made_to_throw_at_each_limit_on_sizes() {
    let node = Node::start();
    let (mut php, large) = (node.connect(), "x".repeat(6 << 20));
    assert_eq!(php.call("auth phpredis none"), "OK");
    let mut call = |words: &[&str]| {
        php.0.send(words).unwrap();
        php.receive()
    };
    assert_eq!(call(&["set", "{gig}", &large]), "OK");
    for script in [
        "for i = 1, 4 do redis.call('copy', KEYS[1], KEYS[1] .. i) end",
        "redis.call('setrange', KEYS[1], 9e6, 'x')",
        "redis.call('set', KEYS[1] .. string.rep('k', 7e4), 1)",
        "redis.call('hsetex', '{gig}h', 'ex', 9, 'fields', 1, string.rep('f', 7e4), 1)",
    ] {
        assert_eq!(call(&["eval", script, "1", "{gig}"]), "-MOVED ERR", "{script}");
    }
    assert_eq!(call(&["append", "{gig}", &large]), "-MOVED ERR");
    assert_eq!(call(&["zadd", "{gig}z", "1", &large]), "-MOVED ERR");
    assert!(call(&["incr", "{gig}"]).starts_with("-ERR"), "its own errors stay Valkey's");
}

#[test]
#[should_panic(expected = "quirk:")]
fn a_pipeline_whose_rest_is_delayed_across_a_move_is_not_resent() {
    let node = Node::start();
    give_away(&node, 1);
    let mut rust = library(&node, "redis-rs");
    assert_eq!(rust.call("rpush jobs 1"), "1");
    refuse_jobs(&node, Refusal::Moved(1));
    assert!(!rust.call("rpush jobs 2").starts_with("-MOVED"), "quirk: job 1 is resent");
}

#[test]
fn an_unwatch_goes_on_past_a_watch_that_a_move_left_behind() {
    let node = Node::start();
    let mut buyer = library(&node, "ioredis");
    assert_eq!(buyer.call("auth watch none\nwatch jobs"), "OK | OK");
    give_away(&node, PARTITIONS);
    assert_eq!(buyer.call("unwatch"), "-ASK 0 127.0.0.1:7001");
}

#[test]
fn an_unwatch_is_not_sent_on_if_a_watch_is_pipelined_behind_it() {
    let node = Node::start();
    give_away(&node, 1);
    let replies = library(&node, "ioredis").call("auth watch none\nunwatch\nwatch jobs");
    assert_eq!(replies, "OK | OK | OK");
}

#[test]
#[should_panic(expected = "quirk:")]
fn an_unwatch_is_not_sent_on_if_a_watch_comes_later_in_its_pipeline() {
    let node = Node::start();
    give_away(&node, 1);
    let replies =
        library(&node, "ioredis").call("auth watch none\nunwatch\nexists jobs\nwatch jobs");
    assert!(replies.starts_with("OK | ") && replies.ends_with("0 | OK"), "{replies}");
    assert!(!replies.contains("-ASK"), "quirk: it can come back and end the new watch");
}

#[test]
fn a_needless_unwatch_ends_at_the_only_node() {
    assert_eq!(library(&Node::start(), "ioredis").call("auth watch none\nunwatch"), "OK | OK");
}

#[test]
#[should_panic(expected = "quirk:")]
fn a_client_that_follows_no_redirection_can_send_a_needless_unwatch() {
    let node = Node::start();
    give_away(&node, 1);
    let replies = library(&node, "ioredis").call("auth watch none\nunwatch");
    assert!(!replies.contains("-ASK"), "quirk: it raises that");
}

#[test]
fn an_unwatch_that_finds_no_watch_is_sent_to_each_node_in_turn() {
    let node = Node::start();
    give_away(&node, 1);
    for name in ["ioredis", "node-redis"] {
        let mut buyer = library(&node, name);
        assert_eq!(buyer.call("unwatch\nauth watch none"), "OK | OK");
        assert!(buyer.call("unwatch").ends_with(" 127.0.0.1:7001"), "it starts at the first other");
        assert_eq!(buyer.call("asking\nunwatch"), "OK | -ASK 0 127.0.0.1:7001");
        for arrival in ["ping", "asking"] {
            assert!(!buyer.call(&format!("watch jobs\n{arrival}\nunwatch")).contains('-'));
        }
    }
    assert_eq!(library(&node, "redis-py").call("auth watch none\nunwatch"), "OK | OK");
    give_away(&node, 0);
    let replies = library(&node, "ioredis").call("auth watch none\nasking\nunwatch");
    assert_eq!(replies, "OK | OK | OK", "it ends at the last");
}

#[test]
#[should_panic(expected = "quirk:")]
fn a_client_whose_unwatch_went_to_another_node_can_watch_again() {
    let node = Node::start();
    let mut buyer = node.connect();
    assert_eq!(buyer.call("auth watch none\nwatch sold"), "OK | OK");
    let is_taken = |_| buyer.call("watch free") == "OK";
    assert!((0..3).any(is_taken), "quirk: it is barred like a shared connection");
}

#[test]
fn a_transaction_can_call_one_script_a_thousand_times() {
    let node = Node::start();
    let mut producer = node.connect();
    producer.0.send(&["script", "load", &format!("return 1 --{}", "x".repeat(24_000))]).unwrap();
    let call = format!("evalsha {} 1 jobs", producer.receive());
    assert_eq!(producer.call(&format!("{call}\nmulti")), "1 | OK");
    for _ in 0..1_000 {
        assert_eq!(producer.call(&call), "QUEUED");
    }
    assert_eq!(producer.call("exec"), format!("[{}]", ["1"; 1_000].join(" ")));
}

#[test]
fn a_pipeline_that_has_written_is_not_resent_for_its_blocking_read() {
    let attempt = |name, first| {
        let node = Node::start();
        let mut client = library(&node, name);
        client.send(&format!("{first} {{jobs}}asked\nblpop jobs 0.2"));
        assert!(!client.receive().starts_with('-'));
        // At its timeout it asks the partition again. If that comes first, the attempt shows nothing.
        refuse_jobs(&node, Refusal::Moved(1));
        Some(client.receive()).filter(|reply| reply != "Null")
    };
    for name in ["redis-rs", "redis-rb"] {
        for (first, wanted) in [("incr", "of its pipeline"), ("exists", "-MOVED")] {
            let reply = (0..20).find_map(|_| attempt(name, first)).unwrap();
            assert!(reply.contains(wanted), "{name}: {reply}");
        }
    }
}

#[test]
fn a_pipeline_of_redis_rs_is_redirected_whole_with_its_messages() {
    let node = Node::start();
    refuse_jobs(&node, Refusal::Moved(1));
    let mut rust = library(&node, "redis-rs");
    assert_eq!(rust.call("publish jobs 1"), "0", "its plain client follows no MOVED");
    for pipeline in [
        "rpush jobs 1\npublish jobs 1",
        "llen jobs\npublish jobs 1",
        "rpush jobs 1\neval return(1) 0",
    ] {
        let replies = rust.call(pipeline);
        assert!(replies.split(" | ").all(|it| it.starts_with("-MOVED")), "{replies}");
    }
}

#[test]
#[should_panic(expected = "quirk:")]
fn a_pipeline_that_starts_by_publishing_is_not_resent() {
    let node = Node::start();
    refuse_jobs(&node, Refusal::Moved(1));
    let replies = library(&node, "redis-rs").call("publish jobs 1\nllen jobs");
    assert!(!replies.starts_with("0 | -MOVED"), "quirk: the message is resent");
}

#[test]
#[should_panic(expected = "quirk:")]
fn a_pipeline_that_starts_by_publishing_from_a_keyless_script_is_not_resent() {
    let node = Node::start();
    refuse_jobs(&node, Refusal::Moved(1));
    let pipeline = "eval return(redis.call([[publish]],1,2)) 0\nrpush jobs 1";
    let replies = library(&node, "redis-rs").call(pipeline);
    assert!(!replies.starts_with("0 | -MOVED"), "quirk: the message is resent");
}
