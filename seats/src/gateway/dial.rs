//! Opens a link to a node. It blocks, so it runs on a thread of its own.

use std::io::{Read, Write};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use braidstream_net::Stream;
use braidstream_runtime::admin::Admin;
use rustls::StreamOwned;

use crate::commands::COMMANDS;
use crate::gateway::wire::{self, Frame, GREETING, LENGTH_BYTES, MAX_FRAME_BYTES, Welcome};
use crate::resp::write;

const TIMEOUT: Duration = Duration::from_secs(2);
const MAX_LINE_BYTES: usize = 4096;

pub fn dial(admin: &Admin, address: &str) -> Result<(Stream, Welcome)> {
    let mut socket = braidstream_net::connect_blocking(address, TIMEOUT)?;
    let (welcome, socket, session) = match admin.tls_session(address)? {
        None => (greet(&mut socket, admin)?, socket, None),
        Some(session) => {
            let mut stream = StreamOwned::new(session, socket);
            (greet(&mut stream, admin)?, stream.sock, Some(stream.conn))
        }
    };
    socket.set_nonblocking(true)?;
    let mut stream = Stream::unbuffered(Arc::new(mio::net::TcpStream::from_std(socket)))?;
    session.into_iter().for_each(|session| stream.start_tls(session));
    Ok((stream, welcome))
}

/// Reads nothing past the welcome.
fn greet(stream: &mut (impl Read + Write), admin: &Admin) -> Result<Welcome> {
    ensure!(admin.user().is_none(), "a gateway needs the admin password; leave out --user");
    if let Some(password) = admin.password()? {
        call(stream, &["AUTH", &password.0])?;
    }
    call(stream, &["BRAID", GREETING])?;
    let mut length = [0; LENGTH_BYTES];
    stream.read_exact(&mut length)?;
    let mut frame = vec![0; MAX_FRAME_BYTES.min(u32::from_le_bytes(length) as usize)];
    stream.read_exact(&mut frame)?;
    let Frame::Welcome(welcome) = Frame::read(&frame)? else { bail!("it sent no welcome") };
    let welcome: Welcome = wire::decode(welcome)?;
    ensure!(
        COMMANDS.iter().zip(&welcome.commands).all(|(ours, theirs)| ours.info.name == theirs),
        "it runs a version with other commands; use the same program as the nodes"
    );
    Ok(welcome)
}

fn call(stream: &mut (impl Read + Write), words: &[&str]) -> Result<()> {
    let (mut request, mut line) = (Vec::new(), Vec::new());
    write::request(&mut request, words);
    stream.write_all(&request).and_then(|()| stream.flush())?;
    while !line.ends_with(b"\r\n") && line.len() < MAX_LINE_BYTES {
        let mut byte = [0];
        stream
            .read_exact(&mut byte)
            .context("no answer (if its client port has TLS, give --ca)")?;
        line.extend(byte);
    }
    match String::from_utf8_lossy(&line).trim() {
        "+OK" => Ok(()),
        text if text.starts_with("-NOAUTH") || text.starts_with("-NOPERM") => {
            bail!("a gateway needs the admin password; give it with --password-file")
        }
        text if text.contains("not an admin request") => {
            bail!("it runs a version that does not know this gateway; upgrade the nodes first")
        }
        text => bail!("it refused: {}", text.trim_start_matches('-')),
    }
}
