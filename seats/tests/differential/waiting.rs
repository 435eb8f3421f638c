//! Several clients block while another writes. The same ones must be woken, with the same replies.

use std::collections::BTreeSet;
use std::net::TcpStream;

use braidstream_seats::port::Config;
use braidstream_seats::resp::Protocol;

use crate::generator::{Family, Generator};
use crate::node::{Node, config};
use crate::servers::{Server, Valkey, connect, receive, send};

const CLIENTS: usize = 8;

/// No write feeds two keys at once. Valkey would then go key by key, and Braidstream waiter by waiter.
#[rustfmt::skip]
const WAITS: Family = Family {
    templates: &[],
    loose: &[],
    placeholders: &[
        ("wait", "BLPOP list time|BRPOP list list time|BLMPOP time 2 list list LEFT COUNT 2|\
            BLMOVE {differential}source list LEFT RIGHT time|BRPOPLPUSH {differential}source list time|\
            BZPOPMIN sorted time|BZPOPMAX list sorted time|BZMPOP time 1 sorted MAX COUNT 2|\
            XREAD BLOCK ms STREAMS stream from|XREAD COUNT 1 BLOCK ms STREAMS stream stream from from|\
            XREADGROUP GROUP group consumer COUNT 1 BLOCK ms STREAMS stream >|\
            XREADGROUP GROUP group consumer BLOCK ms NOACK STREAMS stream >|BLMOVE list list UP LEFT 0"),
        ("write", "RPUSH list numbered|LPUSH list numbered numbered numbered|DEL list|DEL list sorted|\
            RPUSH {differential}source numbered|ZADD sorted small numbered small numbered|\
            add|add|add|add|XGROUP CREATE stream group $ MKSTREAM|XGROUP CREATE stream group $ MKSTREAM|\
            rare|LRANGE list 0 -1|XPENDING stream group"),
        ("rare", "SET list x|DEL stream|XGROUP DESTROY stream group|RENAME sorted list|\
            COPY list list REPLACE|PEXPIREAT stream 0"),
        ("add", "XADD stream new-id field value"),
        ("list", "{differential}a|{differential}b"),
        ("sorted", "{differential}z"),
        ("stream", "{differential}c|{differential}d"),
        ("time", "0|0|0|0|0|900|0.001"),
        ("ms", "0|0|0|0|0|900000|1"),
        ("from", "$|$|$|+|recent-id"),
        ("group", "g|h"),
        ("consumer", "ada|bo"),
    ],
};

fn words(line: &str) -> Vec<String> {
    line.split(' ').map(String::from).collect()
}

/// The clients that may block, and last the one that writes.
fn clients(address: &str, protocol: Protocol) -> Vec<(TcpStream, String)> {
    let open = |_| {
        let mut client = connect(address, (protocol, braidstream_seats::Database::ZERO));
        let id = String::from_utf8(client.call(&words("CLIENT ID"))).unwrap();
        (client, id[1..].trim().to_owned())
    };
    (0..=CLIENTS).map(open).collect()
}

/// Returns once Valkey has either answered this client or blocked it.
fn is_blocked(valkey: &mut [(TcpStream, String)], index: usize) -> bool {
    let question = words(&format!("CLIENT LIST ID {}", valkey[index].1));
    loop {
        if String::from_utf8(valkey[CLIENTS].0.call(&question)).unwrap().contains("flags=b") {
            return true;
        }
        let client = &valkey[index].0;
        client.set_nonblocking(true).unwrap();
        let is_answered = client.peek(&mut [0]).is_ok();
        client.set_nonblocking(false).unwrap();
        if is_answered {
            return false;
        }
    }
}

pub fn compare(seed: u64, protocol: Protocol) {
    let (valkey, node) = (Valkey::start(), Node::with(Config { threads: 2, ..config() }));
    let mut theirs = clients(&valkey.address, protocol);
    let mut ours = clients(&node.address.to_string(), protocol);
    let (mut generator, mut random) = (Generator::new(seed), fastrand::Rng::with_seed(seed));
    generator.family = Some(&WAITS);
    let (mut blocked, mut woken) = (BTreeSet::new(), 0);
    for _ in 0..700 {
        let index = random.usize(..CLIENTS * 3 / 2).min(CLIENTS);
        let mut answered = Vec::new();
        if !blocked.contains(&index) {
            let request = generator.fill(if index == CLIENTS { "write" } else { "wait" });
            [&mut theirs, &mut ours].into_iter().for_each(|it| send(&mut it[index].0, &request));
            println!("{index}: {}", request.join(" "));
            let is_brief = ["0.001", "BLOCK 1 "].iter().any(|it| request.join(" ").contains(it));
            match index < CLIENTS && !is_brief && is_blocked(&mut theirs, index) {
                true => _ = blocked.insert(index),
                false => answered.push((index, receive(&mut theirs[index].0))),
            }
        } else if let Some(how) = ["TIMEOUT", "ERROR"].get(random.usize(..16)) {
            for side in [&mut theirs, &mut ours] {
                let request = words(&format!("CLIENT UNBLOCK {} {how}", side[index].1));
                send(&mut side[CLIENTS].0, &request);
            }
            println!("{index} is unblocked");
            answered.push((CLIENTS, receive(&mut theirs[CLIENTS].0)));
        }
        for index in Vec::from_iter(blocked.extract_if(.., |&it| !is_blocked(&mut theirs, it))) {
            answered.push((index, receive(&mut theirs[index].0)));
            woken += 1;
        }
        for (index, expected) in answered {
            println!("  {index} gets {}", expected.escape_ascii());
            let actual = receive(&mut ours[index].0);
            assert!(actual == expected, "seed {seed}: {index} got {}", actual.escape_ascii());
        }
        node.wait_for(|counters| counters.blocked == blocked.len() as u64);
    }
    assert!(woken > 30, "only {woken} clients were woken");
}

/// Has a consumer wait on each server while `writes` run, and gives what `look` finds after that.
fn beside_a_waiting_consumer(
    writes: &str,
    look: fn(&mut [(TcpStream, String)]) -> bool,
) -> [bool; 2] {
    let (valkey, node) = (Valkey::start(), Node::start());
    [valkey.address.clone(), node.address.to_string()].map(|address| {
        let mut all = clients(&address, Protocol::Resp2);
        all[CLIENTS].0.call(&words("XADD jobs 1 job pay"));
        all[CLIENTS].0.call(&words("XGROUP CREATE jobs g $"));
        send(&mut all[0].0, &words("XREADGROUP GROUP g ada BLOCK 0 STREAMS jobs >"));
        assert!(soon(|| has_consumer(&mut all)));
        writes.lines().for_each(|line| _ = all[CLIENTS].0.call(&words(line)));
        soon(|| look(&mut all))
    })
}

fn soon(mut is_true: impl FnMut() -> bool) -> bool {
    let pause = || std::thread::sleep(std::time::Duration::from_millis(10));
    (0..300).inspect(|_| pause()).any(|_| is_true())
}

fn has_consumer(all: &mut [(TcpStream, String)]) -> bool {
    let consumers = all[CLIENTS].0.call(&words("XINFO CONSUMERS jobs g"));
    String::from_utf8(consumers).unwrap().contains("ada")
}

pub fn compare_changes_of_groups() {
    let again = "MULTI\nXGROUP DESTROY jobs g\nXGROUP CREATE jobs g $\nEXEC";
    assert_eq!(beside_a_waiting_consumer(again, has_consumer), [true, true]);
    // The manual lists this one: no waiter here sleeps beside an entry that it could take.
    let is_served = |all: &mut [(TcpStream, String)]| {
        all[CLIENTS].0.call(&words("XPENDING jobs g")).starts_with(b"*4\r\n:1")
    };
    assert_eq!(beside_a_waiting_consumer("XGROUP SETID jobs g 0", is_served), [false, true]);
}
