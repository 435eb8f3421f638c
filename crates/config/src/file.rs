//! Reading and writing the file.

use std::io;
use std::path::{Path, PathBuf};

use crate::parse::parse;
use crate::{Config, Problem, Slip, read_text};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot read {path}: {cause}")]
    Unreadable { path: PathBuf, cause: io::Error },
    #[error("cannot write {path}: {cause}")]
    Unwritable { path: PathBuf, cause: io::Error },
    #[error("{path} is malformed: {slip}")]
    Malformed { path: PathBuf, slip: Slip },
    #[error("the password file {path} {problem}")]
    PasswordFile { path: PathBuf, problem: &'static str },
    #[error("{path}: {problem}")]
    Invalid { path: PathBuf, problem: Problem },
}

impl Config {
    /// Reads and checks a file, and resolves its relative paths against the file's folder.
    pub fn load(path: &Path) -> Result<Self, Error> {
        let mut config = Self::load_as_written(path)?;
        let folder = path.parent().unwrap_or(Path::new(""));
        let node_tls = config.tls.iter_mut().flat_map(|t| [&mut t.ca, &mut t.cert, &mut t.key]);
        let client_tls = config
            .client_tls
            .iter_mut()
            .flat_map(|t| [&mut t.cert, &mut t.key].into_iter().chain(&mut t.client_ca));
        let own_files = config.pid_file.iter_mut().chain([&mut config.data_dir]);
        for relative in node_tls.chain(client_tls).chain(own_files) {
            *relative = folder.join(&*relative);
        }
        Ok(config)
    }

    /// Reads and checks a file, leaving its paths alone, for a caller that will save it again.
    pub fn load_as_written(path: &Path) -> Result<Self, Error> {
        let text =
            read_text(path).map_err(|cause| Error::Unreadable { path: path.into(), cause })?;
        let config = parse(&text).map_err(|slip| Error::Malformed { path: path.into(), slip })?;
        config.check().map_err(|problem| Error::Invalid { path: path.into(), problem })?;
        Ok(config)
    }

    /// Checks the config, and writes it for its owner's eyes only, since it may hold the password.
    pub fn save(&self, path: &Path) -> Result<(), Error> {
        self.check().map_err(|problem| Error::Invalid { path: path.into(), problem })?;
        toml::to_string(self)
            .map_err(io::Error::other)
            .and_then(|text| braidstream_durable::write(path, text))
            .map_err(|cause| Error::Unwritable { path: path.into(), cause })
    }
}
