//! At a gateway, keeps a partition's events in order when it gets another active (rule E2).
//!
//! The old active tells of its last changes a little late, and on a link of its own. So the events
//! of an epoch that is new here are held, until every node has flushed all that it had staged.

use std::collections::BTreeMap;
use std::sync::OnceLock;

use super::stamps::Stamp;

/// Past this, what is held counts as lost.
const MAX_HELD_BYTES: usize = 64 << 20;

/// Has every node flush. Its argument numbers the round.
pub static ASK_FOR_FLUSH: OnceLock<Box<dyn Fn(u64) + Send + Sync>> = OnceLock::new();

#[derive(Default)]
pub struct Handovers {
    /// By partition and epoch: the round that lets them go, and their mail.
    held: BTreeMap<Stamp, (u64, Vec<u8>)>,
    bytes: usize,
    last_round: u64,
    wants_round: bool,
}

impl Handovers {
    /// Returns false if it has dropped all that it held instead.
    pub fn hold(&mut self, tenure: Stamp, mail: &[u8]) -> bool {
        let (_, held) = self.held.entry(tenure).or_insert_with(|| {
            self.wants_round = true;
            (self.last_round + 1, Vec::new())
        });
        held.extend_from_slice(mail);
        self.bytes += mail.len();
        let has_room = self.bytes <= MAX_HELD_BYTES;
        if !has_room {
            self.clear();
        }
        has_room
    }

    pub fn clear(&mut self) {
        (self.held, self.bytes) = Default::default();
    }

    /// Asks for the round that the newly held events need, if any do.
    pub fn ask(&mut self) {
        if std::mem::take(&mut self.wants_round) {
            self.last_round += 1;
            ASK_FOR_FLUSH.get().inspect(|ask| ask(self.last_round));
        }
    }

    /// The mail that may go once every node has answered this round, in order.
    pub fn release(&mut self, round: u64) -> Vec<u8> {
        let ready = self.held.iter().filter(|(_, (needed, _))| *needed <= round);
        let newest = BTreeMap::from_iter(ready.map(|(tenure, _)| (tenure.source, tenure.way)));
        let is_due = |it: &Stamp, _: &mut _| newest.get(&it.source) >= Some(&it.way);
        let mail = Vec::from_iter(self.held.extract_if(.., is_due).flat_map(|(_, it)| it.1));
        self.bytes -= mail.len();
        mail
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_epoch_waits_for_a_round_that_began_after_it_and_takes_earlier_ones_along() {
        let mut handovers = Handovers::default();
        for (source, way, mail) in [(1, 5, b"b"), (1, 4, b"a"), (1, 6, b"d"), (1, 5, b"c")] {
            assert!(handovers.hold(Stamp { source, way }, mail));
            handovers.ask();
        }
        assert_eq!([0, 1, 2, 3].map(|it| handovers.release(it)), [&b""[..], b"abc", b"", b"d"]);
    }
}
