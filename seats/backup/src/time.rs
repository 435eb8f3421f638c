//! Moments, as operators write them.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};

/// Unix milliseconds. As text it is RFC 3339.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Time(pub u64);

impl Time {
    /// By this machine's clock.
    pub fn ago(age: Duration) -> Self {
        Self(Timestamp::now().as_millisecond().unsigned_abs()).minus(age)
    }

    pub(crate) fn minus(self, age: Duration) -> Self {
        Self(Duration::from_millis(self.0).saturating_sub(age).as_millis() as u64)
    }
}

impl FromStr for Time {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let time = text.parse::<Timestamp>().ok();
        let millis = time.and_then(|time| time.as_millisecond().try_into().ok());
        millis.map(Self).ok_or("give a time with its zone, such as 2027-03-01T09:59:58Z".into())
    }
}

impl fmt::Display for Time {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let time = i64::try_from(self.0).ok().and_then(|it| Timestamp::from_millisecond(it).ok());
        write!(out, "{:.3}", time.unwrap_or(Timestamp::MAX))
    }
}

#[test]
fn a_time_needs_its_zone() {
    let time: Time = "2027-01-15T09:00:00.5+01:00".parse().unwrap();
    assert_eq!((time.0, &*time.to_string()), (1_800_000_000_500, "2027-01-15T08:00:00.500Z"));
    for bad in ["2027-01-15T09:00:00", "1969-01-01T00:00:00Z", "yesterday"] {
        assert!(bad.parse::<Time>().is_err(), "{bad}");
    }
}
