//! The real disk: the folder `<data>/raft/`, and the data's [label].

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use braidstream_config::Config;
use braidstream_log::is_media_error;

use super::file::{self, Contents, FrameFile};
use super::{format1, label};
use crate::Error;
use crate::host::{Disk, Label};
use crate::packing;

pub struct Folder {
    data: PathBuf,
    label: Label,
    log: PathBuf,
    /// `None` until the first `replace`.
    file: Option<FrameFile>,
}

pub fn log_path(config: &Config) -> PathBuf {
    config.data_dir.join("raft/log")
}

impl Folder {
    pub fn new(config: &Config) -> Self {
        Self {
            data: config.data_dir.clone(),
            label: Label::default(),
            log: log_path(config),
            file: None,
        }
    }

    fn create(&self) -> io::Result<()> {
        let folder = self.log.parent().unwrap_or(Path::new("."));
        fs::create_dir_all(folder)?;
        file::sync_parent(folder)
    }

    fn label_path(&self) -> PathBuf {
        self.data.join("lineage")
    }

    fn holds_data(&self) -> io::Result<bool> {
        let entries = fs::read_dir(&self.data)?.collect::<io::Result<Vec<_>>>()?;
        Ok(entries.iter().any(|it| it.file_name().to_string_lossy().starts_with("log-")))
    }

    fn read_frames(&self) -> Result<Vec<Vec<u8>>, Error> {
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
            Contents::Format1(frames) => {
                let stored = format1::read(&frames, self.log.with_file_name("given-up").exists());
                let stored = stored.ok_or(Error::Undecodable { path: self.log.clone() })?;
                Ok(vec![packing::pack(&stored).map_err(failed)?])
            }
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
}

impl Disk for Folder {
    fn read(&mut self) -> Result<Vec<Vec<u8>>, Error> {
        let (frames, path) = (self.read_frames()?, self.label_path());
        let failed = |cause| Error::disk(&path, &cause);
        match label::read(&path).map_err(failed)? {
            Some(label) => self.label = label,
            None if !frames.is_empty() => {}
            None if self.holds_data().map_err(failed)? => {
                return Err(Error::UnknownLineage { path: self.data.clone() });
            }
            None => label::write(&path, &self.label).map_err(failed)?,
        }
        Ok(frames)
    }

    fn label(&self) -> Label {
        self.label.clone()
    }

    fn set_label(&mut self, label: Label) -> io::Result<()> {
        if self.label != label {
            label::write(&self.label_path(), &label)?;
            self.label = label;
        }
        Ok(())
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
}
