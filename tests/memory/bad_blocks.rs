//! Bad blocks that no sound copy can replace (rule D5).

mod absent_nodes;

use std::fs;
use std::path::PathBuf;

use braidstream_cluster::WaitReason::CopiesLost;
use braidstream_config::ByteSize;
use braidstream_rig::{Rig, assert_says, show, within};
use braidstream_runtime::admin::{DataBlock, KeyRange};
use braidstream_seats::resp::Value;

use crate::limits::{MIB, TIMEOUT, limited};
use crate::writer::{Request, send_each};

const LIMIT: u64 = 8 * MIB;
const SEATS: u64 = 600;
/// A block ends once it has 4 KiB.
const SEATS_IN_A_BLOCK: usize = 5;
const BLOCKS: [&str; 3] = ["block:a", "block:b", "block:c"];
const FIELDS: u64 = 30;

fn key(seat: u64) -> String {
    format!("seat:{seat:03}")
}

fn value(name: &str) -> String {
    format!("<{name}>").repeat(1_000 / (name.len() + 2) + 1)
}

/// It is too large for one admin request.
fn plan() -> String {
    value("plan") + &"p".repeat(2 * MIB as usize)
}

fn write(rig: &Rig, words: &[&str]) {
    assert!(!matches!(rig.ask_until_served(words), Value::Error(_)));
}

fn start(nodes: u32) -> Rig {
    let mut rig = limited(nodes, 1, LIMIT).open();
    rig.edit_configs(|config| config.data_limit = None);
    rig.start_all();
    rig
}

fn sell_seats(rig: &Rig) {
    let sale = |seat| Some(Request::set(&key(seat), &value(&key(seat))));
    within(TIMEOUT, "the seats are sold", || send_each(rig, SEATS, sale) == 0);
}

/// Leaves seats and hashes in these nodes' runs.
fn sell(rig: &Rig, nodes: &[u32]) {
    write(rig, &["SET", "note", "ada"]);
    sell_seats(rig);
    for (block, field) in BLOCKS.iter().flat_map(|it| (0..FIELDS).map(move |field| (it, field))) {
        write(rig, &["HSET", block, &format!("{field:02}"), &value(&format!("{block}/{field}"))]);
    }
    write(rig, &["SET", "plan", &plan()]);
    push_into_runs(rig, nodes);
}

/// Writes enough to push all earlier changes out of these nodes' logs.
fn push_into_runs(rig: &Rig, nodes: &[u32]) {
    let (chart, mut charts) = ("v".repeat(MIB as usize / 4), 0);
    within(TIMEOUT, "the sales are in runs", || {
        charts += 1;
        write(rig, &["SET", &format!("chart:{charts}"), &chart]);
        charts >= 40 && nodes.iter().all(|&node| rig.node_status(node).usage.runs > 0)
    });
}

fn stop_all(rig: &mut Rig, nodes: &[u32]) {
    nodes.iter().for_each(|&node| rig.cluster.kill(node).unwrap());
    rig.disconnect();
    rig.edit_configs(|config| config.memory_limit = Some(ByteSize::b(8 * LIMIT)));
}

fn spoil(rig: &Rig, node: u32, name: &str) {
    crate::on_disk::spoil_text(rig, node, &value(name));
}

fn start_until_failed(rig: &mut Rig, nodes: &[u32], failed: usize) {
    nodes.iter().for_each(|&node| rig.cluster.start(node).unwrap());
    rig.wait_until(|status| {
        status.nodes.iter().filter(|it| !it.failed_copies.is_empty()).count() == failed
            && status.problems.concat().contains("braidstream mend")
    });
}

/// Returns where node 1's folder now is.
fn start_without_disk_1(rig: &mut Rig) -> PathBuf {
    let old_disk = rig.cluster.data_dir(1).with_extension("old");
    fs::rename(rig.cluster.data_dir(1), &old_disk).unwrap();
    start_until_failed(rig, &[0, 1, 2], 1);
    old_disk
}

/// The seats and the hashes that are gone. Any other must be whole.
fn lost(rig: &Rig) -> (Vec<u64>, Vec<&'static str>) {
    let is_seat_lost = |&seat: &u64| match rig.ask_until_served(&["GET", &key(seat)]) {
        Value::Null => true,
        reply => {
            assert_eq!(show(&reply), value(&key(seat)));
            false
        }
    };
    let is_block_lost = |block: &&str| {
        let fields = show(&rig.ask_until_served(&["HVALS", block]));
        let found = (0..FIELDS).filter(|it| fields.contains(&value(&format!("{block}/{it}"))));
        let is_lost = rig.ask_until_served(&["EXISTS", block]) == Value::Integer(0);
        assert_eq!(found.count() as u64, if is_lost { 0 } else { FIELDS });
        is_lost
    };
    ((0..SEATS).filter(is_seat_lost).collect(), BLOCKS.into_iter().filter(is_block_lost).collect())
}

/// Nodes 0 and 1 have the sales, and then `last` in their logs. Node 2 has none. All are stopped.
fn sold_without_node_2(last: &[&[&str]]) -> Rig {
    let mut rig = start(3);
    rig.verify();
    rig.cluster.kill(2).unwrap();
    rig.disconnect();
    sell(&rig, &[0, 1]);
    last.iter().for_each(|words| write(&rig, words));
    stop_all(&mut rig, &[0, 1]);
    rig
}

fn assert_unserved(rig: &Rig, key: &str) {
    let reply = rig.ask(0, &["EXISTS", key]);
    assert!(matches!(reply, None | Some(Value::Error(_))), "{reply:?}");
}

#[test]
fn a_bad_block_costs_only_its_own_keys() {
    let mut rig = sold_without_node_2(&[]);
    spoil(&rig, 0, &key(300));
    let old_disk = start_without_disk_1(&mut rig);
    let refusal = rig.attempt("mend").unwrap_err();
    assert_says(&refusal, "a bad block on node 0 held keys from");
    assert_says(&refusal, "add --accept-data-loss");
    assert_unserved(&rig, &key(300));

    rig.run("mend --accept-data-loss");
    let (seats, blocks) = lost(&rig);
    assert!(seats.contains(&300) && seats.len() <= SEATS_IN_A_BLOCK, "{seats:?}");
    assert!(blocks.is_empty(), "{blocks:?}");

    // That disk still has those seats, and must give them up too.
    rig.settle();
    stop_all(&mut rig, &[1]);
    fs::remove_dir_all(rig.cluster.data_dir(1)).unwrap();
    fs::rename(old_disk, rig.cluster.data_dir(1)).unwrap();
    rig.start_all();
    rig.verify();
    stop_all(&mut rig, &[0, 1, 2]);
    rig.start_all();
    assert_eq!(lost(&rig).0, seats);
    let keys = rig.ask_until_served(&["KEYS", "*"]).as_array().unwrap().len();
    let node = rig.active_of("note");
    assert_eq!(rig.ask(node, &["DBSIZE"]), Some(Value::Integer(keys as i64)));
}

/// The last two changes cannot be applied without their blocks, and must leave no half of a value.
#[test]
fn a_change_that_needed_a_bad_block_costs_no_other_key() {
    let mut rig = sold_without_node_2(&[
        &["HSET", "block:b", "late", "bo"],
        &["APPEND", &key(300), "!"],
        &["SET", "note", "cy"],
    ]);
    ["block:b/0", "block:b/20", &key(300)].iter().for_each(|name| spoil(&rig, 0, name));
    start_without_disk_1(&mut rig);
    rig.run("mend --accept-data-loss");
    let seat = rig.ask_until_served(&["GETDEL", &key(300)]);
    assert!(seat == Value::Null || show(&seat) == value(&key(300)) + "!", "{}", show(&seat));
    let (seats, blocks) = lost(&rig);
    assert!(seats.len() <= SEATS_IN_A_BLOCK, "{seats:?}");
    assert!(blocks.contains(&"block:b") && !blocks.contains(&"block:c"), "{blocks:?}");
    assert_eq!(show(&rig.ask_until_served(&["GET", "note"])), "cy");
    rig.start_all();
    rig.verify();
}

#[test]
fn mend_does_not_wait_for_a_copy_whose_node_hangs() {
    let mut rig = sold_without_node_2(&[]);
    (0..2).for_each(|node| spoil(&rig, node, &key(100)));
    start_until_failed(&mut rig, &[0, 1], 2);
    // Like a process that is paused, it takes connections and answers none.
    let hung = std::net::TcpListener::bind(rig.address(2)).unwrap();
    let mend = rig.command("mend");
    let mend = std::thread::spawn(|| braidstream_rig::outcome(mend));
    braidstream_rig::until("it ends", || mend.is_finished());
    assert_says(&mend.join().unwrap().unwrap_err(), "node 2 is down");
    assert_says(&rig.attempt("mend --accept-data-loss").unwrap_err(), "node 2 is silent");
    drop(hung);
    assert_says(&rig.run("mend --accept-data-loss"), "given up");
}

#[test]
fn two_copies_with_different_bad_blocks_mend_each_other() {
    let mut rig = sold_without_node_2(&[]);
    [(0, &*key(100)), (0, "block:a/10"), (0, "plan"), (1, &key(500)), (1, "block:c/20")]
        .iter()
        .for_each(|&(node, name)| spoil(&rig, node, name));
    start_until_failed(&mut rig, &[0, 1], 2);
    assert_says(&rig.run("mend"), "nothing was lost");
    assert_eq!(lost(&rig), (vec![], vec![]));
    assert!(show(&rig.ask_until_served(&["GET", "plan"])) == plan());
    rig.start_all();
    rig.verify();
}

/// Node 0 has a bad block at seat 300, and node 1 is empty. Node 2 has every seat, though in no run,
/// and lacks the `last` changes.
fn with_the_seats_in_node_2s_log(last: &[&[&str]]) -> Rig {
    let mut rig = limited(3, 1, LIMIT).open();
    rig.edit_configs(|config| config.data_limit = None);
    rig.cluster.edit_config(2, |it| it.memory_limit = Some(ByteSize::b(32 * LIMIT))).unwrap();
    rig.start_all();
    sell_seats(&rig);
    rig.verify();
    // Node 2 journals that the sales are committed no later than it journals this.
    write(&rig, &["SET", "note", "ada"]);
    rig.verify();
    rig.cluster.kill(2).unwrap();
    rig.disconnect();
    (0..2).for_each(|_| push_into_runs(&rig, &[0, 1]));
    last.iter().for_each(|words| write(&rig, words));
    write(&rig, &["SET", "note", "bo"]);
    stop_all(&mut rig, &[0, 1]);
    // With this limit, node 2 is too far behind for a partial snapshot, which would skip the block.
    rig.cluster.edit_config(0, |it| it.memory_limit = Some(ByteSize::b(LIMIT))).unwrap();
    spoil(&rig, 0, &key(300));
    fs::remove_dir_all(rig.cluster.data_dir(1)).unwrap();
    (0..3).for_each(|node| rig.cluster.start(node).unwrap());
    rig.wait_until(|status| {
        (0..3).all(|node| status.map.is_alive(node))
            && status.nodes.iter().all(|it| it.raft_voters.len() == 3)
            && status.problems.concat().contains("its active has failed")
    });
    assert_eq!(rig.node_status(2).usage.runs, 0);
    rig
}

#[test]
fn a_copy_without_runs_supplies_a_bad_blocks_keys() {
    let mut rig = with_the_seats_in_node_2s_log(&[]);
    assert_says(&rig.run("mend"), "mended from node 2; nothing was lost");
    assert_eq!(lost(&rig).0, [0; 0]);
    rig.start_all();
    rig.verify();
}

#[test]
fn no_key_is_given_up_while_another_copy_is_loading() {
    let mut rig = with_the_seats_in_node_2s_log(&[]);
    rig.cluster.kill(2).unwrap();
    // A node loads nothing at an address that is not recorded.
    rig.cluster.edit_config(2, |it| it.members[2].control.port += 100).unwrap();
    rig.cluster.start(2).unwrap();
    rig.wait_until(|it| it.raft_leader.is_some() && it.node(2).is_some_and(|it| it.misplaced));
    let refusal = rig.attempt("mend --accept-data-loss").unwrap_err();
    // If all three copies counted, no election can end without node 2, since node 1 was emptied.
    let reasons = ["node 2 has not loaded", "no active to mend"];
    assert!(reasons.iter().any(|it| refusal.contains(it)), "{refusal}");
    assert_unserved(&rig, &key(300));
}

#[test]
fn a_key_that_is_newer_than_the_other_copy_costs_only_itself() {
    let mut rig = with_the_seats_in_node_2s_log(&[&["EXPIRE", &key(300), "9999"]]);
    assert_says(&rig.attempt("mend").unwrap_err(), "add --accept-data-loss");
    assert_unserved(&rig, &key(300));
    assert_says(&rig.run("mend --accept-data-loss"), "that have changed since were given up");
    assert_eq!(lost(&rig).0, [300]);
    rig.start_all();
    rig.verify();
}

/// Spoils each block of the only copy that starts like this, and is stored so many times, in one place.
fn assert_no_key_is_lost_with(header: &str, times_stored: usize) {
    let mut rig = start(1);
    sell(&rig, &[0]);
    stop_all(&mut rig, &[0]);
    crate::on_disk::spoil_one_in(times_stored, &rig, 0, header);
    start_until_failed(&mut rig, &[0], 1);
    assert_says(&rig.run("mend"), "the bad block held no keys");
    assert_eq!(lost(&rig), (vec![], vec![]));
}

#[test]
fn a_bad_index_costs_no_key() {
    assert_no_key_is_lost_with("BSR\x03", 1);
}

/// In each file that has `text`, spoils the sector in which the next index begins, and so many before it.
fn spoil_index_after(text: &str, rig: &Rig, node: u32, sectors_before: usize) {
    for file in fs::read_dir(rig.cluster.data_dir(node)).unwrap().map(Result::unwrap) {
        if file.file_name().to_string_lossy().starts_with("checkpoint") {
            let mut bytes = fs::read(file.path()).unwrap();
            let index = memchr::memmem::find(&bytes, text.as_bytes())
                .and_then(|from| Some(from + memchr::memmem::find(&bytes[from..], b"BSR\x03")?));
            if let Some(sector) = index.map(|at| at / 4096) {
                bytes[sector.saturating_sub(sectors_before) * 4096..(sector + 1) * 4096].fill(b'!');
            }
            fs::write(file.path(), bytes).unwrap();
        }
    }
}

#[test]
fn two_bad_sectors_with_keys_and_their_index_cost_only_the_keys_near_them() {
    let mut rig = start(1);
    sell(&rig, &[0]);
    stop_all(&mut rig, &[0]);
    spoil_index_after("", &rig, 0, 1);
    start_until_failed(&mut rig, &[0], 1);
    assert_says(&rig.attempt("mend").unwrap_err(), "add --accept-data-loss");
    rig.run("mend --accept-data-loss");
    let (seats, _) = lost(&rig);
    assert!(seats.len() < SEATS as usize / 10, "{seats:?}");
}

fn remove_outlines(rig: &Rig) {
    let manifest = rig.cluster.data_dir(0).join("manifest");
    let bytes = fs::read(&manifest).unwrap();
    let outlines = memchr::memmem::find(&bytes, b"outlines").unwrap();
    fs::write(manifest, &bytes[..outlines - outlines % 4096]).unwrap();
}

#[test]
fn the_only_copy_serves_nothing_once_it_counts_as_empty() {
    let mut rig = start(1);
    sell_seats(&rig);
    push_into_runs(&rig, &[0]);
    stop_all(&mut rig, &[0]);
    remove_outlines(&rig);
    for file in fs::read_dir(rig.cluster.data_dir(0)).unwrap().map(Result::unwrap) {
        if file.file_name().to_string_lossy().starts_with("checkpoint") {
            let mut bytes = fs::read(file.path()).unwrap();
            for footer in Vec::from_iter(memchr::memmem::find_iter(&bytes, b"BSR\x07")) {
                bytes[footer..footer + 4].fill(0);
            }
            // The parity follows the last of them.
            let end = bytes.len().saturating_sub(4 * 4096);
            bytes[end..].fill(b'!');
            fs::write(file.path(), bytes).unwrap();
        }
    }
    // The second start must not take what the first has left for a sound copy.
    for _ in 0..2 {
        rig.cluster.start(0).unwrap();
        rig.wait_until(|status| status.waiting.iter().any(|it| it.reason == CopiesLost));
        assert_unserved(&rig, &key(0));
        stop_all(&mut rig, &[0]);
    }
}

/// The seats' run has no outline, as in a folder of 0.7.0, so the start leaves a gap in it.
#[test]
fn a_gap_costs_only_the_keys_between_its_neighbours() {
    let mut rig = start(1);
    sell_seats(&rig);
    push_into_runs(&rig, &[0]);
    stop_all(&mut rig, &[0]);
    remove_outlines(&rig);
    spoil_index_after(&value(&key(SEATS - 1)), &rig, 0, 1);
    start_until_failed(&mut rig, &[0], 1);
    assert_unserved(&rig, &key(SEATS - 1));
    rig.run("mend --accept-data-loss");
    let (seats, _) = lost(&rig);
    assert!((1..=3 * SEATS_IN_A_BLOCK).contains(&seats.len()), "{seats:?}");
}

#[test]
fn another_copy_supplies_the_keys_whose_index_is_gone_too() {
    let mut rig = sold_without_node_2(&[]);
    spoil_index_after("", &rig, 0, 1);
    spoil(&rig, 1, "block:a/10");
    start_until_failed(&mut rig, &[0, 1], 2);
    assert_says(&rig.run("mend"), "nothing was lost");
    assert_eq!(lost(&rig), (vec![], vec![]));
}

#[test]
fn a_bad_sector_with_keys_and_their_index_costs_no_key() {
    let mut rig = start(1);
    sell(&rig, &[0]);
    stop_all(&mut rig, &[0]);
    spoil_index_after("", &rig, 0, 0);
    start_until_failed(&mut rig, &[0], 1);
    rig.run("mend");
    assert_eq!(lost(&rig), (vec![], vec![]));
    assert!(show(&rig.ask_until_served(&["GET", "plan"])) == plan());
}

#[test]
fn a_bad_footer_costs_no_key() {
    assert_no_key_is_lost_with("BSR\x07", 2);
}

#[test]
fn a_bad_footer_with_a_bad_duplicate_costs_no_key() {
    assert_no_key_is_lost_with("BSR\x07", 1);
}

#[test]
fn two_copies_mend_each_other_among_the_rows_of_one_hash() {
    let mut rig = sold_without_node_2(&[]);
    [(0, "block:b/12"), (1, "block:b/10")].iter().for_each(|&(node, name)| spoil(&rig, node, name));
    start_until_failed(&mut rig, &[0, 1], 2);
    assert_says(&rig.run("mend"), "nothing was lost");
    assert_eq!(lost(&rig), (vec![], vec![]));
}

/// One of the two bad blocks has the hash's head too. Either copy may be the active.
#[test]
fn two_copies_mend_each_other_within_one_hash() {
    for nodes in [[0, 1], [1, 0]] {
        let mut rig = sold_without_node_2(&[]);
        nodes.into_iter().zip(["block:b/5", "block:b/25"]).for_each(|(n, it)| spoil(&rig, n, it));
        start_until_failed(&mut rig, &[0, 1], 2);
        assert_says(&rig.run("mend"), "nothing was lost");
        assert_eq!(lost(&rig), (vec![], vec![]));
    }
}

/// This is what `mend` asks of a sound copy, if another's bad block has that hash's head.
#[test]
fn a_copy_supplies_a_hash_of_25_mib() {
    let rig = start(1);
    let row = "r".repeat(MIB as usize / 4);
    (0..100).for_each(|field| write(&rig, &["HSET", "arena", &field.to_string(), &row]));
    within(TIMEOUT, "the copy has runs", || rig.node_status(0).usage.runs > 0);
    let (first, address, admin) = (b"arena".to_vec(), rig.address(0), rig.cluster.admin());
    let ranges = vec![KeyRange { last: Some(first.clone()), first, ..KeyRange::default() }];
    let (mut from, mut rows, mut pages) = (None, 0, 0);
    while from.is_some() || pages == 0 {
        let page = admin.excerpt_page(&address, 0, (&ranges, &[]), from).unwrap();
        for bytes in page.blocks {
            let mut block = DataBlock::default();
            block.decode(&bytes).unwrap();
            rows += (0..block.len()).filter(|&at| block.entry(at).value == row.as_bytes()).count();
        }
        (from, pages) = (page.next, pages + 1);
    }
    assert!(rows == 100 && pages > 1, "{rows} rows in {pages} pages");
    admin.bring_excerpt((&address, &address), 0, &ranges, &mut None).unwrap();
}
