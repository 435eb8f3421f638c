//! Plain clients that count through a gateway, and know what every reply must be.
//!
//! Each owns its counters, so a write that is lost, repeated or reordered shows in the next reply.
//! Half of them are in database 1, and use the names that the others have in database 0.

use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use braidstream_seats::bulk::retry;
use braidstream_seats::resp::Value;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::in_parallel;
use super::line::{Front, Outcome, number_in};

pub const STRING_CLIENTS: u64 = 8;
/// These come after the others. Their counters are the fields of a few hashes.
pub const HASH_CLIENTS: u64 = 2;
const COUNTERS: usize = 64;
const HASHES: usize = 4;
const LONGEST_PIPELINE: usize = 24;
const DELETE_FIELD_IF_EQUAL: &str = "return redis.call('hget', KEYS[1], ARGV[1]) == ARGV[2] \
    and redis.call('hdel', KEYS[1], ARGV[1]) or 0";
const INCREMENT_FIELD: &str = "return redis.call('hincrby', KEYS[1], ARGV[1], 1)";

#[derive(Clone, Copy, Debug)]
enum Step {
    Increment,
    Read,
    /// A write that changes nothing, unless it runs after an increment that was sent behind it.
    ResetIfAhead,
    Transaction,
    Script,
}

pub fn run(front: &Front, clients: u64) -> Result<()> {
    in_parallel(clients, |client| count(front, client)).map(drop)
}

/// A database's count of keys must have come through every failover and snapshot.
pub fn compare_size_with_listing(front: &Front) -> Result<()> {
    let mut line = front.line(&[&["SELECT", "1"]]);
    // A write that was ambiguous may yet create a key.
    retry(|| {
        let (size, keys) = (line.insist(&["DBSIZE"])?, line.insist(&["KEYS", "*"])?);
        let listed = keys.as_array().with_context(|| format!("KEYS gave {keys:?}"))?.len() as i64;
        ensure!(size.as_integer() == Some(listed), "database 1 has {listed} keys, not {size:?}");
        Ok(())
    })
}

fn count(front: &Front, client: u64) -> Result<()> {
    let select: &[&[&str]] = &[&["SELECT", ["0", "1"][client as usize % 2]]];
    let (mut line, mut random) = (front.line(select), SmallRng::seed_from_u64(client));
    let key = |number: usize| format!("tally:{}:{}:{number}", front.run, client / 2);
    let place = |counter: usize| match client < STRING_CLIENTS {
        true => (key(counter), None),
        false => (key(counter % HASHES), Some(counter.to_string())),
    };
    let (places, mut counts) = (Vec::from_iter((0..COUNTERS).map(place)), vec![0..=0; COUNTERS]);
    while !front.is_over() {
        let (mut pipeline, mut counter) = (Vec::new(), 0);
        let mut highest = Vec::from_iter(counts.iter().map(|it| *it.end()));
        for index in 0..random.random_range(1..=LONGEST_PIPELINE) {
            if index == 0 || random.random_bool(0.3) {
                counter = random.random_range(0..COUNTERS);
            }
            let step = Step::ALL[random.random_range(0..Step::ALL.len())];
            pipeline.push((step, counter, (highest[counter] + 1).to_string()));
            highest[counter] += step.increment();
        }
        let requests = pipeline.iter().flat_map(|(step, counter, ahead)| {
            let (key, field) = &places[*counter];
            step.requests(key, field.as_deref(), ahead)
        });
        line.send(&Vec::from_iter(requests))?;
        for (step, counter, _) in pipeline {
            let is_transaction = matches!(step, Step::Transaction);
            let outcome = if is_transaction { line.receive_exec() } else { line.receive() }?;
            judge(step, &outcome, &mut counts[counter]).with_context(|| {
                format!("client {client}'s {step:?} of {:?} ended as {outcome:?}", places[counter])
            })?;
        }
        std::thread::sleep(Duration::from_millis(random.random_range(0..4)));
    }
    Ok(())
}

impl Step {
    const ALL: [Self; 5] =
        [Self::Increment, Self::Read, Self::ResetIfAhead, Self::Transaction, Self::Script];

    fn increment(self) -> i64 {
        matches!(self, Self::Increment | Self::Transaction | Self::Script).into()
    }

    fn requests<'a>(
        self,
        key: &'a str,
        field: Option<&'a str>,
        ahead: &'a str,
    ) -> Vec<Vec<&'a str>> {
        let words = match (self, field) {
            (Self::Increment | Self::Transaction, None) => vec!["INCR", key],
            (Self::Increment | Self::Transaction, Some(field)) => vec!["HINCRBY", key, field, "1"],
            (Self::Read, None) => vec!["GET", key],
            (Self::Read, Some(field)) => vec!["HGET", key, field],
            (Self::ResetIfAhead, None) => vec!["DELIFEQ", key, ahead],
            (Self::ResetIfAhead, Some(field)) => {
                vec!["EVAL", DELETE_FIELD_IF_EQUAL, "1", key, field, ahead]
            }
            (Self::Script, None) => vec!["EVAL", "return redis.call('incr', KEYS[1])", "1", key],
            (Self::Script, Some(field)) => vec!["EVAL", INCREMENT_FIELD, "1", key, field],
        };
        match self {
            Self::Transaction => vec![vec!["MULTI"], words, vec!["EXEC"]],
            _ => vec![words],
        }
    }
}

/// `count` is what the counter may be before the step, and becomes what it may be after.
fn judge(step: Step, outcome: &Outcome, count: &mut RangeInclusive<i64>) -> Result<()> {
    let found = match (step, outcome) {
        (_, Outcome::Ambiguous) => {
            *count = *count.start()..=count.end() + step.increment();
            return Ok(());
        }
        (_, Outcome::NotApplied) | (Step::ResetIfAhead, Outcome::Reply(Value::Integer(0))) => {
            return Ok(());
        }
        (Step::Read, Outcome::Reply(reply)) => number_in(reply)?,
        (_, Outcome::Reply(Value::Integer(after))) if step.increment() == 1 => after - 1,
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
        let mut count = 0..=0;
        exchanges.iter().all(|(step, reply)| {
            let reply = match reply.parse() {
                Ok(_) if matches!(step, Step::Read) => Value::Bulk(reply.as_bytes().into()),
                Ok(number) => Value::Integer(number),
                Err(_) => Value::Error(reply.as_bytes().into()),
            };
            judge(*step, &Outcome::of(reply), &mut count).is_ok()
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
