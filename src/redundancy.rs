//! Parses `--copies`, and words what the commands print about copies and racks.

use anyhow::{Result, ensure};
use braidstream_cluster::{COPY_COUNTS, PlanError, RackRisk, Tolerance};

use crate::terminal::warn;

pub fn parse_copies(text: &str) -> Result<usize> {
    let count = text.parse()?;
    ensure!(COPY_COUNTS.contains(&count), PlanError::CopyCount(count));
    Ok(count)
}

pub fn describe_tolerance(copies: usize, tolerance: Option<Tolerance>) -> String {
    let noun = if copies == 1 { "copy" } else { "copies" };
    let tolerance = tolerance.map(|it| format!(": {it}")).unwrap_or_default();
    format!("{copies} {noun} of each partition{tolerance}")
}

pub fn describe_preference(racks: &[String]) -> String {
    match racks {
        [] => "actives prefer no rack".into(),
        _ => format!("actives prefer rack {}", racks.join(", then ")),
    }
}

pub fn warn_of_risks(risks: &[RackRisk]) {
    risks.iter().for_each(|risk| warn(&format!("warning: {risk}")));
}
