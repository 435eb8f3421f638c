//! Commands that reach a partition.

use std::collections::BTreeSet;
use std::thread;

use braidstream_seats::port::{Config, partition_of};
use braidstream_seats::resp::key_slot;

use crate::node::{Client, Node, PARTITIONS, keep_subscribers, topology};

#[test]
fn pipelines_on_several_threads_get_their_replies_in_order() {
    let node = Node::with(Config { threads: 3, ..crate::node::config() });
    thread::scope(|scope| {
        for (id, mut client) in (0..6).map(|id| (id, node.connect())) {
            scope.spawn(move || {
                let lines: String =
                    (0..10_000).map(|n| format!("incr {id}:{}\necho {n}\n", n % 50)).collect();
                client.send(&lines);
                for n in 0..10_000 {
                    assert_eq!(client.receive(), (n / 50 + 1).to_string());
                    assert_eq!(client.receive(), n.to_string());
                }
            });
        }
    });
}

#[test]
fn a_request_may_arrive_a_byte_at_a_time() {
    let node = Node::start();
    let mut client = node.connect();
    for (sent, byte) in (1..).zip(b"*2\r\n$4\r\nINCR\r\n$1\r\nn\r\n") {
        client.0.send_raw(&[*byte]).unwrap();
        node.wait_for(|counters| counters.bytes_read == sent);
    }
    assert_eq!(client.receive(), "1");
}

#[test]
fn bad_commands_get_errors_and_leave_the_connection_open() {
    let node = Node::start();
    let mut client = node.connect();
    for (command, error) in [
        ("lolwut a b", "-ERR unknown command 'lolwut', with args beginning with: 'a' 'b' "),
        ("get", "-ERR wrong number of arguments for 'get' command"),
        ("eval", "-ERR wrong number of arguments for 'eval' command"),
        ("cluster keyslot", "-ERR wrong number of arguments for 'cluster|keyslot' command"),
        ("client pause", "-ERR unknown subcommand 'pause' of CLIENT."),
        (
            "mget a b",
            "-CROSSSLOT Keys in request don't hash to the same slot. Give them one {tag}, or use one of the databases 1 to 15 through a gateway",
        ),
        ("select 1", "-ERR DB index is out of range; databases 1 to 15 need a gateway"),
        ("scan -1", "-ERR invalid cursor"),
        ("scan 0 count 0", "-ERR syntax error"),
        ("exec", "-ERR EXEC without MULTI"),
    ] {
        assert_eq!(client.call(command), error);
    }
}

#[test]
fn every_command_survives_any_short_list_of_arguments() {
    let _turn = keep_subscribers();
    let node = Node::start();
    let mut client = node.connect();
    let names = client.call("command list");
    let words = ["0", "-1", "''", "get", "info", "getkeys", "setinfo", "auth", "load", "flush"];
    for name in names.trim_matches(['[', ']']).split(' ') {
        if name == "quit" || name == "braid" {
            continue;
        }
        for (word, count) in words.iter().flat_map(|word| (0..5).map(move |count| (word, count))) {
            let mut replies =
                client.call(&format!("{name}{}\nreset", format!(" {word}").repeat(count)));
            // These confirm each of their words.
            if name.ends_with("subscribe") {
                (1..count).for_each(|_| replies += &format!(" | {}", client.receive()));
            }
            assert!(replies.ends_with("| RESET"), "{name}: {replies}");
        }
    }
}

#[test]
fn a_transaction_runs_whole_or_not_at_all() {
    let node = Node::start();
    let mut client = node.connect();
    let replies = client.call("multi\nincr {s}a\nping\nincr {s}b\nexec");
    assert_eq!(replies, "OK | QUEUED | QUEUED | QUEUED | [1 PONG 1]");
    assert_eq!(client.call("multi\nincr {s}a\ndiscard\nmulti\nexec"), "OK | QUEUED | OK | OK | []");
    for spoiler in ["nonsense", "get", "watch {s}a", "hello 3"] {
        let replies = client.call(&format!("multi\nincr {{s}}a\n{spoiler}\nexec"));
        assert!(replies.contains("| -EXECABORT"), "{replies}");
    }
    assert!(client.call("multi\nincr {s}a\nincr elsewhere\nexec").contains("-CROSSSLOT"));
    assert_eq!(client.call("get {s}a"), "1");
}

#[test]
fn a_watched_key_that_changes_cancels_the_transaction() {
    let node = Node::start();
    let (mut client, mut rival) = (node.connect(), node.connect());
    assert_eq!(client.call("watch n\nmulti\nincr n\nexec"), "OK | OK | QUEUED | [1]");
    assert_eq!(client.call("watch n\nincr n\nmulti\nincr n\nexec"), "OK | 2 | OK | QUEUED | Null");
    assert_eq!([client.call("watch n"), rival.call("incr n")], ["OK", "3"]);
    assert_eq!(client.call("multi\nunwatch\nexec"), "OK | QUEUED | Null");
    assert_eq!([client.call("watch n"), rival.call("incr n")], ["OK", "4"]);
    assert_eq!(client.call("unwatch\nmulti\nincr n\nexec"), "OK | OK | QUEUED | [5]");
}

#[test]
fn a_refusal_never_invites_the_resend_of_a_watched_transaction() {
    use braidstream_node::Refusal::*;

    let node = Node::start();
    let mut client = node.connect();
    let refuse = |refusal| {
        let partition = partition_of(key_slot(b"n"), PARTITIONS);
        *node.engine.refusing.lock().unwrap() = Vec::from_iter(Some(partition).zip(refusal));
    };
    for refusal in [Moved(1), Unavailable, Overloaded, Loading, Ambiguous] {
        assert_eq!(client.call("watch n"), "OK");
        refuse(Some(refusal));
        let expected = if refusal == Ambiguous { "| -AMBIGUOUS" } else { "| Null" };
        assert!(client.call("multi\nincr n\nexec").contains(expected), "{refusal:?}");

        assert!(client.call("watch n").starts_with('-'));
        refuse(None);
        assert!(client.call("watch {n}other\nmulti\nincr n\nexec").ends_with("| Null"));
    }
    assert!(client.call("watch n elsewhere\nmulti\nincr n\nexec").contains("| -EXECABORT"));

    refuse(Some(Moved(1)));
    assert!(client.call("watch n\nmulti\nincr elsewhere\nexec").ends_with("| [1]"));
    refuse(None);
    assert!(client.call("watch n\nmulti\nincr n\nexec").ends_with("| [1]"));
}

#[test]
fn a_script_is_known_to_every_thread_until_it_is_flushed() {
    let node = Node::with(Config { threads: 2, ..crate::node::config() });
    let (mut loader, mut runner) = (node.connect(), node.connect());
    let sha = loader.call("script load 'return KEYS[1]'");
    let run = format!("evalsha {} 1 k\nscript exists {sha} other", sha.to_uppercase());
    assert_eq!(runner.call(&run), "k | [1 0]");
    assert_eq!(loader.call("script flush"), "OK");
    assert_eq!(runner.call(&run), "-NOSCRIPT No matching script. | [0 0]");
    assert_eq!(loader.call("eval 'return KEYS[1]' 1 j"), "j");
    assert_eq!(runner.call(&run), "k | [1 0]");
}

#[test]
fn a_flood_of_scripts_evicts_the_unused_ones() {
    let node = Node::start();
    let mut client = node.connect();
    let [used, unused] = [0, 1].map(|n| client.call(&format!("script load 'return -{n}'")));
    for round in 0..11 {
        assert_eq!(client.call(&format!("evalsha {used} 0")), "0");
        let flood = (0..1000).map(|n| format!("script load 'return {round}.{n}'"));
        client.call(&flood.collect::<Vec<_>>().join("\n"));
    }
    assert_eq!(client.call(&format!("script exists {used} {unused}")), "[1 0]");
}

#[test]
fn only_reads_after_readonly_stale_may_go_to_a_replica() {
    let node = Node::start();
    let mut client = node.connect();
    let mut is_stale = |lines| {
        client.call(lines);
        node.engine.last_request.lock().unwrap().take().unwrap().allows_stale
    };
    assert!(!is_stale("readonly\nget k"));
    assert!(is_stale("readonly stale\nget k"));
    assert!(!is_stale("set k v"));
    assert!(!is_stale("watch k"));
    assert!(!is_stale("get k"));
    assert!(is_stale("unwatch\nget k"));
    assert!(!is_stale("readwrite\nget k"));
}

fn scan_all(client: &mut Client, options: &str) -> BTreeSet<String> {
    let (mut keys, mut cursor) = (BTreeSet::new(), "0".to_owned());
    loop {
        let reply = client.call(&format!("scan {cursor} {options}")).replace(['[', ']'], "");
        let mut words = reply.split_whitespace().map(str::to_owned);
        cursor = words.next().unwrap();
        words.for_each(|key| assert!(keys.insert(key)));
        if cursor == "0" {
            return keys;
        }
    }
}

#[test]
fn scan_and_dbsize_cover_exactly_this_nodes_partitions() {
    let node = Node::start();
    let mut client = node.connect();
    let keys = (0..500).flat_map(|n| [format!("k{n}"), format!("{{crowded}}{n}")]);
    let mut keys: BTreeSet<_> = keys.collect();
    keys.iter().for_each(|key| assert_eq!(client.call(&format!("set {key} v")), "OK"));
    assert_eq!(scan_all(&mut client, ""), keys);
    assert_eq!(scan_all(&mut client, "match k49? count 1000").len(), 10);
    assert_eq!(client.call("dbsize\nping"), "1000 | PONG");

    let odd_ones_leave: Vec<_> = (0..PARTITIONS as u32).map(|partition| partition % 2).collect();
    node.port.set_topology(topology(&odd_ones_leave));
    let partition = |key: &String| partition_of(key_slot(key.as_bytes()), PARTITIONS);
    keys.retain(|key| partition(key).is_multiple_of(2));
    assert_eq!(scan_all(&mut client, "count 3"), keys);
    assert_eq!(client.call("dbsize"), keys.len().to_string());
    node.engine.refusing.lock().unwrap().push((0, braidstream_node::Refusal::Moved(1)));
    assert!(client.call("scan 0").starts_with("-ERR partitions have moved"));
    assert!(client.call("dbsize").starts_with("-ERR partitions have moved"));

    *node.engine.refusing.lock().unwrap() = vec![(0, braidstream_node::Refusal::Loading)];
    for listing in ["dbsize", "scan 0"] {
        let reply = node.connect().call(listing);
        assert_eq!(reply, "-TRYAGAIN this node is still loading; nothing was applied");
    }
    assert!(node.connect().call("readonly stale\ndbsize").starts_with("OK | -LOADING"));
    node.port.set_topology(topology(&[1; PARTITIONS]));
    assert_eq!(client.call("dbsize\nscan 0"), "0 | [0 []]");
}

#[test]
fn command_tells_clients_where_the_keys_are() {
    let node = Node::start();
    let mut client = node.connect();
    assert!(client.call("command info mset").contains("] 1 -1 2 ["));
    assert!(client.call("command").contains("[watch -2 "));
    assert_eq!(client.call("command getkeys eval body 2 a b c"), "[a b]");
    assert_eq!(client.call("config get save APPENDONLY"), "[appendonly yes save ]");
    assert_eq!(client.call("info cluster"), "# Cluster\r\ncluster_enabled:1\r\n");
}

#[test]
fn a_flush_deletes_a_collection_that_a_restore_left_unfinished() {
    let node = Node::start();
    let mut client = node.connect();
    assert_eq!(client.call("bulkfence {s}fence 0 one"), "1");
    let first_part = "bulkset {s}fence one 1 {s}fans hash-first 0 \x01f\x01v 0";
    assert_eq!(client.call(&format!("{first_part}\nexists {{s}}fans")), "OK | 0");
    assert_eq!(client.call("flushall\ndbsize"), "OK | 0");
}

#[test]
#[should_panic(expected = "known bug:")]
fn info_counts_the_keys_that_have_an_expiry() {
    let node = Node::start();
    let said = node.connect().call("info keyspace");
    assert!(said.contains(",expires="), "{said}");
    assert!(said.contains(",expires=0,"), "known bug: {said}");
}
