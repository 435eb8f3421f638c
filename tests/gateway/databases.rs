//! Databases 1 to 15. Most clusters here have one partition, so that all databases share a table.

use braidstream_rig::{Rig, Setup, Wire, assert_says, eventually, until};
use braidstream_seats::Database;
use braidstream_seats::resp::Value;

use crate::support::Gateway;

fn select(gateway: &Gateway, database: u8) -> Wire {
    let mut client = gateway.wire();
    assert_eq!(client.call(&format!("select {database}")), "OK");
    client
}

fn shared_table() -> Rig {
    Setup::nodes(1).partitions(1).start()
}

#[test]
fn any_keys_of_a_database_share_a_command_a_transaction_or_a_script() {
    let rig = Rig::start(3);
    let gateway = Gateway::start_by(rig.command("gateway --listen 127.0.0.1:0 --database 2"));
    let (mut client, mut worker) = (gateway.wire(), gateway.wire());
    assert_eq!(client.call("mset a 1 b 2"), "OK");
    let script = r#"eval "return {redis.call('get', 'a'), redis.call('incr', 'b')}" 0"#;
    assert_eq!(client.call(script), "1 3");
    assert_says(&client.call("client info"), " db=2 ");

    worker.send("blpop urgent usual 0");
    until("it waits", || client.call("info").contains("blocked_clients:1"));
    for line in ["multi", "select 2", "incr a", "rpush usual job"] {
        client.call(line);
    }
    assert_eq!([client.call("exec"), worker.receive()], ["OK 2 1", "usual job"]);

    client.call("multi");
    assert_says(&client.call("select 3"), "cannot change its database");
    client.call("del a");
    assert_says(&client.call("exec"), "-EXECABORT");

    assert_eq!(worker.call("auth watch any"), "OK");
    let unwatched = worker.call(r#"eval "return redis.call('incr', 'a')" 0"#);
    assert_says(&unwatched, "writes only in watched transactions");
    assert_eq!(worker.call(r#"eval_ro "return redis.call('get', 'b')" 0"#), "3");
    for (has_rival, outcome) in [(true, "Null"), (false, "4")] {
        assert_eq!(worker.call("watch a b"), "OK");
        if has_rival {
            client.call("incr a");
        }
        worker.call("multi");
        worker.call(r#"eval "return redis.call('incr', 'a')" 0"#);
        assert_says(&worker.call("exec"), outcome);
    }

    assert_eq!(client.call("select 0"), "OK");
    assert_says(&client.call("mget a b"), "databases 1 to 15");
    assert_says(&client.call("select 16"), "out of range");
    assert_eq!([client.call("reset"), client.call("mget a b")], ["RESET", "4 3"]);
    assert_says(&rig.wire(0).call("select 1"), "need a gateway");
}

#[test]
fn listings_counts_flushes_and_events_keep_to_their_database() {
    let rig = shared_table();
    let gateway = Gateway::start(&rig);
    let [mut zero, mut one, mut last] = [0, 1, 15].map(|it| select(&gateway, it));
    let mut subscriber = gateway.wire();
    subscriber.call("psubscribe __keyspace@1*");
    zero.call("set seat 0");
    one.call("mset seat 1 cart 1");
    last.call("set brief 15 px 1");
    for event in ["1__:seat set", "1__:cart set", "15__:brief set", "15__:brief expire"] {
        assert_says(&subscriber.receive(), &format!(" __keyspace@{event}"));
    }
    assert_says(&subscriber.receive(), " __keyspace@15__:brief expired");
    last.call("set seat 15");

    let mut all = |line| [&mut zero, &mut one, &mut last].map(|it| it.call(line));
    assert_eq!(all("get seat"), ["0", "1", "15"]);
    assert_eq!(all("dbsize"), ["1", "2", "1"]);
    assert_eq!(all("keys s*"), ["seat"; 3]);
    assert_eq!(all("scan 0 match c*").map(|it| it.trim().to_owned()), ["0", "0 cart", "0"]);
    assert_eq!([rig.say("dbsize"), rig.say("keys *")], ["1", "seat"]);

    assert_eq!([one.call("flushdb"), one.call("dbsize"), zero.call("dbsize")], ["OK", "0", "1"]);
    assert_eq!([zero.call("flushdb"), zero.call("dbsize"), last.call("dbsize")], ["OK", "0", "1"]);
    assert_eq!([one.call("flushall"), last.call("dbsize")], ["OK", "0"]);
}

#[test]
fn database_0_cannot_name_the_key_of_another() {
    let rig = shared_table();
    let gateway = Gateway::start(&rig);
    let mut one = select(&gateway, 1);
    one.call("set secret 7");
    let stored = Database::new(1).unwrap().key_of(b"secret");
    let script = b"return redis.call('get', ARGV[1])";
    rig.say("rpush {1}names secret");
    let pattern = Database::new(1).unwrap().key_of(b"*");
    let requests: [&[&[u8]]; 4] = [
        &[b"GET", &stored],
        &[b"DEL", &stored],
        &[b"EVAL", script, b"1", b"{1}", &stored],
        &[b"SORT", b"{1}names", b"ALPHA", b"GET", &pattern],
    ];
    for words in requests {
        assert_says(&braidstream_rig::show(&rig.call(words)), "reserved");
    }
    // Elsewhere it is a name like any other.
    assert_eq!(one.0.call(&[b"GET", &*stored]).unwrap(), Value::Null);
    assert_eq!(one.call("get secret"), "7");
}

#[test]
fn a_user_has_only_database_0_unless_its_rules_name_others() {
    let rig = shared_table();
    rig.say("acl setuser shop on nopass ~* &* +@all");
    rig.say("acl setuser jobs on nopass ~* &* +@all db=1,2 (db=3 %R~open:* +@all)");
    assert_says(&rig.say("acl list"), " db=1,2 ");
    let gateway = Gateway::start_by(rig.command("gateway --listen 127.0.0.1:0 --database 1"));
    let [mut shop, mut jobs, mut subscriber] = ["shop", "jobs", "shop"].map(|user| {
        let mut client = gateway.wire();
        assert_eq!(client.call(&format!("auth {user} any")), "OK");
        client
    });
    subscriber.call("psubscribe __keyspace@*");
    let script = r#"eval "return redis.call('set', 'k', 1)" 0"#;
    for line in ["get k", script, "scan 0", "dbsize", "flushdb", "flushall", "select 2"] {
        assert_eq!(shop.call(line), "-NOPERM No permissions to access database", "{line}");
    }
    assert_eq!([jobs.call(script), shop.call("select 0"), shop.call("set own 1")], ["OK"; 3]);
    assert_says(&subscriber.receive(), "@0__:own");
    for line in ["select 0", "flushall", "bulkfence k 0.8.0"] {
        assert_says(&jobs.call(line), "-NOPERM");
    }
    select(&gateway, 3).call("mset open:1 1 closed 1");
    assert_eq!([jobs.call("select 3"), jobs.call("keys *")], ["OK", "open:1"]);
    assert_says(&jobs.call(script), "ACL failure in script");
}

#[test]
fn tail_and_a_restore_keep_the_databases_apart() {
    let mut rig = shared_table();
    let gateway = Gateway::start(&rig);
    select(&gateway, 0).call("set seat zero");
    select(&gateway, 1).call("set seat one");
    select(&gateway, 1).call("rpush queue a b");
    for (database, own, other) in [(0, "zero", "one"), (1, "one", "zero")] {
        let file = rig.path(own).display().to_string();
        let command = rig.command(&format!("tail --database {database} --output {file}"));
        let _tail = braidstream_local::Process::spawn(command).unwrap();
        let is_whole = |text: &String| text.contains("seat");
        let text = eventually("its keys", || std::fs::read_to_string(&file).ok().filter(is_whole));
        assert_says(&text, &format!(r#""key":"seat","value":"{own}""#));
        assert!(!text.contains(other) && !text.contains("base64"), "{text}");
        assert_eq!(text.contains(r#""database":1"#), database == 1);
    }

    let place = rig.path("backup").display().to_string();
    rig.run(&format!("backup --to {place}"));
    drop(gateway);
    let target = Setup::nodes(1).partitions(16).start();
    assert_says(&target.run(&format!("restore --from {place}")), "3 keys");
    rig.cluster.kill(0).unwrap();
    rig.start_all();
    for rig in [&rig, &target] {
        let gateway = Gateway::start(rig);
        let [mut zero, mut one] = [0, 1].map(|it| select(&gateway, it));
        assert_eq!([zero.call("get seat"), zero.call("dbsize")], ["zero", "1"]);
        assert_eq!([one.call("get seat"), one.call("dbsize")], ["one", "2"]);
        assert_eq!(one.call("lrange queue 0 -1"), "a b");
    }
}
