//! Where a backup's files are kept.

mod folder;
mod s3;

use std::collections::BTreeMap;
use std::fmt;

use anyhow::{Context, Result, ensure};

/// A folder, or a prefix in a bucket.
pub struct Place {
    name: String,
    store: Box<dyn Store>,
}

trait Store: Send + Sync {
    /// Each file's size, by its name.
    fn list(&self) -> Result<BTreeMap<String, u64>>;
    fn get(&self, name: &str) -> Result<Option<Vec<u8>>>;
    /// Writes a new file, which is durable by the time that a later replacement is.
    fn put(&self, name: &str, bytes: &[u8]) -> Result<()>;
    fn delete(&self, name: &str) -> Result<()>;
    /// The file's contents, and the right to replace them.
    fn claim(&self, name: &str) -> Result<(Option<Vec<u8>>, Replacer<'_>)>;
    /// Whether a claim shuts a rival out from the start, and not only once it replaces the file.
    fn has_locks(&self) -> bool;
}

/// Replaces one file in one step. It fails if another process has taken the file over.
pub(crate) type Replacer<'a> = Box<dyn FnMut(&[u8]) -> Result<()> + Send + 'a>;

impl Place {
    /// Takes a path or `s3://BUCKET/PREFIX`. The rest of what S3 needs is in the environment.
    pub fn open(name: &str) -> Result<Self> {
        let store: Box<dyn Store> = match name.strip_prefix("s3://") {
            Some(location) => Box::new(s3::S3::new(location)?),
            None => {
                ensure!(!name.is_empty() && !name.contains("://"), "give a folder or an s3:// URL");
                Box::new(folder::Folder(name.into()))
            }
        };
        Ok(Self { name: name.to_owned(), store })
    }

    pub(crate) fn list(&self) -> Result<BTreeMap<String, u64>> {
        self.store.list().with_context(|| format!("cannot list {self}"))
    }

    pub(crate) fn get(&self, name: &str) -> Result<Option<Vec<u8>>> {
        self.store.get(name).with_context(|| format!("cannot read {name} in {self}"))
    }

    pub(crate) fn put(&self, name: &str, bytes: &[u8]) -> Result<()> {
        self.store.put(name, bytes).with_context(|| self.unwritable(name))
    }

    pub(crate) fn delete(&self, name: &str) -> Result<()> {
        self.store.delete(name).with_context(|| format!("cannot delete {name} in {self}"))
    }

    pub(crate) fn claim(&self, name: &'static str) -> Result<(Option<Vec<u8>>, Replacer<'_>)> {
        let (contents, mut replace) =
            self.store.claim(name).with_context(|| self.unwritable(name))?;
        Ok((contents, Box::new(move |new| replace(new).with_context(|| self.unwritable(name)))))
    }

    pub(crate) fn has_locks(&self) -> bool {
        self.store.has_locks()
    }

    fn unwritable(&self, name: &str) -> String {
        format!("cannot write {name} in {self}")
    }
}

impl fmt::Display for Place {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(&self.name)
    }
}
