//! Sources that would give a wrong copy, or be harmed by the reading.

use braidstream_rig::{assert_says, until};

use crate::line::Line;
use crate::target::{assert_copied, behind_a_line, key_count, run_import, spawn_import, start};
use crate::valkey::{PASSWORD, Valkey};

fn fill(valkey: &mut Valkey, count: usize) {
    let script = "for n = 1, ARGV[1] do redis.call('SET', 'seat:' .. n, 'free', 'EX', 3600) end";
    valkey.call(&[b"EVAL", script.as_bytes(), b"0", count.to_string().as_bytes()]);
}

/// `import`'s flags for one address before these servers.
fn balanced(line: &mut Line, servers: &[&Valkey]) -> String {
    let address = line.serve("127.0.0.1:0", servers.iter().map(|it| it.nodes[0].clone()).collect());
    servers[0].flags().replace(&servers[0].nodes[0], &address.to_string())
}

#[test]
#[ignore = "needs valkey-server"]
fn a_valkey_replica_and_a_balancer_before_two_servers_are_refused() {
    let (mut primary, rig) = (Valkey::single(&["--repl-diskless-sync-delay", "0"]), start(1));
    fill(&mut primary, 20_000);
    let mut copy = Valkey::single(&["--masterauth", PASSWORD]);
    copy.say(&format!("REPLICAOF {}", primary.nodes[0].replace(':', " ")));
    until("the replica is in step", || copy.info("master_link_status") == "up");
    assert_says(&run_import(&rig, &copy.flags()).unwrap_err(), "is a replica");

    copy.say("REPLICAOF NO ONE");
    let mut line = Line::default();
    let both = balanced(&mut line, &[&primary, &copy]);
    for flags in [format!("{both} --dry-run"), format!("{both} --skip-unsupported"), both] {
        assert_says(&run_import(&rig, &flags).unwrap_err(), "with no balancer before it");
        assert_eq!(key_count(&rig), 0);
    }
    run_import(&rig, &balanced(&mut line, &[&primary])).unwrap();
    assert_eq!(key_count(&rig), 20_000);
}

#[test]
#[ignore = "needs valkey-server"]
fn a_valkey_cluster_that_migrates_slots_or_announces_one_address_is_refused() {
    let (mut valkey, rig) = (Valkey::cluster(2), start(1));
    (0..100).for_each(|seat| drop(valkey.say(&format!("SET seat:{seat} free"))));
    let [first, second] = [0, 1].map(|index| valkey.nodes[index].clone());
    let [first_port, second_port] = [&first, &second].map(|it| it.split_once(':').unwrap().1);
    let announce = |valkey: &mut Valkey, port: &str, is_shared| {
        valkey.tell(&second, &format!("CONFIG SET cluster-announce-port {port}"));
        until("the address is known", || {
            let nodes = valkey.tell(&first, "CLUSTER NODES");
            nodes.as_str().unwrap().contains(&format!("{second}@")) != is_shared
        });
    };
    announce(&mut valkey, first_port, true);
    assert_says(&run_import(&rig, &valkey.flags()).unwrap_err(), "an address of its own");
    announce(&mut valkey, second_port, false);

    // The move lasts for as long as the snapshot of its slots takes.
    let id = valkey.tell(&second, "CLUSTER MYID");
    let migrate = format!("CLUSTER MIGRATESLOTS SLOTSRANGE 0 4000 NODE {}", id.as_str().unwrap());
    let settings = ["CONFIG", "SET", "masterauth", PASSWORD, "rdb-key-save-delay", "3000000"];
    valkey.client.call(&first, &settings).unwrap();
    valkey.tell(&first, &migrate);
    until("the move has begun", || valkey.info("slot_migration_fork_in_progress") == "1");
    assert_says(&run_import(&rig, &valkey.flags()).unwrap_err(), "is moving slots");
    assert_eq!(key_count(&rig), 0);

    valkey.tell(&first, "CLUSTER CANCELSLOTMIGRATIONS");
    until("an import succeeds", || run_import(&rig, &valkey.flags()).is_ok());
    assert_eq!(key_count(&rig), 100);
}

#[test]
#[ignore = "needs valkey-server"]
fn a_valkey_that_is_nearly_full_is_never_made_to_evict() {
    let (mut valkey, rig) = (Valkey::single(&["--maxmemory-policy", "volatile-lru"]), start(1));
    fill(&mut valkey, 5_000);
    let script = "for n = 1, 250 do redis.call('HSET', KEYS[1], n, string.rep('t', 500)) end";
    for section in 0..200 {
        valkey.call(&[b"EVAL", script.as_bytes(), b"1", format!("tickets:{section}").as_bytes()]);
    }
    let import = |valkey: &mut Valkey, free_mib: usize, flags: &str| {
        let limit = valkey.info("used_memory").parse::<usize>().unwrap() + (free_mib << 20);
        valkey.say(&format!("CONFIG SET maxmemory {limit}"));
        let outcome = run_import(&rig, &format!("{}{flags}", valkey.flags()));
        assert_eq!(valkey.info("evicted_keys"), "0");
        valkey.say("CONFIG SET maxmemory 0");
        outcome
    };
    for flags in [" --dry-run", ""] {
        assert_says(&import(&mut valkey, 2, flags).unwrap_err(), "short of evicting keys");
    }
    import(&mut valkey, 5, "").unwrap();
    assert_eq!(key_count(&rig), 5_200);

    // One large value needs room of its own, and the rehearsal says so.
    valkey.say("SETRANGE poster 8000000 x");
    for flags in [" --overwrite --dry-run", " --overwrite --skip-unsupported"] {
        assert_says(&import(&mut valkey, 5, flags).unwrap_err(), "short of evicting keys");
    }
    import(&mut valkey, 20, " --overwrite").unwrap();
    assert_eq!(key_count(&rig), 5_201);
}

#[test]
#[ignore = "needs valkey-server"]
fn an_import_fails_if_valkey_takes_a_write_or_evicts_but_not_if_it_saves_or_keys_expire() {
    let (mut valkey, (rig, line)) = (Valkey::single(&[]), behind_a_line());
    for (meanwhile, doubt) in [
        ("SET seat:1 sold", Some("it took writes")),
        ("SET seat:1 sold;SAVE", Some("it ran SET")),
        ("SET seat:1 sold;SAVE;CONFIG RESETSTAT", Some("is in doubt")),
        ("CONFIG SET maxmemory-policy allkeys-lru maxmemory 1;GET a", Some("evict")),
        ("GET seat:1;TTL seat:1;SAVE", None),
    ] {
        valkey.say("CONFIG SET maxmemory 0");
        fill(&mut valkey, 100);
        valkey.say("SET brief 1 PX 200");
        line.fail_at("seat:");
        let import = spawn_import(&rig, &format!("{} --overwrite", valkey.flags()));
        line.wait_for_failure();
        meanwhile.split(';').for_each(|it| drop(valkey.say(it)));
        until("the key has expired", || valkey.say("EXISTS brief").as_integer() == Some(0));
        line.mend();
        let outcome = import.join().unwrap();
        match doubt {
            Some(doubt) => assert_says(&outcome.unwrap_err(), doubt),
            None => assert_says(&outcome.unwrap(), "imported"),
        }
        assert!(line.deliver().iter().all(|reply| reply.starts_with("-FENCED")));
    }
    until("only the seats are left", || key_count(&rig) == 100);
}

#[test]
#[ignore = "needs valkey-server"]
fn an_import_does_not_take_its_own_reads_of_any_type_for_writes_when_valkey_saves() {
    let (mut valkey, (rig, line)) = (Valkey::single(&[]), behind_a_line());
    let writes = "SET seat:1 free;HSET h f v;HEXPIRE h 3600 FIELDS 1 f;SADD s m;ZADD z 1 m;\
                  RPUSH l e;XADD x * f v;XGROUP CREATE x g 0;XREADGROUP GROUP g c STREAMS x >";
    writes.split(';').for_each(|it| drop(valkey.say(it)));
    line.fail_at("seat:");
    let import = spawn_import(&rig, &valkey.flags());
    line.wait_for_failure();
    valkey.say("SAVE");
    line.mend();
    assert_says(&import.join().unwrap().unwrap(), "imported");
    assert_eq!(key_count(&rig), 6);
}

#[test]
#[ignore = "needs valkey-server"]
fn streams_may_expire_while_they_are_imported_from_valkey() {
    let (mut valkey, rig) = (Valkey::single(&[]), start(1));
    let script = "for n = 1, 20000 do
        redis.call('XADD', n, '*', 'job', n)
        redis.call('XGROUP', 'CREATE', n, 'workers', 0)
        redis.call('PEXPIRE', n, 500 + math.floor(n / 8))
    end";
    valkey.call(&[b"EVAL", script.as_bytes(), b"0"]);
    valkey.say("XADD lasting * job 1");
    until("the streams have expired", || {
        run_import(&rig, &format!("{} --overwrite", valkey.flags())).unwrap();
        valkey.say("DBSIZE").as_integer() == Some(1)
    });
    until("their copies have too", || key_count(&rig) == 1);
    assert_eq!(rig.say("XLEN lasting"), "1");
}

#[test]
#[ignore = "needs valkey-server"]
fn a_valkey_whose_writes_are_paused_is_imported_although_it_keeps_overdue_keys() {
    let (mut valkey, rig) = (Valkey::single(&[]), start(1));
    fill(&mut valkey, 100);
    valkey.say("SET brief 1 PX 1000");
    valkey.say("CLIENT PAUSE 600000 WRITE");
    until("the key is overdue", || valkey.say("EXISTS brief").as_integer() == Some(0));
    assert_says(&run_import(&rig, &valkey.flags()).unwrap(), "imported");
    assert_eq!(key_count(&rig), 100);
}

#[test]
#[ignore = "needs valkey-server"]
fn late_writes_of_an_import_from_valkey_change_nothing() {
    let (mut valkey, (rig, line)) = (Valkey::single(&[]), behind_a_line());
    let keys = Vec::from_iter((0..50).map(|order| format!("order:{order}")));
    keys.iter().for_each(|key| drop(valkey.say(&format!("HSET {key} paid no"))));
    line.fail_at("order:");
    let import = spawn_import(&rig, &format!("{} --overwrite", valkey.flags()));
    line.wait_for_failure();
    line.mend();
    import.join().unwrap().unwrap();
    keys.iter().for_each(|key| assert_copied(&rig, &mut valkey, key.as_bytes()));

    keys.iter().for_each(|key| drop(rig.prepare(&format!("HSET {key} paid yes"))));
    line.deliver();
    for key in keys {
        assert_eq!(rig.say(&format!("HGET {key} paid")), "yes");
    }
}
