//! Holds what subscribers and scans were told against the receipts that the charts end with.

use std::collections::{BTreeMap, HashMap, HashSet};

use super::Promise;
use crate::history::{ChartRequest, Medium, Micros, Operation, Reply, Request, Section, Sighting};

#[derive(Default)]
pub struct Sightings {
    /// By chart, each with its witness.
    pub by_chart: HashMap<u64, Vec<(u32, Medium, u8)>>,
    pub counts: BTreeMap<Medium, u64>,
    /// The witnesses that are whole scans, and when they began.
    pub scans: Vec<(u32, Micros)>,
}

impl Sightings {
    pub fn add(&mut self, witness: u32, sightings: Vec<Sighting>) {
        for Sighting { medium, chart, index } in sightings {
            self.by_chart.entry(chart).or_default().push((witness, medium, index));
            *self.counts.entry(medium).or_default() += 1;
        }
    }

    /// What was never seen at work, and so was not checked.
    pub fn unexercised(&self) -> Option<String> {
        let unseen = Medium::ALL.into_iter().find(|medium| !self.counts.contains_key(medium));
        let unseen = unseen.map(|medium| format!("no {} came", medium.text()));
        unseen.or_else(|| self.scans.is_empty().then(|| "no scan ended".into()))
    }

    /// `receipts` are those of the chart's final read.
    pub fn judge(&self, chart: &Section, receipts: u64) -> Option<(Promise, String)> {
        let mut seen = HashSet::new();
        for &(witness, medium, index) in self.by_chart.get(&chart.id).into_iter().flatten() {
            let is_new = seen.insert((witness, medium, index));
            let has_committed = receipts.unbounded_shr(index.into()) & 1 == 1;
            let operation = chart.operations.get(usize::from(index));
            let fault = if !has_committed || !operation.is_some_and(|it| may_show(it, medium)) {
                "came, and must not have"
            } else if !is_new && medium != Medium::Scan {
                "came twice"
            } else {
                continue;
            };
            let number = usize::from(index) + 1;
            let text = format!("{} for request {number} {fault}", medium.text());
            return Some((medium.promise(), format!("{text}, to witness {witness}")));
        }
        let mut made = (0..).zip(&chart.operations).filter(|(_, it)| has_made_receipt(it));
        made.find_map(|(index, it)| {
            let mut later = self.scans.iter().filter(|(_, from)| it.ended_at() < *from);
            let (scan, _) =
                later.find(|(scan, _)| !seen.contains(&(*scan, Medium::Scan, index)))?;
            Some((Promise::Scans, format!("scan {scan} missed the key of request {}", index + 1)))
        })
    }
}

fn may_show(operation: &Operation, medium: Medium) -> bool {
    let Request::Chart(ChartRequest::Announce { is_sharded, .. }) = operation.request else {
        return false;
    };
    let own = if is_sharded { Medium::ShardMessage } else { Medium::Message };
    matches!(medium, Medium::KeyEvent | Medium::Scan)
        || medium == own && operation.reply != Reply::Ambiguous
}

fn has_made_receipt(operation: &Operation) -> bool {
    matches!(
        (operation.request, operation.reply),
        (Request::Chart(ChartRequest::Announce { .. }), Reply::Number(_))
    )
}

impl Medium {
    pub(super) fn text(self) -> &'static str {
        match self {
            Self::Message => "message",
            Self::ShardMessage => "sharded message",
            Self::KeyEvent => "keyspace event",
            Self::Scan => "scanned key",
        }
    }

    fn promise(self) -> Promise {
        match self {
            Self::Message | Self::ShardMessage => Promise::Messages,
            Self::KeyEvent => Promise::KeyEvents,
            Self::Scan => Promise::Scans,
        }
    }
}
