//! The systemd unit's wait for NTP, against a mock of what each daemon tells the kernel.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use libc::{STA_NANO, STA_PLL, STA_UNSYNC};

use crate::support::compile_shim;

/// The kernel's `status`, `offset`, `esterror` and `maxerror`.
type State = (i32, i64, i64, i64);

const BOOTED: State = (STA_UNSYNC, 0, 16_000_000, 16_000_000);

/// Runs the unit's `ExecStartPre`, and returns how many of the states it has read when it ends.
fn states_read(states: &[State], has_boot_record: bool) -> usize {
    let folder = compile_shim(include_str!("fake_ntp.c"));
    let path = |name| folder.path().join(name);
    fs::create_dir(path("braidstream")).unwrap();
    if has_boot_record {
        fs::write(path("braidstream/record"), "").unwrap();
    }
    let lines = states.iter().map(|(a, b, c, d)| format!("{a} {b} {c} {d}\n"));
    fs::write(path("states"), String::from_iter(lines)).unwrap();
    // It says this from a daemon's first answer on, so it must not decide.
    fs::write(path("timedatectl"), "#!/bin/sh\necho NTPSynchronized=yes\n").unwrap();
    fs::set_permissions(path("timedatectl"), fs::Permissions::from_mode(0o700)).unwrap();

    let unit = include_str!("../../../deploy/braidstream.service");
    let line = unit.lines().find_map(|it| it.strip_prefix("ExecStartPre=")).unwrap();
    let here = folder.path().to_str().unwrap();
    let line = (line.replace("$$", "$").replace("%t", here))
        .replace("/usr/local/bin/braidstream", env!("CARGO_BIN_EXE_braidstream"));
    let output = Command::new("/bin/sh")
        .args(["-c", &line])
        .envs([("LD_PRELOAD", path("shim.so")), ("NTP_STATES", path("states"))])
        .env("PATH", format!("{here}:/usr/bin:/bin"))
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap().lines().count()
}

#[test]
fn the_unit_waits_until_timesyncd_has_slewed_the_clock() {
    for sign in [1, -1] {
        let slewing = |millis: i64| (STA_PLL | STA_NANO, sign * millis * 1_000_000, 0, 500);
        let states = [BOOTED, slewing(390), slewing(21), slewing(19), slewing(0)];
        assert_eq!(states_read(&states, false), 4);
    }
}

#[test]
fn the_unit_waits_until_chrony_has_slewed_the_clock() {
    // Without `rtcsync` it leaves `STA_UNSYNC` set. A far server makes `maxerror` large for good.
    for status in [0, STA_UNSYNC] {
        let slewing = |millis: i64| (status, 0, millis * 1_000, (millis + 90) * 1_000);
        let states = [BOOTED, slewing(990), slewing(21), slewing(1), slewing(0)];
        assert_eq!(states_read(&states, false), 4);
    }
}

#[test]
fn the_unit_waits_until_ntpd_has_slewed_the_clock() {
    let slewing = |millis: i64| (STA_PLL, millis * 1_000, 300, 150_000);
    assert_eq!(states_read(&[slewing(120), slewing(19), slewing(0)], false), 2);
}

#[test]
fn the_unit_waits_for_a_daemon_that_has_heard_no_server() {
    let unheard = (STA_UNSYNC, 0, 0, 16_000_000);
    assert_eq!(states_read(&[unheard, unheard, (0, 0, 0, 0), BOOTED], false), 3);
}

#[test]
fn a_restart_on_the_same_boot_does_not_wait_for_ntp() {
    assert_eq!(states_read(&[BOOTED], true), 0);
}
