//! The certificate authority in a cluster's folder, and the certificates that it signs.

use std::path::Path;

use anyhow::{Context, Result};
use braidstream_config::{ClusterId, Config, NodeTls};
use braidstream_local::create_private_dir;
use braidstream_net::{
    FORMER_CA_LABEL, NODE_NAME, OBSERVER_NAME, certificates, former_cas, has_signed, name_of_node,
    private_key, try_out,
};
use pem::{EncodeConfig, LineEnding, Pem};
use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyIdMethod, KeyPair,
    KeyUsagePurpose, PublicKeyData, SigningKey,
};
use rustls::pki_types::CertificateDer;
use time::{Duration, OffsetDateTime};
use x509_parser::asn1_rs::{Any, BitString, FromDer, Sequence, ToDer};
use x509_parser::extensions::ParsedExtension;
use x509_parser::parse_x509_certificate;

pub const CA_CERT: &str = "ca.pem";
pub const CA_KEY: &str = "ca.key";
const FORMER_CAS: &str = "former-cas.pem";
pub const OBSERVER_DIR: &str = "observer";
pub const REQUEST_FILE: &str = "node.csr";
pub const DEFAULT_DAYS: u16 = 730;
const CA_DAYS: u16 = 3650;
/// So that a machine whose clock is behind accepts a new certificate.
const BACKDATING: Duration = Duration::days(2);
/// In a certificate's body, after the version, the serial number and the algorithm (RFC 5280).
const ISSUER_FIELD: usize = 3;
const SUBJECT_FIELD: usize = 5;

pub struct Authority {
    issuer: Issuer<'static, KeyPair>,
    /// The certificate of the key that signs.
    pub own: CertificateDer<'static>,
    /// Everything in `ca.pem`: more than one while a CA is replaced, or with an intermediate CA.
    pub trusted: Vec<CertificateDer<'static>>,
    /// Each CA that this one has replaced, and its signature on the next. With these, nodes that
    /// trust only an old CA still believe the call that fences them (N3).
    former: Vec<CertificateDer<'static>>,
}

/// Whom a certificate is for.
#[derive(Clone, Copy)]
pub enum Subject<'a> {
    Node(&'a Config),
    Observer,
    /// With the names by which clients reach it.
    Gateway(&'a [String]),
}

/// A node's or an observer's files, relative to its folder.
pub fn node_files() -> NodeTls {
    NodeTls { ca: CA_CERT.into(), cert: "node.pem".into(), key: "node.key".into() }
}

pub fn files_in(folder: &Path) -> NodeTls {
    let NodeTls { ca, cert, key } = node_files();
    NodeTls { ca: folder.join(ca), cert: folder.join(cert), key: folder.join(key) }
}

impl Authority {
    pub fn generate(cluster: ClusterId) -> Result<Self> {
        // Clients choose among the CAs that they trust by name, so no two may share one.
        let name = format!("Braidstream {cluster} {:08x}", rand::random::<u32>());
        let mut params = lasting(CA_DAYS, Vec::new(), &name)?;
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let key = KeyPair::generate()?;
        let own = params.self_signed(&key)?.der().clone();
        Ok(Self {
            issuer: Issuer::new(params, key),
            trusted: vec![own.clone()],
            own,
            former: Vec::new(),
        })
    }

    pub fn load(dir: &Path) -> Result<Self> {
        let mut authority = Self::from_files(&dir.join(CA_CERT), &dir.join(CA_KEY))?;
        if dir.join(FORMER_CAS).exists() {
            authority.former = former_cas(&dir.join(FORMER_CAS))?;
        }
        Ok(authority)
    }

    /// Signs the CA that is about to replace this one in `dir`.
    pub fn vouch_for(&self, next: &Self, dir: &Path) -> Result<()> {
        let mut params = lasting(CA_DAYS, Vec::new(), "next")?;
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let link = self.sign(&params, next.issuer.key(), Some(name_of(&next.own)?))?;
        let former = [&[link, self.own.clone()], &self.former[..]].concat();
        save(&dir.join(FORMER_CAS), &labelled(FORMER_CA_LABEL, &former))
    }

    pub fn from_files(cert_path: &Path, key_path: &Path) -> Result<Self> {
        let (cert_name, key_name) = (cert_path.display(), key_path.display());
        let key = KeyPair::try_from(&private_key(key_path)?)
            .with_context(|| format!("cannot sign with the kind of key in {key_name}"))?;
        let trusted = certificates(cert_path)?;
        let has_key = |certificate: &&CertificateDer| {
            parse_x509_certificate(certificate).is_ok_and(|(_, it)| {
                it.public_key().subject_public_key.data == key.der_bytes()
                    && it.validity().is_valid()
            })
        };
        let own = trusted.iter().find(has_key).cloned().with_context(|| {
            format!("{key_name} is not the key of a certificate in {cert_name} that is valid now")
        })?;
        Ok(Self { issuer: issuer_of(&own, key)?, own, trusted, former: Vec::new() })
    }

    pub fn save(&self, dir: &Path) -> Result<()> {
        save(&dir.join(CA_KEY), &self.issuer.key().serialize_pem())?;
        self.save_trusted(dir)
    }

    pub fn save_trusted(&self, dir: &Path) -> Result<()> {
        save(&dir.join(CA_CERT), &to_pem(&self.trusted))
    }

    /// Stops trusting all but the signing CA, and those above it.
    pub fn drop_others(&mut self) {
        let mut kept = vec![self.own.clone()];
        while let Some(above) = self
            .trusted
            .iter()
            .find(|it| !kept.contains(it) && kept.iter().any(|below| has_signed(it, below)))
        {
            kept.push(above.clone());
        }
        self.trusted = kept;
    }

    /// A new key and certificate, tried out as a node would load them.
    pub fn issue(&self, subject: Subject, days: u16) -> Result<Issued> {
        // It signs every handshake. The library's default, P-384, takes many times as long.
        let key = KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
        let mut params = subject.params(days)?;
        params.use_authority_key_identifier_extension = true;
        let mut chain = vec![self.sign(&params, &key, None)?];
        // Clients may know only the root above an intermediate CA.
        if !has_signed(&self.own, &self.own) {
            chain.push(self.own.clone());
        }
        let (ca, mut cert) = (to_pem(&self.trusted), to_pem(&chain));
        if let Subject::Node(_) = subject {
            cert += &labelled(FORMER_CA_LABEL, &self.former);
        }
        let issued = Issued { ca, cert, key: key.serialize_pem() };
        if let Subject::Gateway(_) = subject {
            return Ok(issued);
        }
        try_out(&node_files(), &self.trusted, chain, key.into()).with_context(|| {
            format!("nodes would refuse what this CA signs; without {CA_KEY}, `init --add` writes a request for it")
        })?;
        Ok(issued)
    }

    /// rcgen cannot spell an issuer like `DC=com, DC=example` or `CN=a+OU=b`. So the CA's name is
    /// put in as it stands, and the certificate is signed again. The same goes for a `subject`.
    fn sign(
        &self,
        params: &CertificateParams,
        key: &KeyPair,
        subject: Option<Vec<u8>>,
    ) -> Result<CertificateDer<'static>> {
        let mut certificate = fields_of(params.signed_by(key, &self.issuer)?.der())?;
        let mut body = fields_of(&certificate[0])?;
        body[ISSUER_FIELD] = name_of(&self.own)?;
        if let Some(subject) = subject {
            body[SUBJECT_FIELD] = subject;
        }
        certificate[0] = sequence_of(&body)?;
        let signature = self.issuer.key().sign(&certificate[0])?;
        certificate[2] = BitString::new(0, &signature).to_der_vec()?;
        Ok(sequence_of(&certificate)?.into())
    }

    /// Whether the certificate in this folder is from the signing CA.
    pub fn has_signed(&self, folder: &Path) -> Result<bool> {
        Ok(has_signed(&self.own, &certificates(&files_in(folder).cert)?[0]))
    }

    /// Whether a node with this `ca` file would trust what the CA signs.
    pub fn is_trusted_by(&self, ca: &Path) -> Result<bool> {
        Ok(certificates(ca)?.iter().any(|it| *it == self.own || has_signed(it, &self.own)))
    }
}

/// The text of a folder's three files.
pub struct Issued {
    ca: String,
    cert: String,
    key: String,
}

impl Issued {
    pub fn save(&self, folder: &Path) -> Result<()> {
        let files = files_in(folder);
        create_private_dir(folder)?;
        save(&files.ca, &self.ca)?;
        save(&files.cert, &self.cert)?;
        save(&files.key, &self.key)
    }
}

impl Subject<'_> {
    /// Writes a key and a signing request, for a CA whose key is not at hand.
    pub fn save_request(self, folder: &Path) -> Result<()> {
        let key = KeyPair::generate()?;
        save(
            &folder.join(REQUEST_FILE),
            &self.params(DEFAULT_DAYS)?.serialize_request(&key)?.pem()?,
        )?;
        save(&files_in(folder).key, &key.serialize_pem())
    }

    /// A node's certificate serves for its peers, and for its clients.
    fn params(self, days: u16) -> Result<CertificateParams> {
        if let Self::Gateway(names) = self {
            let mut params = lasting(days, names.to_vec(), "gateway")?;
            params.extended_key_usages = vec![ServerAuth];
            return Ok(params);
        }
        let Self::Node(config) = self else {
            let mut params = lasting(days, vec![OBSERVER_NAME.into()], "observer")?;
            params.extended_key_usages = vec![ClientAuth];
            return Ok(params);
        };
        // A name in a certificate has no final dot.
        let host = config.me().client.host.trim_end_matches('.');
        let own_name = name_of_node(config.node_id);
        // redis-py turns this name into its address before it checks the certificate.
        let alias = (host == "localhost").then_some("127.0.0.1");
        let names = [NODE_NAME, &own_name, host].into_iter().chain(alias).map(String::from);
        let mut params = lasting(days, names.collect(), host)?;
        params.extended_key_usages = vec![ServerAuth, ClientAuth];
        Ok(params)
    }
}

/// Takes only the key's identifier from the CA. [`Authority::sign`] supplies the name.
fn issuer_of(ca: &CertificateDer, key: KeyPair) -> Result<Issuer<'static, KeyPair>> {
    let mut params = CertificateParams::default();
    for extension in parse_x509_certificate(ca)?.1.extensions() {
        if let ParsedExtension::SubjectKeyIdentifier(id) = extension.parsed_extension() {
            params.key_identifier_method = KeyIdMethod::PreSpecified(id.0.into());
        }
    }
    Ok(Issuer::new(params, key))
}

fn lasting(days: u16, names: Vec<String>, common_name: &str) -> Result<CertificateParams> {
    let (mut params, now) = (CertificateParams::new(names)?, OffsetDateTime::now_utc());
    params.distinguished_name.push(DnType::CommonName, common_name);
    (params.not_before, params.not_after) = (now - BACKDATING, now + Duration::days(days.into()));
    Ok(params)
}

fn name_of(certificate: &CertificateDer) -> Result<Vec<u8>> {
    Ok(parse_x509_certificate(certificate)?.1.subject().as_raw().to_vec())
}

fn fields_of(sequence: &[u8]) -> Result<Vec<Vec<u8>>> {
    let (_, sequence) = Sequence::from_der(sequence)?;
    sequence.der_iter::<Any, _>().map(|field| Ok(field?.to_der_vec()?)).collect()
}

fn sequence_of(fields: &[Vec<u8>]) -> Result<Vec<u8>> {
    Ok(Sequence::new(fields.concat().into()).to_der_vec()?)
}

fn to_pem(certificates: &[CertificateDer]) -> String {
    labelled("CERTIFICATE", certificates)
}

fn labelled(label: &str, certificates: &[CertificateDer]) -> String {
    let blocks: Vec<_> = certificates.iter().map(|it| Pem::new(label, it.to_vec())).collect();
    pem::encode_many_config(&blocks, EncodeConfig::new().set_line_ending(LineEnding::LF))
}

pub fn save(path: &Path, text: &str) -> Result<()> {
    braidstream_durable::write(path, text)
        .with_context(|| format!("cannot write {}", path.display()))
}
