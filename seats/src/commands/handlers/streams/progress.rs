//! How far a group has read, in entries. Deletions in the middle of a stream can make that unknown.

use crate::table::stream::{Group, Id, State, Stream};

pub struct Progress {
    pub state: State,
    /// 0-0 if the stream is empty.
    pub first_id: Id,
    len: u64,
}

impl Progress {
    pub fn of(stream: Stream) -> Self {
        let first_id = stream.0.counted().first().map_or(Id::ZERO, Id::of);
        Self { state: stream.state().unwrap_or_default(), first_id, len: stream.0.head.len }
    }

    /// The group once its next entry has been delivered.
    pub fn advance(&self, group: Group, id: Id) -> Group {
        let counted = self.counted(group).filter(|_| group.last_delivered_id >= self.first_id);
        let entries_read = counted.map(|it| it.saturating_add(1)).or_else(|| self.added_up_to(id));
        Group { last_delivered_id: id, entries_read }
    }

    /// How many entries the group has yet to read.
    pub fn lag(&self, group: Group) -> Option<i64> {
        let added = self.state.entries_added;
        let counted = self.counted(group).filter(|_| added > 0);
        let read = counted.or_else(|| self.added_up_to(group.last_delivered_id))?;
        Some(added.wrapping_sub(read) as i64)
    }

    /// The group's own count, unless an entry ahead of it may have been deleted.
    fn counted(&self, group: Group) -> Option<u64> {
        group.entries_read.filter(|_| self.len == 0 || !self.has_gap_from(group.last_delivered_id))
    }

    fn has_gap_from(&self, id: Id) -> bool {
        self.state.max_deleted_id != Id::ZERO && self.state.max_deleted_id >= id
    }

    /// It is known only at the stream's ends.
    fn added_up_to(&self, id: Id) -> Option<u64> {
        let State { last_id, entries_added, .. } = self.state;
        if entries_added == 0 || id == last_id || (self.len == 0 && id < last_id) {
            return Some(entries_added);
        }
        let is_at_start = id < last_id && id <= self.first_id && !self.has_gap_from(self.first_id);
        let is_before_a_gap = id != Id::ZERO && id < self.state.max_deleted_id;
        (is_at_start && !is_before_a_gap)
            .then(|| entries_added.saturating_sub(self.len) + u64::from(id == self.first_id))
    }
}
