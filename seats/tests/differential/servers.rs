//! The two sides of a comparison.

use std::env;
use std::io::{Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, SystemTime};

use braidstream_local::{PortBlock, until};
use braidstream_seats::Database;
use braidstream_seats::commands::{encode, lookup};
use braidstream_seats::resp::{ArgsBuf, Connection, Protocol, parse_reply, write};
use braidstream_seats::table::Table;

use crate::generator::{KEYS, Request};
use crate::support::Session;

pub type Mode = (Protocol, Database);

/// Outside database 0 the keys lose their common tag, and so have different slots.
pub fn untagged(database: Database, words: impl IntoIterator<Item = impl AsRef<str>>) -> Request {
    let tag = if database.is_zero() { "" } else { "{differential}" };
    let mut words = Vec::from_iter(words.into_iter().map(|word| word.as_ref().replace(tag, "")));
    // `COPY` stays within its database.
    if let Some(at) = words.windows(2).position(|it| it == ["DB", "0"]) {
        words[at + 1] = database.to_string();
    }
    words
}

fn on_all_keys(command: &str, database: Database) -> Request {
    untagged(database, [command].iter().chain(&KEYS))
}

pub trait Server {
    /// The reply, as it was sent.
    fn call(&mut self, request: &Request) -> Vec<u8>;

    /// The keyspace events since the last call, each as its key and its name. `None` if they
    /// cannot be had at once.
    fn take_events(&mut self) -> Option<Vec<(String, String)>> {
        None
    }
}

impl Server for Session {
    fn call(&mut self, request: &Request) -> Vec<u8> {
        self.now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        self.send(request)
    }

    fn take_events(&mut self) -> Option<Vec<(String, String)>> {
        // As on Valkey, another client finds the keys that have expired.
        let (words, mut program) =
            (ArgsBuf::from_iter(on_all_keys("EXISTS", self.database)), Vec::new());
        let exists = lookup(b"exists").unwrap();
        encode::command_in(self.database, exists, words.args(), None, &mut program).unwrap();
        self.execute(&program);
        let mut txn = self.table.begin(self.now, &mut self.scratch);
        assert_eq!(
            txn.key_count_in(self.database),
            txn.key_count(),
            "a key is in another database"
        );
        self.events.replace(Vec::new())
    }
}

pub struct ValkeySession {
    client: TcpStream,
    database: Database,
    subscriber: Connection,
    /// Makes Valkey find the keys that have expired.
    reader: Connection,
}

impl Server for ValkeySession {
    fn call(&mut self, request: &Request) -> Vec<u8> {
        self.client.call(request)
    }

    /// Valkey has sent every event by the time that it answers a later request.
    fn take_events(&mut self) -> Option<Vec<(String, String)>> {
        self.reader.call(&on_all_keys("EXISTS", self.database)).unwrap();
        self.subscriber.send(&["PING"]).unwrap();
        let next_event = || match self.subscriber.receive().unwrap().as_array().unwrap() {
            [_, _, channel, name] => {
                Some((channel.as_str()?.split_once(':')?.1.into(), name.as_str()?.into()))
            }
            _ => None,
        };
        Some(std::iter::from_fn(next_event).collect())
    }
}

impl Server for TcpStream {
    fn call(&mut self, request: &Request) -> Vec<u8> {
        send(self, request);
        receive(self)
    }
}

pub fn send(stream: &mut TcpStream, request: &Request) {
    let mut bytes = Vec::new();
    write::request(&mut bytes, request);
    stream.write_all(&bytes).unwrap();
}

pub fn receive(stream: &mut TcpStream) -> Vec<u8> {
    let (mut reply, mut piece) = (Vec::new(), [0; 4096]);
    while parse_reply(&reply).unwrap().is_none() {
        let length = stream.read(&mut piece).unwrap();
        assert!(length > 0, "the server hung up");
        reply.extend(&piece[..length]);
    }
    reply
}

/// An empty executor, or the cluster of the node named by `BRAIDSTREAM_NODE`. Outside database 0, the
/// gateway named by `BRAIDSTREAM_GATEWAY`.
pub fn braidstream(mode @ (protocol, database): Mode) -> Box<dyn Server> {
    let variable = if database.is_zero() { "BRAIDSTREAM_NODE" } else { "BRAIDSTREAM_GATEWAY" };
    let Ok(address) = env::var(variable) else {
        let mut session = Session::default();
        if !database.is_zero() {
            (session.database, session.table) = (database, Table::with_notes());
        }
        (session.protocol, session.events) = (protocol, Some(Vec::new()));
        return Box::new(session);
    };
    let reply = connect(&address, mode).call(&vec!["GET".into(), KEYS[0].into()]);
    let reply = String::from_utf8_lossy(&reply);
    let moved_to = reply.strip_prefix("-MOVED ").and_then(|rest| rest.split_whitespace().nth(1));
    Box::new(connect(moved_to.unwrap_or(&address), mode))
}

/// Connects, and deletes the test's keys.
pub fn connect(address: &str, (protocol, database): Mode) -> TcpStream {
    let mut stream = TcpStream::connect(address).unwrap();
    stream.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
    if protocol == Protocol::Resp3 {
        stream.call(&vec!["HELLO".into(), "3".into()]);
    }
    if !database.is_zero() {
        assert_eq!(stream.call(&vec!["SELECT".into(), database.to_string()]), b"+OK\r\n");
    }
    stream.call(&on_all_keys("DEL", database));
    stream
}

/// A `valkey-server` of the test's own, found through `VALKEY_SERVER` or `PATH`.
pub struct Valkey {
    process: Child,
    pub address: String,
    _folder: tempfile::TempDir,
    _ports: PortBlock,
}

impl Valkey {
    pub fn start() -> Self {
        let _ports = PortBlock::find(1).unwrap();
        let address = SocketAddr::from((Ipv4Addr::LOCALHOST, _ports.base()));
        let folder = braidstream_folders::in_memory();
        let process = Command::new(env::var_os("VALKEY_SERVER").unwrap_or("valkey-server".into()))
            .args(["--bind", "127.0.0.1", "--port", &address.port().to_string(), "--save", ""])
            .current_dir(&folder)
            .stdout(Stdio::null())
            .spawn()
            .expect("valkey-server should be on PATH, or named by VALKEY_SERVER");
        let valkey = Self { process, address: address.to_string(), _folder: folder, _ports };
        until("Valkey listens", || TcpStream::connect(address).is_ok());
        valkey
    }

    pub fn connect(&self, mode @ (_, database): Mode) -> ValkeySession {
        let client = connect(&self.address, mode);
        let [mut subscriber, mut reader] =
            [(); 2].map(|()| Connection::connect(&self.address, Duration::from_secs(30)).unwrap());
        subscriber.call(&["CONFIG", "SET", "notify-keyspace-events", "KA"]).unwrap();
        subscriber.call(&["PSUBSCRIBE", &format!("__keyspace@{database}__:*")]).unwrap();
        reader.call(&["SELECT", &database.to_string()]).unwrap();
        ValkeySession { client, database, subscriber, reader }
    }
}

impl Drop for Valkey {
    fn drop(&mut self) {
        self.process.kill().and_then(|()| self.process.wait()).unwrap();
    }
}
