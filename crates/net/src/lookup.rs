//! Connects by name, so that a slow name server only delays the first connection to a host.
//!
//! Every connection starts a lookup, unless one is under way, and meanwhile uses the last answer.
//! A lookup outlives the caller that gave up on it, and has no time limit but the resolver's.
//!
//! Any of a name's addresses may be silent, so they race, each with a head start on the next.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::HANDSHAKE_TIMEOUT;

/// Short, since a Raft vote has only a few times this, its connection included.
const HEAD_START: Duration = Duration::from_millis(100);

/// By `host:port`.
static NAMES: Mutex<BTreeMap<String, watch::Sender<Name>>> = Mutex::new(BTreeMap::new());

#[derive(Default)]
struct Name {
    /// Kept through a failed lookup. Whoever listens there must still prove who it is.
    addresses: Vec<SocketAddr>,
    error: Option<Arc<io::Error>>,
    is_looking_up: bool,
}

/// Connects to `host:port`. Each of its addresses has [`HANDSHAKE_TIMEOUT`] to answer.
pub async fn connect(address: &str) -> io::Result<TcpStream> {
    race(resolve(address).await?, HANDSHAKE_TIMEOUT).await
}

/// Connects with no runtime. `limit` bounds each address's answer, and each later read and write.
pub fn connect_blocking(
    address: impl ToSocketAddrs,
    limit: Duration,
) -> io::Result<std::net::TcpStream> {
    let addresses = Vec::from_iter(address.to_socket_addrs()?);
    let socket = match addresses[..] {
        [only] => std::net::TcpStream::connect_timeout(&only, limit)?,
        _ => race_on_a_thread(addresses, limit)?,
    };
    socket.set_nonblocking(false)?;
    socket.set_nodelay(true)?;
    socket.set_read_timeout(Some(limit))?;
    socket.set_write_timeout(Some(limit))?;
    Ok(socket)
}

/// The caller's thread may belong to a runtime, and then cannot run a second one.
fn race_on_a_thread(
    addresses: Vec<SocketAddr>,
    limit: Duration,
) -> io::Result<std::net::TcpStream> {
    let racing = std::thread::Builder::new().spawn(move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.block_on(async { race(addresses, limit).await?.into_std() })
    });
    racing?.join().expect("connecting does not panic")
}

/// The first connection that is made, or the last error.
async fn race(addresses: Vec<SocketAddr>, limit: Duration) -> io::Result<TcpStream> {
    let (mut untried, mut attempts) = (addresses.into_iter(), JoinSet::new());
    let mut last_error = io::Error::new(io::ErrorKind::NotFound, "the name has no address");
    loop {
        if let Some(address) = untried.next() {
            attempts.spawn(async move { timeout(limit, TcpStream::connect(address)).await? });
        }
        let finished = tokio::select! {
            finished = attempts.join_next() => finished.transpose()?,
            () = sleep(HEAD_START), if untried.len() > 0 => continue,
        };
        match finished {
            Some(Ok(socket)) => return socket.set_nodelay(true).map(|()| socket),
            Some(Err(error)) => last_error = error,
            None => return Err(last_error),
        }
    }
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

#[cfg(test)]
mod tests {
    use tokio::net::{TcpListener, TcpSocket};

    use super::*;

    /// Far more than the test waits, so only the race can get past a silent address.
    const LIMIT: Duration = Duration::from_secs(3_600);

    fn listener() -> (TcpListener, SocketAddr) {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let address = socket.local_addr().unwrap();
        (socket.listen(0).unwrap(), address)
    }

    #[tokio::test]
    async fn silent_and_refusing_addresses_do_not_hide_one_that_answers() {
        let ((_full, silent), (_open, answering)) = (listener(), listener());
        let refusing = listener().1;
        // With this in its backlog, the listener drops packets as a firewall does.
        let _waiting = TcpStream::connect(silent).await.unwrap();
        let alone = race(vec![silent], HEAD_START).await;
        assert_eq!(alone.unwrap_err().kind(), io::ErrorKind::TimedOut);

        let racing = race(vec![silent, refusing, answering], LIMIT);
        let socket = timeout(Duration::from_secs(30), racing).await.unwrap().unwrap();
        assert_eq!(socket.peer_addr().unwrap(), answering);
    }

    #[tokio::test]
    async fn the_ipv6_wildcard_also_takes_ipv4_connections() {
        let wildcard = crate::bind("[::]:0".parse().unwrap()).unwrap();
        let ipv4 = SocketAddr::from(([127, 0, 0, 1], wildcard.local_addr().unwrap().port()));
        connect_blocking(&[listener().1, ipv4][..], LIMIT).unwrap();
    }
}
