//! Flow control, in cumulative wire bytes, for a stream and for a link alike (rule S6).
//!
//! A data message may start while any credit is left, so one larger than the window still passes.

/// The producer's side.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct SendWindow {
    pub sent: u64,
    pub limit: u64,
}

impl SendWindow {
    pub fn available(&self) -> u64 {
        self.limit.saturating_sub(self.sent)
    }

    /// Limits only rise, so a repeated one does no harm.
    pub fn raise(&mut self, limit: u64) {
        self.limit = self.limit.max(limit);
    }
}

/// The consumer's side.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ReceiveWindow {
    pub received: u64,
    /// How many of the received bytes are synced or dropped.
    pub freed: u64,
    size: u64,
    /// The highest limit under an earlier size, which the producer may still use up.
    earlier_limit: u64,
}

impl ReceiveWindow {
    pub fn new(size: u64) -> Self {
        Self { received: 0, freed: 0, size, earlier_limit: 0 }
    }

    pub fn size(&self) -> u64 {
        self.size
    }

    pub fn resize(&mut self, size: u64) {
        (self.earlier_limit, self.size) = (self.earlier_limit.max(self.limit()), size);
    }

    pub fn is_used_up(&self) -> bool {
        self.received >= self.limit().max(self.earlier_limit)
    }

    pub fn limit(&self) -> u64 {
        self.freed + self.size
    }

    /// Counts a message, and returns whether it had credit.
    #[inline]
    #[must_use]
    pub fn charge(&mut self, bytes: u64) -> bool {
        let had_credit = !self.is_used_up();
        self.received += bytes;
        had_credit
    }

    /// Returns the credit for what had been received up to this count.
    #[inline]
    pub fn free_through(&mut self, received: u64) {
        assert!((self.freed..=self.received).contains(&received), "credit is returned in order");
        self.freed = received;
    }

    /// Whether this many bytes are worth a message of their own to return.
    pub fn is_worth_returning(&self, bytes: u64) -> bool {
        bytes > self.size / 8
    }
}
