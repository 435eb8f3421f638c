//! The asking side: one short blocking connection for each request.

use std::fmt;
use std::io::{self, BufReader, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use braidstream_cluster::{Map, NodeInfo, Plan, Rebalance};
use braidstream_config::{Address, Secret, read_password};
use braidstream_control::OUTCOME_UNKNOWN;
use braidstream_replication::NodeId;
use rustls::pki_types::ServerName;
use rustls::{AlertDescription, ClientConfig, ClientConnection, InvalidMessage, StreamOwned};
use serde::de::DeserializeOwned;

use crate::admin::framing::{read_reply, write_request};
use crate::admin::last_good::LastGood;
use crate::admin::watched::Watched;
use crate::admin::{ClusterStatus, DROPPED, NodeState, NodeStatus, Operation, Request};

/// Short, so that a paused node does not hold up a status.
pub(crate) const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
/// For answers that are large, or that wait for the Raft group.
pub(crate) const SLOW_TIMEOUT: Duration = Duration::from_secs(10);
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The context of every error after which a change may have taken effect (rule N4).
#[derive(Debug)]
pub struct OutcomeUnknown;

impl fmt::Display for OutcomeUnknown {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "{OUTCOME_UNKNOWN}: the command may have taken effect, or may do so later. Run it \
             again to settle that. The cause"
        )
    }
}

/// A connection, with or without TLS.
pub type Stream = Box<dyn Duplex>;

pub trait Duplex: Read + Write + Send {}

impl<T: Read + Write + Send> Duplex for T {}

/// Talks to a cluster. Once it has seen a map, it no longer depends on its seeds.
#[derive(Clone, Debug)]
pub struct Admin {
    pub(crate) seeds: Vec<String>,
    pub(crate) newest_map: Arc<Mutex<Map>>,
    user: Option<String>,
    password: LastGood<Option<Secret>>,
    tls: LastGood<Option<Arc<ClientConfig>>>,
    /// The files are read again for each request, so that a long run follows their changes.
    password_file: Option<PathBuf>,
    ca: Option<PathBuf>,
    /// The files of its own certificate and key.
    certificate: Option<(PathBuf, PathBuf)>,
    gives_up_on_the_dead: bool,
}

impl Admin {
    /// `seeds` are client addresses of any of the cluster's nodes.
    pub fn new(seeds: impl IntoIterator<Item = String>) -> Self {
        let seeds = seeds.into_iter().collect();
        Self {
            seeds,
            newest_map: Arc::default(),
            user: None,
            password: LastGood::new(None),
            tls: LastGood::new(None),
            password_file: None,
            ca: None,
            certificate: None,
            gives_up_on_the_dead: false,
        }
    }

    /// Logs in as this named user, with its own password.
    pub fn with_user(self, user: Option<String>) -> Self {
        Self { user, ..self }
    }

    /// Waits for no answer from a node that the map calls dead. For a caller that then asks another.
    pub fn giving_up_on_the_dead(self) -> Self {
        Self { gives_up_on_the_dead: true, ..self }
    }

    pub fn user(&self) -> Option<&str> {
        self.user.as_deref()
    }

    pub fn with_password(self, password: Option<String>) -> Self {
        Self { password: LastGood::new(password.map(Secret)), ..self }
    }

    /// Takes the password from this file, in place of any other.
    pub fn with_password_file(self, file: Option<&Path>) -> Result<Self> {
        let password = file.map(read_password).transpose()?.map(Secret);
        let password = LastGood::new(password.or(self.password.after(None)));
        Ok(Self { password, password_file: rereadable(file), ..self })
    }

    /// Uses TLS, trusting the CA certificate in this PEM file.
    pub fn with_ca(self, ca: Option<&Path>) -> Result<Self> {
        self.with_tls(ca, None)
    }

    /// [`Self::with_ca`], and shows the certificate and key in these files.
    pub fn with_tls(self, ca: Option<&Path>, own: Option<(PathBuf, PathBuf)>) -> Result<Self> {
        let tls = LastGood::new(ca.map(|ca| load_tls(ca, own.as_ref())).transpose()?);
        let are_files = own.iter().all(|(cert, key)| cert.is_file() && key.is_file());
        Ok(Self { tls, ca: rereadable(ca).filter(|_| are_files), certificate: own, ..self })
    }

    /// One node's status, with its copies if `partitions` is set.
    pub fn node_status(&self, address: &str, partitions: bool) -> Result<NodeStatus> {
        self.call(address, &Request::Status { partitions }, STATUS_TIMEOUT)
    }

    /// Queues the moves, unless it is a dry run, and returns without waiting for them.
    pub fn rebalance(&self, request: Rebalance, dry_run: bool) -> Result<Plan> {
        let operation = Operation::Rebalance { request, dry_run };
        match dry_run {
            true => self.call(&self.way_to_leader()?, &Request::Operate(operation), SLOW_TIMEOUT),
            false => self.order(operation),
        }
    }

    pub fn cancel_moves(&self) -> Result<()> {
        self.order(Operation::CancelMoves)
    }

    /// Keeps actives off a node, or lets it have them again. Returns without waiting for them.
    pub fn set_drained(&self, node: NodeId, drained: bool) -> Result<()> {
        self.order(Operation::Drain { node, drained })
    }

    /// Records a node's new addresses. It is refused until the node is dead and has no Raft vote.
    pub fn move_node(&self, info: NodeInfo) -> Result<()> {
        self.order(Operation::Move(info))
    }

    /// Sent once only, since a request that timed out may still have taken effect.
    pub(crate) fn order<T: DeserializeOwned>(&self, operation: Operation) -> Result<T> {
        let status = self.status()?;
        let via = way_to_leader(&status)?;
        let ticket =
            self.call(&via, &Request::Ticket, SLOW_TIMEOUT).context("nothing was changed")?;
        self.call(&via, &Request::Order(ticket, operation), SLOW_TIMEOUT)
    }

    pub(crate) fn way_to_leader(&self) -> Result<String> {
        way_to_leader(&self.status()?)
    }

    pub(crate) fn call<T: DeserializeOwned>(
        &self,
        address: &str,
        request: &Request,
        timeout: Duration,
    ) -> Result<T> {
        let no_answer = || format!("no answer from {address}");
        let in_doubt = |error: anyhow::Error| match request.is_change() {
            true => error.context(OutcomeUnknown),
            false => error,
        };
        let password = self.password().with_context(no_answer)?;
        let stream = self.open(address, timeout).with_context(no_answer)?;
        let reply = converse(stream, self.user(), password.as_ref(), request)
            .map_err(|it| self.explain(it));
        let reply = reply.with_context(no_answer).map_err(in_doubt)?;
        if let Err(text) = &reply {
            let text = text.trim_start_matches("ERR ");
            if text.contains(OUTCOME_UNKNOWN) || text == DROPPED {
                return Err(in_doubt(anyhow!("{address} says: {text}")));
            }
            if text.starts_with("NOAUTH") {
                bail!("{address} needs a password; set BRAIDSTREAM_PASSWORD or --password-file");
            }
            if text.contains("not an admin request") {
                bail!(
                    "{address} runs another version, which does not understand this command; use \
                     the program that the nodes run, or upgrade them first"
                );
            }
            bail!("{address} refused: {text}");
        }
        serde_json::from_slice(&reply.unwrap_or_default())
            .with_context(|| format!("cannot understand {address}; is it another version?"))
            .map_err(in_doubt)
    }

    /// `None` if nothing at `address` takes a connection, or says anything in time. Whatever else
    /// goes wrong, such as a certificate that is not trusted, something runs there.
    pub(crate) fn knock(
        &self,
        address: &str,
        request: &Request,
        timeout: Duration,
    ) -> Option<Reply> {
        let password = self.password().unwrap_or_default();
        match converse(self.open(address, timeout).ok()?, self.user(), password.as_ref(), request) {
            Err(error)
                if matches!(error.kind(), io::ErrorKind::TimedOut | io::ErrorKind::WouldBlock) =>
            {
                None
            }
            reply => Some(reply.unwrap_or_else(|error| Err(error.to_string()))),
        }
    }

    fn explain(&self, error: io::Error) -> anyhow::Error {
        let not_tls = rustls::Error::InvalidMessage(InvalidMessage::InvalidContentType);
        let no_certificate = rustls::Error::AlertReceived(AlertDescription::CertificateRequired);
        match error.kind() {
            _ if error.get_ref().and_then(|it| it.downcast_ref()) == Some(&not_tls) => {
                anyhow!("that port has no TLS; leave out --ca, and unset BRAIDSTREAM_CA")
            }
            _ if error.get_ref().and_then(|it| it.downcast_ref()) == Some(&no_certificate) => {
                anyhow!(
                    "that port needs a client's certificate; give --client-cert and --client-key"
                )
            }
            _ if self.tls.after(None).is_some() => error.into(),
            io::ErrorKind::TimedOut | io::ErrorKind::WouldBlock => anyhow!("timed out"),
            _ => anyhow!("{error} (if its client port has TLS, give --ca)"),
        }
    }

    /// The password as it is now.
    pub fn password(&self) -> Result<Option<Secret>> {
        let read = |file| Ok(Some(Secret(read_password(file)?)));
        Ok(self.password.after(self.password_file.as_deref().map(read)))
    }

    /// Connects to a client port, without logging in. `timeout` also bounds each read and write.
    pub fn open(&self, address: &str, timeout: Duration) -> Result<Stream> {
        let session = self.tls_session(address)?;
        let plain: Stream = match self.gives_up_on_the_dead && timeout > STATUS_TIMEOUT {
            true => {
                let admin = Self { gives_up_on_the_dead: false, ..self.clone() };
                Box::new(Watched::connect(admin, address, timeout)?)
            }
            false => Box::new(braidstream_net::connect_blocking(address, timeout)?),
        };
        let Some(session) = session else { return Ok(plain) };
        Ok(Box::new(StreamOwned::new(session, plain)))
    }

    /// For a new connection to this address, if it uses TLS.
    pub fn tls_session(&self, address: &str) -> Result<Option<ClientConnection>> {
        let read = |ca| load_tls(ca, self.certificate.as_ref()).map(Some);
        let Some(tls) = self.tls.after(self.ca.as_deref().map(read)) else { return Ok(None) };
        let host = address.parse::<Address>().map_err(anyhow::Error::msg)?.host;
        Ok(Some(ClientConnection::new(tls, ServerName::try_from(host)?)?))
    }

    pub fn seeds(&self) -> &[String] {
        &self.seeds
    }
}

/// The address of a node that follows the leader.
fn way_to_leader(status: &ClusterStatus) -> Result<String> {
    let knows_leader = |node: &&NodeStatus| {
        node.state != NodeState::Down && node.raft_leader == status.raft_leader
    };
    let via = status.nodes.iter().find(knows_leader).filter(|_| status.raft_leader.is_some());
    let address = via.and_then(|node| status.address_of(node.id));
    address.with_context(|| format!("the Raft group has no leader: {}", status.problems.join("; ")))
}

/// One error that names what went wrong with each seed.
pub(crate) fn all_failed(errors: impl IntoIterator<Item = anyhow::Error>) -> anyhow::Error {
    let causes = Vec::from_iter(errors.into_iter().map(|error| format!("{error:#}")));
    if causes.is_empty() { anyhow!("there is no node to ask") } else { anyhow!(causes.join("; ")) }
}

fn load_tls(ca: &Path, own: Option<&(PathBuf, PathBuf)>) -> Result<Arc<ClientConfig>> {
    Ok(match own {
        Some((cert, key)) => braidstream_net::presenting(ca, cert, key)?,
        None => braidstream_net::trusting(ca)?,
    })
}

/// A pipe gives its contents only once.
fn rereadable(path: Option<&Path>) -> Option<PathBuf> {
    path.filter(|path| path.is_file()).map(Path::to_owned)
}

/// A response's JSON, or the node's error.
type Reply = Result<Vec<u8>, String>;

fn converse(
    stream: impl Read + Write,
    user: Option<&str>,
    password: Option<&Secret>,
    request: &Request,
) -> io::Result<Reply> {
    let mut stream = BufReader::new(stream);
    let mut call = |words: &[&[u8]]| {
        write_request(stream.get_mut(), words)?;
        read_reply(&mut stream)
    };
    let log_in = |password: &Secret| {
        let words = ["AUTH"].into_iter().chain(user).chain([&*password.0]);
        call(&Vec::from_iter(words.map(str::as_bytes)))
    };
    match password.map(log_in).transpose()? {
        Some(refused @ Err(_)) => Ok(refused),
        _ => call(&[b"BRAID", &request.to_json()]),
    }
}

/// Runs `ask` on all the items at once, so that silent nodes cost one timeout between them.
pub(crate) fn in_parallel<I: Send, T: Send>(
    items: impl IntoIterator<Item = I>,
    ask: impl Fn(I) -> T + Sync,
) -> Vec<T> {
    std::thread::scope(|scope| {
        let threads: Vec<_> = items.into_iter().map(|item| scope.spawn(|| ask(item))).collect();
        threads.into_iter().map(|thread| thread.join().expect("asking does not panic")).collect()
    })
}

#[cfg(test)]
mod tests;
