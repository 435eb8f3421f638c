//! What `move` and `recover` refuse. A refusal changes nothing.

use std::io::{BufRead, BufReader, Write};
use std::process::{Command, Stdio};

use braidstream_rig::{PATIENCE, program};

use crate::site::Site;

#[test]
fn a_live_cluster_is_neither_recovered_nor_moved_by_mistake() {
    let mut site = Site::running(3, 0);
    site.await_complete_map();
    let (lineage, before) = (site.lineage_of(0), site.settle().map_version);
    site.refuses(&format!("{} --yes", site.replace_line(0..3)), "has a Raft leader");
    let free = format!("127.0.0.1:{}", site.base_port() + 100);
    let (via, taken) = (site.client_address(0), site.client_address(1));
    site.refuses(&format!("move 2 --to {free} --node {via}"), "stop it first");
    site.refuses(&format!("move 9 --to {free} --node {via}"), "node 9");
    assert_eq!((site.lineage_of(0), site.settle().map_version), (lineage, before));

    site.kill(2).unwrap();
    let (succeeded, said) = site.attempt(0, &format!("move 2 --to {taken}"));
    assert!(!succeeded && said.contains("node 1"), "{said}");
    site.start(2).unwrap();
    site.settle();
}

#[test]
fn recover_needs_an_intent_that_fits_the_nodes() {
    let mut site = Site::running(3, 0);
    let lineage = site.lineage_of(0);
    site.power_off_all().unwrap();
    site.start_each(0..2);
    let line =
        |intent: &str| site.recover_line(&format!("{intent} --yes --accept-data-loss"), 0..2);
    for intent in ["", &format!("--copy --replace {lineage}"), "--replace 7f", "--replace seats"] {
        let (succeeded, said) = site.attempt_line(&line(intent));
        assert!(!succeeded && said.contains("--replace"), "{said}");
    }
    let other = if lineage.starts_with('0') { "1111222233334444" } else { "0000222233334444" };
    site.refuses(&line(&format!("--replace {other}")), &lineage);
    site.refuses(&line(&format!("--replace {}", &other[..4])), &lineage);
    site.refuses(&line("--copy"), "a copy needs addresses of its own");
    let replace = line(&format!("--replace {lineage}"));
    site.refuses(&format!("{replace},{}", site.client_address(2)), "no answer from");
    site.refuses(&format!("{replace},{}", site.client_address(1)), "run as node 1");
    site.refuses(
        &format!("{} --yes --accept-data-loss", site.replace_line([0])),
        "leave out node 1",
    );

    site.start(2).unwrap();
    site.settle();
    assert_eq!(site.lineage_of(0), lineage);
}

#[test]
fn a_copy_cannot_replace_an_original_that_answers() {
    let mut live = Site::running(3, 0);
    let mut copy = live.copy();
    copy.start_all().unwrap();
    copy.refuses(&format!("{} --yes", copy.replace_line(0..3)), &live.client_address(0));
    live.settle();
    live.await_seats(0);
}

/// Runs `meanwhile` once the command has printed its plan, and then types `answer`.
fn answer_prompt(line: &str, meanwhile: impl FnOnce(), answer: &str) -> (bool, String) {
    let mut command = Command::new(program());
    command.args(line.split(' ')).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut running = command.stderr(Stdio::piped()).spawn().unwrap();
    let mut errors = BufReader::new(running.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(errors.any(|line| line.contains("Type yes")), "it did not ask");
    meanwhile();
    running.stdin.take().unwrap().write_all(answer.as_bytes()).unwrap();
    let said = errors.collect();
    (running.wait_with_output().unwrap().status.success(), said)
}

#[test]
fn recover_does_only_what_was_confirmed() {
    let mut site = Site::running(5, 0);
    site.run(0, "verify");
    (2..5).for_each(|node| site.pause(node).unwrap());
    (2..5).for_each(|node| site.kill(node).unwrap());
    let (lineage, line) = (site.lineage_of(0), site.replace_line(0..2) + " --accept-data-loss");
    for answer in ["", "no\n", "\n"] {
        let (succeeded, said) = answer_prompt(&line, || {}, answer);
        assert!(!succeeded && said.contains("nothing was changed"), "{said}");
    }
    // A node that dies while the operator reads the plan is not left out unlisted.
    let (succeeded, said) = answer_prompt(&line, || site.kill(1).unwrap(), "yes\n");
    assert!(!succeeded && said.contains("nothing was changed"), "{said}");
    assert_eq!(site.lineage_of(0), lineage);

    site.recover_survivors([0]);
    site.wait_until(PATIENCE, |it| it.without_active == 0).unwrap();
}
