//! The real disk: the folder `<data>/raft/`.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use braidstream_config::Config;
use braidstream_log::is_media_error;

use super::file::{self, Contents, FrameFile};
use crate::Error;
use crate::host::Disk;

pub struct Folder {
    log: PathBuf,
    mark: PathBuf,
    /// `None` until the first `replace`.
    file: Option<FrameFile>,
}

pub fn log_path(config: &Config) -> PathBuf {
    config.data_dir.join("raft/log")
}

impl Folder {
    pub fn new(config: &Config) -> Self {
        let log = log_path(config);
        Self { mark: log.with_file_name("given-up"), log, file: None }
    }

    fn create(&self) -> io::Result<()> {
        let folder = self.log.parent().unwrap_or(Path::new("."));
        fs::create_dir_all(folder)?;
        file::sync_parent(folder)
    }
}

impl Disk for Folder {
    fn read(&mut self) -> Result<Vec<Vec<u8>>, Error> {
        if self.mark.exists() {
            return Err(Error::GivenUp(self.mark.clone()));
        }
        let failed = |cause| Error::disk(&self.log, &cause);
        self.create().map_err(failed)?;
        let bytes = match fs::read(&self.log) {
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
            // A bad sector. An empty file counts as corrupt too.
            Err(cause) if is_media_error(&cause) => Vec::new(),
            read => read.map_err(failed)?,
        };
        match file::parse(&bytes) {
            Contents::Frames(frames) => Ok(frames.into_iter().map(Vec::from).collect()),
            Contents::OtherVersion(version) => {
                Err(Error::OtherFormat { path: self.log.clone(), version })
            }
            Contents::Corrupt => {
                let aside = self.log.with_extension("corrupt");
                fs::rename(&self.log, &aside).map_err(failed)?;
                tracing::error!(?aside, "the Raft log is corrupt; set it aside, to relearn it");
                Ok(Vec::new())
            }
        }
    }

    fn replace(&mut self, frame: &[u8]) -> io::Result<()> {
        self.file = Some(FrameFile::create(&self.log, frame)?);
        Ok(())
    }

    fn append(&mut self, frame: &[u8]) -> io::Result<()> {
        self.file.as_mut().ok_or(io::ErrorKind::NotFound)?.append(frame)
    }

    fn check(&self) -> io::Result<()> {
        self.file.as_ref().map_or(Ok(()), |file| file.check(&self.log))
    }

    fn mark_given_up(&mut self) -> Error {
        match File::create(&self.mark).and_then(|_| file::sync_parent(&self.mark)) {
            Ok(()) => Error::GivenUp(self.mark.clone()),
            Err(cause) => Error::disk(&self.mark, &cause),
        }
    }
}
