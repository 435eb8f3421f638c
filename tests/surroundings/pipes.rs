//! Standard error and output that are closed, full or blocked.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, PipeReader, PipeWriter, Write};
use std::os::fd::AsRawFd;
use std::process::Stdio;

use braidstream_local::{Process, Signal};
use braidstream_rig::{Rig, command, eventually};

use crate::support::{assert_filled, delete_in_use, fill, running};

const PANIC: i32 = 101;
const COMPARE: &str = "compare --contenders braidstream --rates 100 --p99-ms 5000 --repeats 1 \
    --duration 1 --warmup 0 --dir runs --out results";

fn closed_pipe() -> Stdio {
    io::pipe().unwrap().1.into()
}

/// The next write blocks for as long as the reader is kept and not read.
fn full_pipe() -> (PipeReader, PipeWriter) {
    let (reader, mut writer) = io::pipe().unwrap();
    // SAFETY: the descriptor is open, and this command takes no argument.
    let capacity = unsafe { libc::fcntl(writer.as_raw_fd(), libc::F_GETPIPE_SZ) };
    writer.write_all(&vec![b'\n'; capacity as usize]).unwrap();
    (reader, writer)
}

/// Starts the only node of a cluster again, by hand, logging all that it can.
fn restart_node(rig: &mut Rig, stderr: Stdio) -> Process {
    rig.cluster.kill(0).unwrap();
    let mut node = rig.cluster.folder().node_command(rig.binary(), 0).unwrap();
    node.args(["--log", "trace"]).stderr(stderr);
    Process::spawn(node).unwrap()
}

fn exit_code(process: &mut Process) -> Option<i32> {
    eventually("the process ends", || process.try_wait().unwrap()).code()
}

fn assert_node_serves_stops_and_fails(stderr: impl Fn() -> Stdio) {
    let mut rig = running(1);
    let mut node = restart_node(&mut rig, stderr());
    fill(&rig);
    node.signal(Signal::TERM).unwrap();
    assert_eq!(exit_code(&mut node), Some(0));

    let mut node = restart_node(&mut rig, stderr());
    assert_filled(&rig);
    delete_in_use(&rig.cluster.data_dir(0));
    assert_eq!(exit_code(&mut node), Some(1));

    fs::write(rig.cluster.folder().config_path(0), "no config").unwrap();
    assert_eq!(exit_code(&mut restart_node(&mut rig, stderr())), Some(1));
}

#[test]
fn a_node_ignores_a_closed_standard_error() {
    assert_node_serves_stops_and_fails(closed_pipe);
}

#[test]
fn a_node_ignores_a_standard_error_on_a_full_disk() {
    assert_node_serves_stops_and_fails(|| {
        File::options().write(true).open("/dev/full").unwrap().into()
    });
}

#[test]
fn a_node_ignores_a_blocked_standard_error() {
    let (_reader, writer) = full_pipe();
    assert_node_serves_stops_and_fails(|| writer.try_clone().unwrap().into());
}

#[test]
fn a_log_that_flows_again_says_that_lines_were_lost() {
    let (mut rig, (reader, writer)) = (running(1), full_pipe());
    // SAFETY: the descriptor is open. With this flag a write to the full pipe fails at once.
    unsafe { libc::fcntl(writer.as_raw_fd(), libc::F_SETFL, libc::O_NONBLOCK) };
    let mut node = restart_node(&mut rig, writer.into());
    fill(&rig);
    let mut lines = BufReader::new(reader).lines().map_while(Result::ok);
    let reading = std::thread::spawn(move || lines.any(|line| line.contains("were lost")));
    node.signal(Signal::TERM).unwrap();
    assert!(reading.join().unwrap());
}

#[test]
fn a_blocked_log_keeps_the_admins_actions() {
    let (mut rig, (reader, writer)) = (running(1), full_pipe());
    let mut node = restart_node(&mut rig, writer.into());
    fill(&rig);
    // Each of these is logged, and together they take more room than other lines have.
    let (mut admin, name) = (rig.wire(0), "x".repeat(4000));
    (0..600).for_each(|_| assert_eq!(admin.call(&format!("acl setuser shop ~{name}")), "OK"));
    assert_eq!(admin.call("acl setuser backdoor"), "OK");
    let mut lines = BufReader::new(reader).lines().map_while(Result::ok);
    let reading = std::thread::spawn(move || lines.any(|line| line.contains("SETUSER backdoor")));
    node.signal(Signal::TERM).unwrap();
    assert!(reading.join().unwrap());
}

#[test]
fn no_command_panics_when_its_reader_has_left() {
    let rig = running(1);
    let (node, folder) = (rig.address(0), tempfile::tempdir().unwrap());
    let config = rig.cluster.folder().config_path(0);
    for (line, expected) in [
        (format!("status --node {node}"), 0),
        (format!("status --json --node {node}"), 0),
        (format!("verify --node {node}"), 0),
        (format!("rebalance --dry-run --node {node}"), 0),
        (format!("node --check --config {}", config.display()), 0),
        // Enough for every kind of message to be seen, or the check fails for that.
        (format!("chaos record history --seconds 3 --rate 2000 --node {node}"), 0),
        ("chaos check history".into(), 0),
        ("init --dir new --hosts a.example,b.example,c.example".into(), 0),
        (COMPARE.into(), 0),
        ("node --config missing".into(), 1),
        ("chaos check missing".into(), 1),
    ] {
        let mut command = command(&line);
        command.current_dir(&folder).stdout(closed_pipe()).stderr(closed_pipe());
        assert_eq!(command.status().unwrap().code(), Some(expected), "{line} ({PANIC} is a panic)");
    }
}

/// They free what the TLS library's random generator uses, and a thread in a handshake then aborts.
#[test]
fn no_library_destructor_runs_beside_the_threads_of_a_command_or_a_node() {
    let (mut rig, folder) = (running(1), tempfile::tempdir().unwrap());
    let (address, trace) = (rig.address(0), folder.path().join("trace"));
    let start = |line: &str| {
        let mut command = command(line);
        command.current_dir(&folder).env("LD_DEBUG", "files").stdout(Stdio::null());
        command.env(braidstream_runtime::RUNTIME_DIR_VARIABLE, "run");
        command.stderr(File::create(&trace).unwrap());
        Process::spawn(command).unwrap()
    };
    let outcome = |mut process: Process| {
        (exit_code(&mut process), fs::read_to_string(&trace).unwrap().contains("calling fini"))
    };
    // This ends before any thread starts, and shows that the loader reports destructors.
    assert_eq!(outcome(start("--version")), (Some(0), true));
    assert_eq!(outcome(start(&format!("backup --to b --node {address}"))), (Some(0), false));
    assert_eq!(outcome(start("backup --to missing --check")), (Some(1), false));

    rig.cluster.kill(0).unwrap();
    let config = rig.cluster.folder().config_path(0);
    let mut node = start(&format!("node --config {}", config.display()));
    fill(&rig);
    node.signal(Signal::TERM).unwrap();
    assert_eq!(outcome(node), (Some(0), false));
}
