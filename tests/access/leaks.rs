//! Ways round the rules: commands that reach further than they seem to, and ports with no guard.

use std::fs::File;

use braidstream_local::Process;
use braidstream_rig::{Rig, Setup, Wire, assert_refused, assert_says, show, until};
use braidstream_runtime::admin::Request;
use braidstream_seats::Database;
use braidstream_seats::acl::catalog::entries;
use braidstream_seats::resp::key_slot;

use crate::gateway::Gateway;

fn log_in(mut wire: Wire, words: &str) -> Wire {
    until("it knows the user", || wire.call(&format!("AUTH {words}")) == "OK");
    wire
}

#[test]
fn no_command_shows_a_user_of_one_database_the_keys_of_another() {
    let rig = Setup::nodes(1).partitions(1).start();
    let gateway = Gateway::start(&rig);
    let mut owner = gateway.wire();
    assert_eq!(owner.call("SELECT 3"), "OK");
    assert_eq!(owner.call("SET hidden-name hidden-value"), "OK");
    // Enough to make it one of the node's hot keys.
    (0..2_000).for_each(|_| assert_eq!(owner.call("SET hidden-name hidden-value"), "OK"));
    assert_eq!(rig.wire(0).call("ACL SETUSER reports on >secret ~* &* +@all"), "OK");

    let theirs = Database::new(3).unwrap();
    let beside =
        (0..).map(|n| format!("{n}")).find(|it| Some(key_slot(it.as_ref())) == theirs.slot());
    let (stored, status) = (theirs.key_of(b"hidden-name"), Request::Status { partitions: true });
    let (beside, status) = (beside.unwrap(), status.to_json());
    let endings: [&[&[u8]]; 8] = [
        &[],
        &[b"0"],
        &[b"*"],
        &[&status],
        &[beside.as_ref(), b"0"],
        &[&stored],
        &[&stored, b""],
        &[&stored, b"0", b"-1"],
    ];
    // These would only wait.
    let asked = entries().iter().filter(|it| !it.is_in("blocking"));
    for (entry, ending) in asked.flat_map(|entry| endings.map(|ending| (entry, ending))) {
        let words = entry.name.split('|').map(str::as_bytes).chain(ending.iter().copied());
        let words = Vec::from_iter(words);
        for wire in [rig.wire(0), gateway.wire()] {
            let reply = log_in(wire, "reports secret").0.call(&words).map(|it| show(&it));
            let (reply, knows_name) = (reply.unwrap_or_default(), ending.contains(&&*stored));
            let secret = if knows_name { "hidden-value" } else { "hidden-" };
            assert!(!reply.contains(secret), "{} gave {reply}", entry.name);
        }
    }
    assert_says(&log_in(rig.wire(0), "reports secret").call("BULKCOUNT"), "-NOPERM");
}

#[test]
fn only_a_user_with_every_key_of_every_database_changes_the_libraries() {
    let rig = Rig::start(1);
    let gateway = Gateway::start(&rig);
    let code = "#!lua name=shop\nredis.register_function('f', function() return 1 end)";
    let changes: [&[&str]; 3] = [
        &["FUNCTION", "LOAD", "REPLACE", code],
        &["FUNCTION", "DELETE", "shop"],
        &["FUNCTION", "FLUSH"],
    ];
    for (name, rules) in
        [("jobs", "~* db=1"), ("tenant", "~mine:* alldbs"), ("deploy", "~* alldbs")]
    {
        assert_eq!(rig.wire(0).call(&format!("ACL SETUSER {name} on >secret +@all {rules}")), "OK");
        for wire in [rig.wire(0), gateway.wire()] {
            let mut user = log_in(wire, &format!("{name} secret"));
            for words in changes {
                let reply = show(&user.0.call(words).unwrap());
                let expected = if name == "deploy" { ["shop", "OK"] } else { ["-NOPERM"; 2] };
                assert!(expected.iter().any(|it| reply.starts_with(it)), "{name}: {reply}");
            }
        }
    }
}

#[test]
fn the_applications_password_is_not_sent_the_map_with_its_users() {
    let rig = Setup::nodes(1).partitions(1).init("").start();
    let ask = |password: &str| {
        let mut wire = log_in(rig.wire(0), password);
        show(&wire.0.call(&[&b"BRAID"[..], &Request::Remains.to_json()]).unwrap())
    };
    assert_says(&ask(&rig.read("admin-password")), "newest");
    assert_says(&ask(&rig.read("password")), "needs the admin password");
}

#[test]
fn with_no_admin_password_the_applications_password_changes_no_user_and_sees_no_hash() {
    let mut rig = Setup::nodes(1).partitions(1).init("").start();
    let mut admin = log_in(rig.wire(0), &rig.read("admin-password"));
    assert_eq!(admin.call("ACL SETUSER boss on >secret role=admin +@all"), "OK");
    assert_says(&admin.call("ACL LIST"), "#");
    rig.edit_configs(|config| config.admin_password = None);
    until("the password is withdrawn", || admin.call("ACL LOG").starts_with("-NOPERM"));

    let mut application = log_in(rig.wire(0), &rig.read("password"));
    for change in ["SETUSER me on >mine role=admin", "SETUSER boss >mine", "DELUSER boss"] {
        assert_says(&application.call(&format!("ACL {change}")), "-NOPERM");
    }
    assert!(!application.call("ACL LIST").contains('#'));
}

#[test]
fn a_gateway_that_other_machines_can_reach_needs_tls_and_a_password() {
    let line = "gateway --listen 0.0.0.0:0 --threads 1";
    let says = |rig: &Rig, words: &str| {
        let mut command = rig.command(&format!("{line} --plaintext-clients"));
        let output = File::create(rig.path("output")).unwrap();
        command.stdout(output.try_clone().unwrap()).stderr(output);
        let _gateway = Process::spawn(command).unwrap();
        until(words, || rig.read("output").contains(words));
    };
    let (open, guarded) = (Rig::start(1), Setup::nodes(1).partitions(1).init("").start());
    says(&open, "the cluster has no password");
    says(&guarded, "ready: ");
    assert_refused(guarded.attempt(line), "in clear");
}
