//! A disk in memory that fails in every way that a real one is allowed to.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use rustix::io::Errno;

use crate::disk::UNLIMITED_BYTES;
use crate::{Disk, File, FileName};

/// A torn write keeps or loses each run of this many bytes on its own.
const TEAR_BYTES: usize = 16;

/// A disk in memory. Clones share their contents; [`FakeDisk::fork`] copies them.
#[derive(Clone, Debug, Default)]
pub struct FakeDisk(Arc<Mutex<State>>);

type Inode = u64;

#[derive(Clone, Debug, Default)]
struct State {
    contents: BTreeMap<Inode, Content>,
    next_inode: Inode,
    names: BTreeMap<FileName, Inode>,
    synced_names: BTreeMap<FileName, Inode>,
    unsynced_moves: Vec<Move>,
    capacity: Option<usize>,
    fail_next_sync: bool,
    changes_left: Option<u64>,
    unreadable: Vec<(Inode, Range<u64>)>,
    /// What [`FakeDisk::corrupt`] has harmed. A file that is reused gets another name.
    corrupted: Vec<(FileName, Range<u64>)>,
    has_read_corruption: bool,
}

#[derive(Clone, Debug, Default)]
struct Content {
    bytes: Vec<u8>,
    synced_length: usize,
    /// The offset of each unsynced write, and the bytes that it replaced.
    undo: Vec<(usize, Vec<u8>)>,
}

/// A create, rename or remove.
#[derive(Clone, Copy, Debug)]
struct Move {
    inode: Inode,
    from: Option<FileName>,
    to: Option<FileName>,
}

impl Move {
    fn apply(self, names: &mut BTreeMap<FileName, Inode>) {
        if let Some(from) = self.from.filter(|from| names.get(from) == Some(&self.inode)) {
            names.remove(&from);
        }
        if let Some(to) = self.to {
            names.insert(to, self.inode);
        }
    }
}

impl FakeDisk {
    pub fn new() -> Self {
        Self::default()
    }

    /// An independent copy, unsynced changes included: an "old disk" to come back with.
    pub fn fork(&self) -> Self {
        Self(Arc::new(Mutex::new(self.0.lock().clone())))
    }

    /// Keeps, tears or drops each unsynced change, and ends [`FakeDisk::fail_after`].
    /// Drop the store first. A process crash needs no call: it loses nothing that was written.
    pub fn power_loss(&self, seed: u64) {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let state = &mut *self.0.lock();
        for change in state.unsynced_moves.drain(..) {
            if random.random() {
                change.apply(&mut state.synced_names);
            }
        }
        state.names.clone_from(&state.synced_names);
        state.free_nameless();
        state.contents.values_mut().for_each(|content| content.lose_power(&mut random));
        state.changes_left = None;
    }

    /// Flips a bit in a random file, cuts one short or deletes one. Returns which file.
    /// Harm to the very end of the log looks like a torn write, so loading may not report it.
    pub fn corrupt(&self, seed: u64) -> Option<FileName> {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let files = self.list().ok()?.into_iter();
        let (name, length) = files.filter(|(_, length)| *length > 0).choose(&mut random)?;
        let offset = random.random_range(0..length) as usize;
        let end = match random.random_range(0..8) {
            0 => {
                self.lose(name);
                return Some(name);
            }
            1 => {
                self.edit(name, |bytes| bytes.truncate(offset));
                length
            }
            _ => {
                self.edit(name, |bytes| bytes[offset] ^= 1 << random.random_range(0..8));
                offset as u64 + 1
            }
        };
        if let FileName::Checkpoint(_) = name {
            self.0.lock().corrupted.push((name, offset as u64..end));
        }
        Some(name)
    }

    /// Whether it still has a checkpoint file that was [corrupted](Self::corrupt).
    pub fn has_corruption(&self) -> bool {
        let state = self.0.lock();
        state.corrupted.iter().any(|(name, _)| state.names.contains_key(name))
    }

    /// Whether the very bytes that were corrupted there have been read since [`Self::forget_reads`].
    pub fn has_read_corruption(&self) -> bool {
        self.0.lock().has_read_corruption
    }

    pub fn forget_reads(&self) {
        self.0.lock().has_read_corruption = false;
    }

    /// Changes a file, if it exists, behind the store's back and durably.
    pub fn edit(&self, name: FileName, change: impl FnOnce(&mut Vec<u8>)) {
        let state = &mut *self.0.lock();
        if let Some(content) = state.names.get(&name).and_then(|at| state.contents.get_mut(at)) {
            change(&mut content.bytes);
            content.sync();
        }
    }

    /// Deletes a file behind the store's back and durably.
    pub fn lose(&self, name: FileName) {
        let mut state = self.0.lock();
        state.names.remove(&name);
        state.sync_folder();
    }

    /// Makes reads of one file fail as on a bad sector. `None` heals it.
    pub fn set_unreadable(&self, name: Option<FileName>) {
        self.set_unreadable_part(name, 0..u64::MAX);
    }

    /// Likewise, but only the reads that touch this part of it.
    pub fn set_unreadable_part(&self, name: Option<FileName>, part: Range<u64>) {
        self.0.lock().unreadable.clear();
        name.into_iter().for_each(|name| self.add_unreadable_part(name, part.clone()));
    }

    /// Likewise, and the parts that were unreadable stay so.
    pub fn add_unreadable_part(&self, name: FileName, part: Range<u64>) {
        let state = &mut *self.0.lock();
        state.unreadable.extend(state.names.get(&name).map(|&inode| (inode, part)));
    }

    /// Refuses writes that would take the files past this many bytes in all.
    pub fn set_capacity(&self, bytes: Option<usize>) {
        self.0.lock().capacity = bytes;
    }

    /// Makes the next sync, of a file or the folder, fail.
    pub fn fail_next_sync(&self) {
        self.0.lock().fail_next_sync = true;
    }

    /// Allows this many more writes, syncs and folder changes, then fails them all, which stops
    /// the store in the middle of a step as a crash would. `None` lifts the limit.
    pub fn fail_after(&self, changes: Option<u64>) {
        self.0.lock().changes_left = changes;
    }

    pub fn used_bytes(&self) -> usize {
        self.0.lock().used_bytes()
    }
}

impl State {
    fn used_bytes(&self) -> usize {
        self.contents.values().map(|content| content.bytes.len()).sum()
    }

    /// A removed file's space is free at once, though a power loss may bring the file back.
    fn named_bytes(&self) -> usize {
        self.names.values().map(|inode| self.contents[inode].bytes.len()).sum()
    }

    fn admit_change(&mut self) -> io::Result<()> {
        if let Some(left) = &mut self.changes_left {
            *left = left.checked_sub(1).ok_or(Errno::IO)?;
        }
        Ok(())
    }

    fn admit_sync(&mut self) -> io::Result<()> {
        if std::mem::take(&mut self.fail_next_sync) {
            return Err(Errno::IO.into());
        }
        self.admit_change()
    }

    fn inode(&self, name: FileName) -> io::Result<Inode> {
        Ok(*self.names.get(&name).ok_or(Errno::NOENT)?)
    }

    fn content(&mut self, inode: Inode) -> io::Result<&mut Content> {
        Ok(self.contents.get_mut(&inode).ok_or(Errno::STALE)?)
    }

    fn make(&mut self, change: Move) -> io::Result<()> {
        self.admit_change()?;
        change.apply(&mut self.names);
        self.unsynced_moves.push(change);
        Ok(())
    }

    fn sync_folder(&mut self) {
        self.unsynced_moves.clear();
        self.synced_names.clone_from(&self.names);
        self.free_nameless();
    }

    fn free_nameless(&mut self) {
        if self.contents.len() != self.names.len() {
            self.contents.retain(|inode, _| self.names.values().any(|named| named == inode));
        }
    }
}

impl Content {
    fn sync(&mut self) {
        self.undo.clear();
        self.synced_length = self.bytes.len();
    }

    fn lose_power(&mut self, random: &mut Xoshiro256PlusPlus) {
        while let Some((offset, old)) = self.undo.pop() {
            self.bytes.resize(self.bytes.len().max(offset + old.len()), 0);
            let lost_percent = [0, 20, 100][random.random_range(0..3)];
            let pieces = self.bytes[offset..][..old.len()].chunks_mut(TEAR_BYTES);
            for (new, old) in pieces.zip(old.chunks(TEAR_BYTES)) {
                if random.random_range(0..100) < lost_percent {
                    new.copy_from_slice(old);
                }
            }
        }
        if self.bytes.len() > self.synced_length && random.random() {
            self.bytes.truncate(random.random_range(self.synced_length..self.bytes.len()));
        }
        self.sync();
    }
}

impl Disk for FakeDisk {
    fn list(&self) -> io::Result<Vec<(FileName, u64)>> {
        let state = self.0.lock();
        let length = |inode| state.contents[inode].bytes.len() as u64;
        Ok(state.names.iter().map(|(name, inode)| (*name, length(inode))).collect())
    }

    fn create(&self, name: FileName) -> io::Result<Box<dyn File>> {
        let mut state = self.0.lock();
        let inode = state.next_inode;
        state.make(Move { inode, from: None, to: Some(name) })?;
        state.next_inode += 1;
        state.contents.insert(inode, Content::default());
        Ok(Box::new(FakeFile { disk: self.clone(), inode }))
    }

    fn open(&self, name: FileName) -> io::Result<Box<dyn File>> {
        Ok(Box::new(FakeFile { disk: self.clone(), inode: self.0.lock().inode(name)? }))
    }

    fn rename(&self, from: FileName, to: FileName) -> io::Result<()> {
        let mut state = self.0.lock();
        let inode = state.inode(from)?;
        state.make(Move { inode, from: Some(from), to: Some(to) })
    }

    fn remove(&self, name: FileName) -> io::Result<()> {
        let mut state = self.0.lock();
        let inode = state.inode(name)?;
        state.make(Move { inode, from: Some(name), to: None })
    }

    fn sync_folder(&self) -> io::Result<()> {
        let mut state = self.0.lock();
        state.admit_sync()?;
        state.sync_folder();
        Ok(())
    }

    fn free_bytes(&self) -> io::Result<u64> {
        let state = self.0.lock();
        let free = state.capacity.map(|bytes| bytes.saturating_sub(state.named_bytes()) as u64);
        Ok(free.unwrap_or(UNLIMITED_BYTES))
    }
}

struct FakeFile {
    disk: FakeDisk,
    inode: Inode,
}

impl File for FakeFile {
    fn length(&self) -> io::Result<u64> {
        Ok(self.disk.0.lock().content(self.inode)?.bytes.len() as u64)
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        let mut state = self.disk.0.lock();
        let end = offset + buffer.len() as u64;
        let is_read = |part: &Range<u64>| offset < part.end && part.start < end;
        let is_this = |name| state.names.get(name) == Some(&self.inode);
        state.has_read_corruption |=
            state.corrupted.iter().any(|it| is_this(&it.0) && is_read(&it.1));
        let mut unreadable = state.unreadable.iter().filter(|(inode, _)| *inode == self.inode);
        if unreadable.any(|(_, part)| is_read(part)) {
            return Err(Errno::IO.into());
        }
        let bytes = &state.content(self.inode)?.bytes;
        io::Read::read(&mut bytes.get(offset as usize..).unwrap_or_default(), buffer)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let mut state = self.disk.0.lock();
        state.admit_change()?;
        let (start, end) = (offset as usize, offset as usize + bytes.len());
        let growth = end.saturating_sub(state.content(self.inode)?.bytes.len());
        if growth > 0 && state.capacity.is_some_and(|limit| state.named_bytes() + growth > limit) {
            return Err(Errno::NOSPC.into());
        }
        let content = state.content(self.inode)?;
        content.bytes.resize(content.bytes.len() + growth, 0);
        content.undo.push((start, content.bytes[start..end].to_vec()));
        content.bytes[start..end].copy_from_slice(bytes);
        Ok(())
    }

    fn truncate(&self, length: u64) -> io::Result<()> {
        let mut state = self.disk.0.lock();
        state.admit_change()?;
        let content = state.content(self.inode)?;
        content.undo.push((length as usize, content.bytes.split_off(length as usize)));
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let mut state = self.disk.0.lock();
        state.admit_sync()?;
        state.content(self.inode)?.sync();
        Ok(())
    }
}
