//! A second copy of what a start needs beside a run's keys, and cannot work out from them: the footer,
//! and the entries around the run. It follows the layer's own records (rule D5).

use crate::frame::Blocks;
use crate::layer::{Kind, Layer, Records, put_record};

const SECTOR_BYTES: u64 = 4 << 10;
/// From this size on, a layer's duplicate starts a new sector. The last sector of a smaller one mostly has
/// keys and their index too, which only the [parity](crate::parity) gives back.
const OWN_SECTOR_FROM_BYTES: u64 = 32 * SECTOR_BYTES;
/// Only a snapshot's start precedes a run. A layer that has this much and no run will have none.
const MAX_BYTES_BEFORE_RUN: u64 = 64 << 10;

/// Gathers it while the layer is written.
#[derive(Default)]
pub(crate) struct Duplicate(Vec<(Kind, Vec<u8>)>);

impl Duplicate {
    /// Takes the record that was last put in the layer.
    pub fn note(&mut self, layer: &Layer, kind: Kind, payload: &[u8]) {
        if layer.has_run() || layer.length <= MAX_BYTES_BEFORE_RUN {
            self.0.push((kind, payload.to_vec()));
        }
    }

    /// Appends it to a layer that has all its own records.
    pub fn put(self, out: &mut Blocks, layer: &mut Layer) {
        let Some(mut duplicate) = place(layer) else { return };
        out.resize(out.bytes().len() + (duplicate.offset - layer.offset - layer.length) as usize);
        for (kind, payload) in self.0 {
            put_record(out, &mut duplicate, kind, &payload);
        }
        layer.length = duplicate.offset - layer.offset + duplicate.length;
    }
}

impl Layer {
    /// The duplicate, as a layer whose run is only its footer. Before format 5 there was padding in its
    /// place, which passes no checksum.
    pub fn duplicate(&self) -> Option<Self> {
        let duplicate = place(self)?;
        let length = duplicate.records?.end;
        (duplicate.offset + length <= self.offset + self.length)
            .then_some(Self { length, ..duplicate })
    }
}

/// The duplicate, with no length yet.
fn place(layer: &Layer) -> Option<Layer> {
    let Records { end, run_start, run_footer, run_end } =
        layer.records.filter(|it| layer.has_run() && it.run_start <= MAX_BYTES_BEFORE_RUN)?;
    let start = if end < OWN_SECTOR_FROM_BYTES { end } else { end.next_multiple_of(SECTOR_BYTES) };
    let [end, run_end] = [end, run_end].map(|offset| offset - (run_footer - run_start));
    let records = Some(Records { end, run_start, run_footer: run_start, run_end });
    Some(Layer { offset: layer.offset + start, length: 0, raw_bytes: 0, records, ..*layer })
}
