//! The commands in docs/embedding.md, as a reader would paste them.

use std::path::Path;
use std::process::Command;

use braidstream_local::PortBlock;
use braidstream_rig::stdout_of;

use crate::nodes::LEDGER;

const GUIDE: &str = include_str!("../../../../docs/embedding.md");

#[test]
#[ignore = "needs valkey-cli"]
fn the_guides_commands_give_what_it_says_in_valkey_cli() {
    let (folder, ports) = (braidstream_folders::in_memory(), PortBlock::find(3).unwrap());
    let hosts = [0, 1, 2].map(|offset| format!("localhost:{}", ports.base() + offset));
    let block = GUIDE.split("```").nth(1).unwrap();
    let lines = block.lines().skip(1).filter(|line| !line.starts_with("cargo "));
    let script = Vec::from_iter(lines).join("\n");
    let script = script.replace("localhost,localhost,localhost", &hosts.join(","));
    let script = script.replace("-p 7000", &format!("-p {}", ports.base()));
    let programs = Path::new(LEDGER).parent().unwrap().display();
    let setup = format!("PATH='{programs}':$PATH; trap 'kill -9 $(jobs -p); wait' EXIT");

    let mut shell = Command::new("bash");
    shell.args(["-c", &format!("{setup}\n{script}")]);
    shell.current_dir(&folder).env("BRAIDSTREAM_NODE", &hosts[0]);
    let output = stdout_of(&mut shell);
    assert!(output.contains("\n100\n30\nOVERDRAWN the account has too little"), "{output}");
}
