//! Where an application's client port and the runtime meet.

use std::sync::Arc;
use std::time::{Duration, Instant};

use braidstream_cluster::Map;
use braidstream_config::Config;
use braidstream_net::audit::Actor;
use braidstream_net::{Asker, ClientAccess};
use braidstream_node::{Answer, Replies, Request, RequestBatch, TimeReply, UnixMillis};
use braidstream_replication::{Millis, NodeId};

use crate::admin::ClientActivity;
use crate::{AnyLoop, EditError, NodeUsage, UserEdit};

/// A request whose evaluation takes this long is slow. It is Valkey's default too.
pub const SLOW_REQUEST: Duration = Duration::from_millis(10);

/// The threads that serve clients, as the runtime sees them. None of the calls but `stop` may wait.
pub trait ClientPort: Send + Sync + 'static {
    /// Takes answers for the thread that their tickets name.
    fn deliver(&self, thread: usize, answers: Vec<Answer>);
    /// Takes each map, before any [`Moved`](braidstream_node::Refusal::Moved) that relies on it.
    fn publish(&self, map: &Map);
    /// Most members have been out of reach for a while, so the map may be stale, and clients should
    /// ask one of these. Empty once that is over.
    fn set_cut_off_from(&self, _members: &[NodeId]) {}
    /// The node does not hear most members. If that lasts, it is [cut off](Self::set_cut_off_from).
    fn set_lacks_majority(&self, _lacks_majority: bool) {}
    /// The node has been removed, so no [broadcast](Gateway::broadcast) leaves or reaches it. It
    /// runs on only to redirect its clients.
    fn note_removed(&self) {}
    /// While the node is fenced or being recovered, it has no map, refuses every request, and
    /// passes on no broadcast.
    fn set_fenced(&self, _is_fenced: bool) {}
    fn connections(&self) -> u64;
    /// Whether a client that it has lately served has not been redirected since. A stop or a
    /// removal waits for those.
    fn has_clients_to_redirect(&self) -> bool {
        false
    }
    /// For `status` and the metrics.
    fn activity(&self) -> ClientActivity {
        ClientActivity::default()
    }
    /// Hears of a [slow request](SLOW_REQUEST), on the thread that ran it, before it is answered.
    fn note_slow(&self, _request: Request, _body: &[u8], _time: Duration) {}
    /// Logs that an admin request was refused, since its sender is no admin.
    fn note_denial(&self, actor: &Actor, request: &str) {
        actor.denied("braid", "admin", "toplevel", request.as_bytes());
    }
    /// Takes what another node gave to [`Gateway::broadcast`].
    fn hear(&self, _note: &[u8]) {}
    /// Some of that node's notes may never arrive. Its later ones come only after this call. It also
    /// learns whether that node may have had [gateways](Map::has_gateways).
    fn note_missed(&self, _sender: NodeId, _has_gateways: bool) {}
    /// Stops reading, and sends the replies that are owed. The node goes on answering meanwhile.
    fn stop(&self);
}

/// The node, as its client port sees it. None of the calls waits.
pub trait Gateway: Send + Sync + 'static {
    /// A request belongs to the shard that [`braidstream_node::shard_of`] names.
    fn shards(&self) -> usize;
    /// The port bounds the requests that it has outstanding.
    fn submit(&self, shard: usize, batch: RequestBatch);
    /// A connection of the calling thread has closed. Its open requests must still be answered.
    fn note_departure(&self, _connection: u32) {}
    /// Takes the JSON of an admin request.
    fn ask_admin(&self, json: &[u8], asker: Asker, answer: AdminAnswer);
    /// Changes [`Map::users`]. The port decides who may.
    fn edit_users(&self, edit: Box<dyn UserEdit>) {
        edit.finish(Err(EditError::Failed("this node keeps no users".into())));
    }
    /// The node reads it four times a second.
    fn usage(&self) -> NodeUsage {
        NodeUsage::default()
    }
    /// Sends a note of up to about 1 MiB to the other live nodes' ports, in order and at most once.
    /// A port that does not get it [is told](ClientPort::note_missed).
    fn broadcast(&self, _note: Vec<u8>) {}
    /// Call it now and then, until a map says that it [has gateways](Map::has_gateways).
    fn admit_gateways(&self) {}
    /// Whether notes come faster than some node takes them. Send fewer, or they are dropped.
    fn are_broadcasts_behind(&self) -> bool {
        false
    }
    /// Call it at each step of a scan that fails if actives move. Moves that can wait then do.
    fn note_scan(&self) {}
    /// The reading to date a batch with.
    fn millis(&self, instant: Instant) -> Millis;
    /// This node's own opinion of the time, or 0 while it has none. Decide nothing by it.
    fn unix_time(&self) -> UnixMillis;
    /// Has most members vouch for the time. Call it only once the node has an opinion.
    fn ask_time(&self, reply: TimeReply) {
        reply(Ok(self.unix_time()));
    }
    /// Whether the shards have so much to do that deep pipelines had better wait in the port.
    fn has_enough_requests(&self) -> bool {
        false
    }
    /// The period for a [`Holdback`](braidstream_net::Holdback).
    fn send_period(&self) -> Duration;
    /// Runs a port thread's loop until it ends, so this one call waits. A node has its workers take
    /// the loop's turns.
    fn run(&self, mut event_loop: Box<dyn AnyLoop>) -> std::io::Result<()> {
        event_loop.run()
    }
}

type Respond = Box<dyn FnOnce(Result<Vec<u8>, String>) + Send>;

/// Answers one admin request, from any thread. Dropping it answers with an error.
pub struct AdminAnswer(Option<Respond>);

impl AdminAnswer {
    /// `respond` gets the response's JSON, or an error message.
    pub fn new(respond: impl FnOnce(Result<Vec<u8>, String>) + Send + 'static) -> Self {
        Self(Some(Box::new(respond)))
    }

    pub fn send(mut self, response: Result<Vec<u8>, String>) {
        self.0.take().expect("it is sent once")(response);
    }
}

impl Drop for AdminAnswer {
    fn drop(&mut self) {
        if let Some(respond) = self.0.take() {
            respond(Err(crate::admin::DROPPED.into()));
        }
    }
}

/// What an application opens its port with.
pub struct PortContext<'a> {
    pub config: &'a Config,
    /// Non-blocking, and bound to the node's client address.
    pub listener: std::net::TcpListener,
    pub access: ClientAccess,
    pub gateway: Arc<dyn Gateway>,
}

pub(crate) fn deliver(port: &dyn ClientPort, replies: &mut Replies) {
    replies.drain().for_each(|(thread, answers)| port.deliver(thread, answers));
}
