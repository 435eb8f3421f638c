//! The data is on disk: a node holds far more of it than its process ever takes memory.

use std::fs;
use std::time::Duration;

use braidstream_runtime::admin::ClusterStatus;

use crate::client::Client;
use crate::load::{Load, check_copies, text};
use crate::site::Site;

const STATEMENTS: u64 = 32_000;
const STATEMENT_BYTES: usize = 64_000;
const BOOKS: u64 = 1_000;
const WRITERS: u64 = 4;
const CATCH_UP_PATIENCE: Duration = Duration::from_secs(600);

#[test]
#[ignore = "it needs 10 GB of disk, and some minutes"]
fn it_holds_ten_times_its_memory() {
    let site = &mut Site::start(3, 64);
    let mut load = Load::new(site, 8);
    let mut peaks = Vec::new();
    let mut phase = |what, work: &dyn Fn(&mut Site)| {
        load.during(site, what, work);
        let now = site.cluster.ids().into_iter().map(|id| peak_bytes(site, id));
        let now: Vec<_> = now.collect();
        println!("  peak resident MB: {:?}", Vec::from_iter(now.iter().map(|it| it / 1_000_000)));
        peaks.extend(now);
    };
    phase("filling", &|site| {
        for_each_statement(site, |client, book, name, text| {
            client.insist(&[b"FILE", book.as_bytes(), name.as_bytes(), text]).unwrap();
        });
    });
    phase("a wiped disk", &|site| {
        site.cluster.kill(1).unwrap();
        fs::remove_dir_all(site.cluster.data_dir(1)).unwrap();
        site.cluster.start(1).unwrap();
        site.cluster.wait_until(CATCH_UP_PATIENCE, ClusterStatus::is_settled).unwrap();
    });
    phase("a kill of all nodes", &|site| {
        site.cluster.kill_all().unwrap();
        site.cluster.start_stopped().unwrap();
    });
    phase("reading every copy", &|site| {
        for_each_statement(site, |client, book, name, text| {
            check_copies(client, ["STATEMENT", book, name], text);
        });
    });
    let (data, peak) = (STATEMENTS * STATEMENT_BYTES as u64, peaks.into_iter().max().unwrap());
    println!("each node holds {data} bytes, {:.1} times its peak", data as f64 / peak as f64);
    assert!(data >= 10 * peak);
}

fn for_each_statement(site: &Site, visit: impl Fn(&mut Client, &str, &str, &[u8]) + Sync) {
    std::thread::scope(|scope| {
        for first in 0..WRITERS {
            let (mut client, visit) = (site.client(), &visit);
            scope.spawn(move || {
                for index in (first..STATEMENTS).step_by(WRITERS as usize) {
                    let (book, name) = (format!("bulk{}", index % BOOKS), index.to_string());
                    visit(&mut client, &book, &name, &text(index, STATEMENT_BYTES));
                }
            });
        }
    });
}

/// The most that the node's process has had resident, by the kernel's count.
fn peak_bytes(site: &Site, id: u32) -> u64 {
    let status = fs::read_to_string(format!("/proc/{}/status", site.cluster.pid(id).unwrap()));
    let status = status.unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim().trim_end_matches(" kB").parse::<u64>().unwrap() * 1024
}
