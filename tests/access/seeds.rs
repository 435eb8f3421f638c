//! Admin commands that are given several nodes.

use crate::site::{Site, assert_refused};

#[test]
fn admin_commands_go_on_to_the_next_address() {
    let mut site = Site::running(3);
    let nodes = [0, 1, 2].map(|id| site.cluster.client_address(id));
    let target = format!("--node {} --ca ca.pem --password-file admin-password", nodes.join(","));
    site.cluster.kill(0).unwrap();
    assert!(site.run(&format!("status {target}")).unwrap().contains("2 of 3 nodes up"));
    assert!(site.run(&format!("found {target}")).unwrap().contains("already exists"));
    site.cluster.kill_all().unwrap();
    for node in nodes {
        assert_refused(site.run(&format!("status {target}")), &format!("no answer from {node}"));
    }
}
