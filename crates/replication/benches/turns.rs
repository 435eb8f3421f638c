//! The replicators' CPU for one write, with no sockets, disks or tables.
//!
//! Eight nodes take turns on one thread, as if each had a turn a millisecond at 700,000 writes a
//! second. Run it with `cargo bench -p braidstream-replication`.

use std::hint::black_box;
use std::time::{Duration, Instant};

use braidstream_replication::{
    Appointment, Assignment, Changes, Identity, LinkId, Malformed, NodeId, PartitionId, Replicator,
    Seqno, Settings, Snapshot, State, StoredCopy,
};

const NODES: usize = 8;
const PARTITIONS: usize = 4096;
const WRITES_PER_TURN: usize = 88;
const WARM_UP_TURNS: u64 = 500;
const TURNS: u64 = 3000;
/// Between turns, a node's tables push this much out of the caches.
const TABLE_BYTES_PER_TURN: usize = 256 << 10;
const PHASES: [&str; 5] = ["timers", "propose", "synced", "receive", "transmit"];

/// Only copies what is committed, as a node does for its shards.
#[derive(Default)]
struct Sink;

impl State for Sink {
    type Snapshot = Self;

    fn is_valid_change(_: &[u8]) -> bool {
        true
    }

    fn apply(&mut self, _: Seqno, _: &[u8]) {}

    fn apply_all(&mut self, changes: Changes) {
        black_box(changes.records.to_vec());
    }

    fn snapshot(&self, _: Seqno) -> Self {
        unreachable!("no copy falls behind")
    }

    fn fork(&self) -> Self {
        Self
    }

    fn absorb(&mut self, _: &[u8]) -> Result<(), Malformed> {
        Err(Malformed)
    }
}

impl Snapshot for Sink {
    fn since(&self) -> Seqno {
        0
    }

    fn next_chunk(&mut self, _: &mut Vec<u8>) -> bool {
        false
    }
}

struct Node {
    replicator: Replicator<Sink>,
    /// With each peer's index.
    links: Vec<(usize, LinkId)>,
    batch: (u64, Vec<u8>),
}

fn id(index: usize) -> NodeId {
    (index % NODES) as NodeId + 1
}

fn start(index: usize) -> Node {
    let identity =
        Identity { cluster: 1, node: id(index), incarnation: 1, partitions: PARTITIONS, random: 0 };
    let settings = Settings { apply_delay: 50, ..Settings::default() };
    let mut replicator = Replicator::new(identity, settings, 0);
    replicator.handle_loaded((0..PARTITIONS).map(|_| StoredCopy::default()).collect());
    for partition in 0..PARTITIONS {
        let offsets = [0, 1 + partition / NODES % 3, 4 + partition / NODES % 4];
        let assignment = Assignment {
            epoch: 1,
            active: Some(Appointment { node: id(partition), incarnation: 1 }),
            copies: offsets.into_iter().map(|offset| id(partition + offset)).collect(),
            ..Assignment::default()
        };
        replicator.assign(partition as PartitionId, &assignment);
    }
    let peers = (0..NODES).filter(|&peer| peer != index);
    let connect = |peer| (peer, replicator.handle_connected((index < peer).then(|| id(peer))));
    Node { links: peers.map(connect).collect(), replicator, batch: (0, Vec::new()) }
}

/// One of a node's actives and a change's length. An eighth of them get half of the writes.
fn draw_write(random: &mut u64, index: usize) -> (PartitionId, usize) {
    *random = random.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
    let (actives, uniform) = (PARTITIONS / NODES, (*random >> 40) as f64 / f64::from(1 << 24));
    let rank = (uniform.powi(3) * actives as f64) as usize;
    ((rank * 37 % actives * NODES + index) as PartitionId, 73 + (*random >> 20) as usize % 200)
}

fn main() {
    let mut nodes = Vec::from_iter((0..NODES).map(start));
    let mut wires = vec![vec![Vec::new(); NODES]; NODES];
    let mut tables = vec![vec![1_u8; TABLE_BYTES_PER_TURN]; 1024];
    let (mut random, mut times) = (1, [Duration::ZERO; PHASES.len()]);
    let writing = 10..WARM_UP_TURNS + TURNS;
    for now in 0..writing.end + 100 {
        for (index, Node { replicator, links, batch }) in nodes.iter_mut().enumerate() {
            let table = &mut tables[(now as usize * NODES + index) % 1024];
            black_box(table).iter_mut().step_by(64).for_each(|byte| *byte ^= 1);
            let count = if writing.contains(&now) { WRITES_PER_TURN } else { 0 };
            let writes = Vec::from_iter((0..count).map(|_| draw_write(&mut random, index)));
            let (mut began, mut phases) = (Instant::now(), times.iter_mut());
            let mut end_phase = || {
                let elapsed = std::mem::replace(&mut began, Instant::now()).elapsed();
                if (WARM_UP_TURNS..writing.end).contains(&now) {
                    *phases.next().expect("each phase has a name") += elapsed;
                }
            };

            replicator.handle_time(now);
            end_phase();
            for group in writes.chunks(32) {
                replicator.prefetch(group.iter().map(|write| write.0));
                for &(partition, length) in group {
                    replicator.propose(partition, &[7; 300][..length]);
                }
            }
            let synced = batch.0;
            if let Some(next) = replicator.poll_journal(|| std::mem::take(&mut batch.1)) {
                *batch = next;
            }
            end_phase();
            replicator.handle_synced(synced);
            end_phase();
            for &(peer, link) in links.iter() {
                replicator.handle_bytes(link, &wires[peer][index]);
                wires[peer][index].clear();
            }
            end_phase();
            for &(peer, link) in links.iter() {
                while replicator.poll_transmit(link, &mut wires[index][peer]) {}
            }
            while replicator.poll_advanced().is_some() || replicator.poll_event().is_some() {}
            end_phase();
        }
    }

    // Each of three copies has committed its branch record and every write.
    let commits = |node: &Node| -> u64 {
        (0..PARTITIONS).map(|partition| node.replicator.commit(partition as PartitionId)).sum()
    };
    let records = PARTITIONS + writing.count() * NODES * WRITES_PER_TURN;
    assert_eq!(nodes.iter().map(commits).sum::<u64>(), 3 * records as u64);
    let nanos =
        |time: Duration| time.as_nanos() as usize / (TURNS as usize * NODES * WRITES_PER_TURN);
    PHASES.iter().zip(times).for_each(|(phase, time)| print!("{phase} {}, ", nanos(time)));
    let sent: u64 = nodes.iter().map(|node| node.replicator.counters().wire_bytes_sent).sum();
    println!("all {} ns a write, and {} bytes", nanos(times.iter().sum()), sent / records as u64);
}
