//! One connection that sends as much as it can.

use std::io::{self, ErrorKind};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use braidstream_bench::client::moved_to;
use braidstream_seats::resp::{Connection, Value, write};
use socket2::SockRef;

use crate::on_sale::Loans;

/// A client that waits this long for its node starts again on a new connection.
const TIMEOUT: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(20);
/// A client that hangs up looks for a `MOVED` now and then, or a loan would end its noise.
const CONNECTIONS_PER_LOOK: usize = 2_000;
const LOOK: Duration = Duration::from_millis(2);

/// Appends the request with this serial number.
type WriteRequest = Box<dyn Fn(usize, &mut Vec<u8>) + Send + Sync>;

pub struct NoisyClient {
    pub address: String,
    pub write_request: WriteRequest,
    /// More than 1 if a request is several commands.
    pub replies_per_request: usize,
    pub in_flight: usize,
    pub habit: Habit,
    pub loans: Loans,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Habit {
    /// Sends a new request for each answer, and follows `MOVED`.
    Pipelines,
    NeverReads,
    /// Resets the connection as soon as it has sent its requests.
    HangsUp,
}

impl NoisyClient {
    pub fn new(
        address: &str,
        in_flight: usize,
        write_request: impl Fn(usize, &mut Vec<u8>) + Send + Sync + 'static,
    ) -> Self {
        let (address, write_request) = (address.into(), Box::new(write_request));
        let (habit, loans) = (Habit::Pipelines, Loans::Forbidden);
        Self { address, write_request, replies_per_request: 1, in_flight, habit, loans }
    }

    /// Sends one command over and over.
    pub fn repeating(address: &str, in_flight: usize, words: &[impl AsRef<[u8]>]) -> Self {
        let mut request = Vec::new();
        write::request(&mut request, words);
        Self::new(address, in_flight, move |_, out| out.extend_from_slice(&request))
    }

    /// Returns how many requests were answered, or sent if it reads no answers.
    pub fn run(mut self, stop: &AtomicBool) -> usize {
        let mut done = 0;
        while !stop.load(Relaxed) {
            if self.use_one_connection(stop, &mut done).is_err() {
                thread::sleep(PAUSE);
            }
        }
        done
    }

    fn use_one_connection(&mut self, stop: &AtomicBool, done: &mut usize) -> io::Result<()> {
        let mut connection = Connection::connect(&self.address, TIMEOUT)?;
        // Otherwise the closed connections would use up the machine's ports.
        SockRef::from(connection.stream()).set_linger(Some(Duration::ZERO))?;
        let mut out = Vec::new();
        (0..self.in_flight).for_each(|index| (self.write_request)(*done + index, &mut out));
        connection.send_raw(&out)?;
        if self.habit != Habit::Pipelines {
            *done += self.in_flight;
        }
        while !stop.load(Relaxed) {
            match self.habit {
                Habit::HangsUp => {
                    let is_due = done.is_multiple_of(CONNECTIONS_PER_LOOK * self.in_flight);
                    if is_due && self.loans == Loans::Allowed {
                        connection.stream().set_read_timeout(Some(LOOK))?;
                        self.receive(&mut connection).ok();
                    }
                    break;
                }
                Habit::NeverReads => thread::sleep(PAUSE),
                Habit::Pipelines => {
                    (0..self.replies_per_request)
                        .try_for_each(|_| self.receive(&mut connection))?;
                    out.clear();
                    (self.write_request)(*done + self.in_flight, &mut out);
                    *done += 1;
                    connection.send_raw(&out)?;
                }
            }
        }
        Ok(())
    }

    fn receive(&mut self, connection: &mut Connection) -> io::Result<()> {
        let Value::Error(text) = connection.receive()? else { return Ok(()) };
        if let Some(address) = moved_to(&text, &self.address) {
            self.address = address;
            return Err(ErrorKind::ConnectionAborted.into());
        }
        let text = String::from_utf8_lossy(&text);
        // A loan ends a `SCAN`. The next request starts another.
        if self.loans == Loans::Allowed && text.starts_with("ERR partitions have moved") {
            return Ok(());
        }
        let expected = [
            "TRYAGAIN",
            "UNAVAILABLE",
            "AMBIGUOUS",
            "CLUSTERDOWN",
            "exceeded its limit",
            "may search",
        ];
        assert!(expected.iter().any(|part| text.contains(part)), "a noisy client got: {text}");
        Ok(())
    }
}
