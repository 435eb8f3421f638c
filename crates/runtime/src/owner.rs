//! Which application a data folder belongs to. Another would take its log for damaged, and reset it.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use braidstream_log::{Disk, Folder};

const FILE: &str = "application";
/// The owner of a used folder that has no such file. Folders from 0.1.0 have none.
const UNNAMED: &str = "seats";

/// Refuses a folder that is another application's. It writes nothing and needs no lock, so it can
/// come before an application opens files of its own there.
pub fn check(path: &Path, name: &str) -> Result<()> {
    is_owned_by(path, name, false).map(drop)
}

/// Gives a new folder to the application called `name`, and refuses one that is another's.
pub fn claim(folder: &Folder, path: &Path, name: &str) -> Result<()> {
    if !is_owned_by(path, name, !folder.list()?.is_empty())? && name != UNNAMED {
        braidstream_durable::write(&path.join(FILE), format!("{name}\n"))?;
    }
    Ok(())
}

/// False for a folder that is nobody's yet, and an error for one that is another's.
fn is_owned_by(path: &Path, name: &str, has_log: bool) -> Result<bool> {
    let file = path.join(FILE);
    let owner = match fs::read_to_string(&file) {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            if !has_log && !path.join("raft").exists() {
                return Ok(false);
            }
            UNNAMED.into()
        }
        read => read.with_context(|| format!("cannot read {}", file.display()))?,
    };
    let (owner, path) = (owner.trim(), path.display());
    ensure!(owner == name, "{path} holds data of the application {owner:?}, and this is {name:?}");
    Ok(true)
}
