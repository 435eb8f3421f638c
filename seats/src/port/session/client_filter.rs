//! Which connections a `CLIENT LIST` or a `CLIENT KILL` means.

use std::collections::BTreeSet;
use std::time::Instant;

use braidstream_net::{ClientAccess, PasswordAge};

use crate::acl::Accounts;
use crate::resp::{Args, parse_integer};

use super::access::DEFAULT_USER;
use super::client_list::Client;
use super::{Failure, quoted};

const SYNTAX_ERROR: &str = "ERR syntax error";

/// A connection must pass every test.
pub(super) struct Filter(Vec<Test>);

enum Test {
    Ids(BTreeSet<u64>),
    NotId(u64),
    Address(String),
    LocalAddress(String),
    Name(String),
    User(String),
    MinAgeSeconds(u64),
    IsSubscriber(bool),
    Password(PasswordAge),
}

impl Filter {
    /// `own_id` is the asker's. It is left out if `skips_own`, unless `SKIPME` says otherwise.
    pub fn parse(
        mut words: Args,
        own_id: u64,
        mut skips_own: bool,
        accounts: &Accounts,
    ) -> Result<Self, Failure> {
        let mut tests = Vec::new();
        while let Some(kind) = words.get(0) {
            let value = words.get(1).ok_or(SYNTAX_ERROR)?;
            let (text, mut length) = (String::from_utf8_lossy(value).into_owned(), 2);
            match (lower_case(kind).as_str(), lower_case(value).as_str()) {
                ("id", _) => {
                    let ids = Vec::from_iter(words.skip(1).iter().map_while(unsigned));
                    if ids.is_empty() {
                        return Err("ERR Invalid client ID".into());
                    }
                    length = 1 + ids.len();
                    tests.push(Test::Ids(ids.into_iter().collect()));
                }
                ("addr", _) => tests.push(Test::Address(text)),
                ("laddr", _) => tests.push(Test::LocalAddress(text)),
                ("name", _) => tests.push(Test::Name(text)),
                ("maxage", _) => {
                    let seconds = unsigned(value).filter(|&seconds| seconds > 0);
                    tests.push(Test::MinAgeSeconds(
                        seconds.ok_or("ERR maxage should be greater than 0")?,
                    ));
                }
                ("password", name) => {
                    // The word is not repeated, since it may be a real password.
                    let age = PasswordAge::ALL.into_iter().find(|age| age.name() == name);
                    tests.push(Test::Password(
                        age.ok_or("ERR PASSWORD takes current, old, withdrawn or none")?,
                    ));
                }
                ("user", _) if text != DEFAULT_USER && accounts.find(value).is_none() => {
                    return Err(Failure(format!("ERR No such user '{}'", quoted(value))));
                }
                ("user", _) => tests.push(Test::User(text)),
                ("type", kind @ ("normal" | "pubsub")) => {
                    tests.push(Test::IsSubscriber(kind == "pubsub"))
                }
                ("type", "master" | "primary" | "replica" | "slave") => {
                    tests.push(Test::Ids(BTreeSet::new()));
                }
                ("type", _) => {
                    return Err(Failure(format!("ERR Unknown client type '{}'", quoted(value))));
                }
                ("skipme", answer @ ("yes" | "no")) => skips_own = answer == "yes",
                _ => return Err(SYNTAX_ERROR.into()),
            }
            words = words.skip(length);
        }
        tests.extend(skips_own.then_some(Test::NotId(own_id)));
        Ok(Self(tests))
    }

    pub fn address(address: &[u8]) -> Self {
        Self(vec![Test::Address(quoted(address))])
    }

    pub fn admits(&self, client: &Client, access: &ClientAccess, now: Instant) -> bool {
        !client.is_killed()
            && self.0.iter().all(|test| match test {
                Test::Ids(ids) => ids.contains(&client.id),
                Test::NotId(id) => *id != client.id,
                Test::Address(address) => *address == client.address.to_string(),
                Test::LocalAddress(address) => *address == client.local_address.to_string(),
                Test::Name(name) => client.has_name(name),
                Test::User(name) => client.has_user(name),
                Test::MinAgeSeconds(seconds) => (now - client.opened).as_secs() >= *seconds,
                Test::IsSubscriber(wanted) => client.is_subscriber() == *wanted,
                Test::Password(age) => client.password_age(access) == *age,
            })
    }
}

fn lower_case(word: &[u8]) -> String {
    quoted(word).to_ascii_lowercase()
}

fn unsigned(word: &[u8]) -> Option<u64> {
    u64::try_from(parse_integer(word)?).ok()
}
