//! A cluster's own certificate authority.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use braidstream_config::{ClusterId, NodeTls, write_private};
use braidstream_net::NODE_NAME;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};

pub const CA_CERT: &str = "ca.pem";
pub const CA_KEY: &str = "ca.key";

pub struct Authority {
    issuer: Issuer<'static, KeyPair>,
    certificate: String,
}

/// A node's files, relative to its folder.
pub fn node_files() -> NodeTls {
    NodeTls { ca: CA_CERT.into(), cert: "node.pem".into(), key: "node.key".into() }
}

impl Authority {
    pub fn create(dir: &Path, cluster: ClusterId) -> Result<Self> {
        let (params, key) = (authority_params(cluster), KeyPair::generate()?);
        let certificate = params.self_signed(&key)?.pem();
        save(&dir.join(CA_KEY), &key.serialize_pem())?;
        save(&dir.join(CA_CERT), &certificate)?;
        Ok(Self { issuer: Issuer::new(params, key), certificate })
    }

    pub fn load(dir: &Path, cluster: ClusterId) -> Result<Self> {
        let read = |name| {
            let path = dir.join(name);
            fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))
        };
        let key = KeyPair::from_pem(&read(CA_KEY)?)
            .with_context(|| format!("{} is not a PEM private key", dir.join(CA_KEY).display()))?;
        Ok(Self {
            issuer: Issuer::new(authority_params(cluster), key),
            certificate: read(CA_CERT)?,
        })
    }

    /// Writes a node's files. Its certificate serves for its peers, and for clients of `host`.
    pub fn certify(&self, node_dir: &Path, host: &str) -> Result<()> {
        // redis-py turns this name into its address before it checks the certificate.
        let alias = (host == "localhost").then_some("127.0.0.1");
        let names = [NODE_NAME, host].into_iter().chain(alias).map(String::from);
        let mut params = CertificateParams::new(Vec::from_iter(names))?;
        params.distinguished_name.push(DnType::CommonName, host);
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        params.use_authority_key_identifier_extension = true;
        let (key, files) = (KeyPair::generate()?, node_files());
        save(&node_dir.join(files.cert), &params.signed_by(&key, &self.issuer)?.pem())?;
        save(&node_dir.join(files.key), &key.serialize_pem())?;
        save(&node_dir.join(files.ca), &self.certificate)
    }
}

fn authority_params(cluster: ClusterId) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, format!("Braidstream {cluster}"));
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params
}

pub fn save(path: &Path, text: &str) -> Result<()> {
    write_private(path, text).with_context(|| format!("cannot write {}", path.display()))
}
