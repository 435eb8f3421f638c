//! The state machine: accounts, to which each change adds an amount.

use std::collections::BTreeMap;

use braidstream_replication::codec::{Reader, put_varint};
use braidstream_replication::{Malformed, SNAPSHOT_CHUNK_BYTES, Seqno, Snapshot, State};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Balances(pub BTreeMap<u64, u64>);

pub fn deposit(account: u64, amount: u64) -> Vec<u8> {
    let mut change = Vec::new();
    put_varint(&mut change, account);
    put_varint(&mut change, amount);
    change
}

fn read_deposit(change: &[u8]) -> Result<(u64, u64), Malformed> {
    let mut reader = Reader(change);
    let deposit = (reader.varint()?, reader.varint()?);
    reader.finish().map(|()| deposit)
}

impl State for Balances {
    type Snapshot = Statement;

    fn is_valid_change(change: &[u8]) -> bool {
        read_deposit(change).is_ok()
    }

    fn apply(&mut self, _seqno: Seqno, change: &[u8]) {
        let (account, amount) = read_deposit(change).expect("it was checked");
        let balance = self.0.entry(account).or_default();
        *balance = balance.saturating_add(amount);
    }

    /// Always a full image. A larger state would send only what changed after `_since`.
    fn snapshot(&self, _since: Seqno) -> Statement {
        Statement(self.0.clone())
    }

    fn fork(&self) -> Self {
        self.clone()
    }

    fn absorb(&mut self, chunk: &[u8]) -> Result<(), Malformed> {
        let mut reader = Reader(chunk);
        while !reader.is_empty() {
            self.0.insert(reader.varint()?, reader.varint()?);
        }
        Ok(())
    }
}

pub struct Statement(BTreeMap<u64, u64>);

impl Snapshot for Statement {
    fn since(&self) -> Seqno {
        0
    }

    fn next_chunk(&mut self, out: &mut Vec<u8>) -> bool {
        let full_at = out.len() + SNAPSHOT_CHUNK_BYTES;
        while out.len() < full_at
            && let Some((account, balance)) = self.0.pop_first()
        {
            out.extend(deposit(account, balance));
        }
        !self.0.is_empty()
    }
}
