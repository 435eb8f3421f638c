//! The real host: tokio's threads, and TCP with or without TLS.

use std::io;
use std::net::SocketAddr;
use std::time::{Duration, UNIX_EPOCH};

use braidstream_net::{Acceptor, AsyncStream, Holder, Transport};
use futures_util::future::BoxFuture;
use futures_util::{FutureExt, StreamExt, stream};
use tokio::runtime::Handle;

use crate::host::{Caller, Callers, Connection, Host, Opening, Socket};

pub struct System {
    pub runtime: Handle,
    pub transport: Transport,
}

impl System {
    pub fn listen(&self, address: SocketAddr) -> io::Result<Callers> {
        let port = (Acceptor::new(braidstream_net::listen(address)?), self.transport.clone());
        let callers = stream::unfold(port, |(mut acceptor, transport)| async {
            let incoming = acceptor.accept().await;
            let (address, tls) = (incoming.address.to_string(), transport.clone());
            let (socket, expiry) = incoming.split();
            let opening = async move { tls.accept(socket.await?).await.map(connection) }.boxed();
            Some((Caller { address, opening, expiry: expiry.boxed() }, (acceptor, transport)))
        });
        Ok(callers.boxed())
    }
}

impl Host for System {
    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.runtime.spawn(task);
    }

    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        self.runtime.spawn_blocking(work);
    }

    fn wall_time(&self) -> Duration {
        UNIX_EPOCH.elapsed().unwrap_or_default()
    }

    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Opening>> {
        Box::pin(async move {
            let (socket, tls) = (braidstream_net::connect(address).await?, self.transport.clone());
            Ok(async move { tls.secure(socket).await.map(connection) }.boxed())
        })
    }

    fn dial_former<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Connection>> {
        Box::pin(async move { self.transport.dial_former(address).await.map(connection) })
    }
}

fn connection(stream: AsyncStream) -> Connection {
    Box::new(stream)
}

impl Socket for AsyncStream {
    fn holder(&self) -> Holder {
        self.holder()
    }
}
