//! Connects by name, so that a slow name server only delays the first connection to a host.
//!
//! Every connection starts a lookup, unless one is under way, and meanwhile uses the last answer.
//! A lookup outlives the caller that gave up on it, and has no time limit but the resolver's.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex};

use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::HANDSHAKE_TIMEOUT;

/// By `host:port`.
static NAMES: Mutex<BTreeMap<String, watch::Sender<Name>>> = Mutex::new(BTreeMap::new());

#[derive(Default)]
struct Name {
    /// Kept through a failed lookup. Whoever listens there must still prove who it is.
    addresses: Vec<SocketAddr>,
    error: Option<Arc<io::Error>>,
    is_looking_up: bool,
}

/// Connects to `host:port`, within [`HANDSHAKE_TIMEOUT`] of knowing its addresses.
pub async fn connect(address: &str) -> io::Result<TcpStream> {
    let addresses = resolve(address).await?;
    let socket = timeout(HANDSHAKE_TIMEOUT, TcpStream::connect(&addresses[..])).await??;
    socket.set_nodelay(true)?;
    Ok(socket)
}

async fn resolve(address: &str) -> io::Result<Vec<SocketAddr>> {
    if let Ok(numeric) = address.parse() {
        return Ok(vec![numeric]);
    }
    let name = NAMES.lock().expect("a panic aborts").entry(address.into()).or_default().clone();
    if name.send_if_modified(|name| !std::mem::replace(&mut name.is_looking_up, true)) {
        let (address, shared) = (address.to_owned(), name.clone());
        // Not the runtime's blocking pool, which the Raft log's writes need.
        let thread = std::thread::Builder::new().name("lookup".into());
        if let Err(error) = thread.spawn(move || finish(&shared, address.to_socket_addrs())) {
            finish(&name, Err(error));
        }
    }
    let mut updates = name.subscribe();
    let known = updates.wait_for(|name| !name.addresses.is_empty() || !name.is_looking_up).await;
    let known = known.expect("the sender is kept");
    match &known.error {
        Some(error) if known.addresses.is_empty() => Err(io::Error::other(error.clone())),
        _ => Ok(known.addresses.clone()),
    }
}

fn finish(name: &watch::Sender<Name>, found: io::Result<std::vec::IntoIter<SocketAddr>>) {
    name.send_modify(|name| {
        name.is_looking_up = false;
        name.error = found.map(|found| name.addresses = found.collect()).err().map(Arc::new);
    });
}
