//! What a node says about its passwords, its certificates and their files.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::time::UNIX_EPOCH;

use serde::{Deserialize, Serialize};

const DAY_SECONDS: i64 = 86_400;
/// `deploy/alerts.yml` has the same figure.
const WARNING_DAYS: i64 = 90;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct CredentialStatus {
    /// When the first of the node's certificates ends, or their CA. In Unix seconds.
    pub certificate_expires_at: Option<i64>,
    /// The node's key would pass for any node's.
    pub certificate_lacks_id: bool,
    /// Shows that a node has taken up a step in replacing the CA.
    pub trusted_cas: usize,
    /// Clients that still use a password which is being replaced, or has been.
    pub old_password_hosts: BTreeSet<IpAddr>,
    /// Why files are not in use. The node goes on with what it loaded before.
    pub reload_failures: Vec<String>,
}

impl CredentialStatus {
    /// What an operator should see to, though the cluster may be healthy. Each follows "node 3".
    pub fn warnings(&self) -> Vec<String> {
        let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() as i64;
        let days_left = self.certificate_expires_at.map(|end| (end - now).div_euclid(DAY_SECONDS));
        let ending = match days_left {
            Some(..0) => Some("has expired, so new connections fail".to_owned()),
            Some(days @ ..WARNING_DAYS) => Some(format!("expires in {days} days")),
            _ => None,
        };
        let unbound = self.certificate_lacks_id.then(|| "would pass for any node's".to_owned());
        let flaws = ending.into_iter().chain(unbound);
        let flaws =
            flaws.map(|flaw| format!("has a certificate that {flaw}; see `braidstream certs`"));
        let failures = self.reload_failures.iter();
        flaws.chain(failures.map(|why| format!("has not reloaded its files: {why}"))).collect()
    }
}
