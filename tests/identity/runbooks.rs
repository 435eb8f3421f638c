//! Follows the runbooks of docs/recovery.md, on a cluster that `init` wrote, with passwords and
//! TLS. The commands are taken from the page. The tests do the steps that it gives only in words.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::process::Command;

use braidstream_config::{Address, Config, Listen};
use braidstream_local::{Folder, PortBlock, Process};
use braidstream_rig::{PATIENCE, eventually, program};
use braidstream_runtime::admin::{Admin, NodeStatus};
use braidstream_seats::resp::OwnedReply;
use tempfile::TempDir;

use crate::operator::Nodes;

const MANUAL: &str = include_str!("../../docs/recovery.md");
/// The page's hosts, such as `db0.example`, get loopback addresses.
const HOST_NAMES: [&str; 3] = ["db", "new", "test"];

fn ip_of(name: &str, number: u32) -> String {
    format!("127.0.{}.{}", HOST_NAMES.iter().position(|it| *it == name).unwrap() + 1, number + 1)
}

/// The commands under a heading, with the number of the step that has them.
fn commands_under(heading: &str) -> VecDeque<(u32, String)> {
    let (_, section) = MANUAL.split_once(&format!("\n### {heading}\n")).unwrap();
    let mut lines = section.lines().take_while(|line| !line.starts_with('#'));
    let (mut steps, mut step) = (VecDeque::new(), 0);
    while let Some(line) = lines.next() {
        step = line.split_once(". ").and_then(|(number, _)| number.parse().ok()).unwrap_or(step);
        if line.trim() == "```sh" {
            let block = lines.by_ref().map(str::trim).take_while(|line| *line != "```");
            steps.push_back((step, Vec::from_iter(block).join("\n")));
        }
    }
    steps
}

/// An operator's shell, and the nodes' processes.
struct Runbook {
    steps: VecDeque<(u32, String)>,
    /// The `export` lines so far.
    exports: String,
    /// As `status` last showed it.
    lineage: String,
    nodes: BTreeMap<(&'static str, u32), Process>,
    folder: TempDir,
    ports: PortBlock,
}

impl Runbook {
    /// Deploys a cluster, sells a seat, and backs it up.
    fn start(heading: &str, nodes: u32) -> Self {
        let mut this = Self {
            steps: commands_under(heading),
            exports: String::new(),
            lineage: String::new(),
            nodes: BTreeMap::new(),
            folder: braidstream_folders::in_memory(),
            ports: PortBlock::find(1).unwrap(),
        };
        let hosts = Vec::from_iter((0..nodes).map(|id| format!("db{id}.example:7000"))).join(",");
        this.shell(&format!(
            "braidstream init --dir cluster --hosts {hosts} --partitions 16 --client-tls\n\
             export BRAIDSTREAM_NODE={hosts}\n\
             export BRAIDSTREAM_PASSWORD_FILE=cluster/admin-password BRAIDSTREAM_CA=cluster/ca.pem"
        ));
        this.start_nodes("cluster", 0..nodes);
        this.shell("braidstream found\nbraidstream status --wait-healthy 60");
        assert_eq!(this.call("cluster", &["SET", "seat", "ada"]).as_str(), Some("OK"));
        this.shell("braidstream verify");
        this.shell("braidstream backup --to /backups/seats --link-tls cluster/observer");
        this.lineage.clear();
        this
    }

    /// Runs the page's next commands, which must be those of this step.
    #[track_caller]
    fn step(&mut self, number: u32) {
        let (step, commands) = self.steps.pop_front().unwrap();
        assert_eq!(step, number, "the page has changed");
        // Here `cluster` also has the nodes' data, and `cp` fails if a file is renamed under it.
        let is_copying = commands.contains("cp -r cluster ");
        self.nodes.values_mut().filter(|_| is_copying).for_each(|node| node.pause().unwrap());
        self.shell(&commands);
        for node in self.nodes.values_mut().filter(|_| is_copying) {
            node.signal(braidstream_local::Signal::CONT).unwrap();
        }
    }

    #[track_caller]
    fn shell(&mut self, commands: &str) {
        let mut script = commands.replace(":7000", &format!(":{}", self.ports.base()));
        for (name, number) in HOST_NAMES.iter().flat_map(|name| (0..10).map(move |it| (name, it))) {
            script = script.replace(&format!("{name}{number}.example"), &ip_of(name, number));
        }
        let script = script.replace("7f3a", &self.lineage).replace("/backups/seats", "backup");
        let script = script.replace("--wait-healthy 600", "--wait-healthy 60");
        let preamble = format!(
            "braidstream() {{ echo yes | '{}' \"$@\"; }}\n{}",
            program().display(),
            self.exports
        );
        let mut shell = Command::new("sh");
        shell.args(["-ec", &format!("{preamble}{script}")]).current_dir(&self.folder);
        let output = shell.output().unwrap();
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(output.status.success(), "{script}\n{said}");
        let exports = script.lines().filter(|line| line.starts_with("export"));
        self.exports.extend(exports.map(|line| format!("{line}\n")));
        if let Some((_, lineage)) = said.lines().next().and_then(|it| it.split_once(", lineage ")) {
            self.lineage = lineage[..4].into();
        }
    }

    fn files(&self, dir: &str) -> Folder {
        Folder(self.folder.path().join(dir))
    }

    fn admin(&self, dir: &str) -> Admin {
        let [password, ca] = ["password", "ca.pem"].map(|it| self.files(dir).0.join(it));
        Admin::new([]).with_password_file(Some(&password)).unwrap().with_ca(Some(&ca)).unwrap()
    }

    /// Returns once they answer.
    fn start_nodes(&mut self, dir: &'static str, nodes: impl Nodes) {
        let files = self.files(dir);
        for id in nodes {
            let command = files.node_command(&program(), id).unwrap();
            self.nodes.insert((dir, id), Process::spawn(command).unwrap());
            let address = files.configs().unwrap()[&id].me().client.to_string();
            let ask = || self.admin(dir).node_status(&address, false).ok();
            eventually("the node answers", ask);
        }
    }

    fn stop_nodes(&mut self, dir: &'static str, nodes: impl Nodes) {
        for id in nodes {
            let mut node = self.nodes.remove(&(dir, id)).unwrap();
            node.signal(braidstream_local::Signal::TERM).unwrap();
            eventually("the node stops", || node.try_wait().unwrap());
        }
    }

    /// Puts a node's new host in every config.
    fn change_host(&self, dir: &str, id: u32, ip: &str) {
        let files = self.files(dir);
        for mut config in files.configs().unwrap().into_values() {
            let member = &mut config.members[id as usize];
            for address in [&mut member.client, &mut member.link, &mut member.control] {
                *address = Address::new(ip, address.port);
            }
            if config.node_id == id {
                let http =
                    config.listen.http.map(|it| SocketAddr::new(ip.parse().unwrap(), it.port()));
                config.listen = Listen { http, ..Listen::default() };
            }
            files.save(&config).unwrap();
        }
    }

    /// The reply of whichever running node serves the key.
    fn call(&self, dir: &str, request: &[&str]) -> OwnedReply {
        let configs = self.files(dir).configs().unwrap();
        eventually("a node serves it", || {
            configs.values().find_map(|config| {
                let address = config.me().client.to_string();
                let client = braidstream_seats::bulk::connect(&self.admin(dir), &address, PATIENCE);
                client.ok()?.call(request).ok().filter(|it| !matches!(it, OwnedReply::Error(_)))
            })
        })
    }

    /// Every command of the page has run, and the seat is still sold.
    fn finish(mut self) {
        assert_eq!(self.steps, []);
        assert_eq!(self.call("cluster", &["GET", "seat"]).as_str(), Some("ada"));
        self.shell("braidstream status --wait-healthy 60\nbraidstream verify");
    }
}

#[test]
fn move_a_node() {
    let mut book = Runbook::start("Move a node", 3);
    book.stop_nodes("cluster", [2]);
    book.step(2);
    book.change_host("cluster", 2, &ip_of("db", 9));
    book.step(4);
    book.start_nodes("cluster", [2]);
    book.step(6);
    book.finish();
}

#[test]
fn move_a_whole_cluster() {
    let mut book = Runbook::start("Move a whole cluster", 3);
    book.step(1);
    book.step(2);
    book.stop_nodes("cluster", 0..3);
    (0..3).for_each(|id| book.change_host("cluster", id, &ip_of("new", id)));
    book.step(4);
    book.start_nodes("cluster", 0..3);
    book.step(6);
    book.step(7);
    book.finish();
}

#[test]
fn run_a_drill() {
    let mut book = Runbook::start("Run a drill", 3);
    let exports = book.exports.clone();
    // Here the nodes run in `cluster`, so this copies their data too.
    book.step(1);
    (0..3).for_each(|id| book.change_host("drill", id, &ip_of("test", id)));
    book.step(3);
    book.start_nodes("drill", 0..3);
    book.step(5);
    assert_eq!(book.call("drill", &["SET", "seat", "nobody", "GET"]).as_str(), Some("ada"));
    book.stop_nodes("drill", 0..3);
    book.exports = exports;
    book.finish();
}

#[test]
fn losing_a_site() {
    let mut book = Runbook::start("Losing a site", 5);
    book.nodes.values_mut().take(3).for_each(|node| node.pause().unwrap());
    book.nodes.retain(|(_, id), _| *id >= 3);
    (3..=6).for_each(|number| book.step(number));
    book.start_nodes("cluster", [5]);
    (7..=8).for_each(|number| book.step(number));
    book.finish();
}

/// Moves a cluster, replaces its CA twice, and starts the old hosts.
fn with_old_hosts_under_a_former_ca(has_old_key: bool) -> Runbook {
    let mut book = Runbook::start("Move a whole cluster", 3);
    book.step(1);
    book.stop_nodes("cluster", 0..3);
    book.shell("cp -r cluster old");
    (0..3).for_each(|id| book.change_host("cluster", id, &ip_of("new", id)));
    let mut steps = ["new-ca", "reissue", "drop-old-ca"].repeat(2);
    if !has_old_key {
        book.shell("rm cluster/ca.key");
        steps[0] = "new-ca --old-machines-are-wiped";
    }
    for step in steps {
        book.shell(&format!("braidstream certs {step} --dir cluster"));
    }
    book.start_nodes("cluster", 0..3);
    book.steps.retain(|(step, _)| *step == 6);
    book.step(6);

    book.start_nodes("old", 0..3);
    book
}

fn old_hosts(book: &Runbook) -> Option<Vec<NodeStatus>> {
    let ask = |it: &Config| book.admin("old").node_status(&it.me().client.to_string(), false).ok();
    book.files("old").configs().unwrap().values().map(ask).collect()
}

#[test]
fn old_hosts_are_fenced_after_the_ca_has_been_replaced_twice() {
    let book = with_old_hosts_under_a_former_ca(true);
    eventually("they are fenced", || old_hosts(&book).filter(|all| all.iter().all(|it| it.fenced)));
    book.finish();
}

#[test]
fn the_ca_is_replaced_without_its_key_only_on_the_operators_word() {
    let mut book = Runbook::start("Move a node", 3);
    book.shell("rm cluster/ca.key && cp cluster/ca.pem before.pem");
    book.shell("braidstream certs new-ca --dir cluster 2>&1 | grep 'add --old-machines-are-wiped'");
    book.shell("cmp cluster/ca.pem before.pem && test ! -e cluster/ca.key");
}

/// The operator's word is false, and to the old hosts the cluster is a stranger:
/// journal/old-machines.md. Version 0.6.0 leaves the same files even with the key.
#[test]
#[should_panic(expected = "known limit:")]
fn old_hosts_are_fenced_after_the_ca_has_been_replaced_without_its_key() {
    let book = with_old_hosts_under_a_former_ca(false);
    let has_settled = |it: &NodeStatus| it.fenced || it.incarnation != 0;
    eventually("they serve or are fenced", || {
        old_hosts(&book).filter(|all| all.iter().all(has_settled))
    });
    // Time for several calls from the new hosts.
    std::thread::sleep(std::time::Duration::from_secs(2));
    let are_fenced = eventually("they answer", || old_hosts(&book)).iter().all(|it| it.fenced);
    assert!(are_fenced, "known limit: they trust no caller, and serve their old data");
}

/// All the founders of a cluster that has sold a seat run with empty data folders.
fn with_emptied_founders() -> Runbook {
    let mut book = Runbook::start("Move a node", 3);
    book.stop_nodes("cluster", 0..3);
    book.shell("rm -r cluster/node*/data");
    book.start_nodes("cluster", 0..3);
    book
}

#[test]
fn emptied_founders_are_founded_again_only_on_purpose() {
    let mut book = with_emptied_founders();
    book.shell("braidstream found 2>&1 | grep 'there is no cluster/founding-token'");
    book.shell("braidstream found --again | grep 'founded the cluster'");
    assert_eq!(book.call("cluster", &["SET", "seat", "bob", "NX"]).as_str(), Some("OK"));
}
