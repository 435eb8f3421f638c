//! Values that are written as text in a config file.

use std::fmt;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// Tells one cluster from another, so that a misdirected node is refused. Written in hex.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct ClusterId(pub u128);

impl fmt::Display for ClusterId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", self.0)
    }
}

impl TryFrom<String> for ClusterId {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        u128::from_str_radix(&text, 16).map(Self).map_err(|_| {
            "not a cluster id, expected the 32 hex digits from another node's file".into()
        })
    }
}

impl From<ClusterId> for String {
    fn from(id: ClusterId) -> Self {
        id.to_string()
    }
}

/// `host:port`, where the host is a name or an IP address. Names are looked up at each dial.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Address {
    /// An IPv6 address is kept without its brackets.
    pub host: String,
    pub port: u16,
}

impl Address {
    pub fn new(host: impl Into<String>, port: u16) -> Self {
        Self { host: host.into(), port }
    }

    pub fn loopback(port: u16) -> Self {
        Self::new("127.0.0.1", port)
    }

    pub fn ip(&self) -> Option<IpAddr> {
        self.host.parse().ok()
    }

    pub fn is_loopback(&self) -> bool {
        self.host == "localhost" || self.ip().is_some_and(|ip| ip.is_loopback())
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.host.contains(':') {
            write!(f, "[{}]:{}", self.host, self.port)
        } else {
            write!(f, "{}:{}", self.host, self.port)
        }
    }
}

impl FromStr for Address {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let malformed = || {
            format!(
                "{text:?} is not an address, expected host:port, such as \"db1.example:7000\", \
                 \"10.0.0.1:7000\" or \"[::1]:7000\""
            )
        };
        let (host, port) = text.trim().rsplit_once(':').ok_or_else(malformed)?;
        let port = port.parse().ok().filter(|&port| port != 0).ok_or_else(malformed)?;
        let is_name_byte = |byte: u8| byte.is_ascii_alphanumeric() || b".-_".contains(&byte);
        let host = match host.strip_prefix('[').and_then(|host| host.strip_suffix(']')) {
            Some(ip) => ip.parse::<Ipv6Addr>().map_err(|_| malformed())?.to_string(),
            None if !host.is_empty() && host.bytes().all(is_name_byte) => host.to_lowercase(),
            None => return Err(malformed()),
        };
        Ok(Self { host, port })
    }
}

impl TryFrom<String> for Address {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<Address> for String {
    fn from(address: Address) -> Self {
        address.to_string()
    }
}

impl From<SocketAddr> for Address {
    fn from(address: SocketAddr) -> Self {
        Self::new(address.ip().to_string(), address.port())
    }
}

/// Text that `Debug` does not show, so that it stays out of logs.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Secret(pub String);

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("<secret>")
    }
}

/// One password, or a list of them while one replaces another. Any of them is accepted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "OneOrMany", into = "OneOrMany")]
pub struct Passwords(pub Vec<Secret>);

#[derive(Serialize, Deserialize)]
#[serde(untagged, expecting = "not a password, expected \"...\" or a list of them, in quotes")]
enum OneOrMany {
    One(Secret),
    Many(Vec<Secret>),
}

impl From<&str> for Passwords {
    fn from(password: &str) -> Self {
        Self(vec![Secret(password.into())])
    }
}

impl From<OneOrMany> for Passwords {
    fn from(written: OneOrMany) -> Self {
        match written {
            OneOrMany::One(password) => Self(vec![password]),
            OneOrMany::Many(passwords) => Self(passwords),
        }
    }
}

impl From<Passwords> for OneOrMany {
    fn from(Passwords(passwords): Passwords) -> Self {
        match <[Secret; 1]>::try_from(passwords) {
            Ok([password]) => Self::One(password),
            Err(passwords) => Self::Many(passwords),
        }
    }
}
