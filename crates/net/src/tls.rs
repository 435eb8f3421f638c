//! Turns PEM files into rustls configurations.

use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use braidstream_config::{Config, NodeTls};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, ConfigBuilder, RootCertStore, ServerConfig, WantsVerifier};

/// The DNS name in every node's certificate. Peers check this rather than the host, which routes
/// and NAT make meaningless.
pub const NODE_NAME: &str = "node.braidstream.internal";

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

pub(crate) fn client_port(config: &Config) -> Result<Option<Arc<ServerConfig>>, TlsError> {
    let Some(files) = &config.client_tls else { return Ok(None) };
    let server = server_builder()
        .with_no_client_auth()
        .with_single_cert(certificates(&files.cert)?, private_key(&files.key)?)
        .map_err(blame(&files.key, "the certificate's key"))?;
    Ok(Some(Arc::new(server)))
}

/// For a client of a TLS client port whose certificate was signed by `ca`.
pub fn trusting(ca: &Path) -> Result<Arc<ClientConfig>, TlsError> {
    Ok(Arc::new(client_builder().with_root_certificates(roots(ca)?).with_no_client_auth()))
}

pub(crate) fn mutual(files: &NodeTls) -> Result<(ClientConfig, ServerConfig), TlsError> {
    let (roots, chain) = (roots(&files.ca)?, certificates(&files.cert)?);
    let key = private_key(&files.key)?;
    let client = client_builder()
        .with_root_certificates(roots.clone())
        .with_client_auth_cert(chain.clone(), key.clone_key())
        .map_err(blame(&files.key, "the certificate's key"))?;
    let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider()).build();
    let mut server = server_builder()
        .with_client_cert_verifier(verifier.map_err(blame(&files.ca, "a CA certificate"))?)
        .with_single_cert(chain, key)
        .map_err(blame(&files.key, "the certificate's key"))?;
    // Without resumption, every connection proves its certificate afresh.
    server.send_tls13_tickets = 0;
    Ok((client, server))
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

fn roots(path: &Path) -> Result<Arc<RootCertStore>, TlsError> {
    let mut roots = RootCertStore::empty();
    for certificate in certificates(path)? {
        roots.add(certificate).map_err(blame(path, "a CA certificate"))?;
    }
    Ok(Arc::new(roots))
}

fn certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, TlsError> {
    let chain: Vec<_> = CertificateDer::pem_file_iter(path)
        .and_then(Iterator::collect)
        .map_err(blame(path, "a PEM certificate"))?;
    if chain.is_empty() {
        return Err(blame(path, "a PEM certificate")("it has no BEGIN CERTIFICATE line"));
    }
    Ok(chain)
}

fn private_key(path: &Path) -> Result<PrivateKeyDer<'static>, TlsError> {
    PrivateKeyDer::from_pem_file(path).map_err(blame(path, "a PEM private key"))
}
