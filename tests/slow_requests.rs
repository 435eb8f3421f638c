//! Requests that take long to evaluate cost their sender time, and the cluster nothing.

use std::time::Duration;

use braidstream_local::{Cluster, Plan};
use braidstream_seats::resp::{Connection, Value, write};

const PATIENCE: Duration = Duration::from_secs(60);
const REQUESTS: usize = 1_500;

#[test]
fn a_pipeline_of_runaway_scripts_causes_no_failover_and_keeps_its_order() {
    let folder = tempfile::tempdir().unwrap();
    let plan = Plan::new(env!("CARGO_BIN_EXE_braidstream"), folder.path());
    let mut cluster = Cluster::open(Plan { nodes: Some(3), partitions: Some(1), ..plan }).unwrap();
    (0..3).for_each(|id| cluster.edit_config(id, |it| it.table_threads = Some(1)).unwrap());
    cluster.start_all().unwrap();
    cluster.wait_until(PATIENCE, |status| status.healthy && status.is_settled()).unwrap();
    let assignment = || cluster.admin().status().unwrap().map.assignment(0).unwrap().clone();
    let before = assignment();

    let mut pipeline = Vec::new();
    for index in 0..REQUESTS {
        write::request(&mut pipeline, &["SET", "last", &index.to_string(), "GET"]);
        write::request(&mut pipeline, &["EVAL", "while true do end", "1", "last"]);
    }
    let active = cluster.client_address(before.active.unwrap().node);
    let mut client = Connection::connect(active, PATIENCE).unwrap();
    client.send_raw(&pipeline).unwrap();
    let mut last_applied: Option<usize> = None;
    for index in 0..REQUESTS {
        if index % 100 == 1 {
            // Counting the keys sends the table other work between the requests.
            cluster.admin().status().unwrap();
        }
        match client.receive().unwrap() {
            Value::Error(text) if text.starts_with(b"TRYAGAIN") => {}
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
