//! A backup in a folder that only its owner can read.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;

use anyhow::{Result, bail};
use braidstream_config::open_private;

use super::{Replacer, Store};

pub struct Folder(pub PathBuf);

impl Store for Folder {
    fn list(&self) -> Result<BTreeMap<String, u64>> {
        let mut files = BTreeMap::new();
        for entry in if_found(fs::read_dir(&self.0))?.into_iter().flatten() {
            let entry = entry?;
            if let Some(metadata) = if_found(entry.metadata())? {
                files.insert(entry.file_name().to_string_lossy().into_owned(), metadata.len());
            }
        }
        Ok(files)
    }

    fn get(&self, name: &str) -> Result<Option<Vec<u8>>> {
        Ok(if_found(fs::read(self.0.join(name)))?)
    }

    fn put(&self, name: &str, bytes: &[u8]) -> Result<()> {
        let mut file =
            open_private(File::options().write(true).truncate(true), &self.0.join(name))?;
        file.write_all(bytes)?;
        Ok(file.sync_data()?)
    }

    fn delete(&self, name: &str) -> Result<()> {
        Ok(if_found(fs::remove_file(self.0.join(name))).map(drop)?)
    }

    fn claim(&self, name: &str) -> Result<(Option<Vec<u8>>, Replacer<'_>)> {
        if !self.0.is_dir() {
            DirBuilder::new().recursive(true).mode(0o700).create(&self.0)?;
            File::open(self.0.join(".."))?.sync_all()?;
        }
        let (path, draft) = (self.0.join(name), format!("{name}.new"));
        let lock = open_private(File::options().write(true), &path.with_added_extension("lock"))?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("another backup is using it"),
            locked => locked?,
        }
        let folder = File::open(&self.0)?;
        let replace = move |bytes: &[u8]| {
            let _held = &lock;
            self.put(&draft, bytes)?;
            // The files that it names must not be lost with their folder's entries.
            folder.sync_all()?;
            fs::rename(self.0.join(&draft), &path)?;
            Ok(folder.sync_all()?)
        };
        Ok((self.get(name)?, Box::new(replace)))
    }
}

fn if_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}
