use std::io::{ErrorKind, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, thread};

use braidstream_config::{ClientTls, NodeTls};
use braidstream_net::{
    AsyncStream, ClientAccess, ClientCredentials, Door, DoorConfig, NODE_NAME, Place, PortTls,
    Stream, Transport, bind, listen,
};
use crossbeam_channel::{Receiver, Sender, unbounded};
use mio::{Events, Interest, Poll, Token};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use rustls::{ClientConfig, ClientConnection, StreamOwned};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

/// A new CA, and one certificate signed by it.
fn certificates(folder: &Path) -> NodeTls {
    let mut params = CertificateParams::default();
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    params.distinguished_name.push(DnType::CommonName, "CA");
    let ca = CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap();
    let key = KeyPair::generate().unwrap();
    let cert = CertificateParams::new([NODE_NAME.into()]).unwrap().signed_by(&key, &ca).unwrap();
    let save = |name, pem: String| {
        fs::write(folder.join(name), pem).unwrap();
        folder.join(name)
    };
    NodeTls {
        ca: save("ca", ca.pem()),
        cert: save("cert", cert.pem()),
        key: save("key", key.serialize_pem()),
    }
}

fn tls_transport() -> Transport {
    let folder = tempfile::tempdir().unwrap();
    Transport::mutual_tls(&certificates(folder.path())).unwrap()
}

type Ends = (std::io::Result<AsyncStream>, std::io::Result<AsyncStream>);

async fn connect(dialer: &Transport, acceptor: &Transport) -> Ends {
    let listener = listen("127.0.0.1:0".parse().unwrap()).unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::join!(dialer.dial(&address), async { acceptor.accept(listener.accept().await?.0).await })
}

/// Sends `outgoing` and receives as much, relying on nothing but the documented event rules.
fn exchange(mut stream: Stream, outgoing: &[u8]) -> Vec<u8> {
    let (mut poll, mut events) = (Poll::new().unwrap(), Events::with_capacity(4));
    let both = Interest::READABLE | Interest::WRITABLE;
    poll.registry().register(&mut stream, Token(0), both).unwrap();
    let (mut sent, mut received, mut buffer) = (0, Vec::new(), [0; 5000]);
    let unless_blocked = |result: std::io::Result<usize>| match result {
        Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
        result => result.unwrap(),
    };
    loop {
        while received.len() < outgoing.len() {
            let count = unless_blocked(stream.read(&mut buffer));
            received.extend_from_slice(&buffer[..count]);
            if count < buffer.len() {
                break;
            }
        }
        unless_blocked(stream.flush().map(|()| 0));
        sent += unless_blocked(stream.write(&outgoing[sent..]));
        if sent == outgoing.len() && received.len() == sent && !stream.wants_write() {
            return received;
        }
        poll.poll(&mut events, Some(Duration::from_secs(20))).unwrap();
        assert!(!events.is_empty(), "stuck after sending {sent} and receiving {}", received.len());
    }
}

fn payload(step: usize) -> Vec<u8> {
    (0..20_000_000).map(|index| (index * step % 251) as u8).collect()
}

#[tokio::test]
async fn both_ends_can_overfill_their_sockets_without_losing_an_event() {
    for transport in [Transport::default(), tls_transport()] {
        let (dialed, accepted) = connect(&transport, &transport).await;
        let (dialed, accepted) = (dialed.unwrap().into_mio(), accepted.unwrap().into_mio());
        let peer = thread::spawn(|| exchange(accepted.unwrap(), &payload(3)));
        assert!(exchange(dialed.unwrap(), &payload(7)) == payload(3));
        assert!(peer.join().unwrap() == payload(7));
    }
}

#[tokio::test]
async fn async_streams_carry_bytes_under_tls() {
    let transport = tls_transport();
    let (dialed, accepted) = connect(&transport, &transport).await;
    let (mut dialed, mut accepted) = (dialed.unwrap(), accepted.unwrap());
    dialed.write_u32(77).await.unwrap();
    dialed.flush().await.unwrap();
    assert_eq!(accepted.read_u32().await.unwrap(), 77);
}

#[tokio::test]
async fn a_node_with_another_clusters_certificate_is_refused() {
    let (ours, theirs) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let (ours, theirs) = (certificates(ours.path()), certificates(theirs.path()));
    let both = [&ours.ca, &theirs.ca].map(|ca| fs::read(ca).unwrap()).concat();
    fs::write(&theirs.ca, both).unwrap();
    let stranger = Transport::mutual_tls(&theirs).unwrap();
    let member = Transport::mutual_tls(&ours).unwrap();
    assert!(connect(&stranger, &member).await.1.is_err());
    assert!(connect(&member, &stranger).await.0.is_err());
}

/// Notes the name that each client asked for, when the costly part of its handshake begins.
#[derive(Debug)]
struct Greeted(Arc<dyn ResolvesServerCert>, Sender<String>);

impl ResolvesServerCert for Greeted {
    fn resolve(&self, hello: ClientHello) -> Option<Arc<CertifiedKey>> {
        self.1.send(hello.server_name()?.into()).ok()?;
        self.0.resolve(hello)
    }
}

struct TlsPort {
    address: SocketAddr,
    trust: Arc<ClientConfig>,
    greeted: Receiver<String>,
    served: Receiver<(Stream, Place)>,
    /// Until this is dropped, the handshakes' thread is stuck behind the first client that it served.
    brake: Option<Sender<()>>,
    _door: Door,
}

impl TlsPort {
    /// A door with no places for clients has this many for guests.
    const GUESTS: usize = 32;

    fn open() -> Self {
        Self::for_clients(0)
    }

    fn for_clients(max_clients: usize) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let NodeTls { ca, cert, key } = certificates(folder.path());
        let mut tls = PortTls::load(&ClientTls { cert, key, client_ca: None }, NODE_NAME).unwrap();
        let ((greet, greeted), (serve, served)) = (unbounded(), unbounded());
        let (brake, braked) = unbounded();
        let resolver = &mut Arc::make_mut(&mut tls.server).cert_resolver;
        *resolver = Arc::new(Greeted(resolver.clone(), greet));
        let access = ClientAccess::new(ClientCredentials { tls: Some(tls), ..Default::default() });
        let config = DoorConfig { max_clients, access, handshake_threads: 1, guard: |step| step() };
        let listener = bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let address = listener.local_addr().unwrap();
        let door = Door::open(listener, config, move |stream, place| {
            _ = (serve.send((stream, place)), braked.recv());
        });
        let trust = braidstream_net::trusting(&ca).unwrap();
        Self { address, trust, greeted, served, brake: Some(brake), _door: door.unwrap() }
    }

    /// Connects, and sends the first message of a handshake.
    fn dial(&self, name: &str) -> StreamOwned<ClientConnection, TcpStream> {
        let name = name.to_owned().try_into().unwrap();
        let mut session = ClientConnection::new(self.trust.clone(), name).unwrap();
        let mut socket = TcpStream::connect(self.address).unwrap();
        session.write_tls(&mut socket).unwrap();
        StreamOwned::new(session, socket)
    }
}

#[test]
fn a_request_that_comes_with_the_end_of_the_handshake_and_of_the_input_is_answered() {
    let port = TlsPort::open();
    let mut client = port.dial(NODE_NAME);
    client.conn.writer().write_all(b"PING").unwrap();
    client.flush().unwrap();
    client.sock.shutdown(Shutdown::Write).unwrap();
    assert_eq!(exchange(port.served.recv().unwrap().0, b"PONG"), b"PING");
    let mut reply = [0; 4];
    client.read_exact(&mut reply).unwrap();
    assert_eq!(&reply, b"PONG");
}

#[test]
fn waiting_handshakes_are_bounded_and_run_newest_first_and_never_for_a_client_that_left() {
    let mut port = TlsPort::open();
    let mut oldest = port.dial(NODE_NAME);
    oldest.flush().unwrap();
    let served = port.served.recv().unwrap();
    let silent = |_| TcpStream::connect(port.address).unwrap();
    let _silent = Vec::from_iter((7..TlsPort::GUESTS).map(silent));
    let _waiting = ["first", "second", "third"].map(|name| {
        let waiting = port.dial(name);
        drop(port.dial("gone"));
        waiting
    });
    // The door closes the oldest only after it has passed on all that came before this one.
    let _one_too_many = silent(0);
    oldest.sock.read_to_end(&mut Vec::new()).unwrap();
    drop((served, port.brake.take()));
    assert_eq!(
        Vec::from_iter(port.greeted.iter().take(4)),
        [NODE_NAME, "third", "second", "first"]
    );
}

#[test]
fn unfinished_handshakes_that_pass_their_budget_are_closed_and_ordinary_ones_are_not() {
    const CROWD: usize = 900;
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    let port = TlsPort::for_clients(2 * CROWD);
    let mut oldest = port.dial(NODE_NAME);
    // A ClientHello that claims 65,000 bytes, in records that bring 60,000.
    let mut hello = vec![0; 60_000];
    hello[..4].copy_from_slice(&[1, 0, 0xfd, 0xe8]);
    let header = |part: &[u8]| [[22, 3, 1].as_slice(), &(part.len() as u16).to_be_bytes()].concat();
    let records =
        Vec::from_iter(hello.chunks(15_000).map(|it| [&header(it), it].concat())).concat();
    let crowd = Vec::from_iter((0..CROWD).map(|_| {
        let mut socket = TcpStream::connect(port.address).unwrap();
        socket.write_all(&records).unwrap();
        socket.set_nonblocking(true).unwrap();
        socket
    }));
    let is_open =
        |it: &&TcpStream| it.peek(&mut [0]).is_err_and(|it| it.kind() == ErrorKind::WouldBlock);
    let deadline = Instant::now() + Duration::from_secs(30);
    while crowd.iter().filter(is_open).count() * records.len() > 48 << 20 {
        assert!(Instant::now() < deadline, "it keeps them all");
        thread::sleep(Duration::from_millis(20));
    }
    oldest.flush().unwrap();
    port.served.recv().unwrap();
}

#[test]
fn a_restarted_node_binds_its_port_at_once_but_a_second_one_cannot() {
    let listener = bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let address = listener.local_addr().unwrap();
    assert!(bind(address).unwrap_err().to_string().contains(&address.to_string()));
    let _client = std::net::TcpStream::connect(address).unwrap();
    listener.set_nonblocking(false).unwrap();
    drop((listener.accept().unwrap(), listener));
    bind(address).unwrap();
}

#[test]
fn a_file_that_is_no_certificate_is_named() {
    let folder = tempfile::tempdir().unwrap();
    let files = certificates(folder.path());
    let swapped = NodeTls { cert: files.key.clone(), ..files };
    let message = Transport::mutual_tls(&swapped).err().unwrap().to_string();
    assert!(message.contains("key as a PEM certificate"), "{message}");
}
