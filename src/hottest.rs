//! The tables of the hottest partitions and keys, for `status` and `top`.

use braidstream_runtime::admin::ClusterStatus;

pub const PARTITION_COLUMNS: [&str; 4] = ["partition", "node", "requests/s", "busy"];
/// The key is last, so that a long one pushes nothing aside.
pub const KEY_COLUMNS: [&str; 4] = ["partition", "node", "requests/s", "key"];

pub fn partition_rows(status: &ClusterStatus) -> Vec<Vec<String>> {
    let rows = status.hot_partitions.iter().map(|hot| {
        row(hot.partition, hot.node, hot.requests_per_second, format!("{:.1}%", hot.busy_percent))
    });
    rows.collect()
}

pub fn key_rows(status: &ClusterStatus) -> Vec<Vec<String>> {
    let rows = status.hot_keys.iter().map(|hot| {
        row(hot.partition, hot.node, hot.requests_per_second, format!("\"{}\"", hot.key))
    });
    rows.collect()
}

fn row(partition: u16, node: u32, requests_per_second: u64, last: String) -> Vec<String> {
    vec![partition.to_string(), node.to_string(), requests_per_second.to_string(), last]
}
