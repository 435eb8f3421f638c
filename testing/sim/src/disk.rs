//! Stands in for a node's loading, log and checkpoint threads, and taps what the log writes.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, Sender, channel};

use anyhow::{Result, ensure};
use braidstream_log::{
    Cause, Checkpointer, Disk, Error, FakeDisk, File, FileName, Intake, LoadProgress, Log, Monitor,
    Restore, load_with,
};
use braidstream_node::{Input, Restored, copies_gone_back};
use braidstream_replication::journal::{Entry, Replay};
use braidstream_replication::{Malformed, Millis, NodeId};

use crate::check::Outline;
use crate::coverage::Reached;
use crate::machine::{Death, Process, ProcessEvent, ProcessId};
use crate::restarts::BootRecord;
use crate::table::{Tables, WatchedTable};
use crate::world::{Event, World};

pub struct Storage {
    log: Log,
    checkpointer: Checkpointer,
    intake: Intake,
    monitor: Monitor,
    taps: Receiver<Tap>,
    /// What the log and checkpoints had written when the disk's queue was last told.
    queued_bytes: u64,
    is_log_busy: bool,
    is_checkpointer_busy: bool,
    is_intake_busy: bool,
    pub found_damage: bool,
}

impl Storage {
    pub fn is_synced(&self) -> bool {
        !self.is_log_busy
    }

    pub fn has_damaged_run(&self) -> bool {
        self.checkpointer.has_damaged_run()
    }
}

/// A copy as the node loads it, and as the checks read the same entries. The number counts its deltas.
#[derive(Default)]
struct WatchedCopy<const DURABLE: bool>(Restored<WatchedTable<DURABLE>>, Outline, u64);

impl<const DURABLE: bool> Restore for WatchedCopy<DURABLE> {
    fn open_stack(&mut self, stack: braidstream_log::run::Stack) -> Result<(), Malformed> {
        self.0.open_stack(stack)
    }
}

impl<const DURABLE: bool> Replay for WatchedCopy<DURABLE> {
    fn replay(&mut self, entry: &[u8]) -> Result<(), Malformed> {
        self.0.replay(entry)?;
        self.2 += u64::from(matches!(Entry::read(entry), Ok(Entry::Delta { .. })));
        self.1.take_entry(entry, |_, _, _| Ok(())).or(Err(Malformed))
    }

    fn mark_damaged(&mut self) {
        self.0.mark_damaged();
    }

    fn is_consistent(&self) -> bool {
        self.0.is_consistent()
    }
}

impl<const DURABLE: bool> World<DURABLE> {
    fn storage(&mut self, id: ProcessId) -> &mut Storage {
        let process = self.machine(id.node).process.as_mut().expect("its events end with it");
        process.storage.as_mut().expect("only loading starts the threads")
    }

    pub fn load(&mut self, id: ProcessId) -> Result<()> {
        let (tap, taps) = channel();
        // Only what this process reads excuses a failure of its copies.
        self.machine(id.node).disk.forget_reads();
        let disk = TappedDisk { disk: self.machine(id.node).disk.clone(), tap };
        let options = (self.shape.store_options)(self.shape.partitions, self.dice.bits());
        let spools = self.shape.spools();
        let tables = &Tables::on(&self.machines[id.node as usize].tables, &self.shape, id.node);
        let open = |partition| {
            WatchedCopy(Restored::open(tables, partition, &spools), Outline::default(), 0)
        };
        let mut loaded = match load_with(disk, options, 1, &LoadProgress::default(), &open) {
            Ok(loaded) => loaded,
            Err(error) => return self.stop_for(id, &error),
        };
        self.check_set_aside(id.node)?;
        let (machine, mut gone_back) = (&mut self.machines[id.node as usize], Vec::new());
        if let BootRecord { sync_mark: Some(mark), set_aside, .. } = &mut machine.boot_record {
            gone_back = copies_gone_back(&mut loaded, self.shape.partitions, *mark, set_aside);
            if gone_back.is_empty() {
                *mark = loaded.log.sync_mark();
            }
        }
        machine.log_origins.push(loaded.store.origin());
        ensure!(
            machine.is_disk_spoilt || gone_back.is_empty(),
            "a sound disk is taken for old (F9)"
        );
        self.coverage.add(Reached::DeltasLoaded, loaded.copies.iter().map(|copy| copy.2).sum());
        let (copies, outlines): (Vec<_>, Vec<_>) =
            loaded.copies.into_iter().map(|copy| (copy.0, copy.1)).unzip();
        let mut copies =
            copies.into_iter().map(Restored::finish).collect::<io::Result<Vec<_>>>()?;
        gone_back.into_iter().for_each(|partition| copies[partition].0.mark_gone_back());
        copies[0].1.ballast_bytes = self.shape.ballast_bytes.filter(|_| !DURABLE).unwrap_or(0);
        for (partition, (copy, table)) in self.partition_ids().zip(&copies) {
            self.note_table_size(id.node, partition, table.held_bytes())?;
            // A change to a collection needs its blocks, so a bad one leaves the table wrong, and failed.
            if copy.has_failed_state() && self.shape.has_collections {
                let has_cause = self.machine(id.node).disk.has_read_corruption();
                ensure!(has_cause, "a copy has failed in loading from an intact disk");
                continue;
            }
            let ledger = &self.ledgers[usize::from(partition)];
            ledger.check_keys(
                &table.seats,
                table.applied,
                &self.machines[id.node as usize].disk,
            )?;
            self.coverage.count_if(DURABLE && table.applied > 0, Reached::DurableTablesLoaded);
        }
        trace!(self, "node {} loaded {outlines:?} with damage {:?}", id.node, loaded.damage);
        let node = &mut self.machines[id.node as usize];
        // A bad block of a run costs no entry.
        let is_damaged = loaded.damage.iter().any(|it| !matches!(it.cause, Cause::Run(_)));
        ensure!(
            is_damaged || loaded.damage.is_empty() || node.disk.has_read_corruption(),
            "a load found a bad block in an intact run"
        );
        self.coverage.count_if(is_damaged, Reached::DamagedLoads);
        node.disk_watch.check_load(outlines, is_damaged, &mut self.coverage)?;
        node.disk_watch.credit_synced(id.node, &mut self.ledgers);
        let process = node.process.as_mut().expect("its events end with it");
        process.storage = Some(Storage {
            log: loaded.log,
            intake: loaded.checkpointer.intake(),
            is_intake_busy: false,
            checkpointer: loaded.checkpointer,
            monitor: loaded.store.monitor(),
            taps,
            queued_bytes: 0,
            is_log_busy: false,
            is_checkpointer_busy: false,
            found_damage: is_damaged,
        });
        process.inputs.push_back(Input::Loaded(copies, loaded.store));
        self.wake(id.node, self.now);
        Ok(())
    }

    /// Gives the log thread what a turn has appended.
    pub fn wake_storage(&mut self, process: &mut Process<DURABLE>) {
        let Some(storage) = &mut process.storage else { return };
        if storage.intake.is_busy() && !std::mem::replace(&mut storage.is_intake_busy, true) {
            self.schedule(0, Event::Process(process.id, ProcessEvent::StepIntake));
        }
        let stats = storage.monitor.stats();
        if stats.queued_bytes > 0 && !std::mem::replace(&mut storage.is_log_busy, true) {
            let delay = self.dice.up_to(1);
            self.schedule(delay, Event::Process(process.id, ProcessEvent::WriteLog));
        }
    }

    pub fn write_log(&mut self, id: ProcessId) -> Result<()> {
        let written = self.storage(id).log.write();
        self.read_taps(id)?;
        match written {
            Ok(true) => {
                let is_slow = self.now < self.machine(id.node).sickness.slow_disk;
                let most = if is_slow { 2_500 / self.shape.pace } else { self.shape.sync_delay };
                let least = self.machine(id.node).hardware.handicap.sync_ms;
                let delay = self.time_to_write(id) + least + self.dice.up_to(most);
                self.schedule(delay, Event::Process(id, ProcessEvent::SyncLog));
            }
            Ok(false) => self.storage(id).is_log_busy = false,
            Err(error) => return self.stop_for(id, &error),
        }
        Ok(())
    }

    /// How long the disk needs for what the store has written since the last call.
    fn time_to_write(&mut self, id: ProcessId) -> Millis {
        let storage = self.storage(id);
        let stats = storage.monitor.stats();
        let total = stats.log_written_bytes + stats.checkpoint_written_bytes;
        match total - std::mem::replace(&mut storage.queued_bytes, total) {
            0 => 0,
            bytes => self.queue_disk_write(id.node, bytes),
        }
    }

    pub fn sync_log(&mut self, id: ProcessId) -> Result<()> {
        let synced = self.storage(id).log.sync();
        self.read_taps(id)?;
        match synced {
            Ok(Some(batch)) => {
                trace!(self, "node {} synced batch {batch}", id.node);
                let mark = self.storage(id).log.sync_mark();
                self.machine(id.node).boot_record.sync_mark = Some(mark);
                self.machine(id.node).is_disk_spoilt = false;
                self.handle_process_event(
                    id,
                    ProcessEvent::Synced { batch, position: mark.position },
                )?;
            }
            Ok(None) => {}
            Err(error) => self.stop_for(id, &error)?,
        }
        if !std::mem::replace(&mut self.storage(id).is_checkpointer_busy, true) {
            let delay = self.dice.up_to(40);
            self.schedule(delay, Event::Process(id, ProcessEvent::StepCheckpointer));
        }
        self.write_log(id)
    }

    /// A real scrubber takes hours, so here it runs only once the faults have ended.
    pub fn scrub(&mut self, node: NodeId) {
        let machine = self.machine(node);
        let process = machine.process.as_deref_mut().filter(|_| machine.disk.has_corruption());
        let Some(&mut Process { id, storage: Some(ref mut storage), .. }) = process else { return };
        storage.checkpointer.scrub();
        if !std::mem::replace(&mut storage.is_checkpointer_busy, true) {
            self.schedule(1, Event::Process(id, ProcessEvent::StepCheckpointer));
        }
    }

    pub fn step_checkpointer(&mut self, id: ProcessId) -> Result<()> {
        let mut has_worked = true;
        for _ in 0..=self.dice.up_to(12) {
            match self.storage(id).checkpointer.step() {
                Ok(true) => {}
                Ok(false) => {
                    has_worked = false;
                    break;
                }
                Err(error) => return self.stop_for(id, &error),
            }
        }
        let time_to_write = self.time_to_write(id);
        let storage = self.storage(id);
        storage.is_checkpointer_busy = has_worked || storage.monitor.stats().checkpoint_running;
        if storage.is_checkpointer_busy {
            let delay = 1 + time_to_write + self.dice.up_to(if has_worked { 5 } else { 40 });
            self.schedule(delay, Event::Process(id, ProcessEvent::StepCheckpointer));
        }
        Ok(())
    }

    pub fn step_intake(&mut self, id: ProcessId) -> Result<()> {
        match self.storage(id).intake.step() {
            Ok(true) => self.wake(id.node, self.now),
            Ok(false) => {}
            Err(error) => return self.stop_for(id, &error),
        }
        let storage = self.storage(id);
        storage.is_intake_busy = storage.intake.is_busy();
        if storage.is_intake_busy {
            let delay = 1 + self.dice.up_to(self.shape.sync_delay);
            self.schedule(delay, Event::Process(id, ProcessEvent::StepIntake));
        }
        Ok(())
    }

    pub fn count_checkpoints(&mut self, process: &Process<DURABLE>) {
        let replayed =
            process.running.as_ref().map_or(0, |it| it.node.replicator().counters().replay_turns);
        self.coverage.add(Reached::BatchesReplayedFromDisk, replayed);
        if let Some(storage) = &process.storage {
            let stats = storage.monitor.stats();
            self.coverage.count_if(stats.received_run_bytes > 0, Reached::RunsReceived);
            self.coverage.add(Reached::Merges, stats.merges_done);
            self.coverage.add(Reached::Checkpoints, stats.checkpoints_done);
            self.coverage.add(Reached::ImagesBeneathSnapshots, stats.images_beneath);
        }
    }

    /// The other threads run on for a moment after the store has failed.
    fn stop_for(&mut self, id: ProcessId, error: &Error) -> Result<()> {
        trace!(self, "node {} must stop: {error}", id.node);
        anyhow::ensure!(matches!(error, Error::Io(_)), "the store failed by itself: {error}");
        let death = self.dice.pick(&[Death::Exit, Death::PowerLoss, Death::PowerLoss]);
        let delay = self.dice.spread(&[0, 30]);
        self.schedule(delay, Event::Process(id, ProcessEvent::Exit(death)));
        Ok(())
    }

    fn read_taps(&mut self, id: ProcessId) -> Result<()> {
        while let Ok(tap) = self.storage(id).taps.try_recv() {
            let watch = &mut self.machines[id.node as usize].disk_watch;
            match tap {
                Tap::Written(batch) => watch.take_written(batch, &mut self.ledgers)?,
                Tap::Synced => watch.take_sync(id.node, &mut self.ledgers)?,
            }
        }
        Ok(())
    }
}

/// What the disk saw of the log, which is the truth that the node's claims are held against.
enum Tap {
    Written(Vec<u8>),
    Synced,
}

struct TappedDisk {
    disk: FakeDisk,
    tap: Sender<Tap>,
}

impl Disk for TappedDisk {
    fn list(&self) -> io::Result<Vec<(FileName, u64)>> {
        self.disk.list()
    }

    fn create(&self, name: FileName) -> io::Result<Box<dyn File>> {
        self.disk.create(name)
    }

    fn open(&self, name: FileName) -> io::Result<Box<dyn File>> {
        let file = self.disk.open(name)?;
        let FileName::Segment(_) = name else { return Ok(file) };
        let (is_dirty, is_spoilt) = Default::default();
        Ok(Box::new(TappedSegment { file, tap: self.tap.clone(), is_dirty, is_spoilt }))
    }

    fn rename(&self, from: FileName, to: FileName) -> io::Result<()> {
        self.disk.rename(from, to)
    }

    fn remove(&self, name: FileName) -> io::Result<()> {
        self.disk.remove(name)
    }

    fn sync_folder(&self) -> io::Result<()> {
        self.disk.sync_folder()
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.disk.free_bytes()
    }
}

struct TappedSegment {
    file: Box<dyn File>,
    tap: Sender<Tap>,
    is_dirty: AtomicBool,
    /// After a failed sync, a kernel may drop the data and let the next sync succeed.
    is_spoilt: AtomicBool,
}

/// The payload of the log frame that `bytes` start with. See docs/storage.md.
fn frame_payload(bytes: &[u8]) -> Vec<u8> {
    let length = u32::from_le_bytes(*bytes[4..].first_chunk().expect("a frame has a header"));
    let stored = &bytes[32..][..length as usize];
    if bytes.starts_with(b"BSZ") {
        zstd::decode_all(stored).expect("the log compressed it")
    } else {
        stored.to_vec()
    }
}

impl File for TappedSegment {
    fn length(&self) -> io::Result<u64> {
        self.file.length()
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        self.file.read_at(buffer, offset)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.file.write_at(bytes, offset)?;
        self.is_dirty.store(true, Relaxed);
        self.tap.send(Tap::Written(frame_payload(bytes))).map_err(io::Error::other)
    }

    fn truncate(&self, length: u64) -> io::Result<()> {
        self.file.truncate(length)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync().inspect_err(|_| self.is_spoilt.store(true, Relaxed))?;
        if self.is_dirty.swap(false, Relaxed) && !self.is_spoilt.load(Relaxed) {
            self.tap.send(Tap::Synced).map_err(io::Error::other)?;
        }
        Ok(())
    }
}
