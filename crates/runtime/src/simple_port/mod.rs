//! A ready-made client port, for an application that needs no protocol of its own.

mod connection;
mod counters;
mod server;

use std::io;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use braidstream_cluster::Map;
use braidstream_net::mailbox::Outbox;
use braidstream_net::{Door, DoorConfig, Poller};
use braidstream_node::panics::contain;
use braidstream_node::{Answer, Request};
use braidstream_replication::PartitionId;
use parking_lot::Mutex;

use self::counters::Counters;
use self::server::{Message, Server};
use crate::admin::ClientActivity;
use crate::{ClientPort, PortContext};

/// Where a request goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    /// To the active.
    Write(PartitionId),
    /// To the active, which answers with all that was committed before.
    Read(PartitionId),
    /// To this node's copy, if it has one that has caught up. The answer may be old.
    StaleRead(PartitionId),
}

impl Route {
    fn partition(self) -> PartitionId {
        let (Self::Write(partition) | Self::Read(partition) | Self::StaleRead(partition)) = self;
        partition
    }
}

/// Takes a request's words and the number of partitions. An error, such as `ERR unknown command`,
/// goes to the client. It runs on the port's thread, so it must be quick.
pub type Router = fn(&[&[u8]], usize) -> Result<Route, String>;

/// Serves [`framing`](crate::admin::framing)'s requests on one thread, with the config's passwords
/// and TLS. A connection's requests are answered one at a time.
///
/// It answers `AUTH` and the admin requests itself. A table gets each other request as it was sent,
/// and must append a string or an error as its reply.
pub struct SimplePort {
    outbox: Outbox<Message>,
    counters: Arc<Mutex<Counters>>,
    running: Mutex<Option<(Door, JoinHandle<()>)>>,
}

impl SimplePort {
    pub fn open(context: PortContext, router: Router) -> io::Result<Self> {
        let (outbox, poller) = Poller::new()?;
        let counters = Arc::default();
        let server = Server::new(&context, router, outbox.clone(), Arc::clone(&counters));
        let serve = move || {
            if let Err(error) = server.run(poller) {
                crate::logging::finish(format!("error: the client port failed: {error}\n"));
                std::process::abort();
            }
        };
        let thread = std::thread::Builder::new().name("client".into()).spawn(serve)?;
        let arrivals = outbox.clone();
        let config = DoorConfig {
            max_clients: context.config.max_connections,
            access: context.access,
            handshake_threads: 1,
            guard: |step| _ = contain(step),
        };
        let door = Door::open(context.listener, config, move |stream, place| {
            arrivals.send(Message::Accepted(stream, place));
        })?;
        Ok(Self { outbox, counters, running: Mutex::new(Some((door, thread))) })
    }
}

impl ClientPort for SimplePort {
    fn deliver(&self, _: usize, answers: Vec<Answer>) {
        self.outbox.send(Message::Answers(answers));
    }

    fn publish(&self, map: &Map) {
        self.outbox.send(Message::Map(map.clone()));
    }

    fn connections(&self) -> u64 {
        self.counters.lock().connections
    }

    fn activity(&self) -> ClientActivity {
        self.counters.lock().activity.clone()
    }

    fn note_slow(&self, _: Request, _: &[u8], _: Duration) {
        self.counters.lock().activity.slow_requests += 1;
    }

    fn stop(&self) {
        let Some((door, thread)) = self.running.lock().take() else { return };
        drop(door);
        self.outbox.send(Message::Stop);
        thread.join().expect("the port does not panic");
    }
}
