//! Charges what a node holds for its gateways to its clients' budget, and reads a link only as far as
//! that allows (rule D2). What is not read waits in the gateway, which has bounds of its own.
//!
//! Links stop before the budget is short, so gateways alone never put a node's own clients on rations.

use crate::gateway::link::{Link, READ_BYTES};
use crate::port::Shared;

/// What an open request takes beside its program and its reply.
const REQUEST_BYTES: usize = 192;
/// Each reply moves the estimate of a reply's size this fraction of the way to its own.
const ESTIMATE_STEP: usize = 16;
/// However many links there are, each may hold this much.
const MIN_SHARE_BYTES: usize = 8 << 10;

/// What one link has been charged for.
#[derive(Default)]
pub struct Account {
    pub open_requests: usize,
    pub open_bytes: usize,
    /// The part of its unsent replies that the budget for large ones covers.
    pub reserved_bytes: usize,
    reply_estimate: usize,
    charge: usize,
}

impl Account {
    #[inline]
    pub fn note_request(&mut self, bytes: usize) {
        (self.open_requests, self.open_bytes) = (self.open_requests + 1, self.open_bytes + bytes);
    }

    #[inline]
    pub fn note_answer(&mut self, bytes: usize, unreserved_bytes: usize) {
        (self.open_requests, self.open_bytes) = (self.open_requests - 1, self.open_bytes - bytes);
        self.reply_estimate -= self.reply_estimate / ESTIMATE_STEP;
        self.reply_estimate += unreserved_bytes / ESTIMATE_STEP;
    }

    /// What reading no more cannot hold back: replies that are longer than expected, and mail.
    pub fn output_bytes(&self, link: &Link) -> usize {
        link.unsent_bytes().saturating_sub(self.reserved_bytes)
    }
}

/// All links together.
#[derive(Default)]
pub struct Intake {
    charged: usize,
    /// The link that is read first. It follows the last that began a long frame, so each has its turn.
    pub first: usize,
}

impl Intake {
    /// Whether any link may take more. A quarter of the budget is theirs whatever clients hold.
    pub fn has_room(&self, Shared { budget, .. }: &Shared) -> bool {
        budget.has_plenty() || self.charged < budget.limit() / 4
    }

    /// How much of the link may be read now. Without room, an eighth of the budget is shared out evenly.
    pub fn allowance(
        &self,
        account: &Account,
        link: &Link,
        links: usize,
        shared: &Shared,
    ) -> usize {
        let (missing, growth) = link.awaited_bytes();
        let share = (shared.budget.limit() / 8 / links).max(MIN_SHARE_BYTES);
        // The start of a short frame must not keep its own end out.
        let left = share.saturating_sub(account.charge.saturating_sub(link.input_capacity()));
        match missing {
            0 if self.has_room(shared) => READ_BYTES,
            0 => left.min(READ_BYTES),
            _ if growth == 0 || self.has_room(shared) || account.charge + growth <= share => {
                missing.min(READ_BYTES)
            }
            _ => 0,
        }
    }

    /// Brings a link's charge up to date. A closed one still has its open requests.
    pub fn charge(
        &mut self,
        account: &mut Account,
        link: Option<&Link>,
        Shared { budget, .. }: &Shared,
    ) {
        let charge = account.open_bytes
            + account.open_requests * (REQUEST_BYTES + account.reply_estimate)
            + link.map_or(0, |link| link.input_capacity() + account.output_bytes(link));
        let old = std::mem::replace(&mut account.charge, charge);
        self.charged = self.charged + charge - old;
        budget.charge(old, charge);
    }

    pub fn is_overdrawn(&self, Shared { budget, .. }: &Shared) -> bool {
        self.charged > budget.limit()
    }
}
