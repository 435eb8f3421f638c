//! Compares the two clusters' times (rule B5). No wall clock counts, so the sites need not agree.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use braidstream_admin::{Admin, SiteView, Stream};
use braidstream_seats::bulk::connect;
use braidstream_seats::resp::Connection;
use braidstream_seats::table::standby::{Conversion, Request, encode};

const TIMEOUT: Duration = Duration::from_secs(2);
/// A comparison that takes this much longer than the quickest is repeated, since its delay would
/// lengthen holds.
const SLACK: Duration = Duration::from_millis(50);
const ATTEMPTS: usize = 3;

pub struct Clocks<'a> {
    source: Clock<'a>,
    standby: Clock<'a>,
    quickest: Duration,
}

struct Clock<'a> {
    admin: &'a Admin,
    /// The first is asked, for as long as it answers.
    addresses: Vec<String>,
    connection: Option<Connection<Stream>>,
}

impl<'a> Clocks<'a> {
    pub fn new(source: (&'a Admin, &SiteView), standby: (&'a Admin, &SiteView)) -> Self {
        let clock = |(admin, view): (_, &SiteView)| Clock {
            admin,
            addresses: view.addresses.clone(),
            connection: None,
        };
        Self { source: clock(source), standby: clock(standby), quickest: Duration::MAX }
    }

    /// The standby is asked last, so the difference errs only towards longer holds. The source's time
    /// can go back, so it holds only for the changes that have arrived before this call.
    pub fn compare(&mut self) -> Result<Conversion> {
        let mut least = i64::MAX;
        for _ in 0..ATTEMPTS {
            let started = Instant::now();
            let source = self.source.read(Request::TimePassed).context("the source's time")?;
            let standby = self.standby.read(Request::TimeAhead).context("the standby's time")?;
            least = least.min(standby - source);
            let taken = started.elapsed();
            let before = std::mem::replace(&mut self.quickest, taken);
            self.quickest = before.min(taken);
            if before != Duration::MAX && taken <= before + SLACK {
                break;
            }
        }
        Ok(Conversion(least))
    }
}

impl Clock<'_> {
    fn read(&mut self, request: Request) -> Result<i64> {
        let mut time = self.read_once(request);
        for _ in 0..2 * self.addresses.len() {
            if time.is_ok() {
                break;
            }
            self.addresses.rotate_left(1);
            time = self.read_once(request);
        }
        time
    }

    fn read_once(&mut self, request: Request) -> Result<i64> {
        let address = self.addresses.first().context("it has no members")?;
        let known = self.connection.take();
        let mut connection = known.map_or_else(|| connect(self.admin, address, TIMEOUT), Ok)?;
        let reply = connection.call(&[b"BULKFOLLOW", &b"-"[..], &encode(&request)])?;
        let time = reply.as_integer().with_context(|| format!("{address} answered {reply:?}"))?;
        self.connection = Some(connection);
        Ok(time)
    }
}
