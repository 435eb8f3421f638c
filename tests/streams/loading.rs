//! A loading node refuses streams as retryable (rule S9).

use std::fs::File;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use braidstream_bench::client::Client;
use braidstream_peer::{Fate, Peer};
use braidstream_replication::PartitionId;
use braidstream_replication::wire::{Data, EndReason, ToConsumer, ToProducer, put_data};
use braidstream_rig::{PATIENCE, eventually, show};
use braidstream_runtime::admin::NodeState;

use crate::relayed::Relayed;

/// Opens a stream for every partition, and returns why each was refused, if it was.
fn ask_for_everything(rig: &Relayed, peer: &mut Peer) -> Vec<Option<EndReason>> {
    let partitions = 0..rig.map.partition_count() as PartitionId;
    let opens = Vec::from_iter(partitions.map(|it| (it, peer.next_stream_id(), rig.open(it, 0))));
    peer.request(&opens).unwrap();
    peer.round_trip().unwrap();
    assert_eq!(peer.trace.faults(), []);
    let answers = peer.trace.streams().rev().take(opens.len());
    answers.map(|stream| stream.end.map(|(reason, _)| reason)).collect()
}

/// Restarts the subject and asks it for streams, on one link, until it has loaded. Calls
/// `after_refusals` whenever it has refused them all. Returns how often that was.
fn restart_and_ask(rig: &mut Relayed, mut after_refusals: impl FnMut(&Relayed)) -> usize {
    rig.start_subject();
    let (address, hello) = (rig.link_address(rig.subject), rig.observer_hello(rig.subject, 1));
    let mut peer = eventually("the link port", || Peer::connect(&address, hello).ok());
    let mut rounds = 0;
    eventually("loading to end", || {
        let answers = ask_for_everything(rig, &mut peer);
        if answers.iter().all(|&answer| answer == Some(EndReason::Loading)) {
            rounds += 1;
            after_refusals(rig);
            return None;
        }
        assert_eq!(rig.status_with_copies(rig.subject).state, NodeState::Up, "{answers:?}");
        Some(())
    });
    let mut retry = || ask_for_everything(rig, &mut peer);
    assert!(!retry().contains(&Some(EndReason::Loading)));
    drop(peer);
    rig.audit();
    let mut peer = Peer::connect(&address, rig.observer_hello(rig.subject, 2)).unwrap();
    let accepted = ask_for_everything(rig, &mut peer).iter().filter(|it| it.is_none()).count();
    assert_eq!(accepted, rig.status_with_copies(rig.subject).actives as usize);
    rounds
}

/// While this is open, another process that opens the file waits, as it would for a slow disk.
fn lease(path: &std::path::Path) -> File {
    let file = File::options().write(true).open(path).unwrap();
    // Without an owner, the kernel sends no signal when the other process comes.
    for (command, argument) in [(libc::F_SETLEASE, libc::F_WRLCK), (libc::F_SETOWN, 0)] {
        // SAFETY: both commands take an integer, and the descriptor is open.
        let result = unsafe { libc::fcntl(file.as_raw_fd(), command, argument) };
        assert_eq!(result, 0, "{}", std::io::Error::last_os_error());
    }
    file
}

#[test]
fn a_loading_node_refuses_every_stream_until_it_has_loaded() {
    let mut rig = Relayed::start(3, 256);
    (0..256).for_each(|partition| rig.set(partition, "seat", "held"));
    rig.kill_subject();
    let files = std::fs::read_dir(rig.cluster.data_dir(rig.subject)).unwrap();
    let files = files.map(|entry| entry.unwrap().path());
    let segments = files.filter(|path| path.file_name().unwrap().to_string_lossy().contains("log"));
    let mut leases = Vec::from_iter(segments.map(|path| lease(&path)));
    let rounds = restart_and_ask(&mut rig, |rig| {
        assert!(
            leases.is_empty() || rig.status_with_copies(rig.subject).state == NodeState::Loading
        );
        leases.clear();
    });
    assert!(rounds > 0);
}

#[test]
fn a_copy_that_still_refuses_reads_is_not_reported_as_caught_up() {
    let mut rig = Relayed::start(3, 16);
    let (subject, partition) = (rig.subject, rig.flowing(0, rig.subject)[0]);
    rig.cluster.kill(subject).unwrap();
    // The copy is told to wait for one more record, and never that a record is committed.
    rig.relays[0].script(0, move |part, out| {
        match (ToConsumer::read(part), Data::read(part.kind, part.body)) {
            _ if part.partition != partition => return Fate::Pass,
            (Ok(ToConsumer::Accept { log_end }), _) => {
                ToConsumer::Accept { log_end: log_end + 1 }.put(out, partition, part.stream);
            }
            (_, Ok(Data::Changes { after, records, .. })) => {
                put_data(out, partition, part.stream, &Data::Changes { after, commit: 0, records });
            }
            _ => return Fate::Pass,
        }
        Fate::Drop
    });
    let acknowledged = Arc::new(AtomicU64::new(0));
    let seen = Arc::clone(&acknowledged);
    rig.relays[0].script(subject, move |part, _| {
        if let Ok(ToProducer::Ack { synced, .. }) = ToProducer::read(part) {
            seen.fetch_max(if part.partition == partition { synced } else { 0 }, Relaxed);
        }
        Fate::Pass
    });
    rig.cluster.start(subject).unwrap();
    let copy = |rig: &Relayed, node| {
        rig.status_with_copies(node).partitions[usize::from(partition)].clone()
    };
    let has_synced_all = |rig: &Relayed| {
        let active = copy(rig, 0);
        (active.in_step && acknowledged.load(Relaxed) >= active.seqno).then_some(())
    };
    eventually("the copy to catch up", || has_synced_all(&rig));
    rig.set(partition, "seat", "held");
    eventually("the copy to be proven", || has_synced_all(&rig));

    let read =
        |rig: &Relayed| rig.stale_client(subject).call(&["GET", &rig.key(partition, "seat")]);
    assert!(show(&read(&rig).unwrap()).starts_with("-LOADING"));
    assert!(!copy(&rig, subject).in_step && !rig.status().healthy);
    rig.relays[0].behave();
    rig.set(partition, "another", "held");
    rig.settle();
    assert_eq!(read(&rig).unwrap().as_str(), Some("held"));
}

/// Gives the partition 2 MiB of values, wherever its active goes meanwhile.
fn fill(rig: &Relayed, client: &mut Client, partition: PartitionId) {
    for batch in 0..4 {
        let mut words = vec![b"MSET".to_vec()];
        for index in batch * 512..(batch + 1) * 512 {
            // Anything regular would be compressed in the log.
            let mut value = vec![0_u8; 1_024];
            rand::fill(&mut value[..]);
            words.extend([rig.key(partition, index).into_bytes(), value]);
        }
        eventually("the values to be written", || {
            (show(&client.call_via(&rig.address(0), &words).unwrap()) == "OK").then_some(())
        });
    }
}

#[test]
#[ignore = "writes 4 GB to each of three nodes"]
fn a_node_loading_4_gb_refuses_every_stream() {
    let mut rig = Relayed::start(3, 2_048);
    std::thread::scope(|scope| {
        for node in 0..3 {
            let (rig, mut client) = (&rig, Client::new(None, PATIENCE));
            let partitions = rig.flowing(node, node).into_iter();
            scope.spawn(move || partitions.for_each(|it| fill(rig, &mut client, it)));
        }
    });
    rig.settle();
    rig.kill_subject();
    // A start reads only the runs' indexes, so without the leases it could end before we ask.
    let files = std::fs::read_dir(rig.cluster.data_dir(rig.subject)).unwrap().map(Result::unwrap);
    let runs = files.filter(|file| file.file_name().to_string_lossy().starts_with("checkpoint"));
    let mut leases = Vec::from_iter(runs.map(|file| lease(&file.path())));
    assert!(!leases.is_empty());
    let (started, mut last_refusal) = (Instant::now(), None);
    let rounds = restart_and_ask(&mut rig, |_| {
        leases.clear();
        last_refusal = Some(started.elapsed());
    });
    let bytes = rig.status_with_copies(rig.subject).bytes_to_load;
    println!("opened {bytes} bytes; refused {rounds} x 2,048 opens, until {last_refusal:?}");
    assert!(rounds > 0 && bytes > 4 << 30);
    rig.wait_until(|it| it.nodes.iter().map(|node| node.usage.keys).sum::<u64>() == 2_048 * 2_048);
}
