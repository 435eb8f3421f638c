//! Plain clients that count through a gateway, and know what every reply must be.
//!
//! Each owns its counters, so a write that is lost, repeated or reordered shows in the next reply.
//! Half of them are in database 1, and use the names that the others have in database 0.

use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use braidstream_seats::bulk::retry;
use braidstream_seats::resp::{Connection, OwnedReply, Value, write};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

const CLIENTS: u64 = 8;
const COUNTERS: usize = 64;
const LONGEST_PIPELINE: usize = 24;
/// Longer than a gateway tries a request.
const TIMEOUT: Duration = Duration::from_secs(30);

/// What the clients saw.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tally {
    pub replies: u64,
    pub refused: u64,
    pub ambiguous: u64,
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Increment,
    Read,
    /// A write that changes nothing, unless it runs after an increment that was sent behind it.
    ResetIfAhead,
    Transaction,
    Script,
}

/// Counts until `meanwhile` returns. Fails at a reply that cannot be right.
pub fn count_through<T>(address: &str, meanwhile: impl FnOnce() -> T) -> Result<(Tally, T)> {
    let (is_over, run) = (&AtomicBool::new(false), rand::random::<u32>());
    std::thread::scope(|scope| {
        let start = |client| scope.spawn(move || count(address, (run, client), is_over));
        let clients = Vec::from_iter((0..CLIENTS).map(start));
        let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(meanwhile));
        is_over.store(true, Ordering::Relaxed);
        let outcome = outcome.unwrap_or_else(|panic| std::panic::resume_unwind(panic));
        let mut total = Tally::default();
        for client in clients {
            let tally = client.join().expect("a client does not panic")?;
            total.replies += tally.replies;
            total.refused += tally.refused;
            total.ambiguous += tally.ambiguous;
        }
        compare_size_with_listing(address).map(|()| (total, outcome))
    })
}

fn connect(address: &str, database: u64) -> Result<Connection> {
    let mut connection = Connection::connect(address, TIMEOUT)?;
    ensure!(connection.call(&["SELECT", &database.to_string()])?.as_str() == Some("OK"));
    Ok(connection)
}

/// A database's count of keys must have come through every failover and snapshot.
fn compare_size_with_listing(address: &str) -> Result<()> {
    let mut connection = connect(address, 1)?;
    // A write that was ambiguous may yet create a key.
    retry(|| {
        let (size, keys) = (connection.call(&["DBSIZE"])?, connection.call(&["KEYS", "*"])?);
        let listed = keys.as_array().with_context(|| format!("KEYS gave {keys:?}"))?.len() as i64;
        ensure!(size.as_integer() == Some(listed), "database 1 has {listed} keys, not {size:?}");
        Ok(())
    })
}

fn count(address: &str, (run, client): (u32, u64), is_over: &AtomicBool) -> Result<Tally> {
    let mut connection = connect(address, client % 2)?;
    let key = |counter| format!("tally:{run}:{}:{counter}", client / 2);
    let (mut random, mut tally) = (SmallRng::seed_from_u64(client), Tally::default());
    let mut counts = vec![0..=0; COUNTERS];
    while !is_over.load(Ordering::Relaxed) {
        let (mut pipeline, mut bytes, mut counter) = (Vec::new(), Vec::new(), 0);
        let mut highest = Vec::from_iter(counts.iter().map(|it| *it.end()));
        for index in 0..random.random_range(1..=LONGEST_PIPELINE) {
            if index == 0 || random.random_bool(0.3) {
                counter = random.random_range(0..COUNTERS);
            }
            let step = Step::ALL[random.random_range(0..Step::ALL.len())];
            step.write(&key(counter), highest[counter], &mut bytes);
            highest[counter] += step.increment();
            pipeline.push((step, counter));
        }
        connection.send_raw(&bytes)?;
        for (step, counter) in pipeline {
            let reply = step.receive(&mut connection).context("the gateway did not answer")?;
            judge(step, &reply, &mut counts[counter], &mut tally).with_context(|| {
                format!(
                    "client {client}'s {step:?} of {} was answered with {reply:?}",
                    key(counter)
                )
            })?;
        }
        std::thread::sleep(Duration::from_millis(random.random_range(0..4)));
    }
    Ok(tally)
}

impl Step {
    const ALL: [Self; 5] =
        [Self::Increment, Self::Read, Self::ResetIfAhead, Self::Transaction, Self::Script];

    fn increment(self) -> i64 {
        matches!(self, Self::Increment | Self::Transaction | Self::Script).into()
    }

    fn write(self, key: &str, highest: i64, out: &mut Vec<u8>) {
        let ahead = (highest + 1).to_string();
        let requests: &[&[&str]] = match self {
            Self::Increment => &[&["INCR", key]],
            Self::Read => &[&["GET", key]],
            Self::ResetIfAhead => &[&["DELIFEQ", key, &ahead]],
            Self::Transaction => &[&["MULTI"], &["INCR", key], &["EXEC"]],
            Self::Script => &[&["EVAL", "return redis.call('incr', KEYS[1])", "1", key]],
        };
        requests.iter().for_each(|words| write::request(out, words));
    }

    fn receive(self, connection: &mut Connection) -> Result<OwnedReply> {
        if let Self::Transaction = self {
            connection.receive().and_then(|_| connection.receive())?;
        }
        Ok(match connection.receive()? {
            Value::Array(mut replies) if replies.len() == 1 => replies.remove(0),
            reply => reply,
        })
    }
}

/// `count` is what the counter may be before the step, and becomes what it may be after.
fn judge(
    step: Step,
    reply: &OwnedReply,
    count: &mut RangeInclusive<i64>,
    tally: &mut Tally,
) -> Result<()> {
    tally.replies += 1;
    let found = match (step, reply) {
        (_, Value::Error(text)) if text.starts_with(b"AMBIGUOUS ") => {
            *count = *count.start()..=count.end() + step.increment();
            tally.ambiguous += 1;
            return Ok(());
        }
        (_, Value::Error(text))
            if text.starts_with(b"TRYAGAIN ") || text.starts_with(b"UNAVAILABLE ") =>
        {
            tally.refused += 1;
            return Ok(());
        }
        (Step::ResetIfAhead, Value::Integer(0)) => return Ok(()),
        (Step::Read, Value::Bulk(text)) => str::from_utf8(text)?.parse()?,
        (Step::Read, Value::Null) => 0,
        (_, Value::Integer(after)) if step.increment() == 1 => after - 1,
        _ => bail!("no count gives that"),
    };
    ensure!(count.contains(&found), "it found {found}, and not one of {count:?}");
    // An ambiguous write may pass a read, but not a write.
    *count = if step.increment() == 1 { found + 1..=found + 1 } else { found..=*count.end() };
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_legal(exchanges: &[(Step, &str)]) -> bool {
        let (mut count, mut tally) = (0..=0, Tally::default());
        exchanges.iter().all(|(step, reply)| {
            let reply = match reply.parse() {
                Ok(_) if matches!(step, Step::Read) => Value::Bulk(reply.as_bytes().into()),
                Ok(number) => Value::Integer(number),
                Err(_) => Value::Error(reply.as_bytes().into()),
            };
            judge(*step, &reply, &mut count, &mut tally).is_ok()
        })
    }

    #[test]
    fn it_notices_a_write_that_is_lost_repeated_or_reordered() {
        use Step::{Increment, Read, ResetIfAhead};
        assert!(is_legal(&[(Increment, "1"), (Read, "1"), (ResetIfAhead, "0"), (Increment, "2")]));
        assert!(is_legal(&[(Increment, "AMBIGUOUS x"), (Read, "0"), (Increment, "2")]));
        assert!(!is_legal(&[(Increment, "2")]));
        assert!(!is_legal(&[(Increment, "1"), (Increment, "1")]));
        assert!(!is_legal(&[(Read, "1")]));
        assert!(!is_legal(&[(ResetIfAhead, "1")]));
        assert!(!is_legal(&[(Increment, "UNAVAILABLE x"), (Read, "1")]));
        assert!(!is_legal(&[(Increment, "AMBIGUOUS x"), (Increment, "1"), (Read, "2")]));
        assert!(!is_legal(&[(Increment, "MOVED 1 a:1")]));
    }
}
