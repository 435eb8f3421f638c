//! SIGHUP, which operators send to have passwords and certificates read again.

use std::fs;
use std::io::Write;
use std::process::Command;

use braidstream_local::{Cluster, Signal};

use crate::rig::{PATIENCE, Site, contents, fill, node, wait_for};

#[test]
fn a_follower_goes_on_after_sighup() {
    let site = Site::new();
    let source = site.cluster(1, 4);
    let mut follower = site.spawn(&format!("backup --to b --follow {}", node(&source)));
    site.wait_for_backup("b");
    follower.signal(Signal::HUP).unwrap();
    fill(&source, "a");
    follower.signal(Signal::TERM).unwrap();
    assert!(wait_for(|| follower.try_wait().unwrap()).success());
    assert_eq!(site.restored("--from b"), contents(&source));
}

#[test]
fn a_node_that_is_still_reading_its_config_goes_on_after_sighup() {
    let site = Site::new();
    let mut cluster = Cluster::open(site.plan(1, 2)).unwrap();
    let (path, aside) = (cluster.folder().config_path(0), site.path("config"));
    fs::rename(&path, &aside).unwrap();
    assert!(Command::new("mkfifo").arg(&path).status().unwrap().success());
    cluster.start(0).unwrap();
    let mut pipe = fs::File::options().write(true).open(&path).unwrap();
    let pid = rustix::process::Pid::from_raw(cluster.pid(0).unwrap() as i32).unwrap();
    rustix::process::kill_process(pid, Signal::HUP).unwrap();
    fs::rename(&aside, &path).unwrap();
    pipe.write_all(&fs::read(&path).unwrap()).unwrap();
    drop(pipe);
    cluster.found().unwrap();
    cluster.wait_healthy(PATIENCE).unwrap();
}
