//! `mend` beside nodes that are down, or that start while it runs.

use std::io::{self, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::time::Duration;

use braidstream_rig::assert_says;

use super::{assert_unserved, key, with_the_seats_in_node_2s_log};

#[test]
fn no_key_is_given_up_if_another_copy_starts_loading_meanwhile() {
    let mut rig = with_the_seats_in_node_2s_log(&[]);
    // A full socket holds the command at its first line, after its first look at the nodes.
    let (mut output, reader) = UnixStream::pair().unwrap();
    output.set_nonblocking(true).unwrap();
    while output.write(b" ").is_ok() {}
    output.set_nonblocking(false).unwrap();
    let mut mend =
        rig.command("mend --accept-data-loss").stdout(OwnedFd::from(output)).spawn().unwrap();
    std::thread::sleep(Duration::from_secs(2));
    rig.cluster.kill(2).unwrap();
    // A node loads nothing at an address that is not recorded.
    rig.cluster.edit_config(2, |it| it.members[2].control.port += 100).unwrap();
    rig.cluster.start(2).unwrap();
    rig.wait_until(|it| it.node(2).is_some_and(|it| it.misplaced));
    let said = io::read_to_string(reader).unwrap();
    // If the kill met an election, that waits for node 2.
    assert!(
        said.contains("node 2 has not loaded") || said.contains("no active"),
        "{}",
        said.trim()
    );
    assert!(!mend.wait().unwrap().success());
    assert_unserved(&rig, &key(300));
}

#[test]
fn mend_fails_while_the_failed_actives_node_is_down() {
    let mut rig = with_the_seats_in_node_2s_log(&[]);
    rig.cluster.kill(0).unwrap();
    rig.wait_until(|it| it.raft_leader.is_some() && !it.map.is_alive(0));
    let refusal = braidstream_rig::outcome(rig.command_to(1, "mend")).unwrap_err();
    assert_says(&refusal, "no active to mend");
}
