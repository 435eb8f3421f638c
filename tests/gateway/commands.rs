use std::collections::BTreeSet;

use braidstream_rig::{Rig, Setup, assert_says};

use crate::support::Gateway;

#[test]
fn it_looks_like_one_server_that_has_every_key() {
    let rig = Rig::start(3);
    let gateway = Gateway::start(&rig);
    let mut client = gateway.wire();
    for n in 0..200 {
        client.send(&format!("set seat:{n} {n}\nget seat:{n}"));
    }
    for n in 0..200 {
        assert_eq!([client.receive(), client.receive()], ["OK".into(), n.to_string()]);
    }
    assert_eq!(rig.say("get seat:7"), "7");
    assert_eq!(client.call("dbsize"), "200");
    assert_says(&client.call("hello 2"), "mode standalone");
    assert_says(&client.call("info"), "cluster_enabled:0");
    assert_says(&client.call("cluster slots"), "cluster support disabled");
    assert_says(&client.call("mget seat:1 seat:2"), "-CROSSSLOT");
    assert!(client.call("time").split(' ').all(|it| it.parse::<u64>().is_ok()));
    assert_says(&client.call("braid {}"), "send admin commands to a node");
    client.call("hello 3");
    client.call("hset cart seat 1");
    assert_says(&client.call("hgetall cart"), "Map");
}

#[test]
fn scripts_and_watched_transactions_run_where_their_keys_are() {
    let rig = Setup::nodes(3).start();
    let gateway = Gateway::start(&rig);
    let (mut client, mut buyer) = (gateway.wire(), gateway.wire());
    let sha = client.call(r#"script load "return redis.call('incr', KEYS[1])""#);
    for n in 0..50 {
        assert_eq!(client.call(&format!("evalsha {sha} 1 sold:{n}")), "1");
    }
    assert_eq!(client.call(r#"eval "return 5" 0"#), "5");

    assert_eq!(buyer.call("auth watch any"), "OK");
    for (has_rival, outcome) in [(true, "Null"), (false, "3")] {
        assert_eq!(buyer.call("watch sold:1"), "OK");
        if has_rival {
            client.call("incr sold:1");
        }
        assert_eq!([buyer.call("multi"), buyer.call("incr sold:1")], ["OK", "QUEUED"]);
        assert_says(&buyer.call("exec"), outcome);
    }
}

#[test]
fn scans_and_flushes_cover_the_cluster_even_through_a_failover() {
    let mut rig = Setup::nodes(3).partitions(4).start();
    let gateway = Gateway::start(&rig);
    let mut client = gateway.wire();
    let keys = BTreeSet::from_iter((0..8_000).map(|n| format!("seat:{n}")));
    keys.iter().for_each(|key| client.send(&format!("set {key} 1")));
    keys.iter().for_each(|_| assert_eq!(client.receive(), "OK"));
    assert_eq!(BTreeSet::from_iter(client.call("keys *").split(' ').map(String::from)), keys);

    let (mut cursor, mut found) = ("0".to_owned(), BTreeSet::new());
    for step in 0.. {
        if step == 2 {
            assert_eq!(cursor.parse::<u64>().unwrap() % 4, 0, "it is within the first partition");
            let active = rig.active_of(rig.key(0, "any"));
            rig.cluster.kill(active).unwrap();
        }
        let page = client.call(&format!("scan {cursor}"));
        let mut words = page.split_whitespace().map(String::from);
        cursor = words.next().unwrap();
        found.extend(words);
        if cursor == "0" {
            break;
        }
    }
    assert!(found == keys, "it found {} keys", found.len());
    assert_eq!([client.call("flushall"), client.call("dbsize")], ["OK", "0"]);
}

#[test]
fn a_pipeline_of_large_values_comes_back_whole_and_in_order() {
    let rig = Rig::start(3);
    let gateway = Gateway::start(&rig);
    let mut client = gateway.wire();
    let value = |n: usize| n.to_string().repeat(20_000 << (n % 4));
    for n in 0..40 {
        client.0.send(&["getset", "poster", &value(n)]).unwrap();
        client.send("get poster");
    }
    for n in 0..40 {
        let [old, new] = [client.receive(), client.receive()];
        assert!(new == value(n) && (n == 0 || old == value(n - 1)), "{n}");
    }
}
