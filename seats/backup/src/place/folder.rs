//! A backup in a folder that only its owner can read.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, fchown};
use std::path::PathBuf;

use anyhow::{Result, bail};
use braidstream_config::open_private;

use super::{Replacer, Store};
use crate::catalog::HEAD;

pub struct Folder(pub PathBuf);

impl Folder {
    /// The file goes to the backup's owner, who must still be able to read it after root has run a
    /// command. It must be new, so that no link leads root to give another file away.
    fn create(&self, name: &str) -> io::Result<File> {
        let head = if_found(fs::symlink_metadata(self.0.join(HEAD)))?;
        let file = open_private(File::options().write(true).create_new(true), &self.0.join(name))?;
        let creator = file.metadata()?.uid();
        if let Some(head) = head.filter(|head| head.uid() != creator) {
            fchown(&file, Some(head.uid()), Some(head.gid())).map_err(|error| {
                self.delete(name).ok();
                io::Error::other(format!("the backup belongs to user {}: {error}", head.uid()))
            })?;
        }
        Ok(file)
    }
}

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
        // A draft may be left from a run that was killed.
        self.delete(name)?;
        let mut file = self.create(name)?;
        let written = file.write_all(bytes).and_then(|()| file.sync_all());
        Ok(written.inspect_err(|_| drop(self.delete(name)))?)
    }

    fn delete(&self, name: &str) -> Result<()> {
        Ok(if_found(fs::remove_file(self.0.join(name))).map(drop)?)
    }

    fn claim(&self, name: &str) -> Result<(Option<Vec<u8>>, Replacer<'_>)> {
        let whole_path = std::path::absolute(&self.0)?;
        let new = Vec::from_iter(whole_path.ancestors().take_while(|folder| !folder.exists()));
        DirBuilder::new().recursive(true).mode(0o700).create(&self.0)?;
        for folder in new {
            File::open(folder.join(".."))?.sync_all()?;
        }
        let (path, draft, lock) =
            (self.0.join(name), format!("{name}.new"), format!("{name}.lock"));
        let lock = match self.create(&lock) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {
                File::options().write(true).open(self.0.join(lock))?
            }
            created => created?,
        };
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("another backup is using it"),
            locked => locked?,
        }
        let folder = File::open(&self.0)?;
        // The last holder may have died before its replacement was durable.
        folder.sync_all()?;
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

    fn has_locks(&self) -> bool {
        true
    }

    fn notices_rivals(&self) -> Result<bool> {
        Ok(true)
    }
}

fn if_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}
