//! Compares the two clusters' times (rule B5). The sites need not agree.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use braidstream_admin::{Admin, SiteView, Stream};
use braidstream_seats::bulk::connect;
use braidstream_seats::resp::{Connection, OwnedReply};
use braidstream_seats::table::standby::{Conversion, Request, encode};

const TIMEOUT: Duration = Duration::from_secs(2);
/// A comparison that takes this much longer than the quickest is repeated, since its delay would
/// lengthen holds.
const SLACK: Duration = Duration::from_millis(50);
const ATTEMPTS: usize = 3;
/// How often the wall clocks are compared, which takes a round trip.
const LABELS_INTERVAL: Duration = Duration::from_secs(5);
/// How far a cluster's time may be from that of most of its clocks.
const TOLERANCE_MS: i64 = 60;
/// A deadline keeps its Unix time if that moves its hold's end by no more than this. It comes out of
/// the 100 ms by which any hold may be off.
const MAX_ROUNDING_MS: u64 = 20;

pub struct Clocks<'a> {
    source: Clock<'a>,
    standby: Clock<'a>,
    quickest: Duration,
    labels: i64,
    /// The difference that keeps a deadline's Unix time. Each comparison shows whether it is safe.
    same_unix_time: i64,
    labels_due: Instant,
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
        Self {
            source: clock(source),
            standby: clock(standby),
            quickest: Duration::MAX,
            labels: 0,
            same_unix_time: 0,
            labels_due: Instant::now(),
        }
    }

    /// The standby is asked last, so the measured difference errs only towards longer holds. The
    /// source's time can go back, so it holds only for the changes that have arrived before this call.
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
        if self.labels_due <= Instant::now() {
            self.labels_due = Instant::now() + LABELS_INTERVAL;
            // Neither tells the time while its wall clocks disagree, and that must not stop the copying.
            self.labels = self.compare_wall_clocks().unwrap_or(self.labels);
            let lags = self.source.lag().and_then(|lag| Ok(lag - self.standby.lag()?));
            self.same_unix_time = lags.unwrap_or(self.same_unix_time);
        }
        let is_near = least.abs_diff(self.same_unix_time) <= MAX_ROUNDING_MS;
        let deadlines = if is_near { self.same_unix_time } else { least };
        Ok(Conversion { deadlines, labels: self.labels })
    }

    /// Only the part of the difference that is beyond doubt, so that clocks which agree move no label.
    fn compare_wall_clocks(&mut self) -> Result<i64> {
        let started = Instant::now();
        let source = self.source.unix_time()?;
        let difference = self.standby.unix_time()? - source;
        let doubt = started.elapsed().as_millis() as i64 + 2 * TOLERANCE_MS;
        Ok(difference - difference.clamp(-doubt, doubt))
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
        self.ask(&[b"BULKFOLLOW", b"-", &encode(&request)], OwnedReply::as_integer)
    }

    /// Unix time minus cluster time.
    fn lag(&self) -> Result<i64> {
        Ok(self.admin.status_of_the_living(false)?.clock_lag_ms())
    }

    fn unix_time(&mut self) -> Result<i64> {
        self.ask(&[b"TIME"], |reply| {
            let number = |at: usize| reply.as_array()?.get(at)?.as_str()?.parse::<i64>().ok();
            Some(number(0)? * 1_000 + number(1)? / 1_000)
        })
    }

    fn ask(&mut self, words: &[&[u8]], parse: fn(&OwnedReply) -> Option<i64>) -> Result<i64> {
        let address = self.addresses.first().context("it has no members")?;
        let known = self.connection.take();
        let mut connection = known.map_or_else(|| connect(self.admin, address, TIMEOUT), Ok)?;
        let reply = connection.call(words)?;
        let time = parse(&reply).with_context(|| format!("{address} answered {reply:?}"))?;
        self.connection = Some(connection);
        Ok(time)
    }
}
