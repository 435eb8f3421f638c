//! The steps of docs/operations.md for replacing every secret, under load.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::{fs, thread};

use braidstream_config::{Passwords, Secret};
use braidstream_net::{Transport, certificates};
use tempfile::TempDir;

use crate::peers::{OBSERVER, opens_link};
use crate::site::{
    Client, PATIENCE, RELOAD_TIME, Site, braidstream, connect, replace, say, within,
};

const NODES: u32 = 3;
const APPLICATIONS: usize = 4;
/// An application starts afresh this often, from the files that it has then.
const WRITES_PER_START: usize = 20;

/// Counts on keys of its own, and retries nothing but a redirection.
struct Application<'a> {
    seed: String,
    folder: PathBuf,
    writes: &'a AtomicU64,
    counts: HashMap<String, u64>,
}

impl Application<'_> {
    fn run_once(&mut self, name: usize) {
        let mut connections = HashMap::new();
        for index in 0..WRITES_PER_START {
            let (key, mut address) = (format!("count:{name}:{index}"), self.seed.clone());
            let reply = loop {
                let client = connections.entry(address).or_insert_with_key(|it| self.log_in(it));
                let reply = say(client, &format!("INCR {key}"));
                let Some(moved) = reply.strip_prefix("-MOVED ") else { break reply };
                address = moved.split(' ').nth(1).unwrap().to_owned();
            };
            let count = self.counts.entry(key).or_default();
            *count += 1;
            assert_eq!(reply, count.to_string());
            self.writes.fetch_add(1, Relaxed);
        }
    }

    fn log_in(&self, address: &str) -> Client {
        let mut client = connect(address, &self.folder.join("ca.pem")).unwrap();
        let password = fs::read_to_string(self.folder.join("password")).unwrap();
        client.authenticate(None, password.trim()).unwrap();
        client
    }
}

/// Has the folder of `init` on a machine of their own, and copies files from it to the hosts.
struct Operator<'a> {
    site: &'a mut Site,
    desk: TempDir,
    writes: &'a AtomicU64,
}

impl Operator<'_> {
    fn replace_passwords(&mut self) {
        let old = ["password", "admin-password"].map(|name| self.site.read(name));
        let list = |passwords: &[&str]| {
            Some(Passwords(passwords.iter().map(|it| Secret(it.to_string())).collect()))
        };
        self.site.edit_configs(|config| {
            config.password = list(&["new", &old[0]]);
            config.admin_password = list(&["new-admin", &old[1]]);
        });
        self.wait_for_all(|site, id| {
            site.log_in(id, "new").is_ok() && site.log_in(id, "new-admin").is_ok()
        });
        self.site.admin("admin-password", "rebalance --cancel").unwrap();

        self.site.write("password", "new");
        self.site.write("admin-password", "new-admin");
        self.let_clients_work();

        self.site.edit_configs(|config| {
            (config.password, config.admin_password) = (list(&["new"]), list(&["new-admin"]));
        });
        self.wait_for_all(|site, id| old.iter().all(|password| site.log_in(id, password).is_err()));
        self.site.admin("admin-password", "rebalance --cancel").unwrap();
    }

    fn reissue(&mut self) {
        self.certs("reissue", &["node.pem", "node.key"]);
        self.wait_for_all(|site, id| {
            let mut client = site.connect(id);
            say(&mut client, "PING");
            let in_file = certificates(&site.files(&format!("node{id}")).cert).unwrap();
            client.stream().conn.peer_certificates() == Some(&in_file)
        });
    }

    fn change_trust(&mut self, action: &str, trusted: usize) {
        self.certs(action, &["ca.pem"]);
        replace(&self.site.path("ca.pem"), &fs::read(self.desk.path().join("ca.pem")).unwrap());
        assert_eq!(certificates(&self.site.path("ca.pem")).unwrap().len(), trusted);
        self.wait_for_all(|site, id| {
            let status = site.cluster.admin().node_status(&site.cluster.client_address(id), false);
            status.unwrap().credentials.trusted_cas == trusted
        });
    }

    fn certs(&self, action: &str, files: &[&str]) {
        braidstream(self.desk.path(), &format!("certs {action} --dir .")).unwrap();
        for folder in (0..NODES).map(|id| format!("node{id}")).chain(["observer".into()]) {
            for file in files.iter().map(|file| format!("{folder}/{file}")) {
                fs::copy(self.desk.path().join(&file), self.site.path(&file)).unwrap();
            }
        }
    }

    fn wait_for_all(&self, is_done: impl Fn(&Site, u32) -> bool) {
        within(RELOAD_TIME, "all nodes have reloaded", || {
            (0..NODES).all(|id| is_done(self.site, id))
        });
        let status = || self.site.admin("password", "status").unwrap();
        within(RELOAD_TIME, "status has no warning", || !status().contains("warning"));
        self.let_clients_work();
    }

    fn let_clients_work(&self) {
        let goal = self.writes.load(Relaxed) + (10 * APPLICATIONS * WRITES_PER_START) as u64;
        within(PATIENCE, "the applications have written more", || self.writes.load(Relaxed) > goal);
    }
}

/// Also when the operator's thread panics.
struct SetOnDrop<'a>(&'a AtomicBool);

impl Drop for SetOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

#[test]
fn both_passwords_every_certificate_and_the_ca_are_replaced_with_no_client_error() {
    let (mut site, desk) = (Site::new(NODES as u16), tempfile::tempdir().unwrap());
    let mut copy = std::process::Command::new("cp");
    assert!(copy.arg("-r").arg(site.path(".")).arg(desk.path()).status().unwrap().success());
    let old_observer = Transport::mutual_tls(&site.files("observer")).unwrap();
    site.start();
    let _tail = site.tail("observer");
    let (writes, is_done) = (AtomicU64::new(0), AtomicBool::new(false));

    thread::scope(|scope| {
        let _stop = SetOnDrop(&is_done);
        for name in 0..APPLICATIONS {
            let (seed, folder) = (site.cluster.client_address(0), site.path("."));
            let mut application =
                Application { seed, folder, writes: &writes, counts: HashMap::new() };
            let is_done = &is_done;
            scope.spawn(move || {
                while !is_done.load(Relaxed) {
                    application.run_once(name)
                }
            });
        }
        let mut operator = Operator { site: &mut site, desk, writes: &writes };
        operator.replace_passwords();
        operator.reissue();
        operator.change_trust("new-ca", 2);
        let early = braidstream(operator.desk.path(), "certs drop-old-ca --dir .");
        assert!(early.unwrap_err().contains("still from an old CA"));
        operator.reissue();
        operator.change_trust("drop-old-ca", 1);
    });
    println!("{} writes, and no error", writes.load(Relaxed));

    assert!(!opens_link(&site, &old_observer, OBSERVER));
    // Only new connections show what the others, and `tail`, have loaded.
    for id in 0..NODES {
        site.cluster.stop(id, PATIENCE).unwrap();
        site.start();
    }
    site.set("after-the-restarts");
    site.wait_for_change("after-the-restarts");
    site.admin("password", "verify").unwrap();
}
