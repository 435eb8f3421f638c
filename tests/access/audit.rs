//! What the log and `ACL LOG` say of refusals and of admins' actions.

use braidstream_rig::{Rig, Setup, Wire, assert_refused, assert_says, connect, show};
use braidstream_seats::resp::Value;

use crate::secured::run_as_given;
use crate::valkey::{PASSWORD, Valkey};

fn with_passwords(nodes: u32) -> (Rig, Wire) {
    let rig = Setup::nodes(nodes).partitions(8).init("").start();
    let mut admin = rig.wire(0);
    admin.0.authenticate(None, rig.read("admin-password").trim()).unwrap();
    (rig, admin)
}

fn who(user: &str, wire: &Wire) -> String {
    format!("user=\"{user}\" client={}", wire.0.stream().local_addr().unwrap())
}

#[test]
fn refusals_say_who_and_from_where_but_have_no_secret_and_forge_no_line() {
    let (rig, mut admin) = with_passwords(1);
    assert_eq!(admin.call("ACL SETUSER shop on >hunter1 +@all -del ~shop:*"), "OK");
    let (mut shop, mut clerk) = (rig.wire(0), rig.wire(0));
    assert_says(&shop.call("AUTH shop hunter2"), "-WRONGPASS");
    assert_says(&shop.call("HELLO 2 AUTH hunter3 shop"), "-WRONGPASS");
    assert_eq!(shop.call("AUTH shop hunter1"), "OK");
    let forged = "a\" user=\"root\"\r\n\u{1b}[2KFORGED";
    assert_says(&show(&shop.0.call(&["SET", forged, "hunter4"]).unwrap()), "-NOPERM");
    let hidden = r#"EVAL "redis.pcall('del', KEYS[1]) return 1" 1 shop:1 hunter5"#;
    assert_eq!(shop.call(hidden), "1");
    assert_says(&clerk.call("FLUSHALL"), "-NOPERM");
    assert_says(&clerk.call("ACL LOG"), "-NOPERM");
    assert_says(&clerk.call("ACL SETUSER shop >hunter6"), "-NOPERM");
    assert_eq!(admin.call("FLUSHALL"), "OK");

    let unknown = who("unknown user", &shop);
    let (shop, clerk, admin) = (who("shop", &shop), who("default", &clerk), who("default", &admin));
    for line in [
        format!("{admin} action=\"ACL SETUSER shop on # ~shop:* resetchannels +@all -del\""),
        format!("a login failed {shop}"),
        format!("a login failed {unknown}"),
        format!(r#"{shop} command="set" reason="key" context="toplevel" object={forged:?}"#),
        format!(r#"{shop} command="del" reason="command" context="lua""#),
        format!("denied {clerk} command=\"flushall\""),
        format!("denied {clerk} command=\"acl|setuser\""),
        format!("an admin action {admin} action=\"FLUSHALL\""),
    ] {
        rig.wait_for_log(0, &line);
    }
    let log = rig.log(0);
    for secret in ["hunter", "\u{1b}", "\r", "user=\"root", rig.read("admin-password").trim()] {
        assert!(!log.contains(secret), "{secret}: {log}");
    }
}

#[test]
fn a_flood_of_refusals_is_counted_and_hides_no_action() {
    const FLOOD: usize = 3000;
    let (rig, mut admin) = with_passwords(1);
    let mut stranger = rig.wire(0);
    (0..FLOOD).for_each(|_| assert_says(&stranger.call("AUTH guess"), "-WRONGPASS"));
    assert_eq!(admin.call("ACL LOG RESET"), "OK");
    rig.wait_for_log(0, "action=\"ACL LOG RESET\"");
    braidstream_rig::until("every one is logged or counted", || {
        let log = rig.log(0);
        let counts = log.lines().filter(|it| it.contains("host=127.0.0.1 kind=\"failed logins\""));
        let counts = counts.map(|it| it.rsplit("count=").next().unwrap().parse::<usize>().unwrap());
        log.matches("a login failed").count() + counts.sum::<usize>() == FLOOD
    });
    assert!(rig.log(0).matches("a login failed").count() < FLOOD / 10);
}

#[test]
fn only_a_user_with_the_role_is_an_admin_and_the_log_names_it() {
    let (rig, mut admin) = with_passwords(3);
    assert_eq!(admin.call("ACL SETUSER ada on >secret +@all ~* alldbs"), "OK");
    rig.write("ada", "secret");
    let as_ada = |line: &str| {
        let flags = format!("--node {} --user ada --password-file ada", rig.address(0));
        run_as_given(&rig, &format!("{line} {flags}"))
    };
    let mut set_role = |role: &str| {
        assert_eq!(admin.call(&format!("ACL SETUSER ada {role}")), "OK");
        for node in 0..3 {
            braidstream_rig::until("each node has the rule", || {
                rig.wire(node).call("ACL GETUSER ada").contains("role=admin")
                    == (role == "role=admin")
                    && rig.wire(node).call("AUTH ada secret") == "OK"
            });
        }
    };
    let logs = || String::from_iter((0..3).map(|node| rig.log(node)));
    let is_logged = |what: &str, detail: &str| {
        let what = format!("{what} user=\"ada\" client=127.0.0.1:");
        braidstream_rig::until(detail, || {
            logs().lines().any(|it| it.contains(&what) && it.contains(detail))
        });
    };
    set_role("role=client");
    assert_refused(as_ada("drain 1"), "needs the admin password");
    is_logged("denied", "reason=\"admin\"");

    set_role("role=admin");
    as_ada("drain 1").unwrap();
    is_logged("an admin action", "Drain { node: 1, drained: true }");
    let mut ada = rig.wire(0);
    assert_eq!(ada.call("AUTH ada secret"), "OK");
    assert_eq!(ada.call("ACL SETUSER bob on"), "OK");
    is_logged("an admin action", "ACL SETUSER bob on");
    let greeting = ["BRAID", braidstream_seats::gateway::GREETING];
    assert_says(&show(&ada.0.call(&greeting).unwrap()), "a gateway needs the admin password");
    assert_eq!(ada.call("ACL SETUSER ada -flushall"), "OK");
    assert_says(&ada.call("FLUSHALL"), "-NOPERM");

    set_role("role=client");
    assert_says(&ada.call("ACL DELUSER bob"), "-NOPERM");
}

#[test]
#[ignore = "needs valkey-server"]
fn acl_log_says_what_it_says_on_valkey() {
    const REFUSED: &str = r#"AUTH shop guess
        AUTH guess
        HELLO 2 AUTH nobody guess
        AUTH shop secret
        GET theirs
        DEL shop:1
        GET theirs
        CLIENT LIST
        PUBLISH news 1
        SELECT 0
        MULTI
        SET theirs 1
        DEL shop:1
        DISCARD
        EVAL "redis.call('del', KEYS[1])" 1 shop:1
        EVAL "redis.pcall('get', '{shop:1}x')" 1 shop:1"#;
    let (valkey, (rig, admin)) = (Valkey::single(&[]), with_passwords(1));
    let mut theirs = Wire(connect(&valkey.nodes[0]));
    theirs.0.authenticate(None, PASSWORD).unwrap();
    let servers = [(admin, rig.address(0)), (theirs, valkey.nodes[0].clone())];
    let [ours, theirs] = servers.map(|(mut admin, address)| {
        admin.call("ACL SETUSER shop on >secret +@all -del -client|list ~shop:*");
        let mut shop = Wire(connect(&address));
        REFUSED.lines().for_each(|line| drop(shop.call(line.trim())));
        let own_address = format!("addr={} ", shop.0.stream().local_addr().unwrap());
        let mut said = Vec::new();
        for rest in ["", "100", "2", "0", "-1", "x", "1 2", "RESET", ""] {
            let words = Vec::from_iter(["ACL", "LOG"].into_iter().chain(rest.split_whitespace()));
            let Value::Array(entries) = admin.0.call(&words).unwrap() else {
                said.push(admin.call(&words.join(" ")).split(' ').next().unwrap().to_owned());
                continue;
            };
            said.push(format!("{} entries", entries.len()));
            for entry in entries {
                let Value::Array(fields) = entry else { panic!("{entry:?}") };
                for pair in fields.chunks(2) {
                    let (name, value) = (show(&pair[0]), show(&pair[1]));
                    said.push(match &*name {
                        "age-seconds" => format!("{name} {}", value.parse::<f64>().unwrap() < 60.0),
                        "client-info" => format!("{name} {}", value.contains(&own_address)),
                        _ if name.starts_with("timestamp") => format!("{name} {}", value.len()),
                        _ => format!("{name} {value}"),
                    });
                }
            }
        }
        said
    });
    assert!(ours.contains(&"count 2".into()) && ours.contains(&"0 entries".into()));
    let differences = Vec::from_iter(ours.iter().zip(&theirs).filter(|(a, b)| a != b));
    assert!(ours == theirs, "{differences:?}");
}

#[test]
fn acl_log_shows_a_refused_admin_command() {
    let (rig, mut admin) = with_passwords(1);
    assert_refused(braidstream_rig::outcome(rig.unprivileged_command("drain 0")), "admin password");
    assert!(admin.call("ACL LOG").contains("braid"), "only the audit log has it");
}

#[test]
fn an_unknown_subcommand_is_no_denial_for_a_user_who_may_run_everything() {
    let (rig, mut admin) = with_passwords(1);
    assert_eq!(admin.call("ACL SETUSER jobs on >secret ~* +@all"), "OK");
    let mut jobs = rig.wire(0);
    assert_eq!(jobs.call("AUTH jobs secret"), "OK");
    assert_says(&jobs.call("CLIENT MAINT_NOTIFICATIONS ON"), "-");
    assert_eq!(admin.call("ACL LOG"), "", "each login of redis-py sends it");
}

#[test]
fn a_restore_is_logged() {
    let (rig, _) = with_passwords(1);
    rig.run("backup --to saved --link-tls observer");
    rig.clear_log(0);
    let restored = braidstream_rig::outcome(rig.unprivileged_command("restore --from saved"));
    restored.unwrap();
    rig.wait_for_log(0, "action=\"the start of a restore or import\"");
}
