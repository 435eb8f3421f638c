//! Turns PEM files into rustls configurations, refusing those that a peer would refuse.

use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::slice::from_ref;
use std::sync::Arc;

use braidstream_config::{ClientTls, NodeTls, read_text};
use braidstream_replication::NodeId;
use rustls::client::danger::ServerCertVerifier;
use rustls::client::{WebPkiServerVerifier, verify_server_name};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::{
    CertificateError, ClientConfig, ConfigBuilder, RootCertStore, ServerConfig, WantsVerifier,
};

use crate::chain::{end_of, parse, server_path};
use crate::holder::{Holder, NODE_NAME};

/// The PEM label of the CAs that a cluster has replaced, and of their signatures on their
/// successors. Other programs skip such blocks, so clients never see them.
pub const FORMER_CA_LABEL: &str = "FORMER_CA";
const CERTIFICATE: &str = "a PEM certificate";
const KEY: &str = "a PEM private key";
const AUTHORITY: &str = "a CA certificate";
const OWN_CERTIFICATE: &str = "this machine's certificate";
const OWN_KEY: &str = "the certificate's key";

#[derive(Debug, thiserror::Error)]
#[error("cannot use {path} as {role}: {cause}")]
pub struct TlsError {
    path: PathBuf,
    role: &'static str,
    cause: String,
}

fn blame<E: Display>(path: &Path, role: &'static str) -> impl Fn(E) -> TlsError {
    move |cause| TlsError { path: path.into(), role, cause: cause.to_string() }
}

/// A client port's certificate.
pub struct PortTls {
    pub server: Arc<ServerConfig>,
    /// When it ends, or a CA in its file if that is sooner. In Unix seconds.
    pub expires_at: i64,
}

/// A certificate for the connections between nodes, and the CAs that it trusts.
pub(crate) struct MutualTls {
    pub files: NodeTls,
    pub client: Arc<ClientConfig>,
    /// For calling nodes that know only a former CA.
    pub former_client: Option<Arc<ClientConfig>>,
    pub server: Arc<ServerConfig>,
    pub summary: CertificateSummary,
}

#[derive(Clone, Copy, Debug)]
pub struct CertificateSummary {
    pub holder: Holder,
    /// When the certificate ends, or its CA if that is sooner. In Unix seconds.
    pub expires_at: i64,
    pub trusted_cas: usize,
}

impl PortTls {
    /// `host` is the name by which clients know the node. Which CA they trust is their business.
    pub fn load(files: &ClientTls, host: &str) -> Result<Self, TlsError> {
        let chain = certificates(&files.cert)?;
        let unfit = blame(&files.cert, "the client port's certificate");
        end_of(&chain[0]).map_err(&unfit)?;
        let Some(name) = served_name(&chain[0], host) else {
            return Err(unfit(format!(
                "it has the wrong name: clients expect {host}; a node that has moved needs a new \
                 one, from `braidstream certs reissue`"
            )));
        };
        let path = server_path(&chain).map_err(&unfit)?;
        // Limits on names and on the path's length count too.
        if let [own, between @ .., top] = &path[..] {
            let clients = server_verifier(&files.cert, roots(&files.cert, from_ref(top))?)?;
            let verified = clients.verify_server_cert(own, between, &name, &[], UnixTime::now());
            verified.map_err(|error| unfit(error.to_string()))?;
        }
        Self::load_for_any_name(files)
    }

    /// For a port that cannot know what clients call it, as behind a balancer.
    pub fn load_for_any_name(files: &ClientTls) -> Result<Self, TlsError> {
        let chain = certificates(&files.cert)?;
        let unfit = blame(&files.cert, "the client port's certificate");
        let own_end = end_of(&chain[0]).map_err(&unfit)?;
        let path = server_path(&chain).map_err(&unfit)?;
        let expires_at = path.iter().filter_map(|it| end_of(it).ok()).fold(own_end, i64::min);
        let clients = match &files.client_ca {
            Some(ca) => client_verifier(ca, roots(ca, &certificates(ca)?)?)?,
            None => WebPkiClientVerifier::no_client_auth(),
        };
        let mut server = server_builder()
            .with_client_cert_verifier(clients)
            .with_single_cert(chain, private_key(&files.key)?)
            .map_err(blame(&files.key, OWN_KEY))?;
        if files.client_ca.is_some() {
            forbid_resumption(&mut server);
        }
        Ok(Self { server: Arc::new(server), expires_at })
    }
}

impl MutualTls {
    /// `node` is the id that the certificate must serve for, or `None` for an observer.
    pub fn load(files: &NodeTls, node: Option<NodeId>) -> Result<Self, TlsError> {
        let (authorities, chain) = (certificates(&files.ca)?, certificates(&files.cert)?);
        let key = private_key(&files.key)?;
        let tls = Self::build(files, node, &authorities, chain.clone(), key.clone_key())?;
        Ok(Self { former_client: former_client(files, chain, key)?, ..tls })
    }

    /// Takes what `files` hold, and uses their names only for errors and reloading.
    fn build(
        files: &NodeTls,
        node: Option<NodeId>,
        authorities: &[CertificateDer],
        chain: Vec<CertificateDer<'static>>,
        key: PrivateKeyDer<'static>,
    ) -> Result<Self, TlsError> {
        let roots = roots(&files.ca, authorities)?;
        let expires_at = end_of_chain(files, &chain, authorities)?;
        let holder = Holder::of(&chain[0])
            .and_then(|holder| node.map_or(Ok(()), |id| holder.check_claim(id)).map(|()| holder))
            .map_err(blame(&files.cert, OWN_CERTIFICATE))?;

        let clients = client_verifier(&files.ca, roots.clone())?;
        let servers = server_verifier(&files.ca, roots)?;
        let (leaf, rest, now) = (&chain[0], &chain[1..], UnixTime::now());
        let unverified = |error| blame(&files.cert, OWN_CERTIFICATE)(explain(error, &files.ca));
        clients.verify_client_cert(leaf, rest, now).map_err(unverified)?;
        if node.is_some() {
            servers.verify_server_cert(leaf, rest, &node_name(), &[], now).map_err(unverified)?;
        }

        let client = client_builder()
            .with_webpki_verifier(servers)
            .with_client_auth_cert(chain.clone(), key.clone_key())
            .map_err(blame(&files.key, OWN_KEY))?;
        let mut server = server_builder()
            .with_client_cert_verifier(clients)
            .with_single_cert(chain, key)
            .map_err(blame(&files.key, OWN_KEY))?;
        forbid_resumption(&mut server);
        let (client, server) = (Arc::new(client), Arc::new(server));
        let summary = CertificateSummary { holder, expires_at, trusted_cas: authorities.len() };
        Ok(Self { files: files.clone(), client, former_client: None, server, summary })
    }
}

fn former_client(
    files: &NodeTls,
    chain: Vec<CertificateDer<'static>>,
    key: PrivateKeyDer<'static>,
) -> Result<Option<Arc<ClientConfig>>, TlsError> {
    let former = former_cas(&files.cert)?;
    if former.is_empty() {
        return Ok(None);
    }
    let builder = client_builder().with_root_certificates(roots(&files.cert, &former)?);
    let config = builder.with_client_auth_cert([chain, former].concat(), key);
    Ok(Some(Arc::new(config.map_err(blame(&files.key, OWN_KEY))?)))
}

/// The blocks of a PEM file that have the [`FORMER_CA_LABEL`].
pub fn former_cas(path: &Path) -> Result<Vec<CertificateDer<'static>>, TlsError> {
    let text = read_text(path).map_err(blame(path, CERTIFICATE))?;
    let blocks = x509_parser::pem::Pem::iter_from_buffer(text.as_bytes()).map_while(Result::ok);
    Ok(blocks.filter(|it| it.label == FORMER_CA_LABEL).map(|it| it.contents.into()).collect())
}

/// Fails if peers would refuse a certificate that is about to be written to `files`.
pub fn try_out(
    files: &NodeTls,
    authorities: &[CertificateDer],
    chain: Vec<CertificateDer<'static>>,
    key: PrivateKeyDer<'static>,
) -> Result<(), TlsError> {
    MutualTls::build(files, None, authorities, chain, key).map(drop)
}

/// For a client of a TLS client port whose certificate was signed by `ca`.
pub fn trusting(ca: &Path) -> Result<Arc<ClientConfig>, TlsError> {
    let roots = roots(ca, &certificates(ca)?)?;
    Ok(Arc::new(client_builder().with_root_certificates(roots).with_no_client_auth()))
}

/// [`trusting`], for a server that asks for the client's own certificate.
pub fn presenting(ca: &Path, cert: &Path, key: &Path) -> Result<Arc<ClientConfig>, TlsError> {
    let builder = client_builder().with_root_certificates(roots(ca, &certificates(ca)?)?);
    let config = builder.with_client_auth_cert(certificates(cert)?, private_key(key)?);
    config.map(Arc::new).map_err(blame(key, OWN_KEY))
}

pub(crate) fn node_name() -> ServerName<'static> {
    ServerName::try_from(NODE_NAME).expect("a valid DNS name")
}

/// As clients judge it, so a wildcard counts.
fn served_name<'a>(certificate: &CertificateDer, host: &'a str) -> Option<ServerName<'a>> {
    let certificate = ParsedCertificate::try_from(certificate).ok()?;
    ServerName::try_from(host).ok().filter(|host| verify_server_name(&certificate, host).is_ok())
}

/// Every connection must then prove its certificate afresh.
fn forbid_resumption(server: &mut ServerConfig) {
    server.send_tls13_tickets = 0;
    server.session_storage = Arc::new(rustls::server::NoServerSessionStorage {});
}

fn client_verifier(
    ca: &Path,
    roots: Arc<RootCertStore>,
) -> Result<Arc<dyn ClientCertVerifier>, TlsError> {
    let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider());
    verifier.build().map_err(blame(ca, AUTHORITY))
}

fn server_verifier(
    ca: &Path,
    roots: Arc<RootCertStore>,
) -> Result<Arc<WebPkiServerVerifier>, TlsError> {
    let verifier = WebPkiServerVerifier::builder_with_provider(roots, provider());
    verifier.build().map_err(blame(ca, AUTHORITY))
}

/// The parser's own message may quote the file, and with it a private key.
fn explain_pem(error: pem::Error) -> &'static str {
    match error {
        pem::Error::NoItemsFound => "it has no BEGIN PRIVATE KEY line",
        pem::Error::Base64Decode(_) => "the text between BEGIN and END is damaged",
        _ => "it is cut short, or BEGIN and END are not on lines of their own",
    }
}

fn explain(error: rustls::Error, ca: &Path) -> String {
    match error {
        rustls::Error::InvalidCertificate(
            CertificateError::UnknownIssuer | CertificateError::BadSignature,
        ) => format!("it does not chain to a CA in {}", ca.display()),
        error => error.to_string(),
    }
}

/// rustls does not look at a CA's dates, but clients with other libraries do.
fn end_of_chain(
    files: &NodeTls,
    chain: &[CertificateDer],
    authorities: &[CertificateDer],
) -> Result<i64, TlsError> {
    let unfit = blame(&files.cert, OWN_CERTIFICATE);
    let (mut end, mut issuers) = (i64::MAX, Vec::new());
    for certificate in chain {
        end = end.min(end_of(certificate).map_err(&unfit)?);
        issuers.push(parse(certificate).map_err(&unfit)?.tbs_certificate.issuer);
    }
    let is_issuer = |it: &&CertificateDer| parse(it).is_ok_and(|it| issuers.contains(&it.subject));
    // A renewed CA may stand beside its expired self.
    let best = authorities.iter().filter(is_issuer).map(end_of).max_by_key(|end| end.clone().ok());
    Ok(end.min(best.unwrap_or(Ok(end)).map_err(blame(&files.ca, AUTHORITY))?))
}

fn provider() -> Arc<CryptoProvider> {
    Arc::new(aws_lc_rs::default_provider())
}

fn client_builder() -> ConfigBuilder<ClientConfig, WantsVerifier> {
    let builder = ClientConfig::builder_with_provider(provider());
    builder.with_safe_default_protocol_versions().expect("the provider has the default versions")
}

fn server_builder() -> ConfigBuilder<ServerConfig, WantsVerifier> {
    let builder = ServerConfig::builder_with_provider(provider());
    builder.with_safe_default_protocol_versions().expect("the provider has the default versions")
}

fn roots(path: &Path, authorities: &[CertificateDer]) -> Result<Arc<RootCertStore>, TlsError> {
    let mut roots = RootCertStore::empty();
    for certificate in authorities {
        roots.add(certificate.clone()).map_err(blame(path, AUTHORITY))?;
    }
    Ok(Arc::new(roots))
}

/// The certificates in a PEM file. There is at least one.
pub fn certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, TlsError> {
    let text = read_text(path).map_err(blame(path, CERTIFICATE))?;
    let chain: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(text.as_bytes()).collect();
    let chain = chain.map_err(explain_pem).map_err(blame(path, CERTIFICATE))?;
    if chain.is_empty() {
        return Err(blame(path, CERTIFICATE)("it has no BEGIN CERTIFICATE line"));
    }
    Ok(chain)
}

pub fn private_key(path: &Path) -> Result<PrivateKeyDer<'static>, TlsError> {
    let text = read_text(path).map_err(blame(path, KEY))?;
    PrivateKeyDer::from_pem_slice(text.as_bytes()).map_err(explain_pem).map_err(blame(path, KEY))
}
