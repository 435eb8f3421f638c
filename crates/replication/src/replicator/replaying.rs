//! Sending what the host has read back from the journal.

use super::Replicator;
use crate::copy::Role;
use crate::outbound::Replaying;
use crate::wire::{Data, put_data};
use crate::{LinkId, ReplayJob, Replayed, State};

impl<S: State> Replicator<S> {
    /// The streams that have lost their place since the last call.
    pub fn take_replay_jobs(&mut self) -> Vec<ReplayJob> {
        std::mem::take(&mut self.replay_jobs)
    }

    /// Queues what a [`ReplayJob`] has produced.
    pub fn handle_replayed(&mut self, replayed: Replayed) {
        if let Some(link) = self.links.get_mut(&replayed.link) {
            link.replayed.push_back(replayed);
        }
    }

    pub(super) fn put_replayed(&mut self, id: LinkId, out: &mut Vec<u8>, full: usize) {
        let link = self.links.get_mut(&id).expect("it is being served");
        while out.len() < full
            && link.has_credit_for_catch_up(self.settings.catch_up_window_bytes)
            && let Some(replayed) = link.replayed.pop_front()
        {
            let (partition, after, to) = (replayed.partition, replayed.after, replayed.to);
            let copy = &mut self.copies[usize::from(partition)];
            let (Role::Active(active), log) = (&mut copy.role, &copy.stored.log) else { continue };
            let Some(stream) = active.stream(id, replayed.stream) else { continue };
            if !matches!(stream.replaying, Replaying::Running { .. }) || stream.sent != after {
                continue;
            }
            if replayed.records.is_empty() {
                stream.replaying = Replaying::Failed;
            } else if stream.window.available() == 0 {
                link.replayed.push_front(replayed);
                break;
            } else {
                let changes = Data::Changes { after, commit: to, records: &replayed.records };
                let bytes = put_data(out, partition, stream.id, &changes);
                (stream.sent, stream.told_commit) = (to, to);
                stream.window.sent += bytes;
                link.charge_catch_up(bytes);
                self.counters.catch_up_bytes_sent += bytes;
                if stream.has_lost_its_place(log.tail.base()) {
                    continue;
                }
                (stream.replaying, stream.step_target) = (Replaying::No, log.last());
            }
            stream.is_queued = false;
            stream.wake(partition, link);
        }
    }
}
