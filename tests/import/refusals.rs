//! What stops an import before it has written anything.

use braidstream_chaos::lab::Knob;
use braidstream_config::ByteSize;
use braidstream_rig::assert_says;

use crate::target::{assert_copied, key_count, prepared, run_import, start};
use crate::valkey::Valkey;

#[test]
#[ignore = "needs valkey-server"]
fn every_kind_of_valkey_key_that_cannot_be_taken_is_named_and_skipped_only_on_request() {
    let (mut valkey, rig) = (Valkey::single(&["--databases", "17"]), start(1));
    let lines = "SET seat ada;HSET order a 1;\
                 SETRANGE huge 8388608 x;SELECT 16;SET elsewhere 1;SELECT 0";
    lines.split(';').for_each(|line| drop(valkey.say(line)));
    let half = vec![b'k'; 4 << 20];
    valkey.call(&[b"HSET", b"bulky", &half, &half]);
    valkey.call(&[b"SET", &half[..=64 << 10], b"1"]);

    let refusal = run_import(&rig, &valkey.flags()).unwrap_err();
    assert_says(&refusal, "Nothing was imported");
    assert_eq!(key_count(&rig), 0);
    let report = run_import(&rig, &format!("{} --skip-unsupported", valkey.flags())).unwrap();
    for line in [
        "1 with a value over 8.0 MiB",
        "1 with a field over 8.0 MiB",
        "1 with a name over 64.0 KiB",
        "1 in database 16",
    ] {
        [&refusal, &report].into_iter().for_each(|text| assert_says(text, line));
    }
    assert_eq!(key_count(&rig), 2);
    ["seat", "order"].into_iter().for_each(|key| assert_copied(&rig, &mut valkey, key.as_bytes()));
}

/// Only a module has such a type. With `ECHO` in place of `TYPE`, a key's name stands in for it.
#[test]
#[ignore = "needs valkey-server"]
fn a_valkey_key_of_an_unknown_type_is_named_and_skipped_only_on_request() {
    let options = ["--rename-command", "TYPE", "REALTYPE", "--rename-command", "ECHO", "TYPE"];
    let (mut valkey, rig) = (Valkey::single(&options), start(1));
    ["SET string ada", "SADD ReJSON-RL a"].into_iter().for_each(|line| drop(valkey.say(line)));

    let refusal = run_import(&rig, &valkey.flags()).unwrap_err();
    assert_says(&refusal, "Nothing was imported");
    assert_eq!(key_count(&rig), 0);
    let report = run_import(&rig, &format!("{} --skip-unsupported", valkey.flags())).unwrap();
    for text in [refusal, report] {
        assert_says(&text, "1 of type ReJSON-RL, such as \"ReJSON-RL\"");
    }
    assert_eq!(key_count(&rig), 1);
}

#[test]
#[ignore = "needs valkey-server"]
fn a_valkey_that_is_locked_resharding_or_on_another_time_is_refused_with_the_cause() {
    let (mut valkey, rig) = (Valkey::cluster(2), start(1));
    valkey.say("SET seat ada EX 3600");
    let [first, second] = [0, 1].map(|index| valkey.nodes[index].clone());
    std::fs::write(valkey.file("wrong"), "wrong").unwrap();
    let tls_flags = valkey.tls_flags();
    for (flags, cause) in [
        (format!("--from {first}"), "give --from-password-file"),
        (format!("--from {first} --from-password-file {}", valkey.file("wrong")), "WRONGPASS"),
        (tls_flags.split(" --from-ca").next().unwrap().into(), "give --from-ca"),
        (tls_flags.replace("ca.pem", "own.pem"), "the TLS handshake failed"),
    ] {
        assert_says(&run_import(&rig, &flags).unwrap_err(), cause);
    }

    let ahead = prepared(1, |lab| lab.turn(0, Knob::ClockSeconds, 90).unwrap());
    assert_says(&run_import(&ahead, &valkey.flags()).unwrap_err(), "ms behind the cluster's");

    let id = valkey.tell(&first, "CLUSTER MYID");
    valkey.tell(&second, &format!("CLUSTER SETSLOT 0 IMPORTING {}", id.as_str().unwrap()));
    assert_says(&run_import(&rig, &valkey.flags()).unwrap_err(), "is moving slots");
    assert_eq!((key_count(&rig), key_count(&ahead)), (0, 0));
}

#[test]
#[ignore = "needs valkey-server"]
fn a_valkey_hash_that_is_left_out_stays_as_it_is_in_the_cluster() {
    let (mut valkey, rig) = (Valkey::single(&[]), start(1));
    valkey.say("SET seat ada");
    let half = vec![b'k'; 4 << 20];
    valkey.call(&[b"HSET", b"bulky", &half, &half]);
    rig.prepare("HSET bulky own 1");
    run_import(&rig, &format!("{} --skip-unsupported --overwrite", valkey.flags())).unwrap();
    assert_copied(&rig, &mut valkey, b"seat");
    assert_eq!(rig.say("HGET bulky own"), "1");
}

#[test]
#[ignore = "needs valkey-server"]
fn a_valkey_that_does_not_fit_is_refused_in_the_rehearsal() {
    let limit = Some(ByteSize::mib(32));
    let rig = prepared(1, |lab| lab.cluster.edit_config(0, |it| it.data_limit = limit).unwrap());
    let mut valkey = Valkey::single(&[]);
    (0..20).for_each(|poster| drop(valkey.say(&format!("SETRANGE poster:{poster} 1000000 x"))));
    (0..20).for_each(|map| drop(valkey.say(&format!("HSET map:{map} a {}", "x".repeat(1 << 20)))));
    for flags in [format!("{} --dry-run", valkey.flags()), valkey.flags()] {
        assert_says(&run_import(&rig, &flags).unwrap_err(), "it has room for 32.0 MiB");
        assert_eq!(key_count(&rig), 0);
    }
    (0..20).for_each(|map| drop(valkey.say(&format!("DEL map:{map}"))));
    run_import(&rig, &valkey.flags()).unwrap();
    assert_eq!(key_count(&rig), 20);
}

#[test]
#[ignore = "needs valkey-server"]
fn a_valkey_list_that_is_left_out_for_its_last_element_replaces_nothing() {
    let (mut valkey, rig) = (Valkey::single(&[]), start(1));
    let large = vec![b'x'; 9 << 20];
    for key in ["waiting", "served"].repeat(12) {
        valkey.call(&[b"RPUSH", key.as_bytes(), &large[..1 << 20]]);
    }
    valkey.call(&[b"RPUSH", b"waiting", &large]);
    rig.prepare("HSET waiting own 1");
    run_import(&rig, &format!("{} --skip-unsupported --overwrite", valkey.flags())).unwrap();
    assert_eq!(rig.say("HGET waiting own"), "1");
    assert_eq!(rig.say("LLEN served"), "12");
    assert_eq!(key_count(&rig), 2);
}

#[test]
#[ignore = "needs valkey-server"]
fn a_valkey_field_whose_name_is_too_long_to_expire_is_found_before_anything_is_written() {
    let (mut valkey, rig) = (Valkey::single(&[]), start(1));
    let name = "n".repeat(65 << 10);
    valkey.say(&format!("HSETEX held EX 3600 FIELDS 1 {name} ada"));
    valkey.say(&format!("HSET sold {name} ada"));
    let refusal = run_import(&rig, &format!("{} --dry-run", valkey.flags())).unwrap_err();
    assert_says(&refusal, "1 with a field that expires and has a name over 64.0 KiB");
    run_import(&rig, &format!("{} --skip-unsupported", valkey.flags())).unwrap();
    assert_copied(&rig, &mut valkey, b"sold");
    assert_eq!(key_count(&rig), 1);
}
