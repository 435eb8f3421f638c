//! Faults that leave a node alive but unwell, until [`Lab::repair`].

use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::thread::{JoinHandle, sleep};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use braidstream_local::{Process, Signal};
use rustix::process::{Pid, PidfdFlags, pidfd_open, pidfd_send_signal};

use super::network::Trouble;
use super::{Knob, Lab};

const PACKET_DELAY: Duration = Duration::from_millis(50);
const STUTTER_RUN: Duration = Duration::from_millis(20);
const STUTTER_STOP: Duration = Duration::from_millis(300);
/// Long enough for the node to register, and to say that it is loading.
const CRASH_LOOP_RUN: Duration = Duration::from_millis(500);
const CRASH_LOOP_REST: Duration = Duration::from_millis(1500);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sickness {
    /// No sync returns, the Raft log's included.
    HungSyncs,
    /// The disk takes only this much.
    ThrottledDisk { kib_per_second: u32 },
    /// What the node sends to other nodes arrives 50 ms late.
    LatePackets,
    /// The process runs for 20 ms in every 320.
    Stutter,
    /// The process is killed. Every 2 s a new one starts, and dies while it loads.
    CrashLoop,
}

impl Lab {
    pub fn sicken(&mut self, node: u32, sickness: Sickness) -> Result<()> {
        match sickness {
            Sickness::HungSyncs => self.turn(node, Knob::Stalled, 1),
            Sickness::ThrottledDisk { kib_per_second } => {
                self.turn(node, Knob::BytesPerSecond, i64::from(kib_per_second) << 10)
            }
            Sickness::LatePackets => {
                ensure!(self.network.has_proxies(), "late packets need a lab with proxies");
                self.network.trouble(Trouble::Delay(PACKET_DELAY), |path| path.from == node);
                Ok(())
            }
            Sickness::Stutter => self.stutter(node),
            Sickness::CrashLoop => self.crash_loop(node),
        }
    }

    fn stutter(&mut self, node: u32) -> Result<()> {
        let pid = self.cluster.pid(node).and_then(|pid| Pid::from_raw(pid as i32));
        // Unlike its id, this never comes to mean another process.
        let process = pidfd_open(pid.context("the node is not running")?, PidfdFlags::empty())?;
        self.routines.push(Routine::start(STUTTER_RUN, move || {
            // Signals fail only once the process is gone.
            pidfd_send_signal(&process, Signal::STOP).ok();
            sleep(STUTTER_STOP);
            pidfd_send_signal(&process, Signal::CONT).ok();
            Ok(())
        }));
        Ok(())
    }

    fn crash_loop(&mut self, node: u32) -> Result<()> {
        self.cluster.kill(node)?;
        self.turn(node, Knob::ReadsStalled, 1)?;
        let (binary, env) = (self.binary.clone(), self.cluster.env(node)?.clone());
        let folder = self.cluster.folder().clone();
        self.routines.push(Routine::start(CRASH_LOOP_REST, move || {
            let mut command = folder.node_command(&binary, node)?;
            command.envs(&env);
            let _killed_when_dropped = Process::spawn(command)?;
            sleep(CRASH_LOOP_RUN);
            Ok(())
        }));
        Ok(())
    }
}

/// A thread that repeats a step, with a rest after each, until this is ended or dropped.
pub(super) struct Routine {
    stop: Sender<()>,
    thread: JoinHandle<Result<()>>,
}

impl Routine {
    fn start(rest: Duration, step: impl Fn() -> Result<()> + Send + 'static) -> Self {
        let (stop, stopped) = channel();
        let thread = std::thread::spawn(move || {
            step()?;
            while stopped.recv_timeout(rest) == Err(RecvTimeoutError::Timeout) {
                step()?;
            }
            Ok(())
        });
        Self { stop, thread }
    }

    /// Waits for the step under way.
    pub fn end(self) -> Result<()> {
        drop(self.stop);
        self.thread.join().expect("no step panics")
    }
}
