//! What a loader and other clients get on slow disks and on late ones.

use std::collections::BTreeMap;
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use braidstream_chaos::lab::Knob;
use braidstream_rig::{Rig, Setup};
use braidstream_seats::resp::Value;

const DURATION: Duration = Duration::from_secs(10);

/// How long a write took, or the first word of its error.
type Outcome = Result<Duration, String>;

/// Writes random values to one partition, at least once.
fn write(rig: &Rig, partition: u16, value_bytes: usize, duration: Duration) -> Vec<Outcome> {
    let mut client = rig.connect(rig.map.partition(partition).unwrap().home);
    let (key, mut value) = (rig.key(partition, "value"), vec![0; value_bytes]);
    let (mut outcomes, began) = (Vec::new(), Instant::now());
    while outcomes.is_empty() || began.elapsed() < duration {
        rand::fill(&mut value[..]);
        let sent = Instant::now();
        client.send(&[b"SET", key.as_bytes(), &value]).unwrap();
        outcomes.push(match client.receive().unwrap() {
            Value::Error(text) => Err(String::from_utf8_lossy(&text).split(' ').take(1).collect()),
            _ => Ok(sent.elapsed()),
        });
        sleep(Duration::from_millis(20));
    }
    outcomes
}

fn summary(outcomes: impl Iterator<Item = Outcome>) -> String {
    let (mut times, mut errors) = (Vec::new(), BTreeMap::<_, usize>::new());
    for outcome in outcomes {
        match outcome {
            Ok(time) => times.push(time.as_millis()),
            Err(word) => *errors.entry(word).or_default() += 1,
        }
    }
    times.sort_unstable();
    format!("{} at p50 {} ms, {errors:?}", times.len(), times.get(times.len() / 2).unwrap_or(&0))
}

/// With `is_sudden`, the disks change in the instant in which the load begins.
fn measure(name: &str, knob: Knob, setting: i64, is_sudden: bool) {
    let rig = &Setup::nodes(3).partitions(64).edit(|it| it.pin_actives = true).shim().start();
    (0..3).for_each(|node| rig.turn(node, knob, setting).unwrap());
    if !is_sudden {
        write(rig, 0, 100, Duration::ZERO);
        sleep(Duration::from_secs(1));
    }
    let [large, small] = scope(|scope| {
        let loads = [((0..64).step_by(2), 500_000), ((1..64).step_by(8), 100)];
        let writers = loads.map(|(partitions, bytes)| {
            Vec::from_iter(
                partitions.map(|it| scope.spawn(move || write(rig, it, bytes, DURATION))),
            )
        });
        writers.map(|writers| summary(writers.into_iter().flat_map(|it| it.join().unwrap())))
    });
    println!("{name}: large {large}; small {small}");
}

#[test]
#[ignore = "a benchmark, for journal/write-credit.md"]
fn measure_a_loader_beside_small_writes() {
    scope(|scope| {
        scope.spawn(|| measure("4 MB/s", Knob::BytesPerSecond, 4_000_000, false));
        scope.spawn(|| measure("10 MB/s", Knob::BytesPerSecond, 10_000_000, false));
        scope.spawn(|| measure("40 MB/s", Knob::BytesPerSecond, 40_000_000, false));
        scope.spawn(|| measure("300 ms", Knob::SyncMillis, 300, false));
        scope.spawn(|| measure("500 ms", Knob::SyncMillis, 500, false));
        scope.spawn(|| measure("500 ms, suddenly", Knob::SyncMillis, 500, true));
    });
    measure("as fast as they are", Knob::SyncMillis, 0, false);
}
