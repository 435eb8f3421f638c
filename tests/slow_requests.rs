//! Requests that take long to evaluate cost their sender time, and the cluster nothing.

use braidstream_rig::Setup;
use braidstream_seats::resp::{Value, write};

const REQUESTS: usize = 1_500;

#[test]
fn a_pipeline_of_runaway_scripts_causes_no_failover_and_keeps_its_order() {
    run_away(1);
}

#[test]
fn nor_does_it_where_one_thread_runs_the_links_and_the_tables() {
    run_away(0);
}

fn run_away(table_threads: usize) {
    let rig = Setup::nodes(3)
        .partitions(1)
        .edit(move |it| it.table_threads = Some(table_threads))
        .start();
    let assignment = || rig.status().map.assignment(0).unwrap().clone();
    let before = assignment();

    let mut pipeline = Vec::new();
    for index in 0..REQUESTS {
        write::request(&mut pipeline, &["SET", "last", &index.to_string(), "GET"]);
        write::request(&mut pipeline, &["EVAL", "while true do end", "1", "last"]);
    }
    let mut client = rig.connect(before.active.unwrap().node);
    client.send_raw(&pipeline).unwrap();
    let mut last_applied: Option<usize> = None;
    for index in 0..REQUESTS {
        if index % 100 == 1 {
            // Counting the keys sends the table other work between the requests.
            rig.status();
        }
        match client.receive().unwrap() {
            Value::Error(text) if text.starts_with(b"UNAVAILABLE") => {}
            Value::Error(text) if text.starts_with(b"AMBIGUOUS") => last_applied = None,
            Value::Error(text) => panic!("{}", String::from_utf8_lossy(&text)),
            previous => {
                let previous = previous.as_str().map(|text| text.parse().unwrap());
                assert!(last_applied <= previous && previous < Some(index));
                last_applied = Some(index);
            }
        }
        assert!(matches!(client.receive().unwrap(), Value::Error(_)));
    }
    assert_eq!(assignment().epoch, before.epoch);
}
