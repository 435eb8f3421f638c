//! A cluster as `braidstream init` writes it, with a password and TLS on every port.

use std::process::Command;

use braidstream_local::{Cluster, Plan, PortBlock};

const BINARY: &str = env!("CARGO_BIN_EXE_braidstream");

#[test]
fn a_cluster_with_tls_on_every_port_takes_back_a_killed_node_and_refuses_strangers() {
    let folder = tempfile::tempdir().unwrap();
    let succeeds = |line: &str| {
        let mut command = Command::new(BINARY);
        command.current_dir(folder.path()).args(line.split(' ')).status().unwrap().success()
    };
    let ports = PortBlock::find(100).unwrap();
    let hosts = [50, 51, 52].map(|offset| format!("localhost:{}", ports.base() + offset));
    assert!(succeeds(&format!(
        "init --dir . --partitions 16 --client-tls --hosts {}",
        hosts.join(",")
    )));
    let mut cluster = Cluster::open(Plan::new(BINARY, folder.path())).unwrap();
    let node = format!("--node 127.0.0.1:{}", ports.base() + 50);
    let target = format!("{node} --ca ca.pem --password-file password");

    cluster.start_all().unwrap();
    assert!(succeeds(&format!("status {target} --wait-healthy 60")));
    cluster.kill(1).unwrap();
    cluster.start(1).unwrap();
    assert!(succeeds(&format!("status {target} --wait-healthy 60")));
    assert!(succeeds(&format!("verify {target}")));

    assert!(!succeeds(&format!("status {node} --ca ca.pem")));
    assert!(!succeeds(&format!("status {node} --password-file password")));
}
