//! What it costs to write keys again that an interrupted `restore` has left on disk.

use braidstream_config::ByteSize;
use braidstream_rig::{Rig, Setup};
use braidstream_seats::bulk::Run;

const KEYS: u64 = 200_000;
const VALUE: [u8; 400] = [7; 400];
const BLOCKS: u64 = KEYS * VALUE.len() as u64 / 4096;

fn write_keys(rig: &Rig) {
    let admin = rig.cluster.admin();
    let run = Run::begin(&admin, serde_json::json!({}), |_| Ok(())).unwrap();
    let mut writer = run.writer();
    for key in 0..KEYS {
        writer.set(format!("{{{}}}{key}", key / 1_000).as_bytes(), &VALUE, None).unwrap();
    }
    writer.flush().unwrap();
}

fn reads(rig: &Rig) -> u64 {
    rig.node_status(0).counters.block_reads
}

#[test]
#[should_panic(expected = "known bug:")]
fn a_second_run_does_not_read_back_what_the_first_wrote() {
    let setup = Setup::nodes(1).partitions(2);
    let rig = setup.edit(|it| it.memory_limit = Some(ByteSize::mib(32))).start();
    write_keys(&rig);
    let first = reads(&rig);
    write_keys(&rig);
    let second = reads(&rig).saturating_sub(first);
    assert!(
        second < first + BLOCKS / 200,
        "known bug: {second} reads, after {first} in a first run"
    );
}
