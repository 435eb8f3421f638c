//! Scripts as the client port holds them.

use std::fmt;
use std::net::SocketAddr;
use std::sync::Arc;

use crate::acl::Grant;
use crate::commands::{Refusal, Spec, lookup, lua};

/// The longest script. Compiling happens on a table thread.
pub const MAX_SCRIPT_BYTES: usize = 64 << 10;

/// A SHA-1 digest, as the 40 lower-case hex digits by which clients name a script.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Sha(pub(crate) [u8; 40]);

impl Sha {
    pub fn of(bytes: &[u8]) -> Self {
        let hex = sha1_smol::Sha1::from(bytes).digest().to_string();
        Self::parse(hex.as_bytes()).expect("a digest has 40 digits")
    }

    /// Takes a client's digest in either letter case. `None` cannot name any script.
    #[inline]
    pub fn parse(hex: &[u8]) -> Option<Self> {
        <[u8; 40]>::try_from(hex).ok().map(|hex| Self(hex.map(|byte| byte.to_ascii_lowercase())))
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

impl fmt::Display for Sha {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.escape_ascii().fmt(f)
    }
}

/// A script in which no compile error was found.
#[derive(Clone)]
pub struct Script {
    sha: Sha,
    body: Arc<[u8]>,
    /// The named user whose rules hold for its calls, and its client's address.
    pub(super) caller: Option<(Arc<Grant>, SocketAddr)>,
    /// Set for a library, which takes the name as its last argument.
    pub(super) function: Option<Callee>,
}

#[derive(Clone)]
pub(super) struct Callee {
    pub name: Arc<str>,
    writes: bool,
}

impl Callee {
    /// A function with the flag `no-writes` always runs as `FCALL_RO`, and no other may.
    pub fn command(&self, asked: &Spec) -> Result<&'static Spec, Refusal> {
        if self.writes && !asked.writes {
            let text = "ERR Can not execute a script with write flag using *_ro command.";
            return Err(Refusal::Syntax(text));
        }
        Ok(lookup(if self.writes { b"fcall" } else { b"fcall_ro" }).expect("both are in the table"))
    }
}

impl Script {
    /// Checks the body. This is slow, so look for [`Sha::of`] the body in a cache first.
    pub fn new(body: &[u8]) -> Result<Self, Refusal> {
        Self::check_length(body)?;
        lua::check(body)?;
        Ok(Self::unchecked(body))
    }

    /// A compile error shows when it runs.
    pub(crate) fn unchecked(body: &[u8]) -> Self {
        Self { sha: Sha::of(body), body: body.into(), caller: None, function: None }
    }

    pub(crate) fn calling(&self, function: &str, writes: bool) -> Self {
        Self { function: Some(Callee { name: function.into(), writes }), ..self.clone() }
    }

    pub(crate) fn called_by(&self, caller: Arc<Grant>, address: SocketAddr) -> Self {
        Self { caller: Some((caller, address)), ..self.clone() }
    }

    pub(super) fn without_body(&self) -> Self {
        Self { body: Arc::default(), ..self.clone() }
    }

    pub fn check_length(body: &[u8]) -> Result<(), Refusal> {
        if body.len() <= MAX_SCRIPT_BYTES { Ok(()) } else { Err(Refusal::ScriptTooLong) }
    }

    pub fn sha(&self) -> Sha {
        self.sha
    }

    pub fn body(&self) -> &[u8] {
        &self.body
    }
}
