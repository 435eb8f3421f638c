//! A backup in a folder that only its owner can read.

use std::collections::BTreeMap;
use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::PathBuf;

use anyhow::{Result, bail};
use braidstream_durable::{create_folder, open_private, replace, sync_contents, sync_parent};

use super::{Replacer, Store};
use crate::catalog::HEAD;

pub struct Folder(pub PathBuf);

impl Folder {
    /// The file must be new, so that no link leads root to give another file away.
    fn create(&self, name: &str) -> io::Result<File> {
        let file = open_private(File::options().write(true).create_new(true), &self.0.join(name))?;
        self.give_to_owner(&file).inspect_err(|_| drop(self.delete(name)))?;
        Ok(file)
    }

    /// The backup's owner must still be able to read every file after root has run a command.
    fn give_to_owner(&self, file: &File) -> io::Result<()> {
        let head = if_found(fs::symlink_metadata(self.0.join(HEAD)))?;
        let creator = file.metadata()?.uid();
        let Some(head) = head.filter(|head| head.uid() != creator) else { return Ok(()) };
        fchown(file, Some(head.uid()), Some(head.gid())).map_err(|error| {
            io::Error::other(format!("the backup belongs to user {}: {error}", head.uid()))
        })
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
        // One may be left from a run that was killed.
        self.delete(name)?;
        let mut file = self.create(name)?;
        let written = file.write_all(bytes).and_then(|()| file.sync_all());
        Ok(written.inspect_err(|_| drop(self.delete(name)))?)
    }

    fn delete(&self, name: &str) -> Result<()> {
        Ok(if_found(fs::remove_file(self.0.join(name))).map(drop)?)
    }

    fn claim(&self, name: &str) -> Result<(Option<Vec<u8>>, Replacer<'_>)> {
        create_folder(&self.0)?;
        let (path, lock) = (self.0.join(name), format!("{name}.lock"));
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
        // The last holder may have died before its syncs, or the backup may just have been copied.
        sync_contents(&self.0)?;
        sync_parent(&path)?;
        let replace = move |bytes: &[u8]| {
            let _held = &lock;
            // The files that it names must not be lost with their folder's entries.
            sync_parent(&path)?;
            replace(&path, |file| self.give_to_owner(file).and_then(|()| file.write_all(bytes)))?;
            Ok(())
        };
        Ok((self.get(name)?, Box::new(replace)))
    }

    fn has_locks(&self) -> bool {
        true
    }
}

fn if_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}
