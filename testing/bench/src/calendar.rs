//! Items that wait for a time, in buckets, so that adding and taking cost the same at any size.

use std::collections::VecDeque;

const BUCKET_MS: u32 = 10;

/// Items wait here for a hold's length at most, which bounds it by the rate.
pub(crate) struct Calendar<T> {
    /// The front bucket comes due at this multiple of `BUCKET_MS`.
    first: u32,
    buckets: VecDeque<Vec<T>>,
}

impl<T> Calendar<T> {
    pub fn new() -> Self {
        Self { first: 0, buckets: VecDeque::new() }
    }

    pub fn add(&mut self, due_ms: u32, item: T) {
        let index = due_ms.div_ceil(BUCKET_MS).saturating_sub(self.first) as usize;
        if self.buckets.len() <= index {
            self.buckets.resize_with(index + 1, Vec::new);
        }
        self.buckets[index].push(item);
    }

    /// Never yields an item before its time.
    pub fn pop_due(&mut self, now_ms: u32) -> Option<T> {
        while self.first * BUCKET_MS <= now_ms {
            if let Some(item) = self.buckets.front_mut().and_then(Vec::pop) {
                return Some(item);
            }
            if (self.first + 1) * BUCKET_MS > now_ms {
                break;
            }
            self.buckets.pop_front();
            self.first += 1;
        }
        None
    }

    /// Yields any item, due or not.
    pub fn pop(&mut self) -> Option<T> {
        loop {
            if let Some(item) = self.buckets.back_mut()?.pop() {
                return Some(item);
            }
            self.buckets.pop_back();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_yields_everything_and_nothing_early() {
        let mut calendar = Calendar::new();
        let mut yielded = 0;
        for now_ms in 0..3_000 {
            if now_ms < 1_000 {
                let due_ms = now_ms + now_ms * 7_919 % 1_500;
                calendar.add(due_ms, due_ms);
            }
            while let Some(due_ms) = calendar.pop_due(now_ms) {
                assert!((due_ms..due_ms + 10).contains(&now_ms));
                yielded += 1;
            }
        }
        assert_eq!(yielded, 1_000);
    }

    #[test]
    fn its_memory_follows_the_items_that_wait_and_not_the_longest_wait() {
        let mut calendar = Calendar::new();
        calendar.add(600_000, 0);
        for now_ms in 0..100_000 {
            calendar.add(now_ms + 1_000, now_ms);
            while calendar.pop_due(now_ms).is_some() {}
        }
        assert!(calendar.buckets.iter().map(Vec::capacity).sum::<usize>() < 2_000);
    }
}
