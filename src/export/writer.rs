//! Sends keys to Valkey. It replaces none, so a run that wakes after another has taken its place
//! cannot undo a write.

use std::collections::{BTreeMap, HashSet};
use std::hash::BuildHasher;

use anyhow::{Context, Result, ensure};
use braidstream_seats::Database;
use braidstream_seats::bulk::DumpedKey;
use braidstream_seats::rdb::{self, BackLength};

use super::destination::{Calls, Destination};
use crate::valkey::Server;

/// Use one for each thread.
pub struct Writer<'a> {
    destination: &'a Destination<'a>,
    servers: BTreeMap<(&'a str, Database), Server>,
    forms: BTreeMap<&'a str, BackLength>,
    /// A hash of each key of this partition that was sent, since a scan can give a key twice.
    sent: HashSet<u64>,
    pub calls: Calls,
}

impl<'a> Writer<'a> {
    pub fn new(destination: &'a Destination) -> Self {
        let (servers, forms, sent, calls) = Default::default();
        Self { destination, servers, forms, sent, calls }
    }

    pub fn start_partition(&mut self) {
        self.sent.clear();
    }

    pub fn write(&mut self, keys: &[DumpedKey]) -> Result<()> {
        let mut places = Vec::new();
        for DumpedKey { key, expires_at, payload, wide_payload } in keys {
            let (database, name) = Database::split(key);
            let place @ (address, _) = (self.destination.owner_of(name), database);
            if !self.servers.contains_key(&place) {
                let mut server = self.destination.connect(address)?;
                let selected = server.call(&[b"SELECT", database.to_string().as_bytes()]);
                selected.with_context(|| format!("cannot export database {database}"))?;
                self.servers.insert(place, server);
            }
            let payload = match wide_payload {
                Some(wide) if self.form_at(address)? == BackLength::Wide => wide,
                _ => payload,
            };
            let time = expires_at.unwrap_or(0).to_string();
            let words = [b"RESTORE", name, time.as_bytes(), payload, b"ABSTTL"];
            self.servers.entry(place).and_modify(|server| server.queue(&words));
            places.push((place, name, self.sent.insert(self.sent.hasher().hash_one(key))));
        }
        self.calls.add("restore", places.len());
        places.into_iter().try_for_each(|(place, name, is_new)| {
            let server = self.servers.get_mut(&place).expect("it was sent to");
            let written = server.reply_unless(&["BUSYKEY"]).and_then(|reply| {
                ensure!(reply.is_some() || !is_new, "another client or export has written it");
                Ok(())
            });
            written
                .with_context(|| format!("cannot write {:.100}", name.escape_ascii().to_string()))
        })
    }

    /// The forms have changed back and forth between releases, so this has the server show its own.
    fn form_at(&mut self, address: &'a str) -> Result<BackLength> {
        if let Some(&form) = self.forms.get(address) {
            return Ok(form);
        }
        let mut names = std::iter::repeat_with(|| format!("probe:{:x}", rand::random::<u128>()));
        let key = names.find(|it| self.destination.owner_of(it.as_bytes()) == address);
        let (key, value) = (key.expect("it has a slot"), [b'x'; BackLength::FIRST_DISPUTED_BYTES]);
        let mut server = self.destination.connect(address)?;
        let mut probe = || {
            server.call(&[b"MULTI"])?;
            server.call(&[b"XADD", key.as_bytes(), b"1-1", b"f", &value])?;
            server.call(&[b"DUMP", key.as_bytes()])?;
            server.call(&[b"DEL", key.as_bytes()])?;
            let replies = server.call(&[b"EXEC"])?;
            let payload = replies.as_array().and_then(|it| it.get(1)?.as_bytes());
            payload.and_then(|it| rdb::form_in(it, b'x').ok()).ok_or_else(|| server.malformed())
        };
        let form = probe().context("cannot learn how Valkey stores a stream's long values")?;
        ["xadd", "del"].into_iter().for_each(|command| self.calls.add(command, 1));
        self.forms.insert(address, form);
        Ok(form)
    }
}
