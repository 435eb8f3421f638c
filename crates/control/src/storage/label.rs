//! The file `<data>/lineage`, which says whose data this is even if the Raft file is lost (N2, N3).
//!
//! Its first [frame](super::file) is JSON: a lineage, or `null` while the node has served none. A
//! second has the provenance, if there is one.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use braidstream_config::open_private;
use braidstream_log::is_media_error;

use super::file::{FRAME_HEADER_BYTES, frame_at, put_frame, sync_parent};
use crate::host::Label;

/// `None` if the file is damaged or missing. Versions up to 0.6.0 wrote none.
pub fn read(path: &Path) -> io::Result<Option<Label>> {
    match fs::read(path) {
        Err(cause) if cause.kind() == io::ErrorKind::NotFound || is_media_error(&cause) => Ok(None),
        bytes => Ok(parse(&bytes?)),
    }
}

fn parse(bytes: &[u8]) -> Option<Label> {
    let first = frame_at(bytes)?;
    // A damaged provenance must not pass for none.
    let provenance = match &bytes[FRAME_HEADER_BYTES + first.len()..] {
        [] => None,
        rest => Some(serde_json::from_slice(frame_at(rest)?).ok()?),
    };
    Some(Label { lineage: serde_json::from_slice(first).ok()?, provenance })
}

pub fn write(path: &Path, label: &Label) -> io::Result<()> {
    let (draft, mut bytes) = (path.with_extension("draft"), Vec::new());
    put_frame(&mut bytes, &serde_json::to_vec(&label.lineage)?);
    if let Some(provenance) = &label.provenance {
        put_frame(&mut bytes, &serde_json::to_vec(provenance)?);
    }
    let mut file = open_private(File::options().write(true).truncate(true), &draft)?;
    file.write_all(&bytes)?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    sync_parent(path)
}
