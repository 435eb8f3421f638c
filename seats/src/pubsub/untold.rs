//! Watches the events that wait for this node to apply their changes.
//!
//! Only the node that evaluated a change has its events. If that copy is deposed and cut off, has
//! failed, or waits for its disk, the change can commit without it, and it cannot know. So a thread
//! that depends on no table gives up on them in time (rule E1). It also says when all that were
//! staged by some moment have been told (rule E2).

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, mpsc};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::courier::{self, Audience, Receipt, drop_subscribers};

const PERIOD: Duration = Duration::from_secs(1);
/// Counted in periods, so that a pause of this process is not taken for a wait.
const PATIENCE: u64 = 3;
/// How often it looks while somebody awaits a receipt.
const CHECK_INTERVAL: Duration = Duration::from_millis(5);

/// All who began to wait at about one time share one. They have stopped once they have dropped it.
#[derive(Clone, Debug, Default)]
pub(super) struct Deadline(Arc<AtomicBool>);

struct Watcher {
    current: Mutex<Deadline>,
    receipts: mpsc::Sender<Receipt>,
}

static WATCHER: LazyLock<Watcher> = LazyLock::new(|| {
    let (receipts, requests) = mpsc::channel();
    let thread = braidstream_runtime::spawn_thread("untold", move || run(&requests));
    thread.expect("cannot start a thread");
    Watcher { current: Mutex::default(), receipts }
});

impl Deadline {
    pub fn start() -> Self {
        WATCHER.current.lock().clone()
    }

    pub fn has_passed(&self) -> bool {
        self.0.load(Relaxed)
    }

    fn is_awaited(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }
}

/// Gives the receipt once each event that is staged now is in its mailboxes, or is known to be void or lost.
pub fn flush(receipt: Receipt) {
    WATCHER.receipts.send(receipt).expect("the watcher never ends");
}

fn run(requests: &mpsc::Receiver<Receipt>) {
    // Oldest first, each with the period at which it passes, and the receipt that follows it.
    let mut running = VecDeque::<(Deadline, u64, Option<Receipt>)>::new();
    let (mut period, mut period_end) = (0, Instant::now() + PERIOD);
    loop {
        let left = period_end.saturating_duration_since(Instant::now());
        let is_watched = running.iter().any(|it| it.2.is_some());
        let receipt = requests.recv_timeout(if is_watched { CHECK_INTERVAL } else { left }).ok();
        let is_over = Instant::now() >= period_end;
        if is_over || receipt.is_some() {
            let deadline = std::mem::take(&mut *WATCHER.current.lock());
            running.push_back((deadline, period + 1 + PATIENCE, receipt));
        }
        if is_over {
            (period, period_end) = (period + 1, Instant::now() + PERIOD);
        }
        while let Some((deadline, _, receipt)) =
            running.pop_front_if(|(deadline, due, _)| !deadline.is_awaited() || *due <= period)
        {
            if deadline.is_awaited() {
                deadline.0.store(true, Relaxed);
                let reason = "a copy has not learned whether its changes committed";
                drop_subscribers(Audience::Events, reason);
            }
            receipt.into_iter().for_each(courier::send_receipt);
        }
    }
}
