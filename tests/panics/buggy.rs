//! The seat store, wrapped so that it panics where a test wants it to. The test program is the node.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{env, fs, io};

use braidstream_cluster::Map;
use braidstream_net::Asker;
use braidstream_node::{
    Answer, Application, Call, Expired, Request, RequestBatch, Table, TableSnapshot, TimeReply,
    UnixMillis, Upcoming,
};
use braidstream_replication::{Millis, PartitionId, Seqno};
use braidstream_rig::{Rig, Setup};
use braidstream_runtime::admin::ClientActivity;
use braidstream_runtime::{AdminAnswer, ClientPort, Gateway, NodeArgs, PortContext};
use braidstream_seats::Seats;
use braidstream_seats::port::Port;
use clap::{Args, FromArgMatches};

type Store = <Seats as Application>::Table;

pub const ALL_NODES: [u32; 3] = [0, 1, 2];
const DURABLE_VARIABLE: &str = "BUGGY_NODE_IS_DURABLE";

/// Where a node panics. A place that gets a request or a change does so only if that has `poison` in it.
#[derive(Clone, Copy, Debug)]
pub enum Bug {
    Prefetch,
    Evaluate,
    Stage,
    Apply,
    Expire,
    Snapshot,
    ReadChunk,
    Successor,
    Absorb,
    Install,
    SlowLog,
    Metrics,
    /// The port's handling of `TIME`.
    Connection,
    LinkThread,
}

impl Bug {
    pub fn add(self, rig: &Rig, nodes: &[u32]) {
        nodes.iter().for_each(|&node| fs::write(self.file_of(rig, node), "").unwrap());
    }

    pub fn fix(self, rig: &Rig, nodes: &[u32]) {
        nodes.iter().for_each(|&node| fs::remove_file(self.file_of(rig, node)).unwrap());
    }

    fn file_of(self, rig: &Rig, node: u32) -> PathBuf {
        self.file(&rig.cluster.folder().config_path(node))
    }

    /// A node has the bug while this exists.
    fn file(self, config: &Path) -> PathBuf {
        config.with_file_name(format!("bug-in-{self:?}"))
    }

    fn reach(self) {
        assert!(!self.file(&own_config().unwrap()).exists(), "a bug in {self:?}");
    }

    fn reach_with(self, bytes: &[u8]) {
        if bytes.windows(6).take(1_000).any(|word| word == b"poison") {
            self.reach();
        }
    }
}

/// `node.sh` sets it.
fn own_config() -> Option<PathBuf> {
    env::var_os("BUGGY_NODE_CONFIG").map(PathBuf::from)
}

pub fn start(nodes: u32) -> Rig {
    start_with(nodes, false)
}

/// The tables say that they are durable. They keep nothing, so the log must not be trimmed.
pub fn start_durable(nodes: u32) -> Rig {
    start_with(nodes, true)
}

/// Every test must begin with this, since it is also where a copy of the program becomes a node.
fn start_with(nodes: u32, is_durable: bool) -> Rig {
    if let Some(config) = own_config() {
        match env::var_os(DURABLE_VARIABLE) {
            Some(_) => run_node::<true>(&config),
            None => run_node::<false>(&config),
        }
    }
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/panics/node.sh");
    let setup = Setup::nodes(nodes).partitions(4).node_program(script);
    let mut rig = setup.edit(|config| config.client_threads = Some(1)).open();
    for node in 0..nodes {
        let variables = rig.cluster.env(node).unwrap();
        variables.insert("BUGGY_NODE_PROGRAM".into(), env::current_exe().unwrap().into());
        variables.insert("RUST_BACKTRACE".into(), "1".into());
        variables.extend(is_durable.then(|| (DURABLE_VARIABLE.into(), "yes".into())));
    }
    rig.start_all();
    rig
}

fn run_node<const IS_DURABLE: bool>(config: &Path) -> ! {
    let flags = NodeArgs::augment_args(clap::Command::new("node"));
    let flags = flags.get_matches_from(["node", "--config", config.to_str().unwrap()]);
    let open_port = |context: PortContext| {
        let gateway = Arc::new(Buggy(context.gateway));
        Port::open(PortContext { gateway, ..context }).map(Buggy)
    };
    NodeArgs::from_arg_matches(&flags)
        .unwrap()
        .run(|_| Ok(BuggySeats::<IS_DURABLE>), open_port)
        .unwrap();
    std::process::exit(0)
}

struct Buggy<T>(T);
struct BuggySeats<const IS_DURABLE: bool>;
struct BuggyTable<const IS_DURABLE: bool>(Store);

impl<const IS_DURABLE: bool> Application for BuggySeats<IS_DURABLE> {
    type Table = BuggyTable<IS_DURABLE>;
    const NAME: &str = Seats::NAME;

    fn open(&self, partition: PartitionId) -> io::Result<Self::Table> {
        Seats::default().open(partition).map(BuggyTable)
    }
}

/// `evaluate`, `stage` and `expire` panic once they have had their effect, and the others before.
impl<const IS_DURABLE: bool> Table for BuggyTable<IS_DURABLE> {
    type Snapshot = Buggy<<Store as Table>::Snapshot>;
    type Workspace = <Store as Table>::Workspace;
    const IS_DURABLE: bool = IS_DURABLE;

    fn is_valid_change(change: &[u8]) -> bool {
        Store::is_valid_change(change)
    }

    fn prefetch<'a>(work: impl Iterator<Item = (&'a Self, Upcoming<'a>)>) {
        for (_, upcoming) in work {
            if let Upcoming::Request(program) = upcoming {
                Bug::Prefetch.reach_with(program);
            }
        }
    }

    fn evaluate<'w>(
        &self,
        call: Call,
        workspace: &'w mut Self::Workspace,
        reply: &mut Vec<u8>,
    ) -> io::Result<&'w [u8]> {
        self.0.evaluate(call, workspace, reply).inspect(|_| Bug::Evaluate.reach_with(call.body))
    }

    fn stage(&mut self, seqno: Seqno, change: &[u8]) -> io::Result<()> {
        Table::stage(&mut self.0, seqno, change).map(|()| Bug::Stage.reach_with(change))
    }

    fn discard_staged(&mut self) {
        self.0.discard_staged();
    }

    fn apply(&mut self, seqno: Seqno, change: &[u8]) -> io::Result<()> {
        Bug::Apply.reach_with(change);
        self.0.apply(seqno, change)
    }

    fn expire<'w>(&mut self, now: UnixMillis, workspace: &'w mut Self::Workspace) -> Expired<'w> {
        let expired = self.0.expire(now, workspace);
        Bug::Expire.reach_with(expired.change);
        expired
    }

    fn snapshot(&self, since: Seqno) -> io::Result<Self::Snapshot> {
        Bug::Snapshot.reach();
        self.0.snapshot(since).map(Buggy)
    }

    fn successor(&self, is_partial: bool) -> io::Result<Self> {
        Bug::Successor.reach();
        self.0.successor(is_partial).map(Self)
    }

    fn absorb(&mut self, chunk: &[u8]) -> io::Result<()> {
        Bug::Absorb.reach();
        self.0.absorb(chunk)
    }

    fn is_valid_chunk(chunk: &[u8]) -> bool {
        Store::is_valid_chunk(chunk)
    }

    fn install(&mut self, seqno: Seqno) -> io::Result<()> {
        Bug::Install.reach();
        self.0.install(seqno)
    }

    fn forget_before(&mut self, seqno: Seqno, is_awaited: bool) {
        self.0.forget_before(seqno, is_awaited);
    }

    fn memory_bytes(&self) -> u64 {
        Table::memory_bytes(&self.0)
    }

    fn digest_mark(token: u64) -> Option<Vec<u8>> {
        Store::digest_mark(token)
    }

    fn take_digest(&mut self) -> Option<braidstream_node::Digest> {
        self.0.take_digest()
    }
}

impl TableSnapshot for Buggy<<Store as Table>::Snapshot> {
    fn since(&self) -> Seqno {
        self.0.since()
    }

    fn read_chunk(&mut self, out: &mut Vec<u8>) -> io::Result<bool> {
        Bug::ReadChunk.reach();
        self.0.read_chunk(out)
    }
}

impl ClientPort for Buggy<Port> {
    fn deliver(&self, thread: usize, answers: Vec<Answer>) {
        Bug::LinkThread.reach();
        self.0.deliver(thread, answers);
    }

    fn publish(&self, map: &Map) {
        self.0.publish(map);
    }

    fn connections(&self) -> u64 {
        self.0.connections()
    }

    fn activity(&self) -> ClientActivity {
        Bug::Metrics.reach();
        self.0.activity()
    }

    fn note_slow(&self, request: Request, program: &[u8], time: Duration) {
        Bug::SlowLog.reach_with(program);
        self.0.note_slow(request, program, time);
    }

    fn stop(&self) {
        self.0.stop();
    }
}

impl Gateway for Buggy<Arc<dyn Gateway>> {
    fn shards(&self) -> usize {
        self.0.shards()
    }

    fn submit(&self, shard: usize, batch: RequestBatch) {
        self.0.submit(shard, batch);
    }

    fn ask_admin(&self, json: &[u8], asker: Asker, answer: AdminAnswer) {
        self.0.ask_admin(json, asker, answer);
    }

    fn millis(&self, instant: Instant) -> Millis {
        self.0.millis(instant)
    }

    fn unix_time(&self) -> UnixMillis {
        self.0.unix_time()
    }

    fn ask_time(&self, reply: TimeReply) {
        Bug::Connection.reach();
        self.0.ask_time(reply);
    }

    fn send_period(&self) -> Duration {
        self.0.send_period()
    }

    fn run(&self, event_loop: Box<dyn braidstream_runtime::AnyLoop>) -> io::Result<()> {
        self.0.run(event_loop)
    }
}
