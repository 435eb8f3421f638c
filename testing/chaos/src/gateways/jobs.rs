//! A producer, and workers who wait for its jobs with `BLPOP`.

use std::collections::BTreeMap;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use braidstream_seats::resp::Value;

use super::in_parallel;
use super::line::{Front, Outcome, REST, number_in};

const WORKERS: u64 = 3;
/// So short that many pops end with nil.
const WAIT_SECONDS: &str = "0.02";
const DATABASE: &[&[&str]] = &[&["SELECT", "2"]];

/// What a client saw. `T` is a time.
#[derive(Clone, Copy)]
enum Event<T> {
    Pushed { job: i64, by: T },
    MaybePushed { job: i64 },
    Taken { job: i64, since: T },
    MaybeTaken,
    Nil { since: T, by: T },
}

pub fn run(front: &Front) -> Result<()> {
    let key = format!("jobs:{}", front.run);
    let client = |number| if number == 0 { produce(front, &key) } else { work(front, &key) };
    let mut events = in_parallel(1 + WORKERS, client)?.concat();
    front.count().jobs =
        events.iter().filter(|it| matches!(it, Event::Taken { .. })).count() as u64;
    let (since, left) =
        (Instant::now(), front.line(DATABASE).insist(&["LRANGE", &key, "0", "-1"])?);
    for job in left.as_array().with_context(|| format!("LRANGE gave {left:?}"))? {
        events.push(Event::Taken { job: number_in(job)?, since });
    }
    judge(&events)
}

fn produce(front: &Front, key: &str) -> Result<Vec<Event<Instant>>> {
    let (mut line, mut events) = (front.line(DATABASE), Vec::new());
    for job in (0..).take_while(|_| !front.is_over()) {
        events.extend(match line.call(&["RPUSH", key, &job.to_string()])? {
            Outcome::Reply(Value::Integer(_)) => Some(Event::Pushed { job, by: Instant::now() }),
            Outcome::Ambiguous => Some(Event::MaybePushed { job }),
            Outcome::NotApplied => None,
            Outcome::Reply(other) => bail!("RPUSH was answered with {other:?}"),
        });
        std::thread::sleep(rand::random_range(0..8) * REST);
    }
    Ok(events)
}

fn work(front: &Front, key: &str) -> Result<Vec<Event<Instant>>> {
    let (mut line, mut events) = (front.line(DATABASE), Vec::new());
    while !front.is_over() {
        let since = Instant::now();
        events.extend(match line.call(&["BLPOP", key, WAIT_SECONDS])? {
            Outcome::Reply(Value::Array(ref pair)) if let [_, job] = &pair[..] => {
                Some(Event::Taken { job: number_in(job)?, since })
            }
            Outcome::Reply(Value::Null) => Some(Event::Nil { since, by: Instant::now() }),
            Outcome::Ambiguous => Some(Event::MaybeTaken),
            Outcome::NotApplied => None,
            Outcome::Reply(other) => bail!("BLPOP was answered with {other:?}"),
        });
    }
    Ok(events)
}

/// Each job is taken once, and no pop gets nil while one is in the list all along.
fn judge<T: Copy + Ord>(events: &[Event<T>]) -> Result<()> {
    let (mut pushed, mut taken) = (BTreeMap::new(), BTreeMap::new());
    let (mut nils, mut ambiguous_pops) = (BTreeMap::new(), 0);
    for &event in events {
        match event {
            Event::Pushed { job, by } => _ = pushed.insert(job, Some(by)),
            Event::MaybePushed { job } => _ = pushed.insert(job, None),
            Event::Taken { job, since } => {
                ensure!(taken.insert(job, since).is_none(), "job {job} was taken twice");
            }
            Event::MaybeTaken => ambiguous_pops += 1,
            Event::Nil { since, by } => _ = nils.insert(since, by),
        }
    }
    if let Some(job) = taken.keys().find(|job| !pushed.contains_key(job)) {
        bail!("job {job} was taken, though its push had failed");
    }
    let mut lost = Vec::new();
    for (job, by) in pushed.into_iter().filter_map(|(job, by)| Some((job, by?))) {
        let Some(&until) = taken.get(&job) else {
            lost.push(job);
            continue;
        };
        let mut later = nils.range(by..).take_while(|(since, _)| **since < until);
        ensure!(!later.any(|(_, by)| *by < until), "BLPOP gave nil while job {job} was waiting");
    }
    ensure!(
        lost.len() <= ambiguous_pops,
        "jobs {lost:?} are lost, with {ambiguous_pops} pops in doubt"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::Event::{MaybePushed, MaybeTaken, Nil, Pushed, Taken};
    use super::*;

    #[test]
    fn it_notices_a_job_that_is_lost_repeated_denied_or_overlooked() {
        let (push, take) = (Pushed { job: 7, by: 10 }, Taken { job: 7, since: 20 });
        assert!(judge(&[push, take, Nil { since: 9, by: 15 }, Nil { since: 15, by: 21 }]).is_ok());
        assert!(judge(&[MaybePushed { job: 7 }, take, MaybePushed { job: 8 }]).is_ok());
        assert!(judge(&[push, MaybeTaken]).is_ok());
        assert!(judge(&[push]).is_err());
        assert!(judge(&[push, take, take]).is_err());
        assert!(judge(&[take]).is_err());
        assert!(judge(&[push, take, Nil { since: 11, by: 19 }]).is_err());
    }
}
