//! Frees large values on a thread of its own, since that would hold up a table's thread.

use std::sync::LazyLock;
use std::sync::mpsc::{Sender, channel};

#[cold]
pub fn free_in_background(garbage: Box<dyn Send>) {
    static QUEUE: LazyLock<Sender<Box<dyn Send>>> = LazyLock::new(|| {
        let (sender, receiver) = channel();
        // Without the thread, sending fails and the caller frees it itself.
        _ = braidstream_runtime::spawn_thread("free", || receiver.into_iter().for_each(drop));
        sender
    });
    _ = QUEUE.send(garbage);
}
