//! `KEYS` in a script, which can have it in a database that lives in one table.

use std::collections::BTreeSet;

use super::collections::{Copies, LOOKUP_WORK, VISIT_WORK};
use super::scan_options::ScanOptions;
use crate::acl::Permissions;
use crate::commands::call::{Call, Outcome};

/// One script's searches. Dramatiq makes one for each process that has died, with patterns that start
/// alike. So only a pattern that starts unlike the earlier ones goes through the table.
#[derive(Default)]
pub struct KeySearch<'table> {
    /// What all of them have started with.
    shared_prefix: Option<Vec<u8>>,
    /// The keys that start with that.
    in_memory: Vec<&'table [u8]>,
    is_sorted: bool,
}

impl<'table> KeySearch<'table> {
    pub fn run(
        &mut self,
        call: &mut Call<'_, 'table, '_>,
        permissions: Option<Permissions>,
        pattern: &[u8],
    ) -> Outcome {
        let (database, options) = (call.limits.database, ScanOptions::matching(pattern));
        let literal = pattern.split(|byte| b"*?[\\".contains(byte)).next().unwrap_or_default();
        let prefix = database.key_of(literal);
        let in_memory = self.in_memory_from(call, &prefix)?;
        let (mut candidates, mut copies) = (BTreeSet::new(), Copies::default());
        let (txn, limits) = (&mut *call.txn, &mut *call.limits);
        let others = txn.written_keys().chain(txn.keys_on_disk(&prefix));
        for key in in_memory.iter().copied().chain(others) {
            limits.charge(VISIT_WORK)?;
            // As in a scan, the pattern sees only what the user may read.
            if let Some(name) = database.own_name(key).filter(|_| key.starts_with(&prefix))
                && permissions.is_none_or(|it| it.may_read(database, name))
                && options.matches(name, limits)?
            {
                copies.charge(limits, LOOKUP_WORK + name.len())?;
                candidates.insert(name.to_vec());
            }
        }
        candidates.retain(|name| txn.get(&database.key_of(name)).is_some());
        call.split().1.strings(candidates.len(), candidates.iter().map(Vec::as_slice))
    }

    /// At least those that have the prefix.
    fn in_memory_from(
        &mut self,
        call: &mut Call<'_, 'table, '_>,
        prefix: &[u8],
    ) -> Outcome<&[&'table [u8]]> {
        if !self.shared_prefix.as_ref().is_some_and(|shared| prefix.starts_with(shared)) {
            let earlier = self.shared_prefix.as_deref().unwrap_or(prefix);
            let shared = &prefix[..prefix.iter().zip(earlier).take_while(|(a, b)| a == b).count()];
            let (mut in_memory, mut copies) = (Vec::new(), Copies::default());
            for key in call.txn.keys_in_memory() {
                call.limits.charge(VISIT_WORK)?;
                if key.starts_with(shared) {
                    copies.add(size_of::<&[u8]>())?;
                    in_memory.push(key);
                }
            }
            *self = Self { shared_prefix: Some(shared.into()), in_memory, is_sorted: false };
            return Ok(&self.in_memory);
        } else if !self.is_sorted {
            // A sort cannot stop when the script's time is up, so it is paid for first.
            call.limits.charge(self.in_memory.len() * 4 * LOOKUP_WORK)?;
            self.in_memory.sort_unstable();
            self.is_sorted = true;
        }
        let from = &self.in_memory[self.in_memory.partition_point(|&key| key < prefix)..];
        Ok(&from[..from.partition_point(|key| key.starts_with(prefix))])
    }
}
