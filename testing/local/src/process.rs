//! Child processes that cannot outlive this one.

use std::io;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, ExitStatus};
use std::sync::LazyLock;
use std::sync::mpsc::{SyncSender, sync_channel};

use rustix::io::retry_on_intr;
pub use rustix::process::Signal;
use rustix::process::{
    Pid, WaitId, WaitIdOptions, getpid, getppid, kill_process, set_parent_process_death_signal,
    waitid,
};

type Job = (Command, SyncSender<io::Result<Child>>);

/// Linux sends the death signal when the spawning *thread* ends, so one that never ends spawns all.
static SPAWNER: LazyLock<SyncSender<Job>> = LazyLock::new(|| {
    let (sender, jobs) = sync_channel::<Job>(0);
    std::thread::spawn(move || {
        for (mut command, reply) in jobs {
            reply.send(command.spawn()).expect("the caller is waiting");
        }
    });
    sender
});

/// Killed when dropped, and when this process dies, even by SIGKILL.
#[derive(Debug)]
pub struct Process {
    child: Child,
}

impl Process {
    pub fn spawn(mut command: Command) -> io::Result<Self> {
        let parent = getpid();
        let die_with_parent = move || {
            set_parent_process_death_signal(Some(Signal::KILL))?;
            if getppid() == Some(parent) { Ok(()) } else { Err(io::ErrorKind::Interrupted.into()) }
        };
        // SAFETY: the closure makes two system calls, and neither allocates nor locks.
        unsafe { command.pre_exec(die_with_parent) };
        // Ctrl-C then reaches only the parent, which decides how its children end.
        command.process_group(0);
        let (reply, spawned) = sync_channel(1);
        SPAWNER.send((command, reply)).expect("the spawner never ends");
        Ok(Self { child: spawned.recv().expect("the spawner answers")? })
    }

    pub fn id(&self) -> u32 {
        self.child.id()
    }

    /// Does nothing once the process has ended, when its id may be another's.
    pub fn signal(&mut self, signal: Signal) -> io::Result<()> {
        if self.try_wait()?.is_none() {
            kill_process(Pid::from_child(&self.child), signal)?;
        }
        Ok(())
    }

    /// Returns once every thread has stopped. On a busy machine they run on well after the signal.
    pub fn pause(&mut self) -> io::Result<()> {
        if self.try_wait()?.is_none() {
            let pid = Pid::from_child(&self.child);
            kill_process(pid, Signal::STOP)?;
            let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            retry_on_intr(|| waitid(WaitId::Pid(pid), options))?;
        }
        Ok(())
    }

    pub fn try_wait(&mut self) -> io::Result<Option<ExitStatus>> {
        self.child.try_wait()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        // Both fail only if the process is already gone.
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
