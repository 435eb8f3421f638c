//! Going back in time, judged by what the clients were told.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use braidstream_backup::Time;
use braidstream_bench::client::Client;
use braidstream_local::Signal;
use braidstream_seats::resp::Value;

use crate::rig::{Contents, PATIENCE, Site, contents, fill, node, now, say, wait_for};

/// Clocks are read in whole milliseconds, on several nodes.
const ROUNDING: u64 = 5;
/// How far a change's time may trail the truth, as docs/backup.md says.
const TRAIL: u64 = 100;

/// One `MSET` of a new key and of its writer's latest, to the same number.
struct Write {
    sent: Time,
    acknowledged: Option<Time>,
}

fn write_until(seed: &str, writer: usize, is_done: &AtomicBool) -> Vec<Write> {
    let (mut client, mut record) = (Client::new(None, Duration::from_millis(500)), Vec::new());
    while !is_done.load(Relaxed) {
        let (value, sent) = (record.len().to_string(), now());
        let [key, latest] = keys(writer, record.len());
        let reply = client.call_via(seed, &["MSET", &key, &value, &latest, &value]);
        let is_acknowledged = reply.is_ok_and(|reply| !matches!(reply, Value::Error(_)));
        record.push(Write { sent, acknowledged: is_acknowledged.then(now) });
        std::thread::sleep(Duration::from_millis(10));
    }
    record
}

fn keys(writer: usize, index: usize) -> [String; 2] {
    let section = format!("{{{writer}:{}}}", index % 20);
    [format!("{section}{index}"), format!("{section}latest")]
}

#[track_caller]
fn judge(mut found: Contents, records: &[Vec<Write>], until: Time) {
    let mut sections_seen = BTreeSet::new();
    for (writer, record) in records.iter().enumerate() {
        // Newest first, so that each section's latest is met with the write that set it.
        for (index, write) in record.iter().enumerate().rev() {
            let [key, latest] = keys(writer, index);
            let (value, expected) = (found.remove(&key), (vec![index.to_string()], -1));
            let was_acknowledged = write.acknowledged.is_some_and(|at| at.0 + ROUNDING <= until.0);
            assert!(value.is_some() || !was_acknowledged, "{key} is missing at {until}");
            let Some(value) = value else { continue };
            assert!(write.sent.0 <= until.0 + TRAIL, "{key} was sent after {until}");
            assert_eq!(value, expected);
            // A write that timed out can be applied after later ones.
            if sections_seen.insert(latest.clone()) {
                let last = found.remove(&latest).expect("half of a write is missing");
                let setter = &record[last.0[0].parse::<usize>().unwrap()];
                assert!(last == expected || setter.acknowledged.is_none(), "{latest} is {last:?}");
                assert!(setter.sent <= write.sent, "{latest} is half of a write");
            }
        }
    }
    assert_eq!(found, Contents::new(), "nobody wrote these");
}

#[test]
fn a_restore_to_the_second_before_a_mass_deletion_has_exactly_the_writes_by_then() {
    let (site, is_done) = (Site::new(), AtomicBool::new(false));
    let mut source = site.cluster(4, 32);
    let (seed, follow) =
        (source.client_address(0), format!("backup --to b --follow {}", node(&source)));
    let (records, mut follower, mut moments) = std::thread::scope(|scope| {
        let (seed, is_done) = (&seed, &is_done);
        let writers = [0, 1, 2].map(|index| scope.spawn(move || write_until(seed, index, is_done)));
        let _stop = OnDrop(|| is_done.store(true, Relaxed));
        let crashing = site.spawn(&follow);
        site.wait_for_backup("b");
        // Dropping a process kills it with SIGKILL.
        drop(crashing);
        let follower = site.spawn(&follow);
        site.wait_for_backup("b");
        source.kill(1).unwrap();
        let in_failover = Time(now().0 + 200);
        site.wait_for_backup("b");
        source.start(1).unwrap();
        source.wait_until(PATIENCE, |status| status.is_settled()).unwrap();
        let in_rebalance = Time(now().0 + 100);
        site.run(&format!("rebalance {} --shuffle 8", node(&source)));
        wait_for(|| Some(site.wait_for_backup("b")).filter(|(from, to)| to.0 - from.0 > 1_000));
        is_done.store(true, Relaxed);
        (writers.map(|writer| writer.join().unwrap()), follower, vec![in_failover, in_rebalance])
    });
    let second_before = Time(now().0 - 1_000);
    let before = contents(&source);
    say(&source, before.keys().map(|key| format!("DEL {key}")));
    follower.signal(Signal::TERM).unwrap();
    assert!(wait_for(|| follower.try_wait().unwrap()).success());
    drop(source);

    let target = site.cluster(3, 8);
    site.run(&format!("restore --from b --until {second_before} {}", node(&target)));
    let found = contents(&target);
    assert!(!found.is_empty() && found.len() < before.len());
    judge(found, &records, second_before);
    assert_eq!(site.restored("--from b"), Contents::new());

    // A fault may cost a snapshot. The moments that are listed must be right all the same.
    let spans = site.spans("b");
    moments.retain(|moment| spans.iter().any(|(from, to)| (from..=to).contains(&moment)));
    moments.extend(spans.iter().take(3).map(|&(from, _)| from));
    for moment in moments {
        judge(site.restored(&format!("--from b --until {moment}")), &records, moment);
    }
}

/// Stops the writers if the test fails, since its scope waits for them.
struct OnDrop<F: FnMut()>(F);

impl<F: FnMut()> Drop for OnDrop<F> {
    fn drop(&mut self) {
        self.0();
    }
}

#[test]
fn a_later_run_adds_what_changed_and_a_moment_between_runs_is_refused() {
    let site = Site::new();
    let mut source = site.cluster(1, 4);
    let backup = format!("backup --to b {}", node(&source));
    fill(&source, "a");
    let mut client = Client::new(None, PATIENCE);
    let noise = Vec::from_iter((0..5 << 20).map(|_| rand::random::<u8>()));
    client.call_via(&source.client_address(0), &[&b"SET"[..], b"\xff\0", &noise]).unwrap();
    say(
        &source,
        (0..2).map(|half| {
            let fields = (0..20_000).map(|field| format!(" {half}:{field} free"));
            format!("HSET map{}", String::from_iter(fields))
        }),
    );
    site.run(&backup);
    let (first, first_files) = (contents(&source), site.segments("b"));

    say(&source, ["DEL a:sold:1", "HDEL a:order:2 seat", "PERSIST a:held:3", "SET gone 1 PX 1"]);
    let between = now();
    // The changes leave the node's memory, so the next run gets a snapshot.
    source.kill_all().unwrap();
    source.start_all().unwrap();
    source.wait_healthy(PATIENCE).unwrap();
    site.run(&backup);
    let added = site.segments("b").into_iter().filter(|path| !first_files.contains(path));
    assert!(added.map(|path| path.metadata().unwrap().len()).sum::<u64>() < 1_000);

    let [(_, end), (start, last)] = site.spans("b")[..] else { panic!("{:?}", site.spans("b")) };
    let restore = format!("restore --from b {}", node(&source));
    site.refuses(&format!("{restore} --until {between}"), &format!("has are {end} and {start}"));
    site.refuses(&format!("{restore} --until 2999-01-01T00:00:00Z"), &format!("has is {last}"));
    assert!(site.restored(&format!("--from b --until {end}")) == first);
    say(&source, ["GET gone"]);
    assert!(site.restored("--from b") == contents(&source));
}
