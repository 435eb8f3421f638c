//! Asks a table whether the port's rules are current, for the [courier](crate::pubsub::unconfirmed).

use braidstream_node::{Answer, Request, Ticket};

use crate::port::dispatch::{Dispatch, NO_CONNECTION};
use crate::rules::Name;

/// It has one question open at most, on the port's first thread.
#[derive(Default)]
pub(super) struct RulesProbe {
    count: u32,
    asked: Name,
}

impl RulesProbe {
    pub fn ask(&mut self, dispatch: &mut Dispatch) {
        self.count = self.count.wrapping_add(1);
        self.asked = dispatch.shared.rules.put_question(&mut dispatch.program);
        dispatch.set_arrival(None);
        dispatch.send(Request {
            ticket: Ticket { thread: 0, connection: NO_CONNECTION, sequence: self.count },
            // Any table will do, and the next question goes to another.
            partition: (self.count as usize % dispatch.shared.config.partitions) as u16,
            may_write: false,
            allows_stale: false,
            is_keyless: true,
            chain: None,
            tag: 0,
        });
    }

    pub fn take(&self, Answer { outcome, .. }: Answer, Dispatch { shared, .. }: &Dispatch) {
        let are_current = outcome.is_ok_and(|it| shared.rules.are_confirmed(self.asked, &it.bytes));
        shared.rules_check.answer(are_current);
    }
}
