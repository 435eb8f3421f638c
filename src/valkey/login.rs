//! How to reach Valkey. It is never sent the cluster's own password.

use std::io::{self, ErrorKind};
use std::net::TcpStream;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use braidstream_config::{Address, Secret, read_password};
use braidstream_runtime::admin::Stream;
use braidstream_seats::resp::Connection;
use rustls::pki_types::ServerName;
use rustls::{ClientConfig, ClientConnection, StreamOwned};

/// A server that forks to save itself can pause for seconds.
const TIMEOUT: Duration = Duration::from_secs(30);

/// What the command line says.
pub struct Way {
    /// The first word of its flags, which errors name.
    pub flag: &'static str,
    pub seed: Address,
    pub user: Option<String>,
    pub password_file: Option<PathBuf>,
    pub ca: Option<PathBuf>,
    /// A client certificate and its key.
    pub own: Option<(PathBuf, PathBuf)>,
}

pub struct Login {
    pub flag: &'static str,
    pub seed: Address,
    user: Option<String>,
    password: Option<Secret>,
    tls: Option<Arc<ClientConfig>>,
}

impl Login {
    pub fn new(Way { flag, seed, user, password_file, ca, own }: Way) -> Result<Self> {
        let variable = format!("BRAIDSTREAM_{}_PASSWORD", flag.to_uppercase());
        let in_file = password_file.as_deref().map(read_password).transpose()?;
        let password = in_file.or_else(|| std::env::var(&variable).ok()).map(Secret);
        ensure!(
            user.is_none() || password.is_some(),
            "--{flag}-user needs --{flag}-password-file or {variable}"
        );
        let tls = ca.as_deref().map(|ca| match own {
            Some((cert, key)) => braidstream_net::presenting(ca, &cert, &key),
            None => braidstream_net::trusting(ca),
        });
        Ok(Self { flag, seed, user, password, tls: tls.transpose()? })
    }

    /// Returns once the server has answered a command.
    pub fn open(&self, address: &Address) -> Result<Connection<Stream>> {
        let stream = self.dial(address).with_context(|| format!("cannot connect to {address}"))?;
        let mut connection = Connection::new(stream);
        let greeted = match &self.password {
            Some(password) => connection.authenticate(self.user.as_deref(), &password.0),
            None => connection.call(&["PING"]).map(drop),
        };
        let flag = self.flag;
        let hint = match &greeted {
            Err(error) if error.kind() == ErrorKind::PermissionDenied => String::new(),
            _ if self.tls.is_none() => format!(" (if it has TLS, give --{flag}-ca)"),
            _ => format!(" (if it asks for a certificate, give --{flag}-cert and --{flag}-key)"),
        };
        greeted.with_context(|| format!("cannot log in to {address}{hint}"))?;
        Ok(connection)
    }

    fn dial(&self, address: &Address) -> Result<Stream> {
        let Some(tls) = &self.tls else { return Ok(Box::new(socket_to(address)?)) };
        // A cluster names its nodes by IP address, and their certificate often has only its name.
        shake_hands(tls, address, &address.host).or_else(|error| {
            match address.host == self.seed.host {
                true => Err(error),
                false => shake_hands(tls, address, &self.seed.host).map_err(|_| error),
            }
        })
    }
}

fn shake_hands(tls: &Arc<ClientConfig>, address: &Address, name: &str) -> Result<Stream> {
    let mut session =
        ClientConnection::new(Arc::clone(tls), ServerName::try_from(name.to_owned())?)?;
    let mut socket = socket_to(address)?;
    session.complete_io(&mut socket).context("the TLS handshake failed")?;
    Ok(Box::new(StreamOwned::new(session, socket)))
}

fn socket_to(address: &Address) -> io::Result<TcpStream> {
    Connection::connect(address.to_string(), TIMEOUT)?.stream().try_clone()
}
