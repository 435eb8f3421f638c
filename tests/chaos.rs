//! A short run of `braidstream chaos`, small enough for two cores.

use std::process::Command;

#[test]
fn a_few_faults_under_load_break_no_promise() {
    let folder = tempfile::tempdir().unwrap();
    let kinds =
        "stall-one-then-kill,pause-leader,cut-one-way,power-loss-all,empty-disk,failed-sync";
    let mut chaos = Command::new(env!("CARGO_BIN_EXE_braidstream"));
    chaos.args("chaos --nodes 4 --partitions 64 --rate 4000 --seed 1 --faults 8".split(' '));
    let output = chaos.args(["--kinds", kinds, "--dir"]).arg(folder.path()).output().unwrap();
    let text = String::from_utf8([output.stderr, output.stdout].concat()).unwrap();
    assert!(output.status.success(), "{text}");
    assert!(text.contains("64 partitions with equal copies"), "{text}");
    assert!(text.contains("passed: no violation"), "{text}");
}
