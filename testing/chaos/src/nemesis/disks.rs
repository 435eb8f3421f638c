//! Copies and damages nodes' data folders.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::Result;
use rand::RngExt;

/// Within the first frames of a file, which are in use unless the whole file is free.
const DAMAGED_RANGE_BYTES: u64 = 16 << 10;

/// A running node may remove a file meanwhile, and the copy then lacks it.
pub fn copy_folder(from: &Path, to: &Path) -> Result<()> {
    fs::create_dir(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        match entry.file_type()?.is_dir() {
            true => copy_folder(&entry.path(), &to.join(entry.file_name()))?,
            false => match fs::copy(entry.path(), to.join(entry.file_name())) {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                copied => drop(copied?),
            },
        }
    }
    Ok(())
}

/// The files in `folder` whose names start with `prefix`, oldest name first.
pub fn files(folder: &Path, prefix: &str) -> Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        if entry.file_name().to_string_lossy().starts_with(prefix) && entry.metadata()?.len() > 0 {
            files.push(entry.path());
        }
    }
    files.sort();
    Ok(files)
}

/// Overwrites one stretch near the start, and one anywhere.
pub fn corrupt(path: &Path, random: &mut impl RngExt) -> Result<()> {
    let file = File::options().write(true).open(path)?;
    let length = file.metadata()?.len();
    for end in [length.min(DAMAGED_RANGE_BYTES), length] {
        // Longer than the padding after a frame.
        let garbage: Vec<u8> = (0..4096).map(|_| random.random()).collect();
        file.write_all_at(&garbage, random.random_range(0..end))?;
    }
    Ok(())
}
