//! One connection to a Valkey server.

use anyhow::{Context, Result, anyhow, bail};
use braidstream_config::Address;
use braidstream_runtime::admin::Stream;
use braidstream_seats::resp::{Connection, OwnedReply, Value, write};
use braidstream_seats::table::UnixMillis;

use super::info::Info;
use super::login::Login;

pub struct Server {
    pub address: Address,
    flag: &'static str,
    connection: Connection<Stream>,
    /// Requests that leave together, when the first reply is asked for.
    queued: Vec<u8>,
}

impl Server {
    pub fn connect(login: &Login, address: &Address) -> Result<Self> {
        Ok(Self {
            address: address.clone(),
            flag: login.flag,
            connection: login.open(address)?,
            queued: Vec::new(),
        })
    }

    pub fn queue(&mut self, words: &[&[u8]]) {
        write::request(&mut self.queued, words);
    }

    /// The next reply, or `None` if it is an error that starts with one of `expected`.
    pub fn reply_unless(&mut self, expected: &[&str]) -> Result<Option<OwnedReply>> {
        match self.receive()? {
            Value::Error(text) if expected.iter().any(|it| text.starts_with(it.as_bytes())) => {
                Ok(None)
            }
            reply => self.judge(reply).map(Some),
        }
    }

    pub fn reply(&mut self) -> Result<OwnedReply> {
        self.receive().and_then(|reply| self.judge(reply))
    }

    pub fn call(&mut self, words: &[&[u8]]) -> Result<OwnedReply> {
        self.queue(words);
        self.reply()
    }

    /// For a request that must fail.
    pub fn error_of(&mut self, words: &[&[u8]]) -> Result<Vec<u8>> {
        self.queue(words);
        if let Value::Error(text) = self.receive()? { Ok(text) } else { Err(self.malformed()) }
    }

    pub fn text(&mut self, words: &[&[u8]]) -> Result<String> {
        let reply = self.call(words)?;
        Ok(String::from_utf8_lossy(reply.as_bytes().ok_or_else(|| self.malformed())?).into_owned())
    }

    pub fn info(&mut self, section: &str) -> Result<Info> {
        Ok(Info::parse(&self.text(&[b"INFO", section.as_bytes()])?))
    }

    pub fn integer(&mut self) -> Result<i64> {
        self.reply()?.as_integer().ok_or_else(|| self.malformed())
    }

    pub fn time(&mut self) -> Result<UnixMillis> {
        time_in(&self.call(&[b"TIME"])?).ok_or_else(|| self.malformed())
    }

    /// The next cursor, unless the scan is over, and the strings of a reply to `SCAN` or `HSCAN`.
    pub fn page(&mut self) -> Result<(Option<String>, Vec<Vec<u8>>)> {
        page_in(self.reply()?).ok_or_else(|| self.malformed())
    }

    pub fn malformed(&self) -> anyhow::Error {
        anyhow!("{} sent a reply that Valkey would not", self.address)
    }

    /// The next reply, even if it is an error.
    pub fn receive(&mut self) -> Result<OwnedReply> {
        let mut exchange = || {
            if !self.queued.is_empty() {
                self.connection.send_raw(&self.queued)?;
                self.queued.clear();
            }
            self.connection.receive()
        };
        exchange().with_context(|| format!("no answer from {}", self.address))
    }

    fn judge(&self, reply: OwnedReply) -> Result<OwnedReply> {
        let (Value::Error(text), address) = (&reply, &self.address) else { return Ok(reply) };
        let text = String::from_utf8_lossy(text);
        match text.split(' ').next() {
            Some("NOAUTH") => {
                bail!("{address} needs a password; give --{}-password-file", self.flag)
            }
            Some("MOVED" | "ASK") => bail!("{address} is giving slots to another server"),
            _ => bail!("{address} answered \"{text}\""),
        }
    }
}

/// Rounds a reply to `TIME` up.
pub fn time_in(reply: &OwnedReply) -> Option<UnixMillis> {
    let [seconds, micros] = reply.as_array()? else { return None };
    let [seconds, micros] = [seconds, micros].map(|it| it.as_str()?.parse::<u64>().ok());
    seconds?.checked_mul(1000)?.checked_add(micros?.div_ceil(1000))
}

pub fn page_in(reply: OwnedReply) -> Option<(Option<String>, Vec<Vec<u8>>)> {
    let Value::Array(parts) = reply else { return None };
    let Ok([cursor, Value::Array(items)]) = <[_; 2]>::try_from(parts) else { return None };
    let cursor = Some(cursor.as_str()?.to_owned()).filter(|cursor| cursor != "0");
    let strings =
        items.into_iter().map(|it| if let Value::Bulk(it) = it { Some(it) } else { None });
    Some((cursor, strings.collect::<Option<_>>()?))
}
