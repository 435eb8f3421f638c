//! Buyers who race for the next ticket, with `WATCH` on a hash that holds its number.

use std::collections::BTreeSet;

use anyhow::{Result, bail, ensure};
use braidstream_seats::resp::Value;

use super::in_parallel;
use super::line::{Front, Line, Outcome, REST, number_in};

const BUYERS: u64 = 3;
const LOGIN: &[&[&str]] = &[&["AUTH", "watch", "any"]];

#[derive(Clone, Copy)]
enum Sale {
    Sure(i64),
    Ambiguous(i64),
}

pub fn run(front: &Front) -> Result<()> {
    let key = format!("tickets:{}", front.run);
    let sales = in_parallel(BUYERS, |_| {
        let (mut line, mut sales) = (front.line(LOGIN), Vec::new());
        while !front.is_over() {
            sales.extend(buy(&mut line, &key)?);
            std::thread::sleep(4 * REST);
        }
        Ok(sales)
    })?;
    let next = number_in(&front.line(&[]).insist(&["HGET", &key, "next"])?)?;
    front.count().watched_sales = next as u64;
    judge(&sales.concat(), next)
}

fn buy(line: &mut Line, key: &str) -> Result<Option<Sale>> {
    line.send(&[&["WATCH", key][..], &["HGET", key, "next"]])?;
    let ticket = match [line.receive()?, line.receive()?] {
        [Outcome::Reply(ok), Outcome::Reply(next)] if ok.as_str() == Some("OK") => {
            number_in(&next)?
        }
        [Outcome::Reply(error @ Value::Error(_)), _] => bail!("WATCH was answered with {error:?}"),
        _ => return line.call(&["UNWATCH"]).map(|_| None),
    };
    line.send(&[&["MULTI"][..], &["HSET", key, "next", &(ticket + 1).to_string()], &["EXEC"]])?;
    Ok(match line.receive_exec()? {
        Outcome::Reply(Value::Integer(_)) => Some(Sale::Sure(ticket)),
        Outcome::Ambiguous => Some(Sale::Ambiguous(ticket)),
        Outcome::Reply(Value::Null) | Outcome::NotApplied => None,
        Outcome::Reply(other) => bail!("a watched EXEC was answered with {other:?}"),
    })
}

/// Each ticket before `next` has gone to exactly one buyer.
fn judge(sales: &[Sale], next: i64) -> Result<()> {
    let (mut sold, mut in_doubt) = (BTreeSet::new(), BTreeSet::new());
    for &sale in sales {
        match sale {
            Sale::Sure(ticket) => {
                ensure!(sold.insert(ticket), "ticket {ticket} was sold twice in spite of WATCH");
                ensure!(ticket < next, "the sale of ticket {ticket} was lost");
            }
            Sale::Ambiguous(ticket) => _ = in_doubt.insert(ticket),
        }
    }
    match (0..next).find(|it| !sold.contains(it) && !in_doubt.contains(it)) {
        Some(ticket) => bail!("ticket {ticket} is gone, though each EXEC for it had failed"),
        None => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::Sale::{Ambiguous, Sure};
    use super::*;

    #[test]
    fn it_notices_a_sale_that_is_double_lost_or_denied() {
        assert!(judge(&[Sure(0), Ambiguous(0), Ambiguous(1), Sure(2), Ambiguous(3)], 3).is_ok());
        assert!(judge(&[Sure(0), Sure(0)], 1).is_err());
        assert!(judge(&[Sure(0), Sure(1)], 1).is_err());
        assert!(judge(&[Sure(0), Sure(2)], 3).is_err());
    }
}
