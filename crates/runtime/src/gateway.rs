//! Passes a client port's requests to the shards, and its admin requests to their server.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use braidstream_control::Control;
use braidstream_net::Asker;
use braidstream_net::mailbox::Outbox;
use braidstream_node::{ClusterClock, RequestBatch, ShardInput, Table, TimeReply, UnixMillis};
use braidstream_replication::Millis;
use parking_lot::Mutex;
use tokio::sync::mpsc;

use crate::admin_server::Command;
use crate::client_fence::ClientFence;
use crate::link_thread::Message;
use crate::timing::{Timing, read_clocks};
use crate::user_edits::UserEditor;
use crate::workers::{ShardQueue, Stages};
use crate::{AdminAnswer, AnyLoop, Gateway, NodeUsage, UserEdit};

pub struct NodeGateway<T: Table> {
    pub shards: Vec<Arc<ShardQueue<T>>>,
    pub stages: Arc<Stages>,
    pub commands: mpsc::Sender<Command>,
    pub link: Outbox<Message<T>>,
    pub control: Control,
    pub users: UserEditor,
    pub usage: Arc<Mutex<NodeUsage>>,
    pub fence: Arc<ClientFence>,
    pub timing: Arc<Timing>,
    pub clock: ClusterClock,
}

impl<T: Table> Gateway for NodeGateway<T> {
    fn shards(&self) -> usize {
        self.shards.len()
    }

    fn submit(&self, shard: usize, mut batch: RequestBatch) {
        if !self.fence.refuses(&batch) {
            self.clock.note_round(&mut batch);
            self.shards[shard].send(ShardInput::Requests(batch));
        }
    }

    fn has_enough_requests(&self) -> bool {
        2 * self.shards.iter().filter(|it| it.has_enough.load(Relaxed)).count() >= self.shards.len()
    }

    fn ask_admin(&self, json: &[u8], asker: Asker, answer: AdminAnswer) {
        match self.commands.try_reserve() {
            Ok(place) => place.send((json.to_vec(), asker, answer)),
            Err(_) => answer.send(Err("too many admin requests are in progress".into())),
        }
    }

    fn edit_users(&self, edit: Box<dyn UserEdit>) {
        self.users.submit(edit);
    }

    fn usage(&self) -> NodeUsage {
        *self.usage.lock()
    }

    fn broadcast(&self, note: Vec<u8>) {
        self.control.broadcast(note);
    }

    fn admit_gateways(&self) {
        self.control.admit_gateways();
    }

    fn are_broadcasts_behind(&self) -> bool {
        self.control.are_broadcasts_behind()
    }

    fn note_scan(&self) {
        self.timing.note_scan(Instant::now());
    }

    fn millis(&self, instant: Instant) -> Millis {
        self.timing.millis(instant)
    }

    fn unix_time(&self) -> UnixMillis {
        self.clock.unix_time(read_clocks())
    }

    fn ask_time(&self, reply: TimeReply) {
        let arrived_at = self.timing.millis(Instant::now());
        self.link.send(Message::Call(Box::new(move |node, _| node.ask_time(arrived_at, reply))));
    }

    fn run(&self, event_loop: Box<dyn AnyLoop>) -> std::io::Result<()> {
        self.stages.run_port(event_loop)
    }

    fn send_period(&self) -> Duration {
        self.timing.send_period()
    }
}
