//! Replays a partition's journal into its table, skipping what a durable table has kept.

use std::io::{self, ErrorKind};

use braidstream_log::Restore;
use braidstream_log::run::Stack;
use braidstream_replication::journal::{Replay, Standing};
use braidstream_replication::{
    Changes, Malformed, PartitionId, Salvage, Salvaged, Seqno, Snapshot, State, StoredCopy,
};

use crate::arrival::Arrival;
use crate::panics::{Panicked, contain};
use crate::{Application, Reads, Salvager, Spools, Table};

/// One copy, for [`braidstream_log::load_with`].
pub struct Restored<T: Table>(StoredCopy<Restoring<T>>, Salvage, Salvaging);

impl<T: Table> Default for Restored<T> {
    fn default() -> Self {
        Self(StoredCopy::default(), Salvage::default(), Salvaging::default())
    }
}

impl<T: Table> Restored<T> {
    pub fn open(
        application: &impl Application<Table = T>,
        partition: PartitionId,
        spools: &Spools,
    ) -> Self {
        let table = application.open(partition);
        let kept = table.as_ref().map_or(0, T::opened_at);
        let restoring =
            Restoring { table, kept, spools: Some(spools.clone()), ..Restoring::default() };
        let copy = StoredCopy::<Restoring<T>>::default().map_state(|_| restoring);
        Self(copy, Salvage::default(), Salvaging::default())
    }

    /// A table whose copy the journal has lost is left as it is, under a stand-in. Call it on the thread that loads.
    pub fn finish(mut self) -> io::Result<(StoredCopy<()>, T)> {
        self.0.apply_gathered();
        let committed = self.1.committed();
        std::mem::take(&mut self.1)
            .finish()
            .for_each(|change| self.2.take(&mut self.0, Salvaged::Change(&change)));
        if let (Salvaging::Begun(salvager), Some(Standing { end: (_, last), .. })) =
            (std::mem::take(&mut self.2), self.0.standing())
        {
            // They will follow the branch record.
            let changes = contain(|| salvager.finish(last + 1)).unwrap_or_default();
            self.0.keep_salvaged(changes, committed);
        }
        if !self.matches_journal() {
            self.stand_in();
        }
        let mut state = Restoring::default();
        let copy = self.0.map_state(|restoring| state = restoring);
        let mut table = state.table?;
        if !state.has_panicked && !state.is_tainted {
            return Ok((copy, table));
        }
        // This tells the shard whether the table has followed the log, and so can be mended.
        _ = contain(|| match table.reads() {
            Some(reads) if state.has_panicked => *reads = Reads::default(),
            reads => reads.into_iter().for_each(|reads| reads.fail()),
        });
        Ok((copy.with_failed_state(), table))
    }

    /// All that it ignores follows a gap, and is salvaged unless the unread copy has been given up.
    #[cold]
    fn replay_on_stand_in(&mut self, entry: &[u8]) -> Result<(), Malformed> {
        self.0.replay(entry)?;
        match self.is_stand_in() {
            true => self.salvage(Some(entry)),
            false => self.forget_salvage(),
        }
        Ok(())
    }

    /// A durable table is never ahead of the journal's commit point, or behind its checkpoint, unless
    /// one of the two has been damaged or replaced. A table that has failed says nothing about the
    /// journal, which must be kept for the next start.
    fn matches_journal(&self) -> bool {
        let state = self.0.state();
        state.table.is_err()
            || self.is_stand_in()
            || (!state.has_gap && state.kept <= self.0.commit())
    }
}

impl<T: Table> Restore for Restored<T> {
    fn open_stack(&mut self, stack: Stack) -> Result<(), Malformed> {
        self.0.apply_gathered();
        self.0.state_mut().change(|table| table.open_stack(stack));
        Ok(())
    }
}

impl<T: Table> Replay for Restored<T> {
    fn replay(&mut self, entry: &[u8]) -> Result<(), Malformed> {
        if self.is_stand_in() {
            return self.replay_on_stand_in(entry);
        }
        // What a durable table fails on must be known before its journal is judged.
        if T::IS_DURABLE { self.0.replay(entry) } else { self.0.replay_in_groups(entry) }
    }

    fn salvage(&mut self, entry: Option<&[u8]>) {
        self.1.read(entry, |next| self.2.take(&mut self.0, next));
    }

    fn forget_salvage(&mut self) {
        (self.1, self.2) = Default::default();
    }

    fn mark_damaged(&mut self) {
        self.0.mark_damaged();
    }

    fn stand_in(&mut self) {
        self.0.stand_in();
        self.forget_salvage();
    }

    fn is_stand_in(&self) -> bool {
        self.0.is_stand_in()
    }

    fn standing(&self) -> Option<Standing> {
        self.0.standing()
    }

    /// A table that has outlived its copy's reset is no new damage.
    fn is_consistent(&self) -> bool {
        self.matches_journal()
            || self.standing() == Some(Standing { end: (0, 0), is_damaged: true })
    }
}

#[derive(Default)]
enum Salvaging {
    #[default]
    NoGap,
    Begun(Box<dyn Salvager>),
    Impossible,
}

impl Salvaging {
    fn take<T: Table>(&mut self, copy: &mut StoredCopy<Restoring<T>>, next: Salvaged) {
        if let Self::NoGap = self {
            *self = Self::begin(copy).map_or(Self::Impossible, Self::Begun);
        }
        // A panic costs only that change.
        if let Self::Begun(salvager) = self {
            _ = contain(|| salvager.take(next));
        }
    }

    fn begin<T: Table>(copy: &mut StoredCopy<Restoring<T>>) -> Option<Box<dyn Salvager>> {
        copy.apply_gathered();
        // A durable table under a stand-in is still the unread copy's.
        let is_usable = !(copy.state().has_panicked || (T::IS_DURABLE && copy.is_stand_in()));
        let table = copy.state().table.as_ref().ok().filter(|_| is_usable)?;
        contain(|| table.salvager(&Vec::from_iter(copy.pending_changes()))).ok()?
    }
}

struct Restoring<T> {
    /// The first failure is kept, and ends the load.
    table: io::Result<T>,
    /// The table already has every change up to here.
    kept: Seqno,
    /// The table lacks changes that the journal no longer has.
    has_gap: bool,
    /// The table is unfit for use, unless a whole snapshot later in the journal replaces it.
    has_panicked: bool,
    /// Likewise, since a change needed a bad block. Its other keys are sound, so it goes on.
    is_tainted: bool,
    spools: Option<Spools>,
    /// `Some` in a successor. A checkpoint's delta has none: the table itself absorbs that.
    arrival: Option<Arrival>,
}

impl<T> Default for Restoring<T> {
    fn default() -> Self {
        Self {
            table: Err(ErrorKind::NotFound.into()),
            kept: 0,
            has_gap: false,
            has_panicked: false,
            is_tainted: false,
            spools: None,
            arrival: None,
        }
    }
}

impl<T: Table> Restoring<T> {
    fn change(&mut self, change: impl FnOnce(&mut T) -> io::Result<()>) {
        let (Ok(table), false) = (&mut self.table, self.has_panicked) else { return };
        match contain(|| change(table)) {
            Ok(Ok(())) => self.is_tainted |= table.reads().is_some_and(|it| it.has_failed()),
            Ok(Err(error)) => self.table = Err(error),
            Err(Panicked) => self.has_panicked = true,
        }
    }

    fn successor(&self, is_partial: bool) -> Self {
        let table = self.table.as_ref().or(Err(ErrorKind::NotFound.into()));
        let (spools, has_gap) = (self.spools.clone(), self.has_gap && is_partial);
        let old = table.as_ref().ok().copied().zip(spools.as_ref());
        let begin = || {
            let arrival = old.map(|(table, spools)| match self.has_panicked {
                true => Arrival::in_place_of_failed(spools),
                false => Arrival::beside(table, spools),
            });
            (table.and_then(|table| table.successor(is_partial)), arrival)
        };
        let begun = if self.has_panicked && is_partial { Err(Panicked) } else { contain(begin) };
        match begun {
            Ok((table, arrival)) => {
                let is_tainted = self.is_tainted && is_partial;
                Self { table, has_gap, is_tainted, spools, arrival, ..Self::default() }
            }
            Err(Panicked) => Self { has_gap, spools, has_panicked: true, ..Self::default() },
        }
    }
}

/// Nothing is frozen while loading.
enum NoSnapshot {}

impl Snapshot for NoSnapshot {
    fn since(&self) -> Seqno {
        match *self {}
    }

    fn next_chunk(&mut self, _: &mut Vec<u8>) -> bool {
        match *self {}
    }
}

impl<T: Table> State for Restoring<T> {
    type Snapshot = NoSnapshot;
    const IS_DURABLE: bool = T::IS_DURABLE;

    fn is_valid_change(change: &[u8]) -> bool {
        // A refusal would throw the log away. The change has a checksum, and was checked or made here.
        contain(|| T::is_valid_change(change)).unwrap_or(true)
    }

    fn apply(&mut self, seqno: Seqno, change: &[u8]) {
        if seqno > self.kept && !self.has_gap {
            self.change(|table| table.apply(seqno, change));
        }
    }

    fn apply_all(&mut self, changes: Changes) {
        if changes.after < self.kept || self.has_gap {
            changes.for_each(|(seqno, change)| self.apply(seqno, change));
        } else {
            self.change(|table| table.apply_all(changes));
        }
    }

    fn snapshot(&self, _: Seqno) -> NoSnapshot {
        unreachable!("replaying freezes nothing")
    }

    fn fork(&self) -> Self {
        self.successor(true)
    }

    fn empty(&self) -> Self {
        self.successor(false)
    }

    fn absorb(&mut self, chunk: &[u8]) -> Result<(), Malformed> {
        let mut arrival = self.arrival.take();
        self.change(|table| match &mut arrival {
            Some(arrival) => arrival.take(table, chunk),
            None => table.absorb(chunk),
        });
        self.arrival = arrival;
        match &self.table {
            Err(error) if error.kind() == ErrorKind::InvalidData => Err(Malformed),
            _ => Ok(()),
        }
    }

    /// A deletion, at seqno 0, is always repeated: all that followed it is in the journal.
    fn replace(&mut self, mut new: Self, seqno: Seqno) -> Self {
        let has_error = self.table.is_err() && !self.has_panicked;
        if has_error || new.has_gap || (1..=self.kept).contains(&seqno) {
            return new;
        }
        (self.has_panicked, self.is_tainted) = (new.has_panicked, new.is_tainted);
        match (new.table, new.arrival.take()) {
            (Err(_), _) if new.has_panicked => {}
            (Ok(successor), Some(arrival)) => {
                self.change(|old| arrival.install(successor, old, seqno))
            }
            (table, _) => {
                self.table = table;
                self.change(|table| table.install(seqno));
            }
        }
        (self.kept, self.has_gap, self.arrival) = (new.kept, false, None);
        Self::default()
    }

    fn resume(&mut self, seqno: Seqno) {
        self.has_gap = self.kept < seqno;
    }
}
