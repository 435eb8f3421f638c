//! The line from a command to its servers. It can hold requests back, and deliver them much later.

use std::io::{Read, Write};
use std::net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::mpsc::{Receiver, channel};
use std::sync::{Arc, Mutex};
use std::thread::spawn;

use braidstream_local::{Cluster, PATIENCE, until};

const CHUNK_BYTES: usize = 64 << 10;
/// A node listens this far above its address, which is within its cluster's ports.
const PORT_OFFSET: u16 = 100;

/// Dropping it frees its ports.
#[derive(Default)]
pub struct Line {
    state: Arc<Mutex<State>>,
    addresses: Vec<SocketAddr>,
}

#[derive(Default)]
struct State {
    fails_at: Option<&'static str>,
    /// How many more times that text still gets through.
    spared: usize,
    held: Vec<Held>,
    is_closed: bool,
}

struct Held {
    server: TcpStream,
    requests: Vec<u8>,
    replies: Receiver<Vec<u8>>,
}

impl Line {
    /// Takes the client addresses of a cluster that has not started.
    pub fn to(cluster: &mut Cluster) -> Self {
        let mut line = Self::default();
        for id in cluster.ids() {
            let behind =
                (Ipv4Addr::LOCALHOST, cluster.config(id).me().client.port + PORT_OFFSET).into();
            cluster.edit_config(id, |config| config.listen.client = Some(behind)).unwrap();
            line.serve(&cluster.client_address(id), vec![behind.to_string()]);
        }
        line
    }

    /// Each connection to `address` goes to the next of the servers.
    pub fn serve(&mut self, address: &str, servers: Vec<String>) -> SocketAddr {
        let (listener, state) = (TcpListener::bind(address).unwrap(), Arc::clone(&self.state));
        let address = listener.local_addr().unwrap();
        spawn(move || {
            let clients = listener.incoming().flatten();
            let clients = clients.take_while(|_| !state.lock().unwrap().is_closed);
            for (client, server) in clients.zip(servers.iter().cycle()) {
                if let Ok(server) = TcpStream::connect(server) {
                    let state = Arc::clone(&state);
                    spawn(move || carry(&state, client, server));
                }
            }
        });
        self.addresses.push(address);
        address
    }

    /// From now on, bytes that contain `text` are held back, and their sender loses its connection.
    pub fn fail_at(&self, text: &'static str) {
        self.fail_after(text, 0);
    }

    /// The same, once the text has got through so many times.
    pub fn fail_after(&self, text: &'static str, times: usize) {
        let mut state = self.state.lock().unwrap();
        (state.fails_at, state.spared) = (Some(text), times);
    }

    pub fn has_failed(&self) -> bool {
        !self.state.lock().unwrap().held.is_empty()
    }

    pub fn wait_for_failure(&self) {
        until("the line fails", || self.has_failed());
    }

    pub fn mend(&self) {
        self.state.lock().unwrap().fails_at = None;
    }

    /// Sends on what was held back. Returns how each connection's replies start.
    pub fn deliver(&self) -> Vec<String> {
        let held = std::mem::take(&mut self.state.lock().unwrap().held);
        let deliver = |Held { mut server, requests, replies }| {
            server.write_all(&requests).unwrap();
            String::from_utf8(replies.recv_timeout(PATIENCE).unwrap()).unwrap()
        };
        held.into_iter().map(deliver).collect()
    }
}

impl Drop for Line {
    fn drop(&mut self) {
        self.state.lock().unwrap().is_closed = true;
        self.addresses.iter().for_each(|address| drop(TcpStream::connect(address)));
    }
}

fn carry(state: &Mutex<State>, client: TcpStream, mut server: TcpStream) {
    [&client, &server].into_iter().for_each(|end| end.set_nodelay(true).unwrap());
    let (mut back, answers) = (client.try_clone().unwrap(), server.try_clone().unwrap());
    let (undeliverable, replies) = channel();
    spawn(move || {
        for chunk in chunks(&answers) {
            back.write_all(&chunk).unwrap_or_else(|_| drop(undeliverable.send(chunk)));
        }
        back.shutdown(Shutdown::Both).ok();
    });
    for requests in chunks(&client) {
        let mut state = state.lock().unwrap();
        if state.fails_at.is_some_and(|text| String::from_utf8_lossy(&requests).contains(text)) {
            if state.spared == 0 {
                client.shutdown(Shutdown::Both).ok();
                return state.held.push(Held { server, requests, replies });
            }
            state.spared -= 1;
        }
        drop(state);
        server.write_all(&requests).ok();
    }
    server.shutdown(Shutdown::Both).ok();
}

fn chunks(mut stream: &TcpStream) -> impl Iterator<Item = Vec<u8>> {
    let mut buffer = vec![0; CHUNK_BYTES];
    std::iter::from_fn(move || {
        let length = stream.read(&mut buffer).ok().filter(|&length| length > 0)?;
        Some(buffer[..length].to_vec())
    })
}
