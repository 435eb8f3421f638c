//! What the names in a certificate from the cluster's CA allow its holder to be.

use std::{fmt, io};

use braidstream_replication::NodeId;
use rustls::pki_types::CertificateDer;
use x509_parser::extensions::GeneralName;

/// The DNS name in every node's certificate. Peers check this rather than the host, which routes
/// and NAT make meaningless.
pub const NODE_NAME: &str = "node.braidstream.internal";
/// The DNS name in a certificate that may only read the streams.
pub const OBSERVER_NAME: &str = "observer.braidstream.internal";

/// The DNS name that ties a node's certificate to its id.
pub fn name_of_node(id: NodeId) -> String {
    format!("node{id}.braidstream.internal")
}

/// Who is at the other end of a connection, as far as it has proved.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Holder {
    /// Its certificate names no id, or the connection has no TLS.
    AnyNode,
    Node(NodeId),
    Observer,
}

impl Holder {
    pub(crate) fn of(certificate: &CertificateDer) -> io::Result<Self> {
        let names = dns_names(certificate);
        let has_name = |wanted| names.iter().any(|name| name == wanted);
        if has_name(NODE_NAME) {
            match Vec::from_iter(names.iter().filter_map(|name| id_in(name)))[..] {
                [] => Ok(Self::AnyNode),
                [id] => Ok(Self::Node(id)),
                _ => Err(invalid("the certificate names more than one node".into())),
            }
        } else if has_name(OBSERVER_NAME) {
            Ok(Self::Observer)
        } else {
            Err(invalid(format!("the certificate has the wrong name: it lacks {NODE_NAME}")))
        }
    }

    /// Whether it may speak as the node `claimed`. Any holder may be an observer.
    pub fn check_claim(self, claimed: NodeId) -> io::Result<()> {
        if [Self::AnyNode, Self::Node(claimed)].contains(&self) {
            return Ok(());
        }
        Err(invalid(format!("the certificate has the name of {self}, not of node {claimed}")))
    }

    pub fn node(self) -> Option<NodeId> {
        match self {
            Self::Node(id) => Some(id),
            Self::AnyNode | Self::Observer => None,
        }
    }
}

impl fmt::Display for Holder {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::AnyNode => write!(f, "any node"),
            Self::Node(id) => write!(f, "node {id}"),
            Self::Observer => write!(f, "an observer"),
        }
    }
}

/// As written. TLS's own matching would let a wildcard stand for every name of the cluster.
fn dns_names(certificate: &CertificateDer) -> Vec<String> {
    let Ok((_, parsed)) = x509_parser::parse_x509_certificate(certificate) else {
        return Vec::new();
    };
    let names = parsed.subject_alternative_name().ok().flatten();
    let dns_name = |name: &GeneralName| match name {
        GeneralName::DNSName(name) => Some(name.to_ascii_lowercase()),
        _ => None,
    };
    names.iter().flat_map(|names| &names.value.general_names).filter_map(dns_name).collect()
}

fn id_in(name: &str) -> Option<NodeId> {
    let id = name.strip_prefix("node")?.split('.').next()?.parse().ok()?;
    (name == name_of_node(id)).then_some(id)
}

fn invalid(reason: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, reason)
}
