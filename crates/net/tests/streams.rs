use std::io::{ErrorKind, Read, Write};
use std::path::Path;
use std::time::Duration;
use std::{fs, thread};

use braidstream_config::{ClientTls, NodeTls};
use braidstream_net::{AsyncStream, NODE_NAME, Stream, Transport, bind, listen};
use mio::{Events, Interest, Poll, Token};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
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

#[test]
fn the_client_port_shakes_hands_inside_its_event_loop() {
    let folder = tempfile::tempdir().unwrap();
    let NodeTls { ca, cert, key } = certificates(folder.path());
    let tls = braidstream_net::PortTls::load(&ClientTls { cert, key }, NODE_NAME).unwrap().server;

    let listener = bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let socket = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    listener.set_nonblocking(false).unwrap();
    let accepted = listener.accept().unwrap().0;
    accepted.set_nonblocking(true).unwrap();
    let stream =
        Stream::accept(mio::net::TcpStream::from_std(accepted).into(), Some(&tls)).unwrap();
    let server = thread::spawn(|| exchange(stream, b"PONG"));

    let trust = braidstream_net::trusting(&ca).unwrap();
    let session = rustls::ClientConnection::new(trust, NODE_NAME.try_into().unwrap()).unwrap();
    let mut client = rustls::StreamOwned::new(session, socket);
    client.write_all(b"PING").unwrap();
    let mut reply = [0; 4];
    client.read_exact(&mut reply).unwrap();
    assert_eq!((&reply, server.join().unwrap()), (b"PONG", b"PING".to_vec()));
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
