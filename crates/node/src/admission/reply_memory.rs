//! The memory of large replies, which is reserved before a reply is kept (rule I4).

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::request::ClientId;
use crate::{Settings, Ticket};

/// How many clients' full shares there are.
const SHARES: usize = 4;
/// A reply is kept only while this many of its size would fit. So clients that do not read leave
/// room for replies that are smaller than theirs.
const HEADROOM_FACTOR: usize = 4;
/// Or this many, if its client has sent nothing since, and so is likely to be waiting for it.
const AWAITED_HEADROOM_FACTOR: usize = 2;

/// Clones share one budget. A node's shards must all have the same.
#[derive(Clone, Debug)]
pub struct ReplyMemory(Arc<Mutex<Budget>>);

#[derive(Debug)]
struct Budget {
    client_limit: usize,
    total: usize,
    by_client: BTreeMap<ClientId, usize>,
    by_ticket: BTreeMap<Ticket, usize>,
    shortages: u64,
}

/// Dropping it gives the memory back.
#[derive(Debug)]
pub struct Reservation {
    memory: ReplyMemory,
    ticket: Ticket,
    bytes: usize,
}

impl ReplyMemory {
    pub fn new(settings: &Settings) -> Self {
        let (client_limit, total) = (settings.client_reply_bytes, 0);
        let (by_client, by_ticket, shortages) = Default::default();
        Self(Arc::new(Mutex::new(Budget { client_limit, total, by_client, by_ticket, shortages })))
    }

    pub fn reserved_bytes(&self) -> usize {
        self.0.lock().total
    }

    pub(crate) fn has_room(&self, ticket: Ticket, bytes: usize, is_latest: bool) -> bool {
        self.0.lock().has_room(ticket, bytes, is_latest)
    }

    /// Whether the client's earlier replies must leave before half of its share would fit.
    pub(crate) fn is_backed_up(&self, ticket: Ticket) -> bool {
        let mut budget = self.0.lock();
        let bytes = budget.client_limit / 2;
        budget.earlier_bytes(ticket) > 0 && !budget.has_room(ticket, bytes, false)
    }

    /// `is_latest` if the client has sent no later request.
    pub fn reserve(&self, ticket: Ticket, bytes: usize, is_latest: bool) -> Option<Reservation> {
        let mut budget = self.0.lock();
        if !budget.has_room(ticket, bytes, is_latest) {
            return None;
        }
        budget.total += bytes;
        *budget.by_client.entry(ticket.client()).or_default() += bytes;
        *budget.by_ticket.entry(ticket).or_default() += bytes;
        Some(Reservation { memory: self.clone(), ticket, bytes })
    }
}

impl Budget {
    fn earlier_bytes(&self, ticket: Ticket) -> usize {
        let later = self.by_ticket.range(ticket..=Ticket { sequence: u32::MAX, ..ticket });
        let held = self.by_client.get(&ticket.client()).copied().unwrap_or(0);
        held - later.map(|(_, bytes)| bytes).sum::<usize>()
    }

    /// Only a client's earlier replies count against a request, since its later ones cannot leave
    /// before it does. The second half of the budget is for clients that hold nothing earlier.
    fn has_room(&mut self, ticket: Ticket, bytes: usize, is_latest: bool) -> bool {
        let (earlier, limit) = (self.earlier_bytes(ticket), SHARES * self.client_limit);
        if earlier > 0 {
            return earlier + bytes <= self.client_limit && self.total + bytes <= limit / 2;
        }
        let factor = if is_latest { AWAITED_HEADROOM_FACTOR } else { HEADROOM_FACTOR };
        let has_room = self.total == 0 || self.total + factor * bytes <= limit;
        // A reply that is huge itself is no reason to close anybody.
        self.shortages += u64::from(!has_room && self.total > limit - limit / 4);
        has_room
    }
}

impl Reservation {
    /// It rises many times a second while a client that holds no earlier reply waits for memory,
    /// and three quarters of that are taken.
    pub fn shortages(&self) -> u64 {
        self.memory.0.lock().shortages
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        fn give_back<K: Ord>(held: &mut BTreeMap<K, usize>, key: K, bytes: usize) {
            let left = held.remove(&key).expect("it was reserved") - bytes;
            held.extend((left > 0).then_some((key, left)));
        }
        let mut budget = self.memory.0.lock();
        budget.total -= self.bytes;
        give_back(&mut budget.by_client, self.ticket.client(), self.bytes);
        give_back(&mut budget.by_ticket, self.ticket, self.bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_client_waits_for_its_own_earlier_replies_and_leaves_room_for_others() {
        let memory = ReplyMemory::new(&Settings { client_reply_bytes: 100, ..Settings::default() });
        let reserve = |connection, sequence| {
            memory.reserve(Ticket { thread: 0, connection, sequence }, 50, false)
        };
        let mut held = vec![reserve(0, 5).unwrap(), reserve(0, 6).unwrap()];
        assert!(reserve(0, 7).is_none());
        held.extend([reserve(0, 4).unwrap(), reserve(1, 0).unwrap()]);
        assert!(reserve(1, 1).is_none(), "half of the budget is taken");
        held.extend((2..9).filter_map(|connection| reserve(connection, 0)));
        assert_eq!(memory.reserved_bytes(), 250);
        let newcomer = |connection| Ticket { thread: 0, connection, sequence: 0 };
        assert!(memory.has_room(newcomer(9), 30, false));
        held.extend(
            (9..20).filter_map(|connection| memory.reserve(newcomer(connection), 50, true)),
        );
        assert_eq!(memory.reserved_bytes(), 350);
        assert_eq!(held[0].shortages(), 9, "only these last were refused for lack of memory");
        assert!(reserve(1, 1).is_none());
        assert_eq!(held[0].shortages(), 9, "it waits for its own reply");
        drop(held);
        assert_eq!(memory.reserved_bytes(), 0);
    }
}
