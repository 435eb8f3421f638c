//! How much is left of what a node has shown to gateways' waiters (rule W8).
//!
//! A gateway sees that its client is alive after each showing. So a waiter may take while any of those
//! elements is left. Later ones may have been pushed after its client closed.

use foldhash::HashMap;

/// One line's.
#[derive(Default)]
pub(super) struct Stock {
    supply: usize,
    /// The sum of the supply's falls.
    taken: u128,
    /// For each waiter, what `taken` will be once all that it was shown has gone.
    shown: HashMap<u64, u128>,
}

impl Stock {
    pub fn set_supply(&mut self, supply: usize) {
        self.taken += std::mem::replace(&mut self.supply, supply).saturating_sub(supply) as u128;
    }

    pub fn show(&mut self, number: u64, supply: usize) {
        self.set_supply(supply);
        self.shown.insert(number, self.taken + supply as u128);
    }

    pub fn has_any_for(&self, number: u64) -> bool {
        self.shown.get(&number).is_some_and(|&end| self.taken < end)
    }

    /// Drops the stock with its last waiter.
    pub fn forget(stock: &mut Option<Box<Self>>, number: u64) {
        stock.take_if(|it| it.shown.remove(&number).is_some() && it.shown.is_empty());
    }
}
