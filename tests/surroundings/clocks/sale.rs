//! Buyers who keep asking every node for every seat, and the check that no two held one at once.
//!
//! A refusal is always allowed, and so is a hold that lasts longer.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, Mutex, MutexGuard};
use std::thread::{JoinHandle, sleep};
use std::time::Duration;

use braidstream_bench::client::hash_tags;
use braidstream_rig::{PATIENCE, Rig, eventually};
use braidstream_seats::resp::{Connection, Value, write};

use super::{TOLERANCE_MS, unix_millis};

use crate::support::{PARTITIONS, SEATS};

const ROUND: Duration = Duration::from_millis(40);
/// So that each block has a seat in every partition.
static TAGS: LazyLock<Vec<u32>> = LazyLock::new(|| hash_tags(PARTITIONS as usize));
const RETRYABLE: [&str; 6] =
    ["MOVED", "TRYAGAIN", "UNAVAILABLE", "LOADING", "CLUSTERDOWN", "AMBIGUOUS"];

/// How many milliseconds a hold lasts from when it is sent.
#[derive(Clone, Copy, Debug)]
pub enum Terms {
    /// `PX`
    Relative(i64),
    /// `PXAT`
    Absolute(i64),
}

pub const FIVE_MINUTES: Terms = Terms::Relative(300_000);
pub const BRIEF: Terms = Terms::Relative(500);
pub const ABSOLUTE: Terms = Terms::Absolute(1_500);

/// Some seats, by their numbers.
pub type Block = std::ops::Range<usize>;

struct Seat {
    terms: Terms,
    is_on_sale: bool,
    /// When it was last granted, or found taken.
    answered_at: i64,
    holds: Vec<Hold>,
}

/// An acknowledged hold. It was certainly in force from the one time to the other.
#[derive(Clone, Copy)]
struct Hold {
    node: u32,
    acknowledged_at: i64,
    ends_at: i64,
}

#[derive(Default)]
struct Shared {
    seats: Mutex<Vec<Seat>>,
    is_closed: AtomicBool,
}

pub struct Sale {
    shared: Arc<Shared>,
    buyers: Vec<JoinHandle<()>>,
}

/// A connection, and the requests on their way: for which seat, and when the hold would end.
pub struct Order {
    node: u32,
    connection: Connection,
    requests: Vec<(usize, i64)>,
}

impl Order {
    /// Returns once the node has accepted the connection.
    pub fn new(rig: &Rig, node: u32) -> Self {
        let address = rig.address(node);
        let mut connection = Connection::connect(address, PATIENCE).unwrap();
        connection.call(&["PING"]).unwrap();
        Self { node, connection, requests: Vec::new() }
    }
}

impl Sale {
    pub fn open(rig: &Rig) -> Self {
        let shared = Arc::<Shared>::default();
        let start = |node| {
            let (shared, address) = (Arc::clone(&shared), rig.address(node));
            std::thread::spawn(move || shared.keep_buying(node, &address))
        };
        Self { buyers: rig.cluster.ids().into_iter().map(start).collect(), shared }
    }

    pub fn offer(&self, terms: Terms) -> Block {
        self.shared.add(terms, true)
    }

    /// Offers seats, and waits until they are all held.
    #[track_caller]
    pub fn sell(&self, terms: Terms) -> Block {
        let block = self.offer(terms);
        self.wait("the seats are held", &block, |seat| seat.answered_at > 0);
        block
    }

    /// Asks one node for new seats, which the other buyers hear of only once it has answered.
    pub fn place(&self, order: &mut Order, terms: Terms) {
        self.shared.send(order, self.shared.add(terms, false)).unwrap();
    }

    pub fn collect(&self, mut order: Order) {
        self.shared.receive(&mut order).unwrap();
    }

    /// Waits until each of these seats has once more been granted, or found taken.
    #[track_caller]
    fn contest(&self, block: &Block) {
        let since = unix_millis();
        self.wait("the seats are served", block, |seat| seat.answered_at > since);
    }

    /// Waits until each of these seats goes to one more buyer, so a hold that it has must end.
    #[track_caller]
    pub fn resell(&self, block: &Block) {
        let since = unix_millis();
        self.wait("the seats are sold again", block, |seat| {
            seat.holds.iter().any(|hold| hold.acknowledged_at > since)
        });
    }

    /// Checks that holds are granted and end again, and then the whole record.
    #[track_caller]
    pub fn close_in_service(self) {
        self.resell(&self.sell(BRIEF));
        let all = 0..self.shared.seats().len();
        self.contest(&all);
        self.close();
    }

    #[track_caller]
    pub fn close(mut self) {
        self.shared.is_closed.store(true, Relaxed);
        self.buyers.drain(..).for_each(|buyer| buyer.join().unwrap());
        self.check();
    }

    #[track_caller]
    pub fn check(&self) {
        let seats = self.shared.seats();
        let (twice, count) = (Vec::from_iter(seats.iter().filter_map(Seat::overlap)), seats.len());
        drop(seats);
        assert!(twice.is_empty(), "{} of {count} seats were sold twice: {}", twice.len(), twice[0]);
    }

    #[track_caller]
    fn wait(&self, what: &str, block: &Block, is_done: impl Fn(&Seat) -> bool) {
        eventually(what, || {
            self.check();
            self.shared.seats()[block.clone()].iter().all(&is_done).then_some(())
        });
    }
}

impl Drop for Sale {
    fn drop(&mut self) {
        self.shared.is_closed.store(true, Relaxed);
    }
}

impl Seat {
    fn overlap(&self) -> Option<String> {
        let is_within = |a: &Hold, b: &Hold| a.acknowledged_at < b.ends_at - TOLERANCE_MS;
        self.holds.iter().enumerate().find_map(|(index, second)| {
            let mut earlier = self.holds[..index].iter();
            let first = earlier.find(|it| is_within(second, it) && is_within(it, second))?;
            let (early, terms) = (first.ends_at - second.acknowledged_at, self.terms);
            let (by, then_by) = (first.node, second.node);
            Some(format!("node {then_by} ended node {by}'s hold, {terms:?}, {early} ms early"))
        })
    }
}

impl Shared {
    fn seats(&self) -> MutexGuard<'_, Vec<Seat>> {
        self.seats.lock().unwrap()
    }

    fn add(&self, terms: Terms, is_on_sale: bool) -> Block {
        let mut seats = self.seats();
        let block = seats.len()..seats.len() + SEATS;
        let seat = || Seat { terms, is_on_sale, answered_at: 0, holds: vec![] };
        seats.resize_with(block.end, seat);
        block
    }

    fn keep_buying(&self, node: u32, address: &str) {
        let mut open = None;
        while !self.is_closed.load(Relaxed) {
            sleep(ROUND);
            let connect = || {
                let connection = Connection::connect(address, PATIENCE).ok()?;
                Some(Order { node, connection, requests: Vec::new() })
            };
            let Some(mut order) = open.take().or_else(connect) else { continue };
            let seats = self.seats();
            let on_sale = Vec::from_iter((0..seats.len()).filter(|&seat| seats[seat].is_on_sale));
            drop(seats);
            let outcome = self.send(&mut order, on_sale).and_then(|()| self.receive(&mut order));
            open = outcome.ok().map(|()| order);
        }
    }

    fn send(
        &self,
        order: &mut Order,
        seats: impl IntoIterator<Item = usize>,
    ) -> std::io::Result<()> {
        let (mut pipeline, now) = (Vec::new(), unix_millis());
        for seat in seats {
            let (option, value, life) = match self.seats()[seat].terms {
                Terms::Relative(life) => ("PX", life, life),
                Terms::Absolute(life) => ("PXAT", now + life, life),
            };
            let tag = TAGS[seat % TAGS.len()];
            let (key, value) = (format!("seat{seat}{{{tag}}}"), value.to_string());
            write::request(&mut pipeline, &["SET", &key, "ada", "NX", option, &value]);
            order.requests.push((seat, now + life));
        }
        order.connection.send_raw(&pipeline)
    }

    fn receive(&self, order: &mut Order) -> std::io::Result<()> {
        for (seat, ends_at) in order.requests.drain(..) {
            let (reply, acknowledged_at) = (order.connection.receive()?, unix_millis());
            let seat = &mut self.seats()[seat];
            seat.is_on_sale = true;
            if let Value::Error(text) = &reply {
                let is_retryable = RETRYABLE.iter().any(|it| text.starts_with(it.as_bytes()));
                assert!(is_retryable, "{}", text.escape_ascii());
                continue;
            }
            seat.answered_at = acknowledged_at;
            if reply.as_str() == Some("OK") {
                seat.holds.push(Hold { node: order.node, acknowledged_at, ends_at });
            }
        }
        Ok(())
    }
}
