//! Compares replies and invalidations with Valkey's.

use std::collections::BTreeSet;

use braidstream_config::DefaultWatchMode;
use braidstream_rig::{Rig, Setup, Wire, connect};

use crate::client::Client;
use crate::gateway::Gateway;
use crate::generator::{Generator, KEYS};
use crate::valkey::{PASSWORD, Valkey};

/// A line that starts with `>` is another client's.
const DIALOGUE: &str = r#"
CLIENT TRACKINGINFO
CLIENT GETREDIR
CLIENT CACHING YES
CLIENT TRACKING
CLIENT TRACKING MAYBE
CLIENT TRACKING ON BOGUS
CLIENT TRACKING ON OPTIN OPTOUT
GET {k}a
> SET {k}a untracked
CLIENT TRACKING ON
CLIENT TRACKINGINFO
CLIENT GETREDIR
CLIENT CACHING YES
CLIENT CACHING NO
GET {k}a
GET {k}a
> SET {k}a 1
> SET {k}a 2
MGET {k}a {k}b {k}c
> SET {k}a 3 NX
> DEL {k}b
> MSET {k}a 1 {k}b 1
> RPUSH {k}c 1
GET {k}c
> LPOP {k}c
GET {k}a
SET {k}a own
INCR {k}b
> INCR {k}b
TTL {k}a
> EXPIRE {k}a 1000
EXISTS {k}a {k}c
> RENAME {k}a {k}c
EVAL_RO "return redis.call('GET', KEYS[1])" 1 {k}b
> INCR {k}b
MULTI
GET {k}b
SET {k}c 1
EXEC
> MSET {k}b 1 {k}c 1
MULTI
GET {k}b
DISCARD
> INCR {k}b
GET {k}b
CLIENT TRACKING OFF
> INCR {k}b
CLIENT TRACKING ON OPTIN NOLOOP
CLIENT TRACKING ON OPTOUT
CLIENT CACHING NO
CLIENT CACHING MAYBE
GET {k}b
> INCR {k}b
CLIENT CACHING YES
CLIENT TRACKINGINFO
GET {k}b
GET {k}c
> MSET {k}b 1 {k}c 1
CLIENT CACHING YES
MULTI
EXISTS {k}b
GET {k}c
EXEC
GET {k}a
> MSET {k}a 1 {k}b 1 {k}c 1
CLIENT TRACKING OFF
CLIENT TRACKING ON OPTOUT
CLIENT CACHING NO
CLIENT TRACKINGINFO
GET {k}b
GET {k}c
> MSET {k}b 1 {k}c 1
"#;

/// A client that can track, and another.
struct Side(Client, Wire);

impl Side {
    fn connect(address: &str, login: &str) -> Self {
        let mut side = Self(Client::connect(address).unwrap(), Wire(connect(address)));
        side.0.call(&format!("{login}\nHELLO 3\nDBSIZE"));
        assert_eq!(side.1.call(login), "OK");
        side
    }

    /// Every invalidation so far comes before the reply to a later request for a key.
    fn take_invalidated(&mut self) -> Vec<String> {
        self.0.call("PERSIST never-set");
        self.0.invalidated.sort();
        std::mem::take(&mut self.0.invalidated)
    }

    fn step(&mut self, line: &str, is_queueing: bool, is_caching: bool) -> (String, Vec<String>) {
        let reply = match line.strip_prefix("> ") {
            Some(line) => self.1.call(line),
            None => self.0.call(line),
        };
        (reply, if is_queueing || is_caching { Vec::new() } else { self.take_invalidated() })
    }
}

fn on_both(compare: impl Fn(Side, Side)) {
    for database in [None, Some(0), Some(5)] {
        let rig: Rig = Setup::nodes(1).edit(|it| it.watch = DefaultWatchMode::Unguarded).start();
        let (valkey, gateway) = (Valkey::cluster(1), Gateway::start(&rig));
        let address = if database.is_some() { gateway.address.clone() } else { rig.address(0) };
        let ours = Side::connect(&address, &format!("SELECT {}", database.unwrap_or(0)));
        compare(ours, Side::connect(&valkey.nodes[0], &format!("AUTH \"{PASSWORD}\"")));
    }
}

#[test]
#[ignore = "needs valkey-server"]
fn each_mode_gets_the_same_replies_and_invalidations_as_from_valkey() {
    on_both(|mut ours, mut theirs| {
        let (mut is_queueing, mut invalidations) = (false, 0);
        for line in DIALOGUE.trim().lines() {
            is_queueing = line == "MULTI" || (is_queueing && !["EXEC", "DISCARD"].contains(&line));
            let is_caching = line.starts_with("CLIENT");
            let expected = theirs.step(line, is_queueing, is_caching);
            assert_eq!(ours.step(line, is_queueing, is_caching), expected, "{line}");
            invalidations += expected.1.len();
        }
        assert!(invalidations > 10);
    });
}

#[test]
#[ignore = "needs valkey-server"]
fn random_writes_invalidate_the_same_keys_as_on_valkey() {
    on_both(|mut ours, mut theirs| {
        let (mut generator, mut invalidations) = (Generator::new(0), 0);
        for _ in 0..2_000 {
            let requests = generator.requests_without_waits();
            let [actual, expected] = [&mut ours, &mut theirs].map(|side| {
                side.0.call(&format!("CLIENT TRACKING ON\nEXISTS {}", KEYS.join(" ")));
                requests.iter().for_each(|request| drop(side.1.0.call(request).unwrap()));
                BTreeSet::from_iter(side.take_invalidated())
            });
            assert_eq!(actual, expected, "{requests:?}");
            invalidations += expected.len();
        }
        assert!(invalidations > 300);
    });
}
