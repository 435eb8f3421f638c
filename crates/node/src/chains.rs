//! Keeps a connection's requests from passing one that was refused (rule W9).
//!
//! A connection's requests to one partition form a *chain*. A refusal that invites a resend breaks
//! the chain, and the rest of it gets that refusal too. The port starts a new chain with the input
//! that arrives after it has heard of the break. [`Chains`] is the port's half, and [`Breaks`] the node's.

use std::cmp::Ordering;
use std::num::NonZeroU64;

use braidstream_replication::{Millis, PartitionId};
use foldhash::HashMap;

use crate::request::ClientId;
use crate::{Refusal, Request, Ticket};

/// Packed, since every request carries one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(Rust, packed(2))]
pub struct Chain {
    /// That of a connection's later chain is greater, and so is any of a later connection.
    number: NonZeroU64,
    /// A refusal that spares reads ends only a *round* of writes. The chain goes on, since its
    /// reads may yet be refused, and must then stop all that is behind them.
    round: u16,
}

impl Chain {
    fn first_round(number: NonZeroU64) -> Self {
        Self { number, round: 0 }
    }

    fn next(self) -> Self {
        Self::first_round(self.number.saturating_add(1))
    }

    fn compare_numbers(self, other: Self) -> Ordering {
        self.number.get().cmp(&other.number.get())
    }

    fn compare_rounds(self, other: Self) -> Ordering {
        self.round.wrapping_sub(other.round).cast_signed().cmp(&0)
    }
}

/// One connection's chains. A *position* is any measure of its input that grows, such as bytes.
#[derive(Debug)]
pub struct Chains {
    /// Of the partitions that are not in `restarts`.
    usual: Chain,
    latest: Chain,
    restarts: HashMap<PartitionId, Restart>,
    /// The partitions whose restart has no position yet.
    unplaced: Vec<PartitionId>,
}

#[derive(Debug)]
struct Restart {
    chain: Chain,
    /// Requests before this position get `refusal`.
    position: u64,
    refusal: Refusal,
}

impl Chains {
    /// `connection` counts the port's connections, since their tickets are reused.
    pub fn new(connection: u64) -> Self {
        let first = Chain::first_round(NonZeroU64::MIN.saturating_add(connection << 32));
        Self { usual: first, latest: first, restarts: HashMap::default(), unplaced: Vec::new() }
    }

    /// The chain that the partition's next request joins.
    #[inline]
    pub fn current(&self, partition: PartitionId) -> Chain {
        self.restarts.get(&partition).map_or(self.usual, |restart| restart.chain)
    }

    /// What the port must answer by itself to the request at this position.
    #[inline]
    pub fn refusal_at(&self, request: Request, position: u64) -> Option<Refusal> {
        let restart = self.restarts.get(&request.partition).filter(|it| position < it.position)?;
        Some(restart.refusal).filter(|it| it.covers(request))
    }

    /// Until [`Self::note_arrived`], all further requests to its partition are refused.
    pub fn note_refusal(&mut self, request: Request, refusal: Refusal) {
        let current = self.current(request.partition);
        let Some(broken) = request.chain.filter(|_| refusal.invites_resend()) else { return };
        let chain = if refusal.covers_reads() && broken.compare_numbers(current).is_eq() {
            self.latest = self.latest.next();
            self.latest
        } else if broken == current {
            Chain { round: current.round.wrapping_add(1), ..current }
        } else {
            return;
        };
        self.restarts.insert(request.partition, Restart { chain, position: u64::MAX, refusal });
        self.unplaced.push(request.partition);
    }

    /// Takes the end of the input that has arrived. Call it before any reply is sent, so that
    /// the client's resend is not refused.
    #[inline]
    pub fn note_arrived(&mut self, position: u64) {
        for partition in self.unplaced.drain(..) {
            self.restarts.entry(partition).and_modify(|restart| restart.position = position);
        }
    }

    /// Every request that has arrived has been answered.
    #[inline]
    pub fn note_idle(&mut self) {
        if !self.restarts.is_empty() {
            self.usual = self.latest.next();
            (self.latest, self.restarts, self.unplaced) =
                (self.usual, HashMap::default(), Vec::new());
        }
    }

    pub fn allocated_bytes(&self) -> usize {
        self.restarts.capacity() * size_of::<(PartitionId, Restart)>()
    }
}

/// The chains that have lately been broken.
#[derive(Default)]
pub(crate) struct Breaks {
    latest: HashMap<(ClientId, PartitionId), Break>,
    next_cleaning: Millis,
}

struct Break {
    chain: Chain,
    /// The first refused request of the round in `chain`.
    first: (Ticket, Refusal),
    /// The chain's first whose refusal covers reads too.
    first_for_reads: Option<(Ticket, Refusal)>,
    /// When the chain last had a request refused.
    at: Millis,
}

impl Breaks {
    pub fn note_refusal(&mut self, request: Request, refusal: Refusal, now: Millis) {
        let Some(chain) = request.chain.filter(|_| refusal.invites_resend()) else { return };
        let this = (request.ticket, refusal);
        let new = || Break { chain, first: this, first_for_reads: None, at: now };
        let key = (request.ticket.client(), request.partition);
        let known = self.latest.entry(key).or_insert_with(new);
        if chain.compare_numbers(known.chain).is_gt() {
            *known = new();
        }
        let is_same = chain.compare_numbers(known.chain).is_eq();
        let is_before = |other: (Ticket, _)| this.0.precedes(other.0);
        if (is_same && chain.compare_rounds(known.chain).is_gt())
            || (chain == known.chain && is_before(known.first))
        {
            (known.chain, known.first) = (chain, this);
        }
        if is_same && refusal.covers_reads() && known.first_for_reads.is_none_or(is_before) {
            known.first_for_reads = Some(this);
        }
        known.at = now;
    }

    /// What the request gets in place of its turn. An older chain is refused whole, since its own
    /// break is no longer known, and so are the writes of an older round.
    #[inline]
    pub fn refusal_of(&self, request: Request) -> Option<Refusal> {
        let chain = request.chain.filter(|_| !self.latest.is_empty())?;
        let known = self.latest.get(&(request.ticket.client(), request.partition))?;
        match chain.compare_numbers(known.chain) {
            Ordering::Less if known.first.1.covers(request) => return Some(known.first.1),
            Ordering::Less => return Some(Refusal::Unavailable),
            Ordering::Equal => {}
            Ordering::Greater => return None,
        }
        let is_ahead = |it: &(Ticket, Refusal)| it.0.precedes(request.ticket);
        let round = chain.compare_rounds(known.chain);
        if request.may_write && (round.is_lt() || (round.is_eq() && is_ahead(&known.first))) {
            return Some(known.first.1);
        }
        known.first_for_reads.filter(is_ahead).map(|it| it.1)
    }

    /// A request that had arrived before a break is overdue by `answer_limit` after it. It may not
    /// have been given up yet, so `oldest` tells when a partition's earliest such request arrived.
    #[inline]
    pub fn forget_old(
        &mut self,
        answer_limit: Millis,
        now: Millis,
        oldest: impl Fn(PartitionId) -> Millis,
    ) {
        if !self.latest.is_empty() && now >= self.next_cleaning {
            self.next_cleaning = now + answer_limit;
            self.latest.retain(|key, known| now.min(oldest(key.1)) < known.at + answer_limit);
            self.latest.shrink_to_fit();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MOVED: Refusal = Refusal::Moved(1);

    fn request(chains: &Chains, partition: PartitionId, sequence: u32) -> Request {
        Request {
            ticket: Ticket { thread: 0, connection: 0, sequence },
            partition,
            may_write: true,
            allows_stale: false,
            is_keyless: false,
            chain: Some(chains.current(partition)),
            tag: 0,
        }
    }

    #[test]
    fn a_refusal_stops_only_what_is_behind_it_in_its_partition() {
        let (chains, mut breaks) = (Chains::new(1), Breaks::default());
        let requests = [(0, u32::MAX - 1), (0, u32::MAX), (1, 0), (0, 1)];
        let requests = requests.map(|(partition, sequence)| request(&chains, partition, sequence));
        breaks.note_refusal(requests[0], Refusal::TooLarge, 0);
        breaks.note_refusal(requests[1], MOVED, 0);
        assert_eq!(requests.map(|it| breaks.refusal_of(it)), [None, None, None, Some(MOVED)]);
    }

    #[test]
    fn the_port_refuses_what_had_arrived_and_the_node_serves_what_comes_later() {
        let (mut chains, mut breaks) = (Chains::new(1), Breaks::default());
        let [first, second] = [0, 1].map(|sequence| request(&chains, 0, sequence));
        breaks.note_refusal(first, MOVED, 0);
        chains.note_refusal(first, MOVED);
        chains.note_arrived(10);
        // The rest of a broken chain does not break the next, or a busy connection would never recover.
        chains.note_refusal(second, MOVED);
        assert_eq!(
            [9, 10].map(|position| chains.refusal_at(second, position)),
            [Some(MOVED), None]
        );
        assert_eq!(chains.refusal_at(request(&chains, 1, 2), 9), None);
        assert_eq!(breaks.refusal_of(request(&chains, 0, 2)), None);
        chains.note_idle();
        assert_eq!(breaks.refusal_of(request(&chains, 0, 2)), None);
    }

    #[test]
    fn a_full_node_refuses_the_writes_behind_a_refused_one_and_serves_the_reads() {
        let (mut chains, mut breaks) = (Chains::new(1), Breaks::default());
        let [earlier, first, write] = [0, 1, 2].map(|sequence| request(&chains, 0, sequence));
        let behind = [write, Request { may_write: false, ..write }];
        breaks.note_refusal(first, Refusal::Full, 0);
        chains.note_refusal(first, Refusal::Full);
        assert_eq!(behind.map(|it| breaks.refusal_of(it)), [Some(Refusal::Full), None]);
        assert_eq!(behind.map(|it| chains.refusal_at(it, 0)), [Some(Refusal::Full), None]);
        breaks.note_refusal(earlier, MOVED, 0);
        chains.note_refusal(earlier, MOVED);
        assert_eq!(behind.map(|it| breaks.refusal_of(it)), [Some(MOVED); 2]);
        assert_eq!(behind.map(|it| chains.refusal_at(it, 0)), [Some(MOVED); 2]);
    }

    #[test]
    fn a_read_that_is_refused_behind_a_full_nodes_refusal_stops_the_reads_behind_it() {
        let (chains, mut breaks) = (Chains::new(1), Breaks::default());
        let read = |sequence| Request { may_write: false, ..request(&chains, 0, sequence) };
        breaks.note_refusal(request(&chains, 0, 0), Refusal::Full, 0);
        breaks.note_refusal(read(2), MOVED, 0);
        assert_eq!([1, 3].map(|it| breaks.refusal_of(read(it))), [None, Some(MOVED)]);
    }

    #[test]
    fn a_read_that_is_refused_late_stops_what_was_sent_after_a_full_nodes_refusal() {
        let (mut chains, mut breaks) = (Chains::new(1), Breaks::default());
        let as_read = |request| Request { may_write: false, ..request };
        let (refused, slow) = (request(&chains, 0, 0), as_read(request(&chains, 0, 1)));
        breaks.note_refusal(refused, Refusal::Full, 0);
        chains.note_refusal(refused, Refusal::Full);
        chains.note_arrived(10);
        let later = [request(&chains, 0, 2), as_read(request(&chains, 0, 3))];
        assert_eq!(later.map(|it| breaks.refusal_of(it)), [None; 2]);
        breaks.note_refusal(slow, MOVED, 0);
        assert_eq!(later.map(|it| breaks.refusal_of(it)), [Some(MOVED); 2]);
        chains.note_refusal(slow, MOVED);
        chains.note_arrived(20);
        let next = request(&chains, 0, 4);
        assert_eq!([19, 20].map(|at| chains.refusal_at(next, at)), [Some(MOVED), None]);
        assert_eq!(breaks.refusal_of(next), None);
    }

    #[test]
    fn a_read_of_an_older_chain_does_not_get_a_full_nodes_refusal() {
        let (mut chains, mut breaks) = (Chains::new(1), Breaks::default());
        let slow = Request { may_write: false, ..request(&chains, 0, 1) };
        chains.note_refusal(request(&chains, 0, 0), MOVED);
        breaks.note_refusal(request(&chains, 0, 2), Refusal::Full, 0);
        assert_eq!(breaks.refusal_of(slow), Some(Refusal::Unavailable));
    }

    #[test]
    fn a_break_outlives_a_newer_one_and_spares_the_next_connection() {
        let (mut chains, mut breaks) = (Chains::new(1), Breaks::default());
        let [first, second] = [0, 1].map(|sequence| request(&chains, 0, sequence));
        breaks.note_refusal(first, MOVED, 0);
        chains.note_refusal(first, MOVED);
        breaks.note_refusal(request(&chains, 0, 2), MOVED, 0);
        assert_eq!(breaks.refusal_of(second), Some(MOVED));
        assert_eq!(breaks.refusal_of(request(&Chains::new(2), 0, 3)), None);
        breaks.forget_old(1_000, 1_000, |_| Millis::MAX);
        assert!(breaks.latest.is_empty());
    }
}
