//! The default limit under a unit's `LimitAS` or `LimitDATA`. `crates/config` tests the cgroups.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use braidstream_local::Turn;
use braidstream_rig::{Setup, program, within};

use crate::limits::{MIB, TIMEOUT};
use crate::writer::{Request, Writer};

#[test]
fn a_node_under_a_resource_limit_takes_more_data_than_that_and_no_allocation_fails() {
    let _turn = Turn::shared();
    for flag in ["-v", "-d"] {
        let folder = tempfile::tempdir().unwrap();
        let (wrapper, binary) = (folder.path().join("limited"), program());
        let script =
            format!("#!/bin/sh\nulimit {flag} 1048576\nexec '{}' \"$@\"\n", binary.display());
        fs::write(&wrapper, script).unwrap();
        fs::set_permissions(&wrapper, fs::Permissions::from_mode(0o700)).unwrap();
        let setup = Setup::nodes(1).partitions(64).node_program(wrapper).timeout(TIMEOUT);
        let mut rig = setup.edit(|config| config.memory_limit = None).start();
        let limit = rig.node_status(0).usage.memory_limit_bytes;
        assert!(limit * 13 / 10 + 512 * MIB <= 1024 * MIB, "{flag}: {} MiB", limit / MIB);

        let (mut writer, value) = (Writer::new(rig.address(0)), "v".repeat(100_000));
        let batch = |prefix: String| {
            (0..50).map(|it| Request::set(&format!("{prefix}:{it}"), &value)).collect::<Vec<_>>()
        };
        // The data goes on past what the process may have.
        for round in 0..200 {
            within(TIMEOUT, "there is room", || {
                writer.send(&batch(rig.key(1 + round % 63, round))) == 0
            });
        }
        rig.cluster.check_running().unwrap();
    }
}
