//! Short runs of `braidstream chaos`, small enough for two cores.

use std::process::Command;

use braidstream_local::Turn;

/// Returns what it printed.
fn pass(faults: usize, kinds: &str) -> String {
    let (_turn, folder) = (Turn::shared(), tempfile::tempdir().unwrap());
    let mut chaos = Command::new(env!("CARGO_BIN_EXE_braidstream"));
    chaos.args("chaos --nodes 4 --partitions 64 --rate 4000 --seed 1".split(' '));
    chaos.args(["--faults", &faults.to_string(), "--kinds", kinds]);
    let output = chaos.arg("--dir").arg(folder.path()).output().unwrap();
    let text = String::from_utf8([output.stderr, output.stdout].concat()).unwrap();
    assert!(output.status.success(), "{text}");
    assert!(text.contains("64 partitions with equal copies"), "{text}");
    assert!(text.contains("passed: no violation"), "{text}");
    text
}

#[test]
fn a_few_faults_under_load_break_no_promise() {
    pass(8, "stall-one-then-kill,pause-leader,cut-one-way,power-loss-all,empty-disk,failed-sync");
}

#[test]
fn wrong_clocks_and_changes_of_members_break_no_promise() {
    let text = pass(6, "clock-forward,clock-back,clock-restart,replace-node");
    for kind in ["clock-forward", "clock-back", "clock-restart", "remove-node"] {
        assert!(text.contains(kind), "{text}");
    }
}

#[test]
fn impostors_go_unnoticed() {
    let text = pass(2, "impostor-some,blank-founders");
    assert!(text.contains("impostor-some") && text.contains("blank-founders"), "{text}");
}
