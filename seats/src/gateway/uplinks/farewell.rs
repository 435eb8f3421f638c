//! A stopping gateway tells the nodes that it has lost no message. Without that, each of them would
//! disconnect the whole cluster's subscribers (rule E1).

use std::io;
use std::ops::ControlFlow;
use std::time::Instant;

use braidstream_runtime::AnyLoop;

use super::Uplinks;
use crate::gateway::link::SILENCE;
use crate::gateway::wire;

pub struct Farewell {
    ends_at: Instant,
    is_sent: bool,
}

impl Uplinks {
    /// Call it once the port has stopped. It returns when the nodes have closed their links.
    pub fn say_goodbye(&mut self) -> io::Result<()> {
        // The reply to a request that is still open may bring messages, which nobody would pass on.
        if self.atlas.router.has_open_requests() {
            return Ok(());
        }
        self.next_beat = Instant::now();
        self.farewell = Some(Farewell { ends_at: self.next_beat + SILENCE, is_sent: false });
        self.run()
    }

    pub(super) fn take_leave(&mut self, now: Instant) -> ControlFlow<()> {
        let Some(farewell) = &mut self.farewell else { return ControlFlow::Continue(()) };
        // The messages of all nodes' replies leave by one link, whose node must have them first.
        let has_heard = |node, at| self.leases.has_heard(node, self.cluster.millis(at));
        if self.publisher.finish(has_heard) && !std::mem::replace(&mut farewell.is_sent, true) {
            self.links.values_mut().for_each(|link| wire::put_goodbye(&mut link.output));
        }
        let is_over = self.links.is_empty() || now >= farewell.ends_at;
        if is_over { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    }
}
