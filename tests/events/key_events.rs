use std::collections::{HashMap, HashSet};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use braidstream_rig::{PATIENCE, Rig, Wire, stdout_of};

use crate::support::{SHUFFLE, on_each_node};

/// What all the connections hear, until their nodes stop.
fn merge(wires: Vec<Wire>) -> mpsc::Receiver<String> {
    let (sender, heard) = mpsc::channel();
    for Wire(mut connection) in wires {
        let sender = sender.clone();
        thread::spawn(move || {
            while let Ok(message) = connection.receive() {
                let payload = message.as_array().unwrap().last().unwrap().as_str().unwrap();
                sender.send(payload.to_owned()).ok();
            }
        });
    }
    heard
}

#[test]
fn holds_that_lapse_while_partitions_move_are_each_told_once() {
    const HOLDS: usize = 3_000;
    let rig = Rig::start(4);
    let [held, lapsed] = ["set", "expired"]
        .map(|event| merge(on_each_node(&rig, &format!("SUBSCRIBE __keyevent@0__:{event}"))));
    let mut shuffle = rig.command(SHUFFLE);
    let mover = thread::spawn(move || (0..4).for_each(|_| drop(stdout_of(&mut shuffle))));
    let mut seats = 0;
    while seats < HOLDS || !mover.is_finished() {
        let keys = Vec::from_iter((0..20).map(|n| format!("{{{seats}}}{n} buyer")));
        assert_eq!(rig.prepare(&format!("MSETEX 20 {} PX 300", keys.join(" "))), "1");
        seats += 20;
    }
    mover.join().unwrap();
    for heard in [held, lapsed] {
        let mut times = HashMap::<_, usize>::new();
        while times.len() < seats {
            let key = heard.recv_timeout(PATIENCE / 2);
            let key = key.unwrap_or_else(|_| panic!("heard of {} of {seats}", times.len()));
            *times.entry(key).or_default() += 1;
        }
        assert!(times.values().all(|times| *times == 1) && heard.try_recv().is_err());
    }
}

#[test]
fn a_seat_that_is_taken_again_has_still_expired_and_a_restart_repeats_nothing() {
    let mut rig = Rig::start(3);
    let pattern = "PSUBSCRIBE __keyspace@0__:seat:*";
    let heard = merge(on_each_node(&rig, pattern));
    rig.prepare("SET seat:1 ada PX 100");
    while rig.say("SET seat:1 bo NX") != "OK" {}
    let events = [(); 4].map(|()| heard.recv_timeout(PATIENCE).unwrap());
    assert_eq!(events, ["set", "expire", "expired", "set"]);

    rig.cluster.kill_all().unwrap();
    rig.cluster.start_all().unwrap();
    rig.disconnect();
    let heard = merge(on_each_node(&rig, pattern));
    rig.cluster.wait_healthy(PATIENCE).unwrap();
    assert_eq!(rig.prepare("DEL seat:1"), "1");
    assert_eq!(heard.recv_timeout(PATIENCE).unwrap(), "del");
}

#[test]
#[ignore = "takes half a minute"]
fn a_million_holds_that_lapse_together_are_each_told_once() {
    const SECTIONS: usize = 1_000;
    const SEATS: usize = 1_000;
    let rig = Rig::start(4);
    let lapsed = merge(on_each_node(&rig, "SUBSCRIBE __keyevent@0__:expired"));
    let end = SystemTime::now() + Duration::from_secs(25);
    let end_ms = end.duration_since(UNIX_EPOCH).unwrap().as_millis();
    let mut unheard = HashSet::new();
    for section in 0..SECTIONS {
        let keys = Vec::from_iter((0..SEATS).map(|seat| format!("{{{section}}}{seat}")));
        let hold = format!("MSETEX {SEATS} {} buyer PXAT {end_ms}", keys.join(" buyer "));
        assert_eq!(rig.prepare(&hold), "1");
        unheard.extend(keys);
    }
    assert!(SystemTime::now() < end, "they did not lapse together");
    while !unheard.is_empty() {
        let key = lapsed.recv_timeout(PATIENCE);
        let key = key.unwrap_or_else(|_| panic!("never heard of {}", unheard.len()));
        assert!(unheard.remove(&key), "heard of {key} again");
    }
    println!("the last was told after {:?}", end.elapsed().unwrap());
    assert_eq!(lapsed.recv_timeout(Duration::from_secs(1)), Err(mpsc::RecvTimeoutError::Timeout));
}

#[test]
fn the_subscribers_of_bench_hear_its_on_sale_and_fail_without_one() {
    let rig = Rig::start(3);
    let listen = "bench --subscribers 200 --watched 20 --duration";
    assert!(rig.attempt(&format!("{listen} 1")).is_err());
    thread::scope(|scope| {
        scope.spawn(|| rig.run("bench --rate 2000 --duration 2"));
        rig.run(&format!("{listen} 3"));
    });
}
