//! Lengths of time, in which `10M` is refused: it would be ten months, and looks like ten minutes.

use std::time::Duration;

pub use humantime_serde::serialize;
use serde::de::{Deserialize, Deserializer, Error};

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Duration, D::Error> {
    let text = String::deserialize(deserializer)?;
    if text.contains('M') {
        return Err(D::Error::custom("the unit is ambiguous"));
    }
    humantime_serde::re::humantime::parse_duration(&text).map_err(D::Error::custom)
}
