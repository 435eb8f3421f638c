//! The two passwords, and the files that hold secrets or data.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use braidstream_config::{Passwords, Secret};
use braidstream_rig::{Rig, assert_refused, within};

use crate::secured::{
    RELOAD_TIME, log_in, run_as_given, run_with_password, say, secured, set_key, start_tail,
    wait_for_change,
};

const CANCEL: &str = r#"BRAID {"v1":{"operate":"cancel_moves"}}"#;

#[test]
fn the_applications_password_looks_and_only_the_admin_password_changes() {
    let rig = secured(4).start();
    for look in ["status", "verify", "force-election", "rebalance --remove 3 --dry-run"] {
        run_with_password(&rig, "password", look).unwrap();
    }
    let before = rig.status().map;
    for change in ["rebalance --remove 3", "rebalance --cancel", "drain 3"] {
        assert_refused(run_with_password(&rig, "password", change), "needs the admin password");
    }
    let mut application = log_in(&rig, 1, &rig.read("password")).unwrap();
    for request in [CANCEL, r#"BRAID {"v1":{"operate":{"force":{"dry_run":false}}}}"#] {
        assert!(say(&mut application, request).contains("needs the admin password"), "{request}");
    }
    assert_eq!(rig.status().map.plan_id(), before.plan_id());
    run_with_password(&rig, "admin-password", "rebalance --remove 3").unwrap();
}

#[test]
fn a_cluster_without_an_admin_password_says_how_to_add_one_and_takes_it_while_running() {
    let mut rig = secured(1).start();
    let mut operator = log_in(&rig, 0, &rig.read("admin-password")).unwrap();
    assert_eq!(say(&mut operator, CANCEL), "null");

    rig.edit_configs(|config| config.admin_password = None);
    within(RELOAD_TIME, "the open connection loses its rights", || {
        say(&mut operator, CANCEL) != "null"
    });
    assert_refused(
        run_with_password(&rig, "password", "rebalance --cancel"),
        "add admin_password =",
    );

    rig.write("new", "sesame");
    rig.edit_configs(|config| config.admin_password = Some("sesame".into()));
    within(RELOAD_TIME, "the new one works", || {
        run_with_password(&rig, "new", "rebalance --cancel").is_ok()
    });
    assert!(say(&mut operator, CANCEL).contains("needs the admin password"));
}

#[test]
fn users_of_an_old_password_are_shown_and_an_operator_can_cut_them_off() {
    let mut rig = secured(1).start();
    let old = rig.read("password");
    let mut laggard = log_in(&rig, 0, &old).unwrap();
    let mut operator = log_in(&rig, 0, &rig.read("admin-password")).unwrap();
    let status = |rig: &Rig| run_with_password(rig, "admin-password", "status").unwrap();
    let note = "an old password is still used from 127.0.0.1";
    assert!(!status(&rig).contains(note));

    let both = Passwords(vec![Secret("new".into()), Secret(old)]);
    rig.edit_configs(|config| config.password = Some(both.clone()));
    within(RELOAD_TIME, "status names the host", || status(&rig).contains(note));
    let mut renewed = log_in(&rig, 0, "new").unwrap();
    assert!(say(&mut renewed, "CLIENT INFO").contains(" password=current"));
    let listed = say(&mut operator, "CLIENT LIST PASSWORD old");
    let address = laggard.stream().sock.local_addr().unwrap();
    assert!(
        listed.lines().count() == 1 && listed.contains(&format!(" addr={address} ")),
        "{listed}"
    );

    rig.edit_configs(|config| config.password = Some("new".into()));
    within(RELOAD_TIME, "the old one is withdrawn", || {
        say(&mut laggard, "CLIENT INFO").contains(" password=withdrawn")
    });
    assert!(status(&rig).contains(note));
    assert!(say(&mut renewed, "CLIENT KILL PASSWORD withdrawn").starts_with("-NOPERM"));
    for line in ["FLUSHALL", "FLUSHDB", "BULKFLUSH 0 0 0 0", "CLIENT UNBLOCK 1"] {
        assert!(say(&mut renewed, line).starts_with("-NOPERM"));
    }
    assert_eq!(say(&mut operator, "CLIENT KILL PASSWORD withdrawn"), "1");
    assert!(laggard.call(&["SET", "seat", "stolen"]).is_err());
    assert_eq!(say(&mut renewed, "GET seat"), "Null");
    within(RELOAD_TIME, "the note ends", || !status(&rig).contains(note));
}

#[test]
fn client_kill_takes_valkeys_forms_and_spares_its_sender_unless_told() {
    let rig = secured(1).start();
    let log_in = || log_in(&rig, 0, &rig.read("admin-password")).unwrap();
    let [mut operator, mut by_address, mut by_id, mut by_name] = [(); 4].map(|()| log_in());
    let address = by_address.stream().sock.local_addr().unwrap();
    let id = say(&mut by_id, "CLIENT ID");
    say(&mut by_name, "CLIENT SETNAME batch");
    for (filter, reply) in [
        (format!("{address}"), "OK"),
        (format!("{address}"), "-ERR No such client"),
        (format!("ID {id} NAME batch"), "0"),
        (format!("ID {id} 99999 USER default"), "1"),
        ("NAME batch MAXAGE 9999".into(), "0"),
        ("NAME batch".into(), "1"),
        ("TYPE normal".into(), "0"),
        ("ID 1 SKIPME".into(), "-ERR syntax error"),
        ("TYPE normal SKIPME no".into(), "1"),
    ] {
        assert_eq!(say(&mut operator, &format!("CLIENT KILL {filter}")), reply, "{filter}");
    }
    for client in [&mut operator, &mut by_address, &mut by_id, &mut by_name] {
        let error = client.receive().unwrap_err();
        assert_ne!(error.kind(), std::io::ErrorKind::TimedOut, "{error}");
    }
}

#[test]
fn a_broken_config_keeps_the_passwords_and_is_reported_without_its_text() {
    let rig = secured(1).start();
    let good = rig.read("node0/config.toml");
    rig.write("node0/config.toml", &format!("hunter2\n{good}"));
    let status = || run_with_password(&rig, "password", "status").unwrap();
    within(RELOAD_TIME, "status reports the file", || {
        status().contains("config.toml is malformed")
    });
    assert!(!status().contains("hunter2") && log_in(&rig, 0, "wrong").is_err());
    rig.write("node0/config.toml", &good);
    within(RELOAD_TIME, "the report ends", || !status().contains("warning"));
}

#[test]
fn a_password_and_a_ca_may_come_through_pipes() {
    let rig = secured(1).start();
    let (binary, node) = (env!("CARGO_BIN_EXE_braidstream"), rig.address(0));
    let line =
        format!("{binary} verify --node {node} --password-file <(cat password) --ca <(cat ca.pem)");
    assert!(
        Command::new("bash")
            .args(["-c", &line])
            .current_dir(rig.path("."))
            .status()
            .unwrap()
            .success()
    );
}

#[test]
fn nothing_with_data_or_secrets_is_open_to_other_users() {
    let mut rig = secured(1).open();
    // As an operator would make a mount point, and as an earlier release left its output.
    fs::create_dir(rig.cluster.data_dir(0)).unwrap();
    rig.write("changes", "");
    for (name, mode) in [("node0/data", 0o755), ("changes", 0o644)] {
        fs::set_permissions(rig.path(name), Permissions::from_mode(mode)).unwrap();
    }
    rig.start_all();
    set_key(&rig, "seat:1");
    let tail = start_tail(&rig, "observer");
    wait_for_change(&rig, "seat:1");
    drop(tail);
    run_as_given(&rig, "certs new-ca --dir .").unwrap();
    rig.cluster.kill_all().unwrap();

    let mut open = Vec::new();
    list_open_files(rig.folder.path(), &mut open);
    open.retain(|name| {
        !["data/identity.json", "log"].map(|it| rig.path("node0").join(it)).contains(name)
    });
    assert!(open.is_empty(), "{open:?}");
}

fn list_open_files(folder: &Path, open: &mut Vec<PathBuf>) {
    for entry in fs::read_dir(folder).unwrap().map(Result::unwrap) {
        let metadata = entry.metadata().unwrap();
        if metadata.is_dir() {
            list_open_files(&entry.path(), open);
        } else if metadata.permissions().mode() & 0o077 != 0 {
            open.push(entry.path());
        }
    }
}
