//! Has a binary of its own, because it replaces the allocator.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::io::{ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;

use braidstream_log::{FakeDisk, LoadProgress, Options};
use braidstream_net::Stream;
use braidstream_replication::{Seqno, State, StoredCopy};
use braidstream_seats::commands::{Executor, encode, lookup};
use braidstream_seats::resp::{Protocol, RequestParser, write};
use braidstream_seats::table::{Scratch, Table, Txn};
use rustls::pki_types::PrivateKeyDer;
use rustls::{ClientConfig, ClientConnection, RootCertStore, ServerConfig, StreamOwned};

struct Counting;

thread_local!(static ALLOCATED_BYTES: Cell<usize> = const { Cell::new(0) });
thread_local!(static FREED_BYTES: Cell<usize> = const { Cell::new(0) });

// SAFETY: every call is passed on to the system's allocator.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATED_BYTES.set(ALLOCATED_BYTES.get() + layout.size());
        // SAFETY: as above.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        FREED_BYTES.set(FREED_BYTES.get() + layout.size());
        // SAFETY: as above.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: Counting = Counting;

fn bytes_held_by(owner: impl Sized) -> usize {
    let before = FREED_BYTES.get();
    drop(owner);
    FREED_BYTES.get() - before
}

#[test]
fn seat_hold_commands_allocate_nothing_once_the_buffers_have_grown() {
    let mut input = Vec::new();
    for line in [
        "SET {s}1 ada NX GET PX 8000",
        "MSETEX 2 {s}1 ada {s}2 ada NX PX 8000",
        "SET {s}1 sold IFEQ ada",
        "DELIFEQ {s}1 ada",
        "MGET {s}1 {s}2",
        "INCR sold",
    ] {
        write::request(&mut input, &Vec::from_iter(line.split(' ')));
    }
    let (table, mut scratch) = (Table::default(), Scratch::default());
    let (mut parser, mut executor) = (RequestParser::default(), Executor::default());
    let (mut program, mut reply) = (Vec::new(), Vec::new());

    let [first, second] = [(); 2].map(|()| {
        let (before, mut rest) = (ALLOCATED_BYTES.get(), &input[..]);
        while let Some(request) = parser.parse(rest).unwrap() {
            program.clear();
            reply.clear();
            let spec = lookup(&request.args[0]).unwrap();
            encode::command(spec, request.args, None, &mut program).unwrap();
            let mut txn = table.begin(0, &mut scratch);
            executor.execute(&program, &mut txn, Protocol::Resp2, &mut reply);
            txn.finish().unwrap();
            rest = &rest[request.consumed..];
        }
        ALLOCATED_BYTES.get() - before
    });
    assert!(first > 0);
    assert_eq!(second, 0);
}

#[test]
fn a_small_change_does_not_copy_a_large_value() {
    let (mut active, mut replica) = (Table::default(), Table::default());
    let (mut scratch, mut seqno): (_, Seqno) = (Scratch::default(), 0);
    let mut commit_together = |writes: &[&dyn Fn(&mut Txn)]| {
        let changes = Vec::from_iter(writes.iter().map(|write| {
            let mut txn = active.begin(0, &mut scratch);
            write(&mut txn);
            let change = txn.finish().unwrap().to_vec();
            seqno += 1;
            active.stage(seqno, &change);
            (seqno, change)
        }));
        for (seqno, change) in changes {
            active.apply(seqno, &change);
            replica.apply(seqno, &change);
        }
    };
    let names = Vec::from_iter((0..100_000u32).map(u32::to_be_bytes));
    commit_together(&[&|txn| {
        txn.hash_set(b"hash", names.iter().map(|name| (&name[..], &b"free"[..]))).unwrap();
        txn.set(b"string", &vec![7; 1 << 20], None).unwrap();
    }]);

    let before = ALLOCATED_BYTES.get();
    for (expiry, name) in (1..).zip(&names[..1_000]) {
        commit_together(&[
            &|txn| assert_eq!(txn.hash_set(b"hash", [(&name[..], &b"on hold"[..])]), Ok(0)),
            &|txn| assert!(txn.set_expiry(b"hash", Some(expiry))),
            &|txn| assert!(txn.set_expiry(b"string", Some(expiry))),
            &|txn| assert_eq!(txn.hash_delete(b"hash", [&name[..]]), Ok(1)),
        ]);
    }
    // Either value has 1 MB. The hash's log grows once in each table.
    let bytes_per_round = (ALLOCATED_BYTES.get() - before) / 1_000;
    assert!(bytes_per_round < 10_000, "{bytes_per_round}");
}

/// No budget counts this, and a node has up to 20,000 of them by default.
#[test]
fn an_idle_tls_connection_holds_little() {
    let identity = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
    let key = PrivateKeyDer::Pkcs8(identity.signing_key.serialize_der().into());
    let (cert, mut roots) = (identity.cert.der(), RootCertStore::empty());
    roots.add(cert.clone()).unwrap();
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let server = ServerConfig::builder_with_provider(provider.clone());
    let server = server.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let server = Arc::new(server.with_single_cert(vec![cert.clone()], key).unwrap());
    let trust = ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
    let trust = trust.unwrap().with_root_certificates(roots).with_no_client_auth();
    let session = ClientConnection::new(trust.into(), "localhost".try_into().unwrap()).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let client = std::thread::spawn(|| {
        let mut client = StreamOwned::new(session, socket);
        client.write_all(&[7; 40_000]).unwrap();
        client
    });

    let socket = listener.accept().unwrap().0;
    socket.set_nonblocking(true).unwrap();
    let socket = Arc::new(mio::net::TcpStream::from_std(socket));
    let (mut stream, mut left) = (Stream::unbuffered(socket).unwrap(), 40_000);
    stream.start_tls(rustls::ServerConnection::new(server).unwrap());
    while left > 0 {
        match stream.read(&mut [0; 64 << 10]) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => std::thread::yield_now(),
            count => left -= count.unwrap(),
        }
    }
    let (_client, bytes) = (client.join().unwrap(), bytes_held_by(stream));
    assert!(bytes < 10 << 10, "{bytes}");
}

#[test]
fn a_thread_that_rests_keeps_no_large_value() {
    let mut workspace = <Table as braidstream_node::Table>::Workspace::default();
    let table = Table::default();
    let mut txn = table.begin(0, &mut workspace.1);
    txn.set(b"map", &vec![7; 1 << 20], None).unwrap();
    txn.finish().unwrap();
    <Table as braidstream_node::Table>::shrink(&mut workspace);
    let bytes = bytes_held_by(workspace);
    assert!(bytes < 64 << 10, "{bytes}");
}

#[test]
fn the_log_keeps_no_room_for_a_large_record() {
    let (disk, progress) = (FakeDisk::new(), LoadProgress::default());
    let loaded =
        braidstream_log::load::<StoredCopy<Table>, _>(disk, Options::new(1, 0), 1, &progress);
    let braidstream_log::Loaded { mut store, mut log, checkpointer: _sharing_the_disk, .. } =
        loaded.unwrap();
    let (mut batch, record) = (Vec::new(), vec![7; 16_000_000]);
    braidstream_replication::journal::put_entry(&mut batch, 0, &record);
    store.append(batch, 1);
    assert!(log.write().unwrap());
    assert_eq!(log.sync().unwrap(), Some(1));
    let bytes = bytes_held_by(log);
    assert!(bytes < 1 << 20, "{bytes}");
}
