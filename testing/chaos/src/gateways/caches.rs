//! Clients that cache a counter, change it, and must be told.

use anyhow::{Context, Result, bail, ensure};
use braidstream_seats::resp::{OwnedReply, Value};

use super::in_parallel;
use super::line::{Front, Line, Outcome, REST, number_in};

const CLIENTS: u64 = 4;
const TRACKING: &[&[&str]] = &[&["HELLO", "3"], &["CLIENT", "TRACKING", "ON"]];

pub fn run(front: &Front) -> Result<()> {
    let key = |client| format!("cached:{}:{client}", front.run);
    in_parallel(CLIENTS, |client| cache(front, &key(client), client % 2 == 0)).map(drop)
}

/// A client hears of its own write before the reply. Of another's it only hears in the end, so a later
/// fault can hide that an invalidation is missing.
fn cache(front: &Front, key: &str, writes_itself: bool) -> Result<()> {
    let (mut reader, mut writer, mut written) = (front.line(TRACKING), front.line(&[]), 0);
    while !front.is_over() {
        std::thread::sleep(8 * REST);
        let (Outcome::Reply(cached), _) = call(&mut reader, "GET", key)? else { continue };
        let cached = number_in(&cached)?;
        ensure!(cached >= written, "{key} was read as {cached}, after it had become {written}");
        let (outcome, is_told) =
            call(if writes_itself { &mut reader } else { &mut writer }, "INCR", key)?;
        written = match outcome {
            Outcome::Reply(Value::Integer(count)) => count,
            Outcome::Reply(other) => bail!("INCR was answered with {other:?}"),
            _ => continue,
        };
        let stale = || format!("{key} has stayed in a cache as {cached}");
        if writes_itself {
            ensure!(is_told, stale());
        } else {
            match reader.receive().with_context(stale)? {
                Outcome::Reply(push) if invalidates(&push, key) => {}
                // A library forgets its cache with its connection.
                _ if !reader.is_open() => continue,
                other => bail!("{other:?} came in place of an invalidation"),
            }
        }
        front.count().invalidations += 1;
    }
    Ok(())
}

/// Also returns whether the key was invalidated before the reply, which a fault may do at any time.
fn call(line: &mut Line, command: &str, key: &str) -> Result<(Outcome, bool)> {
    let (mut outcome, mut is_told) = (line.call(&[command, key])?, false);
    while matches!(&outcome, Outcome::Reply(push) if invalidates(push, key)) {
        (outcome, is_told) = (line.receive()?, true);
    }
    Ok((outcome, is_told))
}

fn invalidates(push: &OwnedReply, key: &str) -> bool {
    let Some([kind, keys]) = push.as_array() else { return false };
    let is_named = |keys: &[OwnedReply]| keys.iter().any(|it| it.as_str() == Some(key));
    kind.as_str() == Some("invalidate") && keys.as_array().is_none_or(is_named)
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::TcpListener;

    use super::*;

    /// What the client makes of a gateway that says these to its connections, and then closes them.
    fn verdict(scripts: &[&str]) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let front = Front::new(vec![listener.local_addr().unwrap().to_string()], false);
        std::thread::scope(|scope| {
            let client = scope.spawn(|| cache(&front, "k", scripts.len() == 1));
            let _sockets = Vec::from_iter(scripts.iter().map(|script| {
                let mut socket = listener.accept().unwrap().0;
                socket.write_all(script.as_bytes()).unwrap();
                socket.shutdown(std::net::Shutdown::Write).unwrap();
                socket
            }));
            client.join().unwrap().unwrap_err().to_string()
        })
    }

    #[test]
    fn it_notices_a_missing_or_late_invalidation_and_an_old_value() {
        let push = |key| format!(">2\r\n$10\r\ninvalidate\r\n*1\r\n$1\r\n{key}\r\n");
        let (read, wrote, own) = ("+OK\r\n+OK\r\n_\r\n", ":1\r\n", push("k"));
        assert!(verdict(&[read, wrote]).contains("has stayed in a cache"));
        assert!(verdict(&[&[read, &push("x")].concat(), wrote]).contains("in place of"));
        assert!(verdict(&[&[read, wrote, &own].concat()]).contains("has stayed in a cache"));
        assert!(verdict(&[&[read, &own, wrote, "_\r\n"].concat()]).contains("was read as 0"));
    }
}
