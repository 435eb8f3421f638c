//! Gives up on events whose changes this node does not apply in time (rule E1).
//!
//! Only the node that evaluated a change has its events. If that copy is deposed and cut off, has
//! failed, or waits for its disk, the change can commit without it, and it cannot know. So the
//! waiting is timed by a thread that depends on no table.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use parking_lot::Mutex;

use super::courier::{Audience, drop_subscribers};

const PERIOD: Duration = Duration::from_secs(1);
/// Counted in periods, so that a pause of this process is not taken for a wait.
const PATIENCE: usize = 3;

/// All who began to wait in one period share one. They have stopped once they have dropped it.
#[derive(Clone, Default)]
pub(super) struct Deadline(Arc<AtomicBool>);

static CURRENT: LazyLock<Mutex<Deadline>> = LazyLock::new(|| {
    braidstream_runtime::spawn_thread("overdue", run).expect("cannot start a thread");
    Mutex::default()
});

impl Deadline {
    pub fn start() -> Self {
        CURRENT.lock().clone()
    }

    pub fn has_passed(&self) -> bool {
        self.0.load(Relaxed)
    }
}

fn run() {
    let mut running = VecDeque::new();
    loop {
        std::thread::sleep(PERIOD);
        running.push_back(std::mem::take(&mut *CURRENT.lock()));
        if running.len() > PATIENCE
            && let Some(Deadline(has_passed)) = running.pop_front()
            && Arc::strong_count(&has_passed) > 1
        {
            has_passed.store(true, Relaxed);
            drop_subscribers(
                Audience::Events,
                "a copy has not learned whether its changes committed",
            );
        }
    }
}
