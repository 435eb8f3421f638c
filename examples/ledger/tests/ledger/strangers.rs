//! The seat store, started by mistake with a ledger node's config, and the other way round.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use braidstream_local::Process;

use crate::client::number;
use crate::site::{LEDGER, PATIENCE, Site, braidstream, succeed};

const REFUSAL: &str = r#"it runs the application "ledger", and this node runs "seats""#;

/// Returns once the seat store has said why it waits.
fn start_seats(site: &Site, id: u32) -> Process {
    let program = Path::new(LEDGER).with_file_name("braidstream");
    let process = Process::spawn(site.cluster.folder().node_command(&program, id).unwrap());
    wait_for_log(site, id, REFUSAL);
    process.unwrap()
}

#[track_caller]
fn wait_for_log(site: &Site, id: u32, words: &str) {
    let (started, path) = (Instant::now(), site.cluster.folder().log_path(id));
    while !fs::read_to_string(&path).unwrap().contains(words) {
        assert!(started.elapsed() < PATIENCE, "{}", site.cluster.log_tail(id));
        std::thread::sleep(Duration::from_millis(50));
    }
}

fn refusal(mut command: Command) -> String {
    let output = command.output().unwrap();
    assert!(!output.status.success(), "{output:?}");
    String::from_utf8(output.stderr).unwrap()
}

#[test]
fn a_seat_store_on_an_empty_disk_cannot_take_a_ledger_nodes_place() {
    let mut site = Site::start(3, 8);
    let books = Vec::from_iter((0..32).map(|book| format!("book{book}")));
    let deposit_everywhere = |site: &Site, total| {
        let mut client = site.client();
        for book in &books {
            let reply = client.call(&[b"DEPOSIT", book.as_bytes(), b"till", b"7"]);
            assert_eq!(reply.map(number), Some(total));
        }
    };
    deposit_everywhere(&site, 7);
    let incarnation =
        |site: &Site| site.cluster.admin().status().unwrap().map.member(2).unwrap().incarnation;
    let before = incarnation(&site);
    site.cluster.kill(2).unwrap();
    fs::remove_dir_all(site.cluster.data_dir(2)).unwrap();

    let seats = start_seats(&site, 2);
    wait_for_log(&site, 0, r#"it runs the application "seats""#);
    assert_eq!(incarnation(&site), before);
    drop(seats);

    fs::remove_dir_all(site.cluster.data_dir(2)).unwrap();
    site.cluster.start(2).unwrap();
    site.settle();
    deposit_everywhere(&site, 14);
}

#[test]
fn a_seat_store_is_not_added_to_a_ledger_cluster() {
    let mut site = Site::start(3, 8);
    let id = site.cluster.add_node().unwrap();
    succeed(braidstream(site.folder.path(), &format!("certs reissue {id} --dir .")));
    let ca = site.cluster.folder().node_dir(id).join("ca.pem");
    fs::copy(site.folder.path().join("ca.pem"), ca).unwrap();
    let _seats = start_seats(&site, id);
    let add = site.command(&format!("rebalance --add {}", site.cluster.client_address(id)));
    assert!(refusal(add).contains(r#"runs the application "seats""#));
    assert!(site.cluster.admin().status().unwrap().map.member(id).is_none());
}

#[test]
fn tail_refuses_a_ledger_cluster() {
    let site = Site::start(1, 4);
    let (mut command, log) = (site.command("tail"), site.folder.path().join("tail.log"));
    command.stderr(fs::File::create(&log).unwrap());
    let mut tail = Process::spawn(command).unwrap();
    braidstream_local::until("it ends", || tail.try_wait().unwrap().is_some());
    assert!(fs::read_to_string(log).unwrap().contains("runs ledger, and not the seat store"));
}

#[test]
fn a_seat_stores_folder_is_refused_before_the_ledger_writes_to_it() {
    let mut site = Site::start(1, 4);
    site.cluster.kill(0).unwrap();
    fs::remove_dir_all(site.cluster.data_dir(0)).unwrap();
    let mut seats = braidstream(site.folder.path(), "node --config node0/config.toml");
    seats.stderr(fs::File::create(site.cluster.folder().log_path(0)).unwrap());
    let seats = Process::spawn(seats).unwrap();
    wait_for_log(&site, 0, "loaded");
    drop(seats);

    let mut ledger = Command::new(LEDGER);
    ledger.args(["node", "--config"]).arg(site.cluster.folder().config_path(0));
    assert!(refusal(ledger).contains(r#"holds data of the application "seats""#));
    assert!(!site.state_dir(0).exists());
}

#[test]
fn another_nodes_folder_is_refused_before_the_ledger_opens_its_files() {
    let mut site = Site::start(2, 4);
    site.cluster.kill(0).unwrap();
    site.cluster.kill(1).unwrap();
    let (own, foreign) = (site.cluster.data_dir(0), site.cluster.data_dir(1));
    let aside = site.folder.path().join("aside");
    fs::rename(&own, &aside).unwrap();
    fs::rename(&foreign, &own).unwrap();
    let files = |site: &Site| {
        let paths = fs::read_dir(site.state_dir(0)).unwrap().map(|entry| entry.unwrap().path());
        Vec::from_iter(paths.map(|path| fs::read(path).unwrap()))
    };
    let before = files(&site);

    let mut ledger = Command::new(LEDGER);
    ledger.args(["node", "--config"]).arg(site.cluster.folder().config_path(0));
    assert!(refusal(ledger).contains("belongs to node 1"));
    assert!(!before.is_empty() && files(&site) == before, "the other node's files have changed");

    fs::rename(&own, &foreign).unwrap();
    fs::rename(&aside, &own).unwrap();
    site.cluster.start_all().unwrap();
    site.settle();
}
