//! Sources that are newer than the tests' Valkey, which plays them behind a translator.

use std::io::{Write, copy};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::thread::spawn;

use braidstream_rig::{assert_says, until};
use braidstream_seats::resp::{Connection, write};

use crate::target::{behind_a_line, key_count, run_import, spawn_import, start};
use crate::valkey::Valkey;

type Translate = fn(&[&str]) -> Option<Vec<String>>;

/// Returns the port at which `valkey` gets each request as `translate` has it, if it has it.
fn translator(valkey: &Valkey, translate: Translate) -> u16 {
    let (listener, node) = (TcpListener::bind("127.0.0.1:0").unwrap(), valkey.nodes[0].clone());
    let port = listener.local_addr().unwrap().port();
    spawn(move || {
        for client in listener.incoming().flatten() {
            let mut server = TcpStream::connect(&node).unwrap();
            let (mut from, mut to) = (server.try_clone().unwrap(), client.try_clone().unwrap());
            spawn(move || copy(&mut from, &mut to));
            spawn(move || {
                let mut client = Connection::new(client);
                while let Ok(request) = client.receive() {
                    let words = request.as_array().unwrap().iter().map(|it| it.as_str().unwrap());
                    let (words, mut bytes) = (Vec::from_iter(words), Vec::new());
                    match translate(&words) {
                        Some(words) => write::request(&mut bytes, &words),
                        None => write::request(&mut bytes, &words),
                    }
                    server.write_all(&bytes).unwrap();
                }
                server.shutdown(Shutdown::Both)
            });
        }
    });
    port
}

fn flags_through(valkey: &Valkey, port: u16) -> String {
    valkey.flags().replace(&valkey.nodes[0], &format!("127.0.0.1:{port}"))
}

fn script(text: &str) -> Option<Vec<String>> {
    Some(["EVAL", text, "0"].map(String::from).into())
}

/// The deadlines of a set's members are those of the fields of the hash `ends:SET`.
fn as_redis_8_12(words: &[&str]) -> Option<Vec<String>> {
    match words {
        ["SPEXPIRETIME"] => Some(vec!["HPEXPIRETIME".into()]),
        ["SPEXPIRETIME", key, "MEMBERS", members @ ..] => {
            let start = ["HPEXPIRETIME", &format!("ends:{key}"), "FIELDS"].map(String::from);
            Some(start.into_iter().chain(members.iter().map(|&it| it.into())).collect())
        }
        _ => None,
    }
}

#[test]
#[ignore = "needs valkey-server"]
fn a_set_with_a_member_that_expires_is_refused_or_left_out_as_valkey_plays_redis_8_12() {
    let (mut valkey, rig) = (Valkey::single(&[]), start(1));
    let fill = "for n = 1, ARGV[1] do redis.call('SADD', KEYS[1], 'A' .. n) \
                redis.call('HSET', 'ends:' .. KEYS[1], 'A' .. n, '') end";
    for (key, members) in [("sold", "3"), ("held", "3"), ("crowd", "20000")] {
        valkey.call(&["EVAL", fill, "1", key, members].map(str::as_bytes));
    }
    valkey.say("HEXPIRE ends:held 3600 FIELDS 1 A2");
    valkey.say("HEXPIRE ends:crowd 3600 FIELDS 1 A12345");

    let flags = flags_through(&valkey, translator(&valkey, as_redis_8_12));
    for flags in [format!("{flags} --dry-run"), flags.clone()] {
        assert_says(
            &run_import(&rig, &flags).unwrap_err(),
            "2 of type set, with a member that expires",
        );
        assert_eq!(key_count(&rig), 0);
    }
    assert_says(&run_import(&rig, &format!("{flags} --skip-unsupported")).unwrap(), "left out");
    assert_eq!(
        ["sold", "held", "crowd"].map(|key| rig.say(&format!("SCARD {key}"))),
        ["3", "0", "0"]
    );
}

fn as_valkey_9_2(words: &[&str]) -> Option<Vec<String>> {
    let count_expiries_as_changes = "local info = redis.call('INFO', 'all') \
        local expired = info:match('\\nexpired_keys:(%d+)') \
        local add = function(name, count) return name .. count + expired end \
        return (info:gsub('(rdb_changes_since_last_save:)(%d+)', add))";
    script(count_expiries_as_changes).filter(|_| words == ["INFO", "all"])
}

#[test]
#[ignore = "needs valkey-server"]
fn an_expiry_is_no_write_and_hides_none_as_valkey_plays_9_2() {
    let (mut valkey, (rig, line)) = (Valkey::single(&[]), behind_a_line());
    let flags = flags_through(&valkey, translator(&valkey, as_valkey_9_2));
    for (meanwhile, is_write) in [("GET seat:1", false), ("SET seat:1 sold", true)] {
        valkey.say("SET seat:1 free");
        valkey.say("SET brief 1 PX 2000");
        line.fail_at("seat:");
        let import = spawn_import(&rig, &format!("{flags} --overwrite"));
        line.wait_for_failure();
        valkey.say(meanwhile);
        until("the key has expired", || valkey.say("EXISTS brief").as_integer() == Some(0));
        line.mend();
        match import.join().unwrap() {
            outcome if is_write => assert_says(&outcome.unwrap_err(), "it took writes"),
            outcome => assert_says(&outcome.unwrap(), "imported"),
        }
        line.deliver();
    }
}

/// It is moving as many ranges of slots as it has keys.
fn as_redis_8_8(words: &[&str]) -> Option<Vec<String>> {
    match words {
        ["INFO", "all"] => script(
            "return redis.call('INFO', 'all') .. 'mem_cluster_slot_migration_output_buffer:0'",
        ),
        ["CLUSTER", "INFO"] => {
            script("return 'cluster_slot_migration_active_tasks:' .. redis.call('DBSIZE')")
        }
        _ => None,
    }
}

#[test]
#[ignore = "needs valkey-server"]
fn a_move_of_whole_slots_is_refused_as_valkey_plays_redis_8_8() {
    let (mut valkey, rig) = (Valkey::cluster(1), start(1));
    let port = translator(&valkey, as_redis_8_8);
    valkey.say(&format!("CONFIG SET cluster-announce-port {port}"));
    let flags = flags_through(&valkey, port) + " --dry-run";
    assert_says(&run_import(&rig, &flags).unwrap(), "would import");
    valkey.say("SET seat:1 free");
    assert_says(&run_import(&rig, &flags).unwrap_err(), "is moving slots");
}
