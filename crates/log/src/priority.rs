//! Tells the kernel which of a node's threads should go first when they share a core.
//! `journal/one-loop.md` has the measurements.

/// What a thread's work is to a request.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Priority {
    /// Commits wait for it, and it needs a core only for a moment.
    Log,
    Requests,
    /// No request waits for it.
    Background,
}

impl Priority {
    /// Applies to this thread, and to those that it starts. A refusal costs only latency. Before
    /// 6.12, Linux ignores the time slice.
    pub fn apply(self) {
        // A waking thread takes the core from one with a longer slice. But two busy threads with
        // slices under 0.5 ms can share a core for seconds, while another core is idle.
        let (slice_micros, niceness) = match self {
            Self::Log => (100, 0),
            Self::Requests => (1_000, 0),
            // It still gets a quarter of a busy core.
            Self::Background => (1_200, 5),
        };
        let Ok(inherited) = rustix::process::getpriority_process(None) else { return };
        let attributes = libc::sched_attr {
            size: size_of::<libc::sched_attr>() as u32,
            sched_flags: libc::SCHED_FLAG_KEEP_POLICY as u64,
            sched_nice: inherited + niceness,
            sched_runtime: slice_micros * 1_000,
            sched_policy: 0,
            sched_priority: 0,
            sched_deadline: 0,
            sched_period: 0,
        };
        // SAFETY: the call only reads `attributes`, which states its own size.
        unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &attributes, 0) };
    }
}
