//! The file `<data>/lineage`, which says whose data this is even if the Raft file is lost (N2).
//!
//! It is one [frame](super::file) of JSON: a lineage, or `null` while the node has served none.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use braidstream_cluster::Lineage;
use braidstream_config::open_private;
use braidstream_log::is_media_error;

use super::file::{frame_at, put_frame, sync_parent};

pub enum Label {
    /// The file is damaged or missing. Versions up to 0.6.0 wrote none.
    Unknown,
    Known(Option<Lineage>),
}

pub fn read(path: &Path) -> io::Result<Label> {
    match fs::read(path) {
        Err(cause) if cause.kind() == io::ErrorKind::NotFound || is_media_error(&cause) => {
            Ok(Label::Unknown)
        }
        bytes => Ok(frame_at(&bytes?)
            .and_then(|body| serde_json::from_slice(body).ok())
            .map_or(Label::Unknown, Label::Known)),
    }
}

pub fn write(path: &Path, lineage: Option<&Lineage>) -> io::Result<()> {
    let (draft, mut bytes) = (path.with_extension("draft"), Vec::new());
    put_frame(&mut bytes, &serde_json::to_vec(&lineage)?);
    let mut file = open_private(File::options().write(true).truncate(true), &draft)?;
    file.write_all(&bytes)?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    sync_parent(path)
}
