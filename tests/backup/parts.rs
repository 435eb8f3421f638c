//! Hashes with expiring fields, as the writer of `restore` and `import` sends them to a node.

use anyhow::Result;
use braidstream_config::ByteSize;
use braidstream_rig::{Setup, until};
use braidstream_runtime::admin::Admin;
use braidstream_seats::bulk::{OpenCollection, Run, count_keys};
use braidstream_seats::table::Kind;

use crate::line::Line;

/// A name, the length of its value, and its deadline.
type Field = (String, usize, Option<u64>);

/// As in a backup, the deadlines come after all the fields.
fn write_hash(admin: &Admin, fields: &[Field]) -> Result<()> {
    let run = Run::begin(admin, serde_json::json!({}), |_| Ok(()))?;
    let (mut writer, mut hash) = (run.writer(), OpenCollection::new(b"map", Kind::Hash, None));
    for (name, length, _) in fields {
        writer.add_elements(&mut hash, [(name.as_bytes(), &vec![7; *length][..])])?;
    }
    let deadlines = fields.iter().filter_map(|(name, _, time)| Some((name.as_bytes(), (*time)?)));
    writer.add_deadlines(&mut hash, deadlines)?;
    writer.end(hash)?;
    writer.flush()?;
    run.finish()
}

#[test]
fn a_few_large_fields_get_their_deadlines_though_most_fields_are_small() {
    const END: u64 = 9_000_000_000_000;
    let setup = Setup::nodes(1).partitions(2);
    let rig = setup.edit(|it| it.memory_limit = Some(ByteSize::mib(64))).start();
    let posters = (0..200).map(|at| (format!("poster:{at}"), 1_000_000, Some(END)));
    let seats = (0..20_000).map(|at| (format!("seat:{at}"), 1, None));
    write_hash(&rig.cluster.admin(), &Vec::from_iter(posters.chain(seats))).unwrap();
    assert_eq!(rig.ask_until_served(&["HLEN", "map"]).as_integer(), Some(20_200));
    let ends = rig.ask_until_served(&["HPEXPIRETIME", "map", "FIELDS", "1", "poster:199"]);
    assert_eq!(ends.as_array().unwrap()[0].as_integer(), Some(END as i64));
}

/// The last part arrives and its answer is lost. Then the hash goes, by `request` or by itself.
fn resend_the_last_part(first_deadline: Option<u64>, request: &[&str]) -> Result<()> {
    let mut rig = Setup::nodes(1).partitions(1).open();
    let line = Line::to(&mut rig.cluster);
    rig.start_all();
    line.fail_at("hash-last");
    let fields = [("a".into(), 300_000, first_deadline), ("b".into(), 1, Some(1))];
    let admin = rig.cluster.admin();
    let writing = std::thread::spawn(move || write_hash(&admin, &fields));
    line.wait_for_failure();
    assert_eq!(line.deliver()[0], "+OK\r\n");
    rig.ask_until_served(request);
    until("only the marker and the fence are left", || {
        count_keys(&rig.cluster.admin()).is_ok_and(|keys| keys == 2)
    });
    line.mend();
    writing.join().unwrap()
}

#[test]
fn a_last_part_is_resent_after_all_the_fields_have_expired() {
    resend_the_last_part(Some(2), &["EXISTS", "map"]).unwrap();
}

#[test]
fn a_hash_that_should_still_have_a_field_is_not_taken_for_expired() {
    for deadline in [None, Some(9_000_000_000_000)] {
        let error = resend_the_last_part(deadline, &["DEL", "map"]).unwrap_err();
        assert!(format!("{error:#}").contains("CONFLICT"), "{error:#}");
    }
}
