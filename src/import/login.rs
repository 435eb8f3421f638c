//! How to reach the source. It is never sent the cluster's own password.

use std::io::{self, ErrorKind};
use std::net::TcpStream;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use braidstream_config::{Address, ClientTls, Secret, read_password};
use braidstream_runtime::admin::Stream;
use braidstream_seats::resp::Connection;
use rustls::pki_types::ServerName;
use rustls::{ClientConfig, ClientConnection, StreamOwned};

/// A server that forks to save itself can pause for seconds.
const TIMEOUT: Duration = Duration::from_secs(30);
const PASSWORD_VARIABLE: &str = "BRAIDSTREAM_FROM_PASSWORD";

#[derive(clap::Args)]
#[command(next_help_heading = "Source")]
pub struct SourceArgs {
    /// The Valkey or Redis server, or any node of its cluster
    #[arg(long, value_name = "HOST:PORT")]
    from: Address,

    /// The user to log in as, if not "default"
    #[arg(long, value_name = "NAME")]
    from_user: Option<String>,

    /// A file that holds its password. Or put it in BRAIDSTREAM_FROM_PASSWORD
    #[arg(long, value_name = "FILE")]
    from_password_file: Option<PathBuf>,

    /// Use TLS, trusting the CA certificates in this file
    #[arg(long, value_name = "FILE")]
    from_ca: Option<PathBuf>,

    /// A client certificate, if the source asks for one
    #[arg(long, value_name = "FILE", requires_all = ["from_ca", "from_key"])]
    from_cert: Option<PathBuf>,

    /// Its key
    #[arg(long, value_name = "FILE", requires = "from_cert")]
    from_key: Option<PathBuf>,
}

pub struct Login {
    pub seed: Address,
    user: Option<String>,
    password: Option<Secret>,
    tls: Option<Arc<ClientConfig>>,
}

impl Login {
    pub fn new(args: &SourceArgs) -> Result<Self> {
        let in_file = args.from_password_file.as_deref().map(read_password).transpose()?;
        let password = in_file.or_else(|| std::env::var(PASSWORD_VARIABLE).ok()).map(Secret);
        ensure!(
            args.from_user.is_none() || password.is_some(),
            "--from-user needs --from-password-file or {PASSWORD_VARIABLE}"
        );
        let own = args.from_cert.clone().zip(args.from_key.clone());
        let tls = args.from_ca.as_deref().map(|ca| match own {
            Some((cert, key)) => braidstream_net::presenting(ca, &ClientTls { cert, key }),
            None => braidstream_net::trusting(ca),
        });
        let (seed, user) = (args.from.clone(), args.from_user.clone());
        Ok(Self { seed, user, password, tls: tls.transpose()? })
    }

    /// Returns once the server has answered a command.
    pub fn open(&self, address: &Address) -> Result<Connection<Stream>> {
        let stream = self.dial(address).with_context(|| format!("cannot connect to {address}"))?;
        let mut connection = Connection::new(stream);
        let greeted = match &self.password {
            Some(password) => connection.authenticate(self.user.as_deref(), &password.0),
            None => connection.call(&["PING"]).map(drop),
        };
        let hint = match &greeted {
            Err(error) if error.kind() == ErrorKind::PermissionDenied => "",
            _ if self.tls.is_none() => " (if it has TLS, give --from-ca)",
            _ => " (if it asks for a certificate, give --from-cert and --from-key)",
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
