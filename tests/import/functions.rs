//! `import` copies every library of functions, or says so before it writes.

use braidstream_rig::{PATIENCE, assert_refused, assert_says};
use braidstream_seats::resp::Connection;

use crate::target::{key_count, run_import, start};
use crate::valkey::{PASSWORD, Valkey};

fn library(name: &str, function: &str, rest: &[u8]) -> Vec<u8> {
    let start = format!(
        "#!lua name={name}\nredis.register_function('{function}', function() return 7 end)"
    );
    [start.as_bytes(), b"\n", rest].concat()
}

fn load(source: &Valkey, node: usize, code: &[u8]) {
    let mut server = Connection::connect(&source.nodes[node], PATIENCE).unwrap();
    server.authenticate(None, PASSWORD).unwrap();
    let reply = server.call(&[&b"FUNCTION"[..], b"LOAD", code]).unwrap();
    assert!(reply.as_bytes().is_some(), "{reply:?}");
}

#[test]
#[ignore = "needs valkey-server"]
fn libraries_come_from_every_valkey_primary_and_one_that_cannot_stops_the_import_at_its_start() {
    let (rig, mut source) = (start(1), Valkey::cluster(2));
    source.say("SET seat sold");
    load(&source, 0, &library("first", "f", b""));
    load(&source, 1, &library("second", "g", b""));
    let long = [&b"--"[..], &[b'x'; 64 << 10]].concat();
    let unsupported = [
        (library("bad", "h", b"-- caf\xe9"), "bad", "must be UTF-8"),
        (library("bad", "h", &long), "bad", "too long"),
        (library("bad", "F", b""), "bad", "has a function f too"),
        (library("first", "f", b"-- newer"), "first", "primaries differ"),
    ];
    for (code, name, why) in &unsupported {
        load(&source, 1, code);
        for flags in [" --dry-run", ""] {
            assert_refused(run_import(&rig, &(source.flags() + flags)), why);
        }
        assert_eq!(key_count(&rig), 0);
        source.tell(&source.nodes[1].clone(), &format!("FUNCTION DELETE {name}"));
    }
    let many = Vec::from_iter((0..20).map(|at| format!("big{at}")));
    many.iter().for_each(|name| load(&source, 1, &library(name, name, &long[..60 << 10])));
    assert_refused(run_import(&rig, &(source.flags() + " --dry-run")), "every library");
    for name in many {
        source.tell(&source.nodes[1].clone(), &format!("FUNCTION DELETE {name}"));
    }
    load(&source, 1, &unsupported[0].0);
    let said = run_import(&rig, &(source.flags() + " --skip-unsupported")).unwrap();
    assert_says(&said, "library bad");
    assert_eq!(["f", "g"].map(|it| rig.wire(0).call(&format!("fcall {it} 0"))), ["7"; 2]);

    source.tell(&source.nodes[1].clone(), "ACL SETUSER default -function");
    assert_refused(run_import(&rig, &(source.flags() + " --overwrite")), "NOPERM");
}
