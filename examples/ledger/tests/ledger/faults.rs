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

/// A node with the only copy of a deposit of 7, which is in the table's own file too.
fn with_synced_deposit() -> Rig {
    let mut rig = start_ledger(1, 1);
    assert_eq!(client_of(&rig).call(&[b"DEPOSIT", b"b", b"a", b"7"]).map(number), Some(7));
    // Restarts bring on a round.
    while status_of(&rig, 0).usage.checkpoint_bytes == 0 {
        rig.cluster.kill(0).unwrap();
        rig.cluster.start(0).unwrap();
        rig.settle();
    }
    rig
}

fn needs_force(rig: &Rig) -> bool {
    rig.attempt("force-election").is_err_and(|it| it.contains("--accept-data-loss"))
}

/// Puts junk in these files of a stopped node. Returns what takes it out again.
fn spoil(rig: &Rig, prefix: &str) -> impl FnOnce() + use<> {
    let entries = fs::read_dir(rig.cluster.data_dir(0)).unwrap().map(Result::unwrap);
    let entries = entries.filter(|it| it.file_name().to_string_lossy().starts_with(prefix));
    // A handle follows its file if a start sets that aside.
    let spoiled = Vec::from_iter(entries.filter_map(|entry| {
        let good = fs::read(entry.path()).unwrap();
        // A log with no good frame after the bad one would pass for a torn write.
        let (at, length) = match prefix {
            "log" => (good.windows(6).position(|it| it == b"marker")?, 1),
            _ => (0, good.len()),
        };
        let file = File::options().write(true).open(entry.path()).unwrap();
        file.write_all_at(&vec![0xff; length], at as u64).unwrap();
        Some((file, good[at..][..length].to_vec(), at as u64))
    }));
    move || spoiled.iter().for_each(|(file, good, at)| file.write_all_at(good, *at).unwrap())
}

/// Leaves a stopped node's small image only in its checkpoint, as in an earlier release's folder.
fn remove_outlines(rig: &Rig) {
    let path = rig.cluster.data_dir(0).join("manifest");
    let bytes = fs::read(&path).unwrap();
    let outlines = bytes.windows(8).position(|it| it == b"outlines").unwrap();
    fs::write(path, &bytes[..outlines - outlines % 4096]).unwrap();
}

/// Starts the node several times with junk in these files, and then once without.
fn while_spoiled(rig: &mut Rig, prefix: &str, meanwhile: impl FnOnce(&Rig)) {
    rig.cluster.kill(0).unwrap();
    remove_outlines(rig);
    let mend = spoil(rig, prefix);
    // Enough starts for a round that would free the unread files.
    for _ in 0..4 {
        rig.cluster.kill(0).unwrap();
        rig.cluster.start(0).unwrap();
        until("it calls for the operator", || needs_force(rig));
    }
    meanwhile(rig);
    rig.cluster.kill(0).unwrap();
    mend();
    rig.cluster.start(0).unwrap();
}

fn assert_balance(rig: &Rig, balance: u64) {
    until("the balance is read", || {
        assert!(!needs_force(rig), "the copy was given up");
        let reply = client_of(rig).call_at(&rig.address(0), &[b"BALANCE", b"b", b"a"]);
        reply.filter(Result::is_ok).map(number).inspect(|&it| assert_eq!(it, balance)).is_some()
    });
}

/// A synced deposit of 7, and one of 2 in the log.
fn with_logged_deposit() -> Rig {
    let rig = with_synced_deposit();
    client_of(&rig).insist(&[b"DEPOSIT", b"b", b"marker", b"1"]).unwrap();
    assert_eq!(number(client_of(&rig).insist(&[b"DEPOSIT", b"b", b"a", b"2"])), 9);
    rig
}

fn assert_outlasts_spoiled(prefix: &str) {
    let rig = &mut with_logged_deposit();
    while_spoiled(rig, prefix, |_| {});
    assert_balance(rig, 9);
}

#[test]
fn the_only_copy_outlasts_a_start_that_cannot_read_its_manifest() {
    assert_outlasts_spoiled("manifest");
}

#[test]
fn the_only_copy_outlasts_a_start_that_cannot_read_its_checkpoint() {
    assert_outlasts_spoiled("checkpoint");
}

#[test]
fn a_start_needs_no_checkpoint_whose_image_is_in_the_outlines() {
    let rig = &mut with_logged_deposit();
    rig.cluster.kill(0).unwrap();
    _ = spoil(rig, "checkpoint");
    rig.cluster.start(0).unwrap();
    assert_balance(rig, 9);
}

#[test]
fn the_only_copy_outlasts_a_start_that_cannot_read_its_log() {
    assert_outlasts_spoiled("log");
}

#[test]
fn the_only_copy_outlasts_a_start_that_can_read_neither_its_checkpoint_nor_its_log() {
    let rig = &mut with_logged_deposit();
    rig.cluster.kill(0).unwrap();
    rig.clear_log(0);
    remove_outlines(rig);
    let mends = ["checkpoint", "log"].map(|prefix| spoil(rig, prefix));
    rig.cluster.start(0).unwrap();
    until("loading ends", || ["loaded", "cannot load"].iter().any(|it| rig.log(0).contains(it)));
    rig.cluster.kill(0).unwrap();
    mends.into_iter().for_each(|mend| mend());
    rig.cluster.start(0).unwrap();
    assert_balance(rig, 9);
}

#[test]
fn a_table_that_was_given_up_is_emptied_and_does_not_come_back() {
    let rig = &mut with_synced_deposit();
    while_spoiled(rig, "manifest", |rig| {
        rig.run("force-election --accept-data-loss");
        assert_balance(rig, 0);
        client_of(rig).insist(&[b"DEPOSIT", b"b", b"a", b"2"]).unwrap();
    });
    assert_balance(rig, 2);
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
