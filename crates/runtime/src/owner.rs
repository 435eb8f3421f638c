//! Which application a data folder belongs to. Another would take its log for damaged, and reset it.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use braidstream_log::{Disk, Folder};

const FILE: &str = "application";
/// The owner of a used folder that has no such file. Folders from 0.1.0 have none.
const UNNAMED: &str = "seats";

/// Gives a new folder to the application called `name`, and refuses one that is another's.
pub fn claim(folder: &Folder, path: &Path, name: &str) -> Result<()> {
    let (file, draft) = (path.join(FILE), path.join("application-draft"));
    let owner = match fs::read_to_string(&file) {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            if name != UNNAMED && folder.list()?.is_empty() {
                fs::write(&draft, format!("{name}\n"))?;
                File::open(&draft)?.sync_all()?;
                fs::rename(draft, file)?;
                return Ok(folder.sync_folder()?);
            }
            UNNAMED.into()
        }
        read => read.with_context(|| format!("cannot read {}", file.display()))?,
    };
    let (owner, path) = (owner.trim(), path.display());
    ensure!(owner == name, "{path} holds data of the application {owner:?}, and this is {name:?}");
    Ok(())
}
