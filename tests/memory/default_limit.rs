//! The default limit under a unit's `LimitAS` or `LimitDATA`. `crates/config` tests the cgroups.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use braidstream_local::{Cluster, Plan, Turn};

use crate::rig::{MIB, PATIENCE};
use crate::writer::{Request, Writer};

#[test]
fn a_node_under_a_resource_limit_refuses_writes_before_an_allocation_fails() {
    let _turn = Turn::shared();
    for flag in ["-v", "-d"] {
        let folder = tempfile::tempdir().unwrap();
        let (program, binary) = (folder.path().join("limited"), env!("CARGO_BIN_EXE_braidstream"));
        let script = format!("#!/bin/sh\nulimit {flag} 1048576\nexec '{binary}' \"$@\"\n");
        fs::write(&program, script).unwrap();
        fs::set_permissions(&program, fs::Permissions::from_mode(0o700)).unwrap();
        let plan = Plan::new(program, folder.path().join("cluster"));
        let mut cluster =
            Cluster::open(Plan { nodes: Some(1), partitions: Some(64), ..plan }).unwrap();
        cluster.edit_config(0, |config| config.memory_limit = None).unwrap();
        cluster.start_all().unwrap();
        let limit = cluster.wait_healthy(PATIENCE).unwrap().nodes[0].usage.memory_limit_bytes;
        assert!(limit * 13 / 10 + 512 * MIB <= 1024 * MIB, "{flag}: {} MiB", limit / MIB);

        let (mut writer, value) = (Writer::new(cluster.client_address(0)), "v".repeat(100_000));
        let batch = |round| {
            (0..50).map(|it| Request::set(&format!("{round}:{it}"), &value)).collect::<Vec<_>>()
        };
        assert!((0..200).any(|round| writer.send(&batch(round)) > 0));
        cluster.check_running().unwrap();
    }
}
