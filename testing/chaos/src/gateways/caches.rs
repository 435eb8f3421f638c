//! Clients that cache a counter, change it through another connection, and wait to be told.

use anyhow::{Context, Result, bail, ensure};
use braidstream_seats::resp::{OwnedReply, Value};

use super::in_parallel;
use super::line::{Front, Outcome, REST, number_in};

const CLIENTS: u64 = 2;
const TRACKING: &[&[&str]] = &[&["HELLO", "3"], &["CLIENT", "TRACKING", "ON"]];

pub fn run(front: &Front) -> Result<()> {
    in_parallel(CLIENTS, |client| cache(front, &format!("cached:{}:{client}", front.run))).map(drop)
}

fn cache(front: &Front, key: &str) -> Result<()> {
    let (mut reader, mut writer, mut written) = (front.line(TRACKING), front.line(&[]), 0);
    while !front.is_over() {
        std::thread::sleep(4 * REST);
        let mut read = reader.call(&["GET", key])?;
        // A fault may invalidate the key at any time. A library drops what comes before the reply.
        while matches!(&read, Outcome::Reply(push) if invalidates(push, key)) {
            read = reader.receive()?;
        }
        let Outcome::Reply(cached) = read else { continue };
        let cached = number_in(&cached)?;
        ensure!(cached >= written, "{key} was read as {cached}, after it had become {written}");
        written = match writer.call(&["INCR", key])? {
            Outcome::Reply(Value::Integer(count)) => count,
            Outcome::Reply(other) => bail!("INCR was answered with {other:?}"),
            _ => continue,
        };
        match reader
            .receive()
            .with_context(|| format!("{key} has stayed in a cache as {cached}"))?
        {
            Outcome::Reply(push) if invalidates(&push, key) => front.count().invalidations += 1,
            // A library forgets its cache with its connection.
            _ if !reader.is_open() => {}
            other => bail!("{other:?} came in place of an invalidation"),
        }
    }
    Ok(())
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

    /// What the client makes of a gateway that says this to its reader, and counts 1 for its writer.
    fn verdict(to_reader: &str) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let front = Front::new(vec![listener.local_addr().unwrap().to_string()], false);
        std::thread::scope(|scope| {
            let client = scope.spawn(|| cache(&front, "k"));
            let _sockets =
                [format!("+OK\r\n+OK\r\n_\r\n{to_reader}"), ":1\r\n".into()].map(|says| {
                    let mut socket = listener.accept().unwrap().0;
                    socket.write_all(says.as_bytes()).unwrap();
                    socket.shutdown(std::net::Shutdown::Write).unwrap();
                    socket
                });
            client.join().unwrap().unwrap_err().to_string()
        })
    }

    #[test]
    fn it_notices_a_missing_invalidation_and_an_old_value() {
        let push = |key| format!(">2\r\n$10\r\ninvalidate\r\n*1\r\n$1\r\n{key}\r\n");
        assert!(verdict("").contains("has stayed in a cache"));
        assert!(verdict(&push("x")).contains("in place of an invalidation"));
        assert!(verdict(&(push("k") + "_\r\n")).contains("was read as 0"));
    }
}
