//! Under load, with every answer and every copy checked, nodes die and their disks go wrong.

use std::fs::{self, File};
use std::io::Read;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;
use std::time::Instant;

use braidstream_local::Process;
use braidstream_rig::{PATIENCE, Rig, command_in, stdout_of, until};
use rustix::pty::{OpenptFlags, ioctl_tiocgptpeer, openpt, unlockpt};
use rustix::termios::{Winsize, tcsetwinsize};

use crate::checkpoints::assert_no_contents;
use crate::client::number;
use crate::load::{Load, text};
use crate::nodes::{client_of, start_ledger, state_dir, status_of};

/// Its actives come back later after each kill, so no test kills it often.
const VICTIM: u32 = 1;
const CLERKS: u64 = 12;

#[test]
fn it_survives_kills_and_a_wiped_disk() {
    let rig = &mut start_ledger(3, 16);
    let (mut load, data) = (Load::new(rig, CLERKS), rig.cluster.data_dir(VICTIM));
    load.during(rig, "a kill", |rig| assert!(!restart(rig, || ())));
    load.during(rig, "a kill of all nodes", |rig| {
        rig.cluster.kill_all().unwrap();
        rig.cluster.start_stopped().unwrap();
    });
    load.during(rig, "a wiped disk", |rig| {
        fill_until_trimmed(rig);
        restart(rig, || fs::remove_dir_all(&data).unwrap());
    });
    load.during(rig, "a kill after catching up", |rig| assert!(!restart(rig, || ())));
}

#[test]
fn it_survives_an_older_or_lost_state_beside_a_good_log() {
    let rig = &mut start_ledger(3, 16);
    let (mut load, state) = (Load::new(rig, CLERKS), state_dir(rig, VICTIM));
    let backup = rig.path("backup");
    // The victim starts only once here, since a second start can begin a round that trims its log.
    load.during(rig, "a backup, and then a kill of all nodes", |rig| {
        rig.cluster.kill(VICTIM).unwrap();
        copy(&state, &backup);
        rig.wait_until(|it| it.without_active == 0);
        client_of(rig).insist(&[b"DEPOSIT", b"missed", b"a", b"1"]).unwrap();
        rig.cluster.kill_all().unwrap();
        rig.cluster.start_stopped().unwrap();
    });
    load.during(rig, "an older state that the log still covers", |rig| {
        let log = fs::read_to_string(rig.cluster.folder().log_path(VICTIM)).unwrap();
        assert!(!log.contains("damaged"), "{log}");
        assert!(!restart(rig, || copy(&backup, &state)));
    });
    load.during(rig, "a state from before the log was trimmed", |rig| {
        fill_until_trimmed(rig);
        assert!(restart(rig, || copy(&backup, &state)));
    });
}

#[test]
fn it_restarts_from_a_trimmed_log_with_its_state_or_without() {
    let rig = &mut start_ledger(3, 16);
    let (mut load, state) = (Load::new(rig, CLERKS), state_dir(rig, VICTIM));
    load.during(rig, "a repair", |rig| {
        fill_until_trimmed(rig);
        assert!(restart(rig, || fs::remove_dir_all(&state).unwrap()));
    });
    load.during(rig, "a kill after a trim", |rig| {
        fill_until_trimmed(rig);
        assert!(!restart(rig, || ()));
        let received = status_of(rig, VICTIM).counters.catch_up_bytes_received;
        assert!(received < 8_000_000, "it fetched {received} bytes, and not just what it missed");
    });
    load.during(rig, "a lost state", |rig| {
        assert!(restart(rig, || fs::remove_dir_all(&state).unwrap()));
    });
}

#[test]
fn it_survives_an_older_or_lost_log_beside_a_good_state() {
    let rig = &mut start_ledger(3, 16);
    let mut load = Load::new(rig, CLERKS);
    let (data, state) = (rig.cluster.data_dir(VICTIM), state_dir(rig, VICTIM));
    let [backup, aside] = ["backup", "aside"].map(|name| rig.path(name));
    let keeping_the_state = |tamper: &dyn Fn()| {
        copy(&state, &aside);
        tamper();
        copy(&aside, &state);
    };
    load.during(rig, "a backup of a trimmed log", |rig| {
        fill_until_trimmed(rig);
        assert!(!restart(rig, || copy(&data, &backup)));
    });
    load.during(rig, "an older log", |rig| {
        fill_until_trimmed(rig);
        assert!(restart(rig, || keeping_the_state(&|| copy(&backup, &data))));
    });
    load.during(rig, "a lost log", |rig| {
        assert!(restart(rig, || keeping_the_state(&|| fs::remove_dir_all(&data).unwrap())));
    });
}

#[test]
fn the_braidstream_program_manages_it() {
    let mut rig = start_ledger(4, 16);
    let mut load = Load::new(&rig, CLERKS);
    load.during(&mut rig, "status and top", |rig| {
        assert!(rig.run("status").contains("16 partitions"));
        watch_top_until(rig, "writes/s");
        let refusal = rig.command("verify").output().unwrap().stderr;
        assert!(String::from_utf8_lossy(&refusal).contains("no digests"));
    });
    load.during(&mut rig, "a drain", |rig| {
        rig.run("drain 2");
        assert_eq!(status_of(rig, 2).actives, 0);
        rig.run("drain 2 --undo");
    });
    load.during(&mut rig, "moves, and then a kill", |rig| {
        rig.run("rebalance --shuffle 8");
        rig.run("rebalance --shuffle 8");
        assert!(!restart(rig, || ()));
    });
    load.during(&mut rig, "a node's removal", |rig| {
        let _leaving = rig.cluster.release(3);
        rig.run("rebalance --remove 3");
        let kept = status_of(rig, 0);
        assert_eq!(kept.actives + kept.replicas, 16);
    });
    assert!(rig.cluster.stop(VICTIM, PATIENCE).unwrap().success());
}

#[test]
fn a_start_that_goes_wrong_loses_nothing() {
    let rig = &mut start_ledger(1, 4);
    assert_eq!(client_of(rig).call(&[b"DEPOSIT", b"b", b"a", b"7"]).map(number), Some(7));
    rig.cluster.kill(0).unwrap();

    let seats = command_in(rig.folder.path(), "node --config node0/config.toml").output().unwrap();
    assert!(String::from_utf8_lossy(&seats.stderr).contains(r#"the application "ledger""#));

    let file = fs::read_dir(state_dir(rig, 0)).unwrap().next().unwrap().unwrap().path();
    let good = fs::read(&file).unwrap();
    fs::write(&file, "not a database").unwrap();
    rig.cluster.start(0).unwrap();
    let ended = rig.cluster.wait_healthy(PATIENCE).unwrap_err().to_string();
    assert!(ended.contains("cannot open"), "{ended}");

    fs::write(&file, good).unwrap();
    rig.cluster.start(0).unwrap();
    assert_eq!(client_of(rig).balance("b", "a"), 7);
}

/// The seat store outlasts this: journal/bugs/x06-read-error-erases-copy.md.
#[test]
#[should_panic(expected = "known bug:")]
fn the_only_copy_outlasts_a_start_that_cannot_read_its_manifest() {
    let rig = &mut start_ledger(1, 1);
    assert_eq!(client_of(rig).call(&[b"DEPOSIT", b"b", b"a", b"7"]).map(number), Some(7));
    rig.cluster.kill(0).unwrap();
    let path = rig.cluster.data_dir(0).join("manifest");
    // The handle follows the file if a start sets it aside.
    let (good, file) = (fs::read(&path).unwrap(), File::options().write(true).open(path).unwrap());
    file.write_all_at(&vec![0xff; good.len()], 0).unwrap();
    rig.cluster.start(0).unwrap();
    let needs_force = |rig: &Rig| {
        rig.attempt("force-election").is_err_and(|it| it.contains("--accept-data-loss"))
    };
    until("it calls for the operator", || needs_force(rig));
    rig.cluster.kill(0).unwrap();

    file.write_all_at(&good, 0).unwrap();
    rig.cluster.start(0).unwrap();
    until("the deposit is read", || {
        assert!(!needs_force(rig), "known bug: a durable table gives up what a start cannot read");
        let reply = client_of(rig).call_at(&rig.address(0), &[b"BALANCE", b"b", b"a"]);
        reply.filter(Result::is_ok).map(number) == Some(7)
    });
}

/// Kills the victim, tampers, and starts it again. Returns whether it found its copies damaged.
fn restart(rig: &mut Rig, tamper: impl FnOnce()) -> bool {
    rig.cluster.kill(VICTIM).unwrap();
    let log = rig.cluster.folder().log_path(VICTIM);
    fs::remove_file(&log).unwrap();
    tamper();
    rig.cluster.start(VICTIM).unwrap();
    rig.settle();
    fs::read_to_string(log).unwrap().contains("damaged")
}

/// Replaces the folder `to`.
fn copy(from: &Path, to: &Path) {
    fs::create_dir_all(to).and_then(|()| fs::remove_dir_all(to)).unwrap();
    let mut cp = Command::new("cp");
    cp.arg("-a").args([from, to]);
    stdout_of(&mut cp);
}

/// Returns once the log has shrunk, and so holds nothing from before the call.
fn fill_until_trimmed(rig: &Rig) {
    let (mut client, deadline) = (client_of(rig), Instant::now() + 2 * PATIENCE);
    let mut longest = 0;
    for book in (0..16).cycle().map(|index| format!("bulk{index}")) {
        client.insist(&[b"FILE", book.as_bytes(), b"filler", &text(0, 1_000_000)]).unwrap();
        let log_bytes = status_of(rig, VICTIM).usage.log_bytes;
        if log_bytes < longest {
            return assert_no_contents(&rig.cluster.data_dir(VICTIM));
        }
        longest = log_bytes;
        assert!(Instant::now() < deadline, "the log is never trimmed");
    }
}

fn watch_top_until(rig: &Rig, wanted: &str) {
    let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
    let mut screen = File::from(openpt(flags).unwrap());
    unlockpt(&screen).unwrap();
    tcsetwinsize(&screen, Winsize { ws_row: 40, ws_col: 160, ws_xpixel: 0, ws_ypixel: 0 }).unwrap();
    let terminal = || ioctl_tiocgptpeer(&screen, flags).unwrap();
    let mut top = rig.command("top");
    top.stdin(terminal()).stdout(terminal());
    let (_top, mut shown) = (Process::spawn(top).unwrap(), String::new());
    while !shown.contains(wanted) {
        let mut buffer = [0; 1 << 16];
        let count = screen.read(&mut buffer).expect("top has ended");
        shown += &String::from_utf8_lossy(&buffer[..count]);
    }
}
