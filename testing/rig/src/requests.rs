//! Talking to the nodes as a client does.

use std::io::{self, ErrorKind};

use braidstream_bench::client::Client;
use braidstream_bench::{Load, Options};
use braidstream_seats::resp::{Connection, OwnedReply, Value};

use crate::{PATIENCE, Rig, eventually};

impl Rig {
    /// A node's client address.
    pub fn address(&self, node: u32) -> String {
        self.cluster.client_address(node)
    }

    pub fn addresses(&self) -> Vec<String> {
        self.cluster.ids().into_iter().map(|node| self.address(node)).collect()
    }

    /// The applications' password.
    pub fn password(&self) -> Option<String> {
        let config = self.cluster.config(self.cluster.ids()[0]);
        config.password.as_ref().map(|passwords| passwords.0[0].0.clone())
    }

    /// Waits for the port to open, and logs in if the cluster has a password.
    pub fn connect(&self, node: u32) -> Connection {
        let mut connection = self.connect_anonymously(node);
        if let Some(password) = self.password() {
            connection.authenticate(None, &password).unwrap();
        }
        connection
    }

    pub fn connect_anonymously(&self, node: u32) -> Connection {
        eventually("the port opens", || Connection::connect(self.address(node), self.timeout).ok())
    }

    pub fn wire(&self, node: u32) -> Wire {
        Wire(self.connect(node))
    }

    /// Sends a request to node 0, and follows redirections. It keeps its connections.
    #[track_caller]
    pub fn call(&self, words: &[impl AsRef<[u8]>]) -> OwnedReply {
        self.try_call(words).unwrap()
    }

    /// [`Self::call`] for words with spaces between them, with the reply as [`show`] gives it.
    #[track_caller]
    pub fn say(&self, line: &str) -> String {
        show(&self.call(&Vec::from_iter(line.split(' '))))
    }

    /// `None` if a connection failed.
    pub fn try_say(&self, line: &str) -> Option<String> {
        self.try_call(&Vec::from_iter(line.split(' '))).ok().as_ref().map(show)
    }

    /// Closes the connections that [`Self::call`] keeps, which a node's restart has broken.
    pub fn disconnect(&self) {
        *self.client.lock() = None;
    }

    /// One request to one node, on a new connection that does not log in. `None` if that failed.
    pub fn ask(&self, node: u32, words: &[&str]) -> Option<OwnedReply> {
        Connection::connect(self.address(node), self.timeout).and_then(|mut it| it.call(words)).ok()
    }

    /// Goes round the nodes until one gives a reply that is no error.
    #[track_caller]
    pub fn ask_until_served(&self, words: &[&str]) -> OwnedReply {
        eventually(&words.join(" "), || {
            let mut replies = self.cluster.ids().into_iter().filter_map(|id| self.ask(id, words));
            replies.find(|reply| !matches!(reply, Value::Error(_)))
        })
    }

    /// Starts a load that finds the cluster through node 0, and runs until it is stopped.
    pub fn load(&self, rate: u64, options: Options) -> Load {
        let options =
            Options { node: self.address(0), rate: Some(rate), duration: 3_600, ..options };
        Load::start(options, |_| {}).unwrap()
    }

    fn try_call(&self, words: &[impl AsRef<[u8]>]) -> anyhow::Result<OwnedReply> {
        let mut client = self.client.lock();
        let client = client.get_or_insert_with(|| Client::new(self.password(), self.timeout));
        client.call_via(&self.address(0), words)
    }
}

/// A connection that shows replies as text.
pub struct Wire(pub Connection);

impl Wire {
    #[track_caller]
    pub fn send(&mut self, lines: &str) {
        self.0.send_raw(format!("{lines}\n").as_bytes()).unwrap();
    }

    #[track_caller]
    pub fn receive(&mut self) -> String {
        show(&self.0.receive().unwrap())
    }

    #[track_caller]
    pub fn call(&mut self, line: &str) -> String {
        self.send(line);
        self.receive()
    }
}

/// The port must be open already.
#[track_caller]
pub fn connect(address: &str) -> Connection {
    Connection::connect(address, PATIENCE).unwrap()
}

/// Sends words that have spaces between them.
#[track_caller]
pub fn call(connection: &mut Connection, line: &str) -> OwnedReply {
    connection.call(&Vec::from_iter(line.split(' '))).unwrap()
}

/// A reply as text. An error starts with `-`, and an array's items have spaces between them.
pub fn show(reply: &OwnedReply) -> String {
    match reply {
        Value::Simple(text) | Value::Bulk(text) => String::from_utf8_lossy(text).into(),
        Value::Error(text) => format!("-{}", String::from_utf8_lossy(text)),
        Value::Integer(number) => number.to_string(),
        Value::Array(items) => Vec::from_iter(items.iter().map(show)).join(" "),
        other => format!("{other:?}"),
    }
}

#[track_caller]
pub fn assert_ok(reply: OwnedReply) {
    assert_eq!(reply.as_str(), Some("OK"), "{}", show(&reply));
}

/// Whether the node closed the connection, as opposed to answering, or letting it time out.
pub fn was_closed<T>(result: &io::Result<T>) -> bool {
    let closings = [ErrorKind::UnexpectedEof, ErrorKind::ConnectionReset, ErrorKind::BrokenPipe];
    result.as_ref().is_err_and(|error| closings.contains(&error.kind()))
}
