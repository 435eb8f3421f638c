//! Under load, with every answer and every copy checked, nodes die and their disks go wrong.

use std::fs::{self, File};
use std::io::Read;
use std::path::Path;
use std::process::Command;
use std::time::Instant;

use braidstream_local::Process;
use rustix::pty::{OpenptFlags, ioctl_tiocgptpeer, openpt, unlockpt};
use rustix::termios::{Winsize, tcsetwinsize};

use crate::checkpoints::assert_no_contents;
use crate::client::number;
use crate::load::{Load, text};
use crate::site::{PATIENCE, Site, braidstream, succeed};

/// Its actives come back later after each kill, so no test kills it often.
const VICTIM: u32 = 1;
const CLERKS: u64 = 12;

#[test]
fn it_survives_kills_and_a_wiped_disk() {
    let site = &mut Site::start(3, 16);
    let (mut load, data) = (Load::new(site, CLERKS), site.cluster.data_dir(VICTIM));
    load.during(site, "a kill", |site| assert!(!restart(site, || ())));
    load.during(site, "a kill of all nodes", |site| {
        site.cluster.kill_all().unwrap();
        site.cluster.start_stopped().unwrap();
    });
    load.during(site, "a wiped disk", |site| {
        fill_until_trimmed(site);
        restart(site, || fs::remove_dir_all(&data).unwrap());
    });
    load.during(site, "a kill after catching up", |site| assert!(!restart(site, || ())));
}

#[test]
fn it_survives_an_older_or_lost_state_beside_a_good_log() {
    let site = &mut Site::start(3, 16);
    let (mut load, state) = (Load::new(site, CLERKS), site.state_dir(VICTIM));
    let backup = site.folder.path().join("backup");
    // The victim starts only once here, since a second start can begin a round that trims its log.
    load.during(site, "a backup, and then a kill of all nodes", |site| {
        site.cluster.kill(VICTIM).unwrap();
        copy(&state, &backup);
        site.cluster.wait_until(PATIENCE, |it| it.without_active == 0).unwrap();
        site.client().insist(&[b"DEPOSIT", b"missed", b"a", b"1"]).unwrap();
        site.cluster.kill_all().unwrap();
        site.cluster.start_stopped().unwrap();
    });
    load.during(site, "an older state that the log still covers", |site| {
        let log = fs::read_to_string(site.cluster.folder().log_path(VICTIM)).unwrap();
        assert!(!log.contains("damaged"), "{log}");
        assert!(!restart(site, || copy(&backup, &state)));
    });
    load.during(site, "a state from before the log was trimmed", |site| {
        fill_until_trimmed(site);
        assert!(restart(site, || copy(&backup, &state)));
    });
}

#[test]
fn it_restarts_from_a_trimmed_log_with_its_state_or_without() {
    let site = &mut Site::start(3, 16);
    let (mut load, state) = (Load::new(site, CLERKS), site.state_dir(VICTIM));
    load.during(site, "a repair", |site| {
        fill_until_trimmed(site);
        assert!(restart(site, || fs::remove_dir_all(&state).unwrap()));
    });
    load.during(site, "a kill after a trim", |site| {
        fill_until_trimmed(site);
        assert!(!restart(site, || ()));
        let received = site.node_status(VICTIM).counters.catch_up_bytes_received;
        assert!(received < 8_000_000, "it fetched {received} bytes, and not just what it missed");
    });
    load.during(site, "a lost state", |site| {
        assert!(restart(site, || fs::remove_dir_all(&state).unwrap()));
    });
}

#[test]
fn it_survives_an_older_or_lost_log_beside_a_good_state() {
    let site = &mut Site::start(3, 16);
    let mut load = Load::new(site, CLERKS);
    let (data, state) = (site.cluster.data_dir(VICTIM), site.state_dir(VICTIM));
    let [backup, aside] = ["backup", "aside"].map(|name| site.folder.path().join(name));
    let keeping_the_state = |tamper: &dyn Fn()| {
        copy(&state, &aside);
        tamper();
        copy(&aside, &state);
    };
    load.during(site, "a backup of a trimmed log", |site| {
        fill_until_trimmed(site);
        assert!(!restart(site, || copy(&data, &backup)));
    });
    load.during(site, "an older log", |site| {
        fill_until_trimmed(site);
        assert!(restart(site, || keeping_the_state(&|| copy(&backup, &data))));
    });
    load.during(site, "a lost log", |site| {
        assert!(restart(site, || keeping_the_state(&|| fs::remove_dir_all(&data).unwrap())));
    });
}

#[test]
fn the_braidstream_program_manages_it() {
    let mut site = Site::start(4, 16);
    let mut load = Load::new(&site, CLERKS);
    load.during(&mut site, "status and top", |site| {
        assert!(site.manage("status").contains("16 partitions"));
        watch_top_until(site, "writes/s");
        let refusal = site.command("verify").output().unwrap().stderr;
        assert!(String::from_utf8_lossy(&refusal).contains("no digests"));
    });
    load.during(&mut site, "a drain", |site| {
        site.manage("drain 2");
        assert_eq!(site.node_status(2).actives, 0);
        site.manage("drain 2 --undo");
    });
    load.during(&mut site, "moves, and then a kill", |site| {
        site.manage("rebalance --shuffle 8");
        site.manage("rebalance --shuffle 8");
        assert!(!restart(site, || ()));
    });
    load.during(&mut site, "a node's removal", |site| {
        let _leaving = site.cluster.release(3);
        site.manage("rebalance --remove 3");
        let kept = site.node_status(0);
        assert_eq!(kept.actives + kept.replicas, 16);
    });
    assert!(site.cluster.stop(VICTIM, PATIENCE).unwrap().success());
}

#[test]
fn a_start_that_goes_wrong_loses_nothing() {
    let site = &mut Site::start(1, 4);
    assert_eq!(site.client().call(&[b"DEPOSIT", b"b", b"a", b"7"]).map(number), Some(7));
    site.cluster.kill(0).unwrap();

    let seats =
        braidstream(site.folder.path(), "node --config node0/config.toml").output().unwrap();
    assert!(String::from_utf8_lossy(&seats.stderr).contains(r#"the application "ledger""#));

    let file = fs::read_dir(site.state_dir(0)).unwrap().next().unwrap().unwrap().path();
    let good = fs::read(&file).unwrap();
    fs::write(&file, "not a database").unwrap();
    site.cluster.start(0).unwrap();
    let ended = site.cluster.wait_healthy(PATIENCE).unwrap_err().to_string();
    assert!(ended.contains("cannot open"), "{ended}");

    fs::write(&file, good).unwrap();
    site.cluster.start(0).unwrap();
    assert_eq!(site.client().balance("b", "a"), 7);
}

/// Kills the victim, tampers, and starts it again. Returns whether it found its copies damaged.
fn restart(site: &mut Site, tamper: impl FnOnce()) -> bool {
    site.cluster.kill(VICTIM).unwrap();
    let log = site.cluster.folder().log_path(VICTIM);
    fs::remove_file(&log).unwrap();
    tamper();
    site.cluster.start(VICTIM).unwrap();
    site.settle();
    fs::read_to_string(log).unwrap().contains("damaged")
}

/// Replaces the folder `to`.
fn copy(from: &Path, to: &Path) {
    fs::create_dir_all(to).and_then(|()| fs::remove_dir_all(to)).unwrap();
    let mut cp = Command::new("cp");
    cp.arg("-a").args([from, to]);
    succeed(cp);
}

/// Returns once the log has shrunk, and so holds nothing from before the call.
fn fill_until_trimmed(site: &Site) {
    let (mut client, deadline) = (site.client(), Instant::now() + 2 * PATIENCE);
    let mut longest = 0;
    for book in (0..16).cycle().map(|index| format!("bulk{index}")) {
        client.insist(&[b"FILE", book.as_bytes(), b"filler", &text(0, 1_000_000)]).unwrap();
        let log_bytes = site.node_status(VICTIM).usage.log_bytes;
        if log_bytes < longest {
            return assert_no_contents(&site.cluster.data_dir(VICTIM));
        }
        longest = log_bytes;
        assert!(Instant::now() < deadline, "the log is never trimmed");
    }
}

fn watch_top_until(site: &Site, wanted: &str) {
    let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
    let mut screen = File::from(openpt(flags).unwrap());
    unlockpt(&screen).unwrap();
    tcsetwinsize(&screen, Winsize { ws_row: 40, ws_col: 160, ws_xpixel: 0, ws_ypixel: 0 }).unwrap();
    let terminal = || ioctl_tiocgptpeer(&screen, flags).unwrap();
    let mut top = site.command("top");
    top.stdin(terminal()).stdout(terminal());
    let (_top, mut shown) = (Process::spawn(top).unwrap(), String::new());
    while !shown.contains(wanted) {
        let mut buffer = [0; 1 << 16];
        let count = screen.read(&mut buffer).expect("top has ended");
        shown += &String::from_utf8_lossy(&buffer[..count]);
    }
}
