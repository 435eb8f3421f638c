//! What the port measures, for `status` and the metrics.

use crate::admin::ClientActivity;

/// The port's own codes. An application's count as `OTHER`, since they become metrics' labels.
const ERROR_KINDS: [&str; 7] =
    ["MOVED", "TRYAGAIN", "LOADING", "AMBIGUOUS", "NOAUTH", "WRONGPASS", "ERR"];

#[derive(Default)]
pub struct Counters {
    pub connections: u64,
    pub activity: ClientActivity,
}

impl Counters {
    pub fn note_reply(&mut self, reply: &[u8]) {
        let Some(text) = reply.strip_prefix(b"-") else { return };
        let kind = ERROR_KINDS.into_iter().find(|kind| text.starts_with(kind.as_bytes()));
        *self.activity.error_replies.entry(kind.unwrap_or("OTHER").into()).or_default() += 1;
    }
}
