//! Gateways that start in turn, leave all that they can on the nodes, and are killed.

use anyhow::{Result, ensure};
use braidstream_bench::client::hash_tags;
use braidstream_seats::resp::Value;

use super::Gateways;
use super::line::{Front, Outcome, Tally};

/// Each gateway takes a value out of so many partitions. Nodes keep such replies until it has them.
const TAKEN_VALUES: usize = 64;
const TAKEN_BYTES: usize = 60 << 10;
/// It is killed while it has so many long replies for a client that does not read.
const UNREAD_REPLIES: usize = 16;
const UNREAD_BYTES: usize = 1 << 20;

/// Each opens a session in every partition. Fails at a wrong reply, or an `OOM`.
pub fn churn(mut gateways: Gateways, starts: usize, partitions: usize) -> Result<Tally> {
    let keys = Vec::from_iter(hash_tags(partitions).iter().map(|tag| format!("churn:{{{tag}}}")));
    let (front, poster) = (Front::new(Vec::new(), true), "p".repeat(UNREAD_BYTES));
    for start in 0..starts {
        *front.addresses() = gateways.addresses()[..1].into();
        let mut line = front.line(&[]);
        line.send(&Vec::from_iter(keys.iter().map(|key| ["SET", key, "ada"])))?;
        for _ in 0..keys.len() {
            let outcome = line.receive()?;
            ensure!(!matches!(outcome, Outcome::Reply(Value::Error(_))), "got {outcome:?}");
        }

        let value = format!("{start:8}").repeat(TAKEN_BYTES / 8);
        let own = || keys.iter().cycle().skip(start * TAKEN_VALUES).take(TAKEN_VALUES);
        for key in own() {
            line.send(&[&["SET", key, &value][..], &["GETDEL", key]])?;
        }
        for key in own() {
            if let (Outcome::Reply(set), Outcome::Reply(taken)) = (line.receive()?, line.receive()?)
            {
                let is_right = set.as_str() == Some("OK") && taken.as_str() == Some(&value);
                ensure!(is_right, "{key} was set with {set:?}, and gave another value");
            }
        }

        line.call(&["SET", "churn:poster", &poster])?;
        line.send(&[["GET", "churn:poster"]; UNREAD_REPLIES])?;
        line.receive()?;
        gateways.replace_oldest()?;
    }
    Ok(front.tally())
}
