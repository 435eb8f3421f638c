//! Rule N4: an operator's command that arrives late is refused.
//!
//! TCP goes on delivering after its sender has given up, at any hop. So a command first takes a
//! ticket from whoever will carry it out. Only that one honours it, not for long, and not after a
//! later ticket. The order of commands does not rest on the time limit, which only ends the doubt
//! about one that failed.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, MutexGuard, watch};
use tokio::time::{Instant, timeout_at};

use crate::arrivals::{Arrival, Arrivals, Precedents};

pub const TICKET_LIFETIME: Duration = Duration::from_secs(5);
/// How long an edit keeps the next one waiting. After that, whichever is slower must try again.
const TURN: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    issuer: u64,
    /// The issuer's age at the time.
    issued: Duration,
}

impl Ticket {
    pub(crate) fn has_issuer_of(&self, other: &Self) -> bool {
        self.issuer == other.issuer
    }
}

#[derive(Debug)]
pub struct Late;

/// The issuer: one process, or one term of a leader.
pub struct Tickets {
    id: u64,
    since: Instant,
    latest_redeemed: Mutex<Duration>,
}

impl Tickets {
    pub fn new() -> Self {
        Self { id: rand::random(), since: Instant::now(), latest_redeemed: Mutex::default() }
    }

    pub fn issue(&self) -> Ticket {
        Ticket { issuer: self.id, issued: self.since.elapsed() }
    }

    /// The next command waits until the result is dropped.
    pub async fn redeem(&self, ticket: Ticket) -> Result<MutexGuard<'_, Duration>, Late> {
        let mut latest = self.latest_redeemed.lock().await;
        let now = self.since.elapsed();
        let earliest = now.saturating_sub(TICKET_LIFETIME).max(*latest);
        if ticket.issuer != self.id || !(earliest..=now).contains(&ticket.issued) {
            return Err(Late);
        }
        *latest = ticket.issued;
        Ok(latest)
    }
}

/// Tickets for edits of the users, which any client may cause. They are given out in turn, or an
/// editor near the leader would make every other one late, and operators' commands too.
pub struct Turns {
    pub tickets: Tickets,
    last_issued: Mutex<Option<Ticket>>,
    last_ended: watch::Sender<Option<Ticket>>,
    /// `None` until the first turn.
    arrivals: parking_lot::Mutex<Option<Arrivals>>,
}

impl Turns {
    pub fn new() -> Self {
        let (last_issued, last_ended, arrivals) = Default::default();
        Self { tickets: Tickets::new(), last_issued, last_ended, arrivals }
    }

    /// Waits for the turns that were asked for before.
    pub async fn begin(&self) -> Ticket {
        let mut last = self.last_issued.lock().await;
        if let Some(ticket) = *last {
            let mut ended = self.last_ended.subscribe();
            let limit = self.tickets.since + ticket.issued + TURN;
            timeout_at(limit, ended.wait_for(|it| *it == Some(ticket))).await.ok();
        }
        self.last_ended.send_replace(None);
        *last.insert(self.tickets.issue())
    }

    /// For the turn that has just begun. At the first, `edited_at` covers the earlier leaders' edits.
    pub fn precedents(&self, edited_at: Instant) -> Precedents {
        self.arrivals.lock().get_or_insert_with(|| Arrivals::new(edited_at)).precedents()
    }

    pub fn note(&self, ticket: Ticket, edits: &[Arrival]) {
        if let Some(arrivals) = self.arrivals.lock().as_mut().filter(|_| self.has_issued(ticket)) {
            let issued = self.tickets.since + ticket.issued.min(self.tickets.since.elapsed());
            edits.iter().for_each(|&edit| arrivals.note(edit, issued));
        }
    }

    pub fn has_issued(&self, ticket: Ticket) -> bool {
        ticket.issuer == self.tickets.id
    }

    pub fn end(&self, ticket: Ticket) {
        if self.has_issued(ticket) {
            self.last_ended.send_replace(Some(ticket));
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_ticket_is_refused_by_another_issuer_after_a_later_one_and_when_old() {
        let (tickets, other) = (Tickets::new(), Tickets::new());
        let first = tickets.issue();
        assert!(other.redeem(first).await.is_err());
        advance(Duration::from_millis(1)).await;
        assert!(tickets.redeem(tickets.issue()).await.is_ok());
        assert!(tickets.redeem(first).await.is_err());

        let last = tickets.issue();
        advance(TICKET_LIFETIME + Duration::from_millis(1)).await;
        assert!(tickets.redeem(last).await.is_err());
        assert!(tickets.redeem(tickets.issue()).await.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn a_turn_waits_for_the_one_before_until_that_ends_or_has_had_its_time() {
        let (turns, start) = (Turns::new(), Instant::now());
        turns.end(turns.begin().await);
        let stalled = turns.begin().await;
        assert_eq!(start.elapsed(), Duration::ZERO);
        let next = turns.begin().await;
        assert_eq!(start.elapsed(), TURN);
        assert!(turns.tickets.redeem(next).await.is_ok());
        assert!(turns.tickets.redeem(stalled).await.is_err());
    }
}
