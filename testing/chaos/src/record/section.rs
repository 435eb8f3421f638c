//! A section while it is in use: what to send it next, and when to leave it for a new one.

use rand::RngExt;

use super::keys::{Keys, SectionKeys};
use crate::history::{Buyer, FREE, Life, Micros, Node, Operation, Reply, Request, Section};

/// Requests that race each other on the same keys.
pub const BURST: usize = 4;
pub const OPERATIONS: usize = 64;
/// The checker's work can double with each.
const MAX_UNKNOWN_WRITES: usize = 6;

pub struct OpenSection {
    pub keys: SectionKeys,
    pub record: Section,
    /// The one copy that its stale reads go to.
    pub stale_node: Node,
    /// Bits, by the operations' indexes.
    in_flight: u128,
    /// The best guess, so that confirmations and releases often succeed.
    holders: [Buyer; 2],
}

impl OpenSection {
    pub fn new(id: u64, keys: &Keys, stale_node: Node) -> Self {
        let (partition, operations) =
            (keys.partition_of(id) as u16, Vec::with_capacity(OPERATIONS));
        let record = Section { id, partition, operations };
        Self { keys: keys.section(id), record, stale_node, in_flight: 0, holders: [FREE; 2] }
    }

    pub fn is_idle(&self) -> bool {
        self.in_flight == 0
    }

    pub fn is_waiting_for(&self, active: Node) -> bool {
        let mut operations = self.record.operations.iter().enumerate();
        !self.is_idle()
            && operations.any(|(index, it)| self.in_flight >> index & 1 == 1 && it.node == active)
    }

    pub fn is_used_up(&self) -> bool {
        let operations = &self.record.operations;
        let unknown = operations.iter().filter(|it| it.request.is_write() && it.reply.is_unknown());
        operations.len() >= OPERATIONS || unknown.count() >= MAX_UNKNOWN_WRITES
    }

    /// Each burst has one request that always changes something, by which outages are timed.
    pub fn choose_counting(random: &mut impl RngExt) -> Request {
        match random.random_range(0..4) {
            0 => Request::Assign,
            1 => Request::Clear,
            _ => Request::Count,
        }
    }

    /// From 40 ms, so that most holds are seen to end, to 10 s, so that some span a restart.
    /// Seven in ten never end, so that their loss shows however late they are next read.
    fn choose_life(random: &mut impl RngExt) -> Life {
        match random.random_range(0..20) {
            0..3 => Life::Millis(40),
            3..6 => Life::Millis(10f64.powf(random.random_range(2.0..4.0)) as u16),
            _ => Life::Long,
        }
    }

    pub fn choose(&self, random: &mut impl RngExt) -> Request {
        let (seat, life) = (random.random_range(0..2), Self::choose_life(random));
        let holder = self.holders[usize::from(seat)];
        match random.random_range(0..100) {
            0..12 if holder != FREE => Request::Confirm { seat, holder },
            12..32 if holder != FREE => Request::Release { seat, holder },
            0..45 => Request::Hold { seat, life },
            45..53 => Request::HoldBoth { life },
            53..65 => Request::Read,
            65..73 => Request::StaleRead,
            _ => Self::choose_counting(random),
        }
    }

    /// Returns the operation's index.
    pub fn begin(&mut self, operation: Operation) -> usize {
        let index = self.record.operations.len();
        self.record.operations.push(operation);
        self.in_flight |= 1 << index;
        index
    }

    pub fn end(&mut self, index: usize, reply: Reply, now: Micros) {
        let (operation, me) = (&mut self.record.operations[index], index as Buyer + 1);
        (operation.reply, operation.took) = (reply, now - operation.sent_at);
        self.in_flight &= !(1 << index);
        match (operation.request, reply) {
            (Request::Hold { seat, .. }, Reply::Holder(holder @ 1..)) => {
                self.holders[usize::from(seat)] = holder;
            }
            (Request::Read, Reply::Contents(contents)) => self.holders = contents.seats,
            _ if !reply.is_change() => {}
            (Request::Hold { seat, .. } | Request::Confirm { seat, .. }, _) => {
                self.holders[usize::from(seat)] = me;
            }
            (Request::Release { seat, .. }, _) => self.holders[usize::from(seat)] = FREE,
            (Request::HoldBoth { .. } | Request::Assign, _) => self.holders = [me; 2],
            (Request::Clear, _) => self.holders = [FREE; 2],
            _ => {}
        }
    }
}
